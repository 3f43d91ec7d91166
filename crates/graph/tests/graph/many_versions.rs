//! The index of row versions is loaded and pruned with little memory besides its own.

use shoal_graph::*;
use tempfile::TempDir;

use crate::model::{PARTITION, schema};

const RECORD_BYTES: u64 = 24;
/// What the index takes for each block of 32 nodes that is awake, besides their pages.
const BLOCK_BYTES: u64 = 8 + 32 * 24;

/// A replica whose nodes have one version for each of the days up to `today`.
struct Daily {
    replica: Replica,
    dir: TempDir,
    nodes: Vec<Handle>,
}

fn row(node: usize, day: i64) -> [u8; 8] {
    ((node as i64) << 32 | day).to_le_bytes()
}

impl Daily {
    /// The window begins on the first day.
    fn new(nodes: u32, today: i64) -> Self {
        let timed =
            Timed { window: Some(today), row_step: 1, first_clock: today, ..Timed::default() };
        let schema = Schema { timed: Some(timed), ..schema(4, Repeats::Keep) };
        let dir = tempfile::tempdir().unwrap();
        let mut writer = SegmentWriter::create(dir.path(), &schema, PARTITION).unwrap();
        for slot in 0..nodes {
            let rows = Vec::from_iter((0..=today).map(|day| row(slot as usize, day)));
            let rows = (0..).zip(rows.iter().map(|row| &row[..]));
            writer.push_node_versions(NodeId(slot.into()), rows).unwrap();
            writer.push_list(&[]).unwrap();
        }
        writer.finish().unwrap().install(dir.path()).unwrap();
        let handle = |slot| Handle::imported(schema.owners().index_of(PARTITION, slot).unwrap());
        let nodes = (0..nodes).map(handle).collect();
        let replica = Replica::open(dir.path()).unwrap();
        replica.limit_row_memory(0);
        Self { replica, dir, nodes }
    }

    fn index_bytes(&self) -> u64 {
        self.replica.row_memory().index_bytes
    }

    /// What it holds and what it has been promised.
    fn committed_bytes(&self) -> u64 {
        self.index_bytes() + self.replica.owed().memory
    }

    /// Moves the clock, and lets the earlier epochs expire.
    fn move_clock(&self, day: i64) {
        let epoch = self.replica.applied().next();
        self.replica.apply_at(epoch, day, [&Part::default()]).unwrap();
        self.replica.save_alone(None, &mut |_| ()).unwrap();
        self.replica.retain(epoch, &[]);
        self.replica.evict(epoch);
    }

    fn view(&self) -> View {
        self.replica.view(self.replica.applied()).unwrap()
    }

    fn check(&self, view: &View, day: i64) {
        let (mut read, days) = (Vec::new(), vec![day; self.nodes.len()]);
        view.rows_as_of(&self.nodes, &days).append(usize::MAX, &mut read).unwrap();
        let expected = (0..self.nodes.len()).map(|node| row(node, day));
        assert!(read.chunks(16).map(|cell| &cell[8..]).eq(expected), "day {day}");
    }
}

#[test]
fn opening_makes_each_page_once_and_takes_what_was_foretold() {
    for (nodes, today, room) in [(3000, 32, 48), (3000, 63, 72), (1, 200_000, 228_600)] {
        let daily = Daily::new(nodes, today);
        let page_bytes = daily.index_bytes() - u64::from(nodes.div_ceil(32)) * BLOCK_BYTES;
        assert_eq!(page_bytes, u64::from(nodes) * room * RECORD_BYTES);
        [0, 1, today / 2, today].into_iter().for_each(|day| daily.check(&daily.view(), day));

        let manifest = Manifest::read(daily.dir.path()).unwrap();
        let footprint = manifest.footprint(daily.dir.path()).unwrap();
        let spare_bytes = page_bytes - u64::from(nodes) * (today as u64 + 1) * RECORD_BYTES;
        assert_eq!(footprint, manifest.least_footprint() + spare_bytes);
        assert!(footprint.abs_diff(daily.replica.fixed_bytes()) < page_bytes / 20);
        assert_eq!(daily.replica.owed().memory, room * RECORD_BYTES);
    }
}

#[test]
fn pruning_builds_no_second_index_and_waits_for_a_slow_reader() {
    for expired in [1, 25] {
        let daily = Daily::new(20_000, 64);
        let (before, all) = (daily.index_bytes(), daily.replica.row_versions());
        daily.move_clock(64 + expired);
        let compact = || {
            let check = &mut |_| assert!(daily.index_bytes() <= before + before / 8);
            daily.replica.compact(check).unwrap();
            check(0);
        };
        let view = daily.view();
        (0..3).for_each(|_| compact());
        daily.check(&view, expired);
        drop(view);
        compact();
        assert_eq!(daily.replica.row_versions(), all - 20_000 * expired as u64);
        [expired, 40, 64].into_iter().for_each(|day| daily.check(&daily.view(), day));
    }
}

#[test]
fn the_expiry_of_one_version_does_not_take_the_room_for_writes() {
    let daily = Daily::new(20_000, 64);
    let before = daily.committed_bytes();
    daily.move_clock(65);
    (0..10).for_each(|_| daily.replica.compact(&mut |_| ()).unwrap());
    assert_eq!(daily.replica.row_versions(), 20_000 * 64);
    assert!(daily.committed_bytes() <= before + before / 8);
}

#[test]
fn a_restart_is_owed_the_pruned_versions_that_are_still_in_the_files() {
    let daily = Daily::new(20_000, 64);
    daily.move_clock(64 + 28);
    (0..20).for_each(|_| daily.replica.compact(&mut |_| ()).unwrap());
    let reopened = Replica::open(daily.dir.path()).unwrap();
    assert!(reopened.row_versions() > daily.replica.row_versions());
    assert!(reopened.row_memory().index_bytes <= daily.committed_bytes());
}

#[test]
fn a_very_long_history_is_owed_one_copy_and_lies_in_files_of_bounded_length() {
    for versions in [(1 << 21) + 100, 1 << 21] {
        let daily = Daily::new(1, versions - 1);
        let owed = daily.replica.owed().memory;
        assert!(owed < versions as u64 * RECORD_BYTES * 7 / 6);
        assert!(daily.index_bytes() - owed <= BLOCK_BYTES + 7 * RECORD_BYTES);
        let files = Manifest::read(daily.dir.path()).unwrap().files;
        assert!(files.iter().all(|file| file.bytes <= (1 << 21) * 48));
    }
}

#[test]
fn a_restart_takes_no_room_from_histories_that_were_pruned() {
    let daily = Daily::new(20_000, 60);
    for day in 61..=200 {
        let rows = (0..daily.nodes.len()).flat_map(|node| row(node, day)).collect();
        let times = vec![day; daily.nodes.len()];
        let part = Part::from(RowsPart {
            nodes: daily.nodes.clone(),
            rows,
            row_times: times,
            ..Default::default()
        });
        daily.replica.apply_at(daily.replica.applied().next(), day, [&part]).unwrap();
        if day % 20 == 0 {
            daily.move_clock(day);
            (0..20).for_each(|_| daily.replica.compact(&mut |_| ()).unwrap());
        }
    }
    let reopened = Replica::open(daily.dir.path()).unwrap();
    let committed = reopened.row_memory().index_bytes + reopened.owed().memory;
    assert_eq!(reopened.row_versions(), 20_000 * 61);
    assert!(committed <= 20_000 * 74 * RECORD_BYTES, "{committed}");
}
