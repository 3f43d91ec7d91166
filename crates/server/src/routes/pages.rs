//! The pages that a supervisor, a load balancer or Prometheus reads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::server::Server;

/// Anybody may ask for `/ready`, so its answer is worked out at most once in this time.
const READINESS_LASTS: Duration = Duration::from_millis(50);

/// The last answer to `/ready`.
#[derive(Clone, Default)]
pub(super) struct Readiness(Arc<Mutex<Option<Checked>>>);

struct Checked {
    at: Instant,
    unreadiness: Option<String>,
}

/// The process is alive.
pub(super) async fn health() -> &'static str {
    "alive\n"
}

/// Succeeds if the server has started, its replicas and catalog member are serving, and its disk
/// takes writes.
pub(super) async fn ready(
    State(server): State<Arc<Server>>,
    Extension(Readiness(last)): Extension<Readiness>,
) -> (StatusCode, String) {
    let mut last = last.lock();
    last.take_if(|it| it.at.elapsed() >= READINESS_LASTS);
    let check = || Checked { unreadiness: server.unreadiness(), at: Instant::now() };
    match &last.get_or_insert_with(check).unreadiness {
        None => (StatusCode::OK, "ready\n".into()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

/// The turn to make the page of metrics.
#[derive(Clone, Default)]
pub(super) struct MetricsTurn(Arc<tokio::sync::Mutex<()>>);

pub(super) async fn metrics(
    State(server): State<Arc<Server>>,
    Extension(MetricsTurn(turn)): Extension<MetricsTurn>,
) -> impl IntoResponse {
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let clocks = server.clocks().await;
    // The page reads /proc and visits every replica, which would delay Raft on this thread.
    // The other thread goes on if the caller gives up, so it keeps the turn. Otherwise such callers could
    // take all the threads that write to the disk.
    let turn = turn.lock_owned().await;
    let page = spawn_blocking(move || {
        let _turn = turn;
        server.metrics(&clocks)
    });
    let page = page.await;
    page.map(|page| ([(header::CONTENT_TYPE, kind)], page))
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}
