//! Leases: how readers use frames without a lock, and when a frame can be reused.
//!
//! A reader takes a lease, which is a reference to the store's current *generation*, before it looks in
//! the index. Whoever takes a frame, an array or a file out of the index adds it to the garbage, and later
//! starts a new generation. A lease of the new generation cannot find that garbage. So it is freed once
//! no lease of its own or an earlier generation is left.
//!
//! The two `unsafe` calls below rest on that rule, and on one more: within `rows`, a frame leaves the
//! index only by being put in the garbage, once.
#![allow(unsafe_code)]

use std::sync::Arc;

use super::file::Cell;
use super::store::{Ledger, RowStore, frame_checksum};
use super::version::Version;
use crate::machine::{Frame, LINE_BYTES, prefetch};
use crate::retention::Retention;
use crate::{Damage, Epoch};

/// How many rows lie between the prefetch of one and its check.
const ROWS_AHEAD: usize = 8;

/// The right to read the rows of one epoch. While it is held, the store frees nothing that it replaces.
#[derive(Clone)]
pub(crate) struct Lease {
    pub(super) store: Arc<RowStore>,
    pub(super) epoch: Epoch,
    _generation: Arc<Retention>,
}

impl Lease {
    /// The row in a frame, which the caller must have found in the index after taking this lease.
    #[inline(always)]
    pub(super) fn row(&self, frame: Frame) -> &[u8] {
        // SAFETY: the frame was in the index during this lease, so it is not freed until the lease ends.
        unsafe { self.store.frames.get(frame) }
    }

    /// Calls `each` with the place and the [checked](Lease::checked) row of each of some slots' versions,
    /// which must all be in memory.
    pub(super) fn check_all<E: From<Damage>>(
        &self,
        versions: &[(u32, Version)],
        mut each: impl FnMut(usize, Cell) -> Result<(), E>,
    ) -> Result<(), E> {
        versions.iter().enumerate().try_for_each(|(at, &(slot, version))| {
            if let Some(frame) = versions.get(at + ROWS_AHEAD).and_then(|later| later.1.frame) {
                self.store.checksums.prefetch(frame.number().into());
                // In a longer row the processor sees the pattern, and fetches the rest.
                self.row(frame).iter().step_by(LINE_BYTES).take(8).for_each(|byte| prefetch(byte));
            }
            each(at, self.checked(slot, version)?.expect("the row is in memory"))
        })
    }

    /// The row in a version's frame, if it has one, checked against the checksum that it was stored with.
    pub(super) fn checked(&self, slot: u32, version: Version) -> Result<Option<Cell<'_>>, Damage> {
        let Some(frame) = version.frame else { return Ok(None) };
        let (store, number) = (&*self.store, frame.number().into());
        let cell = Cell::new(store.index.id(slot), self.row(frame));
        if store.checksums.get(number) != frame_checksum((slot, version.stamp), cell.digest) {
            return Err(Damage::new(
                &store.folder.dir,
                "a row has changed in this machine's memory",
            ));
        }
        Ok(Some(cell))
    }
}

impl RowStore {
    /// A lease on an epoch, unless the store has given up that epoch's rows.
    pub fn lease(self: &Arc<Self>, epoch: Epoch) -> Option<Lease> {
        let generation = self.generation.load_full();
        generation.holds(epoch).then(|| Lease {
            store: self.clone(),
            epoch,
            _generation: generation,
        })
    }

    /// A lease for the store's own work, which looks at versions of any epoch.
    pub(super) fn own_lease(self: &Arc<Self>) -> Lease {
        self.lease(Epoch(u64::MAX)).expect("the newest epoch never expires")
    }

    /// Gives no more leases on epochs that are not `wanted`. The last checkpoint's epoch and later ones
    /// always stay, because a restart goes back there.
    pub fn expire(&self, wanted: &Retention) {
        let ledger = &mut *self.ledger.lock();
        let kept = self.generation.load().narrowed(wanted, ledger.saved);
        if kept != **self.generation.load() {
            self.start_generation(ledger, kept);
        }
        self.recycle(ledger);
    }

    /// Frees the garbage that no lease can reach any more.
    pub(super) fn recycle(&self, ledger: &mut Ledger) {
        let garbage = &ledger.garbage;
        if !(garbage.frames.is_empty() && garbage.arrays.is_empty() && garbage.files.is_empty()) {
            self.start_generation(ledger, Retention::clone(&self.generation.load()));
        }
        while ledger.retired.front_mut().is_some_and(|(it, _)| Arc::get_mut(it).is_some()) {
            let (_, garbage) = ledger.retired.pop_front().expect("it has a front");
            // SAFETY: these frames left the index before their generation ended, and the leases of that
            // generation and of all earlier ones have ended too.
            unsafe { self.frames.free(&garbage.frames) };
            garbage.arrays.into_iter().for_each(|array| ledger.heap.free(array));
            if !garbage.files.is_empty() {
                let mut files = Vec::clone(&self.files.load());
                files.retain(|file| !garbage.files.iter().any(|gone| Arc::ptr_eq(gone, file)));
                self.files.store(Arc::new(files));
            }
        }
        ledger.readable = match ledger.retired.front() {
            Some((oldest, _)) => Retention::clone(oldest),
            None => Retention::clone(&self.generation.load()),
        };
    }

    fn start_generation(&self, ledger: &mut Ledger, kept: Retention) {
        let ended = self.generation.swap(Arc::new(kept));
        ledger.retired.push_back((ended, std::mem::take(&mut ledger.garbage)));
    }
}
