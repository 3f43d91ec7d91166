//! How long some reads take, and so whether one that waits can still make its deadline.

use std::time::{Duration, Instant};

use shoal_protocol::Error;

use crate::net::INSIST_AFTER;
use crate::options::Deadline;

/// A read may take the mean duration, plus this many mean deviations.
const DEVIATIONS: f32 = 4.0;
/// The weight of one read in the moving averages.
const GAIN: f32 = 0.125;

/// Moving averages of the time that reads took once they had started.
#[derive(Clone, Copy, Default)]
pub struct Estimate {
    mean_s: f32,
    deviation_s: f32,
}

impl Estimate {
    pub fn of(took: Duration) -> Self {
        Self { mean_s: took.as_secs_f32(), deviation_s: 0.0 }
    }

    pub fn observe(&mut self, took: Duration) {
        let took_s = took.as_secs_f32();
        self.deviation_s += GAIN * ((took_s - self.mean_s).abs() - self.deviation_s);
        self.mean_s += GAIN * (took_s - self.mean_s);
    }

    /// How long a read may take.
    pub fn longest(&self) -> Duration {
        Duration::from_secs_f32(self.mean_s + DEVIATIONS * self.deviation_s)
    }

    /// Whether a queue that last `moved` then has stood still. The threads that are ahead may be frozen, or have very long
    /// reads, so one more read should start.
    pub fn has_stood_still(&self, moved: Option<Instant>, now: Instant) -> bool {
        moved.is_none_or(|then| then + INSIST_AFTER.max(self.longest()) <= now)
    }

    /// Refuses a read that would be late if it started after so many others, one after another. Otherwise it returns
    /// how much longer the read can wait.
    pub fn slack(&self, reads_ahead: usize, deadline: &Deadline) -> Result<Duration, Error> {
        // The estimate is capped. Otherwise, after slow reads during a fault, even one that has nearly all of its
        // timeout left would be refused.
        let (own, left) = (self.longest().min(deadline.timeout / 2), deadline.left());
        let wait = Duration::from_secs_f32(self.mean_s * reads_ahead as f32);
        if left > wait + own {
            return Ok(left - own);
        }
        Err(Error::unavailable(format!(
            "overloaded: a read may take {:.1?} while others are in flight, and this one has \
             {left:.1?} left: ask for fewer at a time, or allow each longer",
            wait + self.longest()
        )))
    }
}
