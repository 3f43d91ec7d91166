//! In a large cluster a gateway's calls go through relays, any of which may fail.

use std::time::Duration;

use futures::future::join_all;
use shoal_protocol::proto::WriteRequest;
use tokio::time::{Instant, sleep};

use crate::world::{World, schema, simulate};

const SERVERS: usize = 36;
const GATEWAY: usize = 20;

/// A write that needs every server.
fn wide(world: &World, number: usize) -> WriteRequest {
    let ids = Vec::from_iter((1..=80).map(|id| 1000 * (number as i64 + 1) + id));
    world.compose(&[(number as i64 % 7, ids[0])], &ids)
}

#[test]
fn a_gateway_calls_few_servers_and_no_relay_can_hold_up_a_write() {
    simulate(0, SERVERS, schema(SERVERS as u32), async |world| {
        world.import(None).await;
        world.network.lock().links.clear();
        world.write(GATEWAY, &wide(world, 0)).await.unwrap();
        let links = std::mem::take(&mut world.network.lock().links);
        let called = Vec::from_iter(links.iter().filter(|it| it.0 == GATEWAY).map(|it| it.1));
        let has_relayed = |id: &&usize| links.iter().filter(|it| it.0 == **id).count() > 2;
        let relays = Vec::from_iter(called.iter().filter(has_relayed).copied());
        assert!(relays.len() == 6 && called.len() < SERVERS * 2 / 3, "{relays:?} of {called:?}");

        for (number, relay) in (1..).zip(relays) {
            match number % 3 {
                0 => world.kill(relay),
                1 => world.freeze(relay, Duration::from_secs(3)),
                // The gateway still hears this relay, which reaches nobody else.
                _ => world.ids().filter(|&id| id != GATEWAY).for_each(|id| world.cut(relay, id)),
            }
            let began = Instant::now();
            world.write(GATEWAY, &wide(world, number)).await.unwrap();
            assert!(began.elapsed() < Duration::from_millis(1500), "{:?}", began.elapsed());
            world.heal().await;
        }
        world.settle().await;
    });
}

#[test]
fn relays_lose_nothing_among_random_faults() {
    simulate(1, SERVERS, schema(SERVERS as u32), async |world| {
        world.import(None).await;
        world.network.lock().lost_percent = 3;
        let write = async |number: usize| {
            sleep(Duration::from_millis(100 * number as u64)).await;
            let (victim, write) = (world.roll(0..GATEWAY), wide(world, number));
            match world.roll(0..5) {
                0 => world.freeze(victim, world.millis(0..2000)),
                1 => world.restart(victim).await,
                2 => world.cut(victim, world.roll(0..GATEWAY)),
                _ => {}
            }
            while world.write(GATEWAY + number % 2, &write).await.is_err() {}
        };
        join_all((0..16).map(write)).await;
        world.check_reads();
        world.heal().await;
        world.settle().await;
    });
}
