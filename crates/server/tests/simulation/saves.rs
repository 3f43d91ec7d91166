//! The replicas of a partition hold the same files, so any of them can give another a page.

use std::fs;
use std::sync::Arc;

use shoal_catalog::{Command, Receipt, Save};
use shoal_graph::{PAGE_BYTES, Replica, Work};
use shoal_protocol::ServerId;
use tokio::time::sleep;

use crate::disk::files_under;
use crate::repairs::{A, B, C, ONLY, SECOND, holds_kind};
use crate::seeds::for_each_seed;
use crate::world::{World, schema, simulate};

impl World {
    async fn write_much(&self, edges: i64) {
        let first = 100 * self.state().newest().0 as i64;
        let edges = Vec::from_iter((0..edges).map(|at| (at % 16, at / 16 % 16)));
        self.write(A, &self.compose(&edges, &Vec::from_iter(first..first + 200))).await.unwrap();
    }

    async fn order(&self, number: u64, work: Work) {
        let server = ServerId(A as _);
        let by = Receipt { server, incarnation: self.state().layout.servers[&server].incarnation };
        let save = Save { partition: ONLY, number, work: shoal_wire::encode(&Some(work)) };
        self.decide(Command::Save { by, saves: vec![save] }).await.unwrap();
    }

    fn replicas(&self) -> Vec<Arc<Replica>> {
        self.ids().filter_map(|id| self.serving(id, ONLY)).collect()
    }

    async fn until_identical(&self) {
        let are_identical = || {
            let all = Vec::from_iter(
                self.replicas().iter().map(|it| it.checkpoint().manifest().digest()),
            );
            all.len() == 3 && all.iter().all(|&digest| digest == all[0])
        };
        self.until("the replicas have the same files", are_identical).await;
    }

    /// Whether the server still has the folder that the import gave it.
    fn has_never_copied(&self, id: usize) -> bool {
        self.serving(id, ONLY).unwrap().checkpoint().dir().ends_with("0")
    }

    /// Stops the servers, and damages each page of each file on all but one of those that have it. No parity
    /// is left.
    fn damage_all_but_one_copy_of_each_page(&self) {
        let checkpoints = Vec::from_iter(self.ids().map(|id| {
            self.cut_power(id);
            let mut drive = self.machines[id].drive.lock();
            drive.has_flipped_bits = true;
            let all = files_under(&drive.data());
            all.iter().filter(|it| holds_kind(it, "parity")).try_for_each(fs::remove_file).unwrap();
            let manifest = all.iter().find(|it| it.ends_with("0/manifest")).unwrap();
            shoal_graph::Checkpoint::read(manifest.parent().unwrap()).unwrap()
        }));
        let mut files = Vec::from_iter(checkpoints.iter().flat_map(|it| &it.manifest().files));
        files.sort_by_key(|file| &file.name);
        files.dedup();
        for file in files {
            let holders =
                Vec::from_iter(checkpoints.iter().filter(|it| it.manifest().files.contains(file)));
            let mut copies =
                Vec::from_iter(holders.iter().map(|it| fs::read(it.path(file)).unwrap()));
            for start in (0..file.bytes as usize).step_by(PAGE_BYTES) {
                let (page, spared) =
                    (start..copies[0].len().min(start + PAGE_BYTES), self.roll(0..copies.len()));
                for (_, copy) in copies.iter_mut().enumerate().filter(|(at, _)| *at != spared) {
                    match self.chance(50) {
                        true => copy[page.clone()].fill(0xa5),
                        false => copy[self.roll(page.clone())] ^= 1,
                    }
                }
            }
            holders
                .iter()
                .zip(copies)
                .for_each(|(it, copy)| fs::write(it.path(file), copy).unwrap());
        }
    }
}

#[test]
fn replicas_that_were_away_restarted_or_short_of_disk_write_the_same_files() {
    for_each_seed(|seed| {
        simulate(seed, 3, schema(1), async |world| {
            world.import(None).await;
            for _ in 0..8 {
                let id = [B, C][world.roll(0..2)];
                world.cut_power(id);
                world.write_much(100).await;
                sleep(world.millis(0..20_000)).await;
                world.write_much(10).await;
                world.heal().await;
                world.machines[id].drive.lock().free_mib = Some(100);
                sleep(world.millis(0..4000)).await;
                world.set_free_mib(None);
            }
            world.settle().await;
            world.until_identical().await;
            assert!(world.replicas()[A].last_order() >= 4);
            assert!(world.ids().all(|id| world.has_never_copied(id)));
        });
    });
}

#[test]
fn damage_to_all_replicas_is_mended_if_each_page_is_intact_on_one() {
    for_each_seed(|seed| {
        simulate(seed, 3, schema(1), async |world| {
            world.import(None).await;
            for edges in [16_000, 4000] {
                world.write_much(edges).await;
                world.settle().await;
            }
            // With every other seed, the three are left at different steps.
            for behind in [C, B].into_iter().filter(|_| seed % 2 == 1) {
                world.write_much(4000).await;
                world.kill(behind);
                sleep(15 * SECOND).await;
            }
            world.damage_all_but_one_copy_of_each_page();
            world.ids().for_each(|id| world.start(id));
            world.mended().await;
            world.heal().await;
            world.until_identical().await;
        });
    });
}

#[test]
fn a_replica_whose_files_differ_takes_those_of_the_other_two() {
    simulate(0, 3, schema(1), async |world| {
        world.import(None).await;
        world.write_much(100).await;
        world.catch_up().await;
        world.replicas()[A].compact_fully(&mut |_| ()).unwrap();
        world.settle().await;
        world.until_identical().await;
        assert_eq!([A, B, C].map(|id| world.has_never_copied(id)), [false, true, true]);
        world.heal().await;
    });
}

#[test]
fn three_replicas_with_different_files_converge_one_at_a_time_while_writes_go_on() {
    for_each_seed(|seed| {
        simulate(seed, 3, schema(1), async |world| {
            world.import(None).await;
            for id in world.ids() {
                world.write_much(100).await;
                world.catch_up().await;
                world.replicas()[id].compact_fully(&mut |_| ()).unwrap();
            }
            for _ in 0..120 {
                world.write(A, &world.compose(&[(1, 2)], &[3])).await.unwrap();
                sleep(SECOND / 2).await;
                assert!(world.replicas().len() >= 2);
            }
            assert_eq!(world.ids().filter(|&id| world.has_never_copied(id)).count(), 1);
            world.until_identical().await;
            world.heal().await;
        });
    });
}

#[test]
fn a_replica_that_has_missed_forgotten_orders_gets_the_same_files() {
    simulate(0, 3, schema(1), async |world| {
        world.import(None).await;
        world.write_much(100).await;
        world.settle().await;
        world.kill(C);
        world.order(7, Work::Nodes).await;
        sleep(21 * 60 * SECOND).await;
        assert!(world.state().saves.after(ONLY, 0).is_none());
        world.heal().await;
        world.until_identical().await;
        assert_eq!(world.replicas()[C].last_order(), 8);
    });
}

#[test]
fn the_replicas_take_turns_at_a_large_merge() {
    simulate(0, 3, schema(1), async |world| {
        world.import(None).await;
        world.write_much(1_000_000).await;
        world.settle().await;
        let replicas = world.replicas();
        // Each job takes a random time, so the shortest of many shows how long a replica waits.
        let mut least_ms = [u32::MAX; 3];
        for number in 100..112 {
            world
                .order(number, Work::Stripes { table: shoal_graph::TableId::LISTS, slot: 0 })
                .await;
            let mut waited_ms = [0; 3];
            for _ in 0..2000 {
                for (waited, replica) in waited_ms.iter_mut().zip(&replicas) {
                    *waited += u32::from(replica.next_step().is_some_and(|step| step.is_work));
                }
                sleep(SECOND / 1000).await;
            }
            least_ms = std::array::from_fn(|id| least_ms[id].min(waited_ms[id]));
        }
        // The stripe has 8 MB, which take 60 ms at the rate of compaction.
        least_ms.sort();
        assert!(least_ms.is_sorted_by(|first, next| first + 60 <= *next), "{least_ms:?}");
    });
}
