//! Neighbor lists whose history is on disk: what they take, what they read, and damage to them. `random_histories`
//! compares their answers with the model's.

use shoal_graph::*;

use crate::damage::flip;
use crate::model::{Pair, check_all, timed_schema};

const SEALED_IMPORT: u64 = 1;
const OLD_IMPORT: u64 = 3;

fn files(replica: &Replica, kind: &str) -> Vec<FileEntry> {
    let mut files = replica.checkpoint().manifest().files.clone();
    files.retain(|file| file.name.split('.').next() == Some(kind));
    files
}

fn limit(replica: &Replica, bytes: u64) {
    replica.limit_list_memory(bytes);
    replica.evict(Epoch::IMPORT);
    replica.warm(u64::MAX).unwrap();
}

/// Draws from every list within a range of times, and returns how many reads of the disk that took.
fn reads(pair: &Pair, since: Time, until: Time) -> u64 {
    let (view, nodes) = (pair.replica.view(pair.replica.applied()).unwrap(), &pair.model.handles);
    let (seeds, window) = (&vec![7; nodes.len()], Some(until - since));
    let subgraphs =
        Some(Subgraphs { seeds, until: &vec![until; nodes.len()], window, last: false });
    take_disk_reads();
    let draw = Draw { seed: 0, fanout: Fanout::ALL, limit: usize::MAX, subgraphs };
    view.draw_with(nodes, draw, &mut vec![], &mut vec![], None).unwrap();
    take_disk_reads()
}

/// About 12 MB of entries, with times from 0 to 100.
fn long_history() -> Pair {
    Pair::sealing(1 << 19, timed_schema(None, false), &[60_000; 8], SEALED_IMPORT)
}

#[test]
fn an_import_opens_without_its_history_and_an_older_one_is_sealed_once_that_is_allowed() {
    let pairs = [SEALED_IMPORT, OLD_IMPORT]
        .map(|seed| Pair::sealing(1 << 17, timed_schema(None, false), &[300; 100], seed));
    let unsealed = pairs[1].replica.fixed_bytes();
    assert!(Replica::open(pairs[1].dir.path()).unwrap().due_merge(false).is_none());
    pairs[1].keep_up();
    for pair in pairs {
        limit(&pair.replica, 0);
        assert!(pair.replica.fixed_bytes() + pair.replica.list_memory().used_bytes < unsealed / 10);
        pair.check_all();
    }
}

#[test]
fn sealing_an_older_import_takes_little_more_disk_and_none_while_that_is_short() {
    let pair = Pair::sealing(1 << 19, timed_schema(None, false), &[1500; 100], OLD_IMPORT);
    let (replica, before) = (&pair.replica, pair.replica.stats().disk_bytes);
    replica.set_disk_short(true);
    assert_eq!(replica.due_merge(false), None);
    replica.set_disk_short(false);
    while replica.due_merge(false).is_some() {
        replica.merge(&mut |_| ()).unwrap();
        assert!(replica.stats().disk_bytes < before + before / 4);
    }
    assert!(replica.fixed_bytes() < before / 10);
}

#[test]
fn a_reader_that_goes_slice_by_slice_finds_the_next_one_loaded() {
    let pair = long_history();
    let room = pair.replica.list_memory().all_bytes / 3;
    for until in 10..90 {
        limit(&pair.replica, room);
        assert_eq!(reads(&pair, until - 5, until) > 0, until == 10, "as of {until}");
        assert!(pair.replica.list_memory().focus_bytes < 2 * room);
    }
}

/// Says that a loader's cursors are at these times, and does what a server does twice a second.
fn announce(replica: &Replica, loader: u64, times: &[Time], window: i64) {
    let cursor = |&at: &Time| TimeCursor { now: at..at + 1, next: at + 1..at + 2 };
    let outlook = Outlook { loader, cursors: times.iter().map(cursor).collect() };
    replica.expect(replica.schema().relation().table, &outlook, Some(window), 1000);
    replica.count_tick(true);
    replica.evict(Epoch::IMPORT);
    replica.warm(u64::MAX).unwrap();
}

#[test]
fn two_jobs_with_two_cursors_each_need_memory_only_for_the_days_of_their_windows() {
    // Each cursor needs four times of a hundred, but the segments that it touches would not fit.
    let pair = long_history();
    let room = pair.replica.list_memory().all_bytes / 4;
    limit(&pair.replica, room);
    for step in 0..16 {
        let cursors = [5, 25, 45, 65].map(|first| first + step);
        let mut from_disk = 0;
        for (job, own) in (0..).zip(cursors.chunks(2)) {
            announce(&pair.replica, job, own, 2);
            from_disk += own.iter().map(|&at| reads(&pair, at - 2, at)).sum::<u64>();
        }
        assert_eq!(from_disk > 0, step == 0, "step {step}");
        assert!(step < 2 || pair.replica.list_memory().wishes[Tier::Slices] < room);
        assert!(pair.replica.list_memory().used_bytes <= room + (6 << 20));
    }
    let view = pair.replica.view(pair.replica.applied()).unwrap();
    [20, 40, 60, 80].into_iter().for_each(|at| pair.model.check_slice(&view, &(at..at + 2), 2));
    pair.check_all();
    pair.replica.scrub_memory(&mut |_| ()).unwrap();
}

#[test]
fn announced_lists_that_are_not_read_are_not_loaded_and_those_of_a_dead_job_are_freed() {
    let pair = long_history();
    let (replica, all) = (&pair.replica, pair.replica.list_memory().all_bytes);
    limit(replica, all / 2);
    announce(replica, 1, &[50], 20);
    assert_eq!(replica.list_memory().used_bytes, 0);
    reads(&pair, 30, 50);
    announce(replica, 1, &[50], 20);
    assert!(replica.list_memory().wishes[Tier::Slices] > all / 5 && reads(&pair, 30, 50) == 0);

    // A lower limit trims it to the present slice, and then takes it.
    announce(replica, 1, &[50], 20);
    limit(replica, all * 27 / 100);
    assert_eq!(reads(&pair, 30, 50), 0);
    (0..100).for_each(|_| announce(replica, 2, &[], 0));
    assert_eq!(replica.list_memory().wishes[Tier::Slices], 0);
}

#[test]
fn a_missing_slice_is_urgent_and_waits_until_its_memory_is_really_free() {
    let pair = long_history();
    let (replica, all) = (&pair.replica, pair.replica.list_memory().all_bytes);
    limit(replica, all / 2);
    replica.allow_slices(0, 0);
    announce(replica, 1, &[50], 20);
    assert!(reads(&pair, 30, 50) > 0);
    announce(replica, 1, &[50], 20);
    assert!(!replica.lacks_slices());
    replica.allow_slices(all, 0);
    assert!(replica.lacks_slices());
    replica.warm(u64::MAX).unwrap();
    assert!(reads(&pair, 30, 50) == 0 && !replica.lacks_slices());
}

#[test]
fn with_an_overdraft_a_cursor_moves_on_in_the_memory_of_its_slices_alone() {
    let steps_on_disk = |overdraft_share: u64| {
        let pair = long_history();
        let (replica, all) = (&pair.replica, pair.replica.list_memory().all_bytes);
        // The window, the present slice and the next are 22 times of a hundred.
        limit(replica, all * 24 / 100);
        let is_on_disk = |&at: &Time| {
            replica.allow_slices(all, overdraft_share * all / 4);
            announce(replica, 1, &[at], 20);
            reads(&pair, at - 20, at) > 0
        };
        (30..60).filter(is_on_disk).count()
    };
    assert_eq!(steps_on_disk(1), 1);
    assert!(steps_on_disk(0) > 10);
}

#[test]
fn a_reader_of_the_past_evicts_nothing_that_the_newest_graph_needs() {
    // With no room for whole segments, the newest graph has single pages.
    for room in [0, 3 << 20] {
        let pair = long_history();
        for round in 0..6 {
            limit(&pair.replica, room);
            assert!(reads(&pair, 92, 100) == 0 || round < 2, "{room} bytes");
            assert!((0..3).map(|_| reads(&pair, 0, 85)).min() > Some(0));
        }
    }
}

#[test]
fn applying_reads_no_segment_and_the_window_deletes_them_but_for_pins() {
    let mut pair = Pair::sealing(8000, timed_schema(Some(100), false), &[100; 20], SEALED_IMPORT);
    let imported = files(&pair.replica, "segment");
    limit(&pair.replica, 0);
    let all = [imported.clone(), files(&pair.replica, "tally")].concat();
    let paths = Vec::from_iter(all.iter().map(|it| pair.dir.path().join(&it.name)));
    paths.iter().for_each(|path| flip(path, 0));
    take_disk_reads();
    (0..5).for_each(|_| drop(pair.write(1, 1, 50)));
    assert_eq!(take_disk_reads(), 0);
    paths.iter().for_each(|path| flip(path, 0));

    let pin = pair.replica.applied();
    while pair.model.clock(pair.replica.applied()) < 600 {
        pair.write(0, 0, 100);
        pair.replica.retain(pair.replica.applied(), &[pin]);
        pair.keep_up();
    }
    pair.check_all();
    let (with_pin, held) = (pair.replica.list_memory().all_bytes, pair.replica.held_by_pins()[0].1);
    pair.replica.retain(pair.replica.applied(), &[]);
    pair.keep_up();
    let left = pair.replica.list_memory().all_bytes;
    // The steps that delete them may also join small segments, which changes their padding.
    assert!(
        (with_pin - left).abs_diff(held) <= 2 * PAGE_BYTES as u64 && held < 3 * left,
        "{with_pin}, {held}, {left}"
    );
    assert!(files(&pair.replica, "segment").iter().all(|it| !imported.contains(it)));
    assert_eq!(pair.replica.held_by_pins(), []);
}

#[test]
fn the_count_of_edges_is_exact_wherever_the_window_begins_in_a_long_segment() {
    let mut pair =
        Pair::sealing(1 << 23, timed_schema(Some(200_000), false), &[0; 4], SEALED_IMPORT);
    let mut part = pair.model.part(&mut pair.random, 0, 0, 20_000);
    let edges = &mut part.lists[TableId::LISTS].edges;
    (edges.times, edges.known_at) =
        ((0..20_000).map(|at| 100 + at * at / 15_000).collect(), vec![]);
    pair.apply(&part);
    pair.keep_up();
    assert!(files(&pair.replica, "tally")[0].bytes > 4 * PAGE_BYTES as u64);
    pair.wait(173_000);
    for step in 0..240 {
        pair.wait(step);
        pair.model.check_count(&pair.replica);
    }
}

#[test]
fn a_flipped_bit_is_never_served_loaded_or_sealed_again() {
    let mut pair = Pair::sealing(40_000, timed_schema(Some(90), false), &[60; 7], SEALED_IMPORT);
    (0..3).for_each(|_| drop(pair.write(0, 0, 40)));
    pair.keep_up();
    let open = |pair: &Pair| Replica::open(pair.dir.path()).inspect(|it| it.limit_list_memory(0));
    for kind in ["segment", "tally", "runs"] {
        let mut met = 0;
        for file in files(&pair.replica, kind) {
            let (path, bit) =
                (pair.dir.path().join(&file.name), pair.random.next() % (8 * file.bytes));
            flip(&path, bit);
            assert!(matches!(pair.replica.scrub(&mut |_| ()), Err(StoreError::Damaged(_))));
            match open(&pair).map(|it| (check_all(&pair.model, &it), it)) {
                Err(StoreError::Damaged(_)) => met += 1,
                Ok((Err(ReadError::Damaged(_)), replica)) => {
                    met += 1;
                    replica.limit_list_memory(u64::MAX);
                    assert!(replica.warm(u64::MAX).is_err());
                }
                other => other.unwrap().0.unwrap(),
            }
            flip(&path, bit);
        }
        assert!(met > 0, "{kind}");
    }
    let last = pair.dir.path().join(&files(&pair.replica, "segment").last().unwrap().name);
    (0..2).for_each(|_| drop(pair.write(0, 0, 1)));
    let mut part = pair.model.part(&mut pair.random, 0, 0, 200);
    let edges = &mut part.lists[TableId::LISTS].edges;
    (edges.times, edges.known_at) = (vec![pair.model.clock(pair.replica.applied()); 200], vec![]);
    pair.apply(&part);
    pair.wait(1);
    let seal = || {
        pair.replica.save_alone(Some(Work::Shelf { table: TableId::LISTS, shelf: 0 }), &mut |_| ())
    };
    flip(&last, 0);
    assert!(matches!(seal(), Err(StoreError::Damaged(_))));
    flip(&last, 0);
    seal().unwrap();
    pair.check_all();
}
