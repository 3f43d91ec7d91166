//! A file without a name, which holds the tables of quiet nodes while their memory has a better use.
//!
//! It is no part of the replica's state. Peers never see it, and it goes with the process. Its checksums stay in
//! memory. Those who read the tables cannot fail, so a read that goes wrong panics with [`LOST_SCRATCH`]. The process
//! must then stop, and its next start makes the tables anew from the replica's files.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use xxhash_rust::xxh3::xxh3_64;

use super::PAGE_BYTES;
use super::folder::drop_from_cache;
use super::scattered::await_disk;

/// The message of a panic begins with this if tables of nodes could not be read back from the disk.
pub const LOST_SCRATCH: &str = "tables of nodes cannot be read back from the disk";

/// One checksum covers this much.
const CHECKED_BYTES: usize = 1024;

pub(crate) struct Scratch {
    file: File,
    end: AtomicU64,
}

/// Some bytes in it. Their room on the disk is freed with this.
pub(crate) struct Region {
    scratch: Arc<Scratch>,
    offset: u64,
    len: usize,
    checksums: Box<[u32]>,
}

fn checksums(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.chunks(CHECKED_BYTES).map(|piece| xxh3_64(piece) as u32)
}

impl Scratch {
    /// Makes one on the disk of a folder.
    #[cfg(target_os = "linux")]
    pub fn new(dir: &Path) -> io::Result<Arc<Self>> {
        use rustix::fs::{Advice, Mode, OFlags, fadvise, open};
        let flags = OFlags::TMPFILE | OFlags::EXCL | OFlags::RDWR | OFlags::CLOEXEC;
        let file = File::from(open(dir, flags, Mode::RUSR | Mode::WUSR)?);
        fadvise(&file, 0, None, Advice::Random)?;
        Ok(Arc::new(Self { file, end: 0.into() }))
    }

    #[cfg(not(target_os = "linux"))]
    pub fn new(_: &Path) -> io::Result<Arc<Self>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn write(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Region> {
        let offset = self.end.fetch_add(bytes.len().next_multiple_of(PAGE_BYTES) as u64, Relaxed);
        let (scratch, checksums) = (self.clone(), checksums(bytes).collect());
        let region = Region { scratch, offset, len: bytes.len(), checksums };
        self.file.write_all_at(bytes, offset).map(|()| region)
    }

    /// Has the kernel write what it holds of the file, and free that memory.
    pub fn flush(&self) -> io::Result<()> {
        self.file.sync_data().inspect(|()| drop_from_cache(&self.file))
    }
}

impl Region {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.checksums)
    }

    /// Whether it has exactly these bytes.
    pub fn has(&self, bytes: &[u8]) -> bool {
        self.len == bytes.len() && self.read(0..self.len) == bytes
    }

    /// Some of its bytes, checked. It blocks.
    pub fn read(&self, range: Range<usize>) -> Vec<u8> {
        let whole = self.widened(range.clone());
        let (mut bytes, offset) = (vec![0; whole.len()], self.offset + whole.start as u64);
        if let Err(error) = await_disk(|| self.scratch.file.read_exact_at(&mut bytes, offset)) {
            panic!("{LOST_SCRATCH}: {error}");
        }
        let known = &self.checksums[whole.start / CHECKED_BYTES..whole.end.div_ceil(CHECKED_BYTES)];
        assert!(checksums(&bytes).eq(known.iter().copied()), "{LOST_SCRATCH}: a checksum is wrong");
        bytes.truncate(range.end - whole.start);
        bytes.drain(..range.start - whole.start);
        bytes
    }

    /// Has the disk begin on some bytes that will be read.
    pub fn request(&self, range: Range<usize>) {
        let whole = self.widened(range);
        #[cfg(target_os = "linux")]
        if let Some(len) = std::num::NonZero::new(whole.len() as u64) {
            let (offset, advice) = (self.offset + whole.start as u64, rustix::fs::Advice::WillNeed);
            let _ = rustix::fs::fadvise(&self.scratch.file, offset, Some(len), advice);
        }
        let _ = whole;
    }

    fn widened(&self, Range { start, end }: Range<usize>) -> Range<usize> {
        start / CHECKED_BYTES * CHECKED_BYTES..end.next_multiple_of(CHECKED_BYTES).min(self.len)
    }
}

#[cfg(target_os = "linux")]
impl Drop for Region {
    fn drop(&mut self) {
        use rustix::fs::{FallocateFlags as Flags, fallocate};
        let (flags, len) =
            (Flags::PUNCH_HOLE | Flags::KEEP_SIZE, self.len.next_multiple_of(PAGE_BYTES));
        let _ = fallocate(&self.scratch.file, flags, self.offset, len as u64);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn any_range_comes_back_and_damage_never_does() {
        let dir = tempfile::tempdir().unwrap();
        let (scratch, bytes) =
            (Scratch::new(dir.path()).unwrap(), Vec::from_iter((0..9000).map(|it| it as u8)));
        let [before, region, after] = [5, 9000, 1].map(|len| scratch.write(&bytes[..len]).unwrap());
        drop((before, after));
        scratch.flush().unwrap();
        for range in [0..0, 0..9000, 1023..1025, 8999..9000, 9000..9000] {
            assert_eq!(region.read(range.clone()), bytes[range]);
        }
        assert!(region.has(&bytes) && std::fs::read_dir(dir.path()).unwrap().count() == 0);
        scratch.file.write_all_at(&[7], region.offset + 2048).unwrap();
        assert_eq!(region.read(0..2048), bytes[..2048]);
        let panic = catch_unwind(AssertUnwindSafe(|| region.read(3000..3001))).unwrap_err();
        assert!(panic.downcast_ref::<String>().unwrap().starts_with(LOST_SCRATCH));
    }
}
