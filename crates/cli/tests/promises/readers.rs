//! The promises hold with readers, which answer reads and count towards no majority.

use shoal_client::{Client, Options};
use shoal_protocol::Error;
use shoal_protocol::status::{ClusterStatus, ReplicaState};

use crate::common::*;

/// One partition on five servers, and the two of them that are readers.
fn with_readers(settings: &[&str]) -> (Service, Vec<usize>) {
    let service = Service::holding(payments(), 5, 1, settings);
    let status = until_readers_serve(&service, 2);
    let readers = status.partitions[0].readers.iter().map(|it| it.server.0 as usize).collect();
    (service, readers)
}

fn until_readers_serve(service: &Service, count: usize) -> ClusterStatus {
    eventually("the readers serve", || {
        service.status().is_some_and(|status| {
            let readers = status.partitions[0].readers.iter();
            readers.filter(|it| it.state == ReplicaState::Serving).count() == count
                && status.unfinished_readers == 0
        })
    });
    service.status().unwrap()
}

/// Each of many clients must see its own write at once, whichever replica it asks.
fn write_and_read(service: &Service, writes: std::ops::Range<usize>) {
    for n in writes {
        let client = service.client_with(Options { cache_bytes: Some(0), ..Options::default() });
        service.write(&client, service.nth_write(n));
        service.assert_nothing_is_lost(&client);
    }
}

fn read_until_a_reader_has_answered(service: &Service, client: &Client, readers: &[usize]) {
    eventually("a reader answers", || {
        (0..10).for_each(|_| service.assert_nothing_is_lost(client));
        let status = service.status().unwrap();
        readers.iter().any(|&id| status.servers[id].reads_per_s > 2.0)
    });
}

#[test]
fn readers_give_exact_batches_through_a_pause_and_a_power_cut() {
    let (mut service, readers) = with_readers(&[]);
    write_and_read(&service, 0..8);
    read_until_a_reader_has_answered(&service, &service.client(), &readers);
    service.cluster.pause(readers[0]);
    write_and_read(&service, 8..12);
    service.cluster.resume(readers[0]);
    write_and_read(&service, 12..16);
    service.cut_power();
    service.cluster.restart_all().unwrap();
    until_readers_serve(&service, 2);
    write_and_read(&service, 16..20);
}

#[test]
fn readers_do_not_make_up_for_a_lost_majority() {
    let (mut service, _) = with_readers(&[]);
    let client = service.client();
    service.assert_nothing_is_lost(&client);
    service.placement()[0][..2].iter().for_each(|&id| service.cluster.kill(id));
    for _ in 0..2 {
        let error = client.features(&service.graph.ids, &BRIEFLY).unwrap_err();
        let is_named =
            matches!(&error, Error::Unavailable { partitions, .. } if partitions.len() == 1);
        assert!(is_named, "{error}");
    }
}

#[test]
fn tellers_spare_the_voters_and_do_not_make_up_for_a_lost_majority() {
    let mut service = Service::holding(payments(), 9, 1, &[]);
    until_readers_serve(&service, 6);
    write_and_read(&service, 0..2);
    let voters = service.placement().remove(0);
    let client = service.client_with(Options { same_host: false, ..Options::default() });
    eventually("a batch calls no voter", || {
        let stats = client.features(&service.graph.ids, &CALL).unwrap().stats;
        stats.bytes_by_server.keys().all(|server| !voters.contains(&(server.0 as usize)))
    });
    service.cluster.kill(voters[0]);
    write_and_read(&service, 2..4);
    client.features(&service.graph.ids, &CALL).unwrap();
    service.cluster.kill(voters[1]);
    let error = client.features(&service.graph.ids, &BRIEFLY).unwrap_err();
    assert!(error.to_string().contains("no majority of partition 0"), "{error}");
}

#[test]
fn a_reader_becomes_a_voter_soon_after_the_majority_is_lost() {
    let (mut service, readers) = with_readers(&["--replace-after", "5m"]);
    write_and_read(&service, 0..4);
    let (client, newest) = (service.client(), service.status().unwrap().epoch);
    eventually("every replica has the writes", || {
        service.status().unwrap().partitions[0].replicas.iter().all(|it| it.epoch >= newest)
    });
    service.placement()[0][..2].iter().for_each(|&id| service.cluster.kill(id));
    service.assert_nothing_is_lost(&client);
    write_and_read(&service, 4..6);
    assert!(service.placement()[0].iter().any(|id| readers.contains(id)));
}

#[test]
fn servers_that_take_no_readers_hold_three_copies() {
    let service = Service::holding(payments(), 4, 1, &["--no-readers"]);
    let status = until_readers_serve(&service, 0);
    assert_eq!(status.servers.iter().map(|it| it.replicas + it.readers).sum::<usize>(), 3);
}
