//! Fails each call on a file in turn, during a start, a checkpoint and a repair.
//!
//! A script is first played without a fault, to count its calls. It is then played once for each call,
//! which fails either alone or with all that follow it for a few seconds. The fault hits one server, or
//! all of them. Afterwards the cluster must heal with no restart, and every replica must have every
//! acknowledged write, both then and after a loss of power.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shoal_graph::FileEntry;
use shoal_types::{Schema, Timed};
use tokio::time::{Instant, sleep};

use crate::calls::Call;
use crate::repairs::{A, B, C, ONLY, SECOND};
use crate::seeds::for_each_seed;
use crate::world::{World, schema, simulate};

/// How long the calls after the chosen one fail too. With zero, that one fails alone.
const OUTAGES: [Duration; 2] = [Duration::ZERO, Duration::from_secs(3)];
/// Long enough for the parts to be swept, and for a server to act on whatever it wrongly believes.
const AFTERMATH: Duration = Duration::from_secs(15);

/// Which servers there are, and which of them have the fault.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Victims {
    TheOnlyServer,
    /// One of three, and the only one that still has the writes.
    TheOnlyHolder,
    /// All three, of which two have the writes.
    All,
}

/// The fault on one server's disk.
#[derive(Default)]
struct Fault {
    calls: usize,
    /// The first call that failed, and when.
    first: Option<(String, Instant)>,
}

/// Plays a script, in which the call of this number fails. Returns the most calls that a server made.
fn play(
    (victims, number, outage): (Victims, usize, Duration),
    (schema, faults): (&Schema, &[Arc<Mutex<Fault>>; 3]),
    script: &impl AsyncFn(&Arc<World>),
) -> usize {
    simulate(
        0,
        if victims == Victims::TheOnlyServer { 1 } else { 3 },
        schema.clone(),
        async |world| {
            world.import(None).await;
            world.write_scarce_copies().await;
            if victims == Victims::TheOnlyHolder {
                world.wipe(B);
            }
            for id in world.ids().filter(|&id| id == A || victims == Victims::All) {
                let fault = faults[id].clone();
                world.fail(id, move |call: Call, path: &Path| {
                    let mut fault = fault.lock();
                    fault.calls += 1;
                    if fault.calls - 1 == number {
                        fault.first =
                            Some((format!("{call:?} {}", path.display()), Instant::now()));
                        return true;
                    }
                    fault.first.as_ref().is_some_and(|(_, since)| since.elapsed() < outage)
                });
            }
            script(world).await;
            sleep(AFTERMATH).await;
            world.stop_failing();
            world.heal().await;
            world.ids().for_each(|id| world.cut_power(id));
            world.heal().await;
        },
    );
    faults.iter().map(|fault| fault.lock().calls).max().unwrap()
}

fn sweep(everyone: &[Victims], script: impl AsyncFn(&Arc<World>) + Sync) {
    sweep_graph(&schema(1), everyone, script);
}

fn sweep_graph(schema: &Schema, everyone: &[Victims], script: impl AsyncFn(&Arc<World>) + Sync) {
    let failures = Mutex::new(Vec::new());
    let sweep_one = |victims, outage| {
        let calls = play((victims, usize::MAX, outage), (schema, &Default::default()), &script);
        println!("{victims:?}: {calls} calls");
        assert!(calls >= 20, "only {calls} calls were intercepted");
        for number in 0..calls {
            let (case, faults) = ((victims, number, outage), Default::default());
            if catch_unwind(AssertUnwindSafe(|| play(case, (schema, &faults), &script))).is_err() {
                let first = faults[A].lock().first.clone().map(|(call, _)| call);
                failures.lock().push(format!("{case:?}: {first:?}"));
            }
            assert!(faults.iter().any(|it| it.lock().first.is_some()), "{case:?} was not met");
        }
    };
    std::thread::scope(|scope| {
        for &victims in everyone {
            for outage in OUTAGES {
                scope.spawn(move || sweep_one(victims, outage));
            }
        }
    });
    assert!(failures.lock().is_empty(), "these cases failed:\n{}", failures.lock().join("\n"));
}

const EVERYONE: [Victims; 3] = [Victims::TheOnlyServer, Victims::TheOnlyHolder, Victims::All];

#[test]
fn any_call_may_fail_during_a_start() {
    sweep(&EVERYONE, async |world| {
        world.ids().for_each(|id| world.cut_power(id));
        world.ids().for_each(|id| world.start(id));
    });
}

#[test]
fn any_call_may_fail_during_a_write_and_its_checkpoint() {
    sweep(&EVERYONE, async |world| {
        // A disk that is short of space has each write checkpointed at once, and its part deleted.
        world.set_free_mib(Some(100));
        world.start(A);
        for _ in 0..2 {
            let _ = world.write(A, &world.compose(&[(1, 2)], &[3])).await;
            sleep(4 * SECOND).await;
        }
    });
}

#[test]
fn any_call_may_fail_while_replicas_are_rebuilt_from_their_own_files() {
    sweep(&EVERYONE, async |world| {
        for started in world.ids().filter_map(|id| world.started(id)) {
            started.replicas.condemn(ONLY, "a passing fault");
        }
    });
}

#[test]
fn any_call_may_fail_while_damaged_files_are_fetched_from_peers() {
    sweep(&[Victims::TheOnlyHolder, Victims::All], async |world| {
        world.ids().for_each(|id| world.cut_power(id));
        world.flip(A, "ids", 0);
        world.flip(C, "directory", 0);
        world.ids().for_each(|id| world.start(id));
    });
}

#[test]
fn any_call_may_fail_while_a_replica_goes_back_to_an_earlier_checkpoint() {
    sweep(&[Victims::TheOnlyServer, Victims::TheOnlyHolder], async |world| {
        world.until("A has applied the writes", || world.has_all(A)).await;
        world.serving(A, ONLY).unwrap().compact(&mut |_| ()).unwrap();
        world.cut_power(A);
        world.flip(A, "manifest", 0);
        world.ids().for_each(|id| world.start(id));
    });
}

#[test]
fn any_call_may_fail_while_a_file_is_mended_from_its_parity() {
    sweep(&[Victims::TheOnlyServer], async |world| {
        world.cut_power(A);
        world.harm(A, "log", |it| it[0] ^= 1);
        world.start(A);
    });
}

#[test]
fn any_call_may_fail_while_lists_are_sealed_joined_and_loaded_again() {
    let timed = Timed { first_clock: 0, ..Timed::default() };
    let has_sealed = AtomicBool::new(false);
    sweep_graph(
        &Schema { timed: Some(timed), ..schema(1) },
        &[Victims::TheOnlyServer],
        async |world| {
            for _ in 0..3 {
                let _ = world.write(A, &world.compose(&[(1, 2)], &[])).await;
                sleep(2 * SECOND).await;
            }
            let Some(replica) = world.serving(A, ONLY) else { return };
            let is_new = |file: &FileEntry| {
                file.name.starts_with("segment.") && !file.name.starts_with("segment.1.")
            };
            has_sealed.fetch_or(replica.checkpoint().manifest().files.iter().any(is_new), Relaxed);
            replica.limit_list_memory(0);
            replica.evict(replica.applied());
        },
    );
    assert!(has_sealed.into_inner());
}

/// Some dangers need several calls to fail, of which there are too many combinations to try in turn.
#[test]
fn calls_may_fail_at_random_among_writes_starts_and_repairs() {
    for_each_seed(|seed| {
        simulate(seed, if seed % 4 == 0 { 1 } else { 3 }, schema(1), async |world| {
            world.import(None).await;
            world.write_scarce_copies().await;
            world.ids().filter(|&id| id == B && seed % 2 == 1).for_each(|id| world.wipe(id));
            let one_in = [5, 30, 200][world.roll(0..3)];
            for id in world.ids() {
                let dice = Mutex::new(StdRng::seed_from_u64(seed << 8 | id as u64));
                world.fail(id, move |_, _| dice.lock().random_ratio(1, one_in));
            }
            for _ in 0..40 {
                let id = world.roll(world.ids());
                match (world.roll(0..6), world.started(id)) {
                    (0, _) => world.cut_power(id),
                    (1, _) => world.set_free_mib(world.chance(50).then_some(100)),
                    (2, Some(started)) => started.replicas.condemn(ONLY, "a passing fault"),
                    (_, Some(_)) => drop(world.write(id, &world.compose(&[(1, 2)], &[3])).await),
                    (_, None) => world.start(id),
                }
                sleep(world.millis(0..4000)).await;
            }
            world.stop_failing();
            world.heal().await;
            world.ids().for_each(|id| world.cut_power(id));
            world.heal().await;
        });
    });
}
