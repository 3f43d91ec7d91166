//! A change that arrives after a later one to the same thing.

use std::time::Duration;

use shoal_catalog::{Command, GroupChange, Refusal};
use shoal_protocol::OUTDATED_CHANGE;
use shoal_types::{ColumnSet, Dtype, Epoch, RuleChange};

use crate::clock::timed;

fn window(length: i64, known_version: Option<u64>) -> Command {
    let windows = vec![(shoal_types::TableId::LISTS, length)];
    let change = RuleChange { windows, row_step: None, may_shorten: true };
    Command::ChangeRules { change, nonce: fastrand::u64(..), known_version }
}

fn feed(name: &str, known_version: Option<u64>) -> Command {
    let (names, idle_after) = (vec![name.into()], Duration::from_secs(30));
    Command::SetFeeds { names, idle_after, nonce: fastrand::u64(..), known_version }
}

fn group(change: GroupChange, known_version: Option<u64>) -> Command {
    let (node_type, name) = (String::new(), "risk".into());
    Command::ChangeFeatures { node_type, name, change, nonce: fastrand::u64(..), known_version }
}

#[test]
fn it_is_refused_while_one_to_another_thing_is_not() {
    let mut rig = timed(None, None);
    let pin =
        Command::Pin { name: "latest".into(), epoch: Epoch::IMPORT, nonce: 1, known_version: None };
    let add = GroupChange::Add(ColumnSet::unnamed(1), Dtype::Float32);
    let first = Some(rig.state().layout.version);
    let undoing = |known_version| {
        let unpin =
            Command::Unpin { name: "latest".into(), nonce: fastrand::u64(..), known_version };
        [
            unpin,
            window(20, known_version),
            feed("old", known_version),
            group(GroupChange::Drop, known_version),
        ]
    };
    for later in [pin, window(1000, first), feed("new", first), group(add, first)] {
        rig.must(later);
    }
    for late in undoing(first) {
        assert_eq!(rig.send(late), Err(Refusal::Invalid(OUTDATED_CHANGE.into())));
    }
    for informed in undoing(Some(rig.state().layout.version)) {
        rig.must(informed);
    }
}

#[test]
fn a_graph_without_a_limit_on_jumps_gets_one_with_its_window() {
    let mut rig = timed(None, None);
    rig.must(window(1000, None));
    assert_eq!(rig.state().schema().unwrap().timed.unwrap().max_jump, Some(500));
}

#[test]
fn pinning_the_same_epoch_again_holds_off_an_unpin() {
    let (mut rig, name) = (timed(None, None), || "latest".to_owned());
    rig.must(Command::Pin { name: name(), epoch: Epoch::IMPORT, nonce: 1, known_version: None });
    let known_version = Some(rig.state().layout.version);
    rig.must(Command::Pin { name: name(), epoch: Epoch::IMPORT, nonce: 2, known_version: None });
    assert!(rig.send(Command::Unpin { name: name(), nonce: 3, known_version }).is_err());
}

#[test]
fn writers_may_all_ask_for_the_same_feeds_rules_and_pin_at_once() {
    let mut rig = timed(None, None);
    let first = Some(rig.state().layout.version);
    for _ in 0..3 {
        rig.must(feed("payments", first));
        rig.must(window(1000, first));
        let (name, nonce) = ("run".into(), fastrand::u64(..));
        rig.must(Command::Pin { name, epoch: Epoch::IMPORT, nonce, known_version: first });
    }
}

#[test]
fn a_late_pin_does_not_return_after_its_unpin() {
    let mut rig = timed(None, None);
    let (name, known_version) = (|| "latest".to_owned(), Some(rig.state().layout.version));
    rig.must(Command::Unpin { name: name(), nonce: 1, known_version });
    let late = Command::Pin { name: name(), epoch: Epoch::IMPORT, nonce: 2, known_version };
    assert!(rig.send(late).is_err() && rig.state().layout.pins.is_empty());
}
