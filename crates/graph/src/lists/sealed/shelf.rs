//! A relation's shelves, as one state of the replica has them.
//!
//! A shelf's *index* is always in memory. It has a row for each list, which says where the list's run begins in each
//! segment. The next row says where they end. So one or two cache misses find all of a list, however many
//! segments it spans.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, Hasher};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use foldhash::quality::FixedState;

use super::cache::PageCache;
use super::layout::{SegmentLayout, ShelfLayout, shelf_of, slots_of};
use super::segment::Segment;
use crate::disk::folder::{FileEntry, FileSetName, Kind};
use crate::disk::loaded::Loaded;
use crate::lists::count::EntryCount;
use crate::{Damage, StoreError, Time};

/// A position in a segment, as the index has it.
pub(crate) type Start = [u8; 4];

#[derive(Clone)]
pub(crate) struct Shelf {
    pub layout: ShelfLayout,
    pub segments: Vec<Segment>,
    index: Arc<Loaded>,
    /// The first time of each segment.
    firsts: Vec<Time>,
    pub first_slot: u32,
    pub excerpts: Vec<Excerpt>,
}

/// A copy in memory of all of a shelf's sealed entries with some times. [`excerpt`](super::excerpt) makes it.
#[derive(Clone)]
pub(crate) struct Excerpt {
    pub times: Range<Time>,
    pub shelf: Arc<Shelf>,
}

impl Excerpt {
    /// What is left of it for a `new` shelf, which has taken the place of the `old` one.
    pub fn carried(&self, old: &Shelf, new: &Shelf) -> Option<Self> {
        let mut times = self.times.clone();
        if new.layout.through != old.layout.through {
            times.end = times.end.min(old.layout.through);
        }
        // Segments leave at the start of a shelf, and are joined at its end.
        let mut is_start = true;
        for segment in &self.shelf.segments {
            match new.segments.iter().any(|it| it.stored.id == segment.stored.id) {
                true => is_start = false,
                false if is_start => times.start = times.start.max(segment.times().end),
                false => times.end = times.end.min(segment.format.first),
            }
        }
        (!times.is_empty()).then(|| Self { times, shelf: self.shelf.clone() })
    }
}

impl Shelf {
    /// Reads a shelf's index, which is among `files`. It takes over the segments of `old` that it still has.
    pub fn open(
        dir: &Path,
        layout: ShelfLayout,
        data: (usize, Option<usize>),
        files: &HashMap<&str, &FileEntry>,
        old: Option<&Self>,
    ) -> Result<Self, StoreError> {
        let find = |name: &str| files.get(name).copied();
        let open = |segment: &SegmentLayout| {
            let mut old = old.iter().flat_map(|it| it.layout.segments.iter().zip(&it.segments));
            match old.find(|it| it.0 == segment) {
                Some((_, open)) => Ok(open.clone()),
                None => Segment::open(dir, segment, data, find),
            }
        };
        let shelf = Self {
            segments: layout.segments.iter().map(open).collect::<Result<_, _>>()?,
            index: Arc::new(Loaded::read(dir, find(&layout.files.of(Kind::Runs)))?),
            firsts: layout.segments.iter().map(|it| it.first).collect(),
            first_slot: slots_of(layout.number, u32::MAX).start,
            layout,
            excerpts: Vec::new(),
        };
        let path = dir.join(shelf.layout.files.of(Kind::Runs));
        match shelf.is_sound() {
            true => Ok(shelf),
            false => Err(Damage::new(&path, "it does not agree with its segments").into()),
        }
    }

    /// Whether every run lies inside its segment, so that no read can fail.
    fn is_sound(&self) -> bool {
        let (starts, width) = (self.index.numbers(), self.segments.len());
        let number = |start: &Start| u64::from(u32::from_le_bytes(*start));
        let counts = self.layout.segments.iter().map(|it| it.count.entries);
        starts.len() == (self.layout.nodes as usize + 1) * width
            && starts[starts.len() - width..].iter().map(number).eq(counts)
            && starts
                .iter()
                .zip(&starts[width..])
                .fold(true, |all, it| all & (number(it.0) <= number(it.1)))
    }

    /// The same lists with other segments, which have this index.
    pub(super) fn with_segments(&self, segments: Vec<Segment>, index: Loaded) -> Self {
        Self {
            layout: ShelfLayout { segments: Vec::new(), ..self.layout },
            firsts: segments.iter().map(|it| it.format.first).collect(),
            segments,
            index: Arc::new(index),
            first_slot: self.first_slot,
            excerpts: Vec::new(),
        }
    }

    pub fn with_excerpts(&self, excerpts: Vec<Excerpt>) -> Self {
        Self { excerpts, ..self.clone() }
    }

    /// Where a read from `since` to `until` should look: in an excerpt that has those times, or else here. An
    /// entry's position in a segment differs between the two.
    #[inline(always)]
    pub fn as_of(&self, since: Time, until: Time) -> &Self {
        let has = |it: &&Excerpt| it.times.start <= since.min(until) && until < it.times.end;
        self.excerpts.iter().find(has).map_or(self, |it| &it.shelf)
    }

    /// Where the run of its `node`th list begins in a segment. Past the last list, that is the segment's end.
    pub(super) fn start(&self, node: u32, segment: usize) -> u32 {
        let row = node.min(self.layout.nodes) as usize * self.segments.len();
        u32::from_le_bytes(self.index.numbers()[row + segment])
    }

    /// The segments that may have entries from `since` to `until`.
    #[inline(always)]
    pub fn between(&self, since: Time, until: Time) -> Range<usize> {
        let count_by = |time: Time| self.firsts.partition_point(|&first| first <= time);
        count_by(since.min(until)).saturating_sub(1)..count_by(until)
    }

    /// Where the runs of its `node`th list begin and end in some segments. This does not read them. Both are empty
    /// for a list that is newer than the index.
    #[inline(always)]
    pub fn runs(&self, node: u32, Range { start, end }: Range<usize>) -> [&[Start]; 2] {
        let (starts, width) = (self.index.numbers(), self.segments.len());
        let row = node as usize * width;
        match starts.get(row + width + start..row + width + end) {
            Some(ends) => [&starts[row + start..row + end], ends],
            None => [&[]; 2],
        }
    }

    /// Gives the segments that it shares with another shelf the memory that they have there.
    pub fn keep_memory_of(&mut self, other: &Self) {
        for segment in &mut self.segments {
            let same = other.segments.iter().find(|it| it.stored.id == segment.stored.id);
            same.inspect(|it| segment.set_memory(it.memory().cloned()));
        }
        self.excerpts = other.excerpts.iter().filter_map(|it| it.carried(other, self)).collect();
    }

    /// All that it has in memory.
    pub fn in_memory(&self) -> impl Iterator<Item = &Arc<Loaded>> {
        let whole = self.segments.iter().flat_map(Segment::memory);
        self.resident().chain(whole).chain(self.in_excerpts())
    }

    /// The part of that which is always there.
    fn resident(&self) -> impl Iterator<Item = &Arc<Loaded>> {
        self.segments.iter().flat_map(|it| &it.stored.sums).chain([&self.index])
    }

    /// The part of that which its excerpts have. They may share some with each other, and with its segments.
    pub fn in_excerpts(&self) -> impl Iterator<Item = &Arc<Loaded>> {
        self.excerpts.iter().flat_map(|it| it.shelf.own_memory())
    }

    fn own_memory(&self) -> impl Iterator<Item = &Arc<Loaded>> {
        self.segments.iter().flat_map(Segment::memory).chain([&self.index])
    }
}

/// A clone is cheap.
#[derive(Clone)]
pub(crate) struct Shelves {
    /// By number. One that has never been sealed is `None`, or beyond the end.
    all: Arc<[Option<Arc<Shelf>>]>,
    /// The time before which each is sealed, and then [`Time::MIN`].
    throughs: Arc<[Time]>,
    pub cache: Arc<PageCache>,
    /// No sealed entry is earlier.
    pub earliest: Time,
    /// The memory that they cannot do without.
    pub resident_bytes: u64,
    edition: Edition,
}

/// Differs between any two [`Shelves`] of a relation that have other entries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Edition(u64);

impl Shelves {
    pub fn new(shelves: impl IntoIterator<Item = Arc<Shelf>>, cache: Arc<PageCache>) -> Self {
        let mut all = Vec::new();
        for shelf in shelves {
            let at = shelf.layout.number as usize;
            all.resize(all.len().max(at + 1), None);
            all[at] = Some(shelf);
        }
        let firsts = all.iter().flatten().filter_map(|it| it.firsts.first().copied());
        let resident = all.iter().flatten().flat_map(|it| it.resident());
        let mut hasher = FixedState::default().build_hasher();
        all.iter().flatten().for_each(|it| {
            let entries = it.layout.segments.iter().map(|it| it.count.entries);
            (it.layout.number, it.layout.through, entries.sum::<u64>()).hash(&mut hasher);
        });
        let throughs = all.iter().map(|it| it.as_ref().map_or(Time::MIN, |it| it.layout.through));
        Self {
            throughs: throughs.chain([Time::MIN]).collect(),
            edition: Edition(hasher.finish()),
            earliest: firsts.min().unwrap_or(Time::MAX),
            resident_bytes: resident.map(|it| it.bytes().len() as u64).sum(),
            all: all.into(),
            cache,
        }
    }

    /// The same, with some shelves added or replaced.
    pub fn with(&self, new: impl IntoIterator<Item = Shelf>) -> Self {
        Self::new(self.iter().cloned().chain(new.into_iter().map(Arc::new)), self.cache.clone())
    }

    /// The same, for work that takes long and must not keep evicted segments from being freed.
    pub fn without_memory(self) -> Self {
        self.with(self.iter().map(|shelf| {
            let mut shelf = Shelf::clone(shelf);
            shelf.segments.iter_mut().for_each(|it| it.set_memory(None));
            shelf.excerpts.clear();
            shelf
        }))
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Shelf>> {
        self.all.iter().flatten()
    }

    #[inline(always)]
    pub fn get(&self, number: u32) -> Option<&Arc<Shelf>> {
        self.all.get(number as usize)?.as_ref()
    }

    /// The time before which a slot's entries are sealed.
    #[inline(always)]
    pub fn through(&self, slot: u32) -> Time {
        self.throughs[(shelf_of(slot) as usize).min(self.all.len())]
    }

    /// If the stripe with these files and `slots` may have copies of sealed entries, a bound on how many.
    pub fn copies_in(&self, stripe: FileSetName, slots: Range<u32>) -> Option<u64> {
        let numbers = shelf_of(slots.start)..=shelf_of(slots.last()?);
        let layouts = numbers.filter_map(|it| self.get(it)).map(|it| &it.layout);
        let copies = layouts.filter(|it| it.has_copies_in(stripe)).map(|shelf| {
            let later = shelf.segments.iter().filter(|it| stripe.is_before(it.files));
            later.map(|it| it.count.entries).sum()
        });
        copies.reduce(u64::saturating_add)
    }

    pub fn edition(&self) -> Edition {
        self.edition
    }

    /// Counts the entries from a time on, which reads a few pages at most.
    pub fn count_exactly_since(&self, time: Time) -> Result<EntryCount, StoreError> {
        let mut count = EntryCount::default();
        for segment in self.iter().flat_map(|it| &it.segments) {
            count += segment.prepare_count(time)?;
        }
        Ok(count)
    }

    /// Counts the entries from a time on, without reading the disk. Unless the segments have been
    /// [prepared](Segment::prepare_count) for that time, some of the count may be for the time of their last preparation.
    pub fn count_since(&self, time: Time) -> EntryCount {
        let mut count = EntryCount::default();
        self.iter().flat_map(|it| &it.segments).for_each(|it| count += it.count_since(time));
        count
    }
}
