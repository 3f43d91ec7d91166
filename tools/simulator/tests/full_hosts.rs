//! Trainers that fill the cores of their servers' hosts, one of which is very slow.

use shoal_simulator::{Outcome, presets, run};

/// The mean of a figure over a few seeds, since a slow host's speed is a matter of chance.
fn mean(name: &str, figure: fn(&Outcome) -> f64) -> f64 {
    let of = |seed| {
        let outcome = run(&presets::named(name, seed).expect("a scenario"), seed);
        assert_eq!(outcome.violations, [""; 0]);
        figure(&outcome)
    };
    (0..3).map(of).sum::<f64>() / 3.0
}

#[test]
fn a_healthy_job_is_not_held_up_by_its_turns() {
    let queued = mean("u8-quarter-short", |it| it.queued_ms / it.p50_ms);
    assert!(queued < 0.02, "batches were queued for {queued} of their time");
}

#[test]
fn balanced_steps_keep_most_of_the_rate() {
    let free = mean("u8-quarter-short", |it| it.batches_per_s);
    let balanced = mean("u8-quarter-short-balanced", |it| it.stepped_per_s);
    assert!(balanced > 0.85 * free, "{balanced} of {free} batches a second");
}
