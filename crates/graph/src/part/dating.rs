//! Gives a committed part's records their final times, by the rules in [`shoal_types::dating`].

use std::iter::repeat;

use shoal_types::dating::Dating;

use super::{ListsPart, Part, RowTraits, RowsPart};
use crate::{Schema, Time};

impl Part {
    /// Dates what was written without a time. Call it first, for a write that was committed in format 13 or later.
    pub fn date(&mut self, dating: Dating, schema: &Schema) {
        (self.may_wait, self.dating) = (true, Some(dating));
        if self.is_backfill {
            return;
        }
        let least = if self.edges_follow_latest { dating.latest } else { Time::MIN };
        for (_, nodes) in self.nodes.iter_mut() {
            nodes
                .active_if_new
                .extend(nodes.active_if_existing.iter().filter(|_| dating.has_feeds));
            let active = nodes.active_ids.iter_mut().map(|it| &mut it.1);
            let active = active.chain(nodes.active_if_new.iter_mut().map(|it| &mut it.2));
            active.for_each(|time| *time = dating.holds_from(*time, false));
            nodes.untimed_sources.iter_mut().for_each(|(_, time)| *time = least.max(*time));
        }
        self.rows.iter_mut().for_each(|(_, rows)| rows.date(dating));
        for (table, lists) in self.lists.iter_mut() {
            for it in &mut lists.removals {
                it.known_at = dating.holds_from(it.known_at, it.follows_latest);
            }
            if schema.relation_of(table).is_some_and(|it| it.is_untimed) {
                lists.dates.resize(lists.entries.len(), dating.latest);
                let given = lists.given_dates.iter().chain(repeat(&Time::MIN));
                let undated = lists.dates.iter_mut().zip(given).filter(|it| *it.1 == Time::MIN);
                undated.for_each(|(time, _)| *time = least.max(*time));
            }
        }
    }

    /// Makes every edge and row known no earlier than `clock`, the clock just before this write. Then
    /// sorts the entries by when they became known, with ties in the write's order.
    pub fn stamp(&mut self, clock: Time, schema: &Schema) {
        if self.is_backfill {
            return;
        }
        let delay = |time: &mut Time| *time = clock.max(*time);
        for (_, nodes) in self.nodes.iter_mut() {
            nodes.active_ids.iter_mut().for_each(|(_, time)| delay(time));
            nodes.all_sources().for_each(|(_, time)| delay(time));
        }
        self.rows.iter_mut().flat_map(|(_, rows)| &mut rows.row_times).for_each(delay);
        self.rows.iter_mut().filter(|_| !self.may_wait).for_each(|(_, rows)| rows.traits.clear());
        for (table, lists) in self.lists.iter_mut() {
            if !lists.removals.is_empty() || self.floor.is_some() {
                let given = lists.given_dates.iter().chain(repeat(&Time::MIN));
                let dated = lists.dates.iter().zip(given);
                let all = dated.chain(lists.edges.known().iter().map(|it| (it, it)));
                let unraised = |(&time, &given): (&Time, _)| match given {
                    Time::MIN => time.max(clock),
                    _ => time,
                };
                lists.unraised = all.map(unraised).collect();
            }
            if let Some(floor) = self.floor {
                lists.overdue = lists.unraised.iter().map(|&time| time.max(floor)).collect();
            }
            lists.dates.iter_mut().for_each(delay);
            lists.removals.iter_mut().map(|it| &mut it.known_at).for_each(delay);
            lists.stamp(clock);
            if !lists.edges.known().is_sorted() {
                schema.only(table).inspect(|own| lists.sort(own));
            }
        }
    }
}

impl RowsPart {
    fn date(&mut self, dating: Dating) {
        // Format 13 judged `FOLLOWS_UNDATED` before it raised a row to the clock, and had no `FOLLOWS_IMPORTED`.
        let uses_14 = dating.reached.is_some();
        let dating = Dating { clock: if uses_14 { dating.clock } else { Time::MIN }, ..dating };
        self.traits.resize(self.row_times.len(), RowTraits::empty());
        let mut ordinary = self.if_existing.iter().filter(|_| dating.has_feeds).peekable();
        let rows = self.nodes.iter().zip(&mut self.row_times).zip(&mut self.traits);
        for ((&node, time), traits) in rows {
            let own = ordinary.next_if(|it| it.0 == node).and_then(|it| it.1).unwrap_or(*time);
            let follows_latest = traits.contains(RowTraits::FOLLOWS_LATEST);
            *time = dating.holds_from(own, follows_latest);
            traits.set(RowTraits::FOLLOWS_IMPORTED, follows_latest && uses_14);
            if traits.contains(RowTraits::FOLLOWS_UNDATED) && *time >= dating.latest {
                traits.insert(RowTraits::FOLLOWS);
            }
        }
    }
}

impl ListsPart {
    fn stamp(&mut self, clock: Time) {
        self.edges.delay_until(clock);
        let edges = self.edges.times.iter_mut().zip(&self.edges.known_at);
        edges
            .filter(|(time, _)| **time == Time::MIN)
            .for_each(|(time, known_at)| *time = *known_at);
    }

    fn sort(&mut self, schema: &Schema) {
        // A part that does not fit the schema is left for the replica to refuse.
        if !self.edges.fits(self.entries.len(), schema) {
            return;
        }
        let mut order: Vec<usize> = (0..self.entries.len()).collect();
        order.sort_by_key(|&entry| self.edges.known()[entry]);
        let unsorted = std::mem::take(&mut self.edges);
        order.iter().for_each(|&entry| self.edges.push_from(&unsorted, entry, schema));
        self.entries = order.iter().map(|&entry| self.entries[entry]).collect();
        self.neighbor_ids = in_order(&self.neighbor_ids, &order);
        self.unraised = in_order(&self.unraised, &order);
        self.overdue = in_order(&self.overdue, &order);
    }
}

/// Some items in another order. A column that is empty stays so.
fn in_order<T: Copy>(column: &[T], order: &[usize]) -> Vec<T> {
    order.iter().map_while(|&at| column.get(at).copied()).collect()
}
