//! How long commands go unacknowledged when one member fails, in simulated time.

use crate::network::{Cargo, Packet};
use crate::world::World;

const SEEDS: u64 = 10;

/// The longest time without an acknowledgement in the next `duration_ms`.
fn longest_gap_ms(world: &mut World, duration_ms: u64) -> u64 {
    let end_ms = world.now_ms + duration_ms;
    let mut longest_ms = 0;
    while world.now_ms < end_ms {
        let before = world.acknowledged();
        let gap_ms =
            world.expect("a command is acknowledged", 30_000, |w| w.acknowledged() > before);
        longest_ms = longest_ms.max(gap_ms);
    }
    longest_ms
}

type Fault = (&'static str, fn(&mut World, usize));

const FAULTS: [Fault; 9] = [
    ("killed", World::kill),
    ("paused", World::pause),
    ("cut off", |world, server| world.isolate(&[server])),
    ("deaf", |world, server| world.network.cuts.extend(world.servers().map(|s| (s, server)))),
    ("mute", |world, server| world.network.cuts.extend(world.servers().map(|s| (server, s)))),
    ("disk full", |world, server| world.disks[server].platter().failing = true),
    ("disk hung", |world, server| world.disks[server].platter().latency_ms = 60_000..60_001),
    ("restarted", |world, server| {
        world.kill(server);
        world.start(server);
    }),
    ("wiped", |world, server| {
        world.kill(server);
        world.disks[server].platter().wipe();
        world.start(server);
    }),
];

fn gaps_ms(fault: &Fault, choose: fn(usize, usize) -> usize) -> Vec<u64> {
    let runs = [3, 5].into_iter().flat_map(|members| (0..SEEDS).map(move |seed| (members, seed)));
    let gaps = runs.map(|(members, seed)| {
        let mut world = World::serving(seed, members, members);
        let server = choose(world.leader().unwrap(), members);
        fault.1(&mut world, server);
        longest_gap_ms(&mut world, 6000)
    });
    let mut gaps: Vec<_> = gaps.collect();
    gaps.sort();
    gaps
}

#[test]
fn a_failed_leader_is_replaced_within_two_seconds() {
    for fault in &FAULTS {
        let gaps = gaps_ms(fault, |leader, _| leader);
        let (median, longest) = (gaps[gaps.len() / 2], gaps[gaps.len() - 1]);
        println!("leader {}: median {median} ms, longest {longest} ms", fault.0);
        assert!(longest <= 2000, "leader {}: {gaps:?}", fault.0);
    }
}

#[test]
fn a_leader_that_hands_over_needs_no_election_timeout() {
    for (members, seed) in [3, 5].into_iter().flat_map(|n| (0..SEEDS).map(move |seed| (n, seed))) {
        let mut world = World::serving(seed, members, members);
        // Each leader in turn, as in a rolling restart, so that later heirs meet new tokens.
        for _ in 0..members {
            let leader = world.leader().unwrap();
            let (term, ended) = (world.status(leader).unwrap().term, world.hand_over(leader));
            let mut gap_ms = world.expect("it has handed over", 2000, |_| ended.lock().is_some());
            world.kill(leader);
            gap_ms += longest_gap_ms(&mut world, 2000);
            assert!(gap_ms <= 300, "{members} members, seed {seed}: {gap_ms} ms");
            assert_eq!(world.status(world.leader().unwrap()).unwrap().term, term + 1);
            world.start(leader);
            world.expect_health();
        }
    }
}

#[test]
fn a_leader_hands_over_to_a_last_resort_only_if_there_is_no_other() {
    for (seed, has_other) in (0..SEEDS).map(|seed| (seed, seed % 3 > 0)) {
        let mut world = World::serving(seed, 5, 5);
        let leader = world.leader().unwrap();
        let before = world.status(leader).unwrap();
        let others = before.seats.into_iter().map(|seat| seat.address);
        let mut last_resorts =
            Vec::from_iter(others.filter(|it| Some(it) != before.leader.as_ref()));
        let preferred = last_resorts.pop_if(|_| has_other);
        world.ask(leader, |group| {
            Box::pin(async move {
                group.hand_over(&last_resorts).await;
                Ok(())
            })
        });
        world.run(2000);
        let successor = world.status(leader).unwrap().leader;
        assert!(successor.is_some() && successor != before.leader, "seed {seed}");
        assert!(!has_other || successor == preferred, "seed {seed}");
    }
}

#[test]
fn a_failed_follower_holds_nothing_up() {
    for fault in &FAULTS {
        let gaps = gaps_ms(fault, |leader, members| (leader + 1) % members);
        assert!(gaps.iter().all(|gap| *gap <= 200), "follower {}: {gaps:?}", fault.0);
    }
}

#[test]
fn stalls_and_returning_followers_cause_no_election() {
    let mut world = World::serving(0, 5, 5);
    let leader = world.leader().unwrap();
    let term = world.status(leader).unwrap().term;
    for server in world.servers().cycle().take(20) {
        world.pause(server);
        world.run(if server == leader { 600 } else { 3000 });
        world.resume(server);
        world.run(300);
    }
    world.isolate(&[(leader + 1) % 5]);
    world.run(10_000);
    world.network.heal();
    world.expect_health();
    assert_eq!((world.leader(), world.status(leader).unwrap().term), (Some(leader), term));
}

#[test]
fn slow_disks_everywhere_still_elect_a_leader() {
    for (seed, latency_ms) in [100..200, 300..500, 600..1200].into_iter().enumerate() {
        let mut world = World::serving(seed as u64, 5, 5);
        world.disks.iter().for_each(|disk| disk.platter().latency_ms = latency_ms.clone());
        world.kill(world.leader().unwrap());
        world.run(3000);
        println!("fsyncs of {latency_ms:?} ms: {} ms", 3000 + world.expect_progress(30_000));
    }
}

/// Kills the leader of five, and has `rival` run for election without any of its requests for votes arriving.
/// Returns the member that the other three then elect, in the same term.
fn elect_beside(world: &mut World, rival: usize) -> usize {
    let leader = world.leader().unwrap();
    let term = world.status(rival).unwrap().term;
    let others = Vec::from_iter(world.servers().filter(|&it| it != rival && it != leader));
    world.kill(leader);
    world.run(100);
    for &one in &others {
        world.network.cuts.extend(others.iter().map(|&other| (one, other)));
        world.network.stalls.insert((one, rival));
    }
    let is_reply = |it: &&Packet| it.to == rival && matches!(it.cargo, Cargo::Response(..));
    world.expect("the rival's pre-vote is answered", 5000, |world| {
        world.network.outbox.lock().iter().filter(is_reply).count() >= others.len()
    });
    world.network.stalls.clear();
    world.network.cuts.extend(others.iter().map(|&other| (rival, other)));
    world.expect("the rival runs", 1000, |world| world.status(rival).unwrap().term > term);
    world.network.heal();
    world.isolate(&[rival]);
    world.expect_progress(5000);
    world.leader().unwrap()
}

#[test]
fn a_winner_that_a_rival_deposes_is_elected_again_without_a_timeout() {
    let mut depositions = 0;
    for seed in 0..4 * SEEDS {
        let mut world = World::serving(seed, 5, 5);
        let rival = (world.leader().unwrap() + 1) % 5;
        let winner = elect_beside(&mut world, rival);
        let term = world.status(winner).unwrap().term;
        world.network.heal();
        let gap_ms = longest_gap_ms(&mut world, 3000);
        assert!(gap_ms <= 250, "seed {seed}: {gap_ms} ms");
        // The rival's ballot is the higher one in about half of the runs.
        depositions += u64::from(world.status(winner).unwrap().term > term);
    }
    assert!(depositions > 0);
}

#[test]
fn a_winner_that_was_away_does_not_depose_the_rival_that_has_won_since() {
    for seed in 0..4 * SEEDS {
        let mut world = World::serving(seed, 5, 5);
        let rival = (world.leader().unwrap() + 1) % 5;
        let winner = elect_beside(&mut world, rival);
        world.pause(winner);
        world.network.heal();
        world.expect_progress(5000);
        let leader = world.leader().unwrap();
        let term = world.status(leader).unwrap().term;
        world.resume(winner);
        world.run(3000);
        assert_eq!((world.leader(), world.status(leader).unwrap().term), (Some(leader), term));
    }
}

#[test]
fn a_member_that_is_short_of_memory_helps_out_within_three_seconds() {
    for (name, fault) in &FAULTS[..5] {
        for (members, seed) in [(3, 0), (5, 0), (5, 1), (5, 2)] {
            let mut world = World::new(seed, members, members);
            world.heed_memory();
            world.start_all();
            world.expect_health();
            world.free_memory[0] = 0;
            world.expect("it falls behind", 30_000, |world| {
                (world.status(0).unwrap().applied.0 as usize) + 100 < world.acknowledged()
            });
            let leader = world.leader().unwrap();
            fault(&mut world, leader);
            let gap_ms = longest_gap_ms(&mut world, 6000);
            assert!(gap_ms < 3000, "{gap_ms} ms after the leader of {members} was {name}");
        }
    }
}

#[test]
fn members_that_are_short_of_memory_say_so_only_while_too_few_others_have_room() {
    for seed in 0..3 {
        let mut world = World::new(seed, 5, 5);
        world.heed_memory();
        world.start_all();
        world.expect_health();
        world.free_memory[..2].fill(0);
        world.run(5000);
        let stays = |world: &mut World, has_shortfall| {
            for _ in 0..50 {
                world.run(100);
                assert_eq!(world.has_shortfall(), has_shortfall);
            }
            world.expect_progress(5000);
        };
        stays(&mut world, false);
        world.kill(4);
        world.expect("one says that it is short", 3000, World::has_shortfall);
        stays(&mut world, true);
        world.free_memory[0] = u64::MAX;
        world.expect("neither does", 5000, |world| !world.has_shortfall());
        stays(&mut world, false);
    }
}

#[test]
fn a_member_that_is_needed_and_short_of_memory_shortens_its_log() {
    let mut world = World::new(0, 1, 1);
    world.heed_memory();
    (world.snapshot_every_entries, world.snapshot_padding_bytes) = (1 << 40, 0);
    world.start_all();
    world.expect_health();
    world.free_memory[0] = 0;
    for _ in 0..3 {
        let command = vec![0; 1 << 20].into();
        world.ask(0, |group| Box::pin(async move { group.propose(command).await.map(drop) }));
    }
    world.expect("it says that it is short", 3000, World::has_shortfall);
    world.expect("it has room again", 60_000, |world| !world.has_shortfall());
}
