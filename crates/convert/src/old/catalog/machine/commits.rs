//! Commits a write: checks that it is durable and still valid, decides which of its nodes are new, and
//! adds it to the epoch.

use crate::old::limits::SETTLED_RACES;
use shoal_types::{Epoch, Owners, Settlement, Time, is_alive};

use super::{Catalog, invalid};
use crate::old::catalog::keys::Remembered;
use crate::old::catalog::races::{Arbiter, Ruling};
use crate::old::catalog::{
    Ack, Births, Commit, Digest, EpochRecord, Listing, Outcome, Refusal, Unsettled, Verdict,
    WriteRecord,
};
use crate::old::schema::Schema;

impl Catalog {
    /// Commits one write. `listing` names its nodes that may or may not exist by now, because another
    /// write may have created them or they may have been dropped as idle. It is empty unless the
    /// command was `Command::Settle`.
    pub(super) fn commit(
        &mut self,
        commit: &Commit,
        listing: &Listing,
        record: &mut EpochRecord,
    ) -> Result<Ack, Refusal> {
        self.require_graph()?;
        let schema = *self.state.schema().ok_or(Refusal::NoGraph)?;
        let births = self.register.complete(commit.write, &commit.births);
        let nodes = self.arbiter().map(|it| it.complete(commit.write, listing)).unwrap_or_default();
        if let Some(ack) = self.recall(commit.key, commit.contents)? {
            self.arbiter.iter_mut().for_each(|it| it.release(commit.key));
            return Ok(ack);
        }
        if commit.write.begun < self.state.fence {
            return Err(Refusal::Fenced);
        }
        self.withdrawals.check(commit.key, commit.write)?;
        self.register.check(&births, &schema)?;
        let Some(ruling) = self.rule(commit, &births, listing, &nodes, &schema, record) else {
            self.arbiter.iter_mut().for_each(|it| it.refuse(commit.write));
            return Err(Refusal::NodesChanged);
        };
        self.register.check_room(&ruling.counts, &schema)?;
        if let (Some(times), Some(clock), Some(rules)) = (commit.times, self.clock, schema.timed) {
            times.check(clock, &rules)?;
        }
        self.require_durable(commit)?;
        if let Some(bookmark) = &commit.bookmark {
            self.bookmarks.apply(bookmark)?;
        }

        self.position.0 += 1;
        self.extend_history(record.epoch);
        let write = Remembered { epoch: record.epoch, position: self.position, clock: self.clock };
        self.keys.remember(commit.key, commit.contents, write, self.state.now);
        let ack = self.acknowledge(write);
        let born = births.counts.iter().chain(&ruling.counts).map(|&(_, count)| u64::from(count));
        self.state.nodes = self.state.nodes.saturating_add(born.sum());
        self.state.edges = self.state.edges.saturating_add(commit.edges);
        record.writes.push(WriteRecord {
            write: commit.write,
            position: ack.position,
            partitions: commit.partitions.clone(),
            clock: ack.clock,
            nodes: self.settle(commit, &births, ruling, schema.owners(), record.epoch).into(),
        });
        if let Some(times) = commit.times {
            self.advance_clock(times.latest, record);
        }
        Ok(ack)
    }

    pub(super) fn withdraw(&mut self, key: Digest, call: u64) -> Verdict {
        // A key that was committed is either recalled or refused, whatever contents it is asked with.
        if self.recall(key, key) != Ok(None) {
            return invalid("a write with this key has been committed");
        }
        self.withdrawals.withdraw(key, call, self.state.now).map(|()| Outcome::Done)
    }

    /// The part of the catalog that decides which of a write's listed nodes exist. There is none before
    /// format version 9.
    pub(super) fn arbiter(&mut self) -> Option<&mut Arbiter> {
        let (is_in_use, newest) = (self.state.layout.uses(SETTLED_RACES), self.state.newest());
        is_in_use.then(|| self.arbiter.get_or_insert_with(|| Arbiter::after(newest)))
    }

    /// Decides which of a write's nodes exist. `None` means that its gateway must look them up again.
    fn rule(
        &self,
        commit: &Commit,
        births: &Births,
        listing: &Listing,
        nodes: &[Unsettled],
        schema: &Schema,
        record: &EpochRecord,
    ) -> Option<Ruling> {
        let clock = self.clock.unwrap_or(Time::MIN);
        let horizon = if schema.drops_idle() { schema.horizon(clock) } else { Time::MIN };
        // A large write sends most of its listed nodes in earlier commands, and a commit consumes
        // those. So they are missing here if this is a second copy of a commit that was refused.
        let is_whole =
            nodes.len() as u64 == listing.count && nodes.is_sorted_by(|a, b| a.id < b.id);
        if !is_whole || !is_alive(commit.active_since, horizon) {
            return None;
        }
        let Some(arbiter) = &self.arbiter else { return Some(Ruling::default()) };
        // The commit gives its new nodes in the form of format version 8, because its gateway had not
        // yet heard of the upgrade to 9.
        if !births.ids.is_empty() {
            return None;
        }
        let ruling = arbiter.rule(commit.write, nodes, listing.looked, horizon, schema.owners())?;
        // A row whose time is later than its node's first edge is an error only if the node is new. If
        // some node that the gateway took for new exists after all, the catalog cannot tell whether it
        // is the one with that row. The gateway must then look up the nodes again.
        let has_late_row = commit.times.is_some_and(|it| it.first_row_after_edge > Some(clock));
        let earlier = || record.writes.iter().map(|it| it.nodes.existing()).sum::<usize>();
        let fits = ruling.existing.is_empty()
            || earlier() + ruling.existing.len() <= Listing::MOST_EXISTING;
        (fits && !(has_late_row && ruling.was_overtaken)).then_some(ruling)
    }

    /// Assigns row numbers to the nodes that a write creates. Call it before the write has moved the
    /// clock.
    fn settle(
        &mut self,
        commit: &Commit,
        births: &Births,
        ruling: Ruling,
        owners: Owners,
        epoch: Epoch,
    ) -> Settlement {
        let (now, clock) = (self.state.now, self.clock.unwrap_or(Time::MIN));
        let Some(arbiter) = &mut self.arbiter else {
            let first_rows = self.register.add(births, epoch, now);
            return Settlement { first_rows, ..Settlement::default() };
        };
        arbiter.release(commit.key);
        let first_rows = self.register.give_rows(&ruling.counts);
        arbiter.settle(ruling, first_rows, owners, (epoch, now), clock, commit.active_since)
    }

    fn require_durable(&self, commit: &Commit) -> Result<(), Refusal> {
        let stored = self.current(&commit.receipts);
        let weak = commit.partitions.iter().filter(|&partition| {
            let Some(placement) = self.state.placement(partition) else { return true };
            placement.placed > commit.layout
                || !placement.is_durable(|server| stored.contains(&server))
        });
        let weak: Vec<u32> = weak.map(|partition| partition.0).collect();
        if weak.is_empty() { Ok(()) } else { Err(Refusal::NotDurable(weak)) }
    }
}
