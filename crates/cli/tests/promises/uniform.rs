//! Promise 4: draws are uniform and independent, and can be made again.
//!
//! The seeds are fixed and so is the draw, so these statistics never vary. Their bounds are those that
//! a fair draw passes all but once in a million choices of seeds.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use shoal_check::record::Contents;
use shoal_client::{At, Sample};
use shoal_protocol::Error;

use crate::common::*;

const DEGREE: usize = 12;
const FANOUT: usize = 2;
const DRAWS: u64 = 6000;

/// Nodes `0..DEGREE` are the neighbors of each of these, whose lists are imported, imported, part
/// imported and part written, and written.
const HUBS: [i64; 4] = [100, 101, 102, 103];
const IMPORTED_ENTRIES: [usize; 4] = [DEGREE, DEGREE, 5, 0];

/// For each seed, the neighbors that each hub drew.
static DRAWN: LazyLock<Vec<[Vec<i64>; 4]>> = LazyLock::new(|| {
    let edges = |range: fn(usize) -> std::ops::Range<usize>| {
        let of_hub = |(hub, imported)| range(imported).map(move |neighbor| (neighbor as i64, hub));
        HUBS.into_iter().zip(IMPORTED_ENTRIES).flat_map(of_hub).unzip()
    };
    let ((src, dst), ids) =
        (edges(|imported| 0..imported), (0..DEGREE as i64).chain(HUBS).collect());
    let service = Service::holding(Contents { src, dst, ids, version: 0 }, 3, 3, &[]);
    let (client, (src, dst)) = (service.client(), edges(|imported| imported..DEGREE));
    service.write(&client, Contents { src, dst, ids: Vec::new(), version: 1 });
    let draw = |seed| {
        let sample = Sample {
            seeds: &HUBS,
            fanouts: &[FANOUT as i32],
            seed,
            features: false,
            ..Sample::default()
        };
        let batch = client.sample(&sample, &CALL).unwrap();
        let (neighbors, drawers) = batch.edge_index.split_at(HUBS.len() * FANOUT);
        let mut drawn = <[Vec<i64>; 4]>::default();
        for (&neighbor, &drawer) in neighbors.iter().zip(drawers) {
            drawn[drawer as usize].push(batch.n_id[neighbor as usize]);
        }
        drawn
    };
    (0..DRAWS).map(draw).collect()
});

/// Asserts by Pearson's chi-square that `outcomes` fall evenly on `cells` values.
pub fn assert_even<T: Ord>(what: &str, cells: usize, outcomes: impl Iterator<Item = T>) {
    let mut counts = BTreeMap::new();
    outcomes.for_each(|outcome| *counts.entry(outcome).or_insert(0.0) += 1.0);
    assert_eq!(counts.len(), cells, "{what}: the wrong outcomes occur");
    let expected = counts.values().sum::<f64>() / cells as f64;
    let chi_square: f64 = counts.values().map(|count| (count - expected).powi(2) / expected).sum();
    // By Wilson and Hilferty, this is close to a standard normal. Too even is as wrong as uneven.
    let (freedom, variance) = ((cells - 1) as f64, 2.0 / 9.0 / (cells - 1) as f64);
    let z = ((chi_square / freedom).cbrt() - (1.0 - variance)) / variance.sqrt();
    assert!(z.abs() < 4.9, "{what}: chi-square is {chi_square:.0} on {freedom} degrees of freedom");
}

#[test]
fn every_pair_of_neighbors_is_as_likely_whether_imported_or_written() {
    for (hub, id) in HUBS.iter().enumerate() {
        let pair = |drawn: &[Vec<i64>; 4]| {
            (drawn[hub][0].min(drawn[hub][1]), drawn[hub][0].max(drawn[hub][1]))
        };
        assert_even(&format!("node {id}"), DEGREE * (DEGREE - 1) / 2, DRAWN.iter().map(pair));
    }
}

/// One of a draw's entries, chosen without regard to the draw, is uniform over the list.
fn one_of(drawn: &[i64], turn: usize) -> i64 {
    drawn[(shoal_workload::random::derive(1, turn as u64) % FANOUT as u64) as usize]
}

#[test]
fn nodes_with_the_same_list_and_the_same_seed_draw_independently() {
    for other in 1..HUBS.len() {
        let both = DRAWN.iter().enumerate().map(|(turn, drawn)| {
            (one_of(&drawn[0], 2 * turn), one_of(&drawn[other], 2 * turn + 1))
        });
        assert_even(&format!("node {}", HUBS[other]), DEGREE * DEGREE, both);
    }
}

#[test]
fn a_node_draws_independently_under_neighboring_seeds() {
    let both = DRAWN
        .chunks_exact(2)
        .enumerate()
        .map(|(turn, drawn)| (one_of(&drawn[0][2], 2 * turn), one_of(&drawn[1][2], 2 * turn + 1)));
    assert_even("seeds n and n + 1", DEGREE * DEGREE, both);
}

#[test]
fn a_pinned_batch_replays_after_writes_and_a_restart_when_other_epochs_have_expired() {
    let mut service = Service::holding(payments(), 3, 3, &["--retention", "1s"]);
    let (client, seeds) = (service.client(), service.graph.ids[..40].to_vec());
    let sample =
        Sample { seeds: &seeds, fanouts: &[5, 5], seed: 7, features: true, ..Sample::default() };
    service.write(&client, service.nth_write(0));
    let batch = client.sample(&sample, &CALL).unwrap();
    client.snapshot(At::Epoch(batch.epoch), &CALL).unwrap().pin("run", &CALL).unwrap();

    let unpinned = service.write(&client, service.nth_write(1)).epoch;
    service.write(&client, service.nth_write(2));
    let has_expired = |client: &shoal_client::Client, epoch| {
        let read =
            client.snapshot(At::Epoch(epoch), &CALL).and_then(|old| old.sample(&sample, &CALL));
        matches!(read, Err(Error::EpochExpired(_)))
    };
    eventually("an epoch expires", || has_expired(&client, unpinned));
    service.cut_power();
    service.cluster.restart_all().unwrap();

    let client = service.client();
    assert_ne!(digest_of(&client.sample(&sample, &CALL).unwrap()), digest_of(&batch));
    let again = client.snapshot(At::Pin("run"), &CALL).unwrap().sample(&sample, &CALL).unwrap();
    assert_eq!((again.epoch, digest_of(&again)), (batch.epoch, digest_of(&batch)));
    client.unpin("run", &CALL).unwrap();
    eventually("the unpinned epoch expires", || has_expired(&client, batch.epoch));
}
