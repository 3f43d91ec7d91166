//! The [bars](crate::row_times) that readable epochs had, where later rows have changed them. An export needs
//! those of its own epoch.

use std::sync::Arc;

use imbl::Vector;

use crate::retention::Retention;
use crate::row_times::digest;
use crate::{Epoch, Time};

/// The bars that some slots had just before an epoch, in the order of the slots.
pub(crate) type Run = (Epoch, Arc<Vec<(u32, Time)>>);

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct FormerBars {
    /// Oldest first, each with its digest.
    runs: Vector<(Run, u64)>,
    bytes: u64,
}

impl FormerBars {
    pub const ITEM_BYTES: u64 = size_of::<(u32, Time)>() as u64;
    const RUN_BYTES: u64 = 80;

    pub fn push(&mut self, run: Run) {
        let run = self.admit(run);
        self.runs.push_back(run);
    }

    fn admit(&mut self, run: Run) -> (Run, u64) {
        self.bytes += Self::bytes_of(&run);
        (run.clone(), digest(run))
    }

    /// Forgets what only the epochs outside `kept` need. That leaves at most one run for each pin.
    pub fn keep(&mut self, kept: &Retention) {
        let pin_before = |run: &Run| kept.pins().iter().rfind(|&&pin| pin < run.0);
        let expired = self.take_through(kept.horizon());
        for runs in expired.chunk_by(|a, b| pin_before(&a.0) == pin_before(&b.0)).rev() {
            let Some(pin) = pin_before(&runs[0].0) else { continue };
            let mut bars = Vec::from_iter(runs.iter().flat_map(|(run, _)| &*run.1).copied());
            bars.sort_by_key(|it| it.0);
            bars.dedup_by_key(|it| it.0);
            bars.shrink_to_fit();
            // Damage to any of the old runs must still show in the new one.
            let damage = runs.iter().fold(0, |all, (run, own)| all | (digest(run) ^ own));
            let (run, own) = self.admit((pin.next(), bars.into()));
            self.runs.push_front((run, own ^ damage));
        }
    }

    /// Removes the runs of this epoch and of all earlier ones.
    pub fn take_through(&mut self, epoch: Epoch) -> Vec<(Run, u64)> {
        let count = self.runs().take_while(|run| run.0 <= epoch).count();
        let taken = Vec::from_iter((0..count).filter_map(|_| self.runs.pop_front()));
        self.bytes -= taken.iter().map(|it| Self::bytes_of(&it.0)).sum::<u64>();
        taken
    }

    /// Turns the newest `bars` of some slots, in the order of the slots, into those that they had at an epoch.
    pub fn undo(&self, epoch: Epoch, bars: &mut [(u32, Time)]) {
        let Some((&(first, _), &(last, _))) = bars.first().zip(bars.last()) else { return };
        for (_, run) in self.runs().rev().take_while(|run| run.0 > epoch) {
            let near = run[run.partition_point(|it| it.0 < first)..].iter();
            for former in near.take_while(|it| it.0 <= last) {
                if let Ok(at) = bars.binary_search_by_key(&former.0, |it| it.0) {
                    bars[at] = *former;
                }
            }
        }
    }

    pub fn runs(&self) -> impl DoubleEndedIterator<Item = &Run> {
        self.runs.iter().map(|it| &it.0)
    }

    pub fn is_intact(&self) -> bool {
        self.runs.iter().all(|(run, own)| digest(run) == *own)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    fn bytes_of(run: &Run) -> u64 {
        Self::RUN_BYTES + run.1.len() as u64 * Self::ITEM_BYTES
    }
}
