//! A folder into which a replica is being received, from an importer or from a peer.
//!
//! The folder remembers which manifest it is being filled for, and each file's length says where to
//! resume. Nothing in it is trusted until [`Staging::install`] has checked every byte. The exception is
//! the sealed files of a replica that is in use, and has only fallen behind. They may be terabytes, and reading them
//! would take so long that the new copy fell behind too. For the same reason, the first attempt to mend a long history
//! reads only the sealed file that was found damaged.
//!
//! A file here may be a hard link to the only copy of a replica's file. So none is ever truncated or
//! overwritten: bytes are only appended, and a wrong file is unlinked.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use shoal_catalog::Digest;
use shoal_graph::{Checkpoint, FileEntry, Manifest, StoreError};
use shoal_replication::durable::sync_parent;

use crate::dirs;

/// Files are written in aligned pieces of this size.
pub(super) const PIECE_BYTES: u64 = 2 << 20;

/// The file that holds the expected manifest, until all the other files match it.
const EXPECTED: &str = ".expected";

/// The digest by which the catalog knows an import's manifest.
pub(super) fn import_digest(manifest: &Manifest) -> Digest {
    manifest.uploaded_as.map_or_else(|| Digest::of(&manifest.encode()), Digest)
}

/// Leaves out each folder whose copy of `file` is only a link to that of an earlier one. Blocks.
pub(super) fn distinct<'a>(
    folders: impl IntoIterator<Item = &'a PathBuf>,
    file: &FileEntry,
) -> impl Iterator<Item = &'a PathBuf> {
    let mut seen = HashSet::new();
    let inode = |dir: &Path| fs::metadata(dir.join(&file.name)).ok().map(|it| (it.dev(), it.ino()));
    folders.into_iter().filter(move |dir| inode(dir).is_none_or(|inode| seen.insert(inode)))
}

/// A folder that is being filled. All its methods that touch the disk block.
/// A checkpoint whose sealed files are taken without being read. Reads and the scrub go on checking them.
pub(super) struct Trust {
    pub checkpoint: Checkpoint,
    pub but: Option<PathBuf>,
}

impl Trust {
    /// The trust in a checkpoint that has a damaged file. Unless it has a long history, all of it is worth reading.
    pub fn despite(checkpoint: Checkpoint, damaged: PathBuf) -> Option<Self> {
        let is_known = checkpoint.manifest().files.iter().any(|it| checkpoint.path(it) == damaged);
        (is_known && checkpoint.manifest().has_long_history())
            .then_some(Self { checkpoint, but: Some(damaged) })
    }

    fn covers(&self, file: &FileEntry) -> bool {
        file.is_sealed()
            && self.but != Some(self.checkpoint.path(file))
            && self.checkpoint.manifest().files.contains(file)
    }
}

pub(super) struct Staging {
    dir: PathBuf,
    pub manifest: Manifest,
    /// The files that need not be checked or synced again.
    trusted: Mutex<Vec<FileEntry>>,
}

impl Staging {
    /// Starts to fill `dir`. It keeps what an earlier attempt fetched of the same files, and hard-links
    /// the files that are intact in one of the folders `donors`. So a repair fetches only the damaged file.
    pub fn begin(
        dir: PathBuf,
        manifest: Manifest,
        donors: &[PathBuf],
        trust: Option<&Trust>,
    ) -> io::Result<Self> {
        dir.parent().map_or(Ok(()), dirs::create)?;
        dirs::create(&dir)?;
        let earlier = Self::resume(dir.clone())?.map_or(Vec::new(), |it| it.manifest.files);
        for entry in fs::read_dir(&dir)? {
            let entry = entry?;
            let name = entry.file_name();
            let same = |file: &FileEntry| file.goes_by(&name) && earlier.contains(file);
            if !manifest.files.iter().any(same) {
                fs::remove_file(entry.path())?;
            }
        }
        fs::write(dir.join(EXPECTED), manifest.encode())?;
        let this = Self { dir, manifest, trusted: Mutex::default() };
        for (file, _) in this.lacking()? {
            if let Some(own) = trust.filter(|it| it.covers(&file)).map(|it| &it.checkpoint)
                && fs::hard_link(own.path(&file), this.dir.join(&file.name)).is_ok()
            {
                file.link_companions(own.dir(), &this.dir);
                this.trusted.lock().push(file);
                continue;
            }
            let is_intact = |donor: &&PathBuf| file.verify_on_disk(donor, &mut |_| true).is_ok();
            if let Some(donor) = distinct(donors, &file).find(is_intact) {
                this.discard(&file)?;
                // If the link fails, the file is lacking like any other, until the next attempt.
                let _ = fs::hard_link(donor.join(&file.name), this.dir.join(&file.name));
                file.link_companions(donor, &this.dir);
            }
        }
        Ok(this)
    }

    /// The attempt that was last begun in `dir`, unless there was none or its manifest is damaged.
    pub fn resume(dir: PathBuf) -> io::Result<Option<Self>> {
        match fs::read(dir.join(EXPECTED)) {
            Err(error) if dirs::is_absence(&error) => Ok(None),
            bytes => Ok(Manifest::decode(&bytes?).ok().map(|manifest| Self {
                dir,
                manifest,
                trusted: Mutex::default(),
            })),
        }
    }

    /// How much of a file is here.
    pub fn held(&self, file: &FileEntry) -> io::Result<u64> {
        match fs::metadata(self.dir.join(&file.name)) {
            Err(error) if dirs::is_absence(&error) => Ok(0),
            found => Ok(found?.len().min(file.bytes)),
        }
    }

    /// The files that are not complete, each with how much of it is here.
    pub fn lacking(&self) -> io::Result<Vec<(FileEntry, u64)>> {
        let mut lacking = Vec::new();
        for file in &self.manifest.files {
            let held = self.held(file)?;
            lacking.extend((held < file.bytes).then(|| (file.clone(), held)));
        }
        Ok(lacking)
    }

    /// Whether a complete file matches its checksum. If not, it is discarded.
    pub fn check(&self, file: &FileEntry) -> io::Result<bool> {
        match file.verify(&self.dir) {
            Err(StoreError::Damaged(_)) => self.discard(file).map(|()| false),
            verified => Ok(verified.map(|()| true)?),
        }
    }

    /// As [`Staging::check`], for a file that has just arrived. A sealed one also gets its companions and is synced
    /// while the kernel still has it in memory, so that [`Staging::install`] need not read a long history again.
    pub fn finish(&self, file: &FileEntry) -> io::Result<bool> {
        if !file.is_sealed() {
            return self.check(file);
        }
        match file.settle(&self.dir) {
            Ok(()) => self.trusted.lock().push(file.clone()),
            Err(StoreError::Damaged(_)) => return self.discard(file).map(|()| false),
            // After a failed sync, what the system shows of a file may not be what the disk holds.
            Err(error) => return self.discard(file).and(Err(error.into())),
        }
        Ok(true)
    }

    /// The memory that the replica will need. Its files must all be here.
    pub fn footprint(&self) -> io::Result<u64> {
        match self.manifest.needed_memory(&self.dir) {
            Ok(footprint) => Ok(footprint),
            Err(error) => {
                // A wrong file is deleted, so that the next attempt fetches it again.
                self.manifest.files.iter().try_for_each(|file| self.check(file).map(drop))?;
                Err(error.into())
            }
        }
    }

    fn discard(&self, file: &FileEntry) -> io::Result<()> {
        self.trusted.lock().retain(|it| it != file);
        match fs::remove_file(self.dir.join(&file.name)) {
            Err(error) if dirs::is_absence(&error) => Ok(()),
            removed => removed,
        }
    }

    /// Adds to a file. Bytes that are here already are skipped, so a piece may come twice.
    pub fn write(&self, file: &FileEntry, offset: u64, data: &[u8]) -> io::Result<()> {
        let held = self.held(file)?;
        if offset > held || data.len() as u64 > file.bytes - offset {
            let (name, length) = (&file.name, data.len());
            let problem = format!("{length} bytes at {offset} do not follow the {held} of {name}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        match data.get((held - offset) as usize..) {
            None | Some([]) => Ok(()),
            Some(new) => {
                let path = self.dir.join(&file.name);
                File::options()
                    .write(true)
                    .create(true)
                    .truncate(false)
                    .open(path)?
                    .write_all_at(new, held)
            }
        }
    }

    /// Checks and syncs every file, and makes the folder the replica `to`. Files that prove to be
    /// wrong are deleted, so that the next attempt fetches them again.
    pub fn install(&self, to: &Path) -> io::Result<()> {
        let trusted = self.trusted.lock().clone();
        if let Err(error) = self.manifest.install_trusting(&self.dir, &trusted) {
            // After a failed sync, what the system shows of a file may not be what the disk holds.
            let unsynced = matches!(error, StoreError::Io { .. });
            for file in &self.manifest.files {
                if self.held(file)? == file.bytes && (unsynced || file.verify(&self.dir).is_err()) {
                    self.discard(file)?;
                }
            }
            return Err(error.into());
        }
        fs::rename(&self.dir, to)?;
        // A folder whose name may not be durable must not pass for an installed one.
        sync_parent(to).inspect_err(|_| drop(fs::rename(to, &self.dir)))?;
        let _ = fs::remove_file(to.join(EXPECTED));
        Ok(())
    }
}
