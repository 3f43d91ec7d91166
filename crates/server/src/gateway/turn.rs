//! Has a large write wait for its [turn](crate::budget::turns) while memory is short.
//!
//! It waits before its body is read, so it takes little from the write that is ahead of it. The turns
//! are given by the first server that is running. If that one does not answer, the write goes ahead.
//!
//! A write that is going to be refused must not keep the others waiting while it is read and looked up. So
//! once it has its turn, it is refused at once if its [`Outline`] shows that it cannot fit. Nor does it wait for
//! that turn, if it could not fit even with all the memory that the writes ahead of it hold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use shoal_protocol::limits::LONGEST_WRITE;
use shoal_protocol::{Resource, ServerId};
use shoal_types::{GraphId, Schema};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::room::ANSWER_TIME;
use super::{Counts, Gateway};
use crate::budget::headroom::{Purpose, Shortage};
use crate::budget::turns::{LEASE, Turn};
use crate::peers::messages::Fits;
use crate::replicas::Replicas;

/// A write stops waiting when its time divided by this is left, in which it can be told so.
const LAST_SHARE: u32 = 6;
/// That a write with no more time than this gets no turn says nothing about the server's memory.
const HASTY: Duration = Duration::from_secs(2);
/// How often a waiting write looks whether it could still fit. It asks other servers too once it has waited for
/// longer than a shared refusal takes.
const LOOK_EVERY: Duration = Duration::from_millis(350);
const ASK_REPLICAS_AFTER: Duration = Duration::from_millis(1300);
const ASK_EVERY: Duration = Duration::from_millis(25);

/// A write's place in the queue, and then its turn. Dropping this ends either.
pub(crate) struct Place {
    end: oneshot::Sender<bool>,
}

impl Place {
    /// Ends the turn of a write that was committed, or that has found the memory full.
    pub fn end(self, has_fitted: bool) {
        self.end.send(has_fitted).ok();
    }
}

/// What is known of a write that has not been read.
pub(crate) struct Outline {
    pub key: String,
    pub counts: Counts,
}

/// What is needed to ask about one write.
struct Asker {
    replicas: Arc<Replicas>,
    graph: GraphId,
    giver: ServerId,
    question: Turn,
    put_off: Arc<Mutex<Option<Instant>>>,
}

impl Gateway {
    /// Waits until a write may go ahead. Its `size` is its length, and the share of the free memory that it
    /// needs. It gets no `Place` if there is no server to ask.
    pub(crate) async fn turn(
        &self,
        size: (usize, f32),
        outline: Option<&Outline>,
        deadline: Instant,
    ) -> Result<Option<Place>, Shortage> {
        // Without a length, a write is never refused for another's sake.
        let patient = (0, size.1);
        let Some(outline) = outline else { return self.queue(patient, deadline).await };
        let queued = tokio::select! {
            biased;
            queued = self.queue(size, deadline) => queued,
            shortage = self.lose_hope(outline) => Err(shortage),
        };
        let shortage = match queued {
            Ok(place) => match self.lack_of_room(outline).await {
                Some(shortage) => shortage,
                None => return Ok(place),
            },
            Err(shortage) if shortage.full().is_some() => shortage,
            Err(shortage) => return Err(shortage),
        };
        match self.is_committed(&outline.key, deadline).await {
            Some(false) => Err(shortage),
            // A write that is sent again must be read to be acknowledged, but need not be split.
            _ => self.queue(patient, deadline).await,
        }
    }

    /// Whether a write is waiting here for its turn.
    pub(super) fn awaits_turn(&self) -> bool {
        self.put_off.lock().is_some_and(|at| at.elapsed() < LEASE / 2)
    }

    /// The memory that a write needs at its gateway, if it creates no node.
    pub(crate) fn least_bytes(&self, outline: &Outline) -> Option<u64> {
        Some(outline.counts.price(self.ports().state().schema()?).total())
    }

    /// The shortage for which this server would refuse the write, if its graphs leave too little memory.
    async fn lack_of_room(&self, outline: &Outline) -> Option<Shortage> {
        let bytes = self.least_bytes(outline)?;
        let room = self.replicas.budget().promise(&self.ports().disk, bytes, Instant::now()).await;
        room.err().filter(|shortage| matches!(shortage, Shortage::Full(..)))
    }

    /// Ends once the graphs leave no room for a write, here or on the servers that would store it.
    async fn lose_hope(&self, outline: &Outline) -> Shortage {
        let (budget, began) = (self.replicas.budget(), Instant::now());
        loop {
            sleep(LOOK_EVERY).await;
            let bytes = self.least_bytes(outline).unwrap_or(0).min(budget.headroom.most_memory());
            let here = budget.check_at_rest(&self.ports().disk, bytes, Purpose::Request).await;
            if let Err(shortage @ Shortage::Full(..)) = here {
                return shortage;
            }
            if began.elapsed() > ASK_REPLICAS_AFTER
                && let Some(shortage) = self.full_replicas(outline.counts.bytes as u64).await
            {
                return shortage;
            }
        }
    }

    /// The shortage of a server, if no partition could store its share of a write of this `length`.
    /// Only the servers that the catalog knows to be short are asked.
    async fn full_replicas(&self, length: u64) -> Option<Shortage> {
        let state = self.ports().state();
        let &Schema { graph, partitions, .. } = state.schema()?;
        let ask = |server| async move {
            let question = Fits { bytes: length / u64::from(partitions), is_for_parts: true };
            let answer = timeout(ANSWER_TIME, self.replicas.ask(graph, server, question)).await;
            match answer.ok()?.err()?.shortage()? {
                Shortage::Full(_, figures) => Some((server, figures.clone())),
                _ => None,
            }
        };
        let short = state.layout.roster().filter(|(_, it)| it.short_of_space && it.is_available());
        let answers = join_all(Vec::from_iter(short.map(|(id, _)| ask(id)))).await;
        let full = BTreeMap::from_iter(answers.into_iter().flatten());
        let mut placements = state.layout.placements().iter();
        let may_fit = placements.any(|it| it.is_durable(|server| !full.contains_key(&server)));
        let (server, figures) = full.first_key_value().filter(|_| !may_fit)?;
        Some(Shortage::Full(Resource::Memory, format!("on server {server}, {figures}")))
    }

    async fn queue(
        &self,
        size: (usize, f32),
        deadline: Instant,
    ) -> Result<Option<Place>, Shortage> {
        let Some(asker) = self.asker(size) else { return Ok(None) };
        let ((end, ended), (give, given)) = (oneshot::channel(), oneshot::channel());
        tokio::spawn(async move {
            let has_fitted = tokio::select! {
                has_fitted = ended => has_fitted.ok(),
                () = asker.keep_asking(give, deadline) => None,
            };
            asker.ask(Turn { has_fitted, ..asker.question }).await.ok();
        });
        let left = deadline.saturating_duration_since(Instant::now()).min(LONGEST_WRITE);
        match timeout(left - left / LAST_SHARE, given).await {
            Ok(Ok(given)) => given.map(|()| Some(Place { end })),
            _ if left > HASTY => Err(Shortage::Queue),
            _ => Err(Shortage::Busy),
        }
    }

    fn asker(&self, (length, share): (usize, f32)) -> Option<Asker> {
        let state = self.ports().state();
        let (giver, _) = state.layout.roster().find(|(_, server)| server.is_available())?;
        let graph = state.schema()?.graph;
        let (replicas, write) = (self.replicas.clone(), self.name(&state));
        let question =
            Turn { write, share, left: Duration::ZERO, length: length as u64, has_fitted: None };
        Some(Asker { replicas, graph, giver, question, put_off: self.put_off.clone() })
    }
}

impl Asker {
    /// Says through `give` when the write may go ahead or is refused, and keeps its turn until the deadline.
    async fn keep_asking(&self, give: oneshot::Sender<Result<(), Shortage>>, deadline: Instant) {
        let left = || deadline.saturating_duration_since(Instant::now());
        let ask = || self.ask(Turn { left: left(), ..self.question });
        let mut answer = ask().await;
        while answer == Ok(false) {
            *self.put_off.lock() = Some(Instant::now());
            sleep(ASK_EVERY).await;
            answer = ask().await;
        }
        give.send(answer.map(drop)).ok();
        while !left().is_zero() {
            sleep(LEASE / 5).await;
            ask().await.ok();
        }
    }

    async fn ask(&self, question: Turn) -> Result<bool, Shortage> {
        match timeout(LEASE, self.replicas.ask(self.graph, self.giver, question)).await {
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(problem)) if problem.shortage() == Some(&Shortage::AsBefore) => {
                Err(Shortage::AsBefore)
            }
            _ => Ok(true),
        }
    }
}
