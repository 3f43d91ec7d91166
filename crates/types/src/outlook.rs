//! What a loader that goes through a history slice by slice tells the servers of its plans.
//!
//! An outlook rides on the loader's ordinary reads, so it reaches exactly the replicas and the tables that the loader
//! uses. It only decides what those keep in memory, and never changes an answer.

use std::ops::Range;

use crate::Time;

/// Where one run of slices has got to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimeCursor {
    /// The times as of which the batches that are under way are read.
    pub now: Range<Time>,
    /// The times of the batches after those. It may be empty, or lie anywhere.
    pub next: Range<Time>,
}
shoal_wire::message! { TimeCursor { 1: now, 2: next } }

/// One loader's cursors.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outlook {
    /// A random number. An outlook replaces the last one with the same number.
    pub loader: u64,
    /// Only the first [`Outlook::MAX_CURSORS`] count.
    pub cursors: Vec<TimeCursor>,
}
shoal_wire::message! { Outlook { 1: loader, 2: cursors } }

impl Outlook {
    /// The most cursors of one loader that a server heeds.
    pub const MAX_CURSORS: usize = 64;
}
