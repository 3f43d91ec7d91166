//! All the sealed steps of a table, as a reader sees them, and the search for the step that has a row.
//!
//! The steps' bitmaps are also kept the other way round, in *planes*. A plane has a word for each slot, with a bit
//! for each of 64 consecutive steps. So one cache miss finds a node's next version within two months of days.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use super::bitmap::{Bitmap, bits, transpose};
use super::span::Span;
use super::step::{Listing, SealedStep};
use super::table::FrameTable;
use crate::disk::folder::Kind;
use crate::machine::{Subset, Words, fetch_each, prefetch_all};
use crate::{Epoch, Manifest, Time, mix};

const PLANE_STEPS: usize = 64;
/// Most nodes have no more versions than this in a span.
const USUAL_VERSIONS: u32 = 8;

/// The word of a slot that a plane lacks.
static NO_STEPS: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
struct Plane {
    words: Words,
    /// The words from this slot on are zero.
    slots: AtomicU64,
    /// The sum of the words, each times the [`weight`] of its slot.
    checksum: AtomicU64,
}

fn weight(slot: u64) -> u64 {
    mix(slot) | 1
}

impl Plane {
    /// Only one thread at a time may change a plane.
    fn change(&self, slot: u64, change: impl FnOnce(u64) -> u64) {
        let old = self.words.get(slot);
        let new = change(old);
        if new != old {
            self.words.set(slot, new);
            let added = new.wrapping_sub(old).wrapping_mul(weight(slot));
            self.checksum.store(self.checksum.load(Relaxed).wrapping_add(added), Relaxed);
            self.slots.store(self.slots.load(Relaxed).max(slot + 1), Relaxed);
        }
    }

    /// Enters the bitmaps of some steps, from the bit `first` on.
    fn add(&self, first: usize, steps: &[Arc<SealedStep>]) {
        for word in 0..steps.iter().map(|it| it.slots.words().len()).max().unwrap_or(0) {
            let mut square = [0; 64];
            for (row, step) in square[first..].iter_mut().zip(steps) {
                *row = step.slots.words().get(word).copied().unwrap_or(0);
            }
            transpose(&mut square);
            (64 * word as u64..).zip(square).for_each(|(at, new)| self.change(at, |old| old | new));
        }
    }

    fn is_intact(&self) -> bool {
        let terms =
            (0..self.slots.load(Relaxed)).map(|it| self.words.get(it).wrapping_mul(weight(it)));
        terms.fold(0, u64::wrapping_add) == self.checksum.load(Relaxed)
    }
}

/// Steps are known by their index here, which may differ from one `Sealed` to the next. One whose files have been
/// deleted keeps its place for as long as its plane is needed. No search for a readable row ends in such a step.
#[derive(Clone)]
pub(in crate::rows) struct Sealed {
    /// These two are as in a [`Listing`].
    pub through: Time,
    complete_from: Time,
    /// The distance between the last two ends.
    length: u64,
    has_spans: bool,
    pub steps: Vec<Arc<SealedStep>>,
    /// For each step, whether it is a span, its end, its newest epoch, and its rows in memory.
    is_span: Vec<bool>,
    ends: Vec<Time>,
    newest: Vec<Epoch>,
    pub tables: Vec<Arc<FrameTable>>,
    /// They are shared with later values of this type, and so may have bits for further steps.
    planes: Vec<Arc<Plane>>,
}

impl Default for Sealed {
    fn default() -> Self {
        let (steps, is_span, ends, newest, tables, planes) = Default::default();
        let (through, complete_from) = (Time::MIN, Time::MIN);
        Self {
            through,
            complete_from,
            length: 1,
            has_spans: false,
            steps,
            is_span,
            ends,
            newest,
            tables,
            planes,
        }
    }
}

impl Sealed {
    /// The memory that the steps of a manifest take once they are open, without any rows.
    pub fn bytes_of(manifest: &Manifest) -> u64 {
        let sizes = Vec::from_iter(manifest.files_of(Kind::SealedSlots).map(|file| file.bytes));
        let planes = sizes.chunks(PLANE_STEPS).filter_map(|plane| plane.iter().max());
        let [firsts, ends]: [u64; 2] = [Kind::SealedFirsts, Kind::SealedEnds]
            .map(|kind| manifest.files_of(kind).map(|file| file.bytes).sum());
        let shortcuts = manifest.files_of(Kind::SealedFirsts).map(|file| {
            let slots = u64::from(manifest.slots());
            Span::shortcut_bytes(slots, slots.min(8 * file.bytes))
        });
        Bitmap::memory_for(sizes.iter().sum::<u64>() + firsts)
            + 64 * planes.sum::<u64>()
            + ends
            + shortcuts.sum::<u64>()
    }

    /// The memory of this many steps of this many slots, while the window moves over them.
    pub fn resting_bytes(steps: u64, slots: u64) -> u64 {
        let planes = steps.div_ceil(PLANE_STEPS as u64) + 1;
        Bitmap::memory_for(steps * slots.div_ceil(8)) + planes * slots * 8
    }

    /// The memory of its steps' indexes and its planes.
    pub fn index_bytes(&self) -> u64 {
        let planes: u64 = self.planes.iter().map(|plane| plane.slots.load(Relaxed)).sum();
        self.steps.iter().map(|step| step.index_bytes()).sum::<u64>() + 8 * planes
    }

    /// The memory that it takes to find the rows that are in memory.
    pub fn table_bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.bytes()).sum()
    }

    /// No slot from this one on has a sealed version.
    pub fn slots(&self) -> u32 {
        self.planes.iter().map(|plane| plane.slots.load(Relaxed)).max().unwrap_or(0) as u32
    }

    pub fn versions(&self) -> u64 {
        self.steps.iter().map(|step| u64::from(step.versions())).sum()
    }

    /// The steps that have their files.
    pub fn held(&self) -> impl Iterator<Item = &Arc<SealedStep>> {
        self.steps.iter().filter(|step| !step.is_empty())
    }

    pub fn listing(&self) -> Listing {
        let steps = self.held().map(|step| step.listed.clone()).collect();
        Listing { through: self.through, complete_from: self.complete_from, steps }
    }

    /// Becomes what a `listing` says. That leaves out any of its own steps, and then has the `added` ones. Returns
    /// the tables of those that were left out.
    pub fn follow(&mut self, listing: &Listing, added: &[Arc<SealedStep>]) -> Vec<Arc<FrameTable>> {
        (self.through, self.complete_from) = (listing.through, listing.complete_from);
        let mut dropped = Vec::new();
        for (step, table) in self.steps.iter_mut().zip(&mut self.tables) {
            let is_listed =
                listing.steps.binary_search_by_key(&step.listed.end, |it| it.end).is_ok();
            if !is_listed && !step.is_empty() {
                *step = Arc::new(step.emptied());
                dropped.push(std::mem::take(table));
            }
        }
        for plane in (0..self.planes.len()).rev() {
            let run = plane * PLANE_STEPS..self.steps.len().min((plane + 1) * PLANE_STEPS);
            if self.steps[run.clone()].iter().all(|step| step.is_empty()) {
                self.planes.remove(plane);
                self.steps.drain(run.clone());
                self.tables.drain(run);
            }
        }
        let mut left = added;
        while !left.is_empty() {
            let first = self.steps.len() % PLANE_STEPS;
            self.planes.extend((first == 0).then(Arc::default));
            let steps;
            (steps, left) = left.split_at(left.len().min(PLANE_STEPS - first));
            self.planes.last().expect("it has room").add(first, steps);
            self.steps.extend_from_slice(steps);
        }
        self.tables.resize_with(self.steps.len(), Arc::default);
        (self.ends, self.newest) =
            self.steps.iter().map(|it| (it.listed.end, it.listed.newest)).unzip();
        self.length = self.ends.last_chunk().map_or(1, |[before, last]| last.abs_diff(*before));
        self.is_span = self.steps.iter().map(|step| step.span.is_some()).collect();
        self.has_spans = self.is_span.contains(&true);
        dropped
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn end(&self, step: usize) -> Time {
        self.ends[step]
    }

    /// The end of the last step that ends before a time.
    pub fn start_of(&self, end: Time) -> Time {
        self.ends[..self.after(end - 1)].last().copied().unwrap_or(Time::MIN)
    }

    /// The step with this end, if it has its files.
    pub fn index_of(&self, end: Time) -> Option<usize> {
        self.ends.binary_search(&end).ok().filter(|&step| !self.steps[step].is_empty())
    }

    /// The first step that ends after a time, or the number of steps.
    #[inline(always)]
    pub fn after(&self, time: Time) -> usize {
        let Some(&last) = self.ends.last().filter(|&&last| time < last) else { return self.len() };
        // Usually no step is missing.
        let back = (last.abs_diff(time) - 1) / self.length;
        let guess = (self.len() - 1).saturating_sub(back as usize);
        let is_right = time < self.ends[guess] && (guess == 0 || self.ends[guess - 1] <= time);
        if is_right { guess } else { self.ends.partition_point(|&end| end <= time) }
    }

    /// Finds for each slot the step and the key of its first version that ends after the time beside it. If it has
    /// none, the step is no less than the number of steps.
    #[inline(always)]
    pub fn find<const N: usize>(
        &self,
        (slots, times): (&[u32], &[Time]),
        steps: &mut [u32; N],
        keys: &mut [u32; N],
    ) {
        let search_from = |time| {
            let from = self.after(time);
            (time, from as u32, self.planes.get(from / PLANE_STEPS).map(|it| &it.words))
        };
        // The nodes of one subgraph follow each other, and have the same time.
        let (mut last, mut words) = (search_from(Time::MAX), [&NO_STEPS; N]);
        for ((step, word), (&slot, &time)) in
            steps.iter_mut().zip(&mut words).zip(slots.iter().zip(times))
        {
            if time != last.0 {
                last = search_from(time);
            }
            (*step, *word) =
                (last.1, last.2.and_then(|it| it.word(slot.into())).unwrap_or(&NO_STEPS));
        }
        let words = &words[..slots.len()];
        fetch_each(words, |&word| [word]);
        for (step, word) in steps.iter_mut().zip(words) {
            *step = Self::first_in(word.load(Acquire), *step);
        }
        keys[..slots.len()].copy_from_slice(slots);
        if self.planes.len() > 1 {
            let goes_on = |&step: &u32| (step % 64 == 0) & ((step as usize) < self.len());
            let open = Subset::select(&steps[..slots.len()], goes_on);
            self.find_steps(slots, steps, open);
        }
        if self.has_spans {
            self.find_in_spans((slots, times), steps, keys);
        }
    }

    /// Finds the keys in those `steps` that are spans. Where all of a node's versions have ended, it goes on.
    #[inline(never)]
    fn find_in_spans<const N: usize>(
        &self,
        (slots, times): (&[u32], &[Time]),
        steps: &mut [u32; N],
        keys: &mut [u32; N],
    ) {
        let is_span = |step: u32| self.is_span.get(step as usize) == Some(&true);
        let mut open = Subset::<N>::select(&steps[..slots.len()], |&step| is_span(step));
        let (mut sought, mut versions) = (Vec::with_capacity(open.members().len()), [(0, 0); N]);
        while !open.is_empty() {
            sought.clear();
            sought.extend(open.iter().map(|at| {
                let step = &*self.steps[steps[at] as usize];
                let span = step.span.as_ref().expect("it is a span");
                (span, span.rank(&step.slots, slots[at]))
            }));
            for (&(span, rank), own) in sought.iter().zip(&mut versions) {
                let Range { start, end } = span.versions(rank);
                *own = (start, end);
            }
            prefetch_all(sought.iter().zip(&versions), |(it, own), fetch| {
                fetch.add(it.0.home(own.0))
            });
            let most = versions[..sought.len()].iter().map(|it| it.1 - it.0).fold(1, u32::max);
            let halvings = most.min(USUAL_VERSIONS).next_power_of_two().ilog2();
            let (mut further, mut each) = (open.clone(), sought.iter().zip(&versions));
            further.retain(
                #[inline(always)]
                |at| {
                    let (&(span, _), &(start, end)) = each.next().expect("each is sought");
                    let later = span.after(start..end, times[at], halvings);
                    steps[at] += u32::from(later.is_empty());
                    keys[at] = select_unpredictable(later.is_empty(), slots[at], later.start);
                    later.is_empty() & ((steps[at] as usize) < self.len())
                },
            );
            open = further.clone();
            self.find_steps(slots, steps, further);
            open.retain(|at| is_span(steps[at]));
        }
    }

    /// Replaces each of the `open` steps with the first from there on that has the slot beside it.
    #[inline(always)]
    fn find_steps<const N: usize>(&self, slots: &[u32], steps: &mut [u32; N], mut open: Subset<N>) {
        while !open.is_empty() {
            let words = |step: u32| &self.planes[step as usize / PLANE_STEPS].words;
            prefetch_all(open.iter(), |at, fetch| {
                fetch.add(words(steps[at]).word(slots[at].into()))
            });
            open.retain(|at| {
                let from = steps[at];
                steps[at] = Self::first_in(words(from).get(slots[at].into()), from);
                (steps[at] / 64 > from / 64) & ((steps[at] as usize) < self.len())
            });
        }
    }

    /// The first step `from` one on that a slot's `word` of its plane has, or else the first of the next plane.
    #[inline(always)]
    fn first_in(word: u64, from: u32) -> u32 {
        from / 64 * 64 + (word >> (from % 64) << (from % 64)).trailing_zeros()
    }

    /// Whether every step [is certain](Sealed::is_certain) for these times.
    #[inline(always)]
    pub fn is_all_certain(&self, times: &[Time], epoch: Epoch) -> bool {
        self.newest.iter().fold(true, |all, &newest| all & (newest <= epoch))
            & times.iter().fold(true, |all, &time| all & (self.complete_from <= time))
    }

    /// Whether a step that [`Sealed::find`] gave for a time is right at an epoch, whatever the node. Otherwise
    /// it is right unless the node's newest version at that epoch is the answer.
    #[inline(always)]
    pub fn is_certain(&self, step: usize, time: Time, epoch: Epoch) -> bool {
        (self.newest[step] <= epoch) & (self.complete_from <= time)
    }

    /// The steps that have or had a slot, from this one on.
    pub fn steps_of(&self, slot: u32, from: usize) -> impl Iterator<Item = usize> {
        let planes = self.planes.iter().enumerate().skip(from / PLANE_STEPS);
        let steps = planes.flat_map(move |(at, plane)| {
            let unwanted = from.saturating_sub(at * PLANE_STEPS);
            let word = plane.words.get(slot.into()) >> unwanted << unwanted;
            bits(word).map(move |bit| at * PLANE_STEPS + bit as usize)
        });
        steps.take_while(|&step| step < self.len())
    }

    /// The step and the key of each version of a slot that ends after a time, oldest first.
    pub fn versions_after(&self, slot: u32, time: Time) -> impl Iterator<Item = (usize, u32)> {
        let steps = self.steps_of(slot, self.after(time)).filter(|&it| !self.steps[it].is_empty());
        steps
            .flat_map(move |step| self.steps[step].keys_after(slot, time).map(move |it| (step, it)))
    }

    /// The end of the version before one of a slot's, or of that version's step if it has been deleted.
    pub fn start(&self, slot: u32, step: usize, key: u32) -> Option<Time> {
        let keys = |step: usize| self.steps[step].keys_after(slot, Time::MIN);
        match keys(step).start < key {
            true => Some(self.steps[step].end_of(key - 1)),
            false => self.before(slot, step).map(|it| self.steps[it].end_of(keys(it).end - 1)),
        }
    }

    /// The last step before this one that has or had a slot.
    fn before(&self, slot: u32, step: usize) -> Option<usize> {
        self.planes[..=step / PLANE_STEPS].iter().enumerate().rev().find_map(|(at, plane)| {
            let wanted =
                1_u64.checked_shl((step - at * PLANE_STEPS) as u32).map_or(!0, |it| it - 1);
            let last = (plane.words.get(slot.into()) & wanted).checked_ilog2()?;
            Some(at * PLANE_STEPS + last as usize)
        })
    }

    pub fn has(&self, step: usize, slot: u32) -> bool {
        self.planes[step / PLANE_STEPS].words.get(slot.into()) >> (step % 64) & 1 == 1
    }

    /// Makes a slot's version in a step unknown to all readers, because its node is gone.
    pub fn forget(&self, step: usize, slot: u32) {
        self.planes[step / PLANE_STEPS].change(slot.into(), |word| word & !(1 << (step % 64)));
    }

    pub fn planes(&self) -> usize {
        self.planes.len()
    }

    /// Whether a plane and its steps are unchanged in memory. It may say no while the plane is being changed.
    pub fn is_intact(&self, plane: usize) -> bool {
        let is_intact = |step: usize| {
            let listed = &self.steps[step].listed;
            (self.ends[step], self.newest[step]) == (listed.end, listed.newest)
                && self.is_span[step] == self.steps[step].span.is_some()
                && self.steps[step].is_intact()
        };
        self.planes[plane].is_intact()
            && (plane * PLANE_STEPS..self.len()).take(PLANE_STEPS).all(is_intact)
    }
}
