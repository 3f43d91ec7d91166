//! What a step asks the servers for, and how it gets their answers.

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Instant;

use shoal_protocol::columns::{self, Table};
use shoal_protocol::frames::{Malformed, take_array};
use shoal_protocol::packing::{UsualRow, exponents};
use shoal_protocol::reads::MOST_ERASED;
use shoal_protocol::reads::{MAX_HEAD_BYTES, PerNode, Report, Work};
use shoal_protocol::{Error, edge_data, handles};
use shoal_scheduler::{Ask, Step, Stop};
use shoal_types::{Handle, NodeId, PartitionId, Schema, TableId, Time};
use zerocopy::IntoBytes;

use super::invalidations::Invalidations;
use crate::batch::TimeRules;

/// The rows of a call are packed if it has at least this many for each section.
const MIN_PACKED: usize = 16;

/// The same work on a piece of each partition.
pub struct Task<'a> {
    pub work: Work,
    /// For each partition, its nodes.
    pub pieces: &'a [Vec<Handle>],
    /// The tables that the nodes are for. With none, all are for the table that the session is looking at.
    pub sections: &'a [Section],
    /// Whether the round also waits until a majority of every touched partition holds the epoch.
    pub confirm: bool,
    /// The position of each node of the pieces in its section's array. Without these, no array is used.
    pub places: Option<&'a [Vec<u32>]>,
    /// If set, the calls also ask which rows have changed in each partition that has a piece, and the
    /// answers go to these caches.
    pub invalidations: &'a [Invalidations<'a>],
    /// If each seed has its own subgraph: the number of each node's subgraph, grouped by partition as the nodes are,
    /// and each subgraph's random seed and time.
    pub numbers: &'a [Vec<u32>],
    pub subgraphs: Table<'a>,
    pub time_rules: TimeRules,
    /// Whether its draws are by weight.
    pub by_weight: bool,
}

/// The share of a task that is about one table. In each piece, its nodes follow those of the section before.
#[derive(Clone)]
pub struct Section {
    pub table: TableId,
    /// The schema as that table sees it.
    pub schema: Schema,
    /// It may differ from the task's only in its arguments, or ask for ids alone in a task for rows.
    pub work: Work,
    /// For each partition, where its nodes are in the piece.
    pub nodes: Vec<Range<usize>>,
    /// The shared memory that a server on this host may write its rows into.
    pub array: Option<Arc<OwnedFd>>,
    /// What other servers may pack its rows by.
    pub usual: Option<Arc<UsualRow>>,
}

impl Section {
    pub fn new(table: TableId, schema: Schema, work: Work, nodes: Vec<Range<usize>>) -> Self {
        Self { table, schema, work, nodes, array: None, usual: None }
    }

    /// The width of the rows that it asks for, or 0.
    pub fn row_bytes(&self) -> usize {
        if self.work == Work::Rows { self.schema.row_bytes() } else { 0 }
    }

    fn size_of_node(&self) -> (usize, usize) {
        let (bytes, cost) = Task::size_of_node(self.work, &self.schema);
        (self.usual.as_ref().map_or(bytes, |it| size_of::<NodeId>() + it.packed_bytes), cost)
    }
}

/// The answer for some nodes of a partition's piece, which are all of one section.
pub struct Chunk<'a> {
    pub partition: PartitionId,
    pub section: usize,
    pub nodes: Range<usize>,
    /// What the call that brought it asked for.
    pub work: Work,
    /// Whether its rows are packed, if its section has a usual row.
    pub is_packed: bool,
    pub body: &'a [u8],
}

/// What one thread passes to another of the answers that it gets.
pub enum Parcel {
    /// A chunk, and its body.
    Chunk(Chunk<'static>, Vec<u8>),
    /// When a call was sent, and the report that ended it.
    Report(Instant, Box<Report>),
}

impl Parcel {
    pub fn of(Chunk { partition, section, nodes, work, is_packed, body }: Chunk) -> Self {
        Self::Chunk(Chunk { partition, section, nodes, work, is_packed, body: &[] }, body.to_vec())
    }
}

/// Receives the chunks of an answer. It gets each chunk once, and those of one partition in order.
pub type Sink<'a> = dyn FnMut(Chunk) -> Result<(), Malformed> + 'a;
/// The same, for several threads at once. Each has partitions of its own.
pub type SharedSink<'a> = dyn Fn(Chunk) -> Result<(), Malformed> + Sync + 'a;

impl<'a> Task<'a> {
    pub fn new(work: Work, pieces: &'a [Vec<Handle>]) -> Self {
        let (sections, places, invalidations, numbers, subgraphs, time_rules) = Default::default();
        Self {
            work,
            pieces,
            sections,
            confirm: false,
            places,
            invalidations,
            numbers,
            subgraphs,
            time_rules,
            by_weight: false,
        }
    }

    /// Says which columns [`Task::put_body`] adds to each piece of a call without a table.
    pub fn per_node(&self) -> PerNode {
        let TimeRules { window, last, just_before } = self.time_rules;
        let (seeds, times) = (self.subgraphs.seeds.is_some(), self.subgraphs.times.is_some());
        let (zeros_before_creation, ends) = (times && !just_before, self.work == Work::RowStarts);
        PerNode {
            seeds,
            times,
            window,
            last,
            by_weight: self.by_weight,
            zeros_before_creation,
            subgraphs: 0,
            packed_numbers: false,
            ends,
            wide_blocks: true,
            short_times: matches!(self.work, Work::Draw { .. }),
            coded_exponents: self
                .sections
                .iter()
                .any(|it| exponents::pays(it.schema.dtype(), it.row_bytes())),
        }
    }

    /// The same for a call with these `asks`, to a server that may take a table.
    pub fn per_node_in(&self, asks: &[Ask], takes_tables: bool) -> PerNode {
        let nodes = asks.iter().map(|ask| ask.nodes.len()).sum();
        let has_table = takes_tables && self.subgraphs.pays_for(nodes);
        let subgraphs = if has_table { self.subgraphs.subgraphs() as u32 } else { 0 };
        PerNode { subgraphs, ..self.per_node() }
    }

    /// The time as of which a node of a piece is read.
    pub fn time_of(&self, partition: PartitionId, at: usize) -> Option<Time> {
        self.subgraphs.times.map(|times| times[self.numbers[partition.index()][at] as usize])
    }

    /// Whether the size of the answer was checked before the round, as it is for rows, which go
    /// straight into their array. Other answers take memory as they come, and must be checked then.
    pub fn is_for_rows(&self) -> bool {
        self.confirm
            && !matches!(
                self.work,
                Work::Scan { .. }
                    | Work::Lists { .. }
                    | Work::Removals { .. }
                    | Work::Erased { .. }
            )
    }

    /// The task as the scheduler sees it. Every node counts as the mean over the sections.
    pub fn step(&self, schema: &Schema) -> Step {
        let (mut node_bytes, mut node_cost) = Self::size_of_node(self.work, schema);
        let count = |section: &Section| section.nodes.iter().map(Range::len).sum::<usize>();
        if let nodes @ 1.. = self.sections.iter().map(count).sum::<usize>() {
            let sizes = self.sections.iter().map(|it| (count(it), it.size_of_node()));
            node_bytes = sizes.clone().map(|(count, size)| count * size.0).sum::<usize>() / nodes;
            node_cost = sizes.map(|(count, size)| count * size.1).sum::<usize>() / nodes;
        }
        let widest = self.sections.iter().map(Section::row_bytes).max();
        Step {
            sizes: self.pieces.iter().map(Vec::len).collect(),
            chunk_nodes: self.work.chunk_nodes(widest.unwrap_or(0)),
            node_bytes,
            node_cost,
            confirm: self.confirm,
        }
    }

    /// About how many bytes the answer for a node has, and what it costs its server.
    fn size_of_node(work: Work, schema: &Schema) -> (usize, usize) {
        let handles = |count: u32| size_of::<Handle>() * count as usize;
        match work {
            Work::Locate { .. } | Work::Ids | Work::Degrees | Work::Clock => {
                (handles(1), handles(1))
            }
            Work::Created => (handles(1), Step::NEIGHBOR_COST),
            Work::RowStarts => (handles(2), Step::NEIGHBOR_COST),
            Work::Removals { limit, .. } => (handles(6 * limit), handles(6 * limit)),
            Work::Erased { .. } => {
                (handles(4 * MOST_ERASED as u32), handles(4 * MOST_ERASED as u32))
            }
            Work::LastWrites { .. } => (handles(3), Step::NEIGHBOR_COST),
            Work::Versions { .. } => (schema.row_bytes(), Step::NEIGHBOR_COST + schema.row_bytes()),
            Work::Draw { fanout, .. } => {
                let count = fanout.0.min(64);
                let data: usize = edge_data::widths(schema).iter().sum();
                (handles(count) + data * count as usize, Step::NEIGHBOR_COST * count as usize)
            }
            Work::Scan { limit, .. } | Work::Lists { limit, .. } => {
                (handles(limit), handles(limit))
            }
            Work::Rows | Work::RowsInPlace => {
                let bytes = size_of::<NodeId>() + schema.row_bytes();
                (bytes, bytes)
            }
        }
    }

    /// The arrays of the sections that have one.
    pub fn arrays(&self) -> impl Iterator<Item = &Arc<OwnedFd>> {
        self.sections.iter().filter_map(|it| self.places.and(it.array.as_ref()))
    }

    /// What a call asks of each section, if it carries the first so many of the `arrays`.
    pub fn works(&self, mut arrays: usize) -> impl Iterator<Item = (TableId, Work)> {
        self.sections.iter().map(move |it| {
            let is_in_place = arrays > 0 && it.array.is_some();
            arrays -= usize::from(is_in_place);
            (it.table, if is_in_place { Work::RowsInPlace } else { it.work })
        })
    }

    /// The usual rows that a call with these `asks` carries. A small call would be no smaller with them.
    pub fn usual_rows(&self, asks: &[Ask]) -> Vec<(u32, Vec<u8>)> {
        let nodes: usize = asks.iter().map(|ask| ask.nodes.len()).sum();
        let bytes: usize =
            self.sections.iter().flat_map(|it| &it.usual).map(|it| it.row.len()).sum();
        let fit = bytes <= MAX_HEAD_BYTES / 4 && nodes >= MIN_PACKED * self.sections.len();
        let sections = (0..).zip(self.sections).filter(|_| fit);
        sections.filter_map(|(at, it)| Some((at, it.usual.as_ref()?.row.clone()))).collect()
    }

    /// Passes a chunk of a reply to `sink`, in one part for each section of which it has nodes. Its call
    /// carried this many `arrays`.
    pub fn deliver(&self, chunk: Chunk, arrays: usize, sink: &mut Sink) -> Result<(), Malformed> {
        if self.sections.len() <= 1 {
            return sink(chunk);
        }
        let mut rest = chunk.body;
        let parts = self.overlaps(chunk.partition, chunk.nodes.clone()).zip(self.works(arrays));
        for (section, (nodes, (_, work))) in parts.enumerate() {
            if !nodes.is_empty() {
                let length = u32::from_le_bytes(take_array(&mut rest, 1)?[0]) as usize;
                let body =
                    rest.split_off(..length).ok_or(Malformed("a section that is too short"))?;
                sink(Chunk { section, nodes, work, body, ..chunk })?;
            }
        }
        Ok(())
    }

    /// For each section, which of these nodes of a piece it has.
    fn overlaps(
        &self,
        partition: PartitionId,
        nodes: Range<usize>,
    ) -> impl Iterator<Item = Range<usize>> + Clone {
        let own = self.sections.iter().map(move |section| &section.nodes[partition.index()]);
        own.map(move |own| {
            own.start.clamp(nodes.start, nodes.end)..own.end.clamp(nodes.start, nodes.end)
        })
    }

    /// Has `run` do the task but for the nodes of each piece that are `done`, and pass the answers to `sink`. Where the servers
    /// lack the memory for that, it is given what is left in *slices*, which are tasks with only the next few nodes of each piece.
    pub fn in_slices(
        &self,
        mut done: Vec<usize>,
        sink: &mut Sink,
        mut run: impl FnMut(&Task, &mut Sink) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        // The most nodes of one piece in a slice.
        let mut most = usize::MAX;
        loop {
            let outcome = self.slice(&done.clone(), most, &mut counting(&mut done, sink), &mut run);
            let left = self.pieces.iter().zip(&done).map(|(piece, done)| piece.len() - done);
            let longest = left.max().unwrap_or(0);
            most = match &outcome {
                Ok(()) if longest > 0 && most < usize::MAX => 2 * most,
                // A replica that was asked as well may have sent the rest since the others refused.
                Err(Stop::Failed(error)) if *error == Error::no_room() && most > 1 => {
                    most.min(longest).div_ceil(4).max(1)
                }
                _ => return outcome,
            };
        }
    }

    /// Has `run` do up to `most` nodes of each piece, from its position in `starts` on.
    pub fn slice(
        &self,
        starts: &[usize],
        most: usize,
        sink: &mut Sink,
        run: impl FnOnce(&Task, &mut Sink) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        if most == usize::MAX && starts.iter().all(|&start| start == 0) {
            return run(self, sink);
        }
        let pieces = slice(self.pieces, starts, most);
        let places = self.places.map(|places| slice(places, starts, most));
        let numbers = slice(self.numbers, starts, most);
        let sections = Vec::from_iter(self.sections.iter().map(|section| {
            let parts = section.nodes.iter().zip(starts.iter().zip(&pieces));
            let within = |at: usize, (start, piece): (&usize, &Vec<_>)| {
                at.saturating_sub(*start).min(piece.len())
            };
            let nodes = parts.map(|(own, part)| within(own.start, part)..within(own.end, part));
            Section { nodes: nodes.collect(), ..section.clone() }
        }));
        let task = Task {
            pieces: &pieces,
            sections: &sections,
            places: places.as_deref(),
            numbers: &numbers,
            ..*self
        };
        run(&task, &mut |chunk| {
            let start = starts[chunk.partition.index()];
            sink(Chunk { nodes: start + chunk.nodes.start..start + chunk.nodes.end, ..chunk })
        })
    }

    /// Appends the body of a call that asks for `work` on the nodes in `asks`.
    pub fn put_body(
        &self,
        schema: &Schema,
        (work, per_node): (Work, PerNode),
        asks: &[Ask],
        body: &mut Vec<u8>,
    ) {
        if per_node.subgraphs > 0 {
            self.subgraphs.put(body);
        }
        for ask in asks {
            let (partition, nodes) = (ask.partition.index(), ask.nodes.clone());
            if self.sections.len() > 1 {
                let counts = self.overlaps(ask.partition, nodes.clone()).map(|it| it.len() as u32);
                body.extend(counts.flat_map(u32::to_le_bytes));
            }
            handles::put_piece(body, schema.owners(), &self.pieces[partition][nodes.clone()]);
            if let (Work::RowsInPlace, Some(places)) = (work, self.places) {
                body.extend_from_slice(places[partition][nodes.clone()].as_bytes());
            }
            let Some(numbers) = self.numbers.get(partition) else { continue };
            if per_node.subgraphs > 0 {
                columns::put_numbers(body, &numbers[nodes], per_node.packed_numbers);
                continue;
            }
            let whole = self.sections.is_empty().then(|| (work.seed(), &numbers[nodes.clone()]));
            let own = self.sections.iter().zip(self.overlaps(ask.partition, nodes));
            let own = own.map(|(section, nodes)| (section.work.seed(), &numbers[nodes]));
            self.subgraphs.put_columns(body, own.chain(whole));
        }
    }
}

/// Passes chunks on to `sink`, and keeps in `done` how many nodes of each piece it has had.
pub fn counting(done: &mut [usize], sink: &mut Sink) -> impl FnMut(Chunk) -> Result<(), Malformed> {
    |chunk| {
        let (partition, end) = (chunk.partition.index(), chunk.nodes.end);
        // If one section of a chunk was malformed, another replica sends those before it again.
        if end <= done[partition] {
            return Ok(());
        }
        sink(chunk).map(|()| done[partition] = end)
    }
}

/// Up to `most` values of each partition's column, from its position in `starts` on.
fn slice<T: Copy>(columns: &[Vec<T>], starts: &[usize], most: usize) -> Vec<Vec<T>> {
    let part =
        |(column, &start): (&Vec<T>, _)| column.iter().skip(start).take(most).copied().collect();
    columns.iter().zip(starts).map(part).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lack_of_room_fails_nothing_that_another_replica_has_answered_meanwhile() {
        let pieces = [vec![Handle::imported(0); 4]];
        let mut is_first = true;
        let run = |_: &Task, sink: &mut Sink| {
            if !std::mem::take(&mut is_first) {
                return Ok(());
            }
            let partition = PartitionId(0);
            sink(Chunk {
                partition,
                section: 0,
                nodes: 0..4,
                work: Work::Ids,
                is_packed: false,
                body: &[],
            })
            .unwrap();
            Err(Error::no_room().into())
        };
        assert!(Task::new(Work::Ids, &pieces).in_slices(vec![0], &mut |_| Ok(()), run).is_ok());
    }
}
