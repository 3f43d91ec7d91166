//! Reads a range of each of some neighbor lists, or of a partition's nodes.

use shoal_protocol::columns::Table;
use shoal_protocol::edge_data;
use shoal_protocol::frames::{Malformed, take_array};
use shoal_protocol::reads::{self, Work};
use shoal_types::{Fanout, Handle, PartitionId, Time};

use super::session::{Session, Stop};
use super::task::{Chunk, Task};

/// Some entries from each of several neighbor lists. `counts` says how many from each.
#[derive(Default)]
pub struct Entries {
    pub counts: Vec<u32>,
    pub neighbors: Vec<Handle>,
    /// The bytes of their times, attributes and ids.
    pub columns: [Vec<u8>; 3],
    /// When each became known, if the relation has times or the lists are read as of a time. It is [`Time::MIN`] for
    /// an entry without a time that has always been there.
    pub known_at: Vec<Time>,
    /// When each was removed, or [`Time::MAX`], if removed entries were asked for.
    pub removed_at: Vec<Time>,
}

/// `as_of` is only for a relation without times.
pub fn entries(
    session: &mut Session,
    partition: PartitionId,
    (nodes, as_of): (&[Handle], Option<Time>),
    work: Work,
    limit: u32,
) -> Result<Entries, Stop> {
    let (schema, mut all) = (session.schema.clone(), Entries::default());
    let mut pieces = vec![Vec::new(); schema.partitions as usize];
    pieces[partition.index()] = nodes.to_vec();
    let numbers = &Vec::from_iter(pieces.iter().map(|it| vec![0; it.len()]));
    let subgraphs = Table { seeds: None, times: as_of.as_ref().map(std::slice::from_ref) };
    let task = Task { numbers, subgraphs, confirm: true, ..Task::new(work, &pieces) };
    session.round(task, &mut |Chunk { nodes, body, .. }| {
        let (mut counts, mut neighbors) = (Vec::new(), Vec::new());
        let mut rest =
            reads::take_drawn(body, Fanout(limit), nodes.len(), &mut counts, &mut neighbors)?;
        let edges = if matches!(work, Work::Lists { .. }) { neighbors.len() } else { 0 };
        let with_removed = matches!(work, Work::Lists { with_removed: true, .. });
        let removed_at = take_array(&mut rest, if with_removed { edges } else { 0 })?;
        let columns =
            rest.split_at_checked(edges * edge_data::widths(&schema).iter().sum::<usize>());
        let is_whole = |known_at: &[u8]| {
            known_at.len() == edges * size_of::<Time>()
                || (known_at.is_empty() && schema.timed.is_none())
        };
        let (body, known_at) =
            columns.filter(|it| is_whole(it.1)).ok_or(Malformed("edge data too short"))?;
        for (column, values) in all.columns.iter_mut().zip(edge_data::take(body, edges, &schema)?) {
            column.extend_from_slice(values);
        }
        all.known_at.extend(known_at.as_chunks().0.iter().copied().map(Time::from_le_bytes));
        all.removed_at.extend(removed_at.iter().copied().map(Time::from_le_bytes));
        all.counts.append(&mut counts);
        all.neighbors.append(&mut neighbors);
        if as_of.is_some() {
            all.known_at.resize(all.neighbors.len(), Time::MIN);
        }
        Ok(())
    })?;
    Ok(all)
}
