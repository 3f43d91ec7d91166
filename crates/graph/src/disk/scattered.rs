//! Reads many small pieces of files at once, as rows and lists that are not in memory need.
//!
//! The caller names all the pieces that it can foresee. They are sorted, neighbors share a read, and all are
//! requested before the first is waited for. Nothing is checked here, since each kind of file has its own checksums.

use std::cell::{Cell, OnceCell};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use super::descriptor::Descriptor;
#[cfg(target_os = "linux")]
use super::descriptor::Kept;
use crate::Damage;
#[cfg(target_os = "linux")]
use crate::machine::direct;

/// Pieces with at most this much between them are fetched by one direct read, of at most the second size.
/// A disk limits the number of its reads as well as their bytes.
#[cfg(target_os = "linux")]
const MAX_GAP_BYTES: u64 = 8 << 10;
pub(crate) const MAX_RUN_BYTES: u64 = 256 << 10;
/// The largest gap on a disk that [is slow](is_disk_slow). Such a disk is usually one with a quota, to which
/// one read costs about as much as this many bytes.
pub(crate) const SLOW_GAP_BYTES: u64 = 32 << 10;

/// It is told `true` before a thread reads the disk, and `false` afterwards.
type Observer = Box<dyn Fn(bool)>;

thread_local! {
    static READS: Cell<u64> = const { Cell::new(0) };
    static OBSERVER: OnceCell<Observer> = const { OnceCell::new() };
}

/// Has the calling thread say whenever it begins and ends a wait for the disk, so that another can take its place.
pub fn observe_disk_waits(observer: Observer) {
    OBSERVER.with(|own| drop(own.set(observer)));
}

struct Wait;

impl Wait {
    fn begin() -> Self {
        OBSERVER.with(|own| own.get().map(|observer| observer(true)));
        Self
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        OBSERVER.with(|own| own.get().map(|observer| observer(false)));
    }
}

/// Runs a job that may wait for the disk.
pub(crate) fn await_disk<T>(job: impl FnOnce() -> T) -> T {
    let _wait = Wait::begin();
    job()
}

/// How many reads the calling thread has asked of the disk since it last called this. That leaves out those that
/// the page cache answered.
pub fn take_disk_reads() -> u64 {
    READS.take()
}

/// A file, an offset in it, and the buffer for the bytes from there on.
pub(crate) type Piece<'a> = (&'a ScatteredFile, u64, &'a mut [u8]);

/// An immutable file from which small pieces are read.
pub(crate) struct ScatteredFile {
    file: Descriptor,
    /// The same file, opened for direct I/O when that is first asked for.
    #[cfg(target_os = "linux")]
    direct: std::sync::OnceLock<Kept<direct::DirectFile>>,
    path: PathBuf,
}

impl ScatteredFile {
    pub fn new(file: File, path: PathBuf) -> Self {
        Self {
            file: Descriptor::new(file),
            #[cfg(target_os = "linux")]
            direct: Default::default(),
            path,
        }
    }

    pub fn damage(&self, problem: impl ToString) -> Damage {
        Damage::new(&self.path, problem)
    }

    /// Reads one piece, through the page cache.
    pub fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<(), Damage> {
        let read = self.file.with(&self.path, |file| file.read_exact_at(bytes, offset));
        read.map_err(|error| self.damage(error))
    }

    /// Reads a piece if the kernel has it cached. Otherwise it starts the disk read without waiting for
    /// it, and returns false.
    fn read_or_request(&self, bytes: &mut [u8], offset: u64) -> bool {
        #[cfg(target_os = "linux")]
        if let Some(file) = self.file.kept() {
            use rustix::io::{ReadWriteFlags, preadv2};
            let count = bytes.len();
            let buffers = &mut [std::io::IoSliceMut::new(bytes)];
            if preadv2(&file, buffers, offset, ReadWriteFlags::NOWAIT) == Ok(count) {
                return true;
            }
            let count = std::num::NonZeroU64::new(count as u64);
            let _ = rustix::fs::fadvise(&file, offset, count, rustix::fs::Advice::WillNeed);
        }
        let _ = (bytes, offset);
        false
    }

    #[cfg(target_os = "linux")]
    fn direct(&self) -> Option<std::sync::Arc<direct::DirectFile>> {
        self.direct.get_or_init(|| Kept::new(|| direct::DirectFile::open(&self.path))).get()
    }
}

/// Whether direct reads have lately had to wait for each other.
pub(crate) fn is_disk_slow() -> bool {
    #[cfg(target_os = "linux")]
    return direct::is_slow();
    #[cfg(not(target_os = "linux"))]
    false
}

/// Reads pieces into their buffers, and blocks until it has them all.
///
/// With `is_direct` it bypasses the page cache where it can. Its share of a busy disk then depends on how
/// many pieces the reader has `needed` from the disk, counting these.
pub(crate) fn read(mut pieces: Vec<Piece>, is_direct: bool, needed: usize) -> Result<(), Damage> {
    pieces.retain(|piece| !piece.2.is_empty());
    if pieces.is_empty() {
        return Ok(());
    }
    let _wait = Wait::begin();
    let direct = if is_direct { read_directly(&mut pieces, needed) } else { 0 };
    pieces.retain_mut(|(file, offset, bytes)| !file.read_or_request(bytes, *offset));
    READS.set(READS.get() + (direct + pieces.len()) as u64);
    pieces.into_iter().try_for_each(|(file, offset, bytes)| file.read_at(bytes, offset))
}

/// Reads pieces with direct I/O. Those that it could not read are left in `pieces`. Returns its number of reads.
#[cfg(target_os = "linux")]
fn read_directly(pieces: &mut Vec<Piece>, needed: usize) -> usize {
    pieces.sort_unstable_by_key(|piece| (std::ptr::from_ref(piece.0), piece.1));
    let gap_bytes = if is_disk_slow() { SLOW_GAP_BYTES } else { MAX_GAP_BYTES };
    // Each read is for a run of the pieces, whose indices are in `runs`.
    let (mut reads, mut runs) =
        (Vec::<(&_, std::ops::Range<u64>)>::new(), Vec::<[usize; 2]>::new());
    let files = pieces.chunk_by(|a, b| std::ptr::eq(a.0, b.0));
    let files = Vec::from_iter(files.map(|own| (own[0].0.direct(), own.len())));
    let files = files.iter().flat_map(|(file, count)| std::iter::repeat_n(file.as_deref(), *count));
    for (at, (&(_, start, ref bytes), direct)) in pieces.iter().zip(files).enumerate() {
        let Some(direct) = direct else { continue };
        let end = start + bytes.len() as u64;
        match reads.last_mut().zip(runs.last_mut()) {
            Some(((last, read), run))
                if std::ptr::eq(*last, direct)
                    && start <= read.end + gap_bytes
                    && end <= read.start + MAX_RUN_BYTES =>
            {
                (read.end, run[1]) = (read.end.max(end), at + 1);
            }
            _ => {
                reads.push((direct, start..end));
                runs.push([at, at + 1]);
            }
        }
    }
    let mut served = 0;
    direct::read_many(&reads, needed, |read, got| {
        served += 1;
        for (_, offset, bytes) in &mut pieces[runs[read][0]..runs[read][1]] {
            let (within, bytes) = (*offset - reads[read].1.start, std::mem::take(bytes));
            bytes.copy_from_slice(&got[within as usize..][..bytes.len()]);
        }
    });
    pieces.retain(|piece| !piece.2.is_empty());
    served
}

#[cfg(not(target_os = "linux"))]
fn read_directly(_: &mut Vec<Piece>, _: usize) -> usize {
    0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    #[test]
    fn pieces_may_overlap_and_one_past_the_end_is_damage() {
        let stored = tempfile::NamedTempFile::new().unwrap();
        let contents = Vec::from_iter((0..3_000_001).map(|at| mix(at) as u8));
        std::fs::write(stored.path(), &contents).unwrap();
        let file = ScatteredFile::new(stored.reopen().unwrap(), stored.path().into());
        for is_direct in [false, true] {
            let piece = |at| (mix(at) % 2_900_000, vec![0; mix(!at) as usize % (1 << (at % 17))]);
            let mut got = Vec::from_iter((0..500).map(piece));
            let pieces = got.iter_mut().map(|(offset, bytes)| (&file, *offset, &mut bytes[..]));
            read(pieces.collect(), is_direct, 500).unwrap();
            assert!(got.iter().all(|(at, bytes)| contents[*at as usize..].starts_with(bytes)));
            assert!(read(vec![(&file, 3_000_000, &mut [0; 2])], is_direct, 1).is_err());
        }
    }
}
