//! Known race conditions, each as a script.
//!
//! With one partition on three servers, server 0 is called A, server 1 B and server 2 C.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Ack, Command, Refusal};
use shoal_protocol::proto::WriteRequest;
use shoal_protocol::{Error, ServerId};
use shoal_types::{Epoch, NodeId, PartitionId};
use tokio::time::{Instant, sleep};

use crate::catalog::RETENTION;
use crate::disk::files_under;
use crate::model::IMPORTED;
use crate::network::CATALOG;
use crate::world::{World, schema, simulate};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const ONLY: PartitionId = PartitionId(0);
const SECOND: Duration = Duration::from_secs(1);

/// Runs a script on an imported graph, with several seeds, and then checks every replica.
fn scenario(servers: usize, partitions: u32, script: impl AsyncFn(&Arc<World>)) {
    for seed in 0..4 {
        simulate(seed, servers, schema(partitions), async |world| {
            world.import(None).await;
            script(world).await;
            world.heal().await;
        });
    }
}

impl World {
    async fn write_some(&self, through: usize) -> Ack {
        self.write(through, &self.compose(&[(1, 2), (3, 4)], &[5])).await.unwrap()
    }

    /// Sends a write, and does `meanwhile` between its store and its commit.
    async fn write_around(
        &self,
        through: usize,
        meanwhile: impl AsyncFnOnce(),
    ) -> Result<Ack, Error> {
        self.consensus.hold(|command| command.commit().is_some());
        let write = self.compose(&[(1, 2)], &[3]);
        let interfere = async {
            self.until("it is stored", || self.consensus.is_holding()).await;
            meanwhile().await;
            self.consensus.release();
        };
        futures::join!(self.write_within(through, &write, 30 * SECOND), interfere).0
    }

    fn first_refusal(&self) -> Option<Refusal> {
        self.consensus.commits.lock().iter().find_map(|verdict| verdict.clone().err())
    }

    /// The servers that would answer for the only partition at an epoch.
    pub fn answering(&self, epoch: Epoch) -> Vec<usize> {
        let answers = |&id: &usize| self.serving(id, ONLY).is_some_and(|it| it.applied() >= epoch);
        self.ids().filter(answers).collect()
    }

    /// An imported node that lives in this partition, and is looked up in that.
    fn node(&self, owner: u32, shard: u32) -> Option<i64> {
        let partitions = i64::from(self.schema.partitions);
        let fits = |&id: &i64| self.schema.shard_of(NodeId(id)).0 == shard;
        (0..IMPORTED).filter(|id| id % partitions == i64::from(owner)).find(fits)
    }
}

fn unavailable(result: Result<Ack, Error>) -> Vec<PartitionId> {
    match result {
        Err(Error::Unavailable { partitions, .. }) => partitions,
        other => panic!("expected Unavailable, got {other:?}"),
    }
}

#[test]
fn a_receipt_from_before_a_lost_disk_does_not_count() {
    scenario(3, 1, async |world| {
        world.isolate(C);
        let lose_b = async || {
            world.wipe(B);
            world.restart(B).await;
        };
        world.write_around(A, lose_b).await.unwrap();
        assert_eq!(world.first_refusal(), Some(Refusal::NotDurable(vec![0])));
        // It was stored again, so B alone can now give it to the others.
        world.wipe(A);
    });
}

#[test]
fn an_answer_from_a_later_run_is_not_taken_for_a_receipt() {
    scenario(4, 1, async |world| {
        let [a, b, c] = world.replicas_of(ONLY)[..] else { panic!("three replicas") };
        let gateway = world.ids().find(|id| ![a, b, c].contains(id)).unwrap();
        // B stores the part but cannot catch up, so the gateway goes on asking whether it has.
        world.isolate(c);
        world.cut(b, a);
        world.wipe(b);
        world.restart(b).await;
        let lose_b = async {
            sleep(SECOND).await;
            world.wipe(b);
            world.network.lock().cuts.remove(&(b, a));
            world.start(b);
        };
        futures::join!(world.write_some(gateway), lose_b);
        assert_eq!(world.first_refusal(), Some(Refusal::NotDurable(vec![0])));
    });
}

#[test]
fn a_committed_part_is_kept_until_it_is_in_checkpoints() {
    scenario(3, 1, async |world| {
        world.machines.iter().for_each(|machine| machine.drive.lock().stalls_upkeep = true);
        world.write_some(A).await;
        sleep(3600 * SECOND).await;
        world.ids().for_each(|id| world.cut_power(id));
    });
}

#[test]
fn a_copy_yields_to_reads_at_both_ends() {
    scenario(4, 1, async |world| {
        let holders = world.replicas_of(ONLY);
        let d = world.ids().find(|id| !holders.contains(id)).unwrap();
        let (from, to) = (Some(ServerId(holders[0] as u32)), ServerId(d as u32));
        world.decide(Command::BeginMove { partition: ONLY, from, to }).await.unwrap();
        world.until("it has moved", || world.replicas_of(ONLY).contains(&d)).await;
        let jobs = |&id: &usize| world.machines[id].drive.lock().jobs_behind_reads;
        let pieces: usize = holders.iter().map(jobs).sum();
        assert!(pieces > 0 && jobs(&d) > pieces, "{pieces} pieces, {} jobs", jobs(&d));
    });
}

#[test]
fn a_receipt_from_a_replica_that_has_moved_away_does_not_count() {
    scenario(4, 1, async |world| {
        let [a, b, c] = world.replicas_of(ONLY)[..] else { panic!("three replicas") };
        let d = world.ids().find(|id| ![a, b, c].contains(id)).unwrap();
        world.isolate(c);
        let replace_b = async || {
            let (from, to) = (Some(ServerId(b as u32)), ServerId(d as u32));
            world.decide(Command::BeginMove { partition: ONLY, from, to }).await.unwrap();
            world.until("it has moved", || world.replicas_of(ONLY).contains(&d)).await;
        };
        world.write_around(a, replace_b).await.unwrap();
        assert_eq!(world.first_refusal(), Some(Refusal::NotDurable(vec![0])));
        let replicas = world.machines[b].drive.lock().data().join("replicas");
        world.until("the old replica is deleted", || files_under(&replicas).is_empty()).await;
        world.wipe(a);
    });
}

#[test]
fn a_commit_that_comes_after_its_parts_were_dropped_is_refused() {
    scenario(3, 1, async |world| {
        let answer = world.write_around(A, async || world.settle().await).await;
        assert!(matches!(answer, Err(Error::WriteInDoubt { .. })), "{answer:?}");
        sleep(SECOND).await;
        assert_eq!(world.first_refusal(), Some(Refusal::Fenced));
        assert_eq!(world.state().newest(), Epoch::IMPORT);
    });
}

#[test]
fn a_part_is_kept_until_every_replica_has_it_in_a_checkpoint_and_no_longer() {
    for all_are_up in [true, false] {
        scenario(3, 1, async |world| {
            if !all_are_up {
                world.kill(C);
            }
            world.write_some(A).await;
            world.write_some(A).await;
            // By now the writes are checkpointed and their file is closed, but the fence has not passed them.
            sleep(50 * SECOND).await;
            for id in [A, B] {
                assert_eq!(world.machines[id].drive.lock().part_files().is_empty(), all_are_up);
            }
            world.heal().await;
        });
    }
}

#[test]
fn no_part_is_dropped_by_a_servers_own_clock() {
    scenario(3, 1, async |world| {
        let hours_pass = async || {
            *world.consensus.is_away.lock() = true;
            sleep(7200 * SECOND).await;
            *world.consensus.is_away.lock() = false;
        };
        world.write_around(A, hours_pass).await.unwrap_err();
        world.until("the old commit is accepted", || world.state().newest() > Epoch::IMPORT).await;
    });
}

#[test]
fn a_pin_on_its_way_is_either_refused_or_kept() {
    for delay in [RETENTION - 2 * SECOND, RETENTION + 4 * SECOND] {
        scenario(3, 1, async |world| {
            let epoch = world.write_some(A).await.epoch;
            world.write_some(A).await;
            // C hears of the pin only long after the epoch would have expired.
            world.isolate(C);
            sleep(delay).await;
            let verdict = world
                .decide(Command::Pin { name: "pin".into(), epoch, nonce: 0, known_version: None })
                .await;
            assert_eq!(verdict.is_ok(), delay < RETENTION);
            sleep(10 * RETENTION).await;
            world.heal().await;
            world.settle().await;
            world.wipe(B);
            world.heal().await;
            for id in world.ids() {
                assert_eq!(world.serving(id, ONLY).unwrap().view(epoch).is_ok(), verdict.is_ok());
            }
        });
    }
}

#[test]
fn a_write_to_a_dead_partition_fails_alone_and_names_it() {
    scenario(5, 5, async |world| {
        let shares = |other: u32| {
            let replicas = world.replicas_of(PartitionId(other));
            world.replicas_of(ONLY)[..2].iter().all(|id| replicas.contains(id))
        };
        let live: Vec<u32> = (1..5).filter(|&other| !shares(other)).collect();
        let any_live =
            |find: &dyn Fn(u32) -> Option<i64>| live.iter().copied().find_map(find).unwrap();
        let fine = any_live(&|owner| live.iter().find_map(|&shard| world.node(owner, shard)));
        let owned = any_live(&|shard| world.node(0, shard));
        let looked_up = any_live(&|owner| world.node(owner, 0));
        let [a, b, c] = world.replicas_of(ONLY)[..] else { panic!("three replicas") };
        world.kill(a);
        world.isolate(b);

        let [fine, owned, looked_up] = [fine, owned, looked_up].map(|id| world.compose(&[], &[id]));
        let began = Instant::now();
        let timed = async { (world.write(c, &fine).await, began.elapsed()) };
        let (first, second, (third, took)) =
            futures::join!(world.write(c, &owned), world.write(c, &looked_up), timed);
        assert_eq!((unavailable(first), unavailable(second)), (vec![ONLY], vec![ONLY]));
        assert!(third.is_ok() && took < SECOND, "{third:?} after {took:?}");
        world.give_up(&owned);
        world.give_up(&looked_up);
    });
}

#[test]
fn a_silent_replica_is_not_waited_for() {
    for silent in [A, B, C] {
        scenario(3, 1, async |world| {
            world.freeze(silent, 60 * SECOND);
            let began = Instant::now();
            world.write_some((silent + 1) % 3).await;
            assert!(began.elapsed() < SECOND / 5);
        });
    }
}

#[test]
fn a_write_asks_each_server_to_store_once_and_two_in_five_to_look_up() {
    for servers in [8, 64] {
        simulate(0, servers, schema(servers as u32), async |world| {
            world.import(None).await;
            let ids: Vec<i64> = (100..2100).collect();
            let before = world.network.lock().questions;
            world.write(A, &world.compose(&[(1, 100)], &ids)).await.unwrap();
            sleep(SECOND).await;
            let asked = world.network.lock().questions - before;
            println!("{servers} servers: {asked} questions");
            // A large cluster's two rounds each take a call to every relay besides.
            let relayed = if servers > 24 { 2 * servers.isqrt() } else { 0 };
            assert!(
                asked <= servers + servers * 2 / 5 + relayed,
                "{asked} questions to {servers} servers"
            );
        });
    }
}

#[test]
fn a_look_up_is_hedged_past_a_silent_replica() {
    for silent in 0..3 {
        scenario(4, 1, async |world| {
            let replicas = world.replicas_of(ONLY);
            world.freeze(replicas[silent], 60 * SECOND);
            let began = Instant::now();
            world.write_some(world.ids().find(|id| !replicas.contains(id)).unwrap()).await;
            assert!(began.elapsed() < SECOND / 5);
        });
    }
}

/// C is cut off, A and B acknowledge a write, A dies, B forgets it, and C is reconnected.
#[test]
fn a_majority_that_has_forgotten_a_write_does_not_answer() {
    for forget in [World::wipe, World::roll_back] {
        scenario(3, 1, async |world| {
            world.write_some(A).await;
            world.back_up(B);
            world.isolate(C);
            let ack = world.write_some(A).await;
            world.kill(A);
            forget(world, B);
            world.start(B);
            world.mend_network();
            // Longer than anything is waited for, or kept.
            for _ in 0..100 {
                sleep(20 * SECOND).await;
                assert_eq!(
                    (world.answering(Epoch(0)), world.answering(ack.epoch)),
                    (vec![C], vec![])
                );
            }
            let write = world.compose(&[(1, 2)], &[]);
            assert_eq!(unavailable(world.write(C, &write).await), [ONLY]);
            world.give_up(&write);
            world.heal().await;
            assert_eq!(world.answering(ack.epoch), [A, B, C]);
        });
    }
}

#[test]
fn a_disk_that_fails_its_syncs_acknowledges_nothing_and_still_serves() {
    scenario(3, 1, async |world| {
        world.machines[B].drive.lock().is_failing = true;
        let ack = world.write_some(A).await;
        world.until("all three serve it", || world.answering(ack.epoch) == [A, B, C]).await;
        world.machines[C].drive.lock().is_failing = true;
        let write = world.compose(&[(1, 2)], &[]);
        let error = world.write(A, &write).await.unwrap_err();
        assert!(error.to_string().contains("check the disk's space"), "{error}");
        world.give_up(&write);
        world.machines[B].drive.lock().is_failing = false;
        world.write_some(A).await;
    });
}

#[test]
fn a_replica_that_missed_a_write_stores_what_it_fetches() {
    scenario(3, 1, async |world| {
        world.cut(A, C);
        let ack = world.write_some(A).await;
        world.until("C has it", || world.answering(ack.epoch).contains(&C)).await;
        world.ids().for_each(|id| world.cut_power(id));
        world.wipe(A);
        world.wipe(B);
    });
}

#[test]
fn a_replica_behind_the_start_of_the_log_copies_a_checkpoint() {
    scenario(3, 1, async |world| {
        world.kill(C);
        let ack = world.write_some(A).await;
        world.until("the log is cut", || world.state().log.base() == ack.epoch).await;
        world.write_some(A).await;
    });
}

#[test]
fn damage_that_no_read_meets_is_found_and_repaired() {
    scenario(3, 1, async |world| {
        world.write_some(A).await;
        world.settle().await;
        for id in [A, B, C, A, B, C] {
            world.flip_bit(id, "replicas");
            sleep(60 * SECOND).await;
            world.serving(id, ONLY).unwrap().scrub(&mut |_| {}).unwrap();
        }
    });
}

#[test]
fn a_replica_wrongly_said_to_be_damaged_comes_back_without_a_peer() {
    scenario(1, 1, async |world| {
        world.write_some(A).await;
        world.started(A).unwrap().replicas.condemn(ONLY, "a passing fault");
        assert!(world.serving(A, ONLY).is_none());
    });
}

#[test]
fn a_node_that_was_just_written_is_known_to_every_gateway() {
    scenario(3, 1, async |world| {
        // C's own replica, which it asks first, does not hear of the new node.
        world.cut(CATALOG, C);
        let ack = world.write(A, &world.compose(&[], &[100])).await.unwrap();
        world.mend_network();
        assert!(!world.answering(ack.epoch).contains(&C));
        world.write(C, &world.compose(&[(1, 100)], &[])).await.unwrap();
        let write = world.compose(&[(102, 1), (101, 100), (102, 2)], &[3]);
        assert_eq!(world.write(C, &write).await, Err(Error::unknown(vec![101, 102])));
        world.give_up(&write);
    });
}

#[test]
fn a_write_whose_answer_was_lost_is_in_doubt_and_is_applied_once() {
    scenario(3, 1, async |world| {
        world.cut(CATALOG, A);
        let write = world.compose(&[(1, 2)], &[]);
        let answer = world.write(A, &write).await;
        assert!(matches!(answer, Err(Error::WriteInDoubt { key, .. }) if key == write.key));
        assert_eq!(world.write(B, &write).await.unwrap().epoch, Epoch(2));
        assert_eq!(world.state().newest(), Epoch(2));
        let other = WriteRequest { dst: vec![3], ..write };
        assert!(matches!(world.write(B, &other).await, Err(Error::InvalidArgument(_))));
    });
}

#[test]
fn a_used_key_is_the_fault_even_of_a_write_that_names_an_unknown_node() {
    scenario(1, 1, async |world| {
        let write = world.compose(&[(1, 2)], &[]);
        world.write(A, &write).await.unwrap();
        let other = WriteRequest { dst: vec![999], ..write };
        assert!(matches!(world.write(A, &other).await, Err(Error::InvalidArgument(_))));
    });
}

#[test]
fn replicas_that_fall_behind_push_back_on_writers() {
    scenario(5, 1, async |world| {
        let [a, b, c] = world.replicas_of(ONLY)[..] else { panic!("three replicas") };
        let gateway = world.ids().find(|id| ![a, b, c].contains(id)).unwrap();
        // C misses a write and can fetch from nobody, so it stores later ones but cannot apply them.
        world.cut(gateway, c);
        world.cut(c, a);
        world.cut(c, b);
        world.write_some(gateway).await;
        world.network.lock().cuts.remove(&(gateway, c));
        world.kill(a);
        for _ in 0..200 {
            if let Err(error) = world.write(gateway, &world.compose(&[(1, 2)], &[])).await {
                assert!(world.state().newest() > Epoch(10), "{error}");
                return assert_eq!(unavailable(Err(error)), [ONLY]);
            }
        }
        panic!("writers were never held back");
    });
}

#[test]
fn more_writes_than_a_gateway_has_room_for_are_refused_at_once() {
    scenario(3, 1, async |world| {
        let writes: Vec<_> = (0..1100).map(|_| world.compose(&[], &[])).collect();
        world.consensus.hold(|command| command.commit().is_some());
        let release = async {
            sleep(SECOND).await;
            world.consensus.release();
        };
        let send = futures::future::join_all(writes.iter().map(|write| world.write(A, write)));
        let errors: Vec<Error> =
            futures::join!(send, release).0.into_iter().filter_map(Result::err).collect();
        assert!((1..100).contains(&errors.len()), "{} were refused", errors.len());
        assert!(errors.iter().all(|error| error.to_string().contains("overloaded")));
    });
}

#[test]
fn a_write_that_is_wrong_in_itself_changes_nothing() {
    scenario(1, 1, async |world| {
        let good = world.compose(&[(1, 2)], &[3, 4]);
        for wrong in [
            WriteRequest { key: String::new(), ..good.clone() },
            WriteRequest { key: "k".repeat(257), ..good.clone() },
            WriteRequest { dst: vec![], ..good.clone() },
            WriteRequest { src: vec![-1], ..good.clone() },
            WriteRequest { ids: vec![3, 3], ..good.clone() },
            WriteRequest { x: good.x.slice(1..), ..good.clone() },
            WriteRequest { src: vec![1; 1 << 22], dst: vec![1; 1 << 22], ..good.clone() },
        ] {
            assert!(matches!(world.write(A, &wrong).await, Err(Error::InvalidArgument(_))));
        }
        assert_eq!(world.state().newest(), Epoch::IMPORT);
    });
}
