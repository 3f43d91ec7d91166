//! One task of a stage, and how it reads and writes [temporary files](crate::sets).

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Range};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_spill::{Reader, Writer};
use zerocopy::FromBytes;

use crate::job::Job;
use crate::packed::{Inbox, Width};
use crate::sets::Holdings;
pub(crate) use crate::sets::Set;
use crate::{Error, Result};

/// Receives frames, each with the number of the task that wrote it and that of its bucket.
pub type FrameSink<'a> = &'a mut dyn FnMut(u32, u32, &[u8]) -> Result<()>;

/// The files that some tasks wrote for one set, and that one worker holds.
pub struct Held {
    /// The worker's number.
    pub worker: usize,
    /// The name of the set.
    pub set: String,
    /// The numbers of the tasks.
    pub tasks: Vec<u32>,
}

/// How a task reaches the files of the other workers.
pub trait Peers: Sync {
    /// Hands over some buckets of each of these files. The frames of one file come in order, bucket after bucket.
    fn fetch(&self, files: &[Held], buckets: &[u32], each: FrameSink<'_>) -> Result<()>;
    /// Fails if the task should stop, because another worker has done it.
    fn check(&self) -> Result<()> {
        Ok(())
    }
}

/// Tasks that run on one worker at the same time, and so can ask each peer once for what all of them were sent.
pub struct Batch {
    tasks: Vec<u32>,
    /// What the first of them has received for the others.
    inboxes: Mutex<Option<BTreeMap<u32, Inbox>>>,
}

impl Batch {
    /// Each of the `tasks` needs a thread of its own.
    pub fn new(tasks: &[u32]) -> Self {
        Self { tasks: tasks.to_vec(), inboxes: Mutex::default() }
    }
}

/// Where a task finds the files that are not on its own worker.
#[derive(Clone, Copy)]
pub(crate) struct Elsewhere<'a> {
    pub peers: &'a dyn Peers,
    pub holdings: &'a Holdings,
    /// The number of its own worker.
    pub own: usize,
    pub batch: Option<&'a Batch>,
}

/// One task. Its number is that of its slice, shard or partition.
#[derive(Clone, Copy)]
pub(crate) struct Task<'a> {
    pub job: &'a Job<'a>,
    pub number: u32,
    /// The worker's folder.
    pub folder: &'a Path,
    /// It is `None` if there is only one worker.
    pub elsewhere: Option<Elsewhere<'a>>,
    /// The sets for which it has written a file.
    pub written: &'a Mutex<Vec<Set>>,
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
        self.written.lock().push(set);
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
        let add = |_, _, frame: &[u8], bytes_left: u64| {
            all.reserve((frame.len() + bytes_left as usize) / size_of::<T>());
            extend(&mut all, frame);
            Ok(())
        };
        self.read(&[(set, self.number..self.number + 1)], &[bucket as u32], add).map(|()| all)
    }

    /// Brings the file that an earlier task with this number wrote to this worker, if it is on another.
    pub fn adopt(&self, set: Set, buckets: usize) -> Result<()> {
        let Some((worker, Elsewhere { peers, .. })) =
            self.other_holder(set, self.number)?.zip(self.elsewhere)
        else {
            return Ok(());
        };
        let mut file = self.create(set, buckets);
        let held = [Held { worker, set: set.name(), tasks: vec![self.number] }];
        peers.fetch(&held, &Vec::from_iter(0..buckets as u32), &mut |_, bucket, frame| {
            file.put_whole(bucket as usize, frame);
            Ok(())
        })?;
        file.finish()
    }

    /// The worker that has a task's file, unless this one does.
    fn other_holder(&self, set: Set, task: u32) -> Result<Option<usize>> {
        let is_written = task == self.number && self.written.lock().contains(&set);
        let Some(elsewhere) = self.elsewhere.filter(|_| !is_written) else { return Ok(None) };
        let holder = elsewhere.holdings.holder(set, task);
        let holder = holder.ok_or_else(|| Error::Lost(format!("{}/{task}", set.name())))?;
        Ok(Some(holder).filter(|&it| it != elsewhere.own))
    }

    /// Hands over each frame of some buckets of some files, with its task, its bucket, and the size of the frames that
    /// are known to follow in that.
    fn read(
        &self,
        files: &[(Set, Range<u32>)],
        buckets: &[u32],
        mut each: impl FnMut(u32, u32, &[u8], u64) -> Result<()>,
    ) -> Result<()> {
        let (mut others, mut frame) = (BTreeMap::<_, Vec<u32>>::new(), Vec::new());
        for (set, task) in files.iter().flat_map(|(set, all)| all.clone().map(move |it| (*set, it)))
        {
            if let Some(worker) = self.other_holder(set, task)? {
                others.entry((worker, set)).or_default().push(task);
                continue;
            }
            self.elsewhere.map_or(Ok(()), |it| it.peers.check())?;
            let path = shoal_spill::path(self.folder, &set.name(), task);
            for &bucket in buckets {
                let mut reader = Reader::open(&path, bucket).map_err(Error::lost(&path))?;
                let mut left = reader.bytes();
                while reader.next(&mut frame).map_err(Error::lost(&path))? {
                    left -= frame.len() as u64;
                    each(task, bucket, &frame, left)?;
                }
            }
        }
        let Some(Elsewhere { peers, .. }) = self.elsewhere.filter(|_| !others.is_empty()) else {
            return Ok(());
        };
        let held = |((worker, set), tasks)| Held { worker, set: Set::name(set), tasks };
        let held = Vec::from_iter(others.into_iter().map(held));
        peers.fetch(&held, buckets, &mut |task, bucket, frame| each(task, bucket, frame, 0))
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
        self.read(&[(set, tasks)], &[bucket as u32], |task, _, frame, _| each(task, frame))
    }

    /// The numbers that tasks have sent to this one. All tasks of a stage must make the same call, and only one, unless
    /// they are [alone](Task::alone).
    pub fn receive(&self, width: Width, from: &[(Set, Range<u32>)]) -> Result<Inbox> {
        let alone = Batch::new(&[self.number]);
        let batch = self.elsewhere.and_then(|it| it.batch).unwrap_or(&alone);
        let mut received = batch.inboxes.lock();
        if received.is_none() {
            let senders = from.iter().map(|it| it.1.end as usize).max().unwrap_or(0);
            let mut inboxes =
                BTreeMap::from_iter(batch.tasks.iter().map(|&it| (it, Inbox::new(width, senders))));
            self.read(from, &batch.tasks, |sender, task, frame, _| {
                inboxes.get_mut(&task).into_iter().for_each(|it| it.add(sender, frame));
                Ok(())
            })?;
            *received = Some(inboxes);
        }
        Ok(received.as_mut().and_then(|it| it.remove(&self.number)).expect("a task receives once"))
    }

    /// This task, if it receives from other senders than the rest of its [`Batch`].
    pub fn alone(&self) -> Self {
        Self { elsewhere: self.elsewhere.map(|it| Elsewhere { batch: None, ..it }), ..*self }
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
