//! One thread's writes: of every size, some sent twice, some that must be refused.
//!
//! It follows `docs/writing.md`. A write is *in doubt* if its error leaves open whether it was
//! committed. Such a write is sent again until its outcome is known, often through another client. A
//! write whose first attempt failed with `Unavailable` is given up, and must never appear in the graph.

use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::StdRng;
use shoal_client::{Bookmark, Call};
use shoal_workload::random::derive;

use super::{Load, Numbered, WRITE_TIMEOUT, is_careful};
use crate::record::{Ack, Attempt, Contents, Write};
use crate::timed::{Columns, FEEDS, Pace, SLOW_WRITER};
use crate::typed;

const MAX_PAUSE: Duration = Duration::from_millis(30);
/// How long is spent at the end on writes that are still in doubt.
const SETTLING: Duration = Duration::from_secs(30);
/// The edges of a large write.
const BULK_EDGES: usize = 3000;
const LONG_ROWS: usize = 200;

pub struct Writer<'a> {
    load: &'a Load<'a>,
    number: usize,
    random: StdRng,
    clients: &'a [Numbered],
    writes: Vec<Write>,
    /// The indices in `writes` of those that are in doubt.
    in_doubt: Vec<usize>,
    /// Whether the last call was acknowledged. A feed stops only then, so that its silence is not taken for a stall.
    is_acknowledged: bool,
}

impl<'a> Writer<'a> {
    pub fn new(load: &'a Load, number: usize, clients: &'a [Numbered]) -> Self {
        let random = load.random(number);
        Self {
            load,
            number,
            random,
            clients,
            writes: Vec::new(),
            in_doubt: Vec::new(),
            is_acknowledged: false,
        }
    }

    pub fn run(mut self) {
        while self.load.is_running() {
            if !(self.pace() == Pace::Stopped && self.is_acknowledged) {
                self.step();
            }
            sleep(MAX_PAUSE.mul_f64(self.random.random()));
        }
        let began = Instant::now();
        while let Some(&place) = self.in_doubt.last().filter(|_| began.elapsed() < SETTLING) {
            self.send(place, false);
            sleep(MAX_PAUSE);
        }
        self.load.recorder.writes(self.writes);
    }

    /// Makes one call.
    pub fn step(&mut self) {
        let load = self.load;
        let _leave = load.recorder.leave_to_write();
        let avoided = if is_careful(self.number) { load.recorder.avoided() } else { Vec::new() };
        if let Some(id) = load.nodes.spared(&avoided, &mut self.random) {
            let other = load.nodes.spared(&avoided, &mut self.random).unwrap_or(id);
            return self.begin(
                Contents { src: vec![id], dst: vec![other], ids: vec![id], version: 0 },
                false,
            );
        }
        // Pick an earlier write to send again. Recent ones are picked more often, since a fault is
        // likelier to have lost them.
        let back = 1 << self.random.random_range(0..12);
        let earlier =
            self.writes.len().checked_sub(back).filter(|&at| self.writes[at].ack().is_some());
        match (self.random.random_range(0..40), self.in_doubt.last(), earlier) {
            (0..20, Some(&place), _) => self.send(place, false),
            (20..24, _, Some(place)) => self.send(place, false),
            (24, _, Some(place)) => self.send(place, true),
            (kind, ..) => {
                let dangling = kind == 25;
                let contents = self.compose(dangling);
                self.begin(contents, dangling);
            }
        }
    }

    fn pace(&self) -> Pace {
        if self.number == SLOW_WRITER { self.load.recorder.pace() } else { Pace::Level }
    }

    fn next_time(&self) -> i64 {
        let (pace, now) = (self.pace(), self.load.now.fetch_add(1, Ordering::Relaxed));
        let time = pace.next_time(self.writes.last().and_then(|it| it.time).unwrap_or(now), now);
        if pace == Pace::CatchingUp && time == now {
            self.load.recorder.set_pace(Pace::Level);
        }
        time
    }

    /// A number that no other write of the run has.
    fn serial(&self) -> u64 {
        self.load.earlier_runs << 48 | (self.number as u64 + 1) << 32 | self.writes.len() as u64
    }

    fn compose(&mut self, dangling: bool) -> Contents {
        let newcomer = match self.load.nodes.import.typed {
            true => typed::newcomer(self.serial()),
            false => (derive(self.load.seed, self.serial()) >> 1) as i64,
        };
        let (nodes, random) = (&self.load.nodes, &mut self.random);
        if !dangling && random.random_ratio(1, 30) {
            // All the rows of a long history would be too much for servers with so little memory.
            let (cold, is_long) = (nodes.cold(), nodes.import.time.is_some_and(|it| it.is_long));
            let cold = if is_long {
                &cold[random.random_range(..cold.len() - LONG_ROWS)..][..LONG_ROWS]
            } else {
                cold
            };
            return Contents { ids: cold.to_vec(), ..Contents::default() };
        }
        let (edges, rows) = match random.random_range(0..100) {
            0 => (BULK_EDGES, 200),
            1..20 => (0, 1),
            20..40 => (1, 0),
            _ => (random.random_range(1..40), 8),
        };
        let (mut src, mut dst): (Vec<_>, Vec<_>) =
            (0..edges).map(|_| (nodes.any(random), nodes.any(random))).unzip();
        let mut ids = if rows > 0 { nodes.several(rows, random) } else { Vec::new() };
        if dangling || random.random_ratio(1, 5) {
            src.push(newcomer);
            dst.push(nodes.any(random));
            ids.extend((!dangling).then_some(newcomer));
        }
        Contents { src, dst, ids, version: 0 }
    }

    fn begin(&mut self, contents: Contents, dangling: bool) {
        let (writer, version) = (self.number, self.serial());
        let key = format!("check:{}:{writer}:{}", self.load.earlier_runs, self.writes.len());
        let contents = Contents { version, ..contents };
        let time = self.load.nodes.import.time.map(|_| self.next_time());
        self.writes.push(Write { writer, key, contents, time, dangling, attempts: Vec::new() });
        self.send(self.writes.len() - 1, false);
    }

    fn send(&mut self, place: usize, altered: bool) {
        let (load, write) = (self.load, &mut self.writes[place]);
        let Numbered { number, client } =
            &self.clients[(self.number + write.attempts.len()) % self.clients.len()];
        let mut contents = write.contents.clone();
        if altered {
            // Change the write's contents but not its key, which must be refused. The added edge is a
            // self-loop on a node that the write names already, so that there is no other reason to
            // refuse it.
            let id = *contents.dst.iter().chain(&contents.ids).next().unwrap_or(&0);
            contents.src.push(id);
            contents.dst.push(id);
        }
        let x = &contents.rows(load.nodes.import.graph.row_bytes());
        let Contents { src, dst, ids, .. } = &contents;
        let Columns { time, attr: edge_attr, e_id, row_time } = &write.columns(&contents);
        let (call, outcome) = load.recorder.time(*number, WRITE_TIMEOUT, || {
            let call = Call { timeout: Some(WRITE_TIMEOUT), ..Call::default() };
            let key = Some(&*write.key);
            let feed = load.nodes.import.time.and_then(|rules| rules.feed_of(self.number));
            let send = |write: &shoal_client::Write| match feed.map(|feed| Bookmark {
                name: FEEDS[feed],
                from: &[],
                to: &[],
            }) {
                Some(bookmark) => client.write_and_move(write, &bookmark, &call),
                None => client.write(write, &call),
            };
            if load.nodes.import.typed {
                let write = typed::written(load.nodes.import, &contents, write.time);
                return shoal_bridge::with_write(&write, key, send);
            }
            send(&shoal_client::Write {
                near: &[],
                src_near: &[],
                dst_near: &[],
                src,
                dst,
                ids,
                x,
                time,
                edge_attr,
                e_id,
                row_time,
                key,
                create_missing: false,
                ..Default::default()
            })
        });
        self.is_acknowledged = outcome.is_ok();
        if outcome.is_ok() && write.ack().is_none() {
            load.recorder.count_acknowledgement();
            load.nodes.add(ids);
        }
        let outcome = outcome.map(|ack| Ack {
            epoch: ack.epoch,
            position: ack.position,
            clock: ack.clock,
            superseded: ack.superseded,
        });
        write.attempts.push(Attempt { call, altered, outcome: outcome.map_err(Into::into) });
        self.in_doubt.retain(|&other| other != place);
        self.in_doubt.extend(write.in_doubt().then_some(place));
    }
}
