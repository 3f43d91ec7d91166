//! The index of the rows, which says where each version of each node's row is.
//!
//! A node's *head* holds its id and the frame of its newest row, so most reads cost one cache line
//! here. Its *history* is an array of all its versions, oldest first, for binary search. Each has a
//! *record* there, with its *stamp* (its epoch, and its order within that epoch), its *location* in the
//! files on disk, and its frame in memory. An imported node that was never rewritten has no array: its
//! one version lies at its slot in the imported file.
//!
//! One thread at a time changes the index, and any number read it without a lock. An array that must
//! grow or shrink is copied, and the old one is reused only when no reader can still be in it.

use std::hint::select_unpredictable;
use std::num::NonZeroU32;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Acquire;

use super::heap::{Allocation, Array, Heap, LENGTH_BITS};
use super::version::{Stamp, Version};
use crate::machine::{Frame, Prefetcher, Words, prefetch_all};
use crate::{Epoch, NodeId};

/// A head has room for epochs below this. A row that is written later is found through its history.
const HEAD_EPOCHS: u64 = (1 << (64 - Frame::BITS)) - 1;

const NO_LOCATION: u32 = u32::MAX;

pub(super) struct Index {
    /// The slots below this one hold imported nodes.
    imported: u32,
    is_timed: bool,
    /// For each slot: the id, then `epoch << Frame::BITS | frame`. The id is set when one of the node's
    /// rows first comes into memory.
    heads: Words,
    /// For each slot: `start << LENGTH_BITS | length` of its array.
    arrays: Words,
    /// A bit for each slot, which says that its array has twice the least room. Readers do not need it.
    roomy: Words,
    /// For each record of an array: the stamp, then `location << 32 | frame`.
    records: Words,
    /// The time of each record, if the graph has times.
    times: Words,
}

/// One node's versions, oldest first.
#[derive(Clone, Copy)]
pub(super) struct History<'a> {
    index: &'a Index,
    slot: u32,
    /// The node's head, which was read before `array`. So if there is no array, it describes the
    /// imported row.
    head: u64,
    array: Array,
}

#[inline(always)]
fn frame_of(word: u64) -> Option<Frame> {
    NonZeroU32::new(word as u32 & Frame::MAX).map(Frame)
}

impl<'a> History<'a> {
    #[inline(always)]
    pub fn len(&self) -> u32 {
        self.array.length.max((self.slot < self.index.imported).into())
    }

    #[inline(always)]
    pub fn get(&self, at: u32) -> Version {
        if self.array.length == 0 {
            let (stamp, frame) = (Stamp::new(Epoch::IMPORT, 0), frame_of(self.head));
            return Version { stamp, time: i64::MIN, location: Some(self.slot), frame };
        }
        let record = self.array.record(at);
        let [stamp, place] = self.index.records.group(record).expect("it has been written");
        let place = place.load(Acquire);
        Version {
            stamp: Stamp(stamp.load(Acquire)),
            time: if self.index.is_timed { self.index.times.get(record) as i64 } else { i64::MIN },
            location: Some((place >> 32) as u32).filter(|&location| location != NO_LOCATION),
            frame: frame_of(place),
        }
    }

    #[inline(always)]
    fn stamp(&self, at: u32) -> Stamp {
        match self.array.length {
            0 => Stamp::new(Epoch::IMPORT, 0),
            _ => Stamp(self.index.records.get(2 * self.array.record(at))),
        }
    }

    pub fn versions(self) -> impl Iterator<Item = Version> + Clone {
        (0..self.len()).map(move |at| self.get(at))
    }

    pub fn newest(&self) -> Option<Version> {
        self.len().checked_sub(1).map(|last| self.get(last))
    }

    /// How many versions had been written by `epoch`.
    #[inline(always)]
    pub fn count_at(&self, epoch: Epoch) -> u32 {
        count_while(self.len(), |at| self.stamp(at).epoch() <= epoch)
    }

    /// Begins to look for the last version that has a time up to `time`, or else the first version.
    #[inline(always)]
    pub fn search(&self, time: i64) -> TimeSearch<'a> {
        let Array { start, length } = self.array;
        if let Some(times) = self.index.times.run(start, length as usize).filter(|_| length > 0) {
            return TimeSearch { times, time, place: 0, left: length };
        }
        // This is the slow path. The node has no array, or is one of the few whose array straddles two
        // memory mappings.
        let place = count_while(length, |at| self.get(at).time <= time).saturating_sub(1);
        TimeSearch { times: &[], time, place, left: 1 }
    }

    /// The version with this stamp and its index in the history, unless it has been dropped.
    pub fn find(&self, stamp: Stamp) -> Option<(u32, Version)> {
        let at = count_while(self.len(), |at| self.stamp(at) <= stamp).checked_sub(1)?;
        Some((at, self.get(at))).filter(|(_, version)| version.stamp == stamp)
    }

    /// Prefetches the version at an index.
    #[inline(always)]
    pub fn prefetch_version(&self, at: u32, fetch: &mut Prefetcher<'_, 'a>) {
        let record = self.index.records.word(2 * self.array.record(at));
        fetch.add(record.filter(|_| self.array.length > 0));
    }
}

/// A binary search among the times of one node's versions, for a caller that interleaves many searches.
///
/// While many versions are left, each step needs a cache line of its own. The last few steps share two
/// lines, and are taken together.
#[derive(Clone, Copy)]
pub(super) struct TimeSearch<'a> {
    times: &'a [AtomicU64],
    time: i64,
    /// The answer is one of the `left` versions from this place on.
    place: u32,
    left: u32,
}

impl<'a> TimeSearch<'a> {
    /// The times of this many versions lie in at most two cache lines.
    const FEW: u32 = 8;

    /// Whether more than a few versions are left.
    #[inline(always)]
    pub fn is_wide(&self) -> bool {
        self.left > Self::FEW
    }

    /// The time that the next step reads.
    #[inline(always)]
    pub fn next_probe(&self) -> Option<&'a AtomicU64> {
        self.times.get((self.place + self.left / 2) as usize)
    }

    /// Halves what is left, without a branch on what it reads.
    #[inline(always)]
    pub fn step(&mut self) {
        let Some(probe) = self.next_probe() else { return };
        let (half, is_early) = (self.left / 2, probe.load(Acquire) as i64 <= self.time);
        self.place = select_unpredictable(is_early, self.place + half, self.place);
        self.left -= half;
    }

    /// Prefetches what [`TimeSearch::finish`] reads.
    #[inline(always)]
    pub fn prefetch_rest(&self, fetch: &mut Prefetcher<'_, 'a>) {
        let time = |after: u32| self.times.get((self.place + after) as usize);
        fetch.add(time(1).filter(|_| self.left > 1));
        fetch.add(time(self.left - 1).filter(|_| self.left > 2));
    }

    /// Takes the last steps, and returns the index of the version that was sought. Call it only once
    /// [`TimeSearch::is_wide`] is false.
    #[inline(always)]
    pub fn finish(mut self) -> u32 {
        if self.left > 1 {
            (0..Self::FEW.ilog2()).for_each(|_| self.step());
        }
        self.place
    }
}

/// The length of the prefix of `0..count` that passes `test`.
///
/// Reads, checkpoints and eviction nearly always look for one of a node's last few versions. So this
/// searches back from the end in doubling steps, and its cost does not grow with the node's history.
#[inline(always)]
fn count_while(count: u32, test: impl Fn(u32) -> bool) -> u32 {
    let (mut low, mut high, mut step) = (0, count, 1_u32);
    while low < high {
        let probe = high.saturating_sub(step).max(low.midpoint(high));
        if test(probe) {
            low = probe + 1;
        } else {
            (high, step) = (probe, step.saturating_mul(2));
        }
    }
    low
}

impl Index {
    pub const NODE_BYTES: u64 = 24;

    pub fn new(imported: u32, is_timed: bool) -> Self {
        let (heads, arrays, roomy, records, times) = Default::default();
        Self { imported, is_timed, heads, arrays, roomy, records, times }
    }

    pub fn record_bytes(&self) -> u64 {
        Self::record_bytes_if(self.is_timed)
    }

    pub fn record_bytes_if(is_timed: bool) -> u64 {
        if is_timed { 24 } else { 16 }
    }

    #[inline(always)]
    pub fn prefetch_head(&self, slot: u32) {
        self.heads.prefetch(2 * u64::from(slot));
    }

    /// Prefetches both ends of the histories of a few hundred nodes.
    pub fn prefetch_histories(&self, slots: impl Iterator<Item = u32> + Clone) {
        prefetch_all(slots.clone(), |slot, fetch| self.prefetch_node(slot, fetch));
        let arrays = slots.map(|slot| self.array(slot)).filter(|array| array.length > 0);
        prefetch_all(arrays, |array, fetch| {
            let [first, last] = [0, array.length - 1].map(|at| array.record(at));
            fetch.add(self.records.word(2 * first));
            fetch.add(self.records.word(2 * last));
            fetch.add(self.times.word(last));
        });
    }

    /// Where a node's head is, for a prefetch.
    #[inline(always)]
    pub fn head_address(&self, slot: u32) -> *const AtomicU64 {
        self.heads.word(2 * u64::from(slot)).map_or(std::ptr::null(), std::ptr::from_ref)
    }

    /// Prefetches what [`Index::history`] reads.
    #[inline(always)]
    pub fn prefetch_node<'a>(&'a self, slot: u32, fetch: &mut Prefetcher<'_, 'a>) {
        fetch.add(self.heads.word(2 * u64::from(slot)));
        fetch.add(self.arrays.word(slot.into()));
    }

    /// A node's id and its newest row, if that is in memory and was written by `epoch`.
    #[inline(always)]
    pub fn newest_at(&self, slot: u32, epoch: Epoch) -> Option<(NodeId, Frame)> {
        let [id, head] = self.heads.group(slot.into())?;
        let head = head.load(Acquire);
        let frame =
            frame_of(head).filter(|_| head >> Frame::BITS <= epoch.0.min(HEAD_EPOCHS - 1))?;
        Some((NodeId(id.load(Acquire) as i64), frame))
    }

    /// The id of a node that has had a row in memory.
    #[inline(always)]
    pub fn id(&self, slot: u32) -> NodeId {
        NodeId(self.heads.get(2 * u64::from(slot)) as i64)
    }

    #[inline(always)]
    pub fn history(&self, slot: u32) -> History<'_> {
        let head = self.heads.get(2 * u64::from(slot) + 1);
        History { index: self, slot, head, array: self.array(slot) }
    }

    /// Whether a node has more than one version. This does not touch its head.
    pub fn has_old_versions(&self, slot: u32) -> bool {
        self.array(slot).length > 1
    }

    /// How many records are set aside for a node's array.
    pub fn room(&self, slot: u32) -> u64 {
        self.allocation(slot).map_or(0, |it| it.room)
    }

    pub fn set_id(&self, slot: u32, id: NodeId) {
        self.heads.set(2 * u64::from(slot), id.0 as u64);
    }

    /// Changes the location and the frame of the version at index `at` in a node's history.
    pub fn update(&self, slot: u32, at: u32, version: Version) {
        let history = self.history(slot);
        if history.array.length > 0 {
            self.write(history.array.record(at), version);
        }
        if at + 1 == history.len() {
            self.set_head(slot, version);
        }
    }

    /// Adds a node's newest version. If its array had to move, returns the old one, which may be reused
    /// only after present readers have finished.
    pub fn push(&self, heap: &mut Heap, slot: u32, version: Version) -> Option<Allocation> {
        let has_room = |it: &Allocation| u64::from(it.array.length) < it.room;
        let Some(old) = self.allocation(slot).filter(has_room) else {
            let history = self.history(slot);
            return self.replace(
                heap,
                slot,
                history.len() + 1,
                history.versions().chain([version]),
            );
        };
        self.write(old.array.record(old.array.length), version);
        self.set_allocation(slot, heap.lengthen(old));
        self.set_head(slot, version);
        None
    }

    /// Replaces a node's history with this many `versions`, which may be read from the old array
    /// meanwhile. Returns that array, which may be reused only after present readers have finished.
    pub fn replace(
        &self,
        heap: &mut Heap,
        slot: u32,
        length: u32,
        versions: impl Iterator<Item = Version>,
    ) -> Option<Allocation> {
        let old = self.allocation(slot).inspect(|&old| heap.retire(old));
        if length == 0 {
            assert!(
                slot >= self.imported,
                "without an array, it would have its imported row again"
            );
            self.arrays.set(slot.into(), 0);
            self.heads.set(2 * u64::from(slot) + 1, 0);
            return old;
        }
        let room = old.map_or(Allocation::least_room(length), |old| old.shrunk_room(length));
        let new = heap.allocate(length, room);
        let written = (0..length).zip(versions);
        let written = written.inspect(|&(at, version)| self.write(new.array.record(at), version));
        let (_, newest) = written.last().filter(|it| it.0 + 1 == length).expect("it has that many");
        self.set_allocation(slot, new);
        self.set_head(slot, newest);
        old
    }

    /// The first step of loading a node's history, while the index has no readers. It makes an array with
    /// places for `count` versions, besides an imported one that needs none. See [`Allocation::room`].
    pub fn reserve(&self, heap: &mut Heap, slot: u32, count: u32, may_double: bool) {
        let imported = self.history(slot).newest();
        let length = count + u32::from(imported.is_some());
        let new = heap.allocate(length, Allocation::room(length, may_double));
        imported.into_iter().for_each(|version| self.write(new.array.start, version));
        self.set_allocation(slot, new);
    }

    /// The second step fills the first of the last `vacant` places.
    pub fn fill(&self, slot: u32, vacant: u32, version: Version) {
        let array = self.array(slot);
        self.write(array.record(array.length - vacant), version);
    }

    /// The last step puts the versions in order where they lie, which takes four bytes for each.
    pub fn sort(&self, slot: u32) {
        let history = self.history(slot);
        let (array, places) = (history.array, 0..history.array.length);
        if places.is_empty() {
            return;
        }
        if !places.clone().is_sorted_by_key(|at| history.stamp(at)) {
            // At each place, where the version lies that belongs there.
            let mut sources = Vec::from_iter(places.clone());
            sources.sort_unstable_by_key(|&at| history.stamp(at));
            for first in places {
                let (displaced, mut at) = (history.get(first), first);
                while sources[at as usize] != at {
                    let source = std::mem::replace(&mut sources[at as usize], at);
                    let version = if source == first { displaced } else { history.get(source) };
                    self.write(array.record(at), version);
                    at = source;
                }
            }
        }
        self.set_head(slot, history.get(array.length - 1));
    }

    /// Whether a node's array is in one of the `chosen` chunks of the heap.
    pub fn lies_in(&self, slot: u32, chosen: &[bool]) -> bool {
        let array = self.array(slot);
        array.length > 0 && chosen.get(array.chunk()) == Some(&true)
    }

    /// Gives the kernel the memory of the chunks that the heap has emptied.
    pub fn give_back(&self, heap: &mut Heap) {
        heap.end_emptying(|records| {
            self.records.give_back(2 * records.start..2 * records.end);
            self.times.give_back(records);
        });
    }

    fn write(&self, record: u64, version: Version) {
        let location = version.location.unwrap_or(NO_LOCATION);
        let frame = version.frame.map_or(0, Frame::number);
        self.records.set(2 * record, version.stamp.0);
        self.records.set(2 * record + 1, u64::from(location) << 32 | u64::from(frame));
        if self.is_timed {
            self.times.set(record, version.time as u64);
        }
    }

    #[inline(always)]
    fn array(&self, slot: u32) -> Array {
        let word = self.arrays.get(slot.into());
        Array { start: word >> LENGTH_BITS, length: (word & ((1 << LENGTH_BITS) - 1)) as u32 }
    }

    fn allocation(&self, slot: u32) -> Option<Allocation> {
        let (array, roomy) = (self.array(slot), self.roomy.get((slot / 64).into()) >> (slot % 64));
        let room = Allocation::least_room(array.length) << (roomy & 1);
        (array.length > 0).then_some(Allocation { array, room })
    }

    fn set_allocation(&self, slot: u32, Allocation { array, room }: Allocation) {
        let (word, bit) = (self.roomy.get((slot / 64).into()), 1 << (slot % 64));
        if (word & bit != 0) != (room > Allocation::least_room(array.length)) {
            self.roomy.set((slot / 64).into(), word ^ bit);
        }
        self.arrays.set(slot.into(), array.start << LENGTH_BITS | u64::from(array.length));
    }

    fn set_head(&self, slot: u32, version: Version) {
        let epoch = version.stamp.epoch().0.min(HEAD_EPOCHS);
        let frame = version.frame.map_or(0, Frame::number);
        self.heads.set(2 * u64::from(slot) + 1, epoch << Frame::BITS | u64::from(frame));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recent_version_is_found_in_a_few_steps_however_long_the_history() {
        for count in (0..40).chain([1 << 20, u32::MAX]) {
            for newer in 0..=count.min(40) {
                let steps = std::cell::Cell::new(0);
                let found = count_while(count, |at| {
                    steps.set(steps.get() + 1);
                    at < count - newer
                });
                assert_eq!(found, count - newer);
                assert!(steps.get() <= 2 * (newer + 1).ilog2() + 2, "{newer} of {count}");
            }
        }
    }

    #[test]
    fn the_doubling_of_arrays_is_foretold() {
        let (index, mut heap) = (Index::new(0, true), Heap::default());
        for epoch in 1..70 {
            let stamp = Stamp::new(Epoch(epoch), 1);
            let foretold = heap.records() + heap.owed_records() + 4 * 100;
            for slot in 0..100 {
                let version = Version { stamp, time: 0, location: None, frame: None };
                index.push(&mut heap, slot, version).into_iter().for_each(|old| heap.free(old));
            }
            assert!(heap.records() <= foretold, "at {epoch} versions");
        }
        (0..100).for_each(|slot| _ = index.replace(&mut heap, slot, 0, [].into_iter()));
        assert_eq!(heap.owed_records(), 0);
    }

    #[test]
    fn a_search_finds_the_version_of_any_time_wherever_the_array_lies() {
        let (index, mut heap) = (Index::new(0, true), Heap::default());
        // The second mapping of times begins inside the first of these arrays.
        for count in [(1 << 17) + 100].into_iter().chain(1..70) {
            let version = |at: u32| Version {
                stamp: Stamp::new(Epoch::IMPORT, at),
                time: i64::from(at / 2 * 2),
                location: Some(at),
                frame: None,
            };
            let versions = Vec::from_iter((0..count).map(version));
            index.replace(&mut heap, count, count, versions.iter().copied());
            for time in (i64::from(count) - 200).max(-1)..=i64::from(count) {
                let mut search = index.history(count).search(time);
                while search.is_wide() {
                    search.step();
                }
                let expected = versions.iter().rposition(|it| it.time <= time).unwrap_or(0);
                assert_eq!(search.finish() as usize, expected, "{count} versions, at {time}");
            }
        }
    }
}
