//! How a round that has more rows to fetch than the window holds chooses its replicas.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use shoal_protocol::reads::Report;
use shoal_protocol::{ClusterMap, ServerId};
use shoal_scheduler::{Action, Ask, Context, Health, Limits, Read, Step, Wanted};
use shoal_types::{Epoch, PartitionId};

const TIMEOUT: Duration = Duration::from_secs(20);
const ROW_BYTES: usize = 200;

/// Fetches `rows` from each partition, whose replicas are on three neighbors in a ring of servers. The calls end in the order
/// in which they were sent, and each server says that it has `busy` others. Returns the calls for rows, in that order.
fn calls(
    (servers, partitions): (u32, u32),
    rows: usize,
    busy: impl Fn(ServerId) -> u32,
    seed: u64,
) -> Vec<(ServerId, Vec<Ask>)> {
    let replicas = |at: u32| Vec::from_iter((at..at + 3).map(|it| ServerId(it % servers)));
    let map = ClusterMap {
        servers: (0..servers).map(|id| (ServerId(id), String::new())).collect(),
        placement: (0..partitions).map(replicas).collect(),
        ..ClusterMap::default()
    };
    let cx = &mut Context { now: Instant::now(), map: &map, health: &mut Health::default() };
    let limits = Limits { deadline: cx.now + TIMEOUT, timeout: TIMEOUT, hedging: true };
    let mut read =
        Read::new(map.placement.len(), Wanted::Exactly(Epoch::IMPORT), limits, seed, cx.now);
    let (sizes, node_bytes) = (vec![rows; map.placement.len()], ROW_BYTES);
    let step = Step { sizes, chunk_nodes: rows, node_bytes, node_cost: node_bytes, confirm: true };
    read.begin(step, cx.now);
    let (mut in_flight, mut ended) = (VecDeque::new(), Vec::new());
    loop {
        match read.round().poll(cx, &mut |_| true) {
            Action::Send { server, mut asks, is_hedge } => {
                assert!(!is_hedge);
                asks.retain(|ask| !ask.nodes.is_empty());
                in_flight.push_back((server, asks));
            }
            Action::Cancel(server) => in_flight.retain(|it| it.0 != server),
            Action::Wait(_) => {
                let (server, asks) = in_flight.pop_front().expect("the round waits for a call");
                for ask in &asks {
                    read.round().chunk(server, ask.partition, |_| Ok(())).expect("a chunk is due");
                }
                let own = (0..partitions).filter(|&at| replicas(at).contains(&server));
                let held = own.map(|at| (PartitionId(at), Epoch::IMPORT)).collect();
                let report = Report { server, held, busy: busy(server), ..Report::default() };
                read.round().finished(server, &report, cx).expect("all chunks have come");
                ended.extend((!asks.is_empty()).then_some((server, asks)));
            }
            Action::Finish(outcome) => {
                outcome.expect("no server fails");
                let mut asked =
                    Vec::from_iter(ended.iter().flat_map(|it| &it.1).map(|it| it.partition.0));
                asked.sort_unstable();
                assert_eq!(asked, Vec::from_iter(0..partitions));
                return ended;
            }
        }
    }
}

#[test]
fn a_server_that_turns_out_to_be_crowded_gets_no_more_of_the_round() {
    let is_crowded = |server: ServerId| server.0.is_multiple_of(4);
    let mut idle_twice = 0;
    for seed in 0..20 {
        let calls = calls((64, 64), 18_000, |it| if is_crowded(it) { 100 } else { 0 }, seed);
        assert!(calls.iter().all(|it| it.1.len() == 1), "a call has several large pieces");
        for server in (0..64).map(ServerId) {
            let count = calls.iter().filter(|it| it.0 == server).count();
            assert!(count <= 1 || !is_crowded(server), "seed {seed}: {server}");
            idle_twice += usize::from(count > 1);
        }
    }
    assert!(
        idle_twice > 100,
        "only {idle_twice} times did an idle server get more than was first planned"
    );
}

#[test]
fn many_small_pieces_still_share_their_calls() {
    for seed in 0..20 {
        let count = calls((8, 256), 2000, |_| 0, seed).len();
        assert!(count <= 24, "seed {seed}: {count} calls");
    }
}
