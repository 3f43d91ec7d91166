//! The catalog and the disk of a real server. They implement the traits in [`ports`](super),
//! which the tests also implement with simulated ones.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, Outcome, State};
use shoal_graph::Memory;
use shoal_protocol::Error;
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_types::{Epoch, Schema};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use tonic::async_trait;

use super::share::Share;
use super::{CatalogLink, Disk, Job};
use crate::Space;
use crate::catalog::{Mirror, ProposeError, Proposer};

pub(crate) struct Catalog {
    pub mirror: Mirror,
    /// The mirror of the root catalog, which has the graphs' names.
    pub root: Mirror,
    pub proposer: Proposer,
}

#[async_trait]
impl CatalogLink for Catalog {
    fn state(&self) -> Arc<State> {
        self.mirror.state()
    }

    async fn state_after(&self, revision: u64) -> Arc<State> {
        self.mirror.wait_for(move |state| state.revision > revision).await
    }

    async fn propose(&self, command: Command, deadline: Instant) -> Result<Outcome, ProposeError> {
        self.proposer.propose(command, deadline).await
    }

    async fn newest_epoch(&self, deadline: Instant) -> Result<Epoch, Error> {
        self.proposer.newest_epoch(deadline).await
    }

    async fn is_agreed(&self, state: &State) -> bool {
        self.proposer.is_agreed(state).await
    }

    fn members(&self) -> Vec<String> {
        self.mirror.seats().borrow().members.clone()
    }

    fn lag(&self, epoch: Epoch) -> Option<Duration> {
        Some(self.mirror.confirmed(epoch)?.elapsed())
    }

    fn is_stopped(&self) -> bool {
        self.proposer.is_stopped()
    }

    fn named_graph(&self) -> Option<Schema> {
        let own = self.state().schema().cloned().filter(|schema| schema.names().is_some())?;
        let names = &self.root.state().layout.names;
        let (name, _) = names.iter().find(|&(_, &id)| id == own.graph)?;
        let named = self.root.graph(*names.get(name.strip_prefix(COMPANION_PREFIX)?)?)?;
        named.state().schema().cloned().filter(|schema| schema.names() == own.names())
    }
}

/// Runs short jobs on tokio's blocking pool. A rate-limited job gets its own thread, which a
/// shutdown does not wait for.
pub struct Threads;

#[async_trait]
impl Disk for Threads {
    async fn execute(&self, bytes_per_s: Option<u64>, job: Job) {
        run(bytes_per_s, || None, job).await;
    }

    async fn execute_compaction(&self, bytes_per_s: u64, job: Job) {
        run(Some(bytes_per_s), || Some(Share::new()), job).await;
    }

    async fn execute_behind_reads(&self, job: Job) {
        self.execute(Some(u64::MAX), job).await;
    }

    async fn save(&self, _: &Path, file: Arc<File>, offset: u64, bytes: Vec<u8>) -> io::Result<()> {
        spawn_blocking(move || file.write_all_at(&bytes, offset).and_then(|()| file.sync_data()))
            .await?
    }

    async fn space(&self, path: &Path) -> Space {
        let path = path.to_owned();
        // If the space cannot be measured, assume that there is plenty. A full disk then shows when a
        // write fails.
        spawn_blocking(move || Space::of(&path).ok()).await.ok().flatten().unwrap_or(Space::AMPLE)
    }

    fn memory(&self) -> Memory {
        Memory::now()
    }
}

/// Runs a job, on a thread of its own if it has a rate. `share` is called there.
async fn run(bytes_per_s: Option<u64>, share: fn() -> Option<Share>, job: Job) {
    let (done, ended) = oneshot::channel();
    let work = move || {
        let due = std::time::Instant::now();
        let mut pace = Pace { bytes_per_s, share: share(), done_bytes: 0, due };
        // If nobody waits for the job any more, its rate limit is lifted, so that it ends soon and
        // frees what it holds.
        let mut pace = |bytes| pace.spend(if done.is_closed() { 0 } else { bytes });
        let result = catch_unwind(AssertUnwindSafe(|| job(&mut pace)));
        let _ = done.send(result);
    };
    match bytes_per_s {
        None => drop(spawn_blocking(work)),
        Some(_) => spawn_upkeep(work).await,
    }
    if let Ok(Err(panic)) = ended.await {
        resume_unwind(panic);
    }
}

/// Runs `work` on a new thread, whose priority it may lower. If the system allows no more threads, it
/// tries again until it gets one.
async fn spawn_upkeep(work: impl FnOnce() + Send + 'static) {
    loop {
        // A thread that cannot start drops its closure, so the work is sent only to one that has.
        let (send, receive) = std::sync::mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let run = move || {
            receive.into_iter().for_each(|work| work());
        };
        match std::thread::Builder::new().name("shoal-upkeep".into()).spawn(run) {
            Ok(_) => return drop(send.send(Box::new(work))),
            Err(error) => tracing::warn!(%error, "cannot start a thread; is the limit too low?"),
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

struct Pace {
    bytes_per_s: Option<u64>,
    /// Without one, a job that is not small stays behind the reads.
    share: Option<Share>,
    done_bytes: u64,
    /// The time at which the bytes so far are within the rate limit.
    due: std::time::Instant,
}

impl Pace {
    /// Shorter sleeps would cost more than they save.
    const GRAIN: Duration = Duration::from_millis(5);

    /// A job's priority drops below that of reads only once it has handled this many bytes. On a busy
    /// machine such a thread waits a large part of a second for a core, which would add up over the
    /// dozens of small jobs in a repair.
    const SMALL_BYTES: u64 = 256 << 10;

    fn spend(&mut self, bytes: u64) {
        self.share.iter_mut().for_each(|share| share.adjust(bytes == 0));
        let Some(rate) = self.bytes_per_s.filter(|_| bytes > 0) else { return };
        let was_small = self.done_bytes < Self::SMALL_BYTES;
        self.done_bytes += bytes;
        if was_small && self.done_bytes >= Self::SMALL_BYTES && self.share.is_none() {
            crate::priority::lower(crate::priority::UPKEEP);
        }
        let now = std::time::Instant::now();
        self.due = now.max(self.due + Duration::from_secs_f64(bytes as f64 / rate as f64));
        if self.due - now >= Self::GRAIN {
            std::thread::sleep(self.due - now);
        }
    }
}
