//! Keeps the memory for history steady while the buffers of reads and of compaction come and go.
//!
//! History fills whatever memory is spare. If it gave way to every passing buffer, it would evict the slice that
//! is being read, and load that again a second later. Those buffers are what the reserve is for. So a fall in the
//! spare memory is taken out of the reserve at first, and out of the history only as it lasts.

use std::time::Duration;

use tokio::time::Instant;

/// What has been borrowed from the reserve is given back within this time.
const LOAN: Duration = Duration::from_secs(30);

/// The spare memory as it was last reported, and when.
#[derive(Default)]
pub(super) struct Steady(Option<(u64, Instant)>);

impl Steady {
    /// The spare memory to count on, which is the `measured` one or up to `slack` more.
    pub fn follow(&mut self, measured: u64, slack: u64, now: Instant) -> u64 {
        let fallen = |(last, then): (u64, Instant)| {
            last.saturating_sub((slack as f64 * (now - then).div_duration_f64(LOAN)) as u64)
        };
        let spare = self.0.map_or(0, fallen).clamp(measured, measured.saturating_add(slack));
        self.0.insert((spare, now)).0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fall_that_is_small_and_brief_is_ignored() {
        let (mut steady, start) = (Steady::default(), Instant::now());
        let spare = [(0, 300), (1, 280), (2, 300), (3, 200), (18, 200), (40, 200)]
            .map(|(at, measured)| steady.follow(measured, 30, start + Duration::from_secs(at)));
        assert_eq!(spare, [300, 299, 300, 230, 215, 200]);
    }
}
