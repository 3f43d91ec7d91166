//! The [bars](crate::row_times) that earlier epochs had, which an export of such an epoch needs.
//!
//! They are kept only in memory. After a restart, a replica knows them as far back as its log goes.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use imbl::{OrdMap, Vector};

use crate::retention::Retention;
use crate::{Epoch, Time};

/// So many changes are sorted into a run.
const RUN: usize = 1 << 14;

/// Until this epoch, the slot had this bar. [`Time::MAX`] stands for the time of its newest version.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Change {
    slot: u32,
    epoch: Epoch,
    before: Time,
}

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct FormerBars {
    /// For each pin, the bars that it had and that changed before the next, as far as `runs` no longer say.
    pinned: BTreeMap<Epoch, OrdMap<u32, Time>>,
    /// The changes that came next, oldest run first. Each run has its last epoch.
    runs: Vector<(Epoch, Arc<[Change]>)>,
    /// The latest changes, in order of epoch.
    recent: Vector<Change>,
}

impl FormerBars {
    /// The memory that a change takes.
    pub const ITEM_BYTES: u64 = size_of::<Change>() as u64;

    /// Notes that `epoch` changes a slot's bar from `before`.
    pub fn note(&mut self, slot: u32, epoch: Epoch, before: Option<Time>) {
        self.recent.push_back(Change { slot, epoch, before: before.unwrap_or(Time::MAX) });
        if self.recent.len() == RUN {
            self.end_run(epoch);
        }
    }

    fn end_run(&mut self, last: Epoch) {
        let mut run = Vec::from_iter(std::mem::take(&mut self.recent));
        run.sort_unstable();
        self.runs.push_back((last, run.into()));
    }

    /// The bars that an epoch had, of at least those of these slots whose bars have changed since.
    pub fn at(&self, epoch: Epoch, slots: &[u32]) -> HashMap<u32, Option<Time>> {
        let mut bars = HashMap::default();
        let Some((&least, &most)) = slots.iter().min().zip(slots.iter().max()) else { return bars };
        let pinned = self.pinned.range(epoch..).flat_map(|(_, bars)| bars.range(least..=most));
        let sorted = self.runs.iter().flat_map(|(_, run)| {
            run[run.partition_point(|it| it.slot < least)..].iter().take_while(|it| it.slot <= most)
        });
        let later = sorted.chain(&self.recent).filter(|it| it.epoch > epoch);
        let wanted = foldhash::HashSet::from_iter(slots);
        for (slot, &before) in pinned.chain(later.map(|it| (&it.slot, &it.before))) {
            if wanted.contains(slot) {
                bars.entry(*slot).or_insert((before != Time::MAX).then_some(before));
            }
        }
        bars
    }

    /// Forgets what only the epochs outside `kept` need.
    pub fn keep(&mut self, kept: &Retention) {
        let pin_before = |epoch| kept.pins().iter().rfind(|&&pin| pin < epoch).copied();
        for (pin, bars) in std::mem::take(&mut self.pinned) {
            if kept.holds(pin) {
                self.pinned.insert(pin, bars);
            } else if let Some(earlier) = pin_before(pin) {
                bars.into_iter().for_each(|(slot, bar)| self.pin(earlier, slot, bar));
            }
        }
        if let Some(last) = self.recent.last().filter(|it| it.epoch <= kept.horizon()) {
            self.end_run(last.epoch);
        }
        while let Some((_, run)) = self.runs.front().filter(|it| it.0 <= kept.horizon()).cloned() {
            for &Change { slot, epoch, before } in run.iter() {
                pin_before(epoch).into_iter().for_each(|pin| self.pin(pin, slot, before));
            }
            self.runs.pop_front();
        }
    }

    fn pin(&mut self, pin: Epoch, slot: u32, bar: Time) {
        self.pinned.entry(pin).or_default().entry(slot).or_insert(bar);
    }

    /// The memory that it takes. A tree's nodes may be half empty.
    pub fn bytes(&self) -> u64 {
        let pinned = self.pinned.values().map(|bars| bars.len() * 3 / 2);
        let items = pinned.chain(self.runs.iter().map(|it| it.1.len())).sum::<usize>();
        (items + self.recent.len()) as u64 * Self::ITEM_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kept_epoch_has_its_bars_while_others_are_forgotten() {
        let (mut former, slots) = (FormerBars::default(), Vec::from_iter(0..3000));
        let mut truth = vec![vec![None; slots.len()]];
        for epoch in 1..100 {
            let mut bars = truth[truth.len() - 1].clone();
            for slot in (0..3000).filter(|&it| crate::mix(it << 8 | epoch).is_multiple_of(4)) {
                former.note(slot as u32, Epoch(epoch), bars[slot as usize]);
                bars[slot as usize] = (epoch % 5 > 0).then_some(epoch as Time);
            }
            truth.push(bars);
        }
        for (horizon, pins) in [(0, &[][..]), (50, &[3, 5, 30]), (80, &[3, 30, 60]), (99, &[3])] {
            let kept = Retention::new(Epoch(horizon), pins.iter().copied().map(Epoch));
            former.keep(&kept);
            for epoch in (0..100).filter(|&it| kept.holds(Epoch(it))) {
                let mut bars = truth[99].clone();
                former.at(Epoch(epoch), &slots).iter().for_each(|it| bars[*it.0 as usize] = *it.1);
                assert_eq!(bars, truth[epoch as usize], "epoch {epoch}");
            }
        }
        former.keep(&Retention::new(Epoch(99), []));
        assert_eq!(former.bytes(), 0);
    }
}
