//! What is known of one numbered [folder](super::home) of a partition, which may be damaged.

use std::path::{Path, PathBuf};
use std::{fs, io};

use shoal_graph::{Checkpoint, FileEntry, StoreError};
use shoal_replication::durable::sync_parent;
use shoal_types::Epoch;

use crate::dirs::is_absence;

/// A folder that holds or held a replica. All its methods that touch the disk block.
pub(super) struct Generation {
    pub dir: PathBuf,
    pub number: u64,
    /// Its manifest, or why that cannot be had.
    pub checkpoint: Result<Checkpoint, StoreError>,
    /// It holds no write of a later epoch. Without a manifest, the names of the files tell this. If those
    /// cannot be read either, it may hold any write up to its limit.
    pub epoch: Epoch,
    /// Set if the manifest could not be read when the [lineage](super::lineage) was checked. The folder
    /// is of the catalog's history only if the manifest's epoch is no later than this.
    pub limit: Option<Epoch>,
}

impl Generation {
    /// Looks at a folder. It returns `None` if the folder is gone, or is not named like a generation.
    pub fn read(dir: PathBuf) -> Option<Self> {
        let (number, limit) = parse_name(&dir)?;
        let unknown = Epoch(u64::MAX);
        let checkpoint = Checkpoint::read(&dir);
        let epoch = match &checkpoint {
            Ok(checkpoint) => checkpoint.manifest().epoch,
            Err(_) => match latest_in_names(&dir) {
                Err(error) if is_absence(&error) => return None,
                latest => latest.unwrap_or(unknown).min(limit.unwrap_or(unknown)),
            },
        };
        Some(Self { dir, number, checkpoint, epoch, limit })
    }

    /// The memory that opening it takes, without the feature rows.
    pub fn opening_bytes(&self) -> u64 {
        self.checkpoint.as_ref().map_or(0, |it| it.manifest().least_footprint())
    }

    /// Whether its manifest, now that it can be read, shows it to be of a lost history.
    pub fn is_past_limit(&self) -> bool {
        self.limit.is_some_and(|limit| self.epoch > limit)
    }

    /// Gives the folder a limit, unless it has a lower one.
    pub fn limit_to(&self, limit: Epoch) -> io::Result<()> {
        if self.limit.is_some_and(|earlier| earlier <= limit) {
            return Ok(());
        }
        self.rename(&format!("until-{limit}"))
    }

    /// Renames the folder, so that it no longer counts as a generation.
    pub fn set_aside(&self, history: impl std::fmt::Display) -> io::Result<()> {
        tracing::warn!(replica = %self.dir.display(), "this replica is of a lost history");
        let (mut name, mut number) = (format!("lost-{history}"), 1);
        while fs::exists(self.dir.with_extension(&name))? {
            number += 1;
            name = format!("lost-{history}-{number}");
        }
        self.rename(&name)
    }

    fn rename(&self, extension: &str) -> io::Result<()> {
        fs::rename(&self.dir, self.dir.with_extension(extension))?;
        sync_parent(&self.dir)
    }
}

/// The number and the limit in a name such as `7` or `7.until-120`.
fn parse_name(dir: &Path) -> Option<(u64, Option<Epoch>)> {
    let name = dir.file_name()?.to_str()?;
    Some(match name.split_once(".until-") {
        Some((number, limit)) => (number.parse().ok()?, Some(Epoch(limit.parse().ok()?))),
        None => (name.parse().ok()?, None),
    })
}

fn latest_in_names(dir: &Path) -> io::Result<Epoch> {
    fs::read_dir(dir)?.try_fold(Epoch::IMPORT, |latest, entry| {
        let epoch = entry?.file_name().to_str().and_then(FileEntry::epoch_in);
        Ok(epoch.map_or(latest, |epoch| epoch.max(latest)))
    })
}
