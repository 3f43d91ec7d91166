//! Issues many small disk reads at once, bypassing the page cache.
//!
//! When rows do not fit in memory, the page cache only gets in the way: it fetches and keeps 4 KiB
//! for each row, and must evict as much. Direct reads fetch only the sectors that are needed, and
//! hundreds are submitted with one system call. This uses Linux's older interface for that,
//! `io_submit`, since containers usually forbid `io_uring`. Wherever it fails, the caller makes
//! ordinary reads.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use memmap2::{MmapMut, MmapRaw};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, StatxFlags, statx};

/// The most reads that one caller has under way, and the most memory that they take.
const DEPTH: usize = 256;
const BUFFER_BYTES: usize = 512 << 10;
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

/// The queues that nobody is using. There are only as many as were ever needed at one time, however
/// many threads have made reads.
static IDLE_QUEUES: Mutex<Vec<Queue>> = Mutex::new(Vec::new());

/// Reads a range of bytes from each file. It calls `each` with the number and the bytes of every read
/// that succeeds, in no particular order.
pub(crate) fn read_many(reads: &[(&DirectFile, Range<u64>)], each: impl FnMut(usize, &[u8])) {
    let idle = IDLE_QUEUES.lock().pop();
    if let Some(mut queue) = idle.or_else(Queue::new)
        && queue.read(reads, each).is_ok()
    {
        IDLE_QUEUES.lock().push(queue);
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
        reads: &[(&DirectFile, Range<u64>)],
        mut each: impl FnMut(usize, &[u8]),
    ) -> io::Result<()> {
        let (mut requests, mut used) = (Vec::new(), 0usize);
        for (read, (file, range)) in reads.iter().enumerate() {
            let offset = range.start - range.start % file.sector_bytes as u64;
            let bytes = ((range.end - offset) as usize).next_multiple_of(file.sector_bytes);
            if bytes > BUFFER_BYTES {
                continue;
            }
            let mut place = used.next_multiple_of(file.sector_bytes);
            if requests.len() == DEPTH || place + bytes > BUFFER_BYTES {
                self.complete(&mut requests, reads, &mut each)?;
                place = 0;
            }
            requests.push(Request {
                data: (read * DEPTH + requests.len()) as u64,
                descriptor: file.file.as_raw_fd() as u32,
                buffer: self.buffer.as_mut_ptr().wrapping_add(place).expose_provenance() as u64,
                bytes: bytes as u64,
                offset,
                ..Request::default()
            });
            used = place + bytes;
        }
        self.complete(&mut requests, reads, &mut each)
    }

    /// Submits the requests, each of which has a part of the buffer to itself, and waits for them all.
    fn complete(
        &mut self,
        requests: &mut Vec<Request>,
        reads: &[(&DirectFile, Range<u64>)],
        each: &mut impl FnMut(usize, &[u8]),
    ) -> io::Result<()> {
        let pointers: Vec<*mut Request> = requests.iter_mut().map(std::ptr::from_mut).collect();
        let mut left = &pointers[..];
        while !left.is_empty() {
            // SAFETY: the kernel copies the requests. Each fills its own part of the buffer, which is not
            // touched until its event has come, or unmapped until the queue is destroyed.
            let submit = || unsafe {
                libc::syscall(libc::SYS_io_submit, self.context, left.len(), left.as_ptr())
            };
            left = &left[count_of(submit)?..];
        }
        let (mut under_way, mut events) = (requests.len(), [Event::default(); DEPTH]);
        while under_way > 0 {
            let (start, never) = (events.as_mut_ptr(), std::ptr::null::<libc::timespec>());
            // SAFETY: the call writes at most `DEPTH` events.
            let wait = || unsafe {
                libc::syscall(libc::SYS_io_getevents, self.context, under_way, DEPTH, start, never)
            };
            let finished = count_of(wait)?;
            under_way -= finished;
            for event in &events[..finished] {
                let (read, request) = (event.data as usize / DEPTH, event.data as usize % DEPTH);
                let (Range { start, end }, request) = (&reads[read].1, &requests[request]);
                if event.result >= (end - request.offset) as i64 {
                    let address = request.buffer + (start - request.offset);
                    let first = std::ptr::with_exposed_provenance(address as usize);
                    // SAFETY: these bytes are in the request's part of the buffer, which the kernel has
                    // finished with.
                    each(read, unsafe {
                        std::slice::from_raw_parts(first, (end - start) as usize)
                    });
                }
            }
        }
        requests.clear();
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
                (offsets.map(|at| (&direct, at..at + bytes as u64)).collect(), vec![]);
            read_many(&reads, |read, got| {
                assert!(*got == contents[reads[read].1.start as usize..][..bytes]);
                done.push(read);
            });
            done.sort_unstable();
            assert!(done.into_iter().eq(0..1001));
        }
    }
}
