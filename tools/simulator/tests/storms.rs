//! A short helping of what `make simulate-reads` runs.

use shoal_simulator::{Outcome, presets, run};

fn outcome(name: &str, seed: u64) -> Outcome {
    run(&presets::named(name, seed).expect("a scenario"), seed)
}

#[test]
fn no_read_is_wrong_or_late_in_a_storm_of_faults() {
    let outcomes: Vec<_> = (0..200).map(|seed| outcome("storm", seed)).collect();
    for (seed, outcome) in outcomes.iter().enumerate() {
        assert_eq!(outcome.violations, [""; 0], "seed {seed}");
    }
    assert!(outcomes.iter().any(|outcome| outcome.failed > 0), "no majority was ever lost");
}

#[test]
fn a_seed_replays() {
    assert_eq!(format!("{:?}", outcome("storm", 7)), format!("{:?}", outcome("storm", 7)));
}

#[test]
fn equal_servers_send_about_as_much() {
    let outcome = outcome("equal", 0);
    assert!(outcome.violations.is_empty() && outcome.busiest_over_mean <= 1.15, "{outcome:?}");
}

#[test]
fn nor_is_one_when_readers_fail_too() {
    for seed in 0..100 {
        assert_eq!(outcome("storm-with-readers", seed).violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn no_read_fails_while_a_zone_with_readers_is_paused() {
    for seed in 0..3 {
        assert_eq!(outcome("readers-zone-paused", seed).failed, 0, "seed {seed}");
    }
}

#[test]
fn no_read_is_wrong_or_late_when_tellers_fail_too() {
    for seed in 0..50 {
        assert_eq!(outcome("storm-with-tellers", seed).violations, [""; 0], "seed {seed}");
    }
}
