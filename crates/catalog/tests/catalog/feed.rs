//! A mirror becomes what a member is, from wherever it starts.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, Save, State, States};
use shoal_types::{GraphId, PartitionId};

use crate::rig::Rig;

/// Gives the number of updates that it took.
fn follow(mirror: &mut State, member: &State) -> usize {
    let mut whole = |_: &usize| {
        let mut update = member.update_for(mirror.cursor()).unwrap();
        update.leave_out(&mirror.layout);
        let expected = update.advance(mirror.cursor());
        let whole = mirror.absorb(shoal_wire::decode(&shoal_wire::encode(&update)).unwrap());
        assert_eq!(mirror.cursor(), expected);
        whole
    };
    let updates = (1..100).find(|count| whole(count)).unwrap();
    assert_eq!(mirror, member);
    updates
}

#[test]
fn a_mirror_follows_through_writes_pins_and_cuts() {
    let mut rig = Rig::imported(5, 5);
    let (mut prompt, mut tardy) = (State::default(), State::default());
    for round in 0..40 {
        let epoch = rig.write(round % 2);
        follow(&mut prompt, rig.state());
        if round % 7 == 0 {
            rig.must(Command::Pin {
                name: round.to_string(),
                epoch,
                nonce: round.into(),
                known_version: None,
            });
            (0..2).for_each(|partition| rig.checkpoint(partition, &[0, 1, 2, 3, 4], epoch));
        }
        rig.wait(30);
        follow(&mut prompt, rig.state());
        if round % 10 == 0 {
            follow(&mut tardy, rig.state());
        }
    }
    assert_eq!(rig.state().log.base().0, 37);
    follow(&mut State::default(), rig.state());
}

#[test]
fn the_first_proposal_of_a_save_counts_and_mirrors_have_it_until_it_is_forgotten() {
    let (mut rig, mut mirror, partition) = (Rig::imported(3, 1), State::default(), PartitionId(0));
    for number in 1..6 {
        let epoch = rig.write(0);
        let propose = |server| Command::Save {
            by: rig.receipt(server),
            saves: vec![Save { partition, number, work: vec![server as u8] }],
        };
        let mut commands = Vec::from([2, 1].map(propose));
        commands.insert(0, Command::Commit(rig.stored(&[0], &[0, 1])));
        rig.entry(Duration::ZERO, commands);
        follow(&mut mirror, rig.state());
        let (record, save) = mirror.saves.after(partition, number - 1).unwrap();
        assert_eq!(
            (record.epoch, &save.work[..], mirror.newest()),
            (epoch, &[2][..], epoch.next())
        );
        rig.checkpoint(0, if number < 3 { &[0, 1, 2] } else { &[0, 1] }, epoch.next());
        rig.wait(100);
    }
    follow(&mut mirror, rig.state());
    follow(&mut State::default(), rig.state());
    // A replica has yet to make the third.
    assert_eq!(mirror.saves.after(partition, 0).unwrap().1.number, 3);
    assert_eq!(shoal_wire::decode::<State>(&shoal_wire::encode(&mirror)).unwrap(), mirror);
}

#[test]
fn an_update_does_not_grow_with_the_cluster() {
    let (mut rig, mut mirror) = (Rig::imported(200, 200), State::default());
    let epoch = rig.write(0);
    follow(&mut mirror, rig.state());
    let (from, to) = (rig.replicas(0)[0], (0..).find(|it| !rig.replicas(0).contains(it)).unwrap());
    rig.checkpoint(0, &rig.replicas(0), epoch);
    rig.must(Command::Pin { name: "pin".into(), epoch, nonce: 1, known_version: None });
    rig.begin_move(0, from, to).unwrap();
    rig.restart(7);
    let mut update = rig.state().update_for(mirror.cursor()).unwrap();
    let whole = shoal_wire::encode(&update).len();
    update.leave_out(&mirror.layout);
    assert!(shoal_wire::encode(&update).len() < 400 && whole > 8000);
    assert_eq!(rig.state().log.base(), epoch);
    follow(&mut mirror, rig.state());
}

#[test]
fn a_long_log_comes_in_pieces() {
    let mut rig = Rig::imported(5, 5);
    for _ in 0..120 {
        let commits = (0..100).map(|_| Command::Commit(rig.stored(&[0], &[0, 1]))).collect();
        rig.entry(Duration::ZERO, commits);
    }
    assert!(follow(&mut State::default(), rig.state()) > 1);
}

#[test]
fn no_message_is_large_however_wide_the_writes_and_however_many_the_graphs() {
    let mut rig = Rig::imported(3, 4096);
    let wide = Vec::from_iter((15..4096).step_by(16));
    for _ in 0..50 {
        let commits = (0..100).map(|_| Command::Commit(rig.stored(&wide, &[0, 1]))).collect();
        rig.entry(Duration::ZERO, commits);
    }
    let (mut member, mut mirror) = (States::default(), States::default());
    let state = Arc::new(rig.state().clone());
    member.graphs.extend((1..=16).map(|id| (GraphId(id), Arc::clone(&state))));
    let is_whole = (0..100).any(|_| {
        let updates = member.updates_for(&mirror.cursors()).unwrap();
        let bytes = shoal_wire::encode(&updates).len();
        assert!(bytes < 8 << 20, "a message has {bytes} bytes");
        mirror.absorb(updates)
    });
    assert!(is_whole && mirror.graphs == member.graphs);
}

#[test]
fn a_member_with_an_old_disk_cannot_take_a_mirror_back() {
    let mut rig = Rig::imported(5, 5);
    let old = rig.state().clone();
    rig.write(0);
    assert!(old.update_for(rig.state().cursor()).is_none());
}

#[test]
fn states_whose_counters_agree_have_other_fingerprints_if_their_epochs_differ() {
    let [one, other] = [0, 1].map(|partition| {
        let mut rig = Rig::imported(3, 2);
        rig.write(partition);
        rig.write(0);
        rig.state().fingerprint()
    });
    assert_ne!(one, other);
}
