//! Zeroed memory that a user's processes on one host find by a name.
//!
//! It is a System V segment, marked for removal as soon as it is made. Linux lets others attach to
//! such a segment, and frees it when the last of them exits or is killed. A file in `/dev/shm` would
//! outlive a killed job, and is limited to 64 MB in most containers.

use std::io;
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::Matrix;
use crate::mapping::Mapping;

/// The header holds the segment's name. It is this long so that the rest stays aligned to a pair of
/// cache lines.
const HEADER_BYTES: usize = 128;
/// How long to wait for another process that is finding or making the same segment.
const TURN_WAIT: Duration = Duration::from_millis(200);

/// Shared memory that holds an array of atomic words followed by rows.
pub struct Segment {
    mapping: Mapping,
    words: usize,
    rows: Range<usize>,
}

impl Segment {
    /// A segment that only this process and its children can reach.
    pub fn private(words: usize, row_bytes: usize) -> io::Result<Self> {
        let segment = Self::unattached(words, row_bytes)?;
        segment.create()?;
        Ok(segment)
    }

    /// Attaches to the segment of this name and size, and creates it if no process of this user
    /// has. The name must not be zero.
    pub fn named(name: u64, words: usize, row_bytes: usize) -> io::Result<Self> {
        let _turn = take_turn(name);
        for id in candidates(Self::unattached(words, row_bytes)?.mapping.len()) {
            let segment = Self::unattached(words, row_bytes)?;
            if segment.attach(id).is_ok() && segment.name().load(Ordering::SeqCst) == name {
                return Ok(segment);
            }
        }
        let segment = Self::private(words, row_bytes)?;
        segment.name().store(name, Ordering::SeqCst);
        Ok(segment)
    }

    /// The words.
    #[inline]
    pub fn words(&self) -> &[AtomicU64] {
        // SAFETY: mapped while `self` lives, aligned, and only ever touched atomically.
        unsafe {
            std::slice::from_raw_parts(self.mapping.start().add(HEADER_BYTES).cast(), self.words)
        }
    }

    /// The rows.
    pub fn matrix(&self, row_bytes: usize) -> Matrix<'_> {
        let start = self.mapping.start().wrapping_add(self.rows.start);
        // SAFETY: the memory is mapped while `self` lives. The only references into it are to the
        // atomic words, which the rows do not overlap.
        unsafe { Matrix::from_raw(start, self.rows.len(), row_bytes) }
    }

    /// Commits all of the memory, on huge pages if the system will. It takes a while.
    pub fn use_huge_pages(&self) {
        self.mapping.collapse(|| true);
    }

    fn name(&self) -> &AtomicU64 {
        // SAFETY: as for the words.
        unsafe { AtomicU64::from_ptr(self.mapping.start().cast()) }
    }

    fn unattached(words: usize, row_bytes: usize) -> io::Result<Self> {
        let place_rows = || {
            let used = words.checked_mul(size_of::<u64>())?.checked_add(HEADER_BYTES)?;
            let start = used.checked_next_multiple_of(HEADER_BYTES)?;
            Some(start..start.checked_add(row_bytes)?)
        };
        let rows = place_rows().ok_or(io::ErrorKind::OutOfMemory)?;
        Ok(Self { mapping: Mapping::anonymous(rows.end)?, words, rows })
    }

    fn create(&self) -> io::Result<()> {
        // SAFETY: takes no pointer.
        let id = unsafe { libc::shmget(libc::IPC_PRIVATE, self.mapping.len(), 0o600) };
        if id < 0 {
            return Err(io::Error::last_os_error());
        }
        let attached = self.attach(id);
        // SAFETY: removal reads no buffer.
        unsafe { libc::shmctl(id, libc::IPC_RMID, std::ptr::null_mut()) };
        attached
    }

    /// Puts a segment in place of the mapping, if it is this user's and exactly as long.
    fn attach(&self, id: libc::c_int) -> io::Result<()> {
        // SAFETY: all zeros are a valid `shmid_ds`. The segment is checked to cover the mapping's own
        // range and no more, and no reference into that has been given out yet.
        unsafe {
            let mut facts: libc::shmid_ds = std::mem::zeroed();
            if libc::shmctl(id, libc::IPC_STAT, &raw mut facts) != 0 {
                return Err(io::Error::last_os_error());
            }
            let ours = facts.shm_perm.cuid == rustix::process::geteuid().as_raw();
            if !ours || facts.shm_perm.mode & 0o077 != 0 || facts.shm_segsz != self.mapping.len() {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            if libc::shmat(id, self.mapping.start().cast(), libc::SHM_REMAP).addr() == usize::MAX {
                return Err(io::Error::last_os_error());
            }
        }
        Ok(())
    }
}

/// The ids of the host's segments of exactly this size.
fn candidates(bytes: usize) -> Vec<libc::c_int> {
    let table = std::fs::read_to_string("/proc/sysvipc/shm").unwrap_or_default();
    let id = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, id, _, size, ..] if size.parse() == Ok(bytes) => id.parse().ok(),
        _ => None,
    };
    table.lines().filter_map(id).collect()
}

/// Takes a lock, so that trainers that start together do not each create a segment. The lock is the
/// name of an abstract socket, which is released when its holder dies. If a frozen process holds
/// it, this gives up and returns `None`.
fn take_turn(name: u64) -> Option<UnixDatagram> {
    let user = rustix::process::geteuid().as_raw();
    let address = SocketAddr::from_abstract_name(format!("shoal-segment-{user}-{name:x}")).ok()?;
    let began = Instant::now();
    loop {
        match UnixDatagram::bind_addr(&address) {
            Err(error)
                if error.kind() == io::ErrorKind::AddrInUse && began.elapsed() < TURN_WAIT =>
            {
                std::thread::sleep(Duration::from_millis(1));
            }
            turn => return turn.ok(),
        }
    }
}
