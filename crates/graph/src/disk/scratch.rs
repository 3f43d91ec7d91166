//! A file without a name, which holds the tables of quiet nodes while their memory has a better use.
//!
//! It is no part of the replica's state. Peers never see it, and it goes with the process. Its checksums stay in
//! memory. Those who read the tables cannot fail, so a read that goes wrong panics with [`LOST_SCRATCH`]. The process
//! must then stop, and its next start makes the tables anew from the replica's files.
//!
//! A disk may take a write and fail only at the sync. So what is written stays in memory too, and is read from there,
//! until a sync has succeeded.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::PAGE_BYTES;
use super::folder::drop_from_cache;
use super::scattered::await_disk;

/// The message of a panic begins with this if tables of nodes could not be read back from the disk.
pub const LOST_SCRATCH: &str = "tables of nodes cannot be read back from the disk";

/// One checksum covers this much.
pub(crate) const CHECKED_BYTES: usize = 1024;

pub(crate) struct Scratch {
    file: File,
    end: AtomicU64,
    /// The regions that may not be on the disk, by their offsets.
    unflushed: Mutex<BTreeMap<u64, Arc<[u8]>>>,
    /// How much may yet come back into memory. Its replica renews that.
    allowance: Arc<AtomicU64>,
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
    pub fn new(dir: &Path, allowance: Arc<AtomicU64>) -> io::Result<Arc<Self>> {
        use rustix::fs::{Advice, Mode, OFlags, fadvise, open};
        let flags = OFlags::TMPFILE | OFlags::EXCL | OFlags::RDWR | OFlags::CLOEXEC;
        let file = File::from(open(dir, flags, Mode::RUSR | Mode::WUSR)?);
        fadvise(&file, 0, None, Advice::Random)?;
        Ok(Arc::new(Self { file, end: 0.into(), unflushed: Mutex::default(), allowance }))
    }

    #[cfg(not(target_os = "linux"))]
    pub fn new(_: &Path, _: Arc<AtomicU64>) -> io::Result<Arc<Self>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Makes a region, which takes memory until the next [`Scratch::flush`].
    pub fn write(self: &Arc<Self>, bytes: &[u8]) -> Region {
        let offset =
            self.end.fetch_add(bytes.len().max(1).next_multiple_of(PAGE_BYTES) as u64, Relaxed);
        let (scratch, checksums) = (self.clone(), checksums(bytes).collect());
        self.unflushed.lock().insert(offset, bytes.into());
        Region { scratch, offset, len: bytes.len(), checksums }
    }

    /// Puts the new regions on the disk, and frees their memory. If it fails, they all stay for the next call.
    pub fn flush(&self) -> io::Result<()> {
        let regions = self.unflushed.lock().clone();
        if regions.is_empty() {
            return Ok(());
        }
        regions.iter().try_for_each(|(&offset, bytes)| self.file.write_all_at(bytes, offset))?;
        self.file.sync_data()?;
        drop_from_cache(&self.file);
        for (offset, bytes) in regions {
            // One that has been dropped meanwhile may have freed its room before it was written.
            if self.unflushed.lock().remove(&offset).is_none() {
                self.free(offset, bytes.len());
            }
        }
        Ok(())
    }

    fn free(&self, offset: u64, len: usize) {
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{FallocateFlags as Flags, fallocate};
            let (flags, len) =
                (Flags::PUNCH_HOLE | Flags::KEEP_SIZE, len.next_multiple_of(PAGE_BYTES));
            let _ = fallocate(&self.file, flags, offset, len as u64);
        }
        let _ = (offset, len);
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

    /// Takes the memory for bringing all of it back, if that much may still be taken.
    pub fn may_come_back(&self) -> bool {
        let take = |left: u64| left.checked_sub(self.len as u64);
        self.scratch.allowance.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    /// Whether it has exactly these bytes.
    pub fn has(&self, bytes: &[u8]) -> bool {
        self.len == bytes.len() && self.read(0..self.len) == bytes
    }

    /// Some of its bytes, checked. It blocks.
    pub fn read(&self, range: Range<usize>) -> Vec<u8> {
        let whole = self.widened(range.clone());
        let (mut bytes, offset) = (vec![0; whole.len()], self.offset + whole.start as u64);
        let unflushed = self.scratch.unflushed.lock().get(&self.offset).cloned();
        if let Some(all) = unflushed {
            bytes.copy_from_slice(&all[whole.clone()]);
        } else if let Err(error) =
            await_disk(|| self.scratch.file.read_exact_at(&mut bytes, offset))
        {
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

impl Drop for Region {
    fn drop(&mut self) {
        self.scratch.unflushed.lock().remove(&self.offset);
        self.scratch.free(self.offset, self.len);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn nothing_leaves_memory_while_the_disk_fails_to_sync() {
        // This takes every write, keeps none, and cannot be synced.
        let file = File::options().read(true).write(true).open("/dev/null").unwrap();
        let (end, unflushed, allowance) = Default::default();
        let scratch = Arc::new(Scratch { file, end, unflushed, allowance });
        let region = scratch.write(&[7; 5000]);
        assert!(scratch.flush().is_err() && scratch.flush().is_err());
        assert!(region.has(&[7; 5000]));
    }

    #[test]
    fn any_range_comes_back_and_damage_never_does() {
        let dir = tempfile::tempdir().unwrap();
        let (scratch, bytes) = (
            Scratch::new(dir.path(), Arc::default()).unwrap(),
            Vec::from_iter((0..9000).map(|it| it as u8)),
        );
        let [before, region, after] = [5, 9000, 1].map(|len| scratch.write(&bytes[..len]));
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
