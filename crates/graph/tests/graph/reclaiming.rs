//! What has expired is given back, with little spare room and whatever else is going on.

use std::fs;
use std::path::Path;

use shoal_graph::*;

use crate::model::{Pair, check_all, copy, schema, timed_schema};

const MIB: u64 = 1 << 20;

fn folder_bytes(dir: &Path) -> u64 {
    fs::read_dir(dir).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum()
}

/// Gives these nodes new rows, in one epoch. They have no time, as in a graph that has no clock yet.
fn rewrite(pair: &mut Pair, nodes: impl IntoIterator<Item = Handle>) {
    let (nodes, schema) = (Vec::from_iter(nodes), pair.replica.schema().clone());
    let rows = pair.random.bytes(nodes.len() * schema.row_bytes());
    let row_times = vec![Time::MIN; if schema.timed.is_some() { nodes.len() } else { 0 }];
    pair.apply(&Part::from(RowsPart { nodes, rows, row_times, ..Default::default() }));
}

#[test]
fn freeing_rows_takes_little_room_however_many_stay() {
    // One checkpoint saves 80 MiB of rows, and then a quarter or two thirds of them are replaced.
    for (replaced, is_thorough) in [(3, true), (8, false)] {
        let step = if is_thorough { Replica::compact_fully } else { Replica::compact };
        let mut pair = Pair::new(schema(4096, Repeats::Keep), &[], 1);
        let nodes = pair.write(10_000, 0, 0).rows[TableId::ROWS].nodes.clone();
        pair.replica.compact(&mut |_| ()).unwrap();
        rewrite(&mut pair, nodes.chunks(12).flat_map(|it| it.iter().take(replaced)).copied());
        pair.replica.compact(&mut |_| ()).unwrap();

        let before = folder_bytes(pair.dir.path());
        pair.replica.retain(pair.replica.applied(), &[]);
        for _ in 0..10 {
            let dir = pair.dir.path().to_owned();
            let watch = &mut move |_| assert!(folder_bytes(&dir) < before + 20 * MIB);
            step(&pair.replica, watch).unwrap();
        }
        assert!(folder_bytes(pair.dir.path()) < 82 * MIB);
        pair.check_all();
        let copied = copy(&pair.replica.checkpoint());
        check_all(&pair.model, &Replica::open(copied.path()).unwrap()).unwrap();
    }
}

#[test]
fn a_scrub_keeps_no_file_that_compaction_has_replaced() {
    let mut pair = Pair::new(schema(4096, Repeats::Keep), &[], 2);
    for _ in 0..2 {
        pair.write(600, 0, 0);
        pair.replica.compact(&mut |_| ()).unwrap();
    }
    let (scrubbed, nodes) =
        (pair.replica.checkpoint().manifest().clone(), pair.model.handles.clone());
    let is_rows = |file: &&FileEntry| file.name.starts_with("versions.");
    let old = Vec::from_iter(scrubbed.files.iter().filter(is_rows));
    rewrite(&mut pair, nodes);

    let (replica, mut read) = (&pair.replica, 0);
    let mut pace = |bytes| {
        read += bytes;
        if read > MIB {
            replica.retain(replica.applied(), &[]);
            replica.compact_fully(&mut |_| ()).unwrap();
            assert!(old.iter().all(|file| !pair.dir.path().join(&file.name).exists()));
        }
    };
    replica.scrub(&mut pace).unwrap();
    // A file that is deleted keeps its space for as long as it is being read.
    assert!((MIB..2 * MIB).contains(&read), "{read}");
}

#[test]
fn the_index_gives_back_the_memory_of_expired_versions() {
    for schema in [schema(1, Repeats::Keep), timed_schema(None, false)] {
        let mut pair = Pair::new(schema, &[0; 10_000], 3);
        let nodes = pair.model.handles.clone();
        for _ in 0..110 {
            rewrite(&mut pair, nodes.iter().copied());
            pair.keep_up();
        }
        pair.replica.limit_row_memory(0);
        pair.replica.compact(&mut |_| ()).unwrap();
        pair.replica.evict(pair.replica.applied());
        assert!(pair.replica.row_memory().index_bytes > 16 * MIB);

        // Readers may still be in the pages that are moved, and every node keeps a pinned version.
        let (newest, pin) = (pair.replica.applied(), Epoch(30));
        pair.replica.retain(newest, &[pin]);
        for _ in 0..10 {
            pair.replica.evict(newest);
            let view = pair.replica.view(pin).unwrap();
            pair.keep_up();
            pair.model.check(&view).unwrap();
        }
        let left = pair.replica.row_memory().index_bytes;
        assert!(left < 5 * MIB, "{left}");
        assert!(!pair.replica.wants_compaction());

        // The memory that was given back is used again.
        (0..20).for_each(|_| rewrite(&mut pair, nodes.iter().copied()));
        [pin, newest, pair.replica.applied()].into_iter().for_each(|epoch| pair.check(epoch));
    }
}
