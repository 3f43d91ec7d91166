//! The neighbor lists of a graph with types, times, attributes or ids. Its edges are read a second time, and each
//! entry is sent to its partition as a record of its own.

use std::io;

use foldhash::HashSet;
use shoal_graph::{PendingRemoval, SegmentWriter};
use shoal_types::dating::RemovalAhead;
use shoal_types::{Epoch, Handle, NodeId, Repeats, Time};

use super::list_writer::ListWriter;
use crate::edge_data::{EntryFormat, Summary};
use crate::layout::buckets::Layout;
use crate::sorter::RowSorter;
use crate::task::{Output, Set, Task};
use crate::{Contents, Error, Result};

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
                    format.put(out, &run, edge, neighbor);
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
    let outline = &task.job.outline;
    for (number, (relation, route)) in outline.relations().enumerate() {
        let format = EntryFormat::of(relation.edges.shape().edge_data, layout.handles);
        let slices = task.job.edge_slices(number).all();
        // Every partition gets them all, since a slower feed may yet create their ends.
        for RemovalAhead { known_at, src, dst, e_id, time } in relation.edges.removals_ahead() {
            for (at, node, neighbor) in route.entries(NodeId(src), NodeId(dst)) {
                let (ends, epoch) = ((node, neighbor), Epoch::IMPORT);
                let removal = PendingRemoval { ends, known_at, e_id, time, epoch };
                segment
                    .push_pending_removal(outline.schema.relations[at].table, removal)
                    .map_err(failed)?;
            }
        }
        for at in route.lists() {
            let relation = &outline.schema.relations[at];
            let mut lists = ListWriter::new(segment, relation.table, format.bytes());
            task.in_turn(
                &layout.types[outline.target_of(at)].lists.of(task.number),
                |part| RowSorter::new(part, RowSorter::ROW_BYTES + format.bytes()),
                |sorter, (bucket, rows)| {
                    sorter.sort(rows.clone(), |each| {
                        task.gather(Set::Entries(at), slices.clone(), *bucket, each)
                    })
                },
                |sorter, (_, rows)| {
                    rows.clone().try_for_each(|row| {
                        let mut neighbors = Seen::default();
                        while let Some(entry) = sorter.next_of(row)? {
                            let removed_at = format.removed_at(entry);
                            if relation.repeats == Repeats::Merge
                                && removed_at.is_none_or(|it| it == Time::MAX)
                                && neighbors.has(format, entry)
                            {
                                continue;
                            }
                            lists.removed_at.extend(removed_at);
                            let neighbor = format.take(entry, &mut lists.data);
                            lists.add(neighbor).map_err(failed)?;
                        }
                        lists.end_list().map_err(failed)
                    })
                },
            )?;
        }
    }
    Ok(())
}

/// The neighbors that a list has had so far.
#[derive(Default)]
struct Seen {
    last: Option<Handle>,
    /// Dates come first in a list's order, so they may part a neighbor's entries. Only then is this filled.
    all: Option<HashSet<Handle>>,
}

impl Seen {
    /// Whether the next entry repeats a neighbor.
    fn has(&mut self, format: EntryFormat, entry: &[u8]) -> bool {
        let neighbor = format.neighbor(entry);
        self.last.replace(neighbor) == Some(neighbor)
            || (format.has_dates() && !self.all.get_or_insert_default().insert(neighbor))
    }
}

/// The sum of [`Contents::digest_edges`] over a slice of a relation.
pub(crate) fn digest(task: &Task<'_>, relation: usize) -> Result<u64> {
    let (outline, mut sum) = (&task.job.outline, 0u64);
    let is_directed = outline.schema.relations[outline.routes[relation].forward].directed;
    if task.number == 0 {
        sum = Contents::digest_removals(&outline.input.relations[relation].edges.removals_ahead());
    }
    task.job.read_edges(relation, task.number, |run| {
        sum = sum.wrapping_add(Contents::digest_edges(&run, is_directed));
        Ok(())
    })?;
    Ok(sum)
}
