//! Rows are put in their slots while readers of any epoch go on.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use shoal_graph::*;

use crate::concurrency::SetOnDrop;
use crate::model::{Pair, Random, check_all, schema};

pub const SHORT: Memory = Memory { total_bytes: 1 << 30, available_bytes: 200 << 20 };

/// Takes both steps.
fn settle(replica: &Replica, epoch: Epoch) {
    (0..2).for_each(|_| replica.settle(epoch, &|| Memory::AMPLE, &mut |_| ()).unwrap());
}

#[test]
fn reads_from_the_floor_on_need_no_file_of_rows() {
    let mut pair = Pair::new(schema(16, Repeats::Keep), &[3; 100], 1);
    // The second round outgrows the first copy.
    for created in [10, 300] {
        pair.write(created, 60, 10);
        pair.write(0, 60, 10);
        pair.replica.compact_fully(&mut |_| ()).unwrap();
        assert!(pair.replica.wants_settling(Memory::AMPLE));
        settle(&pair.replica, pair.replica.applied());
        assert!(!pair.replica.wants_settling(Memory::AMPLE));
        pair.check_all();
    }
    let (floor, checkpoint) = (pair.replica.applied(), pair.replica.checkpoint());
    (0..3).for_each(|_| drop(pair.write(2, 60, 10)));
    for file in &checkpoint.manifest().files {
        if file.name.starts_with("rows.") || file.name.starts_with("versions.") {
            File::create(checkpoint.path(file)).unwrap();
        }
    }
    (floor.0..=floor.0 + 3).for_each(|epoch| pair.check(Epoch(epoch)));
    assert!(pair.model.check(&pair.replica.view(Epoch(2)).unwrap()).is_err());
}

#[test]
fn no_cell_is_overwritten_under_a_view() {
    let mut pair = Pair::new(schema(16, Repeats::Keep), &[3; 20], 2);
    for _ in 0..3 {
        let held = pair.replica.view(pair.replica.applied()).unwrap();
        pair.write(1, 20, 0);
        settle(&pair.replica, pair.replica.applied());
        // A fold makes it begin again, which must not forget the view.
        pair.write(1, 20, 0);
        pair.replica.compact_fully(&mut |_| ()).unwrap();
        settle(&pair.replica, pair.replica.applied());
        pair.model.check(&held).unwrap();
        assert!(!pair.replica.wants_settling(Memory::AMPLE));
        drop(held);
        assert!(pair.replica.wants_settling(Memory::AMPLE));
        pair.replica.settle(Epoch(0), &|| Memory::AMPLE, &mut |_| ()).unwrap();
        pair.check_all();
    }
}

#[test]
fn a_copy_is_abandoned_if_memory_runs_short_while_it_is_made() {
    let mut pair = Pair::new(schema(16, Repeats::Keep), &[3; 100], 4);
    pair.write(5, 60, 10);
    let looks = AtomicUsize::new(0);
    let memory = || if looks.fetch_add(1, SeqCst) < 2 { Memory::AMPLE } else { SHORT };
    pair.replica.settle(pair.replica.applied(), &memory, &mut |_| ()).unwrap();
    assert!(!pair.replica.wants_settling(SHORT), "there is a copy to give up");
    pair.check_all();
}

#[test]
fn a_copy_is_made_only_in_spare_memory_and_given_up_when_that_runs_short() {
    let tight = Memory { available_bytes: 400 << 20, ..SHORT };
    let mut pair = Pair::new(schema(16, Repeats::Keep), &[3; 100], 4);
    pair.write(5, 60, 10);
    assert!(!pair.replica.wants_settling(tight));
    settle(&pair.replica, pair.replica.applied());
    assert!(!pair.replica.wants_settling(tight) && pair.replica.wants_settling(SHORT));

    let held = pair.replica.view(pair.replica.applied()).unwrap();
    pair.replica.settle(Epoch(0), &|| SHORT, &mut |_| ()).unwrap();
    assert!(!pair.replica.wants_settling(SHORT) && !pair.replica.wants_settling(tight));
    pair.write(5, 60, 10);
    pair.check_all();
    settle(&pair.replica, pair.replica.applied());
    pair.check_all();
    pair.model.check(&held).unwrap();
}

#[test]
fn damage_is_not_made_good_by_being_copied_or_settled() {
    for kind in ["rows.", "versions."] {
        let mut pair = Pair::new(schema(16, Repeats::Keep), &[3; 100], 5);
        pair.write(0, 10, 0);
        pair.replica.compact(&mut |_| ()).unwrap();
        let checkpoint = pair.replica.checkpoint();
        let file = checkpoint.manifest().files.iter().find(|file| file.name.starts_with(kind));
        let (path, bytes) = (checkpoint.path(file.unwrap()), file.unwrap().bytes);
        let file = File::options().write(true).open(path).unwrap();
        // A bit of each row, so that some that are current have it.
        (20..bytes).step_by(32).for_each(|at| file.write_all_at(&[0xa5; 2], at).unwrap());

        let (replica, epoch) = (&pair.replica, pair.replica.applied());
        let settled =
            (0..2).try_for_each(|_| replica.settle(epoch, &|| Memory::AMPLE, &mut |_| ()));
        assert_eq!(matches!(settled, Err(StoreError::Damaged(_))), kind == "versions.");
        let read = pair.model.check(&replica.view(epoch).unwrap());
        assert!(matches!(read, Err(ReadError::Damaged(_))));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn the_kernel_says_how_much_memory_is_available() {
    let Memory { total_bytes, available_bytes } = Memory::now();
    assert!(0 < available_bytes && available_bytes < total_bytes);
}

#[test]
fn readers_see_exact_epochs_while_rows_are_written_and_settled() {
    let Pair { replica, mut model, mut random, dir: _dir } =
        Pair::new(schema(64, Repeats::Keep), &[0; 70], 3);
    let mut part = |epoch| {
        let part = model.part(&mut random, usize::from(epoch % 20 == 0), 8, 0);
        model.apply(Epoch(epoch), &part);
        (Epoch(epoch), part)
    };
    let parts: Vec<_> = (2..2000).map(&mut part).collect();
    let (done, reads, steps) = (AtomicBool::new(false), AtomicUsize::new(0), AtomicUsize::new(0));
    let (replica, model, done, reads) = (&replica, &model, &done, &reads);
    std::thread::scope(|scope| {
        for seed in 0..3 {
            scope.spawn(move || {
                let (_end, mut random) = (SetOnDrop(done), Random(seed));
                while !done.load(SeqCst) {
                    let newest = replica.applied().0;
                    let epoch = Epoch(newest - random.skewed(newest.min(30) as usize) as u64);
                    model.check(&replica.view(epoch).unwrap()).unwrap();
                    reads.fetch_add(1, SeqCst);
                }
            });
        }
        scope.spawn(|| {
            let (_end, mut random, mut next_fold) = (SetOnDrop(done), Random(4), 200);
            while !done.load(SeqCst) {
                let newest = replica.applied().0;
                let floor = Epoch(newest.saturating_sub(random.below(6) as u64));
                let memory = if random.below(50) == 0 { SHORT } else { Memory::AMPLE };
                replica.settle(floor, &|| memory, &mut |_| ()).unwrap();
                if newest > next_fold {
                    replica.compact_fully(&mut |_| ()).unwrap();
                    next_fold += 200;
                }
                steps.fetch_add(1, SeqCst);
            }
        });
        let _end = SetOnDrop(done);
        for (at, (epoch, part)) in parts.iter().enumerate() {
            // The applier keeps in step with the others, however the threads are scheduled.
            while reads.load(SeqCst).min(steps.load(SeqCst)) < at && !done.load(SeqCst) {
                std::thread::yield_now();
            }
            replica.apply(*epoch, [part]).unwrap();
        }
    });
    check_all(model, replica).unwrap();
}

/// Nothing holds the two back here, and all the slots share one word of marks.
#[test]
fn a_row_that_is_written_while_its_slot_is_settled_stays_stale() {
    let Pair { replica, model, mut random, dir: _dir } =
        Pair::new(schema(4, Repeats::Keep), &[0; 64], 6);
    let (nodes, done) = (&model.handles, AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let _end = SetOnDrop(&done);
            while !done.load(SeqCst) {
                settle(&replica, replica.applied());
            }
        });
        let _end = SetOnDrop(&done);
        let mut rows = [[0; 8]; 64];
        for epoch in (2..50_000).map(Epoch) {
            let first = random.below(48);
            let slots = if epoch.0 == 2 { 0..64 } else { first..first + 16 };
            rows[slots.clone()].fill(epoch.0.to_le_bytes());
            let (written, new) = (nodes[slots.clone()].to_vec(), rows[slots].concat());
            replica.apply(epoch, [&Part { nodes: written, rows: new, ..Part::default() }]).unwrap();
            let mut read = Vec::new();
            replica.view(epoch).unwrap().append_rows(nodes, &mut read).unwrap();
            assert!(read.chunks(16).map(|cell| &cell[8..]).eq(&rows), "epoch {epoch}");
        }
    });
}
