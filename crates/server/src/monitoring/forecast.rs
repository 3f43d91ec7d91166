//! Estimating the days until memory or disk is full.
//!
//! The room that is left rises and falls with every compaction, so a line through two samples says little.
//! The trend is taken between the medians of the oldest and the newest third of the samples.

use std::collections::VecDeque;
use std::time::Duration;

/// The time between samples.
pub(super) const EVERY: Duration = Duration::from_secs(60);
/// A day of samples is kept, so that busy and quiet hours even out.
const MOST_SAMPLES: usize = 24 * 60;
/// The fewest samples that give a forecast. In its first minutes a server fills up with stored parts
/// and retained epochs, and with fewer samples that would look like lasting growth.
const LEAST_SAMPLES: usize = 45;
const SAMPLES_A_DAY: f64 = 86_400.0 / EVERY.as_secs() as f64;

/// The bytes of one resource that were left, a sample each minute, oldest first.
#[derive(Default)]
pub(super) struct Forecast(VecDeque<u64>);

impl Forecast {
    pub fn record(&mut self, room_bytes: u64) {
        if self.0.len() == MOST_SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back(room_bytes);
    }

    /// Replaces the last sample, if it found no room.
    pub fn amend(&mut self, room_bytes: u64) {
        self.0
            .back_mut()
            .into_iter()
            .filter(|last| **last == 0)
            .for_each(|last| *last = room_bytes);
    }

    /// The days until no room is left. None if it is not shrinking, or if it is too early to tell.
    pub fn days_left(&self) -> Option<f64> {
        let (count, room) = (self.0.len(), *self.0.back()?);
        if room == 0 {
            return Some(0.0);
        }
        if count < LEAST_SAMPLES {
            return None;
        }
        let third = count / 3;
        let used = self.median(0, third).checked_sub(self.median(count - third, third))?;
        let used_a_day = used as f64 * SAMPLES_A_DAY / (count - third) as f64;
        (used > 0).then(|| room as f64 / used_a_day)
    }

    fn median(&self, first: usize, count: usize) -> u64 {
        let mut samples = Vec::from_iter(self.0.range(first..first + count).copied());
        *samples.select_nth_unstable(count / 2).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    fn after(minutes: u64, room: impl Fn(u64) -> u64) -> Option<f64> {
        let mut forecast = Forecast::default();
        (0..minutes).for_each(|minute| forecast.record(room(minute)));
        forecast.days_left()
    }

    #[test]
    fn steady_growth_shows_through_the_ups_and_downs_of_compaction() {
        // 14.4 GiB a day, with a compaction every seven minutes that needs up to 3 GiB.
        let room = |minute| 300 * GIB - minute * GIB / 100 - minute % 7 * GIB / 2;
        let days = after(3000, room).unwrap();
        assert!((days - 270.0 / 14.4).abs() < 0.5, "{days}");
    }

    #[test]
    fn a_resource_is_full_only_until_a_further_look_finds_room() {
        let mut forecast = Forecast::default();
        forecast.record(0);
        let looks = [0, GIB, 0].map(|room| {
            forecast.amend(room);
            forecast.days_left()
        });
        assert_eq!(looks, [Some(0.0), None, None]);
    }

    #[test]
    fn nothing_is_forecast_too_early_or_without_growth() {
        assert_eq!(after(10, |minute| 300 * GIB - minute * GIB), None);
        assert_eq!(after(600, |minute| 300 * GIB - minute % 5 * GIB), None);
        assert_eq!(after(600, |minute| 300 * GIB + minute * GIB), None);
        assert_eq!(after(1, |_| 0), Some(0.0));
    }
}
