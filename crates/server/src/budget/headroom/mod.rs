//! Keeping a server's disk and memory from filling up, whichever of its graphs would fill them.
//!
//! Freeing space takes space: parts can go only after a checkpoint, and expired data only after a
//! compaction, which needs memory as well as disk. So a server keeps a *reserve* of each free, and
//! does less as it comes near either.
//!
//! | what is free | the server |
//! | --- | --- |
//! | under twice the reserve | is given no new replicas, takes no further graph, and [slows](super::brake) writes that outrun compaction |
//! | under the reserve | also refuses to store writes, which pushes back on writers |
//! | under half the reserve | also stops fetching the writes that its peers accept without it |
//!
//! What the replicas [owe](shoal_graph::Owed) to their next checkpoint, compaction or restart does not
//! count as free, and nor does what [merging](super::merging) the largest stripe takes. The memory that holds feature rows does, since rows can be read from disk.
//!
//! Whatever is about to take room first gets a [`Promise`] of it, so that two requests never count on
//! the same bytes.

mod promise;

use std::ops::{Add, Sub};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_protocol::Resource::{self, Disk, Memory};
use tokio::time::Instant;

use self::promise::Ledger;
pub(crate) use self::promise::{Promise, Purpose};
use super::audit::Cover;
use super::merging;
pub(crate) use crate::shortage::Shortage;
use crate::vitals::{Cause, Trouble};

/// After a replica that was being moved here did not fit, the server is given no new one for this long.
pub(crate) const AFTER_MISFIT: Duration = Duration::from_secs(300);
/// The same after an error of the disk, which may well have passed.
pub(crate) const AFTER_DISK_ERROR: Duration = Duration::from_secs(10);
/// A write that found too little room counts as a shortage for this long.
const AFTER_REFUSAL: Duration = Duration::from_secs(10);
/// So do writes that are put off again and again for this long.
const LASTING: Duration = Duration::from_secs(3);
/// What a write of ordinary size may need.
const ORDINARY_BYTES: u64 = 64 << 20;

/// One measurement of a disk or of memory, in bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Gauge {
    pub free: u64,
    /// At most this much would be free if no request were under way.
    pub at_rest: u64,
    /// How much must stay free.
    pub reserve: u64,
    /// No write that needs more than this will ever fit.
    pub most: u64,
    /// What would be free too, were it not kept for [merging](super::merging).
    pub for_merging: u64,
    /// What would be free if nothing were kept or [owed](shoal_graph::Owed).
    pub spare: u64,
}

/// What a replica or a write needs, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Need {
    pub disk: u64,
    /// This leaves out the feature rows that can be read from disk on demand.
    pub memory: u64,
}

/// The disk and memory that are promised to a replica while it is uploaded, copied or opened. Dropping
/// this withdraws the promise.
///
/// It keeps replicas that arrive together from counting on the same room. Writes ignore its memory until
/// the replica is being opened, since a graph that is in service comes first. They leave its disk alone
/// only if the server cannot do without the replica.
pub(crate) struct Claim {
    /// The disk for the bytes that have yet to arrive.
    disk: AtomicU64,
    memory: u64,
    is_opening: bool,
    margin: Margin,
    all: Arc<Mutex<Claimed>>,
    _cover: Cover,
}

/// The sums of all claims, of which a server may have thousands.
#[derive(Clone, Copy, Default)]
struct Claimed {
    disk: u64,
    memory: u64,
    /// The disk of the replicas that the server cannot do without.
    vital_disk: u64,
    /// The memory of the replicas that are being opened.
    opening_memory: u64,
}

impl Claim {
    /// Adds some of this claim to the sums, or takes it off them.
    fn count(&self, Need { disk, memory }: Need, change: fn(u64, u64) -> u64) {
        let all = &mut *self.all.lock();
        (all.disk, all.memory) = (change(all.disk, disk), change(all.memory, memory));
        if self.margin == Margin::Narrow {
            all.vital_disk = change(all.vital_disk, disk);
        }
        if self.is_opening {
            all.opening_memory = change(all.opening_memory, memory);
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.count(Need { disk: self.disk.load(Relaxed), memory: self.memory }, u64::sub);
    }
}

/// What a server knows of its free disk and memory. They are measured twice a second, and estimated
/// in between.
pub(crate) struct Headroom(Mutex<Estimate>);

struct Estimate {
    disk: Gauge,
    memory: Gauge,
    claims: Arc<Mutex<Claimed>>,
    ledger: Ledger,
    /// When a replica that was being moved here last did not fit.
    misfit: Option<Instant>,
    /// When any replica last found no room.
    pinched: Option<Instant>,
    /// The last refusal of a write for lack of room, and when it was.
    refusal: Option<(Trouble, Instant)>,
    /// When a request last had to wait for compaction.
    awaited: Option<Instant>,
    /// The first and the last of the latest run of writes that were put off for lack of memory.
    put_off: Option<(Instant, Instant)>,
}

/// How much of the reserves an arriving replica must leave free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Margin {
    /// Twice the reserves, so that the replicas that are here already can go on growing.
    Wide,
    /// Half the reserves, for a replica that the server cannot do without.
    Narrow,
}

impl Default for Headroom {
    fn default() -> Self {
        let ample = Gauge::new(u64::MAX, 0, 1 << 60, 0);
        let (claims, ledger, misfit, pinched, refusal, awaited, put_off) = Default::default();
        Self(Mutex::new(Estimate {
            disk: ample,
            memory: ample,
            claims,
            ledger,
            misfit,
            pinched,
            refusal,
            awaited,
            put_off,
        }))
    }
}

impl Headroom {
    pub(crate) fn measure_disk(&self, disk: Gauge) {
        self.0.lock().disk = disk;
    }

    /// The bytes of disk that are kept free.
    pub fn disk_reserve(&self) -> u64 {
        self.0.lock().disk.reserve
    }

    /// Why writes are refused, or the next large one would be.
    pub fn shortage(&self) -> Option<Trouble> {
        let Estimate { disk, memory, refusal, .. } = &*self.0.lock();
        let check =
            |resource, gauge: &Gauge| gauge.require(resource, gauge.reserve / 4 + gauge.reserve);
        let recent = refusal.as_ref().filter(|(_, when)| when.elapsed() < AFTER_REFUSAL);
        let measured = check(Disk, disk).and_then(|()| check(Memory, memory)).err();
        let cause = |it: &Shortage| if it.is_of_memory() { Cause::Memory } else { Cause::Disk };
        measured.map(|it| cause(&it).with(it)).or_else(|| recent.map(|(why, _)| why.clone()))
    }

    /// Notes why a write was refused. A large one may need far more room than the reserve, so the
    /// measurements alone do not show that its writer is stuck.
    pub fn note_refusal(&self, shortage: &Shortage) {
        let why =
            match shortage {
                Shortage::Full(Memory, _) => Cause::Memory.with(shortage),
                Shortage::Full(Disk, _) => Cause::LargeWrite
                    .with(format!("it has lately refused a write, since {shortage}")),
                Shortage::Queue => Cause::Memory
                    .with("the memory is too short for the large writes that are waiting"),
                Shortage::Busy | Shortage::Rows if self.keeps_putting_off() => Cause::Memory
                    .with("writes arrive faster than its memory can take them, and must wait"),
                _ => return,
            };
        self.0.lock().refusal = Some((why, Instant::now()));
    }

    /// Notes that a write must be sent again, and says whether that has been so for long enough to make some fail.
    fn keeps_putting_off(&self) -> bool {
        let (put_off, now) = (&mut self.0.lock().put_off, Instant::now());
        let first = put_off.filter(|it| now < it.1 + LASTING / 2).map_or(now, |it| it.0);
        *put_off = Some((first, now));
        now >= first + LASTING
    }

    /// Whether a write has just had to wait for memory that others have.
    pub(crate) fn has_just_put_off(&self) -> bool {
        self.0.lock().put_off.is_some_and(|(_, last)| last.elapsed() < LASTING / 2)
    }

    /// Has the replicas save and compact at once, since a request waits for so many of the bytes that this frees.
    pub(crate) fn await_compaction(&self, bytes: u64) {
        self.hurry_compaction();
        self.note_wanted(bytes);
    }

    /// Lifts the limits of compaction for a while.
    pub(super) fn hurry_compaction(&self) {
        self.0.lock().awaited = Some(Instant::now());
    }

    /// What writes may take before the memory counts as full, if it is short and a `backlog` of compaction has much of it.
    pub(super) fn left_if_backlogged(&self, backlog: impl FnOnce() -> u64) -> Option<u64> {
        let memory = self.0.lock().memory;
        let left = memory.free.saturating_sub(memory.reserve + memory.reserve / 4);
        (memory.is_short() && backlog() >= memory.reserve / 4).then_some(left)
    }

    /// Whether disk is so short that the server should delete the parts that it keeps only for a peer
    /// that is behind.
    pub(crate) fn is_disk_short(&self) -> bool {
        self.0.lock().disk.is_short()
    }

    /// Whether memory is so short that the replicas should compact their lists early.
    pub(crate) fn is_memory_short(&self) -> bool {
        let is_short = self.0.lock().memory.is_short();
        is_short || self.is_compaction_awaited()
    }

    /// Whether a request has lately had to wait for the memory that compaction frees.
    pub(crate) fn is_compaction_awaited(&self) -> bool {
        self.0.lock().awaited.is_some_and(|when| when.elapsed() < AFTER_REFUSAL)
    }

    /// The memory that writes may still take before they are refused.
    pub(crate) fn spare_memory(&self) -> u64 {
        let memory = self.0.lock().memory;
        memory.free.saturating_sub(memory.reserve)
    }

    /// Whether the catalog should place no further replica here.
    pub(crate) fn is_short(&self) -> bool {
        let Estimate { disk, memory, misfit, .. } = *self.0.lock();
        disk.is_short() || memory.is_short() || misfit.is_some_and(|until| Instant::now() < until)
    }

    /// Whether a replica or a write has just found no room, so that readers should give way.
    pub(crate) fn is_pinched(&self) -> bool {
        let Estimate { pinched, refusal, .. } = &*self.0.lock();
        let last = (*pinched).max(refusal.as_ref().map(|(_, when)| *when));
        last.is_some_and(|when| when.elapsed() < AFTER_REFUSAL)
    }

    pub(crate) fn free_disk(&self) -> u64 {
        self.0.lock().disk.free
    }

    /// `None` unless less than half of a reserve is free. Then it is how many more bytes of writes a
    /// replica may fetch from its peers before it stops following the log.
    pub(crate) fn overdraft_limit(&self) -> Option<u64> {
        let Estimate { disk, memory, .. } = *self.0.lock();
        let critical = [disk.unkept(), memory].into_iter().filter(|it| it.free < it.reserve / 2);
        critical.map(|it| it.reserve / 16).min()
    }

    /// Accounts for storing parts that are committed already, unless they would cut into the disk's reserve.
    pub(crate) fn spend(&self, bytes: u64) -> Result<(), Shortage> {
        let disk = &mut self.0.lock().disk;
        disk.unkept().require(Disk, bytes + disk.reserve)?;
        disk.take(bytes);
        Ok(())
    }

    /// Promises room to a replica, if it fits beside those that were promised room before.
    pub(crate) fn claim(&self, need: Need, margin: Margin) -> Result<Arc<Claim>, Shortage> {
        let mut estimate = self.0.lock();
        let (claimed, promised) = (estimate.claimed(), estimate.ledger.promised());
        let disk = estimate.disk.admit(Disk, need.disk + claimed.disk + promised.disk, margin);
        let memory = need.memory + claimed.memory + promised.memory;
        let admitted = disk.and(estimate.memory.admit(Memory, memory, margin));
        admitted.inspect_err(|_| estimate.pinched = Some(Instant::now()))?;
        Ok(estimate.add_claim(need, false, margin))
    }

    /// Fails unless a replica that takes this much `memory` would leave room for its largest merge.
    pub(crate) fn check_merge(&self, memory: u64, merge_bytes: u64) -> Result<(), Shortage> {
        let estimate = self.0.lock();
        let taken = estimate.claimed().memory + estimate.ledger.promised().memory;
        // All merges share the room that is kept for the largest.
        let further = merge_bytes.saturating_sub(estimate.memory.for_merging);
        match merge_bytes <= merging::SMALL_BYTES {
            true => Ok(()),
            false => {
                estimate.memory.require(Memory, taken + memory + further + merging::REQUEST_BYTES)
            }
        }
    }

    /// Promises memory to a replica that is being opened, whether or not it fits.
    pub(crate) fn claim_to_open(&self, memory: u64) -> Arc<Claim> {
        self.0.lock().add_claim(Need { disk: 0, memory }, true, Margin::Narrow)
    }

    /// The memory that has been promised to replicas, which feature rows must leave free.
    pub(crate) fn claimed_memory(&self) -> u64 {
        self.0.lock().claimed().memory
    }

    /// Records that a replica which the catalog is moving here did not fit or could not be written, so
    /// that the server is given none for a `rest`.
    pub(crate) fn note_misfit(&self, rest: Duration) {
        let misfit = &mut self.0.lock().misfit;
        *misfit = (*misfit).max(Some(Instant::now() + rest));
    }

    /// Accounts for the next bytes of an arriving replica, unless something else has taken their room.
    pub(crate) fn receive(
        &self,
        claim: &Claim,
        bytes: u64,
        margin: Margin,
    ) -> Result<(), Shortage> {
        let mut estimate = self.0.lock();
        estimate.disk.admit(Disk, bytes, margin)?;
        estimate.disk.take(bytes);
        let disk = bytes.min(claim.disk.load(Relaxed));
        claim.disk.fetch_sub(disk, Relaxed);
        claim.count(Need { disk, memory: 0 }, u64::sub);
        Ok(())
    }
}

impl Estimate {
    fn claimed(&self) -> Claimed {
        *self.claims.lock()
    }

    fn add_claim(&self, need: Need, is_opening: bool, margin: Margin) -> Arc<Claim> {
        let (Need { disk, memory }, all) = (need, self.claims.clone());
        let claim = Claim {
            disk: disk.into(),
            memory,
            is_opening,
            margin,
            all,
            _cover: Cover::new(memory),
        };
        claim.count(need, u64::add);
        Arc::new(claim)
    }
}

impl Gauge {
    /// The gauge of a disk or memory of this `size`, of which the replicas and the process hold `held`.
    ///
    /// What they hold may shrink, so a write of ordinary size is never said to be too large. It only
    /// finds the server full.
    pub fn new(size: u64, held: u64, free: u64, reserve: u64) -> Self {
        let most = size.saturating_sub(held + reserve).max(size / 2).max(ORDINARY_BYTES);
        Self { free, at_rest: free, reserve, most, for_merging: 0, spare: free }
    }

    fn is_short(self) -> bool {
        self.free < 2 * self.reserve
    }

    fn admit(self, resource: Resource, bytes: u64, margin: Margin) -> Result<(), Shortage> {
        let kept = match margin {
            // The disk's reserve includes an eighth of all replicas' sizes, so the new replica raises
            // it.
            Margin::Wide => 2 * (self.reserve + bytes / 8),
            Margin::Narrow => self.reserve / 2,
        };
        let gauge = if margin == Margin::Narrow { self.unkept() } else { self };
        if bytes == 0 { Ok(()) } else { gauge.require(resource, bytes + kept) }
    }

    /// Counts bytes as taken, from what is kept for merging if too few others are free.
    fn take(&mut self, bytes: u64) {
        self.for_merging = self.for_merging.saturating_sub(bytes.saturating_sub(self.free));
        self.free = self.free.saturating_sub(bytes);
    }

    /// The gauge in which what is kept for merging counts as free.
    fn unkept(self) -> Self {
        Self { free: self.free.saturating_add(self.for_merging), for_merging: 0, ..self }
    }

    fn require(self, resource: Resource, bytes: u64) -> Result<(), Shortage> {
        if self.free >= bytes {
            return Ok(());
        }
        let (free, needed) = (self.free >> 20, bytes.div_ceil(1 << 20));
        let besides = match self.for_merging >> 20 {
            0 => String::new(),
            kept => format!(", besides {kept} MiB that are kept for compacting the longest lists"),
        };
        let figures = format!("{free} MiB are free, and {needed} MiB must be{besides}");
        Err(Shortage::Full(resource, figures))
    }
}
