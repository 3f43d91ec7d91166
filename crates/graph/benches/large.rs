//! One partition of production size: how long it takes to restart, how often compaction rewrites an entry, and
//! what compaction does to the slowest reads.
//!
//! `cargo bench -p shoal-graph --bench large -- DIR [NODES ENTRIES DIM]`
//!
//! The first run builds the partition in DIR. Each later run restarts it from the disk and then from the
//! kernel's cache, writes a tenth as many entries as it was imported with, as fast as they go, and measures
//! reads under the real rate of writes. The defaults need 60 GB of disk, and twice that of memory.
#![allow(clippy::unwrap_used)]

use std::collections::HashSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use shoal_graph::*;

const PARTITIONS: u64 = 64;

/// One partition's share of 200,000 edges a second, in each of 30 epochs a second.
const EPOCH_ENTRIES: usize = 208;
/// Its share of 20,000 rewritten rows a second. Fast epochs have no more, or they would fill the disk.
const EPOCH_ROWS: usize = 10;
/// Ten minutes of entries.
const RETAINED_ENTRIES: usize = EPOCH_ENTRIES * 30 * 600;
/// Epochs are this large while the partition is being aged.
const FAST_ENTRIES: usize = 100 * EPOCH_ENTRIES;

/// One partition's share of the last hop of a batch, and of its rows.
const DRAWN_NODES: usize = 2_000;
const READ_ROWS: usize = 8_000;
const READERS: u64 = 4;
/// How long a server loads rows before it serves, and with how many threads.
const WARM_UP: Duration = Duration::from_secs(11);
const WARMING_THREADS: usize = 8;
/// What a server allows its compaction.
const COMPACTION_BYTES_PER_S: f64 = (128 << 20) as f64;
/// Reads are timed for this long without compaction and then with it, this many times.
const SPELL: Duration = Duration::from_secs(1);
const SPELLS: usize = 5;

struct Random(u64);

impl Random {
    fn next(&mut self) -> u64 {
        self.0 += 1;
        mix(self.0)
    }

    /// One of this many nodes, in proportion to its degree.
    fn node(&mut self, nodes: u64) -> Handle {
        let share = self.next() as f64 / u64::MAX as f64;
        Handle(((share.powi(3) * nodes as f64) as u64).min(nodes - 1) * PARTITIONS)
    }

    fn part(&mut self, schema: &Schema, nodes: u64, entries: usize) -> Part {
        let entry = |_| (self.node(nodes), Handle(self.next() % (nodes * PARTITIONS)));
        let entries = (0..entries).map(entry).collect();
        let mut part = Part::from(RowsPart {
            nodes: (0..EPOCH_ROWS).map(|_| self.node(nodes)).collect(),
            rows: vec![self.next() as u8; EPOCH_ROWS * schema.row_bytes()],
            ..RowsPart::default()
        });
        part.lists[TableId::LISTS].entries = entries;
        part
    }
}

/// The first row has 0.3% of the entries, and the first hundredth of the rows a fifth.
fn import(dir: &Path, nodes: u64, entries: u64, dim: u32) {
    let schema = Schema::plain(GraphId(1), PARTITIONS as u32, dim, Dtype::Float32);
    let mut writer = SegmentWriter::create(dir, &schema, PartitionId(0)).unwrap();
    let (mut random, mut list, row) = (Random(0), Vec::new(), vec![7; schema.row_bytes()]);
    let start = |node: u64| ((node as f64 / nodes as f64).cbrt() * entries as f64) as u64;
    let mut shard = Vec::new();
    for node in 0..nodes {
        list.clear();
        list.extend(
            (start(node)..start(node + 1)).map(|_| Handle::imported(random.next() as u32 >> 1)),
        );
        writer.push_list(&list).unwrap();
        let mut ids = std::iter::repeat_with(|| NodeId((random.next() >> 1) as i64));
        let id = ids.find(|&id| schema.shard_of(id).0 == 0).unwrap();
        writer.push_node(id, &row).unwrap();
        shard.push((id, Handle(node * PARTITIONS)));
    }
    writer.write_directory(&shard).unwrap();
    writer.finish().unwrap().install(dir).unwrap();
}

fn drop_from_cache(dir: &Path) {
    for file in Manifest::read(dir).unwrap().files {
        let file = std::fs::File::open(dir.join(file.name)).unwrap();
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

/// Reads one partition's share of a batch, and returns the time that it took.
fn read_batch(replica: &Replica, nodes: u64, random: &mut Random) -> Duration {
    let read = Vec::from_iter((0..READ_ROWS).map(|_| random.node(nodes)));
    let (began, view) = (Instant::now(), replica.view(replica.applied()).unwrap());
    view.draw(&read[..DRAWN_NODES], 1, Fanout(5), usize::MAX, &mut vec![], &mut vec![]).unwrap();
    let (mut rows, mut out) = (view.rows(&read), Vec::new());
    for chunk in read.chunks(64) {
        rows.append(chunk.len(), &mut out).unwrap();
        std::hint::black_box(&mut out).clear();
    }
    began.elapsed()
}

fn quantiles(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    format!("p50 {p50:.2?}, p99 {p99:.2?}")
}

/// Opens and warms the replica as a server does. If that takes too long, it is read while it warms.
fn restart(dir: &Path, label: &str) -> Replica {
    let began = Instant::now();
    let replica = Replica::open(dir).unwrap();
    let (opened, Stats { nodes, entries, disk_bytes, .. }) = (began.elapsed(), replica.stats());
    let warm = |until: Duration| {
        let load = || {
            while replica.is_cold() && began.elapsed() < until {
                replica.warm(128 << 20).unwrap();
            }
        };
        scope(|scope| (0..WARMING_THREADS).for_each(|_| drop(scope.spawn(load))));
    };
    warm(WARM_UP);
    let (serves, memory) = (began.elapsed(), replica.row_memory());
    let times = scope(|scope| {
        let (warming, random) = (scope.spawn(|| warm(Duration::MAX)), &mut Random(1 << 60));
        let mut times = vec![read_batch(&replica, nodes, random)];
        while !warming.is_finished() {
            times.push(read_batch(&replica, nodes, random));
        }
        times
    });
    println!(
        "restart {label}: {nodes} nodes, {entries} entries, {disk_bytes} bytes; open at {opened:.1?}, serving at \
         {serves:.1?} with {}% of the rows, warm at {:.1?} in {} bytes; reads until then: {}",
        100 * memory.used_bytes / memory.wanted_bytes.max(1),
        began.elapsed(),
        replica.stats().memory_bytes,
        quantiles(times)
    );
    replica
}

/// Writes this many entries, with the checkpoints and merges that they make due.
fn age(replica: &Replica, nodes: u64, entries: usize, random: &mut Random) {
    let files = || replica.checkpoint().manifest().files.clone();
    let mut seen: HashSet<_> = files().into_iter().map(|file| file.name).collect();
    let (mut rewritten, mut bytes, mut steps) = (0, 0, Vec::new());
    for _ in 0..entries / FAST_ENTRIES {
        let epoch = replica.applied().next();
        replica.apply(epoch, [&random.part(replica.schema(), nodes, FAST_ENTRIES)]).unwrap();
        replica
            .retain(Epoch(epoch.0.saturating_sub((RETAINED_ENTRIES / FAST_ENTRIES) as u64)), &[]);
        let (saves, merges) = (replica.wants_compaction(), replica.due_merge(false).is_some());
        if saves {
            replica.compact(&mut |_| ()).unwrap();
            replica.evict(epoch);
        }
        if merges {
            let began = Instant::now();
            replica.merge(&mut |_| ()).unwrap();
            steps.push(began.elapsed());
        }
        let new = (saves || merges).then(files).into_iter().flatten();
        for file in new.filter(|file| seen.insert(file.name.clone())) {
            bytes += file.bytes;
            rewritten += if file.name.starts_with("neighbors") { file.bytes / 4 } else { 0 };
        }
    }
    replica.compact(&mut |_| ()).unwrap();
    steps.sort_unstable();
    println!(
        "for each new entry: {:.1} entries rewritten, {:.0} bytes written; {} steps, median {:.2?}, longest {:.2?}",
        rewritten as f64 / entries as f64,
        bytes as f64 / entries as f64,
        steps.len(),
        steps[steps.len() / 2],
        steps[steps.len() - 1],
    );
}

/// Times reads while epochs are applied, with and without compaction in turn. It ends the process, so that
/// the compaction leaves most of the log for the next run to replay.
fn read_beside_compaction(replica: &Replica, nodes: u64, random: &mut Random) -> ! {
    let (compacts, spells) = (&AtomicBool::new(false), &AtomicU64::new(0));
    let goes_on = || spells.load(Relaxed) < 2 * SPELLS as u64;
    scope(|scope| {
        scope.spawn(|| {
            replica.compact_fully(&mut |bytes| {
                sleep(Duration::from_secs_f64(bytes as f64 / COMPACTION_BYTES_PER_S));
                while !compacts.load(Relaxed) {
                    sleep(Duration::from_millis(1));
                }
            })
        });
        let read = move |reader: u64| {
            let (mut random, mut times) = (Random(reader << 50), [Vec::new(), Vec::new()]);
            while goes_on() {
                let is_compacting = compacts.load(Relaxed);
                times[usize::from(is_compacting)].push(read_batch(replica, nodes, &mut random));
            }
            times
        };
        let readers = Vec::from_iter((1..=READERS).map(|reader| scope.spawn(move || read(reader))));
        while goes_on() {
            for _ in 0..30 {
                replica
                    .apply(
                        replica.applied().next(),
                        [&random.part(replica.schema(), nodes, EPOCH_ENTRIES)],
                    )
                    .unwrap();
                sleep(SPELL / 30);
            }
            compacts.store(spells.fetch_add(1, Relaxed) % 2 == 0, Relaxed);
        }
        let times = Vec::from_iter(readers.into_iter().map(|reader| reader.join().unwrap()));
        for (at, label) in ["without", "with"].into_iter().enumerate() {
            let times = times.iter().flat_map(|times| &times[at]).copied().collect();
            println!("reads {label} compaction: {}", quantiles(times));
        }
        std::process::exit(0)
    })
}

fn main() {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    let Some(dir) = args.first().map(Path::new) else {
        return eprintln!("usage: large DIR [NODES ENTRIES DIM]");
    };
    let number = |at: usize, default: u64| args.get(at).map_or(default, |arg| arg.parse().unwrap());
    let (nodes, entries) = (number(1, 47_000_000), number(2, 1_250_000_000));
    if Manifest::read(dir).is_err() {
        return import(dir, nodes, entries, number(3, 256) as u32);
    }
    drop_from_cache(dir);
    drop(restart(dir, "from disk"));
    let replica = restart(dir, "from the kernel's cache");
    let random = &mut Random(replica.applied().0 << 32);
    age(&replica, nodes, entries as usize / 10, random);
    read_beside_compaction(&replica, nodes, random)
}
