//! Decides which [sealed](super::sealed) rows stay in memory when not all fit, and loads the next slices ahead.
//!
//! A row that a read fetches stays while there are free frames. Eviction goes round the rows, cooling each and removing
//! the cold. It spares those of the [focus](super::sealed::Focus) for as long as all of that fits. Rows that the
//! cursors have left behind go at once, so that the focus keeps to the lowest frames, which a passing fall in the limit
//! does not take.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::arena::SLACK;
use super::file::{RowFile, read_cells};
use super::lease::Lease;
use super::past::{PastRow, TURNS};
use super::sealed::{Extent, Focus, Followed, FrameTable, Needs, Sealed};
use super::store::RowStore;
use crate::Damage;
use crate::machine::{Frame, HUGE_PAGE_BYTES};
use crate::outlooks::{Announced, FADING};

/// The rows of this many slots are loaded ahead at a time.
const AHEAD_SLOTS: u32 = 4096;
/// But no more of their rows than take this much memory, since one node may have millions.
const AHEAD_BYTES: usize = 8 << 20;
/// Every row is cooled once in this many ticks, which is two minutes. So one that nobody reads stops being followed.
const COOLING_TICKS: usize = 240;
/// One tick looks at no more than this many [`TURNS`] of rows for those that the cursors have left behind.
const SWEPT: usize = 2048;
/// The focus is gone through again once reads have added one in this many of its rows.
const NEW_SHARE: u64 = 32;
/// The focus asks for one in this many more frames than it has rows.
const SPARE_SHARE: u64 = 12;
/// In one tick the focus asks for no more than twice its rows, and this many.
const LEAST_GROWTH: u64 = 4096;

impl RowStore {
    /// Takes up what the loaders now announce, and works out how much memory that needs. Call it twice a second.
    pub(super) fn follow(&self, announced: &[Announced]) {
        let focus = if self.past.is_short() { Focus::of(announced) } else { Focus::default() };
        let sealed = self.sealed();
        let extent = if focus.is_empty() { Extent::default() } else { focus.extent(&sealed) };
        let (reads, missed) = (self.past.fade(), self.past.missed.swap(0, Relaxed));
        // A sample of the reads shows how many are as of other times.
        let samples = sealed.steps.iter().map(|step| u64::from(step.reads.swap(0, Relaxed)));
        let (all, others) = samples.enumerate().fold((0, 0), |(all, others), (step, count)| {
            (all + count, others + if focus.reaches(&sealed, step) { 0 } else { count })
        });

        let mut work = self.past.work.lock();
        work.missed += missed;
        work.others = FADING * work.others + reads as f64 * others as f64 / all.max(1) as f64;
        if focus != work.focus {
            work.unswept = turns(&sealed);
        }
        if focus != work.focus || NEW_SHARE * work.missed > extent.now {
            (work.ahead.1, work.missed) = (if focus.is_empty() { 0 } else { sealed.slots() }, 0);
        }
        if !focus.is_empty() {
            work.cooling = (work.cooling + 1) % COOLING_TICKS;
            for table in &sealed.tables {
                let [first, end] =
                    [0, 1].map(|it| (work.cooling + it) * table.turns() / COOLING_TICKS);
                table.rows(first..end).for_each(|(key, _)| _ = table.cool(key));
            }
        }
        // What the focus needs falls slowly, since the rows in frames above a lower limit must move. If reads
        // fetch rows that find no frame, it asks for room to grow, or has other rows make way.
        let held = |last: u64, rows: u64| (rows + rows / SPARE_SHARE).max(last - last.div_ceil(16));
        let turned_away = self.past.turned_away.swap(0, Relaxed).min(extent.now + LEAST_GROWTH);
        let turned_away = if focus.is_empty() { 0 } else { turned_away };
        let is_full = 4 * (extent.now + extent.ahead) >= 3 * u64::from(self.past.arena.capacity());
        let (last, growth) = (self.past.needs(), if is_full { turned_away } else { 0 });
        let extent = Extent { missing: extent.missing + turned_away - growth, ..extent };
        let now = held(last.now, extent.now + growth);
        let ahead = held(last.now + last.ahead, extent.now + growth + extent.ahead) - now;
        self.past.set_needs(Needs { now, ahead, others: work.others as u64 });
        (work.focus, work.extent, work.is_waiting) = (focus, extent, false);
    }

    /// Evicts sealed rows until they are within their limit, and leave room for what is to be loaded ahead.
    pub(super) fn evict_past(self: &Arc<Self>) {
        let (arena, is_short) = (&self.past.arena, self.past.is_short());
        let (capacity, mut work) = (arena.capacity(), self.past.work.lock());
        for (step, table) in self.sealed().tables.iter().enumerate() {
            if is_short && table.is_sparse() {
                self.resize(&mut work, step, 2 * table.count());
            }
        }
        arena.give_back_checksums();
        let (focus, extent) = (work.focus.clone(), work.extent);
        // With other readers about, a row outside the focus may be theirs.
        let is_alone = !focus.is_empty() && work.others as u64 <= extent.now / u64::from(SLACK);
        let swept = if is_alone { work.unswept.min(SWEPT) } else { 0 };
        work.unswept -= swept;
        drop(work);

        self.evict_past_rows(u64::MAX, swept, |sealed, step, key, _| !focus.has(sealed, step, key));
        // Memory can be returned to the kernel only from the end.
        if arena.is_over() {
            self.evict_past_rows(u64::MAX, usize::MAX, |sealed, step, key, frame| {
                frame.number() > capacity
                    && !(focus.has(sealed, step, key)
                        && self.move_down(&sealed.tables[step], key, frame))
            });
        }
        if !is_short {
            return;
        }
        let most = u64::from(capacity - capacity / SLACK);
        let resident: u64 = self.sealed().tables.iter().map(|it| u64::from(it.count())).sum();
        let fits = extent.now + extent.ahead <= most;
        let excess = (resident + if fits { extent.missing } else { 0 }).saturating_sub(most);
        self.evict_past_rows(excess, usize::MAX, |sealed, step, key, _| {
            let table = &sealed.tables[step];
            match table.heat(key) {
                Some(1..) if fits && focus.has(sealed, step, key) => false,
                _ => table.cool(key),
            }
        });
    }

    /// Moves a row to a frame within the limit, if one is free. The caller must hold the lock of the tables.
    fn move_down(self: &Arc<Self>, table: &FrameTable, key: u32, old: Frame) -> bool {
        let arena = &self.past.arena;
        let Some(vacant) = arena.frames.take(1, arena.capacity()).pop() else { return false };
        let new = vacant.fill(Lease::for_upkeep(self).past_row(old));
        arena.copy_checksum(old, new);
        table.replace(key, new);
        self.discard([old]);
        true
    }

    /// Evicts about `count` rows whose step, key and frame pass `test`. It goes on from where it last stopped, for at
    /// most so many [`TURNS`] and one round.
    fn evict_past_rows(
        &self,
        mut count: u64,
        most: usize,
        test: impl Fn(&Sealed, usize, u32, Frame) -> bool,
    ) {
        let mut left = most.min(turns(&self.sealed()));
        while count > 0 && left > 0 {
            let (mut work, sealed) = (self.past.work.lock(), self.sealed());
            let (step, first) =
                Some(work.hand).filter(|hand| hand.0 < sealed.len()).unwrap_or_default();
            let Some(table) = sealed.tables.get(step) else { break };
            let rows = Vec::from_iter(table.rows(first..first + TURNS));
            let victims = rows.into_iter().filter(|&(key, frame)| test(&sealed, step, key, frame));
            let frames = Vec::from_iter(victims.filter_map(|(key, _)| table.remove(key)));
            (count, left) = (count.saturating_sub(frames.len() as u64), left - 1);
            work.hand =
                if first + TURNS < table.turns() { (step, first + TURNS) } else { (step + 1, 0) };
            self.discard(frames);
        }
        self.recycle(&mut self.ledger.lock());
    }

    /// Loads some of what the focus lacks. Returns how much it read, or `None` if nothing is to be loaded now.
    pub(super) fn warm_focus(&self, buffer: &mut Vec<u8>) -> Result<Option<u64>, Damage> {
        let (mut work, sealed) = (self.past.work.lock(), self.sealed());
        if !work.is_loading_ahead() {
            return Ok(None);
        }
        let (first, left) = work.ahead;
        let first = if first < sealed.slots() { first } else { 0 };
        let end = sealed.slots().min(first.saturating_add(left.min(AHEAD_SLOTS)));
        work.ahead = (end, left - (end - first).max(1));
        let focus = work.focus.clone();
        drop(work);
        self.load_ahead(&sealed, &focus, first..end, buffer).map(Some)
    }

    fn load_ahead(
        &self,
        sealed: &Sealed,
        focus: &Focus,
        slots: Range<u32>,
        buffer: &mut Vec<u8>,
    ) -> Result<u64, Damage> {
        let (cell_bytes, arena, seen) = (self.shape.cell_bytes, &self.past.arena, Cell::new(0));
        self.recycle(&mut self.ledger.lock());
        let free = arena.capacity().saturating_sub(arena.frames.used()) as usize;
        let row_bytes = cell_bytes + size_of::<Followed>() + FrameTable::ROW_BYTES as usize;
        let versions = slots.clone().flat_map(|slot| focus.versions_of(sealed, slot, &seen));
        let mut lacking = versions.filter(|it| it.is_missing(sealed));
        let mut missing =
            Vec::from_iter(lacking.by_ref().take(free.min(AHEAD_BYTES.div_ceil(row_bytes))));
        if let Some(Followed { slot, .. }) = lacking.next() {
            // It goes on from this slot. If the frames have run out, that is once the next eviction has made room.
            let (work, all) = (&mut *self.past.work.lock(), sealed.slots());
            let (hand, left) = work.ahead;
            let passed = if hand > slot { hand - slot } else { all - (slot - hand) };
            work.ahead = (slot, left.saturating_add(passed).min(all));
            work.is_waiting |= missing.len() == free;
        }
        missing.sort_unstable();
        for missing in missing.chunks((HUGE_PAGE_BYTES / cell_bytes).max(1)) {
            let places =
                Vec::from_iter(missing.iter().map(|it| sealed.steps[it.step].locate(it.key)));
            buffer.resize(missing.len() * cell_bytes, 0);
            let cells = places.iter().zip(buffer.chunks_exact_mut(cell_bytes));
            read_cells(cells.map(|(it, cell)| (it.0, it.1, cell)), true, missing.len())?;
            let row = |((&Followed { step, key, slot, .. }, &(file, location)), bytes)| {
                let cell = RowFile::check(file, location, bytes)?;
                Ok(PastRow { end: sealed.end(step), slot, key, cell })
            };
            let rows = missing.iter().zip(&places).zip(buffer.chunks_exact(cell_bytes)).map(row);
            self.load_past(&rows.collect::<Result<Vec<_>, Damage>>()?, |at| missing[at].heat, None);
        }
        Ok((missing.len() * row_bytes + 8 * slots.len()) as u64)
    }
}

/// How many times eviction takes [`TURNS`] of rows in one round.
fn turns(sealed: &Sealed) -> usize {
    sealed.tables.iter().map(|it| it.turns().div_ceil(TURNS).max(1)).sum()
}
