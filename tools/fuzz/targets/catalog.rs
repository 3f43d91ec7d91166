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
    let partition = ImportedPartition { manifest: Digest::of(b""), receipts, nodes: 1 };
    let commands = vec![
        Command::Found { cluster: ClusterId(0), addresses },
        Command::BeginImport { schema: shoal_fuzz::schema(Repeats::Keep), fingerprint: 0 },
        Command::CommitImport { graph: GraphId(0), partitions: vec![partition; 2], edges: 0 },
    ];
    let mut catalog = Catalog::default();
    let entry = Entry { elapsed: Duration::ZERO, retention: Duration::MAX, leader: 0, commands };
    assert!(catalog.apply(&entry).iter().all(Result::is_ok));
    catalog
});

fn apply(mut catalog: Catalog, mut bytes: &[u8]) {
    while let Ok((entry, rest)) = postcard::take_from_bytes::<Entry>(bytes) {
        catalog.apply(&entry);
        repair::plan(catalog.state(), Duration::ZERO, &Default::default());
        bytes = rest;
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0, bytes @ ..] => drop(postcard::from_bytes::<Catalog>(bytes)),
    [1, bytes @ ..] => {
        if let Ok(update) = postcard::from_bytes(bytes) {
            let _ = IMPORTED.state().clone().absorb(update);
        }
    }
    [2, bytes @ ..] => {
        postcard::from_bytes(bytes).map(|cursor| IMPORTED.state().update_for(cursor)).ok();
    }
    [3, bytes @ ..] => apply(Catalog::default(), bytes),
    [_, bytes @ ..] => apply(IMPORTED.clone(), bytes),
    [] => {}
});
