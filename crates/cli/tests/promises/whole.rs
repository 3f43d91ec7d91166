//! Promise 5: without a majority there is an error, even if a cache or one replica could answer.

use std::time::{Duration, Instant};

use shoal_check::record::Contents;
use shoal_client::{Call, Options, Sample};
use shoal_local::Cluster;
use shoal_protocol::Error;
use shoal_types::{NodeId, PartitionId};

use crate::common::*;

fn two_replicas_gone(lose: fn(&mut Cluster, usize), regain: fn(&mut Cluster, usize)) {
    let mut service = Service::start(5);
    let client = service.client_with(Options { cache_bytes: Some(1 << 20), ..Options::default() });
    let (ids, away) = (service.graph.ids.clone(), service.placement()[0][..2].to_vec());
    let lost = service.lost_without(&away);
    let owners = client.owner(&ids, &CALL).unwrap();
    // Both are found through a partition that stays, so only their owners differ.
    let find = |wanted: &dyn Fn(&PartitionId) -> bool| {
        let found = |id| !lost.contains(&client.schema().shard_of(NodeId(id)));
        *ids.iter().zip(&owners).find(|&(&id, owner)| wanted(owner) && found(id)).unwrap().0
    };
    let (doomed, spared) = (find(&|owner| owner.0 == 0), find(&|owner| !lost.contains(owner)));
    (0..20).for_each(|_| drop(client.features(&ids, &CALL).unwrap()));

    away.iter().for_each(|&id| lose(&mut service.cluster, id));
    let row = |id, version| Contents { ids: vec![id], version, ..Contents::default() };
    service.write(&client, row(spared, 1));
    assert_eq!(*client.features(&[spared], &CALL).unwrap().x, row(spared, 1).rows(ROW_BYTES));

    let sample = Sample {
        seeds: &[spared, doomed],
        fanouts: &[2],
        seed: 0,
        features: true,
        ..Sample::default()
    };
    let calls: [&dyn Fn() -> Option<Error>; 3] = [
        &|| client.features(&[doomed], &BRIEFLY).err(),
        &|| client.sample(&sample, &BRIEFLY).err(),
        &|| send(&client, &row(doomed, 2), "test:2", &BRIEFLY).err(),
    ];
    for (number, call) in calls.into_iter().enumerate() {
        let began = Instant::now();
        match call() {
            Some(Error::Unavailable { partitions, .. }) => {
                assert!(partitions.iter().any(|named| lost.contains(named)), "{partitions:?}");
            }
            // A frozen server may have been handed the write, and could yet commit it.
            Some(Error::WriteInDoubt { .. }) if number == 2 => {}
            other => panic!("call {number} came to {other:?}"),
        }
        assert!(began.elapsed() < Duration::from_secs(10), "call {number} ignored its deadline");
    }

    regain(&mut service.cluster, away[0]);
    service.write(&client, row(doomed, 2));
    service.assert_nothing_is_lost(&client);
}

#[test]
fn two_dead_replicas_fail_what_touches_them_and_nothing_else_until_one_returns() {
    two_replicas_gone(Cluster::kill, |cluster, id| cluster.restart(id).unwrap());
}

#[test]
fn two_frozen_replicas_do_the_same() {
    two_replicas_gone(Cluster::pause, Cluster::resume);
}

#[test]
fn a_read_that_runs_out_of_time_by_itself_blames_no_server() {
    let service = Service::start(3);
    let no_time = Call { timeout: Some(Duration::ZERO), ..CALL };
    let error = service.client().features(&service.graph.ids, &no_time).unwrap_err();
    assert!(matches!(error, Error::Unavailable { .. }), "{error}");
    assert!(error.to_string().contains("no server that it still needed had failed"), "{error}");
}
