//! Moves [sealed](super::sealed) rows into memory and out of it.
//!
//! They have frames of their own, and only the memory that the newest rows leave. So a reader of old data evicts
//! nothing that the newest graph needs. If all of them fit, all are loaded. Otherwise a row that a read fetches
//! stays while there are free frames, and eviction goes round the rows, cooling each and removing the cold. The
//! rows of the [focus](super::sealed::Focus) are loaded ahead, and are not evicted.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::arena::SLACK;
use super::file::{Cell, RowFile, read_cells};
use super::files::file_at;
use super::lease::Lease;
use super::ledger::GROUP;
use super::sealed::{Focus, NewSteps, Sealed, Work};
use super::store::RowStore;
use super::version::Stamp;
use crate::machine::{Frame, HUGE_PAGE_BYTES, LINE_BYTES, Vacant, prefetch};
use crate::{Damage, Epoch, Time};

/// A read that has fetched rows waits no longer than this to keep them.
const OFFER_PATIENCE: Duration = Duration::from_millis(1);
/// Eviction and the scrub take this many of a table's turns at a time.
const TURNS: usize = 256;
/// The rows of this many slots are loaded ahead at a time.
const AHEAD_SLOTS: u32 = 4096;

/// A row from disk, with the end of its step and its key there.
#[derive(Clone, Copy)]
pub(super) struct PastRow<'a> {
    pub end: Time,
    pub slot: u32,
    pub key: u32,
    pub cell: Cell<'a>,
}

/// What the checksum of a row in memory covers.
fn name(end: Time, key: u32) -> (u32, Stamp) {
    (key, Stamp(end as u64))
}

impl RowStore {
    /// The sealed steps as they are now. The frames in their tables may be read only through a lease's own.
    pub(super) fn sealed(&self) -> Arc<Sealed> {
        self.generation.enter().sealed.clone()
    }

    pub fn is_past_short(&self) -> bool {
        self.past.is_short()
    }

    pub fn past_demand(&self) -> f64 {
        self.past.demand()
    }

    fn publish(&self, _: &mut Work, sealed: Sealed) {
        self.ledger.lock().garbage.publish(&self.generation, sealed);
    }

    fn discard(&self, frames: impl IntoIterator<Item = Frame>) {
        let frames = Vec::from_iter(frames);
        self.ledger.lock().garbage.add_past_frames(frames);
    }

    /// Starts to use the steps of a manifest that has been committed.
    pub fn adopt_steps(&self, NewSteps { listing, added }: NewSteps) {
        let work = &mut *self.past.work.lock();
        let mut sealed = Sealed::clone(&self.sealed());
        let dropped = sealed.follow(&listing, &added);
        self.publish(work, sealed);
        self.discard(dropped.iter().flat_map(|it| it.rows(0..usize::MAX)).map(|row| row.1));
        work.cold.extend(added.iter().map(|step| (step.listed.end, 0)));
        let ledger = &mut *self.ledger.lock();
        ledger.backlog.forget_through(listing.through);
        self.recycle(ledger);
    }

    /// Drops the sealed versions of slots' earlier nodes. Each slot comes with the epoch at which its present
    /// node was created, or the greatest epoch if it is vacant.
    pub(super) fn forget_sealed(&self, births: &[(u32, Epoch)]) {
        let (_work, sealed, mut frames) = (self.past.work.lock(), self.sealed(), Vec::new());
        for &(slot, born) in births {
            for step in sealed.steps_of(slot, 0) {
                let sealed_at = sealed.steps[step].files.first().map(|it| it.entry.set().epoch);
                if sealed_at.is_none_or(|epoch| epoch < born) {
                    sealed.forget(step, slot);
                    let keys = sealed.steps[step].keys_after(slot, Time::MIN);
                    frames.extend(keys.filter_map(|key| sealed.tables[step].remove(key)));
                }
            }
        }
        self.discard(frames);
    }

    /// Keeps the rows that a read has fetched, as far as there is room.
    pub(super) fn offer_past(&self, rows: &[PastRow]) {
        // A batch names a busy node hundreds of times, which must not use up the few frames that are free.
        let mut distinct = rows.to_vec();
        distinct.sort_unstable_by_key(|row| (row.end, row.key));
        distinct.dedup_by_key(|row| (row.end, row.key));
        self.load_past(&distinct, Some(OFFER_PATIENCE));
    }

    /// Returns whether there was a frame for each.
    fn load_past(&self, rows: &[PastRow], patience: Option<Duration>) -> bool {
        let (arena, work) = (&self.past.arena, &self.past.work);
        let vacant = arena.frames.take(rows.len(), arena.capacity());
        let fill = |(vacant, row): (Vacant, &PastRow)| vacant.fill(row.cell.row);
        let frames = Vec::from_iter(vacant.into_iter().zip(rows).map(fill));
        for (frames, rows) in frames.chunks(GROUP).zip(rows.chunks(GROUP)) {
            let Some(mut work) =
                patience.map_or_else(|| Some(work.lock()), |it| work.try_lock_for(it))
            else {
                self.discard(frames.iter().copied());
                continue;
            };
            let (mut sealed, mut unused) = (self.sealed(), Vec::new());
            // The step may have been deleted since the row was read, or its node dropped.
            let step_of =
                |row: &PastRow| sealed.index_of(row.end).filter(|&it| sealed.has(it, row.slot));
            let steps = Vec::from_iter(rows[..frames.len()].iter().map(step_of));
            let ledger = self.ledger.lock();
            let wanted = rows.iter().zip(&steps).filter(|it| it.1.is_some());
            wanted.for_each(|(row, _)| self.index.set_id(row.slot, row.cell.id));
            drop(ledger);
            for ((&frame, &PastRow { end, key, cell, .. }), step) in
                frames.iter().zip(rows).zip(steps)
            {
                let Some(step) = step.filter(|&it| sealed.tables[it].get(key, false).is_none())
                else {
                    unused.push(frame);
                    continue;
                };
                if let count = sealed.tables[step].count()
                    && count == sealed.tables[step].room()
                {
                    let all = sealed.steps[step].versions();
                    let room = if self.past.is_short() { all.min(2 * count + 1) } else { all };
                    sealed = self.resize(&mut work, step, room);
                }
                arena.set_checksum(frame, name(end, key), cell.digest);
                sealed.tables[step].insert(key, frame);
            }
            self.discard(unused);
        }
        frames.len() == rows.len()
    }

    fn resize(&self, work: &mut Work, step: usize, rows: u32) -> Arc<Sealed> {
        let mut sealed = Sealed::clone(&self.sealed());
        sealed.tables[step] = Arc::new(sealed.tables[step].resized(rows));
        self.publish(work, sealed);
        self.recycle(&mut self.ledger.lock());
        self.sealed()
    }

    /// Lets the sealed rows take this many frames.
    pub(super) fn limit_past(&self, frames: u64) {
        let arena = &self.past.arena;
        arena.limit(frames.saturating_mul(arena.frames.row_bytes.max(1) as u64));
        self.past.set_short(self.sealed().versions() > arena.capacity().into());
    }

    /// Whether there are sealed rows to load, and room for them.
    pub(super) fn is_past_cold(&self) -> bool {
        let work = self.past.work.lock();
        work.ahead.1 > 0 || (!work.cold.is_empty() && self.has_past_room())
    }

    fn has_past_room(&self) -> bool {
        !self.past.arena.is_nearly_full(u32::from(self.past.is_short()))
    }

    /// Loads some sealed rows, those of the focus first. Returns how much it read, or `None` if nothing is left.
    pub(super) fn warm_past(&self, buffer: &mut Vec<u8>) -> Result<Option<u64>, Damage> {
        let slots = self.ledger.lock().nodes;
        let (mut work, sealed) = (self.past.work.lock(), self.sealed());
        if let (Some(focus), (first, left @ 1..)) = (work.focus.clone(), work.ahead) {
            let end = slots.min(first + left.min(AHEAD_SLOTS));
            work.ahead = (end % slots, left - (end - first));
            drop(work);
            return self.load_ahead(&sealed, &focus, first..end, buffer).map(Some);
        }
        let Some((end, first)) = work.cold.pop_if(|_| self.has_past_room()) else {
            return Ok(None);
        };
        let Some(step) = sealed.index_of(end).map(|step| &sealed.steps[step]) else {
            return Ok(Some(0));
        };
        let file = file_at(&step.files, first);
        let block = file.block_at(first);
        work.cold.extend((block.end < step.versions()).then_some((end, block.end)));
        drop(work);
        let cells = step.keys_from(first).zip(file.cells(block, buffer)?);
        self.load_past(
            &Vec::from_iter(cells.map(|((slot, key), cell)| PastRow { end, slot, key, cell })),
            None,
        );
        Ok(Some(buffer.len() as u64))
    }

    fn load_ahead(
        &self,
        sealed: &Sealed,
        focus: &Focus,
        slots: Range<u32>,
        buffer: &mut Vec<u8>,
    ) -> Result<u64, Damage> {
        let is_missing =
            |&((step, key), _): &((usize, u32), u32)| sealed.tables[step].get(key, false).is_none();
        let rows = slots
            .clone()
            .flat_map(|slot| focus.versions_of(sealed, slot).map(move |it| (it, slot)));
        let (mut missing, cell_bytes) =
            (Vec::from_iter(rows.filter(is_missing)), self.shape.cell_bytes);
        missing.sort_unstable();
        for missing in missing.chunks((HUGE_PAGE_BYTES / cell_bytes).max(1)) {
            let arena = &self.past.arena;
            // The frames that this frees can be used once their readers have finished, which is after the read.
            if arena.frames.used() as usize + 2 * missing.len() > arena.capacity() as usize {
                let count = (2 * missing.len() as u32).max(arena.capacity() / SLACK / 4);
                self.evict_past_rows(count, |sealed, step, key, _| !focus.has(sealed, step, key));
            }
            let places = Vec::from_iter(
                missing.iter().map(|&((step, key), _)| sealed.steps[step].locate(key)),
            );
            buffer.resize(missing.len() * cell_bytes, 0);
            let cells = places.iter().zip(buffer.chunks_exact_mut(cell_bytes));
            read_cells(cells.map(|(it, cell)| (it.0, it.1, cell)), true, missing.len())?;
            let row = |((&((step, key), slot), &(file, location)), bytes)| {
                RowFile::check(file, location, bytes).map(|cell| PastRow {
                    end: sealed.end(step),
                    slot,
                    key,
                    cell,
                })
            };
            let rows = missing.iter().zip(&places).zip(buffer.chunks_exact(cell_bytes)).map(row);
            self.recycle(&mut self.ledger.lock());
            if !self.load_past(&rows.collect::<Result<Vec<_>, _>>()?, None) {
                self.past.work.lock().has_gaps = true;
            }
        }
        Ok((missing.len() * cell_bytes + 8 * slots.len()) as u64)
    }

    /// Follows the focus, and evicts sealed rows until they are within their limit.
    pub(super) fn evict_past(&self) {
        let (arena, slots) = (&self.past.arena, self.ledger.lock().nodes);
        self.past.fade();
        let (capacity, is_short) = (arena.capacity(), self.past.is_short());
        let (mut work, sealed) = (self.past.work.lock(), self.sealed());
        let (last, room) = (work.focus.take(), capacity - 2 * (capacity / SLACK));
        let next = is_short.then(|| Focus::next(last.clone(), &sealed, slots, room));
        let (focus, wanted) = next.unwrap_or_default();
        // Besides the frames that are kept free, this allows for the newest rows taking more than they want.
        self.past.focus_rows.store(wanted + wanted / 4, std::sync::atomic::Ordering::Relaxed);
        let has_gaps = std::mem::take(&mut work.has_gaps) || arena.is_over();
        match &focus {
            None => work.ahead.1 = 0,
            Some(focus) if !has_gaps && last.is_some_and(|last| last.covers(focus)) => {}
            Some(_) => (work.ahead.1, work.hand) = (slots, (0, 0)),
        }
        work.focus.clone_from(&focus);
        for (step, table) in sealed.tables.iter().enumerate() {
            if is_short && table.is_sparse() {
                self.resize(&mut work, step, 2 * table.count());
            }
        }
        arena.give_back_checksums();
        drop(work);

        // Memory can be returned to the kernel only from the end.
        if arena.is_over() {
            self.evict_past_rows(u32::MAX, |_, _, _, frame| frame.number() > capacity);
        }
        if is_short {
            let resident: u32 = self.sealed().tables.iter().map(|table| table.count()).sum();
            let excess = resident.saturating_sub(capacity - capacity / SLACK);
            self.evict_past_rows(excess, |sealed, step, key, _| {
                !focus.as_ref().is_some_and(|it| it.has(sealed, step, key))
                    && sealed.tables[step].cool(key)
            });
        }
    }

    /// Evicts about `count` rows whose step, key and frame pass `test`. It goes round at most once, from where
    /// it last stopped.
    fn evict_past_rows(&self, mut count: u32, test: impl Fn(&Sealed, usize, u32, Frame) -> bool) {
        let mut left: usize =
            self.sealed().tables.iter().map(|it| it.turns().div_ceil(TURNS).max(1)).sum();
        while count > 0 && left > 0 {
            let (mut work, sealed) = (self.past.work.lock(), self.sealed());
            let (step, first) =
                Some(work.hand).filter(|hand| hand.0 < sealed.len()).unwrap_or_default();
            let Some(table) = sealed.tables.get(step) else { break };
            let rows = Vec::from_iter(table.rows(first..first + TURNS));
            let victims = rows.into_iter().filter(|&(key, frame)| test(&sealed, step, key, frame));
            let frames = Vec::from_iter(victims.filter_map(|(key, _)| table.remove(key)));
            (count, left) = (count.saturating_sub(frames.len() as u32), left - 1);
            work.hand =
                if first + TURNS < table.turns() { (step, first + TURNS) } else { (step + 1, 0) };
            self.discard(frames);
        }
        self.recycle(&mut self.ledger.lock());
    }

    /// Checks the sealed rows in memory and their index. `pace` is told each amount checked, and may sleep.
    pub(super) fn scrub_past(self: &Arc<Self>, pace: &mut dyn FnMut(u64)) -> Result<(), Damage> {
        // A failure counts only if it recurs while nothing can change.
        let check = |is_intact: &dyn Fn(&Lease) -> bool| {
            let is_intact = || is_intact(&Lease::for_upkeep(self));
            match is_intact() || (self.past.work.lock(), is_intact()).1 {
                true => Ok(()),
                false => Err(self
                    .files
                    .damage("an old row or its index has changed in this machine's memory")),
            }
        };
        let (planes, index_bytes) = (self.sealed().planes(), self.sealed().index_bytes());
        for plane in 0..planes {
            check(&|lease| plane >= lease.sealed().planes() || lease.sealed().is_intact(plane))?;
            pace(index_bytes / planes as u64);
        }
        let checked = std::cell::Cell::new(0);
        for step in 0..self.sealed().len() {
            let turns = self.sealed().tables.get(step).map_or(0, |table| table.turns());
            for first in (0..turns).step_by(TURNS) {
                check(&|lease| {
                    let tables = lease.sealed().tables.get(step).into_iter();
                    let rows = Vec::from_iter(tables.flat_map(|it| it.rows(first..first + TURNS)));
                    checked.set(rows.len());
                    rows.chunks(16).all(|rows| {
                        let own = &lease.sealed().steps[step];
                        let rows = Vec::from_iter(
                            rows.iter().map(|&(key, it)| (own.slot_of(key), key, it)),
                        );
                        for &(slot, _, frame) in &rows {
                            self.index.prefetch_head(slot);
                            self.past.arena.prefetch_checksum(frame);
                            lease
                                .past_row(frame)
                                .iter()
                                .step_by(LINE_BYTES)
                                .take(8)
                                .for_each(|it| prefetch(it));
                        }
                        rows.iter().all(|&(slot, key, frame)| {
                            let cell = Cell::new(self.index.id(slot), lease.past_row(frame));
                            let name = name(lease.sealed().end(step), key);
                            self.past.arena.has_checksum(frame, name, cell.digest)
                        })
                    })
                })?;
                pace((checked.get() * self.shape.cell_bytes) as u64);
            }
        }
        Ok(())
    }
}
