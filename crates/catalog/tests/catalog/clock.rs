//! The graph's clock.

use std::time::Duration;

use shoal_catalog::*;
use shoal_protocol::status::ClockStatus;
use shoal_types::{Epoch, PartitionId, Schema, TableId, Timed};

use crate::rig::{Rig, schema};

/// Two partitions, with the clock at 100.
pub fn timed(max_late: Option<i64>, max_jump: Option<i64>) -> Rig {
    let mut rig = begun(max_late, max_jump);
    rig.must(rig.import(1, &[0, 1, 2]));
    rig
}

/// The same, before the import is committed.
fn begun(max_late: Option<i64>, max_jump: Option<i64>) -> Rig {
    let mut rig = Rig::founded(3);
    let timed = Some(Timed { first_clock: 100, max_late, max_jump, ..Timed::default() });
    rig.must(Command::BeginImport {
        schema: Schema { timed, ..schema(1, 2) },
        fingerprint: 1,
        width: 0,
    });
    rig
}

fn write(rig: &mut Rig, earliest: i64, latest: i64) -> Commit {
    let times = Some(WriteTimes { earliest, latest, first_row_after_edge: None });
    Commit { times, ..rig.stored(&[0], &[0, 1, 2]) }
}

#[test]
fn each_write_of_an_epoch_sees_the_clock_that_the_one_before_left() {
    let mut rig = timed(None, None);
    let writes = [(90, 120), (50, 60), (130, 130)].map(|(from, to)| write(&mut rig, from, to));
    rig.entry(Duration::ZERO, writes.map(Command::Commit).into());
    let record = rig.state().log.record(Epoch(2)).unwrap();
    let clocks = Vec::from_iter(record.writes.iter().map(|write| write.clock));
    assert_eq!((clocks, record.new_clock), (vec![Some(100), Some(120), Some(120)], Some(130)));
    assert!(record.changes(PartitionId(1)), "a partition without a part still keeps the clock");
}

#[test]
fn a_write_that_is_too_late_or_too_far_ahead_changes_nothing() {
    let mut rig = timed(Some(10), Some(20));
    for (earliest, latest) in [(89, 100), (100, 121), (i64::MIN + 1, i64::MAX - 1)] {
        let write = write(&mut rig, earliest, latest);
        assert!(matches!(rig.commit(&write), Err(Refusal::Time(_))));
        assert_eq!(rig.state().newest(), Epoch::IMPORT);
    }
    let at_the_limits = write(&mut rig, 90, 120);
    assert_eq!(rig.commit(&at_the_limits).unwrap().clock, Some(100));
}

#[test]
fn a_key_that_is_sent_again_gets_its_first_acknowledgement_whatever_the_clock() {
    let mut rig = timed(Some(10), Some(20));
    let write = write(&mut rig, 100, 100);
    let first = rig.commit(&write).unwrap();
    assert_eq!(rig.must(Command::MoveClock(5_000)), Outcome::Clock(5_000));
    assert_eq!(rig.commit(&write), Ok(first));
}

#[test]
fn an_operator_moves_the_clock_only_forward() {
    let mut rig = timed(None, Some(20));
    assert_eq!(rig.must(Command::MoveClock(50)), Outcome::Clock(100));
    assert_eq!(rig.state().newest(), Epoch::IMPORT);
    rig.must(Command::MoveClock(500));
    assert_eq!(rig.state().log.record(Epoch(2)).unwrap().new_clock, Some(500));
    let after_the_gap = write(&mut rig, 510, 510);
    assert_eq!(rig.commit(&after_the_gap).unwrap().clock, Some(500));
    assert!(Rig::imported(3, 2).send(Command::MoveClock(1)).is_err());
}

#[test]
fn an_edge_before_its_nodes_first_row_stands_only_if_both_are_late() {
    let mut rig = timed(None, None);
    for (first_row, is_accepted) in [(101, false), (100, true)] {
        let mut write = write(&mut rig, 90, first_row);
        write.times.as_mut().unwrap().first_row_after_edge = Some(first_row);
        assert_eq!(rig.commit(&write).is_ok(), is_accepted);
    }
}

const IDLE_AFTER: Duration = Duration::from_secs(5);
const TOO_MANY_EDGES: u64 = 1 << 20;
const TOO_MANY_ROWS: u64 = 1 << 21;

fn with_feeds() -> Rig {
    let mut rig = timed(None, Some(100));
    set_feeds(&mut rig, &["a", "b"]);
    rig
}

fn set_feeds(rig: &mut Rig, names: &[&str]) {
    let (names, nonce) = (names.iter().map(|&it| it.into()).collect(), rig.state().revision);
    rig.must(Command::SetFeeds { names, idle_after: IDLE_AFTER, nonce, known_version: None });
}

fn feed(rig: &mut Rig, name: &str, times: [i64; 2], edges: u64) -> Result<Ack, Refusal> {
    let bookmark = Some(BookmarkMove { name: name.into(), from: vec![], to: vec![] });
    let commit = Commit { bookmark, edges, ..write(rig, times[0], times[1]) };
    rig.commit(&commit)
}

fn status(rig: &mut Rig) -> ClockStatus {
    let Outcome::ClockStatus(status) = rig.must(Command::ReadClock) else { panic!() };
    status
}

#[test]
fn the_clock_is_the_least_time_that_all_feeds_have_reached() {
    let mut rig = with_feeds();
    // The third write is further from the clock than `max_jump`, but not from the write before it.
    let writes = [("a", 110, 150, 100), ("b", 100, 140, 140), ("a", 150, 245, 140)];
    for (name, from, to, clock) in
        writes.into_iter().chain([("x", 300, 300, 140), ("b", 140, 260, 245)])
    {
        assert!(feed(&mut rig, name, [from, to], 1).unwrap().clock <= Some(from));
        assert_eq!(status(&mut rig).time, Some(clock));
    }
    set_feeds(&mut rig, &["b"]);
    assert_eq!(status(&mut rig).time, Some(260));
    set_feeds(&mut rig, &[]);
    let ClockStatus { time, ahead_edges, late_writes, .. } = status(&mut rig);
    assert_eq!((time, ahead_edges, late_writes), (Some(300), 0, 0));
}

#[test]
fn a_feed_that_goes_idle_lets_the_clock_move_in_an_epoch_of_its_own() {
    let mut rig = with_feeds();
    let epoch = feed(&mut rig, "a", [110, 150], 1).unwrap().epoch;
    for _ in 0..IDLE_AFTER.as_secs() {
        assert_eq!(rig.state().newest(), epoch);
        rig.entry(Duration::from_secs(1), Vec::new());
    }
    assert_eq!(rig.state().log.record(epoch.next()).unwrap().new_clock, Some(150));
    assert_eq!(feed(&mut rig, "b", [120, 130], 1).unwrap().clock, Some(150));
    let ClockStatus { late_writes, lateness, .. } = status(&mut rig);
    assert_eq!((late_writes, lateness), (1, 30));
}

#[test]
fn a_feed_that_is_far_ahead_waits_and_is_not_idle_and_the_slowest_never_waits() {
    let mut rig = with_feeds();
    feed(&mut rig, "a", [100, 150], TOO_MANY_EDGES).unwrap();
    let held_up = Refusal::Ahead("b".into());
    assert_eq!(feed(&mut rig, "a", [150, 160], 1), Err(held_up.clone()));
    for time in 101..121 {
        rig.entry(Duration::from_secs(1), Vec::new());
        feed(&mut rig, "b", [time, time], 1).unwrap();
        let retry = Command::Retry { bookmark: Some("a".into()), latest: 160 };
        assert_eq!(rig.send(retry), Err(held_up.clone()));
    }
    feed(&mut rig, "b", [121, 200], TOO_MANY_EDGES).unwrap();
    assert_eq!(feed(&mut rig, "b", [200, 201], 1), Err(Refusal::Ahead("a".into())));
    assert_eq!(feed(&mut rig, "a", [150, 160], 1).unwrap().clock, Some(150));
}

#[test]
fn paused_feeds_make_no_epoch_until_a_restore_has_given_them_their_time_again() {
    let mut rig = with_feeds();
    let epoch = feed(&mut rig, "a", [110, 150], 1).unwrap().epoch;
    let restore = Command::Restore { cluster: ClusterId(77), overruled: Default::default() };
    for command in [Command::PauseFeeds, restore] {
        rig.must(command);
        for _ in 0..IDLE_AFTER.as_secs() {
            assert_eq!(rig.state().newest(), epoch);
            rig.entry(Duration::from_secs(1), Vec::new());
        }
    }
    assert_eq!(status(&mut rig).time, Some(150));
}

#[test]
fn a_feed_is_not_idle_while_it_writes_records_without_times() {
    let mut rig = with_feeds();
    feed(&mut rig, "a", [110, 110], 1).unwrap();
    for (edges, clock) in [(1, 110), (0, 150)] {
        for _ in 0..2 * IDLE_AFTER.as_secs() {
            feed(&mut rig, "b", [150, 150], 1).unwrap();
            let bookmark = Some(BookmarkMove { name: "a".into(), from: vec![], to: vec![] });
            let commit = Commit { bookmark, edges, rows: 0, ..rig.stored(&[0], &[0, 1, 2]) };
            rig.commit(&commit).unwrap();
            rig.entry(Duration::from_secs(1), Vec::new());
        }
        assert_eq!(status(&mut rig).time, Some(clock));
    }
}

#[test]
fn a_feed_that_has_never_given_a_time_goes_idle_although_it_writes_edges() {
    let mut rig = with_feeds();
    for _ in 0..2 * IDLE_AFTER.as_secs() {
        feed(&mut rig, "b", [150, 150], 1).unwrap();
        let bookmark = Some(BookmarkMove { name: "a".into(), from: vec![], to: vec![] });
        let commit = Commit { bookmark, edges: 1, ..rig.stored(&[0], &[0, 1, 2]) };
        rig.commit(&commit).unwrap();
        rig.entry(Duration::from_secs(1), Vec::new());
    }
    assert_eq!(status(&mut rig).time, Some(150));
}

/// Writes rows without times.
fn undated(rig: &mut Rig, name: &str, rows: u64) -> Result<Ack, Refusal> {
    let bookmark = Some(BookmarkMove { name: name.into(), from: vec![], to: vec![] });
    let groups = vec![(TableId::ROWS, false)];
    let commit = Commit { bookmark, edges: 0, rows, groups, ..rig.stored(&[0], &[0, 1, 2]) };
    rig.commit(&commit)
}

/// For twice `IDLE_AFTER`, the feed `a` writes rows without times, and `b` edges of this time.
fn load_beside(rig: &mut Rig, time: i64) {
    for _ in 0..2 * IDLE_AFTER.as_secs() {
        undated(rig, "a", 1).unwrap();
        feed(rig, "b", [time, time], 1).unwrap();
        rig.entry(Duration::from_secs(1), Vec::new());
    }
}

#[test]
fn a_feed_that_begins_with_rows_without_times_is_not_passed() {
    let mut rig = with_feeds();
    load_beside(&mut rig, 150);
    assert_eq!(feed(&mut rig, "a", [110, 110], 1).unwrap().clock, Some(100));
    assert_eq!(status(&mut rig).time, Some(110));
}

#[test]
fn a_feed_that_only_writes_rows_without_times_stops_no_other_and_fills_no_memory() {
    for is_its_own in [false, true] {
        let mut rig = with_feeds();
        load_beside(&mut rig, 150);
        if is_its_own {
            undated(&mut rig, "a", TOO_MANY_ROWS).unwrap();
            undated(&mut rig, "a", 1).unwrap();
        } else {
            feed(&mut rig, "b", [150, 150], TOO_MANY_EDGES).unwrap();
            assert_eq!(feed(&mut rig, "b", [150, 150], 1), Err(Refusal::Ahead("a".into())));
        }
        assert_eq!(status(&mut rig).time, Some(150));
        load_beside(&mut rig, 160);
        assert_eq!(status(&mut rig).time, Some(160));
    }
}

#[test]
fn a_write_without_times_does_not_wait_for_good_in_a_copy() {
    let mut original = with_feeds();
    feed(&mut original, "b", [150, 150], 1).unwrap();
    let mut rig = begun(None, None);
    rig.must(Command::ImportClock(status(&mut original)));
    rig.must(rig.import(1, &[0, 1, 2]));
    let wait = |rig: &mut Rig| {
        (0..IDLE_AFTER.as_secs()).for_each(|_| drop(rig.entry(Duration::from_secs(1), Vec::new())));
    };
    undated(&mut rig, "labels", TOO_MANY_ROWS).unwrap();
    wait(&mut rig);
    assert_eq!(undated(&mut rig, "labels", 1), Err(Refusal::Ahead("a".into())));
    wait(&mut rig);
    assert_eq!(undated(&mut rig, "labels", 1).unwrap().clock, Some(150));
}

#[test]
fn a_copy_knows_that_a_feeds_rows_no_longer_count() {
    let mut original = with_feeds();
    load_beside(&mut original, 150);
    undated(&mut original, "a", TOO_MANY_ROWS).unwrap();
    undated(&mut original, "a", 1).unwrap();
    let mut rig = begun(None, None);
    rig.must(Command::ImportClock(status(&mut original)));
    rig.must(rig.import(1, &[0, 1, 2]));
    load_beside(&mut rig, 160);
    assert_eq!(status(&mut rig).time, Some(160));
}
