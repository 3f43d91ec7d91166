//! The [`ports`](super::ports) of a real server: gRPC, the catalog's proposer, and threads.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_catalog::{Command, Outcome, State};
use shoal_graph::Epoch;
use shoal_protocol::limits::MAX_MESSAGE_BYTES;
use shoal_protocol::proto::ReplicaMessage;
use shoal_protocol::proto::replicas_client::ReplicasClient;
use shoal_protocol::proto::replicas_server;
use shoal_protocol::{Channel, Dialer, Error, ServerId};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use tonic::{Request, Response, Status, async_trait};

use super::{CatalogLink, Disk, Job, Lane, Peers, Replicas};
use crate::catalog::{Mirror, ProposeError, Proposer};

pub(crate) struct Catalog {
    pub mirror: Mirror,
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
}

/// A connection to each server for each lane, made on first use.
pub(crate) struct Network {
    mirror: Mirror,
    dialer: Dialer,
    channels: Mutex<BTreeMap<(ServerId, Lane), Channel>>,
}

impl Network {
    pub fn new(mirror: Mirror, dialer: Dialer) -> Self {
        Self { mirror, dialer, channels: Mutex::default() }
    }

    fn channel(&self, to: ServerId, lane: Lane) -> Result<Channel, String> {
        let mut channels = self.channels.lock();
        if let Some(channel) = channels.get(&(to, lane)) {
            return Ok(channel.clone());
        }
        let state = self.mirror.state();
        let address = state.layout.address(to).ok_or("it is not on the roster")?;
        let channel = self.dialer.channel(address).map_err(|error| error.to_string())?;
        Ok(channels.entry((to, lane)).or_insert(channel).clone())
    }
}

#[async_trait]
impl Peers for Network {
    async fn call(&self, to: ServerId, lane: Lane, body: Bytes) -> Result<Bytes, String> {
        let client = ReplicasClient::new(self.channel(to, lane)?);
        match client.max_decoding_message_size(MAX_MESSAGE_BYTES).ask(ReplicaMessage { body }).await
        {
            Ok(answer) => Ok(answer.into_inner().body),
            Err(status) => Err(status.message().to_owned()),
        }
    }
}

#[async_trait]
impl replicas_server::Replicas for Replicas {
    async fn ask(
        &self,
        request: Request<ReplicaMessage>,
    ) -> Result<Response<ReplicaMessage>, Status> {
        let body = self.answer(request.into_inner().body).await.map_err(Status::unavailable)?;
        Ok(Response::new(ReplicaMessage { body }))
    }
}

/// Short jobs run on tokio's blocking pool. A paced one has a thread that a stop does not wait for.
pub struct Threads;

#[async_trait]
impl Disk for Threads {
    async fn execute(&self, bytes_per_s: Option<u64>, job: Job) {
        let (done, ended) = oneshot::channel();
        let work = move || {
            let mut pace = Pace { bytes_per_s, due: std::time::Instant::now() };
            // A job that nobody waits for any more is hurried to its end, to free what it holds.
            let mut pace = |bytes| pace.spend(if done.is_closed() { 0 } else { bytes });
            let result = catch_unwind(AssertUnwindSafe(|| job(&mut pace)));
            let _ = done.send(result);
        };
        match bytes_per_s {
            None => drop(spawn_blocking(work)),
            Some(_) => drop(std::thread::spawn(|| {
                crate::priority::lower(crate::priority::UPKEEP);
                work();
            })),
        }
        if let Ok(Err(panic)) = ended.await {
            resume_unwind(panic);
        }
    }

    async fn sync(&self, _: &Path, file: Arc<File>) -> io::Result<()> {
        spawn_blocking(move || file.sync_data()).await?
    }
}

struct Pace {
    bytes_per_s: Option<u64>,
    /// When the bytes so far will have been paid for.
    due: std::time::Instant,
}

impl Pace {
    /// Shorter sleeps would cost more than they save.
    const GRAIN: Duration = Duration::from_millis(5);

    fn spend(&mut self, bytes: u64) {
        let Some(rate) = self.bytes_per_s.filter(|_| bytes > 0) else { return };
        let now = std::time::Instant::now();
        self.due = now.max(self.due + Duration::from_secs_f64(bytes as f64 / rate as f64));
        if self.due - now >= Self::GRAIN {
            std::thread::sleep(self.due - now);
        }
    }
}
