//! The promises hold for batches that share their calls, or take their rows from several threads.

use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use shoal_client::{Batch, Call, Client, Options, Priority, Sample, Subgraphs};
use shoal_protocol::Error;
use shoal_types::NodeId;

use crate::common::*;

const THREADS: usize = 3;
const SEEDS: usize = 64;

fn team(service: &Service) -> Client {
    let (always_teamwork, same_host) = (true, false);
    service.client_with(Options { always_teamwork, same_host, ..Options::default() })
}

fn sample(seeds: &[i64], seed: usize) -> Sample<'_> {
    Sample { seeds, fanouts: &[6, 4], seed: seed as u64, features: true, ..Sample::default() }
}

fn seeds_of(service: &Service, batch: usize) -> &[i64] {
    let ids = &service.graph.ids;
    &ids[batch * SEEDS % (ids.len() - SEEDS)..][..SEEDS]
}

/// Makes this many rounds of reads, each on all threads at once. A read is given its number.
fn together<T: Send>(rounds: usize, read: impl Fn(usize) -> T + Sync) -> Vec<(usize, T)> {
    let barrier = Barrier::new(THREADS);
    let read = &|number| {
        barrier.wait();
        (number, read(number))
    };
    thread::scope(|scope| {
        let own = move |first| Vec::from_iter((first..rounds * THREADS).step_by(THREADS).map(read));
        let all = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || own(first))));
        all.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

fn assert_all_exact(service: &Service, batches: &[(usize, Result<Batch, Error>)]) {
    let oracle = service.oracle();
    for (number, batch) in batches {
        assert_exact(
            &oracle,
            &sample(seeds_of(service, *number), *number),
            batch.as_ref().unwrap(),
        );
    }
}

#[test]
fn batches_that_share_calls_are_exact_through_writes_and_faults() {
    let mut service = Service::holding(payments(), 3, 12, &[]);
    let (client, writes) = (team(&service), AtomicUsize::new(0));
    let read = |service: &Service, rounds| {
        together(rounds, |n| {
            if n % 10 == 0 {
                service.write(&client, service.nth_write(writes.fetch_add(1, Relaxed)));
            }
            client.sample(&sample(seeds_of(service, n), n), &Call::default())
        })
    };
    eventually("a batch makes no call of its own", || {
        let batches = read(&service, 10);
        assert_all_exact(&service, &batches);
        batches.iter().any(|(_, batch)| batch.as_ref().is_ok_and(|it| it.stats.calls == 0))
    });
    service.cluster.pause(1);
    assert_all_exact(&service, &read(&service, 10));
    service.cluster.kill(1);
    assert_all_exact(&service, &read(&service, 10));
    service.assert_nothing_is_lost(&client);

    service.cluster.kill(2);
    for (_, batch) in together(1, |n| client.sample(&sample(seeds_of(&service, n), n), &BRIEFLY)) {
        let error = batch.unwrap_err();
        assert!(
            matches!(&error, Error::Unavailable { partitions, .. } if !partitions.is_empty()),
            "{error}"
        );
    }
    assert!(client.features(&service.graph.ids, &BRIEFLY).is_err());
}

#[test]
fn one_batchs_mistake_or_interruption_fails_no_other() {
    let service = Service::holding(payments(), 3, 12, &[]);
    let client = team(&service);
    let unknown = (0..).find(|id| !service.graph.ids.contains(id)).unwrap();
    let mut batches = together(40, |n| match n % 7 {
        0 => client.sample(&sample(&[service.graph.ids[0], unknown], n), &Call::default()),
        1 => {
            let call = Call { timeout: None, interrupted: Some(&|| true) };
            client.sample(&sample(seeds_of(&service, n), n), &call)
        }
        _ => client.sample(&sample(seeds_of(&service, n), n), &Call::default()),
    });
    for (_, batch) in batches.extract_if(.., |it| it.0 % 7 == 0) {
        assert!(matches!(batch, Err(Error::UnknownNode { ids, .. }) if ids == [unknown]));
    }
    batches.retain(|it| !matches!(it, (n, Err(Error::Interrupted)) if n % 7 == 1));
    assert_all_exact(&service, &batches);
}

#[test]
fn no_read_fails_for_the_lost_partitions_of_another() {
    let mut service = Service::holding(payments(), 5, 5, &[]);
    let (ids, away) = (service.graph.ids.clone(), service.placement()[0][..2].to_vec());
    let (lost, alone) = (service.lost_without(&away), service.client());
    let (owners, shards) = (alone.owner(&ids, &CALL).unwrap(), alone.schema().owners());
    let needs_lost =
        |at: usize| [owners[at], shards.shard_of(NodeId(ids[at]))].map(|it| lost.contains(&it));
    let [doomed, sound] =
        [true, false].map(|it| (0..ids.len()).find(|&at| needs_lost(at) == [it; 2]).unwrap());
    let clients = [Priority::Normal, Priority::High].map(|priority| {
        service.client_with(Options { always_teamwork: true, priority, ..Options::default() })
    });
    away.iter().for_each(|&server| service.cluster.kill(server));
    let call = || Call { timeout: Some(Duration::from_secs(4)), ..Call::default() };
    for client in &clients {
        // Whichever read comes first leads the others, and most of them are sound.
        for (n, batch) in together(3, |n| {
            let seeds = &[ids[if n % (THREADS + 1) == 0 { doomed } else { sound }]];
            client.sample(&Sample { seeds, features: true, ..Sample::default() }, &call())
        }) {
            assert_eq!(batch.is_err(), n % (THREADS + 1) == 0, "{batch:?}");
        }
    }
}

#[test]
fn expected_seeds_are_looked_up_once_and_change_no_batch() {
    let service = Service::holding(payments(), 3, 48, &[]);
    let options = Options { always_teamwork: true, hedging: false, ..Options::default() };
    let client = service.client_with(Options { cache_bytes: Some(0), same_host: false, ..options });
    let (nodes, ids) = (client.schema().node_type().table, &service.graph.ids);
    let unknown = (0..).find(|id| !ids.contains(id)).unwrap();
    let read = |n| (n, client.sample(&sample(seeds_of(&service, n), n), &Call::default()));
    let sent = || client.features(ids, &Call::default()).unwrap().stats.bytes_sent;
    client.expect_seeds(nodes, ids.iter().copied().chain([unknown, -1]));
    assert_all_exact(&service, &[read(0), read(1), read(2)]);
    let saved = {
        let ahead = sent();
        sent().saturating_sub(ahead)
    };
    assert!(saved as usize > 4 * (ids.len() - 3 * SEEDS), "only {saved} bytes were saved");
    let seeds = [seeds_of(&service, 4), &[unknown]].concat();
    let refused = client.sample(&sample(&seeds, 0), &Call::default());
    assert!(matches!(refused, Err(Error::UnknownNode { ids, .. }) if ids == [unknown]));
}

#[test]
fn subgraphs_that_are_labelled_on_several_threads_are_those_of_one() {
    let service = Service::holding(payments(), 3, 12, &[]);
    let clients = [team(&service), service.client_with(Options::default())];
    for (number, count) in [1, 3, SEEDS].into_iter().enumerate() {
        let seeds = &seeds_of(&service, number)[..count];
        let sample = Sample { subgraphs: Subgraphs::Disjoint, ..sample(seeds, number) };
        let [split, whole] = clients.each_ref().map(|client| {
            let Batch { n_id, edge_index, batch, x, .. } = client.sample(&sample, &CALL).unwrap();
            (n_id.to_vec(), edge_index.to_vec(), batch.unwrap().to_vec(), x.unwrap().to_vec())
        });
        assert_eq!(split, whole);
    }
}
