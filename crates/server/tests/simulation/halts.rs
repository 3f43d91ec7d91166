//! An epoch that cannot be applied, as a bug would make one.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::Command;
use shoal_graph::{Part, RowsPart, TableId};
use shoal_protocol::Error;
use shoal_protocol::status::halt_pin;
use shoal_types::{Epoch, Handle, NodeId, PartitionId};
use tokio::time::sleep;

use crate::catalog::RETENTION;
use crate::model::IMPORTED;
use crate::world::{World, schema, simulate};

const FIRST: PartitionId = PartitionId(0);

/// Commits an edge to a new node, but has the catalog leave the node out. Returns the write's epoch.
async fn commit_a_contradiction(world: &Arc<World>, end: i64) -> Epoch {
    let write = world.compose(&[(end, 100)], &[100]);
    world.consensus.hold(|command| command.commit().is_some());
    let spoil = async {
        world.until("the commit is on its way", || world.consensus.is_holding()).await;
        world.consensus.alter(|command| {
            if let Command::Settle(_, listing) = command {
                *listing = Default::default();
            }
        });
        world.consensus.release();
    };
    tokio::join!(world.write(0, &write), spoil).0.unwrap().epoch
}

#[test]
fn replicas_that_cannot_apply_an_epoch_keep_their_files_and_serve_the_one_before() {
    simulate(0, 3, schema(2), async |world| {
        world.import(None).await;
        world.write(0, &world.compose(&[(0, 2)], &[4])).await.unwrap();
        // This epoch changes only the second partition, so the first must skip it before it halts.
        let last = world.write(0, &world.compose(&[(1, 3)], &[])).await.unwrap().epoch;
        assert_eq!(commit_a_contradiction(world, 0).await, last.next());
        sleep(Duration::from_secs(1)).await;
        let refusal = world.write(1, &world.compose(&[(0, 2)], &[])).await;
        assert!(matches!(refusal, Err(Error::Unavailable { .. })), "{refusal:?}");

        let files = || {
            let checkpoint = world.serving(0, FIRST).unwrap().checkpoint();
            let contents = |file| std::fs::read(checkpoint.path(file)).unwrap();
            Vec::from_iter(checkpoint.manifest().files.iter().map(contents))
        };
        let before = files();
        for restarts in [false, true] {
            if restarts {
                world.ids().for_each(|id| world.cut_power(id));
                world.wipe(2);
                world.ids().for_each(|id| world.start(id));
            }
            sleep(5 * RETENTION).await;
            assert_eq!(world.state().layout.pins.get(&halt_pin(last)), Some(&last));
            assert!(world.state().horizon > last);
            assert_eq!(files(), before);
            for (id, at) in world.ids().flat_map(|id| world.partitions().map(move |at| (id, at))) {
                let view = world.serving(id, at).unwrap().view(last).unwrap();
                world.check_view(&view, at).unwrap();
            }
        }
    });
}

#[test]
fn a_replica_that_halts_alone_is_replaced_by_a_copy_of_one_that_went_on() {
    simulate(0, 3, schema(1), async |world| {
        world.import(None).await;
        let (write, replica) =
            (world.compose(&[(0, 100)], &[100]), world.serving(2, FIRST).unwrap());
        // A node appears in this replica alone, and takes the row that the next one is given.
        let mut stray = Part::from(RowsPart {
            nodes: vec![Handle(IMPORTED as u64)],
            rows: vec![0; world.schema.row_bytes()],
            ..RowsPart::default()
        });
        stray.nodes[TableId::NODES].created.push(NodeId(99));
        world.isolate(2);
        let first = world.write(0, &world.compose(&[(0, 1)], &[])).await.unwrap();
        replica.apply(first.epoch, [&stray]).unwrap();
        world.write(0, &write).await.unwrap();
        world.mend_network();
        world
            .until("it halts", || world.state().layout.pins.contains_key(&halt_pin(first.epoch)))
            .await;
        world.write(2, &world.compose(&[(100, 1)], &[])).await.unwrap();
        world.heal().await;
    });
}
