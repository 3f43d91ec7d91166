//! Makes a data folder durable that was copied to where it is, before the server relies on it.
//!
//! `cp` and `rsync` do not sync what they write. Until the kernel has written it back, a power cut leaves
//! the files empty, and every write that was acknowledged on top of them is useless.

use std::fs::{self, File};
use std::io;

use serde_json::json;
use shoal_replication::durable::is_folder;
use shoal_replication::{Folder, birthmark};

use crate::folder::{DataFolder, read_sealed, write_sealed};

/// The file that says where the folder was when all of it was last known to be on the disk.
const PLACE: &str = "place";

impl DataFolder {
    /// Syncs the folder's file systems, unless it is where its own server wrote it. `catalog` is its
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
            for folder in [self.path(), &graphs].into_iter().filter(|_| !is_empty) {
                rustix::fs::syncfs(File::open(folder)?)?;
            }
            // A server must be able to start on a full disk. It then syncs again at its next start.
            write_sealed(&file, json!(place)).ok();
        }
        Ok(())
    }
}
