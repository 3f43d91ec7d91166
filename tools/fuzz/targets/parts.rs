//! Fuzzes the parts of writes. An input is either decoded as a part, applied to a replica and read
//! back, or opened as a file of parts, as it would be after a restart.
#![no_main]

use std::sync::LazyLock;

use shoal_fuzz::{PARTITION, read_all, replica, schema, sealed};
use shoal_graph::{Part, Replica};
use shoal_server::parts::{PartName, PartStore};
use shoal_types::{Epoch, Repeats};
use tempfile::TempDir;

static FOLDERS: LazyLock<[TempDir; 2]> = LazyLock::new(|| {
    [Repeats::Keep, Repeats::Merge].map(|repeats| {
        let dir = TempDir::new().unwrap();
        replica(dir.path(), &schema(repeats));
        dir
    })
});

fn apply(body: &[u8]) {
    let kind_and_version = &Part::default().encode()[..5];
    let Ok(part) = Part::decode(&sealed(&[kind_and_version, body].concat())) else { return };
    for folder in &*FOLDERS {
        let replica = Replica::open(folder.path()).unwrap();
        replica.apply(Epoch(3), [&part, &part]).ok();
        read_all(&replica);
    }
}

fn open_file(bytes: &[u8]) {
    let Some((record, rest)) = bytes.split_at_checked(32) else { return };
    let dir = TempDir::new().unwrap();
    std::fs::write(dir.path().join("0"), [&[0; 16], &sealed(record)[..], rest].concat()).unwrap();
    let (store, _) = PartStore::open(dir.path().to_owned()).unwrap();
    let write = shoal_catalog::WriteId { begun: Default::default(), nonce: 0 };
    store.get(PartName { write, partition: PARTITION });
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0, bytes @ ..] => open_file(bytes),
    [_, body @ ..] => apply(body),
    [] => {}
});
