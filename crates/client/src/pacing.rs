//! Decides from a process's recent batches whether its next one waits for a
//! [turn](shoal_protocol::turns), and what verdict a batch gives.
//!
//! A process takes turns while it knows nothing of the load, and from its first slow batch until it gets a
//! turn without waiting and a batch that is not slow. So a cluster that keeps up pays nothing for them.

use std::time::{Duration, Instant};

use shoal_protocol::turns::Verdict;

/// A batch should take at most this share of its timeout, which leaves the rest for faults.
const FAIR_SHARE: f32 = 0.2;
/// A batch that takes more than this share is slow, even if no batch of its process has been faster.
const MOST_SHARE: f32 = 0.6;
/// No batch that took less than this is slow. A client with a tiny timeout must not throttle the others.
const ALWAYS_FAIR: Duration = Duration::from_millis(250);
/// What a quick batch, or a turn without a queue, has shown of the load holds for this long. Other batches
/// do not prolong it, or their process would never learn that others are queued.
const KNOWN_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Pacing {
    /// Until when batches need no turn.
    free_until: Option<Instant>,
    /// The shape of the last batch, and the least time that one of that shape has taken.
    fastest: Option<(u64, Duration)>,
}

impl Pacing {
    pub fn needs_turn(&self) -> bool {
        self.free_until.is_none_or(|until| until < Instant::now())
    }

    /// The verdict of a batch that was delivered.
    pub fn delivered(
        &mut self,
        shape: u64,
        took: Duration,
        timeout: Duration,
        was_queued: bool,
    ) -> Verdict {
        let fastest = self.fastest.filter(|it| it.0 == shape).map_or(took, |it| it.1.min(took));
        self.fastest = Some((shape, fastest));
        let fair = timeout.mul_f32(FAIR_SHARE).max(ALWAYS_FAIR);
        // A batch that is slow by its size, or by its trainer's link, gains nothing if others wait.
        let slow = fair.max((2 * fastest).min(timeout.mul_f32(MOST_SHARE)));
        if took > slow || was_queued {
            self.free_until = None;
        } else if took <= fair / 4 || self.needs_turn() {
            self.free_until = Some(Instant::now() + KNOWN_FOR);
        }
        match took {
            _ if took > slow => Verdict::Slow,
            _ if took > fair / 4 => Verdict::Fair,
            _ => Verdict::Quick,
        }
    }

    /// The verdict of a batch that was unavailable after this long, if that says anything of the load.
    pub fn failed(&mut self, took: Duration) -> Option<Verdict> {
        (took > ALWAYS_FAIR).then(|| {
            self.free_until = None;
            Verdict::Late
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(pacing: &mut Pacing, millis: u64, was_queued: bool) -> (Verdict, bool) {
        let (took, timeout) = (Duration::from_millis(millis), Duration::from_secs(5));
        (pacing.delivered(0, took, timeout, was_queued), pacing.needs_turn())
    }

    #[test]
    fn turns_are_taken_from_the_first_slow_batch_until_the_queue_is_gone() {
        let pacing = &mut Pacing::default();
        assert!(pacing.needs_turn());
        assert_eq!(after(pacing, 100, false), (Verdict::Quick, false));
        assert_eq!(after(pacing, 1500, false), (Verdict::Slow, true));
        assert_eq!(after(pacing, 100, true), (Verdict::Quick, true));
        assert_eq!(after(pacing, 900, false), (Verdict::Fair, false));
    }

    #[test]
    fn a_batch_that_is_never_faster_is_slow_only_near_its_timeout() {
        assert_eq!(after(&mut Pacing::default(), 2000, false), (Verdict::Fair, false));
        assert_eq!(after(&mut Pacing::default(), 4000, false), (Verdict::Slow, true));
    }
}
