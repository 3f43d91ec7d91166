//! Rows as of a time, beside a model that keeps every version.

use shoal_graph::*;
use tempfile::TempDir;

use crate::model::{PARTITION, Random, schema};

const STEP: i64 = 10;
const IMPORTED: u32 = 12;

/// An epoch, a time, and a row of eight bytes.
type Version = (Epoch, Time, [u8; 8]);

/// A replica, and every version of each of its nodes.
struct Timeline {
    replica: Replica,
    dir: TempDir,
    nodes: Vec<(Handle, Vec<Version>)>,
    clock: Time,
    random: Random,
}

impl Timeline {
    fn new(seed: u64, window: Option<i64>) -> Self {
        let timed = Timed { window, row_step: STEP, first_clock: 0, ..Timed::default() };
        let schema = Schema { timed: Some(timed), ..schema(4, Repeats::Keep) };
        let (dir, mut random, mut nodes) = (tempfile::tempdir().unwrap(), Random(seed), Vec::new());
        let mut writer = SegmentWriter::create(dir.path(), &schema, PARTITION).unwrap();
        for slot in 0..IMPORTED {
            let mut times: Vec<_> = (0..=slot).map(|_| -(random.below(45) as i64)).collect();
            times.extend((slot % 3 == 0).then_some(Time::MIN));
            times.sort_unstable();
            let version = |time| (Epoch::IMPORT, time, random.next().to_le_bytes());
            let versions: Vec<_> = times.into_iter().map(version).collect();
            let rows = versions.iter().map(|(_, time, row)| (*time, &row[..]));
            writer.push_node_versions(NodeId(slot.into()), rows).unwrap();
            writer.push_list(&[]).unwrap();
            nodes.push((
                Handle::imported(schema.owners().index_of(PARTITION, slot).unwrap()),
                versions,
            ));
        }
        writer.finish().unwrap().install(dir.path()).unwrap();
        Self { replica: Replica::open(dir.path()).unwrap(), dir, nodes, clock: 0, random }
    }

    fn write(&mut self) {
        let (epoch, mut part) = (self.replica.applied().next(), Part::default());
        if self.random.below(2) == 0 {
            let schema = self.replica.schema();
            part.nodes[TableId::NODES].created.push(self.random.id(schema));
            self.nodes
                .push((schema.owners().handle(PARTITION, self.nodes.len() as u64), Vec::new()));
        }
        let count = self.nodes.len();
        for at in [count - 1, self.random.below(count), count - 1 - self.random.below(3)] {
            self.clock += self.random.skewed(12) as i64;
            let row = self.random.next().to_le_bytes();
            self.nodes[at].1.push((epoch, self.clock, row));
            part.rows[TableId::ROWS].nodes.push(self.nodes[at].0);
            part.rows[TableId::ROWS].row_times.push(self.clock);
            part.rows[TableId::ROWS].rows.extend(row);
        }
        self.replica.apply_at(epoch, self.clock, [&part]).unwrap();
    }

    fn check(&self, epoch: Epoch) {
        let view = self.replica.view(epoch).unwrap();
        let times: Vec<_> = (view.horizon().max(-50)..self.clock + 2 * STEP).collect();
        for (node, all) in self.nodes.iter().filter(|(_, all)| all[0].0 <= epoch) {
            let versions: Vec<_> = all.iter().filter(|version| version.0 <= epoch).collect();
            let as_of = |time: Time| {
                let start = time - time.rem_euclid(STEP);
                versions.iter().rfind(|version| version.1 <= start).unwrap_or(&versions[0]).2
            };
            let (nodes, mut rows, mut ranges) = (vec![*node; times.len()], vec![], vec![]);
            let mut read = view.rows_as_of(&nodes, &times);
            read.for_each(usize::MAX, |_, row| rows.push(row.to_vec())).unwrap();
            view.row_ranges(&nodes, &times, &mut ranges).unwrap();
            for ((&time, row), range) in times.iter().zip(rows).zip(ranges) {
                assert_eq!(row, as_of(time), "{node} at time {time} of epoch {epoch}");
                if time < versions[0].1 {
                    assert_eq!(*range.start(), versions[0].1);
                } else {
                    let same = times.iter().filter(|&&it| it >= versions[0].1 && row == as_of(it));
                    assert!(same.eq(times.iter().filter(|it| range.contains(it))), "{range:?}");
                }
            }

            let (mut created, mut newest, mut listed) = (vec![], vec![], vec![]);
            view.created(&[*node], &mut created).unwrap();
            assert_eq!(created[0].max(view.horizon()), versions[0].1.max(view.horizon()));
            view.append_rows(&[*node], &mut newest).unwrap();
            assert_eq!(newest[8..], versions.last().unwrap().2);
            view.row_versions(*node, view.horizon(), |time, row| listed.push((time, row.to_vec())))
                .unwrap();
            // The end of a labelled edge may ask for its first row, if it was created in the window.
            let keeps_first = versions[0].1 >= view.horizon();
            let is_shown = |row| {
                (keeps_first && row == versions[0].2)
                    || times.iter().any(|&time| as_of(time) == row)
            };
            let shown = versions.iter().filter(|version| is_shown(version.2));
            assert_eq!(listed, Vec::from_iter(shown.map(|it| (it.1, it.2.to_vec()))));
        }
    }
}

#[test]
fn a_row_as_of_a_time_is_exact_through_expiry_eviction_and_restarts() {
    const PIN: Epoch = Epoch(5);
    for seed in 0..8 {
        let mut timeline = Timeline::new(seed, (seed % 2 == 1).then_some(35));
        timeline.check(Epoch::IMPORT);
        for round in 0..6 {
            (0..5).for_each(|_| timeline.write());
            let newest = timeline.replica.applied();
            timeline.replica.retain(Epoch(newest.0 - 2), &[PIN]);
            timeline.check(newest);
            timeline.replica.compact_fully(&mut |_| ()).unwrap();
            timeline.replica.limit_row_memory(round * 100);
            timeline.replica.evict(newest);
            if round % 2 == 1 {
                timeline.replica = Replica::open(timeline.dir.path()).unwrap();
                timeline.replica.warm(u64::MAX).unwrap();
            }
            [PIN, Epoch(newest.0 - 2), newest].into_iter().for_each(|epoch| timeline.check(epoch));
        }
    }
}

#[test]
fn rewrites_within_one_step_take_the_room_of_one_version() {
    let timeline = Timeline::new(1, None);
    let (replica, node) = (&timeline.replica, timeline.nodes[0].0);
    let before = replica.stats().disk_bytes;
    for epoch in (2..6).map(Epoch) {
        let (nodes, rows, row_times) = (vec![node; 1000], vec![7; 8000], vec![3; 1000]);
        replica
            .apply(epoch, [&Part::from(RowsPart { nodes, rows, row_times, ..Default::default() })])
            .unwrap();
    }
    replica.retain(Epoch(5), &[]);
    replica.compact_fully(&mut |_| ()).unwrap();
    assert!(replica.stats().disk_bytes < before + 2000);
}

#[test]
fn versions_that_have_left_the_window_give_their_space_back() {
    let timeline = Timeline::new(1, Some(5 * STEP));
    let (replica, node, mut wanted) = (&timeline.replica, timeline.nodes[0].0, 0);
    for epoch in (2..200).map(Epoch) {
        let time = epoch.0 as Time * STEP;
        let part = Part::from(RowsPart {
            nodes: vec![node],
            rows: vec![7; 8],
            row_times: vec![time],
            ..Default::default()
        });
        replica.apply_at(epoch, time, [&part]).unwrap();
        replica.retain(epoch, &[]);
        if epoch.0 % 10 == 0 {
            replica.compact(&mut |_| ()).unwrap();
            wanted = replica.row_memory().wanted_bytes;
        }
    }
    // Each node keeps its last row, and this one also those of five steps.
    assert_eq!(wanted, 8 * (u64::from(IMPORTED) + 5));
}
