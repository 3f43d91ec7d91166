//! Fuzzes the catalog: its snapshots, the updates that mirrors ask for and receive, and its Raft
//! entries, which are applied to an empty catalog or to one that holds a graph.
#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use shoal_catalog::*;
use shoal_protocol::ServerId;
use shoal_types::{GraphId, Repeats};

static IMPORTED: LazyLock<Catalog> = LazyLock::new(|| {
    let addresses = Vec::from_iter((0..4).map(|id| format!("graph{id}:7400")));
    let receipt = |id| Receipt { server: ServerId(id), incarnation: Incarnation(0) };
    let receipts = (0..4).map(receipt).collect();
    let partition = ImportedPartition { manifest: Digest::of(b""), receipts, nodes: vec![1] };
    let commands = vec![
        Command::Found { cluster: ClusterId(0), addresses },
        Command::BeginImport {
            schema: shoal_fuzz::schema(Repeats::Keep),
            fingerprint: 0,
            width: 0,
        },
        Command::CommitImport { graph: GraphId(0), partitions: vec![partition; 2], edges: 0 },
    ];
    let mut catalog = Catalog::default();
    let entry = Entry { elapsed: Duration::ZERO, retention: Duration::MAX, leader: 0, commands };
    assert!(catalog.apply(&entry).iter().all(Result::is_ok));
    catalog
});

fn apply(mut catalog: Catalog, bytes: &[u8]) {
    for entry in shoal_wire::decode::<Vec<Entry>>(bytes).unwrap_or_default() {
        catalog.apply(&entry);
        repair::plan(catalog.state(), Duration::ZERO, &Default::default());
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0, bytes @ ..] => drop(shoal_wire::decode::<Catalog>(bytes)),
    [1, bytes @ ..] => {
        if let Ok(update) = shoal_wire::decode(bytes) {
            let _ = IMPORTED.state().clone().absorb(update);
        }
    }
    [2, bytes @ ..] => {
        shoal_wire::decode(bytes).map(|cursor| IMPORTED.state().update_for(cursor)).ok();
    }
    [3, bytes @ ..] => apply(Catalog::default(), bytes),
    [_, bytes @ ..] => apply(IMPORTED.clone(), bytes),
    [] => {}
});
