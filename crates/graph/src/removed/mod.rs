//! The entries that reads pass over, because their edges were removed.
//!
//! Such an entry stays where it is, since earlier epochs and times need it. A read leaves it out of its list's length, and
//! moves its picks past it. A list without removed entries takes no memory here.
//!
//! An entry is named by its [`Place`] in the order of time, which no later write, merge or sealing changes. A removal
//! that is ahead of the clock leaves a [`Mark`], because slower feeds may still put entries before that one, or remove it
//! sooner. Once the clock has reached the removal, the entry gets a [`Hole`], which has its position.
//!
//! A read of a relation without times that has no time itself sees the list in order of commit. So such a relation also has
//! holes by that order, which are made at once. A graph without times has only those.
//!
//! `journal/removing.md` has the reasons for this layout.
//!
//! | module | holds |
//! | --- | --- |
//! | `holes` | the holes of one list |
//! | `hidden` | which of those hide their entries from one read |
//! | `tree` | the same, without looking at each of many holes |
//! | `weighed` | the same for a draw by weight |
//! | `marks` | the marks of one list |
//! | `table` | either, for all lists |
//! | `changes` | what one epoch adds, in the log and in files |
//! | `writer` | the same file, for an import |
//! | `sieve` | a quick test of neighbors, for going through a list |

pub(crate) mod changes;
pub(crate) mod hidden;
pub(crate) mod holes;
pub(crate) mod marks;
pub(crate) mod sieve;
mod table;
mod tree;
pub(crate) mod weighed;
pub(crate) mod writer;

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::quality::FixedState;
use imbl::{OrdMap, OrdSet};

use self::changes::{Changes, Pending};
use self::holes::{Hole, Holes};
use self::marks::{Mark, Marks};
pub(crate) use self::table::Table;
use crate::lists::count::EntryCount;
use crate::price::Cost;
use crate::{Epoch, NodeId, Schema, Time};

/// When an entry became known, and how many entries before it in its list did so at the same time.
/// An entry without a time or a date has [`Time::MIN`].
pub(crate) type Place = (Time, u64);

/// What has been removed from one relation, as of one epoch. A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct Removed {
    pub by_time: Table<Holes>,
    pub by_commit: Table<Holes>,
    pub marks: Table<Marks>,
    /// The time of each mark, with its slot.
    due: OrdSet<(Time, u32)>,
    /// The removals that some feed had not reached at some readable epoch.
    pending: OrdSet<Pending>,
    /// The latest of those. One that every feed has reached may still count.
    pub last_pending: Option<Time>,
    /// See [`Changes::floors`].
    floors: OrdMap<Epoch, Time>,
    /// No mark or pending removal is later than this.
    latest: Option<Time>,
    /// The removed entries that are in the window, by when they became known, and their sum.
    counts: OrdMap<Time, EntryCount>,
    pub count: EntryCount,
    /// See [`Removed::counted_before`].
    counted: OrdMap<u32, Time>,
    /// Every hole that there has been has a lower position.
    pub next_position: u64,
    /// The digests of `pending`, combined by XOR.
    checksum: u64,
    /// The memory that reads have taken for the weights of holes. Its clones share this.
    pub weighed_bytes: Arc<AtomicU64>,
}

impl Removed {
    /// The most that a removal costs if it finds one entry.
    pub const COST: Cost = Cost::new(640, 160, 160);
    /// The same for each further entry. None of it counts as passing, since all of an epoch's removals are worked out at once.
    pub const MATCH_COST: Cost = Cost::new(360, 0, 100);
    /// The memory of an item in one of its ordered sets, besides the item.
    const ITEM_OVERHEAD: usize = 24;

    /// Adds what an epoch changed, or a piece of a file.
    pub fn apply(&mut self, changes: &Changes) {
        let Changes { by_time, by_commit, marks, pending, counts, next_position, counted, floors } =
            changes;
        self.floors.extend(floors.iter().copied());
        for (table, new, is_timed) in
            [(&mut self.by_time, by_time, true), (&mut self.by_commit, by_commit, false)]
        {
            table.change(new, |old, new| {
                let mut new = Vec::from_iter(new);
                new.sort_by_key(|it| it.position);
                Holes::merged(old, &new, is_timed)
            });
        }
        self.marks
            .change(marks, |old, new| Marks::new(old.into_iter().flat_map(Marks::iter).chain(new)));
        self.due.extend(marks.iter().map(|(slot, it)| (it.removed_at, *slot)));
        for &it in pending {
            self.last_pending = self.last_pending.max(Some(it.known_at));
            self.checksum ^= if self.pending.insert(it).is_none() { digest(&it) } else { 0 };
        }
        let times = marks.iter().map(|it| it.1.removed_at);
        self.latest = times.chain(pending.iter().map(|it| it.known_at)).chain(self.latest).max();
        for &(known_at, entries, self_loops) in counts {
            *self.counts.entry(known_at).or_default() += EntryCount { entries, self_loops };
            self.count += EntryCount { entries, self_loops };
        }
        self.next_position = self.next_position.max(*next_position);
        for &(slot, before) in counted {
            self.counted.remove(&slot);
            self.counted.extend(before.map(|it| (slot, it)));
        }
    }

    /// The entries of a slot's list that became known before this time count as removed, even without holes. It is
    /// [`Time::MIN`] unless the slot's node is being erased.
    pub fn counted_before(&self, slot: u32) -> Time {
        self.counted.get(&slot).copied().unwrap_or(Time::MIN)
    }

    /// The memory that giving a list more holes takes for a moment, since those that it has are copied.
    pub fn copy_bytes(&self, slot: u32) -> u64 {
        let tables = [&self.by_time, &self.by_commit].into_iter();
        tables.filter_map(|it| it.get(slot)).map(Holes::copy_bytes).sum()
    }

    /// Forgets the pending removals whose ends `are_erased`.
    pub fn forget_pending(&mut self, are_erased: impl Fn((NodeId, NodeId)) -> bool) {
        for it in Vec::from_iter(self.pending.iter().filter(|it| are_erased(it.ends)).copied()) {
            self.pending.remove(&it);
            self.checksum ^= digest(&it);
        }
        self.last_pending = self.pending.iter().map(|it| it.known_at).max();
    }

    /// Stops counting the entries that have left the window.
    pub fn expire(&mut self, horizon: Time) {
        while let Some(&(known_at, count)) = self.counts.get_min().filter(|it| it.0 < horizon) {
            self.count = self.count.without(count);
            self.counts.remove(&known_at);
        }
    }

    /// Whether any readable epoch may have a removed entry that has a time or a date, or a pending removal.
    pub fn has_past(&self) -> bool {
        !(self.by_time.is_empty() && self.marks.is_empty() && self.pending.is_empty())
    }

    /// Whether it may have a mark or a pending removal that is later than a clock.
    #[inline]
    pub fn reaches_past(&self, clock: Time) -> bool {
        self.latest > Some(clock)
    }

    /// The time after which removals stay pending at an epoch, if an idle feed holds that back. Otherwise it is [`Time::MAX`].
    pub fn floor_at(&self, epoch: Epoch) -> Time {
        self.floors.get_prev(&epoch).map_or(Time::MAX, |it| *it.1)
    }

    /// Whether it may have a mark or a pending removal that still matters after an epoch with this clock.
    pub fn is_unsettled(&self, epoch: Epoch, clock: Time) -> bool {
        self.reaches_past(clock) || self.floor_at(epoch) < Time::MAX
    }

    /// The marks that the clock reaches on its way from `before` to `clock`, each with its slot.
    pub fn due(&self, before: Time, clock: Time) -> Vec<(u32, Mark)> {
        let reached = self.due.range((before, u32::MAX)..).take_while(|it| it.0 <= clock);
        let mut slots = Vec::from_iter(reached.map(|it| it.1));
        slots.sort_unstable();
        slots.dedup();
        let of_slot = |slot| {
            let marks = self.marks.get(slot).into_iter().flat_map(|it| it.after(before));
            marks.filter(move |it| it.removed_at <= clock).map(move |it| (slot, it))
        };
        slots.into_iter().flat_map(of_slot).collect()
    }

    /// The pending removals for the entries with these ends. Some may have been passed by the clock.
    pub fn pending_for(&self, ends: (NodeId, NodeId)) -> impl Iterator<Item = &Pending> {
        self.pending.range(Pending::least(ends)..).take_while(move |it| it.ends == ends)
    }

    /// Whether a removal from a node's list is pending at an epoch in which an idle feed is behind the clock.
    pub fn is_kept_for(&self, node: NodeId, epoch: Epoch) -> bool {
        let floor = self.floor_at(epoch);
        let later = || self.pending.range(Pending::least((node, NodeId(i64::MIN)))..);
        floor < Time::MAX
            && later().take_while(|it| it.ends.0 == node).any(|it| it.known_at > floor)
    }

    /// The removals that are pending at an epoch with this clock, in an order that all replicas share.
    pub fn pending_at(&self, epoch: Epoch, clock: Time) -> impl Iterator<Item = &Pending> {
        let reached = self.floor_at(epoch).min(clock);
        self.pending.iter().filter(move |it| it.epoch <= epoch && it.known_at > reached)
    }

    /// Forgets what no readable epoch needs. `first_from` gives the first of those that is not before an epoch, with its clock.
    /// The last has this `clock`. Unless `is_whole`, it goes through only a share of the lists, and leaves the rest for later calls.
    pub fn forget(
        &mut self,
        first_from: impl Fn(Epoch) -> (Epoch, Time),
        clock: Time,
        schema: &Schema,
        is_whole: bool,
    ) {
        let horizon = |(epoch, clock)| schema.horizon(epoch, clock);
        let is_ahead = |epoch, time| first_from(epoch).1 < time;
        let latest_horizon = schema.next_horizon(clock);
        if latest_horizon > Time::MIN {
            self.by_time.sweep(is_whole, |holes| {
                let is_needed = |it: &Hole| it.place.0 >= horizon(first_from(it.first_epoch()));
                let expired = holes.iter().take(holes.count_before(latest_horizon));
                (!expired.clone().all(|it| is_needed(&it)))
                    .then(|| Holes::new(&Vec::from_iter(holes.iter().filter(is_needed)), true))
            });
        }
        self.marks.sweep(is_whole, |marks| {
            let is_needed = |it: &Mark| is_ahead(it.epoch, it.removed_at);
            (!marks.iter().all(|it| is_needed(&it)))
                .then(|| Marks::new(marks.iter().filter(is_needed)))
        });
        while self.due.get_min().is_some_and(|it| it.0 <= clock) {
            self.due.remove_min();
        }
        // Of the floors that no readable epoch lies between, the last wins.
        let readable = self.floors.iter().map(|(&epoch, &floor)| (first_from(epoch).0, floor));
        let readable = BTreeMap::from_iter(readable).into_iter();
        self.floors = readable.skip_while(|it| it.1 == Time::MAX).collect();
        let is_kept = |it: &Pending| self.floor_at(first_from(it.epoch).0) < it.known_at;
        let needless =
            self.pending.iter().filter(|it| !is_ahead(it.epoch, it.known_at) && !is_kept(it));
        for it in Vec::from_iter(needless.copied()) {
            self.pending.remove(&it);
            self.checksum ^= digest(&it);
        }
    }

    /// What makes this of an empty table, in pieces of bounded size.
    pub fn pieces(&self) -> impl Iterator<Item = Changes> {
        fn chunks<T>(all: impl Iterator<Item = T>) -> impl Iterator<Item = Vec<T>> {
            let mut all = all.fuse();
            let next = move || Vec::from_iter(all.by_ref().take(1 << 16));
            std::iter::repeat_with(next).take_while(|piece| !piece.is_empty())
        }
        fn holes(table: &Table<Holes>) -> impl Iterator<Item = Vec<(u32, Hole)>> {
            chunks(table.iter().flat_map(|(slot, all)| all.iter().map(move |it| (slot, it))))
        }
        let marks = self.marks.iter().flat_map(|(slot, all)| all.iter().map(move |it| (slot, it)));
        let counts = self.counts.iter().map(|(&at, it)| (at, it.entries, it.self_loops));
        let counted = self.counted.iter().map(|(&slot, &before)| (slot, Some(before)));
        let (none, next_position) = (Changes::default, self.next_position);
        (holes(&self.by_time).map(move |by_time| Changes { by_time, ..none() }))
            .chain(holes(&self.by_commit).map(move |by_commit| Changes { by_commit, ..none() }))
            .chain(chunks(marks).map(move |marks| Changes { marks, ..none() }))
            .chain(
                chunks(self.pending.iter().copied())
                    .map(move |pending| Changes { pending, ..none() }),
            )
            .chain(chunks(counts).map(move |counts| Changes { counts, ..none() }))
            .chain(
                chunks(self.floors.clone().into_iter())
                    .map(move |floors| Changes { floors, ..none() }),
            )
            .chain(chunks(counted).map(move |counted| Changes { counted, ..none() }))
            .chain((next_position > 0).then(|| Changes { next_position, ..none() }))
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        [&self.by_time, &self.by_commit]
            .iter()
            .all(|it| it.is_intact() && it.iter().all(|it| it.1.has_right_tree()))
            && self.marks.is_intact()
            && self.pending.iter().map(digest).fold(0, |sum, it| sum ^ it) == self.checksum
    }

    /// At most what its marks cost as the clock moves from `clock` to `until`.
    pub fn cost_of_clock(&self, clock: Time, until: Time) -> Cost {
        let due = match self.reaches_past(until) {
            true => self.due(clock, until).len() as u64,
            false if self.reaches_past(clock) => {
                self.marks.bytes / size_of::<(Mark, Time)>() as u64
            }
            false => 0,
        };
        Self::MATCH_COST * due
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        let of_sets = self.due.len() * (size_of::<(Time, u32)>() + Self::ITEM_OVERHEAD)
            + self.pending.len() * (size_of::<Pending>() + Self::ITEM_OVERHEAD)
            + self.floors.len() * (size_of::<(Epoch, Time)>() + Self::ITEM_OVERHEAD)
            + self.counts.len() * (size_of::<(Time, EntryCount)>() + Self::ITEM_OVERHEAD);
        self.by_time.bytes
            + self.by_commit.bytes
            + self.marks.bytes
            + of_sets as u64
            + self.weighed_bytes.load(Relaxed)
    }
}

fn digest(item: &impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(item)
}
