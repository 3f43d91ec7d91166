//! Whatever the cache serves is what the epoch held, however invalidations and rows interleave.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use shoal_cache::{Cache, Piece, Price, Visit};
use shoal_memory::Matrix;
use shoal_types::{Dtype, Epoch, GraphId, Handle, PartitionId, Repeats, Schema};

const ONLY: PartitionId = PartitionId(0);
const ROW_BYTES: usize = 64;
/// The nodes from this one on were written, long after the import.
const WRITTEN: u32 = 1 << 20;
/// The handles of those from this one on do not fit in 32 bits.
const WIDE: u32 = 1 << 31;

fn open(graph: u64, bytes: usize, shared: bool) -> Cache {
    let (graph, dtype, repeats) = (GraphId(graph), Dtype::Float32, Repeats::Keep);
    let schema = Schema::plain(graph, 1, 16, dtype).with_relation(|it| it.repeats = repeats);
    Cache::open(&schema, bytes, shared.then_some(0))
        .expect("shared memory")
        .expect("room for a row")
}

/// A graph in which node `n` is rewritten at every multiple of `n + 1`.
fn row(node: u32, epoch: u64) -> Vec<u8> {
    let version = epoch - epoch % u64::from(node % WRITTEN + 1);
    (version << 32 | u64::from(node)).to_le_bytes().repeat(ROW_BYTES / 8)
}

fn handle(node: u32) -> Handle {
    Handle(u64::from(node) + if node < WIDE { 0 } else { 1 << 32 })
}

fn catch_up(cache: &Cache, nodes: u32, epoch: u64) {
    match cache.invalidated_through(ONLY) {
        None => cache.start_afresh(ONLY, Epoch(epoch)),
        Some(Epoch(since)) if since < epoch => {
            let changed = (0..nodes)
                .chain(WRITTEN..WRITTEN + nodes)
                .filter(|&node| row(node, since) != row(node, epoch));
            cache.invalidate(ONLY, Epoch(epoch), &changed.map(handle).collect::<Vec<_>>());
        }
        Some(_) => {}
    }
}

/// Reads as a client does, checks every row served, and says how many there were.
fn read(cache: &Cache, wanted: &[u32], epoch: u64, while_fetching: impl FnOnce()) -> usize {
    let (mut ids, mut x) = (vec![-1; wanted.len()], vec![0; wanted.len() * ROW_BYTES]);
    let mut nodes: Vec<_> = wanted.iter().copied().map(handle).collect();
    let mut places: Vec<_> = (0..wanted.len() as u32).collect();
    let (mut visit, matrix) = (Visit::default(), Matrix::new(&mut x, ROW_BYTES));
    cache.begin(&mut visit, Epoch(epoch), wanted.len());
    let piece =
        Piece { partition: ONLY, price: Price::USUAL, nodes: &mut nodes, places: &mut places };
    cache.serve(&mut visit, piece, &mut ids, &matrix);
    while_fetching();
    for (node, &place) in nodes.iter().zip(&places) {
        ids[place as usize] = i64::from(node.0 as u32);
        matrix.put(place as usize, &row(node.0 as u32, epoch));
    }
    cache.keep(&visit, &ids, &matrix);
    drop(matrix);
    for ((&node, id), got) in wanted.iter().zip(ids).zip(x.chunks(ROW_BYTES)) {
        assert_eq!((id, got), (node.into(), &row(node, epoch)[..]), "node {node}, epoch {epoch}");
    }
    wanted.len() - nodes.len()
}

#[test]
fn a_row_is_served_until_it_changes_and_never_before_it_was_fetched() {
    let cache = open(1, 1 << 20, false);
    let hits = [(12, 0), (12, 1), (19, 1), (9, 0), (20, 0), (21, 1), (19, 0)];
    for (epoch, expected) in hits {
        catch_up(&cache, 10, epoch);
        assert_eq!(read(&cache, &[9], epoch, || ()), expected, "at epoch {epoch}");
    }
}

#[test]
fn a_row_that_arrives_after_the_news_of_its_change_answers_only_for_its_own_epoch() {
    let cache = open(2, 1 << 20, false);
    catch_up(&cache, 10, 19);
    read(&cache, &[9], 19, || catch_up(&cache, 10, 20));
    assert_eq!(read(&cache, &[9], 19, || ()), 1);
    assert_eq!(read(&cache, &[9], 20, || ()), 0);
}

#[test]
fn news_not_heard_is_a_miss() {
    let cache = open(3, 1 << 20, false);
    catch_up(&cache, 10, 15);
    read(&cache, &[9], 15, || ());
    assert_eq!(read(&cache, &[9], 25, || ()), 0, "no invalidations yet");
    cache.start_afresh(ONLY, Epoch(35));
    assert_eq!(read(&cache, &[9], 35, || ()), 0, "a gap in the invalidations");
}

#[test]
fn a_node_is_never_taken_for_another_whose_handle_ends_alike() {
    let cache = open(5, 1750, false);
    assert_eq!(cache.capacity(), 4);
    let kept = [1, 2, 3, 4].map(|n| WRITTEN + n);
    read(&cache, &kept, 1, || ());
    assert_eq!(read(&cache, &kept, 1, || ()), 4);
    let mut nodes =
        Vec::from_iter((20..Handle::BITS).map(|bit| Handle(handle(kept[0]).0 + (1 << bit))));
    let count = nodes.len();
    let piece = Piece {
        partition: ONLY,
        price: Price::USUAL,
        nodes: &mut nodes,
        places: &mut vec![0; count],
    };
    let (mut visit, mut x) = (Visit::default(), [0; ROW_BYTES]);
    cache.begin(&mut visit, Epoch(1), count);
    cache.serve(&mut visit, piece, &mut [0], &Matrix::new(&mut x, ROW_BYTES));
    assert_eq!(nodes.len(), count);
}

#[test]
fn nodes_with_wide_handles_are_kept_too() {
    let (cache, nodes) = (open(6, 1 << 20, false), [WIDE, WIDE + 1]);
    read(&cache, &nodes, 1, || ());
    assert_eq!(read(&cache, &nodes, 1, || ()), 2);
}

#[test]
fn a_cache_is_shared_by_graph_and_dies_with_its_last_user() {
    // No other test uses this size. One that did would attach to the segment to read its name.
    const BYTES: usize = 5 << 20;
    let graph = fastrand::u64(..);
    let first = open(graph, BYTES, true);
    read(&first, &[5], 1, || ());
    assert_eq!(read(&open(graph, BYTES, true), &[5], 1, || ()), 1);
    assert_eq!(read(&open(graph ^ 2, BYTES, true), &[5], 1, || ()), 0);
    assert_eq!(read(&open(graph, BYTES, false), &[5], 1, || ()), 0);
    drop(first);
    assert_eq!(read(&open(graph, BYTES, true), &[5], 1, || ()), 0);
}

#[test]
fn many_trainers_fighting_over_a_tiny_cache_get_exact_rows() {
    const NODES: u32 = 100;
    let (graph, newest) = (fastrand::u64(..), AtomicU64::new(10));
    let trainer = |seed| {
        let (cache, mut random) = (open(graph, 4 << 10, true), fastrand::Rng::with_seed(seed));
        let step = |_| {
            let epoch = newest.fetch_add(u64::from(random.u8(..8) == 0), SeqCst) - random.u64(..3);
            let wanted: Vec<_> =
                (0..20).map(|n| random.u32(..NODES / 2) + n % 2 * WRITTEN).collect();
            catch_up(&cache, NODES, epoch);
            read(&cache, &wanted, epoch, || ())
        };
        (0..10_000).map(step).sum::<usize>()
    };
    let hits: usize = std::thread::scope(|scope| {
        let trainers: Vec<_> = (0..8).map(|seed| scope.spawn(move || trainer(seed))).collect();
        trainers.into_iter().map(|trainer| trainer.join().expect("exact rows")).sum()
    });
    assert!(hits > 10_000, "only {hits} hits were checked");
}

#[test]
fn it_follows_a_change_to_hot_rows_that_no_class_gives_away() {
    let (cache, mut random) = (open(4, 200 << 10, false), fastrand::Rng::with_seed(1));
    for first in [0, 0, WRITTEN, WRITTEN] {
        let mut any = || first + random.u32(..1_000_000);
        let hot: Vec<_> = (0..cache.capacity() / 4).map(|_| any()).collect();
        let mut hits = 0;
        for _ in 0..100 {
            let cold = std::iter::repeat_with(&mut any).take(2 * hot.len());
            hits = read(&cache, &cold.chain(hot.clone()).collect::<Vec<_>>(), 1, || ());
        }
        assert!(hits > hot.len() * 9 / 10, "{hits} hits among {} hot rows", hot.len());
    }
}
