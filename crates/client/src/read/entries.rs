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
    /// In such a graph, the clock at which each was removed, or [`Time::MAX`].
    pub removed_at: Vec<Time>,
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
        let left =
            reads::take_drawn(body, Fanout(limit), nodes.len(), &mut counts, &mut neighbors)?;
        let edges = if matches!(work, Work::Lists { .. }) { neighbors.len() } else { 0 };
        let widths = edge_data::widths(&schema);
        let (times, column) =
            (left.checked_sub(edges * widths.iter().sum::<usize>()), edges * widths[0]);
        let times = times.filter(|it| [column, 2 * column].contains(it));
        let (body, times) =
            body.split_at(body.len() - times.ok_or(Malformed("edge data of another length"))?);
        let [known_at, removed_at] = <[_; 2]>::from(times.split_at(column))
            .map(|it| it.as_chunks().0.iter().copied().map(Time::from_le_bytes));
        for (column, values) in all.columns.iter_mut().zip(edge_data::take(body, edges, &schema)?) {
            column.extend_from_slice(values);
        }
        all.known_at.extend(known_at);
        all.removed_at.extend(removed_at);
        all.removed_at.resize(all.known_at.len(), Time::MAX);
        all.counts.append(&mut counts);
        all.neighbors.append(&mut neighbors);
        Ok(())
    })?;
    Ok(all)
}
