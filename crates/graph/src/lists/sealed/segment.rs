//! One segment: the entries that a shelf's lists have in one range of times, in order of slot.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::format::{Edge, Format, is_intact};
use super::layout::SegmentLayout;
use super::tally::Tally;
use crate::disk::folder::{FileEntry, Kind};
use crate::disk::loaded::Loaded;
use crate::disk::scattered::{self, ScatteredFile};
use crate::lists::array::EntryArray;
use crate::lists::count::EntryCount;
use crate::lists::cuts::{Cut, Ticks};
use crate::lists::weights::{Sum, sums_bytes};
use crate::machine::SharedWords;
use crate::{Damage, StoreError, Time};

/// A [`Scan`] reads this many pages at a time.
const SCAN_PAGES: usize = 64;
/// A segment remembers how many entries it has before this many times.
const COUNTED_TIMES: usize = 64;

/// Whom a read is for. A read of the past never takes memory from those of the newest graph.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reader {
    Newest,
    Past,
}

/// A segment as one state of the replica has it.
#[derive(Clone)]
pub(crate) struct Segment {
    pub format: Format,
    /// All of its file if that is in memory, or in an [excerpt](super::excerpt) its entries of fewer times.
    memory: Option<Arc<Loaded>>,
    /// The same, for searches and picks.
    pub array: EntryArray,
    pub stored: Arc<Stored>,
    ticks: Ticks,
}

/// What all states share of a segment.
pub(crate) struct Stored {
    /// No other segment in the process has the same.
    pub id: u64,
    pub entry: FileEntry,
    pub file: ScatteredFile,
    dir: PathBuf,
    count: EntryCount,
    tally: Tally,
    /// The times that its entries may have, and how many of those are before some of them.
    times: Range<Time>,
    counted: Mutex<BTreeMap<Time, u64>>,
    /// With weights, the sum of those before each page.
    pub sums: Option<Arc<Loaded>>,
    /// Its format, and where the weight is in an entry's data.
    weight: Option<(Format, usize)>,
    /// Once the window has begun within it, a [cut](crate::lists::cuts) for each run.
    cuts: OnceLock<Option<SharedWords>>,
    /// For each kind of [`Reader`], about how many entries it has read since the heat was last worked out.
    pub(super) reads: [AtomicU64; 2],
    /// Those numbers, added up as they fade, and last the reads of the past while it was in an announced slice.
    pub(super) heat: Mutex<[f64; 3]>,
}

impl Segment {
    /// Opens its files, which `find` gives by name, and reads nothing.
    pub fn open<'a>(
        dir: &Path,
        layout: &SegmentLayout,
        (data_bytes, weight): (usize, Option<usize>),
        find: impl Fn(&str) -> Option<&'a FileEntry>,
    ) -> Result<Self, StoreError> {
        static OPENED: AtomicU64 = AtomicU64::new(0);
        let (format, name) = (Format::new(layout, data_bytes), layout.files.of(Kind::Segment));
        let entry = find(&name).filter(|it| it.bytes == format.bytes(layout.count.entries));
        let sums = find(&layout.files.of(Kind::Sums));
        let pages = format.bytes(layout.count.entries) / format.page_bytes() as u64;
        let entry = entry
            .filter(|_| sums.map(|it| it.bytes) == weight.map(|_| pages * size_of::<Sum>() as u64));
        let Some((entry, tally)) = entry.zip(find(&layout.files.of(Kind::Tally))) else {
            return Err(Damage::new(&dir.join(name), "it does not agree with its manifest").into());
        };
        tally.open(dir)?;
        let stored = Stored {
            id: OPENED.fetch_add(1, Relaxed),
            entry: entry.clone(),
            file: ScatteredFile::new(entry.open(dir)?, dir.join(name)),
            dir: dir.to_owned(),
            count: layout.count,
            tally: Tally::new(tally.clone(), layout.count.entries),
            times: format.first..format.last.saturating_add(1),
            counted: Mutex::default(),
            sums: sums.map(|it| Loaded::read(dir, Some(it)).map(Arc::new)).transpose()?,
            weight: weight.map(|offset| (format, offset)),
            cuts: OnceLock::new(),
            reads: Default::default(),
            heat: Mutex::default(),
        };
        let ticks = Ticks::new(format.last.saturating_sub(format.first), format.last);
        Ok(Self {
            format,
            memory: None,
            array: format.array(None),
            stored: Arc::new(stored),
            ticks,
        })
    }

    #[inline(always)]
    pub fn memory(&self) -> Option<&Arc<Loaded>> {
        self.memory.as_ref()
    }

    pub fn set_memory(&mut self, memory: Option<Arc<Loaded>>) {
        (self.array, self.memory) = (self.format.array(memory.as_ref()), memory);
    }

    /// If it is in memory, its bytes from the entry at a position on, and how many entries that page has from there.
    #[inline(always)]
    pub fn in_memory(&self, position: u32) -> Option<(&[u8], u32)> {
        let (format, (page, index)) = (&self.format, self.format.place(position));
        let bytes = &self.memory.as_ref()?.padded()[format.offset(page, index)..];
        Some((bytes, format.page_entries - index))
    }

    /// The times that its entries may have.
    pub fn times(&self) -> Range<Time> {
        self.format.first..self.format.last.saturating_add(1)
    }

    /// The size of its entries with some of its times. It is a guess, which may be far too low, unless those times
    /// have just been [counted](Segment::count_within).
    pub fn bytes_within(&self, times: &Range<Time>) -> u64 {
        if *times == self.times() {
            return self.memory.as_ref().map_or(self.stored.memory_bytes(), |it| it.memory_bytes());
        }
        let [before, through] = [times.start, times.end].map(|it| self.stored.estimate_before(it));
        let entries = through.saturating_sub(before);
        self.format.bytes(entries) + self.stored.weight.map_or(0, |_| sums_bytes(entries))
    }

    /// Counts its entries with some of its times, which reads a few pages of its tally.
    pub fn count_within(&self, times: &Range<Time>) -> Result<(), StoreError> {
        let Stored { tally, dir, counted, times: all, .. } = &*self.stored;
        let ends = [times.start, times.end];
        if counted.lock().len() >= COUNTED_TIMES {
            counted.lock().clear();
        }
        for time in ends.into_iter().filter(|&it| all.start < it && it < all.end) {
            let is_counted = counted.lock().contains_key(&time);
            if !is_counted {
                let count = tally.read_before(dir, time)?;
                counted.lock().insert(time, count);
            }
        }
        Ok(())
    }

    /// The segment whose `memory` has just its entries with some of its times.
    pub(super) fn trimmed(&self, times: &Range<Time>, memory: Arc<Loaded>) -> Self {
        let mut trimmed = self.clone();
        (trimmed.format.first, trimmed.format.last) = (times.start, times.end - 1);
        trimmed.set_memory(Some(memory));
        trimmed
    }

    /// The cut of the `node`th of its shelf's `nodes`. The first call makes room for all of them.
    #[inline(always)]
    pub fn cut(&self, node: u32, nodes: u32) -> Option<Cut<'_>> {
        let cuts =
            self.stored.cuts.get_or_init(|| SharedWords::new(nodes as usize).ok()).as_ref()?;
        Some(Cut { word: cuts.get(node as usize)?, ticks: self.ticks })
    }

    /// See [`Shelves::count_since`](super::shelf::Shelves::count_since).
    pub(super) fn count_since(&self, time: Time) -> EntryCount {
        let Stored { count, tally, .. } = &*self.stored;
        match time {
            _ if time <= self.format.first => *count,
            _ if time > self.format.last => EntryCount::default(),
            _ => count.without(tally.before(time)),
        }
    }

    /// Counts its entries from a time on, which reads a few pages at most, and keeps those.
    pub fn prepare_count(&self, time: Time) -> Result<EntryCount, StoreError> {
        let Stored { count, tally, dir, .. } = &*self.stored;
        match self.format.first < time && time <= self.format.last {
            true => Ok(count.without(tally.prepare(dir, time)?)),
            false => Ok(self.count_since(time)),
        }
    }
}

impl Stored {
    /// How many entries are before a time, if they are spread evenly between the times that have been counted.
    fn estimate_before(&self, time: Time) -> u64 {
        let (Range { start, end }, counted) = (self.times.clone(), self.counted.lock());
        let point = |(&time, &count): (&Time, &u64)| (time, count);
        let time = time.clamp(start, end);
        let low = counted.range(..=time).next_back().map_or((start, 0), point);
        let high = counted.range(time..).next().map_or((end, self.count.entries), point);
        let [part, span] = [time, high.0].map(|it| u128::from(it.abs_diff(low.0)));
        low.1 + (u128::from(high.1 - low.1) * part / span.max(1)) as u64
    }

    /// Reads and checks all of it.
    pub fn load(&self) -> Result<Arc<Loaded>, StoreError> {
        Loaded::read(&self.dir, Some(&self.entry))
            .and_then(|it| self.with_sums(it, self.count.entries))
    }

    /// Completes a copy in memory of so many of its `entries`.
    pub(super) fn with_sums(
        &self,
        memory: Loaded,
        entries: u64,
    ) -> Result<Arc<Loaded>, StoreError> {
        let Some((format, offset)) = &self.weight else { return Ok(memory.into()) };
        let summed = memory.with_sums(entries, |it| format.weights(it, *offset));
        summed.map(Arc::new).map_err(StoreError::at(&self.path()))
    }

    /// The memory that it takes once it is loaded.
    pub fn memory_bytes(&self) -> u64 {
        self.entry.bytes + self.weight.map_or(0, |_| sums_bytes(self.count.entries))
    }

    pub fn path(&self) -> PathBuf {
        self.dir.join(&self.entry.name)
    }

    /// Checks a page that has come from the disk.
    pub fn check(&self, page: &[u8], number: u32) -> Result<(), Damage> {
        let damage = || Damage::new(&self.path(), format!("page {number} fails its checksum"));
        is_intact(page, self.entry.salt, number).then_some(()).ok_or_else(damage)
    }

    /// No checksum covers the cuts, and checking them would read the disk. So the scrub has them found anew.
    pub fn forget_cuts(&self) {
        let cuts = self.cuts.get().into_iter().flatten().flat_map(|it| it.iter());
        cuts.filter(|it| it.load(Relaxed) != 0).for_each(|it| it.store(0, Relaxed));
    }

    pub fn count_reads(&self, reader: Reader, entries: usize) {
        self.reads[reader as usize].fetch_add(entries as u64, Relaxed);
    }
}

/// Reads all of a segment's entries, in order.
pub(crate) struct Scan<'a> {
    segment: &'a Segment,
    /// Whether it may use the segment's memory, in place of the disk.
    is_checked: bool,
    position: u32,
    /// The pages that it last read, and the number of the first.
    pages: Vec<u8>,
    first: Option<u32>,
}

impl<'a> Scan<'a> {
    /// It reads the disk.
    pub fn new(segment: &'a Segment) -> Self {
        Self { segment, is_checked: false, position: 0, pages: Vec::new(), first: None }
    }

    /// It reads the segment's memory if there is any, once that has been found intact.
    pub fn checked(segment: &'a Segment) -> Result<Self, Damage> {
        match segment.memory.as_ref().is_none_or(|it| it.is_intact()) {
            true => Ok(Self { is_checked: true, ..Self::new(segment) }),
            false => {
                Err(Damage::new(&segment.stored.path(), "it has changed in this machine's memory"))
            }
        }
    }

    /// The next entry, which must exist.
    pub fn next(&mut self) -> Result<Edge<'_>, Damage> {
        let (format, position) = (&self.segment.format, self.position);
        self.position += 1;
        Ok(format.edge(self.entries_from(position)?.0))
    }

    /// As [`Segment::in_memory`], wherever the segment is.
    #[inline]
    pub fn entries_from(&mut self, position: u32) -> Result<(&[u8], u32), Damage> {
        let segment @ Segment { format, stored, .. } = self.segment;
        if let Some(found) = self.is_checked.then(|| segment.in_memory(position)).flatten() {
            return Ok(found);
        }
        let ((page, index), size) = (format.place(position), format.page_bytes());
        let first = page - page % SCAN_PAGES as u32;
        if self.first != Some(first) {
            let offset = u64::from(first) * size as u64;
            self.pages.resize((SCAN_PAGES * size).min((stored.entry.bytes - offset) as usize), 0);
            match self.is_checked {
                // What is to stay in memory should not be in the kernel's cache too.
                true => {
                    scattered::read(vec![(&stored.file, offset, &mut self.pages[..])], true, 1)?
                }
                false => stored.file.read_at(&mut self.pages, offset)?,
            }
            self.pages.chunks(size).zip(first..).try_for_each(|(it, at)| stored.check(it, at))?;
            self.first = Some(first);
        }
        Ok((&self.pages[format.offset(page - first, index)..], format.page_entries - index))
    }
}
