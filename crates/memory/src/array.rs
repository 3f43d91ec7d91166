//! A batch's feature matrix, in memory that a server on the same host can write to.
//!
//! To the trainer, a shared array must behave like private memory. Two things could break that: a
//! server whose call timed out may still write to it, and a forked child sees the same pages.
//! [`Array::isolate`] solves both by mapping the same file copy-on-write at the same addresses. The
//! trainer's own writes then stay private. A late server does no harm, since it writes the same bytes
//! that another server has put there.
//!
//! A server keeps an array mapped from one call to the next, which also keeps its memory. So the array's
//! owner holds a lock on the file, by which the server can tell that it is still wanted. The kernel
//! ends that lock when the owner dies, or closes *any* descriptor of the file. So the descriptor is
//! shared within the process, and never duplicated.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError, Weak};

use rustix::fs::{FlockOperation, MemfdFlags, SealFlags};
use rustix::process::{Flock, FlockType};

use crate::Matrix;
use crate::limits::Memory;
use crate::mapping::Mapping;

/// The most shared arrays at once. Each keeps a file open, and a user who keeps many batches must
/// not run out of file descriptors.
const MAX_SHARED: usize = 128;

/// Page-aligned bytes, on huge pages where the system allows.
pub struct Array(Arc<Inner>);

struct Inner {
    mapping: Mapping,
    /// What a shared array is mapped from.
    file: Option<Arc<OwnedFd>>,
    state: Mutex<State>,
    /// Set after a fork. The child may still read the file, so it must never be reused for another
    /// batch.
    forked: AtomicBool,
    /// How many [`Region`]s refer to it.
    regions: AtomicUsize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Idle, or being filled.
    Open,
    /// Filled, and handed to the trainer.
    Filled,
    /// Filled, handed to the trainer, and mapped copy-on-write.
    Isolated,
}

impl Array {
    /// An array of at least `bytes` zeros that no other process can reach.
    pub fn private(bytes: usize) -> io::Result<Self> {
        Ok(Self::over(Mapping::anonymous(bytes)?, None))
    }

    /// An array of at least `bytes` zeros, which any process that receives [`Array::file`] can
    /// write.
    pub fn shared(bytes: usize) -> io::Result<Self> {
        let mapping = Mapping::anonymous(bytes)?;
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = rustix::fs::memfd_create("shoal-batch", flags)?;
        rustix::fs::ftruncate(&file, mapping.len() as u64)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        // Without the lock, servers only map the array more often.
        rustix::fs::fcntl_lock(&file, FlockOperation::NonBlockingLockShared).ok();
        // SAFETY: the file is sealed at the mapping's length, and nothing points into it yet.
        unsafe { mapping.replace(file.as_fd(), libc::MAP_SHARED)? };
        let array = Self::over(mapping, Some(file));
        watch_for_forks(&array.0)?;
        Ok(array)
    }

    /// Moves a shared array to huge pages, as far as it gets while `has_time`.
    ///
    /// That takes all its memory, faster than a server in the same container can drop rows to make room. So
    /// while little is free, this waits, for up to a second in all.
    #[must_use]
    pub fn on_huge_pages(self, has_time: impl Fn() -> bool) -> Self {
        let mut pauses = 0..100;
        self.0.mapping.collapse(|| {
            while Memory::now().is_nearly_gone() && has_time() && pauses.next().is_some() {
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
            has_time()
        });
        self
    }

    fn over(mapping: Mapping, file: Option<OwnedFd>) -> Self {
        Self(Arc::new(Inner {
            mapping,
            file: file.map(Arc::new),
            state: Mutex::new(State::Open),
            forked: false.into(),
            regions: 0.into(),
        }))
    }

    /// The file behind a shared array.
    pub fn file(&self) -> Option<BorrowedFd<'_>> {
        self.0.file.as_deref().map(OwnedFd::as_fd)
    }

    /// The array as rows to be filled, and the file through which a server can fill some of them.
    pub fn fill(&mut self, row_bytes: usize) -> (Matrix<'_>, Option<&Arc<OwnedFd>>) {
        let mapping = &self.0.mapping;
        // SAFETY: the exclusive borrow keeps the memory mapped, and references out of it.
        (
            unsafe { Matrix::from_raw(mapping.start(), mapping.len(), row_bytes) },
            self.0.file.as_ref(),
        )
    }

    /// A reference to the array's memory that may outlive the array.
    pub fn region(&self) -> Region {
        self.0.regions.fetch_add(1, Ordering::SeqCst);
        Region(Arc::clone(&self.0))
    }

    /// Marks the array as complete. From now on, a fork gives the child a private copy.
    pub fn filled(&mut self) {
        *lock(&self.0.state) = State::Filled;
    }

    /// Maps a filled shared array copy-on-write, so that no other process sees what this one writes to
    /// it.
    pub fn isolate(&mut self) -> io::Result<()> {
        self.0.isolate()
    }

    /// Makes the array ready to be filled again, or returns `None` if it cannot be reused, as after a
    /// fork. No server may still be writing to it.
    pub fn reopen(self) -> Option<Self> {
        let mut state = lock(&self.0.state);
        if self.0.forked.load(Ordering::SeqCst) {
            return None;
        }
        if let (State::Isolated, Some(file)) = (*state, self.file()) {
            // SAFETY: the file is sealed at the mapping's length, and `self` is not borrowed.
            unsafe { self.0.mapping.replace(file, libc::MAP_SHARED).ok()? };
        }
        *state = State::Open;
        drop(state);
        Some(self)
    }

    /// All of its bytes.
    pub fn bytes(&self) -> &[u8] {
        // SAFETY: mapped while `self` lives. Outside `fill`, others write only what is already there.
        unsafe { std::slice::from_raw_parts(self.0.mapping.start(), self.0.mapping.len()) }
    }

    /// All of its bytes.
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `bytes`, and the borrow is exclusive.
        unsafe { std::slice::from_raw_parts_mut(self.0.mapping.start(), self.0.mapping.len()) }
    }
}

/// Keeps an array's addresses mapped, so that they can stay registered with a GPU's driver.
///
/// It also keeps a fork from moving the pages that the GPU reads. Only the child's mapping then becomes
/// copy-on-write, so the child may see the parent's later changes.
pub struct Region(Arc<Inner>);

impl Drop for Region {
    fn drop(&mut self) {
        self.0.regions.fetch_sub(1, Ordering::SeqCst);
    }
}

impl Region {
    /// The addresses.
    pub fn range(&self) -> Range<usize> {
        let start = self.0.mapping.start().expose_provenance();
        start..start + self.0.mapping.len()
    }

    /// Whether a GPU may read these addresses directly. It may not once the array is gone, or while the
    /// array is copy-on-write, since the GPU would read the old pages and miss what the trainer has
    /// written since.
    pub fn can_be_pinned(&self) -> bool {
        Arc::strong_count(&self.0) > self.0.regions.load(Ordering::SeqCst)
            && *lock(&self.0.state) != State::Isolated
    }
}

impl Inner {
    fn isolate(&self) -> io::Result<()> {
        self.isolate_locked(&mut lock(&self.state))
    }

    fn isolate_locked(&self, state: &mut State) -> io::Result<()> {
        if let (State::Filled, Some(file)) = (*state, &self.file) {
            // SAFETY: the file is sealed at the mapping's length, and holds what the mapping shows.
            unsafe { self.mapping.replace(file.as_fd(), libc::MAP_PRIVATE)? };
            *state = State::Isolated;
        }
        Ok(())
    }
}

type Watched = Vec<Weak<Inner>>;

/// This process's shared arrays.
static WATCHED: Mutex<Watched> = Mutex::new(Vec::new());

thread_local! {
    static FORKING: RefCell<Option<Fork>> = const { RefCell::new(None) };
}

/// What is held across a fork.
struct Fork {
    /// The lock on `WATCHED`, so that the child finds it free.
    watched: MutexGuard<'static, Watched>,
    /// The arrays that have a [`Region`], which only the child isolates.
    pinned: Vec<Arc<Inner>>,
}

/// Installs the handlers that keep shared arrays private across a fork, unless that has been done.
pub fn handle_forks() {
    static HANDLERS: Once = Once::new();
    // SAFETY: the handlers are plain functions that live as long as the process.
    HANDLERS.call_once(|| unsafe {
        libc::pthread_atfork(Some(before_fork), Some(after_fork), Some(after_fork_in_child));
    });
}

fn watch_for_forks(array: &Arc<Inner>) -> io::Result<()> {
    handle_forks();
    let mut watched = lock(&WATCHED);
    watched.retain(|array| array.strong_count() > 0);
    if watched.len() >= MAX_SHARED {
        return Err(io::ErrorKind::QuotaExceeded.into());
    }
    watched.push(Arc::downgrade(array));
    Ok(())
}

extern "C" fn before_fork() {
    let (watched, mut pinned) = (lock(&WATCHED), Vec::new());
    for array in watched.iter().filter_map(Weak::upgrade) {
        let mut state = lock(&array.state);
        if *state != State::Open {
            array.forked.store(true, Ordering::SeqCst);
            if *state == State::Filled && array.regions.load(Ordering::SeqCst) > 0 {
                pinned.push(Arc::clone(&array));
            } else {
                // If this fails the two processes share their writes, but the rows are still right.
                array.isolate_locked(&mut state).ok();
            }
        }
    }
    FORKING.set(Some(Fork { watched, pinned }));
}

extern "C" fn after_fork() {
    FORKING.take();
}

/// The child stops tracking the arrays that it inherited. They are private to it now, and their locks
/// may be held by threads that do not exist in the child.
extern "C" fn after_fork_in_child() {
    if let Some(Fork { mut watched, pinned }) = FORKING.take() {
        for array in pinned {
            array.isolate_locked(&mut State::Filled).ok();
        }
        watched.clear();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Another process's shared [`Array`].
pub struct Destination(Mapping);

impl Destination {
    /// Maps a file received from another process, if it is an array of at most `max_bytes`.
    pub fn open(file: BorrowedFd, max_bytes: usize) -> io::Result<Self> {
        // A file that could shrink would let its owner crash this process.
        let sealed = rustix::fs::fcntl_get_seals(file)?.contains(SealFlags::SHRINK);
        let bytes = usize::try_from(rustix::fs::fstat(file)?.st_size).unwrap_or(usize::MAX);
        let in_memory = rustix::fs::fstatfs(file)?.f_type == libc::TMPFS_MAGIC;
        let mapping = Mapping::anonymous(bytes.min(max_bytes))?;
        if !sealed || !in_memory || bytes != mapping.len() {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "not a shared array"));
        }
        // SAFETY: the file is as long as the mapping and cannot shrink, and nothing points into it.
        unsafe { mapping.replace(file, libc::MAP_SHARED)? };
        Ok(Self(mapping))
    }

    /// Whether the process that made the array in this file still has it.
    pub fn is_owned(file: BorrowedFd) -> bool {
        let rival = Flock::from(FlockType::WriteLock);
        rustix::process::fcntl_getlk(file, &rival).is_ok_and(|lock| lock.is_some())
    }

    /// The array as rows.
    pub fn matrix(&self, row_bytes: usize) -> Matrix<'_> {
        // SAFETY: mapped while `self` lives, and this type gives out no references.
        unsafe { Matrix::from_raw(self.0.start(), self.0.len(), row_bytes) }
    }
}
