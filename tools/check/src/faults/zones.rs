//! The loss of a whole zone. With three zones, full service is expected throughout.

use std::thread::sleep;
use std::time::Duration;

use rand::Rng;

use super::Rig;
use crate::record::Service;

/// Server `i` is in the zone `i % ZONES`, if the cluster has zones.
pub const ZONES: usize = 3;
/// It is longer than writes are allowed to stall, so the cluster cannot just wait for the zone.
const OUTAGE: Duration = Duration::from_secs(6);

impl Rig<'_> {
    /// Every server in the zone of this one is killed, is paused, is cut off or loses power.
    pub(super) fn zone_down(&mut self, of: usize) -> anyhow::Result<()> {
        let zone = Vec::from_iter(self.servers().filter(|id| id % ZONES == of % ZONES));
        let how = self.random.random_range(0..4);
        let name = ["killed", "paused", "cut off", "without power"][how];
        self.recorder.phase(&format!("servers {zone:?} {name}"), Service::Full);
        match how {
            0 => zone.iter().for_each(|&id| self.cluster.kill(id)),
            1 => zone.iter().for_each(|&id| self.cluster.pause(id)),
            2 => self.cut_off(&zone),
            _ => {
                self.cut_off(&zone);
                zone.iter().for_each(|&id| self.cluster.kill(id));
                zone.iter().try_for_each(|&id| self.machines[id].lose_power())?;
            }
        }
        sleep(OUTAGE);
        Ok(())
    }
}
