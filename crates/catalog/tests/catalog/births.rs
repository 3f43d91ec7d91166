//! Creating nodes, and naming those that may have been dropped.

use shoal_catalog::*;
use shoal_types::{Epoch, Handle, Schema, Timed};

use crate::rig::{Rig, schema};

/// A write that creates these ids in one partition, and found them missing at `looked`.
fn creating(rig: &mut Rig, ids: &[i64], partition: u32, looked: Epoch) -> Command {
    crate::races::creating(rig, &Vec::from_iter(ids.iter().map(|&id| (id, partition))), looked)
}

/// Commits a write, and returns the first row that it got.
fn first_row(rig: &mut Rig, commit: &Command) -> Result<u64, Refusal> {
    let Outcome::Committed(Ack { epoch, .. }) = rig.send(commit.clone())? else {
        panic!("no commit")
    };
    Ok(rig.state().log.record(epoch).unwrap().writes[0].nodes[0].first_rows[0].1)
}

/// Two partitions of this many nodes, with the clock at 100 and a window of ten if idle nodes are dropped.
fn imported(nodes: u64, drop_idle: bool) -> Rig {
    import(Rig::founded(3), nodes, drop_idle)
}

pub fn import(mut rig: Rig, nodes: u64, drop_idle: bool) -> Rig {
    let timed = Timed { first_clock: 100, window: Some(10), drop_idle, ..Timed::default() };
    let schema = Schema { timed: drop_idle.then_some(timed), ..schema(1, 2) };
    rig.must(Command::BeginImport { schema, fingerprint: 1, width: 0 });
    let mut import = rig.import(1, &[0, 1, 2]);
    if let Command::CommitImport { partitions, .. } = &mut import {
        partitions.iter_mut().for_each(|partition| partition.nodes = vec![nodes]);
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
fn a_partition_that_has_no_row_left_refuses_the_write_before_any_replica_sees_it() {
    for (most, drop_idle) in
        [(Schema::MAX_PARTITION_NODES.into(), false), (Handle::MAX.0 / 2, true)]
    {
        let mut rig = imported(most - 1, drop_idle);
        let (two, one) =
            (creating(&mut rig, &[1, 2], 1, Epoch(1)), creating(&mut rig, &[1], 1, Epoch(1)));
        assert_eq!(rig.send(two), Err(Refusal::NoMoreRows(1)));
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
