//! Refuses a call that was meant for another server of the cluster.
//!
//! When servers get new IP addresses, one server's name can lead to another for a while. All have the same
//! certificate, so the caller cannot tell, and would keep its connection to the wrong one.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use shoal_protocol::Error;
use tonic::Status;

use crate::caller::Caller;
use crate::server::Server;

/// These are called only under a server's own address, so they are checked even by a server that does not
/// know the roster yet.
const BETWEEN_PEERS: [&str; 2] = ["/shoal.v1.Catalog/Raft", "/shoal.v1.Replicas/Ask"];

pub(super) async fn check(
    State(server): State<Arc<Server>>,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Response {
    let path = request.uri().path();
    let is_another = |meant: &&str| {
        *meant != server.address
            && path.starts_with("/shoal.")
            && (BETWEEN_PEERS.contains(&path) || server.knows_another_at(meant))
    };
    // Some clients send the certificate's name, which has no port and names no one server.
    let address = request.uri().authority().filter(|it| it.port().is_some());
    let Some(meant) = address.map(|it| it.as_str()).filter(is_another) else {
        return next.run(request).await;
    };
    // The caller looks the name up again only for a new connection.
    caller.dismiss();
    let why = format!("the name {meant} leads to another server, {}", server.address);
    Status::from(Error::unavailable(why)).into_http()
}

impl Server {
    fn knows_another_at(&self, address: &str) -> bool {
        let is_founder = |address: &str| self.founders.iter().any(|it| it == address);
        // The list of a server that joined later may name a load balancer.
        (is_founder(&self.address) && is_founder(address))
            || self.mirror.state().layout.server_at(address).is_some()
    }
}
