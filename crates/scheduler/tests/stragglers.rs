//! One slow, silent or refusing replica does not fail a read, and is not mistaken for a lost majority.

use std::time::{Duration, Instant};

use shoal_protocol::reads::{Refusal, Report};
use shoal_protocol::{ClusterMap, Error, ServerId};
use shoal_scheduler::{Action, Ask, Context, Health, Limits, Read, Step, Stop, Wanted};
use shoal_types::{Epoch, PartitionId};

const PARTITION: PartitionId = PartitionId(0);
const NODES: usize = 1000;
const EPOCH: Epoch = Epoch(9);

/// What a replica does with every call.
#[derive(Clone, Copy)]
enum Replica {
    Quick,
    Silent,
    /// It sends one node every so many milliseconds.
    Slow(u64),
    /// It sends a few bytes, and then nothing for so many milliseconds.
    Queued(u64),
    /// It lacks the epoch.
    Behind,
    /// It refuses the client's token.
    Denying,
}
use Replica::{Behind, Denying, Queued, Quick, Silent, Slow};

/// Runs the last round of a new client's read, of which `spent_ms` have passed. The replicas are listed in
/// the order in which the client first asks them.
fn read(replicas: [Replica; 3], timeout_ms: u64, spent_ms: u64) -> Result<(), Stop> {
    round(replicas, timeout_ms, spent_ms, true)
}

/// As [`read`]. Without `confirm` the round is an earlier one, which needs only one replica.
fn round(
    replicas: [Replica; 3],
    timeout_ms: u64,
    spent_ms: u64,
    confirm: bool,
) -> Result<(), Stop> {
    let map = &ClusterMap { placement: vec![[0, 1, 2].map(ServerId).into()], ..Default::default() };
    let (now, timeout) = (Instant::now(), Duration::from_millis(timeout_ms));
    let limits = Limits { deadline: now + timeout, timeout, hedging: true };
    let mut read = Read::new(1, Wanted::Newest(Epoch::IMPORT), limits, 0, now);
    let now = now + Duration::from_millis(spent_ms);
    let cx = &mut Context { now, map, health: &mut Health::default() };
    read.prefer(EPOCH, now);
    let step = Step { sizes: vec![NODES], chunk_nodes: 1, node_bytes: 8, node_cost: 8, confirm };
    read.begin(step, now);
    let (round, mut order) = (read.round(), Vec::new());
    // Each call has its server, what is left to send, and its age in milliseconds.
    let mut calls: Vec<(ServerId, Ask, u64)> = Vec::new();
    loop {
        match round.poll(cx, &mut |_| true) {
            Action::Send { server, asks, .. } => {
                order.extend((!order.contains(&server)).then_some(server));
                calls.extend(asks.into_iter().map(|ask| (server, ask, 0)));
            }
            Action::Cancel(server) => calls.retain(|call| call.0 != server),
            Action::Finish(outcome) => return outcome,
            Action::Wait(_) => {
                cx.now += Duration::from_millis(1);
                round.waited(Duration::from_millis(1));
                calls.retain_mut(|(server, ask, age)| {
                    let (server, mut held) = (*server, EPOCH);
                    *age += 1;
                    let place = order.iter().position(|&it| it == server).expect("it was asked");
                    let nodes = match replicas[place] {
                        Silent => return true,
                        Queued(_) if *age == 1 => 0,
                        Queued(ms) if *age < ms => return true,
                        Quick | Queued(_) => NODES,
                        Slow(ms) => usize::from(*age % ms == 0),
                        Behind => {
                            round
                                .refused(server, PARTITION, Refusal::Behind, cx)
                                .expect("it was asked");
                            (ask.nodes, held) = (0..0, Epoch(8));
                            NODES
                        }
                        Denying => {
                            round.denied(server, "unknown token", map);
                            round.failed(server, Some("unknown token"), cx);
                            return false;
                        }
                    };
                    round.heard(server, 8);
                    for _ in ask.nodes.by_ref().take(nodes) {
                        round.chunk(server, PARTITION, |_| Ok(())).expect("it was asked");
                    }
                    let is_done = nodes > 0 && ask.nodes.is_empty();
                    if is_done {
                        let held = vec![(PARTITION, held)];
                        let report = Report { server, held, ..Report::default() };
                        round.finished(server, &report, cx).expect("it was asked");
                    }
                    !is_done
                });
            }
        }
    }
}

#[test]
fn a_silent_replica_is_hedged_however_short_the_timeout() {
    read([Silent, Quick, Quick], 50, 0).unwrap();
    read([Quick, Silent, Quick], 50, 0).unwrap();
}

#[test]
fn a_lone_call_that_would_miss_the_deadline_is_hedged() {
    round([Slow(10), Quick, Quick], 5000, 0, false).unwrap();
    round([Slow(10), Silent, Quick], 5000, 0, false).unwrap();
}

#[test]
fn only_a_majority_can_refuse_a_token() {
    read([Denying, Quick, Quick], 5000, 0).unwrap();
    let outcome = read([Denying, Denying, Quick], 5000, 0);
    assert!(matches!(outcome, Err(Stop::Failed(Error::Unauthorized(_)))), "{outcome:?}");
}

#[test]
fn a_read_starts_again_at_an_older_epoch_only_if_it_has_the_time() {
    let replicas = [Behind, Queued(1500), Queued(1500)];
    assert!(matches!(read(replicas, 5000, 0), Err(Stop::SettleFor(Epoch(8)))));
    read(replicas, 5000, 3000).unwrap();
}

#[test]
fn replicas_with_long_queues_are_not_called_missing() {
    let message = |replicas| match read(replicas, 5000, 0) {
        Err(Stop::Failed(error)) => error.to_string(),
        other => panic!("the read came to {other:?}"),
    };
    let overloaded = message([Quick, Queued(9000), Queued(9000)]);
    assert!(overloaded.contains("overloaded") && !overloaded.contains("majority"), "{overloaded}");
    assert!(message([Quick, Silent, Silent]).starts_with("no majority"));
}
