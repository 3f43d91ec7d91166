//! Runs scenarios over a range of seeds, and prints one line of JSON for each scenario.

use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use shoal_simulator::{Outcome, presets, run};

/// Runs the client's scheduler against modelled servers. Fails if any read is wrong or late.
#[derive(Parser)]
struct Arguments {
    /// The scenarios to run: `storm` for many random faults, `SERVERSxTRAINERS` such as `16x48`, or a
    /// name from the standard set. By default, the whole standard set.
    scenarios: Vec<String>,
    /// How many seeds to run. Counts are summed over them, and other figures are means.
    #[arg(long, default_value_t = 3)]
    seeds: u64,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
}

fn main() -> ExitCode {
    let Arguments { mut scenarios, seeds, first_seed } = Arguments::parse();
    if scenarios.is_empty() {
        scenarios = presets::COMPARED.map(String::from).into();
    }
    if let Some(unknown) = scenarios.iter().find(|name| presets::named(name, 0).is_none()) {
        eprintln!("there is no scenario {unknown:?}: try storm, or one of {:?}", presets::COMPARED);
        return ExitCode::from(2);
    }
    let run_all = |name: &String| -> Vec<Outcome> {
        let one = |seed| Some(run(&presets::named(name, seed)?, seed));
        (first_seed..first_seed + seeds).into_par_iter().filter_map(one).collect()
    };
    let outcomes: Vec<_> = scenarios.par_iter().map(run_all).collect();
    let mut violations = 0;
    for (name, outcomes) in scenarios.iter().zip(outcomes) {
        let each = (first_seed..).zip(&outcomes);
        for (seed, first) in
            each.filter_map(|(seed, it)| Some((seed, it.violations.first()?))).take(5)
        {
            eprintln!("{name}, seed {seed}: {first}");
        }
        let count = |of: fn(&Outcome) -> u64| outcomes.iter().map(of).sum::<u64>();
        let mean = |of: fn(&Outcome) -> f64| {
            (outcomes.iter().map(of).sum::<f64>() / seeds as f64 * 1000.0).round() / 1000.0
        };
        violations += count(|it| it.violations.len() as u64);
        let line = serde_json::json!({
            "scenario": name,
            "seeds": [first_seed, first_seed + seeds],
            "reads": count(|it| it.reads),
            "failed": count(|it| it.failed),
            "faults": count(|it| it.faults),
            "violations": count(|it| it.violations.len() as u64),
            "batches_per_s": mean(|it| it.batches_per_s),
            "stepped_per_s": mean(|it| it.stepped_per_s),
            "slowest_per_s": mean(|it| it.slowest_per_s),
            "p50_ms": mean(|it| it.p50_ms),
            "p99_ms": mean(|it| it.p99_ms),
            "worst_ms": mean(|it| it.worst_ms),
            "queued_ms": mean(|it| it.queued_ms),
            "worst_queued_ms": mean(|it| it.worst_queued_ms),
            "moved": mean(|it| it.moved),
            "slow_over_mean": mean(|it| it.slow_over_mean),
            "busiest_over_mean": mean(|it| it.busiest_over_mean),
            "link_use": mean(|it| it.link_use),
            "sent_over_used": mean(|it| it.sent_over_used),
            "calls": mean(|it| it.calls),
            "hedges": mean(|it| it.hedges),
        });
        println!("{line}");
    }
    ExitCode::from(u8::from(violations > 0))
}
