//! The pages that a supervisor, a load balancer or Prometheus reads.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use shoal_replication::Standing;

use crate::admin::ReplicaReport;
use crate::server::Server;

/// The process is alive.
pub(super) async fn health() -> &'static str {
    "alive\n"
}

/// The server has started, and all its replicas and its seat serve.
pub(super) async fn ready(State(server): State<Arc<Server>>) -> (StatusCode, String) {
    match server.unreadiness() {
        None => (StatusCode::OK, "ready\n".into()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

pub(super) async fn metrics(State(server): State<Arc<Server>>) -> impl IntoResponse {
    let (state, report) = (server.mirror.state(), server.report());
    let lag = server
        .mirror
        .confirmed(state.newest())
        .map_or(f64::INFINITY, |asked| asked.elapsed().as_secs_f64());
    let leads = server.member.group().status().standing == Standing::Leader;
    let silent = state.layout.roster().filter(|(_, server)| server.silent_since.is_some()).count();
    let moves =
        state.layout.placements().iter().filter(|placement| placement.moving.is_some()).count();

    let mut registry = Registry::with_prefix("shoal");
    let mut gauge =
        |name: &str, help: &str, value: f64| registry.register(name, help, ConstGauge::new(value));
    gauge(
        "ready",
        "Whether this server and all its replicas serve",
        server.unreadiness().is_none().into(),
    );
    gauge("epoch", "The newest epoch that this server knows", state.newest().0 as f64);
    gauge("lag_seconds", "How long ago that epoch was confirmed as the newest", lag);
    gauge("catalog_leader", "Whether this server leads the catalog", leads.into());
    gauge(
        "log_epochs",
        "Epochs that the log still holds",
        (state.newest().0 - state.log.base().0) as f64,
    );
    gauge("silent_servers", "Servers that the catalog's leader does not hear", silent as f64);
    gauge("moves", "Replicas being built on another server", moves as f64);
    gauge("free_bytes", "Space left on the data folder's disk", report.free_bytes as f64);

    let mut of_replicas = |name: &str, help: &str, value: fn(&ReplicaReport) -> u64| {
        let family = Family::<[(&str, u32); 1], Gauge>::default();
        for replica in &report.replicas {
            family.get_or_create(&[("partition", replica.partition.0)]).set(value(replica) as i64);
        }
        registry.register(name, help, family);
    };
    of_replicas("replica_serving", "Whether the replica answers reads", |replica| {
        replica.serving.into()
    });
    of_replicas("replica_epoch", "The newest epoch that the replica holds", |replica| {
        replica.applied.0
    });
    of_replicas("replica_memory_bytes", "Its memory, apart from mapped files", |replica| {
        replica.memory_bytes
    });
    of_replicas("replica_disk_bytes", "Its files", |replica| replica.disk_bytes);

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("a string takes any text");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
