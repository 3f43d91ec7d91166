//! What the fuzz targets share: a small real replica, and a way past checksums.
//!
//! A fuzzer would never guess a checksum, and so would never reach the code behind it. A target
//! therefore appends the right checksum to its input, as a malicious sender could.

use std::path::Path;

use shoal_graph::names::NameTable;
use shoal_graph::*;
use xxhash_rust::xxh3::xxh3_64;

pub const PARTITION: PartitionId = PartitionId(0);
const NODES: u32 = 40;

/// The graph's schema. It has two partitions, so that some handles belong to one that the replica does
/// not hold.
pub fn schema(repeats: Repeats) -> Schema {
    Schema::plain(GraphId(0), 2, 1, Dtype::Float32).with_relation(|it| it.repeats = repeats)
}

/// The bytes, followed by their checksum.
pub fn sealed(bytes: &[u8]) -> Vec<u8> {
    [bytes, &xxh3_64(bytes).to_le_bytes()].concat()
}

/// Makes one edit to `bytes`, which four bytes of the fuzzer's input choose: it truncates them, inserts
/// a byte or changes one.
pub fn damage(bytes: &mut Vec<u8>, [low, high, how, byte]: [u8; 4]) {
    let at = usize::from(u16::from_le_bytes([low, high])) % (bytes.len() + 1);
    match how % 8 {
        0 => bytes.truncate(at),
        1 | 2 => bytes.insert(at, byte),
        _ => bytes.get_mut(at).into_iter().for_each(|old| *old = byte),
    }
}

/// Makes in `dir` a replica at epoch 2, with imported and written nodes.
pub fn replica(dir: &Path, schema: &Schema) -> Replica {
    let mut writer = SegmentWriter::create(dir, schema, PARTITION).unwrap();
    let is_ours = |id: &NodeId| schema.owners().shard_of(*id) == PARTITION;
    for row in 0..NODES {
        writer.push_node(NodeId(row.into()), &row.to_le_bytes()).unwrap();
        writer.push_list(&Vec::from_iter((0..row).map(Handle::imported))).unwrap();
    }
    let directory = (0..NODES).map(|row| (NodeId(row.into()), Handle::imported(2 * row)));
    writer.write_directory(&Vec::from_iter(directory.filter(|entry| is_ours(&entry.0)))).unwrap();
    writer.finish().unwrap().install(dir).unwrap();

    let replica = Replica::open(dir).unwrap();
    let id = (100..).map(NodeId).find(is_ours).unwrap();
    let new = schema.owners().handle(PARTITION, NODES.into());
    let old = Handle::imported(2);
    let mut part =
        Part::from(RowsPart { nodes: vec![new, old], rows: vec![7; 8], ..RowsPart::default() });
    part.lists[TableId::LISTS].entries = vec![(new, old), (old, new)];
    part.nodes[TableId::NODES] =
        NodesPart { created: vec![id], named: vec![(id, new)], ..NodesPart::default() };
    replica.apply(Epoch(2), [&part]).unwrap();
    replica.compact(&mut |_| ()).unwrap();
    replica
}

/// Makes in `dir` a replica of a table of string ids, whose archive has stripes and a run.
pub fn table_of_names(dir: &Path) -> Replica {
    let table = NameTable { digest: 0, width: 64, lacks_erased: false };
    let schema = Schema::plain(GraphId(0), 1, 16, Dtype::Float32)
        .with_node_type(|it| it.names = Some(table));
    let mut writer = SegmentWriter::with_stripes_of(4 << 10, dir, &schema, PARTITION).unwrap();
    writer.write_directory(&[]).unwrap();
    writer.finish().unwrap().install(dir).unwrap();

    let replica = Replica::open(dir).unwrap();
    replica.archive_names();
    for rows in [0..100, 100..103] {
        let mut part = Part::default();
        for row in rows {
            let (id, node) = (NodeId(row as i64), Handle(row));
            part.nodes[TableId::NODES].created.push(id);
            part.nodes[TableId::NODES].named.push((id, node));
            part.rows[TableId::ROWS].nodes.push(node);
            table.push_row(&format!("{row:040}"), &mut part.rows[TableId::ROWS].rows);
        }
        replica.apply(replica.applied().next(), [&part]).unwrap();
        replica.compact(&mut |_| ()).unwrap();
    }
    replica
}

/// Reads all that a replica holds. Any read may fail.
pub fn read_all(replica: &Replica) {
    replica.stats();
    let Ok(view) = replica.view(replica.applied()) else { return };
    let mut nodes = Vec::new();
    view.scan(0, 1000, &mut nodes).ok();
    let _ = view.locate(&Vec::from_iter((0..120).map(NodeId)), &mut Vec::new());
    view.append_rows(&nodes, &mut Vec::new()).ok();
    for fanout in [Fanout(3), Fanout(u32::MAX)] {
        view.draw(&nodes, 0, fanout, 1 << 16, &mut Vec::new(), &mut Vec::new()).ok();
    }
}
