//! Replicas and the catalog's members are kept in different zones, at the import and through every
//! later change.

use std::collections::BTreeSet;

use shoal_catalog::Command;

use crate::repair::{plan, seats, settle};
use crate::rig::Rig;

/// A cluster without a graph, whose servers are in these zones.
fn in_zones(zones: &[u32]) -> Rig {
    let mut rig = Rig::founded(zones.len() as u32);
    (0..).zip(zones).for_each(|(server, zone)| rig.start_in(server, Some(zone.to_string())));
    rig
}

/// How many partitions have two replicas in one zone.
fn exposed(rig: &Rig) -> usize {
    let layout = &rig.state().layout;
    let zones = |replicas: &[_]| BTreeSet::from_iter(replicas.iter().map(|&id| layout.zone(id)));
    layout.placements().iter().filter(|placed| zones(&placed.replicas).len() < 3).count()
}

fn settle_seats(rig: &Rig, mut members: Vec<u32>) -> Vec<u32> {
    for _ in 0..10 {
        members = seats(rig, &members);
    }
    assert_eq!(seats(rig, &members), members, "the seats do not come to rest");
    members
}

#[test]
fn an_import_spreads_replicas_over_zones_and_evenly() {
    for (servers, zones) in [(3, 3), (6, 3), (8, 4), (12, 3), (20, 5), (64, 4), (256, 64)] {
        let dealt = Vec::from_iter((0..servers).map(|server| server % zones));
        let in_blocks = Vec::from_iter((0..servers).map(|server| server * zones / servers));
        for (zones, partitions) in [(&dealt, servers), (&in_blocks, servers), (&dealt, 4 * servers)]
        {
            let mut rig = in_zones(zones).with_graph(partitions);
            assert_eq!(exposed(&rig), 0, "{zones:?}");
            assert!(rig.loads().iter().all(|&load| load as u32 * servers == 3 * partitions));
            assert_eq!(settle(&mut rig), 0);
        }
    }
}

#[test]
fn zones_of_unequal_size_are_respected_until_a_server_has_twice_its_share() {
    assert_eq!(exposed(&in_zones(&[0, 0, 0, 0, 1, 1, 1, 2, 2]).with_graph(9)), 0);
    let zones = Vec::from_iter((0..40).map(|server| server % 2).chain([2]));
    let mut rig = in_zones(&zones).with_graph(41);
    assert_eq!((rig.loads()[40], settle(&mut rig)), (6, 0));
}

#[test]
fn a_running_cluster_that_is_given_zones_moves_its_replicas_and_seats_apart() {
    let mut rig = Rig::imported(12, 12);
    (0..12).for_each(|server| rig.start_in(server, Some((server / 4).to_string())));
    assert!(exposed(&rig) > 0);
    settle(&mut rig);
    assert_eq!((exposed(&rig), rig.loads()), (0, vec![3; 12]));

    let members = settle_seats(&rig, vec![0, 1, 2, 3, 4]);
    let in_zone = |zone| members.iter().filter(|&server| server / 4 == zone).count();
    assert_eq!([0, 1, 2].map(in_zone), [2, 2, 1]);
    rig.set_silent(4, true);
    assert_eq!(seats(&rig, &[0, 1, 2, 3, 4]), [0, 1, 2, 3, 4], "a member is silent");
}

#[test]
fn the_catalog_survives_any_one_of_three_or_more_zones() {
    for sizes in (1..=4).flat_map(|a| (1..=3).flat_map(move |b| [[a, b, 1, 0], [1, b, a, 1]])) {
        let zones = (0..).zip(sizes).flat_map(|(zone, size)| std::iter::repeat_n(zone, size));
        let zones = Vec::from_iter(zones);
        for first in [1, zones.len().min(5) as u32] {
            let members = settle_seats(&in_zones(&zones), Vec::from_iter(0..first));
            for zone in 0..4 {
                let lost = members.iter().filter(|&&id| zones[id as usize] == zone).count();
                assert!(2 * lost < members.len(), "{members:?} of {zones:?}");
            }
        }
    }
}

#[test]
fn three_members_stay_through_an_outage_and_become_five_when_the_zones_allow() {
    let mut rig = in_zones(&[0, 1, 2, 0]);
    rig.set_silent(1, true);
    assert_eq!(seats(&rig, &[0, 1, 2, 3]), [0, 1, 2, 3], "a member is silent");
    assert_eq!(seats(&rig, &[0, 1, 2]), [0, 1, 2]);
    rig.set_silent(1, false);
    rig.must(Command::Add { address: "graph4:7400".into() });
    assert_eq!(seats(&rig, &[0, 1, 2]), [0, 1, 2]);
    rig.start_in(4, Some(1.to_string()));
    assert_eq!(settle_seats(&rig, vec![0, 1, 2]), [0, 1, 2, 3, 4]);
}

#[test]
fn a_lost_zone_is_rebuilt_in_the_other_three() {
    let mut rig = in_zones(&Vec::from_iter((0..64).map(|server| server % 4))).with_graph(64);
    (0..64).step_by(4).for_each(|server| rig.set_silent(server, true));
    rig.wait(300);
    assert_eq!(settle(&mut rig), 48);
    assert_eq!((exposed(&rig), rig.loads().into_iter().max()), (0, Some(4)));
    assert!(settle_seats(&rig, vec![0, 1, 2, 3, 4]).iter().all(|server| server % 4 != 0));
}

#[test]
fn doubling_the_servers_gives_each_new_one_a_share_with_few_moves() {
    let mut rig = in_zones(&Vec::from_iter((0..64).map(|server| server % 4))).with_graph(64);
    for server in 64..128 {
        rig.must(Command::Add { address: format!("graph{server}:7400") });
        rig.start_in(server, Some((server % 4).to_string()));
    }
    plan(&mut rig);
    let targets = rig.state().layout.placements().iter().filter_map(|placed| placed.moving);
    let targets = Vec::from_iter(targets.map(|moving| moving.to));
    assert_eq!(BTreeSet::from_iter(&targets).len(), targets.len(), "one copy at a time");

    // The least that could do is 64 moves.
    assert!(settle(&mut rig) <= 80);
    assert_eq!((exposed(&rig), BTreeSet::from_iter(rig.loads())), (0, [1, 2].into()));
}
