//! What a silent server costs the reads that can do without it.

use std::time::{Duration, Instant};

use shoal_protocol::reads::Report;
use shoal_protocol::{ClusterMap, ServerId};
use shoal_scheduler::{Action, Context, Health, Limits, Read, Step, Wanted};
use shoal_types::{Epoch, PartitionId};

const PARTITION: PartitionId = PartitionId(0);
const TIMEOUT: Duration = Duration::from_secs(3);

/// One client of a partition with three replicas, on a simulated clock.
struct Client {
    health: Health,
    now: Instant,
    reads: u64,
}

impl Client {
    /// A client that has failed to read this many times, because servers 1 and 2 were silent.
    fn after_outage(reads: usize) -> Self {
        let mut client = Self { health: Health::default(), now: Instant::now(), reads: 0 };
        (0..reads).for_each(|_| assert_eq!(client.read(&[1, 2]), None));
        client
    }

    /// How long a read takes, if it succeeds. The servers that are not `silent` answer at once.
    fn read(&mut self, silent: &[u32]) -> Option<Duration> {
        let placement = vec![[0, 1, 2].map(ServerId).into()];
        let (map, began) = (&ClusterMap { placement, ..Default::default() }, self.now);
        let cx = &mut Context { now: began, map, health: &mut self.health };
        let limits = Limits { deadline: began + TIMEOUT, timeout: TIMEOUT, hedging: true };
        self.reads += 1;
        let mut read = Read::new(1, Wanted::Exactly(Epoch::IMPORT), limits, self.reads, began);
        let step =
            Step { sizes: vec![1], chunk_nodes: 1, node_bytes: 8, node_cost: 8, confirm: true };
        read.begin(step, began);
        let round = read.round();
        loop {
            match round.poll(cx, &mut |_| true) {
                Action::Send { server, asks, .. } if !silent.contains(&server.0) => {
                    if asks.iter().any(|ask| !ask.nodes.is_empty()) {
                        round.chunk(server, PARTITION, |_| Ok(())).expect("it was asked");
                    }
                    let held = vec![(PARTITION, Epoch::IMPORT)];
                    let report = Report { server, held, ..Report::default() };
                    round.finished(server, &report, cx).expect("it has answered");
                }
                Action::Send { .. } | Action::Cancel(_) => {}
                Action::Wait(timeout) => {
                    cx.now += timeout;
                    round.waited(timeout);
                }
                Action::Finish(outcome) => {
                    self.now = cx.now;
                    return outcome.ok().map(|()| cx.now - began);
                }
            }
        }
    }
}

#[test]
fn servers_that_stay_silent_do_not_put_off_hedges() {
    let [short, long] = [2, 40].map(|reads| {
        let mut client = Client::after_outage(reads);
        // Server 0, which is asked first, now falls silent in place of the others.
        client.read(&[0]).expect("two replicas answer")
    });
    assert!(long <= short, "{long:?} after a long outage, and {short:?} after a short one");
}

#[test]
fn an_avoided_server_that_answers_is_asked_before_one_that_does_not() {
    let mut client = Client::after_outage(10);
    let mut waits = 0;
    for _ in 0..50 {
        for server in [1, 2] {
            client.health.strike(ServerId(server), client.now);
        }
        waits += usize::from(client.read(&[2]).expect("two replicas answer") > Duration::ZERO);
    }
    // Only the first read cannot know which of the two has returned.
    assert!(waits <= 1, "{waits} reads waited for the silent server");
}
