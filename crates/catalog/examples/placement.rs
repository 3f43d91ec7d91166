//! Compares placements by arithmetic: how evenly they let load spread, and what they cost in safety.
//!
//! Every partition gets the same demand, which readers divide among its live replicas as well as can be
//! done. A figure of 1.00 means that the busiest server, for its speed, does no more than the mean.

#![allow(clippy::unwrap_used, reason = "an example fails by panicking")]

#[allow(dead_code)]
#[path = "../tests/catalog/rig.rs"]
mod rig;

use std::collections::BTreeSet;
use std::time::Duration;

use rig::Rig;
use shoal_catalog::{Command, repair};
use shoal_types::mix;

const SERVERS: u32 = 64;
const TRIALS: u64 = 200;

/// For each partition, its servers.
type Placement = Vec<Vec<u32>>;

fn main() {
    println!("placement,fatal_pairs,peers,one_dead,four_neighbors_slow,unequal_mean,unequal_worst");
    let ring = |steps: [u32; 3]| -> Placement {
        (0..SERVERS).map(|first| steps.map(|step| (first + step) % SERVERS).into()).collect()
    };
    compare("ring 0 1 2", &ring([0, 1, 2]));
    compare("ring 0 1 3", &ring([0, 1, 3]));
    compare("copysets", &placement(&in_zones(0, 64)));
    compare("copysets in 4 zones", &placement(&in_zones(4, 64)));
    compare("copysets with 256 partitions", &placement(&in_zones(0, 256)));
    for partitions in [256, 1024] {
        compare(&format!("{partitions} partitions scattered"), &scattered(partitions));
    }

    println!("\npartitions,servers_after_growth,moves,fatal_pairs,busiest,fullest");
    for partitions in [64, 256] {
        for servers in [65, 72, 80, 96, 128, 192, 256] {
            let mut rig = in_zones(4, partitions);
            let moves = grow(&mut rig, servers);
            let (placement, speeds) = (placement(&rig), vec![1.0; servers as usize]);
            let most = rig.loads().into_iter().max().unwrap() as f64;
            let fullest = most * f64::from(servers) / f64::from(3 * partitions);
            let (pairs, busiest) = (fatal_pairs(&placement), busiest(&placement, &speeds));
            println!("{partitions},{servers},{moves},{pairs},{busiest:.3},{fullest:.2}");
        }
    }
}

fn compare(name: &str, placement: &Placement) {
    let with =
        |speed: &dyn Fn(u32) -> f64| busiest(placement, &Vec::from_iter((0..SERVERS).map(speed)));
    let one_dead = with(&|server| if server == 0 { 0.0 } else { 1.0 });
    let slow = with(&|server| if server < 4 { 0.25 } else { 1.0 });
    // Speeds differ by up to a factor of two, as those of rented machines do.
    let unequal = |trial: u64| {
        with(&|server| 1.0 + mix(trial << 32 | u64::from(server)) as f64 / u64::MAX as f64)
    };
    let unequal = Vec::from_iter((0..TRIALS).map(unequal));
    let (mean, worst) =
        (unequal.iter().sum::<f64>() / TRIALS as f64, unequal.iter().copied().fold(0.0, f64::max));
    let pairs = fatal_pairs(placement);
    let peers = 2.0 * pairs as f64 / f64::from(SERVERS);
    println!("{name},{pairs},{peers:.1},{one_dead:.3},{slow:.3},{mean:.3},{worst:.3}");
}

/// The pairs of servers whose joint loss leaves some partition without a majority.
fn fatal_pairs(placement: &Placement) -> usize {
    let pairs = placement.iter().flat_map(|on| [(on[0], on[1]), (on[0], on[2]), (on[1], on[2])]);
    BTreeSet::from_iter(pairs.map(|(one, other)| (one.min(other), one.max(other)))).len()
}

/// The busiest server's load for its speed, over the mean. Demand comes in small pieces, and each goes
/// to whichever of its partition's replicas would finish it first.
fn busiest(placement: &Placement, speeds: &[f64]) -> f64 {
    let (mut load, pieces) = (vec![0.0; speeds.len()], 64_000 / placement.len());
    for replicas in placement.iter().cycle().take(pieces * placement.len()) {
        let finish = |server: u32| (load[server as usize] + 1.0) / speeds[server as usize];
        let best = replicas.iter().min_by(|&&a, &&b| finish(a).total_cmp(&finish(b))).unwrap();
        load[*best as usize] += 1.0;
    }
    let mean = load.iter().sum::<f64>() / speeds.iter().sum::<f64>();
    load.iter().zip(speeds).map(|(load, speed)| load / speed / mean).fold(0.0, f64::max)
}

/// Every server has as many replicas, and each partition has three servers drawn at random.
fn scattered(partitions: u32) -> Placement {
    let round = |round: u32| {
        let mut servers = Vec::from_iter(0..SERVERS);
        servers.sort_by_key(|&server| mix(u64::from(round * SERVERS + server)));
        (0..SERVERS as usize)
            .map(move |first| [0, 1, 3].map(|step| servers[(first + step) % servers.len()]).into())
    };
    (0..partitions / SERVERS).flat_map(round).collect()
}

fn in_zones(zones: u32, partitions: u32) -> Rig {
    let mut rig = Rig::founded(SERVERS);
    for server in 0..SERVERS {
        rig.start_in(server, server.checked_rem(zones).map(|zone| zone.to_string()));
    }
    rig.with_graph(partitions)
}

fn placement(rig: &Rig) -> Placement {
    (0..rig.state().layout.placements().len() as u32).map(|id| rig.replicas(id)).collect()
}

/// Adds servers, carries out every move that the catalog plans, and counts them.
fn grow(rig: &mut Rig, servers: u32) -> usize {
    for server in SERVERS..servers {
        rig.must(Command::Add { address: format!("graph{server}:7400") });
        rig.start_in(server, Some((server % 4).to_string()));
    }
    let mut moves = 0;
    loop {
        let planned = repair::plan(rig.state(), Duration::MAX, &Default::default());
        if planned.is_empty() {
            return moves;
        }
        for command in planned {
            let Command::BeginMove { partition, to, .. } = command else { unreachable!() };
            rig.must(command);
            rig.finish_move(partition.0, to.0, rig.state().newest()).unwrap();
            moves += 1;
        }
    }
}
