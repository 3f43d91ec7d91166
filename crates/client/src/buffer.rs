//! The arrays of a batch, and the pool that they return to.
//!
//! A batch is a hundred megabytes, and faulting in fresh pages costs more than gathering the batch. So
//! large arrays live in reusable mappings, on huge pages where the system allows. A mapping is reused
//! once its owner has dropped it and no server can still write to it.
//!
//! A server on this host writes rows straight into an array. If it is paused meanwhile, it may write
//! more after its call has been cancelled. Such a call is a *straggler*, and its array cannot be reused
//! until it ends. Making another can take ten times as long as a batch, just when batches are late
//! already. So the pool keeps one spare, which it makes in the background.
//!
//! How many idle mappings are worth keeping depends on how many batches the program holds at a time.
//! The pool learns that: whenever it has to make a mapping like one that it has freed, it keeps one
//! more from then on. The extra ones go again after they have been idle for a while.

use std::collections::VecDeque;
use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use shoal_memory::{Array, HUGE_PAGE_BYTES, Matrix, Region};
use shoal_protocol::Error;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::net::Straggler;
use crate::process::{Pid, lock};

/// Smaller arrays come from the allocator.
const MAPPED_BYTES: usize = 256 << 10;

/// The idle mappings that a pool keeps in any case: those of a few batches without types.
const KEPT_IDLE: usize = 24;
/// A batch with types has many more arrays. The pool need not learn to keep those of this many batches.
const KEPT_BATCHES: usize = 4;
/// A mapping beyond those is freed once it has been idle for this long.
const LONGEST_IDLE: Duration = Duration::from_secs(60);
/// The pool remembers the sizes of this many freed mappings, which is enough for all the batches that a
/// loader can hold.
const REMEMBERED: usize = 512;

/// What an array can hold: plain numbers, aligned to eight bytes at most.
pub trait Element: FromBytes + IntoBytes + Immutable + Copy {}
impl Element for u8 {}
impl Element for i64 {}
impl Element for [[u32; 8]; 2] {}

/// An array whose memory is used again after it is dropped.
pub struct Buffer<T> {
    memory: Memory,
    len: usize,
    element: PhantomData<T>,
}

enum Memory {
    Heap(Vec<u64>),
    Mapped(Mapped, Weak<Pool>, Pid),
}

struct Mapped {
    array: Array,
    /// The cancelled calls whose servers may yet write to it.
    stragglers: Vec<Straggler>,
}

/// Who fills an array.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Writers {
    Client,
    /// Servers on this host may write to it too, if the array is large enough and the system
    /// allows. A new array is prepared for them until this time at the latest.
    Servers(Instant),
}

impl Mapped {
    /// Whether it can be used now, for an array of this many bytes.
    fn suits(&mut self, bytes: usize, shared: bool) -> bool {
        self.stragglers.retain_mut(|straggler| !straggler.has_finished());
        self.stragglers.is_empty()
            && self.array.file().is_some() == shared
            && fits(bytes, self.array.bytes().len())
    }
}

/// Whether a mapping can hold an array without much waste.
fn fits(array_bytes: usize, mapping_bytes: usize) -> bool {
    (array_bytes..=2 * roomy(array_bytes)).contains(&mapping_bytes)
}

/// The size of a new mapping for an array of `bytes`. It has some room to spare, since the next batch
/// may be a little larger.
fn roomy(bytes: usize) -> usize {
    (bytes + bytes / 8).next_multiple_of(HUGE_PAGE_BYTES)
}

#[derive(Default)]
pub(crate) struct Pool {
    idle: Mutex<Idle>,
    is_making_spare: AtomicBool,
}

#[derive(Default)]
struct Idle {
    /// Each with the time when it was given back, the earliest first.
    mappings: VecDeque<(Mapped, Instant)>,
    /// How many more than [`KEPT_IDLE`] have proved to be needed.
    extra: usize,
    /// The sizes of the last mappings that were freed for lack of room.
    freed: VecDeque<usize>,
}

impl Idle {
    /// The most recently used mapping that suits, since it is the likeliest to be in a CPU's cache.
    fn take(&mut self, bytes: usize, shared: bool) -> Option<Mapped> {
        if let Some(at) = self.position(bytes, shared) {
            return self.mappings.remove(at).map(|(mapped, _)| mapped);
        }
        if let Some(at) = self.freed.iter().position(|&freed| fits(bytes, freed)) {
            self.freed.remove(at);
            self.extra += 1;
        }
        None
    }

    fn position(&mut self, bytes: usize, shared: bool) -> Option<usize> {
        self.mappings.iter_mut().rposition(|(mapped, _)| mapped.suits(bytes, shared))
    }

    /// Whether a shared mapping suits an array of this size. If so it is the spare, and not idle for nothing.
    fn has_spare(&mut self, bytes: usize, now: Instant) -> bool {
        let spare = self.position(bytes, true).and_then(|at| self.mappings.remove(at));
        spare.map(|(spare, _)| self.mappings.push_back((spare, now))).is_some()
    }

    /// Keeps a mapping, and returns one that there is no longer any reason to keep.
    fn put(&mut self, mapped: Mapped, now: Instant) -> Option<Mapped> {
        self.mappings.push_back((mapped, now));
        let is_full = self.mappings.len() > KEPT_IDLE + self.extra;
        let is_unused = self.mappings.len() > KEPT_IDLE && now - self.mappings[0].1 > LONGEST_IDLE;
        if is_unused {
            self.extra = self.extra.saturating_sub(1);
        } else if is_full {
            self.freed.truncate(REMEMBERED - 1);
            self.freed.push_front(self.mappings[0].0.array.bytes().len());
        } else {
            return None;
        }
        self.mappings.pop_front().map(|(mapped, _)| mapped)
    }
}

impl Pool {
    /// Returns an array that may still hold an earlier one's contents. The caller must fill all of it.
    pub fn take<T: Element>(
        self: &Arc<Self>,
        len: usize,
        writers: Writers,
    ) -> Result<Buffer<T>, Error> {
        let bytes = len * size_of::<T>();
        let memory = if bytes < MAPPED_BYTES {
            Memory::Heap(vec![0; bytes.div_ceil(size_of::<u64>())])
        } else {
            let array = self.array(bytes, writers).map_err(no_memory)?;
            let mapped = Mapped { array, stragglers: Vec::new() };
            Memory::Mapped(mapped, Arc::downgrade(self), Pid::current())
        };
        Ok(Buffer { memory, len, element: PhantomData })
    }

    /// Notes that a batch has this many arrays in mappings.
    pub fn note_batch(&self, arrays: usize) {
        if let Some(extra) = (KEPT_BATCHES * arrays).checked_sub(KEPT_IDLE) {
            let mut idle = lock(&self.idle);
            idle.extra = idle.extra.max(extra);
        }
    }

    fn array(self: &Arc<Self>, bytes: usize, writers: Writers) -> std::io::Result<Array> {
        let shared = writers != Writers::Client;
        let mut idle = lock(&self.idle);
        let used = idle.take(bytes, shared).map(|mapped| mapped.array);
        // A spare is made only once an array has been reused, so a program that reads only once does
        // not pay for one.
        let lacks_spare = shared && used.is_some() && !idle.has_spare(bytes, Instant::now());
        drop(idle);
        if lacks_spare {
            self.make_spare(bytes);
        }
        match (used.and_then(Array::reopen), writers) {
            (Some(array), _) => Ok(array),
            (None, Writers::Servers(until)) => Array::shared(roomy(bytes))
                .map(|array| array.on_huge_pages(|| Instant::now() < until))
                .or_else(|_| self.array(bytes, Writers::Client)),
            (None, Writers::Client) => Array::private(roomy(bytes)),
        }
    }

    fn make_spare(self: &Arc<Self>, bytes: usize) {
        if self.is_making_spare.swap(true, Relaxed) {
            return;
        }
        let pool = Arc::clone(self);
        let make = move || {
            if let Ok(array) = Array::shared(roomy(bytes)) {
                let array = array.on_huge_pages(|| true);
                pool.give_back(Mapped { array, stragglers: Vec::new() });
            }
            pool.is_making_spare.store(false, Relaxed);
        };
        if std::thread::Builder::new().name("shoal-spare".into()).spawn(make).is_err() {
            self.is_making_spare.store(false, Relaxed);
        }
    }

    fn give_back(&self, mapped: Mapped) {
        let _unmapped_after_unlocking = lock(&self.idle).put(mapped, Instant::now());
    }
}

fn no_memory(error: std::io::Error) -> Error {
    Error::unavailable(format!("no memory for the answer ({error}): ask for less, or keep fewer"))
}

impl AsRef<[u8]> for Buffer<u8> {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Buffer<u8> {
    /// The array as a matrix to be filled, and its shared memory file, through which a server on this
    /// host can fill some rows.
    pub(crate) fn fill(&mut self, row_bytes: usize) -> (Matrix<'_>, Option<&Arc<OwnedFd>>) {
        match &mut self.memory {
            Memory::Heap(words) => (Matrix::new(words.as_mut_bytes(), row_bytes), None),
            Memory::Mapped(mapped, ..) => mapped.array.fill(row_bytes),
        }
    }

    /// Ends the filling, whether it succeeded or not. The array is isolated from any cancelled
    /// calls that may still write to it, and is not reused until they have ended.
    pub(crate) fn filled(&mut self, stragglers: Vec<Straggler>) -> Result<(), Error> {
        if let Memory::Mapped(mapped, ..) = &mut self.memory {
            mapped.stragglers = if mapped.array.file().is_some() { stragglers } else { Vec::new() };
            mapped.array.filled();
            if !mapped.stragglers.is_empty() {
                mapped.array.isolate().map_err(no_memory)?;
            }
        }
        Ok(())
    }
}

impl<T> Buffer<T> {
    pub(crate) fn is_mapped(&self) -> bool {
        matches!(self.memory, Memory::Mapped(..))
    }

    /// The memory that later arrays will use again, unless this one is too small for the pool.
    pub fn region(&self) -> Option<Region> {
        match &self.memory {
            Memory::Heap(_) => None,
            Memory::Mapped(mapped, ..) => Some(mapped.array.region()),
        }
    }
}

impl<T> Drop for Buffer<T> {
    fn drop(&mut self) {
        // Only the process that made the array gives it back. After a fork, a thread that no longer
        // exists may hold the pool's lock.
        if let Memory::Mapped(mapped, pool, owner) =
            std::mem::replace(&mut self.memory, Memory::Heap(Vec::new()))
            && owner == Pid::current()
            && let Some(pool) = pool.upgrade()
        {
            pool.give_back(mapped);
        }
    }
}

impl<T: Element> Deref for Buffer<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        let bytes = match &self.memory {
            Memory::Heap(words) => words.as_bytes(),
            Memory::Mapped(mapped, ..) => mapped.array.bytes(),
        };
        <[T]>::ref_from_prefix_with_elems(bytes, self.len).expect("it was made to fit").0
    }
}

impl<T: Element> DerefMut for Buffer<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        let bytes = match &mut self.memory {
            Memory::Heap(words) => words.as_mut_bytes(),
            Memory::Mapped(mapped, ..) => mapped.array.bytes_mut(),
        };
        <[T]>::mut_from_prefix_with_elems(bytes, self.len).expect("it was made to fit").0
    }
}

impl<T> fmt::Debug for Buffer<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Buffer").field("len", &self.len).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pool_in_steady_use_keeps_exactly_one_spare() {
        let pool = Arc::<Pool>::default();
        for round in 0..10 {
            let _in_use =
                pool.take::<u8>(HUGE_PAGE_BYTES, Writers::Servers(Instant::now())).unwrap();
            while pool.is_making_spare.load(Relaxed) {
                std::thread::yield_now();
            }
            assert_eq!(lock(&pool.idle).mappings.len(), round.min(1));
        }
    }

    /// Holds `count` arrays at once, and says how many of them were new.
    fn burst(pool: &Arc<Pool>, count: usize) -> usize {
        let take = |_| pool.take::<u8>(MAPPED_BYTES, Writers::Client).unwrap();
        let mut arrays: Vec<_> = (0..count).map(take).collect();
        arrays.iter_mut().map(|array| usize::from(std::mem::replace(&mut array[0], 1) == 0)).sum()
    }

    #[test]
    fn the_arrays_of_a_few_batches_with_types_are_made_only_once() {
        let (pool, arrays) = (Arc::<Pool>::default(), KEPT_IDLE + 3);
        pool.note_batch(arrays);
        assert_eq!([3 * arrays; 3].map(|count| burst(&pool, count)), [3 * arrays, 0, 0]);
    }

    #[test]
    fn a_spare_is_kept_for_as_long_as_arrays_of_its_size_are_taken() -> std::io::Result<()> {
        let (pool, later) = (Arc::<Pool>::default(), Instant::now() + 2 * LONGEST_IDLE);
        pool.note_batch(KEPT_IDLE);
        pool.give_back(Mapped { array: Array::shared(MAPPED_BYTES)?, stragglers: Vec::new() });
        burst(&pool, 2 * KEPT_IDLE);
        let mut idle = lock(&pool.idle);
        for _ in 0..2 * KEPT_IDLE {
            assert!(idle.has_spare(MAPPED_BYTES, later));
            let mapped = idle.take(MAPPED_BYTES, false).unwrap();
            idle.put(mapped, later);
        }
        assert_eq!(idle.mappings.len(), KEPT_IDLE);
        Ok(())
    }

    #[test]
    fn a_pool_learns_how_many_arrays_to_keep_and_frees_them_once_they_are_unused() {
        let (pool, many) = (Arc::<Pool>::default(), 3 * KEPT_IDLE);
        assert_eq!(burst(&pool, many), many);
        assert_eq!(lock(&pool.idle).mappings.len(), KEPT_IDLE, "one burst is not yet a habit");
        assert_eq!([many; 3].map(|count| burst(&pool, count)), [many - KEPT_IDLE, 0, 0]);

        let (mut idle, later) = (lock(&pool.idle), Instant::now() + 2 * LONGEST_IDLE);
        for _ in 0..many {
            let mapped = idle.take(MAPPED_BYTES, false).unwrap();
            idle.put(mapped, later);
        }
        assert_eq!((idle.mappings.len(), idle.extra), (KEPT_IDLE, 0));
    }
}
