//! Reads as of a time, and the memory of empty lists, in graphs with a window.

use std::hint::black_box;
use std::path::Path;

use shoal_graph::*;

use crate::{Random, nanoseconds, quantile};

const ROW_BYTES: usize = 64;

const DAY: i64 = 86_400_000;

/// Each node has `versions` rows, one a day, and a list of about `degree` entries with random times.
fn import(dir: &Path, nodes: u64, versions: i64, degree: u64) -> Replica {
    let timed = Timed {
        window: Some(2 * versions * DAY),
        row_step: DAY,
        first_clock: versions * DAY,
        ..Timed::default()
    };
    let plain = Schema::plain(GraphId(1), 1, ROW_BYTES as u32 / 4, Dtype::Float32);
    let schema = Schema { timed: Some(timed), ..plain };
    let mut writer = SegmentWriter::create(dir, &schema, PartitionId(0)).unwrap();
    for node in 0..nodes {
        let rows = (0..versions).map(|day| (day * DAY, &[7; ROW_BYTES][..]));
        writer.push_node_versions(NodeId(node as i64), rows).unwrap();
        let random = &mut Random(node << 20);
        let list = Vec::from_iter((0..random.next() % (2 * degree + 1)).map(Handle));
        let mut times =
            Vec::from_iter(list.iter().map(|_| (random.next() >> 1) as i64 % (versions * DAY)));
        times.sort_unstable();
        let edges = EdgeData { times, ..EdgeData::default() };
        writer.push_list_with(&list, &edges).unwrap();
    }
    writer.finish().unwrap().install(dir).unwrap();
    Replica::open(dir).unwrap()
}

/// Gives an entry to each of `count` random lists.
fn write(replica: &Replica, nodes: u64, count: u64, random: &mut Random) {
    let clock = replica.view(replica.applied()).unwrap().clock();
    let entries = (0..count).map(|_| (Handle(random.next() % nodes), Handle(1))).collect();
    let edges = EdgeData { times: vec![clock; count as usize], ..EdgeData::default() };
    let part = Part::from(ListsPart { entries, edges, ..ListsPart::default() });
    replica.apply_at(replica.applied().next(), clock, [&part]).unwrap();
}

pub fn read(random: &mut Random) {
    const READ: usize = 40_000;
    for versions in [1, 4, 12, 30, 90, 180] {
        let (dir, nodes) = (tempfile::tempdir().unwrap(), 4_000_000 / versions.max(4) as u64);
        let replica = import(dir.path(), nodes, versions, 32_000_000 / nodes);
        replica.warm(u64::MAX).unwrap();
        write(&replica, nodes, nodes / 2, random);
        let (view, mut spent) =
            (replica.view(replica.applied()).unwrap(), [const { Vec::new() }; 2]);
        let (mut out, mut counts, mut neighbors, mut edges) = Default::default();
        for _ in 0..40 {
            let read = Vec::from_iter((0..READ).map(|_| Handle(random.next() % nodes)));
            let until =
                Vec::from_iter((0..READ).map(|_| (random.next() >> 1) as i64 % (versions * DAY)));
            spent[0].push(nanoseconds(|| {
                for (piece, times) in read.chunks(1000).zip(until.chunks(1000)) {
                    view.rows_as_of(piece, times).append(usize::MAX, &mut out).unwrap();
                    black_box(&mut out).clear();
                }
            }));
            let subgraphs = Some(Subgraphs {
                seeds: &[7; READ],
                until: &until,
                window: Some(versions * DAY / 2),
                last: false,
            });
            let draw = Draw { seed: 0, fanout: Fanout(5), limit: usize::MAX, subgraphs };
            spent[1].push(nanoseconds(|| {
                view.draw_with(&read, draw, &mut counts, &mut neighbors, Some(&mut edges)).unwrap();
            }));
            counts.clear();
            neighbors.clear();
            edges.clear();
        }
        let [rows, draw] = spent.map(|spent| quantile(spent, 0.25) / READ as f64);
        println!(
            "{versions:3} versions a node: rows {rows:5.1} ns a row; draw {draw:5.1} ns a node"
        );
    }
}

pub fn empty_lists(random: &mut Random) {
    const NODES: u64 = 8_000_000;
    let resident = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let mut words = status.split_whitespace().skip_while(|&word| word != "RssAnon:");
        1024.0 * words.nth(1).unwrap().parse::<f64>().unwrap() / NODES as f64
    };
    let (dir, before) = (tempfile::tempdir().unwrap(), resident());
    let replica = import(dir.path(), NODES, 1, 0);
    println!("opened, without its rows: {:.1} bytes a node", resident() - before);
    write(&replica, NODES, NODES / 1000, random);
    println!("one list in a thousand written: {:.1} bytes a node", resident() - before);
}
