//! What compaction costs, what it gives back, and what a crash or a failing disk does to it.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use shoal_graph::*;

use crate::model::{Pair, check_all, copy, schema};

/// The files in a folder. A companion is listed only if it has outlived its file.
fn names(dir: &Path) -> BTreeSet<String> {
    fs::read_dir(dir)
        .unwrap()
        .map(|file| file.unwrap().file_name().into_string().unwrap())
        .filter(|name| {
            let of = name.strip_prefix("parity.").or(name.strip_prefix("pages."));
            of.is_none_or(|of| !dir.join(of).exists())
        })
        .collect()
}

fn listed(replica: &Replica) -> BTreeSet<String> {
    replica
        .checkpoint()
        .manifest()
        .files
        .iter()
        .map(|it| it.name.clone())
        .chain(["manifest".into()])
        .collect()
}

/// Compacts, and returns the size of the files that it made.
fn compact(replica: &Replica) -> u64 {
    let before = listed(replica);
    replica.compact(&mut |_| ()).unwrap();
    replica
        .checkpoint()
        .manifest()
        .files
        .iter()
        .filter(|it| !before.contains(&it.name))
        .map(|it| it.bytes)
        .sum()
}

#[test]
fn an_idle_checkpoint_writes_only_the_manifest() {
    let pair = Pair::new(schema(8, Repeats::Keep), &[50; 100], 1);
    pair.replica.apply(Epoch(500), []).unwrap();
    assert!(!pair.replica.wants_compaction());
    assert_eq!(compact(&pair.replica), 0);
    assert_eq!(Replica::open(pair.dir.path()).unwrap().applied(), Epoch(500));
}

#[test]
fn frequent_checkpoints_cost_what_was_written_and_leave_few_files() {
    let mut pair = Pair::new(schema(64, Repeats::Keep), &[100; 5000], 2);
    let (mut written, mut made) = (0, 0);
    for _ in 0..64 {
        written += pair.write(0, 10, 50).encode().len() as u64;
        made += compact(&pair.replica);
    }
    assert!(made < 6 * written, "{made} bytes made for {written} written");
    assert!(names(pair.dir.path()).len() < 20);
    pair.replica = Replica::open(pair.dir.path()).unwrap();
    [1, 30, 65].into_iter().for_each(|epoch| pair.check(Epoch(epoch)));
}

#[test]
fn rewriting_rows_for_ever_takes_bounded_room_and_a_pin_stays_exact() {
    let mut pair = Pair::new(schema(2048, Repeats::Keep), &[3; 300], 3);
    let (pin, mut made, mut most) = (Epoch(4), 0, Stats::default());
    for epoch in 2..=160 {
        pair.write(0, 250, 0);
        pair.replica.retain(Epoch(epoch - 2), &[pin]);
        if pair.replica.wants_compaction() {
            made += compact(&pair.replica);
        }
        let stats = pair.replica.stats();
        (most.memory_bytes, most.disk_bytes) =
            (most.memory_bytes.max(stats.memory_bytes), most.disk_bytes.max(stats.disk_bytes));
    }
    // 160 MB were written.
    assert!(
        most.memory_bytes < 60 << 20 && most.disk_bytes < 60 << 20 && made < 220 << 20,
        "{most:?} {made}"
    );
    assert_eq!(names(pair.dir.path()), listed(&pair.replica));
    assert!(pair.replica.view(pin).is_ok());
    pair.check_all();

    pair.replica.retain(Epoch(160), &[]);
    pair.replica.compact_fully(&mut |_| ()).unwrap();
    assert!(pair.replica.stats().disk_bytes < 3 << 20);
    pair.check_all();
}

#[test]
fn a_fold_leaves_files_of_living_rows_where_they_are() {
    let mut pair = Pair::new(schema(2048, Repeats::Keep), &[], 4);
    for created in [3, 1100, 3] {
        pair.write(created, 5, 100);
        pair.replica.compact(&mut |_| ()).unwrap();
    }
    let large = pair
        .replica
        .checkpoint()
        .manifest()
        .files
        .iter()
        .find(|it| it.bytes > 4 << 20)
        .cloned()
        .unwrap();
    pair.replica.retain(Epoch(4), &[Epoch(2)]);
    pair.replica.compact_fully(&mut |_| ()).unwrap();
    assert!(pair.replica.checkpoint().manifest().files.contains(&large));
    pair.check_all();
    pair.replica = Replica::open(pair.dir.path()).unwrap();
    pair.check_all();
}

#[test]
fn a_file_of_rows_is_rewritten_once_most_of_it_has_expired() {
    let mut pair = Pair::new(schema(4096, Repeats::Keep), &[], 11);
    let nodes = pair.write(1100, 0, 0).rows[TableId::ROWS].nodes.clone();
    pair.replica.compact(&mut |_| ()).unwrap();
    let first = pair
        .replica
        .checkpoint()
        .manifest()
        .files
        .iter()
        .find(|it| it.name.starts_with("versions."))
        .cloned()
        .unwrap();
    for (rewritten, horizon, stays) in
        [(0..400, 3, true), (400..800, 3, true), (800..810, 5, false)]
    {
        let rows = pair.random.bytes(rewritten.len() * 8192);
        pair.apply(&Part::from(RowsPart {
            nodes: nodes[rewritten].to_vec(),
            rows,
            ..Default::default()
        }));
        pair.replica.retain(Epoch(horizon), &[]);
        pair.replica.compact(&mut |_| ()).unwrap();
        assert_eq!(pair.replica.checkpoint().manifest().files.contains(&first), stays);
        pair.check_all();
        check_all(&pair.model, &Replica::open(copy(&pair.replica.checkpoint()).path()).unwrap())
            .unwrap();
    }
}

#[test]
fn a_hub_made_by_writes_is_exact_at_every_stage_of_its_growth() {
    for repeats in [Repeats::Keep, Repeats::Merge] {
        let mut pair = Pair::new(schema(1, repeats), &[], 5);
        let hub = pair.write(1, 0, 0).rows[TableId::ROWS].nodes.clone()[0];
        for _ in 0..12 {
            let mut neighbor = || match pair.random.below(1 << 20) {
                number if number % 3 == 0 => Handle(Handle::MAX.0 - number as u64),
                number => Handle::imported(number as u32),
            };
            let entries = (0..80_000).map(|_| (hub, neighbor())).collect();
            pair.apply(&Part::from(ListsPart { entries, ..Default::default() }));
            pair.keep_up();
        }
        assert!(
            listed(&pair.replica).iter().any(|name| name.starts_with("neighbors.")),
            "no merge came due"
        );
        [3, 8, 14].into_iter().for_each(|epoch| pair.check(Epoch(epoch)));
        pair.model.check_stats(pair.replica.stats());
    }
}

#[test]
fn a_row_rewritten_in_every_epoch_is_found_at_each() {
    let mut pair = Pair::new(schema(4, Repeats::Keep), &[2], 6);
    (0..700).for_each(|_| drop(pair.write(0, 2, 1)));
    pair.check_all();
    pair.replica.compact_fully(&mut |_| ()).unwrap();
    pair.check_all();
}

#[test]
fn news_of_changed_rows_is_whole_or_refused() {
    // A small partition remembers less than a large one.
    for (nodes, rows) in [(50, 3_750), (300_000, 60_000)] {
        let mut pair = Pair::new(schema(0, Repeats::Keep), &vec![0; nodes], 7);
        (0..6).for_each(|_| drop(pair.write(0, rows, 0)));
        pair.replica.compact_fully(&mut |_| ()).unwrap();
        let (view, mut changed) = (pair.replica.view(Epoch(6)).unwrap(), Vec::new());
        assert!(!view.changed_since(Epoch(2), usize::MAX, &mut changed));
        assert!(!view.changed_since(Epoch(3), 3 * rows - 1, &mut changed));
        assert!(view.changed_since(Epoch(3), 3 * rows, &mut changed));
        assert!(changed == pair.model.writings(Epoch(3), Epoch(6)));
    }
}

#[test]
fn a_held_checkpoint_can_be_copied_after_any_compaction() {
    let mut pair = Pair::new(schema(3, Repeats::Keep), &[9; 9], 8);
    pair.write(2, 2, 20);
    pair.replica.compact(&mut |_| ()).unwrap();
    let held = pair.replica.checkpoint();
    for _ in 0..3 {
        pair.write(2, 2, 20);
        pair.replica.compact_fully(&mut |_| ()).unwrap();
    }
    let copied = copy(&held);
    check_all(&pair.model, &Replica::open(copied.path()).unwrap()).unwrap();
    drop(held);
    assert!(pair.replica.wants_compaction());
    pair.replica.compact(&mut |_| ()).unwrap();
    assert!(!pair.replica.wants_compaction());
    assert_eq!(names(pair.dir.path()), listed(&pair.replica));
}

/// A crash leaves one of the manifests, all the files that it names, and any part of the others.
#[test]
fn a_crash_at_any_step_leaves_the_old_replica_or_the_new() {
    let mut pair = Pair::new(schema(3, Repeats::Merge), &[60, 9, 9], 9);
    for round in 0..6 {
        pair.write(2, 4, 30);
        let old = pair.replica.checkpoint();
        if round % 3 == 2 {
            pair.replica.compact_fully(&mut |_| ())
        } else {
            pair.replica.compact(&mut |_| ())
        }
        .unwrap();
        let new = pair.replica.checkpoint();
        for (survivor, other) in [(&old, &new), (&new, &old)] {
            let dir = copy(survivor);
            for file in other
                .manifest()
                .files
                .iter()
                .filter(|file| !survivor.manifest().files.contains(file))
            {
                let bytes = fs::read(other.path(file)).unwrap();
                fs::write(
                    dir.path().join(&file.name),
                    &bytes[..pair.random.below(bytes.len() + 1)],
                )
                .unwrap();
            }
            fs::write(dir.path().join("manifest.new"), &other.manifest().encode()[..20]).unwrap();
            let reopened = Replica::open(dir.path()).unwrap();
            assert_eq!(reopened.applied(), survivor.manifest().epoch);
            reopened.compact_fully(&mut |_| ()).unwrap();
            check_all(&pair.model, &reopened).unwrap();
            assert_eq!(names(dir.path()), listed(&reopened));
        }
    }
}

/// Each file that a checkpoint or a rewrite of rows makes is in turn made a link to `/dev/full`, which has no space.
#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_fails_a_compaction_and_nothing_else() {
    let before_checkpoint = || {
        let mut pair = Pair::new(schema(3, Repeats::Merge), &[60, 9, 9], 10);
        pair.write(2, 4, 60);
        pair.replica.compact(&mut |_| ()).unwrap();
        pair.write(2, 4, 60);
        pair
    };
    // The same steps give the same names, so a trial run tells them.
    let [checkpointed, rewritten] = [Replica::compact, Replica::compact_fully].map(|step| {
        let pair = before_checkpoint();
        step(&pair.replica, &mut |_| ()).unwrap();
        listed(&pair.replica)
    });
    let made =
        |prefix: &str| Vec::from_iter(checkpointed.iter().filter(|it| it.starts_with(prefix)));
    let checkpoint = [made("log.3.")[0], made("versions.3.")[0], "manifest.new"].map(String::from);
    let is_rewrite = |name: &&String| name.starts_with("versions.3.") && !checkpoint.contains(name);
    for name in checkpoint.iter().chain([rewritten.iter().find(is_rewrite).unwrap()]) {
        let mut pair = before_checkpoint();
        if !checkpoint.contains(name) {
            pair.replica.save_alone(None, &mut |_| ()).unwrap();
        }
        std::os::unix::fs::symlink("/dev/full", pair.dir.path().join(name)).unwrap();
        match pair.replica.compact_fully(&mut |_| ()) {
            Err(StoreError::Io { source, .. }) => {
                assert_eq!(source.kind(), std::io::ErrorKind::StorageFull)
            }
            other => panic!("{name}: {other:?}"),
        }
        assert_eq!(
            pair.replica.checkpointed(),
            Epoch(if checkpoint.contains(name) { 2 } else { 3 })
        );
        let _ = fs::remove_file(pair.dir.path().join("manifest.new"));
        assert_eq!(
            names(pair.dir.path()),
            listed(&pair.replica),
            "what was half written is given back"
        );
        check_all(&pair.model, &Replica::open(copy(&pair.replica.checkpoint()).path()).unwrap())
            .unwrap();

        pair.write(2, 4, 60);
        pair.check_all();
        pair.replica.compact_fully(&mut |_| ()).unwrap();
        pair.replica = Replica::open(pair.dir.path()).unwrap();
        assert_eq!(pair.replica.applied(), Epoch(4));
        pair.check_all();
    }
}

/// The same, for each file that a merge of a stripe or a save of the nodes makes.
#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_fails_a_merge_and_nothing_else() {
    let before_step = |step: usize| {
        let mut pair = Pair::new(crate::model::timed_schema(Some(90), true), &[60, 9, 9], 10);
        pair.wait(50);
        pair.write(2, 4, 60);
        pair.replica.retain(Epoch(2), &[]);
        (0..step).for_each(|_| pair.replica.merge(&mut |_| ()).unwrap());
        pair
    };
    let mut failures = 0;
    for step in 0..2 {
        let pair = before_step(step);
        let old = listed(&pair.replica);
        pair.replica.merge(&mut |_| ()).unwrap();
        for name in listed(&pair.replica).difference(&old) {
            let mut pair = before_step(step);
            std::os::unix::fs::symlink("/dev/full", pair.dir.path().join(name)).unwrap();
            assert!(
                matches!(pair.replica.merge(&mut |_| ()), Err(StoreError::Io { .. })),
                "{name}"
            );
            assert_eq!(names(pair.dir.path()), listed(&pair.replica));
            let reopened = copy(&pair.replica.checkpoint());
            check_all(&pair.model, &Replica::open(reopened.path()).unwrap()).unwrap();

            pair.write(2, 4, 60);
            pair.check_all();
            pair.keep_up();
            pair.replica = Replica::open(pair.dir.path()).unwrap();
            pair.check_all();
            failures += 1;
        }
    }
    assert!(failures >= 9);
}
