//! Moves [sealed](super::sealed) rows into memory and out of it.
//!
//! They have frames of their own. If all of them fit, all are loaded. Otherwise [`following`](super::following) decides
//! which stay.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::file::Cell;
use super::files::file_at;
use super::lease::Lease;
use super::ledger::GROUP;
use super::sealed::{NewSteps, Sealed, Work};
use super::store::RowStore;
use super::version::Stamp;
use crate::machine::{Frame, LINE_BYTES, Vacant, prefetch};
use crate::{Damage, Epoch, Time};

/// A read that has fetched rows waits no longer than this to keep them.
const OFFER_PATIENCE: Duration = Duration::from_millis(1);
/// Eviction and the scrub take this many of a table's turns at a time.
pub(super) const TURNS: usize = 256;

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

    pub(super) fn discard(&self, frames: impl IntoIterator<Item = Frame>) {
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
                if sealed.steps[step].sealed_at.is_none_or(|epoch| epoch < born) {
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
        // One read is enough for a cursor to follow a node. Among scattered reads it takes two for a row to stay.
        let heat = u8::from(self.past.needs().now > 0);
        let kept = self.load_past(&distinct, |_| heat, Some(OFFER_PATIENCE));
        self.past.missed.fetch_add(distinct.len() as u64, Relaxed);
        self.past.turned_away.fetch_add((distinct.len() - kept) as u64, Relaxed);
    }

    /// Gives the rows frames, as far as there are any, and each the `heat` for its index. Returns how many got one.
    pub(super) fn load_past(
        &self,
        rows: &[PastRow],
        heat: impl Fn(usize) -> u8,
        patience: Option<Duration>,
    ) -> usize {
        let (arena, work) = (&self.past.arena, &self.past.work);
        let vacant = arena.frames.take(rows.len(), arena.capacity());
        let fill = |(vacant, row): (Vacant, &PastRow)| vacant.fill(row.cell.row);
        let frames = Vec::from_iter(vacant.into_iter().zip(rows).map(fill));
        let groups = frames.chunks(GROUP).zip(rows.chunks(GROUP));
        for (first, (frames, rows)) in (0..).step_by(GROUP).zip(groups) {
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
            let mut steps = Vec::from_iter(rows[..frames.len()].iter().map(step_of));
            let ledger = self.ledger.lock();
            for (row, step) in rows.iter().zip(&mut steps) {
                *step = step.filter(|_| patience.is_none() || self.may_wake(row.slot, 0));
                step.inspect(|_| self.index.set_id(row.slot, row.cell.id));
            }
            drop(ledger);
            for (at, ((&frame, &PastRow { end, key, cell, .. }), step)) in
                (first..).zip(frames.iter().zip(rows).zip(steps))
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
                sealed.tables[step].insert(key, frame, heat(at));
            }
            self.discard(unused);
        }
        frames.len()
    }

    pub(super) fn resize(&self, work: &mut Work, step: usize, rows: u32) -> Arc<Sealed> {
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
        work.is_loading_ahead() || (!work.cold.is_empty() && self.has_past_room(&work))
    }

    /// Whether to load steps that nobody has asked for.
    fn has_past_room(&self, work: &Work) -> bool {
        work.focus.is_empty() && !self.past.arena.is_nearly_full(u32::from(self.past.is_short()))
    }

    /// Loads some sealed rows, those of the focus first. Returns how much it read, or `None` if nothing is left.
    pub(super) fn warm_past(&self, buffer: &mut Vec<u8>) -> Result<Option<u64>, Damage> {
        if let read @ Some(_) = self.warm_focus(buffer)? {
            return Ok(read);
        }
        let (mut work, sealed) = (self.past.work.lock(), self.sealed());
        let has_room = self.has_past_room(&work);
        let Some((end, first)) = work.cold.pop_if(|_| has_room) else {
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
            |_| 0,
            None,
        );
        Ok(Some(buffer.len() as u64))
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
