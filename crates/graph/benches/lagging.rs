//! What a feed that lags costs one replica: to apply an epoch, to sample and to read rows.
//!
//!     cargo bench -p shoal-graph --bench lagging
//!
//! Four feeds take turns, with 40 epochs a second of the stream. One is level with the others, or four seconds behind.
//! In the first graph most lists then have entries that wait. In the second as many wait as in one of 64 partitions that share
//! 200,000 edges a second.
//! Both replicas get each epoch and each read in turn, and the figures are the median times.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::time::Instant;

use shoal_graph::*;

const SHAPES: [Shape; 2] = [
    Shape { nodes: 100_000, entries: 2000, rows: 100 },
    Shape { nodes: 2_000_000, entries: 156, rows: 8 },
];
const DEGREE: u64 = 20;
const DIM: u32 = 32;
const EPOCHS: u64 = 480;
/// A write covers this much time, and four seconds are so many writes of one feed.
const TICKS: u64 = 100;
const LAG: u64 = 40;
/// A read names this many nodes, at an epoch that is one of so many before the newest.
const READ: u64 = 4096;
const AGES: [u64; 3] = [0, 4, 40];

/// The nodes of the partition, and what each write gives it.
#[derive(Clone, Copy)]
struct Shape {
    nodes: u64,
    entries: u64,
    rows: u64,
}

fn import(shape: Shape, dir: &std::path::Path) -> Replica {
    let timed = Some(Timed { first_clock: 0, ..Timed::default() });
    let schema = Schema { timed, ..Schema::plain(GraphId(1), 1, DIM, Dtype::Float32) };
    let mut writer = SegmentWriter::create(dir, &schema, PartitionId(0)).unwrap();
    let edges = EdgeData { times: vec![0; DEGREE as usize], ..EdgeData::default() };
    for node in 0..shape.nodes {
        let row = [(0, &[1; 4 * DIM as usize][..])];
        writer.push_node_versions(NodeId(node as i64), row).unwrap();
        writer.push_list_with(&nodes(shape, node, DEGREE), &edges).unwrap();
    }
    writer.finish().unwrap().install(dir).unwrap();
    let replica = Replica::open(dir).unwrap();
    replica.warm(u64::MAX).unwrap();
    replica
}

fn nodes(shape: Shape, seed: u64, count: u64) -> Vec<Handle> {
    (0..count).map(|at| Handle(mix(mix(seed) ^ at) % shape.nodes)).collect()
}

/// The part of a write that begins at this time. It has entries, or else rows.
fn part(shape: Shape, seed: u64, start: u64, has_entries: bool) -> Part {
    let times = |count| Vec::from_iter((0..count).map(|at| (start + at * TICKS / count) as Time));
    let part = match has_entries {
        true => Part::from(ListsPart {
            entries: nodes(shape, seed, shape.entries)
                .into_iter()
                .zip(nodes(shape, !seed, shape.entries))
                .collect(),
            edges: EdgeData { times: times(shape.entries), ..EdgeData::default() },
            ..ListsPart::default()
        }),
        false => Part::from(RowsPart {
            nodes: nodes(shape, seed, shape.rows),
            rows: vec![2; (shape.rows * 4) as usize * DIM as usize],
            row_times: times(shape.rows),
            given_row_times: times(shape.rows),
            ..RowsPart::default()
        }),
    };
    Part { may_wait: true, ..part }
}

fn run(shape: Shape, has_entries: bool) {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (replicas, mut times) =
        (dirs.each_ref().map(|it| import(shape, it.path())), BTreeMap::new());
    let (what, each) = if has_entries { ("entry", shape.entries) } else { ("row", shape.rows) };
    for write in 0..EPOCHS {
        for (is_behind, replica) in [false, true].into_iter().zip(&replicas) {
            let mut time = |name: String, count: u64, work: &mut dyn FnMut()| {
                let began = Instant::now();
                work();
                let all: &mut [Vec<f64>; 2] = times.entry(name).or_default();
                let each = began.elapsed().as_nanos() as f64 / count as f64;
                all[usize::from(is_behind)].extend((write >= EPOCHS / 2).then_some(each));
            };
            // The slow feed writes last, and so moves the clock.
            let (round, lag) = (write / 4, if is_behind { 0 } else { LAG });
            let (slow, is_slow) = (1 + (round + lag) * TICKS, write % 4 == 3);
            let part = part(
                shape,
                write,
                if is_slow { slow } else { 1 + (round + LAG) * TICKS },
                has_entries,
            );
            let (epoch, clock) = (Epoch(write + 2), slow - 1 + u64::from(is_slow) * TICKS);
            time(format!("apply, ns for each {what}"), each, &mut || {
                replica.apply_at(epoch, clock as Time, [&part]).unwrap();
            });
            for age in AGES.into_iter().filter(|&age| age < write) {
                let (view, nodes) = (
                    replica.view(Epoch(epoch.0 - age)).unwrap(),
                    nodes(shape, write << 8 | age, READ),
                );
                let (mut counts, mut drawn, mut edges, mut rows) =
                    <(Vec<_>, Vec<_>, EdgeData, Vec<_>)>::default();
                let draw =
                    Draw { seed: write, fanout: Fanout(5), limit: usize::MAX, subgraphs: None };
                rows.reserve(nodes.len() * (8 + 4 * DIM as usize));
                time(format!("read {age:2} epochs back, ns for each node"), READ, &mut || {
                    match has_entries {
                        true => view
                            .draw_with(&nodes, draw, &mut counts, &mut drawn, Some(&mut edges))
                            .unwrap(),
                        false => view.append_rows(&nodes, &mut rows).unwrap(),
                    }
                });
            }
        }
    }
    for (name, all) in times {
        // Most epochs merge little, so the cost of applying is a mean over 40 of them.
        let [level, behind] = all.map(|all| {
            let together = if name.starts_with("apply") { 40 } else { 4 };
            let mut means = Vec::from_iter(
                all.chunks(together).map(|it| it.iter().sum::<f64>() / it.len() as f64),
            );
            means.sort_by(f64::total_cmp);
            means[means.len() / 2]
        });
        println!("{what:6}{name:42} level {level:7.0}   behind {behind:7.0}");
    }
}

fn main() {
    for shape in SHAPES {
        println!("{} nodes", shape.nodes);
        [true, false].into_iter().for_each(|has_entries| run(shape, has_entries));
    }
}
