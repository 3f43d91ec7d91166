//! When a node exists.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use shoal_types::is_alive;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::timeline::Timeline;
use crate::retention::Retention;
use crate::{Epoch, Handle, NodeId, Schema, Time, mix};

/// The lifetime of one node, from its creation until it is dropped. An id that is created again has
/// another life.
///
/// Only the newest value of `active` is kept, and it also serves for earlier epochs. That is right
/// because a write can advance `active` only while the node exists, so a life has no gaps. So a node
/// that was active later than some epoch, and was created before it, existed at that epoch.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Life {
    pub id: NodeId,
    pub handle: Handle,
    pub born: Epoch,
    /// The time of its latest row or edge. In a graph that keeps idle nodes it is `Time::MAX`.
    pub active: Time,
}

impl Life {
    pub const BYTES: usize = size_of::<Self>();

    /// Whether the node exists at an epoch whose window has this horizon.
    #[inline(always)]
    pub fn exists_at(&self, epoch: Epoch, horizon: Time) -> bool {
        self.born <= epoch && is_alive(self.active, horizon)
    }

    /// What it adds to the checksum of a table of lives.
    #[inline(always)]
    pub fn digest(&self) -> u64 {
        let words = [self.id.0 as u64, self.handle.0, self.born.0, self.active as u64];
        words.into_iter().fold(1, |digest, word| mix(digest ^ word))
    }
}

/// The epochs that a replica can still answer for, with the window's horizon at each.
pub(crate) struct Readable {
    pub epochs: Retention,
    /// The window's horizon at each pin.
    pub at_pins: Vec<Time>,
    /// The window's horizon at the oldest retained epoch, not counting pins. Later epochs have the same
    /// horizon or a later one.
    pub at_oldest: Time,
    /// The oldest epoch that a reader has asked for while this was current, not counting pins.
    oldest_read: AtomicU64,
}

impl Readable {
    pub fn new(epochs: Retention, timeline: &Timeline, schema: &Schema) -> Self {
        let horizon = |epoch| schema.horizon(epoch, timeline.at(epoch).clock);
        let at_pins = epochs.pins().iter().map(|&pin| horizon(pin)).collect();
        Self { at_pins, at_oldest: horizon(epochs.horizon()), epochs, oldest_read: u64::MAX.into() }
    }

    /// Notes that a reader is about to use an epoch. Compaction may have looked just before, so the reader must then
    /// check that the newest state has the epoch too.
    pub fn note_read(&self, epoch: Epoch) {
        if epoch.0 < self.oldest_read.load(SeqCst) && !self.epochs.pins().contains(&epoch) {
            self.oldest_read.fetch_min(epoch.0, SeqCst);
        }
    }

    /// Whether its readers use only epochs that are `kept`.
    pub fn is_read_within(&self, kept: &Retention) -> bool {
        kept.horizon().0 <= self.oldest_read.load(SeqCst)
            && self.epochs.pins().iter().all(|&pin| kept.holds(pin))
    }

    /// Whether a node must be kept, because it exists at one of the readable epochs or was created
    /// after them.
    pub fn needs(&self, life: &Life) -> bool {
        let first_pin = self.epochs.pins().partition_point(|&pin| pin < life.born);
        is_alive(life.active, *self.at_pins.get(first_pin).unwrap_or(&self.at_oldest))
    }
}
