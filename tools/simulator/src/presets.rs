//! The scenarios that the command line and the tests run.

use crate::clock::{MILLISECOND, SECOND};
use crate::cores::Sharing;
use crate::scenario::{Batch, Faults, Layout, Machines, Scenario};

/// The standard set of scenarios, on which changes to the scheduler's policies are compared.
pub const COMPARED: [&str; 22] = [
    "equal",
    "unequal",
    "home",
    "half-load",
    "slow",
    "cut",
    "faults",
    "cold",
    "overload",
    "production",
    "fast-half-load",
    "fast-pauses",
    "fast-slow",
    "fast-cut",
    "fast-isolated",
    "few-trainers",
    "beside",
    "barrier",
    "barrier-shuffled",
    "barrier-duplex",
    "zone-killed",
    "zone-paused",
];

/// Small virtual machines, whose cores also move their packets. Measured without Shoal, such a machine
/// moved 220 MB or 5,000 small calls a second for each core, and at most 475 MB/s in all, with a round
/// trip of 1 ms.
const SMALL: Machines = Machines {
    server_cores: 2.0,
    trainer_cores: 1,
    speed_spread: 2.0,
    link_bytes_per_s: 475e6,
    round_trip: MILLISECOND,
    call_ns: 200e3,
    byte_ns: 4.8,
    edge_ns: 45.0,
    handshake_ns: 1e6,
    sharing: None,
};

/// Virtual machines with five cores, each for a server and three trainers. The link's speed is for both
/// directions together, and already allows for the CPU time that the network takes.
const HOSTS: Machines =
    Machines { link_bytes_per_s: 950e6, byte_ns: 0.8, edge_ns: 25.0, call_ns: 50e3, ..SMALL };

/// Virtual machines with four cores, each for a server and three or four trainers, at the costs that U8 had on 64 of them.
const FOUR_CORES: Machines = Machines {
    server_cores: 4.0,
    trainer_cores: 2,
    speed_spread: 1.3,
    link_bytes_per_s: 1050e6,
    call_ns: 100e3,
    byte_ns: 1.1,
    edge_ns: 120.0,
    sharing: Some(Sharing { cores: 3.7, tunnel_threads: 2.5, steal: 0.08, very_slow: 1 }),
    ..SMALL
};

/// Servers with links of 25 Gbit/s and enough cores to fill them.
const LARGE: Machines = Machines {
    server_cores: 16.0,
    trainer_cores: 2,
    speed_spread: 1.0,
    link_bytes_per_s: 3.1e9,
    round_trip: MILLISECOND / 5,
    call_ns: 15e3,
    byte_ns: 0.25,
    edge_ns: 25.0,
    handshake_ns: 0.3e6,
    sharing: None,
};

/// A batch of 1,024 seeds with fanouts 15, 10 and 5 on the benchmark's graph of 100 million edges (size
/// M). Its rows are those that miss a cache of 2% of all rows.
fn batch_of_m() -> Batch {
    let hops = vec![(1024, 12), (11_000, 9), (90_000, 5)];
    Batch { seeds: 1024, hops, rows: 290_000, row_bytes: 264, edge_bytes: 4, home_share: 0.0, mixed: false }
}

/// Such a batch on the benchmark's graph of a billion edges (size L).
fn batch_of_l() -> Batch {
    Batch { hops: vec![(1024, 12), (12_000, 10), (110_000, 5)], rows: 360_000, ..batch_of_m() }
}

/// Such a batch on a graph a quarter the size of L, with seeds from the trainer's home partition.
fn batch_of_home() -> Batch {
    Batch { rows: 200_000, home_share: 0.3, ..batch_of_m() }
}

/// A batch of U8 on L: 1.15 million nodes and 234 MB.
fn batch_of_u8() -> Batch {
    let hops = vec![(1024, 17), (17_000, 11), (190_000, 6)];
    Batch { hops, rows: 1_070_000, row_bytes: 188, edge_bytes: 24, ..batch_of_m() }
}

fn cluster(servers: usize, trainers: usize, machines: Machines, batch: Batch) -> Scenario {
    Scenario {
        servers,
        partitions: servers,
        has_readers: false,
        has_tellers: false,
        voter_speed: 1.0,
        trainers,
        in_flight: 2,
        batches_per_s: None,
        barrier: false,
        balance: false,
        takes_turns: false,
        timeout: 5 * SECOND,
        layout: Layout::Apart,
        machines,
        batch,
        faults: Faults::None,
        warm_up: 10 * SECOND,
        duration: 30 * SECOND,
    }
}

/// A scenario by its name. A name such as `16x48` means 16 small servers and 48 trainers, with the
/// batches of `batch_of_m`. Only the storms depend on the seed.
pub fn named(name: &str, seed: u64) -> Option<Scenario> {
    let equal = Machines { speed_spread: 1.0, ..SMALL };
    let full_size = |machines| cluster(64, 200, machines, batch_of_l());
    let sixteen = cluster(16, 48, SMALL, batch_of_m());
    let half_load = Scenario { batches_per_s: Some(35.0), in_flight: 3, ..sixteen.clone() };
    let production = |servers, trainers| Scenario {
        warm_up: SECOND,
        duration: 4 * SECOND,
        ..cluster(servers, trainers, LARGE, Batch { row_bytes: 1032, ..batch_of_l() })
    };
    let fast = Scenario {
        batches_per_s: Some(50.0),
        duration: 15 * SECOND,
        warm_up: 3 * SECOND,
        ..production(16, 48)
    };
    let beside = Scenario {
        layout: Layout::Beside { coupling: 1.0 },
        ..cluster(16, 48, HOSTS, batch_of_home())
    };
    let barrier = Scenario { barrier: true, ..beside.clone() };
    Some(match name {
        "beside" => beside,
        "barrier" => barrier,
        "barrier-shuffled" => Scenario { batch: batch_of_m(), ..barrier },
        // Each direction of a link has half of the capacity to itself.
        "barrier-duplex" => Scenario {
            layout: Layout::Beside { coupling: 0.0 },
            machines: Machines { link_bytes_per_s: HOSTS.link_bytes_per_s / 2.0, ..HOSTS },
            ..barrier
        },
        "zone-killed" => Scenario { faults: Faults::ZoneKilled, ..beside },
        "zone-paused" => Scenario { faults: Faults::ZonePaused, ..beside },
        "fast-half-load" => fast,
        "fast-pauses" => Scenario { faults: Faults::Pauses, ..fast },
        "fast-slow" => Scenario { faults: Faults::Slow, ..fast },
        "fast-cut" => Scenario { faults: Faults::Cut, ..fast },
        "fast-isolated" => Scenario { faults: Faults::Isolated, ..fast },
        "equal" => full_size(equal),
        "unequal" => full_size(SMALL),
        "home" => {
            cluster(64, 200, equal, Batch { rows: 220_000, home_share: 0.23, ..batch_of_l() })
        }
        "half-load" => half_load,
        "pauses" => Scenario { faults: Faults::Pauses, ..half_load },
        "slow" => Scenario { faults: Faults::Slow, ..half_load },
        "cut" => Scenario { faults: Faults::Cut, ..sixteen },
        "faults" => Scenario { faults: Faults::Survivable(1.0), ..full_size(SMALL) },
        // No trainer's cache has anything in it yet.
        "cold" => Scenario {
            warm_up: 0,
            duration: 5 * SECOND,
            ..cluster(64, 200, SMALL, Batch { rows: 520_000, ..batch_of_l() })
        },
        "overload" => cluster(16, 128, SMALL, batch_of_m()),
        "production" => production(64, 200),
        "few-trainers" => production(256, 4),
        "storm" => storm(seed),
        "storm-with-readers" => {
            let storm = storm(seed);
            let partitions = storm.partitions.min(storm.servers / 3 * 3);
            Scenario { servers: 3 * storm.servers, partitions, has_readers: true, ..storm }
        }
        "storm-with-tellers" => {
            let storm = named("storm-with-readers", seed)?;
            let batch = Batch { seeds: 128, ..storm.batch.clone() };
            Scenario { has_tellers: true, batch, ..storm }
        }
        "busy-voters-248" => busy_voters(248, false),
        "busy-voters-1000" => busy_voters(1000, false),
        "tellers-248" => busy_voters(248, true),
        "tellers-1000" => busy_voters(1000, true),
        "tellers-zone-paused" => Scenario { faults: Faults::ZonePaused, ..busy_voters(248, true) },
        "one-core-64" => one_core(64, false),
        "one-core-248" => one_core(248, false),
        "readers-64" => one_core(64, true),
        "readers-zone-paused" => Scenario { faults: Faults::ZonePaused, ..one_core(96, true) },
        "readers-248-zone-paused" => Scenario { faults: Faults::ZonePaused, ..one_core(248, true) },
        "readers-248" => one_core(248, true),
        "readers-1000" => one_core(1000, true),
        _ if name.starts_with("u8") => u8(name)?,
        _ => {
            let (servers, trainers) = name.split_once('x')?;
            let servers = servers.parse().ok().filter(|&servers| servers >= 3)?;
            cluster(servers, trainers.parse().ok()?, SMALL, batch_of_m())
        }
    })
}

/// 200 trainers of U8 beside 64 servers. Words after `u8`, as in `u8-rough-barrier`, each change one thing.
fn u8(name: &str) -> Option<Scenario> {
    let mut it = Scenario {
        layout: Layout::Beside { coupling: 1.0 },
        takes_turns: true,
        timeout: 20 * SECOND,
        warm_up: 30 * SECOND,
        duration: 75 * SECOND,
        ..cluster(64, 200, FOUR_CORES, batch_of_u8())
    };
    for word in name.split('-').skip(1) {
        let sharing = it.machines.sharing.as_mut()?;
        match word {
            "barrier" => it.barrier = true,
            "balanced" => (it.barrier, it.balance) = (true, true),
            "rough" => (sharing.steal, sharing.very_slow) = (0.13, 4),
            "equal" => (sharing.steal, sharing.very_slow, it.machines.speed_spread) = (0.0, 0, 1.0),
            "unadmitted" => it.takes_turns = false,
            "hurried" => it.timeout = 5 * SECOND,
            "overload" => it.in_flight = 12,
            "stall" => {
                it.faults = Faults::Stall(it.timeout + 2 * SECOND);
                it.warm_up = it.timeout + 17 * SECOND;
                it.duration = it.warm_up + 15 * SECOND;
            }
            "zone" => it.faults = Faults::ZoneKilled,
            "start" => (it.warm_up, it.duration) = (0, 15 * SECOND),
            "quarter" => (it.servers, it.partitions, it.trainers) = (16, 16, 50),
            "short" => (it.warm_up, it.duration) = (15 * SECOND, 45 * SECOND),
            "long" => it.duration += 60 * SECOND,
            _ => return None,
        }
    }
    Some(it)
}

/// Machines of one core, each with a trainer that asks for rows of 8 bits.
fn one_core(servers: usize, has_readers: bool) -> Scenario {
    let machines = Machines { server_cores: 0.5, link_bytes_per_s: 220e6, ..SMALL };
    Scenario {
        partitions: if has_readers { 24 } else { servers },
        has_readers,
        layout: Layout::Beside { coupling: 1.0 },
        duration: 20 * SECOND,
        ..cluster(servers, servers, machines, Batch { row_bytes: 72, ..batch_of_l() })
    }
}

/// Such machines with a zone killed. A call costs what was measured on them with TLS, and writes take half of each
/// voter's time.
fn busy_voters(servers: usize, has_tellers: bool) -> Scenario {
    let idle = one_core(servers, true);
    let machines = Machines { call_ns: 450e3, handshake_ns: 2e6, ..idle.machines };
    Scenario { has_tellers, voter_speed: 0.5, machines, faults: Faults::ZoneKilled, ..idle }
}

/// A small cluster of any shape, with reads of every kind and many faults.
fn storm(seed: u64) -> Scenario {
    let mut random = fastrand::Rng::with_seed(seed);
    let (servers, trainers) = (random.usize(3..=12), random.usize(1..=6));
    let seeds = 1 << random.u32(..8);
    let hops = (0..random.usize(..=2)).map(|hop| (seeds << (2 * hop), 4)).collect();
    let batch = Batch { seeds, hops, rows: 64 * seeds, mixed: true, ..batch_of_m() };
    let rate = 0.5 + 2.0 * random.f64();
    Scenario {
        partitions: random.usize(1..=2 * servers),
        in_flight: random.usize(1..=6),
        batches_per_s: Some(8.0 * trainers as f64),
        faults: if random.bool() { Faults::Survivable(rate) } else { Faults::Harsh(rate) },
        warm_up: 0,
        duration: 20 * SECOND,
        ..cluster(servers, trainers, SMALL, batch)
    }
}
