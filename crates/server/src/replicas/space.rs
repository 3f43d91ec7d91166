//! Keeping the disk from filling up.
//!
//! Freeing space takes space: parts can go only after a checkpoint, and expired data only after a
//! compaction. So a server keeps a *reserve* free, and does less as it comes near it. The room
//! that the next checkpoints will take does not count as free.
//!
//! | free space | the server |
//! | --- | --- |
//! | under twice the reserve | drops what only a lagging peer needs, compacts early, and is given no new replicas |
//! | under the reserve | also refuses to store writes, which pushes back on writers |
//! | under half the reserve | also stops fetching the writes that its peers accept without it |

use std::collections::{HashMap, VecDeque};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_catalog::{EpochRecord, State, WriteId};
use shoal_types::{Epoch, PartitionId};
use tokio::time::{Instant, sleep};

use super::{PartName, Replicas};

/// The reserve is this much, plus an eighth of the replicas, but at most a quarter of the disk.
const LEAST_RESERVE: u64 = 64 << 20;
const TICK: Duration = Duration::from_millis(500);
/// Parts are swept this often while there is room, and at every tick otherwise.
const SWEEP_EVERY: Duration = Duration::from_secs(10);
/// After a copy did not fit, the server is given no new replica for this long.
const AFTER_MISFIT: Duration = Duration::from_secs(300);

/// How a refusal for lack of space begins. Gateways recognise it by this.
pub(crate) const NEARLY_FULL: &str = "the disk is nearly full";

/// The size of a file system, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// What this user may still write.
    pub free: u64,
    /// Its whole size.
    pub capacity: u64,
}

impl Space {
    /// More than any server needs.
    pub const AMPLE: Self = Self { free: 1 << 60, capacity: 1 << 60 };

    /// The space on the file system that holds `path`.
    #[allow(clippy::useless_conversion, reason = "the widths differ between platforms")]
    pub fn of(path: &Path) -> io::Result<Self> {
        let disk = nix::sys::statvfs::statvfs(path)?;
        let bytes = |blocks: u64| blocks.saturating_mul(disk.fragment_size().into());
        Ok(Self {
            free: bytes(disk.blocks_available().into()),
            capacity: bytes(disk.blocks().into()),
        })
    }
}

/// How near a disk is to full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pressure {
    None,
    /// Less than twice the reserve is free.
    Short,
    /// Less than half of the reserve is free.
    Critical,
}

/// What a server knows of its free space. It is measured twice a second, and estimated in between.
pub(crate) struct Headroom(Mutex<Estimate>);

struct Estimate {
    free: u64,
    reserve: u64,
    /// When a copy last did not fit.
    misfit: Option<Instant>,
}

impl Headroom {
    pub fn new(space: Space) -> Self {
        Self(Mutex::new(Estimate { free: space.free, reserve: reserve(space, 0), misfit: None }))
    }

    /// The bytes that are kept free.
    pub fn reserve(&self) -> u64 {
        self.0.lock().reserve
    }

    /// Why writes are refused, or the next large one would be.
    pub fn shortage(&self) -> Option<String> {
        let estimate = self.0.lock();
        estimate.left_after(estimate.reserve / 4, estimate.reserve).err()
    }

    pub(super) fn pressure(&self) -> Pressure {
        match *self.0.lock() {
            Estimate { free, reserve, .. } if free < reserve / 2 => Pressure::Critical,
            Estimate { free, reserve, .. } if free < reserve * 2 => Pressure::Short,
            _ => Pressure::None,
        }
    }

    /// Whether the catalog should place no further replica here.
    pub(super) fn is_short(&self) -> bool {
        self.pressure() >= Pressure::Short
            || self.0.lock().misfit.is_some_and(|when| when.elapsed() < AFTER_MISFIT)
    }

    /// Accounts for parts that are about to be stored, unless they would cut into the reserve. They count
    /// twice, because a checkpoint must hold them too before they can be deleted.
    pub(super) fn spend(&self, bytes: u64) -> Result<(), String> {
        let mut estimate = self.0.lock();
        estimate.free = estimate.left_after(bytes, estimate.reserve)?.saturating_sub(bytes);
        Ok(())
    }

    /// Checks that a new replica of this size would leave the server with room to spare.
    pub(super) fn admit_replica(&self, bytes: u64) -> Result<(), String> {
        let mut estimate = self.0.lock();
        let fits = estimate.left_after(bytes, 2 * estimate.reserve);
        fits.map(drop).inspect_err(|_| estimate.misfit = Some(Instant::now()))
    }

    /// Checks that there is room to copy a replica that is already placed here. That may use half
    /// of the reserve, since it usually replaces an old copy.
    pub(super) fn admit_refill(&self, bytes: u64) -> Result<(), String> {
        let estimate = self.0.lock();
        estimate.left_after(bytes, estimate.reserve / 2).map(drop)
    }
}

impl Estimate {
    fn left_after(&self, bytes: u64, kept: u64) -> Result<u64, String> {
        self.free.checked_sub(bytes).filter(|&left| left >= kept).ok_or_else(|| {
            let (free, needed) = (self.free >> 20, (bytes + kept).div_ceil(1 << 20));
            format!("{NEARLY_FULL}: {free} MiB are free, and {needed} MiB must be")
        })
    }
}

fn reserve(space: Space, replica_bytes: u64) -> u64 {
    (LEAST_RESERVE + replica_bytes / 8).min(space.capacity / 4)
}

impl Replicas {
    /// Measures the disk and deletes the parts that are no longer needed, for ever.
    pub(super) async fn tend_space(self: Arc<Self>) {
        let (mut commits, mut swept) = (Commits::default(), Instant::now());
        loop {
            sleep(TICK).await;
            let state = self.ports.state();
            commits.follow(&state);
            let is_short = self.headroom.pressure() >= Pressure::Short;
            if is_short || swept.elapsed() >= SWEEP_EVERY {
                self.sweep_parts(state, commits.0.clone(), is_short).await;
                swept = Instant::now();
            }
            let replicas = || self.slots().into_iter().filter_map(|slot| slot.replica());
            let replica_bytes = replicas().map(|replica| replica.stats().disk_bytes).sum();
            // This is read first, so that a checkpoint that ends meanwhile is not missed.
            let unsaved_bytes = replicas().map(|replica| replica.unsaved_bytes()).sum();
            let space = self.ports.disk.space(&self.root).await;
            let mut estimate = self.headroom.0.lock();
            estimate.free = space.free.saturating_sub(unsaved_bytes);
            estimate.reserve = reserve(space, replica_bytes);
            self.parts.limit_files_to(estimate.reserve / 4);
        }
    }

    /// Drops the parts that were abandoned, or whose epochs the catalog has cut from the log.
    ///
    /// With `early`, it also drops those that this server has in a checkpoint. They were being kept for
    /// a peer that is behind, which will now copy the checkpoint instead.
    async fn sweep_parts(
        &self,
        state: Arc<State>,
        recent: VecDeque<Arc<EpochRecord>>,
        early: bool,
    ) {
        let (slots, parts) = (self.slots(), self.parts.clone());
        let ended: Vec<_> = slots.iter().flat_map(|slot| slot.end_loans()).collect();
        let checkpoints: HashMap<PartitionId, Epoch> = (slots.iter().filter(|_| early))
            .filter_map(|slot| Some((slot.partition, slot.replica()?.checkpointed())))
            .collect();
        let job = move || {
            drop(ended);
            let cut = recent.iter().take_while(|record| early && record.epoch <= state.log.base());
            let epochs: HashMap<WriteId, Epoch> = (cut.chain(state.log.after(Epoch(0))))
                .flat_map(|record| record.writes.iter().map(|write| (write.write, record.epoch)))
                .collect();
            parts.sweep(|PartName { write, partition }| match epochs.get(&write) {
                Some(&epoch) if epoch <= state.log.base() => false,
                Some(epoch) => checkpoints.get(&partition).is_none_or(|saved| saved < epoch),
                None => write.begun >= state.fence,
            });
        };
        self.ports.disk.run(job).await;
    }
}

/// The epochs since the catalog's fence. After the log has dropped them, they are still needed to
/// tell their parts from those of writes that may yet commit.
#[derive(Default)]
struct Commits(VecDeque<Arc<EpochRecord>>);

impl Commits {
    fn follow(&mut self, state: &State) {
        let last = self.0.back().map_or(Epoch(0), |record| record.epoch);
        self.0.extend(state.log.after(last).filter(|record| record.at >= state.fence).cloned());
        while self.0.len() > 1 && self.0[0].at < state.fence {
            self.0.pop_front();
        }
    }
}
