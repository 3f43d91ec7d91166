//! Samples the neighbors for one hop, along all its relations in one round.
//!
//! The answers stay in the order in which they came. Each node only notes where its own is, so no edge is moved
//! until it goes into the batch.

use std::ops::Range;

use prefetch_index::prefetch_index;
use shoal_protocol::frames::Malformed;
use shoal_protocol::reads::{self, Work};
use shoal_protocol::{Error, edge_data};
use shoal_types::{Fanout, Handle, Schema};

use super::erased::has_blank;
use super::hubs::run_or_page;
use super::session::{Session, Stop};
use super::task::{Chunk, Section, Sink, Task};

/// Most nodes of a batch's last hop have drawn no more neighbors than this.
const FEW_NEIGHBORS: usize = 8;
/// The most neighbors in a [stretch](Draws::in_stretches).
pub const STRETCH: usize = 1024;
/// What is read or written for each list is prefetched for the one this many ahead.
pub const LISTS_AHEAD: usize = 32;

/// The edges that have been drawn along one relation, in no particular order.
#[derive(Default)]
pub struct Draws {
    /// By the place of each node, where its edges are.
    pub lists: Vec<List>,
    pub neighbors: Vec<Handle>,
    /// The bytes of the edges' times, attributes and ids.
    pub columns: [Vec<u8>; 3],
    /// How many edges the lists have together.
    edges: usize,
    /// Working memory.
    counts: Vec<u32>,
}

/// The edges of one node, which lie side by side.
#[derive(Clone, Copy, Default)]
pub struct List {
    pub start: u32,
    pub count: u32,
}

impl List {
    pub fn edges(self) -> Range<usize> {
        self.start as usize..self.start as usize + self.count as usize
    }
}

/// How many edges some lists have together.
pub fn edges_of(lists: &[List]) -> usize {
    lists.iter().map(|it| it.count as usize).sum()
}

/// Has the servers sample one hop's neighbors, for a batch that has `earlier` edges so far. The task's nodes have
/// these `places`, and each of its sections has its own among the `outputs`, which must have a list for each place.
pub fn fetch(
    session: &mut Session,
    (task, places): (Task, &[Vec<u32>]),
    earlier: usize,
    outputs: &mut [&mut Draws],
) -> Result<(), Stop> {
    let most = task.sections.iter().map(|it| session.focus.most_edges(&it.schema)).min();
    let room = most.unwrap_or(0).saturating_sub(earlier);
    let (sections, mut total, mut has_blanks) = (task.sections, 0, false);
    let sink: &mut Sink = &mut |Chunk { partition, section, nodes, body, .. }| {
        let Section { schema, work, .. } = &sections[section];
        // Once the batch is over its limit of edges, further answers are thrown away as they come.
        let (Work::Draw { fanout, .. }, true) = (*work, total <= room) else { return Ok(()) };
        let places = &places[partition.index()][nodes];
        let neighbors = outputs[section].take((body, places), fanout, schema)?;
        total += neighbors.len();
        has_blanks |= has_blank(neighbors);
        Ok(())
    };
    session.in_slices(task, sink, run_or_page)?;
    session.has_blanks |= has_blanks;
    if total > room { Err(Error::too_large().into()) } else { Ok(()) }
}

impl Draws {
    pub fn clear(&mut self) {
        self.lists.clear();
        self.neighbors.clear();
        self.columns.iter_mut().for_each(Vec::clear);
        self.edges = 0;
    }

    /// Gives an empty list to each of the first so many places that has none.
    pub fn extend_to(&mut self, places: usize) {
        self.lists.resize(places, List::default());
    }

    /// How many edges the lists have together.
    pub fn edges(&self) -> usize {
        self.edges
    }

    /// Takes a chunk's `body`, which answers for the nodes at some `places`, and returns its neighbors.
    pub fn take(
        &mut self,
        (body, places): (&[u8], &[u32]),
        fanout: Fanout,
        schema: &Schema,
    ) -> Result<&[Handle], Malformed> {
        let Self { lists, neighbors, columns, edges, counts } = self;
        let first = neighbors.len();
        counts.clear();
        reads::take_drawn(body, fanout, places.len(), counts, neighbors)
            .and_then(|rest| edge_data::take_drawn(rest, neighbors.len() - first, schema, columns))
            .inspect_err(|_| neighbors.truncate(first))?;
        let (lists, mut start) = (&mut lists[..], first as u32);
        for (at, (&place, &count)) in places.iter().zip(&*counts).enumerate() {
            prefetch_index(&*lists, *places.get(at + LISTS_AHEAD).unwrap_or(&place) as usize);
            lists[place as usize] = List { start, count };
            start += count;
        }
        *edges += neighbors.len() - first;
        Ok(&neighbors[first..])
    }

    /// Makes copies of some `edges` of `other` the list of a place, which must be empty.
    pub fn copy_from(
        &mut self,
        place: usize,
        (other, edges): (&Self, impl IntoIterator<Item = usize>),
        schema: &Schema,
    ) {
        let (start, widths) = (self.neighbors.len(), edge_data::widths(schema));
        for edge in edges {
            self.neighbors.push(other.neighbors[edge]);
            for ((to, from), width) in self.columns.iter_mut().zip(&other.columns).zip(widths) {
                to.extend_from_slice(&from[edge * width..][..width]);
            }
        }
        let count = self.neighbors.len() - start;
        self.lists[place] = List { start: start as u32, count: count as u32 };
        self.edges += count;
    }

    /// Leaves in the lists of some `places` only the neighbors to `keep`.
    pub fn retain(
        &mut self,
        places: Range<usize>,
        schema: &Schema,
        mut keep: impl FnMut(Handle) -> bool,
    ) {
        let widths = edge_data::widths(schema);
        for list in &mut self.lists[places] {
            let mut kept = list.start as usize;
            for edge in list.edges() {
                if keep(self.neighbors[edge]) {
                    self.neighbors[kept] = self.neighbors[edge];
                    for (column, width) in self.columns.iter_mut().zip(widths) {
                        column.copy_within(edge * width..(edge + 1) * width, kept * width);
                    }
                    kept += 1;
                }
            }
            self.edges -= list.edges().end - kept;
            list.count = kept as u32 - list.start;
        }
    }

    /// Gives `each` the neighbors of the nodes at some `places`, in order, a *stretch* of them at a time. Short lists are
    /// joined in `room`, so that no loop over a stretch depends on their lengths.
    #[inline(always)]
    pub fn in_stretches(
        &self,
        places: Range<usize>,
        room: &mut [Handle; STRETCH],
        mut each: impl FnMut(&[Handle]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (mut places, mut long) = (places, &[][..]);
        while !(places.is_empty() && long.is_empty()) {
            let stretch = match long.split_off(..long.len().min(STRETCH)) {
                Some(some @ [_, ..]) => some,
                _ => {
                    let joined;
                    (joined, long) = self.join(&mut places, room);
                    &room[..joined]
                }
            };
            each(stretch)?;
        }
        Ok(())
    }

    /// Takes places and joins their lists in `room`. Returns how much of that they fill, and the list that did not fit.
    #[inline]
    fn join(&self, places: &mut Range<usize>, room: &mut [Handle; STRETCH]) -> (usize, &[Handle]) {
        let (neighbors, mut filled) = (&self.neighbors[..], 0);
        let later = self.lists.get(places.start + LISTS_AHEAD..).unwrap_or_default();
        for (at, list) in self.lists[places.clone()].iter().enumerate() {
            let (from, count) = (&neighbors[list.start as usize..], list.count as usize);
            let later = later.get(at).unwrap_or(list).start as usize;
            prefetch_index(neighbors, later);
            prefetch_index(neighbors, later + FEW_NEIGHBORS);
            // A fixed size is copied without a call to `memcpy`, whose branches on the size are unpredictable.
            match room[filled..].first_chunk_mut::<FEW_NEIGHBORS>().zip(from.first_chunk()) {
                Some((to, few)) if count <= FEW_NEIGHBORS => *to = *few,
                _ if filled + count > STRETCH => {
                    places.start += at + 1;
                    return (filled, &from[..count]);
                }
                _ => room[filled..][..count].copy_from_slice(&from[..count]),
            }
            filled += count;
        }
        places.start = places.end;
        (filled, &[])
    }
}
