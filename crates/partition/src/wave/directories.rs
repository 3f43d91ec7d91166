//! Sorts the directory's entries by partition, and with them when each node was last active.

use std::io;

use shoal_graph::SegmentWriter;
use shoal_types::{Handle, NodeId, PartitionId, Time};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::numbers::Rank;
use crate::spill::Spill;
use crate::{Error, Plan, Result};

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Record {
    id: NodeId,
    handle: Handle,
    last_active: Time,
}

/// For each type, two buckets for each partition. One has its share of the directory. The other has its own nodes,
/// if idle ones are dropped.
pub(super) struct Directories<'a> {
    plan: &'a Plan<'a>,
    types: Vec<Spill>,
}

impl<'a> Directories<'a> {
    pub fn scatter(plan: &'a Plan<'a>, partitions: &[PartitionId]) -> Result<Self> {
        let Plan { outline, nodes, layout, budget, scratch, .. } = plan;
        let mut is_wanted = vec![false; outline.schema.partitions as usize];
        partitions.iter().for_each(|partition| is_wanted[partition.index()] = true);
        let create =
            |at| Spill::create(scratch.passing(&format!("directories-{at}")), 2 * is_wanted.len());
        let types = (0..outline.schema.node_types.len()).map(create).collect::<Result<Vec<_>>>()?;
        let mut writers =
            Vec::from_iter(types.iter().map(|it| it.writer(budget.buffer_bytes / types.len())));
        let owners = outline.schema.owners();
        let mut add = |rank: Rank, last_active| {
            let record =
                Record { id: NodeId(nodes.ids[rank]), handle: layout.handle(rank), last_active };
            let owner = plan.activity.as_ref().map(|_| (owners.of(record.handle), 1));
            for (partition, side) in [(owners.shard_of(record.id), 0)].into_iter().chain(owner) {
                if is_wanted[partition.index()] {
                    let (writer, bytes) = (&mut writers[nodes.type_of(rank)], record.as_bytes());
                    writer
                        .room(2 * partition.index() + side, bytes.len())?
                        .extend_from_slice(bytes);
                }
            }
            Ok(())
        };
        match &plan.activity {
            Some(activity) => activity.for_each(add)?,
            None => (0..nodes.ids.len()).try_for_each(|rank| add(rank, Time::MAX))?,
        }
        writers.into_iter().try_for_each(|writer| writer.finish())?;
        Ok(Self { plan, types })
    }

    /// Tells the segment when its own nodes of a type were last active.
    pub fn set_activity(
        &self,
        (partition, of_type): (PartitionId, usize),
        segment: &mut SegmentWriter,
        failed: &impl Fn(io::Error) -> Error,
    ) -> Result<()> {
        self.read((of_type, 2 * partition.index() + 1), segment, failed, |_| ())
    }

    /// Writes the partition's share of a type's directory.
    pub fn write(
        &self,
        (partition, of_type): (PartitionId, usize),
        segment: &mut SegmentWriter,
        failed: &impl Fn(io::Error) -> Error,
    ) -> Result<()> {
        let bucket = 2 * partition.index();
        let mut directory = Vec::with_capacity(self.most_records(of_type, bucket));
        self.read((of_type, bucket), segment, failed, |it| directory.push((it.id, it.handle)))?;
        directory.sort_unstable();
        let table = self.plan.outline.schema.node_types[of_type].table;
        segment.write_directory_of(table, &directory).map_err(failed)?;
        segment.set_activity_of(table, Vec::new()).map_err(failed)
    }

    fn most_records(&self, of_type: usize, bucket: usize) -> usize {
        self.types[of_type].bytes(bucket) as usize / size_of::<Record>()
    }

    /// Hands over the records of a bucket, and gives the segment their activity in place of any before.
    fn read(
        &self,
        (of_type, bucket): (usize, usize),
        segment: &mut SegmentWriter,
        failed: &impl Fn(io::Error) -> Error,
        mut each: impl FnMut(&Record),
    ) -> Result<()> {
        let (table, drops_idle) =
            (self.plan.outline.schema.node_types[of_type].table, self.plan.activity.is_some());
        segment.set_activity_of(table, Vec::new()).map_err(failed)?;
        let mut activity =
            Vec::with_capacity(if drops_idle { self.most_records(of_type, bucket) } else { 0 });
        self.types[of_type].read(bucket, |records| {
            for record in
                records.chunks_exact(size_of::<Record>()).flat_map(Record::read_from_bytes)
            {
                activity.extend(drops_idle.then_some((record.handle, record.last_active)));
                each(&record);
            }
        })?;
        self.types[of_type].remove(bucket);
        segment.set_activity_of(table, activity).map_err(failed)
    }
}
