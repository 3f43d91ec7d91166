//! Sorts the rows of one table of nodes by partition.

use std::io;

use shoal_graph::SegmentWriter;
use shoal_types::{Group, NodeId, NodeType, PartitionId, Time};
use zerocopy::IntoBytes;

use super::versions::{Head, Versions};
use crate::buckets::{Buckets, Records};
use crate::more_rows::MoreRows;
use crate::nodes::{self, Ranks};
use crate::numbers::Rank;
use crate::source::Source;
use crate::{Error, Plan, Progress, Result, workers};

pub(super) struct NodeFiles<'a> {
    plan: &'a Plan<'a>,
    /// Which type it is.
    pub at: usize,
    source: &'a dyn Source,
    /// Set unless it is the type's first table, which says which nodes there are.
    more: Option<&'a MoreRows>,
    has_times: bool,
    /// The groups that it fills.
    groups: Vec<&'a Group>,
    /// The width of the rows of all its groups, which a record has side by side.
    row_bytes: usize,
    rows: Buckets<'a>,
}

impl<'a> NodeFiles<'a> {
    /// The files for the table with this `number` among those of the type `at`.
    pub fn new(
        plan: &'a Plan<'a>,
        at: usize,
        number: usize,
        partitions: &[PartitionId],
    ) -> Result<Self> {
        let Plan { outline, nodes, layout, budget, scratch, .. } = plan;
        let source =
            outline.input.node_types[at].sources().nth(number).expect("the type has the table");
        let (more, members) =
            (number.checked_sub(1).map(|it| &plan.more_rows[at][it]), &layout.members[at]);
        let (row_bytes, has_times) =
            (source.row_bytes(), more.map_or(nodes.rows[at], |it| it.rows).has_times());
        let (own, all) = (source.groups(), outline.schema.node_types[at].live_groups());
        let is_own = |group: &&Group| match group.row_bytes() {
            0 => more.is_none(),
            _ => own.iter().any(|it| it.name == group.name && it.row_bytes() > 0),
        };
        let (bytes_each, first) =
            (row_bytes + if has_times { size_of::<Head>() } else { 0 }, nodes.of_type(at).start);
        let count = move |rank: Rank| {
            more.map_or(nodes.versions(rank), |it| it.versions[rank - first] as usize)
        };
        let records = move |rank| Records { count: count(rank), bytes_each };
        let dir = scratch.passing(&format!("rows-{at}-{number}"));
        let rows = Buckets::new(dir, members, partitions, budget.buffer_bytes, records)?;
        let groups = all.filter(is_own).collect();
        Ok(Self { plan, at, source, more, has_times, groups, row_bytes, rows })
    }

    /// How far [`scatter`](Self::scatter) advances the progress.
    pub fn work(&self) -> u64 {
        self.row_bytes as u64 * self.source.shape().nodes
    }

    fn node_type(&self) -> &NodeType {
        &self.plan.outline.schema.node_types[self.at]
    }

    pub fn scatter(&self, known: &[Ranks<'_>], progress: &dyn Progress) -> Result<()> {
        let (Plan { nodes, layout, budget, .. }, row_bytes) = (self.plan, self.row_bytes);
        let state = || (self.rows.writer(budget.buffer_bytes), Vec::new(), Vec::new(), 0u64);
        let chunks = self.source.shape().node_chunks;
        let states = workers::run(budget.threads, chunks, state, |state, chunk| {
            let (rows, ranks, handles, digest) = state;
            self.source.read_nodes(chunk, &mut |run| {
                *digest = digest.wrapping_add(nodes::digest(&run, row_bytes));
                known[self.at].find(run.ids, ranks).map_err(|_| Error::changed())?;
                handles.clear();
                handles.extend(ranks.iter().map(|&rank| layout.handle(rank)));
                for (at, &handle) in handles.iter().enumerate() {
                    let version_bytes = if run.time.is_empty() { 0 } else { size_of::<Head>() };
                    if let Some(record) =
                        self.rows.begin_record(rows, handle, version_bytes + row_bytes)?
                    {
                        if !run.time.is_empty() {
                            record.extend_from_slice(Head::of(&run, at).as_bytes());
                        }
                        record.extend_from_slice(&run.x[at * row_bytes..][..row_bytes]);
                    }
                }
                progress.advance(run.x.len() as u64);
                Ok(())
            })
        })?;
        let mut digest = 0u64;
        for (rows, .., sum) in states {
            rows.finish()?;
            digest = digest.wrapping_add(sum);
        }
        if digest == self.more.map_or(nodes.rows[self.at], |it| it.rows).digest {
            Ok(())
        } else {
            Err(Error::changed())
        }
    }

    /// `creations` says when each of the partition's nodes was created, and whether that waits for the clock.
    /// A type's first table fills it for the others.
    pub fn write_rows(
        &self,
        partition: PartitionId,
        (buffer, creations): (&mut Vec<u8>, &mut Vec<(Time, bool)>),
        segment: &mut SegmentWriter,
        failed: &impl Fn(io::Error) -> Error,
    ) -> Result<()> {
        let (nodes, of_type) = (&self.plan.nodes, self.node_type());
        let zeros = vec![0; self.row_bytes];
        let steps = self.plan.outline.schema.row_steps();
        let rules = self.plan.outline.schema.timed.filter(|_| self.plan.options.format >= 13);
        let clock = rules.map_or(Time::MAX, |it| it.first_clock);
        let (has_more, mut row, mut pieces) =
            (!self.plan.more_rows[self.at].is_empty(), 0, Vec::new());
        self.rows.drain(partition, buffer, |rank, records, is_last| {
            if !is_last {
                pieces.extend_from_slice(records);
                return Ok(());
            }
            let pieces = std::mem::take(&mut pieces);
            let records = if pieces.is_empty() { records } else { &pieces };
            let timed = if self.has_times { records } else { &[] };
            let mut versions = Versions::decode(timed, self.row_bytes, clock);
            let creation @ (created, is_unborn) = match self.more {
                Some(_) => creations[row],
                None => versions.first().unwrap_or((Time::MIN, false)),
            };
            creations.extend((has_more && self.more.is_none()).then_some(creation));
            row += 1;
            let id = NodeId(nodes.ids[rank]);
            if !(self.has_times || records.is_empty()) {
                versions.stored.push((Time::MIN, records));
            }
            // The first table says when each node was created, so it has nothing from before that.
            let open_after = if self.more.is_some() { clock } else { Time::MAX };
            versions.begin_at(creation, (open_after, &steps), &zeros);
            let Versions { stored, row_time, waiting, .. } = versions;
            let newest = stored.last().map(|it| it.0);
            let row_time =
                row_time.filter(|&it| Some(it) < newest && self.plan.options.format >= 13);
            if self.more.is_none() {
                segment.push_node_of(of_type.table, id, created).map_err(failed)?;
                if is_unborn {
                    segment.set_unborn_of(of_type.table, created).map_err(failed)?;
                }
            }
            let mut start = 0;
            for group in &self.groups {
                let own = start..start + group.row_bytes();
                let stored = stored.iter().map(|&(time, row)| (time, &row[own.clone()]));
                let waiting =
                    waiting.iter().map(|&(time, row, wait)| (time, &row[own.clone()], wait));
                segment
                    .push_waiting_rows_of(group.table, (id, created), stored, waiting)
                    .map_err(failed)?;
                if let Some(time) = row_time {
                    segment.set_row_time_of(group.table, time).map_err(failed)?;
                }
                start = own.end;
            }
            Ok(())
        })
    }
}
