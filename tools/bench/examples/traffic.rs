//! Counts the feature bytes that a trainer's host must fetch for each batch, without a cluster.
//!
//! Run it with `cargo run --release -p shoal-bench --example traffic -- SEED`.
//!
//! It divides the benchmark's graph of 5 million nodes (size M) into 64 partitions with the real
//! partitioner, samples batches in memory, and replays them through the real cache. The aim is to
//! predict the graph of 50 million nodes (size L). So a batch has a tenth of the usual seeds, and the
//! bytes are printed ten times as large. There are no writes, and ids and neighbor lists are not
//! counted.

use anyhow::{Context, Result};
use foldhash::{HashSet, HashSetExt};
use rayon::prelude::*;
use serde_json::json;
use shoal_cache::{Cache, Piece, Price, Visit};
use shoal_generated::Generated;
use shoal_memory::Matrix;
use shoal_partition::{Options, Plan, Silent};
use shoal_types::{Epoch, GraphId, Handle, PartitionId, Schema};
use shoal_workload::random::Random;
use shoal_workload::{Graph, Shape, Spec};

const NODES: u64 = 5_000_000;
const PARTITIONS: u32 = 64;
const SCALE: usize = 10;
const SEEDS: usize = 1024 / SCALE;
const FANOUTS: [usize; 3] = [15, 10, 5];
const WARM_UP: usize = 100;
const MEASURED: usize = 100;

/// The graph in memory. A node is identified by its handle, as a `u32`.
struct Lists {
    schema: Schema,
    neighbors: Vec<Vec<u32>>,
    /// The accounts of each partition.
    accounts: Vec<Vec<u32>>,
}

#[derive(Clone, Copy, Debug)]
enum Seeds {
    Shuffled,
    Home,
    /// Each batch's seeds come from one community of the trainer's partition, chosen anew each time.
    Community,
    /// Every batch's seeds come from the same few communities, which make an eighth of the trainer's
    /// partition.
    Eighth(u32),
}

impl Lists {
    fn new(graph: &Graph, plan: &Plan) -> Result<Self> {
        let schema = plan.schema(GraphId(1));
        let mut index_of = vec![0; NODES as usize];
        let mut accounts = vec![Vec::new(); PARTITIONS as usize];
        for partition in 0..PARTITIONS {
            for (row, id) in (0..).zip(plan.members(PartitionId(partition))) {
                let node = graph.node(id.0).context("the plan has a node that the graph lacks")?;
                index_of[node.0 as usize] = row * PARTITIONS + partition;
                if node.0 < graph.accounts() {
                    accounts[partition as usize].push(row * PARTITIONS + partition);
                }
            }
        }
        let mut entries: Vec<(u32, u32)> = (0..graph.spec().edges)
            .into_par_iter()
            .map(|place| graph.edge(place))
            .map(|(src, dst)| (index_of[src.0 as usize], index_of[dst.0 as usize]))
            .flat_map_iter(|(src, dst)| [(src, dst), (dst, src)])
            .collect();
        entries.par_sort_unstable();
        let mut neighbors = vec![Vec::new(); 2 * NODES as usize];
        for list in entries.chunk_by(|a, b| a.0 == b.0) {
            neighbors[list[0].0 as usize] = list.iter().map(|entry| entry.1).collect();
        }
        Ok(Self { schema: schema.clone(), neighbors, accounts })
    }

    fn seeds(&self, kind: Seeds, home: u32, random: &mut Random) -> Vec<u32> {
        let community = |index: u32| index / PARTITIONS % self.schema.communities;
        let chosen = random.below(self.schema.communities.into()) as u32;
        let candidates = std::iter::repeat_with(|| {
            let partition = match kind {
                Seeds::Shuffled => random.below(PARTITIONS.into()) as usize,
                _ => home as usize,
            };
            let accounts = &self.accounts[partition];
            accounts[random.below(accounts.len() as u64) as usize]
        });
        let fits = |&index: &u32| match kind {
            Seeds::Shuffled | Seeds::Home => true,
            Seeds::Community => community(index) == chosen,
            Seeds::Eighth(eighth) => 8 * community(index) / self.schema.communities == eighth,
        };
        let mut seen = HashSet::new();
        candidates.filter(fits).filter(|&index| seen.insert(index)).take(SEEDS).collect()
    }

    /// The distinct nodes of one batch.
    fn sample(&self, mut nodes: Vec<u32>, random: &mut Random) -> Vec<u32> {
        let mut seen: HashSet<u32> = nodes.iter().copied().collect();
        let mut expanded = 0;
        for fanout in FANOUTS {
            let frontier = std::mem::replace(&mut expanded, nodes.len())..nodes.len();
            for at in frontier {
                let list = &self.neighbors[nodes[at] as usize];
                let mut positions = Vec::new();
                while positions.len() < fanout.min(list.len()) {
                    let position = random.below(list.len() as u64) as usize;
                    positions.extend(Some(position).filter(|new| !positions.contains(new)));
                }
                nodes.extend(positions.iter().map(|&at| list[at]).filter(|&new| seen.insert(new)));
            }
        }
        nodes
    }
}

/// One host: its cache, and the partitions that its own server holds.
struct Host<'a> {
    lists: &'a Lists,
    cache: Cache,
    local: Vec<u32>,
    random: Random,
}

impl<'a> Host<'a> {
    /// A host with one trainer or, if `beside` is set, with a server and three trainers that share a
    /// cache.
    fn new(lists: &'a Lists, home: u32, beside: bool) -> Self {
        let trainers = if beside { 3 } else { 1 };
        let bytes = trainers * NODES as usize * lists.schema.row_bytes() / 50;
        let cache = Cache::open(&lists.schema, bytes, None).ok().flatten().expect("memory");
        let local = (0..3).filter(|_| beside).map(|n| (home + 21 * n) % PARTITIONS).collect();
        Self { lists, cache, local, random: Random::new(1, home.into()) }
    }

    /// Reads one batch, and counts its rows: all of them, those in the cache, and those fetched.
    fn read(&mut self, kind: Seeds, home: u32) -> [usize; 3] {
        let seeds = self.lists.seeds(kind, home, &mut self.random);
        let batch = self.lists.sample(seeds, &mut self.random);
        let mut pieces = vec![(Vec::new(), Vec::new()); PARTITIONS as usize];
        for (place, &index) in (0..).zip(&batch) {
            if !self.local.contains(&(index % PARTITIONS)) {
                let (nodes, places) = &mut pieces[(index % PARTITIONS) as usize];
                nodes.push(Handle::imported(index));
                places.push(place);
            }
        }
        let count = |pieces: &[(Vec<_>, _)]| pieces.iter().map(|piece| piece.0.len()).sum();
        let row_bytes = self.lists.schema.row_bytes();
        let (mut ids, mut x) = (vec![0; batch.len()], vec![0; batch.len() * row_bytes]);
        let (mut visit, x) = (Visit::default(), Matrix::new(&mut x, row_bytes));
        let remote: usize = count(&pieces);
        self.cache.begin(&mut visit, Epoch::IMPORT, remote);
        for (partition, (nodes, places)) in (0..).map(PartitionId).zip(&mut pieces) {
            let piece = Piece { partition, price: Price::USUAL, nodes, places };
            self.cache.serve(&mut visit, piece, &mut ids, &x);
        }
        self.cache.keep(&visit, &ids, &x);
        [batch.len(), remote - count(&pieces), count(&pieces)]
    }

    fn read_many(&mut self, batches: usize, kind: Seeds, home: u32) -> Vec<[usize; 3]> {
        (0..batches).map(|_| self.read(kind, home)).collect()
    }
}

/// The mean of one column of the row counts, in megabytes, scaled up to the graph of 50 million nodes.
fn mb<'a>(counts: impl Iterator<Item = &'a [usize; 3]>, column: usize) -> f64 {
    let rows: Vec<usize> = counts.map(|counts| counts[column]).collect();
    let bytes = rows.iter().sum::<usize>() * SCALE * 256 / rows.len();
    (bytes as f64 / 1e5).round() / 10.0
}

fn main() -> Result<()> {
    let seed = std::env::args().nth(1).context("usage: traffic SEED")?.parse()?;
    let spec = Spec {
        shape: Shape::Payments,
        nodes: NODES,
        edges: 20 * NODES,
        dim: 64,
        seed,
        rows: Default::default(),
    };
    let (source, options) = (Generated(Graph::new(spec)?), Options::default());
    let plan = Plan::new(&source, PARTITIONS, &options, &Silent)?;
    println!("{}", json!({ "seed": seed, "cut": plan.report().cut() as f32 }));
    let lists = Lists::new(&source.0, &plan)?;
    let homes = || (0..PARTITIONS).into_par_iter().step_by(4);

    for beside in [false, true] {
        for kind in [Seeds::Shuffled, Seeds::Home, Seeds::Community] {
            let run = |home| {
                let mut host = Host::new(&lists, home, beside);
                host.read_many(WARM_UP + MEASURED, kind, home).split_off(WARM_UP)
            };
            let counts: Vec<_> = homes().flat_map_iter(run).collect();
            let (all, fetched) = (mb(counts.iter(), 0), mb(counts.iter(), 2));
            let seeds = format!("{kind:?}").to_lowercase();
            let line =
                json!({ "beside": beside, "seeds": seeds, "mb": all, "fetched_mb": fetched });
            println!("{line}");
        }
    }

    let moves = [
        ("another partition", Seeds::Home, Seeds::Home, 1),
        ("a community of another partition", Seeds::Eighth(1), Seeds::Eighth(5), 1),
        ("a community of the same partition", Seeds::Eighth(1), Seeds::Eighth(5), 0),
    ];
    for (name, before, after, step) in moves {
        let run = |home| {
            let mut host = Host::new(&lists, home, false);
            host.read_many(WARM_UP, before, (home + step) % PARTITIONS);
            host.read_many(WARM_UP + MEASURED, after, home)
        };
        let runs: Vec<_> = homes().map(run).collect();
        let steady = mb(runs.iter().flat_map(|run| &run[WARM_UP..]), 1);
        let hits = |batch: usize| mb(runs.iter().map(|run| &run[batch - 1]), 1);
        let percents = [1, 2, 3, 5, 10, 20, 40].map(|at| (at, (100.0 * hits(at) / steady) as u32));
        let line =
            json!({ "moved_to": name, "steady_hit_mb": steady, "percent_by_batch": percents });
        println!("{line}");
    }
    Ok(())
}
