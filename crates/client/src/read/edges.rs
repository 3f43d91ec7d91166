//! A batch's edges of one relation, and the arrays that the caller gets of them.
//!
//! Each node's neighbors are sampled once, and the edges are in the order of those nodes' positions in the batch (their *labels*).

use std::ops::Range;
use std::sync::Arc;

use prefetch_index::prefetch_index;
use shoal_memory::fetch_ahead;
use shoal_protocol::{Error, edge_data};
use shoal_types::Schema;
use zerocopy::IntoBytes;

use super::draws::{Draws, LISTS_AHEAD, List};
use crate::batch::EdgeValues;
use crate::buffer::{Buffer, Element, Pool, Writers};
use crate::options::Deadline;

/// The number of values of `edge_index` in one cache line.
const LINE: usize = 8;
/// For most nodes, one column of their sampled edges' values takes no more bytes than this.
const FEW_BYTES: usize = 64;

/// What a batch has of one relation.
#[derive(Default)]
pub struct Edges {
    /// The place of each list is the label of the node that drew it.
    pub draws: Draws,
    /// The first `labelled` are the labels of the neighbors, list after list. The rest is room.
    labels: Vec<u32>,
    labelled: usize,
}

/// What a hop has drawn along one relation.
pub struct Growth<'a> {
    /// The type of the nodes that it was drawn for, and their labels.
    pub target: usize,
    pub frontier: Range<usize>,
    pub draws: &'a Draws,
    /// Room for the label of each neighbor.
    pub labels: &'a mut [u32],
}

impl Edges {
    pub fn clear(&mut self) {
        self.draws.clear();
        self.labelled = 0;
    }

    /// The edges that have been drawn since the last call, which are those of this `frontier`. The caller must label them.
    pub fn growth(&mut self, target: usize, frontier: Range<usize>) -> Growth<'_> {
        let new = std::mem::replace(&mut self.labelled, self.draws.edges())..self.labelled;
        self.labels.resize(self.labels.len().max(new.end), 0);
        Growth { target, frontier, draws: &self.draws, labels: &mut self.labels[new] }
    }

    /// Gives the next node copies of some `edges` of `other`, each of which comes with its neighbor's label.
    pub fn push(
        &mut self,
        other: &Draws,
        edges: impl Iterator<Item = (usize, u32)>,
        schema: &Schema,
    ) {
        let Self { draws, labels, labelled } = self;
        let place = draws.lists.len();
        draws.extend_to(place + 1);
        labels.truncate(*labelled);
        let edges = edges.inspect(|it| labels.push(it.1)).map(|it| it.0);
        draws.copy_from(place, (other, edges), schema);
        *labelled = labels.len();
    }

    /// The two rows of `edge_index`, and the edges' values in the same order.
    pub fn finish(
        &self,
        schema: &Schema,
        pool: &Arc<Pool>,
        deadline: &Deadline,
    ) -> Result<(Buffer<i64>, EdgeValues), Error> {
        fn column<T: Element>(pool: &Arc<Pool>, bytes: usize) -> Result<Buffer<T>, Error> {
            pool.take(bytes / size_of::<T>(), Writers::Client)
        }
        let (count, widths) = (self.labelled, edge_data::widths(schema));
        let bytes = widths.map(|width| (width > 0).then_some(count * width));
        let mut values = EdgeValues {
            time: bytes[0].map(|bytes| column(pool, bytes)).transpose()?,
            edge_attr: bytes[1].map(|bytes| column(pool, bytes)).transpose()?,
            e_id: bytes[2].map(|bytes| column(pool, bytes)).transpose()?,
        };
        let mut index = pool.take(2 * count, Writers::Client)?;
        let (sources, mut targets) = index.split_at_mut(count);
        widen(&self.labels[..count], sources, deadline)?;
        let mut rooms = [
            values.time.as_deref_mut().map(IntoBytes::as_mut_bytes),
            values.edge_attr.as_deref_mut(),
            values.e_id.as_deref_mut().map(IntoBytes::as_mut_bytes),
        ];
        // The lists stay in the core's cache from one column to the next.
        let blocks = self.draws.lists.chunks(Deadline::STEPS);
        for (first, lists) in (0..).step_by(Deadline::STEPS).zip(blocks) {
            deadline.check_at(first.max(1))?;
            targets = put_targets(first as i64, lists, targets);
            for ((room, from), width) in rooms.iter_mut().zip(&self.draws.columns).zip(widths) {
                *room = room.take().map(|room| put_values(lists, (from, width), room));
            }
        }
        Ok((index, values))
    }
}

/// Writes some numbers in the width that the caller gets them in.
pub fn widen(narrow: &[u32], wide: &mut [i64], deadline: &Deadline) -> Result<(), Error> {
    const BLOCK: usize = LINE * Deadline::STEPS;
    for (step, (wide, narrow)) in wide.chunks_mut(BLOCK).zip(narrow.chunks(BLOCK)).enumerate() {
        deadline.check_at((step * BLOCK).max(1))?;
        let ((lines, rest), (whole, left)) = (wide.as_chunks_mut(), narrow.as_chunks::<LINE>());
        for (wide, narrow) in lines.iter_mut().zip(whole) {
            fetch_ahead::<i64>(wide, 0);
            fetch_ahead(narrow, 0);
            *wide = narrow.map(i64::from);
        }
        rest.iter_mut().zip(left).for_each(|(wide, &narrow)| *wide = narrow.into());
    }
    Ok(())
}

/// Writes each list's label, of which this is the `first`, once for each of its edges. Returns the room that is left.
fn put_targets<'r>(first: i64, lists: &[List], mut room: &'r mut [i64]) -> &'r mut [i64] {
    for (label, list) in (first..).zip(lists) {
        let count = list.count as usize;
        fetch_ahead(std::slice::from_ref(list), 0);
        fetch_ahead(room, 0);
        // Write a whole cache line, which needs no branch on the count. Later nodes overwrite the excess.
        match room.first_chunk_mut().filter(|_| count <= LINE) {
            Some(line) => *line = [label; LINE],
            None => room[..count].fill(label),
        }
        room = &mut room[count..];
    }
    room
}

/// Copies the values of some lists from a column. Returns the room that is left.
fn put_values<'r>(
    lists: &[List],
    (column, width): (&[u8], usize),
    mut room: &'r mut [u8],
) -> &'r mut [u8] {
    let later = lists.get(LISTS_AHEAD..).unwrap_or_default();
    for (at, list) in lists.iter().enumerate() {
        let (from, bytes) = (&column[list.start as usize * width..], list.count as usize * width);
        let later = later.get(at).unwrap_or(list).start as usize * width;
        prefetch_index(column, later);
        prefetch_index(column, later + FEW_BYTES);
        fetch_ahead(room, 0);
        // Copy a fixed size, which needs no call to `memcpy`. Later nodes overwrite the excess.
        match room.first_chunk_mut::<FEW_BYTES>().zip(from.first_chunk()) {
            Some((to, values)) if bytes <= FEW_BYTES => *to = *values,
            _ => room[..bytes].copy_from_slice(&from[..bytes]),
        }
        room = &mut room[bytes..];
    }
    room
}
