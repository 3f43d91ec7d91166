//! Decides how many writes a gateway works on at once. This module does no I/O.
//!
//! Writes that are under way together share their calls and syncs, so too few waste the cluster. Too many only
//! make each other slow, until none meets its deadline and Raft's heartbeats wait behind them. So the window
//! widens while writes are quick and others are waiting, and narrows while they are slow.

use std::ops::RangeInclusive;
use std::time::Duration;

const WIDTHS: RangeInclusive<f32> = 64.0..=1024.0;
const FIRST_WIDTH: f32 = 128.0;
/// Each write changes the width by this much, so a window's worth of them changes it by a quarter.
const STEP: f32 = 0.25;
/// A write that takes up to this long is not slow. It waits for about half of that for its rounds.
const QUICK: Duration = Duration::from_millis(400);

pub(super) struct Window {
    width: f32,
    /// How long a write takes when few others are under way. Slow disks or distant servers make that long,
    /// and a narrower window would not shorten it.
    unloaded: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { width: FIRST_WIDTH, unloaded: Duration::ZERO }
    }
}

impl Window {
    pub fn width(&self) -> usize {
        self.width as usize
    }

    /// The time within which most writes end, once they are under way.
    pub fn aim(&self) -> Duration {
        QUICK.max(2 * self.unloaded)
    }

    /// Notes how long a write took to commit, which began as one of this many.
    pub fn note(&mut self, took: Duration, among: usize) {
        if among as f32 <= *WIDTHS.start() || took < self.unloaded {
            self.unloaded = (self.unloaded * 15 + took) / 16;
        }
    }

    pub fn widen(&mut self) {
        self.width = (self.width + STEP).min(*WIDTHS.end());
    }

    pub fn narrow(&mut self) {
        self.width = (self.width - STEP).max(*WIDTHS.start());
    }
}
