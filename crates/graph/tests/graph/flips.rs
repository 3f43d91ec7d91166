//! A bit that flips in a neighbor list in memory is found by a scrub, and never reaches a file.
//!
//! Writing to `/proc/self/mem` imitates a failing memory chip.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use shoal_graph::*;

use crate::model::{Pair, timed_schema};

/// The low and the high half of an edge's id, by which it is found in memory.
fn halves(seed: u64) -> [u32; 2] {
    [mix(seed) as u32, mix(!seed) as u32]
}

/// A replica with one written edge whose id is made of [`halves`].
fn with_marked_edge(seed: u64) -> Pair {
    let mut pair = Pair::new(timed_schema(Some(1000), false), &[3; 100], seed);
    let mut part = pair.model.part(&mut pair.random, 0, 0, 50);
    let [low, high] = halves(seed).map(i64::from);
    part.edges.ids[7] = high << 32 | low;
    pair.apply(&part);
    pair
}

/// Flips a bit in each copy of the marked id that `is_chosen`. That is told whether the copy follows
/// the edge's time, as it does in a tail.
fn flip(seed: u64, pair: &Pair, is_chosen: impl Fn(bool) -> bool) {
    let memory = File::options().read(true).write(true).open("/proc/self/mem").unwrap();
    let [low, high] = halves(seed).map(u32::to_le_bytes);
    let clock = pair.replica.view(pair.replica.applied()).unwrap().clock();
    let (mut page, mut found) = ([0; 8 + 4096 + 8], Vec::new());
    for line in fs::read_to_string("/proc/self/maps").unwrap().lines() {
        let (span, mode) = line.split_once(' ').unwrap();
        let (start, end) = span.split_once('-').unwrap();
        let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap());
        for first in (start..end).step_by(4096).filter(|_| mode.starts_with("rw-p")) {
            let _ = memory.read_at(&mut page[..8], first - 8);
            let _ = memory.read_at(&mut page[8..], first);
            for at in (0..4096).step_by(4) {
                let before = Time::from_le_bytes(*page[at..].first_chunk().unwrap());
                if page[at + 8..][..4] == low && page[at + 12..][..4] == high {
                    let follows_time = (1..=clock).contains(&before);
                    found.extend(is_chosen(follows_time).then_some(first + at as u64));
                }
            }
        }
    }
    for at in found {
        // The search has also found its own variables, so those are not relied on any more.
        let (mut now, low) = ([0; 4], halves(std::hint::black_box(seed))[0].to_le_bytes());
        if memory.read_exact_at(&mut now, at).is_ok() && now == low {
            memory.write_all_at(&[low[0] ^ 1], at).unwrap();
        }
    }
}

fn assert_is_damaged(result: Result<(), StoreError>) {
    assert!(matches!(result, Err(StoreError::Damaged(_))), "{result:?}");
}

#[test]
fn a_flip_in_a_stripe_is_found_and_is_not_merged() {
    let mut pair = with_marked_edge(1);
    pair.replica.compact_fully(&mut |_| ()).unwrap();
    pair.write(0, 0, 50);
    pair.replica.scrub_memory(&mut |_| ()).unwrap();
    flip(1, &pair, |_| true);
    assert!(pair.replica.scrub_memory(&mut |_| ()).is_err());
    assert_is_damaged(pair.replica.compact_fully(&mut |_| ()));
}

#[test]
fn a_flip_in_a_tail_is_found_and_is_not_merged() {
    let pair = with_marked_edge(2);
    pair.replica.compact(&mut |_| ()).unwrap();
    pair.replica.scrub_memory(&mut |_| ()).unwrap();
    flip(2, &pair, |follows_time| follows_time);
    assert!(pair.replica.scrub_memory(&mut |_| ()).is_err());
    assert_is_damaged(pair.replica.compact_fully(&mut |_| ()));
}

#[test]
fn a_flip_in_what_awaits_a_checkpoint_is_not_saved() {
    let pair = with_marked_edge(3);
    flip(3, &pair, |follows_time| !follows_time);
    assert_is_damaged(pair.replica.compact(&mut |_| ()));
    assert_eq!(pair.replica.checkpointed(), Epoch::IMPORT);
}
