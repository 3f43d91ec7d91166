//! One task of a stage, and the temporary files that it reads and writes.
//!
//! The files that the tasks of a stage write for one purpose are a *set*. Each file stays on the worker that
//! wrote it. Tasks with the same number run on the same worker, so a shard finds its own earlier files there.

use std::ops::{Deref, DerefMut, Range};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_spill::{Reader, Writer};
use zerocopy::FromBytes;

use crate::job::Job;
use crate::packed::{Inbox, Width};
use crate::{Error, Result};

/// The sets of files, in the order in which they are written. A *place* is a node's position in its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Set {
    /// From each slice of a [roll](crate::ids::mentions::Roll) to each shard of a range that begins at this one: its ids.
    Ids(usize, u32),
    /// Each shard's names.
    Names,
    /// Each shard's implied nodes, by type.
    Implied,
    /// From each slice of a table of rows to each shard: the rows' keys.
    Keys(usize),
    /// Each shard's ids.
    Nodes,
    /// For each shard and slice of a table of rows, the place of each row's node.
    RowPlaces(usize),
    /// From each slice of a relation to each shard of a range that begins at this one: the edges' ends.
    Ends(usize, u32),
    /// For each shard and slice of a relation, the place of each end.
    EndPlaces(usize),
    /// Each shard's neighbor lists.
    Lists,
    /// From each shard to each other, the nodes' labels after this many passes.
    Labels(u32),
    /// From each shard to each other, what it knows of the small clusters that the other chooses for in this pass.
    Bids(u32),
    /// The answers to those.
    Choices(u32),
    /// For each shard's nodes, a number that is close for nodes that are close in the graph.
    Closeness,
    /// From each slice of the user's assignment to each shard.
    Assigned,
    /// The partition of each of a shard's nodes.
    Homes,
    /// From each shard to each partition, its nodes.
    Applicants,
    /// Each partition's nodes, in order of row number.
    Members,
    /// From each partition to each shard, the row numbers of its nodes.
    RowNumbers,
    /// From each shard to each other, the nodes' handles.
    Handles,
    /// From each shard to each slice of a table of rows, the handle of each row's node.
    RowHandles(usize),
    /// From each shard to each slice of a relation, the handle of each end.
    EndHandles(usize),
    /// From each shard to each partition, the entries of its directory.
    Directory,
    /// From each shard to each range of a partition's rows, their lists.
    PlainLists,
    /// From each slice of a table of rows to each range of a partition's rows.
    Rows(usize),
    /// From each slice of edges to each range of a partition's rows, the entries of one of the schema's relations.
    Entries(usize),
    /// From each shard to each range of ids in a partition of the table of names.
    NameRows,
}

impl Set {
    /// The name of its folder, such as `Ends-0-64`.
    pub fn name(self) -> String {
        format!("{self:?}").replace(['(', ','], "-").replace([')', ' '], "")
    }
}

/// Receives frames, each with the number of the task that wrote it.
pub type FrameSink<'a> = &'a mut dyn FnMut(u32, &[u8]) -> Result<()>;

/// How a worker reaches the files of the others.
pub trait Peers: Sync {
    /// Whether the tasks with this number run on this worker.
    fn is_here(&self, task: u32) -> bool;
    /// Hands over one bucket of the files that these tasks wrote for a set. One task's frames come in order.
    fn fetch(&self, set: &str, tasks: &[u32], bucket: u32, each: FrameSink<'_>) -> Result<()>;
}

/// One task. Its number is that of its slice, shard or partition.
#[derive(Clone, Copy)]
pub(crate) struct Task<'a> {
    pub job: &'a Job<'a>,
    pub number: u32,
    /// The worker's folder.
    pub folder: &'a Path,
    pub peers: Option<&'a dyn Peers>,
    /// What it may fill with the records that it sorts or writes.
    pub buffer_bytes: usize,
    /// Into how many parts it may divide that, each with a thread to fill it.
    pub buffers: usize,
}

impl<'a> Task<'a> {
    /// Hands each of the `items` to `each` in turn, with a buffer that `fill` has filled for it. If there are cores
    /// and memory to spare, the next buffers are filled meanwhile. `new` makes a buffer for a part of this task.
    pub fn in_turn<I: Sync, B: Send>(
        &self,
        items: &[I],
        new: impl Fn(Self) -> B,
        fill: impl Fn(&mut B, &I) -> Result<()> + Sync,
        each: impl FnMut(&mut B, &I) -> Result<()>,
    ) -> Result<()> {
        let part = Self { buffer_bytes: self.buffer_bytes / self.buffers, buffers: 1, ..*self };
        let buffers = Vec::from_iter((0..self.buffers.min(items.len())).map(|_| new(part)));
        crate::threads::in_turn(items, buffers, fill, each)
    }

    /// Starts this task's file of a set.
    pub fn create(&self, set: Set, buckets: usize) -> Output {
        let path = shoal_spill::path(self.folder, &set.name(), self.number);
        Output { writer: Writer::create(&path, buckets, self.buffer_bytes / 2), path }
    }

    /// Writes this task's file of a set, from the bytes of each bucket.
    pub fn save(&self, set: Set, buckets: &[&[u8]]) -> Result<()> {
        let mut file = self.create(set, buckets.len());
        buckets.iter().enumerate().for_each(|(bucket, bytes)| file.put(bucket, bytes));
        file.finish()
    }

    /// A bucket of the file that an earlier task with this number wrote.
    pub fn load(&self, set: Set, bucket: usize) -> Result<Vec<u8>> {
        self.load_with(set, bucket, Vec::extend_from_slice)
    }

    /// As [`Task::load`], for a bucket of numbers that were [put](Writer::put) there.
    pub fn load_numbers<T: FromBytes>(&self, set: Set, bucket: usize) -> Result<Vec<T>> {
        self.load_with(set, bucket, |all, frame| all.extend(records::<T>(frame)))
    }

    fn load_with<T>(
        &self,
        set: Set,
        bucket: usize,
        extend: impl Fn(&mut Vec<T>, &[u8]),
    ) -> Result<Vec<T>> {
        let mut all = Vec::new();
        let mut add = |frame: &[u8], bytes_left: u64| {
            all.reserve((frame.len() + bytes_left as usize) / size_of::<T>());
            extend(&mut all, frame);
            Ok(())
        };
        let (set, bucket) = (set.name(), bucket as u32);
        match self.peers.filter(|it| !it.is_here(self.number)) {
            Some(peers) => {
                peers.fetch(&set, &[self.number], bucket, &mut |_, frame| add(frame, 0))?
            }
            None => self.read_here(&set, (self.number, bucket), &mut Vec::new(), add)?,
        }
        Ok(all)
    }

    /// Hands over each frame of a task's bucket that is on this worker, with the size of those that follow.
    fn read_here(
        &self,
        set: &str,
        (task, bucket): (u32, u32),
        frame: &mut Vec<u8>,
        mut each: impl FnMut(&[u8], u64) -> Result<()>,
    ) -> Result<()> {
        let path = shoal_spill::path(self.folder, set, task);
        let mut reader = Reader::open(&path, bucket).map_err(Error::lost(&path))?;
        let mut left = reader.bytes();
        while reader.next(frame).map_err(Error::lost(&path))? {
            left -= frame.len() as u64;
            each(frame, left)?;
        }
        Ok(())
    }

    /// Reads one bucket of each of these tasks' files. The files come in no particular order, and the frames of
    /// different files may alternate.
    pub fn gather(
        &self,
        set: Set,
        tasks: Range<u32>,
        bucket: usize,
        mut each: impl FnMut(u32, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (set, bucket, mut frame) = (set.name(), bucket as u32, Vec::new());
        let (here, elsewhere): (Vec<_>, Vec<_>) =
            tasks.partition(|&task| self.peers.is_none_or(|peers| peers.is_here(task)));
        for task in here {
            self.read_here(&set, (task, bucket), &mut frame, |frame, _| each(task, frame))?;
        }
        let peers = self.peers.filter(|_| !elsewhere.is_empty());
        peers.map_or(Ok(()), |peers| peers.fetch(&set, &elsewhere, bucket, &mut each))
    }

    /// The numbers that tasks have sent to this one.
    pub fn receive(&self, width: Width, from: &[(Set, Range<u32>)]) -> Result<Inbox> {
        let mut inbox =
            Inbox::new(width, from.iter().map(|it| it.1.end as usize).max().unwrap_or(0));
        for (set, tasks) in from {
            self.gather(*set, tasks.clone(), self.number as usize, |sender, frame| {
                inbox.add(sender, frame);
                Ok(())
            })?;
        }
        Ok(inbox)
    }
}

/// A file that is being written.
pub(crate) struct Output {
    writer: Writer,
    path: PathBuf,
}

impl Output {
    pub fn finish(self) -> Result<()> {
        self.writer.finish().map_err(Error::scratch(&self.path))
    }
}

impl Deref for Output {
    type Target = Writer;

    fn deref(&self) -> &Writer {
        &self.writer
    }
}

impl DerefMut for Output {
    fn deref_mut(&mut self) -> &mut Writer {
        &mut self.writer
    }
}

/// The records of one size that a frame holds.
#[inline]
pub(crate) fn records<T: FromBytes>(bytes: &[u8]) -> impl ExactSizeIterator<Item = T> {
    let read =
        |bytes| T::read_from_bytes(bytes).map_err(drop).expect("a chunk has a record's size");
    bytes.chunks_exact(size_of::<T>()).map(read)
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|cause| Error::Lost(cause.to_string()))
}

/// Appends a record of no fixed size to a frame.
#[inline]
pub(crate) fn append(frame: &mut Vec<u8>, record: &impl Serialize) {
    postcard::to_io(record, frame).expect("plain data can be encoded");
}

/// Hands over the records that were [`append`]ed to a frame.
#[inline]
pub(crate) fn decode_each<'a, T: Deserialize<'a>>(
    mut frame: &'a [u8],
    mut each: impl FnMut(T),
) -> Result<()> {
    while !frame.is_empty() {
        let record;
        (record, frame) =
            postcard::take_from_bytes(frame).map_err(|it| Error::Lost(it.to_string()))?;
        each(record);
    }
    Ok(())
}
