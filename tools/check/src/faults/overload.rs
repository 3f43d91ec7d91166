//! Faults that overload the cluster for a while. The overload must end when they do, though many readers go on.

use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::Rig;
use crate::record::Service;

/// How many readers join the usual twelve throughout, and during a burst.
const BUSY_READERS: usize = 24;
const BURST_READERS: usize = 10 * BUSY_READERS;
const STALL_MILLIS: std::ops::RangeInclusive<u64> = 1_000..=10_000;
const BURST: Duration = Duration::from_secs(2);
/// Full service is owed again after this long, and is then watched for as long.
const RECOVERY: Duration = Duration::from_secs(5);

impl Rig<'_> {
    pub(super) fn stall(&mut self) {
        let count = self.random.random_range(1..=self.servers().len());
        let paused = self.servers().choose_multiple(&mut self.random, count);
        self.recorder.phase(&format!("servers {paused:?} paused"), Service::Unknown);
        self.recorder.add_readers(BUSY_READERS);
        paused.iter().for_each(|&id| self.cluster.pause(id));
        sleep(Duration::from_millis(self.random.random_range(STALL_MILLIS)));
        paused.iter().for_each(|&id| self.cluster.resume(id));
        self.watch_recovery();
    }

    pub(super) fn burst(&mut self) {
        self.recorder.phase(&format!("{BURST_READERS} more readers"), Service::Unknown);
        self.recorder.add_readers(BURST_READERS);
        sleep(BURST);
        self.recorder.add_readers(BUSY_READERS);
        self.watch_recovery();
    }

    fn watch_recovery(&self) {
        sleep(RECOVERY);
        self.recorder.phase("the overload should be over", Service::Full);
        sleep(RECOVERY);
        self.recorder.add_readers(0);
    }
}
