//! Tells a folder from a copy of it, which may be out of date.
//!
//! A copy of a folder has another *birthmark*: its inode number and time of creation. But a backup can
//! also be copied back *into* the folder, which then keeps its own. So the folder holds a *mark*: an
//! empty subfolder that is named after its own birthmark, and is replaced at every start. The mark in a
//! backup is therefore long gone when the backup is put back. Any tool that copies it must create it
//! anew, with a birthmark that no longer fits its name. A file would not do, since `cp` writes into one
//! that exists.
//!
//! The name also counts how often that has happened, so that the finding outlives the next start.
//!
//! An image of the whole device keeps every birthmark, and so goes unnoticed.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{fs, io};

use crate::durable::sync_parent;

struct Mark {
    path: PathBuf,
    /// How many times a copy had been put into the folder when this mark was made.
    copies: u64,
    is_copied: bool,
}

/// A number that stays the same for this folder, until it is copied or a copy is put into it.
pub fn disk_id(folder: &Path) -> io::Result<u64> {
    let marks = marks(folder)?;
    let counted = marks.iter().map(|mark| mark.copies).max().unwrap_or(0);
    let copies = counted.wrapping_add(marks.iter().any(|mark| mark.is_copied).into());
    match renew(folder, marks, copies) {
        // A server must be able to start on a full disk. The old marks then give the same count again.
        Err(error) if is_full(&error) => tracing::warn!(%error, "cannot renew the folder's mark"),
        renewed => renewed?,
    }
    Ok(birthmark(folder)?.wrapping_add(copies))
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn birthmark(path: &Path) -> io::Result<u64> {
    let metadata = fs::metadata(path)?;
    // Not every file system records the time of creation.
    let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(metadata.ino().rotate_left(32) ^ born.unwrap_or_default().as_nanos() as u64)
}

/// The folder's marks. There are several after a crash, or if a backup has been copied over it.
fn marks(folder: &Path) -> io::Result<Vec<Mark>> {
    let mut marks = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if let Some((copies, named)) = parse_name(&path) {
            marks.push(Mark { copies, is_copied: birthmark(&path)? != named, path });
        }
    }
    Ok(marks)
}

fn parse_name(path: &Path) -> Option<(u64, u64)> {
    let (copies, birthmark) = path.file_name()?.to_str()?.strip_prefix("mark-")?.split_once('-')?;
    Some((copies.parse().ok()?, u64::from_str_radix(birthmark, 16).ok()?))
}

/// Makes a new mark, and then removes the `old` ones.
fn renew(folder: &Path, old: Vec<Mark>, copies: u64) -> io::Result<()> {
    let draft = folder.join("mark.draft");
    fs::create_dir_all(&draft)?;
    let new = folder.join(format!("mark-{copies}-{:016x}", birthmark(&draft)?));
    fs::rename(draft, &new)?;
    sync_parent(&new)?;
    old.iter()
        .filter(|mark| mark.path != new)
        .try_for_each(|mark| fs::remove_dir_all(&mark.path))?;
    sync_parent(&new)
}
