//! Finds the entries of earlier epochs that an epoch's removals take.
//!
//! There is no index from an edge to its place. So each list is gone through, once for all of the epoch's removals from it,
//! from the earliest `time` that they give to the latest at which they became known.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{ByHandles, Lasting, Removing, Taken, means};
use crate::removed::sieve::Sieve;
use crate::time::dates::FoundAhead;
use crate::{EdgeData, Handle, ReadError, Time};

/// Short lists are read this many together, and long ones in pages.
const LISTS_TOGETHER: usize = 256;
const SHORT_ENTRIES: u64 = 512;
const PAGE_ENTRIES: u64 = 1 << 16;

/// A list to go through.
pub(super) struct Search {
    pub slot: u32,
    pub node: Handle,
    /// The numbers of its entries, which count from the start of the window.
    pub entries: Range<u64>,
}

impl Removing<'_> {
    /// It also fills in `lasting`, as far as these entries go.
    pub(super) fn take_stored(
        &self,
        removals: &ByHandles,
        lasting: &mut Lasting,
    ) -> Result<Vec<Taken>, ReadError> {
        let sought = || removals.keys().chain(lasting.keys());
        let sieve = Sieve::new(sought().count(), sought().map(|it| it.1));
        let mut found = Vec::new();
        for searches in self.searches(removals, lasting)?.chunks(LISTS_TOGETHER) {
            self.go_through(searches, |search, number, neighbor| {
                let key = (search.slot, neighbor);
                if sieve.passes(neighbor)
                    && (removals.contains_key(&key) || lasting.contains_key(&key))
                {
                    found.push((search.slot, search.node, number, neighbor));
                }
            })?;
        }

        let (mut taken, mut numbers, mut ahead) = (Vec::new(), Vec::new(), FoundAhead::default());
        let mut edges = EdgeData::default();
        for (slot, node, number, neighbor) in found {
            edges.clear();
            if self.is_timed() || self.lists.schema.edge_ids() {
                self.list(&[node], number..number + 1, &mut Vec::new(), Some(&mut edges))?;
            }
            let dated = || self.view.known_by(self.lists, slot, Time::MAX, &mut ahead);
            let (position, known_at) = match self.is_dated().then(dated).flatten() {
                Some(list) => list.entry(number),
                None if self.is_timed() => (number, edges.known()[0]),
                None => (number, Time::MIN),
            };
            let own = (edges.ids.first().copied(), edges.times.first().copied());
            let taking = removals.get(&(slot, neighbor)).into_iter().flatten();
            let taking =
                taking.filter(|(_, it)| known_at <= it.known_at && means((it.e_id, it.time), own));
            let has_hole = || self.removed.by_commit.get(slot)?.at_position(position);
            if let Some(lasts) = lasting.get_mut(&(slot, neighbor)).filter(|_| has_hole().is_none())
            {
                *lasts = taking.clone().map(|it| it.0).min();
            }
            if let Some(removed_at) = taking.map(|it| it.1.known_at).min() {
                let (place, is_self_loop) = ((known_at, 0), node == neighbor);
                taken.push(Taken {
                    slot,
                    neighbor,
                    is_self_loop,
                    place,
                    position,
                    removed_at,
                    is_erased: false,
                });
                numbers.push(number);
            }
        }
        let horizon = self.view.horizon_of(self.lists);
        let earlier = Vec::from_iter(taken.iter().map(|it| (it.slot, horizon..it.place.0)));
        let earlier = self.view.count_known(self.lists, &earlier)?;
        for ((taken, number), earlier) in taken.iter_mut().zip(numbers).zip(earlier) {
            taken.place.1 = number - earlier;
        }
        Ok(taken)
    }

    fn searches(&self, removals: &ByHandles, lasting: &Lasting) -> Result<Vec<Search>, ReadError> {
        let horizon = self.view.horizon_of(self.lists);
        let of_removals = removals.iter().flat_map(|(&(slot, _), all)| {
            all.iter().map(move |(_, it)| (slot, it.time.unwrap_or(Time::MIN), it.known_at))
        });
        let mut times = BTreeMap::new();
        for (slot, since, until) in
            of_removals.chain(lasting.keys().map(|it| (it.0, Time::MIN, Time::MAX)))
        {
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

    /// Calls `each` with the number and the neighbor of every entry of some searches, and perhaps of others in their lists.
    pub(super) fn go_through(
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
        let until = vec![Time::MAX; if self.is_dated() { nodes.len() } else { 0 }];
        let (page, mut counts) =
            ((entries.start, (entries.end - entries.start) as u32), Vec::new());
        self.view.list_as_of((nodes, &until), page, usize::MAX, &mut counts, neighbors, edges)?;
        Ok(counts)
    }
}
