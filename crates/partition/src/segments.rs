//! Builds the partitions' files from a plan.
//!
//! Neighbor lists are read in order of rank, and rows in the order of the input. A partition's files
//! (its *segment*) need both in order of row number. So they are first distributed into temporary files
//! called buckets, each for a range of one partition's rows that fits in a buffer. Each partition is
//! then written from its buckets, passed to the caller, and deleted. If the disk cannot hold all
//! partitions at once, they are built in *waves*, each of which reads the lists and the nodes again.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use shoal_graph::{EdgeData, Manifest, SegmentWriter};
use shoal_types::{GraphId, Handle, NodeId, PartitionId, Schema, Time};
use zerocopy::{FromBytes, IntoBytes};

use crate::adjacency::find_ends;
use crate::buckets::{Buckets, Records};
use crate::edge_data::{EntryFormat, Summary};
use crate::nodes::{self, Ranks};
use crate::spill::{Spill, stretches};
use crate::{Error, Plan, Progress, Result, Step, workers};

/// The size of a directory entry in a temporary file: an id and a 32-bit handle.
const DIRECTORY_RECORD_BYTES: usize = 12;
/// If rows have times, each row in a temporary file is preceded by this many bytes: its time, and a
/// byte that orders rows with equal times.
const VERSION_BYTES: usize = size_of::<Time>() + 1;

/// One partition's finished files. They are deleted as soon as the `deliver` callback of
/// [`Plan::build`] returns.
#[derive(Clone, Copy, Debug)]
pub struct Built<'a> {
    /// The folder that holds them.
    pub dir: &'a Path,
    /// Their names, sizes and checksums.
    pub manifest: &'a Manifest,
}

impl Plan<'_> {
    /// About how large a partition's files are, and so how much memory a replica of it needs.
    pub fn bytes(&self, partition: PartitionId) -> u64 {
        let load = self.report().partitions[partition.index()];
        let (schema, members) =
            (self.schema(GraphId::default()), &self.layout.members[partition.index()]);
        let later_rows: usize = members.iter().map(|&rank| self.nodes.versions(rank) - 1).sum();
        SegmentWriter::expected_bytes(&schema, load.nodes, load.entries)
            + (later_rows * (schema.row_bytes() + size_of::<Time>())) as u64
    }

    /// Builds these partitions, several at once, and hands each to `deliver` as soon as it is whole.
    pub fn build<E: From<Error> + Send>(
        &self,
        graph: GraphId,
        mut partitions: &[PartitionId],
        progress: &dyn Progress,
        deliver: impl Fn(Built<'_>) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let mut done = 0;
        while !partitions.is_empty() {
            let room = match self.options.disk_bytes {
                Some(bytes) => bytes,
                None => self.scratch.free_bytes()? / 3 * 2,
            };
            let now;
            let sizes = partitions.iter().map(|&partition| self.bytes(partition));
            let waves = stretches(sizes, room);
            (now, partitions) = partitions.split_at(waves[0].end);
            progress.begin_pass(done + 1, done + waves.len(), now.len());
            done += 1;
            let wave = Wave::scatter(self, self.schema(graph), now, progress)?;
            progress.begin(Step::Build, now.iter().map(|&partition| self.bytes(partition)).sum());
            workers::run(self.budget.builders, now.len(), Vec::new, |buffer, at| {
                let dir = self.scratch.passing(&format!("partition-{}", now[at]));
                let manifest = wave.write(now[at], &dir, buffer)?;
                deliver(Built { dir: &dir, manifest: &manifest })?;
                fs::remove_dir_all(&dir).map_err(Error::scratch(&dir))?;
                progress.advance(self.bytes(now[at]));
                Ok::<_, E>(())
            })?;
        }
        Ok(())
    }
}

/// The lists, rows and directory entries of the partitions that are built together, sorted into
/// temporary files.
struct Wave<'a> {
    plan: &'a Plan<'a>,
    schema: Schema,
    format: EntryFormat,
    lists: Buckets<'a>,
    rows: Buckets<'a>,
    /// The directory's entries, with a bucket for each partition.
    directories: Spill,
    /// If idle nodes are to be dropped, the time of each node's latest row or edge, by handle.
    activity: Arc<Vec<Time>>,
}

/// The latest time seen so far for each node, by handle. It is empty unless idle nodes are dropped.
struct Activity(Vec<AtomicI64>);

impl Activity {
    #[inline]
    fn note(&self, handle: u32, time: Time) {
        if let Some(latest) = self.0.get(handle as usize).filter(|it| it.load(Relaxed) < time) {
            latest.fetch_max(time, Relaxed);
        }
    }
}

impl<'a> Wave<'a> {
    fn scatter(
        plan: &'a Plan<'a>,
        schema: Schema,
        partitions: &[PartitionId],
        progress: &dyn Progress,
    ) -> Result<Self> {
        let Plan { graph, nodes, layout, budget, scratch, source, .. } = plan;
        let (format, row_bytes) =
            (EntryFormat::of(&schema, source.shape().edge_data), schema.row_bytes());
        let has_edge_data = schema.has_edge_data();
        // A plain list is one record. A list with edge data has a record for each entry.
        let list = move |rank| match graph.entries(rank) as usize {
            count if has_edge_data => Records { count, bytes_each: format.bytes() },
            count => Records { count: 1, bytes_each: count * size_of::<u32>() },
        };
        let bytes_each = row_bytes + if nodes.have_times() { VERSION_BYTES } else { 0 };
        let rows = move |rank| Records { count: nodes.versions(rank), bytes_each };
        let (members, buffer_bytes) = (&layout.members[..], budget.buffer_bytes);
        let mut wave = Self {
            activity: Arc::default(),
            plan,
            schema: schema.clone(),
            format,
            lists: Buckets::new(scratch.passing("lists"), members, partitions, buffer_bytes, list)?,
            rows: Buckets::new(scratch.passing("rows"), members, partitions, buffer_bytes, rows)?,
            directories: Spill::create(scratch.passing("directories"), schema.partitions as usize)?,
        };
        let (shape, known) = (source.shape(), Ranks::new(&nodes.ids));
        let drops_idle = schema.timed.is_some_and(|timed| timed.drop_idle);
        let handles =
            layout.handles.iter().max().filter(|_| drops_idle).map_or(0, |&last| last as usize + 1);
        let activity = Activity((0..handles).map(|_| Time::MIN.into()).collect());
        let node_work = row_bytes as u64 * shape.nodes;
        if schema.has_edge_data() {
            progress.begin(Step::Scatter, format.bytes() as u64 * shape.edges + node_work);
            wave.scatter_edges(&known, &activity, progress)?;
        } else {
            progress.begin(Step::Scatter, 4 * graph.work() + node_work);
            wave.scatter_lists(progress)?;
        }
        wave.scatter_nodes(&known, &activity, progress)?;
        wave.activity = Arc::new(activity.0.into_iter().map(AtomicI64::into_inner).collect());
        Ok(wave)
    }

    fn scatter_lists(&self, progress: &dyn Progress) -> Result<()> {
        let Plan { graph, layout, budget, .. } = self.plan;
        let state = || (self.lists.writer(budget.buffer_bytes), Vec::new(), Vec::new());
        let blocks = graph.blocks();
        let states =
            workers::run(budget.threads, blocks.len(), state, |(writer, buffer, list), at| {
                for node in graph.read(&blocks[at], buffer)? {
                    let handle = layout.handles[node.rank as usize];
                    if let Some(record) =
                        self.lists.begin_record(writer, handle, size_of_val(node.list))?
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

    /// Writes every list entry with its edge data to the buckets. It reads the edges from the input
    /// again, since the lists that were sorted earlier hold no times, attributes or ids.
    fn scatter_edges(
        &self,
        known: &Ranks<'_>,
        activity: &Activity,
        progress: &dyn Progress,
    ) -> Result<()> {
        let Plan { source, nodes, graph, layout, budget, .. } = self.plan;
        let (format, shape) = (self.format, source.shape());
        let state =
            || (self.lists.writer(budget.buffer_bytes), [Vec::new(), Vec::new()], Summary::EMPTY);
        let states = workers::run(budget.threads, shape.edge_chunks, state, |state, chunk| {
            let (writer, ends, summary) = state;
            source.read_edges(chunk, &mut |run| {
                find_ends(known, &run, ends).map_err(|_| Error::changed())?;
                summary.add(&run, ends, shape.edge_data, nodes, *source)?;
                for (edge, (&src, &dst)) in ends[0].iter().zip(&ends[1]).enumerate() {
                    if let Some(&time) = run.data.times.get(edge) {
                        activity.note(layout.handles[src as usize], time);
                        activity.note(layout.handles[dst as usize], time);
                    }
                    let lists = if self.schema.directed() || src == dst { 1 } else { 2 };
                    for &(node, neighbor) in &[(dst, src), (src, dst)][..lists] {
                        let handle = layout.handles[node as usize];
                        if let Some(record) =
                            self.lists.begin_record(writer, handle, format.bytes())?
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
        for (writer, _, summary) in states {
            writer.finish()?;
            all = all.and(summary);
        }
        if all == graph.edge_data { Ok(()) } else { Err(Error::changed()) }
    }

    fn scatter_nodes(
        &self,
        known: &Ranks<'_>,
        activity: &Activity,
        progress: &dyn Progress,
    ) -> Result<()> {
        let Plan { source, nodes, layout, budget, .. } = self.plan;
        let (owners, row_bytes) = (self.schema.owners(), self.schema.row_bytes());
        let state = || {
            let rows = self.rows.writer(budget.buffer_bytes / 4 * 3);
            (rows, self.directories.writer(budget.buffer_bytes / 4), Vec::new(), Vec::new(), 0u64)
        };
        let chunks = source.shape().node_chunks;
        let states = workers::run(budget.threads, chunks, state, |state, chunk| {
            let (rows, directories, ranks, handles, digest) = state;
            source.read_nodes(chunk, &mut |run| {
                *digest = digest.wrapping_add(nodes::digest(&run, row_bytes));
                known.find(run.ids, ranks).map_err(|_| Error::changed())?;
                handles.clear();
                handles.extend(ranks.iter().map(|&rank| layout.handles[rank as usize]));
                for (at, (&id, &handle)) in run.ids.iter().zip(&*handles).enumerate() {
                    activity.note(handle, run.time_of(at));
                    let version_bytes = if run.time.is_empty() { 0 } else { VERSION_BYTES };
                    if let Some(record) =
                        self.rows.begin_record(rows, handle, version_bytes + row_bytes)?
                    {
                        if let Some(time) = run.time.get(at) {
                            record.extend_from_slice(time.as_bytes());
                            record.push(run.tie_break(at));
                        }
                        record.extend_from_slice(&run.x[at * row_bytes..][..row_bytes]);
                    }
                    let shard = owners.shard_of(NodeId(id));
                    if self.rows.has(shard) && run.time_of(at) == nodes.first_time(ranks[at]) {
                        let record = directories.room(shard.index(), DIRECTORY_RECORD_BYTES)?;
                        record.extend_from_slice(id.as_bytes());
                        record.extend_from_slice(handle.as_bytes());
                    }
                }
                progress.advance(run.x.len() as u64);
                Ok(())
            })
        })?;
        let mut digest = 0u64;
        for (rows, directories, .., sum) in states {
            rows.finish()?;
            directories.finish()?;
            digest = digest.wrapping_add(sum);
        }
        if digest == nodes.digest { Ok(()) } else { Err(Error::changed()) }
    }

    fn write(&self, partition: PartitionId, dir: &Path, buffer: &mut Vec<u32>) -> Result<Manifest> {
        let (Plan { nodes, layout, .. }, failed) = (self.plan, Error::scratch(dir));
        fs::create_dir_all(dir).map_err(&failed)?;
        let mut segment = SegmentWriter::create(dir, &self.schema, partition).map_err(&failed)?;
        segment.set_activity(Arc::clone(&self.activity));
        let most_rows = layout.members.iter().map(Vec::len).max().unwrap_or(0) as u64;
        let largest = Handle((most_rows * u64::from(self.schema.partitions)).saturating_sub(1));
        segment.set_largest_handle(largest).map_err(&failed)?;

        self.rows.drain(partition, buffer, |rank, records| {
            let id = NodeId(nodes.ids[rank as usize]);
            if !nodes.have_times() {
                return segment.push_node(id, records).map_err(&failed);
            }
            let records = records.chunks_exact(VERSION_BYTES + self.schema.row_bytes());
            let mut versions: Vec<_> = records.flat_map(Time::read_from_prefix).collect();
            versions.sort_unstable_by_key(|&(time, rest)| (time, rest[0]));
            let versions = versions.into_iter().map(|(time, rest)| (time, &rest[1..]));
            segment.push_node_versions(id, versions).map_err(&failed)
        })?;
        let (mut ranks, mut neighbors, mut data) = (Vec::new(), Vec::new(), EdgeData::default());
        self.lists.drain(partition, buffer, |_, records| {
            neighbors.clear();
            if self.schema.has_edge_data() {
                self.format.sort(records, &mut ranks, &mut data);
                let handles = ranks.iter().map(|&rank| layout.handles[rank as usize]);
                neighbors.extend(handles.map(Handle::imported));
            } else {
                let handles = records.as_chunks().0.iter().copied().map(u32::from_le_bytes);
                neighbors.extend(handles.map(Handle::imported));
            }
            segment.push_list_with(&neighbors, &data).map_err(&failed)
        })?;
        *buffer = Vec::new();

        let mut directory = Vec::new();
        self.directories.read(partition.index(), |mut records| {
            while let Ok((id, rest)) = NodeId::read_from_prefix(records)
                && let Ok((handle, rest)) = u32::read_from_prefix(rest)
            {
                directory.push((id, Handle::imported(handle)));
                records = rest;
            }
        })?;
        self.directories.remove(partition.index());
        directory.sort_unstable();
        // A node's entry was written for each row that has the node's earliest time. Two rows may have
        // that time, so an entry may be repeated.
        directory.dedup();
        segment.write_directory(&directory).map_err(&failed)?;
        segment.finish().map_err(&failed)
    }
}
