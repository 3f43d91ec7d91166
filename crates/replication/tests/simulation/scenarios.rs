//! Founding, returning and changing seats, one story a test.

use futures::FutureExt;
use futures::future::BoxFuture;
use shoal_replication::{Error, Group, Role, Waiting};

use crate::world::World;

/// The members, starting with the leader.
fn cast<const N: usize>(world: &World) -> [usize; N] {
    std::array::from_fn(|place| (world.leader().unwrap() + place) % N)
}

fn waiting_for(silent: &[usize]) -> Role {
    let silent = silent.iter().map(usize::to_string).collect();
    Role::Waiting(Waiting::Members { silent })
}

fn expect_standstill(world: &mut World) {
    world.run(1000);
    let before = (world.acknowledged(), world.judge.lock().reads);
    world.run(15_000);
    let after = (world.acknowledged(), world.judge.lock().reads);
    assert_eq!(after, before);
}

fn at_leader(
    world: &mut World,
    call: impl FnOnce(Group) -> BoxFuture<'static, Result<(), Error>>,
) -> Result<(), Error> {
    let outcome = world.ask(world.leader().unwrap(), call);
    world.expect("the call returns", 10_000, |_| outcome.lock().is_some());
    outcome.lock().take().unwrap()
}

fn voters(world: &World) -> Vec<usize> {
    let seats = world.status(world.leader().unwrap()).unwrap().seats;
    seats.iter().filter(|seat| seat.voter).map(|seat| seat.address.parse().unwrap()).collect()
}

#[test]
fn founders_start_in_any_order_and_say_whom_they_wait_for() {
    for founders in 1..=5 {
        for last in 0..founders {
            let mut world = World::new(last as u64, founders, founders);
            let early = world.servers().filter(|server| *server != last);
            early.clone().for_each(|server| world.start(server));
            world.run(3000);
            let expected = Role::Waiting(Waiting::Founders { silent: vec![last.to_string()] });
            early.for_each(|server| assert_eq!(world.standing(server), expected));
            world.start(last);
            world.expect_progress(2000);
            world.expect_health();
        }
    }
}

#[test]
fn wiped_founders_never_found_a_second_group() {
    let mut world = World::serving(0, 3, 3);
    world.servers().for_each(|server| world.kill(server));
    for server in [0, 1] {
        world.disks[server].platter().wipe();
        world.start(server);
    }
    expect_standstill(&mut world);
    world.start(2);
    expect_standstill(&mut world);
    assert_eq!(world.standing(0), Role::Waiting(Waiting::Reseating));
}

#[test]
fn a_lone_founder_that_is_wiped_after_its_group_has_grown_joins_it_again() {
    let mut world = World::serving(12, 1, 3);
    for address in ["1", "2"] {
        let seat = |group: Group| async move {
            group.add_learner(address).await?;
            group.promote(address).await
        };
        at_leader(&mut world, |group| seat(group).boxed()).unwrap();
    }
    world.expect_health();
    world.kill(0);
    world.disks[0].platter().wipe();
    world.start(0);
    world.expect_health();
    assert_eq!(voters(&world), [0, 1, 2]);
}

#[test]
fn the_second_member_may_lose_its_disk_at_any_moment_of_its_promotion() {
    for delay_ms in (0..100).step_by(5) {
        let mut world = World::serving(13, 1, 2);
        at_leader(&mut world, |group| async move { group.add_learner("1").await }.boxed()).unwrap();
        world.expect_health();
        world.ask(0, |group| async move { group.promote("1").await }.boxed());
        world.run(delay_ms);
        world.kill(1);
        world.disks[1].platter().wipe();
        world.run(2000);
        world.start(1);
        world.expect_health();
    }
}

/// C is cut off, A and B acknowledge, A dies, B returns with an old or empty disk, C is back.
#[test]
fn the_trap() {
    for wiped in [false, true] {
        let mut world = World::serving(1, 3, 3);
        let [a, b, c] = cast(&world);
        let old = world.disks[b].platter().clone();
        world.isolate(&[c]);
        world.expect_progress(1000);
        world.kill(a);
        world.kill(b);
        world.disks[b].platter().roll_back(&old);
        if wiped {
            world.disks[b].platter().wipe();
        }
        world.start(b);
        world.network.heal();
        expect_standstill(&mut world);
        let why = if wiped { Role::Waiting(Waiting::Reseating) } else { waiting_for(&[a]) };
        assert_eq!(world.standing(b), why);
        world.start(a);
        world.expect_health();
    }
}

#[test]
fn two_members_restored_from_copies_wait_for_the_third_holder() {
    let mut world = World::serving(2, 5, 5);
    let [a, b, c, d, e] = cast(&world);
    let copies = [b, c].map(|server| (server, world.disks[server].platter().clone()));
    world.isolate(&[d, e]);
    world.expect_progress(1000);
    world.kill(a);
    for (server, copy) in copies {
        world.kill(server);
        world.disks[server].platter().roll_back(&copy);
        world.disks[server].platter().disk_id += 1;
        world.start(server);
    }
    world.network.heal();
    expect_standstill(&mut world);
    assert_eq!(world.standing(b), waiting_for(&[a]));
    world.start(a);
    world.expect_health();
}

/// The race of `token`: the leader holds an acknowledgement that its giver has forgotten.
#[test]
fn a_forgotten_acknowledgement_does_not_complete_a_majority() {
    for seed in 0..10 {
        let mut world = World::serving(seed, 5, 5);
        let [leader, forgetful, late, d, e] = cast(&world);
        let old = world.disks[forgetful].platter().clone();
        world.network.stalls.extend([late, d, e].map(|server| (leader, server)));
        world.run(80);
        world.kill(forgetful);
        world.disks[forgetful].platter().roll_back(&old);
        world.network.cuts.extend([(leader, forgetful), (forgetful, leader)]);
        world.start(forgetful);
        let rejoined = Role::Waiting(Waiting::NoLeader);
        world.expect("it has heard three others", 700, |w| w.standing(forgetful) == rejoined);
        assert_eq!(world.standing(leader), Role::Leader, "the race is over too early");
        // The entry now reaches one of the three, and then the other two elect with the forgetful.
        world.network.heal();
        world.isolate(&[leader, late]);
        world.expect_progress(5000);
        world.network.heal();
        world.expect_health();
    }
}

#[test]
fn a_cold_start_needs_all_of_three_or_four_of_five() {
    for (members, needed) in [(1, 1), (2, 2), (3, 3), (4, 3), (5, 4)] {
        let mut world = World::serving(3, members, members);
        world.servers().for_each(|server| world.lose_power(server));
        (1..needed).for_each(|server| world.start(server));
        expect_standstill(&mut world);
        world.start(0);
        world.expect_progress(4000);
    }
}

#[test]
fn power_lost_everywhere_in_the_middle_of_a_write_loses_nothing_acknowledged() {
    let mut world = World::serving(11, 3, 3);
    world.disks.iter().for_each(|disk| disk.platter().latency_ms = 100..200);
    for _ in 0..10 {
        world.expect_progress(10_000);
        world.servers().for_each(|server| world.lose_power(server));
        world.start_all();
    }
    world.expect_health();
}

#[test]
fn a_cold_start_with_a_minority_of_disks_lost_heals_itself() {
    for members in [3, 5] {
        let mut world = World::serving(4, members, members);
        world.servers().for_each(|server| world.lose_power(server));
        (0..members / 2).for_each(|server| world.disks[server].platter().wipe());
        world.start_all();
        world.expect_health();
        assert_eq!(voters(&world).len(), members);
    }
}

#[test]
fn the_only_holder_of_the_best_log_may_die_during_a_cold_start() {
    let mut world = World::serving(5, 5, 5);
    let leader = world.leader().unwrap();
    world.isolate(&[leader]);
    world.run(200);
    world.servers().for_each(|server| world.kill(server));
    world.network.heal();
    world.start_all();
    world.run(200);
    world.kill(leader);
    world.expect_progress(6000);
}

#[test]
fn a_leader_whose_followers_all_restart_leads_again() {
    for members in [2, 3, 5] {
        let mut world = World::serving(6, members, members);
        let leader = world.leader().unwrap();
        world.servers().filter(|server| *server != leader).for_each(|server| world.kill(server));
        world.run(200);
        world.start_all();
        world.expect_progress(3000);
    }
}

#[test]
fn full_disks_acknowledge_nothing_and_recover_by_themselves() {
    let mut world = World::serving(7, 3, 3);
    let [_, b, c] = cast(&world);
    [b, c].iter().for_each(|server| world.disks[*server].platter().failing = true);
    expect_standstill(&mut world);
    assert!(matches!(world.standing(b), Role::Waiting(Waiting::Disk(_))));
    [b, c].iter().for_each(|server| world.disks[*server].platter().failing = false);
    world.expect_health();
}

#[test]
fn files_that_rot_under_running_members_are_written_again() {
    let mut world = World::new(8, 3, 3);
    world.snapshot_every_entries = 1 << 20;
    world.start_all();
    world.expect_health();
    world.disks.iter().for_each(|disk| (0..5).for_each(|_| disk.platter().damage()));
    world.run(11_000);
    world.servers().for_each(|server| world.lose_power(server));
    world.start_all();
    world.expect_health();
}

#[test]
fn members_complete_their_damaged_logs_and_snapshots_from_each_other() {
    for seed in 0..10 {
        let mut world = World::new(seed, 3, 3);
        world.snapshot_padding_bytes = 3 << 20;
        world.start_all();
        world.expect_health();
        world.run(6000);
        world.servers().for_each(|server| world.lose_power(server));
        for (disk, percent) in world.disks.iter().zip([45, 65, 85]) {
            disk.platter().ruin("log", percent);
        }
        world.disks[seed as usize % 3].platter().ruin("snapshot", 50);
        world.start_all();
        world.expect_health();
    }
}

#[test]
fn members_complete_the_damaged_parts_of_their_snapshots_from_each_other() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3, 3);
        world.start_all();
        world.expect_health();
        world.run(6000);
        world.servers().for_each(|server| world.lose_power(server));
        // This part is the same in all snapshots. It is now sound in none, or only in damaged ones.
        let files = if seed < 10 { ["part-1"; 3] } else { ["snapshot", "part-1", "snapshot"] };
        for ((disk, file), percent) in world.disks.iter().zip(files).zip([20, 50, 80]) {
            disk.platter().ruin(file, percent);
        }
        world.start_all();
        world.expect_health();
    }
}

#[test]
fn a_member_behind_the_start_of_the_log_gets_a_snapshot_in_pieces() {
    let mut world = World::new(9, 3, 3);
    world.snapshot_padding_bytes = 4 << 20;
    world.start_all();
    world.expect_health();
    let [_, behind, _] = cast(&world);
    world.kill(behind);
    world.run(6000);
    world.start(behind);
    world.expect_health();
}

#[test]
fn a_group_grows_moves_and_shrinks() {
    let mut world = World::serving(10, 1, 4);
    assert_eq!(world.standing(1), Role::Waiting(Waiting::NoSeat));
    for (server, address) in [(1, "1"), (2, "2")] {
        at_leader(&mut world, |group| async move { group.add_learner(address).await }.boxed())
            .unwrap();
        world.expect_health();
        assert_eq!(world.standing(server), Role::Learner);
        at_leader(&mut world, |group| async move { group.promote(address).await }.boxed()).unwrap();
    }
    assert_eq!(voters(&world), [0, 1, 2]);

    world.kill(1);
    world.run(1000);
    let refused = at_leader(&mut world, |group| async move { group.remove("2").await }.boxed());
    assert!(matches!(refused, Err(Error::Refused(_))), "{refused:?}");
    at_leader(&mut world, |group| async move { group.replace("1", "3").await }.boxed()).unwrap();
    at_leader(&mut world, |group| async move { group.remove("0").await }.boxed()).unwrap();
    world.start(1);
    world.run(5000);
    assert_eq!(voters(&world), [2, 3]);
    for server in [0, 1] {
        assert_eq!(world.standing(server), Role::Waiting(Waiting::NoSeat));
    }

    at_leader(&mut world, |group| async move { group.replace("2", "1").await }.boxed()).unwrap();
    world.run(2000);
    world.expect_health();
    assert_eq!(voters(&world), [1, 3]);
}

#[test]
fn pieces_that_come_twice_and_late_do_not_cut_a_snapshot_short() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3, 3);
        world.snapshot_padding_bytes = 4200 << 10;
        world.start_all();
        world.expect_health();
        let behind = (world.leader().unwrap() + 1) % 3;
        world.kill(behind);
        world.run(8000);
        (world.network.echo, world.network.delay_ms) = (1.0, 0..100);
        world.start(behind);
        world.expect_health();
    }
}
