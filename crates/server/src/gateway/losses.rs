//! Counts the races that a write has lost, so that its error can say where its time went.

use std::time::Duration;

use shoal_protocol::Error;
use tokio::time::Instant;

use super::RETRY;

/// The attempts of one write that the catalog refused because its nodes had changed.
#[derive(Default)]
pub(super) struct Losses {
    count: u32,
    longest: Duration,
    last_ended: Option<Instant>,
}

impl Losses {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Notes a lost attempt, and fails if there is no time for another.
    pub fn note(&mut self, began: Instant, deadline: Instant) -> Result<(), Error> {
        self.count += 1;
        self.longest = self.longest.max(began.elapsed());
        self.last_ended = Some(Instant::now());
        if Instant::now() + RETRY < deadline { Ok(()) } else { Err(self.error()) }
    }

    /// Rewords a timeout if the write used most of its time on attempts that lost races. The last
    /// attempt then had too little time for any server to be at fault.
    pub fn explain(&self, error: Error, deadline: Instant) -> Error {
        let was_short = self.last_ended.is_some_and(|ended| ended + 2 * self.longest > deadline);
        let timed_out = matches!(error, Error::Unavailable { .. }) && Instant::now() >= deadline;
        if was_short && timed_out { self.error() } else { error }
    }

    fn error(&self) -> Error {
        Error::unavailable(format!(
            "nothing was written: some of this write's nodes were created or went idle while it was being \
             stored, and the deadline passed (attempts lost: {}): send it again with a longer timeout, or split it",
            self.count
        ))
    }
}
