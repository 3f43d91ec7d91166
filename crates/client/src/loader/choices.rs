//! Keeps the epochs that a loader's batches choose in the order of the batches.
//!
//! Two batches requested a moment apart hear from different servers, and the later one may choose
//! the older epoch. So each choice is clamped between those of the batches before and after it,
//! without waiting for any. This only saves refetching: the loader checks the order again when it
//! returns a batch.

use std::collections::BTreeMap;

use shoal_types::Epoch;

/// The epoch that each batch has chosen, by the batch's number, until the trainer has taken it. A later
/// batch never has an earlier epoch.
#[derive(Default)]
pub struct Choices(BTreeMap<u64, Epoch>);

impl Choices {
    /// The epoch that a batch should read, given the one that it has chosen by itself.
    pub fn agree(&mut self, batch: u64, wanted: Epoch) -> Epoch {
        let before = self.0.range(..batch).next_back().map_or(wanted, |(_, &epoch)| epoch);
        let after = self.0.range(batch..).next().map_or(Epoch(u64::MAX), |(_, &epoch)| epoch);
        let agreed = wanted.max(before).min(after);
        self.0.insert(batch, agreed);
        agreed
    }

    /// Forgets the batches before this one.
    pub fn forget_before(&mut self, batch: u64) {
        self.0 = self.0.split_off(&batch);
    }
}
