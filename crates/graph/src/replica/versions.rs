//! Decides what becomes of the rows that an epoch commits to a group: each is stored, waits for the clock, or is
//! superseded.
//!
//! The result is that of taking all of a node's rows in the order in which they became known, whichever feed was
//! faster.

use std::collections::BTreeMap;

use foldhash::HashSet;

use super::births::{Arrival, Births};
use crate::nodes::When;
use crate::state::RowsState;
use crate::time::row_times::{self, Claim};
use crate::time::tables::TimeTables;
use crate::time::waitlist::{self, Item, Role};
use crate::{Position, Time};

/// One group, as an epoch finds it.
pub(super) struct Versions<'a, 'd> {
    pub group: &'a RowsState,
    pub tables: &'a TimeTables,
    pub before: When,
    /// The clock at the end of the epoch.
    pub clock: Time,
    /// See [`Part::may_wait`](crate::Part::may_wait).
    pub may_wait: bool,
    pub births: &'d Births<'a>,
    /// Whether the epoch has put a new node in a slot, which may still have the rows of an earlier one.
    pub is_new: &'d dyn Fn(u32) -> bool,
}

/// What an epoch changes in a group.
#[derive(Default)]
pub(super) struct Outcome<'a> {
    /// The rows to append to the store, with any that have ended their wait.
    pub stored: Vec<Arrival<'a>>,
    pub times: row_times::Changes,
    pub waiting: waitlist::Changes,
}

impl<'a> Versions<'a, '_> {
    /// Takes the epoch's rows in order of commit.
    pub fn sort_out(&self, mut rows: Vec<Arrival<'a>>) -> Outcome<'a> {
        if self.group.schema.timed.is_none() {
            return Outcome { stored: rows, ..Outcome::default() };
        }
        self.keep_backfills(&mut rows);
        self.follow_imported(&mut rows);
        let due = self.tables.waiting[self.group.table()].due(self.before.clock..=self.clock);
        rows.splice(..0, due.map(|it| Arrival::of(it, self.group)));
        let may_hold = |row: &Arrival| {
            row.role.holds(|| self.births.of(row.slot))
                || matches!(row.role, Role::IfOlder(time) if time > self.clock)
        };
        rows.retain(may_hold);
        if self.may_wait && !rows.is_sorted_by_key(|it| (self.waits(it), it.time)) {
            rows.sort_by_key(|it| (self.waits(it), it.time));
        }
        let are_first = self.find_firsts(&mut rows);
        let claims = rows.iter().zip(are_first).map(|(row, creates)| {
            let Arrival { slot, time: known_at, given, write, .. } = *row;
            let (waits, keeps_order) = (self.waits(row), self.may_wait);
            Claim { slot, creates, known_at, given, write, waits, keeps_order }
        });
        let newest = self.group.store.newest_times(&Vec::from_iter(rows.iter().map(|it| it.slot)));
        let (are_kept, mut times) =
            self.tables.row_times[self.group.table()].judge(claims.zip(newest));
        let mut are_kept = are_kept.into_iter();
        rows.retain(|_| are_kept.next() == Some(true));
        let ahead = rows.split_off(rows.partition_point(|it| !self.waits(it)));
        let waiting = self.enlist(ahead, &rows, &mut times);
        Outcome { stored: rows, times, waiting }
    }

    /// A node that has yet to be created may have stored rows, from `import_features`. Its creation then brings no
    /// first row, which would replace them.
    fn keep_backfills(&self, rows: &mut Vec<Arrival<'a>>) {
        let of_unborn = |row: &Arrival| row.role != Role::Plain && !(self.is_new)(row.slot);
        let slots = Vec::from_iter(rows.iter().filter(|it| of_unborn(it)).map(|it| it.slot));
        let mut have_rows = self.group.store.has_rows(&slots).into_iter();
        rows.retain_mut(|row| {
            !(of_unborn(row) && have_rows.next() == Some(true))
                || matches!(std::mem::replace(&mut row.role, Role::Plain), Role::IfOlder(_))
        });
    }

    /// An imported row may be later than any time that has been written. A row without a time still replaces it.
    /// It need not wait, unless an earlier row of that time does. Only rows that need not keep their `follows_imported`.
    fn follow_imported(&self, rows: &mut [Arrival<'a>]) {
        let slots =
            HashSet::from_iter(rows.iter().filter(|it| it.follows_imported).map(|it| it.slot));
        let rows = Vec::from_iter(rows.iter_mut().filter(|it| slots.contains(&it.slot)));
        let newest = self.group.store.newest_times(&Vec::from_iter(rows.iter().map(|it| it.slot)));
        let (waiting, When { epoch, clock, .. }) =
            (&self.tables.waiting[self.group.table()], self.before);
        // The nodes for which this epoch has had a row that waits, with the time of their newest stored one.
        let mut tied = HashSet::default();
        for (row, newest) in rows.into_iter().zip(newest) {
            let follows = row.follows_imported && row.time <= newest && !(self.is_new)(row.slot);
            if follows {
                (row.time, row.given) = (newest, row.given.and(Some(newest)));
            }
            row.follows_imported = follows
                && !tied.contains(&row.slot)
                && waiting.of_slot(row.slot, (epoch, clock), newest).next().is_none();
            tied.extend((row.time == newest && self.waits(row)).then_some(row.slot));
        }
    }

    fn waits(&self, row: &Arrival) -> bool {
        self.may_wait && row.time > self.clock && !row.follows_imported
    }

    /// Says for each row whether the store has none of its node by then. In a group that was added later, a node's
    /// first version comes after one of zeros, which serves for reads of the past, so those are added.
    fn find_firsts(&self, rows: &mut Vec<Arrival<'a>>) -> Vec<bool> {
        if !(self.group.is_sparse() || rows.last().is_some_and(|it| self.waits(it))) {
            return rows.iter().map(|it| it.role.is_first()).collect();
        }
        let have_rows = self.group.store.has_rows(&Vec::from_iter(rows.iter().map(|it| it.slot)));
        let (mut are_first, mut begun) = (Vec::new(), HashSet::default());
        for (row, has_rows) in std::mem::take(rows).into_iter().zip(have_rows) {
            let mut push = |row, is_first| {
                rows.push(row);
                are_first.push(is_first);
            };
            let had_none = (self.is_new)(row.slot) || !has_rows;
            if self.waits(&row) {
                push(row, had_none && !begun.contains(&row.slot));
            } else if !had_none || !begun.insert(row.slot) || row.role.is_first() {
                push(row, row.role.is_first());
            } else if row.time == Time::MIN || (row.given.is_none() && self.clock == Time::MIN) {
                push(Arrival { time: Time::MIN, ..row }, true);
            } else {
                push(
                    Arrival { time: Time::MIN, given: None, bytes: &self.group.zeros, ..row },
                    true,
                );
                push(row, false);
            }
        }
        are_first
    }

    /// Puts the rows that are `ahead` on the waitlist. A row there that became known after its `row_time` is
    /// superseded by any before it that was given a later one. If it has been acknowledged already, it is counted
    /// for the write that supersedes it. But an export has only the last waiting row of each time, so one that
    /// another hides is not counted, and a copy gives the same count.
    fn enlist(
        &self,
        ahead: Vec<Arrival<'a>>,
        stored: &[Arrival<'a>],
        times: &mut row_times::Changes,
    ) -> waitlist::Changes {
        let (waiting, When { epoch, clock, .. }) =
            (&self.tables.waiting[self.group.table()], self.before);
        let (mut changes, mut left_out) = (waitlist::Changes::default(), HashSet::default());
        let is_late = |row: &Arrival| row.given.is_some_and(|given| given < row.time);
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        if waiting.has_late_past(self.clock) || ahead.iter().any(is_late) {
            for (at, row) in ahead.iter().chain(stored).enumerate() {
                let earlier = || {
                    let all = waiting.of_slot(row.slot, (epoch, self.clock.max(clock)), Time::MAX);
                    let all = all.filter(|it| it.1.role.holds(|| self.births.of(row.slot)));
                    all.map(|(key, item)| (Arrival::of(item, self.group), Err(key))).collect()
                };
                nodes.entry(row.slot).or_insert_with(earlier).push((*row, Ok(at)));
            }
        }
        for mut rows in nodes.into_values() {
            rows.sort_by_key(|it| it.0.time);
            let mut bar = (Time::MIN, Position::default(), false);
            for (at, &(row, place)) in rows.iter().enumerate() {
                let next = rows.get(at + 1).filter(|it| it.1.is_err() && !row.role.is_first());
                let is_hidden = next.is_some_and(|it| it.0.time == row.time);
                match (row.given, place) {
                    (None, _) => {}
                    (Some(given), _) if given >= bar.0 => {
                        bar = (given, row.write, row.skips_hidden)
                    }
                    (_, Ok(at)) => {
                        left_out.insert(at);
                        times.count_superseded(row.write);
                    }
                    (_, Err(key)) => {
                        changes.withdrawn.push(key);
                        if !(is_hidden && bar.2) {
                            times.count_superseded(bar.1);
                        }
                    }
                }
            }
        }
        let kept = ahead.into_iter().enumerate().filter(|it| !left_out.contains(&it.0));
        for (_, Arrival { slot, time, given, role, bytes, .. }) in kept {
            changes.push_row(Item { slot, time, given, role, bytes: Default::default() }, bytes);
        }
        changes
    }
}

impl<'a> Arrival<'a> {
    /// A row that has been waiting. Its write has been acknowledged, and is not named.
    fn of(item @ &Item { slot, time, given, role, .. }: &'a Item, group: &'a RowsState) -> Self {
        let bytes = item.row(&group.zeros);
        Self {
            slot,
            time,
            given,
            role,
            follows_imported: false,
            skips_hidden: false,
            bytes,
            write: Position::default(),
        }
    }
}
