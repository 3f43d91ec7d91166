//! Gives holes and marks to the entries that an epoch takes, and holes to those whose marks the clock reaches.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::fresh::Fresh;
use super::{Removing, Taken};
use crate::lists::count::EntryCount;
use crate::removed::Place;
use crate::removed::changes::Changes;
use crate::removed::holes::Hole;
use crate::removed::holes::NEVER;
use crate::removed::marks::Mark;
use crate::time::dates::Entry;
use crate::{Handle, ReadError, Time};

impl Removing<'_> {
    /// Moves those of some erased entries that are ahead of the clock to the clock, and returns the repeats that do so.
    ///
    /// A relation that merges repeats can have no marks. A mark names its entry by its number among those of its time, and a
    /// repeat may move another of them to an earlier time. No read sees the new date of an erased entry.
    pub(super) fn bring_forward(&self, erased: &mut [Taken]) -> Result<Vec<Entry>, ReadError> {
        let (mut repeats, time) = (Vec::new(), self.clock);
        if !(self.merges() && self.is_dated() && time > Time::MIN) {
            return Ok(repeats);
        }
        let mut ahead = Vec::from_iter(erased.iter_mut().filter(|it| it.place.0 > time));
        ahead.sort_unstable_by_key(|it| (it.slot, it.place));
        for list in ahead.chunk_by_mut(|a, b| a.slot == b.slot) {
            let ties = self.view.count_known(self.lists, &[(list[0].slot, time..time + 1)])?[0];
            for (ties, it) in (ties..).zip(list) {
                (it.place, it.removed_at) = ((time, ties), time);
                repeats.push(Entry { slot: it.slot, neighbor: it.neighbor, time, position: None });
            }
        }
        Ok(repeats)
    }

    pub(super) fn hide(&self, mut taken: Vec<Taken>, fresh: &Fresh) -> Result<Changes, ReadError> {
        let (before, mut changes) = (self.view.clock(), Changes::default());
        let due = self.removed.due(before, self.clock).into_iter();
        let mut reached = Vec::from_iter(due.map(|(slot, it)| (slot, it.place, it.removed_at)));
        let (mut counts, mut erased) = (BTreeMap::<Time, EntryCount>::new(), Vec::new());
        taken.sort_unstable_by_key(|it| (it.slot, it.place));
        for taken in taken.chunk_by(|a, b| a.slot == b.slot) {
            let marks = self.removed.marks.get(taken[0].slot);
            let marks = marks.map_or(Vec::new(), |it| it.at(self.epoch, before));
            for &Taken { slot, neighbor, is_self_loop, place, position, removed_at, is_erased } in
                taken
            {
                let by_commit = self.removed.by_commit.get(slot).filter(|_| !self.is_timed());
                let marked = marks.binary_search_by_key(&place, |it| it.place).map(|at| marks[at]);
                let is_first = match self.is_timed() {
                    true => marked.is_err() && !self.has_hole(slot, place),
                    false => by_commit.and_then(|it| it.at_position(position)).is_none(),
                };
                if is_first && place.0 >= self.removed.counted_before(slot) {
                    let known_at = if self.is_timed() { place.0 } else { Time::MIN };
                    *counts.entry(known_at).or_default() +=
                        EntryCount { entries: 1, self_loops: is_self_loop.into() };
                }
                // An erasure also takes the neighbor out of an earlier hole.
                if (is_first || is_erased) && !self.is_timed() {
                    let neighbor = if is_erased { Handle::MAX } else { neighbor };
                    let hole = Hole { position, removed: self.epoch, neighbor, ..Hole::default() };
                    changes.by_commit.push((slot, hole));
                }
                // An erased entry that is ahead of the clock is simply removed at its own time.
                if is_erased && place.0 <= self.clock {
                    erased.extend(
                        (self.is_timed() || self.is_dated()).then_some((slot, place, removed_at)),
                    );
                    continue;
                }
                let is_sooner = is_first || marked.is_ok_and(|it| removed_at < it.removed_at);
                if !is_sooner || !(self.is_timed() || self.is_dated()) {
                    continue;
                } else if removed_at > self.clock {
                    changes.marks.push((slot, Mark { place, epoch: self.epoch, removed_at }));
                } else {
                    reached.push((slot, place, removed_at));
                }
            }
        }
        changes.counts.extend(counts.into_iter().map(|(at, it)| (at, it.entries, it.self_loops)));

        let horizon = self.view.horizon_of(self.lists);
        reached.sort_unstable();
        reached.dedup_by_key(|it| (it.0, it.1));
        reached.retain(|&(slot, place, _)| place.0 >= horizon && !self.has_hole(slot, place));
        for (&(slot, place, removed_at), position) in
            reached.iter().zip(self.positions(&reached, fresh)?)
        {
            let hole = Hole { position, removed: self.epoch, removed_at, place, ..Hole::default() };
            changes.next_position = changes.next_position.max(position + 1);
            changes.by_time.push((slot, hole));
        }
        for (&(slot, place, _), position) in erased.iter().zip(self.positions(&erased, fresh)?) {
            let old = self
                .removed
                .by_time
                .get(slot)
                .and_then(|it| Some(it.position(it.at_place(place)?)));
            let (position, erased) = (old.unwrap_or(position), Some(self.epoch));
            changes.next_position = changes.next_position.max(position + 1);
            let hole = Hole {
                position,
                removed: NEVER,
                removed_at: Time::MAX,
                place,
                erased,
                ..Hole::default()
            };
            changes.by_time.push((slot, hole));
        }
        changes.by_time.sort_by_key(|it| it.0);
        Ok(changes)
    }

    pub(super) fn has_hole(&self, slot: u32, place: Place) -> bool {
        self.removed.by_time.get(slot).is_some_and(|it| it.at_place(place).is_some())
    }

    /// The positions of some entries that the clock has reached, as their lists' holes count. They are in order of slot.
    fn positions(
        &self,
        entries: &[(u32, Place, Time)],
        fresh: &Fresh,
    ) -> Result<Vec<u64>, ReadError> {
        let horizon = self.view.horizon_of(self.lists);
        let mut added = HashMap::from_iter(entries.iter().map(|it| (it.0, Vec::new())));
        for (slot, known_at) in fresh.entries.iter().filter(|_| !entries.is_empty()) {
            added.entry(*slot).and_modify(|all| all.push(*known_at));
        }
        added.values_mut().for_each(|all| all.sort_unstable());
        // The first hole in the window tells the position at which the window begins.
        let anchor = |slot| {
            let holes = self.removed.by_time.get(slot).filter(|_| horizon > Time::MIN)?;
            let first = Some(holes.count_before(horizon)).filter(|&at| at < holes.len())?;
            Some((holes.place(first), holes.position(first)))
        };
        let wanted = entries.iter().flat_map(|&(slot, place, _)| {
            [anchor(slot).map_or(horizon, |it| it.0.0), place.0].map(|end| (slot, horizon..end))
        });
        let counts = self.view.count_known(self.lists, &Vec::from_iter(wanted))?;
        let unanchored = if horizon > Time::MIN { self.removed.next_position } else { 0 };
        let position =
            |(&(slot, (known_at, ties), _), &[lead, stored]): (&(_, Place, _), &[u64; 2])| {
                let start =
                    anchor(slot).map_or(unanchored, |(place, position)| position - place.1 - lead);
                start + stored + added[&slot].partition_point(|&it| it < known_at) as u64 + ties
            };
        Ok(entries.iter().zip(counts.as_chunks().0).map(position).collect())
    }
}
