//! Which epoch an answer is from, and how far that may be behind the writes.

use std::time::Duration;

use shoal_protocol::suspension;
use shoal_types::Epoch;

/// How far behind the writes an epoch may be. It grows while a result waits to be used.
#[derive(Clone, Copy, Debug)]
pub struct Lag {
    pub(crate) measured: shoal_scheduler::Lag,
    /// How long this machine had been suspended in all when the read began.
    pub(crate) suspended: Duration,
}

impl Lag {
    /// The epoch includes every write that was acknowledged more than this long ago. It is
    /// [`Duration::MAX`] if no server knew.
    pub fn now(self) -> Duration {
        self.measured.now().saturating_add(suspension::total().saturating_sub(self.suspended))
    }
}

/// The answer to a read. One about the live graph is checked before the caller gets it.
pub(crate) trait Answer {
    fn freshness(&self) -> (Epoch, Lag);
}

/// An answer that is neither a batch nor rows.
pub(crate) struct Dated<T> {
    pub value: T,
    pub epoch: Epoch,
    pub lag: Lag,
}

impl<T> Answer for Dated<T> {
    fn freshness(&self) -> (Epoch, Lag) {
        (self.epoch, self.lag)
    }
}
