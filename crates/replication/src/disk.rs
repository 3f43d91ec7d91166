//! The disk as the group sees it: a few named files, each replaced whole or appended to.
//!
//! Every such write is durable when it returns, so there is no separate sync to forget. A simulation can
//! supply its own disk.

use std::fs::{self, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::copies::Marker;
use crate::durable::{is_folder, replace_file, sync_parent};

/// Durable storage for one member. After an error or a power loss, an `append` may have left any
/// part of its bytes, and a `replace` the old contents or the new.
pub trait Disk: Send + Sync + 'static {
    /// A file's contents, or `None` if there is no such file.
    fn read(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>>;

    /// The XXH3 checksum of a file's contents. A disk should work it out without holding them all.
    fn checksum(&self, name: &str) -> BoxFuture<'static, io::Result<u64>> {
        let read = self.read(name);
        Box::pin(async { Ok(xxh3_64(&read.await?.ok_or(io::ErrorKind::NotFound)?)) })
    }

    /// Creates or replaces a file, atomically and durably.
    fn replace(&self, name: &str, contents: Bytes) -> BoxFuture<'static, io::Result<()>>;

    /// Adds to the end of an existing file, durably.
    fn append(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>>;

    /// Writes over the start of a small file, which it creates if needed. Unless `sync` is set, a loss of
    /// power may undo or garble the write. A disk need not keep such files at all.
    fn overwrite(
        &self,
        _name: &str,
        _bytes: Bytes,
        _sync: bool,
    ) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Appends, and only if that succeeds [overwrites](Disk::overwrite) a small file without a sync. That may fail unnoticed.
    fn append_and_note<'a>(
        &'a self,
        (name, bytes): (&'a str, Bytes),
        (small, note): (&'a str, Bytes),
    ) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move {
            self.append(name, bytes).await?;
            self.overwrite(small, note, false).await.or(Ok(()))
        })
    }

    /// Says that the member has made its last write.
    fn close(&self) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// A number that stays the same for this disk and, as far as can be arranged, differs for a copy of
    /// it. A copy may be out of date, so a member that knows it runs on one is not relied on until it
    /// has caught up.
    fn disk_id(&self) -> u64;
}

/// A folder of the file system, written from the runtime's blocking threads.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    disk_id: u64,
    marker: Arc<Mutex<Marker>>,
}

impl Folder {
    /// Uses the folder at `path`, creating it if needed.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        if !is_folder(&path).map_err(|error| at(&path, error))? {
            fs::create_dir_all(&path).map_err(|error| at(&path, error))?;
        }
        sync_parent(&path).map_err(|error| at(&path, error))?;
        let marker = Marker::open(&path).map_err(|error| at(&path, error))?;
        let disk_id = marker.disk_id().map_err(|error| at(&path, error))?;
        Ok(Self { path, disk_id, marker: Arc::new(Mutex::new(marker)) })
    }

    /// How many times a backup has been copied into the folder.
    pub fn copies(&self) -> u64 {
        self.marker.lock().copies
    }

    fn on_file<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let path = self.path.join(name);
        Box::pin(async move {
            tokio::task::spawn_blocking(move || work(&path).map_err(|error| at(&path, error)))
                .await?
        })
    }
}

impl Disk for Folder {
    fn read(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>> {
        self.on_file(name, |path| match fs::read(path) {
            Ok(contents) => Ok(Some(contents.into())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        })
    }

    fn checksum(&self, name: &str) -> BoxFuture<'static, io::Result<u64>> {
        self.on_file(name, |path| {
            let (mut file, mut hasher) =
                (BufReader::with_capacity(64 << 10, fs::File::open(path)?), Xxh3::new());
            while let piece @ [_, ..] = file.fill_buf()? {
                let bytes = piece.len();
                hasher.update(piece);
                file.consume(bytes);
            }
            Ok(hasher.digest())
        })
    }

    fn replace(&self, name: &str, contents: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let marker = self.marker.clone();
        self.on_file(name, move |path| {
            marker.lock().before_write(path);
            replace_file(path, &contents)
        })
    }

    fn append(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let marker = self.marker.clone();
        self.on_file(name, move |path| append(path, &bytes, &marker))
    }

    /// Both are one job, since every commit waits for them.
    fn append_and_note<'a>(
        &'a self,
        (name, bytes): (&'a str, Bytes),
        (small, note): (&'a str, Bytes),
    ) -> BoxFuture<'a, io::Result<()>> {
        let (marker, small) = (self.marker.clone(), self.path.join(small));
        self.on_file(name, move |path| {
            append(path, &bytes, &marker)?;
            overwrite(&small, &note, false).or(Ok(()))
        })
    }

    fn overwrite(
        &self,
        name: &str,
        bytes: Bytes,
        sync: bool,
    ) -> BoxFuture<'static, io::Result<()>> {
        self.on_file(name, move |path| overwrite(path, &bytes, sync))
    }

    fn close(&self) -> BoxFuture<'static, ()> {
        let marker = self.marker.clone();
        Box::pin(async {
            drop(tokio::task::spawn_blocking(move || marker.lock().try_to_renew()).await)
        })
    }

    fn disk_id(&self) -> u64 {
        self.disk_id
    }
}

fn append(path: &Path, bytes: &[u8], marker: &Mutex<Marker>) -> io::Result<()> {
    let mut file = OpenOptions::new().append(true).open(path)?;
    marker.lock().before_write(path);
    file.write_all(bytes)?;
    file.sync_data()
}

fn overwrite(path: &Path, bytes: &[u8], sync: bool) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
    file.write_all(bytes)?;
    if sync { file.sync_data() } else { Ok(()) }
}

fn at(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
