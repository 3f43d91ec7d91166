//! One thread's reads: rows, whole lists, batches, and the same again at an earlier epoch.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::StdRng;
use shoal_client::{
    Batch, Call, Client, EdgeValues, Rows, Sample, Source, Stats, Subgraphs, TimeRules, TypedBatch,
};
use shoal_oracle::{Digest, Parts, digest};
use shoal_protocol::Error;
use shoal_types::{Epoch, Schema};

use super::{Load, Numbered, PIN, READ_TIMEOUT, SMALL_CACHE, groups, is_careful, typed_reads};
use crate::record::{Answer, At, Import, Life, Past, Question, Read};
use crate::typed;

const MAX_PAUSE: Duration = Duration::from_millis(30);
/// This many reads are remembered, to be repeated at the epoch that they got. The number is large
/// enough that the oldest of those epochs have expired, which tests that error too.
const REMEMBERED: usize = 400;
/// A reader with no client of its own makes a new one after about this many reads.
const NEWCOMER_READS: u32 = 20;
/// The whole graph is read this many nodes at a time.
const SWEEP_NODES: usize = 512;

pub struct Reader<'a> {
    load: &'a Load<'a>,
    random: StdRng,
    careful: bool,
    newcomer: bool,
    client: Option<Numbered>,
    pinned: Epoch,
    remembered: VecDeque<(Question, Epoch)>,
}

/// What `sample` or `features` returned.
enum Reply {
    Batch(Box<Batch>),
    Rows(Rows),
    Typed(Box<TypedBatch>, Schema),
}

impl<'a> Reader<'a> {
    pub fn new(load: &'a Load, thread: usize, client: Option<Numbered>, pinned: Epoch) -> Self {
        let (random, careful, newcomer) =
            (load.random(thread), is_careful(thread), client.is_none());
        Self { load, random, careful, newcomer, client, pinned, remembered: VecDeque::new() }
    }

    pub fn run(mut self, is_wanted: impl Fn() -> bool) {
        while self.load.is_running() && is_wanted() {
            let (at, question) = self.next();
            let (at, question) = self.about_the_past(at, question);
            let question = self.with_added_group(at, question);
            if self.newcomer && self.random.random_ratio(1, NEWCOMER_READS) {
                self.client = None;
            }
            if let (At::Newest, Some(epoch)) = (at, self.read(at, &question)) {
                self.remembered.truncate(REMEMBERED - 1);
                self.remembered.push_front((question, epoch));
            }
            sleep(MAX_PAUSE.mul_f64(self.random.random()));
        }
    }

    /// Reads every neighbor list and every row of the graph. It stops at the first failure.
    pub fn sweep(mut self) {
        for seeds in self.load.nodes.all().chunks(SWEEP_NODES) {
            let question = Question {
                seeds: seeds.into(),
                fanouts: vec![-1],
                seed: 0,
                features: true,
                past: None,
                added: self.lives().last().filter(|it| it.dropped.is_none()).map(|it| it.table),
            };
            if self.read(At::End, &question).is_none() {
                return;
            }
        }
    }

    /// The lives of the group that is added and dropped, as far as this reader's client knows them.
    fn lives(&self) -> Vec<Life> {
        self.client.as_ref().map(|it| groups::lives(&it.client.known_schema())).unwrap_or_default()
    }

    /// In a graph with types, has a third of the new reads ask for that group too. A few of those ask for a life
    /// that is over.
    fn with_added_group(&mut self, at: At, question: Question) -> Question {
        let lives = self.lives();
        if lives.is_empty() || matches!(at, At::Epoch(_)) || !self.random.random_ratio(1, 3) {
            return question;
        }
        let life = match at {
            At::Pin(pinned) => lives.iter().find(|life| life.epochs().contains(&pinned.0)),
            _ => lives.iter().nth_back(self.random.random_ratio(1, 10).into()),
        };
        Question { added: life.map(|life| life.table), ..question }
    }

    fn next(&mut self) -> (At, Question) {
        let (nodes, random) = (&self.load.nodes, &mut self.random);
        let seed = random.random();
        let ask = |seeds, fanouts: &[i32], features| Question {
            seeds,
            fanouts: fanouts.into(),
            seed,
            features,
            past: None,
            added: None,
        };
        if self.careful
            && let Some(id) = nodes.spared(&self.load.recorder.avoided(), random)
        {
            return (At::Newest, ask(vec![id], &[], true));
        }
        let earlier = self.remembered.get(random.random_range(0..self.remembered.len().max(1)));
        match (random.random_range(0..20), earlier) {
            (0..2, Some((question, epoch))) => (At::Epoch(*epoch), question.clone()),
            (2, _) => (At::Pin(self.pinned), ask(nodes.several(4, random), &[-1], true)),
            (3..8, _) => (At::Newest, ask(nodes.several(2, random), &[], true)),
            (8..10, _) => (At::Newest, ask(nodes.several(32, random), &[], true)),
            (10..13, _) => (At::Newest, ask(nodes.several(4, random), &[-1], random.random())),
            _ => (At::Newest, ask(nodes.several(16, random), &[5, 3, 2], true)),
        }
    }

    /// In a graph with times, turns half of the new reads into reads as of a past time.
    fn about_the_past(&mut self, at: At, mut question: Question) -> (At, Question) {
        let (Some(rules), random) = (self.load.nodes.import.time, &mut self.random) else {
            return (at, question);
        };
        if matches!(at, At::Epoch(_)) {
            // This repeats an earlier read. One as of a past time can be replayed without naming its
            // epoch, so half of those are repeated at the newest epoch.
            return (
                if question.past.is_some() && random.random() { At::Newest } else { at },
                question,
            );
        }
        if random.random() {
            return (at, question);
        }
        // How far back the times reach varies widely. Some are near the graph's clock, where writes are
        // arriving, and some are so old that they have expired.
        let (now, reach) = (self.load.now.load(Ordering::Relaxed), 1 << random.random_range(3..12));
        question.seeds.extend_from_within(..question.seeds.len() / 2);
        let time = |_| now + 2 - random.random_range(0..reach);
        let mut past =
            Past { input_time: question.seeds.iter().map(time).collect(), ..Past::default() };
        if !question.fanouts.is_empty() {
            let has_window = rules.window.is_some() || rules.is_long || random.random();
            past.time_window = has_window.then(|| random.random_range(0..500));
            (past.last, past.just_before) = (random.random_ratio(1, 4), random.random_ratio(1, 3));
        }
        (at, Question { past: Some(past), ..question })
    }

    /// Makes a read and records it. Returns its epoch if it was answered.
    fn read(&mut self, at: At, question: &Question) -> Option<Epoch> {
        let first_try = Instant::now();
        loop {
            let read = self.try_read(at, question);
            let epoch = read.outcome.as_ref().ok().map(|answer| answer.epoch);
            if !self.load.record(read, first_try) {
                return epoch;
            }
        }
    }

    /// Tries a read once. The time allowed is one timeout for the read, plus one each for
    /// connecting and for taking a snapshot if it has to do those.
    fn try_read(&mut self, at: At, question: &Question) -> Read {
        let (load, looks_back) = (self.load, matches!(at, At::Epoch(_) | At::Pin(_)));
        let timeout = READ_TIMEOUT * (1 + u32::from(looks_back) + u32::from(self.client.is_none()));
        let (mut call, reply) = load.recorder.time(usize::MAX, timeout, || {
            let client = match self.client.take() {
                Some(client) => client,
                None => load.connect(SMALL_CACHE, false)?,
            };
            ask(load.nodes.import, &self.client.insert(client).client, at, question)
        });
        call.client = self.client.as_ref().map_or(call.client, |client| client.number);
        let outcome = reply.map(|reply| reply.summary(question)).map_err(Into::into);
        let same_host = self.client.as_ref().is_some_and(|own| own.client.options().same_host);
        Read { call, same_host, at, question: question.clone(), outcome, is_tried_again: false }
    }
}

fn ask(import: &Import, client: &Client, at: At, question: &Question) -> Result<Reply, Error> {
    let call = &Call::default();
    let source = match at {
        At::Newest | At::End => Source::Live(client.clone()),
        At::Epoch(epoch) => {
            Source::Snapshot(client.snapshot(shoal_client::At::Epoch(epoch), call)?)
        }
        At::Pin(_) => Source::Snapshot(client.snapshot(shoal_client::At::Pin(PIN), call)?),
    };
    if import.typed && typed::lone_group(question).is_none() {
        let batch = typed_reads::sample(import, &source, question)?;
        return Ok(Reply::Typed(batch.into(), client.known_schema()));
    }
    let (source, seeds) = &typed_reads::focus(import, source, question)?;
    let Question { fanouts, seed, features, past, .. } = question;
    let subgraphs = past.as_ref().map_or(Subgraphs::Shared, |past| {
        let &Past { time_window: window, last, just_before, .. } = past;
        Subgraphs::AsOf(&past.input_time, TimeRules { window, last, just_before })
    });
    let sample = &Sample { seeds, fanouts, seed: *seed, features: *features, subgraphs };
    match (past, fanouts.is_empty()) {
        (None, true) => source.features(seeds, call).map(Reply::Rows),
        (Some(past), true) => source.features_as_of(seeds, &past.input_time, call).map(Reply::Rows),
        (_, false) => source.sample(sample, call).map(Box::new).map(Reply::Batch),
    }
}

impl Reply {
    fn summary(&self, question: &Question) -> Answer {
        match self {
            Self::Rows(rows) => summary_of_rows(question, rows, &rows.x),
            Self::Typed(batch, schema) => {
                typed_reads::summary(batch, schema, question.past.as_ref())
            }
            Self::Batch(batch) => {
                let parts = Parts {
                    n_id: &batch.n_id,
                    edge_index: &batch.edge_index,
                    x: batch.x.as_deref().unwrap_or_default(),
                    num_sampled_nodes: &batch.num_sampled_nodes,
                    num_sampled_edges: &batch.num_sampled_edges,
                };
                let answer = summary(batch.epoch, batch.lag(), &batch.stats, parts);
                with_edge_data(answer, batch, question.past.as_ref())
            }
        }
    }
}

/// Adds a batch's times and edge data to its digests, and looks for an edge from the future.
fn with_edge_data(answer: Answer, batch: &Batch, past: Option<&Past>) -> Answer {
    let EdgeValues { time: Some(time), edge_attr, e_id } = &batch.edges else { return answer };
    let [subgraphs, e_id] = [&batch.batch, e_id].map(|it| it.as_deref().unwrap_or_default());
    let attr = edge_attr.as_deref().unwrap_or_default();
    let add = |digest| Digest(digest).with_edge_data(subgraphs, time, attr, e_id).0;
    let lateness = |(&node, &time): (&i64, &i64)| {
        let seed = *subgraphs.get(node as usize)? as usize;
        Some(time - past?.input_time.get(seed)? + i64::from(past?.just_before))
    };
    let too_late_by =
        batch.edge_index.iter().zip(time.iter()).filter_map(lateness).max().filter(|&by| by > 0);
    Answer { structure: add(answer.structure), whole: add(answer.whole), too_late_by, ..answer }
}

/// Summarizes a read of rows alone, which is digested as a batch without hops. `x` is `rows.x`, or the
/// part of it that answers `question`.
pub fn summary_of_rows(question: &Question, rows: &Rows, x: &[u8]) -> Answer {
    let (n_id, num_sampled_nodes) = (&question.seeds, &[question.seeds.len()]);
    let parts = Parts { n_id, edge_index: &[], x, num_sampled_nodes, num_sampled_edges: &[] };
    summary(rows.epoch, rows.lag(), &rows.stats, parts)
}

fn summary(epoch: Epoch, lag: Duration, stats: &Stats, parts: Parts) -> Answer {
    let (structure, whole) = (digest(&Parts { x: &[], ..parts }).0, digest(&parts).0);
    Answer {
        epoch,
        lag,
        structure,
        whole,
        rows_from_cache: stats.rows_from_cache,
        disk_reads: stats.disk_reads,
        too_late_by: None,
    }
}
