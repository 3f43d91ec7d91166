//! Building partitions' files from a plan.
//!
//! Lists come in the order of ranks and rows in the order of the input, and a segment wants both in
//! the order of its own rows. So they are spilled into buckets, each a stretch of one partition's
//! rows that fits in a buffer, and each partition is then written from its buckets, handed over, and
//! deleted. If the disk cannot hold all partitions at once, they are built in *waves*, each of which
//! reads the lists and the nodes again.

use std::fs;
use std::io;
use std::ops::Range;
use std::path::Path;

use shoal_graph::{Manifest, SegmentWriter};
use shoal_types::{GraphId, NodeId, Owners, PartitionId, Schema};
use zerocopy::{FromBytes, IntoBytes};

use crate::nodes::{self, Ranks};
use crate::spill::{Spill, stretches};
use crate::{Error, Plan, Progress, Result, Step, workers};

/// A row's number in front of its record, and its place in the table that sorts a bucket.
const RECORD_EXTRA_BYTES: u64 = 12;
/// An id and a handle.
const DIRECTORY_RECORD_BYTES: usize = 12;

/// One partition's files. They are deleted when the call that is given them returns.
#[derive(Clone, Copy, Debug)]
pub struct Built<'a> {
    /// The folder that holds them.
    pub dir: &'a Path,
    /// Their names, sizes and checksums.
    pub manifest: &'a Manifest,
}

impl Plan<'_> {
    /// About how large a partition's files are, and so how much memory a replica wants.
    pub fn bytes(&self, partition: PartitionId) -> u64 {
        let load = self.report().partitions[partition.index()];
        SegmentWriter::expected_bytes(&self.schema(GraphId::default()), load.nodes, load.entries)
    }

    /// Builds these partitions, several at once, and hands each to `deliver` as soon as it is whole.
    pub fn build<E: From<Error> + Send>(
        &self,
        graph: GraphId,
        mut partitions: &[PartitionId],
        progress: &dyn Progress,
        deliver: impl Fn(Built<'_>) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        while !partitions.is_empty() {
            let room = match self.options.disk_bytes {
                Some(bytes) => bytes,
                None => self.scratch.free_bytes()? / 3 * 2,
            };
            let now;
            let sizes = partitions.iter().map(|&partition| self.bytes(partition));
            (now, partitions) = partitions.split_at(stretches(sizes, room)[0].end);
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

/// Some partitions' lists, rows and directories, spilled.
struct Wave<'a> {
    plan: &'a Plan<'a>,
    schema: Schema,
    lists: Buckets,
    rows: Buckets,
    /// A bucket for each partition.
    directories: Spill,
}

impl<'a> Wave<'a> {
    fn scatter(
        plan: &'a Plan<'a>,
        schema: Schema,
        partitions: &[PartitionId],
        progress: &dyn Progress,
    ) -> Result<Self> {
        let row_bytes = schema.row_bytes();
        let wave = Self {
            plan,
            schema,
            lists: Buckets::new(plan, "lists", partitions, |rank| list_bytes(plan, rank))?,
            rows: Buckets::new(plan, "rows", partitions, |_| row_bytes)?,
            directories: Spill::create(
                plan.scratch.passing("directories"),
                schema.partitions as usize,
            )?,
        };
        let node_work = row_bytes as u64 * plan.nodes.ids.len() as u64;
        progress.begin(Step::Scatter, 4 * plan.graph.work() + node_work);
        wave.scatter_lists(progress)?;
        wave.scatter_nodes(progress)?;
        Ok(wave)
    }

    fn scatter_lists(&self, progress: &dyn Progress) -> Result<()> {
        let Plan { graph, layout, budget, .. } = self.plan;
        let owners = self.schema.owners();
        let state = || (self.lists.spill.writer(budget.buffer_bytes), Vec::new(), Vec::new());
        let blocks = graph.blocks();
        let states =
            workers::run(budget.threads, blocks.len(), state, |(writer, buffer, list), at| {
                for node in graph.read(&blocks[at], buffer)? {
                    let handle = layout.handles[node.rank as usize];
                    let Some((bucket, row)) = self.lists.find(owners, handle) else { continue };
                    list.clear();
                    list.push(row);
                    list.extend(node.list.iter().map(|&other| layout.handles[other as usize]));
                    writer.room(bucket, list.as_bytes().len())?.extend_from_slice(list.as_bytes());
                }
                progress.advance(4 * blocks[at].work());
                Ok(())
            })?;
        states.into_iter().try_for_each(|(writer, ..)| writer.finish())
    }

    fn scatter_nodes(&self, progress: &dyn Progress) -> Result<()> {
        let Plan { source, layout, budget, .. } = self.plan;
        let (owners, row_bytes) = (self.schema.owners(), self.schema.row_bytes());
        let known = Ranks::new(&self.plan.nodes.ids);
        let state = || {
            let rows = self.rows.spill.writer(budget.buffer_bytes / 4 * 3);
            (rows, self.directories.writer(budget.buffer_bytes / 4), Vec::new(), 0u64)
        };
        let chunks = source.shape().node_chunks;
        let states = workers::run(budget.threads, chunks, state, |state, chunk| {
            let (rows, directories, handles, digest) = state;
            source.read_nodes(chunk, &mut |run| {
                *digest = digest.wrapping_add(nodes::digest(&run, row_bytes));
                known.find(run.ids, handles).map_err(|_| Error::changed())?;
                handles.iter_mut().for_each(|rank| *rank = layout.handles[*rank as usize]);
                for (at, (&id, &handle)) in run.ids.iter().zip(&*handles).enumerate() {
                    let x = &run.x[at * row_bytes..][..row_bytes];
                    if let Some((bucket, row)) = self.rows.find(owners, handle) {
                        let record = rows.room(bucket, 4 + row_bytes)?;
                        record.extend_from_slice(row.as_bytes());
                        record.extend_from_slice(x);
                    }
                    let shard = owners.shard_of(NodeId(id));
                    if self.rows.has(shard) {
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
        for (rows, directories, _, sum) in states {
            rows.finish()?;
            directories.finish()?;
            digest = digest.wrapping_add(sum);
        }
        if digest == self.plan.nodes.digest { Ok(()) } else { Err(Error::changed()) }
    }

    fn write(&self, partition: PartitionId, dir: &Path, buffer: &mut Vec<u32>) -> Result<Manifest> {
        let (plan, failed) = (self.plan, Error::scratch(dir));
        let members = &plan.layout.members[partition.index()];
        fs::create_dir_all(dir).map_err(&failed)?;
        let mut segment = SegmentWriter::create(dir, &self.schema, partition).map_err(&failed)?;

        let row_bytes = self.schema.row_bytes();
        self.rows.drain(
            partition,
            buffer,
            |_| row_bytes,
            |row, x| {
                segment.push_node(NodeId(plan.nodes.ids[members[row] as usize]), x).map_err(&failed)
            },
        )?;
        self.lists.drain(
            partition,
            buffer,
            |row| list_bytes(plan, members[row]),
            |_, list| {
                let list =
                    <[u32]>::ref_from_bytes(list).map_err(|_| io::ErrorKind::InvalidData.into());
                list.and_then(|list| segment.push_list(list)).map_err(&failed)
            },
        )?;
        *buffer = Vec::new();

        let mut directory = Vec::new();
        self.directories.read(partition.index(), |mut records| {
            while let Ok((id, rest)) = NodeId::read_from_prefix(records)
                && let Ok((handle, rest)) = u32::read_from_prefix(rest)
            {
                directory.push((id, handle));
                records = rest;
            }
        })?;
        self.directories.remove(partition.index());
        directory.sort_unstable();
        segment.write_directory(&directory).map_err(&failed)?;
        segment.finish().map_err(&failed)
    }
}

fn list_bytes(plan: &Plan<'_>, rank: u32) -> usize {
    4 * plan.graph.entries(rank) as usize
}

/// A record for each row of some partitions: the row's number, then bytes whose count is known.
struct Buckets {
    spill: Spill,
    /// The rows of each bucket.
    rows: Vec<Range<usize>>,
    /// The buckets of each partition, if it is in the wave.
    of: Vec<Option<Range<usize>>>,
}

impl Buckets {
    fn new(
        plan: &Plan<'_>,
        name: &str,
        partitions: &[PartitionId],
        bytes_of_rank: impl Fn(u32) -> usize,
    ) -> Result<Self> {
        let (mut rows, mut of) = (Vec::new(), vec![None; plan.layout.members.len()]);
        for partition in partitions {
            let members = plan.layout.members[partition.index()].iter();
            let sizes = members.map(|&rank| bytes_of_rank(rank) as u64 + RECORD_EXTRA_BYTES);
            let first = rows.len();
            rows.extend(stretches(sizes, plan.budget.buffer_bytes as u64));
            of[partition.index()] = Some(first..rows.len());
        }
        Ok(Self { spill: Spill::create(plan.scratch.passing(name), rows.len())?, rows, of })
    }

    fn has(&self, partition: PartitionId) -> bool {
        self.of[partition.index()].is_some()
    }

    /// A node's bucket and row, if it is in the wave.
    #[inline]
    fn find(&self, owners: Owners, handle: u32) -> Option<(usize, u32)> {
        let (partition, row) = owners.split(handle);
        let buckets = self.of[partition.index()].clone()?;
        let before = self.rows[buckets.clone()].partition_point(|rows| rows.end <= row as usize);
        Some((buckets.start + before, row))
    }

    /// Hands over a partition's records by row, and deletes them. `buffer` is of words, to align lists.
    fn drain(
        &self,
        partition: PartitionId,
        buffer: &mut Vec<u32>,
        bytes_of_row: impl Fn(usize) -> usize,
        mut each: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        for bucket in self.of[partition.index()].clone().unwrap_or_default() {
            let rows = self.rows[bucket].clone();
            let mut starts = vec![0; rows.len() + 1];
            (0..rows.len())
                .for_each(|at| starts[at + 1] = starts[at] + bytes_of_row(rows.start + at));
            let words = starts[rows.len()].div_ceil(4);
            buffer.reserve_exact(words.saturating_sub(buffer.len()));
            buffer.resize(words, 0);
            let sorted = buffer.as_mut_bytes();
            let place = |row: usize| starts[row - rows.start]..starts[row - rows.start + 1];
            self.spill.read(bucket, |mut records| {
                while let Ok((row, rest)) = u32::read_from_prefix(records) {
                    let (place, bytes) = (place(row as usize), rest);
                    records = &bytes[place.len()..];
                    sorted[place.clone()].copy_from_slice(&bytes[..place.len()]);
                }
            })?;
            self.spill.remove(bucket);
            rows.clone().try_for_each(|row| each(row, &sorted[place(row)]))?;
        }
        Ok(())
    }
}
