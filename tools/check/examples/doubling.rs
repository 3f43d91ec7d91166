//! Measures the bytes that a batch with home seeds moves once writes have doubled the nodes, and the
//! same after a fresh import of the whole graph.
//!
//! `doubling SHOAL DATA fresh|hints|renewal [NODES SEED]`
//!
//! `fresh` imports the whole graph. `hints` writes half of it, and tells the cluster where to place
//! each new node. `renewal` writes without hints, and then exports and imports the graph again while
//! writes go on.
//!
//! Half of the nodes of the benchmark's graph, chosen at random, are imported with the edges among
//! them. Each of the others is created at a random moment, and each other edge is written at a random
//! moment after both of its ends exist. So new nodes have as many edges as the rest, and the order in
//! which they are created says little about their degrees.
//!
//! Every batch is checked against the oracle, and so is every neighbor list of every graph.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use shoal_client::{Batch, Bookmark, Call, Client, Options, Sample, Write};
use shoal_import::source::Memory;
use shoal_local::{Cluster, Plan};
use shoal_oracle::{History, Oracle, Parts, Rules, digest, row_hashes};
use shoal_types::{Dtype, Epoch, PartitionId, mix};
use shoal_workload::random::Random;
use shoal_workload::{Graph, Shape, Spec};

const USAGE: &str = "usage: doubling SHOAL DATA fresh|hints|renewal [NODES SEED]";
const PARTITIONS: u32 = 64;
const HOMES: [u32; 4] = [0, 16, 32, 48];
const DIM: u32 = 64;
const ROW_BYTES: usize = 4 * DIM as usize;
const WRITE_EDGES: usize = 2000;
/// The pause between writes during a renewal.
const PAUSE: Duration = Duration::from_millis(40);
const BOOKMARK: &str = "payments";
/// The benchmark's two sizes that are imitated: for each, its name, its number of nodes and how many
/// batches to read. The graph here is smaller, so the 1,024 seeds of a batch are scaled down in
/// proportion. The first half of the batches only warm the cache.
const WORKLOADS: [(&str, u64, u64); 2] = [("L", 50_000_000, 400), ("M", 5_000_000, 100)];
const CALL: Call = Call { timeout: Some(Duration::from_secs(60)), interrupted: None };

/// Some edges, and the nodes that first appear in them.
struct Records {
    src: Vec<i64>,
    dst: Vec<i64>,
    ids: Vec<i64>,
}

/// The whole graph, divided into *steps*. The first step is the import, and each later one is a write.
struct Story {
    graph: Graph,
    steps: Vec<Records>,
    /// For each of the generator's regions (its communities), an imported node that serves as the
    /// placement hint for new nodes of that region.
    branches: HashMap<Option<usize>, i64>,
}

/// Consecutive steps that were written, each with the epoch in which it was acknowledged.
type Acks = Vec<(usize, Epoch)>;

impl Story {
    fn new(graph: Graph) -> Self {
        let birth = |id: i64| Some(mix(!id as u64)).filter(|it| it % 2 == 1);
        let timed = (0..).zip(graph.edge_ids(0..graph.spec().edges)).map(|(at, (src, dst))| {
            let after = |born: u64| born + mix(at) % (u64::MAX - born);
            (birth(src).max(birth(dst)).map(after), src, dst)
        });
        let mut edges = Vec::from_iter(timed);
        edges.sort_unstable();
        let (old, new) = edges.split_at(edges.partition_point(|edge| edge.0.is_none()));
        let mut known = HashSet::new();
        let steps = [old].into_iter().chain(new.chunks(WRITE_EDGES)).map(|edges| {
            let (src, dst): (Vec<_>, Vec<_>) = edges.iter().map(|edge| (edge.1, edge.2)).unzip();
            let ids = src.iter().chain(&dst).copied().filter(|&id| known.insert(id)).collect();
            Records { src, dst, ids }
        });
        let mut story = Self { steps: steps.collect(), graph, branches: HashMap::new() };
        for &(_, payer, payee) in old {
            if story.region(payer) == story.region(payee) {
                story.branches.entry(story.region(payee)).or_insert(payee);
            }
        }
        story
    }

    fn region(&self, id: i64) -> Option<usize> {
        self.graph.node(id).and_then(|node| self.graph.region(node))
    }

    /// The nodes, rows and edges of these steps, as a source that can be imported.
    fn gather(&self, steps: Range<usize>) -> Memory {
        let column = |of: fn(&Records) -> &[i64]| {
            Vec::from_iter(self.steps[steps.clone()].iter().flat_map(of).copied())
        };
        let (src, dst, ids) = (column(|it| &it.src), column(|it| &it.dst), column(|it| &it.ids));
        Memory { x: self.graph.rows(&ids), ids, dim: DIM, dtype: Dtype::Float32, src, dst }
    }

    /// Writes each step before `end` that the graph has not had yet, with a pause after each. The
    /// number of the next step is kept in the cluster, as a bookmark.
    fn write(&self, client: &Client, end: usize, hints: bool, pause: Duration) -> Result<Acks> {
        let mut from = client.bookmark(BOOKMARK, &CALL)?;
        let first = from.as_slice().try_into().map_or(1, usize::from_le_bytes);
        let write = |step: usize| {
            let (Records { src, dst, ids }, to) = (&self.steps[step], (step + 1).to_le_bytes());
            let branch = |&id: &i64| self.branches.get(&self.region(id)).copied().unwrap_or(-1);
            let near = &Vec::from_iter(ids.iter().filter(|_| hints).map(branch));
            let write = Write { src, dst, ids, x: &self.graph.rows(ids), near, ..Write::default() };
            let bookmark = Bookmark { name: BOOKMARK, from: &from, to: &to };
            let ack = client.write_and_move(&write, &bookmark, &CALL)?;
            from = to.into();
            std::thread::sleep(pause);
            Ok((step, ack.epoch))
        };
        (first..end).map(write).collect()
    }

    /// The oracle for a graph that got the steps in `acks` as writes, and all earlier steps in its
    /// import.
    fn oracle(&self, acks: &Acks) -> Result<Oracle> {
        fn plain(Memory { src, dst, ids, x, .. }: &Memory) -> shoal_oracle::Write<'_> {
            shoal_oracle::Write { src, dst, ids, x }
        }
        let imported = self.gather(0..self.steps.len() - acks.len());
        let mut history = History::imported(&plain(&imported), Rules::default())?;
        for &(step, epoch) in acks {
            history.apply(epoch.0, &plain(&self.gather(step..step + 1)))?;
        }
        Ok(Oracle::new(history))
    }
}

/// A cluster of one server, since the bytes do not depend on how many there are.
struct Service<'a> {
    cluster: Cluster,
    program: &'a str,
    story: &'a Story,
}

impl Service<'_> {
    /// A client with a cache of its own, for this percentage of all features.
    fn connect(&self, graph: &str, percent: usize) -> Result<Client> {
        let bytes = self.story.graph.spec().nodes as usize * ROW_BYTES * percent / 100;
        let options = Options {
            graph: graph.into(),
            cache_bytes: Some(bytes),
            share_cache: false,
            same_host: false,
            hedging: false,
            ..Options::default()
        };
        let client = Client::connect(self.cluster.address(), options)?;
        client.catch_up(&CALL)?;
        Ok(client)
    }

    fn import(&self, graph: &str, steps: usize) -> Result<Client> {
        let partitions = Some(PARTITIONS);
        let options =
            shoal_import::Options { graph: graph.into(), partitions, ..Default::default() };
        shoal_import::import(self.cluster.address(), &self.story.gather(0..steps), &options)?;
        self.connect(graph, 0)
    }

    fn run(&self, command: &str) -> Result<()> {
        let output = Command::new(self.program)
            .args(command.split(' '))
            .args(["--cluster", self.cluster.address()])
            .current_dir(self.cluster.dir())
            .output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// Exports the graph `old` and imports it as `next`, as docs/renewal.md describes. Then writes the
    /// steps that the export lacked to `next`, and returns them.
    fn renew(&self, old: &str) -> Result<Acks> {
        self.run(&format!("export --graph {old} --out out"))?;
        self.run(&format!(
            "import --graph next --partitions {PARTITIONS} --nodes out/nodes --edges out/edges \
             --bookmarks out/export.json"
        ))?;
        self.story.write(&self.connect("next", 0)?, self.story.steps.len(), false, Duration::ZERO)
    }

    /// Checks a whole graph, and prints what its batches move.
    fn measure(&self, label: &str, graph: &str, acks: &Acks) -> Result<()> {
        let (story, client) = (self.story, self.connect(graph, 0)?);
        let (oracle, mut owners) = (story.oracle(acks)?, HashMap::new());
        let all = Vec::from_iter(story.steps.iter().flat_map(|step| &step.ids).copied());
        for seeds in all.chunks(1 << 15) {
            owners.extend(seeds.iter().copied().zip(client.owner(seeds, &CALL)?));
            checked(&client, &oracle, seeds, &[-1], 0)?;
        }
        let edges = story.steps.iter().flat_map(|step| step.src.iter().zip(&step.dst));
        let cut = edges.filter(|(src, dst)| owners[src] != owners[dst]).count();
        let is_account = |id| story.graph.node(id).is_some_and(|it| it.0 < story.graph.accounts());
        let spec = story.graph.spec();

        for (workload, nodes, batches) in WORKLOADS {
            let (count, mut sums) = ((1024 * spec.nodes / nodes).max(1) as usize, [0; 4]);
            for home in HOMES.map(PartitionId) {
                let is_seed = |id: &i64| owners[id] == home && is_account(*id);
                let pool = Vec::from_iter(all.iter().copied().filter(is_seed));
                ensure!(pool.len() >= count, "partition {home} has too few accounts");
                let (alone, beside) = (self.connect(graph, 2)?, self.connect(graph, 6)?);
                let mut random = Random::new(spec.seed, home.0.into());
                for number in 0..batches {
                    let mut seen = HashSet::new();
                    let picks = std::iter::repeat_with(|| random.below(pool.len() as u64));
                    let seeds = picks.filter(|&at| seen.insert(at)).map(|at| pool[at as usize]);
                    let seeds = Vec::from_iter(seeds.take(count));
                    let batch = checked(&alone, &oracle, &seeds, &[15, 10, 5], number)?;
                    // Imitate a trainer on the same machine as the server of `home`. It needs only the
                    // other partitions' rows from the network, and its host's trainers share a larger
                    // cache.
                    let away = batch.n_id.iter().copied().filter(|id| owners[id] != home);
                    let away = Vec::from_iter(away);
                    let rows = beside.features(&away, &CALL)?;
                    let hashes = row_hashes(&rows.x, ROW_BYTES);
                    ensure!(hashes == oracle.rows(rows.epoch.0, &away)?, "a row is wrong");
                    let counts = [
                        batch.n_id.len() as u64,
                        batch.stats.rows_from_cache,
                        batch.stats.bytes_received,
                        (away.len() as u64 - rows.stats.rows_from_cache) * ROW_BYTES as u64,
                    ];
                    if number >= batches / 2 {
                        sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
                    }
                }
            }
            let checked = batches * HOMES.len() as u64;
            let [nodes, hits, alone, beside] = sums.map(|sum| sum / (checked / 2));
            let line = json!({
                "seed": spec.seed, "graph": label, "writes": acks.len(),
                "cut_percent": (1000 * cut as u64 / spec.edges) as f64 / 10.0,
                "like": workload, "batches_checked": checked, "nodes": nodes, "hits": hits,
                "bytes_alone": alone, "bytes_beside": beside,
            });
            println!("{line}");
        }
        Ok(())
    }
}

/// Samples a batch, and fails unless it agrees with the oracle.
fn checked(
    client: &Client,
    oracle: &Oracle,
    seeds: &[i64],
    fanouts: &[i32],
    seed: u64,
) -> Result<Batch> {
    let sample = Sample { seeds, fanouts, seed, features: true, ..Sample::default() };
    let batch = client.sample(&sample, &CALL)?;
    let got = digest(&Parts {
        n_id: &batch.n_id,
        edge_index: &batch.edge_index,
        x: batch.x.as_deref().unwrap_or_default(),
        num_sampled_nodes: &batch.num_sampled_nodes,
        num_sampled_edges: &batch.num_sampled_edges,
    });
    ensure!(
        got == oracle.sample(batch.epoch.0, seeds, fanouts, seed)?.digest(),
        "a batch is wrong"
    );
    Ok(batch)
}

fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [program, data, case, sizes @ ..] = &args[..] else { bail!(USAGE) };
    let number = |at: usize, default: u64| sizes.get(at).map_or(Ok(default), |it| it.parse());
    let (nodes, seed) = (number(0, 500_000)?, number(1, 0)?);
    let spec = Spec {
        shape: Shape::Payments,
        nodes,
        edges: 20 * nodes,
        dim: DIM,
        seed,
        rows: Default::default(),
    };
    let story = &Story::new(Graph::new(spec)?);
    let program = std::fs::canonicalize(program)?;
    let program = program.to_str().context("the program's path is not Unicode")?;
    let service = Service { cluster: Cluster::start(Plan::new(program, data, 1))?, program, story };
    let steps = story.steps.len();

    match case.as_str() {
        "fresh" => {
            service.import("default", steps)?;
            service.measure("imported afresh", "default", &Acks::new())?;
        }
        "hints" => {
            let acks = story.write(&service.import("default", 1)?, steps, true, Duration::ZERO)?;
            service.measure("written with hints", "default", &acks)?;
        }
        "renewal" => {
            // The last tenth of the writes go on during the renewal.
            let client = service.import("default", 1)?;
            let mut acks = story.write(&client, steps - steps / 10, false, Duration::ZERO)?;
            let (last, renewed) = std::thread::scope(|scope| {
                let renewal = scope.spawn(|| service.renew("default"));
                (story.write(&client, steps, false, PAUSE), renewal.join())
            });
            acks.extend(last?);
            let renewed = renewed.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            service.run("swap default next --force")?;
            service.measure("written without hints", "next", &acks)?;
            service.measure("renewed under load", "default", &renewed)?;
        }
        _ => bail!(USAGE),
    }
    drop(service);
    Ok(std::fs::remove_dir_all(data)?)
}
