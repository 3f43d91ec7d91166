//! Servers are replaced, added, drained and removed while a writer and a reader go on unharmed.

use std::sync::atomic::{AtomicUsize, Ordering};

use crate::common::*;
use shoal_client::{Ack, At, Client, Sample};
use shoal_protocol::status::{ClusterStatus, Standing};

/// Makes a write that no test has made before.
fn write(service: &Service, client: &Client) -> Ack {
    static WRITES: AtomicUsize = AtomicUsize::new(0);
    service.write(client, service.nth_write(WRITES.fetch_add(1, Ordering::Relaxed)))
}

/// Runs `change` beside a client whose every write and batch must succeed, and checks the batches.
fn under_load(service: &Service, change: impl FnOnce() + Send) {
    let (client, mut batches) = (service.client(), Vec::new());
    let sample = Sample {
        seeds: &service.graph.ids[..50],
        fanouts: &[3, 3],
        seed: 1,
        features: true,
        ..Sample::default()
    };
    std::thread::scope(|threads| {
        let change = threads.spawn(change);
        while !change.is_finished() || batches.len() < 3 {
            write(service, &client);
            batches.push(client.sample(&sample, &CALL).unwrap());
        }
    });
    let oracle = service.oracle();
    batches.iter().for_each(|batch| assert_exact(&oracle, &sample, batch));
}

/// Waits until the cluster is healthy and has `reached` some state.
fn settle(service: &Service, what: &str, reached: impl Fn(&ClusterStatus) -> bool) {
    eventually(what, || service.status().is_some_and(|status| status.healthy && reached(&status)));
}

fn loads(status: &ClusterStatus) -> Vec<usize> {
    status.servers.iter().map(|server| server.replicas).collect()
}

fn members(status: &ClusterStatus) -> Vec<u32> {
    status.catalog.members.iter().map(|server| server.0).collect()
}

fn leader(service: &Service) -> usize {
    service.status().unwrap().catalog.leader.unwrap().0 as usize
}

/// Runs `shoal server`, and gives what it complained of if it failed.
fn operate(service: &Service, action: &str, server: impl ToString) -> Result<(), String> {
    let output =
        shoal(&["server", action, &server.to_string(), "--cluster", service.cluster.address()]);
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

#[test]
fn a_dead_leader_is_replaced_after_the_set_time_and_takes_its_share_when_it_returns() {
    let mut service = Service::holding(payments(), 6, 6, &["--replace-after", "3s"]);
    under_load(&service, || {});
    let dead = leader(&service);
    service.cluster.kill(dead);
    under_load(&service, || {
        settle(&service, "it is replaced", |status| {
            loads(status)[dead] == 0 && members(status).len() == 5
        });
    });

    // The new replicas and the new seat count: any other server can go too.
    let second = leader(&service);
    service.cluster.kill(second);
    under_load(&service, || {});
    service.assert_nothing_is_lost(&service.client());

    [dead, second].into_iter().for_each(|server| service.cluster.restart(server).unwrap());
    under_load(&service, || settle(&service, "the load is even", |status| loads(status) == [3; 6]));
    service.assert_nothing_is_lost(&service.client());
}

#[test]
fn a_dead_server_of_three_is_replaced_by_command_with_a_new_one() {
    let mut service = Service::start(3);
    under_load(&service, || {});
    assert!(operate(&service, "replace", 2).unwrap_err().contains("still answers"));
    assert!(operate(&service, "drain", 2).unwrap_err().contains("add a server first"));
    service.cluster.kill(2);
    operate(&service, "replace", 2).unwrap();
    service.cluster.add().unwrap();
    under_load(&service, || {
        settle(&service, "it is replaced", |status| {
            loads(status) == [3, 3, 0, 3] && members(status) == [0, 1, 3]
        });
        operate(&service, "remove", 2).unwrap();
    });

    service.cluster.kill(0);
    under_load(&service, || {});
    service.assert_nothing_is_lost(&service.client());
}

#[test]
fn a_cluster_moves_to_other_servers_altogether() {
    let mut service = Service::start(3);
    let client = service.client();
    let first = write(&service, &client);
    client.snapshot(At::Epoch(first.epoch), &CALL).unwrap().pin("first", &CALL).unwrap();
    for _ in 0..3 {
        service.cluster.add().unwrap();
        service.cluster.wait_until_ready().unwrap();
    }
    // It learns of the newcomers by reading, and then sleeps through every move.
    eventually("the client knows of the newcomers", || {
        client.features(&service.graph.ids, &CALL).unwrap();
        client.servers().len() == 6
    });
    let newcomers =
        Vec::from_iter(service.cluster.servers()[3..].iter().map(|server| server.address.clone()));
    under_load(&service, || {
        for founder in ["0", "1", "2"] {
            let removed = shoal(&["server", "remove", founder, "--cluster", &newcomers.join(",")]);
            assert!(removed.status.success(), "{removed:?}");
        }
    });
    for founder in 0..3 {
        eventually("a removed server stops", || {
            service.cluster.exit_status(founder).is_some_and(|end| end.success())
        });
        service.cluster.kill(founder);
    }
    service.assert_nothing_is_lost(&client);

    // No address in their list answers now, and they need none.
    (3..6).for_each(|server| service.cluster.kill(server));
    (3..6).for_each(|server| service.cluster.restart(server).unwrap());
    service.cluster.wait_until_ready().unwrap();
    service.assert_nothing_is_lost(&client);
    let sample = Sample {
        seeds: &service.graph.ids,
        fanouts: &[-1],
        seed: 0,
        features: true,
        ..Sample::default()
    };
    let pinned = client.snapshot(At::Pin("first"), &CALL).unwrap();
    assert_eq!(pinned.epoch(), first.epoch);
    assert_exact(&service.oracle(), &sample, &pinned.sample(&sample, &CALL).unwrap());
}

#[test]
fn a_drained_leader_holds_nothing_until_it_is_added_again() {
    let mut service = Service::start(4);
    let drained = leader(&service);
    under_load(&service, || operate(&service, "drain", drained).unwrap());
    service.cluster.restart(drained).unwrap();
    service.wait_until_healthy();
    let status = service.status().unwrap();
    assert_eq!(
        (status.servers[drained].standing, loads(&status)[drained]),
        (Standing::Draining, 0)
    );

    operate(&service, "remove", drained).unwrap();
    service.cluster.restart(drained).unwrap();
    eventually("it is refused", || service.cluster.exit_status(drained).is_some());
    assert!(service.cluster.servers()[drained].log_tail().contains("shoal server add"));

    operate(&service, "add", &service.cluster.servers()[drained].address).unwrap();
    service.cluster.restart(drained).unwrap();
    under_load(&service, || {
        settle(&service, "it has its share", |status| {
            loads(status) == [3; 4] && members(status).len() == 4
        });
    });
    service.assert_nothing_is_lost(&service.client());
}

#[test]
fn one_server_grows_into_three_and_can_then_be_lost() {
    let mut service = Service::holding(payments(), 1, 2, &[]);
    under_load(&service, || {});
    let client = service.client();
    (0..2).for_each(|_| _ = service.cluster.add().unwrap());
    under_load(&service, || {
        settle(&service, "all is replicated", |status| {
            loads(status) == [2; 3] && members(status).len() == 3
        });
    });
    service.assert_nothing_is_lost(&client);
    service.cluster.kill(0);
    write(&service, &client);
    service.assert_nothing_is_lost(&client);
}

#[test]
fn a_frozen_leader_wakes_to_find_itself_replaced_and_serves_again() {
    let mut service = Service::holding(payments(), 6, 6, &["--replace-after", "1s"]);
    let frozen = leader(&service);
    service.cluster.pause(frozen);
    under_load(&service, || {
        settle(&service, "it is replaced", |status| loads(status)[frozen] == 0)
    });
    service.cluster.resume(frozen);
    under_load(&service, || settle(&service, "the load is even", |status| loads(status) == [3; 6]));
    assert!(!members(&service.status().unwrap()).contains(&(frozen as u32)));
    service.assert_nothing_is_lost(&service.client());
}

#[test]
fn two_dead_replicas_are_rebuilt_from_the_third() {
    let mut service = Service::holding(payments(), 7, 7, &["--replace-after", "1s"]);
    let client = service.client();
    let epoch = write(&service, &client).epoch;
    let holds_it = |status: &ClusterStatus| {
        status
            .partitions
            .iter()
            .flat_map(|partition| &partition.replicas)
            .all(|replica| replica.epoch >= epoch)
    };
    settle(&service, "every replica has the write", holds_it);
    assert!(!service.lost_without(&[0, 1]).is_empty());
    (0..2).for_each(|server| service.cluster.wipe(server).unwrap());
    settle(&service, "both are replaced", |status| members(status) == [2, 3, 4, 5, 6]);
    write(&service, &client);
    service.assert_nothing_is_lost(&client);
}

#[test]
fn a_zone_can_be_lost_before_and_after_the_servers_are_doubled() {
    let mut service = Service::in_zones(4, 4);
    for (servers, zone) in [(4, 0), (8, 1)] {
        while service.cluster.servers().len() < servers {
            service.cluster.add().unwrap();
        }
        under_load(&service, || {
            settle(&service, "every server has its share", |status| {
                let is_even = loads(status)
                    .iter()
                    .all(|load| (1..=12_usize.div_ceil(servers)).contains(load));
                is_even && status.servers.len() == servers && status.problems.is_empty()
            });
        });
        let lost = Vec::from_iter((zone..servers).step_by(4));
        lost.iter().for_each(|&server| service.cluster.kill(server));
        under_load(&service, || {});
        service.assert_nothing_is_lost(&service.client());
        lost.iter().for_each(|&server| service.cluster.restart(server).unwrap());
    }
}

#[test]
fn the_status_names_a_zone_that_the_cluster_cannot_do_without() {
    let problems = Service::in_zones(3, 2).status().unwrap().problems;
    assert!(problems[0].contains("one of these zones failed: 0."), "{problems:?}");
}
