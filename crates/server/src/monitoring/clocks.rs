//! The metrics of the graphs' clocks and feeds. Only the catalog's leader has them, so each is there once.

use std::sync::atomic::AtomicU64;

use futures::future::join_all;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use shoal_protocol::status::{ClockStatus, FeedState};
use shoal_replication::Role;
use shoal_types::TimeUnit;

use crate::meters::seconds;
use crate::server::Server;

/// The name, the unit and the clock of each graph with times.
pub(crate) struct Clocks(Vec<(String, Option<TimeUnit>, ClockStatus)>);

impl Server {
    pub(crate) async fn clocks(&self) -> Clocks {
        let leads = self.member.group().status().role == Role::Leader;
        let graphs = if leads { self.mirror.graphs() } else { Vec::new() };
        let clocks = graphs.into_iter().map(async |(name, _, mirror)| {
            let state = mirror.state();
            let schema = state.schema()?;
            Some((name, schema.timed?.unit, self.clock_of(schema).await?))
        });
        Clocks(join_all(clocks).await.into_iter().flatten().collect())
    }
}

impl Clocks {
    pub(super) fn register(&self, page: &mut Registry) {
        let [clock, ahead, reached, idle, waiting] = [
            ("clock_seconds", "Nothing before this time changes"),
            ("ahead_edges", "Edges of writes that end after the clock"),
            ("feed_reached_seconds", "The latest time that a feed has written"),
            ("feed_idle", "Whether it holds nothing back"),
            ("feed_waiting", "Whether its write is held up"),
        ]
        .map(|(name, help)| {
            let family = Family::<Vec<(&str, String)>, Gauge<f64, AtomicU64>>::default();
            page.register(name, help, family.clone());
            family
        });
        for (name, unit, status) in &self.0 {
            let time = |time: Option<i64>| time.map_or(f64::NAN, |it| seconds(it as f64, *unit));
            let graph = vec![("graph", escaped(name))];
            clock.get_or_create(&graph).set(time(status.time));
            ahead.get_or_create(&graph).set(status.ahead_edges as f64);
            for feed in &status.feeds {
                let labels = vec![graph[0].clone(), ("feed", escaped(&feed.name))];
                reached.get_or_create(&labels).set(time(feed.reached));
                idle.get_or_create(&labels).set((feed.state == FeedState::Idle).into());
                waiting.get_or_create(&labels).set((feed.state == FeedState::Waiting).into());
            }
        }
    }
}

/// A label's value as the text format needs it. The library writes it as it is given.
fn escaped(value: &str) -> String {
    value.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n")
}
