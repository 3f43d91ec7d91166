//! Issues many small disk reads at once, bypassing the page cache.
//!
//! When rows do not fit in memory, the page cache only gets in the way: it fetches and keeps 4 KiB
//! for each row, and must evict as much. Direct reads fetch only the sectors that are needed, and
//! hundreds are submitted with one system call. This uses Linux's older interface for that,
//! `io_submit`, since containers usually forbid `io_uring`. Wherever it fails, the caller makes
//! ordinary reads.
//!
//! A caller submits a *wave* of reads, and waits for them all. A disk serves reads roughly in order, so
//! whoever has the largest waves gets most of it. A caller that needs only a few reads at a time, but
//! needs them hundreds of times, would wait behind the others' waves every time. So the size of a wave is
//! [limited](Depth) to what keeps the disk's queue short. Within that, a caller with more rows to read has
//! larger waves, since it has no more time than the others. Only a few waves are under way at a time, which is enough
//! to keep the disk busy, and further callers wait their turn. So hundreds of callers do not make the waves small.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use memmap2::{MmapMut, MmapRaw};
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::{AtFlags, StatxFlags, statx};

/// The most reads that one caller has under way, and the most memory that they take.
const DEPTH: usize = 256;
const BUFFER_BYTES: usize = 512 << 10;
/// No disk has larger sectors, or needs its buffers aligned to more.
const PAGE_BYTES: usize = 4096;

/// A wave is *late* if the disk has not served half of it within a *patience*, which lies in this range.
const PATIENCE_US: Range<u64> = 5_000..500_000;
/// The patience is at most this many times as long as the latest wave took.
const MOST_DELAY: u32 = 3;
/// A caller has one *share* of the disk for each of this many rows that it needs, up to the second number.
const ROWS_PER_SHARE: usize = 256;
const MOST_SHARES: usize = 8;
/// The depth grows by one for each of this many reads that are served in time. The growth is this slow
/// because a disk with a quota of reads is fast at the start of each period.
const READS_PER_STEP: usize = 256;

/// The disk counts as slow while the depth is below this, unless it has ever served so many reads in a second.
const SLOW_DEPTH: usize = 16;
const FAST_READS: usize = 20_000;

/// How many reads a wave may have for each share. It is halved by each late wave that had others beside it.
///
/// Some disks take long over any read, and serve hundreds in the same time. Smaller waves would only waste
/// such a disk. So if even the smallest waves are late, the patience grows, and with it the depth again.
struct Depth {
    /// The depth times [`READS_PER_STEP`].
    credit: AtomicUsize,
    /// How many waves are under way.
    waves: AtomicUsize,
    patience_us: AtomicU64,
    /// When the present second began, and the reads that have been served in it.
    second: Mutex<Option<(Instant, usize)>>,
    has_been_fast: AtomicBool,
}

/// A server has one disk, so all its replicas share this.
static DISK: Depth = Depth::new();

/// Whether readers have lately had to wait for each other, at a disk that does few reads.
pub(crate) fn is_slow() -> bool {
    DISK.wave(0) < SLOW_DEPTH && !DISK.has_been_fast.load(Relaxed)
}

impl Depth {
    const fn new() -> Self {
        Self {
            credit: AtomicUsize::new(DEPTH * READS_PER_STEP),
            waves: AtomicUsize::new(0),
            patience_us: AtomicU64::new(PATIENCE_US.start),
            second: Mutex::new(None),
            has_been_fast: AtomicBool::new(false),
        }
    }

    /// The size of a wave, for a caller that needs this many rows from the disk in all.
    fn wave(&self, rows: usize) -> usize {
        let shares = (rows / ROWS_PER_SHARE).clamp(1, MOST_SHARES);
        (self.credit.load(Relaxed) / READS_PER_STEP * shares).min(DEPTH)
    }

    fn note_in_time(&self, reads: usize) {
        self.change(|credit| (credit + reads).min(DEPTH * READS_PER_STEP));
    }

    fn note_late(&self) {
        if self.wave(0) == 1 {
            let longer = |patience: u64| Some((patience + patience / 4).min(PATIENCE_US.end));
            let _ = self.patience_us.fetch_update(Relaxed, Relaxed, longer);
        }
        if self.waves.load(Relaxed) > 1 {
            self.change(|credit| (credit / 2).max(READS_PER_STEP));
        }
    }

    fn note_served(&self, took: Duration) {
        let most = (took * MOST_DELAY).as_micros() as u64;
        self.patience_us.fetch_min(most.max(PATIENCE_US.start), Relaxed);
    }

    fn count(&self, reads: usize, began: Instant) {
        let second = &mut *self.second.lock();
        second.take_if(|it| it.0.elapsed() > Duration::from_secs(1));
        let (_, served) = second.get_or_insert((began, 0));
        *served += reads;
        self.has_been_fast.fetch_or(*served >= FAST_READS, Relaxed);
    }

    fn change(&self, new: impl Fn(usize) -> usize) {
        let _ = self.credit.fetch_update(Relaxed, Relaxed, |credit| Some(new(credit)));
    }
}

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

/// There are only as many queues as were ever needed at one time, and at most one for each core or else this many.
const LEAST_QUEUES: usize = 8;

struct Queues {
    /// Each is an idle queue, or the right to make one.
    idle: Vec<Option<Queue>>,
    waiting: VecDeque<SyncSender<Option<Queue>>>,
}

static QUEUES: LazyLock<Mutex<Queues>> = LazyLock::new(|| {
    let count = std::thread::available_parallelism().map_or(0, usize::from).max(LEAST_QUEUES);
    Mutex::new(Queues { idle: (0..count).map(|_| None).collect(), waiting: VecDeque::new() })
});

/// The use of a queue for one wave.
struct Turn(Option<Queue>);

impl Turn {
    fn take() -> Self {
        let mut queues = QUEUES.lock();
        let queue = queues.idle.pop().unwrap_or_else(|| {
            let (sender, receiver) = sync_channel(1);
            queues.waiting.push_back(sender);
            MutexGuard::unlocked(&mut queues, || receiver.recv().expect("each turn is passed on"))
        });
        drop(queues);
        Self(queue.or_else(Queue::new))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut queues = QUEUES.lock();
        match queues.waiting.pop_front() {
            Some(next) => drop(next.send(self.0.take())),
            None => queues.idle.push(self.0.take()),
        }
    }
}

/// Reads a range of bytes from each file. It calls `each` with the number and the bytes of every read
/// that succeeds, in no particular order. The caller needs so many `rows` from the disk, in this call
/// and others.
pub(crate) fn read_many(
    reads: &[(&DirectFile, Range<u64>)],
    rows: usize,
    mut each: impl FnMut(usize, &[u8]),
) {
    let mut first = 0;
    while first < reads.len() {
        let (mut turn, each) = (Turn::take(), &mut |read, bytes: &[u8]| each(first + read, bytes));
        match turn.0.as_mut().map(|queue| queue.read_wave(&reads[first..], rows, each)) {
            Some(Ok(count)) => first += count,
            _ => return turn.0 = None,
        }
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

    /// Makes a wave of the first `reads`, and returns how many that is.
    ///
    /// After an error, reads may still be under way, so the queue must be dropped.
    fn read_wave(
        &mut self,
        reads: &[(&DirectFile, Range<u64>)],
        rows: usize,
        each: &mut impl FnMut(usize, &[u8]),
    ) -> io::Result<usize> {
        let (mut requests, mut used, most) = (Vec::new(), 0usize, DISK.wave(rows));
        for (read, (file, range)) in reads.iter().enumerate() {
            let offset = range.start - range.start % file.sector_bytes as u64;
            let bytes = ((range.end - offset) as usize).next_multiple_of(file.sector_bytes);
            if bytes > BUFFER_BYTES {
                continue;
            }
            let place = used.next_multiple_of(file.sector_bytes);
            if requests.len() >= most || place + bytes > BUFFER_BYTES {
                return self.complete(&mut requests, reads, each).map(|()| read);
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
        self.complete(&mut requests, reads, each).map(|()| reads.len())
    }

    /// Submits a wave of requests, each of which has a part of the buffer to itself, and waits for them all.
    fn complete(
        &mut self,
        requests: &mut [Request],
        reads: &[(&DirectFile, Range<u64>)],
        each: &mut impl FnMut(usize, &[u8]),
    ) -> io::Result<()> {
        let (began, is_empty) = (Instant::now(), requests.is_empty());
        DISK.waves.fetch_add(1, Relaxed);
        let outcome = self.submit_and_wait(requests, reads, each);
        DISK.waves.fetch_sub(1, Relaxed);
        if !is_empty {
            DISK.note_served(began.elapsed());
            DISK.count(requests.len(), began);
        }
        outcome
    }

    fn submit_and_wait(
        &mut self,
        requests: &mut [Request],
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
        // Lateness is told by a timeout and not by a clock, so that a wait for the processor does not count.
        let tv_nsec = 1000 * DISK.patience_us.load(Relaxed) as libc::c_long;
        let late_after = libc::timespec { tv_sec: 0, tv_nsec };
        let mut patience = Some(&late_after);
        while under_way > 0 {
            let (start, limit) =
                (events.as_mut_ptr(), patience.map_or(std::ptr::null(), std::ptr::from_ref));
            // SAFETY: the call writes at most `DEPTH` events.
            let wait = || unsafe {
                libc::syscall(libc::SYS_io_getevents, self.context, under_way, DEPTH, start, limit)
            };
            let finished = count_of(wait)?;
            under_way -= finished;
            match patience.take() {
                Some(_) if under_way <= finished => DISK.note_in_time(finished),
                Some(_) => DISK.note_late(),
                None => {}
            }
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
    fn waves_shrink_only_while_they_hold_others_up() {
        let depth = Depth { waves: 1.into(), ..Depth::new() };
        depth.note_late();
        assert_eq!(depth.wave(1), DEPTH);
        depth.waves.store(2, Relaxed);
        (0..20).for_each(|_| depth.note_late());
        assert_eq!([1, 1000, 1_000_000].map(|rows| depth.wave(rows)), [1, 3, MOST_SHARES]);
        (0..2000).for_each(|_| depth.note_in_time(depth.wave(1)));
        assert_eq!(depth.wave(1), DEPTH);
    }

    /// The depth that four readers end up with, if a wave of so many reads takes `time_us`.
    fn settled_depth(time_us: impl Fn(usize) -> u64) -> usize {
        let depth = Depth { waves: 4.into(), ..Depth::new() };
        for _ in 0..5000 {
            let (reads, took) = (depth.wave(1), time_us(depth.wave(1)));
            match took <= depth.patience_us.load(Relaxed) {
                true => depth.note_in_time(reads),
                false => depth.note_late(),
            }
            depth.note_served(Duration::from_micros(took));
        }
        depth.wave(1)
    }

    #[test]
    fn waves_stay_small_only_on_a_disk_that_serves_small_ones_sooner() {
        assert_eq!(settled_depth(|_| 8000), DEPTH);
        assert!(settled_depth(|reads| 8000 * reads as u64) <= 4);
    }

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
            read_many(&reads, reads.len(), |read, got| {
                assert!(*got == contents[reads[read].1.start as usize..][..bytes]);
                done.push(read);
            });
            done.sort_unstable();
            assert!(done.into_iter().eq(0..1001));
        }
    }
}
