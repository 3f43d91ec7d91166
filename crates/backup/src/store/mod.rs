//! A folder or an object store. Every object ends in a checksum of its name and its contents.

mod folder;
mod listing;
mod medium;
mod precedence;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{Stream, TryStreamExt};
use shoal_wire::Wire;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) use self::listing::{Listed, Names};
pub(crate) use self::medium::Stalled;
use self::medium::{Medium, STALL};
use self::precedence::Precedence;
use crate::objects::{BASES, pack, unpack};
use crate::persist::insist;

/// A call for the log is due after a second, and after the time that its bytes take at this rate.
const LOG_BYTES_PER_S: f64 = 4e6;
/// Unless it is this small, it is repeated only if the store answers a trifle this quickly.
const SMALL_BYTES: usize = 64 << 10;
const QUICK: Duration = Duration::from_millis(400);
/// An upload to an object store is given up for good if it is slower than this. A write to a folder goes on by itself
/// after it has been given up, so that is done sooner.
const LEAST_BYTES_PER_S: f64 = 16e3;
const LEAST_FOLDER_BYTES_PER_S: f64 = 256e3;

/// An object that is missing or damaged.
#[derive(Debug, thiserror::Error)]
#[error("the backup's object {0} is {1}")]
pub(crate) struct Broken(pub String, pub &'static str);

impl Broken {
    /// Whether an error is that of an object which is there, and is not what was written.
    pub fn is_damage(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(Self(_, "damaged")))
    }
}

/// Where a backup is kept. A clone is cheap.
#[derive(Clone)]
pub struct Store {
    medium: Medium,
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

impl Store {
    /// Opens a path or a URL. A call that fails is tried again for `patience`.
    pub fn open(location: &str, patience: Duration) -> Result<Self> {
        let local =
            location.strip_prefix("file://").or((!location.contains("://")).then_some(location));
        let (location, medium) =
            match local.map(|it| folder::resolved(Path::new(it))).transpose()? {
                Some(root) => (root.to_string_lossy().into(), Medium::Folder(root.into())),
                None => (location.into(), Medium::of_objects(location)?),
            };
        let (precedence, moved_bytes, moved_elsewhere) = Default::default();
        Ok(Self {
            medium,
            location,
            patience,
            is_for_log: false,
            precedence,
            moved_bytes,
            moved_elsewhere,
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

    /// The same store, for calls that are tried again for at most this long.
    pub(crate) fn within(&self, patience: Duration) -> Self {
        Self { patience: patience.min(self.patience), ..self.clone() }
    }

    pub(crate) fn location(&self) -> &str {
        &self.location
    }

    /// Its location for the status, without the parts of a web address that may hold a secret.
    pub(crate) fn name(&self) -> String {
        let name = match self.location.split_once("://").filter(|it| it.0.starts_with("http")) {
            Some((scheme, rest)) => {
                let rest = rest.split(['?', '#']).next().unwrap_or_default();
                &format!("{scheme}://{}", rest.rsplit('@').next().unwrap_or_default())
            }
            None => &*self.location,
        };
        name.trim_end_matches('/').into()
    }

    pub(crate) fn patience(&self) -> Duration {
        self.patience
    }

    pub(crate) fn is_folder(&self) -> bool {
        matches!(self.medium, Medium::Folder(_))
    }

    /// Whether it answers a trifle quickly.
    pub(crate) async fn has_time(&self) -> bool {
        timeout(QUICK, self.medium.size(BASES)).await.is_ok()
    }

    /// Fails with [`Broken`] if an object is missing.
    pub(crate) async fn require(&self, name: &str) -> Result<()> {
        let size =
            self.insist(0, || self.medium.size(name)).await.with_context(|| unreadable(name))?;
        Ok(size.map(drop).ok_or_else(|| Broken(name.into(), "missing"))?)
    }

    /// Writes an object durably. It appears whole or not at all.
    pub(crate) async fn put(&self, name: &str, contents: Bytes) -> Result<()> {
        self.write(name, contents, false).await.map(drop)
    }

    /// The same unless the object exists, if the store can tell. Returns whether it was written.
    pub(crate) async fn put_new(&self, name: &str, contents: Bytes) -> Result<bool> {
        self.write(name, contents, true).await
    }

    async fn write(&self, name: &str, contents: Bytes, must_be_new: bool) -> Result<bool> {
        let pieces = [contents.clone(), checksum(name, &contents).to_vec().into()];
        let put = self.insist(contents.len(), || self.upload(name, &pieces, must_be_new));
        let done = if self.is_for_log {
            self.precedence.log(put).await
        } else {
            self.precedence.base(contents.len() as u64, put).await
        };
        let is_written =
            done.with_context(|| format!("cannot write the backup's object {name}"))?;
        self.moved_bytes.fetch_add(contents.len() as u64, Relaxed);
        Ok(is_written)
    }

    /// One that takes too long may have a dead connection or a slow link. So if the store still answers, it is begun
    /// again with twice the time.
    async fn upload(&self, name: &str, pieces: &[Bytes; 2], must_be_new: bool) -> Result<bool> {
        let bytes = pieces[0].len() as u64;
        let at_rate = |bytes_per_s| Duration::from_secs_f64(bytes as f64 / bytes_per_s);
        let (mut allowed, most) = match self.medium {
            Medium::Folder(_) => (STALL + at_rate(LEAST_FOLDER_BYTES_PER_S), Duration::ZERO),
            Medium::Objects(_) => (
                STALL.max(self.precedence.ample_time(bytes)),
                at_rate(LEAST_BYTES_PER_S).max(4 * STALL),
            ),
        };
        loop {
            let began = Instant::now();
            match timeout(allowed, self.medium.put(name, pieces.clone(), must_be_new)).await {
                Ok(done) => return done.inspect(|_| self.precedence.note(bytes, began.elapsed())),
                Err(_) if allowed < most && self.medium.size(BASES).await.is_ok() => allowed *= 2,
                Err(_) => bail!(Stalled),
            }
        }
    }

    /// Reads an object. The error is [`Broken`] if the store has answered, but not with what was written.
    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        let bytes = self.read(name, None).await?;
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
        let bytes = self.read(name, Some(range)).await?;
        ensure!(xxh3_64(&bytes) == hash, Broken(name.into(), "damaged"));
        Ok(bytes)
    }

    async fn read(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        let found = self.insist(0, || self.medium.get(name, range.clone())).await;
        let found = found.with_context(|| unreadable(name))?;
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
        self.list_names(Names::after(folder, after)).await
    }

    /// The same after the first of some ascending names. An object store gives a thousand names for each request, so
    /// the stretches between those are listed side by side, if it is likely to give them in order.
    pub(crate) async fn list_from(&self, folder: &str, starts: &[String]) -> Result<Vec<Listed>> {
        let is_sorted =
            ["s3://", "gs://", "memory://"].iter().any(|it| self.location.starts_with(it))
                && !self.location.contains("--x-s3");
        let starts = if is_sorted { starts } else { &starts[..1] };
        let stretch =
            |at: usize| Names::after(folder, &starts[at]).up_to(starts.get(at + 1).cloned());
        let lists = (0..starts.len()).map(|at| self.list_names(stretch(at)));
        Ok(try_join_all(lists).await?.into_iter().flatten().collect())
    }

    /// These objects, in order of name.
    pub(crate) async fn list_names(&self, names: Names) -> Result<Vec<Listed>> {
        let mut all: Vec<_> = self.insist(0, || self.listing(names.clone()).try_collect()).await?;
        all.sort_unstable_by(|a: &Listed, b| a.name.cmp(&b.name));
        Ok(all)
    }

    /// The same in any order, as they come. A failure is not tried again.
    pub(crate) fn listing(&self, names: Names) -> impl Stream<Item = Result<Listed>> + use<> {
        self.medium.list(names).map_err(|it| it.context("cannot list the backup's objects"))
    }

    pub(crate) async fn delete(&self, names: Vec<String>) -> Result<()> {
        let Some(first) = names.first() else { return Ok(()) };
        let done = self.insist(0, || self.medium.delete(names.clone())).await;
        done.with_context(|| format!("cannot delete the backup's objects, such as {first}"))
    }

    async fn insist<T, F: Future<Output = Result<T>>>(
        &self,
        bytes: usize,
        call: impl Fn() -> F,
    ) -> Result<T> {
        // A call to a folder cannot be called off, so each further one would keep a thread.
        let due = Duration::from_secs_f64(1.0 + bytes as f64 / LOG_BYTES_PER_S);
        let due = (self.is_for_log && !self.is_folder()).then_some(due);
        insist(self.patience, due, || async { bytes < SMALL_BYTES || self.has_time().await }, call)
            .await
    }
}

pub(crate) fn unreadable(name: &str) -> String {
    format!("cannot read the backup's object {name}")
}

fn checksum(name: &str, contents: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(contents, xxh3_64(name.as_bytes())).to_le_bytes()
}
