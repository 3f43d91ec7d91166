//! The command's connection to one worker, through the worker's server. Several tasks may be under way on it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use shoal_protocol::proto::{WorkerInput, WorkerOutput};
use shoal_wire::Wire;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tonic::Streaming;

use super::tasks::{Reply, Task, frame, unframe};
use crate::cluster::Cluster;

/// A worker that has been silent for this long is given up. It speaks every second.
const SILENCE: Duration = Duration::from_secs(15);
const MESSAGE_BYTES: usize = 1 << 20;

/// Who waits for the reply to each task. It is `None` once the worker has gone.
type Waiting = Mutex<Option<HashMap<u64, oneshot::Sender<Result<(Bytes, u64), String>>>>>;

/// The worker ends when this is dropped.
pub struct Link {
    pub address: String,
    /// The lock keeps the pieces of a message together.
    inputs: Mutex<mpsc::UnboundedSender<WorkerInput>>,
    waiting: Arc<Waiting>,
    large_tasks: Semaphore,
    _listener: JoinSet<()>,
}

impl Link {
    pub async fn open(cluster: &Cluster, address: String, jobs: usize) -> Result<Arc<Self>> {
        let (inputs, mut receiver) = mpsc::unbounded_channel();
        // The server answers once it has a first message.
        inputs.send(WorkerInput::default()).ok();
        let requests = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
        let outputs = cluster.client(&address)?.work(requests).await?.into_inner();
        let (waiting, mut listener) = (Arc::new(Mutex::new(Some(HashMap::new()))), JoinSet::new());
        let shared = waiting.clone();
        listener.spawn(async move {
            listen(outputs, &shared).await;
            shared.lock().take();
        });
        let (inputs, large_tasks) = (Mutex::new(inputs), Semaphore::new(jobs));
        Ok(Arc::new(Self { address, inputs, waiting, large_tasks, _listener: listener }))
    }

    pub fn is_alive(&self) -> bool {
        self.waiting.lock().is_some()
    }

    /// Returns the task's result, and how many bytes it moved to or from the store.
    pub async fn run<T: Wire>(&self, task: &Task) -> Result<(T, u64)> {
        // The log must not wait for a base.
        let _turn = match task {
            Task::Checkpoint { .. } | Task::Rebuild { .. } => {
                Some(self.large_tasks.acquire().await?)
            }
            Task::Greet { .. } | Task::Parts { .. } => None,
        };
        let (number, (sender, reply)) = (rand::random::<u64>().max(1), oneshot::channel());
        self.waiting.lock().as_mut().context("its worker has ended")?.insert(number, sender);
        let message = frame(&(number, task.clone()));
        {
            let inputs = self.inputs.lock();
            for data in message.chunks(MESSAGE_BYTES).map(Bytes::copy_from_slice) {
                inputs.send(WorkerInput { data, ..Default::default() }).ok();
            }
        }
        let reply = reply.await.map_err(|_| anyhow!("its worker has ended"))?;
        let (result, moved_bytes) = reply.map_err(anyhow::Error::msg)?;
        Ok((shoal_wire::decode(&result)?, moved_bytes))
    }
}

/// Hands out replies until the worker ends or falls silent.
async fn listen(mut outputs: Streaming<WorkerOutput>, waiting: &Waiting) -> Option<()> {
    let mut received = BytesMut::new();
    loop {
        received.extend_from_slice(
            &tokio::time::timeout(SILENCE, outputs.message()).await.ok()?.ok()??.data,
        );
        while let Some((number, reply)) = unframe::<Reply>(&mut received).ok()? {
            if let Some(waiter) = waiting.lock().as_mut()?.remove(&number) {
                waiter.send(reply).ok();
            }
        }
    }
}
