//! Leases, with which readers use the rows in memory without a lock.
//!
//! A reader finds a row's frame in the [index](super::index), and the row may be evicted just
//! afterwards. So a frame that leaves the index is reused only once all the leases that were taken
//! before have ended. To track that, each lease holds a reference to the
//! [*generation*](super::garbage), or period, in which it began.
#![allow(unsafe_code)]

use std::hint::select_unpredictable;
use std::sync::Arc;

use super::file::Cell;
use super::garbage::Terms;
use super::sealed::Sealed;
use super::store::RowStore;
use super::version::Version;
use crate::machine::{Frame, LINE_BYTES, prefetch};
use crate::{Damage, Epoch};

/// How many rows lie between the prefetch of one and its check.
const ROWS_AHEAD: usize = 8;

/// The right to read the rows of one epoch. While it is held, no frame or file that its holder could
/// have found is freed.
#[derive(Clone)]
pub(crate) struct Lease {
    pub(super) store: Arc<RowStore>,
    pub(super) epoch: Epoch,
    generation: Arc<Terms>,
}

impl Lease {
    /// A lease on an epoch, unless the store has given up that epoch's rows.
    pub fn new(store: &Arc<RowStore>, epoch: Epoch) -> Option<Self> {
        let generation = store.generation.enter();
        generation.epochs.holds(epoch).then(|| Self { store: store.clone(), epoch, generation })
    }

    /// A lease for the store's own work, which looks at versions of any epoch.
    pub(super) fn for_upkeep(store: &Arc<RowStore>) -> Self {
        Self::new(store, Epoch(u64::MAX)).expect("the newest epoch never expires")
    }

    /// The row in a frame, which the caller must have found in the index after taking this lease.
    #[inline(always)]
    pub(super) fn row(&self, frame: Frame) -> &[u8] {
        // SAFETY: the frame was in the index during this lease, so it is not freed until the lease ends.
        unsafe { self.store.arena.frames.get(frame) }
    }

    /// As [`Lease::row`], where it is unpredictable whether there is a frame.
    #[inline(always)]
    pub(super) fn row_if(&self, frame: Option<Frame>) -> Option<&[u8]> {
        // SAFETY: as in `row`.
        unsafe { self.store.arena.frames.get_if(frame) }
    }

    /// The sealed steps as they were when the lease began.
    #[inline(always)]
    pub(super) fn sealed(&self) -> &Sealed {
        &self.generation.sealed
    }

    /// As [`Lease::row_if`], or with `is_sealed` as [`Lease::past_row`]. This does not branch on which it is.
    #[inline(always)]
    pub(super) fn either_row<'a>(&'a self) -> impl Fn(bool, Option<Frame>) -> Option<&'a [u8]> {
        let (past, present) = (&self.store.past.arena.frames, &self.store.arena.frames);
        // SAFETY: as in those two.
        move |is_sealed, frame| unsafe {
            select_unpredictable(is_sealed, past, present).get_if(frame)
        }
    }

    /// The row in a frame, which the caller must have found in a table of [`Lease::sealed`].
    #[inline(always)]
    pub(super) fn past_row(&self, frame: Frame) -> &[u8] {
        // SAFETY: that table was current when the lease began, so whatever the caller finds in it had not been
        // evicted by then, and is not freed until the lease ends.
        unsafe { self.store.past.arena.frames.get(frame) }
    }

    /// For some slots and versions, which must all be in memory, calls `each` with the index and the
    /// row of each, after [checking](Lease::checked) it.
    pub(super) fn check_all<E: From<Damage>>(
        &self,
        versions: &[(u32, Version)],
        mut each: impl FnMut(usize, Cell) -> Result<(), E>,
    ) -> Result<(), E> {
        versions.iter().enumerate().try_for_each(|(at, &(slot, version))| {
            if let Some(frame) = versions.get(at + ROWS_AHEAD).and_then(|later| later.1.frame) {
                self.store.arena.prefetch_checksum(frame);
                // In a longer row the processor sees the pattern, and fetches the rest.
                self.row(frame).iter().step_by(LINE_BYTES).take(8).for_each(|byte| prefetch(byte));
            }
            each(at, self.checked(slot, version)?.expect("the row is in memory"))
        })
    }

    /// The row in a version's frame, if it has one, checked against the checksum that it was stored with.
    pub(super) fn checked(&self, slot: u32, version: Version) -> Result<Option<Cell<'_>>, Damage> {
        let Some(frame) = version.frame else { return Ok(None) };
        let store = &*self.store;
        let cell = Cell::new(store.index.id(slot), self.row(frame));
        if !store.arena.has_checksum(frame, (slot, version.stamp), cell.digest) {
            return Err(store.files.damage("a row has changed in this machine's memory"));
        }
        Ok(Some(cell))
    }
}
