//! What one table has set aside until the clock reaches it.
//!
//! Each epoch adds a *run* of items in order of time. An item waits at the epochs from that of its run on whose clock
//! is before its time. It stays here until no readable epoch is one of those, or it has [moved](super::waited) to disk.
//! [Entries of lists](super::ahead) and [all other items](super::waitlist) differ only in what their runs hold.

use std::hash::{BuildHasher, Hash};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use foldhash::quality::FixedState;
use imbl::{OrdSet, Vector};

use super::index::Index;
use super::level::{Level, Pointer, key_of};
use crate::{Epoch, Time};

/// What one epoch has set aside, in order of time. Its items are numbered from 0.
pub(crate) trait Items: Hash {
    fn len(&self) -> usize;

    /// The slot and the time of an item.
    fn item(&self, at: usize) -> (u32, Time);

    /// How many are known by the time `clock`.
    fn count_by(&self, clock: Time) -> usize;

    /// The latest time that they concern, or `None` if they change nothing.
    fn latest(&self) -> Option<Time>;

    /// Some of the items. What belongs to none of them goes with the last piece that they are cut into.
    fn piece(&self, places: Range<usize>, is_last: bool) -> Self;

    /// The memory that they take while they wait, with their part of the index.
    fn waiting_bytes(&self) -> u64;
}

/// Some of what an epoch set aside, with that epoch and the latest time in it.
pub(crate) type Piece<T> = (Epoch, Time, T);

pub(crate) struct Run<T> {
    pub epoch: Epoch,
    pub items: Arc<T>,
    /// Its items are not earlier than this, and are so many. Most runs that wait can thus be passed by unread.
    earliest: Time,
    len: usize,
    bytes: u64,
    /// The latest time in this run.
    latest: Time,
    /// The latest time in this run or an earlier one.
    reach: Time,
    checksum: u64,
}

impl<T> Clone for Run<T> {
    fn clone(&self) -> Self {
        Self { items: self.items.clone(), ..*self }
    }
}

impl<T: Items> Run<T> {
    /// The places of the items that are later than `before`, and not later than `after`.
    pub fn between(&self, before: Time, after: Time) -> Range<usize> {
        let count_by = |clock| match clock {
            _ if clock < self.earliest => 0,
            _ if clock >= self.latest => self.len,
            _ => self.items.count_by(clock),
        };
        count_by(before)..count_by(after)
    }

    /// How many of the first items leave memory once the clock has reached a time. A power of two of them stay, so
    /// that a run whose items wait for very different times is cut only a few times, and alike on every replica.
    fn leaving(&self, clock: Time) -> usize {
        match self.between(clock, Time::MAX).len() {
            0 => self.len,
            waiting => self.len.saturating_sub(waiting.next_power_of_two()),
        }
    }

    /// The same without its first items.
    fn without(&self, gone: usize) -> Self {
        let items = Arc::new(self.items.piece(gone..self.len, true));
        let rest = Self { len: items.len(), bytes: items.waiting_bytes(), items, ..*self };
        // The checksum is changed and not made afresh, so that any damage still shows in it.
        Self { checksum: self.checksum ^ self.digest() ^ rest.digest(), ..rest }
    }

    fn digest(&self) -> u64 {
        let Self { epoch, items, earliest, len, latest, reach, .. } = self;
        FixedState::default().hash_one((epoch, items, earliest, len, latest, reach))
    }

    /// The pointer to an item, if this is the run with that number.
    #[inline(always)]
    fn pointer(&self, run: u32, at: u32) -> Pointer {
        let (slot, time) = self.items.item(at as usize);
        Pointer { key: key_of(slot), time, run, at }
    }

    fn pointers(&self, run: u32) -> impl Iterator<Item = Pointer> {
        (0..self.len as u32).map(move |at| self.pointer(run, at))
    }
}

/// A clone is cheap.
pub(crate) struct Runs<T> {
    /// In order of epoch.
    runs: Vector<Run<T>>,
    index: Index,
    /// How many of the first runs the index has.
    indexed: usize,
    agenda: Agenda,
    bytes: u64,
}

/// When each indexed run next has an item due. While a feed lags, hundreds of runs wait, and an epoch's clock reaches a few.
#[derive(Clone, PartialEq)]
struct Agenda {
    clock: Time,
    /// The time of a run's first item after that clock, and the run's number.
    next: OrdSet<(Time, u32)>,
}

impl Agenda {
    fn new(clock: Time) -> Self {
        Self { clock, next: OrdSet::new() }
    }

    fn add<'a, T: Items + 'a>(&mut self, runs: impl IntoIterator<Item = (u32, &'a Run<T>)>) {
        for (number, run) in runs {
            if let Some(at) = run.between(self.clock, Time::MAX).next() {
                self.next.insert((run.items.item(at).1, number));
            }
        }
    }
}

impl<T> Clone for Runs<T> {
    fn clone(&self) -> Self {
        Self {
            runs: self.runs.clone(),
            index: self.index.clone(),
            agenda: self.agenda.clone(),
            ..*self
        }
    }
}

impl<T> Default for Runs<T> {
    fn default() -> Self {
        Self {
            runs: Vector::new(),
            index: Index::default(),
            indexed: 0,
            agenda: Agenda::new(Time::MIN),
            bytes: 0,
        }
    }
}

impl<T: Items> Runs<T> {
    /// Adds what must wait from `epoch` on. Call [`Runs::update_index`] before the next read.
    pub fn push(&mut self, epoch: Epoch, items: Arc<T>) {
        let Some(latest) = items.latest() else { return };
        let reach = self.runs.back().map_or(latest, |last| last.reach.max(latest));
        let (len, bytes) = (items.len(), items.waiting_bytes());
        let earliest = if len == 0 { latest } else { items.item(0).1 };
        let run = Run { epoch, items, earliest, len, bytes, latest, reach, checksum: 0 };
        self.runs.push_back(Run { checksum: run.digest(), ..run });
        self.bytes += bytes;
    }

    /// Adds the new runs to the index. Reads will be quickest at epochs with this clock or a later one.
    pub fn update_index(&mut self, clock: Time) {
        let mut new = Vec::with_capacity(self.from(self.indexed).map(|run| run.len).sum());
        let mut order = Vec::new();
        for (number, run) in (self.indexed as u32..).zip(self.from(self.indexed)) {
            // Sorting integers is quicker, and a run is in order of time already.
            order.clear();
            order.extend(run.pointers(number).map(|it| u64::from(it.key) << 32 | u64::from(it.at)));
            order.sort_unstable();
            new.extend(order.iter().map(|&it| run.pointer(number, it as u32)));
        }
        new.sort();
        if !new.is_empty() {
            self.index.add(new, clock);
        }
        let mut agenda = std::mem::replace(&mut self.agenda, Agenda::new(clock));
        agenda.clock = clock.max(agenda.clock);
        while let Some(&(_, run)) = agenda.next.get_min().filter(|it| it.0 <= agenda.clock) {
            agenda.next.remove_min();
            agenda.add([(run, &self.runs[run as usize])]);
        }
        agenda.add((self.indexed as u32..).zip(self.from(self.indexed)));
        (self.agenda, self.indexed) = (agenda, self.runs.len());
    }

    /// What the agenda must be.
    fn fresh_agenda(&self) -> Agenda {
        let mut agenda = Agenda::new(self.agenda.clock);
        agenda.add((0..).zip(&self.runs).take(self.indexed));
        agenda
    }

    /// In order, some runs among which are all that have an item later than `before`, and not later than `after`.
    pub fn reached(&self, before: Time, after: Time) -> Vec<&Run<T>> {
        if before >= after {
            return Vec::new();
        } else if before < self.agenda.clock || after == Time::MAX || self.indexed < self.runs.len()
        {
            return self.beyond(before).collect();
        }
        let due = self.agenda.next.iter().take_while(|it| it.0 <= after);
        let mut numbers = Vec::from_iter(due.map(|it| it.1 as usize));
        numbers.sort_unstable();
        numbers.into_iter().map(|it| &self.runs[it]).collect()
    }

    #[inline(always)]
    pub fn index(&self) -> &Index {
        assert!(self.indexed == self.runs.len(), "what waits is read before it has been indexed");
        &self.index
    }

    /// The run of one of the index's pointers.
    #[inline(always)]
    pub fn run_of(&self, pointer: Pointer) -> &Run<T> {
        &self.runs[pointer.run as usize]
    }

    /// How many runs an epoch has. They are the first ones.
    pub fn count_at(&self, epoch: Epoch) -> u32 {
        self.partition_point(|run| run.epoch <= epoch) as u32
    }

    /// Whether any item is later than `clock`.
    #[inline]
    pub fn reaches_past(&self, clock: Time) -> bool {
        self.runs.back().is_some_and(|last| last.reach > clock)
    }

    /// The runs that concern a time after `clock`.
    pub fn beyond(&self, clock: Time) -> impl Iterator<Item = &Run<T>> {
        self.from(self.count_by(clock) as usize).filter(move |run| run.latest > clock)
    }

    /// How many of the first runs have nothing that is later than `clock`.
    pub fn count_by(&self, clock: Time) -> u32 {
        self.partition_point(|run| run.reach <= clock) as u32
    }

    /// The items whose wait ends as the newest epoch's clock moves over `span`, in order of commit.
    pub fn due(&self, span: RangeInclusive<Time>) -> impl Iterator<Item = (&Run<T>, usize)> {
        let (before, after) = span.into_inner();
        let runs = self.reached(before, after).into_iter();
        runs.flat_map(move |run| run.between(before, after).map(move |at| (run, at)))
    }

    /// Forgets the items that wait at no readable epoch. `clock_from` gives the clock of the first readable
    /// epoch at or after the one that it is given. It also forgets those that leave memory by the clock `moved`.
    pub fn forget(&mut self, clock_from: impl Fn(Epoch) -> Time, moved: Time) {
        // For each run that stays, its new number and how many of its first items go.
        let (mut changes, mut kept) = (Vec::new(), Vector::new());
        for run in &self.runs {
            let is_needed = clock_from(run.epoch).max(moved) < run.latest;
            let gone = is_needed.then(|| run.leaving(moved));
            changes.push(gone.map(|gone| (kept.len() as u32, gone as u32)));
            kept.extend(gone.map(|gone| if gone == 0 { run.clone() } else { run.without(gone) }));
        }
        if changes.iter().all(|it| matches!(it, Some((_, 0)))) {
            return;
        }
        self.index.change(|pointer| {
            // A pointer that has changed in memory is dropped, and the next scrub misses it.
            let (run, gone) = (*changes.get(pointer.run as usize)?)?;
            Some(Pointer { run, at: pointer.at.checked_sub(gone)?, ..pointer })
        });
        self.indexed = changes[..self.indexed].iter().flatten().count();
        (self.bytes, self.runs) = (kept.iter().map(|run| run.bytes).sum(), kept);
        self.agenda = self.fresh_agenda();
    }

    /// Puts what `change` gives in place of each run's items, which must keep their slots and times.
    pub fn rewrite(&mut self, change: impl Fn(Epoch, &T) -> Option<T>) {
        let changed = self.runs.iter().enumerate().filter_map(|(at, run)| {
            let new = Run { items: Arc::new(change(run.epoch, &run.items)?), ..*run };
            Some((at, Run { checksum: run.checksum ^ run.digest() ^ new.digest(), ..new }))
        });
        for (at, run) in Vec::from_iter(changed) {
            self.runs.set(at, run);
        }
    }

    /// What leaves memory as the clock moves on from `before` to `after`. A piece is `None` if it has changed in memory.
    pub fn leaving(&self, [before, after]: [Time; 2]) -> impl Iterator<Item = Option<Piece<T>>> {
        self.beyond(before).filter_map(move |run| {
            let piece =
                run.items.piece(run.leaving(before)..run.leaving(after), run.latest <= after);
            let latest = piece.latest()?;
            Some((run.digest() == run.checksum).then_some((run.epoch, latest, piece)))
        })
    }

    /// The items of each epoch up to this one that concern a time after its clock.
    pub fn runs_at(&self, epoch: Epoch, clock: Time) -> impl Iterator<Item = (Epoch, Arc<T>)> {
        let runs = self.beyond(clock).take_while(move |run| run.epoch <= epoch);
        runs.map(|run| (run.epoch, run.items.clone()))
    }

    /// Each epoch's items, as [`Runs::push`] took them.
    pub fn runs(&self) -> impl Iterator<Item = (Epoch, Arc<T>)> {
        self.runs.iter().map(|run| (run.epoch, run.items.clone()))
    }

    /// Whether the items are unchanged in memory, and the index has just their pointers.
    pub fn is_intact(&self) -> bool {
        let add = |sum: u64, it: Pointer| sum.wrapping_add(FixedState::default().hash_one(it));
        let pointers = (0..).zip(&self.runs).flat_map(|(number, run)| run.pointers(number));
        self.runs.iter().all(|run| run.digest() == run.checksum)
            && self.agenda == self.fresh_agenda()
            && self.index().levels().all(Level::is_consistent)
            && self.index().levels().flat_map(|it| it.pointers.iter().copied()).fold(0, add)
                == pointers.fold(0, add)
    }

    /// The memory of the epochs that have no item later than `clock`.
    pub fn bytes_by(&self, clock: Time) -> u64 {
        self.bytes - self.beyond(clock).map(|run| run.bytes).sum::<u64>()
    }

    /// The memory that the items and the index take.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The runs from a number on.
    pub fn from(&self, first: usize) -> impl Iterator<Item = &Run<T>> {
        (first < self.runs.len()).then(|| self.runs.focus().narrow(first..)).into_iter().flatten()
    }

    fn partition_point(&self, is_before: impl Fn(&Run<T>) -> bool) -> usize {
        let place = self.runs.binary_search_by(|run| 1.cmp(&if is_before(run) { 2 } else { 0 }));
        place.unwrap_or_else(|place| place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ahead::NewEntries;
    use crate::{EdgeData, Handle, mix};

    #[test]
    fn the_agenda_finds_what_a_search_of_every_run_does_and_passes_over_most() {
        let (mut all, mut looked_at) = (Runs::<NewEntries>::default(), 0);
        for epoch in 1..400 {
            // One feed is just ahead of the clock, and another far ahead.
            let (before, after) = (10 * epoch, 10 * epoch + 10);
            let mut times =
                Vec::from_iter((0..8).map(|at| {
                    after + 1 + (mix(epoch as u64 * 8 + at) % 15 + at % 2 * 1000) as Time
                }));
            times.sort_unstable();
            let name = |run: &Run<_>, at| (run.epoch, at);
            let each =
                all.runs.iter().flat_map(|it| it.between(before, after).map(|at| name(it, at)));
            assert!(all.due(before..=after).map(|(run, at)| name(run, at)).eq(each));
            looked_at = looked_at.max(all.reached(before, after).len());

            let edges = EdgeData { times, ..EdgeData::default() };
            let entries = NewEntries { lists: vec![0; 8], neighbors: vec![Handle(0); 8], edges };
            all.push(Epoch(epoch as u64), entries.into());
            all.update_index(after);
            if epoch % 70 == 0 {
                all.forget(|_| Time::MIN, after - 100);
            }
            assert!(all.is_intact());
        }
        assert!(looked_at <= 4 && all.beyond(4000).count() >= 100, "{looked_at}");
    }
}
