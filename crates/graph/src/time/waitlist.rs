//! What has been committed ahead of the clock, for tables that only grow in order of time.
//!
//! A node's versions of a row are stored oldest first. With several feeds, a slower one may yet write a row that
//! belongs before one that is later than the clock. So such a row waits here, and is stored in the epoch in which the
//! clock reaches it. It belongs to every epoch from its commit on all the same. The epochs at which it
//! [waited](crate::time::waited) later read it from the disk. [`ahead`](crate::time::ahead) does the same for the entries of lists with times.
//!
//! Each table has a waitlist, and what an item stands for depends on the kind of table:
//!
//! | table | item |
//! | --- | --- |
//! | a group of features | a row |
//! | a type of node | the creation of a node, which a slower feed may yet bring forward |
//! | a relation without times | the [date](crate::time::dates) of an entry |

use std::ops::{Deref, Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;

use super::level::key_of;
use super::runs::{Items, Run, Runs};
use crate::machine::{Subset, prefetch_all};
use crate::price::Cost;
use crate::{Epoch, Time};

/// Something that holds for one slot from a time on.
#[derive(Clone, Hash)]
pub(crate) struct Item {
    pub slot: u32,
    pub time: Time,
    /// The `row_time` of a row that was given one.
    pub given: Option<Time>,
    pub role: Role,
    /// It is empty for a row of zeros, which a small write can give to any number of new nodes.
    pub bytes: Bytes,
}
shoal_wire::message! { Item { 1: slot, 2: time, 3: given, 4: role, 5: bytes } }

impl Item {
    /// The bytes of a row, given its group's row of `zeros`.
    pub fn row<'a>(&'a self, zeros: &'a [u8]) -> &'a [u8] {
        if self.bytes.is_empty() { zeros } else { &self.bytes }
    }
}

/// How a row depends on which write creates its node. Each time is that at which the row's own write would.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    /// It holds in any case.
    Plain,
    /// It holds only if the node is created then, and is its first, which does not wait for the next `--row-step`.
    First(Time),
    /// It holds only if the node is created then.
    IfCreated(Time),
    /// It holds only if the node is created before then.
    IfOlder(Time),
}
shoal_wire::oneof! {
    Role { 1: Plain, 2: First(1: time), 3: IfCreated(1: time), 4: IfOlder(1: time) }
}

impl Role {
    /// Whether the row holds for a node that is `created` at this time.
    pub fn holds(self, created: impl FnOnce() -> Time) -> bool {
        match self {
            Self::Plain => true,
            Self::First(time) | Self::IfCreated(time) => created() == time,
            Self::IfOlder(time) => created() < time,
        }
    }

    pub fn is_first(self) -> bool {
        matches!(self, Self::First(_))
    }
}

/// What a copy of the graph must know of a row that waits for the clock, besides its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    /// Its `row_time`, if it was given one.
    pub given: Option<Time>,
    /// Its time if a slower feed creates its node sooner. Without one, it is then left out.
    pub if_older: Option<Time>,
}

/// Names an item, and orders those of a slot by time and then by commit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key {
    slot: u32,
    time: Time,
    epoch: Epoch,
    /// Its place among the items of that epoch.
    index: u32,
}
shoal_wire::message! { Key { 1: slot, 2: time, 3: epoch, 4: index } }

/// What one epoch changed in a waitlist.
#[derive(Clone, Default, Hash)]
pub(crate) struct Changes {
    /// The items that begin to wait, in order of time and then of commit.
    pub items: Vec<Item>,
    /// The earlier items that no longer hold.
    pub withdrawn: Vec<Key>,
    /// The width of the items, if they are rows, and how many of those are zeros.
    row_bytes: u64,
    zero_rows: u64,
    /// The place of the first of `items` among those of the epoch.
    first: u32,
}
shoal_wire::message! { Changes { 1: items, 2: withdrawn, 3: row_bytes, 4: zero_rows, 80: first } }

impl Changes {
    /// Adds an item that has no bytes yet, with its row.
    pub fn push_row(&mut self, mut item: Item, row: &[u8]) {
        self.row_bytes = row.len() as u64;
        match row.iter().all(|&byte| byte == 0) {
            true => self.zero_rows += 1,
            false => item.bytes = row.to_vec().into(),
        }
        self.items.push(item);
    }

    pub fn count(&self) -> usize {
        self.items.len() + self.withdrawn.len()
    }

    /// The memory that they take in a waitlist. A replica's manifest depends on this, through the weight of its log.
    pub fn bytes(&self) -> u64 {
        let width = self.items.first().map_or(0, |it| it.bytes.len() as u64).max(self.row_bytes);
        (self.items.len() as u64).saturating_sub(self.zero_rows) * width
            + self.count() as u64 * Waitlist::ITEM_BYTES
    }

    /// The same rows, with zeros for the slots that `are_erased`, if that changes any.
    pub fn blanked(&self, are_erased: impl Fn(u32) -> bool) -> Option<Self> {
        let is_due = |it: &Item| are_erased(it.slot) && it.bytes.iter().any(|&byte| byte != 0);
        let mut new = self.items.iter().any(is_due).then(|| self.clone())?;
        let due = new.items.iter_mut().filter(|it| is_due(it));
        due.for_each(|it| it.bytes = vec![0; it.bytes.len()].into());
        Some(new)
    }

    /// Whether they can be those of a table with this many slots, whose items have `width` bytes.
    pub fn fits(&self, slots: u32, width: usize) -> bool {
        let widths = [width, if self.zero_rows > 0 { 0 } else { width }];
        self.items.iter().all(|it| it.slot < slots && widths.contains(&it.bytes.len()))
            && self.items.is_sorted_by_key(|it| it.time)
            && u32::try_from(self.first as usize + self.items.len() + 1).is_ok()
    }
}

impl Items for Changes {
    fn len(&self) -> usize {
        self.items.len()
    }

    fn item(&self, at: usize) -> (u32, Time) {
        (self.items[at].slot, self.items[at].time)
    }

    fn count_by(&self, clock: Time) -> usize {
        self.items.partition_point(|it| it.time <= clock)
    }

    fn waiting_bytes(&self) -> u64 {
        self.bytes()
    }

    fn latest(&self) -> Option<Time> {
        self.withdrawn.iter().map(|key| key.time).chain(self.items.last().map(|it| it.time)).max()
    }

    fn piece(&self, places: Range<usize>, is_last: bool) -> Self {
        let (first, items) = (self.first + places.start as u32, self.items[places].to_vec());
        let zeros = items.iter().filter(|it| self.zero_rows > 0 && it.bytes.is_empty()).count();
        let withdrawn = if is_last { self.withdrawn.clone() } else { Vec::new() };
        Self { items, withdrawn, row_bytes: self.row_bytes, zero_rows: zeros as u64, first }
    }
}

/// The items of one table that wait at some readable epoch. A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct Waitlist {
    runs: Runs<Changes>,
    /// For each item that no longer holds, the epoch that withdrew it.
    withdrawn: OrdMap<Key, Epoch>,
    /// The latest time of a row that became known after its `row_time`.
    last_late: Option<Time>,
}

impl Deref for Waitlist {
    type Target = Runs<Changes>;

    fn deref(&self) -> &Runs<Changes> {
        &self.runs
    }
}

impl Waitlist {
    /// The memory that an item takes besides its bytes, with its part of the index.
    const ITEM_BYTES: u64 = 192;

    /// The cost of an item of this width.
    pub fn cost(width: usize) -> Cost {
        let saved = width as u64 + 40;
        Cost::new(width as u64 + Self::ITEM_BYTES, 0, saved) + Cost::logged(saved)
    }

    /// Adds what an epoch changed. Call [`Waitlist::update_index`] before the next read.
    pub fn push(&mut self, epoch: Epoch, changes: Arc<Changes>) {
        let late = changes.items.iter().filter(|it| it.given.is_some_and(|given| given < it.time));
        self.last_late = self.last_late.max(late.map(|it| it.time).max());
        self.withdrawn.extend(changes.withdrawn.iter().map(|&key| (key, epoch)));
        self.runs.push(epoch, changes);
    }

    /// See [`Runs::update_index`].
    pub fn update_index(&mut self, clock: Time) {
        self.runs.update_index(clock);
    }

    /// See [`Runs::rewrite`].
    pub fn rewrite(&mut self, change: impl Fn(Epoch, &Changes) -> Option<Changes>) {
        self.runs.rewrite(change);
    }

    /// See [`Runs::forget`].
    pub fn forget(&mut self, clock_from: impl Fn(Epoch) -> Time, moved: Time) {
        self.runs.forget(clock_from, moved);
        if !self.withdrawn.is_empty() {
            self.withdrawn = self.withdrawals().collect();
        }
    }

    /// Whether a row that is later than `clock` may have become known after its `row_time`.
    pub fn has_late_past(&self, clock: Time) -> bool {
        self.last_late > Some(clock)
    }

    /// The items of a slot that wait at an epoch with this clock, up to a time, in order.
    #[inline]
    pub fn of_slot(
        &self,
        slot: u32,
        (epoch, clock): (Epoch, Time),
        until: Time,
    ) -> impl DoubleEndedIterator<Item = (Key, &Item)> {
        let found = self.index().find(key_of(slot), clock, until);
        found.filter_map(move |it| self.holding(self.run_of(it), it.at as usize, epoch))
    }

    /// Whether a slot may have an item that is later than `clock`.
    #[inline]
    pub fn may_have(&self, slot: u32, clock: Time) -> bool {
        self.index().levels_after(clock).any(|level| level.may_have(key_of(slot)))
    }

    /// No lower slot has an item that is later than `clock`.
    pub fn least_slot(&self, clock: Time) -> u32 {
        self.index().levels_after(clock).map(|level| level.least_slot).min().unwrap_or(u32::MAX)
    }

    /// For up to `N` slots, calls `each` with the place of every one that has had an item committed by an epoch which is
    /// later than that epoch's clock. It also gets the last such item, unless that has been withdrawn.
    #[inline]
    pub fn last_of_each<'a, const N: usize>(
        &'a self,
        slots: &[u32],
        (epoch, clock): (Epoch, Time),
        mut each: impl FnMut(usize, Option<&'a Item>),
    ) {
        let (mut keys, mut last, runs) = ([0; N], [None; N], self.count_at(epoch));
        keys.iter_mut().zip(slots).for_each(|(key, &slot)| *key = key_of(slot));
        for level in self.index().levels_after(clock).filter(|level| level.runs[0] < runs) {
            for at in level.fetch::<N>(&keys[..slots.len()]).iter() {
                last[at] = last[at].max(level.last(keys[at], clock, runs));
            }
        }
        let mut found = Subset::<N>::default();
        (0..slots.len()).for_each(|at| found.add_if(last[at].is_some(), at));
        let found =
            found.iter().filter_map(|at| last[at].map(|it| (at, self.run_of(it), it.at as usize)));
        let found = Vec::from_iter(found);
        prefetch_all(&found, |&(_, run, at), fetch| {
            fetch.add(Some(&run.items.items[at].role));
            fetch.add(Some(&run.items.items[at].bytes));
        });
        found
            .into_iter()
            .for_each(|(place, run, at)| each(place, self.holding(run, at, epoch).map(|it| it.1)));
    }

    /// The items whose wait ends as the newest epoch's clock moves over `span`, in order of commit.
    pub fn due(&self, span: RangeInclusive<Time>) -> impl Iterator<Item = &Item> {
        self.runs.due(span).filter_map(|(run, at)| Some(self.holding(run, at, Epoch(u64::MAX))?.1))
    }

    /// An item with its key, if it has been committed by an epoch and not withdrawn.
    #[inline]
    fn holding<'a>(
        &self,
        run: &'a Run<Changes>,
        at: usize,
        epoch: Epoch,
    ) -> Option<(Key, &'a Item)> {
        let item @ &Item { slot, time, .. } = &run.items.items[at];
        let key = Key { slot, time, epoch: run.epoch, index: run.items.first + at as u32 };
        let holds = run.epoch <= epoch && self.withdrawn.get(&key).is_none_or(|&it| epoch < it);
        holds.then_some((key, item))
    }

    fn withdrawals(&self) -> impl Iterator<Item = (Key, Epoch)> {
        let runs = self.beyond(Time::MIN);
        runs.flat_map(|run| run.items.withdrawn.iter().map(|&key| (key, run.epoch)))
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.runs.is_intact() && self.withdrawn == self.withdrawals().collect()
    }

    /// What it costs to store the items that are later than `clock`, and not later than `until`.
    pub fn cost_of_clock(&self, clock: Time, until: Time) -> Cost {
        let of_run = |run: &Run<Changes>| {
            let (items, due) = (&run.items, run.between(clock, until).len() as u64);
            let bytes = (items.bytes() + items.zero_rows * items.row_bytes) * due
                / (items.len() as u64).max(1);
            Cost::new(bytes, due * Self::ITEM_BYTES, bytes)
        };
        self.reached(clock, until).into_iter().map(of_run).sum()
    }
}
