//! Gives the disk to the loads that reads are waiting for.
//!
//! A job whose slices of time are not in memory yet reads about all their pages for every batch, and keeps none. One
//! load of those slices ends that, but would get only its share of a disk that the reads have filled. So while such a
//! load runs, those who read pages of the past or copy files go in single file. A server has one disk, so all its
//! replicas share this.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, MutexGuard};

use super::scattered::await_disk;

static DISK: Precedence = Precedence::new();

struct Precedence {
    loads: AtomicUsize,
    single_file: Mutex<()>,
}

/// A load that goes first, until this is dropped.
pub(crate) struct Urgent<'a>(&'a Precedence);

impl Precedence {
    const fn new() -> Self {
        Self { loads: AtomicUsize::new(0), single_file: Mutex::new(()) }
    }

    fn go_first(&self) -> Urgent<'_> {
        self.loads.fetch_add(1, Relaxed);
        Urgent(self)
    }

    fn give_way(&self) -> Option<MutexGuard<'_, ()>> {
        let is_urgent = || self.loads.load(Relaxed) > 0;
        is_urgent().then(|| await_disk(|| self.single_file.lock())).filter(|_| is_urgent())
    }
}

impl Drop for Urgent<'_> {
    fn drop(&mut self) {
        self.0.loads.fetch_sub(1, Relaxed);
    }
}

/// Marks a load that reads are waiting for.
pub(crate) fn go_first() -> Urgent<'static> {
    DISK.go_first()
}

/// Waits for the caller's turn at the disk, if there is such a load. Hold the result during one short read.
pub(crate) fn give_way() -> Option<MutexGuard<'static, ()>> {
    DISK.give_way()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_go_in_single_file_only_during_a_load() {
        let disk = Precedence::new();
        assert!(disk.give_way().is_none());
        let load = disk.go_first();
        let turn = disk.give_way();
        assert!(turn.is_some() && disk.single_file.is_locked());
        drop(load);
        assert!(disk.give_way().is_none());
    }
}
