//! How far behind the writes an epoch may be.

use std::time::{Duration, Instant};

/// How far behind the writes an epoch may be. It grows while a result waits to be used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lag(Option<(Instant, Duration)>);

impl Lag {
    /// Takes a server's answer to a call that was sent at `asked`. The server measured later than
    /// that, so counting from the call can only overstate the lag.
    pub(crate) fn reported(asked: Instant, lag: Option<Duration>) -> Self {
        Self(lag.map(|lag| (asked, lag)))
    }

    /// The epoch includes every write that was acknowledged more than this long before `now`. It is
    /// [`Duration::MAX`] if no server knew.
    pub fn at(self, now: Instant) -> Duration {
        self.0.map_or(Duration::MAX, |(asked, lag)| {
            lag.saturating_add(now.saturating_duration_since(asked))
        })
    }

    /// [`Lag::at`] this moment. This is for users; nothing in this crate calls it.
    pub fn now(self) -> Duration {
        self.at(Instant::now())
    }
}
