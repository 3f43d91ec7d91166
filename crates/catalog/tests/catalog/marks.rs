//! The mark of an epoch that can be read is checked in full, however many leaders have followed.

use std::time::Duration;

use shoal_catalog::{Command, Entry};
use shoal_protocol::history::Mark;
use shoal_protocol::version::Versions;
use shoal_types::Epoch;

use crate::rig::{RETENTION, Rig};

/// Has a leader commit one write, so many seconds after the last entry.
fn write(rig: &mut Rig, leader: u64, seconds: u64) -> Mark {
    let commands = vec![Command::Commit(rig.stored(&[0], &[0]))];
    let elapsed = Duration::from_secs(seconds);
    rig.catalog.apply(&Entry { elapsed, retention: RETENTION, leader, commands })[0]
        .as_ref()
        .unwrap();
    rig.state().mark()
}

fn pin(rig: &mut Rig, epoch: Epoch) {
    rig.must(Command::Pin { name: epoch.to_string(), epoch, nonce: epoch.0, known_version: None });
}

#[test]
fn a_lost_epoch_is_told_from_a_pinned_or_retained_one_after_2000_leaders() {
    // The lost history has had no election, as many as the present one, or fewer.
    for (lost_leaders, is_pinned) in [([1, 1, 1], true), ([1, 2, 3], true), ([1, 1, 2], false)] {
        let mut rig = Rig::imported(1, 1);
        let import = rig.state().mark();
        write(&mut rig, 1, 0);
        let mut lost = rig.clone();
        let lost = lost_leaders.map(|leader| write(&mut lost, leader, 0))[2];
        let kept = [11, 12, 13].map(|leader| write(&mut rig, leader, 0))[2];
        assert_eq!(lost.epoch, kept.epoch);
        if is_pinned {
            [import, kept].iter().for_each(|it| pin(&mut rig, it.epoch));
        }
        let earlier = rig.state().layout.lineage.clone();
        let marks = Vec::from_iter((100..2100).map(|it| write(&mut rig, it, is_pinned.into())));

        let lineage = &rig.state().layout.lineage;
        assert!(lineage.contradicts(lost) && !rig.state().holds(lost));
        assert_eq!([import, kept].map(|it| lineage.mark(it.epoch)), [import, kept]);
        assert!(marks.iter().all(|&it| rig.state().holds(it)));
        for epoch in (1..=rig.state().newest().0).map(Epoch) {
            assert!(rig.state().holds(lineage.mark(epoch)));
            assert!(epoch > kept.epoch || rig.state().holds(earlier.mark(epoch)));
        }
        assert_eq!(lineage.has_forgotten(marks[10].branch), is_pinned);

        let check = |mark| lineage.check_saved(mark, rig.state().newest());
        assert_eq!([import, kept, marks[1999]].map(check), [Ok(()), Ok(()), Ok(())]);
        assert!(check(lost).unwrap_err().to_string().contains("has lost"));
        // Nothing says whether the mark of an epoch that has expired so long ago is of this history.
        let refusal = check(marks[10]).err().map(|it| it.to_string());
        assert_eq!(refusal.is_some_and(|it| it.contains("`stamp`")), is_pinned);
    }
}

#[test]
fn format_13_forgets_and_judges_marks_as_its_release_does() {
    let mut rig = Rig::founded_by(1, Versions { oldest: 11, newest: 13 }).with_graph(1);
    let first = write(&mut rig, 1, 0);
    pin(&mut rig, first.epoch);
    let last = (100..1200).map(|leader| write(&mut rig, leader, 0)).last().unwrap();
    assert!(rig.state().layout.lineage.has_forgotten(first.branch));
    assert!(rig.state().holds(Mark { epoch: last.epoch, ..first }));
}
