//! The cache of past rows never gives a wrong or torn row, and makes way for what is being read.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use shoal_cache::{PastPiece, Shelf, Version, VersionCache};
use shoal_memory::Matrix;
use shoal_types::{Handle, mix};

const ROW_BYTES: usize = 256;

/// Reads a version as a batch does, and says whether the cache had it.
fn read(cache: &VersionCache, number: u64) -> bool {
    let start = (number / 5) as i64;
    let version = Version { node: Handle(number % 5), start, end: start };
    let (row, mut bytes) = ([number as u8; ROW_BYTES], [0; ROW_BYTES]);
    let found = cache.get(version, 1, &Matrix::new(&mut bytes, ROW_BYTES), 0);
    match found {
        Some(id) => assert_eq!((id, bytes), (number as i64, row)),
        None => cache.offer(
            (version, Shelf::ByStep(start)),
            4,
            number as i64,
            &Matrix::new(&mut { row }, ROW_BYTES),
            0,
        ),
    }
    found.is_some()
}

#[test]
fn threads_that_fight_over_one_set_get_only_whole_rows() -> Result<(), std::io::Error> {
    let cache = VersionCache::open(None, 1024, ROW_BYTES)?.expect("one set fits");
    let hits = AtomicU64::new(0);
    std::thread::scope(|threads| {
        for thread in 0..4 {
            let numbers = (0..100_000).map(move |turn| mix(turn * 4 + thread) % 200);
            threads.spawn(|| {
                hits.fetch_add(numbers.filter(|&it| read(&cache, it)).count() as u64, Relaxed)
            });
        }
    });
    assert!(hits.into_inner() > 0);
    Ok(())
}

#[test]
fn a_version_that_is_no_longer_read_makes_way() -> Result<(), std::io::Error> {
    let cache = VersionCache::open(None, 1024, ROW_BYTES)?.expect("one set fits");
    (0..3000).for_each(|turn| _ = read(&cache, turn % 3));
    assert!(!read(&cache, 7) && !read(&cache, 7), "a newcomer does not displace popular rows");
    assert!((0..2000).any(|_| read(&cache, 7)));
    Ok(())
}

#[test]
fn a_size_near_the_largest_number_is_refused_and_does_not_wrap_around() {
    for row_bytes in 1..300 {
        assert!(VersionCache::open(None, usize::MAX, row_bytes).is_err(), "rows of {row_bytes}");
    }
}

const PARTITIONS: u64 = 64;

/// The version that a node has on a day. Each gets a new one every tenth day, but for the first, which gets one daily.
fn version_on(node: Handle, day: i64) -> Version {
    let row = (node.0 / PARTITIONS) as i64;
    let days = if row == 0 { 1 } else { 10 };
    let start = day - (day + row) % days;
    Version { node, start, end: start + days - 1 }
}

/// Reads the first `count` nodes of a partition as a batch does, and says how many it had to fetch.
fn read_partition(cache: &VersionCache, count: u32, day: i64) -> usize {
    let node_at = |place: u32| Handle(u64::from(place) * PARTITIONS + 5);
    let id_and_row = |place: u32| {
        let Version { node, start, .. } = version_on(node_at(place), day);
        (node.0 as i64, mix(node.0 << 16 ^ start as u64).to_le_bytes().repeat(ROW_BYTES / 8))
    };
    let (mut places, mut numbers) = (Vec::from_iter(0..count), vec![0; count as usize]);
    let mut nodes = Vec::from_iter((0..count).map(node_at));
    let (mut ids, mut rows) = (vec![0; nodes.len()], vec![0; nodes.len() * ROW_BYTES]);
    let x = Matrix::new(&mut rows, ROW_BYTES);
    for starts in [None, Some(&[day][..])] {
        let piece = PastPiece { nodes: &mut nodes, places: &mut places, numbers: &mut numbers };
        cache.serve(piece, (&[day], starts), (&mut ids, &x));
    }
    x.publish();
    for (&node, &place) in nodes.iter().zip(&places) {
        let ((id, row), at) = (id_and_row(place), place as usize);
        ids[at] = id;
        x.put(at, &row);
        x.publish();
        cache.offer((version_on(node, day), Shelf::ByNode { follows: true }), 1, id, &x, at);
    }
    drop(x);
    let got = ids.into_iter().zip(rows.chunks(ROW_BYTES).map(<[_]>::to_vec));
    assert!(got.eq((0..count).map(id_and_row)), "on day {day}");
    nodes.len()
}

#[test]
fn a_cache_as_large_as_a_partition_mirrors_it_and_a_new_day_fetches_only_what_changed()
-> Result<(), std::io::Error> {
    let cache = VersionCache::open(None, 310_000, ROW_BYTES)?.expect("it has room");
    assert!((1001..1050).contains(&cache.rows()));
    assert_eq!([20, 20].map(|day| read_partition(&cache, 1001, day)), [1001, 0]);
    for day in 21..50 {
        assert_eq!([day, day].map(|day| read_partition(&cache, 1001, day)), [101, 0], "day {day}");
    }
    Ok(())
}

#[test]
fn the_first_nodes_on_each_of_several_days_nearly_fill_the_cache() -> Result<(), std::io::Error> {
    const DAY: i64 = 86_400_000;
    for days in [3, 7, 15, 16, 30, 90] {
        let cache =
            VersionCache::open(None, 3 << 20, ROW_BYTES)?.expect("it has room").with_step(DAY);
        let starts = Vec::from_iter((20_000..20_000 + days).map(|day| day * DAY));
        let all = (0..cache.rows() as u32)
            .map(|at| (Handle((at / days as u32).into()), at % days as u32));
        let mut row = [0; ROW_BYTES];
        let x = Matrix::new(&mut row, ROW_BYTES);
        for (node, number) in all.clone() {
            let start = starts[number as usize];
            let version = Version { node, start, end: start + DAY - 1 };
            cache.offer((version, Shelf::ByStep(start)), 1, 0, &x, 0);
        }
        let (mut nodes, mut numbers): (Vec<_>, Vec<_>) = all.unzip();
        let places = &mut vec![0; nodes.len()];
        let piece = PastPiece { nodes: &mut nodes, places, numbers: &mut numbers };
        cache.serve(piece, (&starts, Some(&starts)), (&mut [0], &x));
        // Sets that were picked by a hash would leave out 22%.
        assert!(100 * nodes.len() < 12 * cache.rows(), "{} of {days} days", nodes.len());
    }
    Ok(())
}

#[test]
fn readers_of_several_days_share_a_cache_and_each_gets_its_own_rows() -> Result<(), std::io::Error>
{
    let cache = &VersionCache::open(None, 20_000, ROW_BYTES)?.expect("it has room");
    std::thread::scope(|threads| {
        for first in [20, 21, 22, 40] {
            threads.spawn(move || {
                let fetched = (0..500).map(|turn| read_partition(cache, 40, first + turn / 10));
                assert!(fetched.sum::<usize>() < 500 * 40);
            });
        }
    });
    Ok(())
}
