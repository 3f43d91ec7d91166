//! Commits a write: checks that it is durable and still valid, decides which of its nodes are new, and
//! adds it to the epoch.

use shoal_protocol::ServerId;
use shoal_types::{Epoch, Group, Schema, Settlement, Time, is_alive};

use super::{Catalog, invalid};
use crate::clock::Clock;
use crate::keys::Remembered;
use crate::races::Ruling;
use crate::{
    Ack, Commit, Digest, EpochRecord, Listing, Outcome, Receipt, Refusal, Server, Unsettled,
    Verdict, WriteRecord, WriteTimes,
};

const NO_TIME_YET: &str = "nothing was written: this graph has not been given any time yet, so with --drop-idle the \
                           first would make these rows idle: give them a row_time";

/// About the latest time of a write's rows, given the graph's, and the bytes that they take until the clock is there.
/// Those include the zeros of the nodes that it creates.
fn rows_of(
    commit: &Commit,
    ruling: &crate::races::Ruling,
    latest: Time,
    schema: &Schema,
) -> (Time, u64) {
    /// What a waiting row takes besides its features.
    const OVERHEAD_BYTES: u64 = 192;
    let waiting = commit.groups.iter().filter(|(_, is_backfill)| !is_backfill);
    let widths = waiting.filter_map(|&(table, _)| schema.group_of(table)).map(Group::row_bytes);
    let bytes =
        widths.map(|it| it as u64 + OVERHEAD_BYTES).sum::<u64>().saturating_mul(commit.rows);
    let of_nodes = ruling.types.iter().map(|(&table, births)| {
        let groups = schema.type_of(table).into_iter().flat_map(|it| it.live_groups());
        let zeros =
            groups.filter(|it| it.added.is_none()).map(|it| it.row_bytes() as u64 + OVERHEAD_BYTES);
        let count: u64 = births.counts.iter().map(|it| u64::from(it.1)).sum();
        count * (OVERHEAD_BYTES + zeros.sum::<u64>())
    });
    let bytes = of_nodes.fold(bytes, u64::saturating_add);
    (if bytes == 0 { Time::MIN } else { commit.times.map_or(latest, |it| it.latest) }, bytes)
}

/// About the most memory that an edge takes while it waits for the clock.
fn edge_bytes(schema: &Schema) -> u64 {
    let bytes = schema.relations.iter().map(|it| {
        let overhead = if it.is_untimed { 256 } else { 112 };
        overhead + 4 * it.attr_bytes() as u64
    });
    bytes.max().unwrap_or(0)
}

impl Catalog {
    /// Commits one write. `listing` names its nodes that may or may not exist by now, because another
    /// write may have created them or they may have been dropped as idle. It is empty unless the
    /// command was [`Command::Settle`](crate::Command::Settle).
    pub(super) fn commit(
        &mut self,
        commit: &Commit,
        listing: &Listing,
        record: &mut EpochRecord,
    ) -> Result<Ack, Refusal> {
        self.require_graph()?;
        let schema = self.state.schema().ok_or(Refusal::NoGraph)?.clone();
        let nodes = self.arbiter.complete(commit.write, listing);
        if let Some(ack) = self.recall(commit.key, commit.contents)? {
            self.arbiter.release(commit.key);
            return Ok(ack);
        }
        if self.is_swapped_out {
            return Err(Refusal::SwappedOut);
        }
        if commit.write.begun < self.state.fence {
            return Err(Refusal::Fenced);
        }
        self.withdrawals.check(commit.key, commit.write)?;
        let Some(ruling) = self.rule(commit, listing, &nodes, &schema, record) else {
            self.arbiter.refuse(commit.write);
            return Err(Refusal::NodesChanged);
        };
        for (&nodes, births) in &ruling.types {
            self.register.check_room(nodes, &births.counts, &schema)?;
        }
        let filled = self.check_backfill(commit, &schema)?;
        for &(table, is_backfill) in &commit.groups {
            let has_changed = |it: &&Group| it.dropped.is_some() || it.is_hidden() != is_backfill;
            if let Some(group) = schema.group_of(table).filter(has_changed) {
                return Err(Refusal::GroupChanged(group.name.clone()));
            }
        }
        let feed = commit.bookmark.as_ref().map(|bookmark| bookmark.name.as_str());
        let is_undated = commit.times.is_none()
            && commit.edges.max(commit.rows) > 0
            && self.state.layout.uses(14);
        if let (Some(times), Some(clock), Some(rules)) =
            (self.times_to_check(commit), &mut self.clock, schema.timed)
        {
            clock.check(times, &rules)?;
            if self.state.layout.uses(14) && clock.latest_with_copied(&rules) == Time::MIN {
                let first = rules.check_first(times.earliest, times.latest);
                first
                    .map_err(|problem| Refusal::Time(format!("nothing was written: {problem}")))?;
            }
            clock.admit(feed, times.latest, schema.partitions, self.state.now)?;
        }
        let dating = self.clock.as_ref().zip(schema.timed).filter(|_| self.state.layout.uses(13));
        let latest = dating.map(|(clock, rules)| clock.latest_with_copied(&rules));
        let has_feeds = dating.is_some_and(|(clock, _)| clock.has_feeds());
        let reached = dating.filter(|_| self.state.layout.uses(14)).map(|it| it.0.reached_by(feed));
        let has_undated_rows = commit.times.is_none() && commit.groups.iter().any(|it| !it.1);
        if has_undated_rows && latest == Some(Time::MIN) && schema.drops_idle() {
            return Err(Refusal::Time(NO_TIME_YET.into()));
        }
        // A write without times leaves a copy paused, unless it would then wait for good.
        let unpause = |clock: &mut Clock| {
            if is_undated {
                clock.unpause(self.state.now);
            }
        };
        let rows = latest.map(|it| rows_of(commit, &ruling, it, &schema)).filter(|it| it.1 > 0);
        if let (Some((end, _)), Some(clock)) = (rows, &mut self.clock) {
            let size = (schema.partitions, self.state.layout.least_memory_bytes());
            let admitted = clock.admit_rows(feed, end, size, self.state.now);
            admitted.inspect_err(|_| unpause(clock))?;
        }
        let edge_bytes = (has_feeds && self.state.layout.uses(14)).then(|| edge_bytes(&schema));
        let end = commit.times.map(|it| it.latest).or(latest.filter(|_| is_undated));
        if let (Some(edge_bytes), Some(end), Some(clock)) = (edge_bytes, end, &mut self.clock)
            && let Some(memory) = self.state.layout.least_memory_bytes()
        {
            let share = memory / (1 + self.other_graphs_with_feeds);
            let admitted = clock.admit_within(feed, end, (edge_bytes, share), self.state.now);
            admitted.inspect_err(|_| unpause(clock))?;
        }
        self.require_durable(commit)?;
        if let Some(bookmark) = &commit.bookmark {
            self.bookmarks.apply(bookmark)?;
        }

        self.clock.iter_mut().for_each(|clock| clock.filled_until.extend(filled));
        self.note_given_time(commit);
        self.position.0 += 1;
        self.extend_history(record.epoch);
        let write =
            Remembered { epoch: record.epoch, position: self.position, clock: self.clock_time() };
        self.keys.remember(commit.key, commit.contents, write, self.state.now);
        let ack = self.acknowledge(write);
        let born =
            ruling.types.values().flat_map(|it| &it.counts).map(|&(_, count)| u64::from(count));
        self.state.nodes = self.state.nodes.saturating_add(born.sum());
        self.state.edges = self.state.edges.saturating_add(commit.edges);
        record.writes.push(WriteRecord {
            write: commit.write,
            position: ack.position,
            partitions: commit.partitions.clone(),
            clock: ack.clock,
            nodes: self.settle(commit, ruling, &schema, record.epoch),
            latest,
            has_feeds,
            reached,
        });
        if let (Some((end, bytes)), Some(clock)) = (rows, &mut self.clock) {
            clock.note_rows(end, bytes);
        }
        if let (Some(times), Some(clock)) = (commit.times, &mut self.clock) {
            clock.note_write(feed, times, commit.edges, self.state.now);
        }
        if let Some(clock) = self.clock.as_mut().filter(|_| is_undated) {
            clock.note_undated(feed, commit.edges > 0, self.state.now);
            if let Some((end, bytes)) = end.zip(edge_bytes).filter(|_| commit.edges > 0) {
                clock.note_rows(end, commit.edges.saturating_mul(bytes));
            }
        }
        Ok(ack)
    }

    /// A write's times. With feeds it is chance which write creates a node, so any may give it an edge before its row.
    fn times_to_check(&self, commit: &Commit) -> Option<WriteTimes> {
        let mut times = commit.times?;
        let has_feeds = self.clock.as_ref().is_some_and(|it| it.has_feeds());
        times.first_row_after_edge.take_if(|_| has_feeds && self.state.layout.uses(14));
        Some(times)
    }

    pub(super) fn withdraw(&mut self, key: Digest, call: u64) -> Verdict {
        // A key that was committed is either recalled or refused, whatever contents it is asked with.
        if self.recall(key, key) != Ok(None) {
            return invalid("a write with this key has been committed");
        }
        self.withdrawals.withdraw(key, call, self.state.now).map(|()| Outcome::Done)
    }

    /// Decides which of a write's nodes exist. `None` means that its gateway must look them up again.
    fn rule(
        &self,
        commit: &Commit,
        listing: &Listing,
        nodes: &[Unsettled],
        schema: &Schema,
        record: &EpochRecord,
    ) -> Option<Ruling> {
        let clock = self.clock_time().unwrap_or(Time::MIN);
        let horizon = if schema.drops_idle() { schema.next_horizon(clock) } else { Time::MIN };
        // A large write sends most of its listed nodes in earlier commands, and a commit consumes
        // those. So they are missing here if this is a second copy of a commit that was refused.
        let is_whole =
            nodes.len() as u64 == listing.count && nodes.is_sorted_by(|a, b| a.node() < b.node());
        if !is_whole || !is_alive(commit.active_since, horizon) {
            return None;
        }
        let ruling =
            self.arbiter.rule(commit.write, nodes, listing.looked, horizon, schema.owners())?;
        // A row whose time is later than its node's first edge is an error only if the node is new. If
        // some node that the gateway took for new exists after all, the catalog cannot tell whether it
        // is the one with that row. The gateway must then look up the nodes again.
        let has_late_row =
            self.times_to_check(commit).is_some_and(|it| it.first_row_after_edge > Some(clock));
        let earlier = record.writes.iter().flat_map(|it| &it.nodes).map(|it| it.existing.len());
        let existing: usize = ruling.types.values().map(|it| it.existing.len()).sum();
        let fits = existing == 0 || earlier.sum::<usize>() + existing <= Listing::MOST_EXISTING;
        (fits && !(has_late_row && ruling.was_overtaken)).then_some(ruling)
    }

    /// Assigns row numbers to the nodes that a write creates. Call it before the write has moved the
    /// clock.
    fn settle(
        &mut self,
        commit: &Commit,
        ruling: Ruling,
        schema: &Schema,
        epoch: Epoch,
    ) -> Vec<Settlement> {
        let (now, clock) = (self.state.now, self.clock_time().unwrap_or(Time::MIN));
        self.arbiter.release(commit.key);
        let give_rows = |nodes, counts: &_| self.register.give_rows(nodes, counts, schema);
        self.arbiter.settle(
            ruling,
            give_rows,
            schema.owners(),
            (epoch, now),
            clock,
            commit.active_since,
        )
    }

    fn require_durable(&self, commit: &Commit) -> Result<(), Refusal> {
        let servers = &self.state.layout.servers;
        let mut is_stored =
            vec![false; servers.last_key_value().map_or(0, |it| it.0.0 as usize + 1)];
        for (&server, &Server { incarnation, .. }) in servers {
            is_stored[server.0 as usize] =
                commit.receipts.contains(Receipt { server, incarnation });
        }
        let stored = |server: ServerId| is_stored.get(server.0 as usize) == Some(&true);
        let weak = commit.partitions.iter().filter(|&partition| {
            let Some(placement) = self.state.placement(partition) else { return true };
            !self.replaced.is_durable((partition, placement), commit.layout, stored)
        });
        let weak: Vec<u32> = weak.map(|partition| partition.0).collect();
        if weak.is_empty() { Ok(()) } else { Err(Refusal::NotDurable(weak)) }
    }
}
