//! Decides when memory gives up what a checkpoint has [moved](crate::time::waited) to the disk.
//!
//! Each live batch is at an epoch of its own, and some are under way when a checkpoint ends. If all of those had to
//! [recall](super::recalled) their epochs, they would take so long that the next checkpoint overtook the next batches too.
//! So what has been moved *lingers* in memory while such epochs are being read, for a few seconds at most.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use crate::{Epoch, Time};

/// An epoch counts as being read for this many evictions, of which there are about two a second.
const READ_EVICTIONS: usize = 4;
/// Nothing lingers for more than this many. That is longer than a batch's default timeout.
const MOST_EVICTIONS: u32 = 12;

pub(super) struct Lingering {
    /// The oldest epoch that has been read from memory since the last eviction.
    oldest_read: AtomicU64,
    noted: Mutex<Noted>,
}

#[derive(Default)]
struct Noted {
    /// What that was at each of the last evictions.
    oldest_reads: VecDeque<Epoch>,
    /// The clock up to which each checkpoint has moved, oldest first, and the evictions since.
    moves: VecDeque<(Time, u32)>,
}

impl Default for Lingering {
    fn default() -> Self {
        Self { oldest_read: u64::MAX.into(), noted: Mutex::default() }
    }
}

impl Lingering {
    #[inline]
    pub fn note_read(&self, epoch: Epoch) {
        if epoch.0 < self.oldest_read.load(Relaxed) {
            self.oldest_read.fetch_min(epoch.0, Relaxed);
        }
    }

    pub fn note_move(&self, clock: Time) {
        self.noted.lock().moves.push_back((clock, 0));
    }

    /// The clock up to which memory can now forget, if that has advanced. Few reads are of an epoch before `in_use`.
    pub fn evict(&self, in_use: Epoch, clock_at: impl Fn(Epoch) -> Time) -> Option<Time> {
        let Noted { oldest_reads, moves } = &mut *self.noted.lock();
        oldest_reads.truncate(READ_EVICTIONS - 1);
        oldest_reads.push_front(Epoch(self.oldest_read.swap(u64::MAX, Relaxed)));
        moves.iter_mut().for_each(|(_, evictions)| *evictions += 1);
        let needed_after = clock_at(oldest_reads.iter().copied().fold(in_use, Epoch::min));
        let is_over = |&&(clock, evictions): &&(Time, u32)| {
            clock <= needed_after || evictions >= MOST_EVICTIONS
        };
        let over = moves.iter().take_while(is_over).count();
        moves.drain(..over).next_back().map(|(clock, _)| clock)
    }
}
