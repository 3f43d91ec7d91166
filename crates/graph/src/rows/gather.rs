//! Finding many rows at once, and lending them to a reader.
//!
//! A row costs two cache misses in a chain: its node's head in the index, and then the row itself. Usually the
//! head leads straight to a row in memory. One loop then does everything, at three distances: it prefetches the
//! head of a node far ahead, follows the head of a nearer one and prefetches that row, and lends the present row.
//!
//! Rows as of a time need a search, and rows that are only on disk are best read together. Those are all found
//! first, and the same loop then only prefetches and lends them.

use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering::Relaxed;

use super::file::read_cells;
use super::index::History;
use super::lease::Lease;
use super::store::RowStore;
use super::version::{Location, Stamp, Step, Version};
use crate::machine::{Frame, LINE_BYTES, prefetch, prefetch_all};
use crate::{Damage, NodeId, ReadError};

/// How many nodes lie between the prefetch of a head and its use.
const HEADS_AHEAD: usize = 32;
/// How many bytes of rows, and at most how many rows, lie between the prefetch of a row and its use.
const BYTES_AHEAD: usize = 4 << 10;
const ROWS_AHEAD: usize = 32;
/// How many nodes go through each step of a search together.
const BLOCK: usize = 128;
/// Only this much of a row is prefetched. The processor sees the pattern and fetches the rest.
const PREFETCH_BYTES: usize = 1024;
/// The most rows that are found at a time, and the most bytes that they may take if all come from disk.
const MAX_ROWS: usize = 4096;
const MAX_BYTES: usize = 4 << 20;

/// The rows of some slots, in the order in which they were asked for.
#[derive(Default)]
pub(crate) struct Gathered<'a> {
    slots: Vec<u32>,
    /// The rows that have been found so far. One that is missing here is the next one in `fetched`.
    found: Vec<(NodeId, Option<&'a [u8]>)>,
    /// How many have been handed over.
    next: usize,
    misses: Vec<Miss>,
    /// The cells of the misses, end to end.
    fetched: Vec<u8>,
    next_fetched: usize,
}

/// A row that is not in memory.
struct Miss {
    at: usize,
    slot: u32,
    stamp: Stamp,
    location: Location,
}

impl<'a> Gathered<'a> {
    /// How many slots it was given.
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// How many rows have not been handed over.
    pub fn left(&self) -> usize {
        self.slots.len() - self.next
    }

    /// Forgets its rows, and begins on those of these slots: the newest, or those as of a time for each.
    pub fn begin(
        &mut self,
        lease: &'a Lease,
        slots: &[u32],
        as_of: Option<&[i64]>,
    ) -> Result<(), ReadError> {
        self.reset(slots);
        let store = &*lease.store;
        store.count_reads(slots);
        slots.iter().take(HEADS_AHEAD).for_each(|&slot| store.index.prefetch_head(slot));
        let is_hard = as_of.is_some() || store.is_crowded.load(Relaxed);
        let found = if is_hard { self.find_rest(lease, as_of) } else { Ok(()) };
        found
            .and_then(|()| (0..lease.rows_ahead()).try_for_each(|at| self.approach(lease, at)))
            .inspect_err(|_| self.reset(&[]))
    }

    /// Hands over the next `count` rows, which must be left.
    #[inline(always)]
    pub fn for_each(
        &mut self,
        lease: &'a Lease,
        count: usize,
        each: &mut impl FnMut(NodeId, &[u8]),
    ) -> Result<(), ReadError> {
        let (ahead, cell_bytes) = (lease.rows_ahead(), lease.store.shape.cell_bytes);
        for at in self.next..self.next + count {
            self.approach(lease, at + ahead)?;
            let (id, row) = self.found[at];
            let row = row.unwrap_or_else(|| {
                self.next_fetched += cell_bytes;
                &self.fetched[self.next_fetched - cell_bytes + 8..self.next_fetched - 8]
            });
            each(id, row);
        }
        self.next += count;
        Ok(())
    }

    fn reset(&mut self, slots: &[u32]) {
        slots.clone_into(&mut self.slots);
        self.found.clear();
        self.found.reserve(slots.len());
        self.misses.clear();
        (self.next, self.next_fetched) = (0, 0);
    }

    /// Finds the row at a place, if that has not been done, and prefetches it.
    #[inline(always)]
    fn approach(&mut self, lease: &'a Lease, at: usize) -> Result<(), ReadError> {
        let (index, Some(&slot)) = (&lease.store.index, self.slots.get(at)) else { return Ok(()) };
        if let Some(&(_, row)) = self.found.get(at) {
            row.inspect(|row| prefetch_row(row));
            return Ok(());
        }
        index.prefetch_head(*self.slots.get(at + HEADS_AHEAD).unwrap_or(&slot));
        let found = index.newest_at(slot, lease.epoch).or_else(|| lease.older_in_memory(slot));
        let Some((id, frame)) = found else { return self.find_rest(lease, None) };
        prefetch_row(lease.row(frame));
        self.found.push((id, Some(lease.row(frame))));
        Ok(())
    }

    /// Finds all the rows that have not been found yet, and reads those that are only on disk.
    #[inline(never)]
    fn find_rest(&mut self, lease: &'a Lease, as_of: Option<&[i64]>) -> Result<(), ReadError> {
        let Self { slots, found, misses, .. } = self;
        let first = found.len();
        let mut put = |slot: u32, version: Version| match version.frame {
            Some(frame) => found.push((lease.store.index.id(slot), Some(lease.row(frame)))),
            None => {
                let location = version.location.expect("a row leaves memory only once it is saved");
                misses.push(Miss { at: found.len(), slot, stamp: version.stamp, location });
                found.push((NodeId(0), None));
            }
        };
        let slots = &slots[first..];
        let time = as_of.map(|times| move |at: usize| times[first + at]);
        let searched = lease.search(slots, time, |at, history, place| {
            put(slots[at], history.get(place));
        });
        let fetched =
            searched.map_err(|error| error.after(first)).and_then(|()| Ok(self.fetch(lease)?));
        fetched.inspect_err(|_| {
            self.found.truncate(first);
            self.misses.clear();
        })
    }

    /// Reads the misses from disk.
    fn fetch(&mut self, lease: &Lease) -> Result<(), Damage> {
        let store = &*lease.store;
        if self.misses.is_empty() {
            return Ok(());
        }
        let (files, cell_bytes) = (store.files.load_full(), store.shape.cell_bytes);
        let file_of = |miss: &Miss| RowStore::file_at(&files, miss.location);
        self.fetched.resize(self.misses.len() * cell_bytes, 0);
        let cells = self.misses.iter().zip(self.fetched.chunks_exact_mut(cell_bytes));
        let cells = cells.map(|(miss, cell)| (file_of(miss), miss.location, cell)).collect();
        read_cells(cells, store.is_crowded.load(Relaxed))?;

        let mut rows = Vec::with_capacity(self.misses.len());
        for (miss, bytes) in self.misses.iter().zip(self.fetched.chunks_exact(cell_bytes)) {
            let cell = file_of(miss).check(miss.location, bytes)?;
            self.found[miss.at].0 = cell.id;
            rows.push((miss.slot, miss.stamp, cell));
        }
        store.offer(rows);
        Ok(())
    }
}

#[inline(always)]
fn prefetch_row(row: &[u8]) {
    let (start, bytes) = (row.as_ptr(), row.len().min(PREFETCH_BYTES));
    for offset in (0..start.addr() % LINE_BYTES + bytes).step_by(LINE_BYTES) {
        prefetch(start.wrapping_add(offset));
    }
}

impl Lease {
    /// How many rows to give to [`Gathered::begin`] at a time.
    pub fn rows_at_a_time(&self) -> usize {
        (MAX_BYTES / self.store.shape.cell_bytes).clamp(1, MAX_ROWS)
    }

    fn rows_ahead(&self) -> usize {
        (BYTES_AHEAD / self.store.shape.cell_bytes.min(PREFETCH_BYTES)).min(ROWS_AHEAD)
    }

    /// A node's id and row, if it has been rewritten since the epoch and the earlier row is in memory.
    #[cold]
    fn older_in_memory(&self, slot: u32) -> Option<(NodeId, Frame)> {
        let history = self.store.index.history(slot);
        let frame = history.get(history.count_at(self.epoch).checked_sub(1)?).frame?;
        Some((self.store.index.id(slot), frame))
    }

    /// Appends, for each slot, the range of times that have the same row as its time in `as_of`.
    pub fn ranges(
        &self,
        slots: &[u32],
        as_of: impl Fn(usize) -> i64,
        ranges: &mut Vec<RangeInclusive<i64>>,
    ) -> Result<(), ReadError> {
        self.search(slots, Some(as_of), |_, history, place| {
            let next = (place + 1 < history.len()).then(|| history.get(place + 1));
            let next = next.filter(|next| next.stamp.epoch() <= self.epoch);
            let range = self.store.step.map(|step| step.range(&history.get(place), next.as_ref()));
            ranges.push(range.unwrap_or(i64::MIN..=i64::MAX));
        })
    }

    /// Hands over the versions of a node that reads as of `horizon` or later can return, with their times.
    /// Only the rows of those whose places among them are `wanted` are read.
    pub fn versions(
        &self,
        slot: u32,
        horizon: i64,
        wanted: Range<usize>,
        mut each: impl FnMut(i64, &[u8]),
    ) -> Result<(), Damage> {
        let (store, history) = (&*self.store, self.store.index.history(slot));
        let (count, mut bytes) = (history.count_at(self.epoch), vec![0; store.shape.cell_bytes]);
        let is_shown = |&at: &u32| {
            let shows = |step: Step| step.shows(&history.get(at), &history.get(at + 1), horizon);
            at + 1 == count || store.step.is_some_and(shows)
        };
        for at in (0..count).filter(is_shown).take(wanted.end).skip(wanted.start) {
            let version = history.get(at);
            let cell = match (self.checked(slot, version)?, version.location) {
                (Some(cell), _) => cell,
                (None, location) => {
                    let location = location.expect("a row leaves memory only once it is saved");
                    let files = store.files.load_full();
                    let file = RowStore::file_at(&files, location);
                    file.read(location, &mut bytes)?;
                    file.check(location, &bytes)?
                }
            };
            each(version.time, cell.row);
        }
        Ok(())
    }

    /// Calls `each` with every slot's history in turn, and the place in it of the version that answers for
    /// its time, or else of the newest. A node that was created after that time gets its first version.
    ///
    /// Only the times are searched at first, since the version found is seldom newer than the epoch.
    #[inline(always)]
    fn search(
        &self,
        slots: &[u32],
        time: Option<impl Fn(usize) -> i64>,
        mut each: impl FnMut(usize, History, u32),
    ) -> Result<(), ReadError> {
        let (index, mut found) = (&self.store.index, Vec::with_capacity(BLOCK));
        let as_of = self.store.step.zip(time);
        for (first, block) in (0..).step_by(BLOCK).zip(slots.chunks(BLOCK)) {
            prefetch_all(block, |&slot, fetch| index.prefetch_node(slot, fetch));
            found.extend(block.iter().map(|&slot| index.history(slot)).map(|it| (it, it.len())));
            if let Some((step, time)) = &as_of {
                prefetch_all(&found, |(history, _), fetch| history.prefetch_times(fetch));
                for (at, (history, shown)) in (first..).zip(&mut found) {
                    *shown = history.count_until(step.floor(time(at)));
                }
            }
            prefetch_all(&found, |(it, shown), fetch| {
                it.prefetch_version(shown.max(&1) - 1, fetch)
            });
            for (at, (history, shown)) in (first..).zip(found.drain(..)) {
                let mut place = shown.saturating_sub(1);
                if history.len() == 0 || history.get(place).stamp.epoch() > self.epoch {
                    let count = history.count_at(self.epoch);
                    place = count.checked_sub(1).ok_or(ReadError::Unknown(at))?;
                }
                each(at, history, place);
            }
        }
        Ok(())
    }
}
