//! Finds many rows at once, and passes them to a reader without copying them.
//!
//! A row costs two cache misses in a chain: its node's entry in the index of row versions (its *head*),
//! and then the row itself. Usually the head leads straight to a row in memory. The rows then go
//! through a pipeline, a small group at a time. While the reader gets one group, the rows of the next
//! are being prefetched, and so are the heads of the group after that. Each kind of prefetch has a
//! short loop of its own, so that its TLB misses overlap.
//!
//! Rows as of a time need a search, and rows that are only on disk are best read together. Those are
//! all found first, and the pipeline then only prefetches them and passes them on. The rows on disk are
//! read a few hundred at a time, as the reader reaches them, so that it needs little memory. On a slow
//! disk a few readers at a time get more, for a [plan](super::plan) that needs fewer reads.
//!
//! A reader holds a [`Lease`], which fixes the epoch that it reads and keeps the rows that it finds
//! from being freed.

use std::ops::{Range, RangeInclusive};

use super::file::{SLOW_GAP_BYTES, Shape, is_disk_slow, read_cells};
use super::files::file_at;
use super::index::History;
use super::lease::Lease;
use super::plan::Plan;
use super::version::{Location, Stamp, Step, Version};
use crate::machine::{Frame, LINE_BYTES, Subset, prefetch, prefetch_all};
use crate::{Damage, NodeId, ReadError};

/// How many rows go through each stage of the pipeline together.
const GROUP: usize = 16;
/// How many nodes go through each step of a search together.
const BLOCK: usize = 256;
/// Only this much of a row is prefetched. The processor sees the pattern and fetches the rest.
const PREFETCH_BYTES: usize = 1024;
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
    /// How many have been prefetched, and how many have been handed over.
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
        store.heat.count_reads(slots);
        if as_of.is_some() || store.heat.is_crowded() {
            return self.find_rest(lease, as_of).inspect_err(|_| self.reset(&[]));
        }
        slots.iter().take(GROUP).for_each(|&slot| store.index.prefetch_head(slot));
        Ok(())
    }

    /// Hands over the next `count` rows, which must be left.
    #[inline(always)]
    pub fn for_each(
        &mut self,
        lease: &'a Lease,
        count: usize,
        each: &mut impl FnMut(NodeId, &[u8]),
    ) -> Result<(), ReadError> {
        let (end, cell_bytes) = (self.next + count, lease.store.shape.cell_bytes);
        while self.next < end {
            let mut group = self.next..end.min(self.next + GROUP);
            while self.prefetched < self.slots.len().min(group.end + 1) {
                self.advance(lease)?;
            }
            if self.first_unread() == Some(group.start) {
                self.fetch(lease)?;
            }
            group.end = self.first_unread().map_or(group.end, |at| at.min(group.end));
            self.next = group.end;
            for &(id, row) in &self.found[group] {
                let row = row.unwrap_or_else(|| {
                    self.next_fetched += cell_bytes;
                    &self.fetched[self.next_fetched - cell_bytes + 8..self.next_fetched - 8]
                });
                each(id, row);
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

    /// Finds the rows of one more group, if that has not been done, and prefetches them.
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
            self.find_rest(lease, None)?;
        }
        self.prefetched = group.end;
        prefetch_rows(&self.found[group], lease.store.arena.frames.row_bytes);
        Ok(())
    }

    /// Finds all the rows that have not been found yet, and notes those that are only on disk.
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
        let searched = lease.search(slots, time, |at, version, _| put(slots[at], version));
        searched.map_err(|error| error.after(first)).inspect_err(|_| {
            self.found.truncate(first);
            self.misses.clear();
        })
    }

    /// Reads from disk the next of the rows that were not in memory.
    #[inline(never)]
    fn fetch(&mut self, lease: &Lease) -> Result<(), Damage> {
        let store = &*lease.store;
        let (files, cell_bytes) = (store.files.current(), store.shape.cell_bytes);
        let is_direct = store.has_evicted_rows();
        if self.next_miss == self.window.end {
            self.move_window(cell_bytes, is_direct && is_disk_slow());
        }
        let file_of = |miss: &Miss| file_at(&files, miss.location);
        let (misses, next) =
            (&self.misses[self.window.clone()], self.next_miss - self.window.start);
        let (is_due, end) = match &mut self.plan {
            Some(plan) => plan.step(next),
            None => (vec![true; misses.len()], misses.len()),
        };
        let cells = misses.iter().zip(self.fetched.chunks_exact_mut(cell_bytes)).zip(is_due);
        let cells = cells.filter(|(_, is_due)| *is_due);
        let cells = cells.map(|((miss, cell), _)| (file_of(miss), miss.location, cell)).collect();
        read_cells(cells, is_direct, self.misses.len())?;

        let mut rows = Vec::with_capacity(end - next);
        let cells = self.fetched[next * cell_bytes..].chunks_exact(cell_bytes);
        for (miss, bytes) in misses[next..end].iter().zip(cells) {
            let cell = file_of(miss).check(miss.location, bytes)?;
            self.found[miss.at].0 = cell.id;
            rows.push((miss.slot, miss.stamp, cell));
        }
        store.offer(rows);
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
            self.plan = Plan::new(left.iter().map(|miss| miss.location), cell_bytes);
        }
        let count = if self.plan.is_some() { left.len() } else { few };
        self.fetched.clear();
        self.fetched.reserve_exact(count * cell_bytes);
        self.fetched.resize(count * cell_bytes, 0);
        (self.window, self.next_fetched) = (self.next_miss..self.next_miss + count, 0);
    }
}

#[inline(always)]
fn prefetch_rows(rows: &[(NodeId, Option<&[u8]>)], row_bytes: usize) {
    // A row that is not a whole number of cache lines may straddle one more.
    let lines = row_bytes.min(PREFETCH_BYTES).div_ceil(LINE_BYTES)
        + usize::from(!row_bytes.is_multiple_of(LINE_BYTES));
    for (_, row) in rows {
        let start = row.map_or(std::ptr::null(), <[u8]>::as_ptr);
        let fetch = |line: usize| prefetch(start.wrapping_add(line * LINE_BYTES));
        for four in 0..lines / 4 {
            (0..4).for_each(|line| fetch(4 * four + line));
        }
        (lines / 4 * 4..lines).for_each(fetch);
    }
}

impl Lease {
    /// How many rows to give to [`Gathered::begin`] at a time.
    pub fn rows_at_a_time(&self) -> usize {
        (MAX_BYTES / self.store.shape.cell_bytes).clamp(1, MAX_ROWS)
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
        self.search(slots, Some(as_of), |_, version, (history, place)| {
            let next = (place + 1 < history.len()).then(|| history.get(place + 1));
            let next = next.filter(|next| next.stamp.epoch() <= self.epoch);
            let range = self.store.step.map(|step| step.range(&version, next.as_ref()));
            ranges.push(range.unwrap_or(i64::MIN..=i64::MAX));
        })
    }

    /// Calls `each` with the time and the row of each version of a node that a read as of `horizon` or
    /// later can return. Of those versions, oldest first, only the ones with an index in `wanted` are
    /// read and passed on.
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
                    let files = store.files.current();
                    let file = file_at(&files, location);
                    file.read(location, &mut bytes)?;
                    file.check(location, &bytes)?
                }
            };
            each(version.time, cell.row);
        }
        Ok(())
    }

    /// Finds the version of each slot's row that a read as of its time gets, or the newest if there are
    /// no times. It calls `each` with the slot's index in `slots`, the version, and the history
    /// with the version's index in it. A node that was created after its time gets its first version.
    ///
    /// The search looks only at times. The version that it finds is seldom newer than the reader's
    /// epoch, and is corrected afterwards if it is.
    #[inline(always)]
    fn search(
        &self,
        slots: &[u32],
        time: Option<impl Fn(usize) -> i64>,
        mut each: impl FnMut(usize, Version, (History, u32)),
    ) -> Result<(), ReadError> {
        let (index, mut found) = (&self.store.index, Vec::with_capacity(BLOCK));
        let (as_of, mut searches) = (self.store.step.zip(time), Vec::new());
        for (first, block) in (0..).step_by(BLOCK).zip(slots.chunks(BLOCK)) {
            prefetch_all(block, |&slot, fetch| index.prefetch_node(slot, fetch));
            let histories = block.iter().map(|&slot| index.history(slot));
            found.extend(histories.map(|it| (it, (it.len().saturating_sub(1), 0))));
            if let Some((step, time)) = &as_of {
                let sought =
                    (first..).zip(&found).map(|(at, it)| it.0.search(step.floor(time(at))));
                searches.extend(sought);
                let (mut wide, pages) = (Subset::<BLOCK>::default(), &index.pages);
                searches.iter().enumerate().for_each(|(at, it)| wide.add_if(it.is_wide(), at));
                while !wide.is_empty() {
                    prefetch_all(wide.iter(), |at, fetch| searches[at].prefetch_step(pages, fetch));
                    wide.retain(|at| {
                        searches[at].step(pages);
                        searches[at].is_wide()
                    });
                }
                prefetch_all(&searches, |search, fetch| search.prefetch_rest(pages, fetch));
                let finished = searches.drain(..).map(|search| search.finish(pages));
                found.iter_mut().zip(finished).for_each(|(it, place)| it.1 = place);
            } else {
                found.iter_mut().for_each(|(it, (place, record))| *record = it.record(*place));
            }
            prefetch_all(&found, |(it, (_, record)), fetch| it.prefetch(*record, fetch));
            for (at, (history, (place, record))) in (first..).zip(found.drain(..)) {
                let version = history.read(record);
                if history.len() > 0 && version.stamp.epoch() <= self.epoch {
                    each(at, version, (history, place));
                } else {
                    let count = history.count_at(self.epoch);
                    let place = count.checked_sub(1).ok_or(ReadError::Unknown(at))?;
                    each(at, history.get(place), (history, place));
                }
            }
        }
        Ok(())
    }
}
