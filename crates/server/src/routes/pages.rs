//! The pages that a supervisor, a load balancer or Prometheus reads.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;

use crate::server::Server;

/// The process is alive.
pub(super) async fn health() -> &'static str {
    "alive\n"
}

/// Succeeds if the server has started, its replicas and catalog member are serving, and its disk
/// takes writes.
pub(super) async fn ready(State(server): State<Arc<Server>>) -> (StatusCode, String) {
    match server.unreadiness() {
        None => (StatusCode::OK, "ready\n".into()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

pub(super) async fn metrics(State(server): State<Arc<Server>>) -> impl IntoResponse {
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, kind)], server.metrics())
}
