//! Promise 7: partitions, replicas, caches and restarts never show in a batch.

use shoal_client::{Client, Options, Sample};
use shoal_oracle::Digest;

use crate::common::*;

/// Imports the same graph and makes the same writes, one of which gives a node that is a seed.
fn written(servers: usize, partitions: u32) -> (Service, Client) {
    let service = Service::holding(payments(), servers, partitions, &[]);
    let client = service.client();
    (0..5).for_each(|n| _ = service.write(&client, service.nth_write(n)));
    (service, client)
}

fn batches(service: &Service, client: &Client) -> Vec<Digest> {
    let seeds = [&service.graph.ids[..60], &[3]].concat();
    let sample = |seed| Sample {
        seeds: &seeds,
        fanouts: &[15, 10, 5],
        seed,
        features: true,
        ..Sample::default()
    };
    (0..10).map(|seed| digest_of(&client.sample(&sample(seed), &CALL).unwrap())).collect()
}

#[test]
fn the_same_batches_come_from_one_partition_and_from_five_whoever_answers() {
    let (one, client) = written(1, 1);
    let right = batches(&one, &client);
    assert_ne!(right[0], right[1]);

    let (mut five, writer) = written(5, 5);
    for (cache_bytes, same_host) in [(0, false), (2000, false), (1 << 20, false), (1 << 20, true)] {
        let (cache_bytes, min_epoch) = (Some(cache_bytes), Some(writer.seen()));
        let client =
            five.client_with(Options { cache_bytes, same_host, min_epoch, ..Options::default() });
        assert_eq!(batches(&five, &client), right, "{cache_bytes:?} {same_host}");
    }
    for absent in 0..5 {
        five.cluster.pause(absent);
        assert_eq!(batches(&five, &writer), right, "without server {absent}");
        five.cluster.resume(absent);
    }
    five.cluster.restart_all().unwrap();
    assert_eq!(batches(&five, &five.client()), right, "after a restart");
}
