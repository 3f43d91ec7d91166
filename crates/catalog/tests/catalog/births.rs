//! Creating nodes, and naming those that may have been dropped, in format version 8.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::*;
use shoal_protocol::version::Versions;
use shoal_types::{Epoch, Handle, NodeId, PartitionId, Schema, Timed};

use crate::rig::{Rig, schema};

/// A write that creates these ids in one partition, and found them missing at `looked`.
fn creating(rig: &mut Rig, ids: &[i64], partition: u32, looked: Epoch) -> Commit {
    let counts = vec![(PartitionId(partition), ids.len() as u32)];
    let births =
        Births { ids: Arc::new(ids.iter().copied().map(NodeId).collect()), counts, looked };
    Commit { births, ..rig.stored(&[partition], &[0, 1, 2]) }
}

/// Commits a write, and returns the first row that it got.
fn first_row(rig: &mut Rig, commit: &Commit) -> Result<u64, Refusal> {
    let epoch = rig.commit(commit)?.epoch;
    Ok(rig.state().log.record(epoch).unwrap().writes[0].nodes.first_rows[0].1)
}

/// Two partitions of this many nodes, with the clock at 100 and a window of ten if idle nodes are dropped.
fn imported(nodes: u64, drop_idle: bool) -> Rig {
    import(Rig::founded_at(3, Versions { oldest: 8, newest: 8 }), nodes, drop_idle)
}

pub fn import(mut rig: Rig, nodes: u64, drop_idle: bool) -> Rig {
    let timed = Timed { first_clock: 100, window: Some(10), drop_idle, ..Timed::default() };
    let schema = Schema { timed: drop_idle.then_some(timed), ..schema(1, 2) };
    rig.must(Command::BeginImport { schema, fingerprint: 1 });
    let mut import = rig.import(1, &[0, 1, 2]);
    if let Command::CommitImport { partitions, .. } = &mut import {
        partitions.iter_mut().for_each(|partition| partition.nodes = nodes);
    }
    rig.must(import);
    rig
}

#[test]
fn new_nodes_get_the_next_rows_of_their_partition_and_only_once() {
    let mut rig = imported(10, false);
    for (ids, partition, row) in [(&[1, 2][..], 0, 10), (&[3], 1, 10), (&[4], 0, 12)] {
        let commit = creating(&mut rig, ids, partition, Epoch::IMPORT);
        assert_eq!(first_row(&mut rig, &commit), Ok(row));
        assert_eq!(first_row(&mut rig, &commit), Ok(row), "its key is known");
    }
    assert_eq!(rig.state().nodes, 24);
}

#[test]
fn of_two_writes_that_create_one_id_the_second_must_look_again() {
    let mut rig = imported(10, false);
    let both = [(&[5, 7], 0), (&[7, 9], 1)]
        .map(|(ids, partition)| Command::Commit(creating(&mut rig, ids, partition, Epoch::IMPORT)));
    let verdicts = rig.entry(Duration::ZERO, both.to_vec());
    assert!(matches!(verdicts[..], [Ok(_), Err(Refusal::NodesChanged)]));

    // Once the ids have been forgotten, every look from before then is too old.
    rig.wait(20);
    let old_look = creating(&mut rig, &[7], 1, Epoch::IMPORT);
    assert_eq!(rig.commit(&old_look), Err(Refusal::NodesChanged));
    let new_look = creating(&mut rig, &[9], 1, Epoch(2));
    assert_eq!(first_row(&mut rig, &new_look), Ok(10));
}

#[test]
fn ids_that_were_announced_count_as_those_in_the_commit() {
    let mut rig = imported(10, false);
    let mut large = creating(&mut rig, &[1, 2, 3], 0, Epoch::IMPORT);
    large.births.ids = Arc::new(vec![NodeId(3)]);
    assert!(matches!(rig.commit(&large), Err(Refusal::Invalid(_))));
    for (piece, id) in [(1, 2), (0, 1), (1, 2)] {
        rig.must(Command::Announce { write: large.write, piece, ids: Arc::new(vec![NodeId(id)]) });
    }
    assert_eq!(first_row(&mut rig, &large), Ok(10));
    let second = creating(&mut rig, &[2], 1, Epoch::IMPORT);
    assert_eq!(rig.commit(&second), Err(Refusal::NodesChanged));
}

#[test]
fn a_partition_that_has_no_row_left_refuses_the_write_before_any_replica_sees_it() {
    for (most, drop_idle) in
        [(Schema::MAX_PARTITION_NODES.into(), false), (Handle::MAX.0 / 2, true)]
    {
        let mut rig = imported(most - 1, drop_idle);
        let (two, one) =
            (creating(&mut rig, &[1, 2], 1, Epoch(1)), creating(&mut rig, &[1], 1, Epoch(1)));
        assert_eq!(rig.commit(&two), Err(Refusal::NoMoreRows(1)));
        assert_eq!(first_row(&mut rig, &one), Ok(most - 1));
    }
}

#[test]
fn a_write_is_refused_if_one_of_its_nodes_may_have_been_dropped_as_idle() {
    let mut rig = imported(10, true);
    let naming = |rig: &mut Rig, active_since| {
        let commit = Commit { active_since, ..rig.stored(&[0], &[0, 1, 2]) };
        rig.commit(&commit).map(drop)
    };
    assert_eq!(naming(&mut rig, 90), Ok(()));
    assert_eq!(naming(&mut rig, 89), Err(Refusal::NodesChanged));
}

#[test]
fn an_upgrade_refuses_the_writes_that_looked_before_it() {
    let mut rig = imported(10, false);
    let [before, late] = [5, 6].map(|id| creating(&mut rig, &[id], 0, Epoch::IMPORT));
    assert_eq!(first_row(&mut rig, &before), Ok(10));
    rig.versions = Versions::own();
    (0..3).for_each(|server| rig.restart(server));
    rig.must(Command::Upgrade);

    assert_eq!(rig.commit(&late), Err(Refusal::NodesChanged));
    assert_eq!(first_row(&mut rig, &before), Ok(10), "its key is known");
    let again = crate::races::creating(&mut rig, &[(5, 0)], Epoch::IMPORT);
    assert_eq!(rig.send(again), Err(Refusal::NodesChanged));
}
