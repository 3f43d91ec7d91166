//! Sorts the neighbor lists of every relation by partition.

use std::io;

use shoal_graph::{EdgeData, SegmentWriter};
use shoal_types::{Handle, PartitionId, Repeats, Time};
use zerocopy::IntoBytes;

use super::activity::Activity;
use crate::adjacency::find_ends;
use crate::buckets::{Buckets, Records};
use crate::edge_data::{EntryFormat, Summary};
use crate::nodes::Ranks;
use crate::outline::Route;
use crate::source::Source;
use crate::{Error, Plan, Progress, Result, workers};

pub(super) struct ListFiles<'a> {
    plan: &'a Plan<'a>,
    /// Whether the lists that the partitioner read are the graph's own, and so each is one record. They hold
    /// no times, attributes, ids or relations. Otherwise the edges are read again, and each entry is a record.
    are_whole: bool,
    /// For each of the schema's relations.
    relations: Vec<(EntryFormat, Buckets<'a>)>,
}

impl<'a> ListFiles<'a> {
    pub fn new(plan: &'a Plan<'a>, partitions: &[PartitionId]) -> Result<Self> {
        let Plan { outline, nodes, graph, layout, budget, scratch, .. } = plan;
        let are_whole = !outline.schema.is_typed() && !outline.schema.has_edge_data();
        let mut relations = Vec::new();
        for (relation, route) in outline.relations() {
            let format = EntryFormat::of(relation.edges.shape().edge_data);
            for at in route.forward..=route.backward.unwrap_or(route.forward) {
                let target = outline.target_of(at);
                let first = nodes.of_type(target).start;
                let records = move |rank| match graph.entries_in(at, first, rank) as usize {
                    count if are_whole => {
                        Records { count: 1, bytes_each: count * size_of::<u32>() }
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

    pub fn scatter(
        &self,
        known: &[Ranks<'_>],
        activity: &Activity,
        progress: &dyn Progress,
    ) -> Result<()> {
        if self.are_whole {
            return self.scatter_lists(progress);
        }
        let mut all = Summary::EMPTY;
        for (relation, route) in self.plan.outline.relations() {
            all = all.and(self.scatter_edges(relation.edges, route, known, activity, progress)?);
        }
        if all == self.plan.graph.edge_data { Ok(()) } else { Err(Error::changed()) }
    }

    fn scatter_lists(&self, progress: &dyn Progress) -> Result<()> {
        let (Plan { graph, layout, budget, .. }, (_, lists)) = (self.plan, &self.relations[0]);
        let state = || (lists.writer(budget.buffer_bytes), Vec::new(), Vec::new());
        let blocks = graph.blocks();
        let states =
            workers::run(budget.threads, blocks.len(), state, |(writer, buffer, list), at| {
                for node in graph.read(&blocks[at], buffer)? {
                    let handle = layout.handles[node.rank as usize];
                    if let Some(record) =
                        lists.begin_record(writer, handle, size_of_val(node.list))?
                    {
                        list.clear();
                        list.extend(node.list.iter().map(|&other| layout.handles[other as usize]));
                        record.extend_from_slice(list.as_bytes());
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
        activity: &Activity,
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
                    // An edge without a time never leaves, and so keeps its ends for ever.
                    let time = run.data.known().get(edge).copied().unwrap_or(Time::MAX);
                    activity.note(route.ends[0], layout.handles[src as usize], time);
                    activity.note(route.ends[1], layout.handles[dst as usize], time);
                    for (relation, node, neighbor) in route.entries(src, dst) {
                        let (at, handle) =
                            (relation - route.forward, layout.handles[node as usize]);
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
        buffer: &mut Vec<u32>,
        segment: &mut SegmentWriter,
        failed: &impl Fn(io::Error) -> Error,
    ) -> Result<()> {
        let Plan { outline, layout, .. } = self.plan;
        let (mut ranks, mut neighbors, mut data) = (Vec::new(), Vec::new(), EdgeData::default());
        for ((format, lists), relation) in
            self.relations.iter().zip(outline.schema.relations.iter())
        {
            lists.drain(partition, buffer, |_, records| {
                neighbors.clear();
                if self.are_whole {
                    let handles = records.as_chunks().0.iter().copied().map(u32::from_le_bytes);
                    neighbors.extend(handles.map(Handle::imported));
                } else {
                    format.sort(records, &mut ranks, &mut data);
                    if relation.repeats == Repeats::Merge {
                        ranks.dedup();
                    }
                    let handles = ranks.iter().map(|&rank| layout.handles[rank as usize]);
                    neighbors.extend(handles.map(Handle::imported));
                }
                segment.push_list_of(relation.table, &neighbors, &data).map_err(failed)
            })?;
        }
        Ok(())
    }
}
