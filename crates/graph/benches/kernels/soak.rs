//! Thirty minutes of one partition's writes, as fast as they go, with ten minutes of retention and a
//! pin near the start: what a replica takes in memory, on disk and in work. Linux only.

use std::mem::take;
use std::path::Path;

use shoal_graph::*;

use crate::{DRAWN_NODES, PIECE_ROWS, READ_ROWS, ROW_BYTES, Random, nanoseconds, quantile};

const EPOCHS_A_MINUTE: u64 = 30 * 60;
const PIN: Epoch = Epoch(100);

/// A number from one of this process's files in `/proc`.
fn own(file: &str, key: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// One partition's share of a batch, and the nanoseconds that reading it took.
fn batch(replica: &Replica, epoch: Epoch, random: &mut Random) -> (u64, f64) {
    let (view, mut neighbors, mut rows) = (replica.view(epoch).unwrap(), Vec::new(), Vec::new());
    let (drawn, read) = (random.distinct(0, DRAWN_NODES), random.distinct(0, READ_ROWS));
    let mut time = nanoseconds(|| {
        view.draw(&drawn, 1, Fanout(5), usize::MAX, &mut Vec::new(), &mut neighbors).unwrap();
    });
    let mut digest = neighbors.iter().map(|node| node.0).sum();
    for piece in read.chunks(PIECE_ROWS) {
        rows.clear();
        time += nanoseconds(|| view.append_rows(piece, &mut rows).unwrap());
        digest = xxhash_rust::xxh3::xxh3_64_with_seed(&rows, digest);
    }
    (digest, time)
}

/// The resident size, over 1.25 times the rows plus 8 bytes an entry.
fn share_of_goal(replica: &Replica) -> f64 {
    let Stats { nodes, entries, .. } = replica.stats();
    (own("status", "VmRSS:") << 10) as f64 / (nodes * ROW_BYTES as u64 * 5 / 4 + entries * 8) as f64
}

pub fn run(dir: &Path, random: &mut Random) {
    let (replica, imported) = (Replica::open(dir).unwrap(), own("io", "wchar:"));
    replica.warm(u64::MAX).unwrap();
    let (mut applying, mut compacting, mut pinned) = (0.0, 0.0, 0);
    let (mut shares, mut worst, mut reading) = (Vec::new(), 0.0_f64, Vec::new());
    println!(
        "minute | memory over the goal: mean, worst | MB: anonymous, on disk, written so far \
         | s: applying, compacting | ms a batch"
    );
    for epoch in (2..=30 * EPOCHS_A_MINUTE).map(Epoch) {
        let part = random.part(0);
        applying += nanoseconds(|| replica.apply(epoch, [&part]).unwrap());
        replica.retain(Epoch(epoch.0.saturating_sub(10 * EPOCHS_A_MINUTE)), &[PIN]);
        if replica.wants_compaction() {
            let mut watch = |_| worst = worst.max(share_of_goal(&replica));
            compacting += nanoseconds(|| replica.compact(&mut watch).unwrap());
        }
        compacting += nanoseconds(|| replica.merge(&mut |_| ()).unwrap());
        if epoch.0 % 16 == 0 {
            compacting += nanoseconds(|| replica.evict(Epoch(epoch.0.saturating_sub(60))));
        }
        if epoch == PIN {
            pinned = batch(&replica, PIN, &mut Random(0)).0;
        }
        if epoch.0 % (EPOCHS_A_MINUTE / 12) == 0 {
            reading.push(batch(&replica, Epoch(epoch.0 - 3), random).1);
            shares.push(share_of_goal(&replica));
        }
        if epoch.0 % (3 * EPOCHS_A_MINUTE) == 0 {
            let mean = shares.iter().sum::<f64>() / shares.len() as f64;
            let shares = [mean, shares.drain(..).fold(take(&mut worst), f64::max)];
            let (anonymous, written) = (own("status", "RssAnon:") << 10, own("io", "wchar:"));
            let bytes = [anonymous, replica.stats().disk_bytes, written - imported];
            println!(
                "{:6} | {shares:.2?} | {:5?} | {:.1?} | {:.2}",
                epoch.0 / EPOCHS_A_MINUTE,
                bytes.map(|bytes| bytes / 1_000_000),
                [applying / 1e9, compacting / 1e9],
                quantile(take(&mut reading), 0.5) / 1e6
            );
        }
    }
    assert_eq!(batch(&replica, PIN, &mut Random(0)).0, pinned, "the pinned epoch has changed");
    drop(replica);
    println!("open: {:.0} ms", nanoseconds(|| drop(Replica::open(dir).unwrap())) / 1e6);
}
