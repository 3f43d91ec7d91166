//! Builds a graph's *table of names*: a companion graph without edges, in which each node's row is its name.
//!
//! Its nodes are in the partition of their directory entry, in order of id.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use shoal_graph::{EdgeData, Manifest, SegmentWriter};
use shoal_types::names::NameTable;
use shoal_types::{Handle, NodeId, Owners, PartitionId, Schema, Time};

use super::settle::each_name;
use crate::task::{Set, Task, append, decode_each};
use crate::{Error, Result};

/// How the names are divided. Ids are hashes, so equal ranges of them have about as many names each.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Division {
    pub partitions: u32,
    /// How many ranges of ids each partition's names come in.
    pub ranges: u32,
}

/// Sends a shard's names to their partitions, and returns how many each has been sent.
pub(crate) fn scatter(
    task: &Task<'_>,
    Division { partitions, ranges }: Division,
) -> Result<Vec<u64>> {
    let (owners, mut counts) = (Owners::new(partitions), vec![0; partitions as usize]);
    let mut file = task.create(Set::NameRows, counts.len() * ranges as usize);
    each_name(task, |id, name| {
        let (partition, range) =
            (owners.shard_of(NodeId(id)).index(), (id as u128 * u128::from(ranges)) >> 63);
        append(
            file.room(partition * ranges as usize + range as usize, name.len() + 32),
            &(id, name),
        );
        counts[partition] += 1;
    })?;
    file.finish().map(|()| counts)
}

/// What the tasks that build the table's partitions are told.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NamesBlueprint {
    /// In protobuf.
    pub schema: Vec<u8>,
    pub table: NameTable,
    pub ranges: u32,
    /// All handles are below this.
    pub handles: u64,
}

impl NamesBlueprint {
    pub fn write(&self, task: &Task<'_>, dir: &Path) -> Result<Manifest> {
        let schema: Schema =
            shoal_wire::decode(&self.schema).map_err(|it| Error::Lost(it.to_string()))?;
        let (failed, partition) = (Error::scratch(dir), PartitionId(task.number));
        let (nodes, lists) = (&schema.node_types[0], schema.relation().table);
        let mut segment = SegmentWriter::create(dir, &schema, partition).map_err(&failed)?;
        segment
            .set_largest_handle_of(nodes.table, Handle(self.handles.saturating_sub(1)))
            .map_err(&failed)?;
        let (mut directory, mut row, no_edges) = (Vec::new(), Vec::new(), EdgeData::default());
        let mut push = |id: NodeId, name: &str| -> io::Result<()> {
            directory.push((id, schema.owners().handle(partition, directory.len() as u64)));
            row.clear();
            self.table.push_row(name, &mut row);
            segment.push_node_of(nodes.table, id, Time::MIN)?;
            segment.push_rows_of(nodes.groups[0].table, id, [(Time::MIN, &row[..])])?;
            segment.push_list_of(lists, &[], &no_edges)
        };
        let fill = |bytes: &mut Vec<u8>, &bucket: &usize| {
            bytes.clear();
            task.gather(Set::NameRows, task.job.shards.all(), bucket, |_, frame| {
                bytes.extend_from_slice(frame);
                Ok(())
            })
        };
        let first = partition.index() * self.ranges as usize;
        task.in_turn(
            &Vec::from_iter(first..first + self.ranges as usize),
            |_| Vec::new(),
            fill,
            |bytes, _| {
                let mut names = Vec::new();
                decode_each(bytes, |it: (i64, &str)| names.push(it))?;
                names.sort_unstable_by_key(|it| it.0);
                names.into_iter().try_for_each(|(id, name)| push(NodeId(id), name)).map_err(&failed)
            },
        )?;
        segment.write_directory_of(nodes.table, &directory).map_err(&failed)?;
        segment.finish().map_err(&failed)
    }
}
