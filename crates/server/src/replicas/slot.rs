//! A [`Slot`] holds this server's current replica of one partition, and knows whether it may answer. It
//! stays while replicas are replaced, and has nothing to do with a node's slot inside a replica.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_graph::{BrokenInvariant, Checkpoint, Damage, FileEntry, Replica, SaveMark};
use shoal_protocol::ServerId;
use shoal_types::{Epoch, GraphId, PartitionId};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

use super::chase::{Chase, LEASE};
use super::home::Home;
use super::rehearsal::Audience;
use super::report::ReplicaReport;
use crate::meters::METERS;

/// A checkpoint that a peer copies is *lent*: its files are kept this long after the peer last asked
/// for them.
const LOAN: Duration = Duration::from_secs(30);
/// Once a peer has finished copying, any other has this long to show that it still needs the files.
const LAST_CALL: Duration = Duration::from_secs(3);
const MAX_LOANS: usize = 4;

struct Tenant {
    replica: Arc<Replica>,
    /// The newest epoch when it was opened. It answers nothing until it holds that.
    start_epoch: Epoch,
    /// Set if the replica has [halted](super::halt) at an epoch that it cannot apply. It still answers
    /// for the epochs before.
    halted: Option<BrokenInvariant>,
}

impl Tenant {
    fn serving(&self) -> Option<&Arc<Replica>> {
        (self.replica.applied() >= self.start_epoch || self.halted.is_some())
            .then_some(&self.replica)
    }
}

/// What the tasks that [save](super::saving) a partition remember of it.
#[derive(Clone, Copy, Default)]
pub(super) struct Saving {
    /// When the work that is next may begin, if it waits for its turn.
    pub turn: Option<Instant>,
    /// How often that work has failed.
    pub failures: u32,
    /// No work is proposed before this.
    pub rests_until: Option<Instant>,
    /// While this is set, only the full compaction proposes saves.
    pub is_reclaiming: bool,
    /// The number of the last order that any replica is known to have carried out. If the log no longer has
    /// that order, this replica proposes another, so that all have a mark in common again.
    pub of_peers: u64,
    /// The mark and digest of the last manifest that all replicas are known to have had.
    pub agreed: Option<(SaveMark, u64)>,
    /// The peer whose files are to be copied, because this replica's differ.
    pub model: Option<ServerId>,
    /// When that was last decided, and how often in a row before.
    pub copied_at: Option<Instant>,
    pub copies: u32,
}

pub(super) struct Slot {
    pub graph: GraphId,
    pub partition: PartitionId,
    pub home: Home,
    tenant: Mutex<Option<Tenant>>,
    /// Wakes the reads that wait for an epoch.
    advanced: Notify,
    /// The latest epoch that a read has waited for.
    wanted: watch::Sender<Epoch>,
    /// Wakes the task that must find another replica.
    pub vacated: Notify,
    loans: Mutex<Vec<(Arc<Checkpoint>, Instant)>>,
    /// When the latest loan began.
    lent_at: Mutex<Option<Instant>>,
    /// Set once a repair of this replica has finished, until the peers have been told to end their loans.
    pub has_finished_copy: AtomicBool,
    /// Whether the replica was put into service before its rows were loaded, and still lacks some.
    pub is_loading_rows: AtomicBool,
    /// While there is no replica, the checkpoint that is being repaired. Peers may need its sound files.
    pub in_repair: Mutex<Option<Checkpoint>>,
    /// The file for which that was condemned, until the first attempt to mend it.
    pub damaged_file: Mutex<Option<PathBuf>>,
    trouble: Mutex<Option<String>>,
    /// While a copy is under way, the share of its bytes that has arrived.
    pub copied: Mutex<Option<f64>>,
    /// Set once a replica was given up to make room. Its successor needs no part up to this epoch.
    pub given_up: Mutex<Option<Epoch>>,
    /// While this is set no checkpoint is offered, since it may be about to be given up.
    pub is_withdrawn: AtomicBool,
    pub audience: Mutex<Audience>,
    pub chase: Mutex<Chase>,
    pub saving: Mutex<Saving>,
    /// When a peer last asked this server to hold the log.
    log_held_at: Mutex<Option<Instant>>,
}

impl Slot {
    pub fn new(graph: GraphId, partition: PartitionId, home: Home) -> Self {
        let (tenant, advanced, vacated, loans, in_repair, trouble, copied) = Default::default();
        Self {
            graph,
            partition,
            home,
            tenant,
            advanced,
            wanted: watch::Sender::default(),
            vacated,
            loans,
            lent_at: Mutex::default(),
            has_finished_copy: AtomicBool::new(false),
            is_loading_rows: AtomicBool::new(false),
            in_repair,
            damaged_file: Mutex::default(),
            trouble,
            copied,
            given_up: Mutex::default(),
            is_withdrawn: AtomicBool::new(false),
            audience: Mutex::default(),
            chase: Mutex::default(),
            saving: Mutex::default(),
            log_held_at: Mutex::default(),
        }
    }

    /// The replica, however far behind. What it holds is right, so peers may copy it.
    pub fn replica(&self) -> Option<Arc<Replica>> {
        Some(self.tenant.lock().as_ref()?.replica.clone())
    }

    /// The replica, if it may answer clients and gateways.
    pub fn serving(&self) -> Option<Arc<Replica>> {
        self.tenant.lock().as_ref()?.serving().cloned()
    }

    /// Whether it answers, and its history does not all fit in memory.
    pub fn has_history_on_disk(&self) -> bool {
        self.serving().is_some_and(|it| it.has_old_rows_on_disk())
    }

    /// The newest epoch when the replica was opened, if it may answer.
    pub fn start_epoch(&self) -> Option<Epoch> {
        let tenant = self.tenant.lock();
        tenant.as_ref().filter(|tenant| tenant.serving().is_some()).map(|tenant| tenant.start_epoch)
    }

    /// Like [`Slot::serving`], but waits until it holds `epoch` or the time is up.
    pub async fn serving_at(&self, epoch: Epoch, until: Instant) -> Option<Arc<Replica>> {
        loop {
            // Subscribe before checking the epoch, so that no epoch applied in between is missed.
            let advanced = self.advanced.notified();
            let replica = self.serving()?;
            if replica.applied() >= epoch {
                return Some(replica);
            }
            self.wanted.send_modify(|wanted| *wanted = epoch.max(*wanted));
            if timeout_at(until, advanced).await.is_err() {
                // The epoch may be one that never comes.
                self.wanted.send_replace(Epoch(0));
                return Some(replica);
            }
        }
    }

    /// Returns once a read waits for a later epoch than this.
    pub async fn until_wanted_after(&self, epoch: Epoch) {
        drop(self.wanted.subscribe().wait_for(|&wanted| wanted > epoch).await);
    }

    /// Records what keeps the replica from working, or clears that with `None`.
    pub fn note(&self, trouble: Option<String>) {
        let mut noted = self.trouble.lock();
        if let Some(trouble) = trouble.as_ref().filter(|_| *noted != trouble) {
            tracing::warn!(partition = %self.partition, "{trouble}");
        }
        *noted = trouble;
    }

    pub fn is_troubled(&self) -> bool {
        self.trouble.lock().is_some()
    }

    pub fn report(&self) -> ReplicaReport {
        let replica = self.replica();
        let halted = self.halted().as_ref().map(describe_halt);
        let stats = replica.as_ref().map(|replica| replica.stats()).unwrap_or_default();
        ReplicaReport {
            graph: self.graph,
            partition: self.partition,
            serving: self.serving().is_some(),
            trouble: halted.or_else(|| self.trouble.lock().clone()),
            copied: *self.copied.lock(),
            held_by_pins: replica.as_ref().map(|it| it.held_by_pins()).unwrap_or_default(),
            counts: (replica.iter().filter(|it| it.schema().is_typed()))
                .flat_map(|it| it.counts_by_table())
                .collect(),
            applied: replica.map(|replica| replica.applied()).unwrap_or_default(),
            are_counts_rough: true,
            lag: Duration::ZERO,
            nodes: stats.existing_nodes,
            entries: stats.entries,
            edge_ends: stats.edge_ends,
            memory_bytes: stats.memory_bytes,
            disk_bytes: stats.disk_bytes,
        }
    }

    pub fn fill(&self, replica: Arc<Replica>, start_epoch: Epoch) {
        let former = self.tenant.lock().replace(Tenant { replica, start_epoch, halted: None });
        *self.in_repair.lock() = None;
        self.loans.lock().clear();
        self.wake_readers();
        self.note(None);
        *self.copied.lock() = None;
        drop(former);
    }

    /// To be called after each epoch is applied.
    pub fn wake_readers(&self) {
        self.advanced.notify_waiters();
    }

    /// Lets go of a replica that has moved away or is being replaced. Its files are about to be deleted, and a background
    /// task that then finds them missing must not report damage.
    pub fn close(&self) {
        let former = self.tenant.lock().take();
        self.wake_readers();
        drop(former);
    }

    /// Lets go of a replica and lends it no more, since a majority has checkpoints up to `held`.
    pub fn give_up(&self, held: Epoch) {
        self.close();
        *self.in_repair.lock() = None;
        self.loans.lock().clear();
        *self.given_up.lock() = Some(held);
    }

    /// Stops using a damaged replica at once and has it repaired, unless it has been replaced already.
    pub fn condemn(&self, replica: &Arc<Replica>, problem: &Damage) {
        if self.tenant.lock().take_if(|tenant| Arc::ptr_eq(&tenant.replica, replica)).is_some() {
            tracing::error!(partition = %self.partition, %problem, "repairing a damaged replica");
            METERS.damaged_replicas.inc();
            *self.in_repair.lock() = Some(replica.checkpoint());
            *self.damaged_file.lock() = Some(problem.path.clone());
            self.loans.lock().clear();
            self.vacated.notify_one();
            self.wake_readers();
        }
    }

    /// Records that a replica can go no further, unless it has been replaced already.
    pub fn halt(&self, replica: &Arc<Replica>, broken: BrokenInvariant) {
        let mut tenant = self.tenant.lock();
        if let Some(tenant) = tenant.as_mut().filter(|it| Arc::ptr_eq(&it.replica, replica)) {
            tracing::error!(partition = %self.partition, "{}", describe_halt(&broken));
            tenant.halted = Some(broken);
        }
    }

    /// What has halted the replica, if anything has.
    pub fn halted(&self) -> Option<BrokenInvariant> {
        self.tenant.lock().as_ref()?.halted.clone()
    }

    /// The replica, if its files may be rewritten. They must not get ahead of a copy that is to replace them.
    pub fn compactable(&self) -> Option<Arc<Replica>> {
        self.replica().filter(|_| self.halted().is_none() && self.saving.lock().model.is_none())
    }

    /// Returns the replica's checkpoint, and keeps its files for a while so that a peer can copy them.
    /// It may be a damaged one, since the peer checks each file.
    pub fn lend(&self) -> Option<Arc<Checkpoint>> {
        if self.is_withdrawn.load(SeqCst) {
            return None;
        }
        let open = self.replica().map(|replica| replica.checkpoint());
        let checkpoint = Arc::new(open.or_else(|| self.in_repair.lock().clone())?);
        let mut loans = self.loans.lock();
        loans.retain(|(lent, _)| lent.manifest() != checkpoint.manifest());
        if loans.len() >= MAX_LOANS {
            loans.sort_by_key(|(_, until)| *until);
            loans.remove(0);
        }
        loans.push((checkpoint.clone(), Instant::now() + LOAN));
        *self.lent_at.lock() = Some(Instant::now());
        Some(checkpoint)
    }

    /// When the latest loan began, if any is still running.
    pub fn lent_since(&self) -> Option<Instant> {
        self.is_lending().then(|| *self.lent_at.lock())?
    }

    /// Lets the loans run out soon, unless a peer extends them.
    pub fn shorten_loans(&self) {
        let soon = Instant::now() + LAST_CALL;
        self.loans.lock().iter_mut().for_each(|(_, until)| *until = soon.min(*until));
    }

    /// Holds the log for a peer, and extends the loans, since the peer may be checking a large file.
    pub fn hold_log(&self) {
        *self.log_held_at.lock() = Some(Instant::now());
        self.loans.lock().iter_mut().for_each(|(_, until)| *until = Instant::now() + LOAN);
    }

    /// Whether the log must [wait for a peer's copy](super::chase).
    pub fn holds_log(&self) -> bool {
        self.log_held_at.lock().is_some_and(|at| at.elapsed() < LEASE)
    }

    /// Whether a peer has lately asked for a checkpoint or its files.
    pub fn is_lending(&self) -> bool {
        self.loans.lock().iter().any(|(_, until)| *until > Instant::now())
    }

    /// Finds a lent checkpoint that has this file, and extends the loan of every checkpoint that has
    /// it.
    pub fn lent(&self, file: &FileEntry) -> Option<Arc<Checkpoint>> {
        let mut found = None;
        for (checkpoint, until) in self.loans.lock().iter_mut() {
            if checkpoint.manifest().files.contains(file) {
                *until = Instant::now() + LOAN;
                found = Some(checkpoint.clone());
            }
        }
        found
    }

    /// Ends the loans of the checkpoints that have not been purged up to an epoch. Whoever copies one must go on from a later one.
    pub fn end_loans_before(&self, purged: Epoch) -> Vec<Arc<Checkpoint>> {
        let mut loans = self.loans.lock();
        loans.extract_if(.., |it| it.0.manifest().purged() < purged).map(|it| it.0).collect()
    }

    /// Ends the loans that have run out, and returns their checkpoints. Dropping those may delete
    /// files.
    pub fn end_loans(&self) -> Vec<Arc<Checkpoint>> {
        let now = Instant::now();
        let mut loans = self.loans.lock();
        loans.extract_if(.., |(_, until)| *until <= now).map(|(checkpoint, _)| checkpoint).collect()
    }
}

/// What an operator is told of a halted replica.
fn describe_halt(broken: &BrokenInvariant) -> String {
    format!(
        "{broken}. This is a bug in Shoal: please report it. The replica keeps its files, answers up to \
         epoch {}, and takes no writes. If the partition's other replicas say the same, run `shoal export` \
         and import the result",
        broken.last_sound_epoch()
    )
}

#[cfg(test)]
mod tests {
    use shoal_graph::SegmentWriter;
    use shoal_types::{Dtype, Schema};

    use super::*;

    fn opened() -> (tempfile::TempDir, Arc<Replica>, Slot) {
        let (dir, graph, partition) = (tempfile::tempdir().unwrap(), GraphId(1), PartitionId(0));
        let schema = Schema::plain(graph, 1, 4, Dtype::Float32);
        let mut writer = SegmentWriter::create(dir.path(), &schema, partition).unwrap();
        writer.write_directory(&[]).unwrap();
        writer.finish().unwrap().install(dir.path()).unwrap();
        let replica = Arc::new(Replica::open(dir.path()).unwrap());
        let slot = Slot::new(graph, partition, Home::new(dir.path(), graph, partition));
        (dir, replica, slot)
    }

    #[test]
    fn a_purge_ends_the_loans_of_earlier_checkpoints() {
        let (_dir, replica, slot) = opened();
        slot.fill(replica, Epoch::IMPORT);
        let file = slot.lend().unwrap().manifest().files[0].clone();
        assert!(slot.end_loans_before(Epoch(0)).is_empty() && slot.lent(&file).is_some());
        assert!(slot.end_loans_before(Epoch(2)).len() == 1 && slot.lent(&file).is_none());
    }

    #[test]
    fn missing_files_count_as_damage_only_until_the_replica_has_moved_away() {
        let (_dir, replica, slot) = opened();
        for (has_moved, damaged) in [(true, 0), (false, 1)] {
            slot.fill(replica.clone(), Epoch::IMPORT);
            if has_moved {
                slot.close();
            }
            slot.condemn(
                &replica,
                &Damage { path: PathBuf::new(), problem: "it is missing".into() },
            );
            assert_eq!(METERS.damaged_replicas.get(), damaged);
        }
    }
}
