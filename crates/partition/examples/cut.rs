//! Partitions a graph without a cluster, and prints the cut and the balance as a line of JSON.
//!
//! ```text
//! cargo run --release -p shoal-partition --example cut -- PARTITIONS DIR
//! cargo run --release -p shoal-partition --example cut -- PARTITIONS payments NODES EDGES SEED
//! ```
//!
//! With `--nodes-only` at the end, it balances nodes alone, as KaMinPar does.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::bail;
use parking_lot::Mutex;
use rayon::prelude::*;
use serde_json::json;
use shoal_generated::Generated;
use shoal_partition::source::{Source, Tables};
use shoal_partition::{Balanced, Options, Plan, Progress, StageTime, Step};
use shoal_workload::{Graph, Node, Spec};

/// How many edges [`planted_cut`] samples, which is enough to be right to a hundredth of a percent.
const SAMPLED_EDGES: u64 = 50_000_000;

#[derive(Default)]
struct Clock(Mutex<Vec<(Step, Instant)>>, Mutex<BTreeMap<&'static str, usize>>);

impl Progress for Clock {
    fn begin(&self, step: Step, _: u64) {
        self.0.lock().push((step, Instant::now()));
    }
    fn advance(&self, _: u64) {}
    fn stage_ended(&self, time: StageTime) {
        *self.1.lock().entry(time.stage).or_default() += 1;
    }
    fn note(&self, _: &str) {}
}

fn main() -> anyhow::Result<()> {
    let mut args: Vec<String> = std::env::args().skip(1).collect();
    let balanced = match args.pop_if(|last| last == "--nodes-only") {
        Some(_) => Balanced::Nodes,
        None => Balanced::All,
    };
    let (source, generated): (Box<dyn Source>, _) = match &args[..] {
        [_, dir] => {
            (Box::new(Tables::open(&format!("{dir}/nodes"), &format!("{dir}/edges"))?), None)
        }
        [_, shape, nodes, edges, seed] => {
            let (nodes, edges, seed) = (nodes.parse()?, edges.parse()?, seed.parse()?);
            let graph = Graph::new(Spec {
                shape: shape.parse()?,
                nodes,
                edges,
                dim: 1,
                seed,
                rows: Default::default(),
            })?;
            (Box::new(Generated(graph.clone())), Some(graph))
        }
        _ => bail!("usage: cut PARTITIONS (DIR | GRAPH NODES EDGES SEED)"),
    };
    let (partitions, clock) = (args[0].parse()?, Clock::default());
    let options = Options { balanced, memory_bytes: 16 << 30, ..Options::default() };
    let plan = Plan::new(&*source, partitions, &options, &clock)?;
    let seconds = clock.0.lock().last().map(|(_, start)| start.elapsed().as_secs_f32());
    let report = plan.report();
    let line = json!({
        "graph": args[1..].join(" "),
        "partitions": partitions,
        "balanced": format!("{balanced:?}").to_lowercase(),
        "cut": report.cut() as f32,
        "planted_cut": generated.and_then(|graph| planted_cut(&graph, partitions)),
        "nodes": report.spread(|load| load.nodes as f64).map(|ratio| ratio as f32),
        "entries": report.spread(|load| load.entries as f64).map(|ratio| ratio as f32),
        "expected_reads": report.spread(|load| load.expected_reads).map(|ratio| ratio as f32),
        "partitioning_seconds": seconds,
        "stages": *clock.1.lock(),
    });
    println!("{line}");
    Ok(())
}

/// A cut to compare the partitioner's with, which uses the communities (*regions*) that the generator
/// built into the graph. Whole regions are assigned, largest first, each to the partition that has the
/// fewest nodes so far. No balanced cut can reach it if a region is larger than a partition, as from 44 partitions on.
/// Returns `None` if the graph has no regions.
fn planted_cut(graph: &Graph, partitions: u32) -> Option<f32> {
    let mut sizes = Vec::new();
    for node in 0..graph.spec().nodes {
        let region = graph.region(Node(node))?;
        sizes.resize(sizes.len().max(region + 1), 0u64);
        sizes[region] += 1;
    }
    let mut regions: Vec<usize> = (0..sizes.len()).collect();
    regions.sort_by_key(|&region| Reverse(sizes[region]));
    let (mut loads, mut owners) = (vec![0; partitions as usize], vec![0; sizes.len()]);
    for region in regions {
        owners[region] = (0..loads.len()).min_by_key(|&partition| loads[partition])?;
        loads[owners[region]] += sizes[region];
    }
    let owner = |node| graph.region(node).map(|region| owners[region]);
    let sampled = graph.spec().edges.min(SAMPLED_EDGES);
    let edges = (0..sampled).into_par_iter().map(|place| graph.edge(place));
    Some(edges.filter(|&(src, dst)| owner(src) != owner(dst)).count() as f32 / sampled as f32)
}
