//! Retention, pins, keys and the log: nothing is kept for ever, and nothing goes early.

use std::time::Duration;

use shoal_catalog::{Command, Commit, Refusal, Verdict};
use shoal_types::{Epoch, PartitionId};

use crate::rig::{RETENTION, Rig};

fn pin(rig: &mut Rig, name: &str, epoch: Epoch) -> Verdict {
    rig.send(Command::Pin {
        name: name.into(),
        epoch,
        nonce: rig.state().revision,
        known_version: None,
    })
}

fn unpin(rig: &mut Rig, name: &str) -> Command {
    let command =
        Command::Unpin { name: name.into(), nonce: rig.state().revision, known_version: None };
    rig.must(command.clone());
    command
}

#[test]
fn an_epoch_is_kept_for_the_retention_time_after_it_was_replaced() {
    let mut rig = Rig::imported(5, 5);
    rig.wait(2 * RETENTION.as_secs());
    assert!(!rig.state().is_expired(Epoch::IMPORT), "the newest epoch never expires");
    let newest = rig.write(0);
    rig.wait(RETENTION.as_secs());
    assert!(!rig.state().is_expired(Epoch::IMPORT));
    rig.wait(2);
    assert!(rig.state().is_expired(Epoch::IMPORT));
    assert!(!rig.state().is_expired(newest));
}

#[test]
fn a_leader_that_was_paused_expires_nothing() {
    let mut rig = Rig::imported(5, 5);
    rig.write(0);
    rig.wait(1);
    rig.entry(Duration::MAX, vec![]);
    assert!(!rig.state().is_expired(Epoch::IMPORT));
}

#[test]
fn a_pin_either_holds_or_is_refused() {
    let mut rig = Rig::imported(5, 5);
    let [early, late, _] = [rig.write(0), rig.write(0), rig.write(0)];
    assert!(pin(&mut rig, "early", early).is_ok());
    rig.wait(RETENTION.as_secs() + 2);
    assert_eq!(pin(&mut rig, "late", late), Err(Refusal::Expired(late)));
    assert!(rig.state().is_expired(late) && !rig.state().is_expired(early));

    assert!(pin(&mut rig, "early", early).is_ok() && pin(&mut rig, "again", early).is_ok());
    assert!(matches!(pin(&mut rig, "early", Epoch(4)), Err(Refusal::Invalid(_))));
    assert!(matches!(pin(&mut rig, "future", Epoch(5)), Err(Refusal::Invalid(_))));
    unpin(&mut rig, "early");
    assert_eq!(rig.state().pinned(), [early]);
    unpin(&mut rig, "again");
    assert_eq!(pin(&mut rig, "early", early), Err(Refusal::Expired(early)));
}

#[test]
fn a_late_copy_of_an_unpin_leaves_the_next_pin_alone() {
    let mut rig = Rig::imported(5, 5);
    pin(&mut rig, "run", Epoch::IMPORT).unwrap();
    let copy = unpin(&mut rig, "run");
    pin(&mut rig, "run", Epoch::IMPORT).unwrap();
    rig.must(copy);
    assert_eq!(rig.state().pinned(), [Epoch::IMPORT]);
}

#[test]
fn keys_expire() {
    let mut rig = Rig::imported(5, 5);
    let first = rig.stored(&[0], &[0, 1]);
    rig.commit(&first).unwrap();
    rig.wait(2 * 3600);
    assert_eq!(
        rig.commit(&first),
        Err(Refusal::Fenced),
        "a stray copy of the commit still cannot apply"
    );
    let anew = Commit { key: first.key, ..rig.stored(&[0], &[0, 1]) };
    assert_eq!(rig.commit(&anew).unwrap().epoch, Epoch(3));
}

#[test]
fn the_log_is_cut_below_the_checkpoints_of_the_partitions_written_to() {
    let mut rig = Rig::imported(5, 5);
    let [first, second, _] = [rig.write(0), rig.write(0), rig.write(0)];
    rig.checkpoint(0, &[0, 1], second);
    assert_eq!(rig.state().log.base(), Epoch::IMPORT);
    rig.checkpoint(0, &[3], first);

    let log = &rig.state().log;
    assert_eq!(log.base(), first);
    assert_eq!(Vec::from_iter(log.after(Epoch::IMPORT).map(|record| record.epoch.0)), [3, 4]);
    assert!(log.covers(PartitionId(0), first) && !log.covers(PartitionId(0), Epoch::IMPORT));
    assert!(log.covers(PartitionId(1), Epoch::IMPORT), "a quiet partition needs no new checkpoint");
}

#[test]
fn the_log_leaves_one_replica_behind_in_the_end_but_never_two() {
    let mut rig = Rig::imported(5, 5);
    let epoch = rig.write(0);
    rig.checkpoint(0, &[0], epoch);
    rig.wait(3600);
    assert_eq!(rig.state().log.base(), Epoch::IMPORT);
    rig.checkpoint(0, &[1], epoch);
    assert_eq!(rig.state().log.base(), epoch);
}

#[test]
fn a_server_without_room_has_the_log_cut_as_far_as_a_majority_has_saved_it() {
    let mut rig = Rig::imported(5, 5);
    let [first, second, third] = [rig.write(0), rig.write(0), rig.write(0)];
    rig.checkpoint(0, &[0], third);
    rig.checkpoint(0, &[1], second);
    for (through, base) in [(first, first), (third, second), (first, second)] {
        rig.must(Command::CutLog { through });
        assert_eq!(rig.state().log.base(), base);
    }
}

#[test]
fn a_checkpoint_is_forgotten_when_its_server_restarts() {
    let mut rig = Rig::imported(5, 5);
    let epoch = rig.write(0);
    rig.checkpoint(0, &[0, 1], epoch);
    let late =
        Command::Checkpointed { by: rig.receipt(0), checkpoints: vec![(PartitionId(0), epoch)] };
    rig.restart(0);
    assert!(rig.send(late).is_err());
    rig.checkpoint(0, &[3], epoch);
    assert_eq!(rig.state().log.base(), Epoch::IMPORT);
}
