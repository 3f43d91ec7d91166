//! Scores payments on a fixed schedule, in a writer's process: it perhaps writes each, and then samples its two ends.
//!
//! Each stream of payments has a thread. A payment is timed from when it was due, even if its thread was still busy.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use shoal_bridge::Grpc;
use shoal_client::{Call, Client, Priority, TypedSample, Write};
use shoal_protocol::priority::go_ahead;
use shoal_workload::{Graph, Stream};

use super::got::Got;
use super::session::Session;
use crate::logs::{Ack, Attempt, Outcome, Phase, Score};
use crate::{Moment, Scoring};

/// A gRPC call is also sent to a second server after this long.
const HEDGE: Duration = Duration::from_millis(10);

pub(super) struct Scorer<'a> {
    session: &'a Session,
    graph: &'a Graph,
    client: Client,
    grpc: Option<Grpc>,
    /// For each stream, the number of its next payment that is only sampled, and of its next that is written.
    next: Vec<[u64; 2]>,
}

impl<'a> Scorer<'a> {
    pub fn new(session: &'a Session, graph: &'a Graph) -> Result<Self> {
        let plan = &session.part.plan;
        let client = session.connect(0, plan.scoring.priority)?;
        let grpc = plan.scoring.grpc.then(|| Grpc::new(&client, HEDGE)).transpose()?;
        Ok(Self { session, graph, client, grpc, next: vec![[0; 2]; plan.payments(true).len()] })
    }

    /// Scores this process's share of a phase's payments, while the calling thread does something `meanwhile`.
    pub fn play(&mut self, phase: &Phase, meanwhile: impl FnOnce()) -> Vec<Score> {
        let (part, pays) = (&self.session.part, phase.kind.pays());
        let (streams, scoring) = (&part.plan.payments(pays), part.plan.scoring);
        let mut next = std::mem::take(&mut self.next);
        let follow = |place: usize, next: &mut u64| {
            if scoring.priority == Priority::High {
                go_ahead();
            }
            let due = |turn| phase.begins + Duration::from_secs(turn as u64) / scoring.per_second;
            let mut scores = Vec::new();
            for due in (place..).step_by(streams.len()).map(due).take_while(|&it| it < phase.ends) {
                self.session.clock.sleep_until(due);
                scores.push(self.score((place, &streams[place]), next, due, pays));
            }
            scores
        };
        let own = next
            .iter_mut()
            .enumerate()
            .skip(part.rank as usize)
            .step_by(part.plan.writers() as usize);
        let scores = thread::scope(|scope| {
            let threads = own.map(|(place, next)| {
                scope.spawn(move || follow(place, &mut next[usize::from(pays)]))
            });
            let threads = Vec::from_iter(threads);
            meanwhile();
            threads.into_iter().flat_map(|it| it.join().expect("a scorer panicked")).collect()
        });
        self.next = next;
        scores
    }

    fn score(
        &self,
        (stream, of): (usize, &Stream),
        next: &mut u64,
        due: Moment,
        pays: bool,
    ) -> Score {
        let (Session { clock, part, .. }, made) = (self.session, of.write(self.graph, *next));
        let (mut ends, now) = (vec![made.src[0], made.dst[0]], clock.now());
        ends.dedup();
        let sample =
            Attempt { number: *next, due, asked: now, done: now, outcome: Outcome::Skipped };
        let mut score = Score { stream, ends, written: None, write_errors: 0, sample, error: None };
        if now - due > part.plan.timeout {
            return score;
        }
        *next += 1;
        if pays {
            let (src, dst, ids, x) = (&made.src, &made.dst, &made.ids, &made.rows(self.graph));
            let write = Write { src, dst, ids, x, key: Some(&made.key), ..Write::default() };
            let settled = self.session.settle(&self.client, &write, &mut score.write_errors);
            let done = clock.now();
            let ack =
                settled.map(|it| Ack { due, done, epoch: it.epoch.0, position: it.position.0 });
            (score.written, score.sample.asked) = (Some(ack.map_err(|it| it.to_string())), done);
        }
        let schema = self.client.schema();
        let sample = TypedSample {
            seeds: vec![(schema.node_type().table, &score.ends)],
            fanouts: vec![(schema.relation().table, &Scoring::FANOUTS)],
            seed: made.version.0,
            groups: vec![schema.group().table],
            ..TypedSample::default()
        };
        let answer = match &self.grpc {
            Some(grpc) => grpc.sample(&sample, None),
            None => self.client.sample_typed(&sample, &Call::default()),
        };
        score.sample.done = clock.now();
        (score.sample.outcome, score.error) = match answer {
            Ok(batch) => (Outcome::Held(Got::Plain(batch.plain()).summary(schema, 0)), None),
            Err(error) => (Outcome::Failed, Some(error.to_string())),
        };
        score
    }
}
