//! Collecting the times, attributes and ids of a batch's edges of one relation, and putting them in its order.
//!
//! Each node's neighbors are sampled once, in the order of the nodes' labels, hop after hop. So each
//! partition's values arrive in the order in which they are wanted, and one pass at the end interleaves
//! them.

use std::sync::Arc;

use shoal_memory::{fetch_ahead, fetched_ahead};
use shoal_protocol::frames::Malformed;
use shoal_protocol::{Error, edge_data};
use shoal_types::{Handle, PartitionId, Schema};
use zerocopy::IntoBytes;

use crate::batch::EdgeValues;
use crate::buffer::{Buffer, Element, Pool, Writers};
use crate::options::Deadline;

/// For most nodes, one column of their sampled edges' values takes no more bytes than this.
const FEW_BYTES: usize = 64;

/// For each partition, the three columns (times, attributes and ids) of the edges sampled from it so
/// far.
#[derive(Default)]
pub struct EdgeCollector(Vec<[Vec<u8>; 3]>);

impl EdgeCollector {
    pub fn reset(&mut self, schema: &Schema) {
        let partitions = if schema.has_edge_data() { schema.partitions as usize } else { 0 };
        self.0.resize_with(partitions, Default::default);
        self.0.iter_mut().flatten().for_each(Vec::clear);
    }

    /// Takes the values of this many edges from what follows the neighbors in one chunk of a server's reply.
    pub fn take(
        &mut self,
        schema: &Schema,
        partition: PartitionId,
        rest: &[u8],
        edges: usize,
    ) -> Result<(), Malformed> {
        let columns = self.0.get_mut(partition.index());
        columns.map_or(Ok(()), |columns| edge_data::take_drawn(rest, edges, schema, columns))
    }

    /// The columns that it has from a partition, each with the width of a value.
    pub fn columns(
        &mut self,
        schema: &Schema,
        partition: usize,
    ) -> impl Iterator<Item = (&mut Vec<u8>, usize)> {
        let columns = self.0.get_mut(partition).into_iter().flatten();
        columns.zip(edge_data::widths(schema)).filter(|it| it.1 > 0)
    }

    /// Appends the values of one edge that `other` has from a partition.
    pub fn push_from(&mut self, other: &Self, schema: &Schema, partition: usize, edge: usize) {
        let Some((to, from)) = self.0.get_mut(partition).zip(other.0.get(partition)) else {
            return;
        };
        for ((to, from), width) in to.iter_mut().zip(from).zip(edge_data::widths(schema)) {
            to.extend_from_slice(&from[edge * width..][..width]);
        }
    }

    /// The values in the order of the batch's edges, where `nodes[i]` drew `counts[i]` of them.
    pub fn finish(
        &self,
        schema: &Schema,
        nodes: &[Handle],
        counts: &[u32],
        pool: &Arc<Pool>,
        deadline: &Deadline,
    ) -> Result<EdgeValues, Error> {
        Ok(EdgeValues {
            time: self.column(0, schema, nodes, counts, pool, deadline)?,
            edge_attr: self.column(1, schema, nodes, counts, pool, deadline)?,
            e_id: self.column(2, schema, nodes, counts, pool, deadline)?,
        })
    }

    fn column<T: Element>(
        &self,
        column: usize,
        schema: &Schema,
        nodes: &[Handle],
        counts: &[u32],
        pool: &Arc<Pool>,
        deadline: &Deadline,
    ) -> Result<Option<Buffer<T>>, Error> {
        let (width, owners) = (edge_data::widths(schema)[column], schema.owners());
        if width == 0 {
            return Ok(None);
        }
        let mut left: Vec<&[u8]> = self.0.iter().map(|columns| &columns[column][..]).collect();
        let bytes: usize = left.iter().map(|values| values.len()).sum();
        let mut merged: Buffer<T> = pool.take(bytes / size_of::<T>(), Writers::Client)?;
        let mut room = merged.as_mut_bytes();
        for (at, (node, &count)) in fetched_ahead(nodes).zip(counts).enumerate() {
            deadline.check_at(at)?;
            let (from, bytes) = (&mut left[owners.of(node).index()], count as usize * width);
            fetch_ahead(from, 0);
            fetch_ahead(room, 0);
            // Copy a fixed size, which needs no call to `memcpy`. Later nodes overwrite the excess.
            match room.first_chunk_mut::<FEW_BYTES>().zip(from.first_chunk()) {
                Some((to, values)) if bytes <= FEW_BYTES => *to = *values,
                _ => room[..bytes].copy_from_slice(&from[..bytes]),
            }
            (*from, room) = (&from[bytes..], &mut room[bytes..]);
        }
        Ok(Some(merged))
    }
}
