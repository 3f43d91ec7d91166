//! Each node's row at its slot, so that reads of recent epochs touch little else.
//!
//! At first this is the imported file. But a rewritten row leaves a dead one there, and its successor
//! lies in one of many files among others that die. Every page then holds something current, and all
//! stay in memory. So once rows are being rewritten, the file is copied to memory, and from time to time
//! the new rows are *settled* in that copy, over the dead ones. The files then serve only old epochs and
//! restarts, and the kernel may take their pages back.
//!
//! A slot is *stale* from the writing of its row until that is settled. Its cell is still right for
//! the epochs before the writing, back to the state's `floor`. `replica::settle` says why no reader
//! ever meets a cell that is being overwritten.

use std::sync::Arc;

use crate::Epoch;
use crate::delta::Appender;
use crate::disk::base::Base;
use crate::disk::rows::RowFile;
use crate::machine::Words;

#[derive(Clone)]
pub(crate) struct Settled {
    /// By slot. Slots beyond its end are always stale.
    pub rows: Arc<RowFile>,
    pub stale: Arc<Stale>,
    /// Before this epoch, a cell is known to be right only if its row has not been written since.
    pub floor: Epoch,
    /// How many rows have been written since the floor was last raised.
    pub waiting: u64,
    /// Shared by the states that have this floor and these rows.
    pub lease: Arc<()>,
}

impl Settled {
    /// The imported rows, stale wherever there is a newer one.
    pub fn imported(base: &Base, appender: &Appender) -> Self {
        let (stale, mut waiting) = (Stale::default(), 0);
        let slots = if appender.tally.versions == 0 { 0 } else { appender.tally.nodes };
        for slot in (0..slots).filter(|&slot| appender.delta.rows.current(slot).version != 0) {
            stale.set(slot, Some(Epoch(0)));
            waiting += 1;
        }
        let rows = base.imported.rows.clone();
        Self { rows, stale: Arc::new(stale), floor: Epoch(0), waiting, lease: Arc::default() }
    }

    pub fn is_copy(&self, base: &Base) -> bool {
        !Arc::ptr_eq(&self.rows, &base.imported.rows)
    }
}

/// Changed only by whoever holds the applier.
#[derive(Default)]
pub(crate) struct Stale {
    /// By slot, a bit. These stay in a core's cache.
    bits: Words,
    /// By slot, if its bit is set: an epoch up to the first that its cell is wrong for.
    since: Words,
}

impl Stale {
    pub const NODE_BYTES: u64 = 8;

    #[inline(always)]
    pub fn prefetch(&self, slot: u32) {
        self.bits.prefetch((slot / u64::BITS).into());
    }

    #[inline(always)]
    pub fn contains(&self, slot: u32) -> bool {
        self.bits.get((slot / u64::BITS).into()) >> (slot % u64::BITS) & 1 == 1
    }

    /// Whether a slot's cell is wrong for an epoch from the floor on.
    #[inline]
    pub fn is_at(&self, slot: u32, epoch: Epoch) -> bool {
        self.contains(slot) && self.since.get(slot.into()) <= epoch.0
    }

    /// The stale slots below `end`, ascending.
    pub fn slots(&self, end: u32) -> impl Iterator<Item = u32> {
        let slots_of = |word: u32| {
            let bits = Some(self.bits.get(word.into())).filter(|&bits| bits != 0);
            std::iter::successors(bits, |bits| Some(bits & (bits - 1)).filter(|&bits| bits != 0))
                .map(move |bits| word * u64::BITS + bits.trailing_zeros())
        };
        (0..end.div_ceil(u64::BITS)).flat_map(slots_of).filter(move |&slot| slot < end)
    }

    /// Notes that these slots' rows were written in an epoch.
    pub fn add(&self, slots: &[u32], epoch: Epoch) {
        slots.iter().for_each(|&slot| self.prefetch(slot));
        slots.iter().for_each(|&slot| self.since.prefetch(slot.into()));
        for &slot in slots {
            if !self.contains(slot) {
                self.set(slot, Some(epoch));
            }
        }
    }

    /// The epoch is stored first, so whoever sees the bit sees that.
    pub fn set(&self, slot: u32, since: Option<Epoch>) {
        let (word, bit) = ((slot / u64::BITS).into(), 1 << (slot % u64::BITS));
        match since {
            Some(epoch) => {
                self.since.set(slot.into(), epoch.0);
                self.bits.set(word, self.bits.get(word) | bit);
            }
            None => self.bits.set(word, self.bits.get(word) & !bit),
        }
    }
}
