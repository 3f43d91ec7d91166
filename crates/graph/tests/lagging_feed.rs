//! While one feed is behind, reads stay right and build nothing large, and what waits takes no more than is charged.
//!
//! This is a program of its own, since it counts what each thread allocates.
#![allow(clippy::unwrap_used)]

mod counting;

use shoal_graph::*;

use self::counting::{Bytes, measure};

const NODES: u64 = 20_000;
const HUB: Handle = Handle(0);
/// Three feeds take turns. Each write has this many entries, half of them the hub's, and as many ticks of time.
const ENTRIES: u64 = 1000;
const ROWS: u64 = 100;
const WRITES: u64 = 300;

fn replica() -> (tempfile::TempDir, Replica) {
    let timed = Some(Timed { first_clock: 0, ..Timed::default() });
    let schema = Schema { timed, ..Schema::plain(GraphId(1), 1, 1, Dtype::Float32) };
    let dir = tempfile::tempdir().unwrap();
    let mut writer = SegmentWriter::create(dir.path(), &schema, PartitionId(0)).unwrap();
    for node in 0..NODES {
        writer.push_node_versions(NodeId(node as i64), [(0, &[0; 4][..])]).unwrap();
        writer.push_list_with(&[], &EdgeData::default()).unwrap();
    }
    writer.finish().unwrap().install(dir.path()).unwrap();
    let replica = Replica::open(dir.path()).unwrap();
    (dir, replica)
}

/// The list, the time and the neighbor of a write's entries. Their times interleave with the other feeds'.
fn entries(write: u64) -> impl Iterator<Item = (Handle, Time, Handle)> {
    (0..ENTRIES).map(move |at| {
        let number = write * ENTRIES + at;
        let list = if at % 2 == 0 { HUB } else { Handle(mix(number) % NODES) };
        (list, (1 + write / 3 * ENTRIES + at) as Time, Handle(number))
    })
}

fn part(write: u64) -> Part {
    let mut part = Part::from(ListsPart {
        entries: entries(write).map(|(list, _, neighbor)| (list, neighbor)).collect(),
        edges: EdgeData { times: entries(write).map(|it| it.1).collect(), ..EdgeData::default() },
        ..ListsPart::default()
    });
    let row_times = vec![(1 + write / 3 * ENTRIES) as Time; ROWS as usize];
    part.rows[TableId::ROWS] = RowsPart {
        nodes: (0..ROWS).map(|at| Handle((write * ROWS + at) % NODES)).collect(),
        rows: (0..ROWS).flat_map(|_| (write as u32 + 1).to_le_bytes()).collect(),
        given_row_times: row_times.clone(),
        row_times,
        ..RowsPart::default()
    };
    Part { may_wait: true, ..part }
}

fn epoch_of(write: u64) -> Epoch {
    Epoch(write + 2)
}

/// The fourth feed stands still for two thirds of the writes, and then follows the others at half that distance.
fn clock_at(write: u64) -> Time {
    if write < 2 * WRITES / 3 { 0 } else { ((write - WRITES / 3) * ENTRIES / 3) as Time }
}

#[test]
fn a_read_of_any_epoch_is_right_and_allocates_little_however_much_waits() {
    let (_dir, replica) = replica();
    (0..WRITES).for_each(|it| replica.apply_at(epoch_of(it), clock_at(it), [&part(it)]).unwrap());
    let nodes = Vec::from_iter((0..200).map(Handle));
    for write in (0..WRITES).step_by(23).chain(WRITES - 4..WRITES) {
        let (view, mut counts, mut drawn) =
            (replica.view(epoch_of(write)).unwrap(), vec![], vec![]);
        let mut rows = Vec::new();
        let Bytes { allocated, .. } = measure(|| {
            view.draw(&nodes, write, Fanout(10), usize::MAX, &mut counts, &mut drawn).unwrap();
            view.append_rows(&nodes, &mut rows).unwrap();
        });
        // What waits takes up to 4 MB.
        assert!(allocated < 400_000, "a read after write {write} allocated {allocated} bytes");

        let mut lists = vec![Vec::new(); NODES as usize];
        for (list, time, neighbor) in (0..=write).flat_map(entries) {
            lists[list.0 as usize].push((time, neighbor));
        }
        let mut right = Vec::new();
        for (id, list) in (0..).zip(&mut lists[..nodes.len()]) {
            let mut positions = Vec::new();
            list.sort_unstable();
            draw::positions(write, NodeId(id), list.len() as u64, Fanout(10), &mut positions);
            right.extend(positions.into_iter().map(|at| list[at as usize].1));
        }
        assert_eq!(drawn, right, "after write {write}");
        let mut whole = Vec::new();
        view.list(HUB, 0, usize::MAX, &mut whole).unwrap();
        assert!(whole.iter().eq(lists[0].iter().map(|it| &it.1)), "after write {write}");
        for (node, row) in (0..).zip(rows.chunks(12)) {
            let last = (0..=write).rfind(|it| it * ROWS % NODES == node / ROWS * ROWS);
            assert_eq!(row[8..], last.map_or(0, |it| it as u32 + 1).to_le_bytes());
        }
    }
}

#[test]
fn what_waits_takes_no_more_memory_than_is_charged_and_leaves_once_it_is_saved() {
    let (_dir, replica) = replica();
    replica.save_alone(Some(Work::Waited), &mut |_| ()).unwrap();
    let (empty, mut held, mut allocated) = (replica.settled_bytes(), 0, 0);
    let charged = || (replica.fixed_bytes() + replica.owed().memory - empty) as i64;
    for write in 0..WRITES {
        let (part, before) = (part(write), charged());
        let cost = replica.cost_of(&part.encode());
        let bytes =
            measure(|| replica.apply_at(epoch_of(write), clock_at(write), [&part]).unwrap());
        let room = before + (cost.lasting_memory + cost.passing_memory) as i64;
        assert!(held + bytes.peak <= room, "write {write}: {held} and {} of {room}", bytes.peak);
        (held, allocated) = (held + bytes.held, allocated + bytes.allocated);
    }
    // An index that was built anew for each epoch would allocate over 2,000 bytes for each entry.
    assert!(allocated < 1000 * (WRITES * ENTRIES) as i64, "{allocated}");

    replica.save_alone(None, &mut |_| ()).unwrap();
    let waiting = replica.settled_bytes();
    replica.apply_at(epoch_of(WRITES), 1 << 40, []).unwrap();
    replica.save_alone(None, &mut |_| ()).unwrap();
    assert!(replica.settled_bytes() - empty < (waiting - empty) / 10);
    replica.scrub_memory(&mut |_| ()).unwrap();
}
