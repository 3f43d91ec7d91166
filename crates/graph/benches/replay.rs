//! What the graph's part of a typed and timed batch costs on one thread, without sockets or a client:
//! `cargo bench -p shoal-graph --bench replay -- FOLDER...`, with a copy of one replica of each partition, in order.
//!
//! The batches are those of `shoal bench --size U8`, and the folders are best copied from such a run while it writes.
//! The digest covers every answer, so two builds that read the same folders must print the same.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashSet;
use rustix::time::{ClockId, clock_gettime};
use shoal_graph::*;
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

const BATCHES: u64 = 6;
const ROUNDS: usize = 5;
const SEEDS: u64 = 1024;
const FANOUTS: [u32; 3] = [15, 10, 5];
const DAY: i64 = 86_400_000;
const WINDOW: i64 = 15 * DAY;
/// A server reads so many lists, or so many rows, before it sends them.
const CHUNK_LISTS: usize = 4096;
const CHUNK_ROWS: usize = 212;

/// What a batch asks of one table in one partition. Without a fanout, it asks for rows.
struct Call {
    view: View,
    table: TableId,
    fanout: Option<Fanout>,
    nodes: Vec<Handle>,
    seeds: Vec<u64>,
    times: Vec<Time>,
}

#[derive(Default)]
struct Answer {
    counts: Vec<u32>,
    neighbors: Vec<Handle>,
    edges: EdgeData,
    rows: Vec<u8>,
}

impl Call {
    /// Calls `each` with the place of each chunk's first node, and the chunk's answer.
    fn answer(&self, answer: &mut Answer, mut each: impl FnMut(usize, &Answer)) {
        let mut rows = self.view.rows_as_of(&self.nodes, &self.times).zeros_before_creation(true);
        let chunk = self.fanout.map_or(CHUNK_ROWS, |_| CHUNK_LISTS);
        for first in (0..self.nodes.len()).step_by(chunk) {
            let Answer { counts, neighbors, edges, rows: out } = answer;
            let some = first..self.nodes.len().min(first + chunk);
            counts.clear();
            neighbors.clear();
            edges.clear();
            out.clear();
            if let Some(fanout) = self.fanout {
                let (seeds, until) = (&self.seeds[some.clone()], &self.times[some.clone()]);
                let subgraphs = Some(Subgraphs { seeds, until, window: Some(WINDOW), last: false });
                let draw = Draw { seed: 0, fanout, limit: usize::MAX, subgraphs };
                self.view
                    .draw_with(&self.nodes[some], draw, counts, neighbors, Some(edges))
                    .unwrap();
            } else {
                rows.append(chunk, out).unwrap();
            }
            each(first, answer);
        }
    }
}

/// A node of a subgraph: its type, its handle, and the subgraph's seed and time.
type Member = (TableId, Handle, u64, Time);

fn batch(views: &[View], schema: &Schema, number: u64) -> Vec<Call> {
    let call = |table, fanout, view: &View, own: Vec<&Member>| Call {
        view: view.of(table).unwrap().unwrap(),
        table,
        fanout,
        nodes: own.iter().map(|it| it.1).collect(),
        seeds: own.iter().map(|it| it.2).collect(),
        times: own.iter().map(|it| it.3).collect(),
    };
    let calls_for = |members: &[Member], of_type: TableId, table: TableId, fanout| {
        let is_in =
            |it: &Member, at| it.0 == of_type && schema.owners().place(it.1).0.index() == at;
        let own = |at| members.iter().filter(|it| is_in(it, at)).collect();
        Vec::from_iter(views.iter().enumerate().map(|(at, it)| call(table, fanout, it, own(at))))
    };
    let accounts = &schema.node_types[0];
    // One seed in two hundred is ahead of the clock.
    let latest = views[0].clock() + WINDOW / 200;
    let mut all = Vec::from_iter((0..SEEDS).map(|at| mix(number * SEEDS + at)).map(|seed| {
        let node = Handle(mix(seed) % (accounts.imported_nodes * 9 / 10));
        (accounts.table, node, seed, latest - (seed % WINDOW as u64) as i64)
    }));
    let (mut seen, mut calls, mut first) = (HashSet::<Member>::from_iter(all.clone()), vec![], 0);
    for fanout in FANOUTS.map(Fanout) {
        let frontier = all[first..].to_vec();
        first = all.len();
        for relation in schema.relations.iter() {
            for call in calls_for(&frontier, relation.target, relation.table, Some(fanout)) {
                call.answer(&mut Answer::default(), |first, Answer { counts, neighbors, .. }| {
                    let owners = (first..).zip(counts).flat_map(|(at, &n)| (0..n).map(move |_| at));
                    let member =
                        |(at, &node)| (relation.source, node, call.seeds[at], call.times[at]);
                    all.extend(owners.zip(neighbors).map(member).filter(|&it| seen.insert(it)));
                });
                calls.push(call);
            }
        }
        all[first..].sort_by_key(|it| it.2);
    }
    for own in schema.node_types.iter() {
        calls.extend(calls_for(&all, own.table, own.groups[0].table, None));
    }
    calls
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn main() {
    let dirs = std::env::args().skip(1).filter(|it| !it.starts_with("--"));
    let replicas = Vec::from_iter(dirs.map(|dir| Replica::open(dir.as_ref()).unwrap()));
    let Some(epoch) = replicas.iter().map(Replica::applied).min() else { return };
    replicas.iter().for_each(|replica| replica.warm(u64::MAX).unwrap());
    let views = Vec::from_iter(replicas.iter().map(|it| it.view(epoch).unwrap()));
    let calls = Vec::from_iter((0..BATCHES).flat_map(|it| batch(&views, replicas[0].schema(), it)));
    let (mut digest, answer) = (Xxh3::new(), &mut Answer::default());
    for call in &calls {
        call.answer(answer, |_, Answer { counts, neighbors, edges, rows }| {
            let columns = [counts.as_bytes(), edges.times.as_bytes(), &edges.attrs, rows];
            columns.into_iter().for_each(|column| digest.update(column));
            neighbors.iter().for_each(|it| digest.update(&it.0.to_le_bytes()));
        });
    }
    println!("epoch {epoch}, digest {:016x}", digest.digest());
    // The least time of each call, over the rounds, is the least disturbed by other work.
    let mut least = vec![Duration::MAX; calls.len()];
    for _ in 0..ROUNDS {
        for (call, least) in calls.iter().zip(&mut least) {
            let start = processor_time();
            call.answer(answer, |_, answer| _ = std::hint::black_box(answer));
            *least = (processor_time() - start).min(*least);
        }
    }
    let mut sums = BTreeMap::<_, (usize, Duration)>::new();
    for (call, spent) in calls.iter().zip(least) {
        let kind = call.fanout.map_or("rows", |_| "lists");
        for name in [kind.to_owned(), format!("{kind} of table {}", call.table.0)] {
            let sum = sums.entry(name).or_default();
            *sum = (sum.0 + call.nodes.len(), sum.1 + spent);
        }
    }
    for (name, (count, spent)) in sums {
        let (each, spent) = (spent.as_secs_f64() * 1e9 / count as f64, spent / BATCHES as u32);
        println!("{name}: {} a batch, {each:.1} ns each, {spent:.1?}", count as u64 / BATCHES);
    }
}
