//! The interfaces through which the write path reaches the catalog, other servers and the disk.
//!
//! The gateway and the replicas use nothing else, and tell time only by tokio's clock. So the
//! simulation in `tests/simulation` can replace these interfaces, and run the same code on one thread,
//! repeatably from a random seed.

pub mod live;
mod share;

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shoal_catalog::{Command, Outcome, Receipt, State};
use shoal_graph::Memory;
use shoal_protocol::{Error, ServerId};
use shoal_types::{Epoch, Schema};
use tokio::sync::oneshot;
use tokio::time::Instant;
use tonic::async_trait;

use crate::Space;
pub use crate::catalog::ProposeError;
use crate::shortage::Declined;

/// One server process, with its interfaces to the catalog, its peers and its disk.
#[derive(Clone)]
pub struct Ports {
    /// The server, and the incarnation that the catalog gave to this process.
    pub me: Receipt,
    /// The way to the catalog.
    pub catalog: Arc<dyn CatalogLink>,
    /// The way to other servers.
    pub peers: Arc<dyn Peers>,
    /// Where blocking work is done.
    pub disk: Arc<dyn Disk>,
}

impl Ports {
    pub(crate) fn state(&self) -> Arc<State> {
        self.catalog.state()
    }

    /// The first state that passes `test`.
    pub(crate) async fn state_where(&self, test: impl Fn(&State) -> bool) -> Arc<State> {
        let mut state = self.state();
        while !test(&state) {
            state = self.catalog.state_after(state.revision).await;
        }
        state
    }
}

/// The first moment to come that is a whole number of periods after `origin`.
pub(crate) fn next_beat(origin: Instant, period: Duration) -> Instant {
    let Some(elapsed) = Instant::now().checked_duration_since(origin) else { return origin };
    let into_period = elapsed.as_nanos().checked_rem(period.as_nanos()).unwrap_or(0);
    origin + elapsed + period - Duration::from_nanos(into_period as u64)
}

/// The catalog: this server's mirror of it, and its leader, wherever that is.
#[async_trait]
pub trait CatalogLink: Send + Sync {
    /// The catalog as last heard. It never goes back.
    fn state(&self) -> Arc<State>;
    /// Waits until the mirror is past this revision, and returns its state.
    async fn state_after(&self, revision: u64) -> Arc<State>;
    /// Sends a command to the catalog, and returns its outcome.
    async fn propose(&self, command: Command, deadline: Instant) -> Result<Outcome, ProposeError>;
    /// An epoch that holds every write acknowledged before this call.
    async fn newest_epoch(&self, deadline: Instant) -> Result<Epoch, Error>;
    /// Whether a majority of the catalog's members have had this same state. Ask this before deleting a
    /// replica because of a state, since the state came from one member alone.
    async fn is_agreed(&self, state: &State) -> bool;
    /// The addresses of the catalog's members, as last heard.
    fn members(&self) -> Vec<String>;
    /// How stale an epoch may be, if that is known.
    fn lag(&self, _: Epoch) -> Option<Duration> {
        None
    }
    /// Whether nobody can say which epoch is the newest, because the cluster has two histories.
    fn is_stopped(&self) -> bool {
        false
    }
    /// If this graph is the hidden table of another's string ids, the schema of that other graph.
    fn named_graph(&self) -> Option<Schema> {
        None
    }
}

/// Which of two connections a message takes, so that no write queues behind the copying of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// A writer is waiting.
    Writes,
    /// Small writes of high priority.
    Express,
    /// A replica is catching up.
    Repairs,
}

/// The other servers.
#[async_trait]
pub trait Peers: Send + Sync {
    /// Carries a message to [`Replicas::answer`](crate::replicas::Replicas::answer) on another server, and its
    /// answer back. It may never return: callers set their own limits.
    async fn call(&self, to: ServerId, lane: Lane, message: Bytes) -> Result<Bytes, Declined>;
}

/// Blocking work. It calls the given function with the number of bytes that it has just moved, and that
/// function may sleep to limit its rate.
pub type Job = Box<dyn FnOnce(&mut dyn FnMut(u64)) + Send>;

/// The disk, and the threads on which work may block.
#[async_trait]
pub trait Disk: Send + Sync {
    /// Runs a job to its end, at no more than `bytes_per_s` if that is given.
    async fn execute(&self, bytes_per_s: Option<u64>, job: Job);
    /// Runs a job to its end, at a lower priority than reads.
    async fn execute_behind_reads(&self, job: Job);
    /// Runs a job at no more than `bytes_per_s`, and gives it a fixed share of the cores. It is in a hurry while it
    /// says that it has moved no bytes.
    async fn execute_compaction(&self, bytes_per_s: u64, job: Job) {
        self.execute(Some(bytes_per_s), job).await;
    }
    /// Writes to `file`, which is at `path`, and syncs it, so that it survives a loss of power.
    async fn save(
        &self,
        path: &Path,
        file: Arc<File>,
        offset: u64,
        bytes: Vec<u8>,
    ) -> io::Result<()>;
    /// The size of the file system that holds `path`, and what is left of it.
    async fn space(&self, path: &Path) -> Space;
    /// How much memory this process may use in all, and how much of that is available now.
    fn memory(&self) -> Memory;
}

impl dyn Disk {
    /// Runs a short job.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.paced(None, |_| job()).await
    }

    /// Runs a job that handles about this many `bytes`. Unless they are few, it has a lower priority
    /// than reads.
    pub(crate) async fn behind_reads<T: Send + 'static>(
        &self,
        bytes: u64,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (job, result) = with_result(move |pace| {
            pace(bytes);
            job()
        });
        self.execute_behind_reads(job).await;
        result.await
    }

    /// Runs a step of compaction, as [`Disk::execute_compaction`] does.
    pub(crate) async fn compact<T: Send + 'static>(
        &self,
        bytes_per_s: u64,
        job: impl FnOnce(&mut dyn FnMut(u64)) -> T + Send + 'static,
    ) -> T {
        let (job, result) = with_result(job);
        self.execute_compaction(bytes_per_s, job).await;
        result.await
    }

    /// Runs a job. If it is given a rate, it keeps to that rate and has a lower priority than reads.
    pub(crate) async fn paced<T: Send + 'static>(
        &self,
        bytes_per_s: Option<u64>,
        job: impl FnOnce(&mut dyn FnMut(u64)) -> T + Send + 'static,
    ) -> T {
        let (job, result) = with_result(job);
        self.execute(bytes_per_s, job).await;
        result.await
    }
}

fn with_result<T: Send + 'static>(
    job: impl FnOnce(&mut dyn FnMut(u64)) -> T + Send + 'static,
) -> (Job, impl Future<Output = T>) {
    let (done, result) = oneshot::channel();
    let result = async {
        match result.await {
            Ok(result) => result,
            // Only a runtime that is shutting down drops a job, and it will drop this task too.
            Err(_) => std::future::pending().await,
        }
    };
    (Box::new(move |pace| drop(done.send(job(pace)))), result)
}

/// The time of day by this machine's clock, since 1970. It serves only to refuse timestamps from the future.
pub(crate) fn real_time() -> std::time::Duration {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
