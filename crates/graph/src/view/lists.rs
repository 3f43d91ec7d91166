//! Drawing from neighbor lists.
//!
//! A draw is over a range of a list: all of it, the part in the graph's window, or the part between two
//! times. The chain of cache misses is the node's records, side by side; then the searches for the ends of
//! the range, if it is not the whole list; then the entries drawn.

use std::ops::Range;

use super::picks::{CAPACITY, Picks};
use super::{View, prefetching};
use crate::lists::list::List;
use crate::{EdgeData, Fanout, Handle, ReadError, Time, draw};

/// How many lists are searched side by side.
const SEARCHED_TOGETHER: usize = 32;

/// How to draw from the lists of some nodes.
#[derive(Clone, Copy, Debug)]
pub struct Draw<'a> {
    /// The batch's seed. It is not used if there are `subgraphs`.
    pub seed: u64,
    /// How many entries of each list to take, at most.
    pub fanout: Fanout,
    /// The draw fails if it would give more entries than this in all.
    pub limit: usize,
    /// Set if each of the batch's seed nodes has a subgraph of its own.
    pub subgraphs: Option<Subgraphs<'a>>,
}

/// What each node of a [`Draw`] takes from the subgraph that it is in.
#[derive(Clone, Copy, Debug)]
pub struct Subgraphs<'a> {
    /// For each node, the [seed of its subgraph](crate::subgraph_seed).
    pub seeds: &'a [u64],
    /// For each node, the latest time that an entry may have. Empty if there is no bound.
    pub until: &'a [Time],
    /// How much earlier than that time an entry may be.
    pub window: Option<i64>,
    /// Whether to take the last entries of the range, and not a uniform sample.
    pub last: bool,
}

impl View {
    /// Draws from each node's list: how many entries to `counts`, and which to `neighbors`.
    /// Fails if they would be more than `limit` in all.
    pub fn draw(
        &self,
        nodes: &[Handle],
        seed: u64,
        fanout: Fanout,
        limit: usize,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
    ) -> Result<(), ReadError> {
        let draw = Draw { seed, fanout, limit, subgraphs: None };
        self.draw_with(nodes, draw, counts, neighbors, None)
    }

    /// As [`View::draw`], for any kind of draw. The entries' times, attributes and ids go to `edges`.
    /// In a graph without times, bounds on time are ignored.
    ///
    /// # Panics
    /// If the subgraphs' columns are not as long as `nodes`.
    pub fn draw_with(
        &self,
        nodes: &[Handle],
        Draw { seed, fanout, limit, subgraphs }: Draw,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
        edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let none = Subgraphs { seeds: &[], until: &[], window: None, last: false };
        let Subgraphs { seeds, until, window, last } = subgraphs.unwrap_or(none);
        assert!(subgraphs.is_none() || seeds.len() == nodes.len());
        assert!(until.is_empty() || until.len() == nodes.len());
        let (mut picks, mut room) = (Picks::new(&self.state.schema, neighbors, edges), limit);
        let (mut drawn, slots) = ([0; CAPACITY], &*self.state.nodes.slots);
        counts.reserve(nodes.len());
        self.for_each_range(
            nodes,
            until,
            window,
            #[inline(always)]
            |at, slot, list, range| {
                let degree = range.end - range.start;
                let count = degree.min(fanout.0.into()) as usize;
                room = room.checked_sub(count).ok_or(ReadError::TooLarge)?;
                counts.push(count as u32);
                let seed = seeds.get(at).copied().unwrap_or(seed);
                if count > CAPACITY {
                    if last || count as u64 == degree {
                        picks.extend(list, range.end - count as u64..range.end);
                    } else {
                        let mut positions = Vec::new();
                        draw::positions(seed, slots.id(slot), degree, fanout, &mut positions);
                        picks.extend(list, positions.iter().map(|position| range.start + position));
                    }
                } else {
                    // Sampling as many entries as the range has takes them all, in order.
                    let among = if last { count as u64 } else { degree };
                    draw::fill(seed, slots.id(slot), among, &mut drawn[..count]);
                    picks.add(list, range.end - among, &drawn[..count]);
                }
                Ok(())
            },
        )?;
        picks.finish();
        Ok(())
    }

    /// The number of entries in each node's list.
    pub fn degrees(&self, nodes: &[Handle], degrees: &mut Vec<u64>) -> Result<(), ReadError> {
        self.for_each_range(nodes, &[], None, |_, _, _, range| {
            degrees.push(range.end - range.start);
            Ok(())
        })
    }

    /// Up to `limit` entries of one list, from position `from`. Returns the degree.
    pub fn list(
        &self,
        node: Handle,
        from: u64,
        limit: usize,
        neighbors: &mut Vec<Handle>,
    ) -> Result<u64, ReadError> {
        self.list_with(node, from, limit, neighbors, None)
    }

    /// As [`View::list`]. The entries' times, attributes and ids go to `edges`.
    pub fn list_with(
        &self,
        node: Handle,
        from: u64,
        limit: usize,
        neighbors: &mut Vec<Handle>,
        edges: Option<&mut EdgeData>,
    ) -> Result<u64, ReadError> {
        let (mut picks, mut degree) = (Picks::new(&self.state.schema, neighbors, edges), 0);
        self.for_each_range(&[node], &[], None, |_, _, list, range| {
            degree = range.end - range.start;
            picks.extend(list, (range.start.saturating_add(from)..range.end).take(limit));
            Ok(())
        })?;
        picks.finish();
        Ok(degree)
    }

    /// Calls `each` with every node's place, slot and list, and the range of the list that is in the
    /// graph's window and within the node's bounds on time.
    #[inline(always)]
    fn for_each_range<'a>(
        &'a self,
        nodes: &[Handle],
        until: &[Time],
        window: Option<i64>,
        mut each: impl FnMut(usize, u32, &List<'a>, Range<u64>) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        let (lists, epoch, horizon) = (&*self.state.lists, self.when.epoch, self.when.horizon);
        let until = if self.state.schema.timed.is_some() { until } else { &[] };
        let since = |until: Time| window.map_or(Time::MIN, |window| until.saturating_sub(window));
        if until.iter().any(|&until| since(until) < horizon) {
            return Err(ReadError::TimeExpired);
        }
        let searches = horizon > Time::MIN || !until.is_empty();
        let far = |slot: u32| {
            let (live, node) = lists.find(slot);
            live.prefetch(node, epoch);
            self.state.nodes.slots.prefetch_id(slot);
        };
        let near = |slot: u32| {
            let (live, node) = lists.find(slot);
            live.prefetch_more(node, epoch);
            if searches {
                live.prefetch_first_time(node);
            }
        };
        let bounds = |at: usize| match until.get(at) {
            Some(&until) => (since(until), until.checked_add(1)),
            None => (horizon, None),
        };
        let (mut group, mut done) = (Vec::new(), 0);
        self.with_slots(nodes, |all| {
            prefetching(all, far, near, |slots| {
                for &slot in slots {
                    let (live, node) = lists.find(slot);
                    let list = live.list(node, epoch);
                    if searches {
                        let (since, before) = bounds(done);
                        group.push((list, list.search(since), before.map(|it| list.search(it))));
                    } else {
                        each(done, slot, &list, 0..list.len)?;
                    }
                    done += 1;
                }
                if group.len() < SEARCHED_TOGETHER && done < all.len() {
                    return Ok(());
                }
                while group.iter_mut().fold(false, |goes_on, (_, start, end)| {
                    goes_on | start.step() | end.as_mut().is_some_and(|end| end.step())
                }) {}
                for (at, (list, start, end)) in (done - group.len()..).zip(group.drain(..)) {
                    let end = end.map_or(list.len, |end| list.finish(&end));
                    each(at, all[at], &list, list.finish(&start).min(end)..end)?;
                }
                Ok(())
            })
        })
    }
}
