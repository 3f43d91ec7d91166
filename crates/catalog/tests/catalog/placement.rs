//! Where a new graph goes.

use std::collections::BTreeSet;

use shoal_catalog::Command;

use crate::rig::{Rig, schema};

#[test]
fn replicas_are_on_different_servers_and_loads_differ_by_one_at_most() {
    for servers in (1..=9).chain([64]) {
        for partitions in (1..=20).chain([64, 100, 256]) {
            let rig = Rig::imported(servers, partitions);
            for partition in 0..partitions {
                assert_eq!(
                    BTreeSet::from_iter(rig.replicas(partition)).len() as u32,
                    servers.min(3)
                );
            }
            let loads = rig.loads();
            assert!(
                loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1,
                "{partitions} partitions: {loads:?}"
            );
        }
    }
}

#[test]
fn a_dead_servers_load_falls_on_six_others() {
    for (servers, partitions) in [(7, 7), (8, 8), (16, 20), (64, 64), (64, 256)] {
        let rig = Rig::imported(servers, partitions);
        for server in 0..servers {
            let shared = (0..partitions)
                .map(|partition| rig.replicas(partition))
                .filter(|on| on.contains(&server));
            let others = BTreeSet::from_iter(shared.flatten()).len() - 1;
            assert!(others >= 6, "server {server} of {servers} shares with {others}");
        }
    }
}

#[test]
fn more_partitions_add_no_pairs_of_servers_whose_loss_stops_reads() {
    let rig = Rig::imported(64, 256);
    let pairs = (0..256).map(|partition| rig.replicas(partition));
    let pairs = pairs.flat_map(|on| [(on[0], on[1]), (on[0], on[2]), (on[1], on[2])]);
    assert_eq!(BTreeSet::from_iter(pairs).len(), 3 * 64);
}

#[test]
fn each_server_has_its_own_partition_and_reaches_all_others_in_four_steps() {
    let rig = Rig::imported(64, 64);
    for server in 0..64 {
        assert_eq!(rig.placement(server).replicas[0].0, server);
        let mut reached = BTreeSet::from([server]);
        for _ in 0..4 {
            let copysets = (0..64).map(|partition| rig.replicas(partition));
            let near = copysets.filter(|on| on.iter().any(|id| reached.contains(id)));
            reached = near.flatten().collect();
        }
        assert_eq!(reached.len(), 64);
    }
}

#[test]
fn a_server_that_is_down_gets_nothing_unless_a_replica_would_be_missing() {
    let mut rig = Rig::founded(5);
    [0, 1].into_iter().for_each(|server| rig.set_silent(server, true));
    assert_eq!(rig.clone().with_graph(5).loads(), [0, 0, 5, 5, 5]);
    rig.set_silent(2, true);
    assert_eq!(rig.with_graph(5).loads(), [5, 0, 0, 5, 5]);
}

#[test]
fn an_import_whose_servers_went_down_is_resumed_on_others() {
    let mut rig = Rig::founded(7);
    let begin = Command::BeginImport { schema: schema(1, 7), fingerprint: 1, width: 0 };
    rig.must(begin.clone());
    let before = Vec::from_iter((0..7).map(|partition| rig.replicas(partition)));
    [0, 1].into_iter().for_each(|server| rig.set_silent(server, true));
    assert!(rig.send(rig.import(1, &[2, 3, 4, 5, 6])).is_err());

    rig.must(begin);
    assert!((1..7).all(|partition| rig.replicas(partition) == before[partition as usize]));
    rig.must(rig.import(1, &[2, 3, 4, 5, 6]));
}
