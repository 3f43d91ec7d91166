//! A backup's objects as the files of a folder. Only a file that is not found counts as absent: any other error is
//! returned. The functions that return no stream block.

use std::fs::{self, File, ReadDir};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Take, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, stream};
use tokio::task::spawn_blocking;

use super::listing::{Listed, Names};

/// Objects are written here first.
const UNFINISHED: &str = "unfinished";
/// What has lain there for this long was left by a process that was killed.
const ABANDONED: Duration = Duration::from_secs(3600);
/// Reading and listing show their progress after so many bytes and names.
const CHUNK_BYTES: u64 = 2 << 20;
const BATCH_NAMES: usize = 256;

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The absolute form of a path that need not exist yet.
pub fn resolved(path: &Path) -> io::Result<PathBuf> {
    fs::canonicalize(path).or_else(|_| {
        let path = std::path::absolute(path)?;
        let Some((parent, name)) = path.parent().zip(path.file_name()) else { return Ok(path) };
        Ok(resolved(parent)?.join(name))
    })
}

pub fn write(root: &Path, name: &str, pieces: &[Bytes], must_be_new: bool) -> io::Result<bool> {
    let (path, unfinished) = (root.join(name), root.join(UNFINISHED));
    let parent = path.parent().unwrap_or(root);
    [parent, &unfinished].into_iter().try_for_each(create_folder)?;
    for left in fs::read_dir(&unfinished)?.flatten() {
        let age =
            left.metadata().and_then(|it| it.modified()).map(|it| it.elapsed().unwrap_or_default());
        if age.is_ok_and(|age| age > ABANDONED) {
            let _ = fs::remove_file(left.path());
        }
    }
    let mut file = tempfile::Builder::new().make_in(unfinished, |path| File::create_new(path))?;
    pieces.iter().try_for_each(|piece| file.write_all(piece))?;
    file.as_file().sync_all()?;
    match if must_be_new { file.persist_noclobber(&path) } else { file.persist(&path) } {
        Err(refusal) if refusal.error.kind() == ErrorKind::AlreadyExists => return Ok(false),
        persisted => persisted?,
    };
    File::open(parent)?.sync_all().map(|()| true)
}

fn create_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    fs::create_dir_all(folder)?;
    File::open(parent)?.sync_all()
}

/// Opens a file or a range of it.
pub fn open(path: &Path, range: Option<Range<u64>>) -> io::Result<Option<Take<File>>> {
    let Some(mut file) = unless_absent(File::open(path))? else { return Ok(None) };
    let Range { start, end } = range.unwrap_or(0..file.metadata()?.len());
    file.seek(SeekFrom::Start(start))?;
    Ok(Some(file.take(end.saturating_sub(start))))
}

pub fn chunks(file: Take<File>) -> impl Stream<Item = io::Result<Bytes>> {
    let next = |mut file: Take<File>| {
        let mut chunk = Vec::with_capacity(CHUNK_BYTES.min(file.limit()) as usize);
        file.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk)?;
        Ok((!chunk.is_empty()).then(|| (chunk.into(), file)))
    };
    stream::try_unfold(file, move |file| async move {
        if file.limit() == 0 { Ok(None) } else { spawn_blocking(move || next(file)).await? }
    })
}

pub fn size(path: &Path) -> io::Result<Option<u64>> {
    Ok(unless_absent(fs::metadata(path))?.map(|it| it.len()))
}

pub fn delete(path: &Path) -> io::Result<()> {
    unless_absent(fs::remove_file(path)).map(drop)
}

/// Lists files in batches, some of which may be empty.
pub fn list(root: Arc<PathBuf>, names: Names) -> impl Stream<Item = io::Result<Vec<Listed>>> {
    let next = move |entries: Option<ReadDir>| {
        let open = || unless_absent(fs::read_dir(root.join(&names.folder)));
        let Some(mut entries) = entries.map_or_else(open, |it| Ok(Some(it)))? else {
            return Ok(None);
        };
        let (mut batch, mut has_any) = (Vec::new(), false);
        for entry in entries.by_ref().take(BATCH_NAMES) {
            let entry = entry?;
            has_any = true;
            if let Some(name) = entry.file_name().to_str().filter(|it| names.has(it))
                && let Some(file) = unless_absent(fs::metadata(entry.path()))?
                && !file.is_dir()
            {
                let name = format!("{}/{name}", names.folder);
                batch.push(Listed::new(name, file.len(), file.modified()?));
            }
        }
        Ok(has_any.then_some((batch, Some(entries))))
    };
    stream::try_unfold(None, move |entries| {
        let next = next.clone();
        async move { spawn_blocking(move || next(entries)).await? }
    })
}
