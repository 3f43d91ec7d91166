//! Takes the entries in the lists of the nodes that are being erased.
//!
//! No read reaches those lists afterwards, so their entries need no holes. A hub's would be copied by every step. They must
//! only be counted as removed, and each exactly once. With times, a step counts them up to its last spot, and notes
//! [how far](crate::removed::Removed::counted_before) it has got. The last step counts the rest.

use std::collections::BTreeMap;

use super::Removing;
use super::scan::{Found, Search};
use crate::lists::count::EntryCount;
use crate::removed::changes::Changes;
use crate::removed::holes::Hole;
use crate::{Erasure, Handle, ReadError, Spot, Time};

impl Removing<'_> {
    pub(super) fn take_own(
        &self,
        (erasure, spots): (&Erasure, &[Spot]),
        changes: &mut Changes,
    ) -> Result<(), ReadError> {
        if self.lists.schema.relation().target != erasure.table {
            return Ok(());
        }
        // Entries may still be added at the clock and after it.
        let (table, settled) = (self.lists.table(), self.view.clock());
        let ends = match erasure.is_last {
            true => Vec::from_iter(erasure.nodes.iter().map(|&it| (it, Time::MAX))),
            false => (spots.iter().filter(|it| it.0 == table && erasure.has(it.1)))
                .map(|it| (it.1, settled.min(it.2.saturating_add(1))))
                .collect(),
        };
        let ends = ends.chunk_by(|a, b| a.0 == b.0).map(|all| all[all.len() - 1]);
        let ends = ends.filter_map(|(node, end)| Some((self.view.living_slot(node)?, end)));
        match self.is_timed() {
            true => self.count_by_time(&ends.collect(), changes),
            false if erasure.is_last => self.count_whole(ends.map(|it| it.0), changes),
            false => Ok(()),
        }
    }

    /// Counts the entries of each slot's list that became known before its end, from where the last step stopped.
    fn count_by_time(
        &self,
        ends: &BTreeMap<u32, Time>,
        changes: &mut Changes,
    ) -> Result<(), ReadError> {
        let times = |slot| self.removed.counted_before(slot)..ends[&slot];
        let open = || ends.keys().copied().filter(|&it| !times(it).is_empty());
        let scan = self.scan();
        let searches = scan.searches(open().map(|it| (it, times(it).start, times(it).end - 1)))?;
        let (mut counts, mut last, mut marks) =
            (BTreeMap::<Time, EntryCount>::new(), None::<(u32, (Time, u64))>, Vec::new());
        let count = |Found { slot, node, neighbor, known_at, .. }| {
            let Some(time) = known_at.filter(|it| times(slot).contains(it)) else { return };
            let before = last.filter(|it| it.0 == slot).map(|it| it.1);
            if before.is_none() {
                let all = self.removed.marks.get(slot);
                marks = all.map_or(Vec::new(), |it| it.at(self.epoch, self.view.clock()));
            }
            let place = (time, before.filter(|it| it.0 == time).map_or(0, |it| it.1 + 1));
            last = Some((slot, place));
            let is_marked = marks.binary_search_by_key(&place, |it| it.place).is_ok();
            if !is_marked && !self.has_hole(slot, place) {
                *counts.entry(time).or_default() +=
                    EntryCount { entries: 1, self_loops: (node == neighbor).into() };
            }
        };
        scan.find(&searches, |_, _| true, count)?;
        changes.counts.extend(counts.into_iter().map(|(at, it)| (at, it.entries, it.self_loops)));
        let reached = open().map(|slot| (slot, Some(ends[&slot]).filter(|&it| it < Time::MAX)));
        let is_news = |it: &(u32, Option<Time>)| it.1.is_some() || times(it.0).start > Time::MIN;
        changes.counted.extend(reached.filter(is_news));
        Ok(())
    }

    /// Counts the entries of some lists without times, and takes the neighbors out of the holes that those have.
    fn count_whole(
        &self,
        slots: impl Iterator<Item = u32>,
        changes: &mut Changes,
    ) -> Result<(), ReadError> {
        let (mut count, mut searches) = (EntryCount::default(), Vec::new());
        for (slot, node) in slots.filter_map(|it| Some((it, self.view.node_in(it)?))) {
            let (mut degree, holes) = (Vec::new(), self.removed.by_commit.get(slot));
            self.view.degrees(&[node], &mut degree)?;
            count.entries += degree[0] - holes.map_or(0, |it| it.len() as u64);
            let named =
                holes.iter().flat_map(|it| it.iter()).filter(|it| it.neighbor != Handle::MAX);
            changes.by_commit.extend(named.map(|it| (slot, Hole { neighbor: Handle::MAX, ..it })));
            searches.push(Search { slot, node, entries: 0..degree[0] });
        }
        changes.by_commit.sort_by_key(|it| it.0);
        // Only an undirected relation counts its self-loops apart.
        if !self.lists.schema.relation().directed {
            let mut ahead = Default::default();
            self.scan().go_through(&searches, |&Search { slot, node, .. }, number, neighbor| {
                if neighbor == node {
                    let (position, _) = self.scan().entry(slot, number, &mut ahead);
                    let hole =
                        self.removed.by_commit.get(slot).and_then(|it| it.at_position(position));
                    count.self_loops += u64::from(hole.is_none());
                }
            })?;
        }
        changes.counts.extend((count.entries > 0).then_some((
            Time::MIN,
            count.entries,
            count.self_loops,
        )));
        Ok(())
    }
}
