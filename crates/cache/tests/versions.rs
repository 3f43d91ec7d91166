//! The cache of past rows never gives a wrong or torn row, and makes way for what is being read.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use shoal_cache::{Version, VersionCache};
use shoal_memory::Matrix;
use shoal_types::{Handle, mix};

const ROW_BYTES: usize = 256;

/// Reads a version as a batch does, and says whether the cache had it.
fn read(cache: &VersionCache, number: u64) -> bool {
    let version = Version { node: Handle(number % 5), start: (number / 5) as i64 };
    let (row, mut bytes) = ([number as u8; ROW_BYTES], [0; ROW_BYTES]);
    let found = cache.get(version, 1, &Matrix::new(&mut bytes, ROW_BYTES), 0);
    match found {
        Some(id) => assert_eq!((id, bytes), (number as i64, row)),
        None => cache.offer(version, 4, number as i64, &Matrix::new(&mut { row }, ROW_BYTES), 0),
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
