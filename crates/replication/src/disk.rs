//! The disk as the group sees it: a few named files, each replaced whole or appended to.
//!
//! Every write is durable when it returns, so there is no separate sync to forget. A simulation
//! replaces the whole of it.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use futures::future::BoxFuture;

/// Durable storage for one member. After an error or a power loss, an `append` may have left any
/// part of its bytes, and a `replace` the old contents or the new.
pub trait Disk: Send + Sync + 'static {
    /// A file's contents, or `None` if there is no such file.
    fn read(&self, name: &'static str) -> BoxFuture<'static, io::Result<Option<Bytes>>>;

    /// Creates or replaces a file, atomically and durably.
    fn replace(&self, name: &'static str, contents: Bytes) -> BoxFuture<'static, io::Result<()>>;

    /// Adds to the end of an existing file, durably.
    fn append(&self, name: &'static str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>>;
}

/// A folder of the file system, written from the runtime's blocking threads.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// Uses the folder at `path`, creating it if needed.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        fs::create_dir_all(&path).map_err(|error| at(&path, error))?;
        sync_parent(&path).map_err(|error| at(&path, error))?;
        Ok(Self(path))
    }

    fn on_file<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let path = self.0.join(name);
        Box::pin(async move {
            tokio::task::spawn_blocking(move || work(&path).map_err(|error| at(&path, error)))
                .await?
        })
    }
}

impl Disk for Folder {
    fn read(&self, name: &'static str) -> BoxFuture<'static, io::Result<Option<Bytes>>> {
        self.on_file(name, |path| match fs::read(path) {
            Ok(contents) => Ok(Some(contents.into())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        })
    }

    fn replace(&self, name: &'static str, contents: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.on_file(name, move |path| {
            let draft = path.with_extension("draft");
            let written = File::create(&draft).and_then(|mut file| {
                file.write_all(&contents)?;
                file.sync_all()
            });
            if written.is_err() {
                // On a full disk, the half-written draft would hold the last free bytes.
                fs::remove_file(&draft).ok();
            }
            written?;
            fs::rename(&draft, path)?;
            sync_parent(path)
        })
    }

    fn append(&self, name: &'static str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.on_file(name, move |path| {
            let mut file = OpenOptions::new().append(true).open(path)?;
            file.write_all(&bytes)?;
            file.sync_data()
        })
    }
}

fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

fn at(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
