//! Replicas are rebuilt with the default `--replace-after`, under load, and the power fails meanwhile.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use shoal_client::admin::Admin;
use shoal_client::{At, Sample};
use shoal_protocol::status::{ClusterStatus, ReplicaState};
use shoal_protocol::{Dialer, Error};

use crate::common::*;

const SERVERS: usize = 6;
const REPLACE_AFTER: Duration = Duration::from_secs(300);

#[test]
fn the_power_fails_while_a_lost_majority_is_rebuilt() {
    let was_building = |_| lose_power_while_rebuilding(Dead::MemberAndOther);
    assert!((0..5).any(was_building), "every rebuild was over too soon");
}

#[test]
fn the_power_fails_while_the_replicas_of_two_members_are_rebuilt() {
    let was_building = |_| lose_power_while_rebuilding(Dead::TwoMembers);
    assert!((0..5).any(was_building), "every rebuild was over too soon");
}

#[test]
#[ignore = "it waits five minutes, so `make faults` runs it"]
fn the_power_fails_while_a_dead_server_is_replaced() {
    assert!(lose_power_while_rebuilding(Dead::Member), "the rebuild was over too soon");
}

/// Which servers die, by their seats in the catalog.
#[derive(Clone, Copy, PartialEq)]
enum Dead {
    Member,
    MemberAndOther,
    /// A member that restarts must hear from three of the other four, so one of these has to return.
    TwoMembers,
}

/// Kills some of a partition's servers, and checks every batch and write. Returns whether a
/// replica was being built as the power first failed.
fn lose_power_while_rebuilding(deaths: Dead) -> bool {
    let mut service = Service::holding(payments(), SERVERS, 6, &["--replace-after", "5m"]);
    let admin =
        Admin::new(service.cluster.address(), &Dialer::from_environment().unwrap()).unwrap();
    let (writer, reader, before) = (service.client(), service.client(), service.placement());
    let wait = if deaths == Dead::Member { REPLACE_AFTER } else { REPLACE_AFTER / 100 };
    let members = service.status().unwrap().catalog.members;
    let spare = (0..SERVERS).find(|&id| members.iter().all(|it| it.0 as usize != id)).unwrap();
    let shared = before.iter().find(|servers| servers.contains(&spare)).unwrap();
    let peers = Vec::from_iter(shared.iter().copied().filter(|&id| id != spare));
    let dead = match deaths {
        Dead::Member => vec![peers[0]],
        Dead::MemberAndOther => vec![peers[0], spare],
        Dead::TwoMembers => peers,
    };
    let (writes, ids) = (Vec::from_iter((0..20_000).map(|n| service.nth_write(n))), payments().ids);
    let sample =
        Sample { seeds: &ids[..40], fanouts: &[5, 5], features: true, ..Sample::default() };
    let pinned = reader.snapshot(At::Newest, &CALL).unwrap();
    pinned.pin("before", &CALL).unwrap();
    let (is_over, deadline) = (AtomicBool::new(false), Instant::now() + wait + 2 * PATIENCE);
    let goes_on = || {
        sleep(Duration::from_millis(30));
        assert!(Instant::now() < deadline, "the cluster has not recovered");
        !is_over.load(SeqCst)
    };

    let (was_building, acknowledged, batches) = scope(|scope| {
        let writing = scope.spawn(|| {
            let until_acknowledged = |(n, contents)| loop {
                match send(&writer, &contents, &format!("write {n}"), &CALL) {
                    Ok(ack) => break (ack, contents),
                    Err(Error::Unavailable { .. } | Error::WriteInDoubt { .. }) => _ = goes_on(),
                    Err(error) => panic!("{error}"),
                }
            };
            let writes = writes.into_iter().enumerate().take_while(|_| goes_on());
            Vec::from_iter(writes.map(until_acknowledged))
        });
        let reading = scope.spawn(|| {
            let reads = std::iter::from_fn(|| goes_on().then(|| reader.sample(&sample, &CALL)));
            let answered = reads.filter(|read| !matches!(read, Err(Error::Unavailable { .. })));
            Vec::from_iter(answered.map(Result::unwrap))
        });
        eventually("writes are acknowledged", || writer.seen().0 > pinned.epoch().0 + 10);
        dead.iter().for_each(|&server| service.cluster.kill(server));
        let added = loop {
            assert!(Instant::now() < deadline, "no replica is rebuilt");
            match admin.status().map(|status| new_replicas(&status, &before)) {
                Ok(added) if !added.is_empty() => break added,
                _ => sleep(Duration::from_millis(5)),
            }
        };
        for lasts_ms in [300, 2000, 0] {
            service.cut_power();
            let living = (0..SERVERS).filter(|server| !dead.contains(server));
            living.for_each(|server| service.cluster.restart(server).unwrap());
            sleep(Duration::from_millis(lasts_ms));
        }
        // The catalog may call off a rebuild when its server returns.
        let returns = deaths == Dead::TwoMembers;
        if returns {
            service.cluster.restart(dead[1]).unwrap();
        }
        eventually("the new replicas serve", || {
            let added = admin.status().map(|status| new_replicas(&status, &before));
            added.is_ok_and(|it| {
                (returns || !it.is_empty()) && it.iter().all(|&it| it == ReplicaState::Serving)
            })
        });
        let seen = writer.seen().0;
        eventually("writes go on", || writer.seen().0 > seen + 10);
        is_over.store(true, SeqCst);
        (added.contains(&ReplicaState::Building), writing.join().unwrap(), reading.join().unwrap())
    });

    acknowledged.into_iter().for_each(|(ack, contents)| service.note(ack, contents));
    let oracle = service.oracle();
    assert!(!batches.is_empty());
    batches.iter().for_each(|batch| assert_exact(&oracle, &sample, batch));
    assert_exact(&oracle, &sample, &pinned.sample(&sample, &CALL).unwrap());
    service.assert_nothing_is_lost(&service.client());
    was_building
}

/// The states of the replicas that the earlier placement lacked.
fn new_replicas(status: &ClusterStatus, before: &[Vec<usize>]) -> Vec<ReplicaState> {
    let partitions = status.partitions.iter().zip(before);
    let added = partitions.flat_map(|(partition, before)| {
        partition.replicas.iter().filter(|replica| !before.contains(&(replica.server.0 as usize)))
    });
    added.map(|replica| replica.state).collect()
}
