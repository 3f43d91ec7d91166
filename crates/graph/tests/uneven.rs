//! Graphs that are uneven, as real payments are, take no more memory than they are given.
//!
//! This is a program of its own, since it counts what each thread allocates.
#![allow(clippy::unwrap_used)]

mod counting;

use shoal_graph::*;
use tempfile::TempDir;

use self::counting::measure;

const DAY: Time = 1_000_000;
const MIB: u64 = 1 << 20;

fn schema(clock: Time) -> Schema {
    let timed = Some(Timed { first_clock: clock, row_step: 1, ..Timed::default() });
    Schema { timed, ..Schema::plain(GraphId(1), 1, 1, Dtype::Float32) }
}

fn import(schema: &Schema, fill: impl FnOnce(&mut SegmentWriter)) -> (TempDir, Replica) {
    let dir = tempfile::tempdir().unwrap();
    let mut writer = SegmentWriter::create(dir.path(), schema, PartitionId(0)).unwrap();
    fill(&mut writer);
    writer.finish().unwrap().install(dir.path()).unwrap();
    let replica = Replica::open(dir.path()).unwrap();
    (dir, replica)
}

/// Says that a loader is reading this day of a table, and does what a server does twice a second but load.
fn announce(replica: &Replica, table: TableId, day: Time, window: Option<i64>) {
    let of = |day: Time| day * DAY..(day + 1) * DAY;
    let cursors = vec![TimeCursor { now: of(day), next: of(day + 1) }];
    replica.expect(table, &Outlook { loader: 1, cursors }, window, 1000);
    replica.count_tick(true);
    replica.evict(Epoch::IMPORT);
}

/// Draws from some lists as of some times, and returns the neighbors.
fn draw(
    view: &View,
    nodes: &[Handle],
    until: &[Time],
    window: Option<i64>,
    (fanout, by_weight): (Fanout, bool),
) -> Vec<Handle> {
    let (seeds, mut found) = (&Vec::from_iter(until.iter().map(|&it| it as u64)), Vec::new());
    let subgraphs = Some(Subgraphs { seeds, until, window, last: false });
    let draw = Draw { seed: 0, fanout, limit: usize::MAX, subgraphs };
    match by_weight {
        true => view.draw_by_weight(nodes, draw, &mut vec![], &mut found, None),
        false => view.draw_with(nodes, draw, &mut vec![], &mut found, None),
    }
    .unwrap();
    found
}

#[test]
fn a_few_old_edges_do_not_make_a_slice_of_lists_outgrow_its_room() {
    // Each list has one entry from long ago, and the others are of the days 1,000 to 1,010.
    let (lists, entries) = (100, 10_000);
    let (_dir, replica) = import(&schema(2000 * DAY), |writer| {
        writer.seal_lists();
        let recent = (1..entries).map(|at| 1000 * DAY + at * 10 * DAY / entries);
        let edges =
            EdgeData { times: [0].into_iter().chain(recent).collect(), ..EdgeData::default() };
        for list in 0..lists {
            writer.push_node_versions(NodeId(list), [(0, &[0; 4][..])]).unwrap();
            writer.push_list_with(&vec![Handle(0); entries as usize], &edges).unwrap();
        }
    });
    let (all, nodes) =
        (replica.list_memory().all_bytes, Vec::from_iter((0..lists as u64).map(Handle)));
    assert!(all > 7 * MIB);
    // It returns whether the slice was read from the disk, and the most that was loaded for it.
    let follow = |window: i64| {
        let (mut most, mut reads) = (0, 0);
        for _ in 0..4 {
            take_disk_reads();
            let (view, until) =
                (replica.view(Epoch::IMPORT).unwrap(), vec![1003 * DAY; nodes.len()]);
            draw(&view, &nodes, &until, Some(window), (Fanout::ALL, false));
            reads = take_disk_reads();
            announce(&replica, replica.schema().relation().table, 1003, Some(window));
            let before = replica.list_memory().used_bytes;
            replica.warm(u64::MAX).unwrap();
            most = most.max(replica.list_memory().used_bytes.saturating_sub(before));
        }
        (reads > 0, most)
    };
    replica.limit_list_memory(all / 3);
    let (_, loaded) = follow(3 * DAY);
    assert!(loaded <= all / 3, "{loaded} of {all}");
    let (is_on_disk, loaded) = follow(DAY / 10);
    assert!(!is_on_disk && loaded <= all / 3, "{loaded} of {all}");
}

#[test]
fn no_segment_is_loaded_into_memory_that_another_replica_still_holds() {
    let (_dir, replica) = import(&schema(DAY), |writer| {
        writer.seal_lists();
        writer.push_node_versions(NodeId(0), [(0, &[0; 4][..])]).unwrap();
        let edges = EdgeData { times: (0..DAY).collect(), ..EdgeData::default() };
        writer.push_list_with(&vec![Handle(0); DAY as usize], &edges).unwrap();
    });
    for (free, is_loaded) in [(MIB, false), (100 * MIB, true)] {
        replica.allow_slices(free, 0);
        replica.evict(Epoch::IMPORT);
        replica.warm(u64::MAX).unwrap();
        let ListMemory { used_bytes, all_bytes, .. } = replica.list_memory();
        assert!(used_bytes <= free && (used_bytes == all_bytes) == is_loaded && !replica.is_cold());
    }
}

/// A loader follows so many `nodes`, each with so many rows a day, and has room for their next slice or not.
fn follow_versions(nodes: u64, a_day: i64, has_room: bool) {
    let (_dir, replica) = import(&schema(6 * DAY), |writer| {
        writer.seal_spans();
        for node in 0..nodes {
            let rows = Vec::from_iter(
                (0..6 * a_day).map(|at| (at * DAY / a_day, (at as u32).to_le_bytes())),
            );
            writer
                .push_node_versions(NodeId(node as i64), rows.iter().map(|it| (it.0, &it.1[..])))
                .unwrap();
            writer.push_list(&[]).unwrap();
        }
    });
    let (all, handles) =
        (replica.row_memory().wanted_past_bytes, Vec::from_iter((0..nodes).map(Handle)));
    let read = |time: Time| {
        let (view, times) = (replica.view(Epoch::IMPORT).unwrap(), vec![time; nodes as usize]);
        let check = |_, row: &[u8]| assert_eq!(row, ((time * a_day / DAY) as u32).to_le_bytes());
        view.rows_as_of(&handles, &times).for_each(usize::MAX, check).unwrap();
    };
    replica.limit_row_memory(if has_room { all * 3 / 4 } else { all / 50 });
    let table = replica.schema().group().table;
    for _ in 0..6 {
        (0..2).for_each(|_| read(2 * DAY));
        let tick = measure(|| announce(&replica, table, 2, None));
        assert!(tick.peak < 8 * MIB as i64, "a tick took {} bytes", tick.peak);
        while replica.is_cold() {
            let before = replica.row_memory().used_bytes;
            let step = measure(|| replica.warm(1).unwrap());
            let loaded = replica.row_memory().used_bytes - before;
            assert!(step.peak < 32 * MIB as i64 && loaded < MIB, "{} and {loaded}", step.peak);
        }
    }
    // A few nodes have cooled before they were read again, and so were not followed.
    let loaded = replica.row_memory().past_bytes / 4;
    assert!(!has_room || loaded >= 2 * a_day as u64 * nodes / 100 * 99, "{loaded}");
    [2 * DAY + DAY / 2, 3 * DAY, 4 * DAY - 1].into_iter().for_each(read);
}

#[test]
fn the_slices_of_nodes_with_many_versions_are_counted_without_a_list_and_loaded_in_pieces() {
    follow_versions(1000, 250, true);
    follow_versions(1000, 250, false);
}

#[test]
fn so_are_those_of_one_counter_that_changes_all_the_time() {
    follow_versions(1, 250_000, true);
}

#[test]
fn subgraphs_that_reach_a_hub_do_not_each_take_memory_for_its_waiting_removals() {
    const ENTRIES: u64 = 40_000;
    const CLOCK: Time = ENTRIES as Time;
    for has_weights in [false, true] {
        let schema = schema(CLOCK).with_relation(|relation| {
            relation.attributes = ColumnSet::unnamed(1);
            relation.weight = has_weights.then(|| Weight { name: "amount".into(), index: 0 });
        });
        let (_dir, replica) = import(&schema, |writer| {
            let attrs = 1_f32.to_le_bytes().repeat(ENTRIES as usize);
            let edges = EdgeData { times: (0..CLOCK).collect(), attrs, ..EdgeData::default() };
            writer.push_list_with(&Vec::from_iter((0..ENTRIES).map(Handle)), &edges).unwrap();
            (0..ENTRIES).skip(1).for_each(|_| writer.push_list(&[]).unwrap());
            (0..CLOCK)
                .for_each(|id| writer.push_node_versions(NodeId(id), [(0, &[0; 4][..])]).unwrap());
        });
        // The even neighbors are removed, each as long after the clock as its number says.
        let removal = |neighbor: u64| Removal {
            handles: Some((Handle(0), Handle(neighbor))),
            ends: (NodeId(0), NodeId(neighbor as i64)),
            e_id: None,
            time: Some(neighbor as Time),
            given: Some(CLOCK + 1 + neighbor as Time),
            known_at: CLOCK + 1 + neighbor as Time,
            follows_latest: false,
        };
        let removals = (0..ENTRIES).step_by(2).map(removal).collect();
        let part = Part { may_wait: true, ..ListsPart { removals, ..ListsPart::default() }.into() };
        replica.apply_at(Epoch(2), CLOCK, [&part]).unwrap();

        // Some subgraphs are after all the removals, and the others each see a different number of them.
        let until = Vec::from_iter((0..200).map(|at| 2 * CLOCK - 4000 + at * 40));
        let (view, mut found) = (replica.view(Epoch(2)).unwrap(), Vec::new());
        let read = measure(|| {
            found = draw(&view, &[Handle(0); 200], &until, None, (Fanout(5), has_weights))
        });
        assert!(read.peak < 16 * MIB as i64, "{} bytes", read.peak);
        assert_eq!(found.len(), 1000);
        for (found, &until) in found.chunks(5).zip(&until) {
            assert!(found.iter().all(|it| it.0 % 2 == 1 || CLOCK + 1 + it.0 as Time > until));
            assert_eq!(found, draw(&view, &[Handle(0)], &[until], None, (Fanout(5), has_weights)));
        }
    }
}
