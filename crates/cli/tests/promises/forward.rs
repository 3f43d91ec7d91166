//! Promise 3: a client never goes back, and is told how far behind it is.

use std::time::{Duration, Instant};

use shoal_check::{Host, Link};
use shoal_client::{Call, Options, Write};
use shoal_protocol::Error;
use shoal_types::Epoch;

use crate::common::*;

#[test]
fn a_replica_that_slept_through_a_write_does_not_take_a_client_back() {
    let mut service = Service::start(3);
    let (writer, ids) = (service.client(), service.graph.ids[..40].to_vec());
    for n in 0..6 {
        service.cluster.pause(n % 3);
        let ack = service.write(&writer, service.nth_write(n));
        service.cluster.resume(n % 3);
        assert!(writer.features(&ids, &CALL).unwrap().epoch >= ack.epoch);
        let restarted =
            service.client_with(Options { min_epoch: Some(ack.epoch), ..Options::default() });
        assert!(restarted.features(&ids, &CALL).unwrap().epoch >= ack.epoch);
    }
}

#[test]
fn an_epoch_that_no_server_has_reached_is_an_error_and_not_an_older_answer() {
    let service = Service::start(1);
    let client =
        service.client_with(Options { min_epoch: Some(Epoch(1000)), ..Options::default() });
    let error = client.features(&service.graph.ids[..1], &BRIEFLY).unwrap_err();
    assert!(matches!(error, Error::Unavailable { .. }), "{error}");
}

#[test]
fn another_client_sees_a_write_and_until_then_its_lag_owns_up() {
    let service = Service::start(3);
    let (writer, reader) = (service.client(), service.client());
    for n in 0..30 {
        let ack = service.write(&writer, service.nth_write(n));
        let acknowledged = Instant::now();
        eventually("the write shows", || {
            let rows = reader.features(&service.graph.ids[..40], &CALL).unwrap();
            let age = acknowledged.elapsed();
            assert!(rows.epoch >= ack.epoch || rows.lag() >= age);
            rows.epoch >= ack.epoch
        });
    }
    eventually("an idle cluster reports little lag", || {
        reader.features(&service.graph.ids[..40], &CALL).unwrap().lag() < Duration::from_secs(1)
    });
}

#[test]
fn without_a_catalog_majority_reads_go_on_and_the_lag_grows() {
    let mut service = Service::start(5);
    let spared = service.placement()[0][..2].to_vec();
    let away: Vec<_> = (0..5).filter(|id| !spared.contains(id)).collect();
    let client = service.client();
    let strict = service
        .client_with(Options { max_lag: Some(Duration::from_secs(1)), ..Options::default() });
    let ids = service.graph.ids.iter().zip(client.owner(&service.graph.ids, &CALL).unwrap());
    let in_first = |id: i64, owner| owner == client.schema().shard_of(shoal_types::NodeId(id));
    let id = ids
        .into_iter()
        .find(|&(&id, owner)| owner.0 == 0 && in_first(id, owner))
        .map(|(&id, _)| id)
        .unwrap();

    away.iter().for_each(|&id| service.cluster.kill(id));
    let killed = Instant::now();
    std::thread::sleep(Duration::from_secs(2));
    let since = killed.elapsed();
    assert!(client.features(&[id], &CALL).unwrap().lag() >= since);
    assert!(matches!(strict.features(&[id], &BRIEFLY), Err(Error::Unavailable { .. })));
}

#[test]
fn a_new_graph_at_the_same_address_is_not_taken_for_the_old() {
    let mut service = Service::start(1);
    let old = service.client();
    service.cluster.kill(0);
    service.cluster.wipe(0).unwrap();
    service.cluster.restart_all().unwrap();
    service.import(1);

    let refused = |error| assert!(matches!(error, Error::OtherHistory(_)), "{error}");
    refused(old.features(&service.graph.ids[..1], &BRIEFLY).unwrap_err());
    refused(send(&old, &service.nth_write(0), "stray", &BRIEFLY).unwrap_err());
    refused(old.unpin("theirs", &BRIEFLY).unwrap_err());
    service.write(&service.client(), service.nth_write(1));
    service.assert_nothing_is_lost(&service.client());
}

/// The strings are in a graph of their own, whose epochs `min_epoch` says nothing about.
#[test]
fn a_string_id_is_known_at_the_epoch_that_holds_its_node_though_a_replica_is_behind() {
    let (service, network) = Service::on_a_network(3);
    let (address, edges) = (service.cluster.address(), service.cluster.dir().join("edges.csv"));
    std::fs::write(&edges, "src,dst\nalice,bob\n").unwrap();
    let import = ["import", "--cluster", address, "--graph", "named", "--edges"];
    assert!(shoal(&[&import[..], &[edges.to_str().unwrap()]].concat()).status.success());
    let connect = || {
        let graph = "named".into();
        let client = service.client_with(Options { graph, same_host: false, ..Options::default() });
        (client.connect_to_names(&CALL).unwrap(), client)
    };
    let (readers, (names, writer)) = ([(); 12].map(|()| connect()), connect());

    let is_behind =
        |from, to| ![from, to].contains(&Host::Clients) && [from, to].contains(&Host::Server(2));
    network.spoil(Link::Cut, is_behind);
    let ids = names.register(&["carol"], &CALL).unwrap();
    let write = Write { ids: &ids, ids_have_names: true, ..Write::default() };
    let epoch = writer.write(&write, &CALL).unwrap().epoch;

    // Of the two servers that the readers can reach, one has the new string.
    network.spoil(Link::Cut, move |from, to| {
        is_behind(from, to) || (from, to) == (Host::Clients, Host::Server(0))
    });
    let (ids, timeout) = (&ids, Some(Duration::from_secs(4)));
    std::thread::scope(|scope| {
        for (names, client) in &readers {
            client.advance_to(epoch);
            scope.spawn(move || match names.ids(&["carol"], &Call { timeout, ..CALL }) {
                Ok(found) => assert_eq!(found, [Some(ids[0])]),
                Err(error) => assert!(matches!(error, Error::Unavailable { .. }), "{error}"),
            });
        }
    });
    network.heal();
    for (names, _) in &readers {
        assert_eq!(names.names(ids, &CALL).unwrap(), ["carol"]);
        assert_eq!(names.ids(&["dave"], &CALL).unwrap(), [None]);
    }
}
