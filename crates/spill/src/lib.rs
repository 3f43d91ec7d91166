//! The temporary files in which an import's tasks pass records to each other.
//!
//! One task writes a file, with a *bucket* for each task that will read it. A bucket is a sequence of
//! *frames*. The file begins with a head for each bucket, which leads to the list of the bucket's frames.
//! Nothing is synced. Instead, every frame and list has a checksum, so a file that was cut off or damaged
//! gives an error and never other records.
//!
//! This is a crate of its own because a server sends such buckets to the workers on other machines.

use std::fs::{self, File};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

const MIN_FRAME_BYTES: usize = 1 << 10;
const MAX_FRAME_BYTES: usize = 128 << 10;

/// Where in an import's folder the file is that one task wrote for a `set` of files.
pub fn path(folder: &Path, set: &str, task: u32) -> PathBuf {
    folder.join(set).join(task.to_string())
}

/// A stretch of a file: a frame, or a list of frames.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Extent {
    offset: u64,
    bytes: u64,
    checksum: u64,
}

impl Extent {
    /// Replaces the contents of `out` with this stretch of a file that is `file_bytes` long.
    fn read(self, file: &File, file_bytes: u64, out: &mut Vec<u8>) -> io::Result<()> {
        if self.offset.saturating_add(self.bytes) <= file_bytes {
            out.resize(self.bytes as usize, 0);
            file.read_exact_at(out, self.offset)?;
            if xxh3_64(out) ^ self.offset == self.checksum {
                return Ok(());
            }
        }
        Err(io::Error::new(io::ErrorKind::InvalidData, "it does not hold what was written to it"))
    }
}

/// Writes one file. It keeps the first error for [`Writer::finish`], so that adding a record cannot fail.
pub struct Writer {
    file: io::Result<BufWriter<File>>,
    end: u64,
    frame_bytes: usize,
    /// For each bucket, the records that are not yet in a frame.
    waiting: Vec<Vec<u8>>,
    frames: Vec<Vec<Extent>>,
}

impl Writer {
    /// Starts a file, and makes its folder if need be. The writer buffers about `buffer_bytes` in all.
    pub fn create(path: &Path, buckets: usize, buffer_bytes: usize) -> Self {
        let end = (buckets * size_of::<Extent>()) as u64;
        let create = || {
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            let mut file = File::create(path)?;
            file.seek(SeekFrom::Start(end)).map(|_| BufWriter::with_capacity(48 << 10, file))
        };
        Self {
            file: create(),
            end,
            frame_bytes: (buffer_bytes / buckets.max(1)).clamp(MIN_FRAME_BYTES, MAX_FRAME_BYTES),
            waiting: vec![Vec::new(); buckets],
            frames: vec![Vec::new(); buckets],
        }
    }

    /// Returns a bucket's buffer with room for a record of this size, which the caller appends. Such a
    /// record is never split between frames.
    #[inline]
    pub fn room(&mut self, bucket: usize, record_bytes: usize) -> &mut Vec<u8> {
        let waiting = &self.waiting[bucket];
        if waiting.capacity() - waiting.len() < record_bytes {
            self.make_room(bucket, self.frame_bytes.max(record_bytes));
        }
        &mut self.waiting[bucket]
    }

    /// Appends bytes to a bucket. They may be split between frames anywhere.
    pub fn put(&mut self, bucket: usize, bytes: &[u8]) {
        bytes.chunks(MAX_FRAME_BYTES).for_each(|frame| self.put_whole(bucket, frame));
    }

    /// Appends bytes to a bucket as one frame.
    pub fn put_whole(&mut self, bucket: usize, frame: &[u8]) {
        self.make_room(bucket, 0);
        let frame = self.append(frame);
        self.frames[bucket].push(frame);
    }

    #[cold]
    fn make_room(&mut self, bucket: usize, bytes: usize) {
        let mut waiting = std::mem::take(&mut self.waiting[bucket]);
        if !waiting.is_empty() {
            let frame = self.append(&waiting);
            self.frames[bucket].push(frame);
            waiting.clear();
        }
        waiting.shrink_to(bytes);
        waiting.reserve_exact(bytes);
        self.waiting[bucket] = waiting;
    }

    fn append(&mut self, bytes: &[u8]) -> Extent {
        if let Ok(Err(error)) = self.file.as_mut().map(|file| file.write_all(bytes)) {
            self.file = Err(error);
        }
        let offset = self.end;
        self.end += bytes.len() as u64;
        Extent { offset, bytes: bytes.len() as u64, checksum: xxh3_64(bytes) ^ offset }
    }

    /// Completes the file.
    pub fn finish(mut self) -> io::Result<()> {
        let heads = Vec::from_iter((0..self.frames.len()).map(|bucket| {
            self.make_room(bucket, 0);
            let frames = std::mem::take(&mut self.frames[bucket]);
            self.append(frames.as_bytes())
        }));
        self.file?.into_inner()?.write_all_at(heads.as_bytes(), 0)
    }
}

/// Reads one bucket of a file.
pub struct Reader {
    file: File,
    file_bytes: u64,
    frames: std::vec::IntoIter<Extent>,
}

impl Reader {
    /// Opens a file at the first frame of a bucket.
    pub fn open(path: &Path, bucket: u32) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut reader =
            Self { file_bytes: file.metadata()?.len(), file, frames: Vec::new().into_iter() };
        reader.turn_to(bucket).map(|()| reader)
    }

    /// Goes to the first frame of another bucket.
    pub fn turn_to(&mut self, bucket: u32) -> io::Result<()> {
        let (mut head, mut list) = (Extent::new_zeroed(), Vec::new());
        let at = u64::from(bucket) * size_of::<Extent>() as u64;
        self.file.read_exact_at(head.as_mut_bytes(), at)?;
        head.read(&self.file, self.file_bytes, &mut list)?;
        let frames = list.chunks_exact(size_of::<Extent>()).flat_map(Extent::read_from_bytes);
        self.frames = Vec::from_iter(frames).into_iter();
        Ok(())
    }

    /// The size of the frames that are left.
    pub fn bytes(&self) -> u64 {
        self.frames.as_slice().iter().map(|it| it.bytes).sum()
    }

    /// Replaces the contents of `frame` with the next frame. Returns false if there is none.
    pub fn next(&mut self, frame: &mut Vec<u8>) -> io::Result<bool> {
        let read = |next: Extent| next.read(&self.file, self.file_bytes, frame).map(|()| true);
        self.frames.next().map_or(Ok(false), read)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(path: &Path, bucket: u32) -> io::Result<Vec<u8>> {
        let (mut reader, mut frame, mut all) = (Reader::open(path, bucket)?, vec![], vec![]);
        while reader.next(&mut frame)? {
            all.extend_from_slice(&frame);
        }
        Ok(all)
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_noticed() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let path = path(folder.path(), "set", 0);
        let mut writer = Writer::create(&path, 3, 0);
        writer.room(2, 2).extend(b"ab");
        writer.put(0, b"xyz");
        writer.put(2, b"c");
        writer.finish()?;
        let all = || (0..3).map(|bucket| read(&path, bucket)).collect::<io::Result<Vec<_>>>();
        assert_eq!(all()?, [&b"xyz"[..], b"", b"abc"]);

        let whole = fs::read(&path)?;
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for spoiled in [&flipped[..], &whole[..at], &vec![0; at]] {
                fs::write(&path, spoiled)?;
                assert!(all().is_err(), "byte {at}");
            }
        }
        Ok(())
    }
}
