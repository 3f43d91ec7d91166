//! Reads a range of each of some neighbor lists, or of a partition's nodes.

use shoal_protocol::edge_data;
use shoal_protocol::frames::Malformed;
use shoal_protocol::reads::{self, Work};
use shoal_types::{Fanout, Handle, PartitionId, Time};

use super::session::{Session, Stop};
use super::task::Chunk;

/// Some entries from each of several neighbor lists. `counts` says how many from each.
#[derive(Default)]
pub struct Entries {
    pub counts: Vec<u32>,
    pub neighbors: Vec<Handle>,
    /// The bytes of their times, attributes and ids.
    pub columns: [Vec<u8>; 3],
    /// When each became known, if the graph has times.
    pub known_at: Vec<Time>,
}

pub fn entries(
    session: &mut Session,
    partition: PartitionId,
    nodes: &[Handle],
    work: Work,
    limit: u32,
) -> Result<Entries, Stop> {
    let (schema, mut all) = (session.schema.clone(), Entries::default());
    session.ask_one(partition, nodes, work, &mut |Chunk { nodes, body, .. }| {
        let (mut counts, mut neighbors) = (Vec::new(), Vec::new());
        reads::take_drawn(body, Fanout(limit), nodes.len(), &mut counts, &mut neighbors)?;
        let edges = if matches!(work, Work::Lists { .. }) { neighbors.len() } else { 0 };
        let rest = body.len().checked_sub(edges * edge_data::widths(&schema)[0]);
        let (body, known_at) = body.split_at(rest.ok_or(Malformed("edge data too short"))?);
        for (column, values) in all.columns.iter_mut().zip(edge_data::take(body, edges, &schema)?) {
            column.extend_from_slice(values);
        }
        all.known_at.extend(known_at.as_chunks().0.iter().copied().map(Time::from_le_bytes));
        all.counts.append(&mut counts);
        all.neighbors.append(&mut neighbors);
        Ok(())
    })?;
    Ok(all)
}
