//! The command's connection to one worker, through the worker's server. Several tasks may be under way on it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use shoal_protocol::proto::{WorkerInput, WorkerOutput};
use shoal_wire::Wire;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tonic::Streaming;

use super::tasks::{Done, Reply, Task, frame, unframe};
use crate::cluster::Cluster;

/// A worker that has been silent for this long is given up. It speaks every second.
const SILENCE: Duration = Duration::from_secs(15);
const MESSAGE_BYTES: usize = 1 << 20;

/// Dropping this ends the call, and fails the tasks that are under way.
struct Call {
    inputs: mpsc::UnboundedSender<WorkerInput>,
    /// Who waits for the reply to each task.
    waiting: HashMap<u64, oneshot::Sender<Done>>,
    heard_at: Instant,
}

/// The worker ends when this is dropped.
pub struct Link {
    /// It is `None` once the worker has gone.
    call: Arc<Mutex<Option<Call>>>,
    _listener: JoinSet<()>,
}

impl Link {
    pub async fn open(cluster: &Cluster, address: &str) -> Result<Self> {
        let (inputs, mut receiver) = mpsc::unbounded_channel();
        // The server answers once it has a first message.
        inputs.send(WorkerInput::default()).ok();
        let requests = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
        let outputs = cluster.client(address)?.work(requests).await?.into_inner();
        let call = Arc::new(Mutex::new(Some(Call {
            inputs,
            waiting: HashMap::new(),
            heard_at: Instant::now(),
        })));
        let (shared, mut listener) = (call.clone(), JoinSet::new());
        listener.spawn(async move {
            listen(outputs, &shared).await;
            shared.lock().take();
        });
        Ok(Self { call, _listener: listener })
    }

    pub fn is_alive(&self) -> bool {
        self.call.lock().is_some()
    }

    /// Whether the worker has spoken within this time.
    pub fn has_spoken(&self, within: Duration) -> bool {
        self.call.lock().as_ref().is_some_and(|it| it.heard_at.elapsed() < within)
    }

    /// Returns the task's result, and how many bytes it moved to or from the store.
    pub async fn run<T: Wire>(&self, task: &Task) -> Result<(T, u64)> {
        let (number, (sender, reply)) = (rand::random::<u64>().max(1), oneshot::channel());
        let message = frame(&(number, task.clone()));
        {
            let mut call = self.call.lock();
            let Call { inputs, waiting, .. } = call.as_mut().context("its worker has ended")?;
            waiting.insert(number, sender);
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
async fn listen(mut outputs: Streaming<WorkerOutput>, call: &Mutex<Option<Call>>) -> Option<()> {
    let mut received = BytesMut::new();
    loop {
        received.extend_from_slice(
            &tokio::time::timeout(SILENCE, outputs.message()).await.ok()?.ok()??.data,
        );
        call.lock().as_mut()?.heard_at = Instant::now();
        while let Some((number, reply)) = unframe::<Reply>(&mut received).ok()? {
            if let Some(waiter) = call.lock().as_mut()?.waiting.remove(&number) {
                waiter.send(reply).ok();
            }
        }
    }
}
