//! Settling the races for a write's nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::*;
use shoal_types::{Epoch, Handle, NodeId, Owners, PartitionId, TableId, mix};

use crate::births::import;
use crate::rig::Rig;

fn settling(commit: Commit, nodes: Vec<Unsettled>, looked: Epoch) -> Command {
    Command::Settle(commit, Listing { count: nodes.len() as u64, nodes: Arc::new(nodes), looked })
}

/// A write that creates each id in the partition beside it, and found them missing at `looked`.
pub fn creating(rig: &mut Rig, homes: &[(i64, u32)], looked: Epoch) -> Command {
    let node = |(at, &(id, home)): (usize, &(i64, u32))| {
        let place = homes[..at].iter().filter(|it| it.1 == home).count() as u32;
        let unborn = Some((PartitionId(home), place));
        Unsettled { table: TableId::NODES, id: NodeId(id), unborn, found: None, is_refreshed: true }
    };
    settling(rig.stored(&[0], &[0, 1, 2]), homes.iter().enumerate().map(node).collect(), looked)
}

/// Commits a write, and returns the handle that each of its nodes has then.
fn handles(rig: &mut Rig, command: &Command) -> Result<Vec<u64>, Refusal> {
    let (Outcome::Committed(ack), Command::Settle(_, listing)) =
        (rig.send(command.clone())?, command)
    else {
        panic!("it is no commit")
    };
    let settlements = &rig.state().log.record(ack.epoch).unwrap().writes[0].nodes;
    let settlement = shoal_types::Settlement::of(settlements, TableId::NODES);
    let bytes = shoal_wire::encode(settlement);
    let settlement: shoal_types::Settlement = shoal_wire::decode(&bytes).unwrap();
    let handle = |node: &Unsettled| match node.unborn {
        Some((home, place)) => settlement.handle(Handle::unborn(home, place), Owners::new(2)).0,
        None => node.found.unwrap().0.0,
    };
    Ok(listing.nodes.iter().map(handle).collect())
}

fn claim(rig: &mut Rig, of: &Command, homes: &[(i64, u32)]) -> Vec<(i64, u32)> {
    let homes = homes.iter().map(|&(id, home)| (NodeId(id).into(), PartitionId(home))).collect();
    let (key, looked) = (of.commit().unwrap().key, Epoch::IMPORT);
    match rig.must(Command::Claim { key, homes: Arc::new(homes), looked }) {
        Outcome::Homes(homes) => {
            homes.into_iter().map(|(node, home)| (node.id.0, home.0)).collect()
        }
        other => panic!("a claim gave {other:?}"),
    }
}

#[test]
fn writes_that_create_one_id_share_the_node_if_they_chose_the_same_partition() {
    let mut rig = import(Rig::founded(3), 10, false);
    let [first, second, elsewhere] =
        [&[(5, 0), (7, 0)][..], &[(6, 0), (7, 0), (8, 0), (9, 1)], &[(7, 1)]]
            .map(|homes| creating(&mut rig, homes, Epoch::IMPORT));
    assert_eq!(handles(&mut rig, &first), Ok(vec![20, 22]));
    assert_eq!(handles(&mut rig, &second), Ok(vec![24, 22, 26, 21]));
    assert_eq!(handles(&mut rig, &elsewhere), Err(Refusal::NodesChanged));
    assert_eq!(rig.state().nodes, 25);

    rig.wait(50);
    let too_old = creating(&mut rig, &[(7, 0)], Epoch::IMPORT);
    assert_eq!(handles(&mut rig, &too_old), Err(Refusal::NodesChanged));
}

#[test]
fn a_write_that_takes_as_long_as_it_may_commits_while_others_create_nodes() {
    let mut rig = import(Rig::founded(3), 10, false);
    let [slow, unrelated, stray] =
        [(1, 0), (2, 0), (1, 1)].map(|home| creating(&mut rig, &[home], Epoch::IMPORT));
    claim(&mut rig, &slow, &[(1, 0)]);
    assert_eq!(handles(&mut rig, &unrelated), Ok(vec![20]));
    rig.wait(shoal_protocol::limits::LONGEST_WRITE.as_secs());
    assert_eq!(handles(&mut rig, &stray), Err(Refusal::NodesChanged));
    assert_eq!(handles(&mut rig, &slow), Ok(vec![22]));
}

#[test]
fn no_more_new_nodes_are_remembered_than_the_smallest_server_can_hold() {
    for (bytes, is_remembered) in [(64 << 20, false), (128 << 20, true)] {
        let mut rig = import(Rig::founded(3), 10, false);
        rig.must(Command::SetMemory { by: rig.receipt(0), bytes });
        let node = |at: u32| {
            let (id, unborn) = (NodeId(at.into()), Some((PartitionId(0), at)));
            Unsettled { table: TableId::NODES, id, unborn, found: None, is_refreshed: true }
        };
        let large =
            settling(rig.stored(&[0], &[0, 1, 2]), (0..200_000).map(node).collect(), Epoch::IMPORT);
        let slow = creating(&mut rig, &[(0, 0)], Epoch::IMPORT);
        rig.must(large);
        assert_eq!(handles(&mut rig, &slow).ok(), is_remembered.then_some(vec![20]));
    }
}

#[test]
fn a_claim_follows_earlier_choices_and_binds_later_ones() {
    let mut rig = import(Rig::founded(3), 10, false);
    let [early, large, follower, stray] =
        [&[(1, 1)][..], &[(1, 1), (2, 0), (3, 0)], &[(2, 0)], &[(3, 1)]]
            .map(|homes| creating(&mut rig, homes, Epoch::IMPORT));
    assert_eq!(handles(&mut rig, &early), Ok(vec![21]));
    assert_eq!(claim(&mut rig, &large, &[(1, 0), (2, 0), (3, 0)]), [(1, 1)]);
    assert_eq!(claim(&mut rig, &follower, &[(2, 1)]), [(2, 0)]);
    assert_eq!(handles(&mut rig, &stray), Err(Refusal::NodesChanged));
    assert_eq!(handles(&mut rig, &follower), Ok(vec![20]));
    assert_eq!(handles(&mut rig, &large), Ok(vec![21, 20, 22]));
}

#[test]
fn a_late_copy_of_a_refused_commit_is_refused_after_the_claim_has_lapsed() {
    let mut rig = import(Rig::founded(3), 10, false);
    let [abandoned, stray, again] =
        [0, 1, 1].map(|home| creating(&mut rig, &[(1, home)], Epoch::IMPORT));
    claim(&mut rig, &abandoned, &[(1, 0)]);
    assert_eq!(handles(&mut rig, &stray), Err(Refusal::NodesChanged));
    rig.wait(50);
    assert_eq!(handles(&mut rig, &stray), Err(Refusal::NodesChanged));
    assert_eq!(handles(&mut rig, &again), Ok(vec![21]));
}

#[test]
fn a_listing_is_committed_only_with_all_its_pieces_and_only_if_there_is_room() {
    let most = u64::from(shoal_types::Schema::MAX_PARTITION_NODES);
    let mut rig = import(Rig::founded(3), most - 2, false);
    let mut send = |homes: &[(i64, u32)], sends_piece: bool| {
        let Command::Settle(commit, mut listing) = creating(&mut rig, homes, Epoch::IMPORT) else {
            panic!()
        };
        let nodes = Arc::new(vec![Arc::make_mut(&mut listing.nodes).remove(0)]);
        if sends_piece {
            rig.must(Command::List { write: commit.write, piece: 0, nodes });
        }
        handles(&mut rig, &Command::Settle(commit, listing))
    };
    assert_eq!(send(&[(1, 0), (2, 0)], false), Err(Refusal::NodesChanged));
    assert_eq!(send(&[(1, 0), (2, 0), (3, 0)], true), Err(Refusal::NoMoreRows(0)));
    assert_eq!(send(&[(1, 0), (2, 0)], true), Ok(vec![2 * (most - 1)]));
    assert_eq!(
        send(&[(1, 0), (2, 0)], true),
        Ok(vec![2 * (most - 1)]),
        "existing nodes need no room"
    );
}

/// Writes look up a few ids, with margins and homes of their own, and commit later in any order. The test
/// keeps each node's true activity, which the catalog never sees.
#[test]
fn every_commit_gets_exactly_the_nodes_that_are_alive_at_its_position() {
    let (mut kept, mut renewed, mut refused) = (0, 0, 0);
    for seed in 0..300 {
        let mut dice = (seed << 32..).map(mix);
        let mut roll = |sides: u64| dice.next().unwrap() % sides;
        let mut rig = import(Rig::founded(3), 0, true);
        let (mut clock, mut truth) = (100, BTreeMap::<i64, (Handle, i64)>::new());
        let (mut under_way, mut given) = (Vec::new(), BTreeSet::new());
        for _ in 0..200 {
            let alive = |id| truth.get(&id).copied().filter(|&(_, active)| active >= clock - 10);
            if under_way.len() as u64 <= roll(5) {
                let (margin, mut commit) = (roll(12) as i64, rig.stored(&[0], &[0, 1, 2]));
                let (mut nodes, mut unlisted, mut places) = (Vec::new(), Vec::new(), [0, 0]);
                for id in BTreeSet::from([roll(12) as i64, roll(12) as i64]) {
                    let found = alive(id);
                    if let Some((node, active)) = found.filter(|it| it.1 >= clock - 10 + margin) {
                        commit.active_since = commit.active_since.min(active);
                        unlisted.push((id, node));
                        continue;
                    }
                    let home =
                        found.map_or((id as u64 + roll(8) / 7) % 2, |it| it.0.0 % 2) as usize;
                    let unborn = (found.is_none() || roll(4) > 0).then(|| {
                        places[home] += 1;
                        (PartitionId(home as u32), places[home] - 1)
                    });
                    nodes.push(Unsettled {
                        table: TableId::NODES,
                        id: NodeId(id),
                        unborn,
                        found,
                        is_refreshed: roll(5) > 0,
                    });
                }
                let time = clock + roll(4) as i64;
                commit.times =
                    Some(WriteTimes { earliest: time, latest: time, first_row_after_edge: None });
                under_way.push((
                    settling(commit, nodes.clone(), rig.state().newest()),
                    nodes,
                    unlisted,
                    time,
                ));
                continue;
            }
            rig.entry(Duration::from_millis(roll(2000)), Vec::new());
            let (command, nodes, mut active, time) =
                under_way.swap_remove(roll(under_way.len() as u64) as usize);
            let Ok(handles) = handles(&mut rig, &command) else {
                refused += 1;
                continue;
            };
            for &(id, node) in &active {
                assert_eq!(alive(id).map(|it| it.0), Some(node), "seed {seed}");
            }
            for (node, handle) in nodes.iter().zip(handles.into_iter().map(Handle)) {
                let existing = alive(node.id.0).map(|it| it.0);
                assert_eq!(existing, (!given.insert(handle)).then_some(handle), "seed {seed}");
                kept += usize::from(existing.is_some());
                renewed += usize::from(existing.is_none() && node.found.is_some());
                active.extend(
                    (existing.is_none() || node.is_refreshed).then_some((node.id.0, handle)),
                );
            }
            clock = clock.max(time);
            truth.extend(active.into_iter().map(|(id, node)| (id, (node, clock))));
        }
    }
    assert!(kept.min(renewed).min(refused) > 500, "{kept}, {renewed}, {refused}");
}

/// A soak met this. The claims were in an `imbl::Vector`, whose `retain` corrupts memory after a `pop_front`.
#[test]
fn hundreds_of_claims_each_hold_until_they_lapse_or_their_write_commits() {
    let mut rig = import(Rig::founded(3), 10, false);
    let mut writes = Vec::new();
    for id in 0..200 {
        if id == 20 {
            rig.wait(24);
        }
        writes.push(Command::Commit(rig.stored(&[0], &[0, 1, 2])));
        assert_eq!(claim(&mut rig, &writes[id as usize], &[(id, 1)]), []);
    }
    rig.wait(24);
    writes.iter().skip(21).step_by(2).for_each(|write| drop(rig.must(write.clone())));

    let elsewhere = Vec::from_iter((0..200).map(|id| (id, 0)));
    let held = Vec::from_iter((20..200).step_by(2).map(|id| (id, 1)));
    assert_eq!(claim(&mut rig, &writes[0], &elsewhere), held);
}
