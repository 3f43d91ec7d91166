//! The graph's clock.

use std::time::Duration;

use shoal_catalog::*;
use shoal_protocol::status::ClockStatus;
use shoal_protocol::version::Versions;
use shoal_types::{Epoch, PartitionId, Schema, TableId, Timed};

use crate::rig::{Rig, schema};

/// Two partitions, with the clock at 100.
pub fn timed(max_late: Option<i64>, max_jump: Option<i64>) -> Rig {
    imported(begun(15, Timed { max_late, max_jump, ..Timed::default() }))
}

fn imported(mut rig: Rig) -> Rig {
    rig.must(rig.import(1, &[0, 1, 2]));
    rig
}

/// A graph in a `format`, before its import is committed.
fn begun(format: u8, rules: Timed) -> Rig {
    let mut rig = Rig::founded_by(3, Versions { oldest: 14, newest: format });
    let timed = Some(Timed { first_clock: 100, ..rules });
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
    with_feeds_in(15)
}

fn with_feeds_in(format: u8) -> Rig {
    let mut rig = imported(begun(format, Timed { max_jump: Some(100), ..Timed::default() }));
    set_feeds(&mut rig, &["a", "b"]);
    rig
}

fn pass(rig: &mut Rig, time: Duration) {
    (0..time.as_secs()).for_each(|_| drop(rig.entry(Duration::from_secs(1), Vec::new())));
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
    pass(&mut rig, Duration::from_secs(1));
    let epoch = feed(&mut rig, "a", [110, 150], 1).unwrap().epoch;
    for _ in 1..IDLE_AFTER.as_secs() {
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
        let retry = Command::Retry { bookmark: Some("a".into()), latest: 160, active_since: None };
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
    rig.must(Command::PauseFeeds);
    pass(&mut rig, IDLE_AFTER);
    assert_eq!(rig.state().newest(), epoch);
    rig.must(restore);
    for _ in 0..IDLE_AFTER.as_secs() {
        assert_eq!(rig.state().newest(), epoch);
        rig.must(Command::Retry { bookmark: Some("a".into()), latest: 0, active_since: None });
        pass(&mut rig, Duration::from_secs(1));
    }
    assert_eq!(status(&mut rig).time, Some(150));
}

#[test]
fn a_graph_with_feeds_takes_no_record_without_a_time() {
    let mut rig = with_feeds();
    for (has_undated_rows, needed) in [(true, "row_time"), (false, "known_at")] {
        let (has_undated_edges, dated) = (!has_undated_rows, write(&mut rig, 110, 110));
        let commit = Commit { has_undated_rows, has_undated_edges, ..dated };
        set_feeds(&mut rig, &["a"]);
        assert!(matches!(rig.commit(&commit), Err(Refusal::Time(it)) if it.contains(needed)));
        set_feeds(&mut rig, &[]);
        let ack = rig.commit(&commit).unwrap();
        set_feeds(&mut rig, &["a"]);
        assert_eq!(rig.commit(&commit), Ok(ack), "it is acknowledged again");
    }
}

#[test]
fn the_clock_stands_while_every_feed_is_idle_and_what_is_ahead_stays_limited() {
    let mut rig = with_feeds();
    pass(&mut rig, IDLE_AFTER);
    feed(&mut rig, "other", [150, 150], TOO_MANY_EDGES).unwrap();
    assert_eq!(feed(&mut rig, "other", [160, 160], 1), Err(Refusal::FeedsAreIdle));
    rig.must(Command::Stalled { bookmark: None, at: 160 });
    pass(&mut rig, IDLE_AFTER);
    assert_eq!(status(&mut rig).time, Some(100));
    assert_eq!(rig.must(Command::MoveClock(120)), Outcome::Clock(120));
    set_feeds(&mut rig, &[]);
    assert_eq!(feed(&mut rig, "other", [160, 160], 1).unwrap().clock, Some(160));
}

#[test]
fn the_first_feed_to_return_gives_each_other_one_grace_until_that_has_written() {
    let mut rig = with_feeds();
    let mut return_at = |name, time| {
        pass(&mut rig, IDLE_AFTER);
        feed(&mut rig, name, [time, time], 1).unwrap();
        status(&mut rig).time.unwrap()
    };
    assert_eq!(return_at("a", 150), 100);
    assert_eq!(return_at("a", 160), 160, "b has had its grace");
    assert_eq!(return_at("b", 170), 160, "a has not");
    assert_eq!(return_at("a", 180), 170, "b has written since");
}

#[test]
fn a_feed_that_returns_to_no_room_waits_only_for_one_that_has_a_grace() {
    let mut rig = with_feeds();
    feed(&mut rig, "a", [110, 150], 1).unwrap();
    feed(&mut rig, "other", [190, 190], TOO_MANY_EDGES).unwrap();
    pass(&mut rig, IDLE_AFTER);
    assert_eq!(feed(&mut rig, "a", [160, 160], 1), Err(Refusal::Ahead("b".into())));
    pass(&mut rig, IDLE_AFTER);
    assert!(feed(&mut rig, "a", [160, 160], 1).is_ok());
}

#[test]
fn a_write_waits_while_a_node_is_idle_by_its_feed_and_alive_by_the_clock() {
    for (format, waits) in [(14, false), (15, true)] {
        let rules = Timed { window: Some(100), drop_idle: true, ..Timed::default() };
        let mut rig = imported(begun(format, rules));
        set_feeds(&mut rig, &["a", "b"]);
        let mut send = |name: &str, time, active_since| {
            let bookmark = Some(BookmarkMove { name: name.into(), from: vec![], to: vec![] });
            let commit = Commit { bookmark, active_since, ..write(&mut rig, time, time) };
            rig.commit(&commit).err()
        };
        assert_eq!(send("a", 150, 0), None, "it had reached only the clock");
        assert_eq!(send("a", 150, 50), None);
        assert_eq!(send("a", 150, 49), waits.then(|| Refusal::MayBeIdle("b".into())));
        assert_eq!(send("other", 150, 0), None);
        assert_eq!(send("b", 149, 0), None, "the slowest feed never waits");
        assert_eq!(send("b", 150, 49), None);
        assert_eq!(send("a", 150, 49), Some(Refusal::NodesChanged), "the node has gone");
    }
}

// The logs of format 14 are replayed by its rules, under which a graph with feeds took records without times.

#[test]
fn in_format_14_the_clock_follows_every_write_while_all_feeds_are_idle() {
    let mut rig = with_feeds_in(14);
    feed(&mut rig, "other", [150, 150], 1).unwrap();
    pass(&mut rig, IDLE_AFTER);
    assert_eq!(status(&mut rig).time, Some(150));
    feed(&mut rig, "a", [160, 160], 1).unwrap();
    assert_eq!(status(&mut rig).time, Some(160), "and there is no grace");
}

#[test]
fn a_feed_is_not_idle_while_it_writes_records_without_times() {
    let mut rig = with_feeds_in(14);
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
    let mut rig = with_feeds_in(14);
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
fn scoring_has_room_of_its_own_while_a_feed_is_stopped() {
    let mut rig = with_feeds();
    let score = |rig: &mut Rig, has_own_room, edges| {
        let commit = Commit { has_own_room, edges, ..write(rig, 150, 150) };
        rig.commit(&commit).map(drop)
    };
    feed(&mut rig, "b", [150, 150], 1 << 20).unwrap();
    let waits = Err(Refusal::Ahead("a".into()));
    assert_eq!(feed(&mut rig, "b", [150, 150], 1).map(drop), waits);
    assert_eq!(score(&mut rig, false, 1), waits);
    assert_eq!(score(&mut rig, true, 1 << 19), Ok(()));
    assert_eq!(score(&mut rig, true, 1), waits);
    feed(&mut rig, "a", [150, 150], 1).unwrap();
    assert_eq!(score(&mut rig, false, 1), Ok(()));
}

#[test]
fn a_large_write_of_another_feed_takes_none_of_the_room_of_scoring() {
    let (mut rig, waits) = (with_feeds(), Err(Refusal::Ahead("a".into())));
    let score = |rig: &mut Rig, time, edges| {
        let commit = Commit { has_own_room: true, edges, ..write(rig, time, time) };
        rig.commit(&commit).map(drop)
    };
    for time in [150, 160] {
        feed(&mut rig, "b", [time, time], 2_000_000).unwrap();
        assert_eq!(score(&mut rig, time, (1 << 19) - 1), Ok(()));
        assert_eq!(score(&mut rig, time, 1), Ok(()));
        assert_eq!(score(&mut rig, time, 1), waits);
        feed(&mut rig, "a", [time, time], 1).unwrap();
    }
}

#[test]
fn only_feeds_that_lead_wait_for_a_server_that_has_little_room() {
    let mut rig = with_feeds();
    rig.must(Command::SetMemory { by: rig.receipt(0), bytes: 1 << 30 });
    let report = |rig: &mut Rig, spare| {
        let by = rig.receipt(0);
        let news = rig.state().layout.servers[&by.server].news_of_room_ahead(spare);
        news.map(|bytes| rig.must(Command::SetRoomAhead { by, bytes })).is_some()
    };
    assert_eq!(
        [1 << 30, 0, 0, 40 << 20].map(|it| report(&mut rig, it)),
        [false, true, false, false]
    );
    feed(&mut rig, "b", [150, 150], 100_000).unwrap();
    assert_eq!(feed(&mut rig, "b", [151, 151], 1), Err(Refusal::Ahead("a".into())));
    feed(&mut rig, "a", [120, 120], 1).unwrap();
    let scored = Commit { has_own_room: true, edges: 1, ..write(&mut rig, 150, 150) };
    rig.commit(&scored).unwrap();

    assert!(report(&mut rig, 1 << 30));
    feed(&mut rig, "b", [151, 151], 1).unwrap();
}

#[test]
fn a_feed_that_begins_with_rows_without_times_is_not_passed() {
    let mut rig = with_feeds_in(14);
    load_beside(&mut rig, 150);
    assert_eq!(feed(&mut rig, "a", [110, 110], 1).unwrap().clock, Some(100));
    assert_eq!(status(&mut rig).time, Some(110));
}

#[test]
fn a_feed_that_only_writes_rows_without_times_stops_no_other_and_fills_no_memory() {
    for is_its_own in [false, true] {
        let mut rig = with_feeds_in(14);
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
    let mut original = with_feeds_in(14);
    feed(&mut original, "b", [150, 150], 1).unwrap();
    let mut rig = begun(14, Timed::default());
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
    let mut original = with_feeds_in(14);
    load_beside(&mut original, 150);
    undated(&mut original, "a", TOO_MANY_ROWS).unwrap();
    undated(&mut original, "a", 1).unwrap();
    let mut rig = begun(14, Timed::default());
    rig.must(Command::ImportClock(status(&mut original)));
    rig.must(rig.import(1, &[0, 1, 2]));
    load_beside(&mut rig, 160);
    assert_eq!(status(&mut rig).time, Some(160));
}

#[test]
fn removals_wait_once_too_many_are_kept_for_an_idle_feed() {
    let mut rig = with_feeds();
    let remove = |rig: &mut Rig, name: &str, time, removals| {
        let bookmark = Some(BookmarkMove { name: name.into(), from: vec![], to: vec![] });
        let commit = Commit { bookmark, removals, ..write(rig, time, time) };
        rig.commit(&commit).map(drop)
    };
    pass(&mut rig, Duration::from_secs(1));
    feed(&mut rig, "a", [110, 150], 1).unwrap();
    pass(&mut rig, IDLE_AFTER - Duration::from_secs(1));
    assert_eq!((status(&mut rig).time, status(&mut rig).floor), (Some(150), Some(100)));
    remove(&mut rig, "a", 160, 1 << 20).unwrap();
    assert_eq!(remove(&mut rig, "a", 170, 1), Err(Refusal::RemovalsKept("b".into())));
    remove(&mut rig, "b", 120, 1).unwrap();
    assert_eq!(rig.state().log.floor(), 120);
    feed(&mut rig, "b", [120, 165], 1).unwrap();
    assert_eq!((remove(&mut rig, "a", 170, 1), status(&mut rig).floor), (Ok(()), None));
}

#[test]
fn a_graph_from_format_10_without_a_limit_on_jumps_refuses_another_unit() {
    let mut rig = timed(None, None);
    for (time, is_accepted) in [(1_101, false), (1_100, true), (2_200, true), (2_200_000, false)] {
        let write = write(&mut rig, time, time);
        assert_eq!(rig.commit(&write).is_ok(), is_accepted, "{time}");
    }
}
