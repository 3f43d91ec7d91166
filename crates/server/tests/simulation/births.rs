//! Writes that create the same node at the same time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shoal_catalog::Command;
use shoal_protocol::Error;
use tokio::time::sleep;

use crate::world::{World, schema, simulate};

const NEW: i64 = 100;
const TENTH: Duration = Duration::from_millis(100);

/// Has a write through each of `gateways` create one node, each beside a neighbor in another partition. All
/// are stored before any is committed. Returns how many commits were refused.
fn refusals(gateways: [usize; 3]) -> usize {
    let mut refusals = 0;
    simulate(0, 3, schema(3), async |world| {
        world.import(None).await;
        world.consensus.hold(|command| command.commit().is_some());
        let write = async |(neighbor, gateway)| {
            let own = NEW + 1 + neighbor;
            let write = world.compose(&[(NEW, neighbor), (own, neighbor)], &[NEW, own]);
            world.write(gateway, &write).await.unwrap();
        };
        let release = async {
            sleep(5 * TENTH).await;
            world.consensus.release();
        };
        tokio::join!(join_all((0..).zip(gateways).map(write)), release);
        refusals = world.consensus.commits.lock().iter().filter(|it| it.is_err()).count();
        world.heal().await;
    });
    refusals
}

#[test]
fn writes_at_one_gateway_share_a_new_node_and_none_is_stored_again() {
    assert_eq!(refusals([0, 0, 0]), 0);
}

#[test]
fn writes_that_chose_other_partitions_at_other_gateways_are_stored_again_once() {
    assert_eq!(refusals([0, 1, 2]), 2);
}

#[test]
fn a_write_that_runs_out_of_time_after_losing_a_race_says_so() {
    simulate(0, 3, schema(3), async |world: &Arc<World>| {
        world.import(None).await;
        let winner = world.compose(&[(NEW, 0)], &[NEW]);
        // Its second attempt has one node left to claim, and waits for that until its deadline.
        let loser = world.compose(&[(NEW, 1)], &[NEW, NEW + 1]);
        world.consensus.hold(|command| command.commit().is_some());
        let lose = async {
            world.until("the first is stored", || world.consensus.is_holding()).await;
            let release = async {
                sleep(5 * TENTH).await;
                world.consensus.release();
                world.consensus.hold(|command| matches!(command, Command::Claim { .. }));
            };
            tokio::join!(world.write_within(1, &loser, 10 * TENTH), release).0
        };
        let (won, lost) = tokio::join!(world.write(0, &winner), lose);
        won.unwrap();
        let Err(Error::Unavailable { partitions, message, .. }) = lost else { panic!("{lost:?}") };
        assert!(partitions.is_empty() && message.contains("created or went idle"), "{message}");
        world.give_up(&loser);
        world.consensus.release();
        world.heal().await;
    });
}
