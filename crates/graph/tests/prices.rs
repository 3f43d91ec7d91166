//! What the tables say that they take is what the kernel counts.
//!
//! This is a program with one test, since it measures its whole process.
#![cfg(all(target_os = "linux", target_env = "gnu"))]
#![allow(unsafe_code, clippy::unwrap_used)]

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use shoal_graph::*;

const NODES: u64 = 200_000;
const DEGREE: u64 = 3;
const CLOCK: Time = 1 << 60;
/// What a replica takes however little it holds.
const SLACK_BYTES: u64 = 1 << 20;

/// The memory that the process holds, and the most that it has held since the last call.
fn resident() -> [u64; 2] {
    // SAFETY: this only gives the allocator's free memory back to the kernel.
    unsafe { libc::malloc_trim(0) };
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let [now, peak, code] = ["RssAnon:", "VmHWM:", "RssFile:"].map(|name| {
        let mut words = status.split_whitespace().skip_while(|&word| word != name);
        1024 * words.nth(1).unwrap().parse::<u64>().unwrap()
    });
    fs::write("/proc/self/clear_refs", "5").unwrap();
    // The peak includes the pages of code that the kernel has evicted since the last call.
    static CODE: AtomicU64 = AtomicU64::new(0);
    [now, peak.saturating_sub(code.max(CODE.swap(code, Ordering::Relaxed)))]
}

fn edges(schema: &Schema, times: impl Iterator<Item = Time>) -> EdgeData {
    EdgeData { times: times.filter(|_| schema.timed.is_some()).collect(), ..EdgeData::default() }
}

/// Versions are sealed if all nodes have them at the same times.
fn import(dir: &Path, schema: &Schema, versions: u64, is_sealed: bool) -> Manifest {
    let mut writer = SegmentWriter::create(dir, schema, PartitionId(0)).unwrap();
    // Times that lie this far apart take all their eight bytes.
    let edges = edges(schema, [0, 1, CLOCK].into_iter());
    for node in 0..NODES {
        let time = |at: u64| (at + if is_sealed || at == 0 { 0 } else { node }) as Time;
        let rows = (0..versions).map(|at| (time(at), &[0; 4][..]));
        writer.push_node_versions(NodeId(node as i64), rows).unwrap();
        writer.push_list_with(&[Handle(0); DEGREE as usize], &edges).unwrap();
    }
    writer
        .write_directory(&Vec::from_iter((0..NODES).map(|it| (NodeId(it as i64), Handle(it)))))
        .unwrap();
    let manifest = writer.finish().unwrap();
    manifest.install(dir).unwrap();
    manifest
}

/// Writes that give a row to each node, give it an entry, create as many nodes again, and link one in eight.
fn writes(schema: &Schema) -> [Vec<u8>; 4] {
    let rows = |first: u64| {
        Part::from(RowsPart {
            nodes: (first..first + NODES).map(Handle).collect(),
            rows: vec![1; 4 * NODES as usize],
            row_times: edges(schema, (0..NODES).map(|_| CLOCK)).times,
            ..RowsPart::default()
        })
    };
    let entries = |first: u64, step: usize| {
        let lists = (first..first + NODES).step_by(step);
        let entries = lists.clone().map(|it| (Handle(it), Handle(1))).collect();
        Part::from(ListsPart {
            entries,
            edges: edges(schema, lists.map(|_| CLOCK)),
            ..ListsPart::default()
        })
    };
    let (mut births, new) = (rows(NODES), NODES..2 * NODES);
    births.nodes[TableId::NODES].created = new.clone().map(|it| NodeId(it as i64)).collect();
    births.nodes[TableId::NODES].named = new.map(|it| (NodeId(it as i64), Handle(it))).collect();
    [rows(0), entries(0, 1), births, entries(NODES, 8)].map(|part| part.encode())
}

#[test]
fn prices_agree_with_real_memory() {
    // SAFETY: neither takes a pointer. Huge pages would round every table up, and so would a threshold that
    // lets the allocator keep large blocks.
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, 1, 0, 0, 0);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
    }
    let timed = |window, drop_idle| {
        Some(Timed { window, drop_idle, first_clock: CLOCK, ..Timed::default() })
    };
    let window = Some(CLOCK);
    // With eight or sixteen versions, every node's next one needs a page.
    for (timed, versions) in
        [(None, 1), (timed(None, false), 8), (timed(window, false), 16), (timed(window, true), 1)]
    {
        let schema = Schema { timed, ..Schema::plain(GraphId(1), 1, 1, Dtype::Float32) };
        let dir = tempfile::tempdir().unwrap();
        let (manifest, writes) = (import(dir.path(), &schema, versions, false), writes(&schema));
        let counts = Counts {
            imported_nodes: NODES,
            written_nodes: 0,
            versions: versions * NODES,
            entries: DEGREE * NODES,
        };
        let [empty, _] = resident();
        let replica = Replica::open(dir.path()).unwrap();
        let checksums = 8 * counts.versions;
        let agrees = |what: &str, said: u64| {
            let taken = resident()[0] - empty - replica.row_memory().used_bytes;
            assert!(
                said.abs_diff(taken) <= SLACK_BYTES + taken / 20,
                "{what} of {timed:?}: {said} for {taken}"
            );
        };
        let (footprint, asleep) = (manifest.footprint(dir.path()).unwrap(), replica.row_memory());
        agrees("the footprint", footprint);
        agrees("the count without rows", replica.fixed_bytes());
        replica.warm(u64::MAX).unwrap();
        // All that the rows add besides themselves leaves with them, or writes could be refused for it.
        let woken = replica.row_memory().woken_bytes - asleep.woken_bytes;
        agrees("the footprint with rows", footprint + checksums + woken);
        agrees("the plan", counts.resting_bytes(&schema) + checksums - 8 * NODES);
        agrees("the count", replica.fixed_bytes());

        for (at, part) in writes.iter().enumerate() {
            let (cost, [before, _], disk) =
                (replica.cost_of(part), resident(), replica.stats().disk_bytes);
            replica
                .apply_at(replica.applied().next(), CLOCK, [&Part::decode(part).unwrap()])
                .unwrap();
            let [lasting, peak] = resident().map(|bytes| bytes.saturating_sub(before));
            replica.save_alone(None, &mut |_| ()).unwrap();
            let disk = replica.stats().disk_bytes - disk;
            let priced = cost.lasting_memory + cost.passing_memory;
            let seen =
                format!("write {at} of {timed:?}: {cost:?} for {lasting}, {peak} and {disk}");
            println!("{seen}");
            assert!(
                lasting <= cost.lasting_memory && peak <= priced && disk <= cost.disk,
                "{seen}"
            );
            assert!(priced <= 3 * peak, "{seen}");
        }

        // A feed writes a row or an entry for each node ahead of the clock, and then the clock reaches them.
        for (part, later) in writes[..2].iter().zip(CLOCK + 1..).filter(|_| timed.is_some()) {
            let mut part = Part { may_wait: true, ..Part::decode(part).unwrap() };
            part.lists.iter_mut().for_each(|(_, it)| it.edges.times.fill(later));
            for (_, rows) in part.rows.iter_mut() {
                rows.row_times.fill(later);
                rows.given_row_times.clone_from(&rows.row_times);
            }
            replica.apply_at(replica.applied().next(), later - 1, [&part]).unwrap();
            assert_eq!(replica.cost_of_clock(later - 1), Cost::default());
            let (cost, [before, _]) = (replica.cost_of_clock(later), resident());
            replica.apply_at(replica.applied().next(), later, []).unwrap();
            let peak = resident()[1].saturating_sub(before);
            let seen = format!("the clock at {later} of {timed:?}: {cost:?} for {peak}");
            println!("{seen}");
            assert!(peak <= cost.lasting_memory + cost.passing_memory, "{seen}");
        }
    }

    let schema =
        Schema { timed: timed(None, false), ..Schema::plain(GraphId(1), 1, 1, Dtype::Float32) };
    let dir = tempfile::tempdir().unwrap();
    let (manifest, [empty, _]) = (import(dir.path(), &schema, 8, true), resident());
    let replica = Replica::open(dir.path()).unwrap();
    assert_eq!(replica.sealed_versions(), 7 * NODES);
    let agrees = |what: &str, said: u64| {
        let taken = resident()[0] - empty - replica.row_memory().used_bytes;
        assert!(
            said.abs_diff(taken) <= SLACK_BYTES + taken / 20,
            "{what}, sealed: {said} for {taken}"
        );
    };
    agrees("the footprint", manifest.footprint(dir.path()).unwrap());
    replica.warm(u64::MAX).unwrap();
    agrees("the count", replica.fixed_bytes());
}
