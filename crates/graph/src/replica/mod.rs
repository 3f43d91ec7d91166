//! One copy of one partition: a folder, and the epochs applied to it since.
//!
//! Three kinds of thread share a replica. Readers load the current state and never wait. The *applier*
//! appends to the delta and publishes a new state for each epoch. The *compactor* writes files beside
//! them both, and holds the applier up only to swap in what it has finished.
//!
//! Nothing applied is durable here until a compaction: whoever applies parts keeps them until
//! [`Replica::checkpointed`] has passed them, and applies them again after a restart.

mod apply;
mod checkpoint;
mod compact;
mod fold;
mod footprint;
mod rows;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;

use self::compact::{Compactor, Leftovers};
use crate::delta::Appender;
use crate::delta::pile::Pile;
use crate::disk::base::{Base, Imported};
use crate::disk::changes::Changes;
use crate::disk::folder::{Folder, Kind};
use crate::retention::Retention;
use crate::rows::RowStore;
use crate::state::State;
use crate::{Damage, Epoch, FileEntry, Manifest, PartitionId, Schema, StoreError, View, ViewError};

/// One copy of one partition. Share it between threads.
pub struct Replica {
    schema: Schema,
    partition: PartitionId,
    folder: Folder,
    /// Replaced only by whoever holds `applier`.
    state: ArcSwap<State>,
    /// Replaced only by whoever holds `compactor`.
    manifest: ArcSwap<Manifest>,
    /// The epochs that the caller wants readable.
    wanted: ArcSwap<Retention>,
    applier: Mutex<Applier>,
    /// Taken before `applier`.
    compactor: Mutex<Compactor>,
    leftovers: Mutex<Leftovers>,
    rows: Arc<RowStore>,
}

struct Applier {
    appender: Appender,
    /// What the epochs after the checkpoint changed, in order.
    unsaved: Vec<Arc<Changes>>,
}

/// How much a replica holds, at the last epoch applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Imported and written.
    pub nodes: u64,
    /// In all its lists.
    pub entries: u64,
    /// Twice its share of the edges: the sum over all partitions, halved, is the graph's edges.
    pub edge_ends: u64,
    /// An estimate of the memory that reads of recent epochs use: the rows, the delta, and the files they touch.
    pub memory_bytes: u64,
    /// In the files of its checkpoint.
    pub disk_bytes: u64,
}

/// A replica's durable state, for copying. Compaction leaves its files alone while it is held.
#[derive(Clone)]
pub struct Checkpoint {
    manifest: Arc<Manifest>,
    dir: PathBuf,
}

impl Checkpoint {
    /// What to copy, and then to [install](Manifest::install).
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Where one of the files is.
    pub fn path(&self, file: &FileEntry) -> PathBuf {
        self.dir.join(&file.name)
    }
}

impl Replica {
    /// Opens the replica in `dir` at its checkpoint, and removes what an unfinished compaction left.
    ///
    /// It finds files that are missing or of the wrong length. Other damage is found by the read that
    /// meets it, or by [`Replica::scrub`].
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let manifest = Arc::new(Manifest::read(dir)?);
        // The last process may have died between renaming the manifest and making that durable.
        File::open(dir).and_then(|dir| dir.sync_all()).map_err(StoreError::at(dir))?;
        let Manifest { schema, partition, epoch, .. } = *manifest;
        let folder = Folder::new(dir, &schema, partition);
        let base = Base::open(&folder, &manifest, Arc::new(Imported::open(&folder, &manifest)?))?;
        let appender = Self::replay(dir, &manifest, &base)?;
        let rows = Arc::new(RowStore::open(&folder, &manifest, appender.tally.nodes)?);
        let state = State {
            applied: epoch,
            tally: appender.tally,
            base: Arc::new(base),
            delta: appender.delta.clone(),
            recent: Pile::default(),
            recent_since: epoch,
            delta_bytes: appender.bytes(),
            unsaved_bytes: 0,
        };
        let replica = Self {
            schema,
            partition,
            folder,
            state: ArcSwap::from_pointee(state),
            wanted: ArcSwap::from_pointee(manifest.layout.kept.clone()),
            applier: Mutex::new(Applier { appender, unsaved: Vec::new() }),
            compactor: Mutex::new(Compactor::new(&manifest)),
            leftovers: Mutex::default(),
            rows,
            manifest: ArcSwap::new(manifest),
        };
        replica.sweep(&replica.compactor.lock())?;
        Ok(replica)
    }

    /// Rebuilds the delta from the checkpoints since the base.
    fn replay(dir: &Path, manifest: &Manifest, base: &Base) -> Result<Appender, StoreError> {
        let (mut appender, mut last) = (Appender::new(base), base.layout.epoch);
        for file in manifest.files_of(Kind::Changes) {
            Changes::replay(dir, file, |changes| {
                let fits = last < changes.epoch
                    && changes.epoch <= manifest.epoch
                    && changes.fits(appender.tally);
                if fits {
                    appender.replay(changes, base.layout.kept.tick(changes.epoch));
                    last = changes.epoch;
                }
                fits
            })?;
        }
        Ok(appender)
    }

    /// The graph's schema.
    pub fn schema(&self) -> &Schema {
        &self.schema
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

    /// How much it holds.
    pub fn stats(&self) -> Stats {
        let (state, manifest) = (self.state.load(), self.manifest.load());
        let rows = self.rows.memory();
        Stats {
            nodes: state.tally.nodes.into(),
            entries: state.tally.entries,
            edge_ends: state.tally.edge_ends(&self.schema),
            memory_bytes: footprint::list_bytes(&state)
                + state.unsaved_bytes
                + rows.wanted_bytes
                + rows.index_bytes,
            disk_bytes: manifest.bytes(),
        }
    }

    /// Says which epochs must stay readable: the pins, and all from the horizon on. The others expire at
    /// once, and compaction forgets them. Until it is first called, all that the files hold are kept.
    pub fn retain(&self, horizon: Epoch, pins: &[Epoch]) {
        self.wanted.store(Arc::new(Retention::new(horizon, pins.iter().copied())));
    }

    /// The partition as it was at `epoch`.
    pub fn view(&self, epoch: Epoch) -> Result<View, ViewError> {
        let state = self.state.load_full();
        if epoch > state.applied {
            Err(ViewError::NotYet)
        } else if self.wanted.load().holds(epoch) && state.base.layout.kept.holds(epoch) {
            let lease = self.rows.lease(epoch).ok_or(ViewError::Expired)?;
            Ok(View::new(state, epoch, lease))
        } else {
            Err(ViewError::Expired)
        }
    }

    /// The files as of [`Replica::checkpointed`].
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { manifest: self.manifest.load_full(), dir: self.folder.dir.clone() }
    }

    /// Reads every file to find damage that no read has met. `pace` is told each amount read, and may sleep.
    pub fn scrub(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        let (dir, checkpoint) = (&self.folder.dir, self.checkpoint());
        match Manifest::read(dir) {
            Err(StoreError::Absent(_)) => Err(Damage::new(dir, "its manifest is missing"))?,
            manifest => manifest?,
        };
        checkpoint.manifest.files.iter().try_for_each(|file| {
            file.read(dir, &mut |piece| {
                pace(piece.len() as u64);
                Ok(())
            })
        })
    }
}
