//! A server that catches up under a tight limit on its memory.

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Context;
use rand::Rng;
use shoal_injector::{MemoryLimit, private_bytes};

use super::Rig;
use crate::record::Service;

/// How far the limit lies above what the server was using. At the low end of this range, the server has
/// to read all rows from disk.
const ROOM_BYTES: Range<u64> = 32 << 20..128 << 20;
/// How long the server misses writes, and how long it then serves under the limit.
const STAY: Duration = Duration::from_secs(3);

impl Rig<'_> {
    /// One server misses some writes, and then catches up and serves with little memory to spare.
    pub(super) fn memory_limit(&mut self, id: usize) -> anyhow::Result<()> {
        let used =
            self.cluster.pid(id).and_then(private_bytes).context("the server is not running")?;
        let bytes = used + self.random.random_range(ROOM_BYTES);
        self.recorder.phase(&format!("server {id} in {} MiB", bytes >> 20), Service::Full);
        self.cluster.kill(id);
        sleep(STAY);
        self.cluster.restart(id)?;
        let limit = MemoryLimit::impose(self.cluster.pid(id).context("it did not start")?, bytes)?;
        let ready = self.wait_until("a server to catch up under a memory limit", |rig| {
            limit.has_ended() || rig.is_ready(id)
        });
        sleep(STAY);
        let peak = limit.lift();
        if peak > bytes {
            self.recorder
                .incident(format!("server {id} used {peak} bytes of the {bytes} that it had"));
        }
        ready
    }
}
