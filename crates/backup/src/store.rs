//! A folder or an object store. Every object ends in a checksum of its name and its contents.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{ready, try_join_all};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use shoal_wire::Wire;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::objects::{BASES, pack, unpack};
use crate::persist::insist;
use crate::precedence::Precedence;

/// In a folder, objects are written here first.
const UNFINISHED: &str = "unfinished";
/// What has lain there for this long was left by a process that was killed.
const ABANDONED: Duration = Duration::from_secs(3600);
/// A call for the log is due after a second, and after the time that its bytes take at this rate.
const LOG_BYTES_PER_S: f64 = 4e6;
/// Unless it is this small, it is repeated only if the store answers a trifle this quickly.
const SMALL_BYTES: usize = 64 << 10;
const QUICK: Duration = Duration::from_millis(400);

/// An object that is missing or damaged.
#[derive(Debug, thiserror::Error)]
#[error("the backup's object {0} is {1}")]
pub(crate) struct Broken(pub String, pub &'static str);

/// Where a backup is kept. A clone is cheap.
#[derive(Clone)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    /// Set for a folder, whose files the library would not sync.
    folder: Option<PathBuf>,
    patience: Duration,
    /// Whether its calls are those that `--follow` waits for.
    is_for_log: bool,
    precedence: Arc<Precedence>,
    /// The URL, or the folder's absolute path.
    location: Arc<str>,
    moved_bytes: Arc<AtomicU64>,
    /// What the servers' workers have moved for it.
    moved_elsewhere: Arc<AtomicU64>,
}

/// One object of a listing.
pub(crate) struct Listed {
    pub name: String,
    /// The size of its contents.
    pub bytes: u64,
    pub age: Duration,
}

impl Store {
    /// Opens a path or a URL. A call that fails is tried again for `patience`.
    pub fn open(location: &str, patience: Duration) -> Result<Self> {
        let local =
            location.strip_prefix("file://").or((!location.contains("://")).then_some(location));
        let folder = local
            .map(|it| fs::canonicalize(it).or_else(|_| resolved(Path::new(it))))
            .transpose()?;
        let (objects, path): (Box<dyn ObjectStore>, _) = match &folder {
            Some(folder) => (
                Box::new(LocalFileSystem::new()),
                object_store::path::Path::from_absolute_path(folder)?,
            ),
            None => shoal_import::source::object_store_at(location)
                .map_err(|cause| anyhow!("cannot open {location}: {cause}"))?,
        };
        Ok(Self {
            objects: Arc::new(PrefixStore::new(objects, path)),
            location: folder.as_ref().map_or(location.into(), |it| it.to_string_lossy()).into(),
            folder,
            patience,
            is_for_log: false,
            precedence: Arc::default(),
            moved_bytes: Arc::default(),
            moved_elsewhere: Arc::default(),
        })
    }

    /// How much this process has read and written.
    pub fn moved_bytes(&self) -> u64 {
        self.moved_bytes.load(Relaxed)
    }

    /// The same for the servers.
    pub fn moved_elsewhere(&self) -> u64 {
        self.moved_elsewhere.load(Relaxed)
    }

    pub(crate) fn count_elsewhere(&self, bytes: u64) {
        self.moved_elsewhere.fetch_add(bytes, Relaxed);
    }

    /// The same store, with a count of its own.
    pub(crate) fn counting_anew(&self) -> Self {
        Self { moved_bytes: Arc::default(), ..self.clone() }
    }

    /// The same store, for the calls that `--follow` waits for. They go before others, and are repeated if they are late.
    pub(crate) fn for_log(&self) -> Self {
        Self { is_for_log: true, ..self.clone() }
    }

    /// The same store, for calls that are to fail at once.
    pub(crate) fn impatient(&self) -> Self {
        Self { patience: Duration::ZERO, ..self.clone() }
    }

    pub(crate) fn location(&self) -> &str {
        &self.location
    }

    pub(crate) fn patience(&self) -> Duration {
        self.patience
    }

    /// Whether an object that another machine has written is here. Only a folder can fail that.
    pub(crate) async fn may_have(&self, name: &str) -> bool {
        self.folder.is_none() || self.objects.head(&name.into()).await.is_ok()
    }

    /// Writes an object durably. It appears whole or not at all.
    pub(crate) async fn put(&self, name: &str, contents: Bytes) -> Result<()> {
        let pieces = [contents.clone(), checksum(name, &contents).to_vec().into()];
        let put = || async {
            let (name, pieces) = (name.to_owned(), pieces.clone());
            match self.folder.clone() {
                Some(folder) => {
                    spawn_blocking(move || write_file(&folder, &name, &pieces)).await??
                }
                None => drop(self.objects.put(&name.into(), PutPayload::from_iter(pieces)).await?),
            }
            Ok(())
        };
        let put = self.insist(contents.len(), put);
        let done = if self.is_for_log {
            self.precedence.log(put).await
        } else {
            self.precedence.base(contents.len(), put).await
        };
        done.with_context(|| format!("cannot write the backup's object {name}"))?;
        self.moved_bytes.fetch_add(contents.len() as u64, Relaxed);
        Ok(())
    }

    /// Reads an object. The error is [`Broken`] if the store has answered, but not with what was written.
    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        let get = || async {
            match self.objects.get(&name.into()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => Ok(Some(found?.bytes().await?)),
            }
        };
        let bytes = self.read(name, get).await?;
        let intact =
            bytes.split_last_chunk().filter(|(contents, sum)| checksum(name, contents) == **sum);
        Ok(bytes.slice_ref(intact.ok_or_else(|| Broken(name.into(), "damaged"))?.0))
    }

    /// Reads part of an object, which must have this hash. The errors are those of [`Store::get`].
    pub(crate) async fn get_range(
        &self,
        name: &str,
        range: Range<u64>,
        hash: u64,
    ) -> Result<Bytes> {
        let get = || async {
            match self.objects.get_range(&name.into(), range.clone()).await {
                Ok(bytes) => Ok(Some(bytes)),
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                // Each kind of store has its own error for an object that has been cut short.
                Err(_) if self.objects.head(&name.into()).await?.size < range.end => {
                    Ok(Some(Bytes::new()))
                }
                Err(error) => Err(error.into()),
            }
        };
        let bytes = self.read(name, get).await?;
        ensure!(xxh3_64(&bytes) == hash, Broken(name.into(), "damaged"));
        Ok(bytes)
    }

    async fn read<F>(&self, name: &str, get: impl Fn() -> F) -> Result<Bytes>
    where
        F: Future<Output = Result<Option<Bytes>>>,
    {
        let found = self.insist(0, get).await.with_context(|| unreadable(name))?;
        let bytes = found.ok_or_else(|| Broken(name.into(), "missing"))?;
        self.moved_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(bytes)
    }

    /// Writes a message, and returns its size.
    pub(crate) async fn put_message(
        &self,
        name: &str,
        message: impl Wire + Send + 'static,
    ) -> Result<u64> {
        let packed = spawn_blocking(move || pack(&message)).await??;
        let bytes = packed.len() as u64;
        self.put(name, packed.into()).await.map(|()| bytes)
    }

    pub(crate) async fn get_message<T: Wire + Send + 'static>(&self, name: &str) -> Result<T> {
        let packed = self.get(name).await?;
        spawn_blocking(move || unpack(&packed)).await?.with_context(|| unreadable(name))
    }

    /// The objects in a folder whose names sort after `folder/after`, in that order.
    pub(crate) async fn list(&self, folder: &str, after: &str) -> Result<Vec<Listed>> {
        self.list_between(folder, after, None).await
    }

    /// The same after the first of some ascending names. An object store gives a thousand names for each request, so
    /// the stretches between those are listed side by side, if it is known to give them in order.
    pub(crate) async fn list_from(&self, folder: &str, starts: &[String]) -> Result<Vec<Listed>> {
        let is_sorted =
            ["s3://", "gs://", "memory://"].iter().any(|it| self.location.starts_with(it));
        let starts = if is_sorted { starts } else { &starts[..1] };
        let lists =
            (0..starts.len()).map(|at| self.list_between(folder, &starts[at], starts.get(at + 1)));
        Ok(try_join_all(lists).await?.into_iter().flatten().collect())
    }

    async fn list_between(
        &self,
        folder: &str,
        after: &str,
        last: Option<&String>,
    ) -> Result<Vec<Listed>> {
        let last = last.map(|it| format!("{folder}/{it}"));
        let is_within = |name: &str| last.as_deref().is_none_or(|last| name <= last);
        let list = || async {
            let (prefix, offset) = (folder.into(), format!("{folder}/{after}").into());
            let listing = match after {
                "" => self.objects.list(Some(&prefix)),
                _ => self.objects.list_with_offset(Some(&prefix), &offset),
            };
            Ok(listing
                .try_take_while(|it| ready(Ok(is_within(it.location.as_ref()))))
                .try_collect::<Vec<_>>()
                .await?)
        };
        let found = self.insist(0, list).await.context("cannot list the backup's objects")?;
        let mut all = Vec::from_iter(found.into_iter().map(|it| Listed {
            name: it.location.into(),
            bytes: it.size.saturating_sub(size_of::<u64>() as u64),
            age: SystemTime::from(it.last_modified).elapsed().unwrap_or_default(),
        }));
        all.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(all)
    }

    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        let delete = || async {
            match self.objects.delete(&name.into()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                deleted => Ok(deleted?),
            }
        };
        self.insist(0, delete)
            .await
            .with_context(|| format!("cannot delete the backup's object {name}"))
    }

    async fn insist<T, F: Future<Output = Result<T>>>(
        &self,
        bytes: usize,
        call: impl Fn() -> F,
    ) -> Result<T> {
        // A call to a folder cannot be called off, so each further one would keep a thread.
        let due = Duration::from_secs_f64(1.0 + bytes as f64 / LOG_BYTES_PER_S);
        let due = (self.is_for_log && self.folder.is_none()).then_some(due);
        let has_time = || async {
            let any = BASES.into();
            bytes < SMALL_BYTES || timeout(QUICK, self.objects.head(&any)).await.is_ok()
        };
        insist(self.patience, due, has_time, call).await
    }
}

pub(crate) fn unreadable(name: &str) -> String {
    format!("cannot read the backup's object {name}")
}

fn checksum(name: &str, contents: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(contents, xxh3_64(name.as_bytes())).to_le_bytes()
}

/// The absolute form of a path that does not exist yet.
fn resolved(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let Some((parent, name)) = path.parent().zip(path.file_name()) else { return Ok(path) };
    Ok(fs::canonicalize(parent).or_else(|_| resolved(parent))?.join(name))
}

fn write_file(folder: &Path, name: &str, pieces: &[Bytes]) -> io::Result<()> {
    let (path, unfinished) = (folder.join(name), folder.join(UNFINISHED));
    let parent = path.parent().unwrap_or(folder);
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
    file.persist(&path)?;
    File::open(parent)?.sync_all()
}

fn create_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    fs::create_dir_all(folder)?;
    File::open(parent)?.sync_all()
}
