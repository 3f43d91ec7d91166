//! A node's *history*: all the versions of its row, oldest first, in [pages](super::heap).
//!
//! Each version has a *record*, with its stamp, its location in the files, its frame in memory and its
//! time. Up to eight records are one page. A longer history is a tree, in which each page above the records
//! has a *branch* for each of up to eight pages below it. A version's index, read in groups of three bits,
//! is the path to it. So adding a version takes a few pages at most, however long the history is, and the
//! memory of a history depends only on its length.
//!
//! One thread at a time changes the pages, and any number read them without a lock. A page that must be
//! replaced is copied, and the old one is reused only when no reader can still be in it.

use std::hint::select_unpredictable;
use std::num::NonZeroU32;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Acquire;

use super::heap::{Heap, PAGE, PAGE_BITS, Page, RECORD_BITS};
use super::version::{Stamp, Version};
use crate::machine::{Frame, Prefetcher, Words};

const NO_LOCATION: u32 = u32::MAX;
const LENGTH_BITS: u32 = u64::BITS - RECORD_BITS;

/// The top page of a history, and how many versions lie in or below it.
#[derive(Clone, Copy, Default)]
pub(super) struct Root {
    start: u64,
    pub length: u32,
}

impl Root {
    #[inline(always)]
    pub fn of_word(word: u64) -> Self {
        Self { start: word >> LENGTH_BITS, length: (word & ((1 << LENGTH_BITS) - 1)) as u32 }
    }

    pub fn word(self) -> u64 {
        self.start << LENGTH_BITS | u64::from(self.length)
    }

    /// Each place in the top page stands for `1 << shift` versions. It is zero if that page has the records.
    #[inline(always)]
    pub fn shift(self) -> u32 {
        (self.length.saturating_sub(1) | 1).ilog2() / PAGE_BITS * PAGE_BITS
    }

    /// The top page is no larger than it must be, and all others are full pages.
    fn page(self) -> Page {
        let places = self.length.div_ceil(1 << self.shift());
        Page { start: self.start, room: if places == 0 { 0 } else { places.next_power_of_two() } }
    }
}

/// How many records the pages of a history of this length take.
pub(super) fn records_for(length: u32) -> u64 {
    let root = Root { start: 0, length };
    let levels = (1..=root.shift() / PAGE_BITS).map(|up| length.div_ceil(1 << (up * PAGE_BITS)));
    u64::from(root.page().room) + u64::from(levels.sum::<u32>()) * u64::from(PAGE)
}

#[inline(always)]
pub(super) fn frame_of(word: u64) -> Option<Frame> {
    NonZeroU32::new(word as u32 & Frame::MAX).map(Frame)
}

/// The pages of all the histories of a table.
pub(super) struct Pages {
    /// For a record: its stamp, then `location << 32 | frame`. For a branch: the time of the first version
    /// below it, then the start of its page.
    pairs: Words,
    /// The time of each record, if the graph has times.
    times: Words,
    pub is_timed: bool,
}

impl Pages {
    pub fn new(is_timed: bool) -> Self {
        Self { pairs: Words::default(), times: Words::default(), is_timed }
    }

    /// The record of the version at an index.
    #[inline(always)]
    pub fn record(&self, root: Root, at: u32) -> u64 {
        self.on_path(root, at, 0)
    }

    /// The branch or the record on the path to a version that stands for `1 << shift` versions.
    #[inline(always)]
    pub fn on_path(&self, root: Root, at: u32, shift: u32) -> u64 {
        let (mut start, mut above) = (root.start, root.shift());
        while above > shift {
            start = self.page_below(start + u64::from((at >> above) % PAGE));
            above -= PAGE_BITS;
        }
        start + u64::from((at >> above) % PAGE)
    }

    #[inline(always)]
    fn page_below(&self, branch: u64) -> u64 {
        start_in(self.pairs.get(2 * branch + 1))
    }

    #[inline(always)]
    pub fn stamp(&self, record: u64) -> Stamp {
        Stamp(self.pairs.get(2 * record))
    }

    #[inline(always)]
    pub fn read(&self, record: u64) -> Version {
        let [stamp, place] = self.pairs.group(record).expect("it has been written");
        let place = place.load(Acquire);
        Version {
            stamp: Stamp(stamp.load(Acquire)),
            time: if self.is_timed { self.times.get(record) as i64 } else { i64::MIN },
            location: Some((place >> 32) as u32).filter(|&location| location != NO_LOCATION),
            frame: frame_of(place),
        }
    }

    pub fn write(&self, record: u64, version: Version) {
        let location = version.location.unwrap_or(NO_LOCATION);
        let frame = version.frame.map_or(0, Frame::number);
        self.pairs.set(2 * record, version.stamp.0);
        self.pairs.set(2 * record + 1, u64::from(location) << 32 | u64::from(frame));
        if self.is_timed {
            self.times.set(record, version.time as u64);
        }
    }

    /// Where a record or a branch is. This does not read it.
    #[inline(always)]
    pub fn pair_word(&self, record: u64) -> Option<&AtomicU64> {
        self.pairs.word(2 * record)
    }

    /// Where a record's time is. This does not read it.
    #[inline(always)]
    pub fn time_word(&self, record: u64) -> Option<&AtomicU64> {
        self.times.word(record)
    }

    /// Adds a version after those of `old`, whose readers are not disturbed. `retire` is given the top page
    /// if that is replaced.
    pub fn push(
        &self,
        heap: &mut Heap,
        old: Root,
        version: Version,
        retire: impl FnOnce(Page),
    ) -> Root {
        let (mut new, at) = (Root { length: old.length + 1, ..old }, old.length);
        if new.shift() > old.shift() {
            new.start = heap.allocate(new.page().room).start;
            self.set_branch(new.start, self.first_time(old, 0), old.start);
        } else if new.page().room > old.page().room {
            new.start = self.copy(old.page(), heap.allocate(new.page().room));
            Some(old.page()).filter(|page| page.room > 0).map(retire);
        }
        let mut start = new.start;
        for shift in branch_shifts(new) {
            let branch = start + u64::from((at >> shift) % PAGE);
            if at.is_multiple_of(1 << shift) {
                self.set_branch(branch, version.time as u64, heap.allocate(PAGE).start);
            }
            start = self.page_below(branch);
        }
        self.write(start + u64::from(at % PAGE), version);
        new
    }

    /// Makes the pages for this many versions. Write each record, and then [`Pages::seal`] them.
    pub fn reserve(&self, heap: &mut Heap, length: u32) -> Root {
        let room = Root { start: 0, length }.page().room;
        let root = Root { start: heap.allocate(room).start, length };
        self.branches(root).for_each(|(it, _)| self.set_branch(it, 0, heap.allocate(PAGE).start));
        root
    }

    /// Gives the branches their times.
    pub fn seal(&self, root: Root) {
        self.branches(root).for_each(|(it, at)| self.pairs.set(2 * it, self.first_time(root, at)));
    }

    /// Whether the branches have the times of the versions below them.
    pub fn is_intact(&self, root: Root) -> bool {
        let has_time = |(branch, at)| self.pairs.get(2 * branch) == self.first_time(root, at);
        !self.is_timed || self.branches(root).all(has_time)
    }

    /// All the pages of a history.
    pub fn all(&self, root: Root) -> impl Iterator<Item = Page> {
        let below = |(branch, _)| Page { start: self.page_below(branch), room: PAGE };
        let top = Some(root.page()).filter(|page| page.room > 0);
        top.into_iter().chain(self.branches(root).map(below))
    }

    /// Copies those of a history's pages that [`Heap::must_move`], and gives the old ones to `retire`.
    pub fn relocate(&self, heap: &mut Heap, root: Root, mut retire: impl FnMut(Page)) -> Root {
        let mut moved = |page: Page| {
            (page.room > 0 && heap.must_move(page)).then(|| {
                retire(page);
                self.copy(page, heap.allocate(page.room))
            })
        };
        let root = Root { start: moved(root.page()).unwrap_or(root.start), ..root };
        for (branch, _) in self.branches(root) {
            if let Some(start) = moved(Page { start: self.page_below(branch), room: PAGE }) {
                self.pairs.set(2 * branch + 1, start);
            }
        }
        root
    }

    /// Gives the kernel the memory of the chunks that the heap has emptied.
    pub fn give_back(&self, heap: &mut Heap) {
        heap.end_emptying(|records| {
            self.pairs.give_back(2 * records.start..2 * records.end);
            self.times.give_back(records);
        });
    }

    /// Begins to look for the last version that has a time up to `time`, or else the first version.
    #[inline(always)]
    pub fn search(&self, root: Root, time: i64) -> TimeSearch {
        TimeSearch { time, start: root.start, first: 0, length: root.length, shift: root.shift() }
    }

    /// Each branch with the index of the first version below it, from the top down. A branch is looked up
    /// only when its turn comes, so the caller may change those above it.
    fn branches(&self, root: Root) -> impl Iterator<Item = (u64, u32)> {
        branch_shifts(root).flat_map(move |shift| {
            (0..root.length).step_by(1 << shift).map(move |at| (self.on_path(root, at, shift), at))
        })
    }

    fn first_time(&self, root: Root, at: u32) -> u64 {
        self.times.get(self.record(root, at))
    }

    fn set_branch(&self, branch: u64, time: u64, start: u64) {
        self.pairs.set(2 * branch, time);
        self.pairs.set(2 * branch + 1, start);
    }

    /// Copies a page to the beginning of another, and returns the start of that.
    fn copy(&self, from: Page, to: Page) -> u64 {
        for (from, to) in (from.start..).zip(to.start..).take(from.room as usize) {
            (0..2).for_each(|word| self.pairs.set(2 * to + word, self.pairs.get(2 * from + word)));
            if self.is_timed {
                self.times.set(to, self.times.get(from));
            }
        }
        to.start
    }
}

/// The start of a page, from a branch. Damage to the other bits must not make an address overflow.
#[inline(always)]
fn start_in(word: u64) -> u64 {
    word & ((1 << RECORD_BITS) - 1)
}

/// The [shift](Root::shift) of each level of branches, from the top down.
fn branch_shifts(root: Root) -> impl Iterator<Item = u32> {
    (1..=root.shift() / PAGE_BITS).rev().map(|level| level * PAGE_BITS)
}

/// A search among the times of one node's versions, for a caller that interleaves many searches. Each step
/// reads one page, which is one cache line or two.
#[derive(Clone, Copy)]
pub(super) struct TimeSearch {
    time: i64,
    /// The page that the next step reads.
    start: u64,
    /// The answer is one of the `length` versions from this index on, which lie in or below that page.
    first: u32,
    length: u32,
    shift: u32,
}

impl TimeSearch {
    /// Whether it has yet to reach a page of records.
    #[inline(always)]
    pub fn is_wide(&self) -> bool {
        self.shift > 0
    }

    /// Prefetches what [`TimeSearch::step`] reads.
    #[inline(always)]
    pub fn prefetch_step<'a>(&self, pages: &'a Pages, fetch: &mut Prefetcher<'_, 'a>) {
        let branches = self.branches(pages);
        fetch.add(branches.first());
        fetch.add(branches.get(PAGE as usize / 2));
    }

    /// Goes down by one page of branches.
    #[inline(always)]
    pub fn step(&mut self, pages: &Pages) {
        let branches = self.branches(pages);
        let chosen = self.last_early(branches, |[time, _]| time);
        let before = (chosen as u32) << self.shift;
        self.start = branches.get(chosen).map_or(0, |[_, start]| start_in(start.load(Acquire)));
        self.first += before;
        self.length = (self.length - before).min(1 << self.shift);
        self.shift -= PAGE_BITS;
    }

    /// Prefetches what [`TimeSearch::finish`] reads.
    #[inline(always)]
    pub fn prefetch_rest<'a>(&self, pages: &'a Pages, fetch: &mut Prefetcher<'_, 'a>) {
        fetch.add(pages.time_word(self.start).filter(|_| self.length > 1));
    }

    /// The index and the record of the version that was sought, once [`TimeSearch::is_wide`] is false.
    #[inline(always)]
    pub fn finish(self, pages: &Pages) -> (u32, u64) {
        let times = pages.times.run(self.start, self.length as usize).unwrap_or_default();
        let chosen = self.last_early(times, |time| time);
        (self.first + chosen as u32, self.start + chosen as u64)
    }

    #[inline(always)]
    fn branches<'a>(&self, pages: &'a Pages) -> &'a [[AtomicU64; 2]] {
        let count = ((self.length - 1) >> self.shift) as usize + 1;
        pages.pairs.run(2 * self.start, 2 * count).unwrap_or_default().as_chunks().0
    }

    /// The last of a page's items that is not too late, or else the first. It does not branch on a time.
    #[inline(always)]
    fn last_early<T>(&self, items: &[T], time_of: impl Fn(&T) -> &AtomicU64) -> usize {
        let Some(last @ 1..) = items.len().checked_sub(1) else { return 0 };
        (0..PAGE_BITS).rev().fold(0, |found, bit| {
            let probe = last.min(found + (1 << bit));
            let is_early = time_of(&items[probe]).load(Acquire) as i64 <= self.time;
            select_unpredictable(is_early, probe, found)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;

    fn version(at: u32) -> Version {
        let (stamp, time) = (Stamp::new(Epoch::IMPORT, at), i64::from(at / 3 * 3));
        Version { stamp, time, location: Some(at), frame: None }
    }

    #[test]
    fn a_history_takes_what_its_length_says_and_is_searched_alike_however_it_was_made() {
        let (pages, heap) = (Pages::new(true), &mut Heap::default());
        let mut grown = Root::default();
        for length in 1..=600 {
            grown = pages.push(heap, grown, version(length - 1), drop);
            let loaded = pages.reserve(heap, length);
            (0..length).for_each(|at| pages.write(pages.record(loaded, at), version(at)));
            pages.seal(loaded);
            assert!(records_for(length) - records_for(length - 1) <= 26);
            for root in [grown, loaded] {
                let taken = pages.all(root).map(|page| u64::from(page.room));
                assert_eq!(taken.sum::<u64>(), records_for(length));
                assert!(pages.is_intact(root));
                for time in -1..=i64::from(length) {
                    let mut search = pages.search(root, time);
                    while search.is_wide() {
                        search.step(&pages);
                    }
                    let expected = (0..length).rfind(|&at| version(at).time <= time).unwrap_or(0);
                    let (at, record) = search.finish(&pages);
                    assert_eq!((at, pages.read(record).location), (expected, Some(expected)));
                }
            }
        }
    }
}
