//! The state that all of a server's tasks and calls share.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shoal_catalog::State;
use shoal_catalog::histories::{Comparison, Side};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::backup_workers::BackupWorkers;
use crate::catalog::{Member, Mirror, Peers, Proposer};
use crate::folder::DataFolder;
use crate::import_worker::ImportWorker;
use crate::serving::Serving;
use crate::vitals::Vitals;

/// The term and index of the last entry of a Raft log.
type LogEnd = (u64, u64);

/// What every call to this process can reach.
pub(crate) struct Server {
    /// The address under which the cluster lists this server.
    pub address: String,
    pub zone: Option<String>,
    /// As [`Config::takes_readers`](crate::Config::takes_readers).
    pub takes_readers: bool,
    pub folder: DataFolder,
    pub import_worker: ImportWorker,
    pub backup_workers: BackupWorkers,
    pub peers: Peers,
    pub member: Member,
    pub mirror: Mirror,
    pub proposer: Proposer,
    pub vitals: Mutex<Vitals>,
    /// The other servers' addresses, from the command line and from the data folder.
    pub contacts: Vec<String>,
    /// The cluster's founders, from the data folder or else from the command line.
    pub founders: Vec<String>,
    /// This is notified once `shoal restore` has chosen this server's copy of the catalog to begin the
    /// new history from.
    pub restoring: Notify,
    /// This is locked while this server is making a restore, from before it seals the others' holds.
    pub deciding: tokio::sync::Mutex<()>,
    /// When `shoal restore` last called this server, or was last answered by it.
    pub attended: Mutex<Option<Instant>>,
    /// The root catalog at the end of the log, when that was last replayed.
    pub replayed: tokio::sync::Mutex<Option<(LogEnd, Arc<State>)>>,
    /// The other history that this server last met.
    pub met: Mutex<Option<(Side, Comparison)>>,
    /// Why the last attempt to open the graphs' folders failed, if it did.
    pub opening_error: Mutex<Option<String>>,
    /// This is set once the catalog has let this process start.
    pub serving: OnceLock<Serving>,
}
