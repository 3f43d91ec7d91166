//! What a batch costs: a call to each server a hop, and no list sent whole.

use shoal_check::record::Contents;
use shoal_client::{Options, Sample};

use crate::common::*;

fn over_sockets() -> Options {
    Options { same_host: false, cache_bytes: Some(0), ..Options::default() }
}

#[test]
fn a_hop_makes_at_most_one_call_to_each_server() {
    const SERVERS: u64 = 3;
    let service = Service::holding(payments(), SERVERS as usize, 24, &[]);
    let client = service.client_with(over_sockets());
    for hops in 1..=4 {
        let (seeds, fanouts) = (&service.graph.ids[..100], &vec![3; hops]);
        let stats = client
            .sample(
                &Sample { seeds, fanouts, seed: 1, features: false, ..Sample::default() },
                &CALL,
            )
            .unwrap()
            .stats;
        // Besides the hops, one round finds the seeds, and one fetches the last hop's ids.
        assert!(
            stats.calls - stats.hedges <= SERVERS * (hops as u64 + 2),
            "{hops} hops: {stats:?}"
        );
    }
}

#[test]
fn cache_invalidations_take_no_call_of_their_own() {
    let service = Service::holding(payments(), 1, 8, &[]);
    let client = service.client_with(Options { cache_bytes: Some(1 << 20), ..over_sockets() });
    let sample = Sample {
        seeds: &service.graph.ids[..100],
        fanouts: &[3, 3],
        seed: 1,
        features: true,
        ..Sample::default()
    };
    client.sample(&sample, &CALL).unwrap();
    service.write(&client, service.nth_write(0));
    // A replica that has yet to apply the write is asked again. This waits for that, and leaves the cache
    // as it is, since it fetches no row.
    client.sample(&Sample { features: false, ..sample }, &CALL).unwrap();
    let batch = client.sample(&sample, &CALL).unwrap();
    assert_exact(&service.oracle(), &sample, &batch);
    assert!(batch.stats.rows_from_cache > 0);
    assert_eq!(batch.stats.calls, 4, "the seeds, two hops and the rows");
}

#[test]
fn a_draw_from_a_long_list_moves_only_what_was_drawn() {
    const DEGREE: i64 = 100_000;
    let (src, dst) = (1..=DEGREE).map(|leaf| (leaf, 0)).unzip();
    let star = Contents { src, dst, ids: (0..=DEGREE).collect(), version: 0 };
    let service = Service::holding(star, 3, 3, &[]);
    let client = service.client_with(over_sockets());
    let received = |fanout| {
        let sample = Sample {
            seeds: &[0],
            fanouts: &[fanout],
            seed: 1,
            features: false,
            ..Sample::default()
        };
        client.sample(&sample, &CALL).unwrap().stats.bytes_received
    };
    assert!(received(10) < 5000);
    assert!(received(-1) > 2 * DEGREE as u64, "the count of bytes cannot see a whole list");
}
