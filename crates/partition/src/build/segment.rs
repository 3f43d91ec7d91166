//! Writes the files of one partition.

use std::fs;
use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_graph::{Manifest, SegmentWriter};
use shoal_types::{Handle, NodeId, PartitionId, Schema, Time};
use zerocopy::FromBytes;

use super::{entries, plain_lists, rows};
use crate::layout::buckets::Layout;
use crate::layout::number::Members;
use crate::task::{Set, Task};
use crate::{Error, Result};

/// One partition's finished files. They are deleted as soon as they have been delivered.
#[derive(Clone, Copy, Debug)]
pub struct Built<'a> {
    /// The folder that holds them.
    pub dir: &'a Path,
    /// Their names, sizes and checksums.
    pub manifest: &'a Manifest,
}

/// What the tasks that build partitions are told.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Blueprint {
    /// The graph's whole schema, in protobuf.
    pub schema: Vec<u8>,
    pub seals_lists: bool,
    pub layout: Layout,
    /// For each table of rows, whether they have times.
    pub have_times: Vec<bool>,
}

impl Blueprint {
    /// Builds the task's partition, hands it to `deliver`, and deletes it.
    pub fn build<E: From<Error>>(
        &self,
        task: &Task<'_>,
        deliver: impl Fn(Built<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let dir = task.folder.join(format!("partition-{}", task.number));
        // A worker that was killed may have left it.
        let _ = fs::remove_dir_all(&dir);
        let written = self.write(task, &dir).map_err(E::from);
        let delivered =
            written.and_then(|manifest| deliver(Built { dir: &dir, manifest: &manifest }));
        delivered.and(fs::remove_dir_all(&dir).map_err(|it| Error::scratch(&dir)(it).into()))
    }

    fn write(&self, task: &Task<'_>, dir: &Path) -> Result<Manifest> {
        let (job, layout, failed) = (task.job, &self.layout, Error::scratch(dir));
        let schema: Schema =
            shoal_wire::decode(&self.schema).map_err(|it| Error::Lost(it.to_string()))?;
        let (stripe_bytes, partition) = (job.options.stripe_bytes, PartitionId(task.number));
        let mut segment = SegmentWriter::with_stripes_of(stripe_bytes, dir, &schema, partition)
            .map_err(&failed)?;
        if self.seals_lists {
            segment.seal_lists();
        }
        for (at, of_type) in schema.node_types.iter().enumerate() {
            let largest = Handle(layout.types[at].handles.saturating_sub(1));
            segment.set_largest_handle_of(of_type.table, largest).map_err(&failed)?;
            let (members, owners) = (Arc::new(Members::load(task, at)?), schema.owners());
            let known = Arc::clone(&members);
            let activity =
                move |_, node| Some(known.lives.get(owners.place(node).1 as usize)?.active);
            segment.set_activity_of(of_type.table, activity).map_err(&failed)?;
            for table in (0..job.row_tables.len()).filter(|&it| job.row_tables[it].node_type == at)
            {
                let table = (table, self.have_times[table]);
                rows::write(task, table, (layout, &members), &mut segment, &failed)?;
            }
            drop(members);
            self.write_directory(task, at, &mut segment, &failed)?;
        }
        let write_lists = if job.has_plain_lists() { plain_lists::write } else { entries::write };
        write_lists(task, layout, &mut segment, &failed)?;
        segment.finish().map_err(&failed)
    }

    fn write_directory(
        &self,
        task: &Task<'_>,
        node_type: usize,
        segment: &mut SegmentWriter,
        failed: &impl Fn(io::Error) -> Error,
    ) -> Result<()> {
        let (schema, width) = (&task.job.outline.schema, self.layout.handles);
        let table = schema.node_types[node_type].table;
        // The times that were given last are freed here, and again below.
        segment.set_activity_of(table, |_, _| None).map_err(failed)?;
        let time_bytes = if schema.drops_idle() { size_of::<Time>() } else { 0 };
        let (mut directory, mut times) = (Vec::new(), Vec::new());
        let bucket = node_type * task.job.partitions() + task.number as usize;
        task.gather(Set::Directory, task.job.shards.all(), bucket, |_, frame| {
            let records = frame.chunks_exact(size_of::<NodeId>() + width.bytes() + time_bytes);
            for (id, rest) in records.flat_map(NodeId::read_from_prefix) {
                directory.push((id, Handle(width.read(rest, 0))));
                times.extend(Time::read_from_bytes(&rest[width.bytes()..]).map(|time| (id, time)));
            }
            Ok(())
        })?;
        directory.sort_unstable_by_key(|it| it.0);
        times.sort_unstable_by_key(|it| it.0);
        let activity =
            move |id, _| times.binary_search_by_key(&id, |it| it.0).ok().map(|at| times[at].1);
        segment.set_activity_of(table, activity).map_err(failed)?;
        segment.write_directory_of(table, &directory).map_err(failed)?;
        segment.set_activity_of(table, |_, _| None).map_err(failed)
    }
}
