//! When a batch counts on a teller, and when it asks the voters after all.

use std::time::{Duration, Instant};

use shoal_protocol::history::{HistoryId, Mark};
use shoal_protocol::reads::{Report, Witness};
use shoal_protocol::{ClusterMap, ServerId};
use shoal_scheduler::{Action, Context, Health, Limits, Read, Step, Wanted};
use shoal_types::{Epoch, PartitionId};

const PARTITION: PartitionId = PartitionId(0);
const EPOCH: Epoch = Epoch(5);
const TIMEOUT: Duration = Duration::from_secs(5);
const BATCH: usize = 5000;

fn witness(server: u32) -> Witness {
    let (lag, start_epoch, map_version, newest) = Default::default();
    let (server, held) = (ServerId(server), vec![(PARTITION, EPOCH)]);
    Witness { server, held, lag, start_epoch, map_version, newest }
}

/// How many tellers a read of this many nodes calls, and how many voters. Without an `answer` the tellers are silent.
fn calls(nodes: usize, answer: Option<&[Witness]>) -> (usize, usize) {
    let ids = |ids: [u32; 3]| Vec::from(ids.map(ServerId));
    let (placement, readers) = (vec![ids([0, 1, 2])], vec![vec![ServerId(3)]]);
    let map = &ClusterMap { placement, readers, tellers: ids([4, 5, 6]), ..Default::default() };
    let cx = &mut Context { now: Instant::now(), map, health: &mut Health::default() };
    cx.health.locate(ServerId(3), shoal_scheduler::Location::Local);
    let limits = Limits { deadline: cx.now + TIMEOUT, timeout: TIMEOUT, hedging: true };
    let mut read = Read::new(1, Wanted::Exactly(EPOCH), limits, 0, cx.now);
    let sizes = vec![nodes];
    read.begin(
        Step { sizes, chunk_nodes: nodes, node_bytes: 8, node_cost: 8, confirm: true },
        cx.now,
    );
    let (round, mut calls) = (read.round(), (0, 0));
    loop {
        match round.poll(cx, &mut |_| true) {
            Action::Send { server, .. } if map.tellers.contains(&server) => {
                calls.0 += 1;
                if let Some(witnesses) = answer.map(Vec::from) {
                    let report = Report { server, witnesses, ..Report::default() };
                    round.finished(server, &report, cx).expect("it has answered");
                }
            }
            Action::Send { server, asks, .. } => {
                calls.1 += usize::from(server.0 < 3);
                if asks.iter().any(|ask| !ask.nodes.is_empty()) {
                    round.chunk(server, PARTITION, |_| Ok(())).expect("it was asked");
                }
                let report = Report { server, held: vec![(PARTITION, EPOCH)], ..Report::default() };
                round.finished(server, &report, cx).expect("it has answered");
            }
            Action::Cancel(_) => {}
            Action::Wait(timeout) => {
                cx.now += timeout;
                round.waited(timeout);
            }
            Action::Finish(outcome) => return outcome.map(|()| calls).expect("the voters answer"),
        }
    }
}

#[test]
fn a_batch_asks_one_teller_and_a_small_read_asks_the_voters() {
    let majority = [witness(0), witness(2)];
    assert_eq!(calls(BATCH, Some(&majority)), (1, 0));
    assert_eq!(calls(10, Some(&majority)), (0, 2));
}

#[test]
fn silent_tellers_cost_only_time() {
    assert_eq!(calls(BATCH, None), (2, 2));
}

#[test]
fn a_witness_counts_only_if_its_own_report_would_have() {
    let second = [
        witness(0),
        witness(3),
        Witness { held: vec![(PARTITION, Epoch(4))], ..witness(1) },
        Witness { map_version: 1, ..witness(1) },
        Witness { newest: Mark { history: HistoryId(9), ..Mark::default() }, ..witness(1) },
    ];
    for second in second {
        assert_eq!(calls(BATCH, Some(&[witness(0), second.clone()])), (1, 1), "{second:?}");
    }
}
