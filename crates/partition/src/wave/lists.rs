//! Sorts the neighbor lists of every relation by partition.

use std::io;

use foldhash::HashSet;
use shoal_graph::{EdgeData, SegmentWriter};
use shoal_types::{Handle, PartitionId, Repeats};

use super::list_sorter::ListSorter;
use crate::adjacency::find_ends;
use crate::buckets::{Buckets, Records};
use crate::edge_data::{EntryFormat, Summary};
use crate::nodes::Ranks;
use crate::outline::Route;
use crate::source::Source;
use crate::{Error, Plan, Progress, Result, workers};

/// A list is written in parts of at most about this size.
const PART_BYTES: usize = 1 << 20;

pub(super) struct ListFiles<'a> {
    plan: &'a Plan<'a>,
    /// Whether the partitioner's lists are [whole](crate::outline::Outline::lists_are_whole), and so each is one
    /// record. Otherwise the edges are read again, and each entry is a record.
    are_whole: bool,
    /// For each of the schema's relations.
    relations: Vec<(EntryFormat, Buckets<'a>)>,
}

impl<'a> ListFiles<'a> {
    pub fn new(plan: &'a Plan<'a>, partitions: &[PartitionId]) -> Result<Self> {
        let Plan { outline, nodes, graph, layout, budget, scratch, .. } = plan;
        let are_whole = outline.lists_are_whole();
        let mut relations = Vec::new();
        for (relation, route) in outline.relations() {
            let format = EntryFormat::of(relation.edges.shape().edge_data, nodes.ids.len());
            for at in route.forward..=route.backward.unwrap_or(route.forward) {
                let target = outline.target_of(at);
                let first = nodes.of_type(target).start;
                let records = move |rank| match graph.entries_in(at, first, rank) as usize {
                    count if are_whole => {
                        Records { count: 1, bytes_each: count * layout.handles.width.bytes() }
                    }
                    count => Records { count, bytes_each: format.bytes() },
                };
                let (dir, members) =
                    (scratch.passing(&format!("lists-{at}")), &layout.members[target]);
                let buckets = Buckets::new(dir, members, partitions, budget.buffer_bytes, records)?;
                relations.push((format, buckets));
            }
        }
        Ok(Self { plan, are_whole, relations })
    }

    /// How far [`scatter`](Self::scatter) advances the progress.
    pub fn work(&self) -> u64 {
        let of_edges = self.plan.outline.relations().map(|(relation, route)| {
            self.relations[route.forward].0.bytes() as u64 * relation.edges.shape().edges
        });
        if self.are_whole { 4 * self.plan.graph.work() } else { of_edges.sum() }
    }

    pub fn scatter(&self, known: &[Ranks<'_>], progress: &dyn Progress) -> Result<()> {
        if self.are_whole {
            return self.scatter_lists(progress);
        }
        let mut all = Summary::EMPTY;
        for (relation, route) in self.plan.outline.relations() {
            all = all.and(self.scatter_edges(relation.edges, route, known, progress)?);
        }
        if all == self.plan.graph.edge_data { Ok(()) } else { Err(Error::changed()) }
    }

    fn scatter_lists(&self, progress: &dyn Progress) -> Result<()> {
        let (Plan { graph, layout, budget, .. }, (_, lists)) = (self.plan, &self.relations[0]);
        let state = || (lists.writer(budget.buffer_bytes), Vec::new());
        let (blocks, width) = (graph.blocks(), layout.handles.width);
        let states = workers::run(budget.threads, blocks.len(), state, |(writer, buffer), at| {
            for node in graph.read(&blocks[at], buffer)? {
                let (handle, bytes) = (layout.handle(node.rank), node.list.len() * width.bytes());
                if let Some(record) = lists.begin_record(writer, handle, bytes)? {
                    node.list.iter().for_each(|&it| width.put(layout.handles.get(it), record));
                }
            }
            progress.advance(4 * blocks[at].work());
            Ok(())
        })?;
        states.into_iter().try_for_each(|(writer, ..)| writer.finish())
    }

    /// Writes the entries that one relation of the input makes, each with its edge data.
    fn scatter_edges(
        &self,
        source: &dyn Source,
        route: Route,
        known: &[Ranks<'_>],
        progress: &dyn Progress,
    ) -> Result<Summary> {
        let Plan { outline, nodes, layout, budget, .. } = self.plan;
        let own = &self.relations[route.forward..=route.backward.unwrap_or(route.forward)];
        let (format, shape) = (own[0].0, source.shape());
        let state = || {
            let writers =
                own.iter().map(|(_, lists)| lists.writer(budget.buffer_bytes / own.len()));
            (Vec::from_iter(writers), [Vec::new(), Vec::new()], Summary::EMPTY)
        };
        let states = workers::run(budget.threads, shape.edge_chunks, state, |state, chunk| {
            let (writers, ends, summary) = state;
            source.read_edges(chunk, &mut |run| {
                find_ends(&outline.input, known, route, &run, ends)
                    .map_err(|_| Error::changed())?;
                summary.add(
                    &run,
                    ends,
                    (shape.edge_data, route.forward as u64),
                    nodes,
                    &outline.input,
                )?;
                for (edge, (&src, &dst)) in ends[0].iter().zip(&ends[1]).enumerate() {
                    for (relation, node, neighbor) in route.entries(src, dst) {
                        let (at, handle) = (relation - route.forward, layout.handle(node));
                        if let Some(record) =
                            own[at].1.begin_record(&mut writers[at], handle, format.bytes())?
                        {
                            format.put(record, run.data, edge, neighbor);
                        }
                    }
                }
                progress.advance((format.bytes() * run.src.len()) as u64);
                Ok(())
            })
        })?;
        let mut all = Summary::EMPTY;
        for (writers, _, summary) in states {
            writers.into_iter().try_for_each(|writer| writer.finish())?;
            all = all.and(summary);
        }
        Ok(all)
    }

    pub fn write(
        &self,
        partition: PartitionId,
        buffer: &mut Vec<u8>,
        segment: &mut SegmentWriter,
        failed: &impl Fn(io::Error) -> Error,
    ) -> Result<()> {
        let Plan { outline, layout, scratch, .. } = self.plan;
        let (mut neighbors, mut data) = (Vec::new(), EdgeData::default());
        for ((format, lists), relation) in
            self.relations.iter().zip(outline.schema.relations.iter())
        {
            let mut sorter = ListSorter::new(*format, scratch.passing(&format!("run-{partition}")));
            let most = PART_BYTES.div_ceil(format.bytes() + size_of::<Handle>());
            let mut write = |neighbors: &mut Vec<_>, data: &mut EdgeData, is_last| {
                if is_last || neighbors.len() >= most {
                    if format.has_dates() && self.plan.options.format < 13 {
                        data.known_at.clear();
                    }
                    segment
                        .push_part_of_list(relation.table, neighbors, data, is_last)
                        .map_err(failed)?;
                    neighbors.clear();
                    data.clear();
                }
                Ok(())
            };
            lists.drain(partition, buffer, |_, records, is_last| {
                if self.are_whole {
                    for handle in layout.handles.width.all(records) {
                        neighbors.push(Handle(handle as u64));
                        write(&mut neighbors, &mut data, false)?;
                    }
                } else {
                    sorter.add(records)?;
                }
                if !is_last {
                    return Ok(());
                }
                let (mut last, mut seen) = (None, HashSet::default());
                sorter.finish(|entry| {
                    let rank = format.take(entry).1;
                    // Dates come first in the order, so they may part a neighbor's entries.
                    if relation.repeats == Repeats::Keep
                        || (last.replace(rank) != Some(rank)
                            && (!format.has_dates() || seen.insert(rank)))
                    {
                        neighbors.push(layout.handle(format.decode(entry, &mut data)));
                    }
                    write(&mut neighbors, &mut data, false)
                })?;
                write(&mut neighbors, &mut data, true)
            })?;
        }
        Ok(())
    }
}
