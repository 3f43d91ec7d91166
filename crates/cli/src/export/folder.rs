//! The folder that an export writes to.
//!
//! One export at a time holds it. The tables are written under `unfinished`, and are moved into place
//! only once every file is whole and synced, so an export that was cut short cannot be mistaken for a
//! backup. The edges are moved last, and the export is complete once they are there.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use shoal_import::source::DESCRIPTION;

use super::table::sync;
use crate::tables;

pub const NODES: &str = "nodes";
pub const EDGES: &str = "edges";
/// The file that lists the tables of a graph with types or groups.
pub const SCHEMA: &str = "graph.toml";
/// Where the tables are until they are complete.
const UNFINISHED: &str = "unfinished";

/// A folder that holds no finished export, and that no other export can take while this value lives.
pub struct Folder {
    pub path: PathBuf,
    unfinished: PathBuf,
    _lock: File,
}

impl Folder {
    pub fn take(out: &Path) -> Result<Self> {
        let cannot = || format!("cannot write to {}", out.display());
        let lock = fs::create_dir_all(out).and_then(|()| File::open(out)).with_context(cannot)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(
                "another export is writing to {}: wait for it, or choose another --out",
                out.display()
            ),
            // Some network file systems cannot lock a folder. An import still checks the counts.
            Err(TryLockError::Error(_)) | Ok(()) => {}
        }
        let path = fs::canonicalize(out).with_context(cannot)?;
        let folder = Self { unfinished: path.join(UNFINISHED), path, _lock: lock };
        folder.take_back_half_an_export().with_context(cannot)?;
        for path in [NODES, EDGES, DESCRIPTION, SCHEMA].map(|name| out.join(name)) {
            let is_there = exists(&path).with_context(cannot)?;
            ensure!(!is_there, "{} exists: remove it, or choose another --out", path.display());
        }
        Ok(folder)
    }

    /// Undoes what an export did that was killed after it had moved its nodes into place, and before it
    /// had moved its edges.
    fn take_back_half_an_export(&self) -> io::Result<()> {
        let has_moved = |table| -> io::Result<_> {
            Ok((exists(&self.unfinished.join(table))?, exists(&self.path.join(table))?))
        };
        if has_moved(NODES)? != (false, true) || has_moved(EDGES)? != (true, false) {
            return Ok(());
        }
        for file in [DESCRIPTION, SCHEMA].map(|name| self.path.join(name)) {
            if exists(&file)? {
                fs::remove_file(file)?;
            }
        }
        fs::rename(self.path.join(NODES), self.unfinished.join(NODES))
    }

    /// Makes an empty folder for each of the two tables, in place of what a failed export has left.
    /// Returns the folder that holds both.
    pub fn begin(&self) -> Result<&Path> {
        for folder in &[NODES, EDGES].map(|table| self.unfinished.join(table)) {
            let _ = fs::remove_dir_all(folder);
            tables::create_folder(folder)?;
        }
        Ok(&self.unfinished)
    }

    /// Moves the tables into place, with their description.
    pub fn finish(&self, description: &str, schema: Option<&str>) -> Result<()> {
        fs::write(self.unfinished.join(DESCRIPTION), description)?;
        schema.map_or(Ok(()), |text| fs::write(self.unfinished.join(SCHEMA), text))?;
        let _ = schema.is_none().then(|| fs::remove_file(self.unfinished.join(SCHEMA)));
        for name in [NODES, DESCRIPTION].into_iter().chain(schema.map(|_| SCHEMA)).chain([EDGES]) {
            sync(&self.unfinished.join(name))?;
            fs::rename(self.unfinished.join(name), self.path.join(name))?;
            sync(&self.path)?;
        }
        fs::remove_dir(&self.unfinished)?;
        self.path.parent().map_or(Ok(()), sync)
    }
}

fn exists(path: &Path) -> io::Result<bool> {
    match path.try_exists() {
        Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(false),
        answer => answer,
    }
}
