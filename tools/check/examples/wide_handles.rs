//! What a batch costs when its nodes' handles need more than 32 bits, beside the same batch when they do not.
//!
//! `wide_handles SHOAL DATA`
//!
//! A real graph gets there after four billion nodes have come and gone. SHOAL must be built with
//! `benchmarks/window/wide-handles.patch`, which lets a server begin there. Two servers get the same writes
//! into a graph that drops idle nodes, and then take turns to give the same batches, which are all checked.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use shoal_client::{Call, Client, Options, Sample, Write};
use shoal_local::{Cluster, Plan};
use shoal_oracle::{History, Oracle, Parts, Rules, digest};
use shoal_workload::{Graph, Pool, Seeds, Shape, Spec};

const SPEC: Spec =
    Spec { shape: Shape::Payments, nodes: 1_000_000, edges: 10_000_000, dim: 64, seed: 1 };
/// A graph of a few other nodes, with a window that nothing will leave.
const IMPORT: &str = "import --generate payments --nodes 100 --edges 100 --seed 2 --partitions 8 \
                      --with-times edges --window 1000000000 --drop-idle";
const WRITE_RECORDS: usize = 50_000;
const FANOUTS: [i32; 3] = [15, 10, 5];
const ROUNDS: u64 = 6;
const ROUND_BATCHES: u64 = 40;
const CALL: Call = Call { timeout: Some(Duration::from_secs(60)), interrupted: None };

/// Starts a server and writes the graph into it, with row numbers from `first_row` on.
fn load(
    program: &str,
    dir: String,
    first_row: u64,
    graph: &shoal_oracle::Write,
) -> Result<(Cluster, Client)> {
    let mut cluster = Cluster::stopped(Plan::new(program, dir, 1))?;
    cluster.set_environments(vec![vec![("FIRST_ROW".into(), first_row.to_string().into())]]);
    cluster.restart_all()?;
    let mut import = Command::new(program);
    let output = import.args(IMPORT.split(' ')).args(["--cluster", cluster.address()]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let cache_bytes = Some(graph.x.len() / 50);
    let options = Options { cache_bytes, same_host: false, hedging: false, ..Options::default() };
    let client = Client::connect(cluster.address(), options)?;
    let rows = graph.x.chunks(WRITE_RECORDS * client.schema().row_bytes());
    for (ids, x) in graph.ids.chunks(WRITE_RECORDS).zip(rows) {
        client.write(&Write { ids, x, ..Write::default() }, &CALL)?;
    }
    for (src, dst) in graph.src.chunks(WRITE_RECORDS).zip(graph.dst.chunks(WRITE_RECORDS)) {
        let (time, edge_attr) =
            (&vec![0; src.len()], &vec![0; src.len() * client.schema().attr_bytes()]);
        client.write(&Write { src, dst, time, edge_attr, ..Write::default() }, &CALL)?;
    }
    Ok((cluster, client))
}

/// The milliseconds for which the threads of a process have run.
fn cpu_ms(pid: u32) -> Result<f64> {
    let of_thread = |path: std::path::PathBuf| {
        std::fs::read_to_string(path.join("schedstat")).ok()?.split(' ').next()?.parse::<f64>().ok()
    };
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    Ok(threads.filter_map(|thread| of_thread(thread.path())).sum::<f64>() / 1e6)
}

fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [program, data] = &args[..] else { bail!("usage: wide_handles SHOAL DATA") };
    let graph = Graph::new(SPEC)?;
    let (src, dst): (Vec<_>, Vec<_>) = graph.edge_ids(0..SPEC.edges).unzip();
    let ids = &Vec::from_iter(graph.node_ids(0..SPEC.nodes));
    let all = shoal_oracle::Write { src: &src, dst: &dst, ids, x: &graph.rows(ids) };
    let mut history = History::imported(&shoal_oracle::Write::default(), Rules::default())?;
    history.apply(2, &all)?;
    let oracle = Oracle::new(history);
    let seeds =
        Seeds::new(&graph, &Pool::Range(0..graph.accounts()), 1024, 1).context("no seeds")?;
    let services = [
        ("narrow", load(program, format!("{data}/narrow"), 0, &all)?),
        ("wide", load(program, format!("{data}/wide"), (1 << 32) / 8, &all)?),
    ];

    // The first round warms the caches, and is not printed.
    for round in 0..ROUNDS {
        for (handles, (cluster, client)) in &services {
            let server = cluster.pid(0).context("the server has stopped")?;
            let (mut sums, before) = ([0.0; 5], cpu_ms(server)?);
            for number in round * ROUND_BATCHES..(round + 1) * ROUND_BATCHES {
                let (seeds, seed) = (&seeds.ids(&graph, number), seeds.seed(number));
                let sample =
                    Sample { seeds, fanouts: &FANOUTS, seed, features: true, ..Sample::default() };
                let began = cpu_ms(std::process::id())?;
                let batch = client.sample(&sample, &CALL)?;
                let (client_ms, stats) = (cpu_ms(std::process::id())? - began, &batch.stats);
                let got = digest(&Parts {
                    n_id: &batch.n_id,
                    edge_index: &batch.edge_index,
                    x: batch.x.as_deref().unwrap_or_default(),
                    num_sampled_nodes: &batch.num_sampled_nodes,
                    num_sampled_edges: &batch.num_sampled_edges,
                });
                ensure!(
                    got == oracle.sample(2, seeds, &FANOUTS, seed)?.digest(),
                    "a batch is wrong"
                );
                let counts = [
                    batch.n_id.len() as u64,
                    stats.rows_from_cache,
                    stats.bytes_sent,
                    stats.bytes_received,
                ];
                let figures = counts.map(|count| count as f64).into_iter().chain([client_ms]);
                sums.iter_mut().zip(figures).for_each(|(sum, figure)| *sum += figure);
            }
            let mean = |sum: f64| (100.0 * sum / ROUND_BATCHES as f64).round() / 100.0;
            let [nodes, hits, sent, received, client_ms] = sums.map(mean);
            let line = json!({
                "round": round, "handles": handles, "nodes": nodes, "hits": hits, "bytes_sent": sent,
                "bytes_received": received, "client_ms": client_ms, "server_ms": mean(cpu_ms(server)? - before),
            });
            if round > 0 {
                println!("{line}");
            }
        }
    }
    drop(services);
    Ok(std::fs::remove_dir_all(data)?)
}
