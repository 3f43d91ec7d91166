//! Spaces out attempts that keep coming to nothing.

use std::time::{Duration, Instant};

/// The pause after an attempt doubles from the first of these to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(640));

/// The default allows an attempt at once.
#[derive(Default)]
pub struct Backoff {
    /// When the last attempt was allowed, and the pause that follows it.
    last: Option<(Instant, Duration)>,
}

impl Backoff {
    /// Whether an attempt may be made now. If so, it is counted.
    pub fn allows(&mut self, now: Instant) -> bool {
        let pause = match self.last {
            Some((then, pause)) if now < then + pause => return false,
            Some((_, pause)) => (2 * pause).min(PAUSES.1),
            None => PAUSES.0,
        };
        self.last = Some((now, pause));
        true
    }
}
