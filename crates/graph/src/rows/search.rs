//! Finds the version of a row that a read gets: the newest at its epoch, or the one as of a time.
//!
//! As of a time, the [sealed steps](super::sealed) are asked first, and the [index](super::index) only if none of
//! them has the node. Each stage runs over a block of nodes, so that their cache misses overlap.

use std::ops::{Range, RangeInclusive};

use super::file::{Key, RowFile};
use super::files::file_at;
use super::index::History;
use super::lease::Lease;
use super::version::{Location, Version};
use crate::machine::{Subset, prefetch_all};
use crate::{Damage, ReadError, Time};

/// How many nodes go through each stage of a search together.
pub(super) const BLOCK: usize = 256;

/// Where the rows of a block of slots are, as of their times.
pub(super) struct Division {
    /// For each that is sealed, its step and its key there. The others' steps are beyond the last.
    pub steps: [u32; BLOCK],
    pub keys: [u32; BLOCK],
}

impl Default for Division {
    fn default() -> Self {
        Self { steps: [0; BLOCK], keys: [0; BLOCK] }
    }
}

impl Lease {
    /// Says which rows of up to [`BLOCK`] slots are sealed.
    #[inline(always)]
    pub(super) fn divide(
        &self,
        slots: &[u32],
        times: &[Time],
        Division { steps, keys }: &mut Division,
    ) -> Result<(), ReadError> {
        let sealed = self.sealed();
        sealed.find((slots, times), steps, keys);
        if !sealed.is_all_certain(times, self.epoch)
            && let Some(step) = self.store.step()
        {
            let doubtful = Subset::below(slots.len(), |at| {
                let own = steps[at] as usize;
                own < sealed.len() && !sealed.is_certain(own, times[at], self.epoch)
            });
            self.search_some(slots, None, &doubtful, |at, newest, _| {
                if newest.stamp.is_first() || newest.time <= step.floor(times[at]) {
                    steps[at] = u32::MAX;
                }
            })?;
        }
        Ok(())
    }

    /// Appends, for each slot, the range of times that have the same row as its time. No range begins before
    /// the step of the `horizon`, since a sealed version's start is known only from the version before it.
    pub fn ranges(
        &self,
        (slots, times): (&[u32], &[Time]),
        horizon: Time,
        created: impl Fn(u32) -> Time,
        ranges: &mut Vec<RangeInclusive<Time>>,
    ) -> Result<(), ReadError> {
        let row_step = self.store.step();
        let least = row_step.as_ref().map_or(horizon, |step| step.floor(horizon));
        for (first, (slots, times)) in
            (0..).step_by(BLOCK).zip(slots.chunks(BLOCK).zip(times.chunks(BLOCK)))
        {
            let found = &mut Division::default();
            self.divide(slots, times, found).map_err(|error| error.after(first))?;
            let (start, sealed) = (ranges.len(), self.sealed());
            ranges.resize(start + slots.len(), Time::MIN..=Time::MAX);
            let [in_steps, unsealed] =
                Subset::partition(&found.steps[..slots.len()], |&it| (it as usize) < sealed.len());
            for at in in_steps.iter() {
                let (step, key) = (found.steps[at] as usize, found.keys[at]);
                let from = sealed.start(slots[at], step, key);
                let from = from.filter(|&from| from > least).unwrap_or_else(|| created(slots[at]));
                ranges[start + at] = from.max(least)..=sealed.steps[step].end_of(key) - 1;
            }
            let searched =
                self.search_some(slots, Some(times), &unsealed, |at, version, (history, place)| {
                    let next = (place + 1 < history.len()).then(|| history.get(place + 1));
                    let next = next.filter(|next| next.stamp.epoch() <= self.epoch);
                    if let Some(step) = &row_step {
                        let (from, last) = step.range(&version, next.as_ref()).into_inner();
                        ranges[start + at] = from.max(least)..=last;
                    }
                });
            searched.map_err(|error| error.after(first))?;
        }
        Ok(())
    }

    /// Calls `each` with the time and the row of each version of a node that a read as of `horizon` or
    /// later can return. Of those versions, oldest first, only the ones with an index in `wanted` are
    /// read and passed on. `next` is the time of a row that comes after them all, if there is one.
    ///
    /// Returns how many there are, or `wanted.end` if that is less.
    pub fn versions(
        &self,
        slot: u32,
        (horizon, next): (Time, Option<Time>),
        wanted: Range<usize>,
        mut each: impl FnMut(i64, &[u8]),
    ) -> Result<usize, Damage> {
        let (store, history, sealed) =
            (&*self.store, self.store.index.history(slot), self.sealed());
        let (count, mut bytes) = (history.count_at(self.epoch), vec![0; store.shape.cell_bytes]);
        let Some(newest) = count.checked_sub(1).map(|last| history.get(last)) else {
            return Ok(0);
        };
        let mut read = |file: &RowFile, location: Location, each: &mut dyn FnMut(&[u8])| {
            file.read(location, &mut bytes)?;
            file.check(location, &bytes).map(|cell| each(cell.row))
        };
        let (row_step, mut listed) = (store.step(), 0);
        // The versions that end after this are the epoch's newest, or those of later epochs.
        let last_end = row_step.as_ref().filter(|_| !newest.stamp.is_first());
        let last_end = last_end.map_or(Time::MIN, |step| step.ceiling(newest.time));
        for (step, key) in sealed.versions_after(slot, horizon.saturating_sub(1)) {
            let (end, (file, location)) =
                (sealed.steps[step].end_of(key), sealed.steps[step].locate(key));
            if end > last_end || listed >= wanted.end {
                break;
            }
            let is_young_first = |key: Key| key.stamp.is_first() && horizon <= key.time;
            if horizon < end || is_young_first(file.key(location)?) {
                if listed >= wanted.start {
                    let time = file.key(location)?.time;
                    read(file, location, &mut |row| each(time, row))?;
                }
                listed += 1;
            }
        }
        let is_shown = |&at: &u32| {
            let next = match at + 1 < count {
                true => Some(history.get(at + 1)),
                false => next.map(|time| Version { time, ..newest }),
            };
            next.is_none_or(|next| {
                let pair = [&history.get(at), &next];
                row_step.as_ref().is_some_and(|it| it.shows_unsealed(pair, horizon, sealed.through))
            })
        };
        let (left, skipped) =
            (wanted.end.saturating_sub(listed), wanted.start.saturating_sub(listed));
        let shown = (0..count).filter(is_shown).take(left).inspect(|_| listed += 1);
        for version in shown.skip(skipped).map(|at| history.get(at)) {
            if let Some(cell) = self.checked(slot, version)? {
                each(version.time, cell.row);
            } else {
                let location = version.location.expect("a row leaves memory only once it is saved");
                let files = store.files.current();
                read(file_at(&files, location), location, &mut |row| each(version.time, row))?;
            }
        }
        Ok(listed)
    }

    /// The time of a node's newest version at this epoch, if it has any, and whether a later epoch has another.
    pub fn newest_time(&self, slot: u32) -> Option<(Time, bool)> {
        let history = self.store.index.history(slot);
        let count = history.count_at(self.epoch);
        Some((history.get(count.checked_sub(1)?).time, count < history.len()))
    }

    /// As [`Lease::search`], for `some` of a block of slots.
    #[inline(always)]
    pub(super) fn search_some(
        &self,
        slots: &[u32],
        times: Option<&[Time]>,
        some: &Subset<BLOCK>,
        mut each: impl FnMut(usize, Version, (History, u32)),
    ) -> Result<(), ReadError> {
        let (mut places, mut chosen, mut count) = ([0; BLOCK], [0; BLOCK], 0);
        for at in some.iter() {
            (places[count], chosen[count], count) = (at, slots[at], count + 1);
        }
        let time = times.map(|times| move |at: usize| times[places[at]]);
        let each = |at: usize, version, history: (History, u32)| each(places[at], version, history);
        self.search(&chosen[..count], time, each).map_err(|error| match error {
            ReadError::Unknown(at) => ReadError::Unknown(places[at]),
            other => other,
        })
    }

    /// Finds in the index the version of each slot's row that a read as of its time gets, or the newest if there are
    /// no times. It calls `each` with the slot's index in `slots`, the version, and the history
    /// with the version's index in it. A node that was created after its time gets its first version.
    ///
    /// The search looks only at times. The version that it finds is seldom newer than the reader's
    /// epoch, and is corrected afterwards if it is.
    #[inline(always)]
    pub(super) fn search(
        &self,
        slots: &[u32],
        time: Option<impl Fn(usize) -> i64>,
        mut each: impl FnMut(usize, Version, (History, u32)),
    ) -> Result<(), ReadError> {
        let (index, mut found) = (&self.store.index, Vec::with_capacity(BLOCK));
        let (as_of, mut searches) =
            (time.and_then(|time| Some((self.store.step()?, time))), Vec::new());
        for (first, block) in (0..).step_by(BLOCK).zip(slots.chunks(BLOCK)) {
            prefetch_all(block, |&slot, fetch| index.prefetch_node(slot, fetch));
            let histories = block.iter().map(|&slot| index.history(slot));
            found.extend(histories.map(|it| (it, (it.len().saturating_sub(1), 0))));
            if let Some((step, time)) = &as_of {
                let sought =
                    (first..).zip(&found).map(|(at, it)| it.0.search(step.floor(time(at))));
                searches.extend(sought);
                let (mut wide, pages) = (Subset::<BLOCK>::default(), &index.pages);
                searches.iter().enumerate().for_each(|(at, it)| wide.add_if(it.is_wide(), at));
                while !wide.is_empty() {
                    prefetch_all(wide.iter(), |at, fetch| searches[at].prefetch_step(pages, fetch));
                    wide.retain(|at| {
                        searches[at].step(pages);
                        searches[at].is_wide()
                    });
                }
                prefetch_all(&searches, |search, fetch| search.prefetch_rest(pages, fetch));
                let finished = searches.drain(..).map(|search| search.finish(pages));
                found.iter_mut().zip(finished).for_each(|(it, place)| it.1 = place);
            } else {
                found.iter_mut().for_each(|(it, (place, record))| *record = it.record(*place));
            }
            prefetch_all(&found, |(it, (_, record)), fetch| it.prefetch(*record, fetch));
            for (at, (history, (place, record))) in (first..).zip(found.drain(..)) {
                let version = history.read(record);
                if history.len() > 0 && version.stamp.epoch() <= self.epoch {
                    each(at, version, (history, place));
                } else {
                    let count = history.count_at(self.epoch);
                    let place = count.checked_sub(1).ok_or(ReadError::Unknown(at))?;
                    each(at, history.get(place), (history, place));
                }
            }
        }
        Ok(())
    }
}
