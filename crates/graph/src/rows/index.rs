//! The index of the rows, which says where each version of each node's row is.
//!
//! A node's *head* holds its id and the frame of its newest row, so most reads cost one cache line
//! here. All its versions are in its [history](super::history). In a graph without times, an imported node
//! that was never rewritten has no pages: its one version lies at its slot in the imported rows.
//! Any other node whose one version is only on disk [rests](super::resting), and has none either.
//!
//! One thread at a time changes the index, and any number read it without a lock.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use super::heap::{Heap, PAGE_BITS, Page};
use super::history::{Pages, Root, TimeSearch, frame_of};
use super::homes::{BLOCK_SLOTS, Homes};
use super::places::{PLACE_BYTES, Places};
use super::resting::Resting;
use super::version::{Stamp, Version};
use crate::machine::{Frame, Prefetcher, Words, fetch_each, prefetch_all};
use crate::{Epoch, NodeId};

/// A head has room for epochs below this. A row that is written later is found through its history.
const HEAD_EPOCHS: u64 = (1 << (64 - EPOCH_SHIFT)) - 1;
/// This bit of a head says that the index has no other version of its node.
const IS_ONLY: u64 = 1 << Frame::BITS;
const EPOCH_SHIFT: u32 = Frame::BITS + 1;

pub(super) struct Index {
    /// The slots below this one hold imported nodes.
    imported: u32,
    /// In a group that was added to a live graph, the place of each slot. In any other, `homes` has it.
    places: Option<Places>,
    homes: Homes,
    /// How many slots have a history with pages.
    histories: AtomicU64,
    /// How many of those have several versions, and how many blocks they keep awake.
    long_histories: AtomicU64,
    sleepless_blocks: AtomicU64,
    /// For each place: the id, then the epoch, [`IS_ONLY`] and the frame. The id is set when one of the
    /// node's rows first comes into memory.
    heads: Words,
    /// For each place, the [`Root`] of its history.
    roots: Words,
    pub pages: Pages,
    pub resting: Resting,
}

/// The address of a node's head. Making one does not read it, so it can be prefetched first.
#[derive(Clone, Copy)]
pub(super) struct Head<'a>(&'a [AtomicU64; 2]);

impl<'a> Head<'a> {
    /// The head of a slot that has never had a row.
    pub fn none() -> Self {
        static NONE: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
        Self(&NONE)
    }

    #[inline(always)]
    pub fn id(self) -> NodeId {
        NodeId(self.0[0].load(Acquire) as i64)
    }
}

/// The heads of a block of slots, and the frames that they had when they were read.
pub(super) struct Heads<'a, const N: usize> {
    pub heads: [Head<'a>; N],
    pub frames: [Option<Frame>; N],
}

impl<const N: usize> Default for Heads<'_, N> {
    fn default() -> Self {
        Self { heads: [Head::none(); N], frames: [None; N] }
    }
}

/// One node's versions, oldest first.
#[derive(Clone, Copy)]
pub(super) struct History<'a> {
    index: &'a Index,
    root: Root,
    /// If there are no pages, the one version that the node may have.
    only: Option<Version>,
}

impl<'a> History<'a> {
    #[inline(always)]
    pub fn len(&self) -> u32 {
        self.root.length.max(self.only.is_some().into())
    }

    #[inline(always)]
    pub fn get(&self, at: u32) -> Version {
        self.read(self.record(at))
    }

    /// Where the version at an index is.
    #[inline(always)]
    pub fn record(&self, at: u32) -> u64 {
        self.index.pages.record(self.root, at)
    }

    /// The version in one of its records.
    #[inline(always)]
    pub fn read(&self, record: u64) -> Version {
        match self.root.length {
            0 => self.only.unwrap_or(imported(0, None)),
            _ => self.index.pages.read(record),
        }
    }

    #[inline(always)]
    fn stamp(&self, at: u32) -> Stamp {
        match self.root.length {
            0 => self.read(0).stamp,
            _ => self.index.pages.stamp(self.record(at)),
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
    pub fn search(&self, time: i64) -> TimeSearch {
        self.index.pages.search(self.root, time)
    }

    /// The version with this stamp and its index in the history, unless it has been dropped.
    pub fn find(&self, stamp: Stamp) -> Option<(u32, Version)> {
        let at = count_while(self.len(), |at| self.stamp(at) <= stamp).checked_sub(1)?;
        Some((at, self.get(at))).filter(|(_, version)| version.stamp == stamp)
    }

    /// Prefetches what [`History::read`] reads, but for the time.
    #[inline(always)]
    pub fn prefetch(&self, record: u64, fetch: &mut Prefetcher<'_, 'a>) {
        fetch.add(self.index.pages.pair_word(record).filter(|_| self.root.length > 0));
    }

    /// Whether a search by time is still led to the right page.
    pub fn is_intact(&self) -> bool {
        self.index.pages.is_intact(self.root)
    }
}

/// The version of an imported node in a graph without times.
#[inline(always)]
fn imported(slot: u32, frame: Option<Frame>) -> Version {
    Version { stamp: Stamp::new(Epoch::IMPORT, 0), time: i64::MIN, location: Some(slot), frame }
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
    pub const NODE_BYTES: u64 = PLACE_BYTES;

    /// The index of a group in which every node has a row.
    pub fn dense(imported: u32, is_timed: bool) -> Self {
        Self { imported, places: None, ..Self::sparse(is_timed) }
    }

    /// The index of a group that has rows only for the nodes that were written there.
    pub fn sparse(is_timed: bool) -> Self {
        let (places, homes, histories, heads, roots, resting) = Default::default();
        let pages = Pages::new(is_timed);
        let (long_histories, sleepless_blocks) = Default::default();
        Self {
            imported: 0,
            places: Some(places),
            homes,
            histories,
            long_histories,
            sleepless_blocks,
            heads,
            roots,
            pages,
            resting,
        }
    }

    /// Its homes, unless few of its nodes may have rows.
    pub fn homes(&self) -> Option<&Homes> {
        self.places.is_none().then_some(&self.homes)
    }

    /// Where a slot is in the tables that count something for each node. Slots without rows may share a place.
    #[inline(always)]
    pub fn place(&self, slot: u32) -> u64 {
        match &self.places {
            None => slot.into(),
            Some(places) => places.find(slot),
        }
    }

    /// Where its head and its root are for now.
    #[inline(always)]
    fn home(&self, slot: u32) -> u64 {
        match &self.places {
            None => self.homes.find(slot),
            Some(places) => places.find(slot),
        }
    }

    fn own_home(&self, slot: u32) -> u64 {
        self.places.as_ref().map_or_else(|| self.homes.wake(slot), |it| it.find_or_add(slot))
    }

    /// Whether a slot may have pages, or a row in memory.
    pub fn is_awake(&self, slot: u32) -> bool {
        self.homes().is_none_or(|homes| homes.is_awake(slot))
    }

    /// Those of some `slots` that are awake.
    pub fn awake(&self, slots: Range<u32>) -> impl Iterator<Item = u32> + Clone {
        let blocks = (slots.start / BLOCK_SLOTS * BLOCK_SLOTS..slots.end).step_by(BLOCK_SLOTS as _);
        blocks.filter(|&first| self.is_awake(first)).flat_map(move |first| {
            first.max(slots.start)..first.saturating_add(BLOCK_SLOTS).min(slots.end)
        })
    }

    /// Whether no node in the block of a slot has pages, or its newest row in memory.
    pub fn is_unused(&self, slot: u32) -> bool {
        let mut places = (self.home(slot - slot % BLOCK_SLOTS)..).take(BLOCK_SLOTS as usize);
        places.all(|at| self.roots.get(at) == 0 && frame_of(self.heads.get(2 * at + 1)).is_none())
    }

    /// See [`Homes::move_down`].
    pub fn move_down(&self, slot: u32) -> Option<Range<u64>> {
        self.homes.move_down(slot, |old, new| self.copy(old, new))
    }

    /// See [`Homes::make_direct`].
    pub fn make_direct(&self, slots: u32) {
        let shift = |old: Range<u64>, new| {
            self.copy(old.clone(), new);
            old.for_each(|place| self.clear(place));
        };
        self.homes().inspect(|homes| homes.make_direct(slots, shift));
    }

    fn copy(&self, places: Range<u64>, to: u64) {
        for (from, to) in places.zip(to..) {
            (0..2).for_each(|it| self.heads.set(2 * to + it, self.heads.get(2 * from + it)));
            self.roots.set(to, self.roots.get(from));
        }
    }

    fn clear(&self, place: u64) {
        (0..2).for_each(|word| self.heads.set(2 * place + word, 0));
        self.roots.set(place, 0);
    }

    /// Frees homes that blocks have left, once no reader can be in them.
    pub fn free_homes(&self, homes: &[Range<u64>]) {
        homes.iter().cloned().flatten().for_each(|place| self.clear(place));
        let unused = self.homes.free(homes.iter().cloned());
        if !unused.is_empty() {
            self.heads.give_back(2 * unused.start..u64::MAX);
            self.roots.give_back(unused.start..u64::MAX);
        }
    }

    /// How many places this many slots have.
    pub fn places(&self, slots: u32) -> u64 {
        self.places.as_ref().map_or(slots.into(), Places::end)
    }

    /// How many of this many slots have rows.
    pub fn nodes(&self, slots: u32) -> u32 {
        if self.places.is_some() { self.histories.load(Relaxed) as u32 } else { slots }
    }

    /// The memory that it takes for this many slots, without the pages.
    pub fn node_bytes(&self, slots: u32) -> u64 {
        self.places.as_ref().map_or_else(|| self.homes.bytes(slots), Places::bytes)
            + self.resting.bytes()
    }

    /// The memory that it gives up once no row is in memory, and its nodes have gone to rest and its blocks to sleep.
    pub fn woken_bytes(&self) -> u64 {
        let Some(homes) = self.homes() else { return 0 };
        let [all, long] = [&self.histories, &self.long_histories].map(|it| it.load(Relaxed));
        let sleepless = self.sleepless_blocks.load(Relaxed) * Homes::HOME_BYTES;
        all.saturating_sub(long) * self.record_bytes() + homes.bytes(0).saturating_sub(sleepless)
    }

    /// What it may yet take for them, that no write is charged for.
    pub fn owed_bytes(&self, slots: u32) -> u64 {
        self.places.as_ref().map_or(0, |_| Places::trunk_bytes(slots.into()))
    }

    pub fn record_bytes(&self) -> u64 {
        Self::record_bytes_if(self.pages.is_timed)
    }

    pub fn record_bytes_if(is_timed: bool) -> u64 {
        if is_timed { 24 } else { 16 }
    }

    #[inline(always)]
    pub fn prefetch_head(&self, slot: u32) {
        self.heads.prefetch(2 * self.home(slot));
    }

    /// Prefetches the newest versions of a few hundred nodes.
    pub fn prefetch_histories(&self, slots: impl Iterator<Item = u32> + Clone) {
        prefetch_all(slots.clone(), |slot, fetch| self.prefetch_node(slot, fetch));
        let roots = slots.map(|slot| self.root(slot)).filter(|root| root.length > 0);
        let last = |root: Root, shift| self.pages.on_path(root, root.length - 1, shift);
        let levels = roots.clone().map(Root::shift).max().unwrap_or(0) / PAGE_BITS;
        for shift in (1..=levels).rev().map(|level| level * PAGE_BITS) {
            prefetch_all(roots.clone(), |it, fetch| {
                fetch.add(self.pages.pair_word(last(it, shift)))
            });
        }
        prefetch_all(roots.map(|root| last(root, 0)), |record, fetch| {
            fetch.add(self.pages.pair_word(record));
            fetch.add(self.pages.time_word(record));
        });
    }

    /// Whether a slot's head leads to a row in memory.
    pub fn has_newest_in_memory(&self, slot: u32) -> bool {
        let word = self.heads.get(2 * self.home(slot) + 1);
        word >> EPOCH_SHIFT < HEAD_EPOCHS && frame_of(word).is_some()
    }

    /// Reads the heads of up to `N` slots. Each gives its node's newest row if that is in memory and was written by `epoch`.
    /// With `must_be_only`, the index must also have no other version of the node.
    #[inline(always)]
    pub fn read_heads<'a, const N: usize>(
        &'a self,
        slots: &[u32],
        (epoch, must_be_only): (Epoch, bool),
        Heads { heads, frames }: &mut Heads<'a, N>,
    ) {
        let heads = &mut heads[..slots.len()];
        let head_at = |home: u64| self.heads.group(home).map_or(Head::none(), Head);
        if self.homes().is_some_and(|it| it.are_direct(slots)) {
            let head = |&slot: &u32| head_at(u64::from(slot) + u64::from(BLOCK_SLOTS));
            heads.iter_mut().zip(slots).for_each(|(own, slot)| *own = head(slot));
        } else {
            self.homes.prefetch(slots);
            heads.iter_mut().zip(slots).for_each(|(own, &slot)| *own = head_at(self.home(slot)));
        }
        fetch_each(heads, |head| [head.0]);
        let (latest, flags) =
            (epoch.0.min(HEAD_EPOCHS - 1), if must_be_only { IS_ONLY } else { 0 });
        for (frame, head) in frames.iter_mut().zip(heads) {
            let word = head.0[1].load(Acquire);
            let is_wanted = (word >> EPOCH_SHIFT <= latest) & (word & flags == flags);
            *frame = frame_of(select_unpredictable(is_wanted, word, 0));
        }
    }

    /// Prefetches what [`Index::history`] reads.
    #[inline(always)]
    pub fn prefetch_node<'a>(&'a self, slot: u32, fetch: &mut Prefetcher<'_, 'a>) {
        let home = self.home(slot);
        fetch.add(self.heads.word(2 * home));
        fetch.add(self.roots.word(home));
    }

    /// The id of a node, one of whose rows has been found in memory.
    #[inline(always)]
    pub fn id(&self, slot: u32) -> NodeId {
        NodeId(self.heads.get(2 * self.home(slot)) as i64)
    }

    #[inline(always)]
    pub fn history(&self, slot: u32) -> History<'_> {
        let history = self.history_unless_resting(slot);
        if history.len() == 0 && self.places.is_none() { self.look_again(slot) } else { history }
    }

    /// The same, but a node that rests seems to have no version. So it has all those that are in memory.
    #[inline(always)]
    pub fn history_unless_resting(&self, slot: u32) -> History<'_> {
        // The head is read before the root. So if there are no pages, it describes the imported row.
        let home = self.home(slot);
        let head = self.heads.get(2 * home + 1);
        let root = Root::of_word(self.roots.get(home));
        let only = (slot < self.imported).then(|| imported(slot, frame_of(head)));
        History { index: self, root, only }
    }

    /// A node gets its pages before it stops resting, and rests before it loses them. So it is found in one place.
    #[inline(never)]
    fn look_again(&self, slot: u32) -> History<'_> {
        match self.resting.get_or(slot, || self.history_unless_resting(slot)) {
            Ok(version) => History { index: self, root: Root::default(), only: Some(version) },
            Err(history) => history,
        }
    }

    /// How many of a node's versions have records. This does not touch its head, and needs no lease.
    pub fn length(&self, slot: u32) -> u32 {
        loop {
            let home = self.home(slot);
            let length = Root::of_word(self.roots.get(home)).length;
            if self.home(slot) == home {
                return length;
            }
        }
    }

    pub fn set_id(&self, slot: u32, id: NodeId) {
        self.heads.set(2 * self.own_home(slot), id.0 as u64);
    }

    /// Whether a node rests if its one version is only on disk.
    pub fn can_rest(&self, slot: u32) -> bool {
        self.places.is_none() && slot >= self.imported
    }

    /// Whether a node that has a version rests.
    pub fn is_resting(&self, slot: u32) -> bool {
        self.can_rest(slot) && self.root(slot).length == 0
    }

    /// Changes the location and the frame of the version at index `at` in a node's history. If that rests, it
    /// can get no frame.
    pub fn update(&self, slot: u32, at: u32, version: Version) {
        if self.is_resting(slot) {
            assert!(version.frame.is_none(), "a node is woken before its row is loaded");
            return self.resting.set(slot, version);
        }
        let history = self.history(slot);
        if history.root.length > 0 {
            self.pages.write(history.record(at), version);
        }
        if at + 1 == history.len() {
            self.set_head(slot, version);
        }
    }

    /// Gives a node that rests its page, and its one `version` in that.
    pub fn wake(&self, heap: &mut Heap, slot: u32, version: Version) {
        self.set_root(slot, self.pages.push(heap, Root::default(), version, drop));
        self.set_head(slot, version);
        self.resting.clear(slot);
    }

    /// Lets a node rest, if it can. `retire` is then given its page.
    pub fn rest(&self, slot: u32, retire: impl FnMut(Page)) {
        let root = self.root(slot);
        if root.length == 1
            && self.can_rest(slot)
            && let version @ Version { frame: None, location: Some(_), .. } =
                self.pages.read(self.pages.record(root, 0))
        {
            self.resting.set(slot, version);
            self.set_root(slot, Root::default());
            self.pages.all(root).for_each(retire);
        }
    }

    /// Adds a node's newest version. Here and below, `retire` is given the pages that are no longer in use.
    /// They may be reused only after present readers have finished.
    pub fn push(&self, heap: &mut Heap, slot: u32, version: Version, retire: impl FnOnce(Page)) {
        let history = self.history(slot);
        if history.root.length < history.len() {
            return self.replace(heap, (slot, 2), [history.get(0), version].into_iter(), drop);
        }
        self.set_root(slot, self.pages.push(heap, history.root, version, retire));
        self.set_head(slot, version);
    }

    /// Replaces a node's history with this many `versions`, which may be read from the old one meanwhile.
    pub fn replace(
        &self,
        heap: &mut Heap,
        (slot, length): (u32, u32),
        versions: impl Iterator<Item = Version>,
        retire: impl FnMut(Page),
    ) {
        let was_resting = self.is_resting(slot) && self.history(slot).len() > 0;
        self.pages.all(self.root(slot)).for_each(retire);
        let Some(last) = length.checked_sub(1) else {
            assert!(slot >= self.imported, "without pages, it would have its imported row again");
            if self.length(slot) > 0 {
                self.set_root(slot, Root::default());
                self.heads.set(2 * self.home(slot) + 1, 0);
            } else if was_resting {
                self.resting.clear(slot);
            }
            return;
        };
        let root = self.pages.reserve(heap, length);
        let write = |(at, version)| self.pages.write(self.pages.record(root, at), version);
        assert_eq!((0..length).zip(versions).map(write).count(), length as usize);
        self.pages.seal(root);
        self.set_root(slot, root);
        self.set_head(slot, self.history(slot).get(last));
        if was_resting {
            self.resting.clear(slot);
        }
    }

    /// Moves those of a node's pages that lie in a chunk that the heap is emptying.
    pub fn relocate(&self, heap: &mut Heap, slot: u32, retire: impl FnMut(Page)) {
        let old = self.root(slot);
        let new = self.pages.relocate(heap, old, retire);
        if new.word() != old.word() {
            self.set_root(slot, new);
        }
    }

    /// The first step of loading a node's history, while the index has no readers. It makes pages with
    /// places for `count` versions, besides an imported one that has no key.
    pub fn reserve(&self, heap: &mut Heap, slot: u32, count: u32) {
        let imported = self.history_unless_resting(slot).newest();
        let root = self.pages.reserve(heap, count + u32::from(imported.is_some()));
        imported.into_iter().for_each(|it| self.pages.write(self.pages.record(root, 0), it));
        self.set_root(slot, root);
    }

    /// The second step fills the first of the last `vacant` places.
    pub fn fill(&self, slot: u32, vacant: u32, version: Version) {
        let root = self.root(slot);
        self.pages.write(self.pages.record(root, root.length - vacant), version);
    }

    /// The last step puts the versions in order where they lie, which takes four bytes for each.
    pub fn sort(&self, slot: u32) {
        let history = self.history_unless_resting(slot);
        let places = 0..history.root.length;
        let Some(last) = places.clone().last() else { return };
        if !places.clone().is_sorted_by_key(|at| history.stamp(at)) {
            // At each place, where the version lies that belongs there.
            let mut sources = Vec::from_iter(places.clone());
            sources.sort_unstable_by_key(|&at| history.stamp(at));
            for first in places {
                let (displaced, mut at) = (history.get(first), first);
                while sources[at as usize] != at {
                    let source = std::mem::replace(&mut sources[at as usize], at);
                    let version = if source == first { displaced } else { history.get(source) };
                    self.pages.write(history.record(at), version);
                    at = source;
                }
            }
        }
        self.pages.seal(history.root);
        self.set_head(slot, history.get(last));
    }

    #[inline(always)]
    fn root(&self, slot: u32) -> Root {
        Root::of_word(self.roots.get(self.home(slot)))
    }

    fn set_root(&self, slot: u32, root: Root) {
        let place = self.own_home(slot);
        let length_at = |place| Root::of_word(self.roots.get(place)).length;
        let lengths = [length_at(place), root.length];
        let recount = |count: &AtomicU64, least: u32| {
            let [had, has] = lengths.map(|it| u64::from(it >= least));
            if had != has {
                count.store(count.load(Relaxed) + has - had, Relaxed);
            }
            had != has
        };
        recount(&self.histories, 1);
        if self.places.is_none() && recount(&self.long_histories, 2) {
            let block = (place - u64::from(slot % BLOCK_SLOTS)..).take(BLOCK_SLOTS as usize);
            if block.filter(|&it| it != place).all(|it| length_at(it) < 2) {
                recount(&self.sleepless_blocks, 2);
            }
        }
        self.roots.set(place, root.word());
    }

    fn set_head(&self, slot: u32, version: Version) {
        let epoch = version.stamp.epoch().0.min(HEAD_EPOCHS);
        let frame = version.frame.map_or(0, Frame::number);
        let flags = if self.length(slot) <= 1 { IS_ONLY } else { 0 };
        self.heads
            .set(2 * self.own_home(slot) + 1, epoch << EPOCH_SHIFT | flags | u64::from(frame));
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
}
