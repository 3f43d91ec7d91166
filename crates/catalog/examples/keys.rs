//! Runs the catalog through 75 simulated minutes at 20,000 writes a second, and prints what it costs.
//!
//! `cargo run --release -p shoal-catalog --example keys`

use std::collections::HashSet;
use std::time::{Duration, Instant};

use shoal_catalog::*;
use shoal_protocol::ServerId;
use shoal_types::{Epoch, GraphId, PartitionId};

#[allow(dead_code, clippy::unwrap_used, reason = "this uses a part of the tests' helper")]
#[path = "../tests/catalog/rig.rs"]
mod rig;

const ENTRIES_A_SECOND: u64 = 40;
const WRITES_AN_ENTRY: u64 = 500;
/// A server takes a snapshot this often.
const SNAPSHOT_EVERY: u64 = 4_096;
const GRAPH: GraphId = GraphId(1);

fn order(command: Command) -> Order {
    Order::Command(Some(GRAPH), Box::new(command))
}

fn main() {
    // The tests' helper only makes the commands here.
    let (mut rig, mut catalogs) = (rig::Rig::imported(5, 5), Catalogs::default());
    let apply = |catalogs: &mut Catalogs, commands| {
        let elapsed = Duration::from_secs(1) / ENTRIES_A_SECOND as u32;
        catalogs.apply(Entry { elapsed, retention: rig::RETENTION, leader: 1, commands })
    };
    let addresses = (0..5).map(|id| format!("graph{id}:7400")).collect();
    let start = |id| Command::Start {
        server: ServerId(id),
        after: Incarnation(0),
        zone: None,
        versions: shoal_protocol::version::Versions::own(),
        level: shoal_protocol::version::Level::own(),
        memory_bytes: 0,
    };
    let found =
        [Command::Found { cluster: ClusterId(1), addresses }].into_iter().chain((0..5).map(start));
    let (name, schema) = ("default".to_owned(), Box::new(rig::schema(GRAPH.0, 5)));
    apply(
        &mut catalogs,
        found
            .map(order)
            .chain([Order::BeginImport { name, schema, fingerprint: 1, width: 0 }])
            .collect(),
    );
    apply(&mut catalogs, vec![order(rig.import(GRAPH.0, &[0, 1, 2, 3, 4]))]);

    let (mut saved, mut busy, mut slowest) = (HashSet::new(), Duration::ZERO, Duration::ZERO);
    println!("minute  keys_mb  written_mb  snapshot_ms  slowest_entry_ms  us_per_write");
    for entry in 1..=75 * 60 * ENTRIES_A_SECOND {
        let pattern = rig.stored(&[0], &[0, 1]);
        let write = WriteId { begun: catalogs.states().root.now, nonce: entry };
        let commit = |number: u64| {
            let key = Digest::of(&(entry * WRITES_AN_ENTRY + number).to_le_bytes());
            order(Command::Commit(Commit { key, write, layout: u64::MAX, ..pattern.clone() }))
        };
        let commands = (0..WRITES_AN_ENTRY).map(commit).collect();
        let began = Instant::now();
        let verdicts = apply(&mut catalogs, commands);
        (busy, slowest) = (busy + began.elapsed(), slowest.max(began.elapsed()));
        assert!(verdicts.iter().all(Result::is_ok), "a write was refused");
        // Replicas report a checkpoint about once a minute.
        if entry % (60 * ENTRIES_A_SECOND) == 0 {
            let checkpoints = vec![(PartitionId(0), Epoch(entry))];
            let report = |by| order(Command::Checkpointed { by, checkpoints: checkpoints.clone() });
            apply(&mut catalogs, rig.receipts(&[0, 1, 2, 3, 4]).into_iter().map(report).collect());
        }
        if entry % SNAPSHOT_EVERY == 0 {
            let began = Instant::now();
            let parts = catalogs.snapshot();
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
