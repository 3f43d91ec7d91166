//! Finds where the edges of some nodes are listed, for their [erasure](crate::Erasure).
//!
//! Most relations list an edge at both its ends, with the same `known_at`. So the nodes' own lists tell every spot. Only a
//! directed relation without a reverse has to be gone through. Either is a read like any other, and holds up no write.

use std::sync::Arc;

use super::View;
use crate::removed::sieve::Sieve;
use crate::state::{ListsState, State};
use crate::{EdgeData, Handle, ReadError, Relation, Schema, Spot, TableId, Time};

/// One call ends once it has about this many spots, or has looked at the second number of entries and lists.
const ENOUGH: (usize, usize) = (1 << 15, 1 << 22);
/// Short lists are read this many together, and long ones in pages.
const LISTS_TOGETHER: usize = 256;
const SHORT_ENTRIES: u32 = 1024;
const PAGE_ENTRIES: u32 = 1 << 14;

/// How far a trace has got in one partition. It can go on at any replica, and at any later epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trail {
    /// The place of the relation in the schema.
    relation: u32,
    /// The least row number that is left, if the relation is gone through. Otherwise the place among the nodes.
    list: u64,
    /// Within a long list, the first time that is left or, without times, the first position.
    entry: Option<i64>,
    /// How many entries of that time are done. Without it a call never stops among those, for a gateway that would lose it.
    ties: Option<u64>,
}
shoal_wire::message! { Trail { 1: relation, 2: list, 3: entry, 4: ties } }

impl Trail {
    /// Where a trace begins.
    pub const START: Self = Self { relation: 0, list: 0, entry: None, ties: Some(0) };
}

/// The relation that lists a relation's edges at their other ends.
pub(super) fn mirror_of(relation: &Relation, schema: &Schema) -> Option<TableId> {
    let reverse = schema.reverse_of(relation.table).map(|it| it.table);
    relation.reverse_of.or(reverse).or((!relation.directed).then_some(relation.table))
}

/// One call's search in one relation.
struct Search<'a> {
    view: &'a View,
    lists: &'a ListsState,
    each: &'a mut dyn FnMut(Handle, Handle, Time) -> usize,
    /// The spots so far, and the work.
    done: &'a mut (usize, usize),
}

impl View {
    pub(crate) fn for_erasing(state: Arc<State>) -> Self {
        let when = state.nodes[0].when(state.applied, &state.schema);
        Self {
            state,
            when,
            of_type: 0,
            relation: None,
            group: None,
            has_removed: true,
            has_erased: true,
        }
    }

    /// The slot of a node that exists in this partition, unless it has been erased.
    pub(crate) fn living_slot(&self, node: Handle) -> Option<u32> {
        let mut slots = Vec::new();
        let is_there = self.nodes().owns(node) && !self.times().erased.has(node);
        (is_there && self.nodes().find(&[node], &self.when, &mut slots).is_ok()).then(|| slots[0])
    }

    /// Appends some of the spots, in any partition, that this one knows for some nodes of a type. They must be
    /// ascending. It returns where to go on, if anything is left.
    pub fn trace(
        &self,
        nodes: (TableId, &[Handle]),
        from: Trail,
        spots: &mut Vec<Spot>,
    ) -> Result<Option<Trail>, ReadError> {
        self.trace_in(nodes, from, false, spots)
    }

    /// With `is_alone`, it relies on no other partition, and goes through every relation that may list the nodes.
    pub(crate) fn trace_in(
        &self,
        (table, nodes): (TableId, &[Handle]),
        mut trail: Trail,
        is_alone: bool,
        spots: &mut Vec<Spot>,
    ) -> Result<Option<Trail>, ReadError> {
        let (sieve, mut done) = (Sieve::new(nodes.len(), nodes.iter().copied()), (0, 0));
        let is_traced =
            |of, node| of == table && sieve.passes(node) && nodes.binary_search(&node).is_ok();
        while let Some(lists) = self.state.lists.get(trail.relation as usize) {
            let (relation, is_timed) = (lists.schema.relation(), lists.schema.timed.is_some());
            let mirror = mirror_of(relation, &self.state.schema).filter(|_| !is_alone);
            let each = &mut |own, neighbor, time| {
                let (is_own, before) = (is_traced(relation.target, own), spots.len());
                let is_here = if is_own { is_timed } else { is_traced(relation.source, neighbor) };
                spots.extend(is_here.then_some((relation.table, own, time)));
                spots.extend(mirror.filter(|_| is_own).map(|it| (it, neighbor, time)));
                spots.len() - before
            };
            let when = self.state.nodes[lists.of_type].when(self.when.epoch, &self.state.schema);
            let (of_type, place) = (lists.of_type, Some(trail.relation as usize));
            let view =
                &Self { when, of_type, relation: place, ..Self::for_erasing(self.state.clone()) };
            let mut search = Search { view, lists, each, done: &mut done };
            let is_whole =
                match (relation.source == table && mirror.is_none(), relation.target == table) {
                    (true, _) => {
                        search.go(&mut trail, when.rows, |row| view.nodes().handle_of_row(row))?
                    }
                    (_, true) => {
                        search.go(&mut trail, nodes.len() as u64, |at| nodes[at as usize])?
                    }
                    _ => true,
                };
            if !is_whole {
                return Ok(Some(trail));
            }
            trail = Trail { relation: trail.relation + 1, list: 0, entry: None, ..trail };
        }
        Ok(None)
    }
}

impl Search<'_> {
    fn has_enough(&self) -> bool {
        self.done.0 >= ENOUGH.0 || self.done.1 >= ENOUGH.1
    }

    /// Goes through the lists of the nodes that have numbers below `end`. Returns whether it has got there.
    fn go(
        &mut self,
        trail: &mut Trail,
        end: u64,
        node_at: impl Fn(u64) -> Handle,
    ) -> Result<bool, ReadError> {
        while trail.list < end {
            let next = end.min(trail.list + LISTS_TOGETHER as u64);
            let lists = (trail.list..next)
                .filter_map(|at| Some((at, node_at(at), self.view.living_slot(node_at(at))?)));
            let (lists, mut degrees, mut short) = (Vec::from_iter(lists), Vec::new(), Vec::new());
            self.view.degrees(&Vec::from_iter(lists.iter().map(|it| it.1)), &mut degrees)?;
            for (&(at, node, slot), degree) in lists.iter().zip(degrees) {
                let from = trail
                    .entry
                    .filter(|_| at == trail.list)
                    .map(|it| (it, trail.ties.unwrap_or(0)));
                if degree <= SHORT_ENTRIES.into() {
                    short.push(node);
                } else if let Some((entry, ties)) =
                    self.go_on((node, slot), from, trail.ties.is_some())?
                {
                    (trail.list, trail.entry, trail.ties) =
                        (at, Some(entry), trail.ties.and(Some(ties)));
                    return self.read(&short, (0, SHORT_ENTRIES), |_, _| true).map(|_| false);
                }
            }
            self.read(&short, (0, SHORT_ENTRIES), |_, _| true)?;
            (trail.list, trail.entry) = (next, None);
            self.done.1 += 16 * LISTS_TOGETHER;
            if self.has_enough() && next < end {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Goes on in a long list. It returns where it has stopped, if that is before the end.
    fn go_on(
        &mut self,
        (node, slot): (Handle, u32),
        from: Option<(i64, u64)>,
        splits_ties: bool,
    ) -> Result<Option<(i64, u64)>, ReadError> {
        let (is_timed, horizon) =
            (self.lists.schema.timed.is_some(), self.view.horizon_of(self.lists));
        let from = from.filter(|it| !is_timed || it.0 >= horizon);
        let mut number = match from {
            Some((time, ties)) if is_timed => {
                self.view.count_known(self.lists, &[(slot, horizon..time)])?[0] + ties
            }
            position => position.map_or(0, |it| it.0 as u64),
        };
        let (mut next, mut stop) = (from, None);
        loop {
            let may_stop = self.has_enough();
            let count = self.read(&[node], (number, PAGE_ENTRIES), |at, time| {
                let entry = if is_timed { time } else { number as i64 + at };
                let ties = next.filter(|it| it.0 == entry).map_or(0, |it| it.1);
                next = Some((entry, ties + 1));
                stop = (may_stop && (splits_ties || ties == 0)).then_some((entry, ties));
                stop.is_none()
            })?;
            if stop.is_some() || count < PAGE_ENTRIES as usize {
                return Ok(stop);
            }
            number += count as u64;
        }
    }

    /// Looks at a page of some lists, for as long as it `goes_on` at each entry's number and time. Returns its length.
    fn read(
        &mut self,
        nodes: &[Handle],
        page: (u64, u32),
        mut goes_on: impl FnMut(i64, Time) -> bool,
    ) -> Result<usize, ReadError> {
        let (mut counts, mut neighbors, mut edges) = (Vec::new(), Vec::new(), EdgeData::default());
        let with_times = self.lists.schema.timed.map(|_| &mut edges);
        self.view.list_all(nodes, page, usize::MAX, &mut counts, &mut neighbors, with_times)?;
        let owners = nodes
            .iter()
            .zip(counts)
            .flat_map(|(&it, count)| std::iter::repeat_n(it, count as usize));
        for (at, (own, &neighbor)) in owners.zip(&neighbors).enumerate() {
            let time = edges.known().get(at).copied().unwrap_or(Time::MIN);
            if !goes_on(at as i64, time) {
                break;
            }
            self.done.0 += (self.each)(own, neighbor, time);
        }
        self.done.1 += neighbors.len();
        Ok(neighbors.len())
    }
}
