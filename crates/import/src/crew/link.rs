//! The importer's connection to one worker, through the worker's server.

use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use shoal_protocol::proto::{WorkerInput, WorkerOutput};
use tokio::sync::mpsc;
use tonic::Streaming;

use super::messages::{Answer, Failure, LENGTH_BYTES, Offer, Request, encode};
use crate::Error;
use crate::cluster::{Cluster, RETRY_PAUSE, answer};

/// A worker speaks every second. One that has been silent for this long is replaced.
const SILENCE: Duration = Duration::from_secs(20);
const MESSAGE_BYTES: usize = 1 << 20;
/// How many workers in a row may end on one server without having finished a task.
const MAX_RESTARTS: usize = 5;

/// A server whose machine works for the import.
pub(super) struct Link {
    pub address: String,
    /// What starts a worker there.
    hire: WorkerInput,
    worker: Option<Connection>,
}

struct Connection {
    inputs: mpsc::UnboundedSender<WorkerInput>,
    outputs: Streaming<WorkerOutput>,
    received: BytesMut,
}

impl Link {
    pub fn new(address: String, hire: WorkerInput) -> Self {
        Self { address, hire, worker: None }
    }

    /// Has a worker started, and waits until it has opened the input.
    pub async fn hire(&mut self, cluster: &Cluster<'_>) -> Result<Offer, Error> {
        let (inputs, mut receiver) = mpsc::unbounded_channel();
        inputs.send(self.hire.clone()).ok();
        let requests = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
        let outputs =
            answer(&self.address, SILENCE, cluster.client(&self.address)?.work(requests)).await?;
        let mut worker = Connection { inputs, outputs, received: BytesMut::new() };
        loop {
            if let Answer::Hired(offer) = worker.next(&self.address).await? {
                return offer.map_err(Error::Refused).inspect(|_| self.worker = Some(worker));
            }
        }
    }

    /// Has the worker carry out a request. `request` makes that for the `tasks` that are not done yet, and `done` gets
    /// the result of each. If the worker or its server is killed, the next one does the remaining tasks.
    pub async fn insist(
        &mut self,
        cluster: &Cluster<'_>,
        tasks: &mut Vec<u32>,
        request: impl Fn(&[u32]) -> Request,
        done: &dyn Fn(u32, Vec<u8>),
    ) -> Result<(), Failure> {
        let (mut restarts, mut absent_since) = (0, None);
        loop {
            let left = tasks.len();
            let attempt = async {
                if self.worker.is_none() {
                    self.hire(cluster).await?;
                    (restarts, absent_since) = (restarts + 1, None);
                }
                let request = request(tasks);
                self.ask(cluster, &request, |task, result| {
                    tasks.retain(|&it| it != task);
                    done(task, result);
                })
                .await
            };
            let why = match attempt.await {
                Ok(outcome) => return outcome,
                Err(Error::Unavailable(why)) => why,
                Err(error) => return Err(Failure::Unfit(error.to_string())),
            };
            restarts = if tasks.len() < left { 0 } else { restarts };
            let since = absent_since.get_or_insert_with(|| {
                cluster.progress.note(&format!("starting a worker again ({why})"));
                Instant::now()
            });
            if since.elapsed() >= cluster.options.patience || restarts >= MAX_RESTARTS {
                return Err(Failure::Unfit(why));
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// Sends a request to the worker that is there now, and waits for its end.
    pub async fn ask(
        &mut self,
        cluster: &Cluster<'_>,
        request: &Request,
        mut done: impl FnMut(u32, Vec<u8>),
    ) -> Result<Result<(), Failure>, Error> {
        let mut worker = self.worker.take().ok_or_else(|| gone(&self.address))?;
        for data in encode(request).chunks(MESSAGE_BYTES) {
            worker
                .inputs
                .send(WorkerInput { data: data.to_vec().into(), ..Default::default() })
                .ok();
        }
        loop {
            match worker.next(&self.address).await? {
                Answer::Done(task, result) => done(task, result),
                Answer::Note(text) => cluster.progress.note(&text),
                Answer::Ended(outcome) => {
                    self.worker = Some(worker);
                    return Ok(outcome);
                }
                Answer::Hired(_) | Answer::Heartbeat => {}
            }
        }
    }
}

impl Connection {
    async fn next(&mut self, address: &str) -> Result<Answer, Error> {
        loop {
            if let Some((length, rest)) = self.received.split_first_chunk()
                && let Some(message) = rest.get(..u32::from_le_bytes(*length) as usize)
            {
                let (answer, bytes) = (postcard::from_bytes(message), message.len());
                self.received.advance(LENGTH_BYTES + bytes);
                return answer.map_err(|_| Error::Refused("it runs another release".into()));
            }
            let output = async { self.outputs.message().await.map(tonic::Response::new) };
            let output = answer(address, SILENCE, output).await?.ok_or_else(|| gone(address))?;
            self.received.extend_from_slice(&output.data);
        }
    }
}

fn gone(address: &str) -> Error {
    Error::Unavailable(format!("{address}: the worker has ended"))
}
