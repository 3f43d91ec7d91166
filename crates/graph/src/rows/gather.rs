//! Finds many rows at once, and passes them to a reader without copying them.
//!
//! A row costs two cache misses in a chain: its node's entry in the index of row versions (its *head*),
//! and then the row itself. Usually the head leads straight to a row in memory. The rows then go
//! through a pipeline, a small group at a time. While the reader gets one group, the rows of the next
//! are being prefetched, and so are the heads of the group after that. The heads have a short loop of
//! their own, so that their TLB misses overlap. The reader prefetches the rows, so that memory
//! works while the reader does.
//!
//! Rows as of a time need a [search](super::search), and rows that are only on disk are best read together. Those are
//! all found first, and the pipeline then only prefetches them and passes them on. The rows on disk are
//! read a few hundred at a time, as the reader reaches them, so that it needs little memory. On a slow
//! disk a few readers at a time get more, for a [plan](super::plan) that needs fewer reads.
//!
//! A reader holds a [`Lease`], which fixes the epoch that it reads and keeps the rows that it finds
//! from being freed.

use std::ops::Range;

use super::file::{RowFile, Shape, read_cells};
use super::files::file_at;
use super::index::History;
use super::lease::Lease;
use super::past::PastRow;
use super::plan::Plan;
use super::search::BLOCK;
use super::version::{Location, Stamp, Version};
use crate::disk::scattered::{SLOW_GAP_BYTES, is_disk_slow};
use crate::machine::{Frame, LINE_BYTES, LaterRow, prefetch, prefetch_all};
use crate::{Damage, NodeId, ReadError};

/// How many rows go through each stage of the pipeline together.
const GROUP: usize = 16;
/// The most rows that are found at a time, and the most bytes that they may have.
const MAX_ROWS: usize = 4096;
const MAX_BYTES: usize = 4 << 20;
/// The most bytes of rows that are read from disk at a time, unless one row is larger.
const FETCH_BYTES: usize = 256 << 10;

/// The most memory that it takes to gather this many rows, if they all come from disk.
pub(crate) fn gathering_bytes(rows: usize, row_bytes: usize) -> usize {
    /// What is kept about each row that has been found.
    const FOUND_BYTES: usize = 4 + size_of::<(NodeId, Option<&[u8]>)>() + size_of::<Miss>();
    let (rows, cell_bytes) = (rows.min(MAX_ROWS), Shape::new(row_bytes, false).cell_bytes);
    let fetched = (rows * cell_bytes).min(FETCH_BYTES.max(cell_bytes));
    // A direct read fetches whole sectors, and what lies between rows that are close together.
    rows * FOUND_BYTES
        + fetched
        + (rows * (cell_bytes + SLOW_GAP_BYTES as usize)).min(2 * FETCH_BYTES)
}

/// The rows of some slots, in the order in which they were asked for.
#[derive(Default)]
pub(crate) struct Gathered<'a> {
    slots: Vec<u32>,
    /// The rows that have been found so far. One that is missing here is the next one in `fetched`.
    found: Vec<(NodeId, Option<&'a [u8]>)>,
    /// How many have entered the pipeline, and how many have been handed over.
    prefetched: usize,
    next: usize,
    misses: Vec<Miss>,
    /// How many of the misses have been read from disk.
    next_miss: usize,
    /// The misses that `fetched` has room for. Without a plan they are all read at once.
    window: Range<usize>,
    plan: Option<Plan>,
    /// The bytes of those rows, end to end.
    fetched: Vec<u8>,
    next_fetched: usize,
}

/// A row that is not in memory.
struct Miss {
    at: usize,
    slot: u32,
    home: Home,
    location: Location,
}

/// Which files a [`Miss`] is in.
#[derive(Clone, Copy)]
enum Home {
    /// Those of the index, where the version has this stamp.
    Index(Stamp),
    /// Those of a sealed step.
    Step(u32),
}

impl Miss {
    fn unsealed(at: usize, slot: u32, version: Version) -> Self {
        let location = version.location.expect("a row leaves memory only once it is saved");
        Self { at, slot, home: Home::Index(version.stamp), location }
    }

    /// A number that is close to those of the rows that lie near it on disk.
    fn position(&self) -> u64 {
        let files = if let Home::Step(step) = self.home { u64::from(step) + 1 } else { 0 };
        files << Location::BITS | u64::from(self.location)
    }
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
        if let Some(times) = as_of {
            return self.find_as_of(lease, times).inspect_err(|_| self.reset(&[]));
        }
        store.heat.count_reads(slots.iter().map(|&slot| store.index.place(slot)));
        if store.heat.is_crowded() {
            return self.find_rest(lease).inspect_err(|_| self.reset(&[]));
        }
        slots.iter().take(GROUP).for_each(|&slot| store.index.prefetch_head(slot));
        Ok(())
    }

    /// Hands over the next `count` rows, which must be left, each with a later one to prefetch.
    #[inline(always)]
    pub fn for_each(
        &mut self,
        lease: &'a Lease,
        count: usize,
        each: &mut impl FnMut(NodeId, &[u8], LaterRow),
    ) -> Result<(), ReadError> {
        let (end, cell_bytes) = (self.next + count, lease.store.shape.cell_bytes);
        while self.next < end {
            let mut group = self.next..end.min(self.next + GROUP);
            while self.prefetched < self.slots.len().min(group.end + GROUP) {
                self.advance(lease)?;
            }
            if self.first_unread() == Some(group.start) {
                self.fetch(lease)?;
            }
            group.end = self.first_unread().map_or(group.end, |at| at.min(group.end));
            self.next = group.end;
            for at in group {
                let (id, row) = self.found[at];
                let row = row.unwrap_or_else(|| {
                    self.next_fetched += cell_bytes;
                    &self.fetched[self.next_fetched - cell_bytes + 8..self.next_fetched - 8]
                });
                let later = self.found.get(at + GROUP).and_then(|it| it.1).unwrap_or(row);
                let later = LaterRow::new(row, later);
                // A row that is not a whole number of cache lines may straddle one more.
                if !row.len().is_multiple_of(LINE_BYTES) {
                    later.fetch(&row[row.len() - 1]);
                }
                each(id, row, later);
            }
        }
        Ok(())
    }

    /// The index of the first row that is known to be on disk and has not been read.
    #[inline(always)]
    fn first_unread(&self) -> Option<usize> {
        self.misses.get(self.next_miss).map(|miss| miss.at)
    }

    fn reset(&mut self, slots: &[u32]) {
        slots.clone_into(&mut self.slots);
        self.found.clear();
        self.found.reserve(slots.len());
        self.misses.clear();
        (self.prefetched, self.next, self.next_miss, self.window) = (0, 0, 0, 0..0);
    }

    /// Finds the rows of one more group, if that has not been done. Only the first group is prefetched here.
    #[inline(never)]
    fn advance(&mut self, lease: &'a Lease) -> Result<(), ReadError> {
        let group = self.prefetched..self.slots.len().min(self.prefetched + GROUP);
        if self.found.len() < group.end {
            let (index, mut heads) = (&lease.store.index, [std::ptr::null(); GROUP]);
            for (head, &later) in heads.iter_mut().zip(&self.slots[group.end..]) {
                *head = index.head_address(later);
            }
            heads.into_iter().for_each(prefetch);
            for &slot in &self.slots[self.found.len()..group.end] {
                let newest = index.newest_at(slot, lease.epoch);
                let Some((id, frame)) = newest.or_else(|| lease.older_in_memory(slot)) else {
                    break;
                };
                self.found.push((id, Some(lease.row(frame))));
            }
        }
        if self.found.len() < group.end {
            self.find_rest(lease)?;
        }
        self.prefetched = group.end;
        if group.start == 0 {
            let rows = self.found[group].iter().filter_map(|it| it.1);
            rows.for_each(|row| LaterRow::default().fetch_all(row));
        }
        Ok(())
    }

    /// Finds all the rows that have not been found yet, and notes those that are only on disk.
    #[inline(never)]
    fn find_rest(&mut self, lease: &'a Lease) -> Result<(), ReadError> {
        let Self { slots, found, misses, .. } = self;
        let first = found.len();
        let mut put = |slot: u32, version: Version| match version.frame {
            Some(frame) => found.push((lease.store.index.id(slot), Some(lease.row(frame)))),
            None => {
                misses.push(Miss::unsealed(found.len(), slot, version));
                found.push((NodeId(0), None));
            }
        };
        let slots = &slots[first..];
        let time = None::<fn(usize) -> i64>;
        let searched = lease.search(slots, time, |at, version, _| put(slots[at], version));
        searched.map_err(|error| error.after(first)).inspect_err(|_| {
            self.found.truncate(first);
            self.misses.clear();
        })
    }

    /// Finds all the rows as of their times, and notes those that are only on disk.
    #[inline(never)]
    fn find_as_of(&mut self, lease: &'a Lease, times: &[i64]) -> Result<(), ReadError> {
        let (Self { slots, found, misses, .. }, store, sealed) =
            (self, &*lease.store, lease.sealed());
        let (index, is_counted) = (&store.index, store.past.is_short());
        found.resize(slots.len(), (NodeId(0), None));
        let blocks = slots.chunks(BLOCK).zip(times.chunks(BLOCK)).zip(found.chunks_mut(BLOCK));
        for (first, ((slots, times), found)) in (0..).step_by(BLOCK).zip(blocks) {
            prefetch_all(slots, |&slot, fetch| index.prefetch_head_with(slot, fetch));
            let mut rows = lease.divide(slots, times).map_err(|error| error.after(first))?;
            if let count @ 1.. = rows.sealed.iter().count() {
                store.past.count_reads(sealed, count, times[0]);
            }
            let (steps, keys, first_miss) = (&rows.steps, &rows.keys, misses.len());
            let table = |at: usize| &sealed.tables[steps[at] as usize];
            prefetch_all(rows.sealed.iter(), |at, fetch| fetch.add(table(at).home(keys[at])));
            if store.heat.is_counting() {
                store.heat.count_reads(rows.unsealed.iter().map(|at| store.index.place(slots[at])));
            }
            rows.unsealed.retain(|at| {
                let only = index.only_at(slots[at], lease.epoch);
                only.map(|(id, frame)| found[at] = (id, Some(lease.row(frame)))).is_none()
            });
            for at in rows.sealed.iter() {
                let (slot, step) = (slots[at], steps[at]);
                if let Some(frame) = table(at).get(keys[at], is_counted) {
                    found[at] = (index.id(slot), Some(lease.past_row(frame)));
                } else {
                    let location = sealed.steps[step as usize].location_of(keys[at]);
                    misses.push(Miss { at: first + at, slot, home: Home::Step(step), location });
                }
            }
            let put = |at: usize, version: Version, _: (History, u32)| match version.frame {
                Some(frame) => found[at] = (index.id(slots[at]), Some(lease.row(frame))),
                None => misses.push(Miss::unsealed(first + at, slots[at], version)),
            };
            let searched = lease.search_some(slots, Some(times), &rows.unsealed, put);
            searched.map_err(|error| error.after(first))?;
            misses[first_miss..].sort_unstable_by_key(|miss| miss.at);
        }
        Ok(())
    }

    /// Reads from disk the next of the rows that were not in memory.
    #[inline(never)]
    fn fetch(&mut self, lease: &Lease) -> Result<(), Damage> {
        let store = &*lease.store;
        let (files, cell_bytes) = (store.files.current(), store.shape.cell_bytes);
        let is_direct = store.has_evicted_rows() || store.past.is_short();
        if self.next_miss == self.window.end {
            self.move_window(cell_bytes, is_direct && is_disk_slow());
        }
        let file_of = |miss: &Miss| -> &RowFile {
            match miss.home {
                Home::Index(_) => file_at(&files, miss.location),
                Home::Step(step) => {
                    file_at(&lease.sealed().steps[step as usize].files, miss.location)
                }
            }
        };
        let (misses, next) =
            (&self.misses[self.window.clone()], self.next_miss - self.window.start);
        let (is_due, end) = match &mut self.plan {
            Some(plan) => plan.step(next),
            None => (vec![true; misses.len()], misses.len()),
        };
        let cells = misses.iter().zip(self.fetched.chunks_exact_mut(cell_bytes)).zip(is_due);
        let cells = cells.filter(|(_, is_due)| *is_due);
        let cells = cells.map(|((miss, cell), _)| (file_of(miss), miss.location, cell));
        read_cells(cells, is_direct, self.misses.len())?;

        let (mut rows, mut past) = (Vec::new(), Vec::new());
        let cells = self.fetched[next * cell_bytes..].chunks_exact(cell_bytes);
        for (miss, bytes) in misses[next..end].iter().zip(cells) {
            let cell = file_of(miss).check(miss.location, bytes)?;
            self.found[miss.at].0 = cell.id;
            match miss.home {
                Home::Index(stamp) => rows.push((miss.slot, stamp, cell)),
                Home::Step(step) => {
                    let (step, slot) = (&lease.sealed().steps[step as usize], miss.slot);
                    let key = if step.span.is_some() { miss.location } else { slot };
                    past.push(PastRow { end: step.listed.end, slot, key, cell });
                }
            }
        }
        store.offer(rows);
        store.offer_past(&past);
        self.next_miss += end - next;
        Ok(())
    }

    /// Makes room for the next of the rows that were not in memory, in place of the last ones.
    fn move_window(&mut self, cell_bytes: usize, is_disk_slow: bool) {
        let left = &self.misses[self.next_miss..];
        let few = left.len().min((FETCH_BYTES / cell_bytes).max(1));
        if self.plan.take().is_some() {
            self.fetched = Vec::new();
        }
        if is_disk_slow && few < left.len() {
            self.plan = Plan::new(left.iter().map(Miss::position), cell_bytes);
        }
        let count = if self.plan.is_some() { left.len() } else { few };
        self.fetched.clear();
        self.fetched.reserve_exact(count * cell_bytes);
        self.fetched.resize(count * cell_bytes, 0);
        (self.window, self.next_fetched) = (self.next_miss..self.next_miss + count, 0);
    }
}

impl Lease {
    /// How many rows to give to [`Gathered::begin`] at a time.
    pub fn rows_at_a_time(&self) -> usize {
        (MAX_BYTES / self.store.shape.cell_bytes).clamp(1, MAX_ROWS)
    }

    /// Whether a slot has a version at this epoch.
    pub fn has_row(&self, slot: u32) -> bool {
        self.store.index.history(slot).count_at(self.epoch) > 0
    }

    /// A node's id and row, if it has been rewritten since the epoch and the earlier row is in memory.
    #[cold]
    fn older_in_memory(&self, slot: u32) -> Option<(NodeId, Frame)> {
        let history = self.store.index.history(slot);
        let frame = history.get(history.count_at(self.epoch).checked_sub(1)?).frame?;
        Some((self.store.index.id(slot), frame))
    }
}
