//! The planner, with every move that it begins carried out.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_catalog::{Command, Receipt, Standing, repair};
use shoal_protocol::ServerId;

use crate::rig::{Rig, schema};

const REPLACE_AFTER: Duration = Duration::from_secs(300);

/// One round of the leader's. Gives how many commands it took.
pub fn plan(rig: &mut Rig) -> usize {
    let commands = repair::plan(rig.state(), REPLACE_AFTER, &BTreeSet::new());
    commands.into_iter().map(|command| rig.must(command)).count()
}

/// Plans and moves until nothing is left to do, and gives the number of moves.
pub fn settle(rig: &mut Rig) -> usize {
    let mut moves = 0;
    for _ in 0..100 {
        let planned = plan(rig);
        let moving = (0..)
            .zip(rig.state().layout.placements())
            .filter_map(|(id, placed)| Some((id, placed.moving?)));
        let moving = Vec::from_iter(moving);
        if planned + moving.len() == 0 {
            return moves;
        }
        for (partition, moving) in moving {
            rig.finish_move(partition, moving.to.0, moving.since).unwrap();
            moves += 1;
        }
    }
    panic!("the planner does not come to rest");
}

fn join(rig: &mut Rig) {
    let id = rig.state().layout.servers.len() as u32;
    rig.must(Command::Add { address: format!("graph{id}:7400") });
    assert_eq!(plan(rig), 0, "nothing moves to a server that has not started");
    rig.restart(id);
}

pub fn seats(rig: &Rig, members: &[u32]) -> Vec<u32> {
    let members = BTreeSet::from_iter(members.iter().copied().map(ServerId));
    let seats = repair::seats(&rig.state().layout, &members, &BTreeSet::new());
    seats.into_iter().map(|server| server.0).collect()
}

#[test]
fn a_dead_server_is_replaced_after_the_set_time_and_takes_its_share_back_when_it_returns() {
    let mut rig = Rig::imported(64, 64);
    rig.set_silent(2, true);
    rig.wait(299);
    assert_eq!(settle(&mut rig), 0);
    assert_eq!(seats(&rig, &[0, 1, 2, 3, 4]), [0, 1, 2, 3, 4]);
    rig.wait(1);
    assert_eq!(settle(&mut rig), 3);
    assert_eq!((rig.loads()[2], rig.loads().into_iter().max()), (0, Some(4)));
    assert_eq!(seats(&rig, &[0, 1, 2, 3, 4]), [0, 1, 3, 4, 5]);

    rig.restart(2);
    assert_eq!(settle(&mut rig), 3);
    assert_eq!(rig.loads(), [3; 64]);
}

#[test]
fn a_server_that_answers_in_between_starts_its_time_afresh() {
    let mut rig = Rig::imported(5, 5);
    for silent in [true, false, true] {
        rig.set_silent(2, silent);
        rig.wait(200);
        assert_eq!(plan(&mut rig), 0);
    }
}

#[test]
fn nothing_is_given_up_while_half_the_cluster_is_silent() {
    let mut rig = Rig::imported(10, 10);
    (5..10).for_each(|server| rig.set_silent(server, true));
    rig.wait(600);
    assert_eq!(plan(&mut rig), 0);
}

#[test]
fn with_nowhere_to_go_a_lost_server_keeps_its_replicas_and_its_seat() {
    let mut rig = Rig::imported(3, 3);
    rig.set_silent(2, true);
    rig.wait(600);
    assert_eq!(settle(&mut rig), 0);
    assert_eq!(seats(&rig, &[0, 1, 2]), [0, 1, 2]);
    join(&mut rig);
    assert_eq!(settle(&mut rig), 3);
    assert_eq!(seats(&rig, &[0, 1, 2]), [0, 1, 3]);
}

#[test]
fn a_move_whose_target_dies_goes_elsewhere() {
    let mut rig = Rig::imported(7, 7);
    rig.set_standing(3, Standing::Draining).unwrap();
    plan(&mut rig);
    let target = rig.placement(0).moving.unwrap().to.0;
    rig.set_silent(target, true);
    rig.wait(30);
    settle(&mut rig);
    assert_eq!(rig.loads()[3], 0);
    assert!(!rig.replicas(0).contains(&target));
}

#[test]
fn a_move_whose_silent_target_stops_writes_is_cancelled_at_once() {
    let mut rig = Rig::imported(7, 7);
    let [leaving, staying, _] = rig.replicas(0)[..] else { panic!("it has three replicas") };
    let target = (0..7).find(|server| !rig.replicas(0).contains(server)).unwrap();
    rig.begin_move(0, leaving, target).unwrap();
    rig.set_silent(target, true);
    plan(&mut rig);
    assert!(rig.placement(0).moving.is_some(), "the target may only be restarting");
    rig.set_silent(staying, true);
    plan(&mut rig);
    assert!(rig.placement(0).moving.is_none());
}

#[test]
fn one_server_grows_into_a_replicated_and_even_cluster() {
    let mut rig = Rig::imported(1, 8);
    for _ in 1..6 {
        join(&mut rig);
        settle(&mut rig);
    }
    assert_eq!(rig.loads(), [4; 6]);
    assert_eq!(seats(&rig, &[0]), [0, 1]);
    assert_eq!(seats(&rig, &[0, 1, 2, 3, 4, 5]), [0, 1, 2, 3, 4]);
}

#[test]
fn a_server_is_removed_only_when_empty_and_stays_out_until_added() {
    let mut rig = Rig::imported(4, 4);
    assert!(rig.set_standing(3, Standing::Removed).is_err());
    assert!(rig.set_standing(3, Standing::Lost).is_err(), "it still answers");
    rig.set_standing(3, Standing::Draining).unwrap();
    assert!(
        rig.set_standing(2, Standing::Draining).is_err(),
        "two servers cannot hold three replicas"
    );
    settle(&mut rig);
    assert_eq!(seats(&rig, &[0, 1, 2, 3]), [0, 1, 2]);
    rig.set_standing(3, Standing::Removed).unwrap();

    let Receipt { server, incarnation: after } = rig.receipt(3);
    assert!(
        rig.send(Command::Start {
            server,
            after,
            zone: None,
            versions: shoal_protocol::version::Versions::own(),
            level: shoal_protocol::version::Level::own(),
            memory_bytes: 0
        })
        .is_err()
    );
    rig.must(Command::Add { address: "graph3:7400".into() });
    rig.restart(3);
    settle(&mut rig);
    assert_eq!(rig.loads(), [3; 4]);
}

#[test]
fn a_server_that_is_short_of_space_is_given_no_replica() {
    let mut rig = Rig::imported(7, 7);
    rig.set_standing(3, Standing::Draining).unwrap();
    plan(&mut rig);
    let target = rig.placement(0).moving.unwrap().to.0;
    rig.must(Command::SetShortOfSpace { by: rig.receipt(target), short: true });
    settle(&mut rig);
    assert_eq!((rig.loads()[3], rig.loads()[target as usize]), (0, 3));
}

#[test]
fn a_drain_takes_an_unfinished_import_off_its_server_and_the_commit_counts_the_new_one() {
    let mut rig = Rig::founded(4);
    rig.must(Command::BeginImport { schema: schema(1, 1), fingerprint: 1, width: 0 });
    let before = rig.replicas(0);
    rig.set_standing(before[0], Standing::Draining).unwrap();
    assert_eq!((plan(&mut rig), plan(&mut rig)), (1, 0));
    assert!(rig.send(rig.import(1, &before[..2])).is_err(), "only one upload is left");
    rig.set_standing(before[0], Standing::Removed).unwrap();
    rig.must(rig.import(1, &before[1..]));
    assert_eq!(rig.replicas(0).len(), 3);
}

#[test]
fn no_drain_or_replacement_puts_two_voters_in_a_zone_while_three_zones_have_room() {
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let servers = 3 * random.u32(3..6);
        let mut rig = Rig::founded(servers);
        (0..servers).for_each(|id| rig.start_in(id, Some(format!("zone {}", id % 3))));
        let partitions = random.u32(servers..5 * servers);
        let mut rig = rig.with_graph(partitions);
        let mut zones = [0, 1, 2];
        random.shuffle(&mut zones);
        for zone in zones {
            let leaving = zone + 3 * random.u32(..servers / 3);
            let is_dead = random.bool();
            rig.set_silent(leaving, is_dead);
            rig.set_standing(leaving, if is_dead { Standing::Lost } else { Standing::Draining })
                .unwrap();
            for round in 0.. {
                assert!(round < 1000, "seed {seed}: the server is never emptied");
                plan(&mut rig);
                for partition in 0..partitions {
                    if let Some(moving) = rig.placement(partition).moving.filter(|_| random.bool())
                    {
                        rig.finish_move(partition, moving.to.0, moving.since).unwrap();
                    }
                    let zones =
                        BTreeSet::from_iter(rig.replicas(partition).iter().map(|id| id % 3));
                    assert_eq!(zones.len(), 3, "seed {seed}, partition {partition}");
                }
                if rig.set_standing(leaving, Standing::Removed).is_ok() {
                    break;
                }
            }
        }
    }
}

#[test]
fn addresses_at_which_no_server_started_do_not_look_like_a_split_network() {
    let mut rig = Rig::imported(4, 4);
    for id in 4..7 {
        rig.must(Command::Add { address: format!("graph{id}:7400") });
        rig.set_silent(id, true);
    }
    rig.set_silent(2, true);
    rig.wait(300);
    settle(&mut rig);
    assert_eq!(rig.loads()[2], 0);
}
