//! A bit that flips in a neighbor list or a table of nodes in memory is found by a scrub, and never reaches a file.
//!
//! Writing to `/proc/self/mem` imitates a failing memory chip.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use shoal_graph::*;

use crate::model::{Pair, timed_schema};

/// The low and the high half of a marked number, such as an edge's id, by which it is found in memory.
fn halves(seed: u64) -> [u32; 2] {
    [mix(seed) as u32, mix(!seed) as u32 >> 2]
}

fn marked(seed: u64) -> i64 {
    let [low, high] = halves(seed).map(i64::from);
    high << 32 | low
}

/// A replica with one written edge whose id is made of [`halves`].
fn with_marked_edge(seed: u64) -> Pair {
    let mut pair = Pair::new(timed_schema(Some(1000), false), &[3; 100], seed);
    let mut part = pair.model.part(&mut pair.random, 0, 0, 50);
    part.lists[TableId::LISTS].edges.ids[7] = marked(seed);
    pair.apply(&part);
    pair
}

/// Flips a bit in each copy of the marked id that `is_chosen`. That is told whether the copy follows
/// the edge's time, as it does in a tail.
fn flip(seed: u64, pair: &Pair, is_chosen: impl Fn(bool) -> bool) {
    let clock = pair.replica.view(pair.replica.applied()).unwrap().clock();
    flip_after(seed, |before| is_chosen((1..=clock).contains(&before)));
}

/// Flips a bit in each copy of the marked number that `is_chosen`. That is told the number before it.
fn flip_after(seed: u64, is_chosen: impl Fn(i64) -> bool) {
    let memory = File::options().read(true).write(true).open("/proc/self/mem").unwrap();
    let [low, high] = halves(seed).map(u32::to_le_bytes);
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
                    found.extend(is_chosen(before).then_some(first + at as u64));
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

/// Applies an epoch that `mark` has put a marked number in, and flips that number once it is in a
/// checkpoint. `mark` is given the epoch's part and its clock. The graph has no rows, whose own
/// checksums would cover their nodes' ids.
fn assert_a_flip_in_the_nodes_is_found(
    seed: u64,
    drop_idle: bool,
    mark: fn(&mut Part, &mut Time, i64),
) {
    let schema = timed_schema(Some(Time::MAX / 2), drop_idle)
        .with_group(|it| it.columns = ColumnSet::unnamed(0));
    let mut pair = Pair::new(schema, &[3; 100], seed);
    let (replica, mut clock) = (&pair.replica, 1000);
    let mut part = pair.model.part(&mut pair.random, 5, 0, 0);
    mark(&mut part, &mut clock, marked(seed));
    replica.apply_at(Epoch(2), clock, [&part]).unwrap();
    replica.apply_at(Epoch(3), clock + 7, []).unwrap();
    replica.compact(&mut |_| ()).unwrap();
    replica.scrub_memory(&mut |_| ()).unwrap();
    flip_after(seed, |_| true);
    assert!(replica.scrub_memory(&mut |_| ()).is_err());
    assert_is_damaged(replica.compact_fully(&mut |_| ()));
}

#[test]
fn a_flip_in_the_id_of_a_node_is_found_and_is_not_saved() {
    assert_a_flip_in_the_nodes_is_found(4, false, |part, _, id| {
        part.nodes[TableId::NODES].created[2] = NodeId(id)
    });
}

#[test]
fn a_flip_in_the_directory_is_found_and_is_not_saved() {
    assert_a_flip_in_the_nodes_is_found(5, false, |part, _, id| {
        part.nodes[TableId::NODES].named.push((NodeId(id), Handle(7)));
    });
}

#[test]
fn a_flip_in_the_time_that_a_node_was_active_is_found_and_is_not_saved() {
    assert_a_flip_in_the_nodes_is_found(6, true, |part, clock, time| {
        *clock = time + 100;
        part.nodes[TableId::NODES].active_sources.push((part.rows[TableId::ROWS].nodes[0], time));
    });
}

#[test]
fn a_flip_in_the_clock_of_an_epoch_is_found_and_is_not_saved() {
    assert_a_flip_in_the_nodes_is_found(7, false, |_, clock, time| *clock = time);
}

#[test]
fn nodes_that_come_and_go_during_a_scrub_are_not_damage() {
    let Pair { replica, mut model, mut random, dir: _dir } =
        Pair::new(timed_schema(Some(30), true), &[2; 300], 8);
    std::thread::scope(|scope| {
        let applier = scope.spawn(|| {
            for epoch in (2..42).map(Epoch) {
                let part = model.part(&mut random, 100, 100, 200);
                model.apply(epoch, &part);
                replica.apply_at(epoch, model.clock(epoch), [&part]).unwrap();
                replica.retain(epoch, &[]);
                replica.compact_fully(&mut |_| ()).unwrap();
            }
        });
        while !applier.is_finished() {
            replica.scrub_memory(&mut |_| ()).unwrap();
        }
    });
    assert!(replica.stats().nodes < 40 * 100, "few nodes were dropped");
}
