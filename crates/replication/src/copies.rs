//! Tells a folder from a copy of it, which may be out of date.
//!
//! A copy of a folder has another *birthmark*: its inode number and time of creation. But a backup can
//! also be copied back *into* the folder, which then keeps its own. So the folder holds a *mark*: an
//! empty subfolder that is named after its own birthmark, and is replaced from time to time. The mark in
//! a backup is therefore gone when the backup is put back. Any tool that copies it must create it anew,
//! with a birthmark that no longer fits its name. A file would not do, since `cp` writes into one that
//! exists.
//!
//! The name also counts how often that has happened, so that the finding outlives the next start.
//!
//! A backup may have no mark, as when an earlier release wrote the folder, and putting it back may delete
//! the present one. So the folder itself has the count too, as an extended attribute.
//!
//! The mark is replaced at every start and stop. A backup may also be taken of a running server, so the mark is
//! replaced before the next write once its time of access shows that something has listed it. Not every
//! backup leaves that trace, so it is also replaced at a certain age. Replacing it before every write
//! would slow the commits, and would make backups fail on a subfolder that has vanished.
//!
//! A backup that has no log leaves the present one in place, unless the folder is emptied first. So a mark also
//! says whether its folder had a log, and a log that is left over from after the backup is set aside.
//!
//! An image of the whole device keeps every birthmark, and so goes unnoticed.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, io};

use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::io::Errno;

use crate::durable::sync_parent;
use crate::store::format::LOG;

/// The age at which a mark is replaced even though nothing seems to have copied it.
const MARK_LIFE: Duration = Duration::from_secs(60);
/// The extended attribute of a folder that has had a mark.
const COUNT: &str = "user.shoal.copies";
/// A mark has a subfolder of this name while its folder has no log.
const NO_LOG: &str = "no-log";

struct Mark {
    path: PathBuf,
    /// How many times a copy had been put into the folder when this mark was made.
    copies: u64,
    is_copied: bool,
}

/// Keeps a folder's mark apart from those in its backups.
#[derive(Debug)]
pub struct Marker {
    folder: PathBuf,
    pub copies: u64,
    /// The marks that are to be replaced next. There is just one, unless the disk was full at the start.
    present: Vec<PathBuf>,
    /// When the mark was made, and its time of access then. It is `None` until this process has made one.
    made: Option<(Instant, i64)>,
    /// Whether the folder has a log, or is about to get one.
    has_log: bool,
}

impl Marker {
    /// Looks for the mark of a backup in the folder, and replaces all marks with a new one.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let marks = marks(folder)?;
        let copies = match marks.iter().map(|mark| mark.copies).max() {
            Some(counted) => counted.wrapping_add(marks.iter().any(|mark| mark.is_copied).into()),
            None => last_count(folder)?.map_or(0, |counted| counted.wrapping_add(1)),
        };
        let mut has_log = fs::exists(folder.join(LOG))?;
        if has_log && is_left_over(&marks)? {
            let aside = folder.join(format!("left-over-{copies}"));
            tracing::warn!(
                kept_in = %aside.display(),
                "a backup without a log was copied into this folder, so the later log is set aside"
            );
            set_aside(folder, &aside)?;
            has_log = false;
        }
        let present = marks.into_iter().map(|mark| mark.path).collect();
        let mut marker = Self { folder: folder.to_owned(), copies, present, made: None, has_log };
        match marker.renew() {
            // A server must be able to start on a full disk. The old marks then give the same count again.
            Err(error) if is_full(&error) => {
                tracing::warn!(%error, "cannot renew the folder's mark")
            }
            renewed => renewed?,
        }
        Ok(marker)
    }

    /// A number that stays the same for this folder, until it is copied or a copy is put into it.
    pub fn disk_id(&self) -> io::Result<u64> {
        Ok(birthmark(&self.folder)?.wrapping_add(self.copies))
    }

    /// Replaces the mark if a backup may hold it. To be called before a file of the folder changes.
    pub fn before_write(&mut self, file: &Path) {
        if file.ends_with(LOG) && !std::mem::replace(&mut self.has_log, true) {
            self.made = None;
        }
        let is_good = self.made.is_some_and(|(made, accessed)| {
            let is_unread = |mark| fs::metadata(mark).is_ok_and(|it| it.atime() == accessed);
            made.elapsed() < MARK_LIFE && self.present.iter().all(is_unread)
        });
        if !is_good {
            self.try_to_renew();
        }
    }

    /// Replaces the mark if that is possible. A write must go on even on a disk that has no room for another
    /// subfolder, and the next one tries again.
    pub fn try_to_renew(&mut self) {
        if let Err(error) = self.renew() {
            tracing::debug!(%error, "cannot renew the folder's mark");
        }
    }

    /// Makes a new mark, and then removes the old ones.
    fn renew(&mut self) -> io::Result<()> {
        self.made = None;
        let draft = self.folder.join("mark.draft");
        if self.has_log {
            fs::create_dir_all(&draft)?;
            remove_folder(&draft.join(NO_LOG))?;
        } else {
            fs::create_dir_all(draft.join(NO_LOG))?;
        }
        // With Linux's default option `relatime`, only so old a time of access is sure to be updated.
        // A server must also run on a file system that does not let it be set.
        let long_ago = fs::FileTimes::new().set_accessed(UNIX_EPOCH);
        if let Err(error) = fs::File::open(&draft)?.set_times(long_ago) {
            tracing::debug!(%error, "cannot set the time of the folder's mark");
        }
        let accessed = fs::metadata(&draft)?.atime();
        let new = self.folder.join(format!("mark-{}-{:016x}", self.copies, birthmark(&draft)?));
        fs::rename(draft, &new)?;
        self.present.retain(|old| *old != new);
        self.present.push(new.clone());
        sync_parent(&new)?;
        // Not every file system has extended attributes.
        let count = self.copies.to_le_bytes();
        if let Err(error) = setxattr(&self.folder, COUNT, &count, XattrFlags::empty()) {
            tracing::debug!(%error, "cannot note that the folder has a mark");
        }
        self.present.iter().filter(|old| **old != new).try_for_each(|old| remove_folder(old))?;
        sync_parent(&new)?;
        (self.present, self.made) = (vec![new], Some((Instant::now(), accessed)));
        Ok(())
    }
}

fn remove_folder(path: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Whether the folder was not emptied, and all that was copied into it is a backup without a log.
fn is_left_over(marks: &[Mark]) -> io::Result<bool> {
    let copied = marks.iter().filter(|mark| mark.is_copied);
    let lack_logs = copied.map(|mark| fs::exists(mark.path.join(NO_LOG)));
    let lack_logs = lack_logs.collect::<io::Result<Vec<_>>>()?;
    Ok((1..marks.len()).contains(&lack_logs.len()) && !lack_logs.contains(&false))
}

/// Moves a folder's files into another. The log goes last, so that the next start completes what a crash interrupts.
fn set_aside(folder: &Path, aside: &Path) -> io::Result<()> {
    fs::create_dir_all(aside)?;
    for entry in fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()? {
        if entry.file_type()?.is_file() && entry.file_name() != LOG {
            fs::rename(entry.path(), aside.join(entry.file_name()))?;
        }
    }
    sync_parent(aside)?;
    fs::rename(folder.join(LOG), aside.join(LOG))?;
    sync_parent(&aside.join(LOG)).and_then(|()| sync_parent(aside))
}

/// The count in the folder's last mark, if the folder is known to have had one.
fn last_count(folder: &Path) -> io::Result<Option<u64>> {
    let mut count = [0; size_of::<u64>()];
    match getxattr(folder, COUNT, &mut count) {
        Ok(_) => Ok(Some(u64::from_le_bytes(count))),
        Err(Errno::IO) => Err(Errno::IO.into()),
        // The attribute is missing, or this file system or user cannot have any.
        Err(_) => Ok(None),
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// A number that stays the same for a folder, and differs for a copy of it.
pub fn birthmark(path: &Path) -> io::Result<u64> {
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
