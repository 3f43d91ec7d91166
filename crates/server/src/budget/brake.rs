//! Slows writers to the pace of compaction, before its backlog has filled the memory.
//!
//! While memory is short and compaction is about to free much of it, writes may take the rest only at a rate that
//! would make it last for [`LASTS`]. So the rate falls as the memory does, and settles where compaction keeps up.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const LASTS: Duration = Duration::from_secs(4);
/// No write waits longer, so that its gateway does not take the server for lost.
const LONGEST_WAIT: Duration = Duration::from_millis(400);
/// Writes that come together do not wait until they have taken this much time in advance.
const BURST: Duration = Duration::from_millis(100);

/// The memory that writes may still take, and the time until which they have had their share. It is `None` while
/// writes are not slowed.
#[derive(Default)]
pub(super) struct Brake(Mutex<Option<(u64, Instant)>>);

impl Brake {
    /// Slows writes that have so many `bytes` left, or releases them.
    pub fn set(&self, bytes: Option<u64>, now: Instant) {
        let state = &mut *self.0.lock();
        *state = bytes.map(|bytes| (bytes, state.map_or(now, |it| it.1)));
    }

    /// How long a write that takes so many `bytes` must wait.
    pub fn wait(&self, bytes: u64, now: Instant) -> Duration {
        let Some((left, until)) = &mut *self.0.lock() else { return Duration::ZERO };
        let ahead = until.saturating_duration_since(now);
        let share = LASTS.mul_f64(bytes.min(*left + 1) as f64 / (*left + 1) as f64);
        *until = now + (ahead + share).min(BURST + LONGEST_WAIT);
        ahead.saturating_sub(BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The least memory that is left of 100 MB in a minute, if four writers each send 100 kB after the other, and
    /// compaction frees 5 MB a second. Returns that, and the MB that were written.
    fn flood(is_braked: bool) -> (i64, i64) {
        let (brake, began) = (Brake::default(), Instant::now());
        let (mut left, mut least, mut written, mut next) = (100_000_000, i64::MAX, 0, [began; 4]);
        for ms in 0..60_000 {
            let now = began + Duration::from_millis(ms);
            if ms % 500 == 0 {
                brake.set(is_braked.then_some(left.max(0) as u64), now);
            }
            for next in next.iter_mut().filter(|next| **next <= now) {
                *next = now + Duration::from_millis(10) + brake.wait(100_000, now);
                (left, written) = (left - 100_000, written + 100_000);
            }
            left += 5_000;
            least = least.min(left);
        }
        (least / 1_000_000, written / 1_000_000)
    }

    #[test]
    fn writers_settle_at_the_pace_of_compaction_with_memory_to_spare() {
        assert!(flood(false).0 < 0);
        assert!(matches!(flood(true), (15.., 350..)), "{:?}", flood(true));
    }

    #[test]
    fn a_write_that_is_alone_or_slow_enough_does_not_wait() {
        let (brake, began) = (Brake::default(), Instant::now());
        brake.set(Some(1 << 20), began);
        let wait = |ms, bytes| brake.wait(bytes, began + Duration::from_millis(ms));
        assert!((0..1000).all(|at| wait(10 * at, 2000).is_zero()));
        assert_eq!([wait(20_000, 1 << 30), wait(20_000, 1)], [Duration::ZERO, LONGEST_WAIT]);
    }
}
