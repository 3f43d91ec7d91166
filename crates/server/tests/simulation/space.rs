//! How long stored parts and earlier checkpoints stay on the disk.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use shoal_types::Epoch;
use tokio::time::{Instant, sleep};

use crate::repairs::{A, ONLY, SECOND};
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
