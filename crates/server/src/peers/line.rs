//! Multiplexes questions between two servers on one long gRPC stream, called a *line*.
//!
//! A write asks something of nearly every server. As separate calls, the questions would cost more
//! in headers, tasks and packets than in bytes. On a line each is one numbered message, and answers
//! come back in any order. When a line breaks, its questions fail and the next question opens
//! another. An idle line is closed, because an open stream causes keep-alive pings.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::poll_fn;
use parking_lot::Mutex;
use shoal_protocol::limits::MAX_PARTS_MESSAGE_BYTES;
use shoal_protocol::proto::replicas_client::ReplicasClient;
use shoal_protocol::proto::{ReplicaAnswer, ReplicaQuestion};
use shoal_protocol::{Channel, Dialer, ServerId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::{Status, async_trait};
use tower::ServiceExt;

use super::messages::decode;
use crate::budget::intake::{Admissions, Intake};
use crate::catalog::Mirror;
use crate::ports::{Lane, Peers};
use crate::shortage::Declined;

/// The most unsent questions on a line. Further callers wait, and take their questions with them if
/// they give up. So little memory is held for a server that is paused.
const MAX_UNSENT: usize = 16;

/// An idle line is closed after this long, which is less than the interval between keep-alive
/// pings.
const IDLE: Duration = Duration::from_millis(800);
/// A line's buffers stay as large as its largest message. So once it has carried more than this in one,
/// it takes no further question, and is closed when the last has been answered.
const LARGE_BYTES: usize = 8 << 20;

type Answer = Result<Bytes, Declined>;

/// The open lines, each opened on first use. Each other server has one for each [`Lane`].
pub(crate) struct Lines {
    mirror: Mirror,
    dialer: Dialer,
    intake: Intake,
    lines: Mutex<BTreeMap<(ServerId, Lane), Arc<Line>>>,
}

struct Line {
    /// The connection under this line. It is reused when the next line to the same server is opened.
    channel: Channel,
    questions: mpsc::Sender<ReplicaQuestion>,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    last_number: u64,
    last_answered: u64,
    waiting: HashMap<u64, oneshot::Sender<Answer>>,
    has_carried_large: bool,
    ended: Option<Ending>,
}

enum Ending {
    HungUp,
    Broken,
}

impl Calls {
    fn expect_answer(&mut self, caller: oneshot::Sender<Answer>) -> u64 {
        self.last_number += 1;
        self.waiting.insert(self.last_number, caller);
        self.last_number
    }

    /// Closes the line if it is idle. A line whose last question is unanswered may be broken, and
    /// stays open so that the pings can find out.
    fn hang_up(&mut self) -> bool {
        let is_idle = self.waiting.is_empty() && self.last_answered == self.last_number;
        self.ended = is_idle.then_some(Ending::HungUp);
        is_idle
    }
}

/// Forgets a call whose caller has given up.
struct Waiting(Arc<Line>, u64);

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.calls.lock().waiting.remove(&self.1);
    }
}

impl Lines {
    pub fn new(mirror: Mirror, dialer: Dialer, intake: Intake) -> Self {
        Self { mirror, dialer, intake, lines: Mutex::default() }
    }

    /// Adds a question to the line to a server, which is opened if need be, and gives the question a
    /// number.
    fn join(
        &self,
        to: ServerId,
        lane: Lane,
        caller: oneshot::Sender<Answer>,
    ) -> Result<Waiting, String> {
        let mut lines = self.lines.lock();
        let mut channel = None;
        if let Some(line) = lines.get(&(to, lane)) {
            let mut calls = line.calls.lock();
            match calls.ended {
                None => return Ok(Waiting(line.clone(), calls.expect_answer(caller))),
                Some(Ending::HungUp) => channel = Some(line.channel.clone()),
                Some(Ending::Broken) => {}
            }
        }
        let channel = channel.map_or_else(|| self.dial(to, lane), Ok)?;
        let waiting = Line::open(channel, self.intake.clone(), caller);
        lines.insert((to, lane), waiting.0.clone());
        Ok(waiting)
    }

    fn dial(&self, to: ServerId, lane: Lane) -> Result<Channel, String> {
        let state = self.mirror.state();
        let address = state.layout.address(to).ok_or("it is not on the roster")?;
        let channel = match lane {
            Lane::Writes | Lane::Express => self.dialer.channel(address),
            Lane::Repairs => self.dialer.bulk_channel(address),
        };
        channel.map_err(|error| error.to_string())
    }
}

#[async_trait]
impl Peers for Lines {
    async fn call(&self, to: ServerId, lane: Lane, body: Bytes) -> Answer {
        let (caller, answer) = oneshot::channel();
        let waiting = self.join(to, lane, caller)?;
        if body.len() > LARGE_BYTES {
            waiting.0.calls.lock().has_carried_large = true;
        }
        // If this fails the line is breaking, and the answer will say why.
        let _ = waiting.0.questions.send(ReplicaQuestion { number: waiting.1, body }).await;
        answer.await.unwrap_or_else(|_| Err("this server is stopping".into()))
    }
}

impl Line {
    fn open(channel: Channel, intake: Intake, first: oneshot::Sender<Answer>) -> Waiting {
        let (questions, unsent) = mpsc::channel(MAX_UNSENT);
        let mut calls = Calls::default();
        let number = calls.expect_answer(first);
        let line = Arc::new(Self { channel, questions, calls: Mutex::new(calls) });
        let listener = line.clone();
        tokio::spawn(async move {
            if let Err(why) = listener.listen(unsent, intake).await {
                let mut calls = listener.calls.lock();
                let why = why.message();
                calls.waiting.drain().for_each(|(_, caller)| drop(caller.send(Err(why.into()))));
                calls.ended = Some(Ending::Broken);
            }
        });
        Waiting(line, number)
    }

    /// Hands out answers, until the line breaks or is idle.
    async fn listen(
        &self,
        mut unsent: mpsc::Receiver<ReplicaQuestion>,
        intake: Intake,
    ) -> Result<(), Status> {
        let (open, closed) = oneshot::channel::<()>();
        let questions = poll_fn(move |context| unsent.poll_recv(context)).take_until(closed);
        let channel = self.channel.clone().map_response(move |response: http::Response<Body>| {
            let (mut head, body) = response.into_parts();
            let (body, admissions) = intake.line(body);
            head.extensions.insert(admissions);
            http::Response::from_parts(head, body)
        });
        let mut client =
            ReplicasClient::new(channel).max_decoding_message_size(MAX_PARTS_MESSAGE_BYTES);
        let (_, mut answers, extensions) = client.ask(questions).await?.into_parts();
        let admissions = extensions.get::<Admissions>().cloned().unwrap_or_default();
        loop {
            let Ok(answer) = timeout(IDLE, answers.message()).await else {
                if self.calls.lock().hang_up() {
                    break;
                }
                continue;
            };
            let ReplicaAnswer { number, body, failure } =
                answer?.ok_or_else(|| Status::unavailable("it hung up"))?;
            let failure = failure.map(|bytes| decode(&bytes).unwrap_or_else(Declined::Failed));
            // This server may have had no room for the answer.
            let failure = failure.or(admissions.take().err().map(Declined::Short));
            let mut calls = self.calls.lock();
            calls.last_answered = calls.last_answered.max(number);
            calls.has_carried_large |= body.len() > LARGE_BYTES;
            if let Some(caller) = calls.waiting.remove(&number) {
                let _ = caller.send(failure.map_or(Ok(body), Err));
            }
            if calls.has_carried_large {
                if calls.hang_up() {
                    break;
                }
                calls.ended = Some(Ending::HungUp);
            }
        }
        // End the stream cleanly from both sides. Dropping it would send an HTTP/2 reset, and a server
        // treats many of those as an attack.
        drop(open);
        while answers.message().await?.is_some() {}
        Ok(())
    }
}
