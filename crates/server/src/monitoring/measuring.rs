//! Measures how busy this process is, how soon it will be full, and whether its disk works.
//!
//! The disk is tested with a small trial write. A server whose disk refuses writes goes on serving
//! reads, and its partitions go on taking writes without it, so nothing else would show that they
//! have no copy to spare.

use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::status::DaysLeft;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::forecast::{self, Forecast};
use crate::admin::Report;
use crate::allocator::resident_bytes;
use crate::meters::METERS;
use crate::server::Server;
use crate::vitals::{Cause, Trouble, cpu_time};

const EVERY: Duration = Duration::from_secs(2);
/// Memory or disk is called full once this many looks in a row have found no room.
const LOOKS_UNTIL_FULL: u32 = 3;
/// A disk that takes this long over one small write is as good as broken.
const DISK_PATIENCE: Duration = Duration::from_secs(10);
/// A trial has two syncs, and a client's write waits for four. So if trials keep taking this long, no
/// write commits within the default timeout.
const SLOW_TRIAL: Duration = Duration::from_millis(2500);

impl Server {
    /// Keeps the server's measurements of itself, its *vitals*, up to date for ever.
    pub(crate) async fn take_vitals(self: Arc<Self>) {
        tokio::join!(self.measure_load(), self.try_disk(), self.forecast());
    }

    async fn measure_load(&self) {
        loop {
            let (began, cpu, reads) = (Instant::now(), cpu_time(), METERS.read_calls.get());
            sleep(EVERY).await;
            let (seconds, mut vitals) = (began.elapsed().as_secs_f64(), self.vitals.lock());
            vitals.cores_busy = cpu_time().saturating_sub(cpu).as_secs_f64() / seconds;
            vitals.reads_per_s = (METERS.read_calls.get() - reads) as f64 / seconds;
        }
    }

    async fn forecast(&self) {
        let (mut memory, mut disk, mut held) =
            (Forecast::default(), Forecast::default(), Vec::new());
        let mut due = Instant::now() + forecast::EVERY;
        loop {
            sleep_until(due).await;
            due = Instant::now() + forecast::EVERY;
            let report = self.report();
            // Start the forecast again when a replica comes or goes, since that jump is not growth.
            let now = Vec::from_iter(
                report.replicas.iter().map(|it| (it.partition, it.copied.is_some())),
            );
            if now != held {
                (memory, disk, held) = (Forecast::default(), Forecast::default(), now);
            }
            let room = self.room(&report);
            memory.record(room.0);
            disk.record(room.1);
            // Buffers may take the last room for a moment. So a sample without any is taken again until there is some.
            for look in 1.. {
                let days_left = DaysLeft { memory: memory.days_left(), disk: disk.days_left() };
                let is_full = [days_left.memory, days_left.disk].contains(&Some(0.0));
                if !is_full || look > LOOKS_UNTIL_FULL {
                    self.vitals.lock().days_left = days_left;
                }
                if !is_full || Instant::now() >= due {
                    break;
                }
                sleep(EVERY).await;
                let room = self.room(&self.report());
                memory.amend(room.0);
                disk.amend(room.1);
            }
        }
    }

    /// The memory and the disk that the graphs can still grow into.
    fn room(&self, report: &Report) -> (u64, u64) {
        // History fills whatever memory is left, and gives way to everything else.
        let history = self.serving.get().map_or(0, |it| it.graphs.budget().spare_history_bytes());
        // The pages of the program and of its trainers' batches are resident too, but take nothing from the rows.
        let mapped = resident_bytes().map_or(0, |(all, own)| all - own);
        (
            (report.memory_limit_bytes + history + mapped).saturating_sub(report.memory_bytes),
            report.free_bytes.saturating_sub(report.reserve_bytes),
        )
    }

    async fn try_disk(self: &Arc<Self>) {
        let slower_than =
            |time: &str| Some(Cause::SlowDisk.with(format!("a write takes over {time}")));
        let mut was_slow = false;
        loop {
            sleep(EVERY).await;
            let server = self.clone();
            let mut trial = spawn_blocking(move || {
                // The ballast is a file that reserves disk space for the catalog. If the file system
                // cannot reserve space, go on without one.
                crate::ballast::adjust(server.folder.path()).ok();
                let began = Instant::now();
                server.folder.try_write().map(|()| began.elapsed())
            });
            let outcome = loop {
                match timeout(DISK_PATIENCE, &mut trial).await {
                    Ok(outcome) => break outcome.unwrap_or_else(|panic| Err(panic.into())),
                    Err(_) => self.note_disk(slower_than(&format!("{DISK_PATIENCE:?}")), true),
                }
            };
            let is_slow = outcome.as_ref().is_ok_and(|&took| took > SLOW_TRIAL);
            match outcome {
                Err(error) => self.note_disk(Some(Cause::Disk.with(error)), true),
                // A slow disk may be busy with a copy, so it is still given replicas.
                Ok(_) if is_slow && was_slow => self.note_disk(slower_than("a second"), false),
                Ok(_) => self.note_disk(None, false),
            }
            was_slow = is_slow;
        }
    }

    fn note_disk(&self, trouble: Option<Trouble>, is_broken: bool) {
        let mut vitals = self.vitals.lock();
        vitals.is_disk_broken = is_broken;
        let before = std::mem::replace(&mut vitals.write_trouble, trouble.clone());
        drop(vitals);
        match (before, trouble) {
            (None, Some(trouble)) => {
                tracing::error!(trouble = trouble.text, "the disk takes no writes")
            }
            (Some(_), None) => tracing::info!("the disk takes writes again"),
            _ => {}
        }
    }
}
