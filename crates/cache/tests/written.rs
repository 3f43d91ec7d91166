//! The cache finds the popular rows among written nodes, whose row numbers say nothing of popularity.

use shoal_cache::{Cache, Piece, Price, Visit};
use shoal_memory::Matrix;
use shoal_types::{Dtype, Epoch, GraphId, Handle, PartitionId, Schema, mix};

const ROW_BYTES: usize = 64;
const ROWS: u64 = 100_000;

/// One row in 200 is popular.
fn is_popular(node: &Handle) -> bool {
    mix(!node.0).is_multiple_of(200)
}

/// Reads half of the popular rows and a tenth of the others, in a random order. That is three times what
/// the cache holds. Returns the share of hits among the popular ones.
fn read(cache: &Cache, first: u64, random: &mut fastrand::Rng) -> f64 {
    let all = (first..first + ROWS).map(Handle);
    let one_in = |node: &Handle| if is_popular(node) { 2 } else { 10 };
    let nodes = &mut Vec::from_iter(all.filter(|node| random.u32(..one_in(node)) == 0));
    random.shuffle(nodes);
    let popular = |nodes: &[Handle]| nodes.iter().filter(|node| is_popular(node)).count() as f64;
    let (total, asked) = (nodes.len(), popular(nodes));
    let (mut ids, mut x) = (vec![0; total], vec![0; total * ROW_BYTES]);
    let (mut visit, x) = (Visit::default(), Matrix::new(&mut x, ROW_BYTES));
    let places = &mut (0..total as u32).collect();
    cache.begin(&mut visit, Epoch::IMPORT, total);
    let piece = Piece { partition: PartitionId(0), price: Price::USUAL, nodes, places };
    cache.serve(&mut visit, piece, &mut ids, &x);
    cache.keep(&visit, &ids, &x);
    1.0 - popular(nodes) / asked
}

#[test]
fn popular_rows_are_kept_though_each_batch_is_larger_than_the_cache() {
    // The second range of handles needs more than 32 bits.
    for first in [1 << 20, 1 << 32] {
        let schema = Schema::plain(GraphId(1), 1, 16, Dtype::Float32);
        let cache = Cache::open(&schema, 300_000, None).expect("memory").expect("room for a row");
        let random = &mut fastrand::Rng::with_seed(first);
        let hits = (0..200).fold(0.0, |_, _| read(&cache, first, random));
        assert!(hits > 0.8, "{hits} of the popular rows from handle {first} were hits");
    }
}
