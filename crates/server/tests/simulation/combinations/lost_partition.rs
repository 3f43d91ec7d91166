//! Writes go on while a partition has no majority, and the log is thinned behind its last writes.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use shoal_catalog::{Command, Digest};
use shoal_types::PartitionId;
use tokio::time::sleep;

use super::draw::Dice;
use super::{Run, for_each_seed_and_save};
use crate::world::simulate;

#[test]
fn replicas_that_return_to_a_thinned_log_are_as_the_model_has_them() {
    return_to_a_thinned_log(false);
}

#[test]
fn so_are_they_if_epochs_have_expired_early() {
    return_to_a_thinned_log(true);
}

fn return_to_a_thinned_log(expires: bool) {
    let thinned = AtomicUsize::new(0);
    for_each_seed_and_save(|seed, by_range| {
        let mut dice = Dice(StdRng::seed_from_u64(seed));
        let graph = std::iter::repeat_with(|| dice.import()).find(|it| it.schema.partitions == 5);
        let graph = graph.unwrap();
        simulate(seed, 5, graph.schema.clone(), async |world| {
            let mut run = Run::import(world, graph, dice, Dice::write, by_range).await;
            for _ in 0..10 {
                run.step().await;
            }
            // The replica that is left may lack the last writes.
            let replicas = world.replicas_of(PartitionId(0));
            if run.dice.chance(50) {
                world.kill(replicas[0]);
            }
            for _ in 0..5 {
                run.try_write(replicas[1]).await;
            }
            replicas[1..].iter().for_each(|&id| world.kill(id));
            world.start(replicas[0]);
            let left = Vec::from_iter(world.ids().filter(|id| !replicas[1..].contains(id)));
            for _ in 0..80 {
                let server = run.dice.pick(&left);
                match run.dice.below(100) {
                    0..60 => run.try_write(server).await,
                    60..70 => run.move_clock().await,
                    70..75 => run.pin_or_unpin().await,
                    75..78 => world.restart(server).await,
                    78..88 => sleep(Duration::from_secs(30)).await,
                    _ => drop(
                        world.decide(Command::CutLog { through: world.state().newest() }).await,
                    ),
                }
                if expires {
                    drop(world.decide(Command::Expire { before: world.state().newest() }).await);
                }
            }
            let log = world.state().log;
            thinned.fetch_add(usize::from(log.thinned() > log.base()), Relaxed);
            if run.dice.chance(50) {
                world.ids().for_each(|id| world.cut_power(id));
            }
            world.ids().for_each(|id| world.start(id));
            run.check().await;
            run.write(1).await;
            world.settle().await;
            run.check().await;
        });
    });
    assert!(thinned.into_inner() > 0, "no log was thinned");
}

#[test]
fn so_are_they_if_partitions_lose_and_regain_their_majorities_in_turn() {
    let thinned = AtomicUsize::new(0);
    for_each_seed_and_save(|seed, by_range| {
        let mut dice = Dice(StdRng::seed_from_u64(seed));
        let graph = std::iter::repeat_with(|| dice.import()).find(|it| it.schema.partitions == 5);
        let (graph, draw) = (graph.unwrap(), dice.pick(&[Dice::write, Dice::write_with_order]));
        simulate(seed, 5, graph.schema.clone(), async |world| {
            let mut run = Run::import(world, graph, dice, draw, by_range).await;
            let mut may_wipe = true;
            for _ in 0..3 {
                let replicas = world.replicas_of(PartitionId(run.dice.below(5) as u32));
                for _ in 0..8 {
                    run.try_write(replicas[0]).await;
                }
                let left = Vec::from_iter(world.ids().filter(|id| !replicas[1..].contains(id)));
                replicas[1..].iter().for_each(|&id| world.cut_power(id));
                if run.dice.chance(30) && std::mem::take(&mut may_wipe) {
                    world.wipe(replicas[1]);
                }
                left.iter().for_each(|&id| world.start(id));
                for _ in 0..40 {
                    run.step_without_some(&left).await;
                    run.check_any_epoch();
                }
                let log = world.state().log;
                thinned.fetch_add(usize::from(log.thinned() > log.base()), Relaxed);
            }
            world.ids().for_each(|id| world.start(id));
            run.check().await;
            world.settle().await;
            run.check().await;
        });
    });
    assert!(thinned.into_inner() > 0, "no log was thinned");
}

impl Run {
    /// Takes a step that needs only the servers that are `left`.
    async fn step_without_some(&mut self, left: &[usize]) {
        let (server, world) = (self.dice.pick(left), self.world.clone());
        match self.dice.below(100) {
            0..55 => self.try_write(server).await,
            55..67 => self.move_clock().await,
            67..72 => self.pin_or_unpin().await,
            72..75 => world.restart(server).await,
            75..79 => self.tidy(server),
            79..88 => sleep(Duration::from_secs(30)).await,
            _ => drop(world.decide(Command::CutLog { through: world.state().newest() }).await),
        }
    }

    /// Reads any replicas that will answer for each epoch, even if that has expired.
    fn check_any_epoch(&mut self) {
        let world = &self.world;
        for (&epoch, graph) in &self.epochs {
            let replicas = world.partitions().map(|partition| {
                let serving = world.ids().filter_map(|id| world.serving(id, partition));
                let mut able = Vec::from_iter(serving.filter(|it| it.view(epoch).is_ok()));
                (!able.is_empty()).then(|| able.swap_remove(self.dice.below(able.len())))
            });
            if let Some(replicas) = replicas.collect::<Option<Vec<_>>>() {
                let views = Vec::from_iter(replicas.iter().map(|it| it.view(epoch).unwrap()));
                super::read::assert_holds(&views, graph);
            }
        }
    }

    /// Sends a write, which fails if it touches a partition without a majority.
    async fn try_write(&mut self, server: usize) {
        let (graph, key) = (self.graph().clone(), self.world.model.lock().sent.len());
        let write = (self.draw_write)(&mut self.dice, &graph, format!("write {key}"));
        self.world.model.lock().sent.insert(Digest::of(write.key.as_bytes()), write.clone());
        match self.world.write(server, &write).await {
            Ok(ack) => drop(self.epochs.insert(ack.epoch, graph.after(&write).unwrap())),
            Err(_) => self.world.give_up(&write),
        }
    }
}
