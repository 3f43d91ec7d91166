//! What writes through one gateway spare each other.

use std::time::Duration;

use futures::future::join_all;
use shoal_protocol::proto::WriteRequest;
use tokio::time::{Instant, sleep};

use crate::network::CATALOG;
use crate::world::{schema, simulate};

#[test]
fn writes_that_meet_at_a_gateway_share_their_calls() {
    const SERVERS: usize = 16;
    const WRITES: i64 = 20;
    simulate(0, SERVERS, schema(SERVERS as u32), async |world| {
        world.import(None).await;
        let compose = |n: i64| {
            let ids: Vec<i64> = (1..=200).map(|id| 1000 * (n + 1) + id).collect();
            world.compose(&[(n % 7, ids[0]), (n % 5, n % 3)], &ids)
        };
        let writes: Vec<_> = (0..WRITES).map(compose).collect();
        let before = world.network.lock().questions;
        for answer in join_all(writes.iter().map(|write| world.write(0, write))).await {
            answer.unwrap();
        }
        let asked = world.network.lock().questions - before;
        // Each alone would ask every server. The first is alone until the second comes.
        assert!(asked <= 4 * SERVERS, "{WRITES} writes asked {asked} questions");
        sleep(Duration::from_secs(1)).await;
        world.check_reads();
    });
}

#[test]
fn a_gateway_knows_a_node_that_it_wrote_before_any_replica_does() {
    simulate(0, 4, schema(1), async |world| {
        world.import(None).await;
        let replicas = world.replicas_of(world.partitions().next().unwrap());
        let gateway = world.ids().find(|id| !replicas.contains(id)).unwrap();
        replicas.iter().for_each(|&id| world.cut(CATALOG, id));
        sleep(Duration::from_secs(1)).await;
        let ack = world.write(gateway, &world.compose(&[], &[100])).await.unwrap();
        world.write(gateway, &world.compose(&[(1, 100)], &[])).await.unwrap();
        assert!(world.answering(ack.epoch).is_empty());
        world.heal().await;
    });
}

#[test]
fn writers_that_wait_for_each_acknowledgement_get_closer_rounds() {
    simulate(0, 4, schema(4), async |world| {
        world.import(None).await;
        let time_to_write = async |urgent| {
            let writer = async |writer: i64| {
                for _ in 0..10 {
                    let write = WriteRequest { urgent, ..world.compose(&[(writer, 9)], &[]) };
                    world.write(0, &write).await.unwrap();
                }
            };
            let began = Instant::now();
            join_all((0..8).map(writer)).await;
            began.elapsed()
        };
        let (relaxed, urgent) = (time_to_write(false).await, time_to_write(true).await);
        assert!(urgent < relaxed * 3 / 4, "{urgent:?} against {relaxed:?}");
    });
}
