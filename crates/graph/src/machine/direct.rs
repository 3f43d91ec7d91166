//! Issues many small disk reads at once, bypassing the page cache.
//!
//! When rows do not fit in memory, the page cache only gets in the way: it fetches and keeps 4 KiB
//! for each row, and must evict as much. Direct reads fetch only the sectors that are needed, and
//! hundreds are submitted with one system call. This uses Linux's older interface for that,
//! `io_submit`, since containers usually forbid `io_uring`. Wherever it fails, the caller makes
//! ordinary reads.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use memmap2::{MmapMut, MmapRaw};
use rustix::fs::{AtFlags, StatxFlags, statx};

/// The most reads that one thread has under way, and the most memory that they take.
const DEPTH: usize = 256;
const BUFFER_BYTES: usize = 2 << 20;
/// A thread sleeps until this many reads have finished, so that it is not woken for each.
const WAKE_READS: usize = 32;
/// No disk has larger sectors, or needs its buffers aligned to more.
const PAGE_BYTES: usize = 4096;

/// A file that is open for direct reads.
pub(crate) struct DirectFile {
    file: File,
    sector_bytes: usize,
}

impl DirectFile {
    /// Opens a file, if its file system does direct reads.
    pub fn open(path: &Path) -> Option<Self> {
        let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path).ok()?;
        let status = statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok();
        // Older kernels do not tell the size of a sector.
        let sector_bytes = match status.map_or(0, |status| status.stx_dio_offset_align as usize) {
            0 => PAGE_BYTES,
            bytes => bytes,
        };
        PAGE_BYTES.is_multiple_of(sector_bytes).then_some(Self { file, sector_bytes })
    }
}

/// `struct iocb` of `linux/aio_abi.h`. An operation of zero is a read.
#[derive(Default)]
#[repr(C)]
struct Request {
    data: u64,
    key_and_flags: u64,
    operation: u16,
    priority: i16,
    descriptor: u32,
    buffer: u64,
    bytes: u64,
    offset: u64,
    unused: [u64; 2],
}

/// `struct io_event` of `linux/aio_abi.h`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    data: u64,
    request: u64,
    result: i64,
    unused: i64,
}

/// A kernel queue, and the memory that its reads fill.
struct Queue {
    context: libc::c_ulong,
    buffer: MmapRaw,
}

thread_local! {
    /// The thread's queue. It is taken out while reads are in flight.
    static QUEUE: Cell<Option<Queue>> = const { Cell::new(None) };
}

/// Reads `bytes` at each file and offset. It calls `each` with the number and the bytes of every read that
/// succeeds, in no particular order.
pub(crate) fn read_many(
    reads: &[(&DirectFile, u64)],
    bytes: usize,
    each: impl FnMut(usize, &[u8]),
) {
    if let Some(mut queue) = QUEUE.take().or_else(Queue::new)
        && queue.read(reads, bytes, each).is_ok()
    {
        QUEUE.set(Some(queue));
    }
}

impl Queue {
    fn new() -> Option<Self> {
        let (buffer, mut context) =
            (MmapMut::map_anon(BUFFER_BYTES).ok()?.into(), 0 as libc::c_ulong);
        // SAFETY: the call writes only to `context`.
        let result = unsafe { libc::syscall(libc::SYS_io_setup, DEPTH, &raw mut context) };
        (result == 0).then(|| Self { context, buffer })
    }

    /// After an error, reads may still be under way, so the queue must be dropped.
    fn read(
        &mut self,
        reads: &[(&DirectFile, u64)],
        bytes: usize,
        mut each: impl FnMut(usize, &[u8]),
    ) -> io::Result<()> {
        // Each read under way has a place of its own in the buffer.
        let place_bytes = (bytes + PAGE_BYTES - 1).next_multiple_of(PAGE_BYTES);
        let places = DEPTH.min(BUFFER_BYTES / place_bytes);
        let address = |place: usize| self.buffer.as_mut_ptr().wrapping_add(place * place_bytes);
        let skew = |read: usize| reads[read].1 as usize % reads[read].0.sector_bytes;
        let (mut free, mut next) = (Vec::from_iter(0..places), 0);
        let (mut requests, mut events) = (Vec::new(), [Event::default(); DEPTH]);
        while free.len() < places || (next < reads.len() && places > 0) {
            while next < reads.len()
                && let Some(place) = free.pop()
            {
                let (file, offset) = reads[next];
                requests.push(Request {
                    data: (next * DEPTH + place) as u64,
                    descriptor: file.file.as_raw_fd() as u32,
                    buffer: address(place).expose_provenance() as u64,
                    bytes: (skew(next) + bytes).next_multiple_of(file.sector_bytes) as u64,
                    offset: offset - skew(next) as u64,
                    ..Request::default()
                });
                next += 1;
            }
            let pointers: Vec<*mut Request> = requests.iter_mut().map(std::ptr::from_mut).collect();
            let mut left = &pointers[..];
            while !left.is_empty() {
                // SAFETY: the kernel copies the requests. Each fills at most `place_bytes` at a free place,
                // which is not touched until its event has come, or unmapped until the queue is destroyed.
                let submit = || unsafe {
                    libc::syscall(libc::SYS_io_submit, self.context, left.len(), left.as_ptr())
                };
                left = &left[count_of(submit)?..];
            }
            requests.clear();

            let under_way = places - free.len();
            let least = if next < reads.len() { under_way.min(WAKE_READS) } else { under_way };
            let (start, no_timeout) = (events.as_mut_ptr(), std::ptr::null::<libc::timespec>());
            // SAFETY: the call writes at most `DEPTH` events.
            let wait = || unsafe {
                libc::syscall(libc::SYS_io_getevents, self.context, least, DEPTH, start, no_timeout)
            };
            let finished = count_of(wait)?;
            for event in &events[..finished] {
                let (read, place) = (event.data as usize / DEPTH, event.data as usize % DEPTH);
                if event.result >= (skew(read) + bytes) as i64 {
                    let start = address(place).wrapping_add(skew(read));
                    // SAFETY: these bytes are inside the place, and the kernel has finished with it.
                    each(read, unsafe { std::slice::from_raw_parts(start, bytes) });
                }
                free.push(place);
            }
        }
        Ok(())
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        // SAFETY: the context is ours. This waits for its reads, and only then is the buffer unmapped.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}

/// Makes a system call that returns a count, again if a signal interrupts it.
fn count_of(call: impl Fn() -> libc::c_long) -> io::Result<usize> {
    loop {
        match usize::try_from(call()).map_err(|_| io::Error::last_os_error()) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_of_any_size_and_alignment_give_the_files_bytes_or_are_left_out() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let contents: Vec<u8> = (0..300_001).map(|at| crate::mix(at) as u8).collect();
        std::fs::write(file.path(), &contents).unwrap();
        let Some(direct) = DirectFile::open(file.path()) else { return };
        for bytes in [1, 272, 4096, 20_000] {
            let last = (contents.len() - bytes) as u64;
            let offsets = (0..1000).map(|at| crate::mix(at) % last).chain([last, last + 1]);
            let (reads, mut done): (Vec<_>, _) =
                (offsets.map(|at| (&direct, at)).collect(), vec![]);
            read_many(&reads, bytes, |read, got| {
                assert!(*got == contents[reads[read].1 as usize..][..bytes]);
                done.push(read);
            });
            done.sort_unstable();
            assert!(done.into_iter().eq(0..1001));
        }
    }
}
