//! A table of string ids that keeps its written nodes on disk gives the same answers as a plain list.

use std::fs;

use shoal_graph::names::{NameTable, candidate};
use shoal_graph::*;
use tempfile::TempDir;

use crate::model::{Random, copy};

const TABLE: NameTable = NameTable { digest: 0, width: 4096, lacks_erased: false };

/// A table of one partition, and each of its strings with its id and its first epoch, in order of row.
struct Table {
    dir: TempDir,
    replica: Replica,
    names: Vec<(String, NodeId, Epoch)>,
    random: Random,
}

fn row_of(name: &str, table: NameTable) -> Vec<u8> {
    let mut row = Vec::new();
    table.push_row(name, &mut row);
    row
}

impl Table {
    fn new(table: NameTable, stripe_bytes: u64, seed: u64) -> Self {
        let plain = Schema::plain(GraphId(1), 1, table.width / 4, Dtype::Float32);
        let (schema, dir) =
            (plain.with_node_type(|it| it.names = Some(table)), tempfile::tempdir().unwrap());
        let mut writer =
            SegmentWriter::with_stripes_of(stripe_bytes, dir.path(), &schema, PartitionId(0))
                .unwrap();
        writer.write_directory(&[]).unwrap();
        writer.finish().unwrap().install(dir.path()).unwrap();
        let replica = Replica::open(dir.path()).unwrap();
        Self { dir, replica, names: Vec::new(), random: Random(seed) }
    }

    /// Adds strings in one epoch. Some have the id that they would have after a collision.
    fn write(&mut self, count: usize) {
        let (epoch, mut part) = (self.replica.applied().next(), Part::default());
        let table = self.replica.schema().names().unwrap();
        for _ in 0..count {
            let (row, width) = (self.names.len(), table.width as usize);
            let name = match row {
                20 => String::new(),
                _ if row % 500 == 21 => format!("{row:0>width$}"),
                _ => format!("zoë\0-{row}"),
            };
            let id = NodeId(candidate(&name, (self.random.below(50) == 0).into()));
            part.nodes[TableId::NODES].created.push(id);
            part.nodes[TableId::NODES].named.push((id, Handle(row as u64)));
            part.rows[TableId::ROWS].nodes.push(Handle(row as u64));
            part.rows[TableId::ROWS].rows.extend(row_of(&name, table));
            self.names.push((name, id, epoch));
        }
        self.replica.apply(epoch, [&part]).unwrap();
    }

    fn compact(&self) {
        self.replica.compact(&mut |_| ()).unwrap();
    }

    /// Compares every string with what a view has, in an order that mixes old and new ones.
    fn check(&self, view: &View) -> Result<(), ReadError> {
        let mut order = Vec::from_iter(0..self.names.len());
        order.sort_by_key(|&row| mix(row as u64));
        let node = |row: usize| (self.names[row].2 <= view.epoch()).then_some(Handle(row as u64));
        let (ids, mut located) = (order.iter().map(|&row| self.names[row].1), Vec::new());
        view.locate(&Vec::from_iter(ids.chain([NodeId(5), NodeId(-1)])), &mut located)?;
        assert_eq!(located, Vec::from_iter(order.iter().map(|&row| node(row)).chain([None; 2])));

        let mut nodes = Vec::from_iter(located.into_iter().flatten());
        let (mut rows, mut expected) = (view.rows(&nodes), nodes.iter());
        for _ in nodes.chunks(300) {
            rows.for_each(300, |id, row| {
                let (name, own_id, _) = &self.names[expected.next().unwrap().0 as usize];
                assert!(
                    id == *own_id && row == row_of(name, self.replica.schema().names().unwrap())
                );
            })?;
        }
        assert_eq!(expected.len(), 0);

        let mut scanned = Vec::new();
        for from in (0..=self.names.len()).step_by(700) {
            view.scan(from as u64, 700, &mut scanned)?;
        }
        nodes.sort_unstable();
        assert_eq!(scanned, nodes);
        let (without_rows, mut ids) = (view.of(TableId::NODES).unwrap().unwrap(), Vec::new());
        without_rows.ids(&nodes, &mut ids)?;
        assert_eq!(ids, Vec::from_iter(nodes.iter().map(|node| self.names[node.0 as usize].1)));
        nodes.push(Handle(nodes.len() as u64));
        let unknown = Err(ReadError::Unknown(nodes.len() - 1));
        assert_eq!(view.ids(&nodes, &mut Vec::new()), unknown);
        assert_eq!(without_rows.ids(&nodes, &mut Vec::new()), unknown);
        Ok(())
    }

    fn files(&self, prefix: &str) -> Vec<FileEntry> {
        let mut files = self.replica.checkpoint().manifest().files.clone();
        files.retain(|file| file.name.starts_with(prefix));
        files
    }
}

#[test]
fn archived_strings_are_exact_at_every_epoch_through_merges_and_restarts() {
    for seed in 0..4 {
        let mut table = Table::new(TABLE, 8 << 10, seed);
        // These stay in their slots, as in a folder of an earlier release.
        (0..seed).for_each(|_| table.write(9));
        table.replica.archive_names();
        let mut held = Vec::new();
        for step in 0..120 {
            let count = 1 + table.random.skewed(300);
            table.write(count);
            match table.random.below(12) {
                0 => table.replica.compact_fully(&mut |_| ()).unwrap(),
                1 => {
                    table.compact();
                    let dir = copy(&table.replica.checkpoint());
                    held.clear();
                    (table.replica, table.dir) = (Replica::open(dir.path()).unwrap(), dir);
                }
                2..8 => table.compact(),
                _ => {}
            }
            if step % 10 == 9 {
                let earlier = Epoch(1 + table.random.below(step) as u64);
                held.push(table.replica.view(table.replica.applied()).unwrap());
                table.check(&table.replica.view(earlier).unwrap()).unwrap();
                held.iter().for_each(|view| table.check(view).unwrap());
                assert_eq!(table.replica.stats().existing_nodes, table.names.len() as u64);
            }
        }
        assert!(table.files("strings.").len() > 10);
        table.replica.scrub_memory(&mut |_| ()).unwrap();
    }
}

#[test]
fn an_archived_string_takes_almost_no_memory_and_little_more_disk_than_its_length() {
    let mut table = Table::new(NameTable { width: 64, ..TABLE }, 256 << 10, 0);
    table.replica.archive_names();
    let before = table.replica.stats();
    for _ in 0..100 {
        table.write(1000);
        table.compact();
        while table.replica.wants_compaction() {
            table.compact();
        }
        assert!(table.files("new-strings.").len() < 12);
    }
    let (after, count) = (table.replica.stats(), table.names.len() as u64);
    let text: usize = table.names.iter().map(|(name, ..)| name.len()).sum();
    assert!(after.memory_bytes < before.memory_bytes + count / 2, "{after:?}");
    assert!(after.disk_bytes < before.disk_bytes + text as u64 + 18 * count, "{after:?}");
    assert!(table.files("strings.").iter().all(|file| file.bytes < 300 << 10));
}

#[test]
fn the_disk_that_merging_a_backlog_takes_is_owed() {
    let mut table = Table::new(NameTable { width: 64, ..TABLE }, 64 << 10, 0);
    table.replica.archive_names();
    for _ in 0..30 {
        table.write(1000);
        table.compact();
    }
    // A run is deleted only once every stripe has its share, so until then its strings are there twice.
    table.write(30_000);
    table.compact();
    let allowed = table.replica.stats().disk_bytes + table.replica.owed().disk;
    while table.replica.wants_compaction() {
        table.compact();
        assert!(table.replica.stats().disk_bytes <= allowed);
    }
}

#[test]
fn damage_to_the_archive_is_never_taken_for_a_missing_string() {
    let mut table = Table::new(NameTable { width: 64, ..TABLE }, 64 << 10, 0);
    table.replica.archive_names();
    for count in [600, 100] {
        table.write(count);
        table.compact();
    }
    let files = [table.files("strings."), table.files("new-strings.")].concat();
    assert_eq!(files.len(), 2);
    for file in files {
        let path = table.dir.path().join(&file.name);
        let sound = fs::read(&path).unwrap();
        for at in (0..sound.len()).filter(|at| at % 97 == 0 || at + 60 > sound.len()) {
            let mut bytes = sound.clone();
            bytes[at] ^= 1 << (at % 8);
            fs::write(&path, bytes).unwrap();
            match Replica::open(table.dir.path()) {
                Ok(replica) => {
                    let read = table.check(&replica.view(replica.applied()).unwrap());
                    assert!(matches!(read, Err(ReadError::Damaged(_))));
                }
                Err(error) => assert!(matches!(error, StoreError::Damaged(_))),
            }
        }
        fs::write(&path, sound).unwrap();
    }
}

#[test]
fn a_checkpoint_that_is_taken_late_has_the_entry_of_its_own_epoch() {
    let manifests = [false, true].map(|is_late| {
        let mut table = Table::new(NameTable { width: 64, ..TABLE }, 64 << 10, 0);
        table.replica.archive_names();
        table.write(3);
        let (replica, (name, id, horizon)) = (&table.replica, table.names[0].clone());
        let (pins, work) = (Vec::new(), None);
        replica.order(shoal_graph::Order { number: 1, horizon, pins, work, saves_former: true });
        while !is_late && replica.take_step(&mut |_| ()).unwrap() {}
        // The id gets another node, as it does after an erasure.
        let mut part = Part::default();
        part.nodes[TableId::NODES].created.push(id);
        part.nodes[TableId::NODES].named.push((id, Handle(3)));
        part.rows[TableId::ROWS].nodes.push(Handle(3));
        part.rows[TableId::ROWS].rows.extend(row_of(&name, replica.schema().names().unwrap()));
        replica.apply(horizon.next(), [&part]).unwrap();
        while replica.take_step(&mut |_| ()).unwrap() {}
        table.files("new-strings")
    });
    assert!(manifests[0].len() == 1 && manifests[0] == manifests[1], "{manifests:?}");
}
