//! Writes go on while a partition has no majority, and the log is thinned behind its last writes.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use shoal_catalog::{Command, Digest};
use shoal_types::PartitionId;
use tokio::time::sleep;

use super::Run;
use super::draw::Dice;
use crate::seeds::for_each_seed;
use crate::world::simulate;

#[test]
fn replicas_that_return_to_a_thinned_log_are_as_the_model_has_them() {
    let thinned = AtomicUsize::new(0);
    for_each_seed(|seed| {
        let mut dice = Dice(StdRng::seed_from_u64(seed));
        let graph = std::iter::repeat_with(|| dice.import()).find(|it| it.schema.partitions == 5);
        let graph = graph.unwrap();
        simulate(seed, 5, graph.schema, async |world| {
            let mut run = Run::import(world, graph, dice, Dice::write).await;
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

impl Run {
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
