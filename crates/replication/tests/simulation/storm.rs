//! Faults drawn from a seed, on top of each other, and then calm, in which the group must heal.
//!
//! Any number of servers may be down, paused, cut off or out of power. One at a time may have
//! forgotten something, which is what the group promises to survive whatever else happens.

use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::FutureExt;
use rand::Rng;
use rand::seq::IndexedRandom;
use shoal_replication::{Role, Waiting};

use crate::disk::Platter;
use crate::world::World;

const FAULTS_PER_RUN: usize = 30;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Restart,
    PowerLoss,
    PowerLossOfAll,
    Pause,
    Isolate,
    IsolateWithFollower,
    Deafen,
    Mute,
    CutLinks,
    LoseAndDelay,
    FailDisk,
    SlowDisk,
    Wipe,
    RollBack,
    Damage,
    ChangeSeats,
    Mend,
    MendAll,
}

#[rustfmt::skip]
const DECK: &[Fault] = { use Fault::*; &[
    Kill, Restart, PowerLoss, PowerLossOfAll, Pause, Isolate, IsolateWithFollower, Deafen, Mute,
    CutLinks, LoseAndDelay, FailDisk, SlowDisk, Wipe, RollBack, RollBack, RollBack, Damage,
    ChangeSeats, ChangeSeats, Mend, Mend, Mend, MendAll, MendAll, MendAll, MendAll, MendAll,
] };

struct Storm {
    world: World,
    /// Earlier states of each disk.
    copies: Vec<Vec<Platter>>,
    /// The server that has forgotten something and is not known to have recovered, and since when.
    forgetful: Option<(usize, u64)>,
    /// With fewer than three members, no lost disk can be made up for.
    may_forget: bool,
    /// Whether the leader begins to hand over around every fault.
    hands_over: bool,
    /// Whether the storm ends with damage to the files of all servers at once.
    ends_in_ruin: bool,
    /// Whether a new choice of servers is short of memory at every fault.
    lacks_memory: bool,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let founders = [3, 5, 3, 5, 4, 5, 3, 5, 2, 1][seed as usize % 10];
        let mut world = World::new(seed, founders, founders + 1);
        world.snapshot_every_entries = *[8, 64, 1024].choose(&mut world.chance).unwrap();
        let copies = world.servers().map(|_| Vec::new()).collect();
        // Until the group exists, nobody may forget either.
        Self {
            world,
            copies,
            forgetful: Some((0, 0)),
            may_forget: founders >= 3,
            hands_over: false,
            ends_in_ruin: false,
            lacks_memory: false,
        }
    }

    fn blow(mut self) -> World {
        for server in self.world.servers().rev() {
            self.world.start(server);
            let gap_ms = self.world.chance.random_range(0..400);
            self.run(gap_ms);
        }
        for _ in 0..FAULTS_PER_RUN {
            let fault = *DECK.choose(&mut self.world.chance).unwrap();
            let anyone = self.world.chance.random_range(self.world.servers());
            let leader = self.world.leader().filter(|_| self.world.chance.random_ratio(1, 3));
            self.change_memory();
            self.hand_over();
            self.strike(fault, leader.unwrap_or(anyone));
            self.hand_over();
            let longest_ms = *[50, 1000, 3000, 5000].choose(&mut self.world.chance).unwrap();
            let gap_ms = self.world.chance.random_range(0..longest_ms);
            self.run(gap_ms);
        }
        if self.ends_in_ruin {
            return self.ruin();
        }
        self.strike(Fault::MendAll, 0);
        if self.lacks_memory {
            (0..10).for_each(|_| _ = self.world.expect_progress(20_000));
            self.world.free_memory.fill(u64::MAX);
        }
        self.world.expect_health();
        self.world
    }

    fn change_memory(&mut self) {
        if self.lacks_memory {
            let World { free_memory, chance, .. } = &mut self.world;
            free_memory.fill_with(|| if chance.random() { 0 } else { u64::MAX });
            self.world.tell(format!("free memory: {:?}", self.world.free_memory));
        }
    }

    /// The group may then wait for good, or announce a new history. But it must lose nothing in silence.
    fn ruin(mut self) -> World {
        for server in self.world.servers() {
            self.world.lose_power(server);
            self.world.disks[server].platter().ruin_anywhere();
        }
        self.strike(Fault::MendAll, 0);
        let (until_ms, goal) = (self.world.now_ms + 10_000, self.world.acknowledged() + 20);
        self.world.expect("the time is up", 20_000, |world| {
            world.was_put_back() || world.acknowledged() > goal || world.now_ms >= until_ms
        });
        self.world
    }

    fn hand_over(&mut self) {
        if let Some(leader) = self.world.leader().filter(|_| self.hands_over)
            && self.world.chance.random()
        {
            self.world.tell(format_args!("hand over from {leader}"));
            self.world.hand_over(leader);
            let gap_ms = self.world.chance.random_range(0..60);
            self.world.run(gap_ms);
        }
    }

    fn run(&mut self, duration_ms: u64) {
        let acknowledged = self.world.acknowledged();
        self.world.run(duration_ms);
        let world = &self.world;
        for server in world.servers() {
            self.copies[server].push(world.disks[server].platter().clone());
        }
        self.forgetful.take_if(|(server, since_ms)| {
            let recovered = world.status(*server).is_some_and(|status| {
                status.role.is_serving() || status.role == Role::Waiting(Waiting::NoSeat)
            });
            let is_recent = world.now_ms < *since_ms + 1000;
            recovered && !is_recent && world.is_healthy() && world.acknowledged() > acknowledged
        });
    }

    fn strike(&mut self, fault: Fault, server: usize) {
        let world = &mut self.world;
        world.tell(format_args!("{fault:?} {server}"));
        let servers = world.servers();
        match fault {
            Fault::Kill => world.kill(server),
            Fault::Restart => {
                world.kill(server);
                world.start(server);
            }
            Fault::PowerLoss => world.lose_power(server),
            Fault::PowerLossOfAll => {
                servers.for_each(|server| world.lose_power(server));
                world.start_all();
            }
            Fault::Pause => world.pause(server),
            Fault::Isolate => world.isolate(&[server]),
            Fault::IsolateWithFollower => world.isolate(&[server, (server + 1) % servers.end]),
            Fault::Deafen => world.network.cuts.extend(servers.map(|other| (other, server))),
            Fault::Mute => world.network.cuts.extend(servers.map(|other| (server, other))),
            Fault::CutLinks => {
                let links = servers.clone().flat_map(|a| servers.clone().map(move |b| (a, b)));
                world.network.cuts = links.filter(|_| world.chance.random_ratio(1, 4)).collect();
            }
            Fault::LoseAndDelay => {
                world.network.loss = world.chance.random_range(0.0..0.2);
                world.network.echo = world.chance.random_range(0.0..0.2);
                world.network.delay_ms = 0..world.chance.random_range(1..300);
            }
            Fault::FailDisk => world.disks[server].platter().failing = true,
            Fault::SlowDisk => world.disks[server].platter().latency_ms = 0..1500,
            Fault::Wipe | Fault::RollBack | Fault::Damage => self.forget(fault, server),
            Fault::ChangeSeats => self.change_seats(server),
            Fault::Mend => self.mend(server),
            Fault::MendAll => {
                world.network.heal();
                servers.for_each(|server| self.mend(server));
            }
        }
    }

    fn forget(&mut self, fault: Fault, server: usize) {
        if !self.may_forget || self.forgetful.is_some_and(|(other, _)| other != server) {
            return self.world.tell("(left out)");
        }
        let world = &mut self.world;
        self.forgetful = Some((server, world.now_ms));
        world.kill(server);
        let mut platter = world.disks[server].platter();
        match fault {
            Fault::RollBack => {
                platter.roll_back(self.copies[server].choose(&mut world.chance).unwrap())
            }
            Fault::Damage => platter.damage(),
            _ => platter.wipe(),
        }
        drop(platter);
        world.start(server);
    }

    /// Seats the server if it has no seat, in place of another or besides; otherwise removes it.
    fn change_seats(&mut self, server: usize) {
        let world = &mut self.world;
        let Some(leader) = world.leader() else { return };
        let seats = world.status(leader).unwrap().seats;
        let voters: Vec<_> =
            seats.into_iter().filter(|seat| seat.voter).map(|s| s.address).collect();
        let address = server.to_string();
        let old = voters.choose(&mut world.chance).unwrap().clone();
        let swap = voters.len() >= 5 || world.chance.random();
        world.ask(leader, |group| {
            async move {
                if !voters.contains(&address) && swap {
                    group.replace(&old, &address).await
                } else if !voters.contains(&address) {
                    group.add_learner(&address).await?;
                    group.promote(&address).await
                } else if voters.len() >= 5 {
                    group.remove(&address).await
                } else {
                    Ok(())
                }
            }
            .boxed()
        });
    }

    fn mend(&mut self, server: usize) {
        let world = &mut self.world;
        world.network.cuts.retain(|&(from, to)| from != server && to != server);
        let mut platter = world.disks[server].platter();
        (platter.failing, platter.latency_ms) = (false, 0..8);
        drop(platter);
        world.resume(server);
        world.start(server);
    }
}

#[test]
fn no_storm_loses_a_command_or_stops_the_group_for_good() {
    weather(Storm::new);
}

#[test]
fn nor_does_a_storm_in_which_leaders_keep_handing_over() {
    weather(|seed| Storm { hands_over: true, ..Storm::new(seed) });
}

#[test]
fn damage_to_the_files_of_all_members_after_a_storm_loses_no_command_in_silence() {
    weather(|seed| Storm { may_forget: false, ends_in_ruin: true, ..Storm::new(seed) });
}

#[test]
fn nor_does_a_storm_in_which_members_are_short_of_memory() {
    weather(|seed| {
        let mut storm = Storm { lacks_memory: true, ..Storm::new(seed) };
        storm.world.heed_memory();
        storm
    });
}

fn weather(storm: fn(u64) -> Storm) {
    let seeds = std::env::var("SHOAL_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("SHOAL_SEEDS is a range such as 0..100");
    let (next, end) = (AtomicU64::new(first.parse().unwrap()), end.parse().unwrap());
    let [commands, reads, simulated_ms] = [(); 3].map(|()| AtomicU64::new(0));
    let failed = parking_lot::Mutex::new(Vec::new());
    let work = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|s| *s < end) {
            let Ok(world) = catch_unwind(|| storm(seed).blow()) else {
                failed.lock().push(seed);
                continue;
            };
            commands.fetch_add(world.acknowledged() as u64, Relaxed);
            reads.fetch_add(world.judge.lock().reads, Relaxed);
            simulated_ms.fetch_add(world.now_ms, Relaxed);
        }
    };
    let threads = std::thread::available_parallelism().unwrap().get().div_ceil(2);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let hours = simulated_ms.into_inner() as f64 / 3.6e6;
    println!("seeds {seeds}: {hours:.1} simulated hours, {commands:?} commands, {reads:?} reads");
    assert_eq!(failed.into_inner(), [0u64; 0], "these seeds failed");
}

/// Tokio wakes the watchers of a channel in an order that only an unstable setting can seed.
#[cfg(tokio_unstable)]
#[test]
fn a_seed_replays() {
    for seed in 0..10 {
        let [first, second] = [(); 2].map(|()| Storm::new(seed).blow());
        assert_eq!(first.story, second.story);
        assert_eq!(first.judge.lock().history, second.judge.lock().history);
    }
}
