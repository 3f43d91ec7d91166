//! Goes through the lists that some removals name.
//!
//! There is no index from an edge to its place. So each list is gone through, once for all of the removals from it,
//! from the earliest `time` that they give to the latest at which they became known.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::state::ListsState;
use crate::time::dates::FoundAhead;
use crate::{EdgeData, Handle, ReadError, Time, View};

/// Short lists are read this many together, and long ones in pages.
const LISTS_TOGETHER: usize = 256;
const SHORT_ENTRIES: u64 = 512;
const PAGE_ENTRIES: u64 = 1 << 16;
/// The ids and times of the entries that were found are read once there are this many.
const FOUND_TOGETHER: usize = 1 << 12;
/// One read covers those that are no further apart than this.
const CLOSE_ENTRIES: u64 = 32;

/// A list to go through.
pub(super) struct Search {
    pub slot: u32,
    pub node: Handle,
    /// The numbers of its entries, which count from the start of the window.
    pub entries: Range<u64>,
}

/// An entry that a search has found. It has what its relation has of the last three.
#[derive(Clone, Copy)]
pub(super) struct Found {
    pub slot: u32,
    pub node: Handle,
    /// It counts from the start of the window.
    pub number: u64,
    pub neighbor: Handle,
    pub e_id: Option<i64>,
    pub time: Option<Time>,
    pub known_at: Option<Time>,
}

/// One relation, and its view with the removed entries.
pub(super) struct Scan<'a> {
    pub view: &'a View,
    pub lists: &'a ListsState,
}

impl Scan<'_> {
    /// One search for each list among the `wanted`, which are a slot with the first time and the last.
    pub fn searches(
        &self,
        wanted: impl Iterator<Item = (u32, Time, Time)>,
    ) -> Result<Vec<Search>, ReadError> {
        let (horizon, mut times) = (self.view.horizon_of(self.lists), BTreeMap::new());
        for (slot, since, until) in wanted {
            let all = times.entry(slot).or_insert((since, until));
            *all = (all.0.min(since), all.1.max(until));
        }
        // A node that the epoch creates has no list yet.
        let lists =
            times.into_iter().filter_map(|(slot, it)| Some((slot, self.view.node_in(slot)?, it)));
        let lists = Vec::from_iter(lists);
        let bounds = lists.iter().flat_map(|&(slot, _, (since, until))| {
            [since, until.saturating_add(1)].map(|end| (slot, horizon..end.max(horizon)))
        });
        let counts = self.view.count_known(self.lists, &Vec::from_iter(bounds))?;
        let searches = lists.into_iter().zip(counts.as_chunks().0);
        let searches = searches.map(|((slot, node, _), &[start, end])| Search {
            slot,
            node,
            entries: start..end,
        });
        Ok(searches.filter(|it| !it.entries.is_empty()).collect())
    }

    /// In a relation without times, the position of the entry with this number, and its date or else [`Time::MIN`].
    pub fn entry(&self, slot: u32, number: u64, ahead: &mut FoundAhead) -> (u64, Time) {
        let is_dated = self.lists.schema.relation().is_untimed;
        let dated = is_dated.then(|| self.view.known_by(self.lists, slot, Time::MAX, ahead));
        dated.flatten().map_or((number, Time::MIN), |it| it.entry(number))
    }

    /// Calls `each` with every entry of some searches whose slot and neighbor are `wanted`.
    pub fn find(
        &self,
        searches: &[Search],
        is_wanted: impl Fn(u32, Handle) -> bool,
        mut each: impl FnMut(Found),
    ) -> Result<(), ReadError> {
        let (mut found, mut outcome) = (Vec::new(), Ok(()));
        self.go_through(searches, |&Search { slot, node, .. }, number, neighbor| {
            if is_wanted(slot, neighbor) && outcome.is_ok() {
                let (e_id, time, known_at) = (None, None, None);
                found.push(Found { slot, node, number, neighbor, e_id, time, known_at });
                if found.len() == FOUND_TOGETHER {
                    outcome = self.complete(&std::mem::take(&mut found), &mut each);
                }
            }
        })?;
        outcome.and_then(|()| self.complete(&found, &mut each))
    }

    /// Reads the ids and times of some entries, and passes them on.
    fn complete(&self, found: &[Found], each: &mut impl FnMut(Found)) -> Result<(), ReadError> {
        let has_data = self.lists.schema.timed.is_some() || self.lists.schema.edge_ids();
        let (mut neighbors, mut edges) = (Vec::new(), EdgeData::default());
        for run in found.chunk_by(|a, b| a.slot == b.slot && b.number <= a.number + CLOSE_ENTRIES) {
            let entries = run[0].number..run[run.len() - 1].number + 1;
            neighbors.clear();
            edges.clear();
            if has_data {
                self.list(&[run[0].node], entries.clone(), &mut neighbors, Some(&mut edges))?;
            }
            for &entry in run {
                let at = (entry.number - entries.start) as usize;
                let [e_id, time, known_at] =
                    [&edges.ids[..], &edges.times, edges.known()].map(|it| it.get(at).copied());
                each(Found { e_id, time, known_at, ..entry });
            }
        }
        Ok(())
    }

    /// Calls `each` with the number and the neighbor of every entry of some searches, and perhaps of others in their lists.
    pub fn go_through(
        &self,
        searches: &[Search],
        mut each: impl FnMut(&Search, u64, Handle),
    ) -> Result<(), ReadError> {
        searches.chunks(LISTS_TOGETHER).try_for_each(|some| self.go_through_some(some, &mut each))
    }

    fn go_through_some(
        &self,
        searches: &[Search],
        mut each: impl FnMut(&Search, u64, Handle),
    ) -> Result<(), ReadError> {
        let (short, long): (Vec<_>, Vec<_>) =
            searches.iter().partition(|it| it.entries.end <= SHORT_ENTRIES);
        let (nodes, mut neighbors) = (Vec::from_iter(short.iter().map(|it| it.node)), Vec::new());
        let counts = self.list(&nodes, 0..SHORT_ENTRIES, &mut neighbors, None)?;
        let places = short
            .iter()
            .zip(counts)
            .flat_map(|(it, count)| (0..count.into()).map(move |at| (it, at)));
        places.zip(&neighbors).for_each(|((search, at), &neighbor)| each(search, at, neighbor));
        for search in long {
            for start in search.entries.clone().step_by(PAGE_ENTRIES as usize) {
                neighbors.clear();
                let page = start..search.entries.end.min(start + PAGE_ENTRIES);
                self.list(&[search.node], page, &mut neighbors, None)?;
                (start..).zip(&neighbors).for_each(|(at, &neighbor)| each(search, at, neighbor));
            }
        }
        Ok(())
    }

    /// Reads some entries of each node's list, in order of time. Returns how many each has of them.
    fn list(
        &self,
        nodes: &[Handle],
        entries: Range<u64>,
        neighbors: &mut Vec<Handle>,
        edges: Option<&mut EdgeData>,
    ) -> Result<Vec<u32>, ReadError> {
        let is_dated = self.lists.schema.relation().is_untimed;
        let until = vec![Time::MAX; if is_dated { nodes.len() } else { 0 }];
        let (page, mut counts) =
            ((entries.start, (entries.end - entries.start) as u32), Vec::new());
        self.view.list_as_of((nodes, &until), page, usize::MAX, &mut counts, neighbors, edges)?;
        Ok(counts)
    }
}
