//! Readers, the applier and the compactor at once.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use shoal_graph::*;

use crate::model::{Pair, Random, check_all, copy, schema};

/// Sets a flag when dropped, so that a panic in one thread ends the others.
pub struct SetOnDrop<'a>(pub &'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn readers_see_exact_epochs_while_epochs_are_applied_and_folded() {
    const PIN: Epoch = Epoch(20);
    for repeats in [Repeats::Keep, Repeats::Merge] {
        let Pair { replica, mut model, mut random, dir: _dir } =
            Pair::new(schema(20, repeats), &[300, 40, 5, 5, 0], 1);
        // The model goes first: it answers for any epoch, and the readers then share it.
        let mut part = |epoch| {
            let part = model.part(&mut random, usize::from(epoch % 10 == 0), 4, 12);
            model.apply(Epoch(epoch), &part);
            (Epoch(epoch), part)
        };
        let parts: Vec<_> = (2..1000).map(&mut part).collect();
        let (done, reads, compactions) =
            (AtomicBool::new(false), AtomicUsize::new(0), AtomicUsize::new(0));
        let (replica, model, done, reads) = (&replica, &model, &done, &reads);
        std::thread::scope(|scope| {
            for seed in 0..4 {
                scope.spawn(move || {
                    let (_end, mut random) = (SetOnDrop(done), Random(seed));
                    while !done.load(SeqCst) {
                        let newest = replica.applied().0;
                        let behind = Epoch(newest - random.skewed(newest.min(60) as usize) as u64);
                        let epoch =
                            if random.below(8) == 0 && newest > PIN.0 { PIN } else { behind };
                        match replica.view(epoch) {
                            Ok(view) => model.check(&view).unwrap(),
                            Err(error) => assert!(
                                epoch != PIN && epoch.0 + 100 < replica.applied().0,
                                "{error}"
                            ),
                        }
                        reads.fetch_add(1, SeqCst);
                    }
                });
            }
            scope.spawn(|| {
                let _end = SetOnDrop(done);
                while !done.load(SeqCst) {
                    match compactions.fetch_add(1, SeqCst) % 3 {
                        0 => replica.compact(&mut |_| ()).unwrap(),
                        _ => replica.compact_fully(&mut |_| ()).unwrap(),
                    }
                }
            });
            let _end = SetOnDrop(done);
            for (at, (epoch, part)) in parts.iter().enumerate() {
                // The applier keeps in step with the others, however the threads are scheduled.
                while (reads.load(SeqCst) < at / 2 || compactions.load(SeqCst) < at / 50)
                    && !done.load(SeqCst)
                {
                    std::thread::yield_now();
                }
                replica.apply(*epoch, [part]).unwrap();
                replica.retain(Epoch(epoch.0.saturating_sub(100)), &[PIN]);
            }
        });
        check_all(model, replica).unwrap();
    }
}

/// `pace` runs on the compactor's thread in the middle of its work, so this would hang or fail if a
/// compaction held anything that applying, reading or copying needs.
#[test]
fn everything_goes_on_in_the_middle_of_a_compaction() {
    let mut pair = Pair::new(schema(4096, Repeats::Merge), &[400_000, 10, 10], 2);
    pair.write(150, 150, 1000);
    let (Pair { replica, model, random, dir }, mut pauses) = (&mut pair, 0);
    let mut checkpoints = BTreeSet::new();
    let mut pause = |_| {
        let (epoch, part) = (replica.applied().next(), model.part(random, 2, 5, 200));
        replica.apply(epoch, [&part]).unwrap();
        model.apply(epoch, &part);
        model.check(&replica.view(epoch).unwrap()).unwrap();
        let copied = copy(&replica.checkpoint());
        let copied = Replica::open(copied.path()).unwrap();
        assert_eq!(copied.applied(), replica.checkpointed());
        model.check(&copied.view(copied.applied()).unwrap()).unwrap();
        checkpoints.insert(copied.applied());
        pauses += 1;
    };
    // A step saves the epoch at which it began, and none of those applied in its pauses.
    replica.save_alone(None, &mut pause).unwrap();
    assert!(replica.checkpointed() == Epoch(2) && replica.applied() > Epoch(2));
    replica.compact_fully(&mut pause).unwrap();
    assert!(pauses >= 4);
    assert!(checkpoints.len() >= 2 && checkpoints.contains(&Epoch::IMPORT), "{checkpoints:?}");
    // The last step began by saving all that the earlier steps' pauses had applied.
    assert_eq!(replica.checkpointed(), replica.applied());
    assert_eq!(
        Replica::open(copy(&replica.checkpoint()).path()).unwrap().applied(),
        Epoch(2 + pauses)
    );
    *replica = Replica::open(dir.path()).unwrap();
    pair.check_all();
}

#[test]
fn entries_that_were_applied_in_the_middle_of_a_merge_are_known_as_repeats_after_it() {
    let mut pair = Pair::new(schema(1, Repeats::Merge), &[400_000, 10, 10], 3);
    pair.write(0, 0, 10);
    let (Pair { replica, model, random, .. }, mut parts) = (&mut pair, Vec::new());
    let mut pause = |_| {
        let (epoch, part) = (replica.applied().next(), model.part(random, 0, 0, 200));
        replica.apply(epoch, [&part]).unwrap();
        model.apply(epoch, &part);
        parts.push(part);
    };
    replica.compact_fully(&mut pause).unwrap();
    assert!(!parts.is_empty());
    parts.iter().for_each(|part| pair.apply(part));
    pair.check(pair.replica.applied());
}
