//! A folder into which a replica is being received, from an importer or from a peer.
//!
//! The folder remembers which manifest it is being filled for, and each file's length says where to
//! resume. Nothing in it is trusted until [`Staging::install`] has checked every byte.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use shoal_graph::{FileEntry, Manifest, StoreError};
use shoal_replication::durable::sync_parent;

use super::folder;

/// Files are written in aligned pieces of this size.
pub(super) const PIECE_BYTES: u64 = 2 << 20;

/// The file that holds the expected manifest, until all the other files match it.
const EXPECTED: &str = ".expected";

/// A folder that is being filled. All its methods that touch the disk block.
pub(super) struct Staging {
    dir: PathBuf,
    pub manifest: Manifest,
}

impl Staging {
    /// Starts to fill `dir`. It keeps what an earlier attempt fetched of the same files, and hard-links
    /// the files that are intact in the folder `donor`. So a repair fetches only the damaged file.
    pub fn begin(dir: PathBuf, manifest: Manifest, donor: Option<&Path>) -> io::Result<Self> {
        dir.parent().map_or(Ok(()), folder::create)?;
        folder::create(&dir)?;
        let earlier =
            Self::resume(dir.clone()).map_or(Vec::new(), |staging| staging.manifest.files);
        for entry in fs::read_dir(&dir)? {
            let entry = entry?;
            let same =
                |file: &FileEntry| *entry.file_name() == *file.name && earlier.contains(file);
            if !manifest.files.iter().any(same) {
                fs::remove_file(entry.path())?;
            }
        }
        fs::write(dir.join(EXPECTED), manifest.encode())?;
        for file in &manifest.files {
            let path = dir.join(&file.name);
            if let Some(donor) = donor
                && !path.exists()
                && file.verify(donor).is_ok()
            {
                // If the link fails, the file is fetched like any other.
                let _ = fs::hard_link(donor.join(&file.name), &path);
            }
            if !path.exists() {
                File::create(&path)?;
            }
        }
        Ok(Self { dir, manifest })
    }

    /// The attempt that was last begun in `dir`.
    pub fn resume(dir: PathBuf) -> Option<Self> {
        let manifest = Manifest::decode(&fs::read(dir.join(EXPECTED)).ok()?).ok()?;
        Some(Self { dir, manifest })
    }

    /// How much of a file is here.
    pub fn held(&self, file: &FileEntry) -> u64 {
        fs::metadata(self.dir.join(&file.name)).map_or(0, |found| found.len().min(file.bytes))
    }

    /// Adds to a file. Bytes that are here already are skipped, so a piece may come twice.
    pub fn write(&self, file: &FileEntry, offset: u64, data: &[u8]) -> io::Result<()> {
        let held = self.held(file);
        if offset > held || data.len() as u64 > file.bytes - offset {
            let (name, length) = (&file.name, data.len());
            let problem = format!("{length} bytes at {offset} do not follow the {held} of {name}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        match data.get((held - offset) as usize..) {
            None | Some([]) => Ok(()),
            Some(new) => {
                File::options().write(true).open(self.dir.join(&file.name))?.write_all_at(new, held)
            }
        }
    }

    /// Checks and syncs every file, and makes the folder the replica `to`. Files that prove to be
    /// wrong are deleted, so that the next attempt fetches them again.
    pub fn install(&self, to: &Path) -> io::Result<()> {
        if let Err(error) = self.manifest.install(&self.dir) {
            // After a failed sync, what the system shows of a file may not be what the disk holds.
            let unsynced = matches!(error, StoreError::Io { .. });
            for file in &self.manifest.files {
                if self.held(file) == file.bytes && (unsynced || file.verify(&self.dir).is_err()) {
                    let _ = fs::remove_file(self.dir.join(&file.name));
                }
            }
            return Err(error.into());
        }
        fs::rename(&self.dir, to)?;
        let _ = fs::remove_file(to.join(EXPECTED));
        sync_parent(to)
    }
}
