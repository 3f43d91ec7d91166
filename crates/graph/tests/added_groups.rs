//! Groups that are added to a live graph take no more memory than their writes are charged, with huge pages too.
//!
//! This is a program with one test, since it measures its whole process.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used)]

use shoal_graph::*;

const NODES: u64 = 400_000;
/// What the groups take before they have rows, and what the allocator keeps.
const SLACK_BYTES: u64 = 8 << 20;

fn resident() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status.split_whitespace().skip_while(|&word| word != "RssAnon:");
    1024 * words.nth(1).unwrap().parse::<u64>().unwrap()
}

#[test]
fn wide_groups_and_scattered_rows_take_what_they_are_charged() {
    let (mut schema, dir) =
        (Schema::plain(GraphId(1), 1, 1, Dtype::Float32), tempfile::tempdir().unwrap());
    let mut writer = SegmentWriter::create(dir.path(), &schema, PartitionId(0)).unwrap();
    for node in 0..NODES {
        writer.push_node(NodeId(node as i64), &[0; 4]).unwrap();
        writer.push_list(&[]).unwrap();
    }
    writer.finish().unwrap().install(dir.path()).unwrap();
    let replica = Replica::open(dir.path()).unwrap();

    let (mut part, nodes) = (Part::default(), Vec::from_iter((0..NODES).step_by(499).map(Handle)));
    for (number, dim) in [4; 16].into_iter().chain([16_000_000; 3]).enumerate() {
        let (name, columns) = (format!("g{number}"), ColumnSet::unnamed(dim));
        let table = schema.add_group(TableId::NODES, &name, columns, Dtype::Float32);
        schema.type_mut(TableId::NODES).groups.last_mut().unwrap().added = Some(Epoch(2));
        if dim == 4 {
            part.rows[table].nodes.clone_from(&nodes);
            part.rows[table].rows =
                nodes.iter().flat_map(|it| u128::from(it.0).to_le_bytes()).collect();
        }
    }
    let before = resident();
    replica.learn(&schema).unwrap();
    let cost = replica.cost_of(&part.encode());
    replica.apply(Epoch(2), [&part]).unwrap();
    let taken = resident().saturating_sub(before);
    assert!(taken <= cost.lasting_memory + SLACK_BYTES, "{taken} for {cost:?}");
    assert!(cost.lasting_memory <= 8 << 20, "{cost:?}");

    let (table, all) = (schema.node_type().groups[1].table, Vec::from_iter((0..NODES).map(Handle)));
    let (view, mut found) =
        (replica.view(Epoch(2)).unwrap().of(table).unwrap().unwrap(), Vec::new());
    view.append_rows(&all, &mut found).unwrap();
    assert_eq!(found.len(), all.len() * 24);
    for (node, row) in (0_u128..).zip(found.chunks(24)) {
        assert_eq!(row[8..], if node % 499 == 0 { node } else { 0 }.to_le_bytes());
    }
}
