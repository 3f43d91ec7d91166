//! The neighbor lists of a graph with types, times, attributes or ids. Its edges are read a second time, and each
//! entry is sent to its partition as a record of its own.

use std::io;

use shoal_graph::{EdgeData, SegmentWriter};
use shoal_types::Handle;

use crate::edge_data::{EntryFormat, Summary};
use crate::layout::buckets::Layout;
use crate::sorter::RowSorter;
use crate::task::{Output, Set, Task};
use crate::{Error, Result};

/// Reads a slice of a relation again, and sends its entries to the partitions that are `wanted`.
pub(crate) fn scatter(
    task: &Task<'_>,
    relation: usize,
    layout: &Layout,
    wanted: &[bool],
) -> Result<Summary> {
    let (job, route) = (task.job, task.job.outline.routes[relation]);
    let columns = job.outline.input.relations[relation].edges.shape().edge_data;
    let (format, owners) = (EntryFormat::of(columns, layout.handles), job.outline.schema.owners());
    let mut handles =
        task.receive(layout.handles, &[(Set::EndHandles(relation), job.shards.all())])?;
    let mut files = Vec::from_iter(route.lists().map(|at| {
        let buckets = &layout.types[job.outline.target_of(at)].lists;
        (task.create(Set::Entries(at), buckets.len()), buckets)
    }));
    let mut summary = Summary::default();
    job.read_edges(relation, task.number, |run| {
        summary.add(&run, columns, route.forward as u64)?;
        for (edge, (&src, &dst)) in run.src.iter().zip(run.dst).enumerate() {
            let mut end = |id| Some((id, Handle(handles.take(job.shards.of(id))?)));
            let (src, dst) = end(src).zip(end(dst)).ok_or_else(Error::changed)?;
            for (at, (_, node), neighbor) in route.entries(src, dst) {
                if wanted[owners.place(node).0.index()] {
                    let (file, buckets) = &mut files[at - route.forward];
                    let (bucket, row) = buckets.find(owners, node);
                    let out =
                        file.room(bucket, RowSorter::ROW_BYTES + format.bytes() + size_of::<u64>());
                    out.extend(row.to_be_bytes());
                    format.put(out, run.data, edge, neighbor);
                }
            }
        }
        Ok(())
    })?;
    files.into_iter().map(|it| it.0).try_for_each(Output::finish).map(|()| summary)
}

pub(super) fn write(
    task: &Task<'_>,
    layout: &Layout,
    segment: &mut SegmentWriter,
    failed: &impl Fn(io::Error) -> Error,
) -> Result<()> {
    let (outline, mut neighbors, mut data) = (&task.job.outline, Vec::new(), EdgeData::default());
    for (number, (relation, route)) in outline.relations().enumerate() {
        let format = EntryFormat::of(relation.edges.shape().edge_data, layout.handles);
        let mut sorter = RowSorter::new(task, RowSorter::ROW_BYTES + format.bytes());
        for at in route.lists() {
            for (bucket, rows) in layout.types[outline.target_of(at)].lists.of(task.number) {
                let slices = task.job.edge_slices(number).all();
                sorter.sort(rows.clone(), |each| {
                    task.gather(Set::Entries(at), slices, bucket, each)
                })?;
                for row in rows {
                    neighbors.clear();
                    data.clear();
                    while let Some(entry) = sorter.next_of(row)? {
                        neighbors.push(format.take(entry, &mut data));
                    }
                    let relation = &outline.schema.relations[at];
                    if relation.repeats == shoal_types::Repeats::Merge {
                        neighbors.dedup();
                    }
                    segment.push_list_of(relation.table, &neighbors, &data).map_err(failed)?;
                }
            }
        }
    }
    Ok(())
}
