//! The draw is the documented one, and uniform; handles come apart as they were put together.

use std::collections::{HashMap, HashSet};

use proptest::prelude::*;
use shoal_graph::*;

use crate::model::{PARTITION, Pair, schema};

fn positions(seed: u64, id: i64, degree: u64, fanout: u32) -> Vec<u64> {
    let mut out = Vec::new();
    draw::positions(seed, NodeId(id), degree, Fanout(fanout), &mut out);
    out
}

/// Fails unless the counts of `cells` equally likely outcomes are within five deviations of chance.
fn assert_uniform<T>(counts: &HashMap<T, u64>, cells: usize) {
    assert_eq!(counts.len(), cells);
    let mean = counts.values().sum::<u64>() as f64 / cells as f64;
    let chi_square: f64 = counts.values().map(|&count| (count as f64 - mean).powi(2) / mean).sum();
    let freedom = (cells - 1) as f64;
    assert!(
        (chi_square - freedom).abs() < 5.0 * (2.0 * freedom).sqrt(),
        "{chi_square} for {freedom}"
    );
}

fn tally<T: std::hash::Hash + Eq>(outcomes: impl Iterator<Item = T>) -> HashMap<T, u64> {
    let mut counts = HashMap::new();
    outcomes.for_each(|outcome| *counts.entry(outcome).or_default() += 1);
    counts
}

fn subset(positions: Vec<u64>) -> u64 {
    positions.iter().map(|position| 1 << position).sum()
}

#[test]
fn the_documented_vectors_hold() {
    let rows = include_str!("../../../../docs/draw.md").lines().filter_map(|line| {
        let cells: Vec<_> = line.strip_prefix('|')?.split('|').map(str::trim).collect();
        Some((cells[0].parse::<u64>().ok()?, cells))
    });
    let checked = rows.map(|(seed, cells)| {
        let drawn = positions(
            seed,
            cells[1].parse().unwrap(),
            cells[2].parse().unwrap(),
            cells[3].parse().unwrap(),
        );
        assert_eq!(drawn.iter().map(u64::to_string).collect::<Vec<_>>().join(", "), cells[4]);
    });
    assert!(checked.count() >= 7);
}

#[test]
fn every_subset_is_equally_likely_over_seeds_and_over_nodes() {
    assert_uniform(&tally((0..200_000).map(|seed| subset(positions(seed, 5, 12, 4)))), 495);
    assert_uniform(&tally((0..200_000).map(|id| subset(positions(5, id, 12, 4)))), 495);
}

#[test]
fn neighboring_seeds_and_nodes_draw_independently() {
    let draw = |seed: u64, id: u64| subset(positions(seed, id as i64, 7, 2));
    assert_uniform(&tally((0..100_000).map(|n| (draw(2 * n, 9), draw(2 * n + 1, 9)))), 21 * 21);
    assert_uniform(&tally((0..100_000).map(|n| (draw(n, 8), draw(n, 9)))), 21 * 21);
    assert_uniform(
        &tally((0..100_000).map(|n| (draw(2 * n, 2 * n + 1), draw(2 * n + 1, 2 * n)))),
        21 * 21,
    );
}

#[test]
fn a_list_that_is_imported_folded_and_written_is_drawn_from_uniformly() {
    let mut pair = Pair::new(schema(1, Repeats::Merge), &[100], 1);
    let hub = pair.model.handles[0];
    for range in [1000..1100, 2000..2200] {
        pair.replica.compact_fully(&mut |_| ()).unwrap();
        pair.apply(&Part::from(ListsPart {
            entries: range.map(|index| (hub, Handle::imported(index))).collect(),
            ..Default::default()
        }));
    }
    let (view, mut drawn) = (pair.replica.view(Epoch(3)).unwrap(), Vec::new());
    for seed in 0..40_000 {
        view.draw(&[hub], seed, Fanout(5), 5, &mut Vec::new(), &mut drawn).unwrap();
    }
    assert_uniform(&tally(drawn.into_iter()), pair.model.list(hub, Epoch(3)).len());
}

#[test]
fn a_draw_stops_at_its_limit() {
    let pair = Pair::new(schema(1, Repeats::Keep), &[30, 3, 30], 2);
    let view = pair.replica.view(Epoch::IMPORT).unwrap();
    let draw =
        |limit| view.draw(&pair.model.handles, 0, Fanout(10), limit, &mut vec![], &mut vec![]);
    assert_eq!((draw(23), draw(22)), (Ok(()), Err(ReadError::TooLarge)));
}

#[test]
fn only_a_partitions_own_nodes_are_known_to_it() {
    let mut pair = Pair::new(schema(1, Repeats::Keep), &[1, 1], 3);
    let (schema, view) = (pair.model.schema, pair.replica.view(Epoch::IMPORT).unwrap());
    let past_the_end = Handle::imported(schema.owners().index_of(PARTITION, 2).unwrap());
    let never_written = schema.owners().handle(crate::model::PARTITION, 1000);
    let strangers = [
        past_the_end,
        never_written,
        Handle(0),
        Handle(u32::MAX.into()),
        Handle(1 << 32 | 1),
        Handle(u64::MAX),
    ];
    for stranger in strangers {
        let (nodes, unknown) = ([pair.model.handles[0], stranger], Err(ReadError::Unknown(1)));
        assert_eq!(view.draw(&nodes, 0, Fanout(1), 9, &mut vec![], &mut vec![]), unknown);
        assert_eq!(view.append_rows(&nodes, &mut vec![]), unknown);
        assert_eq!(view.ids(&nodes, &mut vec![]), unknown);
    }
    let mut found = Vec::new();
    view.locate(&[NodeId(-1), NodeId(i64::MIN), NodeId(0), pair.random.id(&schema)], &mut found)
        .unwrap();
    assert_eq!(found, [None; 4]);
}

#[test]
fn many_rows_are_the_same_however_many_are_read_at_a_time() {
    let pair = Pair::new(schema(3, Repeats::Keep), &[1; 7], 3);
    let view = pair.replica.view(Epoch::IMPORT).unwrap();
    let mut nodes: Vec<_> = pair.model.handles.iter().copied().cycle().take(20_000).collect();
    let mut singly = Vec::new();
    nodes.iter().for_each(|&node| view.append_rows(&[node], &mut singly).unwrap());
    for count in [1, 17, 8_192, 9_000] {
        let (mut rows, mut read) = (view.rows(&nodes), Vec::new());
        nodes.chunks(count).for_each(|_| rows.append(count, &mut read).unwrap());
        assert!(read == singly, "{count} at a time");
    }
    nodes[19_000] = Handle(u64::MAX);
    assert_eq!(view.append_rows(&nodes, &mut vec![]), Err(ReadError::Unknown(19_000)));
}

proptest! {
    #[test]
    fn positions_are_distinct_and_in_range(seed: u64, id in 0..i64::MAX, degree in 0..400_u64, fanout in 0..200_u32) {
        let drawn: HashSet<_> = positions(seed, id, degree, fanout).into_iter().collect();
        prop_assert_eq!(drawn.len() as u64, degree.min(fanout.into()));
        prop_assert!(drawn.iter().all(|&position| position < degree));
    }
}

#[test]
fn splitting_an_index_is_division_for_any_number_of_partitions() {
    for partitions in 1..=Schema::MAX_PARTITIONS {
        let (owners, top) = (Owners::new(partitions), Handle::MAX_INDEX / partitions * partitions);
        let around =
            |index: u32| index.saturating_sub(2)..=index.saturating_add(2).min(Handle::MAX_INDEX);
        let scattered = (0..50).map(|n| shoal_graph::mix(u64::from(partitions) << 8 | n) as u32);
        for index in
            [0, partitions, top, Handle::MAX_INDEX].into_iter().chain(scattered).flat_map(around)
        {
            let (partition, row) = owners.split(index);
            assert_eq!((partition.0, row), (index % partitions, index / partitions));
            assert_eq!(owners.index_of(partition, row), Some(index));
        }
    }
}
