//! Tells whether a shared cache holds the same history of the graph as a reader.
//!
//! After a restore from disk images, an epoch number can be used again for other contents. So a cache
//! remembers the newest epoch that anyone has read through it, with a short tag of that epoch's
//! *branch*, a random number that identifies the catalog's leader that committed it. Two histories that
//! agree on one epoch's branch agree on everything up to that epoch.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use shoal_types::Epoch;

/// The width of a branch's tag, which shares one word with an epoch.
const TAG_BITS: u32 = 25;

/// Whether a cache holds the same history as a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Agreement {
    /// It does, and the reader may use it.
    Same,
    /// It holds a later epoch than the reader's, of a branch that the reader may not know yet.
    Unknown,
    /// It holds epochs that the reader's history has lost.
    Different,
}

/// The word of a cache that holds its newest epoch and that epoch's tag. Zero is an unused cache.
pub struct Newest<'a>(pub(crate) &'a AtomicU64);

impl Newest<'_> {
    /// Checks a reader who is about to use the cache at `epoch`. `branch_of` gives the random number
    /// of the branch that an epoch belongs to in the reader's history.
    pub fn admit(&self, epoch: Epoch, branch_of: impl Fn(Epoch) -> u64) -> Agreement {
        let word = |epoch: Epoch| epoch.0 << TAG_BITS | branch_of(epoch) >> (u64::BITS - TAG_BITS);
        let epoch_of = |word: u64| Epoch(word >> TAG_BITS);
        let agrees = |newest| newest == 0 || newest == word(epoch_of(newest));
        let raise = |newest| (agrees(newest) && epoch_of(newest) < epoch).then(|| word(epoch));
        match self.0.fetch_update(SeqCst, SeqCst, raise) {
            Err(newest) if !agrees(newest) && epoch_of(newest) <= epoch => Agreement::Different,
            Err(newest) if !agrees(newest) => Agreement::Unknown,
            _ => Agreement::Same,
        }
    }
}
