//! Runs made up from a seed: a cluster, writers, and faults at random.
//!
//! Any number of servers may be down, cut off or without power at once. Disks lose or change what was
//! synced on only one server at a time, since three replicas promise no more than that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use shoal_catalog::{Command, Digest};
use shoal_protocol::{Error, ServerId};
use shoal_types::{Epoch, PartitionId, Repeats};
use tokio::time::{Instant, sleep};

use crate::model::IMPORTED;
use crate::network::CATALOG;
use crate::seeds::for_each_seed;
use crate::world::{World, schema, simulate};

/// Who writes, and through whom.
#[derive(Clone, Copy)]
struct Crowd {
    writers: i64,
    /// Whether they keep to one gateway until it fails them, and so share its rounds.
    share_a_gateway: bool,
    /// What the servers' disks have free, if that is little.
    free_mib: Option<u64>,
    /// Whether readers come and go.
    has_readers: bool,
    /// How many of the writers have high priority.
    scorers: i64,
}

const SCATTERED: Crowd =
    Crowd { writers: 3, share_a_gateway: false, free_mib: None, has_readers: false, scorers: 0 };
const TOGETHER: Crowd = Crowd { writers: 6, share_a_gateway: true, ..SCATTERED };
/// No write gives this node a row.
const NOBODY: i64 = 1 << 40;

#[derive(Default)]
struct Totals {
    faults: AtomicU64,
    writes: AtomicU64,
    refusals: AtomicU64,
}

#[test]
fn random_faults_cost_time_but_never_a_write() {
    run_seeds(SCATTERED);
}

#[test]
fn random_faults_spare_writes_that_share_their_calls() {
    run_seeds(TOGETHER);
}

#[test]
fn random_faults_spare_scorers_and_the_writers_beside_them() {
    run_seeds(Crowd { scorers: 4, ..TOGETHER });
}

#[test]
fn random_faults_lose_nothing_when_servers_drop_parts_early_for_lack_of_space() {
    run_seeds(Crowd { free_mib: Some(100), ..SCATTERED });
}

#[test]
fn random_faults_leave_readers_as_right_as_voters() {
    run_seeds(Crowd { has_readers: true, ..SCATTERED });
}

fn run_seeds(crowd: Crowd) {
    let totals = Totals::default();
    for_each_seed(|seed| _ = run(seed, crowd, &totals));
    let Totals { faults, writes, refusals } = totals;
    println!("{faults:?} faults, {writes:?} writes, {refusals:?} commits refused");
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for crowd in [SCATTERED, TOGETHER] {
        let run = |seed| run(seed, crowd, &Totals::default());
        (0..5).for_each(|seed| assert_eq!(run(seed), run(seed)));
        assert_ne!(run(0), run(120));
    }
}

fn run(seed: u64, crowd: Crowd, totals: &Totals) -> u64 {
    let (servers, partitions) = (3 + seed % 4, 1 + seed / 4 % 5);
    let repeats = if seed / 20 % 3 == 2 { Repeats::Merge } else { Repeats::Keep };
    let schema = schema(partitions as u32)
        .with_relation(|it| it.directed = seed / 60 % 2 == 1)
        .with_relation(|it| it.repeats = repeats);
    simulate(seed, servers as usize, schema, async |world| {
        world.import(world.chance(30).then(|| world.roll(world.ids()))).await;
        world.ids().for_each(|id| world.back_up(id));
        world.machines.iter().for_each(|it| it.drive.lock().free_mib = crowd.free_mib);
        let stop = Arc::<AtomicBool>::default();
        // Some runs are short and dense. Others are long enough for checkpoints, fences and expiry.
        let pace_ms = [100, 1000, 8000][world.roll(0..3)];
        let writer =
            |writer| world.spawn(write(world.clone(), crowd, writer, pace_ms, stop.clone()));
        let writers: Vec<_> = (0..crowd.writers).map(writer).collect();

        let mut victim = None;
        for _ in 0..world.roll(20..60) {
            sleep(world.millis(0..pace_ms)).await;
            world.check_reads();
            if crowd.has_readers && world.chance(30) {
                change_readers(world);
            }
            if world.chance(45) {
                mend(world);
            } else {
                inflict(world, &mut victim);
                totals.faults.fetch_add(1, Ordering::Relaxed);
            }
        }
        stop.store(true, Ordering::Relaxed);
        world.machines.iter().for_each(|it| it.drive.lock().free_mib = None);
        world.heal().await;
        world.until("every write is settled", || writers.iter().all(|it| it.is_finished())).await;
        world.settle().await;
        // What is left on the disks must be enough.
        world.ids().for_each(|id| world.cut_power(id));
        world.heal().await;
        let refused = world.consensus.commits.lock().iter().filter(|it| it.is_err()).count();
        totals.refusals.fetch_add(refused as u64, Ordering::Relaxed);
        totals.writes.fetch_add(world.model.lock().order.len() as u64, Ordering::Relaxed);
    })
}

/// Writes until told to stop, and settles every doubt.
async fn write(
    world: Arc<World>,
    crowd: Crowd,
    writer: i64,
    pace_ms: usize,
    stop: Arc<AtomicBool>,
) {
    let mut next_node = IMPORTED + writer;
    let began = Instant::now();
    while !stop.load(Ordering::Relaxed) {
        sleep(world.millis(0..pace_ms)).await;
        if crowd.share_a_gateway {
            // Slow writers would seldom meet, so they set out together.
            let beat = pace_ms as u64 / 2;
            sleep(Duration::from_millis(beat - began.elapsed().as_millis() as u64 % beat)).await;
        }
        let mut known: Vec<i64> = world.model.lock().at(Epoch(u64::MAX)).into_keys().collect();
        let mut ids: Vec<i64> = known.iter().copied().filter(|_| world.chance(4)).collect();
        if world.chance(30) {
            ids.push(next_node);
            known.extend([next_node; 8]);
            next_node += crowd.writers;
        }
        let end = || if world.chance(1) { NOBODY } else { known[world.roll(0..known.len())] };
        let edges: Vec<_> = (0..world.roll(0..5)).map(|_| (end(), end())).collect();
        let (write, mut is_in_doubt) = (world.compose(&edges, &ids), false);
        let mut usual =
            world.ids().find(|&id| crowd.share_a_gateway && world.started(id).is_some());
        loop {
            let gateway = usual.take().unwrap_or_else(|| world.roll(world.ids()));
            let writer = if writer < crowd.scorers { World::SCORER } else { 0 };
            match world.write_as(writer, gateway, &write, crate::checks::TIMEOUT).await {
                // Now and then a write that was acknowledged is sent again.
                Ok(_) if world.chance(5) => is_in_doubt = true,
                Ok(_) => break,
                Err(Error::WriteInDoubt { .. }) => is_in_doubt = true,
                Err(Error::Unavailable { .. }) if is_in_doubt || world.chance(50) => {}
                Err(Error::Unavailable { .. }) => break world.give_up(&write),
                Err(Error::UnknownNode { ids, .. }) if ids == [NOBODY] => {
                    break world.give_up(&write);
                }
                Err(error) => panic!("{}: {error}", write.key),
            }
            sleep(world.millis(0..pace_ms)).await;
        }
        let is_committed = world.model.lock().acks.contains_key(&Digest::of(write.key.as_bytes()));
        assert!(!is_committed || edges.iter().all(|&(src, dst)| src.max(dst) != NOBODY));
    }
}

fn mend(world: &Arc<World>) {
    match world.roll(0..4) {
        0 => world.mend_network(),
        1 => {
            world.note(format_args!("mend the disks and the catalog"));
            *world.consensus.is_away.lock() = false;
            for machine in &world.machines {
                let mut drive = machine.drive.lock();
                (drive.is_failing, drive.is_slow) = (false, false);
            }
        }
        _ => world.ids().for_each(|id| world.start(id)),
    }
}

fn inflict(world: &Arc<World>, victim: &mut Option<usize>) {
    let id = world.roll(world.ids());
    let other = if world.chance(30) { CATALOG } else { world.roll(world.ids()) };
    victim.take_if(|id| is_repaired(world, *id));
    match world.roll(0..20) {
        0 => world.kill(id),
        1 => world.cut_power(id),
        2 if world.chance(40) => world.ids().for_each(|id| world.cut_power(id)),
        2 | 3 => world.back_up(id),
        4..=7 => destroy(world, *victim.get_or_insert(id)),
        8 => world.cut(id, other),
        9 => world.cut(other, id),
        10 => world.isolate(id),
        11 => world.network.lock().lost_percent = world.roll(1..10),
        12 => world.network.lock().late_percent = world.roll(1..20),
        13 => world.freeze(id, world.millis(0..if world.chance(80) { 2000 } else { 90_000 })),
        14 if *victim != Some(id) => {
            world.note(format_args!("fail the syncs of {id}"));
            world.machines[id].drive.lock().is_failing = true;
        }
        14 | 15 => world.machines[id].drive.lock().is_slow = true,
        16 => *world.consensus.is_away.lock() = world.chance(50),
        _ => command(world, id),
    }
    if world.chance(50) {
        world.start(id);
    }
}

fn change_readers(world: &Arc<World>) {
    let server = ServerId(world.roll(world.ids()) as u32);
    let partitions = world.partitions().filter(|_| world.chance(80)).collect();
    let (command, catalog) = (Command::SetReaders { server, partitions }, world.clone());
    world.note(format_args!("{command:?}"));
    world.spawn(async move { drop(catalog.decide(command).await) });
}

fn destroy(world: &World, id: usize) {
    world.machines[id].drive.lock().is_failing = false;
    match world.roll(0..7) {
        0..=2 => world.wipe(id),
        3..=5 => world.roll_back(id),
        _ => (0..3).for_each(|_| world.flip_bit(id, "")),
    }
}

/// Whether another server's disk may be destroyed. Flipped bits can lie unseen, so never after those.
fn is_repaired(world: &World, id: usize) -> bool {
    let state = world.state();
    let mut held = state.layout.held_by(ServerId(id as u32));
    !world.machines[id].drive.lock().has_flipped_bits
        && world.started(id).is_some()
        && held.all(|partition| world.serving(id, partition).is_some())
}

/// Moves a replica, cancels a move, pins or unpins. The catalog refuses those that make no sense.
fn command(world: &Arc<World>, id: usize) {
    let (state, partition) = (world.state(), world.roll(0..world.schema.partitions as usize));
    let (partition, name) = (PartitionId(partition as u32), format!("pin {}", world.roll(0..2)));
    let placement = state.placement(partition).unwrap();
    let nonce = state.revision << 8 | id as u64;
    let command = match (world.roll(0..4), placement.moving) {
        (0, _) if state.layout.pins.contains_key(&name) => {
            Command::Unpin { name, nonce, known_version: None }
        }
        (0, _) => {
            let epoch = world.roll(state.horizon.0 as usize..state.newest().0 as usize + 1);
            Command::Pin { name, epoch: Epoch(epoch as u64), nonce, known_version: None }
        }
        (_, Some(moving)) => Command::CancelMove { partition, moving },
        (from, None) => {
            let (from, to) = (Some(placement.replicas[from - 1]), ServerId(id as u32));
            Command::BeginMove { partition, from, to }
        }
    };
    world.note(format_args!("{command:?}"));
    let catalog = world.clone();
    world.spawn(async move { drop(catalog.decide(command).await) });
}
