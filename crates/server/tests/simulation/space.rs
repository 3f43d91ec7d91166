//! How long stored parts, earlier checkpoints and lent files stay on the disk.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use shoal_types::Epoch;
use tokio::time::{Instant, sleep};

use crate::calls::Call;
use crate::repairs::{A, C, ONLY, SECOND, holds_kind};
use crate::world::{World, schema, simulate};

/// The epochs of a server's earlier checkpoints.
fn earlier_epochs(world: &World, id: usize) -> Vec<Epoch> {
    let folders = fs::read_dir(world.machines[id].drive.lock().data().join("earlier")).unwrap();
    let epoch = |path: &Path| path.file_name()?.to_str()?.split('.').nth(1)?.parse().ok();
    folders.filter_map(|it| epoch(&it.unwrap().path()).map(Epoch)).collect()
}

#[test]
fn parts_are_gone_within_90_seconds_and_a_restore_can_still_go_back_a_minute() {
    // Heavy writes cause checkpoints of their own, at any time.
    for (seed, (write_percent, checkpoint_percent)) in
        (0..).zip([(100, 0), (100, 100), (100, 10), (10, 0), (10, 10)])
    {
        simulate(seed, 3, schema(1), async |world| {
            *world.consensus.retention.lock() = Some(600 * SECOND);
            world.import(None).await;
            sleep(SECOND).await;
            let (mut first_seen, mut epochs) = (HashMap::new(), Vec::new());
            for _ in 0..400 {
                if world.chance(write_percent) {
                    world.write(A, &world.compose(&[(1, 2)], &[3])).await.unwrap();
                }
                epochs.push((Instant::now(), world.state().newest()));
                let old = epochs.iter().rfind(|(at, _)| at.elapsed() >= 60 * SECOND);
                let reach = old.map_or(Epoch::IMPORT, |&(_, epoch)| epoch);
                for id in world.ids() {
                    for file in world.machines[id].drive.lock().part_files() {
                        let age = first_seen.entry(file).or_insert_with(Instant::now).elapsed();
                        assert!(age <= 90 * SECOND, "a file of parts has stayed for {age:?}");
                    }
                    let earlier = earlier_epochs(world, id);
                    let oldest = *earlier.iter().min().unwrap();
                    // At most two are kept in 12 s, besides one that has settled and one that is about to go.
                    assert!(earlier.len() <= 14, "{earlier:?}");
                    assert!(world.state().log.base() <= oldest, "{earlier:?}");
                    // The next write may have come just after the last look at the newest epoch.
                    assert!(oldest <= reach.next(), "{earlier:?} do not reach {reach}");
                    let replica = world.serving(id, ONLY).unwrap();
                    if replica.applied() > Epoch::IMPORT && world.chance(checkpoint_percent) {
                        replica.compact(&mut |_| ()).unwrap();
                    }
                }
                sleep(SECOND).await;
            }
        });
    }
}

/// The files of the replica that a server has open, as of now.
fn files_in_use(world: &World, id: usize) -> BTreeSet<PathBuf> {
    let checkpoint = world.serving(id, ONLY).unwrap().checkpoint();
    checkpoint.manifest().files.iter().map(|file| checkpoint.path(file)).collect()
}

/// Writes, waits until the writes are saved, and then starts C with an empty disk.
async fn begin_repair(world: &Arc<World>, copy_delay: Duration) {
    *world.consensus.retention.lock() = Some(SECOND);
    world.import(None).await;
    for _ in 0..2 {
        world.write(A, &world.compose(&[(1, 2)], &[3])).await.unwrap();
    }
    world.settle().await;
    world.wipe(C);
    world.machines[C].drive.lock().copy_delay = copy_delay;
    world.start(C);
}

#[test]
fn files_that_were_lent_can_be_deleted_soon_after_the_copy_has_finished() {
    simulate(0, 3, schema(1), async |world| {
        begin_repair(world, Duration::ZERO).await;
        world.until("it is repaired", || world.has_all(C)).await;
        let lent = files_in_use(world, A);
        world.serving(A, ONLY).unwrap().compact_fully(&mut |_| ()).unwrap();
        let replaced = &lent - &files_in_use(world, A);
        assert!(replaced.iter().any(|file| file.exists()), "no lent file was replaced");
        sleep(10 * SECOND).await;
        assert!(!replaced.iter().any(|file| file.exists()));
    });
}

#[test]
fn a_full_disk_is_not_filled_further_by_rewriting_files_that_are_lent() {
    simulate(0, 3, schema(1), async |world| {
        begin_repair(world, 3 * SECOND).await;
        sleep(5 * SECOND).await;
        let lent = files_in_use(world, A);
        world.machines[A].drive.lock().free_mib = Some(70);
        sleep(15 * SECOND).await;
        assert!(!world.has_all(C), "the copy was too quick");
        assert_eq!(files_in_use(world, A), lent);
        world.until("it reclaims", || files_in_use(world, A) != lent).await;
    });
}

#[test]
fn a_peer_whose_copies_keep_failing_does_not_keep_a_full_disk_from_being_compacted() {
    simulate(0, 3, schema(1), async |world| {
        begin_repair(world, Duration::ZERO).await;
        world.fail(C, |call, path| call == Call::Write && holds_kind(path, "ids"));
        sleep(5 * SECOND).await;
        let lent = files_in_use(world, A);
        world.machines[A].drive.lock().free_mib = Some(70);
        sleep(30 * SECOND).await;
        assert!(!world.has_all(C) && files_in_use(world, A) != lent);
    });
}

#[test]
fn parts_are_gone_with_time_to_spare_although_hundreds_of_replicas_must_save_them() {
    // A simulated checkpoint takes a tenth of a second, as on a disk that is overloaded.
    simulate(0, 1, schema(400), async |world| {
        *world.consensus.retention.lock() = Some(600 * SECOND);
        world.import(None).await;
        // This spares the search of the disk at every commit.
        world.machines[A].drive.lock().forgot_unnoticed = true;
        let mut first_seen = HashMap::new();
        for second in 0..120 {
            if second % 2 == 0 {
                let ids = Vec::from_iter(second * 1000..(second + 1) * 1000);
                world.write(A, &world.compose(&[], &ids)).await.unwrap();
            }
            for file in world.machines[A].drive.lock().part_files() {
                let age = first_seen.entry(file).or_insert_with(Instant::now).elapsed();
                assert!(age <= 85 * SECOND, "a file of parts has stayed for {age:?}");
            }
            sleep(SECOND).await;
        }
    });
}
