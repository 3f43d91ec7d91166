//! One copy of one partition: a folder, and the epochs applied to it since.
//!
//! Three kinds of thread share a replica. Readers load the current state and never wait. The *applier*
//! appends an epoch and publishes a new state. The *saver* carries out [orders]. It writes its files while the
//! other threads go on, and blocks the applier only to swap in what it has finished.
//!
//! Nothing applied is durable here until a checkpoint. So whoever applies parts keeps them until
//! [`Replica::checkpointed`] has passed them, and applies them again after a restart.

mod additions;
mod alone;
mod apply;
mod archive;
mod births;
mod checkpoint;
mod draft;
mod erasing;
mod excerpts;
mod groups;
mod lingering;
mod load;
mod merge;
mod nodes;
mod orders;
mod paging;
mod pending;
mod price;
mod recalled;
mod removing;
mod room;
mod round;
mod row_schedule;
mod rows;
mod saver;
mod schedule;
mod scrub;
mod sealed_memory;
mod sealing;
mod sizes;
mod unmerged;
mod versions;
mod waited;
mod work;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use arc_swap::ArcSwap;
use parking_lot::Mutex;

pub use self::orders::{NextStep, Order};
use self::pending::Orders;
pub use self::room::MergeRoom;
pub use self::round::Round;
pub use self::row_schedule::RowPolicy;
use self::saver::{Leftovers, Saver};
pub use self::sealed_memory::ListMemory;
use self::sealed_memory::SealedMemory;
use self::sizes::FormerSizes;
pub use self::sizes::Size;
pub use self::work::{RowJob, Work};
use crate::archive::Archive;
use crate::disk::folder::Folder;
use crate::disk::scratch::Scratch;
use crate::lists::appender::Appender;
use crate::lists::expiry::Expiry;
use crate::nodes::frozen::Frozen;
use crate::nodes::life::Readable;
use crate::parallel;
use crate::record::Record;
use crate::retention::Retention;
use crate::state::{ListsState, State};
use crate::{
    Epoch, FileEntry, Manifest, PartitionId, SaveMark, Schema, StoreError, View, ViewError,
};

/// One copy of one partition. Share it between threads.
pub struct Replica {
    /// As it was opened. Only the state has the tables that were added since.
    schema: Schema,
    partition: PartitionId,
    folder: Folder,
    /// Replaced only by whoever holds `applier`.
    state: ArcSwap<State>,
    /// Replaced only by whoever holds `saver`.
    manifest: ArcSwap<Manifest>,
    /// The epochs that the caller wants readable.
    wanted: ArcSwap<Retention>,
    applier: Mutex<Applier>,
    /// A thread that needs both locks takes this one before `applier`.
    saver: Mutex<Saver>,
    /// See [`Replica::is_step_awaited`].
    awaiting_saver: AtomicUsize,
    /// A thread that needs both locks takes this one after `applier`.
    orders: Mutex<Orders>,
    recent_saves: Mutex<Vec<(SaveMark, u64)>>,
    former_sizes: Mutex<FormerSizes>,
    counted: removing::Counted,
    watches: erasing::spots::Watches,
    grant: room::Grant,
    /// Whether [`Replica::archive_names`] has been called.
    archives: AtomicBool,
    /// Whether [`Replica::seal_lists`] has been called.
    seals_lists: AtomicBool,
    /// Whether [`Replica::save_nodes_by_range`] has been called.
    has_node_ranges: AtomicBool,
    /// See [`Replica::set_disk_short`].
    is_disk_short: AtomicBool,
    sealed: SealedMemory,
    recalls: waited::Recalls,
    /// Its holder alone moves tables of nodes there. It is taken before `applier`.
    scratch: Mutex<Option<Arc<Scratch>>>,
    /// How much of those tables may come back into memory. See [`Replica::limit_waking`].
    returning_bytes: Arc<AtomicU64>,
    leftovers: Mutex<Leftovers>,
}

struct Applier {
    /// For each relation, its appender, and its expiry if it has a window.
    lists: Vec<(Appender, Option<Expiry>)>,
    /// What the epochs after the checkpoint changed, in order.
    unsaved: Vec<Arc<Record>>,
    /// The memory of the records since the last order, and the digests of their rows, combined by XOR.
    unordered_bytes: u64,
    unordered_rows_digest: u64,
    /// What a pending save of the nodes must be told before their times change, for each type.
    frozen: Weak<Vec<Frozen>>,
    /// For each type.
    free: Vec<FreeSlots>,
    /// The newest schema, while it has types or relations that only later epochs add.
    learned: Option<Schema>,
}

struct FreeSlots {
    /// The slots that the last order has freed, ascending. They become vacant with the next.
    freed: Vec<u32>,
    /// The slots that hold no node. The last is used first.
    vacant: Vec<u32>,
}

/// How much a replica holds, at the last epoch applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The nodes that it stores, imported and written. One that was dropped as idle counts until
    /// compaction has freed its slot.
    pub nodes: u64,
    /// The nodes that exist at the last epoch applied.
    pub existing_nodes: u64,
    /// The entries in all its neighbor lists. One that has left the window counts until compaction has
    /// removed it.
    pub entries: u64,
    /// Twice its share of the edges that the last epoch applied holds: the sum over all partitions,
    /// halved, is the graph's edges.
    pub edge_ends: u64,
    /// An estimate of the memory that reads of recent epochs use: the rows, the lists and the nodes.
    pub memory_bytes: u64,
    /// The size of the files of its checkpoint.
    pub disk_bytes: u64,
}

/// A replica's durable state, for copying. Compaction leaves its files alone while it is held.
#[derive(Clone)]
pub struct Checkpoint {
    manifest: Arc<Manifest>,
    dir: PathBuf,
}

impl Checkpoint {
    /// The checkpoint in the folder of a replica that is not open. Its files have not been checked.
    pub fn read(dir: &Path) -> Result<Self, StoreError> {
        Ok(Self { manifest: Arc::new(Manifest::read(dir)?), dir: dir.to_owned() })
    }

    /// What to copy, and then to [install](Manifest::install).
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The folder that has the files.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Where one of the files is.
    pub fn path(&self, file: &FileEntry) -> PathBuf {
        self.dir.join(&file.name)
    }

    /// Makes a new folder that is a replica at this checkpoint, out of hard links to its files. Making
    /// the name of `dir` itself durable is left to the caller.
    pub fn link_into(&self, dir: &Path) -> std::io::Result<()> {
        std::fs::create_dir(dir)?;
        for file in &self.manifest.files {
            std::fs::hard_link(self.path(file), dir.join(&file.name))?;
            file.link_companions(&self.dir, dir);
        }
        self.manifest.draft(dir).and_then(|()| Manifest::commit(dir)).map_err(std::io::Error::other)
    }
}

impl Replica {
    /// Opens the replica in `dir` at its checkpoint, and removes what an unfinished compaction left.
    ///
    /// It reads and checks the files of lists and nodes. Damage to a row is found by the read that meets
    /// it, or by [`Replica::scrub`].
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let manifest = Arc::new(Manifest::read(dir)?);
        // The last process may have died between renaming the manifest and making that durable.
        File::open(dir).and_then(|dir| dir.sync_all()).map_err(StoreError::at(dir))?;
        let (schema, partition, epoch) =
            (manifest.schema.clone(), manifest.partition, manifest.epoch);
        let folder = Folder::new(dir);
        let layout = &manifest.layout;
        let (waited, sealed) =
            (crate::time::waited::Files::of(dir, &manifest)?, SealedMemory::default());
        let (loaded, rows) = parallel::join(
            manifest.bytes(),
            || load::load(dir, &manifest, waited.clock, &sealed.cache),
            || groups::open_all(&folder, &manifest),
        );
        let (((nodes, times), relations), rows) = (loaded?, rows?);
        waited.all.iter().try_for_each(|(file, _)| file.open(dir).map(drop))?;
        let free = nodes.iter().map(|nodes| nodes::free_slots(dir, &manifest, nodes));
        let free: Vec<_> = free.collect::<Result<_, _>>()?;
        rows.iter().for_each(|it| it.store.forget_earlier_nodes(nodes[it.of_type].births()));
        let readable = Arc::new(Readable::new(layout.kept.clone(), &nodes[0].timeline, &schema));
        let mut leftovers = Leftovers::default();
        leftovers.readable.push(Arc::downgrade(&readable));
        let (mut lists, mut writers) = (Vec::new(), Vec::new());
        for (relation, (appender, (shelves, expiry, backlog))) in
            schema.relations.iter().zip(relations)
        {
            let (own, of_type) = load::own_schema(&schema, relation.table);
            let entries = layout.lists[relation.table].entries;
            lists.push(ListsState {
                backlog: backlog.into(),
                schema: own,
                shelves,
                of_type,
                lists: appender.lists.clone(),
                entries,
                held: expiry
                    .as_ref()
                    .map_or(entries.without(layout.lists[relation.table].expired), |expiry| {
                        expiry.held
                    }),
                filled: appender.filled(),
                tail_bytes: appender.bytes(),
                expiry_bytes: expiry.as_ref().map_or(0, Expiry::bytes),
            });
            writers.push((appender, expiry));
        }
        let state = State {
            schema: schema.clone(),
            applied: epoch,
            logged: layout.logged,
            nodes,
            times,
            forgotten: waited.clock,
            waited: waited.into(),
            lists,
            rows,
            archive: Archive::open(&folder, &manifest)?,
            readable,
            layout: Arc::new(layout.clone()),
            vacant: free.iter().map(FreeSlots::count).sum(),
            unsaved_bytes: 0,
        };
        let replica = Self {
            schema,
            partition,
            folder: folder.clone(),
            state: ArcSwap::from_pointee(state),
            wanted: ArcSwap::from_pointee(layout.kept.clone()),
            applier: Mutex::new(Applier {
                lists: writers,
                unsaved: Vec::new(),
                unordered_bytes: 0,
                unordered_rows_digest: 0,
                frozen: Weak::new(),
                free,
                learned: None,
            }),
            saver: Mutex::new(Saver::new(folder)),
            orders: Mutex::default(),
            recent_saves: Mutex::new(vec![(manifest.save, manifest.digest())]),
            former_sizes: Mutex::default(),
            counted: Default::default(),
            watches: Default::default(),
            grant: Box::new(|_| Ok(())),
            archives: false.into(),
            seals_lists: false.into(),
            has_node_ranges: false.into(),
            awaiting_saver: 0.into(),
            is_disk_short: false.into(),
            sealed,
            recalls: Default::default(),
            scratch: Mutex::default(),
            returning_bytes: Arc::new(u64::MAX.into()),
            leftovers: Mutex::new(leftovers),
            manifest: ArcSwap::new(manifest),
        };
        replica.plan_segments();
        replica.recount()?;
        replica.sweep(&replica.saver.lock())?;
        Ok(replica)
    }

    /// The graph's schema when the replica was opened. Its tables and rules can have changed since.
    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// The schema with the tables that it has now.
    pub fn present_schema(&self) -> Schema {
        self.state.load().schema.clone()
    }

    /// Which partition this is a copy of.
    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    /// The newest epoch that can be read.
    pub fn applied(&self) -> Epoch {
        self.state.load().applied
    }

    /// The epoch at which the replica would open after a crash.
    pub fn checkpointed(&self) -> Epoch {
        self.manifest.load().epoch
    }

    /// How much it holds. See also [`Replica::recount`].
    pub fn stats(&self) -> Stats {
        let (state, manifest) = (self.state.load(), self.manifest.load());
        let stored = |it: &ListsState| it.entries.without(state.layout.lists[it.table()].expired);
        let lists = Vec::from_iter(state.lists.iter().map(|it| (it, state.held(it))));
        Stats {
            nodes: state.stored_nodes(),
            existing_nodes: state.existing_nodes().sum(),
            entries: lists
                .iter()
                .map(|(it, all)| stored(it).entries + all.without(it.held).entries)
                .sum(),
            edge_ends: lists
                .iter()
                .map(|(it, all)| all.without(state.removed(it)).edge_ends(it.schema.relation()))
                .sum(),
            memory_bytes: self.fixed_bytes() + self.row_memory().wanted_bytes,
            disk_bytes: manifest.bytes(),
        }
    }

    /// The nodes of each type, and the entries of each relation, that the last epoch applied has.
    pub fn counts_by_table(&self) -> Vec<(crate::TableId, u64)> {
        let state = self.state.load();
        let types = state.schema.node_types.iter().map(|it| it.table).zip(state.existing_nodes());
        types
            .chain(
                state
                    .lists
                    .iter()
                    .map(|it| (it.table(), state.held(it).without(state.removed(it)).entries)),
            )
            .collect()
    }

    /// An estimate of the memory that it cannot do without: all but the feature rows. That includes the tables of
    /// nodes that are [on the disk](Replica::page_out_nodes) for now.
    pub fn fixed_bytes(&self) -> u64 {
        let state = self.state.load();
        self.settled_bytes()
            + state.lists.iter().map(|it| it.tail_bytes).sum::<u64>()
            + state.unsaved_bytes
            + self.leaving_bytes()
            + state.rows.iter().map(|it| it.recent.bytes()).sum::<u64>()
            + self.row_memory().index_bytes
    }

    /// The further memory that its groups of features take, however few rows they have.
    pub fn overhead_bytes(&self) -> u64 {
        self.stores().map(|store| store.least_bytes()).sum()
    }

    /// The part of [`Replica::fixed_bytes`] that does not shrink by itself, as recent writes do when they are
    /// saved and compacted, and versions of rows when their epochs expire.
    pub fn settled_bytes(&self) -> u64 {
        let state = self.state.load();
        state
            .lists
            .iter()
            .map(|it| it.lists.stripe_bytes() + it.shelves.resident_bytes + it.expiry_bytes)
            .sum::<u64>()
            + state
                .nodes
                .iter()
                .map(|it| it.bytes() + it.out_bytes())
                .chain(state.times.iter().map(|it| it.bytes()))
                .sum::<u64>()
                .saturating_sub(self.leaving_bytes())
            + state.archive.memory_bytes()
    }

    /// For each pin, the bytes that are kept for it: replaced rows, and entries that have left the
    /// window. Bytes that several pins need are counted for each of them. Compaction keeps it up to
    /// date.
    pub fn held_by_pins(&self) -> Vec<(Epoch, u64)> {
        let (state, mut held) = (self.state.load(), std::collections::BTreeMap::new());
        let (kept, horizon_at) = (&self.manifest.load().layout.kept, &|it| self.horizon_at(it));
        let of_rows = state.rows.iter().flat_map(|it| {
            it.store.held_by_pins().into_iter().chain(it.store.sealed_for_pins(kept, horizon_at))
        });
        let of_lists = state.layout.stripes().flat_map(|(stripe, _)| stripe.held.iter().copied());
        of_rows
            .chain(of_lists)
            .chain(self.segments_for_pins(&state))
            .chain(self.groups_for_pins())
            .for_each(|(pin, bytes)| *held.entry(pin).or_default() += bytes);
        held.into_iter().collect()
    }

    /// Says which epochs must stay readable: the pins, and all from `horizon` on, which here is the
    /// oldest retained epoch and not a time. The others expire at once, and compaction forgets them.
    /// Until this is first called, all epochs that the files hold are kept.
    pub fn retain(&self, horizon: Epoch, pins: &[Epoch]) {
        self.wanted.store(Arc::new(Retention::new(horizon, pins.iter().copied())));
    }

    /// The partition as it was at `epoch`. [`View::of`] chooses a table. It [may block](Replica::must_recall).
    pub fn view(&self, epoch: Epoch) -> Result<View, ViewError> {
        let state = self.state.load_full();
        if epoch > state.applied {
            return Err(ViewError::NotYet);
        }
        let is_kept = || {
            state.readable.note_read(epoch);
            self.state.load().readable.epochs.holds(epoch)
        };
        if self.wanted.load().holds(epoch) && state.readable.epochs.holds(epoch) && is_kept() {
            View::new(self.recall(state, epoch)?, epoch)
        } else {
            Err(ViewError::Expired)
        }
    }

    /// The files as of [`Replica::checkpointed`].
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { manifest: self.manifest.load_full(), dir: self.folder.dir.clone() }
    }
}

impl FreeSlots {
    fn count(&self) -> u64 {
        (self.vacant.len() + self.freed.len()) as u64
    }
}
