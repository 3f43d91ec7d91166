//! The nodes and their rows. Each table of rows is read a second time, and each row is sent to its partition.

use std::io;

use shoal_graph::SegmentWriter;
use shoal_types::{Group, Handle, NodeId, RowSteps, Schema, TableId, Time};
use zerocopy::IntoBytes;

use super::versions::{Head, Versions};
use crate::job::RowTable;
use crate::layout::buckets::Layout;
use crate::sort::nodes::{RowsRead, read_slice};
use crate::sorter::RowSorter;
use crate::task::{Set, Task};
use crate::{Error, Result};

/// The size of a row's record: its row number, a [`Head`] if rows have times, and the rows of all the table's groups.
fn record_bytes(row_bytes: usize, has_times: bool) -> usize {
    RowSorter::ROW_BYTES + usize::from(has_times) * size_of::<Head>() + row_bytes
}

/// Reads a slice of a table again, and sends its rows to the partitions that are `wanted`.
pub(crate) fn scatter(
    task: &Task<'_>,
    (table, has_times): (usize, bool),
    layout: &Layout,
    wanted: &[bool],
) -> Result<RowsRead> {
    let (job, RowTable { source, node_type, .. }) = (task.job, task.job.row_tables[table]);
    let (owners, row_bytes) = (job.outline.schema.owners(), source.row_bytes());
    let buckets = &layout.types[node_type].rows;
    let mut handles =
        task.receive(layout.handles, &[(Set::RowHandles(table), job.shards.all())])?;
    let (mut file, mut read) = (task.create(Set::Rows(table), buckets.len()), RowsRead::default());
    read_slice(task, table, |run| {
        read.add(&run, row_bytes);
        for (at, &id) in run.ids.iter().enumerate() {
            let node = Handle(handles.take(job.shards.of(id)).ok_or_else(Error::changed)?);
            if !wanted[owners.place(node).0.index()] {
                continue;
            }
            let (bucket, row) = buckets.find(owners, node);
            let out = file.room(bucket, record_bytes(row_bytes, has_times));
            out.extend(row.to_be_bytes());
            if has_times {
                out.extend_from_slice(Head::of(&run, at).as_bytes());
            }
            out.extend_from_slice(&run.x[at * row_bytes..][..row_bytes]);
        }
        Ok(())
    })?;
    file.finish().map(|()| read)
}

/// When a node was created, and whether that waits for the clock.
type Creation = (Time, bool);

/// Writes one table's rows of a partition, and also the nodes themselves if it is their first table.
pub(super) struct RowWriter<'a> {
    task: &'a Task<'a>,
    table: usize,
    is_first: bool,
    has_times: bool,
    nodes: TableId,
    /// The groups that the table fills.
    groups: Vec<&'a Group>,
    /// A row of all of those.
    zeros: Vec<u8>,
    steps: RowSteps,
    /// Only later rows may wait.
    clock: Time,
}

impl<'a> RowWriter<'a> {
    pub fn new(task: &'a Task<'a>, schema: &'a Schema, (table, has_times): (usize, bool)) -> Self {
        let RowTable { source, node_type, is_first, .. } = task.job.row_tables[table];
        let (of_type, own) = (&schema.node_types[node_type], source.groups());
        let is_own = |group: &&Group| match group.row_bytes() {
            0 => is_first,
            _ => own.iter().any(|it| it.name == group.name && it.row_bytes() > 0),
        };

        Self {
            task,
            table,
            is_first,
            has_times,
            nodes: of_type.table,
            groups: of_type.live_groups().filter(is_own).collect(),
            zeros: vec![0; source.row_bytes()],
            steps: schema.row_steps(),
            clock: schema.timed.map_or(Time::MAX, |it| it.first_clock),
        }
    }

    /// `ids` are in order of row number, and so are `creations`, which a type's first table fills for the others.
    pub fn write(
        &self,
        layout: &Layout,
        (ids, creations): (&[i64], &mut Vec<Creation>),
        segment: &mut SegmentWriter,
        failed: &impl Fn(io::Error) -> Error,
    ) -> Result<()> {
        let Self { task, table, .. } = *self;
        let (job, node_type) = (task.job, task.job.row_tables[table].node_type);
        let has_more = self.is_first && !job.outline.input.node_types[node_type].more.is_empty();
        let (slices, mut records) = (job.row_slices(table).all(), Vec::new());
        task.in_turn(
            &layout.types[node_type].rows.of(task.number),
            |part| RowSorter::grouping(part, record_bytes(self.zeros.len(), self.has_times)),
            |sorter, (bucket, rows)| {
                sorter.sort(rows.clone(), |each| {
                    task.gather(Set::Rows(table), slices.clone(), *bucket, each)
                })
            },
            |sorter, (_, rows)| {
                for row in rows.clone() {
                    records.clear();
                    while let Some(record) = sorter.next_of(row)? {
                        records.extend_from_slice(record);
                    }
                    let (id, known) =
                        (NodeId(ids[row as usize]), creations.get(row as usize).copied());
                    let creation = self.push(segment, (id, known), &records).map_err(failed)?;
                    creations.extend(has_more.then_some(creation));
                }
                Ok(())
            },
        )
    }

    /// Writes one node's rows, given their `records` and what an earlier table has said of its creation.
    fn push(
        &self,
        segment: &mut SegmentWriter,
        (id, creation): (NodeId, Option<Creation>),
        records: &[u8],
    ) -> io::Result<Creation> {
        let timed = if self.has_times { records } else { &[] };
        let mut versions = Versions::decode(timed, self.zeros.len(), self.clock);
        let creation @ (created, is_unborn) =
            creation.or(versions.first()).unwrap_or((Time::MIN, false));
        if !(self.has_times || records.is_empty()) {
            versions.stored.push((Time::MIN, records));
        }
        // The first table says when each node was created, so it has nothing from before that.
        let open_after = if self.is_first { Time::MAX } else { self.clock };
        versions.begin_at(creation, (open_after, &self.steps), &self.zeros);
        let Versions { stored, row_time, waiting, .. } = versions;
        let newest = stored.last().map(|it| it.0);
        let row_time = row_time.filter(|&it| Some(it) < newest);
        if self.is_first {
            segment.push_node_of(self.nodes, id, created)?;
            if is_unborn {
                segment.set_unborn_of(self.nodes, created)?;
            }
        }
        let mut start = 0;
        for group in &self.groups {
            let own = start..start + group.row_bytes();
            let stored = stored.iter().map(|&(time, row)| (time, &row[own.clone()]));
            let waiting = waiting.iter().map(|&(time, row, wait)| (time, &row[own.clone()], wait));
            segment.push_waiting_rows_of(group.table, (id, created), stored, waiting)?;
            if let Some(time) = row_time {
                segment.set_row_time_of(group.table, time)?;
            }
            start = own.end;
        }
        Ok(creation)
    }
}
