//! Changes files and folders so that the change survives a loss of power.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// Atomically replaces a file's contents, or creates the file. The new contents are durable when it returns.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("draft");
    let written = File::create(&draft).and_then(|mut file| {
        file.write_all(contents)?;
        file.sync_all()
    });
    if written.is_err() {
        // On a full disk, the half-written draft would hold the last free bytes.
        fs::remove_file(&draft).ok();
    }
    written?;
    fs::rename(&draft, path)?;
    sync_parent(path)
}

/// Whether there is a folder at `path`. Unlike [`Path::is_dir`], it does not take an error for a no.
pub fn is_folder(path: &Path) -> io::Result<bool> {
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        found => Ok(found?.is_dir()),
    }
}

/// Makes the name of a file or folder survive a loss of power.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}
