//! Finding the rows that [wait](crate::time::waitlist) for the clock. A node's waiting rows come after all its stored ones.

use std::ops::RangeInclusive;

use super::View;
use super::spans::BLOCK;
use crate::nodes::When;
use crate::time::waitlist::{Item, Role, Wait, Waitlist};
use crate::{RowSteps, Time};

/// The rows of a group that wait at a view's epoch.
pub(super) struct WaitingRows<'a> {
    view: &'a View,
    list: &'a Waitlist,
    steps: RowSteps,
}

impl View {
    /// It is `None` if a read of the newest rows, or one as of these times, can see none.
    #[inline]
    pub(super) fn waiting_rows(&self, as_of: Option<&[Time]>) -> Option<WaitingRows<'_>> {
        let (group, clock) = (&self.state.rows[self.group.as_ref()?.0], self.when.clock);
        let list = self.times().waiting.get(group.table()).filter(|it| it.reaches_past(clock))?;
        let is_past = as_of.is_some_and(|times| times.iter().all(|&time| time < clock));
        (!is_past || self.has_unborn()).then(|| WaitingRows {
            view: self,
            list,
            steps: group.schema.row_steps(),
        })
    }

    fn has_unborn(&self) -> bool {
        self.times().creations().reaches_past(self.when.clock)
    }

    /// The creation of no node in a lower slot waits for the clock.
    pub(super) fn least_unborn(&self) -> u32 {
        let waiting = self.times().waiting.get(self.nodes().of_type);
        waiting.map_or(u32::MAX, |it| it.least_slot(self.when.clock))
    }

    /// Returns a test of whether the node in a slot may have been created after a time. It seldom misses the cache.
    #[inline(always)]
    pub(super) fn may_be_unborn(&self) -> impl Fn(u32, Time) -> bool {
        let (created, clock) = (&self.nodes().slots.created, self.when.clock);
        let waiting = self.times().waiting.get(self.nodes().of_type);
        let least = self.least_unborn();
        #[inline(always)]
        move |slot, time| {
            created.may_be_after(slot, time)
                || (slot >= least && waiting.is_some_and(|it| it.may_have(slot, clock)))
        }
    }
}

impl<'a> WaitingRows<'a> {
    /// A slot's rows up to a time, oldest first.
    pub fn of_slot(&self, slot: u32, until: Time) -> impl DoubleEndedIterator<Item = &'a Item> {
        let (view, when) = (self.view, self.view.when);
        let all = self.list.of_slot(slot, (when.epoch, when.clock), until).map(|it| it.1);
        all.filter(move |row| row.role.holds(|| view.created_at(slot)))
    }

    /// The row that a read gets, if that is one of these. A node's first row answers for any earlier time too.
    #[inline]
    fn find(&self, slot: u32, as_of: Option<Time>) -> Option<&'a Item> {
        let until = as_of.map_or(Time::MAX, |time| self.steps.floor(time));
        let first = || self.of_slot(slot, Time::MAX).next().filter(|it| it.role.is_first());
        self.of_slot(slot, until).next_back().or_else(first)
    }

    /// Calls `each` with the place and the row of every slot for which [`WaitingRows::find`] finds one, in order.
    pub fn find_all(
        &self,
        slots: &[u32],
        as_of: Option<&[Time]>,
        mut each: impl FnMut(usize, &'a Item),
    ) {
        let Some(times) = as_of else { return self.search(slots, None, each) };
        let places = self.doubtful(slots, times);
        let (slots, times): (Vec<_>, Vec<_>) =
            places.iter().map(|&at| (slots[at], times[at])).unzip();
        self.search(&slots, Some(&times), |at, row| each(places[at], row));
    }

    /// The places of the slots for which [`WaitingRows::find`] may find a row. Those are read as of a step that
    /// begins after the clock, or their nodes are not yet created.
    fn doubtful(&self, slots: &[u32], times: &[Time]) -> Vec<usize> {
        const TOGETHER: usize = 32;
        let (clock, least, next_step) =
            (self.view.when.clock, self.view.least_unborn(), self.next_step());
        let may_be_unborn =
            |slot| slot >= least && self.view.times().creations().may_have(slot, clock);
        let (mut places, chunks) = (Vec::new(), slots.chunks(TOGETHER).zip(times.chunks(TOGETHER)));
        for (first, (slots, times)) in (0..).step_by(TOGETHER).zip(chunks) {
            // Nearly always none is, which a loop without branches shows sooner.
            let each = slots.iter().zip(times);
            if each.clone().fold(false, |any, it| any | (*it.0 >= least) | (*it.1 >= next_step)) {
                let are_doubtful =
                    each.map(|(&slot, &time)| time >= next_step || may_be_unborn(slot));
                places.extend((first..).zip(are_doubtful).filter_map(|it| it.1.then_some(it.0)));
            }
        }
        places
    }

    fn search(&self, slots: &[u32], as_of: Option<&[Time]>, mut each: impl FnMut(usize, &'a Item)) {
        let When { epoch, clock, .. } = self.view.when;
        for (first, block) in (0..).step_by(BLOCK).zip(slots.chunks(BLOCK)) {
            self.list.last_of_each::<BLOCK>(block, (epoch, clock), |at, last| {
                let (slot, as_of) = (block[at], as_of.map(|times| times[first + at]));
                let is_read = |row: &&Item| {
                    row.role == Role::Plain
                        && as_of.is_none_or(|time| row.time <= self.steps.floor(time))
                };
                last.filter(is_read)
                    .or_else(|| self.find(slot, as_of))
                    .inspect(|row| each(first + at, row));
            });
        }
    }

    /// Takes these rows into account in the [`ranges`](View::row_ranges) that the store has given.
    pub fn correct_ranges(
        &self,
        slots: &[u32],
        times: &[Time],
        ranges: &mut [RangeInclusive<Time>],
    ) {
        let next_step = self.next_step();
        for (at, range) in ranges.iter_mut().enumerate().filter(|it| *it.1.end() >= next_step) {
            *range = *range.start()..=self.end(slots[at], times[at]).min(*range.end());
        }
        self.find_all(slots, Some(times), |at, row| {
            ranges[at] = self.start(row)..=self.end(slots[at], times[at]);
        });
    }

    /// The first step that begins after the clock. Before it, a read gets none of these rows but a node's first.
    fn next_step(&self) -> Time {
        self.steps.ceiling(self.view.when.clock.saturating_add(1))
    }

    /// The earliest time as of which a read gets a row.
    fn start(&self, row: &Item) -> Time {
        if row.role.is_first() { row.time } else { self.steps.ceiling(row.time) }
    }

    /// The last time before a read gets another of these rows than as of `time`.
    fn end(&self, slot: u32, time: Time) -> Time {
        let later = self.of_slot(slot, Time::MAX).filter(|it| !it.role.is_first());
        later.map(|it| self.start(it)).find(|&it| it > time).map_or(Time::MAX, |it| it - 1)
    }

    /// A slot's rows as an export has them, oldest first. Of those with the same time it has a node's first row and
    /// the last, which gets the latest `row_time` among them.
    pub fn exported(&self, slot: u32) -> Vec<(&'a Item, Wait)> {
        let (when, mut all) = (self.view.when, Vec::<(&Item, Wait)>::new());
        for row in self.of_slot(slot, Time::MAX) {
            let if_older = match row.role {
                Role::Plain | Role::IfOlder(_) => Some(row.time),
                Role::IfCreated(_) => None,
                Role::First(created) => {
                    let mut rows = self.list.of_slot(slot, (when.epoch, when.clock), Time::MAX);
                    rows.find(|it| it.1.role == Role::IfOlder(created)).map(|it| it.1.time)
                }
            };
            let tied = all.pop_if(|(last, _)| last.time == row.time && !last.role.is_first());
            all.push((
                row,
                Wait { given: row.given.max(tied.and_then(|it| it.1.given)), if_older },
            ));
        }
        all
    }

    /// A slot's rows that some read can return, oldest first.
    pub fn versions(&self, slot: u32) -> Vec<&'a Item> {
        let mut all = Vec::from_iter(self.of_slot(slot, Time::MAX).rev());
        all.dedup_by(|row, next| !row.role.is_first() && self.start(row) == self.start(next));
        all.reverse();
        all
    }
}
