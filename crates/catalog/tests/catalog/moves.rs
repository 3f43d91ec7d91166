//! Moving a replica. Here partition 0 is on servers 0, 1 and 3, and moves from 3 to 2.

use shoal_catalog::{Command, Refusal, Standing};
use shoal_protocol::ServerId;
use shoal_types::{Epoch, PartitionId};

use crate::rig::Rig;

fn moving() -> Rig {
    let mut rig = Rig::imported(5, 5);
    rig.write(0);
    rig.begin_move(0, 3, 2).unwrap();
    rig
}

#[test]
fn a_write_during_a_move_needs_a_majority_before_and_after() {
    for (servers, durable) in
        [(&[0, 1][..], true), (&[0, 3], false), (&[0, 2], false), (&[0, 2, 3], true)]
    {
        let mut rig = moving();
        let commit = rig.stored(&[0], servers);
        assert_eq!(rig.commit(&commit).is_ok(), durable, "stored on {servers:?}");
    }
}

#[test]
fn the_old_replica_stays_until_the_new_one_holds_all_earlier_writes() {
    let mut rig = moving();
    assert!(rig.finish_move(0, 2, Epoch::IMPORT).is_err());
    assert!(rig.finish_move(0, 4, Epoch(2)).is_err());
    let before_its_restart =
        Command::FinishMove { by: rig.receipt(2), partition: PartitionId(0), durable: Epoch(2) };
    rig.restart(2);
    assert!(rig.send(before_its_restart).is_err());
    assert_eq!(rig.replicas(0), [0, 1, 3]);
    rig.finish_move(0, 2, Epoch(2)).unwrap();
    assert_eq!(rig.replicas(0), [0, 1, 2]);
}

#[test]
fn a_replica_that_moved_away_does_not_count_even_if_it_moved_back() {
    let mut rig = Rig::imported(5, 5);
    let commit = rig.stored(&[0], &[0, 3]);
    for (from, to) in [(3, 2), (2, 3)] {
        rig.begin_move(0, from, to).unwrap();
        rig.finish_move(0, to, Epoch::IMPORT).unwrap();
        assert_eq!(rig.commit(&commit), Err(Refusal::NotDurable(vec![0])));
    }
}

#[test]
fn a_write_outlasts_a_move_if_the_replicas_that_stay_have_it() {
    // Server 2 gave its receipt for other partitions, before it had this one.
    for (servers, durable) in [(&[0, 1][..], true), (&[0, 2, 3], false)] {
        for finishes in [false, true] {
            let mut rig = Rig::imported(5, 5);
            let commit = rig.stored(&[0], servers);
            rig.begin_move(0, 3, 2).unwrap();
            if finishes {
                rig.finish_move(0, 2, Epoch::IMPORT).unwrap();
            }
            assert_eq!(rig.commit(&commit).is_ok(), durable, "stored on {servers:?}");
        }
    }
}

#[test]
fn a_refusal_is_final_even_if_the_move_is_cancelled() {
    let mut rig = moving();
    let commit = rig.stored(&[0], &[0, 3]);
    assert!(rig.commit(&commit).is_err());
    rig.must(Command::CancelMove {
        partition: PartitionId(0),
        moving: rig.placement(0).moving.unwrap(),
    });
    assert!(rig.commit(&commit).is_err());
    assert!(rig.finish_move(0, 2, Epoch(2)).is_err());
}

#[test]
fn a_move_goes_only_to_a_living_server_without_a_replica_and_one_at_a_time() {
    let mut rig = Rig::imported(7, 7);
    rig.set_silent(4, true);
    for (from, to) in [(3, 1), (3, 4), (2, 5), (3, 99)] {
        assert!(rig.begin_move(0, from, to).is_err(), "from {from} to {to}");
    }
    rig.begin_move(0, 3, 2).unwrap();
    assert!(rig.begin_move(0, 1, 5).is_err());
}

#[test]
fn of_a_drain_and_a_third_replica_that_need_the_same_server_only_the_first_is_accepted() {
    let grow = || Command::BeginMove { partition: PartitionId(0), from: None, to: ServerId(2) };
    for drains_first in [false, true] {
        let mut rig = Rig::imported(2, 1);
        rig.must(Command::Add { address: "third:1".into() });
        rig.restart(2);
        if !drains_first {
            rig.must(grow());
        }
        assert_eq!(rig.set_standing(0, Standing::Draining).is_ok(), drains_first);
        assert!(rig.send(grow()).is_err());
    }
}
