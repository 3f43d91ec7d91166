//! Times the oracle and the digest: `cargo run --release -p shoal-oracle --example speed NODES`.

use std::hint::black_box;
use std::time::Instant;

use rayon::prelude::*;
use shoal_oracle::{History, Oracle, Parts, Write, digest};
use shoal_workload::{Graph, Pool, Seeds, Shape, Spec, Stream, WriteMix};

const BATCHES: u32 = 256;
/// A hundred seconds of the reference load.
const WRITES: u64 = 10_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let nodes = std::env::args().nth(1).ok_or("give the number of nodes")?.parse()?;
    let graph = Graph::new(Spec {
        shape: Shape::Payments,
        nodes,
        edges: 20 * nodes,
        dim: 64,
        seed: 1,
        rows: Default::default(),
    })?;
    let began = Instant::now();
    let mut history = History::generated(&graph);
    for number in 0..WRITES {
        let write = Stream { name: 0, mix: WriteMix::with_edges(2000) }.write(&graph, number);
        let x = write.rows(&graph);
        history.apply(
            2 + number,
            &Write { src: &write.src, dst: &write.dst, ids: &write.ids, x: &x },
        )?;
    }
    let oracle = Oracle::new(history);
    println!("built in {:.1?} on {} threads", began.elapsed(), rayon::current_num_threads());

    let seeds =
        Seeds::new(&graph, &Pool::Range(0..graph.accounts()), 1024, 0).ok_or("no accounts")?;
    let sample = |batch: u32| {
        oracle.sample(WRITES, &seeds.ids(&graph, batch.into()), &[15, 10, 5], batch.into())
    };
    let began = Instant::now();
    (0..BATCHES)
        .into_par_iter()
        .try_for_each(|batch| sample(batch).map(|batch| _ = black_box(batch.digest())))?;
    println!("recomputed {:.0} batches/s", f64::from(BATCHES) / began.elapsed().as_secs_f64());

    let batch = sample(0)?;
    let x = graph.rows(&batch.n_id);
    let parts = Parts {
        n_id: &batch.n_id,
        edge_index: &batch.edge_index,
        x: &x,
        num_sampled_nodes: &batch.num_sampled_nodes,
        num_sampled_edges: &batch.num_sampled_edges,
    };
    let began = Instant::now();
    (0..BATCHES).for_each(|_| _ = black_box(digest(black_box(&parts))));
    println!(
        "{} nodes and {} edges digested in {:.2?}",
        batch.n_id.len(),
        batch.edge_index.len() / 2,
        began.elapsed() / BATCHES
    );
    Ok(())
}
