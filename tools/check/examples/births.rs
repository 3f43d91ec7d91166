//! Measures how well the nodes that writes create are placed. It prints the share of edges that cross
//! partitions once writes have doubled the nodes, and the same for a fresh import of the whole graph.
//!
//! `births SHOAL DATA [NODES EDGES SEED]`
//!
//! Half of the nodes of the benchmark's graph, chosen at random, are imported with the edges among
//! them. The other edges are then written in order, and each new node is created by the write that has
//! its first edge.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Result, bail};
use shoal_client::{Call, Client, Options, Write};
use shoal_import::source::Memory;
use shoal_local::{Cluster, Plan};
use shoal_types::{Dtype, NodeId, Owners, PartitionId, mix};
use shoal_workload::{Graph, Node, Shape, Spec};

const SERVERS: usize = 3;
const PARTITIONS: u32 = 8;
const WRITE_EDGES: usize = 2000;

type Edge = (i64, i64);
type Homes = HashMap<i64, PartitionId>;

/// Starts a cluster, imports some nodes and edges, calls `write`, and returns the partition of each
/// node in `all`.
fn homes(
    plan: Plan,
    (ids, edges): (&[i64], &[Edge]),
    write: impl FnOnce(&Client) -> Result<()>,
    all: &[i64],
) -> Result<Homes> {
    let (dir, cluster) = (plan.dir.clone(), Cluster::start(plan)?);
    let ((src, dst), x) = (edges.iter().copied().unzip(), vec![0; 4 * ids.len()]);
    let source = Memory { ids: ids.to_vec(), x, dim: 1, dtype: Dtype::Float32, src, dst };
    let options = shoal_import::Options { partitions: Some(PARTITIONS), ..Default::default() };
    shoal_import::import(cluster.address(), &source, &options)?;
    let options = Options { timeout: Duration::from_secs(30), ..Options::default() };
    let client = Client::connect(cluster.address(), options)?;
    write(&client)?;
    let mut homes = Homes::new();
    for ids in all.chunks(1 << 16) {
        homes.extend(ids.iter().copied().zip(client.owner(ids, &Call::default())?));
    }
    drop(cluster);
    std::fs::remove_dir_all(dir)?;
    Ok(homes)
}

fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [shoal, data, sizes @ ..] = &args[..] else {
        bail!("usage: births SHOAL DATA [NODES EDGES SEED]")
    };
    let number = |at: usize, default: u64| sizes.get(at).map_or(Ok(default), |it| it.parse());
    let (nodes, edges, seed) = (number(0, 200_000)?, number(1, 4_000_000)?, number(2, 0)?);
    let graph = Graph::new(Spec {
        shape: Shape::Payments,
        nodes,
        edges,
        dim: 1,
        seed,
        rows: Default::default(),
    })?;
    let edges: Vec<Edge> = graph.edge_ids(0..edges).collect();
    let mut all =
        Vec::from_iter(HashSet::<i64>::from_iter(edges.iter().flat_map(|&(a, b)| [a, b])));
    all.sort_unstable();
    let is_old = |id: i64| mix(!id as u64).is_multiple_of(2);
    let old = Vec::from_iter(all.iter().copied().filter(|&id| is_old(id)));
    let (imported, written): (Vec<Edge>, Vec<Edge>) =
        edges.iter().partition(|&&(a, b)| is_old(a) && is_old(b));

    // The generator puts each node in a *region*, within which most of its edges stay. This imitates a
    // writer that knows the regions, as a bank knows an account's branch. Its placement hint for a new
    // node is an imported node of the same region.
    let region = |id| graph.node(id).and_then(|node: Node| graph.region(node));
    let mut branches = HashMap::new();
    for &(_, payee) in imported.iter().filter(|&&(payer, payee)| region(payer) == region(payee)) {
        branches.entry(region(payee)).or_insert(payee);
    }
    let stream = |client: &Client, has_hints: bool| {
        let mut known = HashSet::new();
        for edges in written.chunks(WRITE_EDGES) {
            let (src, dst): (Vec<_>, Vec<_>) = edges.iter().copied().unzip();
            let ids = src.iter().chain(&dst).copied().filter(|&id| !is_old(id) && known.insert(id));
            let (ids, branch) =
                (Vec::from_iter(ids), |&id| branches.get(&region(id)).copied().unwrap_or(-1));
            let near = Vec::from_iter(ids.iter().filter(|_| has_hints).map(branch));
            let x = &vec![0; 4 * ids.len()];
            let write =
                Write { src: &src, dst: &dst, ids: &ids, x, near: &near, ..Write::default() };
            client.write(&write, &Call::default())?;
        }
        Ok(())
    };

    let plan = || Plan::new(shoal, data, SERVERS);
    let fresh = homes(plan(), (&all, &edges), |_| Ok(()), &all)?;
    let by_edges = homes(plan(), (&old, &imported), |client| stream(client, false), &all)?;
    let by_hints = homes(plan(), (&old, &imported), |client| stream(client, true), &all)?;
    let hash = |(&id, &home)| {
        (id, if is_old(id) { home } else { Owners::new(PARTITIONS).shard_of(NodeId(id)) })
    };
    let by_hash = by_edges.iter().map(hash).collect();

    let cut = |homes: &Homes| edges.iter().filter(|(a, b)| homes[a] != homes[b]).count() as f64;
    println!("{} nodes, {} edges, {PARTITIONS} partitions, seed {seed}", all.len(), edges.len());
    println!(
        "newcomers placed | edges cut | over a fresh import | largest partition over the mean"
    );
    for (label, homes) in [
        ("by a fresh import", &fresh),
        ("by hash", &by_hash),
        ("by their first edges", &by_edges),
        ("by hints", &by_hints),
    ] {
        let size = |partition| homes.values().filter(|home| home.0 == partition).count();
        let largest = (0..PARTITIONS).map(size).max().unwrap_or(0) * PARTITIONS as usize;
        println!(
            "{label} | {:.1}% | {:.2} | {:.2}",
            100.0 * cut(homes) / edges.len() as f64,
            cut(homes) / cut(&fresh),
            largest as f64 / all.len() as f64
        );
    }
    Ok(())
}
