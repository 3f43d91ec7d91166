//! Sealed steps: their memory, their files, and which of their rows stay in memory.

use shoal_graph::*;
use shoal_types::mix;
use tempfile::TempDir;

use crate::model::{PARTITION, schema};

const NODES: u32 = 1200;
const ROW_BYTES: usize = 4096;
const DAY: Time = 100;

/// A replica in which a quarter of the nodes get a new row during each day.
struct Days {
    replica: Replica,
    dir: TempDir,
    nodes: Vec<Handle>,
}

/// When a node gets a row during a day, if it does.
fn written(slot: u32, day: Time) -> Option<Time> {
    let chance = mix(u64::from(slot) << 32 | day as u64);
    (day == 0 || chance.is_multiple_of(4)).then_some(day * DAY - (chance >> 8) as Time % DAY)
}

fn row(slot: u32, day: Time) -> Vec<u8> {
    (Time::from(slot) << 32 | day).to_le_bytes().repeat(ROW_BYTES / 8)
}

impl Days {
    /// The clock is just after the day `today`, and the rows of one more day are ahead of it.
    fn new(today: Time, window_days: Option<Time>) -> Self {
        Self::with_step(today, window_days, DAY)
    }

    fn with_step(today: Time, window_days: Option<Time>, row_step: i64) -> Self {
        Self::imported(today, window_days, row_step, |_| ())
    }

    fn imported(
        today: Time,
        window_days: Option<Time>,
        row_step: i64,
        prepare: fn(&mut SegmentWriter),
    ) -> Self {
        let (window, first_clock) = (window_days.map(|days| days * DAY), today * DAY + 1);
        let timed = Timed { window, row_step, first_clock, ..Timed::default() };
        let schema = Schema { timed: Some(timed), ..schema(ROW_BYTES as u32 / 2, Repeats::Keep) };
        let dir = tempfile::tempdir().unwrap();
        let mut writer = SegmentWriter::create(dir.path(), &schema, PARTITION).unwrap();
        prepare(&mut writer);
        for slot in 0..NODES {
            let rows =
                (0..=today + 1).filter_map(|day| Some((written(slot, day)?, row(slot, day))));
            let rows = Vec::from_iter(rows);
            writer
                .push_node_versions(NodeId(slot.into()), rows.iter().map(|it| (it.0, &it.1[..])))
                .unwrap();
            writer.push_list(&[]).unwrap();
        }
        writer.finish().unwrap().install(dir.path()).unwrap();
        let nodes = (0..NODES).map(|slot| schema.owners().handle(PARTITION, slot.into())).collect();
        Self { replica: Replica::open(dir.path()).unwrap(), dir, nodes }
    }

    fn live_through(&self, day: Time) {
        let slots = || (0..NODES).filter(|&slot| written(slot, day).is_some());
        let part = Part::from(RowsPart {
            nodes: slots().map(|slot| self.nodes[slot as usize]).collect(),
            rows: slots().flat_map(|slot| row(slot, day)).collect(),
            row_times: slots().map(|_| day * DAY).collect(),
            ..Default::default()
        });
        let epoch = self.replica.applied().next();
        self.replica.apply_at(epoch, day * DAY + 1, [&part]).unwrap();
        self.replica.retain(epoch, &[]);
        self.replica.compact(&mut |_| ()).unwrap();
        while self.replica.wants_compaction() {
            self.replica.compact(&mut |_| ()).unwrap();
        }
    }

    /// Checks every node's row as of a day, and returns how many reads that asked of the disk.
    fn read(&self, day: Time) -> u64 {
        self.read_first(NODES, day)
    }

    fn read_first(&self, count: u32, day: Time) -> u64 {
        let view = self.replica.view(self.replica.applied()).unwrap();
        let (times, mut slot) = (vec![day * DAY + DAY / 2; count as usize], 0);
        let mut rows = view.rows_as_of(&self.nodes[..count as usize], &times);
        take_disk_reads();
        let check = |id, found: &[u8]| {
            let since = (0..=day).rfind(|&day| written(slot, day).is_some()).unwrap();
            assert!(id == NodeId(slot.into()) && found == row(slot, since), "{slot} on day {day}");
            slot += 1;
        };
        rows.for_each(usize::MAX, check).unwrap();
        take_disk_reads()
    }

    /// Does what a server does twice a second.
    fn tick(&self) {
        self.replica.count_tick(self.replica.has_old_rows_on_disk());
        self.replica.evict(self.replica.applied());
        self.replica.warm(u64::MAX).unwrap();
    }

    /// Says that a loader is reading these days, and will read the day after each.
    fn announce(&self, days: &[Time]) {
        let of = |day: Time| day * DAY..(day + 1) * DAY;
        let cursors =
            days.iter().map(|&day| TimeCursor { now: of(day), next: of(day + 1) }).collect();
        let table = self.replica.schema().group().table;
        self.replica.expect(table, &Outlook { loader: 1, cursors }, None, NODES as usize);
    }

    fn files(&self, kind: &str) -> Vec<FileEntry> {
        let all = self.replica.checkpoint().manifest().files.clone();
        all.into_iter().filter(|it| it.name.split('.').next() == Some(kind)).collect()
    }

    /// Runs `reads` while the files of rows hold only zeros, so that any use of them fails.
    fn without_disk(&self, reads: impl FnOnce()) {
        let files = ["rows", "versions", "sealed"].into_iter().flat_map(|kind| self.files(kind));
        let paths = files.map(|file| self.dir.path().join(file.name));
        let saved = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
        saved.iter().for_each(|(bytes, path)| std::fs::write(path, vec![0; bytes.len()]).unwrap());
        reads();
        saved.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    }
}

#[test]
fn an_import_seals_its_steps_and_their_index_takes_under_two_bytes_a_version() {
    let days = Days::new(70, None);
    let (replica, manifest) = (&days.replica, Manifest::read(days.dir.path()).unwrap());
    let ended = |day| (0..NODES).filter(|&slot| written(slot, day).is_some()).count() as u64;
    assert_eq!(replica.sealed_versions(), (1..=70).map(ended).sum::<u64>());
    assert_eq!(replica.row_versions(), u64::from(NODES) + ended(71));
    assert_eq!(days.files("sealed").len(), 70);
    let unsealed = 24 * (u64::from(NODES) + replica.row_versions().next_multiple_of(8));
    assert!(replica.row_memory().index_bytes - unsealed < 2 * replica.sealed_versions());
    let footprint = manifest.footprint(days.dir.path()).unwrap();
    // The estimate allows for a directory, which this replica lacks.
    let fixed = replica.fixed_bytes() + 16 * u64::from(NODES);
    assert!(footprint.abs_diff(fixed) < footprint / 50, "{footprint}, {fixed}");

    [0, 1, 63, 64, 65, 70, 71].into_iter().for_each(|day| _ = days.read(day));
    days.tick();
    assert!(!replica.is_cold());
    days.without_disk(|| (0..=71).for_each(|day| _ = days.read(day)));
    replica.scrub_memory(&mut |_| ()).unwrap();
}

#[test]
fn steps_are_sealed_as_the_clock_passes_them_and_deleted_as_they_leave_the_window() {
    let mut days = Days::new(4, Some(5));
    for day in 6..20 {
        days.live_through(day);
        days.tick();
        if day % 5 == 0 {
            days.replica = Replica::open(days.dir.path()).unwrap();
        }
        (day - 4..=day).for_each(|day| _ = days.read(day));
    }
    assert_eq!(days.files("sealed").len(), 5);
    assert_eq!(days.replica.row_versions(), u64::from(NODES));
    assert!(days.replica.stats().disk_bytes < 4 * u64::from(NODES) * ROW_BYTES as u64);
}

#[test]
fn the_next_day_is_loaded_ahead_and_old_reads_evict_none_of_the_newest_rows() {
    let (days, limit) = (Days::new(30, None), 7 * u64::from(NODES) / 2 * ROW_BYTES as u64);
    days.replica.limit_row_memory(limit);
    while days.replica.is_too_cold_to_serve() {
        days.replica.warm(1).unwrap();
    }
    assert!(days.replica.is_cold() && days.replica.has_old_rows_on_disk());
    days.tick();
    for day in 2..12 {
        days.announce(&[day]);
        for _ in 0..4 {
            (0..4).for_each(|_| _ = days.read(day));
            days.tick();
        }
        assert_eq!(days.read(day + 1), 0, "day {day}");
        assert!(days.replica.row_memory().used_bytes <= limit);
    }
    days.without_disk(|| [11, 12].into_iter().for_each(|day| _ = days.read(day)));
    for round in 0..6 {
        (0..6).for_each(|at| _ = days.read((5 * at + round) % 30));
        days.tick();
    }
    days.without_disk(|| _ = days.read(31));
    days.replica.scrub_memory(&mut |_| ()).unwrap();

    days.replica.limit_row_memory(limit / 2);
    (0..2).for_each(|_| days.tick());
    assert!(days.replica.row_memory().used_bytes <= limit / 2 + limit / 50);
}

#[test]
fn four_cursors_get_the_rows_that_they_read_in_place_of_newest_rows_that_nobody_reads() {
    // Not even the newest rows fit. A tenth of the nodes are read, as of four days and now.
    let (days, read) = (Days::new(60, None), NODES / 10);
    let limit = 7 * u64::from(NODES) / 8 * ROW_BYTES as u64;
    days.replica.limit_row_memory(limit);
    days.tick();
    for step in 0..10 {
        let cursors = [2, 14, 26, 38].map(|first| first + step);
        days.announce(&cursors);
        let read_all =
            || cursors.iter().chain(&[61]).map(|&day| days.read_first(read, day)).sum::<u64>();
        assert!(read_all() == 0 || step < 3, "step {step}");
        for _ in 0..4 {
            read_all();
            days.tick();
        }
        assert!(days.replica.row_memory().used_bytes <= limit);
    }
    days.replica.scrub_memory(&mut |_| ()).unwrap();
}

#[test]
fn a_flipped_bit_in_any_sealed_file_is_damage_and_never_an_answer() {
    let days = Days::new(3, None);
    for kind in ["sealed", "sealed-slots", "sealed-steps"] {
        let path = days.dir.path().join(&days.files(kind)[0].name);
        let sound = std::fs::read(&path).unwrap();
        let mut flipped = sound.clone();
        flipped[20] ^= 1;
        std::fs::write(&path, flipped).unwrap();
        assert!(matches!(days.replica.scrub(&mut |_| ()), Err(StoreError::Damaged(_))));
        match Replica::open(days.dir.path()) {
            Err(error) => assert!(kind != "sealed" && matches!(error, StoreError::Damaged(_))),
            Ok(replica) => {
                let (view, times) = (replica.view(Epoch::IMPORT).unwrap(), vec![0; NODES as usize]);
                let read = view.rows_as_of(&days.nodes, &times).append(usize::MAX, &mut Vec::new());
                assert!(kind == "sealed" && matches!(read, Err(ReadError::Damaged(_))));
            }
        }
        std::fs::write(&path, sound).unwrap();
    }
}

#[test]
fn short_steps_are_sealed_in_spans_which_are_loaded_ahead_and_leave_the_window() {
    let days = Days::with_step(30, Some(40), 1);
    let replica = &days.replica;
    let settle = |clock| {
        let epoch = replica.applied().next();
        replica.apply_at(epoch, clock, []).unwrap();
        replica.retain(epoch, &[]);
        replica.compact(&mut |_| ()).unwrap();
        while let work @ Some(_) =
            replica.due_rewrite(RowPolicy { has_spans: true, ..RowPolicy::default() })
        {
            replica.save_alone(work, &mut |_| ()).unwrap();
            replica.tidy(&mut |_| ()).unwrap();
        }
    };
    let read = |day: Time| {
        let (view, times) =
            (replica.view(replica.applied()).unwrap(), vec![day * DAY; NODES as usize]);
        let check = |id: NodeId, found: &[u8]| {
            let since = (0..=day).rfind(|&day| written(id.0 as u32, day).is_some()).unwrap();
            assert!(found == row(id.0 as u32, since));
        };
        view.rows_as_of(&days.nodes, &times).for_each(usize::MAX, check).unwrap();
    };
    replica.limit_row_memory(4 * u64::from(NODES) * ROW_BYTES as u64);
    settle(31 * DAY + 1);
    assert!(replica.row_versions() < u64::from(NODES) + 256);
    let ends: u64 = days.files("sealed-ends").iter().map(|file| file.bytes).sum();
    assert!(ends < 2 * replica.sealed_versions());

    days.announce(&[9]);
    for _ in 0..6 {
        (0..4).for_each(|_| read(9));
        days.tick();
    }
    days.without_disk(|| [9, 10].into_iter().for_each(read));
    replica.scrub_memory(&mut |_| ()).unwrap();
    let all = replica.sealed_versions();
    settle(65 * DAY);
    assert!(replica.sealed_versions() < all / 4);
    (25..=31).for_each(read);
}

#[test]
fn an_import_seals_short_steps_in_spans_and_answers_as_one_that_does_not() {
    let (plain, sealed) =
        (Days::with_step(35, None, 1), Days::imported(35, None, 1, SegmentWriter::seal_spans));
    assert!(sealed.files("sealed-ends").len() > 32 && plain.replica.sealed_versions() == 0);
    assert!(sealed.replica.row_versions() < u64::from(NODES) * 3 / 2);
    assert_eq!(
        sealed.replica.row_versions() + sealed.replica.sealed_versions(),
        plain.replica.row_versions()
    );
    for time in (0..=37 * DAY).step_by(73) {
        let [expected, found] = [&plain, &sealed].map(|days| {
            let (view, mut rows) = (days.replica.view(Epoch::IMPORT).unwrap(), Vec::new());
            view.rows_as_of(&days.nodes, &vec![time; NODES as usize])
                .append(usize::MAX, &mut rows)
                .unwrap();
            rows
        });
        assert!(found == expected, "as of {time}");
    }
}
