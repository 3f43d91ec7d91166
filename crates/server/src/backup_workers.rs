//! Lends this machine to backups and restores, if the operator has said where backups are kept.
//!
//! Each command gets a worker, which is started and watched as [an import's](crate::import_worker) is. Several may
//! run at once, since a backup that follows the writes never ends. A worker leaves nothing behind.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shoal_protocol::Error;
use shoal_protocol::proto::{WorkerInput, WorkerOutput};
use tokio::sync::Semaphore;
use tonic::Streaming;

use crate::Config;
use crate::import_worker::{Replies, channel, options_of, relay, shortage, spawn};

/// The subfolder of the data folder that holds a folder for each worker.
const FOLDER: &str = "backup-scratch";
const MOST_WORKERS: usize = 16;

pub(crate) struct BackupWorkers {
    folder: PathBuf,
    /// The options that every worker gets, unless this server starts none.
    options: Option<Vec<OsString>>,
    places: Arc<Semaphore>,
}

impl BackupWorkers {
    /// Deletes what the workers of an earlier process have left.
    pub fn new(data: &Path, config: &Config) -> Self {
        let folder = data.join(FOLDER);
        std::fs::remove_dir_all(&folder).ok();
        let is_allowed = config.backup_to.iter().any(|it| !it.is_empty());
        let options = is_allowed.then(|| options_of(config, &config.backup_to));
        Self { folder, options, places: Arc::new(Semaphore::new(MOST_WORKERS)) }
    }

    /// Starts a worker, which ends with `inputs`. `reserve` tells the disk that the server keeps free.
    pub fn start(
        &self,
        first: WorkerInput,
        inputs: Streaming<WorkerInput>,
        reserve: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Result<Replies<WorkerOutput>, Error> {
        let unwilling = || Error::InvalidArgument("it was started without --backup-to".into());
        let options = self.options.as_ref().ok_or_else(unwilling)?;
        let place = self.places.clone().try_acquire_owned();
        let place = place.map_err(|_| Error::unavailable("it works for too many backups"))?;
        let folder = self.folder.join(format!("{:016x}", rand::random::<u64>()));
        let (child, lent_bytes) = spawn("backup-worker", &folder, reserve(), options)
            .map_err(|cause| Error::unavailable(format!("cannot start a worker: {cause}")))?;
        let (worker, (sender, replies)) = (child.id().map(|id| (id, lent_bytes)), channel());
        tokio::spawn(async move {
            tokio::select! {
                _ = relay(child, first, inputs, &sender) => {}
                why = shortage(&folder, &reserve, worker) => {
                    tracing::warn!("ended a backup's worker, since {why}");
                }
            }
            tokio::fs::remove_dir_all(&folder).await.ok();
            drop(place);
        });
        Ok(replies)
    }
}
