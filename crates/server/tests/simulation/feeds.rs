//! What the writes of feeds cost in calls, epochs and waits.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shoal_catalog::Command;
use shoal_protocol::proto::{BookmarkMove, Sequence, WriteRequest};
use shoal_types::{Schema, Time, Timed};
use tokio::time::{Instant, sleep};

use crate::world::{World, schema, simulate};

fn with_feeds(servers: usize, feeds: usize, script: impl AsyncFnOnce(&Arc<World>)) {
    let timed = Some(Timed { first_clock: 1, max_jump: Some(1 << 20), ..Timed::default() });
    simulate(0, servers, Schema { timed, ..schema(servers as u32) }, async |world| {
        world.import_with(None, |partition, writer| world.write_ring(partition, writer)).await;
        let names = (0..feeds).map(|it| it.to_string()).collect();
        let idle_after = Duration::from_secs(1 << 30);
        let command = Command::SetFeeds { names, idle_after, nonce: 1, known_version: None };
        world.decide(command).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        script(world).await;
    });
}

/// A feed's write that gives these nodes a row of one time.
fn rows(world: &World, feed: usize, ids: &[i64], time: Time) -> WriteRequest {
    let bookmark = Some(BookmarkMove { name: feed.to_string(), ..BookmarkMove::default() });
    let row_time = vec![time; ids.len()];
    WriteRequest { bookmark, row_time, urgent: true, ..world.compose(&[], ids) }
}

#[test]
fn the_feeds_of_a_large_cluster_share_one_round_of_look_ups_and_one_of_stores() {
    const SERVERS: usize = 64;
    const FEEDS: usize = 4;
    const WRITES: i64 = 25;
    with_feeds(SERVERS, FEEDS, async |world| {
        let feed = async |feed: usize| {
            sleep(Duration::from_millis(10 * feed as u64)).await;
            let mut epochs = Vec::new();
            for number in 1..=WRITES {
                let first = 1000 * (FEEDS as i64 * number + feed as i64);
                let write = rows(world, feed, &Vec::from_iter(first..first + 300), 10 * number);
                epochs.push(world.write(40, &write).await.unwrap().epoch);
            }
            epochs
        };
        let (began, before) = (Instant::now(), world.network.lock().questions);
        let epochs = BTreeSet::from_iter(join_all((0..FEEDS).map(feed)).await.concat()).len();
        let questions = (world.network.lock().questions - before) / WRITES as usize;
        let each = began.elapsed() / WRITES as u32;
        // The simulated catalog takes 25 ms for each entry, and does not wait for the rest of the commits that come together.
        assert!(
            epochs < 5 * WRITES as usize / 2 && questions < 2 * SERVERS,
            "{epochs} {questions}"
        );
        assert!(each < Duration::from_millis(80), "{each:?}");
    });
}

#[test]
fn replicas_are_asked_for_superseded_rows_only_if_a_late_row_may_be_in_the_way() {
    with_feeds(4, 2, async |world| {
        let write = async |write: WriteRequest| {
            let before = world.network.lock().questions;
            let ack = world.write(0, &write).await.unwrap();
            let questions = world.network.lock().questions - before;
            sleep(Duration::from_secs(1)).await;
            (world.model.lock().superseded[&ack.position], questions)
        };
        write(rows(world, 1, &[7], 5)).await;
        let (count, usual) = write(rows(world, 0, &[7], 20)).await;
        assert_eq!((count, write(rows(world, 1, &[7], 10)).await), (0, (0, usual)));

        let sequence = Some(Sequence { edges_before: vec![0], ..Sequence::default() });
        write(WriteRequest { sequence, row_known_at: vec![60], ..rows(world, 0, &[7], 30) }).await;
        // This row is known before the late one, and has a later `row_time`.
        let (count, questions) = write(rows(world, 1, &[7], 40)).await;
        assert!(count == 1 && questions > usual, "{count} {questions} {usual}");
        assert_eq!(write(rows(world, 1, &[7], 70)).await, (0, usual));
    });
}
