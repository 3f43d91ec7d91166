//! Finds a slot's items among all that wait for the clock, at any epoch that still has them in memory.
//!
//! It holds a [`Pointer`] to each item. An epoch's items are those of its own and earlier runs that are later than its
//! clock, and a pointer has both the run and the time. So one index serves every epoch, and a read builds nothing.
//!
//! The pointers are in immutable [levels](Level), which the states of a replica share. New ones go to the smallest of
//! a few *live* levels, as in a log-structured merge tree. A level is merged into the next larger one once copying it
//! has cost as much as that merge does. When the largest is merged, the pointers that the clock has reached move to
//! a *past* level, which only reads of earlier epochs look at. journal/lagging-feeds.md has the other designs.

use std::sync::Arc;

use super::level::{Level, Pointer, take_reached};
use crate::Time;

/// With more, applying an epoch copies fewer pointers, and a read looks in more places.
const LIVE_LEVELS: usize = 3;
/// Past levels are merged until they have this many pointers, or this share of the largest live level's.
const PAST_POINTERS: usize = 1 << 15;
const PAST_SHARE: usize = 4;

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct Index {
    /// Oldest first. Each has the latest time in it or in an earlier one.
    past: Vec<(Time, Arc<Level>)>,
    /// Largest first. Each has the number of pointers that were copied to make it, since it was last empty.
    live: Vec<(usize, Arc<Level>)>,
}

impl Index {
    /// Adds some pointers, which must be in order, at an epoch with this clock.
    pub fn add(&mut self, mut new: Vec<Pointer>, clock: Time) {
        let mut copied = new.len();
        while let Some((before, level)) = self.live.last()
            && (self.live.len() >= LIVE_LEVELS || copied >= level.pointers.len())
        {
            new = level.merged_with(&new);
            copied = before + new.len();
            self.live.pop();
        }
        if self.live.is_empty() {
            let reached = take_reached(&mut new, clock);
            self.retire(reached, new.len());
        }
        self.live.extend(Level::new(new).map(|level| (copied, level.into())));
    }

    /// Makes a past level, while the largest live one has this many pointers.
    fn retire(&mut self, mut reached: Vec<Pointer>, live: usize) {
        while let Some((_, level)) = self.past.last()
            && level.pointers.len() < (2 * reached.len()).min(PAST_POINTERS.max(live / PAST_SHARE))
        {
            reached = level.merged_with(&reached);
            self.past.pop();
        }
        let reach = self.past.last().map_or(Time::MIN, |it| it.0);
        self.past.extend(Level::new(reached).map(|level| (reach.max(level.latest), level.into())));
    }

    /// Changes or removes each pointer. That must not change their order.
    pub fn change(&mut self, change: impl Fn(Pointer) -> Option<Pointer>) {
        let changed = |level: &Level| {
            let mut all = Vec::with_capacity(level.pointers.len());
            all.extend(level.pointers.iter().copied().filter_map(&change));
            all
        };
        let Self { past, live } = std::mem::take(self);
        past.into_iter().for_each(|(_, level)| self.retire(changed(&level), 0));
        let live = live
            .into_iter()
            .map(|(copied, level)| Some((copied, Level::new(changed(&level))?.into())));
        self.live = live.flatten().collect();
    }

    /// The levels that have a pointer later than `clock`, newest first.
    #[inline(always)]
    pub fn levels_after(&self, clock: Time) -> impl Iterator<Item = &Level> + Clone {
        let past = self.past.iter().rev().take_while(move |it| it.0 > clock).map(|it| &*it.1);
        self.live
            .iter()
            .rev()
            .map(|it| &*it.1)
            .chain(past)
            .filter(move |level| level.latest > clock)
    }

    /// A key's pointers that are later than `clock`, and not later than `until`, in order.
    #[inline]
    pub fn find(&self, key: u32, clock: Time, until: Time) -> Merged<'_> {
        let levels = self.levels_after(clock).filter(|level| level.may_have(key));
        let found = levels.map(|level| &level.pointers[level.find(key, clock, until)]);
        Merged(found.filter(|it| !it.is_empty()).collect())
    }

    /// The memory of the live levels. A merge of them all takes as much again, until readers have left the old ones.
    pub fn live_bytes(&self) -> u64 {
        self.live.iter().map(|it| it.1.pointers.len() as u64 * Level::POINTER_BYTES).sum()
    }

    /// Every level.
    pub fn levels(&self) -> impl Iterator<Item = &Level> {
        self.live.iter().map(|it| &*it.1).chain(self.past.iter().map(|it| &*it.1))
    }
}

/// Goes through the pointers of several levels in order, from either end.
pub(crate) struct Merged<'a>(Vec<&'a [Pointer]>);

impl Iterator for Merged<'_> {
    type Item = Pointer;

    fn next(&mut self) -> Option<Pointer> {
        let rest = self.0.iter_mut().filter(|it| !it.is_empty());
        rest.min_by_key(|it| it[0])?.split_off_first().copied()
    }
}

impl DoubleEndedIterator for Merged<'_> {
    fn next_back(&mut self) -> Option<Pointer> {
        self.0.iter_mut().max_by_key(|it| it.last().copied())?.split_off_last().copied()
    }
}
