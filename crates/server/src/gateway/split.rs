//! Splits a write into one part for each partition that it changes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use shoal_catalog::Births;
use shoal_graph::Part;
use shoal_types::{Handle, NodeId, PartitionId, Schema, Time};

use super::request::Write;
use super::resolve::Resolved;
use crate::replicas::SealedPart;

/// A write, ready to be stored.
#[derive(Default)]
pub(super) struct Split {
    pub parts: BTreeMap<PartitionId, SealedPart>,
    /// The partitions that must have a majority: those that own its nodes, or were asked about them.
    pub touched: BTreeSet<PartitionId>,
    pub edges: u64,
    pub births: Births,
    /// Each node that it creates, with the handle that stands in for it.
    pub unborn: Vec<(NodeId, Handle)>,
    /// As [`Resolved::active_since`].
    pub active_since: Time,
}

impl Split {
    /// `homes` has the partition of each node that the write creates.
    pub fn new(schema: &Schema, write: &Write, resolved: Resolved, homes: &[PartitionId]) -> Self {
        let Resolved { found, mut created, zero_rows, looked, active_since, .. } = resolved;
        let owners = schema.owners();
        let mut parts = vec![Part::default(); schema.partitions as usize];
        let mut unborn = HashMap::with_capacity(created.len());
        for (&id, &home) in created.iter().zip(homes) {
            let handle = Handle::unborn(home, parts[home.index()].created.len() as u32);
            parts[home.index()].created.push(id);
            parts[owners.shard_of(id).index()].named.push((id, handle));
            unborn.insert(id, handle);
        }
        let handle = |(found, id): (Option<Handle>, &NodeId)| found.unwrap_or_else(|| unborn[id]);
        let handles = &Vec::from_iter(found.into_iter().zip(write.ids()).map(handle));
        if schema.drops_idle() {
            note_activity(schema, write, handles, &mut parts);
        }
        for (edge, (&src, &dst)) in
            handles[write.src()].iter().zip(&handles[write.dst()]).enumerate()
        {
            let mut list = |node: Handle, neighbor: Handle| {
                let part = &mut parts[owners.of(node).index()];
                part.entries.push((node, neighbor));
                if schema.has_edge_data() {
                    part.edges.push_from(&write.times.edges, edge, schema);
                }
            };
            list(dst, src);
            if !schema.directed && src != dst {
                list(src, dst);
            }
        }
        let width = schema.row_bytes();
        for (place, &node) in handles[write.rows()].iter().enumerate() {
            if !takes_row(write, node) {
                continue;
            }
            let part = &mut parts[owners.of(node).index()];
            part.nodes.push(node);
            part.row_times.extend(write.times.rows.get(place));
            part.rows.extend_from_slice(&write.x[place * width..][..width]);
        }
        let zeroed = &created[created.len() - zero_rows..];
        let mut first_edges = vec![Time::MAX; zeroed.len()];
        if !zeroed.is_empty() {
            let edge_times = &write.times.edges.times;
            for (id, &time) in write.ids().iter().zip(edge_times.iter().chain(edge_times)) {
                if let Ok(at) = zeroed.binary_search(id) {
                    first_edges[at] = first_edges[at].min(time);
                }
            }
        }
        for (id, first_edge) in zeroed.iter().zip(first_edges) {
            let part = &mut parts[owners.of(unborn[id]).index()];
            part.nodes.push(unborn[id]);
            part.row_times.extend(schema.timed.map(|_| first_edge));
            part.rows.resize(part.rows.len() + width, 0);
        }

        let mut is_touched = vec![false; parts.len()];
        for (&id, &node) in write.ids().iter().zip(handles) {
            is_touched[owners.shard_of(id).index()] = true;
            is_touched[owners.of(node).index()] = true;
        }
        let partitions = || (0..).map(PartitionId);
        let counts = partitions().zip(parts.iter().map(|part| part.created.len() as u32));
        let counts = counts.filter(|&(_, count)| count > 0).collect();
        created.sort_unstable();
        let changed = partitions().zip(parts).filter(|(_, part)| !part.is_empty());
        Self {
            parts: changed.map(|(at, part)| (at, SealedPart::new(part.encode()))).collect(),
            touched: partitions().zip(is_touched).filter_map(|(at, is)| is.then_some(at)).collect(),
            edges: write.src().len() as u64,
            births: Births { ids: Arc::new(created), counts, looked },
            unborn: unborn.into_iter().collect(),
            active_since,
        }
    }

    /// A write of nothing, which still needs these partitions to have a majority.
    pub fn touching(partitions: impl Iterator<Item = PartitionId>) -> Self {
        Self { touched: partitions.collect(), ..Self::default() }
    }
}

/// Whether a node among the write's `ids` gets the row that the write has for it.
fn takes_row(write: &Write, node: Handle) -> bool {
    !write.keeps_rows || node.unborn_place().is_some()
}

/// Tells each node's shard of the directory the time of each of its rows and edges. Its owner sees those
/// times in its own part, except for the sources of directed edges. The two must hear of exactly the same
/// activity, or the directory would go on giving out the handle of a node that its owner has dropped.
fn note_activity(schema: &Schema, write: &Write, handles: &[Handle], parts: &mut [Part]) {
    let (owners, edge_times) = (schema.owners(), &write.times.edges.times);
    let times = edge_times.iter().chain(edge_times).chain(&write.times.rows);
    for (place, (&id, &time)) in write.ids().iter().zip(times).enumerate() {
        if !write.rows().contains(&place) || takes_row(write, handles[place]) {
            parts[owners.shard_of(id).index()].active_ids.push((id, time));
        }
    }
    for (&src, &time) in handles[write.src()].iter().zip(edge_times).filter(|_| schema.directed) {
        parts[owners.of(src).index()].active_sources.push((src, time));
    }
}
