//! The part store, which holds the parts that gateways have sent to this server, committed or not.
//!
//! Parts are appended to one file, and all that arrive during one fsync share the next. After a
//! failure or a restart the store starts a new file, because a failed fsync may have lost pages
//! that a second one would report as safe. A file is never changed. It is deleted whole once none
//! of its parts is needed, or once the few that are have been stored again.
//!
//! A part can be read as soon as it is queued, since a replica applies it only once it is
//! committed, and so durable elsewhere. A slow disk therefore delays receipts, but not epochs. A
//! part that is torn or damaged counts as absent, and is fetched from a peer. One that
//! cannot be read is fetched too, but is also kept and [tried again](unread).

mod file;
mod unread;

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_catalog::Time;
use shoal_catalog::WriteId;
use shoal_protocol::limits::MAX_MESSAGE_BYTES;
use shoal_types::PartitionId;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use self::file::{PartFile, Place};
use self::unread::Unread;
use crate::dirs;
use crate::ports::Disk;

/// A file is closed at this size or age, so that it can be deleted in its turn.
const FILE_BYTES: u64 = 64 << 20;
const FILE_AGE: Duration = Duration::from_secs(5);
/// The most bytes that may wait for the disk, with each call counted as at least [`CALL_BYTES`].
const QUEUE_BYTES: usize = MAX_MESSAGE_BYTES;
const CALL_BYTES: usize = 32 << 10;
/// No further call joins a sync of this size.
const GROUP_BYTES: usize = 16 << 20;
/// Parts that nobody waits for share a sync with all that come in this time, up to this many bytes.
const UNHURRIED: (Duration, usize) = (Duration::from_secs(1), 2 << 20);

/// A file is sparse if the parts that are still needed take no more than one byte in this many.
const SPARSE: u64 = 4;

/// The name of a stored part, which is what one write changes in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PartName {
    /// The attempt to store a write that the part belongs to.
    pub write: WriteId,
    /// The partition that it changes.
    pub partition: PartitionId,
}
shoal_wire::message! { PartName { 1: write, 2: partition } }

/// An encoded part, with the checksum that goes with it from the gateway to every disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealedPart {
    bytes: Bytes,
    checksum: u64,
}
shoal_wire::message! { SealedPart { 1: bytes, 2: checksum } }

impl SealedPart {
    /// Adds the checksum to the bytes that [`Part::encode`](shoal_graph::Part::encode) gave.
    pub fn new(bytes: Vec<u8>) -> Self {
        Self { checksum: xxh3_64(&bytes), bytes: bytes.into() }
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Its bytes and their checksum.
    pub(crate) fn into_pieces(self) -> (Bytes, u64) {
        (self.bytes, self.checksum)
    }

    pub(crate) fn is_intact(&self) -> bool {
        xxh3_64(&self.bytes) == self.checksum
    }
}

impl AsRef<[u8]> for SealedPart {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

type Done = oneshot::Sender<Result<(), String>>;

struct Put {
    parts: Vec<(PartName, SealedPart)>,
    room: OwnedSemaphorePermit,
    done: Option<Done>,
}

/// A closed file that only a few parts keep from being deleted.
pub struct SparseFile {
    path: Arc<Path>,
    needed: Vec<PartName>,
}

/// The parts on this server's disk.
pub struct PartStore {
    dir: PathBuf,
    /// The parts that are synced.
    index: Mutex<HashMap<PartName, Place>>,
    /// The parts that are waiting to be written. A part enters `index` before it leaves this map.
    queued: Mutex<HashMap<PartName, SealedPart>>,
    closed: Mutex<Vec<PartFile>>,
    /// Held while a file has left `closed`, and is still on disk.
    deleting: Mutex<()>,
    /// A thread that needs both locks takes `index` before this one.
    unread: Mutex<Unread>,
    room: Arc<Semaphore>,
    /// Bounded by `room`.
    queue: mpsc::UnboundedSender<Put>,
    arrivals: Notify,
    /// The size at which a file is closed.
    file_bytes: AtomicU64,
}

/// The one task that appends. The store takes no parts unless [`Appender::run`] is running.
pub struct Appender {
    store: Arc<PartStore>,
    queue: mpsc::UnboundedReceiver<Put>,
    next_file: u64,
    /// The file in use, and when it is to be closed.
    open: Option<(PartFile, Instant)>,
    is_failing: bool,
}

fn bytes_of(parts: &[(PartName, SealedPart)]) -> usize {
    parts.iter().map(|(_, part)| part.bytes.len()).sum()
}

impl PartStore {
    /// Opens the store, with the parts that earlier processes left in `dir`. Blocks.
    pub fn open(dir: PathBuf) -> io::Result<(Arc<Self>, Appender)> {
        dirs::create(&dir)?;
        let numbers = dirs::numbered(&dir);
        let (sender, queue) = mpsc::unbounded_channel();
        let store = Arc::new(Self {
            dir,
            index: Mutex::default(),
            queued: Mutex::default(),
            closed: Mutex::default(),
            deleting: Mutex::default(),
            unread: Mutex::default(),
            room: Arc::new(Semaphore::new(QUEUE_BYTES)),
            queue: sender,
            arrivals: Notify::new(),
            file_bytes: FILE_BYTES.into(),
        });
        let next_file = match &numbers {
            Ok(numbers) => numbers.last().map_or(0, |last| last.saturating_add(1)),
            Err(error) => {
                tracing::error!(folder = %store.dir.display(), %error, "cannot list the files of parts yet");
                store.unread.lock().add_folder()
            }
        };
        for number in numbers.iter().flatten() {
            let path = store.dir.join(number.to_string());
            match store.load(&path) {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
                Err(error) => {
                    tracing::error!(path = %path.display(), %error, "cannot read a file of parts yet");
                    store.unread.lock().files.push(path);
                }
            }
        }
        Ok((store.clone(), Appender { store, queue, next_file, open: None, is_failing: false }))
    }

    /// Adds the parts in a file of an earlier process to the index. Only a file that was read to its end
    /// without an error counts as closed, and so can be found needless.
    fn load(&self, path: &Path) -> io::Result<()> {
        let file = PartFile::open(path, |name, place| {
            // A part may be stored twice. The later copy is used only if it is intact, since a crash
            // may have come before it was synced.
            let is_first = !self.index.lock().contains_key(&name);
            match if is_first { Ok(true) } else { place.read().map(|part| part.is_some()) } {
                Ok(true) => drop(self.index.lock().insert(name, place)),
                Ok(false) => {}
                Err(_) => self.unread.lock().add(name, place),
            }
        })?;
        self.closed.lock().push(file);
        Ok(())
    }

    /// Returns `Ok` only once every one of the parts has been synced.
    pub async fn put(&self, parts: Vec<(PartName, SealedPart)>) -> Result<(), String> {
        if parts.is_empty() {
            return Ok(());
        }
        if !parts.iter().all(|(_, part)| part.is_intact()) {
            return Err("a part was damaged on its way".to_owned());
        }
        let (done, synced) = oneshot::channel();
        self.enqueue(parts, Some(done))?;
        synced.await.map_err(|_| "it is stopping")?
    }

    /// Takes intact parts on which no receipt depends, and syncs them within a second if it can. It returns false
    /// at once if they are too large to wait in memory.
    pub fn put_soon(&self, parts: Vec<(PartName, SealedPart)>) -> bool {
        let queued = QUEUE_BYTES - self.room.available_permits();
        queued + bytes_of(&parts) <= 2 * UNHURRIED.1 && self.enqueue(parts, None).is_ok()
    }

    fn enqueue(&self, parts: Vec<(PartName, SealedPart)>, done: Option<Done>) -> Result<(), &str> {
        let charge = bytes_of(&parts).clamp(CALL_BYTES, QUEUE_BYTES) as u32;
        let room = self.room.clone().try_acquire_many_owned(charge);
        let room = room.map_err(|_| "it is overloaded: its disk is not keeping up")?;
        self.queued.lock().extend(parts.iter().cloned());
        self.arrivals.notify_waiters();
        let _ = self.queue.send(Put { parts, room, done });
        Ok(())
    }

    /// Whether the store has this part. It may still prove damaged when [`PartStore::get`] reads it.
    pub(crate) fn contains(&self, name: PartName) -> bool {
        let is_queued = self.queued.lock().contains_key(&name);
        is_queued || self.index.lock().contains_key(&name)
    }

    /// The bytes that [`PartStore::get`] would give.
    pub(crate) fn size(&self, name: PartName) -> Option<usize> {
        let queued = self.queued.lock().get(&name).map(|part| part.bytes.len());
        queued.or_else(|| Some(self.index.lock().get(&name)?.length as usize))
    }

    /// A part that is still in memory.
    pub(crate) fn get_queued(&self, name: PartName) -> Option<SealedPart> {
        self.queued.lock().get(&name).cloned()
    }

    /// Reads a part and checks it. `None` means only that it cannot be had from here now. Blocks.
    pub fn get(&self, name: PartName) -> Option<SealedPart> {
        if let Some(part) = self.get_queued(name) {
            return Some(part);
        }
        let place = self.index.lock().get(&name)?.clone();
        let failure = match place.read() {
            Ok(Some(part)) => return Some(part),
            read => read.err(),
        };
        let mut index = self.index.lock();
        // The part may have been stored again meanwhile, or its file deleted.
        if *index.get(&name)? != place {
            drop(index);
            return self.get(name);
        }
        index.remove(&name);
        if let Some(error) = failure {
            tracing::warn!(?name, %error, "cannot read a stored part yet");
            self.unread.lock().add(name, place);
        } else {
            tracing::warn!(?name, "a stored part is damaged, and will be fetched if it is needed");
        }
        None
    }

    /// Reads every part, and returns the names of those that are intact. It fails if any cannot be
    /// read. Blocks.
    pub(crate) fn intact(&self) -> io::Result<Vec<PartName>> {
        let mut names = Vec::from_iter(self.index.lock().keys().copied());
        names.retain(|&name| self.get(name).is_some());
        if self.has_unread() {
            return Err(io::Error::other(format!("a file in {} fails", self.dir.display())));
        }
        Ok(names)
    }

    /// Waits until `test` passes, trying it whenever parts have been added.
    pub(crate) async fn until(&self, test: impl Fn() -> bool) {
        loop {
            let arrival = self.arrivals.notified();
            if test() {
                return;
            }
            arrival.await;
        }
    }

    /// When the oldest of the parts that `count` was begun. No crash brings back one that is older. Blocks.
    pub(crate) fn oldest(&self, counts: impl Fn(&PartName) -> bool) -> io::Result<Option<Time>> {
        let mut names = Vec::from_iter(self.queued.lock().keys().copied());
        names.extend(self.index.lock().keys());
        let _no_deletion = self.deleting.lock();
        names.extend(self.closed.lock().iter().flat_map(|file| &file.parts).map(|it| it.0));
        std::fs::File::open(&self.dir)?.sync_all()?;
        let begun = names.iter().filter(|it| counts(it)).map(|it| it.write.begun);
        Ok(begun.chain(self.has_unread().then_some(Time(0))).min())
    }

    /// Keeps files small on a small disk, since space is given back a whole file at a time.
    pub(crate) fn limit_files_to(&self, bytes: u64) {
        self.file_bytes.store(bytes.min(FILE_BYTES), Ordering::Relaxed);
    }

    /// Deletes the closed files that hold no needed part, and returns those that hold few. Blocks.
    pub fn sweep(&self, is_needed: impl Fn(PartName) -> bool) -> Vec<SparseFile> {
        self.sweep_erased(None, is_needed)
    }

    /// As [`PartStore::sweep`], but it also returns the files with a needless part that was begun by the time of an `erasure`.
    pub(crate) fn sweep_erased(
        &self,
        erasure: Option<Time>,
        is_needed: impl Fn(PartName) -> bool,
    ) -> Vec<SparseFile> {
        let mut sparse = Vec::new();
        self.delete_where(|file| {
            let needed = file.parts.iter().filter(|(name, _)| is_needed(*name));
            let (needed, bytes): (Vec<_>, Vec<u64>) = needed.copied().unzip();
            let is_needless = needed.is_empty();
            let is_erased =
                |&(name, _): &(PartName, _)| Some(name.write.begun) <= erasure && !is_needed(name);
            if !is_needless
                && (bytes.iter().sum::<u64>() * SPARSE <= file.bytes
                    || file.parts.iter().any(is_erased))
            {
                sparse.push(SparseFile { path: file.path.clone(), needed });
            }
            is_needless
        });
        sparse
    }

    /// Copies the parts that are still needed out of a sparse file, and deletes the file once the
    /// copies are synced. If that fails, the file stays.
    ///
    /// Sparse files are common. A writer that has waited too long sends its write a second time, and
    /// only one of the two is committed. The parts of the other must be kept for a minute, until it can
    /// no longer commit. On a busy cluster nearly every file has a few of those, and could otherwise
    /// not be deleted until then.
    pub async fn vacate(
        self: &Arc<Self>,
        SparseFile { path, needed }: SparseFile,
        disk: &Arc<dyn Disk>,
    ) {
        let store = self.clone();
        let read = move || needed.into_iter().map(|name| Some((name, store.get(name)?))).collect();
        if let Some(parts) = disk.run(read).await
            && self.put(parts).await.is_ok()
        {
            let store = self.clone();
            disk.run(move || store.delete_where(|file| file.path == path)).await;
        }
    }

    fn delete_where(&self, mut test: impl FnMut(&PartFile) -> bool) {
        let _deleting = self.deleting.lock();
        let chosen: Vec<PartFile> = self.closed.lock().extract_if(.., |file| test(file)).collect();
        for file in chosen {
            let mut index = self.index.lock();
            for (name, _) in &file.parts {
                if index.get(name).is_some_and(|place| place.is_in(&file.path)) {
                    index.remove(name);
                }
            }
            self.unread.lock().forget_parts_in(&file.path);
            drop(index);
            file::delete(&file.path);
        }
    }
}

impl Appender {
    /// Appends and syncs for as long as it is polled.
    pub async fn run(mut self, disk: Arc<dyn Disk>) {
        while let Some(first) = self.next().await {
            let mut group = self.gather(first).await;
            let parts: Vec<_> = group.iter_mut().flat_map(|put| put.parts.drain(..)).collect();
            let result = self.append(&disk, &parts).await.map_err(|error| {
                format!("it cannot write to its disk ({error}): check the disk's space and health")
            });
            if let Err(error) = &result
                && !self.is_failing
            {
                tracing::error!(folder = %self.store.dir.display(), error);
            }
            self.is_failing = result.is_err();
            let mut queued = self.store.queued.lock();
            parts.iter().for_each(|(name, _)| drop(queued.remove(name)));
            drop(queued);
            for done in group.into_iter().filter_map(|put| put.done) {
                let _ = done.send(result.clone());
            }
        }
    }

    /// The calls that share a sync with `first`.
    async fn gather(&mut self, first: Put) -> Vec<Put> {
        let (mut group, mut bytes, mut is_awaited) = (Vec::new(), 0, false);
        let (mut next, until) = (Some(first), Instant::now() + UNHURRIED.0);
        while let Some(put) = next {
            bytes += put.room.num_permits();
            is_awaited |= put.done.is_some();
            group.push(put);
            next = match bytes {
                GROUP_BYTES.. => None,
                _ if is_awaited || bytes >= UNHURRIED.1 => self.queue.try_recv().ok(),
                _ => timeout_at(until, self.queue.recv()).await.ok().flatten(),
            };
        }
        group
    }

    /// Waits for a call, and closes the open file when its time comes.
    async fn next(&mut self) -> Option<Put> {
        if let Some((file, until)) = &self.open
            && file.bytes < self.store.file_bytes.load(Ordering::Relaxed)
            && Instant::now() < *until
            && let Ok(put) = timeout_at(*until, self.queue.recv()).await
        {
            return put;
        }
        self.store.closed.lock().extend(self.open.take().map(|(file, _)| file.close()));
        self.queue.recv().await
    }

    async fn append(
        &mut self,
        disk: &Arc<dyn Disk>,
        parts: &[(PartName, SealedPart)],
    ) -> io::Result<()> {
        let (mut file, until) = match self.open.take() {
            Some(open) => open,
            None => {
                let path = self.store.dir.join(self.next_file.to_string());
                self.next_file += 1;
                (disk.run(|| PartFile::create(path)).await?, Instant::now() + FILE_AGE)
            }
        };
        match file.append(&**disk, parts).await {
            Ok(places) => {
                self.store.index.lock().extend(places);
                self.open = Some((file, until));
                Ok(())
            }
            Err(error) => {
                // Delete an empty file, or a full disk would collect one for each write that it
                // refuses.
                if file.parts.is_empty() {
                    disk.run(move || file::delete(&file.path)).await;
                } else {
                    self.store.closed.lock().push(file.close());
                }
                Err(error)
            }
        }
    }
}
