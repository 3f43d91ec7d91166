//! Shares a server's link and memory among the copies that it is making.
//!
//! While a partition's [keeper](crate::replicas::rehearsal) lacks it, a peer must hold that partition's slices of time
//! beside its own. So the copies that the server is to keep are *urgent*, and other large ones crawl until those have
//! ended. They do not stop, since the peers would end their loans.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// A copy that lacks fewer bytes is neither urgent nor gives way.
const LARGE_BYTES: u64 = 16 << 20;
/// A file holds at most about this much memory while it is being gathered.
const FILE_BYTES: u64 = 8 << 20;
/// The files beyond each copy's first may hold one part in this many of the server's memory, up to this much.
const MEMORY: (u64, u64) = (32, 256 << 20);

pub(in crate::replicas) struct Traffic {
    urgent: AtomicUsize,
    /// A permit for each KiB.
    memory: Semaphore,
    /// Nothing waits for a reader, so those are copied one at a time.
    pub(super) of_readers: Mutex<()>,
}

/// One copy's place in the [`Traffic`].
pub(super) struct Place<'a> {
    traffic: &'a Traffic,
    pub is_urgent: bool,
    may_yield: bool,
}

impl Traffic {
    pub fn new(memory_bytes: u64) -> Self {
        let bytes = (memory_bytes / MEMORY.0).clamp(FILE_BYTES, MEMORY.1);
        Self {
            urgent: 0.into(),
            of_readers: Mutex::new(()),
            memory: Semaphore::new(bytes as usize >> 10),
        }
    }

    /// Enters a copy that lacks so many `bytes`.
    pub(super) fn enter(&self, bytes: u64, is_keeper: bool) -> Place<'_> {
        let [is_urgent, may_yield] = [is_keeper, !is_keeper].map(|it| it && bytes >= LARGE_BYTES);
        self.urgent.fetch_add(is_urgent.into(), Relaxed);
        Place { traffic: self, is_urgent, may_yield }
    }
}

impl Place<'_> {
    pub fn must_yield(&self) -> bool {
        self.may_yield && self.traffic.urgent.load(Relaxed) > 0
    }

    /// Takes the memory for a further file of this size, if there is any.
    pub fn room_for(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        self.traffic.memory.try_acquire_many((bytes.min(FILE_BYTES) >> 10) as u32).ok()
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.traffic.urgent.fetch_sub(self.is_urgent.into(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_copies_give_way_to_those_that_the_server_keeps_and_all_share_its_memory() {
        let traffic = Traffic::new(512 << 20);
        let [large, small] = [1 << 30, 1 << 20].map(|bytes| traffic.enter(bytes, false));
        let kept = [1 << 20, 1 << 30].map(|bytes| traffic.enter(bytes, true));
        assert!(large.must_yield() && !small.must_yield() && !kept[0].must_yield());
        let [_, urgent] = kept;
        drop(urgent);
        assert!(!large.must_yield());

        let held = [1 << 30, 7 << 20].map(|bytes| large.room_for(bytes));
        assert!(held.iter().all(Option::is_some) && small.room_for(1 << 20).is_some());
        assert!(small.room_for(2 << 20).is_none());
    }
}
