//! Replicas that do not vote, with every server doing what the catalog asks of it.

use std::collections::{BTreeMap, BTreeSet};

use shoal_catalog::{Command, Refusal, Standing, readers, tellers};
use shoal_protocol::ServerId;
use shoal_types::{Epoch, PartitionId};

use crate::repair::{plan, settle};
use crate::rig::{Rig, schema};

/// A graph on servers in four zones, each of which has room for three replicas.
fn in_zones(servers: u32, partitions: u32) -> Rig {
    let mut rig = Rig::founded(servers);
    (0..servers).for_each(|id| rig.start_in(id, Some(format!("z{}", id % 4))));
    rig.must(Command::BeginImport { schema: schema(1, partitions), fingerprint: 1, width: 3 });
    rig.must(rig.import(1, &Vec::from_iter(0..servers)));
    rig
}

fn grow(rig: &mut Rig, by: u32) {
    let first = rig.state().layout.servers.len() as u32;
    for id in first..first + by {
        rig.must(Command::Add { address: format!("graph{id}:7400") });
        rig.start_in(id, Some(format!("z{}", id % 4)));
    }
}

fn kept(rig: &Rig, server: u32) -> Vec<PartitionId> {
    rig.state().layout.kept_by(ServerId(server)).collect()
}

/// Plans, moves and copies until nothing changes. Gives the number of voters that moved.
fn fill(rig: &mut Rig, places: impl Fn(u32) -> u32) -> usize {
    let mut moves = 0;
    for _ in 0..100 {
        let layout = rig.state().layout.clone();
        for (ServerId(id), _) in layout.roster().filter(|(_, it)| it.silent_since.is_none()) {
            let (by, places, ready) = (rig.receipt(id), places(id), kept(rig, id));
            rig.must(Command::Offer { by, places, ready });
        }
        let before = rig.state().layout.graph.clone();
        plan(rig);
        for (partition, placed) in (0..).zip(rig.state().layout.clone().placements()) {
            if let Some(moving) = placed.moving {
                rig.finish_move(partition, moving.to.0, moving.since).unwrap();
                moves += 1;
            }
        }
        if rig.state().layout.graph == before {
            assert_eq!(readers::unfinished(&rig.state().layout), 0);
            return moves;
        }
    }
    panic!("the planner does not come to rest");
}

/// The least and the most replicas of any partition.
fn copies(rig: &Rig) -> (usize, usize) {
    let counts = || rig.state().layout.placements().iter().map(|it| it.keepers().count());
    (counts().min().unwrap(), counts().max().unwrap())
}

/// How many pairs of servers stop every batch if both are lost.
fn fatal_pairs(rig: &Rig) -> usize {
    let sets = (0..rig.state().layout.placements().len() as u32).map(|it| rig.replicas(it));
    BTreeSet::from_iter(sets.flat_map(|on| [(on[0], on[1]), (on[0], on[2]), (on[1], on[2])])).len()
}

#[test]
fn a_large_cluster_is_filled_with_overlapping_bands_and_each_zone_has_every_partition() {
    let mut rig = in_zones(248, 24);
    assert_eq!(fill(&mut rig, |_| 3), 0);
    let bands = BTreeSet::from_iter((0..248).map(|id| kept(&rig, id)));
    assert_eq!((bands.len(), copies(&rig), fatal_pairs(&rig)), (24, (31, 31), 24));
    for placement in rig.state().layout.placements() {
        let in_zones =
            [0, 1, 2, 3].map(|zone| placement.keepers().filter(|it| it.0 % 4 == zone).count());
        assert!(in_zones.iter().all(|count| (6..=10).contains(count)), "{in_zones:?}");
    }
}

#[test]
fn every_server_is_filled_and_the_copies_are_even_whatever_the_sizes() {
    for servers in [2, 4, 5, 8, 9, 10, 17, 40] {
        for partitions in [1, 2, 3, 4, 7, 8, 16].into_iter().filter(|&it| it < servers) {
            for places in 1..=3 {
                let mut rig = in_zones(servers, partitions);
                fill(&mut rig, |_| places);
                let least = (0..servers).map(|id| kept(&rig, id).len() as u32).min();
                assert!(least >= Some(places.min(partitions)), "{partitions} on {servers}");
                let (least, most) = copies(&rig);
                assert!(most - least <= 2, "{partitions} on {servers}: {least} to {most}");
            }
        }
    }
}

#[test]
fn a_cluster_that_doubles_has_twice_the_copies_and_no_more_pairs_that_stop_it() {
    for servers in [8, 64] {
        let mut rig = in_zones(servers, servers);
        let before = fatal_pairs(&rig);
        grow(&mut rig, servers);
        assert_eq!(fill(&mut rig, |_| 3), 0);
        assert_eq!((copies(&rig), fatal_pairs(&rig)), ((6, 6), before));
    }
}

#[test]
fn voters_that_must_spread_take_their_fellows_along() {
    let mut rig = Rig::imported(64, 256);
    grow(&mut rig, 32);
    settle(&mut rig);
    assert_eq!(rig.loads(), [8; 96]);
    assert!(fatal_pairs(&rig) <= 3 * 96, "{}", fatal_pairs(&rig));
}

#[test]
fn servers_without_places_hold_three_copies_evenly() {
    let mut rig = in_zones(36, 12);
    fill(&mut rig, |_| 3);
    fill(&mut rig, |_| 0);
    assert_eq!((copies(&rig), rig.loads()), ((3, 3), vec![1; 36]));
}

#[test]
fn a_reader_counts_towards_no_write_and_voids_none() {
    let mut rig = in_zones(12, 3);
    let voters = rig.replicas(0);
    let in_flight = rig.stored(&[0], &voters[..2]);
    fill(&mut rig, |_| 3);
    rig.commit(&in_flight).unwrap();
    let all_but_two = Vec::from_iter((0..12).filter(|id| !voters[..2].contains(id)));
    let weak = rig.stored(&[0], &all_but_two);
    assert_eq!(rig.commit(&weak), Err(Refusal::NotDurable(vec![0])));
}

#[test]
fn the_log_waits_for_a_reader_until_it_is_wanted_back() {
    let mut rig = in_zones(4, 1);
    fill(&mut rig, |_| 3);
    let epoch = rig.write(0);
    rig.checkpoint(0, &rig.replicas(0), epoch);
    assert_eq!(rig.state().log.base(), Epoch::IMPORT);
    rig.must(Command::CutLog { through: epoch });
    assert_eq!(rig.state().log.base(), epoch);
}

#[test]
fn a_lost_voters_place_goes_to_one_reader_of_its_band() {
    let mut rig = in_zones(248, 24);
    fill(&mut rig, |_| 3);
    let (lost, readers) = (rig.replicas(0)[0], Vec::from_iter(rig.placement(0).ready_readers()));
    rig.set_silent(lost, true);
    rig.set_standing(lost, Standing::Lost).unwrap();
    plan(&mut rig);
    let targets = BTreeSet::from_iter((0..3).map(|it| rig.placement(it).moving.unwrap().to));
    assert!(targets.len() == 1 && readers.contains(targets.first().unwrap()), "{targets:?}");
    fill(&mut rig, |_| 3);
    assert_eq!((fatal_pairs(&rig), kept(&rig, lost)), (24, vec![]));
}

#[test]
fn the_readers_of_lost_servers_are_made_up_for_by_other_bands() {
    let mut rig = in_zones(64, 12);
    fill(&mut rig, |_| 3);
    for ServerId(id) in Vec::from_iter(rig.placement(0).ready_readers().take(12)) {
        rig.set_silent(id, true);
        rig.set_standing(id, Standing::Lost).unwrap();
    }
    fill(&mut rig, |_| 3);
    assert!(matches!(copies(&rig), (12.., ..=14)), "{:?}", copies(&rig));
}

#[test]
fn a_voter_feeds_one_reader_and_no_reader_feeds_many_or_is_far_from_a_voter() {
    for (servers, partitions) in [(120, 1), (120, 6), (64, 24)] {
        let mut rig = in_zones(servers, partitions);
        fill(&mut rig, |_| 3);
        let (placement, layout) = (rig.placement(0), rig.state().layout.clone());
        let sources = |server| layout.sources(PartitionId(0), server);
        let mut fed = BTreeMap::<ServerId, usize>::new();
        for reader in placement.ready_readers() {
            *fed.entry(sources(reader).servers[0]).or_default() += 1;
            let chain = std::iter::successors(Some(reader), |&it| Some(sources(it).servers[0]));
            let steps = chain.take(6).position(|it| placement.replicas.contains(&it));
            assert_eq!(steps, Some(1 + sources(reader).depth));
        }
        assert!(placement.replicas.iter().all(|it| fed.get(it) <= Some(&1)), "{fed:?}");
        assert!(fed.into_values().max() <= Some(4));
    }
}

#[test]
fn tellers_form_a_shallow_tree_of_servers_that_answer_and_do_not_vote() {
    assert_eq!(tellers::all(&in_zones(64, 24).state().layout), []);
    let mut rig = in_zones(400, 24);
    let root = tellers::all(&rig.state().layout)[0];
    rig.set_silent(root.0, true);
    let (layout, mut asked) = (rig.state().layout.clone(), BTreeMap::<_, usize>::new());
    let all = tellers::all(&layout);
    assert!(all.len() == 26 && !all.contains(&root));
    for &teller in &all {
        let above = |it: &ServerId| tellers::above(&all, *it).first().copied();
        assert!(std::iter::successors(Some(teller), above).nth(3).is_none());
        assert_eq!(layout.held_by(teller).count(), 0);
        *asked.entry(above(&teller)).or_default() += 1;
    }
    assert_eq!((asked[&None], asked.into_values().max()), (1, Some(16)));
}

#[test]
fn a_partition_without_a_majority_is_repaired_within_seconds_but_loses_no_write() {
    let mut rig = Rig::imported(16, 16);
    let (epoch, voters) = (rig.write(0), rig.replicas(0));
    voters[..2].iter().for_each(|&id| rig.set_silent(id, true));
    rig.wait(2);
    assert_eq!(plan(&mut rig), 0, "they may only be restarting");
    rig.wait(1);
    assert_eq!(plan(&mut rig), 1);
    let target = rig.placement(0).moving.unwrap().to.0;
    assert!(rig.finish_move(0, target, Epoch::IMPORT).is_err());
    rig.finish_move(0, target, epoch).unwrap();
    let write = rig.stored(&[0], &[voters[2], target]);
    rig.commit(&write).unwrap();
    assert_eq!(plan(&mut rig), 0, "the other replicas wait their time");
}
