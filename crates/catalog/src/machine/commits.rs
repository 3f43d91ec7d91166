//! Commits a write: checks that it is durable and still valid, decides which of its nodes are new, and
//! adds it to the epoch.

use shoal_protocol::ServerId;
use shoal_types::{Epoch, Group, Schema, Settlement, Time, is_alive};

use super::{Catalog, invalid};
use crate::keys::Remembered;
use crate::races::Ruling;
use crate::{
    Ack, Commit, Digest, EpochRecord, Listing, Outcome, Receipt, Refusal, Server, Unsettled,
    Verdict, WriteRecord,
};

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
        if self.is_swapped_out && commit.erases.is_none() {
            return Err(Refusal::SwappedOut);
        }
        if commit.write.begun < self.state.fence {
            return Err(Refusal::Fenced);
        }
        self.withdrawals.check(commit.key, commit.write)?;
        self.require_erasures_known(commit, record)?;
        self.require_times(commit)?;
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
        let admitted = self.admit_times(commit, &ruling, &schema).inspect_err(|refusal| {
            if *refusal == Refusal::NodesChanged {
                self.arbiter.refuse(commit.write);
            }
        })?;
        self.require_durable(commit)?;
        if commit.lacks_strings {
            commit.bookmark.iter().try_for_each(|it| self.bookmarks.check(it))?;
            self.arbiter.refuse(commit.write);
            return Err(Refusal::Unnamed);
        } else if let Some(bookmark) = &commit.bookmark {
            self.bookmarks.apply(bookmark)?;
        }

        self.clock.iter_mut().for_each(|clock| clock.filled_until.extend(filled));
        self.note_for_proofs(commit, record.epoch);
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
        if commit.removals > 0 && !self.state.layout.has_removals {
            self.edit().has_removals = true;
        }
        record.writes.push(WriteRecord {
            write: commit.write,
            position: ack.position,
            partitions: commit.partitions.clone(),
            clock: ack.clock,
            nodes: self.settle(commit, ruling, &schema, record.epoch),
            latest: admitted.dating.map(|it| it.latest),
            has_feeds: admitted.dating.is_some_and(|it| it.has_feeds),
            reached: admitted.dating.and_then(|it| it.reached),
            floor: self.clock.as_ref().and_then(|it| it.floor_of(commit.feed())),
            erased: commit.erases.as_ref().map(|step| self.erase(step, &nodes, record.epoch)),
        });
        self.note_times(commit, admitted);
        self.keep_strings_of(&nodes);
        Ok(ack)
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
        let ruling = self.arbiter.rule(
            commit.write,
            nodes,
            listing.looked,
            (horizon, clock),
            schema.owners(),
        )?;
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
