//! Decides when a write's nodes are created, and which of its rows are their first.
//!
//! A node is created at the earliest time at which any write gives it a row or an edge. While that is later than
//! the clock the node is *unborn*: a slower feed may yet bring its creation forward, and that feed's write then
//! counts as the one that creates it. So each row of a creating write has a [`Role`], which says what becomes of it in
//! that case, and the graph does not depend on which write came first.
//!
//! A group of the import has a first row for each node, which is zeros unless the creating write has one for
//! the time of the creation, or one [without a time](shoal_types::dating). A group that was added later has rows only for the nodes that were written there.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use crate::nodes::{Nodes, When};
use crate::part::{RowTraits, RowsPart};
use crate::state::RowsState;
use crate::time::tables::TimeTables;
use crate::time::waitlist::{self, Item, Role};
use crate::{Part, Position, Time};

/// A row that an epoch commits.
#[derive(Clone, Copy)]
pub(super) struct Arrival<'a> {
    pub slot: u32,
    /// When it became known.
    pub time: Time,
    /// Its `row_time`, if it was given one or [counts as given one](Part::undated_rows_bar).
    pub given: Option<Time>,
    pub role: Role,
    /// See [`RowTraits::FOLLOWS_IMPORTED`].
    pub follows_imported: bool,
    /// See [`Part::skips_hidden_rows`].
    pub skips_hidden: bool,
    pub bytes: &'a [u8],
    pub write: Position,
}

/// The rows that a part gives to a table, and the slots of their nodes.
pub(super) type Placed<'a, 's> = (&'a RowsPart, &'s [u32]);

/// The earliest times at which one write names a node that is new or unborn.
#[derive(Clone, Copy, Default)]
struct Mentions {
    /// In an edge that was given a time or a `known_at`, and in one that has neither.
    edge: Option<Time>,
    untimed_edge: Option<Time>,
    row: Option<Time>,
    /// Whether its first record is a row with a `row_time`. An edge without a time does not create it before that.
    begins_dated: bool,
    /// When the write creates it, unless another has done so by then.
    creates_at: Option<Time>,
    is_new: bool,
}

/// When the nodes of one type are created, as an epoch's writes go by.
pub(super) struct Births<'a> {
    held: &'a Nodes,
    tables: &'a TimeTables,
    before: When,
    /// The clock at the end of the epoch.
    clock: Time,
    /// The nodes that the epoch has created or brought forward so far.
    changed: HashMap<u32, Time>,
    /// The nodes that the present write may create.
    open: HashMap<u32, Mentions>,
    /// Those that it does create: the new ones in order of their row numbers, and then the others.
    created: Vec<u32>,
    /// See [`Part::may_wait`].
    may_wait: bool,
}

impl<'a> Births<'a> {
    pub fn new(held: &'a Nodes, tables: &'a TimeTables, before: When, clock: Time) -> Self {
        let (changed, open, created, may_wait) = Default::default();
        Self { held, tables, before, clock, changed, open, created, may_wait }
    }

    /// When a node is created, by the writes so far.
    pub fn of(&self, slot: u32) -> Time {
        self.changed.get(&slot).copied().unwrap_or_else(|| self.held.slots.created.get(slot))
    }

    /// Goes on to a write whose `new` nodes have these slots. Note its edges, then its rows, and then settle it.
    pub fn begin(&mut self, new: impl Iterator<Item = u32>, may_wait: bool) {
        (self.created, self.may_wait) = (new.collect(), may_wait);
        self.open = self
            .created
            .iter()
            .map(|&slot| (slot, Mentions { is_new: true, ..Mentions::default() }))
            .collect();
    }

    /// Whether a row keeps its node from being idle. One that is only for a new node does not, unless it finds none.
    /// A gateway sends an empty row beside it, which does.
    pub fn is_activity(&self, (part, slots): Placed, at: usize) -> bool {
        !part.traits(at).contains(RowTraits::ONLY_IF_NEW)
            || self.open.get(&slots[at]).is_some_and(|it| it.is_new)
    }

    /// Whether a later write, of this epoch or another, may bring a node's creation forward.
    fn may_come_sooner(&self, slot: u32) -> bool {
        self.changed.contains_key(&slot) || self.tables.unborn(slot, &self.before).is_some()
    }

    fn mentions(&mut self, slot: u32) -> Option<&mut Mentions> {
        let unborn = self.tables.waiting.get(self.held.of_type);
        let was_unborn = || {
            unborn.is_some_and(|it| it.may_have(slot, self.before.clock))
                && self.tables.unborn(slot, &self.before).is_some()
        };
        match self.may_wait && (self.changed.contains_key(&slot) || was_unborn()) {
            true => Some(self.open.entry(slot).or_default()),
            false => self.open.get_mut(&slot),
        }
    }

    /// Notes one end of some edges, and when each became known.
    pub fn note_edges(&mut self, slots: &[u32], times: &[Time], have_times: bool) {
        for (&slot, &time) in slots.iter().zip(if self.may_wait { times } else { &[] }) {
            if let Some(node) = self.mentions(slot) {
                lower(if have_times { &mut node.edge } else { &mut node.untimed_edge }, time);
            }
        }
    }

    pub fn note_rows(&mut self, (part, slots): Placed) {
        let mut seen = HashSet::default();
        for (at, &slot) in slots.iter().enumerate() {
            let Some(&mut mut node) = self.mentions(slot) else { continue };
            if !self.may_wait && !seen.insert(slot) {
                continue;
            }
            let time = self.time_if_first(part, at, &node);
            lower(&mut node.row, time);
            node.begins_dated |= part.given_time(at).is_some()
                && !part.traits(at).intersects(RowTraits::FOLLOWS | RowTraits::FOLLOWS_UNDATED);
            self.open.insert(slot, node);
        }
    }

    /// The time that a row has if its write creates its node.
    fn time_if_first(&self, part: &RowsPart, at: usize, node: &Mentions) -> Time {
        let sooner = match self.may_wait {
            true => node.edge.filter(|_| part.traits(at).contains(RowTraits::DATED_BY_EDGES)),
            // Before format 13 a creation cannot be brought forward, so it leaves room for any slower feed.
            false => Some(self.clock).filter(|_| part.given_time(at).is_none()),
        };
        part.time(at).min(sooner.unwrap_or(Time::MAX))
    }

    /// Decides which nodes the write creates. Returns false if a new one has no row.
    pub fn settle(&mut self) -> bool {
        if self.created.iter().any(|slot| self.open[slot].row.is_none()) {
            return false;
        }
        // No time is so late, so each new node is brought forward from there.
        self.changed.extend(self.created.iter().map(|&slot| (slot, Time::MAX)));
        let (mut open, new) = (std::mem::take(&mut self.open), self.created.len());
        for (&slot, node) in &mut open {
            let times = [node.edge, node.row, node.untimed_edge.filter(|_| !node.begins_dated)];
            let so_far = self.of(slot);
            node.creates_at = times.into_iter().flatten().min().filter(|&it| it < so_far);
            if let Some(time) = node.creates_at {
                self.changed.insert(slot, time);
                self.created.extend((so_far < Time::MAX).then_some(slot));
            }
        }
        self.created[new..].sort_unstable();
        self.open = open;
        true
    }

    /// Appends the rows that the settled write gives to a group, with the rows of zeros that it owes.
    pub fn add_rows(
        &self,
        group: &'a RowsState,
        (part, slots): Placed<'a, '_>,
        whole @ &Part { position: write, is_backfill, fills_first_steps, fills_steps_ahead, .. }: &Part,
        rows: &mut Vec<Arrival<'a>>,
    ) {
        let skips_hidden = whole.skips_hidden_rows;
        let zeros = |slot, time| {
            let (given, role, bytes) = (None, Role::First(time), &group.zeros[..]);
            let row = Arrival {
                slot,
                time,
                given,
                role,
                follows_imported: false,
                skips_hidden,
                bytes,
                write,
            };
            (!group.is_sparse()).then_some(row)
        };
        let creation = |&slot: &u32| Some((slot, self.open.get(&slot)?.creates_at?));
        let have_rows = group.store.has_rows(if fills_first_steps { slots } else { &[] });
        rows.reserve(slots.len());
        let mut owed = HashMap::from_iter(self.created.iter().filter_map(creation));
        for (at, &slot) in slots.iter().enumerate() {
            let bytes = &part.rows[at * group.zeros.len()..][..group.zeros.len()];
            let (time, traits) = (part.time(at), part.traits(at));
            let bars = whole.undated_rows_bar && !traits.contains(RowTraits::ONLY_IF_FIRST);
            let given_from =
                |time| part.given_time(at).or((bars && time > Time::MIN).then_some(time));
            let given = given_from(time);
            let follows_imported = traits.contains(RowTraits::FOLLOWS_IMPORTED);
            let row = Arrival {
                slot,
                time,
                given,
                role: Role::Plain,
                follows_imported,
                skips_hidden,
                bytes,
                write,
            };
            let is_for_new = traits.contains(RowTraits::ONLY_IF_NEW);
            let Some((_, created)) = creation(&slot) else {
                // The past of a new group may have a row that its node had from the first moment.
                let (created, last) = (self.of(slot), rows.last().map(|it| it.slot));
                // A copy knows of an earlier creation only that it was no later than the horizon.
                let is_older = time == created || (time < created && created > self.before.horizon);
                let is_certain = match fills_steps_ahead {
                    true => time <= self.before.clock || !self.may_come_sooner(slot),
                    false => created <= self.clock,
                };
                let is_innate = is_certain
                    && match have_rows.get(at) {
                        Some(has_rows) => is_older && !has_rows && last != Some(slot),
                        None => is_backfill && self.may_wait && time == created,
                    };
                let time = if is_innate { Time::MIN } else { time };
                let role = self.role_in_existing(slot, part.unless_created_at.get(at).copied());
                rows.extend(role.filter(|_| !is_for_new).map(|role| Arrival { time, role, ..row }));
                continue;
            };
            let is_stored_twice = traits.contains(RowTraits::IS_ALSO_FIRST) && time > created;
            let may_be_first = !traits.contains(RowTraits::FOLLOWS)
                && self.time_if_first(part, at, &self.open[&slot]) == created;
            if (may_be_first || is_stored_twice) && owed.remove(&slot).is_some() {
                let (given, role) = (given_from(created), Role::First(created));
                rows.push(Arrival { time: created, given, role, ..row });
                if !is_stored_twice {
                    let otherwise = Arrival { role: Role::IfOlder(created), ..row };
                    rows.extend((self.may_wait && !is_for_new).then_some(otherwise));
                    continue;
                }
            }
            // Rows that may wait are put in order of time afterwards, so a later one may yet be the first.
            if (time == created || !self.may_wait) && owed.remove(&slot).is_some() {
                rows.extend(zeros(slot, created));
            }
            let role = if is_for_new { Role::IfCreated(created) } else { Role::Plain };
            if !traits.contains(RowTraits::ONLY_IF_FIRST) && self.is_activity((part, slots), at) {
                rows.push(Arrival { role, ..row });
            }
        }
        rows.extend(self.created.iter().filter_map(|&slot| zeros(slot, *owed.get(&slot)?)));
    }

    /// The role of a row whose write does not create its node, or `None` if it is left out for good.
    fn role_in_existing(&self, slot: u32, unless_created_at: Option<Time>) -> Option<Role> {
        match unless_created_at.filter(|&it| it != Time::MIN && it == self.of(slot)) {
            Some(created) => self.open.contains_key(&slot).then_some(Role::IfOlder(created)),
            None => Some(Role::Plain),
        }
    }

    /// The nodes of earlier epochs that were brought forward, and what the epoch changes among the unborn.
    pub fn finish(&self, may_wait: bool) -> (Vec<(u32, Time)>, waitlist::Changes) {
        let (mut sooner, mut changes) = (Vec::new(), waitlist::Changes::default());
        let changed = self.changed.iter().filter(|_| may_wait);
        let mut changed = Vec::from_iter(changed.map(|(&slot, &time)| (time, slot)));
        changed.sort_unstable();
        for (time, slot) in changed {
            if let Some((key, _)) = self.tables.unborn(slot, &self.before) {
                changes.withdrawn.push(key);
                sooner.push((slot, time));
            }
            let item = || Item { slot, time, given: None, role: Role::Plain, bytes: Bytes::new() };
            changes.items.extend((time > self.clock).then(item));
        }
        (sooner, changes)
    }
}

fn lower(earliest: &mut Option<Time>, time: Time) {
    *earliest = Some(earliest.map_or(time, |it| it.min(time)));
}
