//! Finds many rows at once, and passes them to a reader without copying them.
//!
//! A row costs at least two cache misses in a chain: its node's entry in the index of row versions (its *head*), and then
//! the row itself. So a few thousand rows are found first, in short loops whose misses overlap. Usually the head leads
//! straight to a row in memory, but as of a time that may take a [search](super::search). The reader then gets the rows in
//! turn. With each line that it reads, it prefetches that line of a later row.
//!
//! The rows on disk are read a few hundred at a time, as the reader reaches them, so that it needs little memory. On a slow
//! disk a few readers at a time get more, for a [plan](super::plan) that needs fewer reads.
//!
//! A reader holds a [`Lease`], which fixes the epoch that it reads and keeps the rows that it finds
//! from being freed.

use std::ops::Range;

use super::file::{RowFile, Shape, read_cells};
use super::files::file_at;
use super::index::Heads;
use super::lease::Lease;
use super::past::PastRow;
use super::plan::Plan;
use super::sealed::Near;
use super::search::{BLOCK, Division};
use super::version::{Location, Stamp, Version};
use crate::disk::scattered::{SLOW_GAP_BYTES, is_disk_slow};
use crate::machine::{LINE_BYTES, LaterRow, Subset, prefetch, prefetch_all};
use crate::{Damage, NodeId, ReadError, Time};

/// The reader prefetches a row this many rows before it gets that, unless those have more than the second number of bytes.
const AHEAD: (usize, usize) = (32, 32 << 10);
/// The most rows that are found at a time, and the most bytes that they may have.
const MAX_ROWS: usize = 4096;
const MAX_BYTES: usize = 4 << 20;
/// The most bytes of rows that are read from disk at a time, unless one row is larger.
const FETCH_BYTES: usize = 256 << 10;

/// The most memory that it takes to gather this many rows, if they all come from disk.
pub(crate) fn gathering_bytes(rows: usize, row_bytes: usize) -> usize {
    /// What is kept about each row that has been found.
    const FOUND_BYTES: usize = 4 + size_of::<Found>() + size_of::<Miss>();
    let (rows, cell_bytes) = (rows.min(MAX_ROWS), Shape::new(row_bytes, false).cell_bytes);
    let fetched = (rows * cell_bytes).min(FETCH_BYTES.max(cell_bytes));
    // A direct read fetches whole sectors, and what lies between rows that are close together.
    rows * FOUND_BYTES
        + fetched
        + (rows * (cell_bytes + SLOW_GAP_BYTES as usize)).min(2 * FETCH_BYTES)
}

/// A row that is not in the store, with its place among the rows and the id of its node.
pub(crate) type Unstored<'a> = (usize, NodeId, &'a [u8]);

/// A node's id and its row, if that is in memory.
type Found<'a> = (NodeId, Option<&'a [u8]>);

/// The rows of some slots, in the order in which they were asked for.
#[derive(Default)]
pub(crate) struct Gathered<'a> {
    lease: Option<&'a Lease>,
    /// A row that is missing here is the next one in `fetched`.
    found: Vec<Found<'a>>,
    /// How many rows have been handed over.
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
    /// How many rows have not been handed over.
    pub fn left(&self) -> usize {
        self.found.len() - self.next
    }

    /// Forgets its rows.
    pub fn clear(&mut self) {
        self.found.clear();
        self.misses.clear();
        (self.next, self.next_miss, self.window) = (0, 0, 0..0);
    }

    /// Finds the rows of these slots, once it has been cleared: the newest, or those as of a time for each.
    pub fn find(
        &mut self,
        lease: &'a Lease,
        slots: &[u32],
        as_of: Option<&[Time]>,
    ) -> Result<(), ReadError> {
        self.lease = Some(lease);
        self.found.reserve(slots.len());
        let (heads, division) = &mut Default::default();
        for (first, slots) in (0..).step_by(BLOCK).zip(slots.chunks(BLOCK)) {
            let first_miss = self.misses.len();
            let outcome = match as_of {
                Some(times) => {
                    self.find_as_of(lease, slots, &times[first..][..slots.len()], (heads, division))
                }
                None => self.find_newest(lease, slots, heads),
            };
            outcome.map_err(|error| error.after(first)).inspect_err(|_| self.clear())?;
            self.misses[first_miss..].sort_unstable_by_key(|miss| miss.at);
        }
        Ok(())
    }

    /// Puts rows that are not in the store between those that were found. They must be in order of place.
    pub fn insert(&mut self, rows: &[Unstored<'a>]) {
        let mut end = self.found.len();
        self.found.resize(end + rows.len(), (NodeId(0), None));
        for (before, &(at, id, row)) in rows.iter().enumerate().rev() {
            self.found.copy_within(at - before..end, at + 1);
            (self.found[at], end) = ((id, Some(row)), at - before);
        }
        let mut before = 0;
        for miss in &mut self.misses {
            while rows.get(before).is_some_and(|it| it.0 <= miss.at + before) {
                before += 1;
            }
            miss.at += before;
        }
    }

    /// Hands over the next `count` rows, which must be left, each with a later one to prefetch.
    #[inline(always)]
    pub fn for_each(
        &mut self,
        count: usize,
        each: &mut impl FnMut(NodeId, &[u8], LaterRow),
    ) -> Result<(), Damage> {
        let sizes =
            self.lease.map(|it| (it.store.arena.frames.row_bytes, it.store.shape.cell_bytes));
        let (end, (row_bytes, cell_bytes)) = (self.next + count, sizes.unwrap_or((0, 1)));
        let ahead = (AHEAD.1 / cell_bytes).clamp(1, AHEAD.0);
        if self.next == 0 {
            self.prefetch_first(ahead);
        }
        while self.next < end {
            if self.found[self.next].1.is_none() {
                if self.first_unread() == Some(self.next) {
                    self.fetch(self.lease.expect("only a lease finds rows on disk"))?;
                }
                let row = &self.fetched[self.next_fetched + 8..][..row_bytes];
                each(self.found[self.next].0, row, LaterRow::default());
                (self.next, self.next_fetched) = (self.next + 1, self.next_fetched + cell_bytes);
                continue;
            }
            let rows = &self.found[self.next..end];
            let later =
                self.found.get(self.next + ahead..).filter(|it| !it.is_empty()).unwrap_or(rows);
            self.next += pass_on(rows, later, each);
        }
        Ok(())
    }

    /// Prefetches the beginnings of the first few rows, which the reader cannot.
    #[inline(never)]
    fn prefetch_first(&self, count: usize) {
        let rows = self.found.iter().take(count).filter_map(|it| it.1);
        prefetch_all(rows, |row, fetch| fetch.add_lines::<5>(row));
    }

    /// The index of the first row that is known to be on disk and has not been read.
    #[inline(always)]
    fn first_unread(&self) -> Option<usize> {
        self.misses.get(self.next_miss).map(|miss| miss.at)
    }

    /// Finds the newest rows of one more block, and notes those that are only on disk.
    #[inline(never)]
    fn find_newest(
        &mut self,
        lease: &'a Lease,
        slots: &[u32],
        heads: &mut Heads<'a, BLOCK>,
    ) -> Result<(), ReadError> {
        let (store, first) = (&*lease.store, self.found.len());
        store.heat.count_reads(slots.iter().map(|&slot| store.index.place(slot)));
        store.index.read_heads(slots, (lease.epoch, false), heads);
        let Heads { heads, frames } = heads;
        let frames = &frames[..slots.len()];
        self.found
            .extend(heads.iter().zip(frames).map(|(it, &frame)| (it.id(), lease.row_if(frame))));
        self.search(lease, (first, slots), None, &Subset::select(frames, Option::is_none))
    }

    /// The same as of a time for each.
    #[inline(never)]
    fn find_as_of(
        &mut self,
        lease: &'a Lease,
        slots: &[u32],
        times: &[Time],
        (heads, division): (&mut Heads<'a, BLOCK>, &mut Division),
    ) -> Result<(), ReadError> {
        let (Self { found, misses, .. }, store, sealed) =
            (&mut *self, &*lease.store, lease.sealed());
        let (first, is_counted) = (found.len(), store.past.is_short());
        lease.divide(slots, times, division)?;
        let Division { steps, keys } = &*division;
        let (steps, count) = (&steps[..slots.len()], sealed.len() as u32);
        let in_steps = Subset::<BLOCK>::select(steps, |&step| step < count);
        if !in_steps.is_empty() {
            store.past.count_reads(sealed, in_steps.members().len(), times[0]);
        }
        if store.heat.is_counting() {
            let unsealed = Subset::<BLOCK>::select(steps, |&step| step >= count);
            store.heat.count_reads(unsealed.iter().map(|at| store.index.place(slots[at])));
        }
        store.index.read_heads(slots, (lease.epoch, true), heads);
        let Heads { heads, frames } = heads;

        let (tables, mut homes) = (&sealed.tables[..], [Near::none(); BLOCK]);
        prefetch_all(homes.iter_mut().zip(in_steps.iter()), |(home, at), fetch| {
            *home = tables[steps[at] as usize].near(keys[at]);
            home.prefetch(fetch);
        });
        for (home, at) in homes.iter().zip(in_steps.iter()) {
            frames[at] = home.get(keys[at], is_counted);
        }
        // An id is read only after its row has been found, since it is set when a row comes into memory.
        let row = lease.either_row();
        let all = heads.iter().zip(&*frames).zip(steps);
        found.extend(all.map(|((head, &frame), &step)| (head.id(), row(step < count, frame))));

        let found = &mut found[first..];
        let others = Subset::<BLOCK>::select(found, |(id, row)| (id.0 == 0) | row.is_none());
        let [in_steps, unsealed] = others.split(|at| steps[at] < count);
        for at in in_steps.iter() {
            let (slot, step) = (slots[at], steps[at]);
            let frame = tables[step as usize].get(keys[at], is_counted);
            found[at] = (store.index.id(slot), frame.map(|it| lease.past_row(it)));
            if frame.is_none() {
                let location = sealed.steps[step as usize].location_of(keys[at]);
                misses.push(Miss { at: first + at, slot, home: Home::Step(step), location });
            }
        }
        unsealed.iter().for_each(|at| found[at].1 = None);
        self.search(lease, (first, slots), Some(times), &unsealed)
    }

    /// Looks in their histories for `some` rows of the block that begins at `first`.
    #[inline(never)]
    fn search(
        &mut self,
        lease: &'a Lease,
        (first, slots): (usize, &[u32]),
        times: Option<&[Time]>,
        some: &Subset<BLOCK>,
    ) -> Result<(), ReadError> {
        if some.is_empty() {
            return Ok(());
        }
        let (found, index) = (&mut self.found[first..], &lease.store.index);
        lease.search_some(slots, times, some, |at, version, _| match version.frame {
            Some(frame) => found[at] = (index.id(slots[at]), Some(lease.row(frame))),
            None => self.misses.push(Miss::unsealed(first + at, slots[at], version)),
        })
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

/// Hands over some `rows`, each with one of the `later` ones to prefetch, up to the first that is not in memory. Returns how
/// many those were.
///
/// A prefetch that misses the TLB holds up the instructions behind it. So the fewer a row takes, the more misses overlap.
#[inline(always)]
fn pass_on(
    rows: &[Found],
    later: &[Found],
    each: &mut impl FnMut(NodeId, &[u8], LaterRow),
) -> usize {
    for (at, (&(id, row), later)) in rows.iter().zip(later).enumerate() {
        let Some(row) = row else { return at };
        let later = later.1.unwrap_or(row);
        if !row.len().is_multiple_of(LINE_BYTES) {
            // It may reach into one more cache line than the present row.
            prefetch(later.as_ptr_range().end.wrapping_sub(1));
        }
        each(id, row, LaterRow::new(row, later));
    }
    rows.len().min(later.len())
}

impl Lease {
    /// How many rows to give to [`Gathered::find`] at a time.
    pub fn rows_at_a_time(&self) -> usize {
        (MAX_BYTES / self.store.shape.cell_bytes).clamp(1, MAX_ROWS)
    }

    /// Whether a slot has a version at this epoch.
    pub fn has_row(&self, slot: u32) -> bool {
        self.store.index.history(slot).count_at(self.epoch) > 0
    }
}
