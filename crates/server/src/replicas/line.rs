//! Questions between servers, many at a time on one long gRPC stream.
//!
//! A write asks something of nearly every server. As calls of their own, the questions would cost
//! more in headers, tasks and packets than in bytes. On a *line* each is one message with a number,
//! and answers come back in any order. When a line breaks, its questions fail and the next opens another.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{BoxStream, poll_fn};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use shoal_protocol::limits::MAX_MESSAGE_BYTES;
use shoal_protocol::proto::replicas_client::ReplicasClient;
use shoal_protocol::proto::{ReplicaAnswer, ReplicaQuestion, replicas_server};
use shoal_protocol::{Channel, Dialer, ServerId};
use tokio::sync::{mpsc, oneshot};
use tonic::{Request, Response, Status, Streaming, async_trait};

use super::{Lane, Peers, Replicas};
use crate::catalog::Mirror;

/// Beyond this, callers wait to send. So little is kept for a paused server once they give up.
const MAX_UNSENT: usize = 16;
/// Beyond this, a server reads no further question from a line.
const MAX_UNANSWERED: usize = 2048;

type Answer = Result<Bytes, String>;

/// A line to each server for each lane, opened on first use.
pub(crate) struct Lines {
    mirror: Mirror,
    dialer: Dialer,
    lines: Mutex<BTreeMap<(ServerId, Lane), Arc<Line>>>,
}

struct Line {
    questions: mpsc::Sender<ReplicaQuestion>,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    last_number: u64,
    waiting: HashMap<u64, oneshot::Sender<Answer>>,
    /// Why the line ended, if it has.
    broken: Option<String>,
}

/// Forgets a call whose caller has given up.
struct Waiting<'a>(&'a Line, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.calls.lock().waiting.remove(&self.1);
    }
}

impl Lines {
    pub fn new(mirror: Mirror, dialer: Dialer) -> Self {
        Self { mirror, dialer, lines: Mutex::default() }
    }

    fn line(&self, to: ServerId, lane: Lane) -> Result<Arc<Line>, String> {
        let mut lines = self.lines.lock();
        if let Some(line) = lines.get(&(to, lane)).filter(|it| it.calls.lock().broken.is_none()) {
            return Ok(line.clone());
        }
        let state = self.mirror.state();
        let address = state.layout.address(to).ok_or("it is not on the roster")?;
        let line = Line::open(self.dialer.channel(address).map_err(|error| error.to_string())?);
        lines.insert((to, lane), line.clone());
        Ok(line)
    }
}

#[async_trait]
impl Peers for Lines {
    async fn call(&self, to: ServerId, lane: Lane, body: Bytes) -> Answer {
        let (line, (sender, answer)) = (self.line(to, lane)?, oneshot::channel());
        let waiting = line.expect_answer(sender)?;
        // If this fails the line is breaking, and the answer will say why.
        let _ = line.questions.send(ReplicaQuestion { number: waiting.1, body }).await;
        answer.await.unwrap_or_else(|_| Err("this server is stopping".to_owned()))
    }
}

impl Line {
    fn open(channel: Channel) -> Arc<Self> {
        let (questions, unsent) = mpsc::channel(MAX_UNSENT);
        let line = Arc::new(Self { questions, calls: Mutex::default() });
        let listener = line.clone();
        tokio::spawn(async move {
            let why = match listener.listen(channel, unsent).await {
                Ok(()) => "it hung up".to_owned(),
                Err(status) => status.message().to_owned(),
            };
            let mut calls = listener.calls.lock();
            calls.waiting.drain().for_each(|(_, caller)| drop(caller.send(Err(why.clone()))));
            calls.broken = Some(why);
        });
        line
    }

    fn expect_answer(&self, caller: oneshot::Sender<Answer>) -> Result<Waiting<'_>, String> {
        let mut calls = self.calls.lock();
        calls.broken.clone().map_or(Ok(()), Err)?;
        calls.last_number += 1;
        let number = calls.last_number;
        calls.waiting.insert(number, caller);
        Ok(Waiting(self, number))
    }

    async fn listen(
        &self,
        channel: Channel,
        mut unsent: mpsc::Receiver<ReplicaQuestion>,
    ) -> Result<(), Status> {
        let mut client = ReplicasClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let questions = poll_fn(move |context| unsent.poll_recv(context));
        let mut answers = client.ask(questions).await?.into_inner();
        while let Some(ReplicaAnswer { number, body, failure }) = answers.message().await? {
            if let Some(caller) = self.calls.lock().waiting.remove(&number) {
                let _ = caller.send(failure.map_or(Ok(body), Err));
            }
        }
        Ok(())
    }
}

/// The other end of every line to this server.
pub(crate) struct Answering(pub Arc<Replicas>);

#[async_trait]
impl replicas_server::Replicas for Answering {
    type AskStream = BoxStream<'static, Result<ReplicaAnswer, Status>>;

    async fn ask(
        &self,
        request: Request<Streaming<ReplicaQuestion>>,
    ) -> Result<Response<Self::AskStream>, Status> {
        let replicas = self.0.clone();
        let answer = move |ReplicaQuestion { number, body }| {
            let replicas = replicas.clone();
            async move {
                Ok(match replicas.answer(body).await {
                    Ok(body) => ReplicaAnswer { number, body, failure: None },
                    Err(why) => ReplicaAnswer { number, body: Bytes::new(), failure: Some(why) },
                })
            }
        };
        let answers = request.into_inner().map_ok(answer).try_buffer_unordered(MAX_UNANSWERED);
        Ok(Response::new(answers.boxed()))
    }
}
