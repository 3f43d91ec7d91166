//! Everything that a server answers over HTTP.
//!
//! Calls about the catalog are answered from the first moment, since servers need them in order to
//! start. So are `shoal status` and the monitoring pages, which an operator needs when a server fails
//! to start. The calls that touch replicas answer "unavailable" until the server has started.

mod additions;
mod addressee;
mod backup;
mod catalog;
mod erasing;
mod features;
mod graph;
mod guard;
mod import;
mod pages;
mod samples;
mod status_page;
mod strings;
mod table;
mod writes;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{Extensions, HeaderMap};
use axum::middleware::from_fn_with_state;
use axum::response::Response;
use axum::routing::get;
use shoal_protocol::Error;
use shoal_protocol::limits::MAX_MESSAGE_BYTES;
use shoal_protocol::priority::{PRIORITY_HEADER, Priority};
use shoal_protocol::proto::admin_server::AdminServer;
use shoal_protocol::proto::backup_server::BackupServer;
use shoal_protocol::proto::catalog_server::CatalogServer;
use shoal_protocol::proto::graph_server::GraphServer;
use shoal_protocol::proto::import_server::ImportServer;
use tokio::time::Instant;
use tonic::Status;
use tonic::service::Routes;
use tower::ServiceExt;

use crate::catalog::wire;
use crate::keys::{Grant, Keys};
use crate::server::Server;
use crate::serving::Serving;

/// The timeout for a caller that gives no deadline, and the longest for one that does.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(10);
const MAX_PATIENCE: Duration = Duration::from_secs(600);
const TIMEOUT_HEADER: &str = "grpc-timeout";

pub(crate) fn of(server: &Arc<Server>, keys: Keys, bound: SocketAddr) -> axum::Router {
    let pages = status_page::routes()
        .route("/health", get(pages::health))
        .route("/ready", get(pages::ready).layer(Extension(pages::Readiness::default())))
        .route("/metrics", get(pages::metrics).layer(Extension(pages::MetricsTurn::default())))
        .fallback(once_started)
        .with_state(server.clone());
    let routes = Routes::from(pages)
        .add_service(
            CatalogServer::from_arc(server.clone()).max_decoding_message_size(wire::MAX_BYTES),
        )
        .add_service(
            GraphServer::from_arc(server.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES),
        )
        .add_service(ImportServer::from_arc(server.clone()))
        .add_service(BackupServer::from_arc(server.clone()))
        .add_service(AdminServer::from_arc(server.clone()));
    let guard = Arc::new(guard::Guard::new(keys, &server.address, bound));
    let routes = routes.into_axum_router().layer(from_fn_with_state(server.clone(), writes::admit));
    let routes = routes.layer(from_fn_with_state(server.clone(), addressee::check));
    routes.layer(from_fn_with_state(guard, guard::guard))
}

async fn once_started(State(server): State<Arc<Server>>, request: Request) -> Response {
    match server.started() {
        Ok(serving) => {
            serving.routes().oneshot(request).await.unwrap_or_else(|never| match never {})
        }
        Err(error) => Status::from(error).into_http(),
    }
}

impl Server {
    pub(crate) fn started(&self) -> Result<&Serving, Error> {
        let waiting = || {
            Error::unavailable(format!(
                "{} is starting, and waits for the catalog; try another",
                self.address
            ))
        };
        self.serving.get().ok_or_else(waiting)
    }
}

/// The deadline of a call whose body may take long to arrive, as it was worked out when the call began.
#[derive(Clone, Copy)]
struct Deadline(Instant);

/// When to give a call up: a little before its caller does, so that the reason still reaches it.
pub(crate) fn deadline<T>(request: &tonic::Request<T>) -> Instant {
    let known = request.extensions().get::<Deadline>();
    known.map_or_else(|| deadline_of(request.metadata().as_ref()), |&Deadline(at)| at)
}

/// What the token of a call allows.
fn grant_of(extensions: &Extensions) -> &Grant {
    extensions.get::<Arc<Grant>>().expect("the guard has checked every call that needs a right")
}

/// The priority that a call gets.
fn priority_of<T>(request: &tonic::Request<T>) -> Result<Priority, Error> {
    let asked = request.metadata().get(PRIORITY_HEADER);
    let asked = asked.map(|it| it.to_str().unwrap_or_default().parse()).transpose()?;
    let priority = grant_of(request.extensions()).priority(asked);
    crate::priority::note_call(priority);
    Ok(priority)
}

fn deadline_of(headers: &HeaderMap) -> Instant {
    let patience = given_patience(headers).unwrap_or(DEFAULT_PATIENCE).min(MAX_PATIENCE);
    Instant::now() + patience - (patience / 10).min(Duration::from_millis(200))
}

fn given_patience(headers: &HeaderMap) -> Option<Duration> {
    let names = [TIMEOUT_HEADER, shoal_protocol::PATIENCE_HEADER];
    names.into_iter().filter_map(|name| timeout_in(headers, name)).min()
}

fn timeout_in(headers: &HeaderMap, name: &str) -> Option<Duration> {
    parse_timeout(headers.get(name)?.to_str().ok()?)
}

pub(crate) fn parse_timeout(header: &str) -> Option<Duration> {
    let (amount, unit) = header.split_at_checked(header.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(amount.parse().ok()?)
}

/// The catalog gives a nonce the answer that it got first, which may have been for another kind of call.
fn reused_nonce() -> tonic::Status {
    let problem = "another call has had this nonce: choose one at random for each";
    shoal_protocol::Error::InvalidArgument(problem.into()).into()
}
