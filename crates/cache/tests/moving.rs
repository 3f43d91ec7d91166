//! When the seeds move to another partition, the cache lets go of the old partition's rows at once.

use shoal_cache::{Cache, Piece, Price, Visit};
use shoal_memory::Matrix;
use shoal_types::{Dtype, Epoch, GraphId, Handle, PartitionId, Schema, mix};

const PARTITIONS: u32 = 4;
const ROW_BYTES: usize = 64;
/// The rows of each partition. The cache has room for those of one partition, and no more.
const ROWS: u64 = 12_000;

/// Reads a tenth of `home`'s rows and a few of each other partition's. Returns the share of hits.
fn read(cache: &Cache, home: u32, batch: u64) -> f64 {
    let rows_of = |partition| {
        let one_in = if partition == home { 10 } else { 300 };
        (0..ROWS).filter(move |row| mix(batch << 32 | row).is_multiple_of(one_in))
    };
    let total = (0..PARTITIONS).flat_map(rows_of).count();
    let (mut ids, mut x) = (vec![0; total], vec![0; total * ROW_BYTES]);
    let (mut visit, x) = (Visit::default(), Matrix::new(&mut x, ROW_BYTES));
    let (mut next_place, mut missed) = (0..total as u32, 0);
    cache.begin(&mut visit, Epoch::IMPORT, total);
    for partition in 0..PARTITIONS {
        let handle = |row| Handle(row * u64::from(PARTITIONS) + u64::from(partition));
        let nodes = &mut rows_of(partition).map(handle).collect::<Vec<_>>();
        let places = &mut next_place.by_ref().take(nodes.len()).collect();
        let piece = Piece { partition: PartitionId(partition), price: Price::USUAL, nodes, places };
        cache.serve(&mut visit, piece, &mut ids, &x);
        missed += nodes.len();
    }
    cache.keep(&visit, &ids, &x);
    1.0 - missed as f64 / total as f64
}

#[test]
fn the_rows_of_a_new_home_are_kept_as_soon_as_they_are_read() {
    let schema = Schema::plain(GraphId(1), PARTITIONS, 16, Dtype::Float32);
    let cache = Cache::open(&schema, 1 << 20, None).expect("memory").expect("room for a row");
    let mut batches = 0..;
    let mut read_many =
        |home, count| batches.by_ref().take(count).fold(0.0, |_, batch| read(&cache, home, batch));
    let steady = read_many(0, 300);
    // Even an empty cache would have seen only 88% of the rows after twenty batches.
    let after_the_move = read_many(1, 20);
    assert!(steady > 0.8 && after_the_move > 0.75 * steady, "{steady}, then {after_the_move}");
}
