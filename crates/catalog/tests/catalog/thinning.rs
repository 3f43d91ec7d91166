//! A partition without a majority keeps its own last writes in the log, and no others.

use std::sync::Arc;
use std::time::Duration;

use proptest::prelude::*;
use shoal_catalog::{Command, Commit, EpochRecord, Log, State, WriteTimes};
use shoal_types::{Epoch, PartitionId, Schema, Timed};

use crate::rig::{RETENTION, Rig, schema};

const PARTITIONS: u32 = 5;

fn epochs(log: &Log) -> Vec<u64> {
    log.after(Epoch(0)).map(|record| record.epoch.0).collect()
}

/// Partition 0 is on servers 0, 1 and 3, and only the first has saved its write. Partition 1 is on
/// servers 1, 2 and 4, and the last two have saved its writes.
fn stuck(mut rig: Rig, later_writes: usize) -> Rig {
    let first = rig.write(0);
    rig.checkpoint(0, &[0], first);
    let last = (0..later_writes).map(|_| rig.write(1)).last().unwrap();
    rig.checkpoint(1, &[2, 4], last);
    rig.wait(100);
    rig
}

fn timed() -> Rig {
    let mut rig = Rig::founded(5);
    let schema = Schema { timed: Some(Timed::default()), ..schema(1, PARTITIONS) };
    rig.must(Command::BeginImport { schema, fingerprint: 1, width: 0 });
    rig.must(rig.import(1, &[0, 1, 2, 3, 4]));
    rig
}

/// A write that moves the clock if `is_later`.
fn timed_write(rig: &mut Rig, partitions: &[u32], is_later: bool) -> Command {
    let time = if is_later { rig.state().newest().0 as i64 } else { 0 };
    let times = Some(WriteTimes { earliest: time, latest: time, first_row_after_edge: None });
    Command::Commit(Commit { times, ..rig.stored(partitions, &[0, 1, 2, 3, 4]) })
}

#[test]
fn later_writes_go_for_room_or_with_time_and_the_stuck_one_goes_once_it_is_saved() {
    let mut rig = stuck(Rig::imported(5, PARTITIONS), 4);
    rig.must(Command::CutLog { through: Epoch(4) });
    assert_eq!(epochs(&rig.state().log), [2, 5, 6]);
    rig.wait(20 * 60);
    let log = &rig.state().log;
    assert_eq!(epochs(log), [2, 6]);
    assert!(log.covers(PartitionId(0), Epoch::IMPORT));
    assert!(log.covers(PartitionId(1), Epoch(5)) && !log.covers(PartitionId(1), Epoch(4)));

    rig.checkpoint(0, &[1], Epoch(2));
    assert_eq!((rig.state().log.base(), rig.state().newest()), (Epoch(6), Epoch(6)));
}

#[test]
fn moves_of_the_clock_stay_only_while_their_epochs_can_be_read() {
    let mut rig = timed();
    for second in 0..3 * RETENTION.as_secs() {
        let write = timed_write(&mut rig, &[second.min(1) as u32], true);
        rig.entry(Duration::from_secs(1), vec![write]);
        let through = rig.state().newest();
        rig.checkpoint(1, &[2, 4], through);
        rig.must(Command::CutLog { through });
    }
    let log = &rig.state().log;
    assert_eq!(log.after(Epoch(0)).map(|record| record.writes.len()).sum::<usize>(), 2);
    assert!(log.epochs() as u64 <= RETENTION.as_secs() + 5, "it holds {} epochs", log.epochs());
}

#[test]
fn moves_of_the_clock_go_for_room_although_their_epochs_are_retained() {
    let mut rig = timed();
    for number in 0..1000 {
        let write = timed_write(&mut rig, &[number.min(1)], true);
        rig.entry(Duration::ZERO, vec![write]);
    }
    let through = rig.state().newest();
    rig.checkpoint(1, &[2, 4], through);
    rig.wait(100);
    rig.must(Command::Expire { before: through });
    assert_eq!(rig.state().horizon, Epoch::IMPORT, "only what has been thinned expires early");
    rig.must(Command::CutLog { through: Epoch(990) });
    assert!(rig.state().log.epochs() >= 1000 && !rig.state().is_expired(Epoch::IMPORT));
    rig.must(Command::Expire { before: Epoch(950) });
    rig.must(Command::CutLog { through });
    assert!(rig.state().is_expired(Epoch(949)) && !rig.state().is_expired(Epoch(950)));
    let log = &rig.state().log;
    assert_eq!(log.after(Epoch(0)).map(|record| record.writes.len()).sum::<usize>(), 2);
    assert!(log.epochs() < 100, "the log is not bounded");
}

#[test]
fn a_mirror_gets_a_long_thinned_log_in_pieces_while_that_changes() {
    let mut rig = Rig::imported(5, PARTITIONS);
    for round in 0..400 {
        let commit = |_| Command::Commit(rig.stored(&[round % 2], &[0, 1, 2, 3, 4]));
        let commits = (0..100).map(commit).collect();
        rig.entry(Duration::ZERO, commits);
    }
    rig.checkpoint(1, &[2, 4], rig.state().newest());
    rig.wait(100);
    let mut mirror = State::default();
    let pieces = (1..100).find(|piece| {
        rig.must(Command::CutLog { through: Epoch(piece * 70) });
        mirror.absorb(rig.state().update_for(mirror.cursor()).unwrap())
    });
    assert!(pieces > Some(3) && rig.state().log.epochs() < 300);
    assert_eq!(&mirror, rig.state());
}

#[derive(Clone, Debug)]
enum Step {
    /// An epoch's writes, each with its partitions and whether it moves the clock.
    Write(Vec<(Vec<u32>, bool)>),
    Save {
        partition: u32,
        replica: usize,
    },
    Restart(u32),
    Cut,
    Wait(u64),
    Pin,
    Follow,
}

fn step() -> impl Strategy<Value = Step> {
    let partitions = proptest::sample::subsequence(Vec::from_iter(0..PARTITIONS), 0..3);
    let save = |(partition, replica)| Step::Save { partition, replica };
    prop_oneof![
        12 => proptest::collection::vec((partitions, any::<bool>()), 1..3).prop_map(Step::Write),
        24 => (1..PARTITIONS, 0..3usize).prop_map(save),
        1 => (0..1u32, 0..3usize).prop_map(save),
        1 => (0..5u32).prop_map(Step::Restart),
        4 => Just(Step::Cut),
        3 => (0..700u64).prop_map(Step::Wait),
        1 => Just(Step::Pin),
        3 => Just(Step::Follow),
    ]
}

/// Checks that a replica which follows the log from any epoch that it covers gets the same writes as
/// from the `whole` log, and the same clock wherever that can show.
fn assert_follows_like(state: &State, whole: &[Arc<EpochRecord>], partition: PartitionId) {
    let mut starts = (1..=state.newest().0).map(Epoch);
    let applied = starts.find(|&epoch| state.log.covers(partition, epoch)).unwrap();
    let (past, later) = whole.split_at(applied.0 as usize - 1);
    let mut clock = past.iter().filter_map(|record| record.new_clock).max();
    let mut true_clock = clock;
    for record in later {
        let held = state.log.record(record.epoch);
        let writes = Vec::from_iter(held.iter().flat_map(|it| it.writes_to(partition)));
        assert_eq!(writes, Vec::from_iter(record.writes_to(partition)));
        assert!(writes.is_empty() || clock == true_clock);
        clock = clock.max(held.and_then(|it| it.new_clock));
        true_clock = true_clock.max(record.new_clock);
        assert!(state.is_expired(record.epoch) || clock == true_clock);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_log_loses_what_a_majority_has_not_saved(steps in proptest::collection::vec(step(), 200)) {
        let (mut rig, mut whole, mut mirror) = (timed(), Vec::new(), State::default());
        let mut saved = [[Epoch::IMPORT; 3]; PARTITIONS as usize];
        for step in steps {
            let (newest, nonce) = (rig.state().newest(), rig.state().revision);
            match step {
                Step::Write(writes) => {
                    let writes = writes.iter().map(|it| timed_write(&mut rig, &it.0, it.1)).collect();
                    // The catalog may cut an epoch at once if that changes nothing.
                    rig.entry(Duration::ZERO, writes);
                    let (epoch, at) = (newest.next(), rig.state().now);
                    let empty = EpochRecord { epoch, at, writes: Vec::new(), new_clock: None, floor: None };
                    whole.push(rig.state().log.after(newest).next().cloned().unwrap_or(empty.into()));
                }
                Step::Save { partition, replica } => {
                    rig.checkpoint(partition, &[rig.replicas(partition)[replica]], newest);
                    saved[partition as usize][replica] = newest;
                }
                Step::Restart(server) => rig.restart(server),
                Step::Cut => drop(rig.must(Command::CutLog { through: newest })),
                Step::Wait(seconds) => rig.wait(seconds),
                Step::Pin => drop(rig.must(Command::Pin { name: nonce.to_string(), epoch: newest, nonce, known_version: None })),
                Step::Follow => {
                    assert!(mirror.absorb(rig.state().update_for(mirror.cursor()).unwrap()));
                    assert!(mirror.log.epochs() <= rig.state().log.epochs());
                    let reloaded = shoal_wire::decode(&shoal_wire::encode(rig.state()));
                    for state in [rig.state(), &mirror, &reloaded.unwrap()] {
                        assert_eq!(state.newest().0, whole.len() as u64 + 1);
                        for (partition, mut saved) in (0..).map(PartitionId).zip(saved) {
                            saved.sort_unstable();
                            assert!(state.log.covers(partition, saved[1]));
                            assert_follows_like(state, &whole, partition);
                        }
                    }
                }
            }
        }
    }
}
