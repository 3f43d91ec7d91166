//! Works out the [gaps](Gap) of a type's nodes, as an epoch's writes go by.
//!
//! A write keeps each of its nodes for a *stay*: from the time that its feed had reached, until the window has passed the
//! node's last record. The gaps are what all stays leave open, so they do not depend on the order of the writes.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use shoal_types::is_alive;

use crate::nodes::gaps::{FirstRow, Gap};
use crate::nodes::rebirths::GapChange;
use crate::nodes::{Nodes, When};
use crate::{Epoch, Schema, TableId, Time};

pub(in crate::replica) struct Gaps<'a> {
    held: &'a Nodes,
    schema: &'a Schema,
    before: When,
    epoch: Epoch,
    are_followed: Option<bool>,
    /// When each node that the epoch has named so far was last active, or `None` if it is only just being created.
    active: HashMap<u32, Option<Time>>,
    /// The gaps of those nodes that have had any.
    changes: BTreeMap<u32, GapChange>,
    /// The nodes that begin again in this epoch.
    reborn: HashSet<u32>,
}

/// A stay, or several that overlap: the gap before it, and the time of its last record.
type Stay = (Gap, Time);

impl<'a> Gaps<'a> {
    pub fn new(held: &'a Nodes, schema: &'a Schema, before: When, epoch: Epoch) -> Self {
        Self {
            held,
            schema,
            before,
            epoch,
            are_followed: None,
            active: HashMap::default(),
            changes: BTreeMap::new(),
            reborn: HashSet::default(),
        }
    }

    /// Whether the epoch's writes may change any gap. The first decides for all, since they count on each other's stays.
    pub fn are_followed(&mut self, has_feeds: bool) -> bool {
        let may_have = has_feeds || self.held.rebirths.reach_past(self.before.clock);
        *self.are_followed.get_or_insert(self.held.drops_idle && may_have)
    }

    fn pending(&self, slot: u32) -> &[Gap] {
        let held = || self.held.rebirths.pending(slot, self.before.epoch);
        self.changes.get(&slot).map_or_else(held, |it| &it.pending)
    }

    fn change(&mut self, slot: u32) -> &mut GapChange {
        let pending = || self.held.rebirths.pending(slot, self.before.epoch).to_vec();
        self.changes.entry(slot).or_insert_with(|| GapChange {
            slot,
            pending: pending(),
            passed: None,
        })
    }

    /// Notes that a slot gets a new node.
    pub fn note_new(&mut self, slot: u32) {
        self.active.insert(slot, None);
    }

    /// Whether a node has gone idle, and has not begun again by a time.
    pub fn is_missing_at(&self, slot: u32, time: Time) -> bool {
        self.pending(slot)
            .iter()
            .any(|it| it.has_ended_life(self.before.horizon) && time < it.created)
    }

    /// Adds the stay of a write that names a node from `first` to `last`. Returns whether a gap now ends at that write.
    pub fn add(&mut self, slot: u32, reached: Time, [first, last]: [Time; 2]) -> bool {
        let held = || Some(self.held.newest_activity(slot));
        let active = self.active.entry(slot).or_insert_with(held);
        let active = std::mem::replace(active, Some(last).max(*active));
        let new = Gap { resumed: reached.min(first), created: first, ..Gap::default() };
        // A change of the window comes after all the writes of its epoch.
        let horizon = |clock| self.schema.horizon(Epoch(self.epoch.0 - 1), clock);
        let (old, clock) = (self.pending(slot), self.before.clock);
        // A slower feed can name a new node no sooner than at the clock.
        if old.is_empty() && is_alive(active.unwrap_or(clock), horizon(new.resumed)) {
            return false;
        }
        let had_end = old.iter().any(|it| it.created == first);
        // No stay can reach back into a life that has ended.
        let is_over = |gap: &Gap| gap.active.is_none() || gap.has_ended_life(self.before.horizon);
        let start = old.iter().rposition(is_over);
        let always = Gap { resumed: Time::MIN, created: Time::MIN, ..Gap::default() };
        let is_living = start.is_none() && active.is_some();
        let gaps = Vec::from_iter(
            is_living.then_some(&always).into_iter().chain(&old[start.unwrap_or(0)..]),
        );
        let lasts = gaps.iter().skip(1).filter_map(|it| it.active).chain(active);
        let stays = gaps.iter().map(|&it| it.clone()).zip(lasts).chain([(new, last)]);
        let mut pending = between(stays.collect(), horizon);
        pending[0].active = start.and_then(|at| old[at].active);
        pending.drain(..usize::from(is_living));
        let has_end = pending.iter().any(|it| it.created == first);
        self.change(slot).pending = pending;
        has_end && !had_end
    }

    /// Gives a first row to a node's gap that ends at `created`. Returns false if its group has one.
    pub fn add_first_row(&mut self, slot: u32, created: Time, row: FirstRow) -> bool {
        let lacks_it =
            |gap: &&mut Gap| gap.created == created && gap.first_row(row.table).is_none();
        let gap = self.change(slot).pending.iter_mut().find(lacks_it);
        gap.map(|it| it.first_rows.push(row)).is_some()
    }

    /// Notes a row of the past of a hidden group. It keeps its node until then, and no gap hides it.
    pub fn add_backfill(&mut self, slot: u32, table: TableId, time: Time) {
        let (clock, horizon) = (self.before.clock, self.before.horizon);
        if self.pending(slot).first().is_none_or(|it| it.active >= Some(horizon)) {
            self.add(slot, Time::MIN, [Time::MIN, time]);
        }
        let passed = self.held.rebirths.last(slot, &self.before).filter(|it| it.created <= clock);
        let passed = passed.filter(|it| self.schema.row_steps().ceiling(it.created) >= horizon);
        if passed.is_some() || !self.pending(slot).is_empty() {
            let change = self.change(slot);
            change.passed = change.passed.take().or(passed.cloned());
            let gaps = change.pending.iter_mut().chain(&mut change.passed);
            gaps.filter(|it| !it.kept.contains(&table)).for_each(|it| it.kept.push(table));
        }
    }

    /// Lets the clock move on to the epoch's own. Returns what the epoch changes.
    pub fn finish(&mut self, clock: Time) -> Vec<GapChange> {
        let (held, before, horizon) =
            (&self.held.rebirths, self.before, self.schema.horizon(self.epoch, clock));
        for slot in held.slots_at(
            before.horizon..horizon,
            before.clock.saturating_add(1)..clock.saturating_add(1),
        ) {
            self.change(slot);
        }
        for GapChange { slot, pending, passed } in self.changes.values_mut() {
            let mut due = pending.drain(..pending.partition_point(|it| it.created <= clock));
            if let Some(gap) = due.rfind(|it| it.has_ended_life(horizon)) {
                *passed = Some(gap);
                self.reborn.insert(*slot);
            }
        }
        let is_new = |it: &&GapChange| {
            it.passed.is_some() || it.pending != held.pending(it.slot, before.epoch)
        };
        self.changes.retain(|_, it| is_new(&&*it) || !it.pending.is_empty());
        self.changes.values().filter(is_new).cloned().collect()
    }

    /// Once it is finished, the nodes whose newest rows may have changed.
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.changes.keys().copied()
    }

    /// Once it is finished, whether a node that the epoch has named may begin again at this time.
    pub fn ends_at(&self, slot: u32, time: Time) -> bool {
        let mut gaps = self.pending(slot).iter().chain(self.passed(slot));
        gaps.any(|it| it.active.is_some() && it.created == time)
    }

    /// The gap after which a node begins again in this epoch.
    pub fn passed(&self, slot: u32) -> Option<&Gap> {
        self.changes.get(&slot)?.passed.as_ref().filter(|_| self.reborn.contains(&slot))
    }
}

/// The gap before each run of stays that overlap.
fn between(mut stays: Vec<Stay>, horizon: impl Fn(Time) -> Time) -> Vec<Gap> {
    let mut runs = Vec::<Stay>::new();
    stays.sort_by_key(|it| it.0.created);
    for (mut gap, mut last) in stays {
        while let Some(earlier) = runs.pop_if(|it| is_alive(it.1, horizon(gap.resumed))) {
            (gap, last) = (
                Gap { resumed: gap.resumed.min(earlier.0.resumed), ..earlier.0 },
                last.max(earlier.1),
            );
        }
        runs.push((Gap { active: runs.last().map(|it| it.1), ..gap }, last));
    }
    runs.into_iter().map(|it| it.0).collect()
}
