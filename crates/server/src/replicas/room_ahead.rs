//! Tells the catalog how much a graph may have ahead of its clock, once this server's memory runs short.
//!
//! A server refuses all writes alike when it is full. If a fast feed had filled it, the slowest could never move the clock
//! again, and so nothing would ever be freed. So what is ahead gets only half of the memory that is left for writes.

use std::time::Duration;

use shoal_catalog::{Command, State};
use shoal_graph::Replica;
use shoal_protocol::version::Level;
use shoal_types::Time;
use tokio::time::Instant;

use super::Replicas;

const TIMEOUT: Duration = Duration::from_secs(2);

/// The memory that is free for writes again once the clock has caught up, and the replica has compacted. Blocks.
fn passing_bytes(replica: &Replica) -> u64 {
    let ahead = replica.cost_of_clock(Time::MAX);
    ahead.lasting_memory + ahead.passing_memory + replica.passing_bytes()
}

impl Replicas {
    /// Does so if that has changed much. Each report changes the layout, which every client then fetches.
    pub(super) async fn report_room_ahead(&self, state: &State) {
        let (by, layout) = (self.ports.me, &state.layout);
        let schema =
            state.schema().filter(|it| it.timed.is_some() && layout.has(Level::ROOM_AHEAD));
        let Some((schema, own)) = schema.zip(layout.servers.get(&by.server)) else { return };
        let replicas = Vec::from_iter(self.slots().into_iter().filter_map(|it| it.replica()));
        // The catalog counts what the whole graph has ahead, of which this server holds its partitions' share.
        let (held, partitions) = (replicas.len() as u64, u64::from(schema.partitions));
        let news_with = |passing: u64| {
            let half = self.headroom.spare_memory().saturating_add(passing) / 2;
            let spare = half.saturating_mul(partitions).checked_div(held).unwrap_or(u64::MAX);
            own.news_of_room_ahead(spare)
        };
        if own.room_ahead.is_none() && news_with(0).is_none() {
            return;
        }
        let passing = move || replicas.iter().map(|it| passing_bytes(it)).sum();
        if let Some(bytes) = news_with(self.ports.disk.run(passing).await) {
            let command = Command::SetRoomAhead { by, bytes };
            let _ = self.ports.catalog.propose(command, Instant::now() + TIMEOUT).await;
        }
    }
}
