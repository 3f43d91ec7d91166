//! The nodes and their rows. Each table of rows is read a second time, and each row is sent to its partition.

use std::io;

use shoal_graph::SegmentWriter;
use shoal_types::{Group, Handle, NodeId, Time};

use crate::job::{Job, RowTable};
use crate::layout::buckets::Layout;
use crate::layout::number::Members;
use crate::packed::{sortable, take_sortable};
use crate::sort::nodes::RowsRead;
use crate::sorter::RowSorter;
use crate::task::{Set, Task};
use crate::{Error, Result};

/// The format of a row's record, after its row number.
///
/// If rows have times, it begins with the time and a byte that orders rows with equal times. The rows of all the
/// table's groups follow, side by side. An export's row ends with its node's latest `row_time`.
#[derive(Clone, Copy)]
struct RowFormat {
    has_times: bool,
    row_bytes: usize,
    has_row_times: bool,
}

impl RowFormat {
    fn of(job: &Job<'_>, table: usize, has_times: bool) -> Self {
        let source = job.row_tables[table].source;
        Self {
            has_times,
            row_bytes: source.row_bytes(),
            has_row_times: has_times && source.has_row_times(),
        }
    }

    fn bytes(self) -> usize {
        usize::from(self.has_times) * (size_of::<Time>() + 1)
            + self.row_bytes
            + usize::from(self.has_row_times) * size_of::<Time>()
    }
}

/// Reads a slice of a table again, and sends its rows to the partitions that are `wanted`.
pub(crate) fn scatter(
    task: &Task<'_>,
    (table, has_times): (usize, bool),
    layout: &Layout,
    wanted: &[bool],
) -> Result<RowsRead> {
    let (job, format) = (task.job, RowFormat::of(task.job, table, has_times));
    let (owners, buckets) =
        (job.outline.schema.owners(), &layout.types[job.row_tables[table].node_type].rows);
    let mut handles =
        task.receive(layout.handles, &[(Set::RowHandles(table), job.shards.all())])?;
    let (mut file, mut read) = (task.create(Set::Rows(table), buckets.len()), RowsRead::default());
    job.read_rows(table, task.number, |run| {
        read.add(&run, format.row_bytes);
        for (at, &id) in run.ids.iter().enumerate() {
            let node = Handle(handles.take(job.shards.of(id)).ok_or_else(Error::changed)?);
            if !wanted[owners.place(node).0.index()] {
                continue;
            }
            let (bucket, row) = buckets.find(owners, node);
            let out = file.room(bucket, RowSorter::ROW_BYTES + format.bytes());
            out.extend(row.to_be_bytes());
            if has_times {
                out.extend(sortable(run.time_of(at)));
                out.push(run.tie_break(at));
            }
            out.extend_from_slice(&run.x[at * format.row_bytes..][..format.row_bytes]);
            if format.has_row_times {
                out.extend(sortable(run.last_times_of(at)[0]));
            }
        }
        Ok(())
    })?;
    file.finish().map(|()| read)
}

/// Writes one table's rows of a partition's `members`, and also the nodes themselves if it is their first table.
pub(super) fn write(
    task: &Task<'_>,
    (table, has_times): (usize, bool),
    (layout, members): (&Layout, &Members),
    segment: &mut SegmentWriter,
    failed: &impl Fn(io::Error) -> Error,
) -> Result<()> {
    let (job, format) = (task.job, RowFormat::of(task.job, table, has_times));
    let RowTable { source, node_type, is_first } = job.row_tables[table];
    let (of_type, own) = (&job.outline.schema.node_types[node_type], source.groups());
    let is_own = |group: &&Group| match group.row_bytes() {
        0 => is_first,
        _ => own.iter().any(|it| it.name == group.name && it.row_bytes() > 0),
    };
    let writer = RowWriter {
        format,
        groups: of_type.groups.iter().filter(is_own).collect(),
        zeros: vec![0; format.row_bytes],
        step: job.outline.schema.timed.map_or(1, |it| it.row_step),
    };
    let (mut sorter, mut records) =
        (RowSorter::new(task, RowSorter::ROW_BYTES + format.bytes()), Vec::new());
    for (bucket, rows) in layout.types[node_type].rows.of(task.number) {
        let slices = job.row_slices(table).all();
        sorter.sort(rows.clone(), |each| task.gather(Set::Rows(table), slices, bucket, each))?;
        for row in rows {
            let (id, life) = (NodeId(members.ids[row as usize]), members.lives.get(row as usize));
            let created = life.map_or(Time::MIN, |it| it.created);
            if is_first {
                segment.push_node_of(of_type.table, id, created).map_err(failed)?;
            }
            records.clear();
            while let Some(record) = sorter.next_of(row)? {
                records.extend_from_slice(record);
            }
            writer.push(segment, id, created, &records).map_err(failed)?;
        }
    }
    Ok(())
}

struct RowWriter<'a> {
    format: RowFormat,
    /// The groups that the table fills.
    groups: Vec<&'a Group>,
    zeros: Vec<u8>,
    step: Time,
}

impl RowWriter<'_> {
    /// Writes the rows of a node, from its sorted `records`.
    fn push(
        &self,
        segment: &mut SegmentWriter,
        id: NodeId,
        created: Time,
        records: &[u8],
    ) -> io::Result<()> {
        let Self { format, groups, zeros, step } = self;
        let (only, mut timed) =
            ([(created, if records.is_empty() { zeros } else { records })], Vec::new());
        let mut given = None;
        if format.has_times {
            let version = |mut record| (take_sortable(&mut record), &record[1..]);
            timed.extend(records.chunks_exact(format.bytes()).map(version));
            let last = timed.last().filter(|_| format.has_row_times);
            given = last.map(|(_, row)| take_sortable(&mut &row[format.row_bytes..]));
            // Of the rows from before the node's first step, a read can see only the last.
            let early = |row: &(Time, _)| {
                row.0 < created && row.0 <= created.saturating_sub(created.rem_euclid(*step))
            };
            timed.drain(..timed.partition_point(early).saturating_sub(1));
            timed.iter_mut().for_each(|(time, _)| *time = created.max(*time));
            if timed.first().is_some_and(|first| first.0 > created) {
                timed.insert(0, (created, zeros));
            }
        }
        let (versions, mut start) = (if timed.is_empty() { &only[..] } else { &timed }, 0);
        for group in groups {
            let own = start..start + group.row_bytes();
            segment.push_rows_of(
                group.table,
                id,
                versions.iter().map(|&(time, row)| (time, &row[own.clone()])),
            )?;
            if let Some(given) = given.filter(|&it| it < versions[versions.len() - 1].0) {
                segment.set_row_time_of(group.table, given)?;
            }
            start = own.end;
        }
        Ok(())
    }
}
