//! Promise 6: writes are atomic, ordered, and applied once.

use std::thread;
use std::time::Duration;

use shoal_client::{At, Sample};
use shoal_protocol::Error;
use shoal_types::Epoch;

use crate::common::*;

#[test]
fn each_write_appears_whole_in_its_epoch_and_after_those_acknowledged_before() {
    let service = Service::start(5);
    let clients = [service.client(), service.client()];
    let acks: Vec<_> =
        (0..10).map(|n| service.write(&clients[n % 2], service.nth_write(n))).collect();
    assert!(acks.is_sorted_by(|a, b| a.position < b.position && a.epoch <= b.epoch));

    let oracle = service.oracle();
    let sample = Sample {
        seeds: &service.graph.ids,
        fanouts: &[-1],
        seed: 0,
        features: true,
        ..Sample::default()
    };
    for epoch in (Epoch::IMPORT.0..=acks[9].epoch.0).map(Epoch) {
        let batch =
            clients[0].snapshot(At::Epoch(epoch), &CALL).unwrap().sample(&sample, &CALL).unwrap();
        assert_eq!(batch.epoch, epoch);
        assert_exact(&oracle, &sample, &batch);
    }
}

#[test]
fn one_edge_to_nowhere_refuses_the_whole_write() {
    let service = Service::start(3);
    let (client, mut write) = (service.client(), service.nth_write(0));
    write.dst[20] = 404;
    assert_eq!(send(&client, &write, "bad", &CALL), Err(Error::unknown(vec![404])));
    service.write(&client, service.nth_write(1));
    service.assert_nothing_is_lost(&client);
}

#[test]
fn a_key_is_applied_once_across_clients_at_the_same_moment_and_across_a_restart() {
    let mut service = Service::start(3);
    let write = service.nth_write(0);
    let key = format!("test:{}", write.version);
    let acks = thread::scope(|threads| {
        let race = |_| threads.spawn(|| send(&service.client(), &write, &key, &CALL).unwrap());
        [0; 8].map(race).map(|thread| thread.join().unwrap())
    });
    let first = service.write(&service.client(), write.clone());
    assert_eq!(acks, [first; 8]);

    service.cut_power();
    service.cluster.restart_all().unwrap();
    let client = service.client();
    assert_eq!(send(&client, &write, &key, &CALL), Ok(first));
    let other = send(&client, &service.nth_write(1), &key, &CALL);
    assert!(matches!(other, Err(Error::InvalidArgument(_))), "{other:?}");
    service.write(&client, service.nth_write(2));
    service.assert_nothing_is_lost(&client);
}

/// The servers get the call while they are frozen, and carry it out after its deadline.
#[test]
fn a_pin_that_may_yet_be_made_is_in_doubt() {
    let mut service = Service::start(3);
    let snapshot = service.client().snapshot(shoal_client::At::Newest, &CALL).unwrap();
    snapshot.pin("first", &CALL).unwrap();
    (0..3).for_each(|id| service.cluster.pause(id));
    let error = snapshot.pin("second", &BRIEFLY).unwrap_err();
    assert!(matches!(&error, Error::WriteInDoubt { key, .. } if key == "second"), "{error}");
    (0..3).for_each(|id| service.cluster.resume(id));
    snapshot.pin("second", &CALL).unwrap();
}

#[test]
fn a_refused_write_is_refused_for_certain_although_a_gateway_is_slow_or_silent() {
    // A silent connection breaks by itself after six seconds. The limit is below that, with room for an election.
    const LIMIT: Duration = Duration::from_secs(5);
    let mut service = Service::start(3);
    let write = shoal_client::Write { src: &[1], dst: &[2], ..Default::default() };
    // A pause of `slow` for the whole write, or for a while. Gives the wait.
    let mut write_during_pause = |slow, pause: Option<Duration>| {
        service.wait_until_healthy();
        let client = service.client();
        service.cluster.pause(slow);
        let (outcome, took) = thread::scope(|scope| {
            let outcome = scope.spawn(|| with_wait(|| client.write(&write, &CALL)));
            if let Some(pause) = pause {
                thread::sleep(pause);
                service.cluster.resume(slow);
            }
            outcome.join().unwrap()
        });
        service.cluster.resume(slow);
        assert!(took < LIMIT, "{outcome:?} after {took:?}");
        assert!(matches!(outcome, Err(Error::UnknownNode { .. })), "{outcome:?} after {took:?}");
        took
    };
    // A new client's first write always goes to the same server, and to a second after 0.7 s.
    let gateway = (0..3).max_by_key(|&slow| write_during_pause(slow, None)).unwrap();
    let pause = Duration::from_millis(1200);
    let mut waits = (0..5).map(|_| write_during_pause(gateway, Some(pause)));
    assert!(waits.any(|took| took > Duration::from_millis(700)), "no late refusal was heard");
}
