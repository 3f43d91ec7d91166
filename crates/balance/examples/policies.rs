//! Compares ways to deal a step's seeds, on simulated hosts of unequal speed.
//!
//! `cargo run --release -p shoal-balance --example policies` prints the table in journal/balance.md.
//!
//! Each host has three ranks, whose batches share its link equally. A batch first spends some time
//! on its hops, and then moves bytes that grow less than in proportion to its seeds. Both vary at
//! random, and now and then a host pauses. The servers' side is not simulated.

use shoal_balance::{Balancer, Report, sizes};

const HOSTS: usize = 32;
const RANKS: usize = 3 * HOSTS;
const BATCH: u32 = 1024;
const IN_FLIGHT: usize = 2;
const LEAD: usize = IN_FLIGHT + 2;
const TICK_S: f64 = 0.002;
const WARM_UP_S: f64 = 20.0;
const MEASURED_S: f64 = 100.0;

#[derive(Clone, Copy)]
struct Scenario {
    name: &'static str,
    /// The speed of a host's link, where 1 moves a full batch in 60 ms.
    speed: fn(usize, f64) -> f64,
    /// The time that a batch's hops take however few seeds it has.
    fixed_s: f64,
    /// The standard deviation of the logarithm of a batch's costs.
    noise: f64,
    pauses_per_host_s: f64,
    /// The time that a trainer spends on a full batch.
    train_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Policy {
    NoBarrier,
    Even,
    /// Takes seeds from the ranks that waited for their batch.
    Waits,
    /// Sizes in proportion to the latest seeds per second, as LB-BSP does.
    Latest,
    /// The same, with a moving average.
    Average,
    /// The same, counting only the time since the rank's previous batch arrived.
    Busy,
    Balancer,
}

#[derive(Clone, Copy)]
struct Batch {
    seeds: u32,
    asked: f64,
    hops_end: f64,
    link_s: f64,
    done: Option<f64>,
}

fn main() {
    use Policy::*;
    let unequal =
        |host, _| [0.45, 0.55, 0.6].get(host).copied().unwrap_or(0.85 + host as f64 / 100.0);
    let usual = Scenario {
        name: "three slow hosts",
        speed: unequal,
        fixed_s: 0.04,
        noise: 0.15,
        pauses_per_host_s: 0.0,
        train_s: 0.0,
    };
    let scenarios = [
        usual,
        Scenario { name: "the same, twice the noise", noise: 0.3, ..usual },
        Scenario { name: "the same, with pauses", pauses_per_host_s: 0.005, ..usual },
        Scenario { name: "the same, with slow hops", fixed_s: 0.2, ..usual },
        Scenario { name: "equal hosts", speed: |_, _| 1.0, ..usual },
        Scenario {
            name: "a quarter at 40%",
            speed: |host, _| if host % 4 == 0 { 0.4 } else { 1.0 },
            ..usual
        },
        Scenario {
            name: "another slow host every 10 s",
            speed: |host, now| if host == now as usize / 10 { 0.4 } else { 1.0 },
            ..usual
        },
        Scenario {
            name: "every host changes by up to 25% every second",
            speed: |host, now| {
                0.75 + 0.5 * fastrand::Rng::with_seed(host as u64 + 100 * now as u64).f64()
            },
            ..usual
        },
        Scenario { name: "three slow hosts, 300 ms to train", train_s: 0.3, ..usual },
        Scenario { name: "three slow hosts, 600 ms to train", train_s: 0.6, ..usual },
    ];
    let policies = [Even, Waits, Latest, Average, Busy, Balancer];
    println!(
        "| % of the rate without a barrier | {} |",
        policies.map(|it| format!("{it:?}")).join(" | ")
    );
    println!("|{}", " --- |".repeat(policies.len() + 1));
    for scenario in scenarios {
        let rate = |policy| (0..3).map(|seed| simulate(scenario, policy, seed)).sum::<f64>();
        let free = rate(NoBarrier);
        let shares = policies.map(|policy| format!("{:.0}", 100.0 * rate(policy) / free));
        println!("| {} | {} |", scenario.name, shares.join(" | "));
    }
}

/// The seeds that all ranks trained on while the run was measured.
fn simulate(scenario: Scenario, policy: Policy, seed: u64) -> f64 {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut dealer = Dealer::new(policy);
    let mut batches: Vec<Vec<Batch>> = vec![Vec::new(); RANKS];
    // How many batches each rank has trained on, and when it finished the last of them.
    let (mut steps, mut since) = ([0; RANKS], [0.0; RANKS]);
    let (mut paused_until, mut trained) = ([0.0; HOSTS], 0.0);
    for tick in 0..((WARM_UP_S + MEASURED_S) / TICK_S) as usize {
        let now = tick as f64 * TICK_S;
        for (rank, own) in batches.iter_mut().enumerate() {
            // Taking a batch to train on makes room for one more in flight.
            let is_training =
                scenario.train_s > 0.0 && own.get(steps[rank]).is_some_and(|it| it.done.is_some());
            while own.len() < steps[rank] + IN_FLIGHT + usize::from(is_training) {
                let seeds = dealer.sizes.get(own.len()).map_or(BATCH, |sizes| sizes[rank]);
                // Another rank's seeds have less in common with the batch, and are further away.
                let cost = (f64::from(seeds.min(BATCH)) / f64::from(BATCH)).powf(0.8)
                    + f64::from(seeds.saturating_sub(BATCH)) / f64::from(BATCH);
                let mut noisy = |mean: f64| {
                    let normal = (0..12).map(|_| random.f64()).sum::<f64>() - 6.0;
                    mean * (scenario.noise * normal).exp()
                };
                let (hops_end, link_s) =
                    (now + noisy(scenario.fixed_s + 0.04 * cost), noisy(0.06 * cost));
                own.push(Batch { seeds, asked: now, hops_end, link_s, done: None });
            }
        }
        for (host, ranks) in batches.chunks_mut(3).enumerate() {
            if random.f64() < scenario.pauses_per_host_s * TICK_S {
                paused_until[host] = now + 1.0;
            }
            let latest = ranks.iter_mut().flat_map(|own| own.iter_mut().rev().take(IN_FLIGHT + 1));
            let moving =
                latest.filter(|it| it.done.is_none() && now >= it.hops_end.max(paused_until[host]));
            let moving = Vec::from_iter(moving);
            let share = (scenario.speed)(host, now) * TICK_S / moving.len() as f64;
            for batch in moving {
                batch.link_s -= share;
                batch.done = (batch.link_s <= 0.0).then_some(now);
            }
        }
        let train_s = |batch: &Batch| scenario.train_s * f64::from(batch.seeds) / f64::from(BATCH);
        let is_through = |rank: usize| {
            let batch = &batches[rank][steps[rank]];
            batch.done.is_some_and(|done| done.max(since[rank]) + train_s(batch) <= now)
        };
        let through = Vec::from_iter((0..RANKS).filter(|&rank| is_through(rank)));
        if policy != Policy::NoBarrier {
            if through.len() < RANKS {
                continue;
            }
            dealer.observe(&batches, steps[0], since[0], now);
        }
        for rank in through {
            trained +=
                if now >= WARM_UP_S { f64::from(batches[rank][steps[rank]].seeds) } else { 0.0 };
            (steps[rank], since[rank]) = (steps[rank] + 1, now);
        }
    }
    trained
}

struct Dealer {
    policy: Policy,
    balancer: Balancer,
    weights: Vec<f64>,
    /// The batch size of each rank, for each step.
    sizes: Vec<Vec<u32>>,
}

impl Dealer {
    fn new(policy: Policy) -> Self {
        let balancer = Balancer::new(RANKS, BATCH, IN_FLIGHT as u32);
        Self { policy, balancer, weights: vec![1.0; RANKS], sizes: vec![vec![BATCH; RANKS]; LEAD] }
    }

    /// Learns from a step that lasted from `began` until `now`, and deals a later one.
    fn observe(&mut self, batches: &[Vec<Batch>], step: usize, began: f64, now: f64) {
        let mut reports = Vec::new();
        for (own, weight) in batches.iter().zip(&mut self.weights) {
            let Batch { seeds, asked, done, .. } = own[step];
            let done = done.unwrap_or(now);
            let previous = own[..step].last().and_then(|it| it.done).unwrap_or(0.0);
            let speed = |seconds: f64| f64::from(seeds) / f64::from(BATCH) / seconds.max(TICK_S);
            *weight = match self.policy {
                Policy::Waits => *weight * (1.0 - 0.3 * (done - began).max(0.0) / (now - began)),
                Policy::Latest => speed(done - asked),
                Policy::Average => 0.8 * *weight + 0.2 * speed(done - asked),
                Policy::Busy => 1.0 / (0.8 / *weight + 0.2 / speed(done - asked.max(previous))),
                _ => 1.0,
            };
            let train_s_per_seed = (now - done.max(began)) / f64::from(seeds);
            reports.push(Some(Report { seeds, fetch_s: done - asked, train_s_per_seed }));
        }
        self.balancer.observe(&reports);
        let dealt = match self.policy {
            Policy::Balancer => self.balancer.sizes(),
            _ => sizes(&self.weights, BATCH),
        };
        if self.policy == Policy::Waits {
            self.weights = dealt.iter().copied().map(f64::from).collect();
        }
        self.sizes.push(dealt);
    }
}
