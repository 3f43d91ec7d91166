//! Promise 2: every neighbor and every byte of a batch is what its epoch held.

use std::collections::BTreeSet;
use std::thread;

use shoal_check::record::Contents;
use shoal_client::{Options, Sample};

use crate::common::*;

#[test]
fn batches_read_among_writes_are_exact_with_and_without_a_cache() {
    let service = &Service::start(5);
    // The seeds are the nodes whose rows and lists every write changes.
    let sample = |seed| Sample {
        seeds: &service.graph.ids[..40],
        fanouts: &[4, 3, 2],
        seed,
        features: true,
        ..Sample::default()
    };
    let readers = [(1 << 20, false), (1 << 20, true), (0, false)].map(|(bytes, same_host)| {
        service.client_with(Options { cache_bytes: Some(bytes), same_host, ..Options::default() })
    });
    let mut batches = Vec::new();
    thread::scope(|threads| {
        let writers = [0..40, 40..80, 80..120].map(|series| {
            threads.spawn(move || {
                let client = service.client();
                series.for_each(|n| _ = service.write(&client, service.nth_write(n)));
            })
        });
        while !writers.iter().all(|writer| writer.is_finished()) {
            let seed = batches.len() as u64;
            batches
                .extend(readers.iter().map(|reader| reader.sample(&sample(seed), &CALL).unwrap()));
        }
    });

    let oracle = service.oracle();
    batches.iter().for_each(|batch| assert_exact(&oracle, &sample(batch.seed), batch));
    let epochs: BTreeSet<_> = batches.iter().map(|batch| batch.epoch).collect();
    assert!(epochs.len() > 2, "the reads did not fall among the writes");
}

#[test]
fn the_row_of_a_written_node_is_cached_until_it_is_rewritten() {
    let service = Service::start(3);
    let client = service.client_with(Options { same_host: false, ..Options::default() });
    let sample =
        Sample { seeds: &[7], fanouts: &[1], seed: 1, features: true, ..Sample::default() };
    for version in 1..=3 {
        service.write(&client, Contents { src: vec![], dst: vec![], ids: vec![7], version });
        for hits in [0, 1] {
            let batch = client.sample(&sample, &CALL).unwrap();
            assert_exact(&service.oracle(), &sample, &batch);
            assert_eq!(batch.stats.rows_from_cache, hits);
        }
    }
}
