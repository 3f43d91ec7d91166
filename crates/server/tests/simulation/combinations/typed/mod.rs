//! The same steps on graphs with types, whose tables are added and dropped between them.

mod draw;
mod model;
mod read;

use rand::SeedableRng;
use rand::rngs::StdRng;
use shoal_catalog::{Command, GroupChange};
use shoal_graph::{SegmentWriter, View};
use shoal_protocol::proto::WriteRequest;
use shoal_types::{PartitionId, Time};

use self::model::Typed;
use super::draw::Dice;
use super::model::Graph;
use super::subject::Subject;
use super::{Run, STEPS, for_each_seed_and_save};
use crate::seeds::for_each_seed;
use crate::world::simulate;

#[test]
fn every_write_of_types_and_groups_is_applied_and_read_as_the_model_has_it() {
    for_each_seed_and_save(|seed, by_range| {
        let mut dice = Dice(StdRng::seed_from_u64(seed));
        let (graph, servers) = (draw::import(&mut dice), dice.pick(&[1, 3]));
        simulate(seed, servers, graph.base.schema.clone(), async |world| {
            let mut run = Run::import(world, graph, dice, draw::write, by_range).await;
            for _ in 0..STEPS / 2 {
                run.step().await;
                if run.dice.chance(8) {
                    run.add_or_drop_group().await;
                }
            }
            run.check().await;
        });
    });
}

#[test]
fn so_is_every_write_to_the_types_and_relations_that_are_added() {
    // Its many tables make a run slow, so it plays every tenth seed.
    for_each_seed(|seed| {
        if !seed.is_multiple_of(10) {
            return;
        }
        let by_range = seed.is_multiple_of(20);
        let mut dice = Dice(StdRng::seed_from_u64(seed));
        let (graph, servers) = (draw::import(&mut dice), dice.pick(&[1, 3]));
        simulate(seed, servers, graph.base.schema.clone(), async |world| {
            let mut run = Run::import(world, graph, dice, draw::write, by_range).await;
            for step in 0..STEPS / 3 {
                match run.dice.below(100) {
                    0..8 => run.add_type(step).await,
                    8..11 => run.add_or_drop_group().await,
                    _ => run.step().await,
                }
            }
            run.check().await;
        });
    });
}

#[test]
fn so_is_every_write_to_a_graph_with_types_that_is_restored_from_a_backup() {
    for_each_seed(|seed| {
        if !seed.is_multiple_of(10) {
            return;
        }
        let mut dice = Dice(StdRng::seed_from_u64(seed));
        let (graph, servers) = (draw::import(&mut dice), dice.pick(&[1, 3]));
        simulate(seed, servers, graph.base.schema.clone(), async |world| {
            let mut run = Run::import(world, graph, dice, draw::write, false).await;
            run.add_or_drop_group().await;
            run.step_through_restores().await;
        });
    });
}

impl Run<Typed> {
    async fn add_type(&mut self, number: usize) {
        let graph = self.graph().clone();
        let addition = draw::addition(&mut self.dice, &graph.base.schema, format!("n{number}"));
        self.change(graph, Command::AddType { addition, nonce: self.world.state().revision }).await;
    }

    async fn add_or_drop_group(&mut self) {
        let graph = self.graph().clone();
        let nodes =
            &graph.base.schema.node_types[self.dice.below(graph.base.schema.node_types.len())];
        let name = self.dice.pick(&draw::GROUPS);
        let shape = nodes.group_named(name).is_err().then(|| draw::shape(&mut self.dice));
        let (node_type, name, nonce) =
            (nodes.name.clone(), name.into(), self.world.state().revision);
        let change =
            shape.map_or(GroupChange::Drop, |(columns, dtype)| GroupChange::Add(columns, dtype));
        let command =
            Command::ChangeFeatures { node_type, name, change, nonce, known_version: None };
        self.change(graph, command).await;
    }

    async fn change(&mut self, mut graph: Typed, command: Command) {
        self.world.note(format_args!("{command:?}"));
        self.world.decide(command).await.unwrap();
        let state = self.world.state();
        graph.base.schema = state.schema().unwrap().clone();
        self.epochs.insert(state.newest(), graph);
    }
}

impl Subject for Typed {
    fn base(&self) -> &Graph {
        &self.base
    }

    fn after(&self, write: &WriteRequest) -> Result<Self, &'static str> {
        self.after(write)
    }

    fn move_clock(&mut self, to: Time) {
        self.move_clock(to);
    }

    fn write_partition(&self, partition: PartitionId, writer: &mut SegmentWriter) {
        read::write_partition(self, partition, writer);
    }

    fn assert_held_by(&self, views: &[View]) {
        read::assert_holds(views, self);
    }
}
