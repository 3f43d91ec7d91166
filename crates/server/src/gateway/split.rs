//! From one write to a part for each partition that it changes.

use std::collections::{BTreeMap, BTreeSet};

use shoal_graph::Part;
use shoal_types::{Handle, PartitionId, Schema};

use super::request::Write;
use crate::replicas::SealedPart;

/// A write, ready to be stored.
pub(super) struct Split {
    pub parts: BTreeMap<PartitionId, SealedPart>,
    /// The partitions that must have a majority: those that own its nodes, or were asked about them.
    pub touched: BTreeSet<PartitionId>,
    pub edges: u64,
}

impl Split {
    /// `handles` has one for each of the write's ids.
    pub fn new(schema: &Schema, write: &Write, handles: &[Handle]) -> Self {
        let owners = schema.owners();
        let mut parts = vec![Part::default(); schema.partitions as usize];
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
            let part = &mut parts[owners.of(node).index()];
            part.nodes.push(node);
            part.row_times.extend(write.times.rows.get(place));
            part.rows.extend_from_slice(&write.x[place * width..][..width]);
        }

        let mut is_touched = vec![false; parts.len()];
        for (&id, &node) in write.ids().iter().zip(handles) {
            is_touched[owners.shard_of(id).index()] = true;
            is_touched[owners.of(node).index()] = true;
        }
        let partitions = || (0..).map(PartitionId);
        let changed = partitions().zip(parts).filter(|(_, part)| !part.is_empty());
        Self {
            parts: changed.map(|(at, part)| (at, SealedPart::new(part.encode()))).collect(),
            touched: partitions().zip(is_touched).filter_map(|(at, is)| is.then_some(at)).collect(),
            edges: write.src().len() as u64,
        }
    }

    /// A write of nothing, which still needs these partitions to have a majority.
    pub fn touching(partitions: impl Iterator<Item = PartitionId>) -> Self {
        Self { parts: BTreeMap::new(), touched: partitions.collect(), edges: 0 }
    }
}
