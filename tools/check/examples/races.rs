//! Measures how much writers slow down when they create the same nodes at the same time.
//!
//! `races SHOAL DATA [SECONDS ROUNDS]`
//!
//! Each of 64 writers sends one write after another, with `create_missing`. A write has 200 edges, each
//! from a new node to an imported one. There are three loads. In the first, no other write names those
//! new nodes. In the second, one of them is shared with the write before and one with the write after.
//! In the third, two are each shared with 63 other writes. The loads take turns, on a fresh cluster
//! each time. The last line printed is the median rate under the slower of the two shared loads, as a
//! share of the median rate under the first.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use shoal_client::{Call, Client, Options, Write};
use shoal_import::source::Memory;
use shoal_local::{Cluster, Plan};
use shoal_types::{Dtype, mix};

const SERVERS: usize = 5;
const WRITERS: usize = 64;
const WRITE_EDGES: i64 = 200;
const IMPORTED: i64 = 100_000;
const DIM: usize = 16;
/// Under each load, how many consecutive writes name one shared node.
const SHARERS: [i64; 3] = [1, 2, 64];

/// Runs one load, and returns the writes a second.
fn rate(plan: Plan, sharers: i64, time: Duration) -> Result<f64> {
    let (dir, cluster) = (plan.dir.clone(), Cluster::start(plan)?);
    let ids = Vec::from_iter(0..IMPORTED);
    let dst = ids.iter().map(|id| (id + 1) % IMPORTED).collect();
    let (src, x) = (ids.clone(), vec![0; 4 * DIM * ids.len()]);
    let source = Memory { ids, x, dim: DIM as u32, dtype: Dtype::Float32, src, dst };
    shoal_import::import(cluster.address(), &source, &Default::default())?;
    let options = Options { timeout: Duration::from_secs(30), ..Options::default() };
    let client = Client::connect(cluster.address(), options)?;

    let (writes, began) = (AtomicI64::new(0), Instant::now());
    // The id of the first new node of a write.
    let first = |write: i64| IMPORTED + write * WRITE_EDGES;
    let writer = || -> Result<()> {
        while began.elapsed() < time {
            let number = writes.fetch_add(1, Ordering::Relaxed);
            let mut src = Vec::from_iter(first(number)..first(number + 1));
            let dst =
                Vec::from_iter(src.iter().map(|&id| (mix(id as u64) % IMPORTED as u64) as i64));
            src[0] = first(number - number % sharers);
            src[1] = first(number - (number + sharers / 2) % sharers + sharers / 2) + 1;
            let write = Write { src: &src, dst: &dst, create_missing: true, ..Write::default() };
            client.write(&write, &Call::default())?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let writers = Vec::from_iter((0..WRITERS).map(|_| scope.spawn(writer)));
        writers.into_iter().try_for_each(|it| it.join().expect("a writer does not panic"))
    })?;
    let (seconds, writes) = (began.elapsed().as_secs_f64(), writes.into_inner());

    let shared = Vec::from_iter((0..writes).step_by(sharers as usize).map(first));
    let sample = shoal_client::Sample { seeds: &shared, fanouts: &[-1], ..Default::default() };
    let edges = client.sample(&sample, &Call::default())?.num_sampled_edges[0];
    ensure!(edges as i64 == writes, "the shared nodes have {edges} edges from {writes} writes");
    drop(cluster);
    std::fs::remove_dir_all(dir)?;
    Ok(writes as f64 / seconds)
}

fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [shoal, data, numbers @ ..] = &args[..] else {
        bail!("usage: races SHOAL DATA [SECONDS ROUNDS]")
    };
    let number = |at: usize, default: u64| numbers.get(at).map_or(Ok(default), |it| it.parse());
    let (time, rounds) = (Duration::from_secs(number(0, 8)?), number(1, 3)?.max(1));
    let mut rates = SHARERS.map(|_| Vec::new());
    for round in 0..rounds {
        for (sharers, rates) in SHARERS.into_iter().zip(&mut rates) {
            let rate = rate(Plan::new(shoal, data, SERVERS), sharers, time)?;
            println!("round {round}, {sharers} to a shared node: {rate:.0} writes/s");
            rates.push(rate);
        }
    }
    let [alone, in_pairs, all] = rates.map(|mut rates| {
        rates.sort_by(f64::total_cmp);
        rates[rates.len() / 2]
    });
    println!("medians: {alone:.0} unshared, {in_pairs:.0} in pairs, {all:.0} shared by 64");
    println!("kept {:.1}% of the rate", 100.0 * in_pairs.min(all) / alone);
    Ok(())
}
