//! The frames that hold the rows in memory: how many may be used, and a checksum for the row in each.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use super::version::Stamp;
use crate::machine::{Frame, Frames, HUGE_PAGE_BYTES, Words};
use crate::mix;

/// Loading from disk uses no more frames than this, which leaves the rest for written rows.
const MAX_CAPACITY: u32 = Frame::MAX - (1 << 26);
/// Eviction keeps one in this many frames free.
pub(super) const SLACK: u32 = 32;
/// The memory of fewer checksums than this is not worth giving back.
pub(super) const LEAST_GIVEN_BACK: u32 = 1 << 19;

pub(super) struct Arena {
    pub frames: Frames,
    /// For each frame, the checksum that its row is compared with when memory is checked for damage.
    checksums: Words,
    /// The greatest number of a frame whose checksum takes memory.
    last_checksum: AtomicU32,
    /// The rows may use this many frames. Written rows cannot be evicted until a checkpoint has saved
    /// them, so they may exceed it.
    capacity: AtomicU32,
}

impl Arena {
    pub fn new(row_bytes: usize) -> Self {
        let (frames, checksums) = (Frames::new(row_bytes), Words::default());
        Self { frames, checksums, last_checksum: 0.into(), capacity: MAX_CAPACITY.into() }
    }

    pub fn capacity(&self) -> u32 {
        self.capacity.load(Relaxed)
    }

    /// Sets the capacity to as many frames as fit in `bytes`.
    pub fn limit(&self, bytes: u64) {
        let frames = bytes / self.frames.row_bytes.max(1) as u64;
        self.capacity.store(frames.min(MAX_CAPACITY.into()) as u32, Relaxed);
    }

    /// Whether the free frames are at most `slacks` times the number that eviction keeps free.
    pub fn is_nearly_full(&self, slacks: u32) -> bool {
        let capacity = self.capacity();
        self.frames.used() + slacks * (capacity / SLACK) >= capacity
    }

    /// Whether it is worth evicting the rows in the frames above the capacity.
    pub fn is_over(&self) -> bool {
        let capacity = self.capacity();
        let over = self.frames.last().saturating_sub(capacity) as usize;
        over > (capacity / SLACK) as usize || over * self.frames.row_bytes > 8 * HUGE_PAGE_BYTES
    }

    /// Records that a frame holds a version of a row, which is named by its node's slot and its
    /// [`Stamp`] (its epoch, and its order within that epoch). `digest` is a hash of its bytes.
    pub fn set_checksum(&self, frame: Frame, version: (u32, Stamp), digest: u64) {
        self.record(frame, checksum(version, digest));
    }

    /// Whether [`Arena::set_checksum`] was given this version and digest for the frame.
    pub fn has_checksum(&self, frame: Frame, version: (u32, Stamp), digest: u64) -> bool {
        self.checksums.get(frame.number().into()) == checksum(version, digest)
    }

    /// Gives a row's new frame the checksum of its old one. The checksum is not computed again, so a row
    /// that was damaged before it moved is still caught.
    pub fn copy_checksum(&self, from: Frame, to: Frame) {
        self.record(to, self.checksums.get(from.number().into()));
    }

    /// Gives the kernel the memory of the checksums above the last frame in use. Like the calls that
    /// record a checksum, it must be made under the lock of whoever changes these rows.
    pub fn give_back_checksums(&self) {
        let (last, peak) = (self.frames.last(), self.last_checksum.load(Relaxed));
        if peak.saturating_sub(last) >= LEAST_GIVEN_BACK {
            self.checksums.give_back(u64::from(last) + 1..u64::from(peak) + 1);
            self.last_checksum.store(last, Relaxed);
        }
    }

    fn record(&self, frame: Frame, checksum: u64) {
        self.checksums.set(frame.number().into(), checksum);
        self.last_checksum.store(self.last_checksum.load(Relaxed).max(frame.number()), Relaxed);
    }

    pub fn prefetch_checksum(&self, frame: Frame) {
        self.checksums.prefetch(frame.number().into());
    }
}

/// The checksum covers which version of which node the row is, so it also fails if a look-up leads to
/// the wrong frame.
fn checksum((slot, stamp): (u32, Stamp), digest: u64) -> u64 {
    digest ^ mix(stamp.0 ^ u64::from(slot).rotate_right(32))
}
