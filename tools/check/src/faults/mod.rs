//! The faults that are injected into the servers.
//!
//! Each fault begins on a healthy cluster, lasts some seconds, and is undone. Then the cluster must
//! become healthy again by itself. This module says what each fault consists of, and [`shoal_injector`]
//! causes it. Only the parts of the injector that need no root are used.

mod backups;
mod compound;
mod feeds;
mod limits;
mod memory;
mod moves;
mod restores;
mod rig;
mod single;
mod status;
mod zones;

use rand::Rng;
use rand::seq::SliceRandom;
use strum::VariantArray;

use crate::timed::Pace;
pub use backups::Follower;
pub use restores::PendingRestore;
pub use rig::Rig;
pub use zones::ZONES;

/// A kind of fault.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    strum::IntoStaticStr,
    strum::EnumString,
    VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL, and a restart.
    Kill,
    /// SIGTERM, and a restart.
    Stop,
    /// SIGSTOP, and SIGCONT.
    Pause,
    /// One server is cut off from all other servers and from the clients.
    Cut,
    /// One server is cut from the others, while clients still reach it.
    CutFromServers,
    /// Nothing reaches one server, but what it sends still arrives.
    CutInbound,
    /// Everything reaches one server, but nothing that it sends arrives.
    CutOutbound,
    /// One server's links delay and lose packets, and reset connections.
    LossAndDelay,
    /// One server falls silent, and returns without what it had not synced.
    PowerLoss,
    /// One server returns with an empty disk.
    Wipe,
    /// One server returns with an earlier copy of its disk.
    Rollback,
    /// One server returns with files cut short.
    TornFiles,
    /// One server returns with bits flipped.
    FlipStopped,
    /// Bits flip under a running server.
    FlipRunning,
    /// One server's writes fail.
    FullDisk,
    /// One server's fsyncs fail.
    FailedFsync,
    /// One server's time of day jumps, by up to ten years either way.
    ClockJump,
    /// One server can start no thread.
    NoThreads,
    /// One server can open no file or socket.
    NoDescriptors,
    /// Look-ups of one server's host name get no reply, and every connection has to be made again.
    SilentName,
    /// One server misses writes, and catches up under a tight limit on its memory.
    MemoryLimit,
    /// One server's replicas are moved to others by an operator, and it is then added again.
    Drain,
    /// One server dies, its replicas are rebuilt on others, and it returns.
    Replace,
    /// Every server loses power at once.
    PowerLossAll,
    /// More readers connect to every server than it may have descriptors, and it can start no thread.
    Crowd,
    /// Two replicas of a partition die, freeze or are cut off. Then one of them returns.
    TwoReplicasGone,
    /// The disks of two replicas of a partition fill or fail.
    TwoDisksFail,
    /// Every disk shrinks until little or nothing is free, and one server restarts meanwhile.
    DiskLimit,
    /// The catalog's leader is left in a minority of servers, while clients reach both sides.
    Split,
    /// No server reaches any other, while clients reach all.
    NoCatalog,
    /// Of the two replicas that saved some writes, one dies and the other returns with an old or empty
    /// disk.
    Trap,
    /// Of the catalog's members that saved some entries, one returns with an old or empty disk and the
    /// others die.
    CatalogTrap,
    /// Kills, pauses, power losses, cuts, failed fsyncs and one lost disk, one on top of another.
    Storm,
    /// The faults of `Storm`, while one server's replicas are being moved to others.
    DrainInStorm,
    /// Every data folder is replaced with an earlier copy.
    FoldersPutBack,
    /// Every disk is replaced with an earlier image, which the servers cannot tell from a restart.
    ImagesPutBack,
    /// Every disk is replaced with an earlier image, a majority of the catalog's members lose their
    /// catalog files, and `shoal restore` is run.
    Restore,
    /// All servers of one of three zones die, freeze, lose power or are cut off.
    ZoneDown,
    /// One feed runs at a quarter of the others' speed, while a server fails. Then it catches up.
    FeedLags,
    /// One feed writes nothing, while a server fails. Then it goes on where it was, and catches up.
    FeedStops,
}

/// A fault, and for one that hits a single server, whether that is to be the catalog's leader.
#[derive(Clone, Copy, Debug)]
pub struct PlannedFault {
    fault: Fault,
    on_leader: bool,
}

impl Fault {
    /// Whether the cluster goes back to an earlier epoch after it.
    pub fn needs_restore(self) -> bool {
        matches!(self, Self::FoldersPutBack | Self::ImagesPutBack | Self::Restore)
    }

    /// Every kind.
    pub const ALL: &[Self] = Self::VARIANTS;

    /// Whether only a graph with feeds can have it.
    pub fn needs_feeds(self) -> bool {
        matches!(self, Self::FeedLags | Self::FeedStops)
    }

    /// Whether the fault hits a single server. Those are the variants that are declared before
    /// `PowerLossAll`.
    fn hits_one(self) -> bool {
        self < Self::PowerLossAll
    }
}

/// Chooses `count` faults of these kinds, without repeating a kind before all have been used. Half
/// of them hit the leader.
pub fn deal(kinds: &[Fault], count: usize, random: &mut impl Rng) -> Vec<PlannedFault> {
    let mut deck = kinds.to_vec();
    deck.shuffle(random);
    let planned = |fault| PlannedFault { fault, on_leader: random.random() };
    deck.into_iter().cycle().take(count).map(planned).collect()
}

impl Rig<'_> {
    /// Inflicts one fault, undoes it, and waits for the cluster to heal. For a fault that puts old
    /// disks back, this only takes the copies and returns a [`PendingRestore`]. The caller stops the
    /// load, and then passes that to [`Rig::restore`].
    pub fn inflict(
        &mut self,
        PlannedFault { fault, on_leader }: PlannedFault,
    ) -> anyhow::Result<Option<PendingRestore>> {
        let victim = self.victim(on_leader);
        let leads = if on_leader && fault.hits_one() { " of the leader" } else { "" };
        self.recorder.next_fault(format!("{}{leads}", <&str>::from(fault)));
        match fault {
            Fault::Drain => self.drain(victim, false)?,
            Fault::DrainInStorm => self.drain(victim, true)?,
            Fault::Replace => self.replace(victim)?,
            Fault::PowerLossAll => self.power_loss_all()?,
            Fault::TwoReplicasGone => self.two_replicas_gone(victim)?,
            Fault::TwoDisksFail => self.two_disks_fail(victim)?,
            Fault::DiskLimit => self.disk_limit(victim)?,
            Fault::MemoryLimit => self.memory_limit(victim)?,
            Fault::Crowd => self.crowd()?,
            Fault::Split => self.split(),
            Fault::NoCatalog => self.no_catalog(),
            Fault::Trap => self.partition_trap(victim)?,
            Fault::CatalogTrap => self.catalog_trap()?,
            Fault::Storm => self.storm()?,
            Fault::ZoneDown => self.zone_down(victim)?,
            Fault::FeedLags => self.slow_feed(Pace::Lagging, victim)?,
            Fault::FeedStops => self.slow_feed(Pace::Stopped, victim)?,
            Fault::FoldersPutBack | Fault::ImagesPutBack | Fault::Restore => {
                return self.copy_every_disk(fault).map(Some);
            }
            _ => self.single(fault, victim)?,
        }
        self.recover().map(|()| None)
    }
}
