//! The commit is the only point of decision, so every race ends here.

use std::time::Duration;

use shoal_catalog::{Ack, Command, Commit, Digest, Outcome, Receipt, Refusal};
use shoal_types::{Epoch, PartitionId, Position};

use crate::rig::Rig;

fn ack(epoch: u64, position: u64) -> Ack {
    let mark = Rig::imported(3, 3).state().layout.lineage.mark(Epoch(epoch));
    Ack {
        has_feeds: false,
        punctual_after: None,
        epoch: Epoch(epoch),
        position: Position(position),
        clock: None,
        mark,
    }
}

#[test]
fn a_write_needs_two_replicas_of_every_partition() {
    let mut rig = Rig::imported(7, 7);
    for (servers, weak) in
        [(&[0, 1][..], vec![4]), (&[0, 2, 6], vec![0, 4]), (&[1, 1, 4, 5], vec![0])]
    {
        let commit = rig.stored(&[0, 4], servers);
        assert_eq!(rig.commit(&commit), Err(Refusal::NotDurable(weak)));
    }
    assert_eq!(rig.state().newest(), Epoch::IMPORT);
    let commit = rig.stored(&[0, 4], &[0, 1, 4]);
    assert_eq!(rig.commit(&commit), Ok(ack(2, 1)));
}

#[test]
fn a_replica_that_restarted_after_storing_does_not_count() {
    let mut rig = Rig::imported(5, 5);
    let commit = rig.stored(&[0], &[0, 1]);
    rig.restart(1);
    assert_eq!(rig.commit(&commit), Err(Refusal::NotDurable(vec![0])));
    let stored_again = Commit { receipts: rig.receipts(&[0, 1]).into_iter().collect(), ..commit };
    assert_eq!(rig.commit(&stored_again), Ok(ack(2, 1)));
}

#[test]
fn a_restart_in_the_same_entry_comes_first() {
    let mut rig = Rig::imported(5, 5);
    let commit = Command::Commit(rig.stored(&[0], &[0, 1]));
    let Receipt { server, incarnation: after } = rig.receipt(1);
    let verdicts = rig.entry(
        Duration::ZERO,
        vec![
            commit,
            Command::Start {
                server,
                after,
                zone: None,
                versions: shoal_protocol::version::Versions::own(),
                level: shoal_protocol::version::Level::own(),
                memory_bytes: 0,
            },
        ],
    );
    assert_eq!(verdicts[0], Err(Refusal::NotDurable(vec![0])));
}

#[test]
fn a_dead_process_cannot_start_again() {
    let mut rig = Rig::imported(5, 5);
    let Receipt { server, incarnation: after } = rig.receipt(1);
    rig.restart(1);
    let living = rig.receipt(1);
    assert_eq!(
        rig.send(Command::Start {
            server,
            after,
            zone: None,
            versions: shoal_protocol::version::Versions::own(),
            level: shoal_protocol::version::Level::own(),
            memory_bytes: 0
        }),
        Err(Refusal::Superseded(living.incarnation))
    );
    assert_eq!(rig.receipt(1), living);
}

#[test]
fn only_the_write_that_touches_a_dead_partition_fails() {
    let mut rig = Rig::imported(7, 7);
    let commits =
        [rig.stored(&[0], &[0, 1]), rig.stored(&[0, 2], &[0, 1, 2]), rig.stored(&[1], &[1, 2])];
    let verdicts = rig.entry(Duration::ZERO, commits.clone().map(Command::Commit).to_vec());
    let committed = |position| Ok(Outcome::Committed(ack(2, position)));
    assert_eq!(verdicts, [committed(1), Err(Refusal::NotDurable(vec![2])), committed(2)]);

    let record = rig.state().log.after(Epoch::IMPORT).next().unwrap();
    assert_eq!(Vec::from_iter(record.writes_to(PartitionId(0))), [commits[0].write]);
    assert_eq!(record.writes_to(PartitionId(2)).count(), 0);
    assert_eq!((rig.state().nodes, rig.state().edges), (70, 104));
}

#[test]
fn a_commit_that_comes_after_its_parts_may_be_dropped_is_refused() {
    let mut rig = Rig::imported(5, 5);
    let (prompt, late) = (rig.stored(&[0], &[0, 1]), rig.stored(&[0], &[0, 1]));
    rig.wait(60);
    assert!(prompt.write.begun >= rig.state().fence);
    assert!(rig.commit(&prompt).is_ok());
    rig.wait(1);
    assert!(late.write.begun < rig.state().fence);
    assert_eq!(rig.commit(&late), Err(Refusal::Fenced));
}

#[test]
fn a_key_applies_once_whatever_happened_since() {
    let mut rig = Rig::imported(5, 5);
    let first = rig.stored(&[0], &[0, 1]);
    let through_another_gateway = Commit { key: first.key, ..rig.stored(&[0], &[1, 3]) };
    let both = vec![Command::Commit(first.clone()), Command::Commit(through_another_gateway)];
    assert_eq!(rig.entry(Duration::ZERO, both), vec![Ok(Outcome::Committed(ack(2, 1))); 2]);

    rig.restart(0);
    rig.wait(3600);
    assert_eq!(rig.commit(&first), Ok(ack(2, 1)));
    assert_eq!(
        rig.commit(&Commit { contents: Digest::of(b"other"), ..first }),
        Err(Refusal::KeyReused)
    );
    assert_eq!((rig.state().newest(), rig.state().edges), (Epoch(2), 102));
}

#[test]
fn a_partition_that_does_not_exist_is_refused() {
    let mut rig = Rig::imported(5, 5);
    let commit = rig.stored(&[5], &[0, 1, 2, 3, 4]);
    assert_eq!(rig.commit(&commit), Err(Refusal::NotDurable(vec![5])));
}

#[test]
fn a_withdrawn_call_never_commits_and_a_later_call_with_its_key_does() {
    let mut rig = Rig::imported(3, 3);
    let late = rig.stored(&[0], &[0, 1]);
    let (key, mut attempt) = (late.key, || Commit { key: late.key, ..rig.stored(&[0], &[0, 1]) });
    let (second, third) = (attempt(), attempt());
    let admit = |call, commit: &Commit| Command::Admit { key, call, write: commit.write };

    rig.must(Command::Withdraw { key, call: 1 });
    assert_eq!(rig.send(admit(1, &late)), Err(Refusal::Withdrawn));
    rig.must(admit(2, &second));
    rig.must(admit(3, &third));
    rig.must(Command::Withdraw { key, call: 2 });
    assert_eq!([&late, &second].map(|it| rig.commit(it)), [const { Err(Refusal::Withdrawn) }; 2]);
    rig.commit(&third).unwrap();
    assert!(rig.send(Command::Withdraw { key, call: 3 }).is_err(), "it is too late");
}
