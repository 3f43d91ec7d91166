//! Finding many rows at once, and lending them to a reader.
//!
//! It takes two passes. The first finds where each row lies, and reads those that are only on disk. The
//! second hands the rows over, with later ones already on their way from memory. Kept apart, each loop is
//! short enough that the processor has many cache misses in flight.

use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering::Relaxed;

use super::file::read_cells;
use super::index::History;
use super::lease::Lease;
use super::store::RowStore;
use super::version::{Location, Stamp, Step, Version};
use crate::machine::{LINE_BYTES, prefetch};
use crate::{Damage, NodeId, ReadError};

/// How many nodes are prefetched for together. Misses in the TLB are then served side by side.
const GROUP: usize = 8;
/// How many nodes, or rows, lie between a prefetch and its use.
const AHEAD: usize = 16;
/// Only this much of a row is prefetched. The processor sees the pattern and fetches the rest.
const PREFETCH_BYTES: usize = 1024;
/// The most rows that are found at a time, and the most bytes that they may take if all come from disk.
const MAX_ROWS: usize = 4096;
const MAX_BYTES: usize = 4 << 20;

/// Rows that have been found, in the order in which they were asked for.
#[derive(Default)]
pub(crate) struct Gathered<'a> {
    /// A row that is missing here is the next one in `fetched`.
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
    /// How many rows have not been handed over.
    pub fn left(&self) -> usize {
        self.found.len() - self.next
    }

    /// Forgets its rows, and finds those of these slots: the newest, or those as of a time for each.
    pub fn find(
        &mut self,
        lease: &'a Lease,
        slots: &[u32],
        as_of: Option<&[i64]>,
    ) -> Result<(), ReadError> {
        self.reset(slots.len());
        let found = match as_of {
            None => self.find_newest(lease, slots),
            Some(times) => lease.search_as_of(
                slots,
                |at| times[at],
                |at, history, place| self.put(lease, at, slots[at], history.get(place)),
            ),
        };
        if let Err(error) = found.and_then(|()| Ok(self.fetch(lease, slots)?)) {
            self.reset(0);
            return Err(error);
        }
        self.found.iter().take(AHEAD).for_each(|(_, row)| prefetch_row(*row));
        Ok(())
    }

    /// Hands over the next `count` rows, which must be left.
    #[inline(always)]
    pub fn for_each(&mut self, count: usize, each: &mut impl FnMut(NodeId, &[u8])) {
        let cell_bytes = self.fetched.len().checked_div(self.misses.len()).unwrap_or(0);
        for at in self.next..self.next + count {
            let later = self.found.get(at + AHEAD..).unwrap_or_default().iter();
            if at.is_multiple_of(AHEAD) {
                // The first line of each, so that their misses in the TLB are served side by side.
                later
                    .clone()
                    .take(AHEAD)
                    .flat_map(|it| it.1)
                    .for_each(|row| prefetch(row.as_ptr()));
            }
            if at.is_multiple_of(2) {
                later.take(2).for_each(|(_, row)| prefetch_row(*row));
            }
            let (id, row) = self.found[at];
            let row = row.unwrap_or_else(|| {
                self.next_fetched += cell_bytes;
                &self.fetched[self.next_fetched - cell_bytes + 8..self.next_fetched - 8]
            });
            each(id, row);
        }
        self.next += count;
    }

    fn reset(&mut self, count: usize) {
        self.found.clear();
        self.found.resize(count, (NodeId(0), None));
        self.misses.clear();
        (self.next, self.next_fetched) = (0, 0);
    }

    /// Most rows are found in their heads. The others are set aside, and looked up together.
    #[inline(never)]
    fn find_newest(&mut self, lease: &'a Lease, slots: &[u32]) -> Result<(), ReadError> {
        let (index, mut others) = (&lease.store.index, Vec::new());
        slots.iter().take(2 * AHEAD).for_each(|&slot| index.prefetch_head(slot));
        for (at, (&slot, found)) in slots.iter().zip(&mut self.found).enumerate() {
            if at.is_multiple_of(GROUP) {
                let later = slots.get(at + 2 * AHEAD..).unwrap_or_default().iter().take(GROUP);
                later.for_each(|&slot| index.prefetch_head(slot));
            }
            match index.newest_at(slot, lease.epoch) {
                Some((id, frame)) => *found = (id, Some(lease.row(frame))),
                None => others.push(at),
            }
        }
        lease.search(
            others.len(),
            |other| slots[others[other]],
            |other, history| {
                let at = others[other];
                let last =
                    history.count_at(lease.epoch).checked_sub(1).ok_or(ReadError::Unknown(at))?;
                self.put(lease, at, slots[at], history.get(last));
                Ok(())
            },
        )
    }

    #[inline(always)]
    fn put(&mut self, lease: &'a Lease, at: usize, slot: u32, version: Version) {
        match version.frame {
            Some(frame) => self.found[at] = (lease.store.index.id(slot), Some(lease.row(frame))),
            None => {
                let location = version.location.expect("a row leaves memory only once it is saved");
                self.misses.push(Miss { at, slot, stamp: version.stamp, location });
            }
        }
    }

    /// Reads the misses from disk.
    fn fetch(&mut self, lease: &Lease, slots: &[u32]) -> Result<(), Damage> {
        let store = &*lease.store;
        store.count_reads(slots);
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
fn prefetch_row(row: Option<&[u8]>) {
    let Some(row) = row else { return };
    let (start, bytes) = (row.as_ptr(), row.len().min(PREFETCH_BYTES));
    let skew = start.addr() % LINE_BYTES;
    for offset in (0..skew + bytes).step_by(LINE_BYTES) {
        prefetch(start.wrapping_add(offset));
    }
}

impl Lease {
    /// How many rows to give to [`Gathered::find`] at a time.
    pub fn rows_at_a_time(&self) -> usize {
        (MAX_BYTES / self.store.shape.cell_bytes).clamp(1, MAX_ROWS)
    }

    /// Appends, for each slot, the range of times that have the same row as its time in `as_of`.
    pub fn ranges(
        &self,
        slots: &[u32],
        as_of: impl Fn(usize) -> i64,
        ranges: &mut Vec<RangeInclusive<i64>>,
    ) -> Result<(), ReadError> {
        self.search_as_of(slots, as_of, |_, history, place| {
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
    /// its time. A node that was created after that time gets its first version.
    ///
    /// A block of slots goes through three passes, each of which prefetches what the next one reads. Only
    /// the times are searched, since the version found is seldom newer than the epoch.
    #[inline(always)]
    fn search_as_of(
        &self,
        slots: &[u32],
        time: impl Fn(usize) -> i64,
        mut each: impl FnMut(usize, History, u32),
    ) -> Result<(), ReadError> {
        const BLOCK: usize = 64;
        let (index, mut found) = (&self.store.index, Vec::with_capacity(BLOCK));
        for (first, block) in (0..).step_by(BLOCK).zip(slots.chunks(BLOCK)) {
            found.extend(
                block
                    .iter()
                    .map(|&slot| (index.history(slot), 0))
                    .inspect(|it| it.0.prefetch_times()),
            );
            for (at, (history, place)) in (first..).zip(&mut found) {
                if let Some(&later) = slots.get(at + BLOCK) {
                    index.prefetch_head(later);
                    index.prefetch_history(later);
                }
                let shown = self
                    .store
                    .step
                    .map_or(history.len(), |step| history.count_until(step.floor(time(at))));
                *place = shown.saturating_sub(1);
                history.prefetch_version(*place);
            }
            for (at, (history, mut place)) in (first..).zip(found.drain(..)) {
                if history.len() == 0 || history.get(place).stamp.epoch() > self.epoch {
                    place = history
                        .count_at(self.epoch)
                        .checked_sub(1)
                        .ok_or(ReadError::Unknown(at))?;
                }
                each(at, history, place);
            }
        }
        Ok(())
    }

    /// Calls `each` with the history of `count` slots in turn, having prefetched it in two steps.
    #[inline(always)]
    fn search(
        &self,
        count: usize,
        slot: impl Fn(usize) -> u32,
        mut each: impl FnMut(usize, History) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        let index = &self.store.index;
        let group = |first: usize| first.min(count)..(first + GROUP).min(count);
        let far = |at| {
            index.prefetch_head(slot(at));
            index.prefetch_history(slot(at));
        };
        (0..count.min(2 * AHEAD)).for_each(far);
        for first in (0..count).step_by(GROUP) {
            group(first + 2 * AHEAD).for_each(far);
            group(first + AHEAD).for_each(|at| index.history(slot(at)).prefetch());
            group(first).try_for_each(|at| each(at, index.history(slot(at))))?;
        }
        Ok(())
    }
}
