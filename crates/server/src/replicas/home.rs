//! Where replicas lie on disk.
//!
//! ```text
//! replicas/GRAPH-PARTITION/0/         the replica as it was uploaded
//!                          N/         a later copy of it, called a generation
//!                          N.until-E/ a generation that is of a lost history if it is past epoch E
//!                          N.lost-H/  a generation that is of a lost history
//!                          upload/    an upload under way
//!                          copy/      a copy of a peer's checkpoint under way
//!                          mend/      a repair of this server's own checkpoint under way
//!                          back/      a repair of one of its earlier checkpoints under way
//! until-GRAPH-PARTITION               a limit E for all the generations, which could not be listed
//! ```
//!
//! A replica is never repaired in place. Its successor is built beside it and renamed to a number that
//! was never used, so a compaction that is still running in the old folder can do no harm. If there
//! are several generations, the one with the latest epoch counts.

use std::cmp::Reverse;
use std::fs::{self};
use std::io;
use std::path::{Path, PathBuf};

use shoal_replication::durable::{replace_file, sync_parent};
use shoal_types::{Epoch, GraphId, PartitionId};

use super::generation::Generation;
use crate::dirs::{is_absence, remove};

const UPLOAD: &str = "upload";
const COPY: &str = "copy";
const MEND: &str = "mend";
const BACK: &str = "back";
/// The names of all the folders in which a replica is gathered. A later process may append to their files.
pub(crate) const UNFINISHED: [&str; 4] = [UPLOAD, COPY, MEND, BACK];

/// The folder of one partition. All its methods that touch the disk block.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Home(PathBuf);

impl Home {
    pub fn new(root: &Path, graph: GraphId, partition: PartitionId) -> Self {
        Self(root.join(format!("{:016x}-{partition}", graph.0)))
    }

    /// Every folder under `root`, whatever its graph.
    pub fn all(root: &Path) -> io::Result<Vec<Self>> {
        fs::read_dir(root)?.map(|entry| Ok(Self(entry?.path()))).collect()
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The partition, if the folder has a name that [`Home::new`] gives.
    pub fn partition(&self) -> Option<PartitionId> {
        self.0.file_name()?.to_str()?.split_once('-')?.1.parse().ok().map(PartitionId)
    }

    pub fn upload(&self) -> PathBuf {
        self.0.join(UPLOAD)
    }

    pub fn copy(&self) -> PathBuf {
        self.0.join(COPY)
    }

    pub fn mend(&self) -> PathBuf {
        self.0.join(MEND)
    }

    pub fn back(&self) -> PathBuf {
        self.0.join(BACK)
    }

    pub fn uploaded(&self) -> PathBuf {
        self.generation(0)
    }

    pub fn generation(&self, number: u64) -> PathBuf {
        self.0.join(number.to_string())
    }

    /// The generations that are here. The one with the latest epoch is first.
    pub fn generations(&self) -> io::Result<Vec<Generation>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if is_absence(&error) => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut found = Vec::new();
        for entry in entries {
            found.extend(Generation::read(entry?.path()));
        }
        found.sort_by_key(|generation| Reverse((generation.epoch, generation.number)));
        Ok(found)
    }

    /// The folders that have been [set aside](Generation::set_aside).
    pub fn set_aside(&self) -> io::Result<Vec<PathBuf>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if is_absence(&error) => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut all: Vec<_> = entries.map(|it| Ok(it?.path())).collect::<io::Result<_>>()?;
        all.retain(|dir| {
            dir.extension().is_some_and(|it| it.as_encoded_bytes().starts_with(b"lost-"))
        });
        Ok(all)
    }

    /// The [limit](Generation::limit) that the generations are still to be given, if there is one. A
    /// damaged one reads as the lowest.
    pub fn limit(&self) -> io::Result<Option<Epoch>> {
        let bytes = match fs::read(self.limit_file()) {
            Err(error) if is_absence(&error) => return Ok(None),
            bytes => bytes?,
        };
        Ok(Some(match bytes.as_chunks() {
            ([limit, copy], []) if limit == copy => Epoch(u64::from_le_bytes(*limit)),
            _ => Epoch::IMPORT,
        }))
    }

    /// Notes a limit for generations that cannot be listed now, unless they have a lower one.
    pub fn limit_to(&self, limit: Epoch) -> io::Result<()> {
        let limit = self.limit()?.map_or(limit, |earlier| earlier.min(limit));
        replace_file(&self.limit_file(), &limit.0.to_le_bytes().repeat(2))
    }

    /// Gives the generations the limit that was noted for them. This must succeed before any of them is
    /// opened, and before another is made.
    pub fn pass_on_limit(&self) -> io::Result<()> {
        let Some(limit) = self.limit()? else { return Ok(()) };
        self.generations()?.iter().try_for_each(|generation| generation.limit_to(limit))?;
        fs::remove_file(self.limit_file())?;
        // If a crash could bring the file back, it would condemn the generations that are made later.
        sync_parent(&self.limit_file()).inspect_err(|_| drop(self.limit_to(limit)))
    }

    fn limit_file(&self) -> PathBuf {
        let name = self.0.file_name().unwrap_or_default().display();
        self.0.parent().unwrap_or(&self.0).with_file_name(format!("until-{name}"))
    }

    /// Deletes everything but `kept`, once its name is durable. What a failure leaves is deleted the next
    /// time.
    pub fn keep_only(&self, kept: &Path) {
        if sync_parent(kept).is_err() {
            return;
        }
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        entries
            .map(|entry| entry.path())
            .filter(|path| path != kept)
            .for_each(|path| remove(&path));
    }

    pub fn remove(&self) {
        remove(&self.0);
    }
}
