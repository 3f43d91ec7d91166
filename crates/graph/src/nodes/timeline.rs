//! The clock and the number of nodes at every epoch that can be read.

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::retention::Retention;
use crate::{Epoch, Time, mix};

/// The clock and the number of nodes from one epoch until the epoch of the next `Moment`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub epoch: Epoch,
    pub clock: Time,
    /// How many nodes the partition had been given, by the import and by writes, including any that
    /// were dropped since.
    pub nodes: u64,
}

impl Moment {
    fn digest(self) -> u64 {
        mix(mix(mix(self.epoch.0) ^ self.clock as u64) ^ self.nodes)
    }
}

/// The moments, oldest first. It is never empty, and is cheap to copy.
#[derive(Clone)]
pub(crate) struct Timeline {
    moments: Vector<Moment>,
    /// The digests of the moments, combined by XOR.
    checksum: u64,
}

impl Timeline {
    /// Returns `None` if `moments` is empty or any of its values ever decreases.
    pub fn new(moments: Vec<Moment>) -> Option<Self> {
        let follows =
            |a: &Moment, b: &Moment| a.epoch < b.epoch && a.clock <= b.clock && a.nodes <= b.nodes;
        (!moments.is_empty() && moments.is_sorted_by(follows))
            .then(|| Self { checksum: checksum(&moments), moments: moments.into() })
    }

    pub fn last(&self) -> Moment {
        *self.moments.back().expect("a timeline is never empty")
    }

    /// Adds a later moment, unless nothing has changed. The log may have earlier clocks than an added type begins with.
    pub fn push(&mut self, mut moment: Moment) {
        moment.clock = moment.clock.max(self.last().clock);
        if (Moment { epoch: moment.epoch, ..self.last() }) != moment {
            self.moments.push_back(moment);
            self.checksum ^= moment.digest();
        }
    }

    /// The moment that holds at a readable epoch.
    pub fn at(&self, epoch: Epoch) -> Moment {
        match self.last() {
            last if last.epoch <= epoch => last,
            _ => self.moments[self.index_at(epoch)],
        }
    }

    /// A lower bound on the graph's clock at `epoch`. It also works for an epoch that can no longer be
    /// read.
    pub fn clock_by(&self, epoch: Epoch) -> Time {
        Some(self.at(epoch)).filter(|it| it.epoch <= epoch).map_or(Time::MIN, |it| it.clock)
    }

    /// The same timeline for the epochs in `kept`, without the moments that hold at none of them.
    pub fn keeping(&self, kept: &Retention) -> Self {
        let mut recent = self.moments.skip(self.index_at(kept.horizon()));
        for moment in kept.pins().iter().rev().map(|&pin| self.at(pin)) {
            if recent.front() != Some(&moment) {
                recent.push_front(moment);
            }
        }
        // The checksum is changed and not made afresh, so that any damage still shows in it.
        let checksum = self.checksum ^ checksum(&self.moments) ^ checksum(&recent);
        Self { moments: recent, checksum }
    }

    /// Whether the moments are unchanged in memory.
    pub fn is_intact(&self) -> bool {
        checksum(&self.moments) == self.checksum
    }

    pub fn moments(&self) -> impl ExactSizeIterator<Item = Moment> {
        self.moments.iter().copied()
    }

    fn index_at(&self, epoch: Epoch) -> usize {
        let found = self.moments.binary_search_by_key(&epoch, |moment| moment.epoch);
        found.unwrap_or_else(|later| later.saturating_sub(1))
    }
}

fn checksum<'a>(moments: impl IntoIterator<Item = &'a Moment>) -> u64 {
    moments.into_iter().fold(0, |sum, moment| sum ^ moment.digest())
}
