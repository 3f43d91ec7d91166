//! Promise 8: a server with an old, empty or damaged disk catches up before it counts.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use shoal_check::record::Contents;
use shoal_check::{Host, Link, Machine};
use shoal_client::{Call, Options};
use shoal_protocol::Error;
use shoal_types::{NodeId, PartitionId};

use crate::common::*;

/// One server misses a write. Of the two that saved it, one dies and the other forgets. The two that
/// are left are a majority, of the partitions and of the catalog, and neither knows of the write.
fn trap(forget: fn(&Machine)) {
    let [dead, forgetful, ignorant] = [0, 1, 2];
    let mut service = Service::start(3);
    service.write(&service.client(), service.nth_write(0));
    service.cluster.kill(ignorant);
    service.cluster.pause(forgetful);
    service.machines[forgetful].back_up().unwrap();
    service.cluster.resume(forgetful);
    let ack = service.write(&service.client(), service.nth_write(1));

    service.cluster.kill_all();
    forget(&service.machines[forgetful]);
    service.cluster.restart(forgetful).unwrap();
    service.cluster.restart(ignorant).unwrap();
    for _ in 0..3 {
        // A new client, which has seen nothing that would protect it.
        let connect = shoal_client::Client::connect_with;
        let Ok(client) = connect(service.cluster.address(), Default::default(), &BRIEFLY) else {
            continue;
        };
        if let Ok(rows) = client.features(&service.graph.ids, &BRIEFLY) {
            assert!(rows.epoch >= ack.epoch, "an answer lacks an acknowledged write");
        }
        assert!(send(&client, &service.nth_write(2), "test:3", &BRIEFLY).is_err());
    }

    service.cluster.restart(dead).unwrap();
    service.wait_until_healthy();
    let client = service.client();
    assert!(service.write(&client, service.nth_write(2)).position > ack.position);
    service.assert_nothing_is_lost(&client);
}

#[test]
fn an_old_disk_makes_no_majority() {
    trap(|machine| machine.roll_back().unwrap());
}

#[test]
fn an_empty_disk_makes_no_majority() {
    trap(|machine| machine.wipe().unwrap());
}

#[test]
fn every_disk_can_be_emptied_in_turn_and_nothing_is_lost() {
    let mut service = Service::start(3);
    let client = service.client();
    for id in 0..3 {
        service.write(&client, service.nth_write(id));
        service.cluster.kill(id);
        service.machines[id].wipe().unwrap();
        service.cluster.restart(id).unwrap();
        service.wait_until_healthy();
    }
    service.assert_nothing_is_lost(&service.client());
}

/// A replica loses its disk and catches up, and then makes a majority with one that still lacks a
/// write. Both could answer at the epoch before that write, and must not.
#[test]
fn a_replica_that_has_caught_up_vouches_for_nothing_older() {
    let (mut service, network) = Service::on_a_network(5);
    let (client, partition) = (service.client(), PartitionId(0));
    let [dead, forgetful, ignorant] = service.placement()[0][..] else { panic!("not three") };
    let is_found_there = |id: &i64| client.schema().shard_of(NodeId(*id)) == partition;
    let mut unused = (0..).filter(is_found_there);
    let (old, new) = (unused.next().unwrap(), unused.next().unwrap());
    let rows = |ids: &[i64], version| Contents { ids: ids.to_vec(), version, ..Default::default() };
    let before = service.write(&client, rows(&[old], 1)).epoch;
    let has_applied = |service: &Service, id: usize, epoch| {
        let replicas = service.status().map(|mut status| status.partitions.remove(0).replicas);
        let mut replicas = replicas.into_iter().flatten();
        replicas.any(|replica| replica.server.0 as usize == id && replica.epoch >= epoch)
    };
    eventually("the third replica has a write", || has_applied(&service, ignorant, before));

    network.spoil(Link::Cut, move |from, to| {
        ![from, to].contains(&Host::Clients) && [from, to].contains(&Host::Server(ignorant))
    });
    let trapped = service.write(&client, rows(&[old, new], 2)).epoch;
    service.cluster.kill(forgetful);
    service.machines[forgetful].wipe().unwrap();
    service.cluster.restart(forgetful).unwrap();
    eventually("the empty disk has caught up", || has_applied(&service, forgetful, trapped));
    service.cluster.kill(dead);

    for id in [old, new].repeat(3) {
        // A new client, which has seen nothing that would protect it.
        match service.client().features(&[id], &BRIEFLY) {
            Ok(rows) => assert!(rows.epoch >= trapped, "an answer lacks an acknowledged write"),
            Err(error) => assert!(matches!(error, Error::Unavailable { .. }), "{error}"),
        }
    }
    network.heal();
    assert_eq!(
        *service.client().features(&[new], &CALL).unwrap().x,
        rows(&[new], 2).rows(ROW_BYTES)
    );
}

/// Reads choose their epoch and wait for a partition, one of whose servers restarts meanwhile. That
/// server does not count for that epoch, but the other two replicas make a majority without it.
#[test]
fn a_read_does_not_begin_again_for_a_server_that_it_can_do_without() {
    const READS: usize = 12;
    let (mut service, network) = Service::on_a_network(8);
    let (writer, placement) = (service.client(), service.placement());
    let owners = writer.owner(&service.graph.ids, &CALL).unwrap();
    let is_found_elsewhere = |(id, owner): &(&i64, PartitionId)| {
        let shard = &placement[writer.schema().shard_of(NodeId(**id)).index()];
        shard.iter().all(|server| !placement[owner.index()].contains(server))
    };
    let (&id, owner) = service.graph.ids.iter().zip(owners).find(is_found_elsewhere).unwrap();
    let (before, replicas) = (writer.seen(), placement[owner.index()].clone());
    let returning = replicas[0];
    // Without hedging, a read stays with the two replicas that it asked first.
    let options = || Options { hedging: false, same_host: false, ..Options::default() };
    let readers = [(); READS].map(|()| (service.client_with(options()), AtomicU32::new(0)));
    network.spoil(Link::Cut, move |from, to| {
        from == Host::Clients && replicas.iter().any(|&server| to == Host::Server(server))
    });

    std::thread::scope(|scope| {
        let reads = readers.each_ref().map(|(client, ticks)| {
            scope.spawn(move || {
                let tick = || ticks.fetch_add(1, SeqCst) == u32::MAX;
                client.features(&[id], &Call { interrupted: Some(&tick), ..CALL }).unwrap().epoch
            })
        });
        eventually("all are held up", || readers.iter().all(|(_, ticks)| ticks.load(SeqCst) > 40));
        service.write(&writer, service.nth_write(0));
        service.cluster.kill(returning);
        service.cluster.restart(returning).unwrap();
        eventually("it has returned", || service.status().is_some_and(|status| status.healthy));
        network.heal();
        assert_eq!(reads.map(|read| read.join().unwrap()), [before; READS]);
    });
}
