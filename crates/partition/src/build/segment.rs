//! Writes the files of one partition.

use std::fs;
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use shoal_graph::{Manifest, SegmentWriter};
use shoal_types::{Handle, NodeId, PartitionId, Schema, Time};
use zerocopy::FromBytes;

use super::rows::RowWriter;
use super::{entries, plain_lists};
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

    pub layout: Layout,
    /// For each table of rows, whether they have times.
    pub have_times: Vec<bool>,
}

/// Has the task's partition written into a folder, hands it to `deliver`, and deletes it.
pub(crate) fn build<E: From<Error>>(
    task: &Task<'_>,
    write: impl FnOnce(&Path) -> Result<Manifest>,
    deliver: impl Fn(Built<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let dir = task.folder.join(format!("partition-{}", task.number));
    // A worker that was killed may have left it.
    let _ = fs::remove_dir_all(&dir);
    let written = write(&dir).map_err(E::from);
    let delivered = written.and_then(|manifest| deliver(Built { dir: &dir, manifest: &manifest }));
    delivered.and(fs::remove_dir_all(&dir).map_err(|it| Error::scratch(&dir)(it).into()))
}

impl Blueprint {
    pub fn write(&self, task: &Task<'_>, dir: &Path) -> Result<Manifest> {
        let (job, layout, failed) = (task.job, &self.layout, Error::scratch(dir));
        let schema: Schema =
            shoal_wire::decode(&self.schema).map_err(|it| Error::Lost(it.to_string()))?;
        let (stripe_bytes, partition) = (job.options.stripe_bytes, PartitionId(task.number));
        let mut segment = SegmentWriter::with_stripes_of(stripe_bytes, dir, &schema, partition)
            .map_err(&failed)?;
        if schema.timed.is_some() {
            segment.seal_spans();
            segment.seal_lists();
        }
        for (at, of_type) in schema.node_types.iter().enumerate() {
            let largest = Handle(layout.types[at].handles.saturating_sub(1));
            segment.set_largest_handle_of(of_type.table, largest).map_err(&failed)?;
            let Members { ids, active } = Members::load(task, at)?;
            let handles = (0..).map(|row| schema.owners().handle(partition, row));
            segment
                .set_activity_of(of_type.table, handles.zip(active).collect())
                .map_err(&failed)?;
            let mut creations = Vec::new();
            for table in (0..job.row_tables.len()).filter(|&it| job.row_tables[it].node_type == at)
            {
                let rows = RowWriter::new(task, &schema, (table, self.have_times[table]));
                rows.write(layout, (&ids, &mut creations), &mut segment, &failed)?;
            }
            segment.set_activity_of(of_type.table, Vec::new()).map_err(&failed)?;
        }
        let write_lists = if job.has_plain_lists() { plain_lists::write } else { entries::write };
        write_lists(task, layout, &mut segment, &failed)?;
        (0..job.types())
            .try_for_each(|at| self.write_directory(task, at, &mut segment, &failed))?;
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
        let time_bytes = if schema.drops_idle() { size_of::<Time>() } else { 0 };
        let (mut directory, mut times) = (Vec::new(), Vec::new());
        let bucket = node_type * task.job.partitions() + task.number as usize;
        task.gather(Set::Directory, task.job.shards.all(), bucket, |_, frame| {
            let records = frame.chunks_exact(size_of::<NodeId>() + width.bytes() + time_bytes);
            for (id, rest) in records.flat_map(NodeId::read_from_prefix) {
                let handle = Handle(width.read(rest, 0));
                directory.push((id, handle));
                times.extend(
                    Time::read_from_bytes(&rest[width.bytes()..]).map(|time| (handle, time)),
                );
            }
            Ok(())
        })?;
        directory.sort_unstable_by_key(|it| it.0);
        segment.set_activity_of(table, times).map_err(failed)?;
        segment.write_directory_of(table, &directory).map_err(failed)?;
        segment.set_activity_of(table, Vec::new()).map_err(failed)
    }
}
