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

use std::hash::BuildHasher;
use std::ops::{Bound, Range, RangeInclusive};
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::quality::FixedState;
use imbl::{OrdMap, Vector};

use crate::price::Cost;
use crate::time::moved::{Piece, leaving};
use crate::{Epoch, Time};

/// The number of words in [`Waitlist::filter`].
const FILTER_WORDS: usize = 1 << 14;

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

    /// The memory that they take in a waitlist.
    pub fn bytes(&self) -> u64 {
        let width = self.items.first().map_or(0, |it| it.bytes.len() as u64).max(self.row_bytes);
        (self.items.len() as u64).saturating_sub(self.zero_rows) * width
            + self.count() as u64 * Waitlist::ITEM_BYTES
    }

    /// Whether they can be those of a table with this many slots, whose items have `width` bytes.
    pub fn fits(&self, slots: u32, width: usize) -> bool {
        let widths = [width, if self.zero_rows > 0 { 0 } else { width }];
        self.items.iter().all(|it| it.slot < slots && widths.contains(&it.bytes.len()))
            && self.items.is_sorted_by_key(|it| it.time)
            && u32::try_from(self.first as usize + self.items.len() + 1).is_ok()
    }

    /// How many items are known by the time `clock`.
    fn count_by(&self, clock: Time) -> usize {
        self.items.partition_point(|it| it.time <= clock)
    }

    /// How many of the first items leave memory once the clock has reached a time.
    fn leaving(&self, clock: Time) -> usize {
        leaving(self.items.len(), self.count_by(clock))
    }

    /// The latest time that they concern.
    fn latest(&self) -> Option<Time> {
        self.withdrawn.iter().map(|key| key.time).chain(self.items.last().map(|it| it.time)).max()
    }

    /// Some of the items. The withdrawals go with the last piece that the changes are cut into.
    fn piece(&self, places: Range<usize>, is_last: bool) -> Self {
        let (first, items) = (self.first + places.start as u32, self.items[places].to_vec());
        let zeros = items.iter().filter(|it| self.zero_rows > 0 && it.bytes.is_empty()).count();
        let withdrawn = if is_last { self.withdrawn.clone() } else { Vec::new() };
        Self { items, withdrawn, row_bytes: self.row_bytes, zero_rows: zeros as u64, first }
    }
}

#[derive(Clone)]
struct Run {
    epoch: Epoch,
    changes: Arc<Changes>,
    /// The latest time in this run.
    latest: Time,
    /// The latest time in this run or an earlier one.
    reach: Time,
    checksum: u64,
}

impl Run {
    fn digest(&self) -> u64 {
        FixedState::default().hash_one((self.epoch, &self.changes, self.latest, self.reach))
    }

    fn keys(&self) -> impl Iterator<Item = Key> {
        let items = (self.changes.first..).zip(&self.changes.items);
        items.map(|(index, it)| Key { slot: it.slot, time: it.time, epoch: self.epoch, index })
    }
}

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct Waitlist {
    runs: Vector<Run>,
    /// For each item, the changes that hold it, and the epoch that withdrew it.
    index: OrdMap<Key, (Arc<Changes>, Option<Epoch>)>,
    /// For each remainder of a slot, the latest time that any such item has had. It spares most reads the index.
    filter: Arc<OnceLock<Box<[AtomicI64]>>>,
    /// The latest time of a row that became known after its `row_time`.
    last_late: Option<Time>,
    bytes: u64,
}

impl Waitlist {
    /// The memory that an item takes besides its bytes, in a tree whose nodes may be half empty.
    const ITEM_BYTES: u64 = 192;

    /// The cost of an item of this width.
    pub fn cost(width: usize) -> Cost {
        let saved = width as u64 + 40;
        Cost::new(width as u64 + Self::ITEM_BYTES, 0, saved) + Cost::logged(saved)
    }

    /// Adds what an epoch changed.
    pub fn push(&mut self, epoch: Epoch, changes: Arc<Changes>) {
        let Some(latest) = changes.latest() else { return };
        let reach = self.runs.back().map_or(latest, |last| last.reach.max(latest));
        let run = Run { epoch, changes, latest, reach, checksum: 0 };
        let filter =
            self.filter.get_or_init(|| (0..FILTER_WORDS).map(|_| Time::MIN.into()).collect());
        for (key, item) in run.keys().zip(&run.changes.items) {
            filter[key.slot as usize % FILTER_WORDS].fetch_max(key.time, Relaxed);
            self.index.insert(key, (run.changes.clone(), None));
            if item.given.is_some_and(|given| given < item.time) {
                self.last_late = self.last_late.max(Some(item.time));
            }
        }
        for key in &run.changes.withdrawn {
            self.index.get_mut(key).into_iter().for_each(|it| it.1 = Some(epoch));
        }
        self.bytes += run.changes.bytes();
        self.runs.push_back(Run { checksum: run.digest(), ..run });
    }

    /// Whether any item is later than `clock`.
    #[inline]
    pub fn reaches_past(&self, clock: Time) -> bool {
        self.runs.back().is_some_and(|last| last.reach > clock)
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
        let last_at = |time| Key { slot, time, epoch: Epoch(u64::MAX), index: u32::MAX };
        let range = (Bound::Excluded(last_at(clock)), Bound::Included(last_at(until)));
        let found = (clock < until && self.may_have(slot, clock)).then(|| self.index.range(range));
        found.into_iter().flatten().filter_map(move |(&key, (changes, withdrawn))| {
            let holds = key.epoch <= epoch && withdrawn.is_none_or(|it| epoch < it);
            holds.then(|| (key, &changes.items[(key.index - changes.first) as usize]))
        })
    }

    /// Whether a slot may have an item that is later than `clock`.
    #[inline]
    pub fn may_have(&self, slot: u32, clock: Time) -> bool {
        self.filter.get().is_some_and(|it| it[slot as usize % FILTER_WORDS].load(Relaxed) > clock)
    }

    /// The items whose wait ends as the newest epoch's clock moves over `span`, in order of commit.
    pub fn due(&self, span: RangeInclusive<Time>) -> impl Iterator<Item = &Item> {
        let (before, after) = span.into_inner();
        let runs = self.beyond(before).take_while(move |_| before < after);
        runs.flat_map(move |&Run { epoch, ref changes, .. }| {
            (changes.count_by(before)..changes.count_by(after)).filter_map(move |index| {
                let item @ &Item { slot, time, .. } = &changes.items[index];
                let key = Key { slot, time, epoch, index: changes.first + index as u32 };
                self.index.get(&key)?.1.is_none().then_some(item)
            })
        })
    }

    /// Forgets the items that wait at no readable epoch. `clock_from` gives the clock of the first readable
    /// epoch at or after the one that it is given. It also forgets those that leave memory by the clock `moved`.
    pub fn forget(&mut self, clock_from: impl Fn(Epoch) -> Time, moved: Time) {
        for mut run in std::mem::take(&mut self.runs) {
            if clock_from(run.epoch).max(moved) < run.latest {
                self.shorten(&mut run, moved);
                self.runs.push_back(run);
            } else {
                run.keys().for_each(|key| drop(self.index.remove(&key)));
                self.bytes -= run.changes.bytes();
            }
        }
    }

    /// Takes from a run the items that leave memory by the clock `moved`.
    fn shorten(&mut self, run: &mut Run, moved: Time) {
        let gone @ 1.. = run.changes.leaving(moved) else { return };
        let rest = Arc::new(run.changes.piece(gone..run.changes.items.len(), true));
        run.keys().take(gone).for_each(|key| drop(self.index.remove(&key)));
        for key in run.keys().skip(gone) {
            self.index.get_mut(&key).into_iter().for_each(|it| it.0 = rest.clone());
        }
        self.bytes = self.bytes + rest.bytes() - run.changes.bytes();
        // The checksum is changed and not made afresh, so that any damage still shows in it.
        run.checksum ^= run.digest();
        run.changes = rest;
        run.checksum ^= run.digest();
    }

    /// What leaves memory as the clock moves on from `before` to `after`. A piece is `None` if it has changed in memory.
    pub fn leaving(
        &self,
        [before, after]: [Time; 2],
    ) -> impl Iterator<Item = Option<Piece<Changes>>> {
        self.beyond(before).filter_map(move |run| {
            let places = run.changes.leaving(before)..run.changes.leaving(after);
            let piece = run.changes.piece(places, run.latest <= after);
            let latest = piece.latest()?;
            Some((run.digest() == run.checksum).then_some((run.epoch, latest, piece)))
        })
    }

    /// The changes up to an epoch that concern a time after its clock.
    pub fn runs_at(
        &self,
        epoch: Epoch,
        clock: Time,
    ) -> impl Iterator<Item = (Epoch, Arc<Changes>)> {
        let runs = self.beyond(clock).take_while(move |run| run.epoch <= epoch);
        runs.map(|run| (run.epoch, run.changes.clone()))
    }

    /// Each epoch's changes, as [`Waitlist::push`] took them.
    pub fn runs(&self) -> impl Iterator<Item = (Epoch, Arc<Changes>)> {
        self.runs.iter().map(|run| (run.epoch, run.changes.clone()))
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        let is_found =
            |key: Key| self.index.contains_key(&key) && self.may_have(key.slot, key.time - 1);
        self.runs.iter().all(|run| run.digest() == run.checksum && run.keys().all(is_found))
    }

    /// The runs that have an item later than `clock`.
    fn beyond(&self, clock: Time) -> impl Iterator<Item = &Run> {
        let first = self.runs.binary_search_by(|run| (run.reach, 0).cmp(&(clock, 1)));
        let places = first.unwrap_or_else(|first| first)..self.runs.len();
        places.map(|at| &self.runs[at]).filter(move |run| run.latest > clock)
    }

    /// At least the memory that the items which are later than `clock` will take once they are stored.
    pub fn bytes_after(&self, clock: Time) -> u64 {
        self.beyond(clock)
            .map(|Run { changes, .. }| changes.bytes() + changes.zero_rows * changes.row_bytes)
            .sum()
    }

    /// The memory of the epochs that have no item later than `clock`.
    pub fn bytes_by(&self, clock: Time) -> u64 {
        self.bytes - self.beyond(clock).map(|run| run.changes.bytes()).sum::<u64>()
    }

    /// The memory that it takes besides its items.
    pub fn overhead_bytes(&self) -> u64 {
        self.filter.get().map_or(0, |it| size_of_val(&**it) as u64)
    }

    /// The memory that the items take.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}
