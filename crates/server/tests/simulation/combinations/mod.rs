//! Every field of a write, with every option of a graph, beside a model.
//!
//! A seed draws a graph and some hundreds of steps: writes alone and at once, keys sent again, moves of
//! the clock, pins, expiry, compaction, eviction, restarts and lost disks. A write must be acknowledged
//! exactly if the model takes it, every replica must apply it, and every readable epoch of every
//! replica must be the model's.

mod draw;
mod lost_partition;
mod model;
mod read;
mod restored;
mod subject;
mod typed;

use std::collections::BTreeMap;
use std::panic::RefUnwindSafe;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;
use shoal_catalog::{Ack, Command, Digest};
use shoal_graph::{Replica, Work};
use shoal_protocol::Error;
use shoal_protocol::proto::{Sequence, WriteRequest};
use shoal_types::{Dtype, Epoch, GraphId, Schema, Time, Timed};
use tokio::time::sleep;

use self::draw::Dice;
use self::model::Graph;
use self::subject::Subject;
use crate::catalog::RETENTION;
use crate::seeds::for_each_seed;
use crate::world::{World, simulate};

const STEPS: usize = 200;

#[test]
fn every_write_that_is_acknowledged_is_applied_and_read_as_the_model_has_it() {
    let seen = check_writes(Dice::write, &[]);
    assert!(seen.made_anew > 0, "{seen:?}");
}

#[test]
fn so_is_every_sequence_and_every_write_with_several_rows_of_a_node() {
    let seen = check_writes(Dice::write_with_order, &[]);
    assert!(seen.made_anew > 0 && seen.split > 0, "{seen:?}");
}

#[test]
fn so_is_every_write_of_feeds_that_overlap() {
    let seen = check_writes(Dice::write_of_feed, &draw::FEEDS);
    assert!(seen.made_anew > 0 && seen.waited > 0, "{seen:?}");
}

#[test]
fn a_sequence_does_not_keep_a_node_that_is_created_meanwhile_and_goes_idle_before_its_record() {
    let timed = Timed {
        window: Some(4),
        row_step: 1,
        drop_idle: true,
        unit: None,
        max_late: None,
        max_jump: None,
        first_clock: 0,
        ..Timed::default()
    };
    let schema = Schema { timed: Some(timed), ..Schema::plain(GraphId(7), 1, 0, Dtype::Float32) };
    let mut graph = Graph::empty(schema.with_node_type(|it| it.imported_nodes = 1));
    graph.add_row(0, 0, Vec::new());
    simulate(0, 1, graph.schema.clone(), async |world| {
        world.import_with(None, |at, writer| read::write_partition(&graph, at, writer)).await;
        let rows = |key: &str, ids: &[i64], times: &[Time]| {
            let write = WriteRequest {
                key: key.into(),
                ids: ids.into(),
                row_time: times.into(),
                keep_rows: true,
                sequence: Some(Sequence {
                    edges_before: vec![0; ids.len()],
                    known_at_dates_rows: true,
                    ..Sequence::default()
                }),
                ..WriteRequest::default()
            };
            world.model.lock().sent.insert(Digest::of(key.as_bytes()), write.clone());
            write
        };
        let (creation, sequence) =
            (rows("creation", &[5], &[0]), rows("sequence", &[6, 5], &[10, 11]));
        world.consensus.hold(|command| command.commit().is_some());
        let follow = async {
            world.until("the creation is stored", || world.consensus.is_holding()).await;
            let release = async {
                sleep(Duration::from_millis(300)).await;
                world.consensus.release();
            };
            futures::join!(send(world, &sequence), release).0
        };
        let (created, followed) = futures::join!(send(world, &creation), follow);
        // Written alone, the second record would create node 5 anew. As one write, it would keep the idle one.
        let created = created.unwrap().position;
        assert!(!followed.as_ref().is_ok_and(|ack| ack.position > created), "{followed:?}");
    });
}

type DrawWrite<G> = fn(&mut Dice, &G, String) -> WriteRequest;

/// How often idleness has mattered, so that a test can tell that it did.
#[derive(Debug, Default)]
struct Idleness {
    /// Nodes that were dropped as idle, and that a write has created again.
    made_anew: usize,
    /// Writes that had to wait, because a node's idleness was in doubt.
    waited: usize,
    /// Sequences that had to be split.
    split: usize,
}

/// Plays each seed, and every tenth a second time. Only then is each compaction followed by a save of some ranges
/// of nodes, and do nodes leave memory with their rows. Seeds that `SHOAL_SEEDS` names are all played twice.
fn for_each_seed_and_save(run: impl Fn(u64, bool) + Sync + RefUnwindSafe) {
    for_each_seed(|seed| {
        run(seed, false);
        if seed.is_multiple_of(10) || std::env::var_os("SHOAL_SEEDS").is_some() {
            run(seed, true);
        }
    });
}

fn check_writes(draw_write: DrawWrite<Graph>, feeds: &[&str]) -> Idleness {
    let total = Mutex::new(Idleness::default());
    for_each_seed_and_save(|seed, by_range| {
        let mut dice = Dice(StdRng::seed_from_u64(seed));
        let (graph, servers) = (dice.import(), dice.pick(&[1, 3, 3, 4]));
        simulate(seed, servers, graph.schema.clone(), async |world| {
            let mut run = Run::import(world, graph, dice, draw_write, by_range).await;
            run.set_feeds(feeds).await;
            run.check().await;
            for _ in 0..STEPS {
                run.step().await;
            }
            run.check().await;
            let mut total = total.lock().unwrap();
            total.made_anew += run.idleness.made_anew;
            total.waited += run.idleness.waited;
            total.split += run.idleness.split;
        });
    });
    let total = total.into_inner().unwrap();
    println!("{total:?}");
    total
}

struct Run<G = Graph> {
    world: Arc<World>,
    dice: Dice,
    draw_write: DrawWrite<G>,
    epochs: BTreeMap<Epoch, G>,
    acknowledged: Vec<(WriteRequest, Ack)>,
    idleness: Idleness,
    saves_by_range: bool,
}

impl Run {
    async fn set_feeds(&mut self, names: &[&str]) {
        let graph = self.epochs.get_mut(&Epoch::IMPORT).unwrap();
        if graph.schema.timed.is_some() && !names.is_empty() {
            graph.feeds = names.iter().map(|&name| (name.into(), Time::MIN)).collect();
            let names = graph.feeds.keys().cloned().collect();
            let command = Command::SetFeeds {
                names,
                idle_after: Duration::from_secs(1 << 30),
                nonce: u64::MAX,
                known_version: None,
            };
            self.world.decide(command).await.unwrap();
        }
    }
}

impl<G: Subject> Run<G> {
    async fn import(
        world: &Arc<World>,
        mut graph: G,
        dice: Dice,
        draw_write: DrawWrite<G>,
        saves_by_range: bool,
    ) -> Self {
        world.note(format_args!("{:?}", graph.base().schema));
        world.import_with(None, |at, writer| graph.write_partition(at, writer)).await;
        graph.move_clock(graph.base().schema.timed.map_or(Time::MIN, |timed| timed.first_clock));
        let epochs = BTreeMap::from([(Epoch::IMPORT, graph)]);
        let (acknowledged, idleness) = Default::default();
        Self {
            world: world.clone(),
            dice,
            draw_write,
            epochs,
            acknowledged,
            idleness,
            saves_by_range,
        }
    }

    async fn step(&mut self) {
        let server = self.dice.below(self.world.machines.len());
        match self.dice.below(100) {
            0..45 => self.write(1).await,
            45..57 => self.write(3).await,
            57..62 => self.write_again().await,
            62..66 => self.move_clock().await,
            66..69 => self.pin_or_unpin().await,
            69..75 => sleep(RETENTION * self.dice.pick(&[1, 3]) / 2).await,
            75..88 => self.tidy(server),
            88..94 => self.reopen(server).await,
            _ => self.check().await,
        }
    }

    fn graph(&self) -> &G {
        self.epochs.values().next_back().unwrap()
    }

    /// Sends writes at once, each through any gateway.
    async fn write(&mut self, count: usize) {
        let (graph, mut writes) = (self.graph().clone(), Vec::new());
        for _ in 0..count {
            let sent = &mut self.world.model.lock().sent;
            let write = (self.draw_write)(&mut self.dice, &graph, format!("write {}", sent.len()));
            sent.insert(Digest::of(write.key.as_bytes()), write.clone());
            self.world.note(format_args!("{write:?}"));
            writes.push(write);
        }
        let answers = join_all(writes.iter().map(|write| send(&self.world, write))).await;
        let (mut accepted, mut refused) = (Vec::new(), Vec::new());
        for (write, answer) in writes.into_iter().zip(answers) {
            match answer {
                Ok(ack) => accepted.push((write, ack)),
                Err(error) => refused.push((write, error)),
            }
        }
        accepted.sort_by_key(|(_, ack)| ack.position);
        let mut passed = vec![graph];
        for (write, ack) in accepted {
            let before = self.graph();
            assert_eq!(ack.clock, before.base().schema.timed.map(|_| before.base().clock));
            let after = before.after(&write);
            let after = after.unwrap_or_else(|why| panic!("{} was taken, but {why}", write.key));
            assert_eq!(
                self.world.model.lock().superseded[&ack.position],
                after.base().superseded,
                "{}",
                write.key
            );
            let Graph { nodes, dropped, .. } = before.base();
            let is_back = |id: &&i64| dropped.contains(id) && !nodes.contains_key(id);
            self.idleness.made_anew += after.base().nodes.keys().filter(is_back).count();
            passed.push(after.clone());
            self.epochs.insert(ack.epoch, after);
            self.acknowledged.push((write, ack));
        }
        for (write, error) in refused {
            let is_to_split = error.to_string().contains("split it");
            let had_a_reason = passed.iter().any(|graph| {
                if is_waiting(&error) {
                    return graph.base().is_in_doubt(&write);
                }
                graph.after(&write).is_err() || (is_to_split && graph.base().may_split(&write))
            });
            self.idleness.waited += usize::from(is_waiting(&error));
            self.idleness.split += usize::from(is_to_split);
            assert!(had_a_reason, "{} is valid, but was refused: {error}", write.key);
            self.world.give_up(&write);
        }
    }

    /// A key that is sent again gets its first answer, whatever has become of the write's nodes.
    async fn write_again(&mut self) {
        if !self.acknowledged.is_empty() {
            let (write, ack) = &self.acknowledged[self.dice.below(self.acknowledged.len())];
            let again = send(&self.world, write).await;
            assert_eq!(again.as_ref().ok(), Some(ack), "{} again: {again:?}", write.key);
        }
    }

    async fn move_clock(&mut self) {
        let mut graph = self.graph().clone();
        let to = self.dice.time(graph.base()) + self.dice.pick(&[0, 3, 10]);
        self.world.note(format_args!("move the clock to {to}"));
        if self.world.decide(Command::MoveClock(to)).await.is_ok() {
            graph.move_clock(to);
            self.epochs.insert(self.world.state().newest(), graph);
        }
    }

    async fn pin_or_unpin(&mut self) {
        let (state, name) = (self.world.state(), self.dice.pick(&["a", "b"]).to_owned());
        let command = match state.layout.pins.contains_key(&name) {
            true => Command::Unpin { name, nonce: state.revision, known_version: None },
            false => Command::Pin {
                name,
                epoch: state.newest(),
                nonce: state.revision,
                known_version: None,
            },
        };
        self.world.note(format_args!("{command:?}"));
        self.world.decide(command).await.unwrap();
    }

    /// Does some upkeep on a server's replicas, long before so small a graph would need it.
    fn tidy(&mut self, server: usize) {
        let replicas = self.world.partitions().filter_map(|it| self.world.serving(server, it));
        // The catalog knows an imported manifest by its digest, so a server never rewrites that one.
        for replica in replicas.filter(|replica| replica.applied() > Epoch::IMPORT) {
            let kind = self.dice.below(5);
            self.world.note(format_args!("upkeep {kind} of {} on {server}", replica.partition()));
            match kind {
                0 => {
                    replica.compact(&mut |_| ()).unwrap();
                    if self.saves_by_range {
                        replica.save_alone(Some(Work::NodeRanges), &mut |_| ()).unwrap();
                    }
                }
                1 => {
                    replica.limit_row_memory(self.dice.pick(&[0, 40]));
                    replica.limit_list_memory(0);
                    if self.saves_by_range && cfg!(target_os = "linux") {
                        replica.page_out_nodes(&|| true).unwrap();
                    }
                }
                _ => replica.compact_fully(&mut |_| ()).unwrap(),
            }
            replica.evict(replica.applied());
        }
    }

    /// Has a server open its replicas again, from its own disk or from its peers'.
    async fn reopen(&mut self, server: usize) {
        self.world.catch_up().await;
        if self.world.machines.len() > 1 && self.dice.chance(25) {
            self.world.wipe(server);
        }
        self.world.restart(server).await;
        self.check().await;
    }

    /// Reads every replica at the newest epoch, at the oldest, at one between them, and at each pin.
    async fn check(&mut self) {
        self.world.catch_up().await;
        let (world, state) = (&self.world, self.world.state());
        let between = self.dice.below((state.newest().0 - state.horizon.0) as usize + 1);
        let epochs = [state.horizon, Epoch(state.horizon.0 + between as u64), state.newest()];
        for nth in 0..world.machines.len().min(3) {
            let nth_of = |partition| world.serving(world.replicas_of(partition)[nth], partition);
            let replicas: Vec<Arc<Replica>> = world.partitions().filter_map(nth_of).collect();
            for replica in replicas.iter().filter(|_| (nth + between).is_multiple_of(2)) {
                replica.limit_list_memory(0);
                replica.evict(Epoch::IMPORT);
            }
            for epoch in epochs.into_iter().chain(state.pinned()) {
                let views = Vec::from_iter(replicas.iter().map(|it| it.view(epoch).unwrap()));
                self.epochs[&epoch].assert_held_by(&views);
            }
        }
    }
}

/// Whether a write must wait for a slower feed.
fn is_waiting(error: &Error) -> bool {
    matches!(error, Error::Unavailable { .. }) && error.to_string().contains("feed")
}

/// Sends a write while every server is up, so that only the write itself can be at fault.
async fn send(world: &World, write: &WriteRequest) -> Result<Ack, Error> {
    let gateway = world.roll(world.ids());
    let mut answer = world.write(gateway, write).await;
    // A gateway that has not yet heard of a change to a group asks for the write again. It may do so once.
    if answer.as_ref().is_err_and(|error| error.to_string().contains("have just been changed")) {
        sleep(Duration::from_secs(1)).await;
        answer = world.write(gateway, write).await;
    }
    let is_settled =
        matches!(answer, Ok(_) | Err(Error::InvalidArgument(_) | Error::UnknownNode { .. }))
            || answer.as_ref().is_err_and(is_waiting);
    assert!(is_settled, "{}: {answer:?}", write.key);
    answer
}
