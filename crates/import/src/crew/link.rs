//! The importer's connection to one worker, through the worker's server.

use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use shoal_protocol::proto::{WorkerInput, WorkerOutput};
use tokio::sync::mpsc;
use tonic::Streaming;

use super::messages::{Answer, LENGTH_BYTES, News, Offer, Request, encode};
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
    /// How many workers have been started since one last finished a task.
    restarts: usize,
}

struct Connection {
    inputs: Inputs,
    outputs: Streaming<WorkerOutput>,
    received: BytesMut,
}

/// Takes requests for one worker. If that has ended, its link says so.
#[derive(Clone)]
pub(super) struct Inputs(mpsc::UnboundedSender<WorkerInput>);

/// What happens to a link.
pub(super) enum Event {
    /// A worker has been started, and knows of no stage yet.
    Joined(Inputs),
    News(u64, News),
    /// The worker has ended, for this reason. Another will be started, and will find its files.
    Left(String),
    /// No worker can be had there any more. This is the last event.
    Failed(String),
}

impl Inputs {
    pub fn send(&self, request: &Request) {
        self.send_bytes(0, &encode(request).into());
    }

    fn send_bytes(&self, job: u64, bytes: &Bytes) {
        for data in bytes.chunks(MESSAGE_BYTES) {
            self.0.send(WorkerInput { job, data: bytes.slice_ref(data) }).ok();
        }
    }
}

impl Link {
    pub fn new(address: String, hire: WorkerInput) -> Self {
        Self { address, hire, worker: None, restarts: 0 }
    }

    /// Has a worker started, and waits until it has opened the input.
    pub async fn hire(&mut self, cluster: &Cluster<'_>) -> Result<Offer, Error> {
        let (inputs, mut receiver) = mpsc::unbounded_channel();
        let inputs = Inputs(inputs);
        inputs.send_bytes(self.hire.job, &self.hire.data);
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

    /// Follows the worker that has been hired, and starts another whenever it or its server is killed.
    pub fn events<'a>(self, cluster: &'a Cluster<'a>) -> BoxStream<'a, Event> {
        let joined = self.worker.as_ref().map(|it| Event::Joined(it.inputs.clone()));
        let later = stream::unfold(Some(self), move |link| async move {
            let mut link = link?;
            let event = link.next(cluster).await;
            let link = Some(link).filter(|_| !matches!(event, Event::Failed(_)));
            Some((event, link))
        });
        stream::iter(joined).chain(later).boxed()
    }

    async fn next(&mut self, cluster: &Cluster<'_>) -> Event {
        let mut absent_since = None;
        loop {
            let Some(worker) = &mut self.worker else {
                tokio::time::sleep(RETRY_PAUSE).await;
                let since = *absent_since.get_or_insert_with(Instant::now);
                match self.hire(cluster).await.map(|_| self.worker.as_ref()) {
                    Ok(Some(worker)) => return Event::Joined(worker.inputs.clone()),
                    Err(Error::Unavailable(why)) if since.elapsed() >= cluster.options.patience => {
                        return Event::Failed(why);
                    }
                    Ok(None) | Err(Error::Unavailable(_)) => continue,
                    Err(error) => return Event::Failed(error.to_string()),
                }
            };
            match worker.next(&self.address).await {
                Ok(Answer::News(serial, news)) => {
                    if matches!(news, News::Ended(_, Ok(_))) {
                        self.restarts = 0;
                    }
                    return Event::News(serial, news);
                }
                Ok(Answer::Note(text)) => cluster.progress.note(&text),
                Ok(Answer::Hired(_) | Answer::Heartbeat) => {}
                Err(Error::Unavailable(why)) if self.restarts < MAX_RESTARTS => {
                    (self.worker, self.restarts) = (None, self.restarts + 1);
                    return Event::Left(why);
                }
                Err(Error::Unavailable(why)) => return Event::Failed(why),
                Err(error) => return Event::Failed(error.to_string()),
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
