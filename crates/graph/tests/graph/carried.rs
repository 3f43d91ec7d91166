//! What an import carries over from a graph whose feeds held its clock back.

use shoal_graph::*;
use shoal_types::dating::Dating;

use crate::model::{PARTITION, schema};

#[test]
fn an_imported_node_that_a_slower_feed_creates_sooner_stays_so_after_a_restart() {
    let timed = Timed { first_clock: 0, last_edge_ahead: Some(100), ..Timed::default() };
    let schema = Schema { timed: Some(timed), ..schema(4, Repeats::Keep) };
    let (dir, node) = (tempfile::tempdir().unwrap(), schema.owners().handle(PARTITION, 0));
    let mut writer = SegmentWriter::create(dir.path(), &schema, PARTITION).unwrap();
    writer.push_node_of(TableId::NODES, NodeId(9), 100).unwrap();
    writer.set_unborn_of(TableId::NODES, 100).unwrap();
    let waiting = [(100, &[7; 8][..], Wait { given: Some(100), if_older: Some(100) })].into_iter();
    writer.push_waiting_rows_of(TableId::ROWS, (NodeId(9), 100), [].into_iter(), waiting).unwrap();
    writer.push_list(&[]).unwrap();
    writer.finish().unwrap().install(dir.path()).unwrap();

    let (mut replica, mut part) = (Replica::open(dir.path()).unwrap(), Part::default());
    part.nodes[TableId::NODES].sources.push((node, 20));
    part.date(Dating { clock: 0, latest: 100, has_feeds: true, reached: Some(0) }, &schema);
    replica.apply_at(Epoch(2), 10, [&part]).unwrap();
    replica.apply_at(Epoch(3), 200, []).unwrap();
    replica.retain(Epoch(3), &[Epoch::IMPORT]);
    replica.compact_fully(&mut |_| ()).unwrap();
    replica = Replica::open(dir.path()).unwrap();

    let life = |epoch| {
        let (view, mut created, mut rows) = (replica.view(epoch).unwrap(), vec![], vec![]);
        view.created(&[node], &mut created).unwrap();
        view.row_versions(node, Time::MIN, |time, row| rows.push((time, row[0]))).unwrap();
        (created[0], rows)
    };
    assert_eq!(life(Epoch::IMPORT), (100, vec![(100, 7)]));
    assert_eq!(life(Epoch(3)), (20, vec![(20, 0), (100, 7)]));
}
