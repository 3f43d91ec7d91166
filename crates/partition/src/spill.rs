//! Distributes records into buckets on disk. This is the first half of every external sort in an
//! import.
//!
//! A bucket is a file of frames, each with a length, a checksum and whole records. Threads append
//! frames in no particular order, so whoever reads a bucket must sort it. A file is open only while
//! a frame is written, so the limit on open files does not limit the number of buckets.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

const HEADER_BYTES: usize = 16;
const MIN_FRAME_BYTES: usize = 1 << 10;
const MAX_FRAME_BYTES: usize = 128 << 10;

/// A folder of buckets, deleted on drop.
pub(crate) struct Spill {
    dir: PathBuf,
    /// The length of each bucket's file.
    lengths: Vec<Mutex<u64>>,
}

impl Spill {
    pub fn create(dir: PathBuf, buckets: usize) -> Result<Self> {
        fs::create_dir(&dir).map_err(Error::scratch(&dir))?;
        Ok(Self { dir, lengths: (0..buckets).map(|_| Mutex::new(0)).collect() })
    }

    /// Makes a writer for one thread, which buffers about `buffer_bytes` in all.
    pub fn writer(&self, buffer_bytes: usize) -> SpillWriter<'_> {
        let frame_bytes =
            (buffer_bytes / self.lengths.len().max(1)).clamp(MIN_FRAME_BYTES, MAX_FRAME_BYTES);
        SpillWriter { spill: self, frame_bytes, frames: vec![Vec::new(); self.lengths.len()] }
    }

    /// The size of a bucket's file, which is slightly more than the size of its records.
    pub fn bytes(&self, bucket: usize) -> u64 {
        *self.lengths[bucket].lock()
    }

    /// Hands over a bucket's records, some at a time.
    pub fn read(&self, bucket: usize, mut each: impl FnMut(&[u8])) -> Result<()> {
        let mut frames = self.frames(bucket);
        while let Some(records) = frames.next()? {
            each(records);
        }
        Ok(())
    }

    /// Reads a bucket's frames in the order in which they were written.
    pub fn frames(&self, bucket: usize) -> Frames {
        Frames { path: self.path(bucket), left: 0..self.bytes(bucket), records: Vec::new() }
    }

    /// Frees a bucket's disk space now. If that fails, dropping the spill tries again.
    pub fn remove(&self, bucket: usize) {
        let _ = fs::remove_file(self.path(bucket));
    }

    fn path(&self, bucket: usize) -> PathBuf {
        self.dir.join(bucket.to_string())
    }

    fn append(&self, bucket: usize, frame: &mut [u8]) -> Result<()> {
        let (header, records) = frame.split_at_mut(HEADER_BYTES);
        header[..8].copy_from_slice(&(records.len() as u64).to_le_bytes());
        header[8..].copy_from_slice(&xxh3_64(records).to_le_bytes());
        let path = self.path(bucket);
        let mut length = self.lengths[bucket].lock();
        append_to(&path, frame).map_err(Error::scratch(&path))?;
        *length += frame.len() as u64;
        Ok(())
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        // If this fails, the files are deleted with the whole scratch folder, or when the next import
        // opens that folder.
        let _ = fs::remove_dir_all(&self.dir);
    }
}

fn append_to(path: &Path, bytes: &[u8]) -> io::Result<()> {
    File::options().create(true).append(true).open(path)?.write_all(bytes)
}

/// A reader of one bucket.
pub(crate) struct Frames {
    path: PathBuf,
    /// The bytes of the file that have yet to be read.
    left: Range<u64>,
    /// The records of the frame that was read last.
    pub records: Vec<u8>,
}

impl Frames {
    /// The records of the next frame, unless the bucket has ended.
    pub fn next(&mut self) -> Result<Option<&[u8]>> {
        let Self { path, left, records } = self;
        if left.is_empty() {
            return Ok(None);
        }
        let (failed, mut header) = (Error::scratch(path), [[0; 8]; 2]);
        let file = File::open(&*path).map_err(&failed)?;
        file.read_exact_at(header.as_flattened_mut(), left.start).map_err(&failed)?;
        let ([length, checksum], start) =
            (header.map(u64::from_le_bytes), left.start + HEADER_BYTES as u64);
        let end = start.checked_add(length).filter(|&end| end <= left.end);
        left.start = end.ok_or_else(|| Error::damaged(path))?;
        records.resize(length as usize, 0);
        file.read_exact_at(records, start).map_err(&failed)?;
        if xxh3_64(records) == checksum { Ok(Some(records)) } else { Err(Error::damaged(path)) }
    }
}

/// One thread's buffers of records that have not been written to the buckets yet.
pub(crate) struct SpillWriter<'a> {
    spill: &'a Spill,
    frame_bytes: usize,
    /// One buffer for each bucket. A buffer that is not empty begins with space for a frame header.
    frames: Vec<Vec<u8>>,
}

impl SpillWriter<'_> {
    /// Returns a bucket's buffer with room for a record of this size, which the caller appends.
    #[inline]
    pub fn room(&mut self, bucket: usize, record_bytes: usize) -> Result<&mut Vec<u8>> {
        let frame = &self.frames[bucket];
        if frame.capacity() - frame.len() < record_bytes {
            self.renew(bucket, record_bytes)?;
        }
        Ok(&mut self.frames[bucket])
    }

    #[cold]
    fn renew(&mut self, bucket: usize, record_bytes: usize) -> Result<()> {
        let frame = &mut self.frames[bucket];
        if frame.len() > HEADER_BYTES {
            self.spill.append(bucket, frame)?;
        }
        let capacity = HEADER_BYTES + self.frame_bytes.max(record_bytes);
        frame.clear();
        frame.shrink_to(capacity);
        frame.reserve_exact(capacity);
        frame.resize(HEADER_BYTES, 0);
        Ok(())
    }

    /// Writes what is left.
    pub fn finish(mut self) -> Result<()> {
        let frames = self.frames.iter_mut().enumerate();
        frames
            .filter(|(_, frame)| frame.len() > HEADER_BYTES)
            .try_for_each(|(bucket, frame)| self.spill.append(bucket, frame))
    }
}

/// Splits a sequence of sizes into consecutive ranges that each sum to at most `limit`. An item
/// larger than the limit gets a range of its own.
pub(crate) fn stretches(sizes: impl Iterator<Item = u64>, limit: u64) -> Vec<Range<usize>> {
    let (mut stretches, mut sum) = (Vec::<Range<usize>>::new(), 0);
    for (at, size) in sizes.enumerate() {
        sum += size;
        match stretches.last_mut() {
            Some(last) if sum <= limit => last.end = at + 1,
            _ => {
                stretches.push(at..at + 1);
                sum = size;
            }
        }
    }
    stretches
}
