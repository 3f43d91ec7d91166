//! The `/metrics` page. `docs/monitoring.md` describes each metric, and `deploy/alerts.yml` uses them.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use shoal_catalog::State;
use shoal_protocol::majority;
use shoal_replication::Standing;
use shoal_types::Epoch;

use super::METERS;
use super::vitals::{cpu_time, resident_bytes};
use crate::admin::{ReplicaReport, Report};
use crate::server::Server;

impl Server {
    /// Every metric, as OpenMetrics text.
    pub(crate) fn metrics(&self) -> String {
        let (state, report) = (self.mirror.state(), self.report());
        let mut page = Registry::with_prefix("shoal");
        METERS.register(&mut page);
        page.register("cpu_seconds", "CPU time used", ConstCounter::new(cpu_time().as_secs_f64()));
        for (name, value, help) in self.gauges(&state, &report) {
            page.register(name, help, ConstGauge::new(value));
        }
        self.register_replicas(&state, &report.replicas, &mut page);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &page)
            .expect("a string takes any text");
        text
    }

    fn gauges(&self, state: &State, report: &Report) -> [(&'static str, f64, &'static str); 16] {
        let (layout, newest) = (&state.layout, state.newest());
        let leads = self.member.group().status().standing == Standing::Leader;
        let silent = layout.roster().filter(|(_, server)| server.silent_since.is_some()).count();
        let moves = layout.placements().iter().filter(|placed| placed.moving.is_some()).count();
        let (resident, private) = resident_bytes().unwrap_or_default();
        let days_left = report.vitals.days_left;
        let failing = report.vitals.disk_trouble.is_some();
        [
            ("ready", self.unreadiness().is_none().into(), "Whether /ready says so"),
            ("epoch", newest.0 as f64, "The newest epoch known here"),
            ("catalog_lag_seconds", self.lag(newest), "Since a majority confirmed that"),
            ("catalog_leader", leads.into(), "Whether this server leads"),
            ("log_epochs", (newest.0 - state.log.base().0) as f64, "Epochs in the log"),
            ("pins", layout.pins.len() as f64, "Names that pin an epoch"),
            ("partitions", self.mirror.map().placement.len() as f64, "The graph's partitions"),
            ("silent_servers", silent as f64, "Servers that the leader does not hear"),
            ("moves", moves as f64, "Replicas being built on another server"),
            ("disk_failing", failing.into(), "Whether the disk fails or is nearly full"),
            ("free_bytes", report.free_bytes as f64, "Left on the data folder's disk"),
            ("reserve_bytes", report.reserve_bytes as f64, "What must stay free for writes"),
            ("disk_days_left", days_left.disk.unwrap_or(f64::INFINITY), "Until writes are refused"),
            (
                "memory_days_left",
                days_left.memory.unwrap_or(f64::INFINITY),
                "Until reads slow down",
            ),
            ("resident_bytes", resident as f64, "In memory"),
            ("private_bytes", private as f64, "In memory, apart from mapped files"),
        ]
    }

    /// Only the replicas that count: not those still being built.
    fn register_replicas(&self, state: &State, replicas: &[ReplicaReport], page: &mut Registry) {
        let (map, me) = (self.mirror.map(), state.layout.server_at(&self.address));
        let counts =
            |of: &&ReplicaReport| me.is_some_and(|me| map.replicas(of.partition).contains(&me));
        let mut each = |name: &str, help: &str, value: &dyn Fn(&ReplicaReport) -> f64| {
            let family = Family::<[(&str, u32); 1], Gauge<f64, AtomicU64>>::default();
            for replica in replicas.iter().filter(counts) {
                family.get_or_create(&[("partition", replica.partition.0)]).set(value(replica));
            }
            page.register(format!("replica_{name}"), help, family);
        };
        let needed = |of: &ReplicaReport| majority(map.replicas(of.partition).len()) as f64;
        each("serving", "Whether it answers reads", &|of| of.serving.into());
        each("majority", "How many of its partition's must", &needed);
        each("epoch", "Its newest epoch", &|of| of.applied.0 as f64);
        each("lag_seconds", "The lag of that epoch", &|of| self.lag(of.applied));
        each("memory_bytes", "What its reads need in memory", &|of| of.memory_bytes as f64);
        each("disk_bytes", "Its files", &|of| of.disk_bytes as f64);
    }

    fn lag(&self, epoch: Epoch) -> f64 {
        self.mirror.confirmed(epoch).map_or(f64::INFINITY, |asked| asked.elapsed().as_secs_f64())
    }
}
