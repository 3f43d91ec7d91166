//! A batch's edges, in a quarter of the room that they take in `edge_index`.

use std::ops::Range;
use std::sync::Arc;

use shoal_memory::fetch_ahead;
use shoal_protocol::Error;
use shoal_types::Handle;

use super::draws::Draws;
use crate::Buffer;
use crate::buffer::{Pool, Writers};
use crate::options::Deadline;

/// The number of values of `edge_index` in one cache line.
const LINE: usize = 8;

/// A batch's edges. Each node's neighbors are sampled once, in the order of the nodes' positions in the
/// batch (their *labels*). So it is enough to keep the sampled neighbors, and how many of them each
/// node has.
#[derive(Default)]
pub struct Edges {
    /// The label of each neighbor drawn.
    pub neighbors: Vec<u32>,
    /// By label, how many of them each node drew.
    pub counts: Vec<u32>,
}

/// What a hop has drawn along one relation.
pub struct Growth<'a> {
    /// The type of the nodes that it was drawn for, and their labels.
    pub target: usize,
    pub frontier: Range<usize>,
    pub draws: &'a Draws,
    /// Working memory.
    pub merged: &'a mut Vec<Handle>,
    pub edges: &'a mut Edges,
}

impl Edges {
    pub fn clear(&mut self) {
        self.neighbors.clear();
        self.counts.clear();
    }

    /// The two rows of `edge_index`.
    pub fn index(&self, pool: &Arc<Pool>, deadline: &Deadline) -> Result<Buffer<i64>, Error> {
        let mut index = pool.take(2 * self.neighbors.len(), Writers::Client)?;
        let (first_row, mut second_row) = index.split_at_mut(self.neighbors.len());
        let lines = first_row.chunks_mut(LINE).zip(self.neighbors.chunks(LINE));
        for (line, (wide, narrow)) in lines.enumerate() {
            deadline.check_at(line)?;
            fetch_ahead(wide, 0);
            fetch_ahead(narrow, 0);
            wide.iter_mut().zip(narrow).for_each(|(wide, &label)| *wide = label.into());
        }
        for (label, &count) in (0..).zip(&self.counts) {
            deadline.check_at(label as usize)?;
            fetch_ahead(second_row, 0);
            // Write a whole cache line, which needs no branch on the count. Later nodes overwrite
            // the excess.
            match second_row.first_chunk_mut().filter(|_| count as usize <= LINE) {
                Some(line) => *line = [label; LINE],
                None => second_row[..count as usize].fill(label),
            }
            second_row = &mut second_row[count as usize..];
        }
        Ok(index)
    }
}
