//! The `/metrics` page. `docs/monitoring.md` describes each metric, and `deploy/alerts.yml` uses them.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use shoal_catalog::State;
use shoal_protocol::limits::{COMPANION_PREFIX, DEFAULT_GRAPH};
use shoal_protocol::majority;
use shoal_protocol::status::BackupStatus;
use shoal_replication::Role;
use shoal_types::Epoch;

use super::clocks::Clocks;
use crate::admin::Report;
use crate::allocator::resident_bytes;
use crate::catalog::Mirror;
use crate::meters::METERS;
use crate::replicas::ReplicaReport;
use crate::server::Server;
use crate::vitals::cpu_time;

impl Server {
    /// Every metric, as OpenMetrics text.
    pub(crate) fn metrics(&self, clocks: &Clocks) -> String {
        let (state, report) = (self.mirror.state(), self.report());
        let mut page = Registry::with_prefix("shoal");
        METERS.register(&mut page);
        clocks.register(&mut page);
        page.register("cpu_seconds", "CPU time used", ConstCounter::new(cpu_time().as_secs_f64()));
        for (name, value, help) in self.gauges(&state, &report) {
            page.register(name, help, ConstGauge::new(value));
        }
        self.register_replicas(&state, &report.replicas, &mut page);
        self.register_backups(&mut page);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &page)
            .expect("a string takes any text");
        text
    }

    fn gauges(&self, state: &State, report: &Report) -> [(&'static str, f64, &'static str); 19] {
        let default = self.mirror.named(DEFAULT_GRAPH).map(|(_, graph)| graph.state().newest());
        let graphs = Vec::from_iter(self.mirror.graphs().into_iter().map(|(_, _, it)| it.state()));
        let sum = |of: fn(&State) -> usize| graphs.iter().map(|it| of(it)).sum::<usize>() as f64;
        let logged = sum(|it| it.log.epochs());
        let partitions =
            sum(|it| if it.newest() < Epoch::IMPORT { 0 } else { it.layout.placements().len() });
        let leads = self.member.group().status().role == Role::Leader;
        let silent =
            state.layout.roster().filter(|(_, server)| server.silent_since.is_some()).count();
        let moves =
            sum(|it| it.layout.placements().iter().filter(|it| it.moving.is_some()).count());
        let readers =
            sum(|it| it.layout.placements().iter().flat_map(|it| it.ready_readers()).count());
        let building = sum(|it| {
            it.layout
                .placements()
                .iter()
                .flat_map(|it| &it.readers)
                .filter(|it| !it.is_ready)
                .count()
        });
        let (resident, private) = resident_bytes().unwrap_or_default();
        let days_left = report.vitals.days_left;
        let failing = report.vitals.disk_trouble().is_some();
        let memory_full = report.vitals.memory_trouble().is_some();
        [
            ("ready", self.unreadiness().is_none().into(), "Whether /ready says so"),
            ("epoch", default.unwrap_or_default().0 as f64, "The default graph's newest epoch"),
            ("catalog_lag_seconds", lag(&self.mirror, Epoch(0)), "Since a majority last answered"),
            ("catalog_leader", leads.into(), "Whether this server leads"),
            ("log_epochs", logged, "Epochs in the log"),
            ("pins", sum(|it| it.layout.pins.len()), "Names that pin an epoch"),
            ("partitions", partitions, "The partitions of all graphs"),
            ("silent_servers", silent as f64, "Servers that the leader does not hear"),
            ("moves", moves, "Replicas being built on another server"),
            ("readers", readers, "Replicas that serve reads and do not vote"),
            ("readers_building", building, "Readers that cannot answer yet"),
            ("disk_failing", failing.into(), "Whether the disk fails or is nearly full"),
            ("memory_full", memory_full.into(), "Whether writes are refused for lack of memory"),
            ("free_bytes", report.free_bytes as f64, "Free bytes on the data disk"),
            ("reserve_bytes", report.reserve_bytes as f64, "Free bytes needed to take writes"),
            ("disk_days_left", days_left.disk.unwrap_or(f64::INFINITY), "Until writes are refused"),
            (
                "memory_days_left",
                days_left.memory.unwrap_or(f64::INFINITY),
                "Until reads slow down",
            ),
            ("resident_bytes", resident as f64, "In memory"),
            ("private_bytes", private as f64, "Memory that cannot be reclaimed"),
        ]
    }

    fn register_backups(&self, page: &mut Registry) {
        let ages = Family::<Vec<(&str, String)>, Gauge<f64, AtomicU64>>::default();
        let counts = Family::<Vec<(&str, String)>, Gauge>::default();
        for (name, _, graph) in self.mirror.graphs() {
            let state = graph.state();
            if name.starts_with(COMPANION_PREFIX) || state.newest() < Epoch::IMPORT {
                continue;
            }
            let backups = state.backup_statuses();
            let sound = backups.iter().filter(|it| it.epoch >= Epoch::IMPORT).count();
            counts.get_or_create(&vec![("graph", name.clone())]).set(sound as i64);
            for BackupStatus { age, follows, store, .. } in backups {
                // The library does not escape the value of a label.
                let store = store.replace(['"', '\\', '\n'], "_");
                let labels =
                    [("graph", name.clone()), ("follow", follows.to_string()), ("store", store)];
                ages.get_or_create(&labels.into()).set(age);
            }
        }
        page.register("backup_age_seconds", "The age of the backup in each store", ages);
        page.register("backups", "The stores that have a backup of the graph", counts);
    }

    /// Adds the metrics of each replica, leaving out readers, and those that are still being moved to this server.
    fn register_replicas(&self, state: &State, replicas: &[ReplicaReport], page: &mut Registry) {
        let (graphs, me) = (self.mirror.graphs(), state.layout.server_at(&self.address));
        let graph = |of: &ReplicaReport| graphs.iter().find(|graph| graph.1 == of.graph);
        let placed = |of: &ReplicaReport| {
            graph(of).map_or(Vec::new(), |it| it.2.map().replicas(of.partition).to_vec())
        };
        let counts = |of: &&ReplicaReport| me.is_some_and(|me| placed(of).contains(&me));
        let mut each = |name: &str, help: &str, value: &dyn Fn(&ReplicaReport) -> f64| {
            let family = Family::<Vec<(&str, String)>, Gauge<f64, AtomicU64>>::default();
            for replica in replicas.iter().filter(counts) {
                let mut labels = vec![("partition", replica.partition.to_string())];
                let name = graph(replica).map(|it| &it.0).filter(|name| *name != DEFAULT_GRAPH);
                labels.extend(name.map(|name| ("graph", name.clone())));
                family.get_or_create(&labels).set(value(replica));
            }
            page.register(format!("replica_{name}"), help, family);
        };
        let needed = |of: &ReplicaReport| majority(placed(of).len()) as f64;
        each("serving", "Whether it answers reads", &|of| of.serving.into());
        each("majority", "Replicas needed for a majority", &needed);
        each("epoch", "Its newest epoch", &|of| of.applied.0 as f64);
        each("lag_seconds", "The lag of that epoch", &|of| {
            graph(of).map_or(f64::INFINITY, |it| lag(&it.2, of.applied))
        });
        each("memory_bytes", "Memory needed to serve from memory", &|of| of.memory_bytes as f64);
        each("disk_bytes", "Its files", &|of| of.disk_bytes as f64);
    }
}

fn lag(mirror: &Mirror, epoch: Epoch) -> f64 {
    mirror.confirmed(epoch).map_or(f64::INFINITY, |asked| asked.elapsed().as_secs_f64())
}
