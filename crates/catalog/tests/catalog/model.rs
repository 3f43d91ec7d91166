//! A model check of store-then-commit, around the real state machine.
//!
//! One write to one partition is attempted up to twice, while servers crash or lose their disks, a
//! replica moves, the fence passes, and abandoned parts are swept. Every proposal may be applied at
//! any later moment, any number of times. Only the gateway and the servers are modelled, and each
//! planted bug is one of them misusing the catalog.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use shoal_catalog::{Command, Commit, Digest, Receipt, Time, WriteId};
use shoal_protocol::ServerId;
use shoal_types::{Epoch, PartitionId};
use stateright::{Checker, Model, Property};

use crate::rig::Rig;

const SERVERS: u32 = 4;
const ATTEMPTS: usize = 2;
const PARTITION: PartitionId = PartitionId(0);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    NoFsync,
    AcknowledgeOneCopy,
    KeepTheIncarnation,
    SweepByOwnClock,
    RetryUnderAnotherKey,
    FinishMoveWithoutTheWrite,
    ClaimTheNewestLayout,
}

/// A set of attempts, a bit each.
type Parts = u8;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Server {
    synced: Parts,
    /// The parts that were lost with the disk. The server must recover them before it answers
    /// anything.
    owed: Parts,
    is_down: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Attempt {
    begun: Time,
    layout: u64,
    holders: Vec<ServerId>,
    /// By server.
    receipts: [Option<Receipt>; SERVERS as usize],
    is_proposed: bool,
    was_refused: bool,
}

/// Everything outside the catalog.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    servers: [Server; SERVERS as usize],
    attempts: Vec<Attempt>,
    /// A proposal to finish the move.
    finish: Option<(Receipt, Epoch)>,
    crashes: u8,
    moves: u8,
    /// The replicas when each move began, since the catalog remembers earlier placements.
    moved: Vec<Vec<u32>>,
}

#[derive(Clone)]
struct State {
    rig: Arc<Rig>,
    world: World,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Attempt,
    Store(u32),
    Propose,
    ApplyCommit(usize),
    Fetch(u32),
    Sweep(u32),
    Wipe(u32),
    Crash(u32),
    Start(u32),
    PassTheFence,
    BeginMove,
    CancelMove,
    ProposeFinish,
    ApplyFinish,
}

impl State {
    fn committed(&self) -> Parts {
        let writes = self.rig.state().log.after(Epoch(0)).flat_map(|record| &record.writes);
        writes.fold(0, |parts, record| parts | 1 << record.write.nonce)
    }

    /// What tells states apart. The catalog's count of entries does not.
    fn key(&self) -> impl Hash + PartialEq + std::fmt::Debug {
        let (state, placement) = (self.rig.state(), self.rig.placement(0));
        let moving = placement.moving.map(|moving| (moving.from, moving.to, moving.since));
        let receipts = self.rig.receipts(&Vec::from_iter(0..SERVERS));
        let layout = (state.layout.version, shoal_wire::encode(placement), moving, receipts);
        (&self.world, state.now, state.newest(), self.committed(), layout)
    }

    fn rig(&mut self) -> &mut Rig {
        Arc::make_mut(&mut self.rig)
    }

    fn server(&mut self, server: u32) -> &mut Server {
        &mut self.world.servers[server as usize]
    }

    fn is_on_a_majority(&self) -> bool {
        let holds = |server: &&ServerId| {
            let server = &self.world.servers[server.0 as usize];
            self.committed() & !(server.synced | server.owed) == 0
        };
        self.rig.placement(0).replicas.iter().filter(holds).count() >= 2
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.key().hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl std::fmt::Debug for State {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.key().fmt(f)
    }
}

#[derive(Clone, Copy)]
struct StoreThenCommit {
    crashes: u8,
    moves: u8,
    bug: Option<Bug>,
}

impl StoreThenCommit {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn store(&self, state: &mut State, server: u32) -> Option<()> {
        let (receipt, number) = (state.rig.receipt(server), state.world.attempts.len() - 1);
        let attempt = state.world.attempts.last_mut().filter(|attempt| !attempt.is_proposed)?;
        attempt.receipts[server as usize] = Some(receipt);
        // Any other server gives its receipt for the write's other partitions.
        if !attempt.holders.contains(&receipt.server) {
            return Some(());
        }
        if self.has(Bug::AcknowledgeOneCopy) {
            attempt.receipts = [0, 1, 2, 3].map(|server| Some(state.rig.receipt(server)));
        }
        state.server(server).synced |= 1 << number;
        Some(())
    }

    fn apply_commit(&self, state: &mut State, number: usize) {
        let attempt = &state.world.attempts[number];
        let key = if self.has(Bug::RetryUnderAnotherKey) { number } else { 0 };
        let newest_layout = state.rig.state().layout.version;
        let commit = Commit {
            erased: Epoch(0),
            erases: None,
            lacks_strings: false,
            write: WriteId { begun: attempt.begun, nonce: number as u64 },
            key: Digest::from(key as u128),
            contents: Digest::of(b"contents"),
            partitions: [PARTITION].into_iter().collect(),
            receipts: attempt.receipts.iter().flatten().copied().collect(),
            layout: if self.has(Bug::ClaimTheNewestLayout) {
                newest_layout
            } else {
                attempt.layout
            },
            active_since: i64::MAX,
            edges: 1,
            rows: 0,
            groups: Vec::new(),
            backfilled: None,
            has_undated_rows: false,
            has_undated_edges: false,
            removals: 0,
            has_undated_removals: false,
            has_punctual_rows: false,
            urgent: false,
            express: false,
            has_own_room: false,
            bookmark: None,
            times: None,
        };
        let refused = state.rig().commit(&commit).is_err();
        state.world.attempts[number].was_refused |= refused;
    }

    /// A stale mirror sweeps less than the newest state would, so only the newest is tried.
    fn sweep(&self, state: &mut State, server: u32) {
        let fence = state.rig.state().fence;
        let attempts = state.world.attempts.iter().enumerate();
        let young = attempts.filter(|(_, a)| a.begun >= fence && !self.has(Bug::SweepByOwnClock));
        let kept = young.fold(state.committed(), |parts, (number, _)| parts | 1 << number);
        state.server(server).synced &= kept;
    }

    fn start(&self, state: &mut State, server: u32) {
        if !self.has(Bug::KeepTheIncarnation) {
            state.rig().restart(server);
        }
        // It catches up with what is committed by now, and knows nothing of the rest.
        state.server(server).owed &= state.committed();
        state.server(server).is_down = false;
    }

    fn propose_finish(&self, state: &mut State) -> Option<()> {
        let target = state.rig.placement(0).moving?.to.0;
        let lacks = state.committed() & !state.server(target).synced != 0;
        let is_behind = lacks && !self.has(Bug::FinishMoveWithoutTheWrite);
        let durable = if is_behind { Epoch::IMPORT } else { state.rig.state().newest() };
        (!state.server(target).is_down).then_some(())?;
        state.world.finish = Some((state.rig.receipt(target), durable));
        Some(())
    }
}

impl Model for StoreThenCommit {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let world = World { crashes: self.crashes, moves: self.moves, ..World::default() };
        vec![State { rig: Arc::new(Rig::imported(SERVERS, 1)), world }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let (world, placement) = (&state.world, state.rig.placement(0));
        let is_storing = world.attempts.last().is_some_and(|attempt| !attempt.is_proposed);
        let allowed = [
            (Step::Attempt, !is_storing && world.attempts.len() < ATTEMPTS),
            (Step::Propose, is_storing),
            (Step::PassTheFence, state.rig.state().fence == Time(0) && world.attempts.len() == 1),
            (Step::BeginMove, placement.moving.is_none() && world.moves > 0),
            (Step::CancelMove, placement.moving.is_some()),
            (Step::ProposeFinish, world.finish.is_none()),
            (Step::ApplyFinish, world.finish.is_some()),
        ];
        steps.extend(allowed.into_iter().filter_map(|(step, allowed)| allowed.then_some(step)));
        let proposed = (0..world.attempts.len()).filter(|n| world.attempts[*n].is_proposed);
        steps.extend(proposed.map(Step::ApplyCommit));
        for (id, server) in (0..).zip(&world.servers) {
            let allowed = [
                (Step::Store(id), is_storing),
                (Step::Fetch(id), state.committed() & !server.synced != 0),
                (Step::Sweep(id), server.synced != 0),
                (Step::Wipe(id), world.crashes > 0),
                (Step::Crash(id), world.crashes > 0),
            ];
            let allowed = allowed.into_iter().filter_map(|(step, allowed)| allowed.then_some(step));
            if server.is_down { steps.push(Step::Start(id)) } else { steps.extend(allowed) }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Attempt => state.world.attempts.push(Attempt {
                begun: state.rig.state().now,
                layout: state.rig.state().layout.version,
                holders: state.rig.placement(0).holders().collect(),
                receipts: Default::default(),
                is_proposed: false,
                was_refused: false,
            }),
            Step::Store(server) => self.store(&mut state, server)?,
            Step::Propose => state.world.attempts.last_mut()?.is_proposed = true,
            Step::ApplyCommit(number) => self.apply_commit(&mut state, number),
            Step::Fetch(server) => {
                let held = state.world.servers.iter().fold(0, |parts, peer| parts | peer.synced);
                state.server(server).synced |= held & state.committed();
            }
            Step::Sweep(server) => self.sweep(&mut state, server),
            Step::Wipe(server) | Step::Crash(server) => {
                state.world.crashes -= 1;
                let server = state.server(server);
                server.is_down = true;
                if matches!(step, Step::Wipe(_)) {
                    server.owed |= std::mem::take(&mut server.synced);
                } else if self.has(Bug::NoFsync) {
                    server.synced = 0;
                }
            }
            Step::Start(server) => self.start(&mut state, server),
            Step::PassTheFence => state.rig().wait(61),
            Step::BeginMove => {
                state.world.moves -= 1;
                let replicas = state.rig.replicas(0);
                state.world.moved.push(replicas.clone());
                let spare = (0..SERVERS).find(|server| !replicas.contains(server))?;
                state.rig().begin_move(0, replicas[0], spare).ok()?;
            }
            Step::CancelMove => {
                let moving = state.rig.placement(0).moving?;
                state.rig().must(Command::CancelMove { partition: PARTITION, moving });
            }
            Step::ProposeFinish => self.propose_finish(&mut state)?,
            Step::ApplyFinish => {
                let (by, durable) = state.world.finish?;
                state.rig().send(Command::FinishMove { by, partition: PARTITION, durable }).ok()?;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |_, state: &State| state.is_on_a_majority()),
            Property::always(ONCE, |_, state: &State| state.rig.state().newest() <= Epoch(2)),
            Property::always(FINAL, |_, state: &State| {
                let mut attempts = state.world.attempts.iter().enumerate();
                attempts.all(|(number, a)| !a.was_refused || state.committed() >> number & 1 == 0)
            }),
            Property::sometimes(
                "a retry commits after all faults",
                |model: &Self, state: &State| {
                    let has_moved = state.rig.replicas(0).contains(&(SERVERS - 1));
                    state.committed() == 0b10
                        && state.world.crashes == 0
                        && (has_moved || model.moves == 0)
                },
            ),
        ]
    }
}

const DURABLE: &str = "a committed write is on a majority of the replicas, or owed by them";
const ONCE: &str = "a write is committed once";
const FINAL: &str = "a refused attempt never commits";

fn check(crashes: u8, moves: u8) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let model = StoreThenCommit { crashes, moves, bug: None };
    let checker = model.checker().threads(threads).spawn_dfs().join();
    println!("{crashes} crashes, {moves} moves: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_order_of_steps_loses_or_repeats_a_write() {
    check(1, 0);
    check(0, 1);
}

#[test]
#[ignore = "takes minutes: make model-check"]
fn nor_with_crashes_and_moves_together() {
    check(1, 1);
    check(2, 0);
    check(0, 2);
}

#[test]
fn the_model_finds_every_planted_bug() {
    for (bug, broken) in [
        (Bug::NoFsync, DURABLE),
        (Bug::AcknowledgeOneCopy, DURABLE),
        (Bug::KeepTheIncarnation, DURABLE),
        (Bug::SweepByOwnClock, DURABLE),
        (Bug::RetryUnderAnotherKey, ONCE),
        (Bug::FinishMoveWithoutTheWrite, DURABLE),
        (Bug::ClaimTheNewestLayout, FINAL),
    ] {
        let checker = StoreThenCommit { crashes: 1, moves: 1, bug: Some(bug) }.checker();
        let found = stateright::HasDiscoveries::AnyOf([broken].into());
        let path = checker.finish_when(found).spawn_bfs().join().assert_any_discovery(broken);
        println!("{bug:?}: {:?}", path.into_actions());
    }
}
