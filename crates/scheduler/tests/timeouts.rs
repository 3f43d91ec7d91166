//! What a read says when it runs out of time.

use std::time::{Duration, Instant};

use shoal_protocol::{ClusterMap, Error, ServerId};
use shoal_scheduler::{Action, Context, Health, Limits, Read, Step, Stop, Wanted};
use shoal_types::{Epoch, PartitionId};

const TIMEOUT: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(10);

/// Runs one round on a partition of three replicas, which either are silent or send a byte at each
/// tick without ever finishing. The client is either waiting for them or busy with something else.
fn message(servers_trickle: bool, client_waits: bool) -> String {
    let map = ClusterMap { placement: vec![[0, 1, 2].map(ServerId).into()], ..Default::default() };
    let (mut health, mut now, mut called) = (Health::default(), Instant::now(), Vec::new());
    let limits = Limits { deadline: now + TIMEOUT, timeout: TIMEOUT, hedging: true };
    let mut read = Read::new(1, Wanted::Exactly(Epoch::IMPORT), limits, 0, now);
    let step = Step { sizes: vec![9], chunk_nodes: 1, node_bytes: 8, node_cost: 8, confirm: true };
    read.begin(step, now);
    loop {
        match read.round().poll(&mut Context { now, map: &map, health: &mut health }, &mut |_| true)
        {
            Action::Send { server, .. } => called.push(server),
            Action::Cancel(server) => called.retain(|&other| other != server),
            Action::Wait(_) => {
                now += TICK;
                read.round().waited(if client_waits { TICK } else { Duration::ZERO });
                called.iter().filter(|_| servers_trickle).for_each(|&it| read.round().heard(it, 1));
            }
            Action::Finish(Err(Stop::Failed(Error::Unavailable {
                partitions, message, ..
            }))) => {
                assert_eq!(partitions, [PartitionId(0)]);
                return message;
            }
            Action::Finish(other) => panic!("the round came to {other:?}"),
        }
    }
}

#[test]
fn silent_replicas_are_no_majority() {
    let message = message(false, true);
    assert!(message.starts_with("no majority of partition 0"), "{message}");
    assert_eq!(message.matches("has been silent").count(), 3, "{message}");
}

#[test]
fn slow_replicas_are_not_called_missing() {
    let message = message(true, true);
    assert!(message.contains("overloaded") && !message.contains("majority"), "{message}");
}

#[test]
fn a_busy_client_blames_no_server() {
    let message = message(false, false);
    assert!(message.contains("the rest went by in this process"), "{message}");
}
