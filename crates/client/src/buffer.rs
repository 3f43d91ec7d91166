//! The arrays of a batch, and the pool that they return to.
//!
//! A batch is a hundred megabytes, and fresh pages cost more to fault in than the batch does to
//! gather. So large arrays live in mappings, on huge pages where the system allows, that are used
//! again once their owner has let go of them.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, Weak};

use memmap2::MmapMut;
use shoal_protocol::Error;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::process::{Pid, lock};

/// Smaller arrays come from the allocator.
const MAPPED_BYTES: usize = 256 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The most idle mappings that a pool keeps: those of a few batches.
const MAX_IDLE: usize = 24;

/// What an array can hold: plain numbers, aligned to eight bytes at most.
pub trait Element: FromBytes + IntoBytes + Immutable + Copy {}
impl Element for u8 {}
impl Element for i64 {}

/// An array whose memory is used again after it is dropped.
pub struct Buffer<T> {
    memory: Memory,
    len: usize,
    element: PhantomData<T>,
}

enum Memory {
    Heap(Vec<u64>),
    Mapped(MmapMut, Weak<Pool>, Pid),
}

/// Idle mappings, the longest idle first.
#[derive(Default)]
pub(crate) struct Pool(Mutex<Vec<MmapMut>>);

impl Pool {
    /// An array that may hold what an earlier one did: the caller fills all of it.
    pub fn take<T: Element>(self: &Arc<Self>, len: usize) -> Result<Buffer<T>, Error> {
        let bytes = len * size_of::<T>();
        let memory = if bytes < MAPPED_BYTES {
            Memory::Heap(vec![0; bytes.div_ceil(size_of::<u64>())])
        } else {
            Memory::Mapped(self.mapping(bytes)?, Arc::downgrade(self), Pid::current())
        };
        Ok(Buffer { memory, len, element: PhantomData })
    }

    fn mapping(&self, bytes: usize) -> Result<MmapMut, Error> {
        // The next batch will be about as large as this one, and pages never touched cost nothing.
        let roomy = (bytes + bytes / 4).next_multiple_of(HUGE_PAGE_BYTES);
        let mut idle = lock(&self.0);
        if let Some(at) = idle.iter().rposition(|map| (bytes..=2 * roomy).contains(&map.len())) {
            return Ok(idle.remove(at));
        }
        drop(idle);
        let map = MmapMut::map_anon(roomy).map_err(|error| {
            Error::unavailable(format!("no memory for {bytes} bytes ({error}): ask for less"))
        })?;
        // Only advice: without huge pages the array is slower, and just as right.
        #[cfg(target_os = "linux")]
        map.advise(memmap2::Advice::HugePage).ok();
        Ok(map)
    }

    fn give_back(&self, map: MmapMut) {
        let mut idle = lock(&self.0);
        idle.push(map);
        let _unmapped_after_unlocking = (idle.len() > MAX_IDLE).then(|| idle.remove(0));
        drop(idle);
    }
}

impl<T> Drop for Buffer<T> {
    fn drop(&mut self) {
        // After a fork, a thread that no longer exists may hold the pool's lock.
        if let Memory::Mapped(map, pool, owner) =
            std::mem::replace(&mut self.memory, Memory::Heap(Vec::new()))
            && owner == Pid::current()
            && let Some(pool) = pool.upgrade()
        {
            pool.give_back(map);
        }
    }
}

impl<T: Element> Deref for Buffer<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        let bytes = match &self.memory {
            Memory::Heap(words) => words.as_bytes(),
            Memory::Mapped(map, ..) => map,
        };
        <[T]>::ref_from_prefix_with_elems(bytes, self.len).expect("it was made to fit").0
    }
}

impl<T: Element> DerefMut for Buffer<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        let bytes = match &mut self.memory {
            Memory::Heap(words) => words.as_mut_bytes(),
            Memory::Mapped(map, ..) => map,
        };
        <[T]>::mut_from_prefix_with_elems(bytes, self.len).expect("it was made to fit").0
    }
}

impl<T> fmt::Debug for Buffer<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Buffer").field("len", &self.len).finish_non_exhaustive()
    }
}
