//! What a replica's operations cost on one thread, beside plain arrays that hold the same graph with no
//! epochs, checksums or checks:
//! `cargo bench -p shoal-graph --bench kernels [-- merge | soak | timed | sealed | removed | weighted | empty]`.
//!
//! Four partitions of the size of M's are built in the temporary folder (2 GB). Two nodes in a hundred
//! hold 40% of the entries, one of them far more than the rest. Reads and writes name nodes in
//! proportion to their degree, and reads are three epochs behind.
#![allow(clippy::unwrap_used)]

mod plain;
mod removed;
mod sealed;
mod soak;
mod timed;

use std::collections::HashSet;
use std::hint::black_box;
use std::path::Path;

use shoal_graph::*;
use shoal_types::mix;

use crate::plain::Plain;

const PARTITIONS: u32 = 4;
const NODES: usize = 625_000;
const ENTRIES: usize = 25_000_000;
const ROW_BYTES: usize = 256;

/// One partition's share of 200,000 edges and 20,000 rows a second on M, at 30 epochs a second.
const EPOCH_ENTRIES: usize = 1_667;
const EPOCH_ROWS: usize = 83;

/// One partition's share of a batch.
const DRAWN_NODES: usize = 12_000;
const READ_ROWS: usize = 44_000;

/// Rows are read in pieces, as by a server that sends each before it reads the next.
const PIECE_ROWS: usize = 1_000;

struct Random(u64);

impl Random {
    fn next(&mut self) -> u64 {
        self.0 += 1;
        mix(self.0)
    }

    /// A row, in proportion to its degree.
    fn row(&mut self) -> u32 {
        let (share, hubs) = (self.next() as f64 / u64::MAX as f64, NODES as f64 / 50.0);
        match self.next() % 10 {
            0..4 => (share.powi(3) * hubs) as u32,
            _ => (hubs + share.powi(2) * (NODES as f64 - hubs - 1.0)) as u32,
        }
    }

    fn node(&mut self, partition: u32) -> Handle {
        Handle::imported(self.row() * PARTITIONS + partition)
    }

    /// What one epoch changes in a partition.
    fn part(&mut self, partition: u32) -> Part {
        let entries = (0..EPOCH_ENTRIES).map(|_| (self.node(partition), self.node(0))).collect();
        let nodes = (0..EPOCH_ROWS).map(|_| self.node(partition)).collect();
        let rows = vec![self.next() as u8; EPOCH_ROWS * ROW_BYTES];
        let mut part = Part::from(RowsPart { nodes, rows, ..RowsPart::default() });
        part.lists[TableId::LISTS].entries = entries;
        part
    }

    fn distinct(&mut self, partition: u32, count: usize) -> Vec<Handle> {
        let mut seen = HashSet::new();
        std::iter::repeat_with(|| self.node(partition))
            .filter(|&node| seen.insert(node))
            .take(count)
            .collect()
    }
}

/// Builds a partition, and returns where each list starts.
fn import(dir: &Path, schema: &Schema, partition: u32, random: &mut Random) -> Vec<u32> {
    let mut offsets = vec![0; NODES + 1];
    (0..ENTRIES).for_each(|_| offsets[random.row() as usize + 1] += 1);
    let mut writer = SegmentWriter::create(dir, schema, PartitionId(partition)).unwrap();
    for row in 0..NODES {
        let list: Vec<_> = (0..offsets[row + 1])
            .map(|_| Handle::imported(random.next() as u32 % 5_000_000))
            .collect();
        writer.push_list(&list).unwrap();
        writer.push_node(NodeId((random.next() >> 1) as i64), &[row as u8; ROW_BYTES]).unwrap();
        offsets[row + 1] += offsets[row];
    }
    writer.finish().unwrap().install(dir).unwrap();
    offsets
}

/// The processor time that `work` takes, which a busy machine disturbs less than the time on a clock.
#[allow(unsafe_code)]
fn nanoseconds(work: impl FnOnce()) -> f64 {
    let now = || {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call only writes to `time`.
        unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    };
    let start = now();
    work();
    now() - start
}

fn quantile(mut values: Vec<f64>, share: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    values[((values.len() - 1) as f64 * share) as usize]
}

/// Times reads at an epoch, taking the replicas and the plain arrays in turn.
fn read(label: &str, replicas: &[Replica], plain: &[Plain], epoch: Epoch, random: &mut Random) {
    let (mut counts, mut neighbors, mut positions) = (Vec::new(), Vec::new(), Vec::new());
    let (mut out, mut times) = (Vec::new(), [const { Vec::new() }; 4]);
    for round in 0..60 {
        let partition = round % PARTITIONS;
        let (view, plain) =
            (replicas[partition as usize].view(epoch).unwrap(), &plain[partition as usize]);
        let (drawn, read) =
            (random.distinct(partition, DRAWN_NODES), random.distinct(partition, READ_ROWS));
        let seed = random.next();
        times[0].push(nanoseconds(|| {
            view.draw(&drawn, seed, Fanout(5), usize::MAX, &mut counts, &mut neighbors).unwrap();
        }));
        counts.clear();
        black_box(&mut neighbors).clear();
        times[1].push(nanoseconds(|| plain.draw(&drawn, seed, &mut positions, &mut neighbors)));
        black_box(&mut neighbors).clear();
        let mut in_pieces = |read_piece: &dyn Fn(&[Handle], &mut Vec<u8>)| {
            nanoseconds(|| {
                for piece in read.chunks(PIECE_ROWS) {
                    read_piece(piece, &mut out);
                    black_box(&mut out).clear();
                }
            })
        };
        times[2].push(in_pieces(&|piece, out| view.append_rows(piece, out).unwrap()));
        times[3].push(in_pieces(&|piece, out| plain.rows(piece, out)));
    }
    let [draw, plain_draw, rows, plain_rows] = times.map(|times| quantile(times, 0.5));
    let (nodes, count) = (DRAWN_NODES as f64, READ_ROWS as f64);
    println!(
        "{label:26} draw {:5.1} ns a node (plain {:5.1}, {:.2}x); rows {:5.1} ns a row (plain {:5.1}, {:.2}x)",
        draw / nodes,
        plain_draw / nodes,
        draw / plain_draw,
        rows / count,
        plain_rows / count,
        rows / plain_rows
    );
}

/// Applies epochs to every replica, with checkpoints as they are wanted.
fn write(replicas: &[Replica], epochs: u64, random: &mut Random) {
    let (mut applying, mut saving) = (Vec::new(), Vec::new());
    for _ in 0..epochs {
        for (partition, replica) in (0..).zip(replicas) {
            let part = random.part(partition);
            applying
                .push(nanoseconds(|| replica.apply(replica.applied().next(), [&part]).unwrap()));
            if replica.wants_compaction() {
                saving.push(nanoseconds(|| replica.compact(&mut |_| ()).unwrap()));
            }
            replica.merge(&mut |_| ()).unwrap();
        }
    }
    let mean = applying.iter().sum::<f64>() / applying.len() as f64;
    println!(
        "apply: {:.1} ns an entry at the median, {:.1} on average, rows included; the slowest epoch {:.1} ms",
        quantile(applying.clone(), 0.5) / EPOCH_ENTRIES as f64,
        mean / EPOCH_ENTRIES as f64,
        quantile(applying, 1.0) / 1e6
    );
    if !saving.is_empty() {
        println!(
            "{} compactions: {:.0} ms at the median",
            saving.len(),
            quantile(saving, 0.5) / 1e6
        );
    }
}

fn report_memory(replica: &Replica) {
    let Stats { nodes, entries, memory_bytes, disk_bytes, .. } = replica.stats();
    let allowed = nodes * ROW_BYTES as u64 * 5 / 4 + entries * 8;
    let megabytes = [memory_bytes, allowed, disk_bytes].map(|bytes| bytes / 1_000_000);
    let rollup = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap_or_default();
    let words = rollup
        .lines()
        .filter(|line| line.starts_with("Pss_File") || line.starts_with("FilePmdMapped"));
    let mapped: Vec<_> = words.flat_map(str::split_whitespace).collect();
    println!("a replica's MB in memory, allowed, on disk: {megabytes:?}; {}", mapped.join(" "));
}

fn main() {
    let repeats =
        if std::env::args().any(|it| it == "merge") { Repeats::Merge } else { Repeats::Keep };
    let (graph, dim, dtype) = (GraphId(1), ROW_BYTES as u32 / 4, Dtype::Float32);
    let schema =
        Schema::plain(graph, PARTITIONS, dim, dtype).with_relation(|it| it.repeats = repeats);
    let (root, random) = (tempfile::tempdir().unwrap(), &mut Random(0));
    if std::env::args().any(|it| it == "soak") {
        import(root.path(), &schema, 0, random);
        return soak::run(root.path(), random);
    }
    if std::env::args().any(|it| it == "sealed") {
        return sealed::read(random);
    }
    if std::env::args().any(|it| it == "removed") {
        return removed::run(false);
    }
    if std::env::args().any(|it| it == "weighted") {
        return removed::run(true);
    }
    if std::env::args().any(|it| it == "timed") {
        return timed::read(random);
    }
    if std::env::args().any(|it| it == "empty") {
        return timed::empty_lists(random);
    }
    let dirs: Vec<_> =
        (0..PARTITIONS).map(|partition| root.path().join(partition.to_string())).collect();
    let plain: Vec<_> = (0..)
        .zip(&dirs)
        .map(|(partition, dir)| Plain::new(import(dir, &schema, partition, random)))
        .collect();
    let replicas: Vec<_> = dirs.iter().map(|dir| Replica::open(dir).unwrap()).collect();
    replicas.iter().for_each(|replica| replica.warm(u64::MAX).unwrap());
    let behind = |epochs| Epoch(replicas[0].applied().0 - epochs);

    read("as imported", &replicas, &plain, Epoch::IMPORT, random);
    write(&replicas, 1_200, random);
    read("after 40 s of writes", &replicas, &plain, behind(3), random);
    read("  20 s back", &replicas, &plain, behind(600), random);
    report_memory(&replicas[0]);

    replicas[0].compact(&mut |_| ()).unwrap();
    println!("open: {:.0} ms", nanoseconds(|| drop(Replica::open(&dirs[0]).unwrap())) / 1e6);
    replicas[0].apply(behind(0).next(), []).unwrap();
    println!(
        "idle checkpoint: {:.1} ms",
        nanoseconds(|| replicas[0].compact(&mut |_| ()).unwrap()) / 1e6
    );
    replicas[1..].iter().for_each(|replica| replica.apply(replica.applied().next(), []).unwrap());
    let times =
        replicas.iter().map(|replica| nanoseconds(|| replica.compact_fully(&mut |_| ()).unwrap()));
    println!("full compaction: {:.0} ms", quantile(times.collect(), 0.5) / 1e6);
    write(&replicas, 30, random);
    read("1 s after compaction", &replicas, &plain, behind(3), random);
    read("  20 s back", &replicas, &plain, behind(600), random);
    read("  at the import", &replicas, &plain, Epoch::IMPORT, random);
    report_memory(&replicas[0]);
}
