//! The same steps, on a graph that is restored from a backup on the way.

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::draw::{Dice, FEEDS};
use super::subject::Subject;
use super::{Run, STEPS};
use crate::seeds::for_each_seed;
use crate::world::simulate;

#[test]
fn a_restored_graph_takes_every_step_as_its_original_would() {
    // Each restore starts a whole cluster, so it plays every fifth seed.
    for_each_seed(|seed| {
        if !seed.is_multiple_of(5) {
            return;
        }
        let mut dice = Dice(StdRng::seed_from_u64(seed));
        let (graph, servers) = (dice.import(), dice.pick(&[1, 3, 3, 4]));
        simulate(seed, servers, graph.schema.clone(), async |world| {
            let has_feeds = seed.is_multiple_of(10);
            let draw = if has_feeds { Dice::write_of_feed } else { Dice::write_with_order };
            let mut run = Run::import(world, graph, dice, draw, false).await;
            run.set_feeds(if has_feeds { &FEEDS } else { &[] }).await;
            run.step_through_restores().await;
        });
    });
}

impl<G: Subject> Run<G> {
    /// The second restore is of a graph that has had no write since the first.
    pub(super) async fn step_through_restores(&mut self) {
        for restores in [0, 2, 1] {
            for _ in 0..restores {
                self.world.restore_from_backup().await;
                self.check().await;
            }
            for _ in 0..STEPS / 5 {
                self.step().await;
            }
        }
        self.check().await;
    }
}
