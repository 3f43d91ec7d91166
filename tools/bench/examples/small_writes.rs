//! Measures writers that each send small writes in order, the next as soon as the last is acknowledged.
//!
//! `small_writes ADDRS WRITERS SECONDS` needs a cluster that holds the benchmark's smallest graph (size
//! S, generated with seed 0), and prints one line of JSON.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use shoal_client::{Call, Client, Options, Write};
use shoal_workload::{Graph, Shape, Spec};

const SPEC: Spec = Spec {
    shape: Shape::Payments,
    nodes: 200_000,
    edges: 4_000_000,
    dim: 64,
    seed: 0,
    rows: shoal_workload::RowKind::Bits,
};
const EDGES_A_WRITE: u64 = 10;
const WRITERS_A_CLIENT: usize = 16;
const WARM_UP: Duration = Duration::from_secs(2);

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [address, writers, seconds] = &arguments[..] else {
        bail!("usage: small_writes ADDRS WRITERS SECONDS");
    };
    let (writers, seconds): (usize, u64) = (writers.parse()?, seconds.parse()?);
    let graph = Graph::new(SPEC)?;
    let connect = |_| Client::connect(address, Options::default());
    let clients: Vec<Client> =
        (0..writers.div_ceil(WRITERS_A_CLIENT)).map(connect).collect::<Result<_, _>>()?;
    let start = Instant::now() + WARM_UP;
    let end = start + Duration::from_secs(seconds);

    let write = |writer: usize| -> Result<Vec<Duration>> {
        let mut waits = Vec::new();
        for number in (writer as u64..).step_by(writers) {
            let first = number * EDGES_A_WRITE % SPEC.edges;
            let (src, dst): (Vec<_>, Vec<_>) = graph.edge_ids(first..first + EDGES_A_WRITE).unzip();
            let (write, sent) =
                (Write { src: &src, dst: &dst, ..Write::default() }, Instant::now());
            if sent >= end {
                break;
            }
            clients[writer / WRITERS_A_CLIENT].write(&write, &Call::default())?;
            waits.extend((sent >= start).then(|| sent.elapsed()));
        }
        Ok(waits)
    };
    let mut waits = Vec::new();
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..writers).map(|id| scope.spawn(move || write(id))).collect();
        threads.into_iter().try_for_each(|thread| {
            waits.extend(thread.join().ok().context("a writer panicked")??);
            anyhow::Ok(())
        })
    })?;

    waits.sort_unstable();
    let ms = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_micros() as f64 / 1000.0;
    let figures = serde_json::json!({
        "writers": writers,
        "writes_per_s": waits.len() as u64 / seconds,
        "p50_ms": ms(50),
        "p99_ms": ms(99),
    });
    println!("{figures}");
    Ok(())
}
