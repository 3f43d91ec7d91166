//! Rows move between memory and disk while readers of any epoch go on.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use shoal_graph::*;

use crate::concurrency::SetOnDrop;
use crate::model::{Pair, Random, check_all, schema};

/// Empties every file of rows, so that a read that needs the disk fails.
fn destroy_row_files(replica: &Replica) {
    let checkpoint = replica.checkpoint();
    for file in &checkpoint.manifest().files {
        if file.name.starts_with("rows.") || file.name.starts_with("versions.") {
            File::create(checkpoint.path(file)).unwrap();
        }
    }
}

#[test]
fn a_warm_replica_reads_recent_epochs_without_its_disk() {
    let mut pair = Pair::new(schema(16, Repeats::Keep), &[3; 5000], 1);
    for created in [10, 300] {
        pair.write(created, 60, 10);
        pair.replica.compact(&mut |_| ()).unwrap();
    }
    pair.replica = Replica::open(pair.dir.path()).unwrap();
    assert!(pair.replica.is_cold());
    pair.replica.warm(u64::MAX).unwrap();
    assert!(!pair.replica.is_cold());
    assert_eq!(pair.replica.row_memory().used_bytes, 5310 * 32);

    (0..3).for_each(|_| drop(pair.write(2, 60, 10)));
    destroy_row_files(&pair.replica);
    (3..=6).for_each(|epoch| pair.check(Epoch(epoch)));
    let old = pair.model.check(&pair.replica.view(Epoch(2)).unwrap());
    assert!(matches!(old, Err(ReadError::Damaged(_))));
}

#[test]
fn replaced_rows_leave_memory_unless_a_pin_reads_them() {
    let mut pair = Pair::new(schema(16, Repeats::Keep), &[0; 100], 2);
    pair.replica.warm(u64::MAX).unwrap();
    let nodes = pair.model.handles.clone();
    for epoch in 2..=20 {
        let rows = pair.random.bytes(100 * 32);
        pair.apply(&Part::from(RowsPart { nodes: nodes.clone(), rows, ..Default::default() }));
        pair.replica.retain(Epoch(epoch.min(5)), &[Epoch(2)]);
        pair.replica.compact(&mut |_| ()).unwrap();
        pair.replica.evict(Epoch(epoch));
    }
    assert!(pair.replica.row_memory().used_bytes <= 300 * 32);
    assert_eq!(pair.replica.held_by_pins(), [(Epoch(2), 100 * (32 + 40))]);
    pair.check(Epoch(9));
    destroy_row_files(&pair.replica);
    pair.check(Epoch(2));
}

#[test]
fn the_memory_of_a_past_peak_is_given_back_while_readers_go_on() {
    const ROW_BYTES: u64 = 1024;
    let mut pair = Pair::new(schema(512, Repeats::Keep), &[0; 2000], 2);
    pair.replica.warm(u64::MAX).unwrap();
    // A backlog: every row is replaced five times, so the rows that last are in the highest frames.
    for _ in 0..5 {
        let rows = pair.random.bytes(2000 * ROW_BYTES as usize);
        pair.apply(&Part::from(RowsPart {
            nodes: pair.model.handles.clone(),
            rows,
            ..Default::default()
        }));
    }
    pair.replica.retain(Epoch(6), &[]);
    pair.replica.compact(&mut |_| ()).unwrap();
    pair.replica.evict(Epoch(6));
    assert_eq!(pair.replica.row_memory().used_bytes, 6 * 2000 * ROW_BYTES);

    destroy_row_files(&pair.replica);
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _done = SetOnDrop(&done);
        scope.spawn(|| {
            while !done.load(SeqCst) {
                pair.check(Epoch(6));
            }
        });
        (0..150).for_each(|_| pair.replica.evict(Epoch(6)));
    });
    pair.replica.evict(Epoch(6));
    assert_eq!(pair.replica.row_memory().used_bytes, 2000 * ROW_BYTES);
    pair.check(Epoch(6));
    pair.replica.scrub_memory(&mut |_| ()).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_that_was_never_loaded_is_closed_when_it_is_rewritten() {
    let mut pair = Pair::new(schema(16, Repeats::Keep), &[0; 10], 7);
    pair.write(0, 100, 0);
    pair.replica.compact(&mut |_| ()).unwrap();
    pair.replica = Replica::open(pair.dir.path()).unwrap();
    pair.replica.retain(Epoch(2), &[]);
    pair.replica.compact_fully(&mut |_| ()).unwrap();
    let open = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
    let mut paths = open.filter_map(|descriptor| descriptor.path().read_link().ok());
    assert!(!paths.any(|path| path.starts_with(pair.dir.path()) && !path.exists()));
    pair.replica.warm(u64::MAX).unwrap();
    destroy_row_files(&pair.replica);
    pair.check(Epoch(2));
}

#[test]
fn no_frame_is_reused_under_a_view() {
    let mut pair = Pair::new(schema(16, Repeats::Keep), &[3; 20], 2);
    pair.replica.warm(u64::MAX).unwrap();
    let (view, nodes) = (pair.replica.view(Epoch::IMPORT).unwrap(), pair.model.handles.clone());
    let (mut expected, mut read, mut rows) = (Vec::new(), Vec::new(), view.rows(&nodes));
    view.append_rows(&nodes, &mut expected).unwrap();
    rows.append(1, &mut read).unwrap();
    pair.replica.limit_row_memory(0);
    for _ in 0..3 {
        pair.write(1, 20, 0);
        pair.replica.retain(pair.replica.applied(), &[]);
        pair.replica.compact_fully(&mut |_| ()).unwrap();
        pair.replica.evict(pair.replica.applied());
    }
    rows.append(usize::MAX, &mut read).unwrap();
    assert_eq!(read, expected);
    pair.model.check(&view).unwrap();

    drop(view);
    (0..2).for_each(|_| pair.replica.evict(pair.replica.applied()));
    assert_eq!(pair.replica.row_memory().used_bytes, 0);
    pair.check_all();
}

#[test]
fn with_room_for_a_quarter_the_rows_that_are_read_most_stay() {
    let mut pair = Pair::new(schema(16, Repeats::Keep), &[0; 4000], 3);
    pair.replica.warm(u64::MAX).unwrap();
    pair.replica.limit_row_memory(1000 * 32);
    let (nodes, hot) = (&pair.model.handles, &pair.model.handles[3400..]);
    for _ in 0..60 {
        pair.replica.evict(Epoch::IMPORT);
        assert!(pair.replica.row_memory().used_bytes <= 1000 * 32);
        let cold: Vec<_> = (0..600).map(|_| nodes[pair.random.below(3400)]).collect();
        let view = pair.replica.view(Epoch::IMPORT).unwrap();
        view.append_rows(&[&cold, hot].concat(), &mut Vec::new()).unwrap();
    }
    pair.check_all();
    destroy_row_files(&pair.replica);
    pair.replica.view(Epoch::IMPORT).unwrap().append_rows(hot, &mut Vec::new()).unwrap();
}

#[test]
fn a_replica_says_that_it_has_evicted_rows_until_they_are_back() {
    let pair = Pair::new(schema(16, Repeats::Keep), &[0; 4000], 3);
    let has_evicted_with_room_for = |rows: u64| {
        pair.replica.limit_row_memory(rows * 32);
        (0..2).for_each(|_| pair.replica.evict(Epoch::IMPORT));
        pair.replica.has_evicted_rows()
    };
    assert!(!has_evicted_with_room_for(8000));
    pair.replica.warm(u64::MAX).unwrap();
    assert!(!has_evicted_with_room_for(8000));
    assert!([1000, 1100, 8000].into_iter().all(has_evicted_with_room_for));
    let view = pair.replica.view(Epoch::IMPORT).unwrap();
    view.append_rows(&pair.model.handles, &mut Vec::new()).unwrap();
    assert!(!has_evicted_with_room_for(8000));
}

#[test]
fn damage_on_disk_is_not_made_good_by_loading_or_rewriting() {
    for kind in ["rows.", "versions."] {
        let mut pair = Pair::new(schema(16, Repeats::Keep), &[3; 100], 5);
        pair.write(0, 30, 0);
        pair.replica.compact(&mut |_| ()).unwrap();
        let replica = Replica::open(pair.dir.path()).unwrap();
        let checkpoint = replica.checkpoint();
        let file = checkpoint.manifest().files.iter().find(|file| file.name.starts_with(kind));
        let file = File::options().write(true).open(checkpoint.path(file.unwrap())).unwrap();
        (0..30).for_each(|cell| file.write_all_at(&[0xa5; 2], cell * 48 + 20).unwrap());

        assert!(replica.warm(u64::MAX).is_err());
        replica.retain(replica.applied(), &[]);
        let compacted = replica.compact_fully(&mut |_| ());
        assert_eq!(matches!(compacted, Err(StoreError::Damaged(_))), kind == "versions.");
        let read = pair.model.check(&replica.view(replica.applied()).unwrap());
        assert!(matches!(read, Err(ReadError::Damaged(_))));
    }
}

/// Writing to `/proc/self/mem` imitates a failing memory chip.
#[test]
#[cfg(target_os = "linux")]
fn damage_in_memory_is_found_by_a_scrub_and_is_never_saved() {
    let mut pair = Pair::new(schema(16, Repeats::Keep), &[3; 100], 6);
    let node = pair.write(1, 0, 0).rows[TableId::ROWS].nodes.clone();
    pair.replica.scrub_memory(&mut |_| ()).unwrap();
    let (view, mut byte) = (pair.replica.view(Epoch(2)).unwrap(), (0, 0));
    view.rows(&node).for_each(1, |_, row| byte = (row.as_ptr().addr() as u64, row[0])).unwrap();
    let memory = File::options().write(true).open("/proc/self/mem").unwrap();
    memory.write_all_at(&[byte.1 ^ 1], byte.0).unwrap();

    assert!(pair.replica.scrub_memory(&mut |_| ()).is_err());
    assert!(matches!(pair.replica.compact(&mut |_| ()), Err(StoreError::Damaged(_))));
    assert_eq!(pair.replica.checkpointed(), Epoch::IMPORT);
}

#[test]
#[cfg(target_os = "linux")]
fn the_kernel_says_how_much_memory_is_available() {
    let Memory { total_bytes, available_bytes } = Memory::now();
    assert!((1..total_bytes).contains(&available_bytes.unwrap()));
}

#[test]
fn readers_see_exact_epochs_while_rows_are_written_evicted_and_compacted() {
    let Pair { replica, mut model, mut random, dir: _dir } =
        Pair::new(schema(64, Repeats::Keep), &[0; 70], 3);
    let mut part = |epoch| {
        let part = model.part(&mut random, usize::from(epoch % 20 == 0), 8, 0);
        model.apply(Epoch(epoch), &part);
        (Epoch(epoch), part)
    };
    let parts: Vec<_> = (2..2000).map(&mut part).collect();
    let (done, progress) = (AtomicBool::new(false), [(); 3].map(|()| AtomicUsize::new(0)));
    let (replica, model, done, [reads, evictions, compactions]) =
        (&replica, &model, &done, &progress);
    let repeat = |count: &AtomicUsize, seed, step: &dyn Fn(u64, &mut Random)| {
        let (_end, mut random) = (SetOnDrop(done), Random(seed));
        while !done.load(SeqCst) {
            step(replica.applied().0, &mut random);
            count.fetch_add(1, SeqCst);
        }
    };
    let read = |newest: u64, random: &mut Random| {
        let epoch = Epoch(newest - random.skewed(newest.min(30) as usize) as u64);
        match replica.view(epoch) {
            Ok(view) => model.check(&view).unwrap(),
            Err(error) => {
                let may_have_expired = epoch.0 + 20 < replica.applied().0;
                assert!(
                    matches!(error, ViewError::Expired) && may_have_expired,
                    "{epoch}: {error}"
                );
            }
        }
    };
    let evict = |newest: u64, random: &mut Random| {
        replica.limit_row_memory(random.below(400) as u64 * 128);
        replica.evict(Epoch(newest.saturating_sub(random.below(6) as u64)));
        replica.scrub_memory(&mut |_| ()).unwrap();
    };
    let compact = |newest: u64, random: &mut Random| {
        replica.retain(Epoch(newest.saturating_sub(20)), &[]);
        match random.below(2) {
            0 => replica.compact(&mut |_| ()).unwrap(),
            _ => replica.compact_fully(&mut |_| ()).unwrap(),
        }
    };
    std::thread::scope(|scope| {
        for seed in 0..3 {
            scope.spawn(move || repeat(reads, seed, &read));
        }
        scope.spawn(|| repeat(evictions, 4, &evict));
        scope.spawn(|| repeat(compactions, 5, &compact));
        let _end = SetOnDrop(done);
        for (at, (epoch, part)) in parts.iter().enumerate() {
            // The applier keeps in step with the others, however the threads are scheduled.
            let is_ahead = || {
                reads.load(SeqCst).min(evictions.load(SeqCst)) < at
                    || compactions.load(SeqCst) < at / 40
            };
            while is_ahead() && !done.load(SeqCst) {
                std::thread::yield_now();
            }
            replica.apply(*epoch, [part]).unwrap();
        }
    });
    check_all(model, replica).unwrap();
}

/// Unlike the test above, nothing here keeps the applier in step with the other thread.
#[test]
fn a_row_that_is_written_during_eviction_and_compaction_is_read_back() {
    let Pair { replica, model, mut random, dir: _dir } =
        Pair::new(schema(4, Repeats::Keep), &[0; 64], 6);
    let (nodes, done) = (&model.handles, AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let (_end, mut random) = (SetOnDrop(&done), Random(7));
            while !done.load(SeqCst) {
                replica.limit_row_memory(random.below(128) as u64 * 8);
                replica.evict(replica.applied());
                if random.below(20) == 0 {
                    replica.retain(replica.applied(), &[]);
                    replica.compact(&mut |_| ()).unwrap();
                }
            }
        });
        let _end = SetOnDrop(&done);
        let mut rows = [[0; 8]; 64];
        for epoch in (2..50_000).map(Epoch) {
            let first = random.below(48);
            let slots = if epoch.0 == 2 { 0..64 } else { first..first + 16 };
            rows[slots.clone()].fill(epoch.0.to_le_bytes());
            let (written, new) = (nodes[slots.clone()].to_vec(), rows[slots].concat());
            replica
                .apply(
                    epoch,
                    [&Part::from(RowsPart { nodes: written, rows: new, ..Default::default() })],
                )
                .unwrap();
            let mut read = Vec::new();
            replica.view(epoch).unwrap().append_rows(nodes, &mut read).unwrap();
            assert!(read.chunks(16).map(|cell| &cell[8..]).eq(&rows), "epoch {epoch}");
        }
    });
}
