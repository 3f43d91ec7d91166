//! Where a new graph goes.

use std::collections::BTreeSet;

use crate::rig::Rig;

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
