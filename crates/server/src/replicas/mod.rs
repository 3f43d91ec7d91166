//! This server's replicas. Each is the import, plus the parts that the log of epochs names, in order.
//!
//! Partitions have no leader. Replicas ask each other only for bytes, and the catalog alone says which
//! writes count. Gateways put parts in the [part store](crate::parts), where readers cannot see them. For each
//! partition that the catalog places here, one task opens a replica or makes a [`copy`] of a peer's,
//! and has it [`follow`] the log. A [`slot`] here is the holder of a partition's current replica,
//! through which others reach it. A restart, an old disk, an empty disk and damage all just leave a
//! replica behind, and it catches up in the same way. It answers nothing until it holds the epoch that
//! was newest when it was opened, unless a bug has made it [`halt`] before that.
//!
//! | subject | modules |
//! | --- | --- |
//! | following the log | [`follow`], [`applying`], [`halt`], [`reserved`], [`backlog`], [`chase`], [`reading`] |
//! | saving, compacting and freeing | [`saving`], [`upkeep`], [`space`], [`memory`], [`strays`], [`erasing`], [`purging`] |
//! | getting a replica | [`repair`], [`upload`], [`staging`], [`rehearsal`] |
//! | answering | [`holdings`] for reads, [`answering`] and [`answer`] for other servers, [`roll_call`] |
//! | the folders, and restores | [`home`], [`generation`], [`earlier`], [`lineage`], [`origin`], [`inventory`] |
//!
//! Sockets and threads are reached through [`ports`](crate::ports), so that tests can simulate them.

mod answer;
pub(crate) mod answering;
mod applying;
mod backlog;
mod chase;
mod duty;
mod earlier;
mod erasing;
mod follow;
mod generation;
mod halt;
pub(crate) mod holdings;
pub(crate) mod home;
mod inventory;
mod lineage;
mod memory;
mod origin;
mod purging;
mod reading;
mod rehearsal;
mod relaying;
mod repair;
mod report;
mod reserved;
mod roll_call;
mod room_ahead;
mod saving;
mod slot;
mod space;
mod staging;
mod strays;
mod ties;
mod upkeep;
pub(crate) mod upload;

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use shoal_catalog::{Sources, State};
use shoal_graph::Damage;
use shoal_graph::Replica;
use shoal_protocol::ServerId;
use shoal_types::{Epoch, GraphId, PartitionId};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until};

pub use self::applying::apply_epoch;
use self::earlier::Earlier;
pub(crate) use self::earlier::REACH;
use self::home::Home;
pub(crate) use self::inventory::Inventory;
use self::lineage::LineageFile;
pub(crate) use self::lineage::last_shared_epoch;
pub(crate) use self::purging::PurgeReport;
use self::repair::copy;
use self::repair::tenancy::Tenancy;
use self::repair::traffic::Traffic;
pub(crate) use self::report::ReplicaReport;
use self::reserved::Reserved;
pub use self::saving::due::{Circumstances, due_work};
use self::slot::Slot;
use crate::budget::Budget;
use crate::budget::headroom::{Claim, Headroom};
use crate::budget::small_jobs::OwnPlace;
use crate::dirs;
use crate::parts::{Appender, PartStore};
use crate::ports::{Ports, next_beat};

/// Thousands of replicas may be opened together, and must leave threads for storing writes.
const FOLDER_JOBS: usize = 32;

/// All that this process holds of one graph.
pub struct Replicas {
    ports: Ports,
    /// The newest epoch when this process opened the graph.
    start_epoch: Epoch,
    opened: Instant,
    root: PathBuf,
    lineage: LineageFile,
    earlier: Arc<Earlier>,
    parts: Arc<PartStore>,
    slots: RwLock<BTreeMap<PartitionId, Arc<Slot>>>,
    /// One for each partition that this process has ever held.
    tenancies: Mutex<BTreeMap<PartitionId, Arc<Tenancy>>>,
    /// A permit for each job on the replicas' folders that may run at once.
    folder_jobs: Arc<Semaphore>,
    budget: Arc<Budget>,
    /// The server's free disk and memory, which all its graphs share.
    headroom: Arc<Headroom>,
    /// The room that is promised to each partition of an import, until its replica is open.
    upload_claims: Mutex<BTreeMap<PartitionId, Arc<Claim>>>,
    upload_footprints: upload::Footprints,
    /// The room that is promised to stored parts, until they are applied.
    reserved: Reserved,
    uncollected: relaying::Uncollected,
    roll_call: roll_call::Waiting,
    wakers: saving::Wakers,
    pub(crate) purge: Mutex<PurgeReport>,
    own_place: OwnPlace,
    copies_made: AtomicU64,
    traffic: Traffic,
    duties: Mutex<duty::Duties>,
    /// Held while an upload's folder is changed, since two importers may send the same partition.
    upload_locks: Mutex<BTreeMap<PartitionId, Arc<Mutex<()>>>>,
}

impl Replicas {
    /// Opens the replicas in the folder `data`. They do no work unless the returned future, which never
    /// ends, is polled.
    ///
    /// The mirror must already show this process's incarnation, and `start_epoch` must be at least the
    /// epoch that was newest when the catalog gave it. Commits up to that epoch may rely on parts that
    /// an earlier process stored here and that are now lost, so the replicas must reach it before they
    /// answer.
    pub async fn open(
        data: &Path,
        start_epoch: Epoch,
        ports: Ports,
        budget: Arc<Budget>,
    ) -> io::Result<(Arc<Self>, impl Future<Output = ()> + Send + use<>)> {
        let (root, parts) = (data.join("replicas"), data.join("parts"));
        let job = move || {
            dirs::create(&root).map_err(dirs::error_in(&root))?;
            io::Result::Ok((root, PartStore::open(parts.clone()).map_err(dirs::error_in(&parts))?))
        };
        let (root, (parts, appender)) = ports.disk.run(job).await?;
        let lineage = LineageFile::open(data.join("lineage"), &root, &ports).await?;
        let graph = ports.state().schema().map(|schema| schema.graph).unwrap_or_default();
        let (data, homes, shared) = (data.to_owned(), root.clone(), lineage.shared);
        let job = move || Earlier::open(&data, shared, |it| Home::new(&homes, graph, it));
        let earlier = Arc::new(ports.disk.run(job).await?);
        let replicas = Arc::new(Self {
            traffic: Traffic::new(ports.disk.memory().total_bytes),
            duties: Mutex::default(),
            lineage,
            earlier,
            ports,
            start_epoch,
            opened: Instant::now(),
            root,
            parts,
            slots: RwLock::default(),
            tenancies: Mutex::default(),
            folder_jobs: Arc::new(Semaphore::new(FOLDER_JOBS)),
            headroom: budget.headroom.clone(),
            upload_claims: Mutex::default(),
            upload_footprints: upload::Footprints::default(),
            reserved: Reserved::default(),
            uncollected: relaying::Uncollected::default(),
            roll_call: roll_call::Waiting::default(),
            budget,
            wakers: saving::Wakers::default(),
            purge: Mutex::default(),
            own_place: OwnPlace::default(),
            copies_made: AtomicU64::new(0),
            upload_locks: Mutex::default(),
        });
        replicas.measure_disk().await;
        replicas.budget.measure(&replicas.ports.disk).await;
        Ok((replicas.clone(), replicas.run(appender)))
    }

    /// The replica of a partition, if this server has one that may answer.
    pub fn serving(&self, partition: PartitionId) -> Option<Arc<Replica>> {
        self.slot(partition)?.serving()
    }

    /// Stops using a partition's replica, which may be damaged anywhere, and has it repaired.
    pub fn condemn(&self, partition: PartitionId, problem: &str) {
        self.condemn_for(partition, &Damage { path: "a file".into(), problem: problem.into() });
    }

    fn condemn_for(&self, partition: PartitionId, damage: &Damage) {
        if let Some(slot) = self.slot(partition)
            && let Some(replica) = slot.replica()
        {
            slot.condemn(&replica, damage);
        }
    }

    pub(crate) fn ports(&self) -> &Ports {
        &self.ports
    }

    pub(crate) fn budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    pub(crate) fn reports(&self) -> Vec<ReplicaReport> {
        self.slots().iter().map(|slot| slot.report()).collect()
    }

    /// Each replica that is serving, with the newest epoch that it has applied.
    fn held(&self) -> Vec<(PartitionId, Epoch)> {
        let held = |slot: &Arc<Slot>| Some((slot.partition, slot.serving()?.applied()));
        self.slots.read().values().filter_map(held).collect()
    }

    /// The newest epoch when this server started, or last opened a replica.
    fn latest_start_epoch(&self) -> Epoch {
        let slots = self.slots.read();
        slots.values().filter_map(|slot| slot.start_epoch()).fold(self.start_epoch, Epoch::max)
    }

    /// When this server is next to do what all do once in each `period`. Servers that were started together have
    /// their turns at different times.
    fn next_turn(&self, period: Duration) -> Instant {
        let share = self.ports.me.server.rank() as f64 / u64::MAX as f64;
        next_beat(self.opened + period.mul_f64(share), period)
    }

    /// Waits for at most `period`. The loops that use this wake together, which costs far less than each by itself.
    async fn tick(&self, period: Duration) {
        sleep_until(next_beat(self.opened, period)).await;
    }

    fn slot(&self, partition: PartitionId) -> Option<Arc<Slot>> {
        self.slots.read().get(&partition).cloned()
    }

    fn slots(&self) -> Vec<Arc<Slot>> {
        self.slots.read().values().cloned().collect()
    }

    fn home(&self, graph: GraphId, partition: PartitionId) -> Home {
        Home::new(&self.root, graph, partition)
    }

    /// The other servers that this one asks for a partition's parts and files. Those that are known to
    /// be silent come last.
    fn peers_of(&self, state: &State, partition: PartitionId) -> Vec<ServerId> {
        self.sources_of(state, partition).servers
    }

    fn sources_of(&self, state: &State, partition: PartitionId) -> Sources {
        let mut sources = state.layout.sources(partition, self.ports.me.server);
        let silence = |peer: &_| state.layout.servers.get(peer).map(|peer| peer.silent_since);
        sources.servers.sort_by_key(silence);
        sources
    }

    /// Runs every task, and keeps a slot for exactly the partitions that are placed here.
    async fn run(self: Arc<Self>, appender: Appender) {
        let mut tasks = JoinSet::new();
        tasks.spawn(appender.run(self.ports.disk.clone()));
        self.start_saving(&mut tasks);
        tasks.spawn(self.clone().keep_earlier());
        tasks.spawn(self.clone().scrub());
        tasks.spawn(self.clone().tend_space());
        tasks.spawn(self.clone().return_loans());
        tasks.spawn(self.clone().retry_parts());
        tasks.spawn(self.clone().manage_memory());
        tasks.spawn(self.clone().keep_measuring());
        tasks.spawn(self.clone().scrub_memory());
        tasks.spawn(self.clone().report());
        tasks.spawn(self.clone().report_purges());
        tasks.spawn(self.clone().offer_places());
        tasks.spawn(self.clone().hold_roll_calls());
        tasks.spawn(self.clone().bound_log());
        tasks.spawn(self.clone().chase_log());
        let mut keepers = BTreeMap::new();
        loop {
            let (state, is_done) = self.rearrange(&mut tasks, &mut keepers).await;
            let is_due = |new: &State| match is_done {
                true => new.layout.version != state.layout.version,
                false => new.revision > state.revision,
            };
            tokio::select! {
                biased;
                Some(ended) = tasks.join_next() => {
                    if let Some(panic) = ended.err().and_then(|error| error.try_into_panic().ok()) {
                        std::panic::resume_unwind(panic);
                    }
                }
                _ = self.ports.state_where(is_due) => {}
            }
        }
    }

    /// Opens and closes slots, and deletes folders, to match the catalog's placement. Returns the state
    /// that it used, and false if some folders have yet to be deleted.
    async fn rearrange(
        self: &Arc<Self>,
        tasks: &mut JoinSet<()>,
        keepers: &mut BTreeMap<PartitionId, AbortHandle>,
    ) -> (Arc<State>, bool) {
        // List the folders before reading the state. Otherwise a folder that a newer state asked for
        // could be taken as left over, and deleted.
        let root = self.root.clone();
        let mut stale = self.ports.disk.run(move || Home::all(&root)).await.unwrap_or_default();
        let state = self.ports.state();
        let mut homes = BTreeMap::new();
        if let Some(schema) = state.schema() {
            let held = state.layout.kept_by(self.ports.me.server);
            homes.extend(held.map(|partition| (partition, self.home(schema.graph, partition))));
        }
        self.upload_claims.lock().retain(|partition, _| homes.contains_key(partition));
        let held = HashSet::<&Path>::from_iter(homes.values().map(Home::path));
        stale.retain(|home| !held.contains(home.path()));

        for slot in self.slots().iter().filter(|slot| !homes.contains_key(&slot.partition)) {
            self.slots.write().remove(&slot.partition);
            slot.close();
        }
        keepers.retain(|partition, keeper| {
            if !homes.contains_key(partition) {
                tracing::info!(%partition, "dropping a replica that has moved away");
                keeper.abort();
            }
            homes.contains_key(partition)
        });
        if let Some(schema) = state.schema().filter(|_| state.newest() >= Epoch::IMPORT) {
            for (partition, home) in homes {
                keepers.entry(partition).or_insert_with(|| {
                    let slot = Arc::new(Slot::new(schema.graph, partition, home));
                    self.slots.write().insert(partition, slot.clone());
                    let replicas = self.clone();
                    tasks.spawn(async move {
                        let maintain = copy::maintain(replicas.clone(), slot.clone());
                        tokio::join!(biased; maintain, replicas.rehearse(&slot));
                    })
                });
            }
        }
        let is_done = self.delete_strays(&state, stale).await;
        (state, is_done)
    }
}
