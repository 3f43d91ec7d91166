//! Reads of old data from busy disks are not made twice, and a silent keeper still fails none.

use std::time::{Duration, Instant};

use shoal_protocol::reads::Report;
use shoal_protocol::{ClusterMap, ServerId};
use shoal_scheduler::{Action, Ask, Context, Health, Limits, Read, Step, Wanted};
use shoal_types::{Epoch, PartitionId};

const NODES: usize = 10;
const SILENT: u64 = u64::MAX;

/// Reads a piece of each of three partitions. Each server sends a node every so many milliseconds. Returns how many
/// nodes they sent in all, and whether the round succeeded.
fn round(health: &mut Health, every_ms: [u64; 3], timeout_s: u64) -> (usize, bool) {
    let (sent, error) = round_with(health, every_ms, timeout_s, false);
    (sent, error.is_none())
}

/// The same, with what the servers report of their loading. Returns the round's error, if it has one.
fn round_with(
    health: &mut Health,
    every_ms: [u64; 3],
    timeout_s: u64,
    is_loading_rows: bool,
) -> (usize, Option<String>) {
    let map =
        &ClusterMap { placement: vec![[0, 1, 2].map(ServerId).into(); 3], ..Default::default() };
    let (now, timeout) = (Instant::now(), Duration::from_secs(timeout_s));
    let limits = Limits { deadline: now + timeout, timeout, hedging: true };
    let mut read = Read::new(3, Wanted::Newest(Epoch::IMPORT), limits, 0, now);
    read.prefer(Epoch::IMPORT, now);
    let step = Step {
        sizes: vec![NODES; 3],
        chunk_nodes: 1,
        node_bytes: 8,
        node_cost: 1 << 20,
        confirm: false,
    };
    read.begin(step, now);
    let (round, cx, mut sent) = (read.round(), &mut Context { now, map, health }, 0);
    round.prefer_keepers();
    let mut calls: Vec<(ServerId, Vec<Ask>, u64)> = Vec::new();
    loop {
        match round.poll(cx, &mut |_| true) {
            Action::Send { server, asks, .. } => calls.push((server, asks, 0)),
            Action::Cancel(server) => calls.retain(|call| call.0 != server),
            Action::Finish(outcome) => {
                return (sent, outcome.err().map(|it| format!("{it:?} {:?}", read.cold_start())));
            }
            Action::Wait(_) => {
                cx.now += Duration::from_millis(1);
                round.waited(Duration::from_millis(1));
                calls.retain_mut(|&mut (server, ref mut asks, ref mut age)| {
                    *age += 1;
                    if *age % every_ms[server.0 as usize] == 0 && asks[0].nodes.next().is_some() {
                        sent += 1;
                        round.heard(server, 8);
                        round.chunk(server, asks[0].partition, |_| Ok(())).expect("it was asked");
                    }
                    asks.retain(|ask| !ask.nodes.is_empty());
                    if asks.is_empty() {
                        let held = (0..3).map(|it| (PartitionId(it), Epoch::IMPORT)).collect();
                        let report = Report {
                            server,
                            held,
                            has_old_rows_on_disk: true,
                            is_loading_rows,
                            disk_reads: 1,
                            ..Report::default()
                        };
                        round.finished(server, &report, cx).expect("it was asked");
                    }
                    !asks.is_empty()
                });
            }
        }
    }
}

/// As [`round`], for a client that knows that the old data is on disk.
fn read(every_ms: [u64; 3], timeout_s: u64) -> (usize, bool) {
    let health = &mut Health::default();
    round(health, [1; 3], 60);
    round(health, every_ms, timeout_s)
}

#[test]
fn busy_disks_make_each_read_once_even_if_time_is_short() {
    assert_eq!(read([400, 500, 450], 60), (3 * NODES, true));
    assert_eq!(read([400, 500, 450], 6), (3 * NODES, true));
}

#[test]
fn another_replica_takes_over_from_a_silent_or_crawling_keeper() {
    assert_eq!(read([SILENT, 100, 100], 10), (3 * NODES, true));
    assert!(matches!(read([900, 100, 100], 6), (..=32, true)));
}

#[test]
fn disks_that_are_all_silent_for_seconds_are_waited_for() {
    assert_eq!(read([2000, 2500, 3000], 90), (3 * NODES, true));
    assert_eq!(read([SILENT, 2000, 2000], 120), (3 * NODES, true));
}

#[test]
fn a_timeout_names_the_servers_that_last_said_that_they_are_loading_rows() {
    for is_loading in [true, false] {
        let health = &mut Health::default();
        round_with(health, [1; 3], 60, true);
        round_with(health, [1; 3], 60, is_loading);
        let error = round_with(health, [SILENT; 3], 5, is_loading).1.expect("it fails");
        assert_eq!(error.contains("is still loading its rows from disk"), is_loading, "{error}");
        assert_eq!(error.contains("no majority"), !is_loading, "{error}");
        assert_eq!(error.ends_with("Some(OfServers)"), is_loading, "{error}");
    }
}
