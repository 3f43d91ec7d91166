//! Scripts in which a server is away or under repair, and memory or disk is short.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use shoal_catalog::Command;
use shoal_graph::{Memory, Replica};
use shoal_protocol::ServerId;
use shoal_types::Epoch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::calls::Call;
use crate::disk::files_under;
use crate::repairs::{A, B, C, ONLY, SECOND, holds_kind};
use crate::world::{World, schema, simulate};

fn scenario(servers: usize, script: impl AsyncFnOnce(&Arc<World>)) {
    simulate(0, servers, schema(1), async |world| {
        world.import(None).await;
        script(world).await;
        world.heal().await;
    });
}

/// The bytes that the checkpoints in a data folder take. A file with several links counts once.
pub fn checkpoint_bytes(data: &Path) -> u64 {
    let files = ["replicas", "earlier"].into_iter().flat_map(|it| files_under(&data.join(it)));
    let sizes = files.map(|path| fs::metadata(path).unwrap()).map(|it| (it.ino(), it.len()));
    BTreeMap::from_iter(sizes).values().sum()
}

fn folder_of(replica: &Replica) -> PathBuf {
    let checkpoint = replica.checkpoint();
    checkpoint.path(&checkpoint.manifest().files[0]).parent().unwrap().to_owned()
}

impl World {
    fn checkpoint_bytes(&self, id: usize) -> u64 {
        checkpoint_bytes(&self.machines[id].drive.lock().data())
    }

    /// Leaves a server no room for any file beside those that it has.
    fn cramp(&self, id: usize) {
        let bytes = self.checkpoint_bytes(id);
        self.machines[id].drive.lock().room_for_checkpoints = Some(bytes);
    }

    /// Stops C, with a checkpoint that is too old to follow the log, and whose later files no peer has.
    /// Its disk has room for a peer's checkpoint, but only in place of its own.
    async fn leave_behind_on_a_full_disk(&self) {
        for id in 0..20 {
            self.write(A, &self.compose(&[(1, 2)], &[id])).await.unwrap();
            self.catch_up().await;
            self.serving(C, ONLY).unwrap().compact(&mut |_| ()).unwrap();
        }
        self.write_scarce_copies().await;
        self.cramp(C);
    }

    fn set_memory(&self, id: usize, total_bytes: u64, available: u64) {
        let memory = Memory { total_bytes, available_bytes: Some(available) };
        self.machines[id].drive.lock().memory = Some(memory);
    }

    /// Makes so many writes of one edge, a hundred at a time.
    async fn write_edges(&self, edge: (i64, i64), count: usize) {
        // This spares the search of the disks at every commit.
        self.machines.iter().for_each(|it| it.drive.lock().forgot_unnoticed = true);
        for _ in 0..count / 100 {
            let writes = Vec::from_iter((0..100).map(|_| self.compose(&[edge], &[])));
            let answers = join_all(writes.iter().map(|write| self.write(A, write))).await;
            assert!(answers.iter().all(Result::is_ok));
        }
    }

    /// How many writes the log holds.
    fn logged(&self) -> usize {
        let log = self.state().log;
        log.after(log.base()).map(|record| record.writes.len()).sum()
    }

    fn manifests(&self, id: usize) -> usize {
        let files = files_under(&self.machines[id].drive.lock().data().join("replicas"));
        files.iter().filter(|path| path.ends_with("manifest")).count()
    }
}

#[test]
fn the_log_that_waits_for_an_absent_server_stays_within_its_share_of_memory() {
    scenario(3, async |world| {
        world.kill(C);
        [A, B].into_iter().for_each(|id| world.set_memory(id, 64 << 20, 1 << 30));
        world.write_edges((1, 2), 20_000).await;
        sleep(200 * SECOND).await;
        // The log is cut only as far as it must be.
        assert!((10_000..17_000).contains(&world.logged()), "it holds {} writes", world.logged());
    });
}

#[test]
fn a_server_that_is_nearly_full_has_less_go_ahead_of_the_clock_until_it_has_room_again() {
    let timed = Some(shoal_types::Timed { first_clock: 0, ..Default::default() });
    simulate(0, 3, shoal_types::Schema { timed, ..schema(1) }, async |world| {
        world.import(None).await;
        let reported = async |available: u64| {
            world.set_memory(B, 1 << 30, available << 20);
            sleep(10 * SECOND).await;
            let reports = Vec::from_iter(world.state().layout.roster().map(|it| it.1.room_ahead));
            reports.into_iter().flatten().min().unwrap_or(u64::MAX) >> 20
        };
        // The usual limit is 64 MiB, and a report of more changes nothing.
        let mebibytes = [reported(1000).await, reported(200).await, reported(1000).await];
        assert!(mebibytes[1] < 25 && mebibytes[0].min(mebibytes[2]) >= 64, "{mebibytes:?}");
    });
}

#[test]
fn the_log_that_waits_for_a_small_server_fits_into_that_servers_memory() {
    scenario(3, async |world| {
        world.set_memory(C, 64 << 20, 1 << 30);
        sleep(40 * SECOND).await;
        world.kill(C);
        world.write_edges((1, 2), 40_000).await;
        sleep(200 * SECOND).await;
        assert!(world.logged() < 34_000, "it holds {} writes", world.logged());
    });
}

#[test]
fn a_partition_without_a_majority_does_not_keep_the_writes_to_others_in_the_log() {
    simulate(0, 5, schema(5), async |world| {
        world.import(None).await;
        world.ids().for_each(|id| world.set_memory(id, 64 << 20, 1 << 30));
        world.write(A, &world.compose(&[], &Vec::from_iter(0..40))).await.unwrap();
        world
            .replicas_of(ONLY)
            .into_iter()
            .filter(|&id| id != A)
            .take(2)
            .for_each(|id| world.kill(id));
        let mut node = 0;
        while world.write(A, &world.compose(&[(node, node)], &[])).await.is_err() {
            node += 1;
            assert!(node < 40, "no partition has a majority");
        }
        world.write_edges((node, node), 20_000).await;
        sleep(200 * SECOND).await;
        assert!(world.logged() < 17_000, "the log has outgrown its share");
        // What the lost partition needs outlasts a restart of all, and goes once it is saved.
        world.ids().for_each(|id| world.cut_power(id));
        world.heal().await;
        world.settle().await;
    });
}

#[test]
fn a_partition_without_a_majority_keeps_no_more_moves_of_the_clock_than_fit() {
    let timed = Some(shoal_types::Timed { first_clock: 0, ..Default::default() });
    simulate(0, 5, shoal_types::Schema { timed, ..schema(5) }, async |world| {
        *world.consensus.retention.lock() = Some(36_000 * SECOND);
        world.import(None).await;
        world.ids().for_each(|id| world.set_memory(id, 64 << 20, 1 << 30));
        let lost = world.replicas_of(ONLY).into_iter().filter(|&id| id != A).take(2);
        lost.for_each(|id| world.kill(id));
        let mut node = 0;
        while world.write(A, &world.compose(&[(node, node)], &[])).await.is_err() {
            node += 1;
            assert!(node < 40, "no partition has a majority");
        }
        // The share of the log has room for 32,768 epochs. It is thinned only up to a write, so it may have a round more.
        for round in 1..=40 {
            for time in 1000 * round..1000 * (round + 1) {
                world.decide(shoal_catalog::Command::MoveClock(time)).await.unwrap();
            }
            world.write(A, &world.compose(&[(node, node)], &[])).await.unwrap();
            sleep(if round % 10 == 0 { 50 * SECOND } else { SECOND / 10 }).await;
        }
        let state = world.state();
        assert!(state.log.epochs() <= 32_768 + 1000, "the log holds {} epochs", state.log.epochs());
        assert!(state.horizon.0 > 1000, "the log was cut, so no partition was lost");
        assert!(state.horizon.0 + 16_000 < state.newest().0, "too many epochs have expired");
        world.heal().await;
        world.settle().await;
    });
}

#[test]
fn a_partition_without_a_majority_keeps_the_parts_of_others_for_no_more_than_twenty_minutes() {
    simulate(0, 5, schema(5), async |world| {
        world.import(None).await;
        world.write(A, &world.compose(&[], &Vec::from_iter(0..40))).await.unwrap();
        let lost = world.replicas_of(ONLY).into_iter().filter(|&id| id != A).take(2);
        lost.for_each(|id| world.kill(id));
        for node in 0..40 {
            let _ = world.write(A, &world.compose(&[(node, node)], &[])).await;
            sleep(15 * SECOND).await;
        }
        assert!(world.logged() > 5);
        sleep(21 * 60 * SECOND).await;
        // The first write and the last remain.
        assert_eq!(world.logged(), 2);
        assert!(world.machines[A].drive.lock().part_files().len() <= 2);
        world.heal().await;
    });
}

#[test]
fn a_log_that_fills_memory_still_reaches_back_as_far_as_a_restore_may() {
    scenario(3, async |world| {
        *world.consensus.retention.lock() = Some(600 * SECOND);
        let began = Instant::now();
        world.write_edges((1, 2), 40_000).await;
        world.ids().for_each(|id| world.set_memory(id, 64 << 20, 0));
        sleep_until(began + 55 * SECOND).await;
        assert_eq!(world.logged(), 40_000);
        sleep(65 * SECOND).await;
        assert_eq!(world.logged(), 0);
        world.ids().for_each(|id| world.machines[id].drive.lock().memory = None);
    });
}

#[test]
fn a_copy_that_takes_longer_than_the_log_lasts_catches_up_under_steady_writes() {
    scenario(3, async |world| {
        world.wipe(C);
        for second in 0.. {
            assert!(second < 3000, "it never caught up");
            // Once it has files of its own, checking them takes longer than a peer lends its files unasked.
            let delay = if world.manifests(C) == 0 { 10 } else { 35 };
            world.machines[C].drive.lock().copy_delay = delay * SECOND;
            world.write(A, &world.compose(&[(1, 2)], &[])).await.unwrap();
            // This is what a server does whose memory has room for few writes.
            world.decide(Command::CutLog { through: world.state().newest() }).await.unwrap();
            if world.state().log.base() > Epoch::IMPORT {
                world.start(C);
            }
            sleep(SECOND).await;
            if world.has_all(C) {
                break;
            }
        }
        world.settle().await;
    });
}

#[test]
fn two_replicas_do_not_give_their_checkpoints_up_on_each_others_word() {
    for seed in 0..8 {
        simulate(seed, 3, schema(1), async |world| {
            world.import(None).await;
            world.write(A, &world.compose(&[(1, 2)], &[3])).await.unwrap();
            world.settle().await;
            for (id, lost) in [(B, "ids"), (C, "neighbors")] {
                world.kill(id);
                let mut files = files_under(&world.machines[id].drive.lock().data());
                files.retain(|path| holds_kind(path, lost));
                files.iter().try_for_each(fs::remove_file).unwrap();
                world.cramp(id);
                // The copy does not get far.
                world.fail(id, move |call, path| call == Call::Write && holds_kind(path, lost));
            }
            [B, C].into_iter().for_each(|id| world.start(id));
            sleep(100 * SECOND).await;
            // B and C still make a whole replica between them.
            world.wipe(A);
            world.stop_failing();
            world.machines.iter().for_each(|it| it.drive.lock().room_for_checkpoints = None);
            world.heal().await;
        });
    }
}

#[test]
fn a_damaged_file_is_mended_on_a_disk_without_room_for_a_second_copy() {
    for damaged in [&[A][..], &[A, B], &[A, B, C]] {
        scenario(3, async |world| {
            for &id in damaged {
                world.cut_power(id);
                world.flip(id, "ids", 8 * id);
                world.cramp(id);
            }
        });
    }
}

#[test]
fn a_copy_waits_until_the_disk_has_room_for_its_parity_too() {
    scenario(3, async |world| {
        let files = world.serving(A, ONLY).unwrap().checkpoint().manifest().bytes();
        let with_parity = world.checkpoint_bytes(A);
        world.wipe(C);
        world.machines[C].drive.lock().room_for_checkpoints = Some(files * 3 / 2);
        world.start(C);
        sleep(30 * SECOND).await;
        assert!(world.checkpoint_bytes(C) <= files * 3 / 2);
        world.machines[C].drive.lock().room_for_checkpoints = Some(with_parity);
    });
}

#[test]
fn a_server_without_room_for_two_checkpoints_catches_up() {
    scenario(3, async |world| world.leave_behind_on_a_full_disk().await);
}

#[test]
fn a_checkpoint_is_not_given_up_while_only_one_peer_has_a_sound_one() {
    for is_damaged in [false, true] {
        scenario(3, async |world| {
            world.leave_behind_on_a_full_disk().await;
            if is_damaged {
                world.machines[B].drive.lock().stalls_upkeep = true;
                world.flip(B, "log", 0);
            } else {
                world.kill(B);
            }
            world.start(C);
            sleep(100 * SECOND).await;
            assert!(world.manifests(C) == 1 && world.serving(C, ONLY).is_none());
            world.kill(B);
            world.machines[B].drive.lock().stalls_upkeep = false;
        });
    }
}

#[test]
fn a_replica_that_is_behind_is_closed_before_its_copy_is_opened() {
    scenario(3, async |world| {
        let old = world.serving(C, ONLY).unwrap();
        let (folder, weak) = (folder_of(&old), Arc::downgrade(&old));
        drop(old);
        let were_both_open = Arc::new(AtomicBool::new(false));
        let noted = were_both_open.clone();
        // A replica lists its folder as it is opened.
        world.fail(C, move |call, path| {
            let is_numbered = path.file_name().unwrap().to_str().unwrap().parse::<u64>().is_ok();
            let is_copy = is_numbered && path != folder && path.parent() == folder.parent();
            noted.fetch_or(
                call == Call::List && is_copy && weak.strong_count() > 0,
                Ordering::Relaxed,
            );
            false
        });
        world.isolate(C);
        world.write(A, &world.compose(&[(1, 2)], &[3])).await.unwrap();
        world.until("the log is cut", || world.state().log.base() == world.state().newest()).await;
        world.heal().await;
        assert!(!were_both_open.load(Ordering::Relaxed));
    });
}

#[test]
fn a_replica_that_moves_away_and_back_does_not_share_its_predecessors_folder() {
    scenario(4, async |world| {
        let holders = world.replicas_of(ONLY);
        let (home, away) = (holders[0], world.ids().find(|id| !holders.contains(id)).unwrap());
        // A checkpoint that is stalled holds the replica in the same way.
        let predecessor = world.serving(home, ONLY).unwrap();
        world.fail(home, |call, _| call == Call::List);
        for (from, to) in [(home, away), (away, home)] {
            let (from, server) = (Some(ServerId(from as u32)), ServerId(to as u32));
            world.decide(Command::BeginMove { partition: ONLY, from, to: server }).await.unwrap();
            if to == home {
                world.stop_failing();
            }
            world.until("it has moved", || world.replicas_of(ONLY).contains(&to)).await;
            sleep(5 * SECOND).await;
        }
        assert_ne!(folder_of(&world.serving(home, ONLY).unwrap()), folder_of(&predecessor));
    });
}

#[test]
fn the_room_for_the_write_of_a_dead_gateway_soon_goes_to_others() {
    scenario(3, async |world| {
        // Such a server has room for one of these writes at a time.
        world.set_memory(C, 96 << 20, 40 << 20);
        sleep(SECOND).await;
        let [lost, next] = [50_000, 50_001].map(|edges| world.compose(&vec![(1, 2); edges], &[]));
        world.consensus.hold(|command| command.commit().is_some_and(|it| it.edges == 50_000));
        let kill = async {
            world.until("it is stored", || world.consensus.is_holding()).await;
            sleep(SECOND / 4).await;
            world.kill(A);
        };
        assert!(tokio::join!(world.write(A, &lost), kill).0.is_err());
        let refusal = world.write_within(B, &next, SECOND).await.unwrap_err();
        assert!(refusal.to_string().contains("overloaded"), "{refusal}");
        let until = Instant::now() + 6 * SECOND;
        while let Err(refusal) = world.write_within(B, &next, SECOND).await {
            assert!(Instant::now() < until, "{refusal}");
        }
        // The first is committed after all, and must be applied without its promise.
        world.consensus.release();
    });
}

#[test]
fn replicas_that_are_opened_together_share_their_measurements_of_memory() {
    simulate(0, 1, schema(256), async |world| {
        world.import(None).await;
        world.kill(A);
        world.machines[A].drive.lock().measurements_of_memory = 0;
        world.heal().await;
        // Each measurement looks at every replica.
        let measurements = world.machines[A].drive.lock().measurements_of_memory;
        assert!(measurements < 32, "memory was measured {measurements} times");
    });
}
