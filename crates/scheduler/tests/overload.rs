//! A read must not add to the work of replicas that are merely busy.

use std::time::{Duration, Instant};

use shoal_protocol::reads::{Refusal, Report};
use shoal_protocol::{ClusterMap, ServerId};
use shoal_scheduler::{Action, Context, Health, Limits, Read, Step, Stop, Wanted};
use shoal_types::{Epoch, PartitionId};

const PARTITION: PartitionId = PartitionId(0);
const REPLICAS: [ServerId; 3] = [ServerId(0), ServerId(1), ServerId(2)];
const TIMEOUT: Duration = Duration::from_secs(5);

fn map() -> ClusterMap {
    ClusterMap { placement: vec![REPLICAS.into()], ..Default::default() }
}

/// A read of one node at epoch 9.
fn begin(confirm: bool, now: Instant) -> Read {
    let limits = Limits { deadline: now + TIMEOUT, timeout: TIMEOUT, hedging: true };
    let mut read = Read::new(1, Wanted::Newest(Epoch::IMPORT), limits, 0, now);
    read.prefer(Epoch(9), now);
    read.begin(Step { sizes: vec![1], chunk_nodes: 1, node_bytes: 8, node_cost: 8, confirm }, now);
    read
}

/// How long a read waits for a silent replica before it asks another.
fn first_hedge(are_all_avoided: bool) -> Duration {
    let (map, mut health, began) = (&map(), Health::default(), Instant::now());
    let cx = &mut Context { now: began, map, health: &mut health };
    let mut read = begin(false, began);
    loop {
        for server in REPLICAS.into_iter().filter(|_| are_all_avoided) {
            cx.health.strike(server, cx.now);
        }
        match read.round().poll(cx, &mut |_| true) {
            Action::Send { is_hedge: true, .. } => return cx.now - began,
            Action::Send { .. } | Action::Cancel(_) => {}
            Action::Wait(timeout) => {
                cx.now += timeout;
                read.round().waited(timeout);
            }
            Action::Finish(outcome) => panic!("it never hedged: {outcome:?}"),
        }
    }
}

#[test]
fn a_hedge_waits_for_a_second_if_every_other_replica_is_being_avoided() {
    assert!(first_hedge(false) < Duration::from_millis(200));
    assert_eq!(first_hedge(true), Duration::from_secs(1));
}

/// Whether a read settles for epoch 8, which is all that server 0 holds. The other two never finish,
/// but they may send something every 300 ms, which is slow enough to make their calls late.
fn settles(are_others_answering: bool) -> bool {
    let (map, mut health, began) = (&map(), Health::default(), Instant::now());
    let cx = &mut Context { now: began, map, health: &mut health };
    let (mut read, mut busy, mut last_sent) = (begin(true, began), Vec::new(), began);
    let round = read.round();
    loop {
        match round.poll(cx, &mut |_| true) {
            Action::Send { server: server @ ServerId(0), asks, .. } => {
                for _ in asks {
                    round.refused(server, PARTITION, Refusal::Behind, cx).expect("it was asked");
                }
                let held = vec![(PARTITION, Epoch(8))];
                let report = Report { server, held, ..Report::default() };
                round.finished(server, &report, cx).expect("it has answered");
            }
            Action::Send { server, .. } => busy.push(server),
            Action::Cancel(server) => busy.retain(|&other| other != server),
            Action::Wait(timeout) => {
                cx.now += timeout;
                round.waited(timeout);
                if are_others_answering && cx.now - last_sent >= Duration::from_millis(300) {
                    last_sent = cx.now;
                    busy.iter().for_each(|&server| round.heard(server, 1));
                }
            }
            Action::Finish(outcome) => return matches!(outcome, Err(Stop::SettleFor(Epoch(8)))),
        }
    }
}

#[test]
fn a_read_gives_up_its_epoch_for_silent_replicas_but_not_for_slow_ones() {
    assert!(settles(false));
    assert!(!settles(true));
}
