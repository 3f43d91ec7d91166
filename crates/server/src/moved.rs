//! Makes a data folder durable that was copied to where it is, before the server relies on it.
//!
//! `cp` and `rsync` do not sync what they write. Until the kernel has written it back, a power cut leaves
//! the files empty, and every write that was acknowledged on top of them is useless.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::thread;

use serde_json::json;
use shoal_replication::durable::is_folder;
use shoal_replication::{Folder, birthmark};

use crate::folder::{DataFolder, read_sealed, write_sealed};

/// The file that says where the folder was when all of it was last known to be on the disk.
const PLACE: &str = "place";
/// This many files are synced at once, so that they share the file system's commits.
const THREADS: usize = 16;

impl DataFolder {
    /// Syncs all that the folder holds, unless it is where its own server wrote it. `catalog` is its
    /// subfolder, which counts the backups that were copied into it.
    pub fn sync_if_moved(&self, catalog: &Folder) -> io::Result<()> {
        let (graphs, file) = (self.path().join("graphs"), self.path().join(PLACE));
        // The graphs may be on a disk of their own. Their folder is made now, so that its place is noted.
        let is_empty = !is_folder(&graphs)?;
        if is_empty && fs::create_dir(&graphs).is_err() {
            return Ok(());
        }
        let place = [birthmark(self.path())?, birthmark(&graphs)?, catalog.copies()];
        if read_sealed(&file)? != Some(place) {
            // Syncing a whole file system waits for what other programs write, which can take minutes. It is
            // the last resort, as for a file that cannot be opened.
            let folders = [self.path(), &graphs];
            if !is_empty && sync_each(folders).is_err() {
                folders
                    .iter()
                    .try_for_each(|it| io::Result::Ok(rustix::fs::syncfs(File::open(it)?)?))?;
            }
            // A server must be able to start on a full disk. It then syncs again at its next start.
            write_sealed(&file, json!(place)).ok();
        }
        Ok(())
    }
}

/// Syncs every file and folder in these, and the folders above them, which a copy may have made too.
fn sync_each(folders: [&Path; 2]) -> io::Result<()> {
    let mut paths = BTreeSet::new();
    for folder in folders {
        let folder = folder.canonicalize()?;
        paths.extend(folder.ancestors().map(Path::to_owned));
        list_all(&folder, &mut paths)?;
    }
    let paths = Vec::from_iter(paths);
    let sync = |some: &[PathBuf]| some.iter().try_for_each(|path| File::open(path)?.sync_all());
    thread::scope(|scope| {
        let shares = paths.chunks(paths.len().div_ceil(THREADS));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || sync(share))));
        threads.into_iter().try_for_each(|it| it.join().expect("syncing does not panic"))
    })
}

fn list_all(folder: &Path, paths: &mut BTreeSet<PathBuf>) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (path, kind) = (entry.path(), entry.file_type()?);
        if kind.is_dir() {
            list_all(&path, paths)?;
        }
        if kind.is_dir() || kind.is_file() {
            paths.insert(path);
        }
    }
    Ok(())
}
