//! Thirty minutes of one partition's writes, as fast as they go, with ten minutes of retention and a
//! pin near the start: what a replica takes in memory, on disk and in work. Linux only.

use std::path::Path;

use shoal_graph::*;

use crate::{DRAWN_NODES, READ_ROWS, ROW_BYTES, Random, nanoseconds};

const EPOCHS_A_MINUTE: u64 = 30 * 60;
const PIN: Epoch = Epoch(100);

/// A number from one of this process's files in `/proc`.
fn own(file: &str, key: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// One partition's share of a batch.
fn batch(replica: &Replica, epoch: Epoch, random: &mut Random) -> (Vec<Handle>, Vec<u8>) {
    let (view, mut neighbors, mut rows) = (replica.view(epoch).unwrap(), Vec::new(), Vec::new());
    let (drawn, read) = (random.distinct(0, DRAWN_NODES), random.distinct(0, READ_ROWS));
    view.draw(&drawn, 1, Fanout(5), usize::MAX, &mut Vec::new(), &mut neighbors).unwrap();
    view.append_rows(&read, &mut rows).unwrap();
    (neighbors, rows)
}

pub fn run(dir: &Path, random: &mut Random) {
    let (replica, imported) = (Replica::open(dir).unwrap(), own("io", "wchar:"));
    let (mut applying, mut compacting, mut pinned) = (0.0, 0.0, 0);
    let digest = |replica| {
        let (neighbors, rows) = batch(replica, PIN, &mut Random(0));
        xxhash_rust::xxh3::xxh3_64_with_seed(&rows, neighbors.iter().map(|node| node.0).sum())
    };
    println!(
        "minute | MB: allowed, resident, of it anonymous, on disk, written so far | s: applying, compacting"
    );
    for epoch in (2..=30 * EPOCHS_A_MINUTE).map(Epoch) {
        let part = random.part(0);
        applying += nanoseconds(|| replica.apply(epoch, [&part]).unwrap());
        replica.retain(Epoch(epoch.0.saturating_sub(10 * EPOCHS_A_MINUTE)), &[PIN]);
        if replica.wants_compaction() {
            compacting += nanoseconds(|| replica.compact(&mut |_| ()).unwrap());
        }
        if epoch == PIN {
            pinned = digest(&replica);
        }
        if epoch.0 % (EPOCHS_A_MINUTE / 2) == 0 {
            batch(&replica, epoch, random);
        }
        if epoch.0 % (3 * EPOCHS_A_MINUTE) == 0 {
            let Stats { nodes, entries, disk_bytes, .. } = replica.stats();
            let allowed = nodes * ROW_BYTES as u64 * 5 / 4 + entries * 8;
            let [resident, anonymous] = ["VmRSS:", "RssAnon:"].map(|key| own("status", key) << 10);
            let bytes = [allowed, resident, anonymous, disk_bytes, own("io", "wchar:") - imported];
            let (minute, megabytes) =
                (epoch.0 / EPOCHS_A_MINUTE, bytes.map(|bytes| bytes / 1_000_000));
            println!("{minute:6} | {megabytes:5?} | {:.1?}", [applying / 1e9, compacting / 1e9]);
        }
    }
    assert_eq!(digest(&replica), pinned, "the pinned epoch has changed");
    drop(replica);
    println!("open: {:.0} ms", nanoseconds(|| drop(Replica::open(dir).unwrap())) / 1e6);
}
