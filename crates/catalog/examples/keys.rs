//! Runs the catalog through 75 simulated minutes at 20,000 writes a second, and prints what it costs.
//!
//! `cargo run --release -p shoal-catalog --example keys`

use std::collections::HashSet;
use std::time::{Duration, Instant};

use shoal_catalog::{Command, Commit, Digest};

#[allow(dead_code, clippy::unwrap_used, reason = "this uses a part of the tests' helper")]
#[path = "../tests/catalog/rig.rs"]
mod rig;

const ENTRIES_A_SECOND: u64 = 40;
const WRITES_AN_ENTRY: u64 = 500;
/// As a server does.
const SNAPSHOT_EVERY: u64 = 4_096;

fn main() {
    let mut rig = rig::Rig::imported(5, 5);
    let (mut saved, mut busy, mut slowest) = (HashSet::new(), Duration::ZERO, Duration::ZERO);
    println!("minute  keys_mb  written_mb  snapshot_ms  slowest_entry_ms  us_per_write");
    for entry in 1..=75 * 60 * ENTRIES_A_SECOND {
        let pattern = rig.stored(&[0], &[0, 1]);
        let commit = |write: u64| {
            let key = Digest::of(&(entry * WRITES_AN_ENTRY + write).to_le_bytes());
            Command::Commit(Commit { key, ..pattern.clone() })
        };
        let commands = (0..WRITES_AN_ENTRY).map(commit).collect();
        let began = Instant::now();
        let verdicts = rig.entry(Duration::from_secs(1) / ENTRIES_A_SECOND as u32, commands);
        (busy, slowest) = (busy + began.elapsed(), slowest.max(began.elapsed()));
        assert!(verdicts.iter().all(Result::is_ok), "a write was refused");
        // Replicas report a checkpoint about once a minute.
        if entry % (60 * ENTRIES_A_SECOND) == 0 {
            rig.checkpoint(0, &[0, 1, 3], rig.state().newest());
        }
        if entry % SNAPSHOT_EVERY == 0 {
            let began = Instant::now();
            let parts = rig.catalog.snapshot();
            let took = began.elapsed();
            let keys: usize = parts[1..].iter().map(|part| part.len()).sum();
            let new = parts.iter().filter(|part| !saved.contains(&(part.as_ptr(), part.len())));
            let written: usize = new.map(|part| part.len()).sum();
            saved = parts[1..].iter().map(|part| (part.as_ptr(), part.len())).collect();
            println!(
                "{:6}  {:7}  {:10}  {:11}  {:16}  {:12.2}",
                entry / ENTRIES_A_SECOND / 60,
                keys / 1_000_000,
                written / 1_000_000,
                took.as_millis(),
                slowest.as_millis(),
                busy.as_secs_f64() * 1e6 / (SNAPSHOT_EVERY * WRITES_AN_ENTRY) as f64,
            );
            (busy, slowest) = Default::default();
        }
    }
}
