//! Moments on a clock that goes on while the machine is suspended, from which lags are measured.

use std::time::Duration;

use shoal_protocol::suspension;
use tokio::time::Instant;

/// Like an [`Instant`], but the time between two of them includes any suspension of the machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment(Instant);

impl Moment {
    pub fn now() -> Self {
        Self(Instant::now() + suspension::total())
    }

    pub fn since(self, earlier: Self) -> Duration {
        self.0 - earlier.0
    }

    pub fn elapsed(self) -> Duration {
        Self::now().since(self)
    }

    /// The moment that is `forward` later and then `back` earlier, if the clock can show it.
    pub fn shifted(self, forward: Duration, back: Duration) -> Option<Self> {
        self.0.checked_add(forward)?.checked_sub(back).map(Self)
    }

    /// An instant that is now as long ago as this moment. It holds only until the next suspension.
    pub fn to_instant(self) -> Option<std::time::Instant> {
        self.0.into_std().checked_sub(suspension::total())
    }
}
