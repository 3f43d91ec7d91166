//! The times that slots had at earlier epochs, which an export of such an epoch needs.
//!
//! A replica's tables have only each node's newest [bar](crate::time::row_times) and its latest activity. What an epoch
//! replaces there is noted here. From format 14 on, these notes are saved with the nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use imbl::{OrdMap, Vector};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::disk::folder::{FileEntry, FileSet, Kind};
use crate::retention::Retention;
use crate::{Epoch, StoreError, Time};

/// So many changes are sorted into a run.
const RUN: usize = 1 << 14;

/// Until this epoch, the slot had this time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed(4))]
pub(crate) struct Change {
    pub slot: u32,
    pub epoch: Epoch,
    pub before: Time,
}

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct Former {
    /// For each pin, the times that it had and that changed before the next, as far as `runs` no longer say.
    pinned: BTreeMap<Epoch, OrdMap<u32, Time>>,
    /// The changes that came next, oldest run first. Each run has its last epoch.
    runs: Vector<(Epoch, Arc<[Change]>)>,
    /// The latest changes, in order of epoch.
    recent: Vector<Change>,
}

impl Former {
    /// The memory that a change takes, and the disk.
    pub const ITEM_BYTES: u64 = size_of::<Change>() as u64;

    /// Takes the contents of a file of [changes](Former::changes).
    pub fn load(changes: &[[u8; size_of::<Change>()]]) -> Self {
        let mut former = Self::default();
        changes.iter().for_each(|&change| former.note(zerocopy::transmute!(change)));
        former
    }

    /// Writes the changes from the epoch `since` up to that of `set`. `pace` is told each amount written, and may sleep.
    pub fn save(
        &self,
        since: Epoch,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let mut file = set.create(Kind::Former);
        for change in self.changes(since, set.epoch) {
            file.write(change.as_bytes())?;
            pace(size_of_val(&change));
        }
        file.finish(files)
    }

    /// Changes must be noted in order of epoch, and then of slot.
    pub fn note(&mut self, change: Change) {
        self.recent.push_back(change);
        if self.recent.len() == RUN {
            let mut run = Vec::from_iter(std::mem::take(&mut self.recent));
            run.sort_unstable();
            self.runs.push_back((change.epoch, run.into()));
        }
    }

    /// The times that an epoch had, of those of these slots whose times have changed since.
    pub fn at(&self, epoch: Epoch, slots: &[u32]) -> HashMap<u32, Time> {
        let mut times = HashMap::default();
        let Some((&least, &most)) = slots.iter().min().zip(slots.iter().max()) else {
            return times;
        };
        let pinned = self.pinned.range(epoch..).flat_map(|(_, times)| times.range(least..=most));
        let sorted = self.runs.iter().flat_map(|(_, run)| {
            run[run.partition_point(|it| it.slot < least)..].iter().take_while(|it| it.slot <= most)
        });
        let later = sorted.chain(&self.recent).filter(|it| { it.epoch } > epoch);
        let wanted = foldhash::HashSet::from_iter(slots);
        for (slot, before) in
            pinned.map(|it| (*it.0, *it.1)).chain(later.map(|it| (it.slot, it.before)))
        {
            if wanted.contains(&slot) {
                times.entry(slot).or_insert(before);
            }
        }
        times
    }

    /// The changes after one epoch and up to another, in the order in which they can be noted again. What a pin had
    /// counts as changed by the next epoch. They do not depend on where the runs end, in which replicas differ.
    pub fn changes(&self, after: Epoch, last: Epoch) -> impl DoubleEndedIterator<Item = Change> {
        let pinned = self.pinned.iter().flat_map(|(pin, times)| {
            times.iter().map(|(&slot, &before)| Change { slot, epoch: Epoch(pin.0 + 1), before })
        });
        let sorted = self.runs.iter().flat_map(|(_, run)| {
            let mut run = run.to_vec();
            run.sort_by_key(|it| it.epoch);
            run
        });
        let all = pinned.chain(sorted).chain(self.recent.iter().copied());
        all.filter(move |&Change { epoch, .. }| after < epoch && epoch <= last)
    }

    /// Forgets what only the epochs outside `kept` need. Such an epoch then gets the times of the next that is kept.
    pub fn keep(&mut self, kept: &Retention) {
        for (pin, times) in std::mem::take(&mut self.pinned) {
            if kept.holds(pin) {
                self.pinned.insert(pin, times);
            } else if kept.first_from(Epoch(0)) < pin {
                for (slot, before) in times {
                    self.pin(Change { slot, epoch: pin, before }, kept);
                }
            }
        }
        let is_old = |it: &Change| { it.epoch } <= kept.horizon();
        while let Some((last, run)) =
            self.runs.front().filter(|it| it.1.iter().any(is_old)).cloned()
        {
            let (old, rest): (Vec<_>, Vec<_>) = run.iter().copied().partition(is_old);
            old.into_iter().for_each(|change| self.pin(change, kept));
            self.runs.pop_front();
            if !rest.is_empty() {
                self.runs.push_front((last, rest.into()));
            }
        }
        while let Some(change) = self.recent.front().copied().filter(is_old) {
            self.pin(change, kept);
            self.recent.pop_front();
        }
    }

    /// Keeps a change for the last pin before it, unless that has an earlier one of its slot.
    fn pin(&mut self, Change { slot, epoch, before }: Change, kept: &Retention) {
        if let Some(&pin) = kept.pins().iter().rfind(|&&pin| pin < epoch) {
            self.pinned.entry(pin).or_default().entry(slot).or_insert(before);
        }
    }

    /// The memory that it takes. A tree's nodes may be half empty.
    pub fn bytes(&self) -> u64 {
        let pinned = self.pinned.values().map(|times| times.len() * 2);
        let items = pinned.chain(self.runs.iter().map(|it| it.1.len())).sum::<usize>();
        (items + self.recent.len()) as u64 * Self::ITEM_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kept_epoch_has_its_times_and_saves_the_same_whether_or_not_it_was_loaded() {
        let (mut former, slots) = (Former::default(), Vec::from_iter(0..3000));
        let mut truth = vec![vec![0; slots.len()]];
        for epoch in 1..100 {
            let mut times = truth[truth.len() - 1].clone();
            for slot in (0..3000).filter(|&it| crate::mix(it << 8 | epoch).is_multiple_of(4)) {
                let before = std::mem::replace(&mut times[slot as usize], epoch as Time);
                former.note(Change { slot: slot as u32, epoch: Epoch(epoch), before });
            }
            truth.push(times);
        }
        let saved = |it: &Former| Vec::from_iter(it.changes(Epoch(0), Epoch(99)));
        for (horizon, pins) in
            [(0, &[][..]), (50, &[3, 5, 30]), (20, &[3]), (80, &[3, 30, 60]), (99, &[3])]
        {
            let kept = Retention::new(Epoch(horizon), pins.iter().copied().map(Epoch));
            let mut loaded = Former::load(saved(&former).as_bytes().as_chunks().0);
            former.keep(&kept);
            loaded.keep(&kept);
            assert!(saved(&former) == saved(&loaded), "horizon {horizon}");
            for epoch in (0..100).filter(|&it| kept.holds(Epoch(it)) && (horizon != 20 || it >= 50))
            {
                for own in [&former, &loaded] {
                    let mut times = truth[99].clone();
                    own.at(Epoch(epoch), &slots)
                        .iter()
                        .for_each(|it| times[*it.0 as usize] = *it.1);
                    assert_eq!(times, truth[epoch as usize], "epoch {epoch}");
                }
            }
        }
        former.keep(&Retention::new(Epoch(99), []));
        assert_eq!(former.bytes(), 0);
    }
}
