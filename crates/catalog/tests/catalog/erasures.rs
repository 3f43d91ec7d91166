//! What the catalog keeps of an erasure between its steps.

use std::sync::Arc;

use shoal_catalog::*;
use shoal_types::{NodeId, TableId};

use crate::rig::*;

fn commit(rig: &mut Rig, step: ErasingStep) -> Commit {
    let erased = rig.state().layout.erased();
    Commit { erases: Some(step), erased, edges: 0, ..rig.stored(&[0], &[0, 1, 2]) }
}

fn begin(rig: &mut Rig, key: &str, ids: &[i64]) {
    let (ids, contents) = (Arc::new(ids.iter().copied().map(NodeId).collect()), Digest::of(b""));
    let order =
        ErasureOrder { table: TableId::NODES, ids, are_named: false, key: key.into(), contents };
    let commit = commit(rig, ErasingStep { order: Some(order.into()), ..ErasingStep::default() });
    rig.commit(&commit).unwrap();
}

fn end(rig: &mut Rig, ids: &[i64]) {
    let (table, looked) = (TableId::NODES, rig.state().newest());
    let unsettled =
        |&id| Unsettled { table, id: NodeId(id), unborn: None, found: None, is_refreshed: false };
    let nodes = Arc::new(ids.iter().map(unsettled).collect());
    let commit = commit(rig, ErasingStep { is_last: true, ..ErasingStep::default() });
    rig.must(Command::Settle(commit, Listing { nodes, count: ids.len() as u64, looked }));
}

fn left(rig: &Rig) -> Vec<Vec<i64>> {
    let orders = rig.state().layout.unfinished_erasures().iter();
    orders.map(|it| it.ids.iter().map(|it| it.0).collect()).collect()
}

/// A write may create an erased id anew, and a server that takes over the older order must spare that node.
#[test]
fn an_unfinished_erasure_loses_the_ids_that_another_erases() {
    let mut rig = Rig::imported(3, 1);
    begin(&mut rig, "first", &[1, 2, 3]);
    begin(&mut rig, "again", &[1, 2]);
    begin(&mut rig, "other", &[3, 4]);
    assert_eq!(left(&rig), [vec![1, 2, 3], vec![3, 4]]);
    end(&mut rig, &[3, 4]);
    assert_eq!(left(&rig), [[1, 2]]);
    end(&mut rig, &[1, 2]);
    assert!(left(&rig).is_empty());
}

#[test]
fn an_erasure_has_one_owner_until_that_gives_up_stalls_or_goes_down() {
    let (mut rig, contents) = (Rig::imported(3, 1), Digest::of(b"hub"));
    let owner = |rig: &Rig, server| Owner { run: rig.receipt(server), nonce: 7 };
    let own = |rig: &mut Rig, server| {
        rig.send(Command::Erasing(Notice::Own(contents, owner(rig, server)))).is_ok()
    };
    for _ in 0..3 {
        assert!(own(&mut rig, 0));
        rig.wait(Lease::TERM.as_secs() - 2);
        assert!(!own(&mut rig, 1));
    }
    rig.wait(4);
    assert!(own(&mut rig, 1) && !own(&mut rig, 0));
    rig.must(Command::Erasing(Notice::Release(contents, owner(&rig, 0))));
    assert!(!own(&mut rig, 2));
    rig.must(Command::Erasing(Notice::Release(contents, owner(&rig, 1))));
    assert!(own(&mut rig, 2));
    rig.set_silent(2, true);
    assert!(own(&mut rig, 0));
    rig.restart(0);
    assert!(own(&mut rig, 1));
}
