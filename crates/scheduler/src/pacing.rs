//! Decides from a process's recent batches whether its next one waits for a
//! [turn](shoal_protocol::turns), and what verdict a batch gives.
//!
//! A process takes turns while it knows nothing of the load, and from its first slow batch until it gets a
//! turn without waiting and a batch that is not slow. So in a cluster that keeps up, it asks only every few seconds.
//!
//! Nor does it ask while its last batch was quick. A queue may come from another job's narrow link. If it comes from a limit that
//! this process shares, the giver admits so many that no batch like theirs stays quick.

use std::time::{Duration, Instant};

use shoal_protocol::turns::{ALWAYS_FAIR, Verdict, fair_time, straggles};

/// A batch is quick if it takes at most its fair time divided by this. The giver raises its limit up to well over that.
const QUICK: u32 = 3;
/// What a turn without a queue has shown of the load holds for this long. Batches without a turn
/// do not prolong it, or their process would never learn that others are queued.
const KNOWN_FOR: Duration = Duration::from_secs(5);

/// How a batch came to start.
#[derive(Clone, Copy, PartialEq)]
pub enum Entry {
    /// It asked for no turn, or went without.
    WithoutTurn,
    /// It asked for a turn, and got one without waiting.
    AtOnce,
    /// It waited for its turn.
    Queued,
}

/// What a process has seen of the load.
#[derive(Default)]
pub struct Pacing {
    /// Until when batches need no turn.
    free_until: Option<Instant>,
    /// Whether the last batch straggled, or ran out of time.
    pub is_straggler: bool,
    /// When the last batch ended, if it was quick.
    quick_at: Option<Instant>,
    /// The shape of the last batch, and the least time that one of that shape has taken.
    fastest: Option<(u64, Duration)>,
}

impl Pacing {
    /// Whether a large batch that begins now must wait for a turn.
    pub fn needs_turn(&self, now: Instant) -> bool {
        self.free_until.is_none_or(|until| until < now)
            && self.quick_at.is_none_or(|it| it + KNOWN_FOR < now)
    }

    /// The verdict of a batch that was delivered.
    pub fn delivered(
        &mut self,
        shape: u64,
        took: Duration,
        timeout: Duration,
        entry: Entry,
        now: Instant,
    ) -> Verdict {
        let fastest = self.fastest.filter(|it| it.0 == shape).map_or(took, |it| it.1.min(took));
        self.fastest = Some((shape, fastest));
        self.is_straggler = straggles(took, timeout);
        let is_slow = took > fair_time(timeout, fastest);
        if is_slow || entry == Entry::Queued {
            self.free_until = None;
        } else if entry == Entry::AtOnce {
            self.free_until = Some(now + KNOWN_FOR);
        }
        let is_quick = took <= fair_time(timeout, Duration::ZERO) / QUICK;
        self.quick_at = is_quick.then_some(now);
        match is_slow {
            true => Verdict::Slow,
            false if is_quick => Verdict::Quick,
            false => Verdict::Fair,
        }
    }

    /// The verdict of a batch that was unavailable after this long, if that says anything of the load.
    pub fn failed(&mut self, took: Duration) -> Option<Verdict> {
        (took > ALWAYS_FAIR).then(|| {
            (self.free_until, self.quick_at, self.is_straggler) = (None, None, true);
            Verdict::Late
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(pacing: &mut Pacing, millis: u64, entry: Entry) -> (Verdict, bool) {
        let (took, timeout) = (Duration::from_millis(millis), Duration::from_secs(5));
        let now = Instant::now();
        (pacing.delivered(0, took, timeout, entry, now), pacing.needs_turn(now))
    }

    #[test]
    fn turns_are_taken_from_the_first_slow_batch_until_the_queue_is_gone() {
        let pacing = &mut Pacing::default();
        assert!(pacing.needs_turn(Instant::now()));
        assert_eq!(after(pacing, 100, Entry::AtOnce), (Verdict::Quick, false));
        assert_eq!(after(pacing, 1500, Entry::AtOnce), (Verdict::Slow, true));
        assert_eq!(after(pacing, 900, Entry::Queued), (Verdict::Fair, true));
        assert_eq!(after(pacing, 900, Entry::AtOnce), (Verdict::Fair, false));
    }

    #[test]
    fn a_batch_without_a_turn_frees_its_process_only_for_as_long_as_all_are_quick() {
        let pacing = &mut Pacing::default();
        assert!(after(pacing, 900, Entry::WithoutTurn).1);
        assert!(!after(pacing, 10, Entry::Queued).1 && !after(pacing, 10, Entry::WithoutTurn).1);
        assert!(after(pacing, 900, Entry::WithoutTurn).1);
    }

    #[test]
    fn a_process_is_a_straggler_from_a_late_batch_until_one_has_time_to_spare() {
        let pacing = &mut Pacing::default();
        pacing.failed(Duration::from_secs(5));
        assert!(pacing.is_straggler);
        for (millis, is_straggler) in [(4000, true), (2000, false)] {
            after(pacing, millis, Entry::Queued);
            assert_eq!(pacing.is_straggler, is_straggler);
        }
    }

    #[test]
    fn a_batch_that_is_never_faster_is_slow_only_near_its_timeout() {
        assert_eq!(after(&mut Pacing::default(), 2000, Entry::AtOnce), (Verdict::Fair, false));
        assert_eq!(after(&mut Pacing::default(), 4000, Entry::AtOnce), (Verdict::Slow, true));
    }
}
