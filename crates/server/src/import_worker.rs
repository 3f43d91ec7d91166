//! Lends this machine to an import.
//!
//! The server starts a *worker* as a process of its own, and passes bytes between it and the importer. So a worker
//! that crashes or runs out of memory cannot harm the server. The worker has the lowest priority, is offered only
//! memory and disk that are spare, and is ended when either runs short or it takes more memory than that. It reads only
//! the inputs that the operator has allowed. Other workers fetch its files from the server, so it needs no port.
//!
//! A server has one worker at a time. When the importer goes away, the worker ends, and its files are kept for a
//! while in case the importer returns.

use std::ffi::OsString;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::BytesMut;
use futures::stream::BoxStream;
use shoal_graph::Memory;

use shoal_protocol::proto::{
    FetchFiles, FetchFrame, FetchReply, FetchRequest, WorkerInput, WorkerOutput,
};
use shoal_protocol::{Dialer, Error};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use crate::allocator::resident_bytes_of;
use crate::budget::{PROCESS_BYTES, rivals};
use crate::disk_space::Space;
use crate::keys::Keys;
use crate::{Config, StartError};

/// The subfolder of the data folder that holds a folder for the worker's job.
const FOLDER: &str = "import-scratch";
/// How long a worker's files are kept after it has ended.
const LINGER: Duration = Duration::from_secs(600);
/// The longest time between two looks at the free disk and memory.
const WATCH: Duration = Duration::from_millis(250);
/// Frames are sent together until they have this many bytes.
const MESSAGE_BYTES: usize = 256 << 10;
/// How many fetches are answered at once. Each takes a thread, and about a megabyte.
const FETCHES: usize = 48;

pub(crate) type Replies<T> = BoxStream<'static, Result<T, Status>>;

pub(crate) struct ImportWorker {
    folder: PathBuf,
    /// The options that every worker gets.
    options: Vec<OsString>,
    last: Mutex<Session>,
    fetches: Arc<Semaphore>,
}

/// A worker, or the files that it has left.
struct Session {
    job: u64,
    /// This is alive for as long as the worker is.
    working: Weak<()>,
    watcher: AbortOnDropHandle<()>,
}

impl ImportWorker {
    pub fn new(data: &Path, config: &Config) -> Self {
        let options = options_of(config, &config.import_from);
        let folder = absolute(&data.join(FOLDER));
        let watcher = AbortOnDropHandle::new(tokio::spawn(linger(folder.clone(), || 0)));
        let last = Mutex::new(Session { job: 0, working: Weak::new(), watcher });
        Self { folder, options, last, fetches: Arc::new(Semaphore::new(FETCHES)) }
    }

    fn folder_of(&self, job: u64) -> PathBuf {
        self.folder.join(format!("{job:016x}"))
    }

    /// Starts a worker, in place of any that has the same job. `reserve` tells the disk that the server keeps free.
    pub async fn start(
        &self,
        first: WorkerInput,
        inputs: Streaming<WorkerInput>,
        reserve: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Result<Replies<WorkerOutput>, Error> {
        let (mut last, job) = (self.last.lock().await, first.job);
        if last.job != job && last.working.strong_count() > 0 {
            return Err(Error::InvalidArgument("it is working for another import".into()));
        }
        last.watcher.abort();
        while !last.watcher.is_finished() {
            sleep(Duration::from_millis(1)).await;
        }
        if !self.folder_of(job).exists() {
            tokio::fs::remove_dir_all(&self.folder).await.ok();
        }
        let failed = |cause| Error::unavailable(format!("cannot start a worker: {cause}"));
        let (child, lent_bytes) =
            spawn("import-worker", &self.folder_of(job), reserve(), &self.options)
                .map_err(failed)?;
        let worker = child.id().map(|id| (id, lent_bytes));
        let ((sender, replies), folder, working) = (channel(), self.folder.clone(), Arc::new(()));
        let session = Arc::downgrade(&working);
        let watch = async move {
            tokio::select! {
                _ = relay(child, first, inputs, &sender) => {}
                why = shortage(&folder, &reserve, worker) => {
                    tracing::warn!("ended an import's worker, since {why}");
                    sender.try_send(Err(Error::InvalidArgument(why.into()).into())).ok();
                    tokio::fs::remove_dir_all(&folder).await.ok();
                }
            }
            drop((working, sender));
            linger(folder, reserve).await;
        };
        *last =
            Session { job, working: session, watcher: AbortOnDropHandle::new(tokio::spawn(watch)) };
        Ok(replies)
    }

    /// Sends some buckets of some of the worker's files.
    pub async fn fetch(&self, request: FetchRequest) -> Result<Replies<FetchReply>, Error> {
        let FetchRequest { job, files, buckets, mut skip } = request;
        let mut names = files.iter().flat_map(|it| it.set.bytes());
        if buckets.is_empty() || !names.all(|it| it.is_ascii_alphanumeric() || it == b'-') {
            return Err(Error::InvalidArgument("a worker has no such files".into()));
        }
        let (folder, (sender, replies)) = (self.folder_of(job), channel());
        let turn = Arc::clone(&self.fetches).acquire_owned().await;
        tokio::task::spawn_blocking(move || {
            let _turn = turn;
            let (mut frames, mut bytes, mut data) = (Vec::new(), 0, Vec::new());
            let mut send = |set: &str, task| {
                let path = shoal_spill::path(&folder, set, task);
                let mut file = shoal_spill::Reader::open(&path, buckets[0])?;
                for (at, &bucket) in buckets.iter().enumerate() {
                    if at > 0 {
                        file.turn_to(bucket)?;
                    }
                    while file.next(&mut data)? {
                        if skip > 0 {
                            skip -= 1;
                            continue;
                        }
                        bytes += data.len();
                        let data = std::mem::take(&mut data).into();
                        frames.push(FetchFrame { task, bucket, data });
                        if bytes >= MESSAGE_BYTES {
                            let reply =
                                FetchReply { frames: std::mem::take(&mut frames), is_last: false };
                            sender.blocking_send(Ok(reply)).map_err(io::Error::other)?;
                            bytes = 0;
                        }
                    }
                }
                Ok(())
            };
            let read = files.iter().try_for_each(|FetchFiles { set, tasks }| {
                let lost = |cause: io::Error| Error::InvalidArgument(format!("{set}: {cause}"));
                tasks.iter().try_for_each(|&task| send(set, task)).map_err(lost)
            });
            let last = read.map(|()| FetchReply { frames, is_last: true });
            sender.blocking_send(last.map_err(Status::from)).ok();
        });
        Ok(replies)
    }
}

/// A worker may change its working folder.
fn absolute(path: &Path) -> PathBuf {
    std::path::absolute(path).unwrap_or_else(|_| path.into())
}

/// The options of a worker that may use these folders and URLs.
pub(crate) fn options_of(config: &Config, places: &[String]) -> Vec<OsString> {
    let keys = config.keys.iter().flat_map(|it| ["--keys".into(), absolute(it).into()]);
    let places = places.iter().filter(|it| !it.is_empty());
    keys.chain(places.flat_map(|it| ["--input".into(), it.into()])).collect()
}

/// Starts this program's `subcommand` as a worker. Returns it, and the memory that it may take.
pub(crate) fn spawn(
    subcommand: &str,
    folder: &Path,
    reserve: u64,
    options: &[OsString],
) -> io::Result<(Child, u64)> {
    let memory = Memory::now();
    // The files hold the user's ids and features.
    std::fs::DirBuilder::new().mode(0o700).recursive(true).create(folder)?;
    // The other half is left for the graph that is being imported.
    let spare = memory.available_bytes.unwrap_or(0).saturating_sub(memory.row_reserve_bytes()) / 2;
    let disk = Space::of(folder)?.free.saturating_sub(2 * reserve);
    // This is the server's own program, even if an upgrade has since replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("shoal").arg(subcommand).arg(folder);
    command.args([spare, disk].map(|bytes| bytes.to_string())).args(options);
    Ok((command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?, spare))
}

/// Makes this process a worker, which gives way to all others. Returns how it reaches the servers, given the keys of
/// its own.
pub fn become_import_worker(keys: Option<&Path>, lent_bytes: u64) -> Result<Dialer, StartError> {
    become_worker(keys, lent_bytes, crate::priority::UPKEEP)
}

/// The same for a backup. Its log has a deadline, so it is level with the server's reads, which would starve it.
pub fn become_backup_worker(keys: Option<&Path>, lent_bytes: u64) -> Result<Dialer, StartError> {
    become_worker(keys, lent_bytes, crate::priority::READS)
}

fn become_worker(
    keys: Option<&Path>,
    lent_bytes: u64,
    niceness: i32,
) -> Result<Dialer, StartError> {
    crate::priority::lower(niceness);
    crate::allocator::start_background_threads();
    // A container may be killed as a whole, so the worker must fail before the kernel sees to it. It was lent half
    // of what is spare, and what it allocates counts in full even if it never uses all of that.
    shoal_memory::tally::limit(lent_bytes.saturating_mul(2).saturating_add(PROCESS_BYTES));
    // If the kernel must kill for memory, it takes this process first.
    std::fs::write("/proc/self/oom_score_adj", "1000").ok();
    Ok(keys.map(Keys::load).transpose()?.unwrap_or_default().dialer())
}

pub(crate) fn channel<T: Send + 'static>() -> (mpsc::Sender<Result<T, Status>>, Replies<T>) {
    let (sender, mut receiver) = mpsc::channel(2);
    (sender, Box::pin(futures::stream::poll_fn(move |context| receiver.poll_recv(context))))
}

/// Passes bytes between the importer and the worker until either ends. The worker is then killed.
pub(crate) async fn relay(
    mut child: Child,
    first: WorkerInput,
    mut inputs: Streaming<WorkerInput>,
    outputs: &mpsc::Sender<Result<WorkerOutput, Status>>,
) -> Option<()> {
    let (mut stdin, mut stdout) = child.stdin.take().zip(child.stdout.take())?;
    let inward = async {
        let mut input = first;
        while stdin.write_all(&input.data).await.is_ok() {
            input = inputs.message().await.ok()??;
        }
        // The worker has ended, and its last words are still to be passed on.
        std::future::pending().await
    };
    let outward = async {
        loop {
            let mut data = BytesMut::with_capacity(64 << 10);
            stdout.read_buf(&mut data).await.ok().filter(|&bytes| bytes > 0)?;
            outputs.send(Ok(WorkerOutput { data: data.freeze() })).await.ok()?;
        }
    };
    tokio::select! { ended = inward => ended, ended = outward => ended }
}

/// Deletes what a worker has left, once that is old or the disk is needed.
async fn linger(folder: PathBuf, reserve: impl Fn() -> u64) {
    if tokio::fs::remove_dir(&folder).await.is_err_and(|it| it.kind() != io::ErrorKind::NotFound) {
        tokio::time::timeout(LINGER, shortage(&folder, &reserve, None)).await.ok();
        tokio::fs::remove_dir_all(folder).await.ok();
    }
}

/// Returns when the server would soon refuse writes for lack of disk. If there is a `worker`, which is a process id and
/// the memory that it was lent, this watches the memory too.
pub(crate) async fn shortage(
    folder: &Path,
    reserve: &impl Fn() -> u64,
    worker: Option<(u32, u64)>,
) -> &'static str {
    loop {
        let mut pause = WATCH;
        if Space::of(folder)
            .is_ok_and(|disk| disk.free < (reserve() / 2 * 3).max(disk.capacity / 50))
        {
            return "its disk is nearly full";
        }
        if let Some((process, lent_bytes)) = worker {
            let memory = Memory::now();
            pause = memory.available_bytes.map_or(WATCH, rivals::pause_for).min(WATCH);
            if memory.available_bytes.is_some_and(|it| it < memory.row_reserve_bytes() / 2) {
                return "its memory is nearly full";
            }
            if resident_bytes_of(&process.to_string()).is_some_and(|(_, own)| own > lent_bytes) {
                return "it took more memory than the server can spare";
            }
        }
        sleep(pause).await;
    }
}
