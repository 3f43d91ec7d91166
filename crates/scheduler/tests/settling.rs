//! When a read gives up on its epoch for an older one.

use std::time::{Duration, Instant};

use shoal_protocol::reads::{Refusal, Report};
use shoal_protocol::{ClusterMap, ServerId};
use shoal_scheduler::{Action, Context, Health, Limits, Read, Step, Stop, Wanted};
use shoal_types::{Epoch, PartitionId};

const PARTITION: PartitionId = PartitionId(0);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Reads epoch 9 from three replicas, each of which takes a second. The first `behind` to be asked hold
/// only epoch 8.
fn outcome(behind: usize) -> Result<(), Stop> {
    let map = ClusterMap { placement: vec![[0, 1, 2].map(ServerId).into()], ..Default::default() };
    let (mut health, now, mut lagging) = (Health::default(), Instant::now(), Vec::new());
    let cx = &mut Context { now, map: &map, health: &mut health };
    let limits = Limits { deadline: now + TIMEOUT, timeout: TIMEOUT, hedging: true };
    let mut read = Read::new(1, Wanted::Newest(Epoch::IMPORT), limits, 0, now);
    read.prefer(Epoch(9), now);
    let step = Step { sizes: vec![1], chunk_nodes: 1, node_bytes: 8, node_cost: 8, confirm: true };
    read.begin(step, now);
    let round = read.round();
    loop {
        match round.poll(cx, &mut |_| true) {
            Action::Send { server, asks, .. } => {
                cx.now += Duration::from_secs(1);
                if lagging.len() < behind && !lagging.contains(&server) {
                    lagging.push(server);
                }
                let held = Epoch(if lagging.contains(&server) { 8 } else { 9 });
                for ask in asks {
                    if held < Epoch(9) {
                        round
                            .refused(server, PARTITION, Refusal::Behind, cx)
                            .expect("it was asked");
                    } else if !ask.nodes.is_empty() {
                        round.chunk(server, PARTITION, |_| Ok(())).expect("it was asked");
                    }
                }
                let report = Report { server, held: vec![(PARTITION, held)], ..Report::default() };
                round.finished(server, &report, cx).expect("it has answered");
            }
            Action::Cancel(_) => {}
            Action::Wait(timeout) => cx.now += timeout,
            Action::Finish(outcome) => return outcome,
        }
    }
}

#[test]
fn one_replica_that_is_behind_does_not_make_a_long_round_start_again() {
    assert!(matches!(outcome(1), Ok(())));
}

#[test]
fn a_majority_that_is_behind_does() {
    assert!(matches!(outcome(2), Err(Stop::SettleFor(Epoch(8)))));
}
