//! What is built holds exactly the input, whatever the limits under which it was built.
#![allow(clippy::unwrap_used)]

mod common;

use std::cmp::Reverse;
use std::collections::HashMap;

use common::{Steps, build, graph, manifests, skewed};
use shoal_graph::{EdgeData, Replica, View};
use shoal_partition::source::{EdgeColumns, Memory, MemoryWithData};
use shoal_partition::{Error, Options, Partitioner, Plan, Silent, Step};
use shoal_types::{Epoch, GraphId, Handle, NodeId, PartitionId, Repeats, mix};

/// With so little memory that a buffer is the smallest there is.
fn cramped(source: &Memory, options: Options) -> Options {
    let none = Options { memory_bytes: 0, ..options };
    match Plan::new(source, 1, &none, &Silent) {
        Err(Error::Memory { needed_bytes, .. }) => {
            Options { memory_bytes: needed_bytes, ..none.clone() }
        }
        _ => panic!("no memory at all was enough"),
    }
}

/// The lists that `docs/promises.md` describes, and how many edges they make.
fn expected_lists(source: &Memory, options: &Options) -> (HashMap<i64, Vec<i64>>, u64) {
    let mut edges: Vec<_> = source.src.iter().copied().zip(source.dst.iter().copied()).collect();
    if !options.directed {
        edges.iter_mut().for_each(|(src, dst)| (*src, *dst) = (*src.min(dst), *src.max(dst)));
    }
    edges.sort_unstable();
    if options.repeats == Repeats::Merge {
        edges.dedup();
    }
    let mut lists: HashMap<_, _> = source.ids.iter().map(|&id| (id, Vec::new())).collect();
    for &(src, dst) in &edges {
        lists.get_mut(&dst).unwrap().push(src);
        if !options.directed && src != dst {
            lists.get_mut(&src).unwrap().push(dst);
        }
    }
    lists.values_mut().for_each(|list| list.sort_unstable());
    (lists, edges.len() as u64)
}

fn open_all(plan: &Plan<'_>, home: &std::path::Path) -> Vec<View> {
    let dir = |partition: PartitionId| home.join(partition.to_string());
    let built = build(plan, &Silent, |built| {
        let dir = dir(built.manifest.partition);
        std::fs::create_dir(&dir).unwrap();
        for file in &built.manifest.files {
            std::fs::copy(built.dir.join(&file.name), dir.join(&file.name)).unwrap();
        }
        built.manifest.install(&dir).unwrap();
    });
    let replicas = built.unwrap().into_iter().map(|built| Replica::open(&dir(built.partition)));
    replicas.map(|replica| replica.unwrap().view(Epoch::IMPORT).unwrap()).collect()
}

fn check(source: &Memory, partitions: u32, options: &Options) {
    let (plan, home) =
        (Plan::new(source, partitions, options, &Silent).unwrap(), tempfile::tempdir().unwrap());
    let (views, owners) = (open_all(&plan, home.path()), plan.schema(GraphId(1)).owners());
    let locate = |&id: &i64| {
        let mut found = Vec::new();
        views[owners.shard_of(NodeId(id)).index()].locate(&[NodeId(id)], &mut found).unwrap();
        (found[0].unwrap(), id)
    };
    let ids: HashMap<Handle, i64> = source.ids.iter().map(locate).collect();
    let rows: HashMap<_, _> = source.ids.iter().zip(source.x.chunks(6)).collect();
    let (lists, edges) = expected_lists(source, options);
    assert_eq!(ids.len(), source.ids.len());

    let mut cut_entries = 0;
    for (&handle, id) in &ids {
        let (view, mut list) = (&views[owners.of(handle).index()], Vec::new());
        let mut record = Vec::new();
        view.append_rows(&[handle], &mut record).unwrap();
        assert_eq!(record, [&id.to_le_bytes(), rows[id]].concat());
        view.list(handle, 0, usize::MAX, &mut list).unwrap();
        assert!(list.iter().map(|other| &ids[other]).eq(&lists[id]), "the list of node {id}");
        cut_entries += list.iter().filter(|&&other| owners.of(other) != owners.of(handle)).count();
    }
    let report = plan.report();
    assert_eq!((report.nodes, report.edges), (ids.len() as u64, edges));
    assert_eq!(report.cut_edges as usize, cut_entries / if options.directed { 1 } else { 2 });
    assert_eq!(report.hubs[0].entries as usize, lists.values().map(Vec::len).max().unwrap());
}

#[test]
fn every_row_and_list_is_as_promised() {
    for directed in [false, true] {
        for repeats in [Repeats::Keep, Repeats::Merge] {
            let options = Options { directed, repeats, ..Options::default() };
            check(&skewed(10_000, 100_000), 5, &options);
        }
    }
    let by_hash = Options { partitioner: Partitioner::Hash, ..Options::default() };
    check(&skewed(500, 2_000), 3, &by_hash);
}

#[test]
fn the_smallest_graphs_can_be_built() {
    check(&graph(1, []), 1, &Options::default());
    check(&graph(1, [(0, 0)]), 4, &Options::default());
    check(&graph(3, [(0, 1), (1, 2)]), 8, &Options::default());
}

#[test]
fn lists_larger_than_a_buffer_are_sorted_in_pieces() {
    // 24 MB for the hub's list alone, and as much for the others, against a buffer of 16 MiB.
    let source = graph(1_000, (0..6_000_000).map(|edge| (edge % 1_000, 7)));
    let by_hash = Options { partitioner: Partitioner::Hash, ..Options::default() };
    check(&source, 2, &cramped(&source, by_hash));
}

#[test]
fn a_timed_hub_larger_than_a_buffer_gives_the_same_files() {
    let (graph, edges) = (graph(1_000, (0..1_000_000).map(|edge| (edge % 1_000, 7))), 0..1_000_000);
    let edges = EdgeData {
        times: edges.map(|edge| (mix(edge) % 50_000) as i64).collect(),
        ..EdgeData::default()
    };
    let roomy = Options { partitioner: Partitioner::Hash, ..Options::default() };
    let mut tight = cramped(&graph, roomy.clone());
    tight.memory_bytes += 1 << 20;
    let columns = EdgeColumns { time: true, ..EdgeColumns::default() };
    let source = MemoryWithData { graph, columns, edges, row_times: Vec::new() };
    let [first, second] =
        [roomy, tight].map(|options| manifests(&Plan::new(&source, 2, &options, &Silent).unwrap()));
    assert_eq!(first, second);
}

#[test]
fn rows_are_numbered_by_descending_degree_and_then_by_id() {
    let (source, options) = (skewed(2_000, 10_000), Options::default());
    let (lists, _) = expected_lists(&source, &options);
    let plan = Plan::new(&source, 3, &options, &Silent).unwrap();
    for partition in (0..3).map(PartitionId) {
        assert!(plan.members(partition).is_sorted_by_key(|id| (Reverse(lists[&id.0].len()), id)));
    }
}

#[test]
fn neither_order_nor_threads_nor_limits_change_a_byte() {
    let (source, roomy) = (skewed(20_000, 200_000), Options::default());
    let first = Plan::new(&source, 4, &roomy, &Silent).unwrap();

    let mut reversed = source.clone();
    reversed.x = source.x.rchunks(6).flatten().copied().collect();
    for column in [&mut reversed.ids, &mut reversed.src, &mut reversed.dst] {
        column.reverse();
    }
    let tight = cramped(&source, Options { disk_bytes: Some(1), ..roomy.clone() });
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| {
        let (second, steps) = (Plan::new(&reversed, 4, &tight, &Silent).unwrap(), Steps::default());
        assert_eq!(second.fingerprint(), first.fingerprint());
        assert_eq!(build(&second, &steps, |_| {}).unwrap(), manifests(&first));
        assert_eq!(*steps.0.lock(), [Step::Scatter, Step::Build].repeat(4));
    });
}

#[test]
fn any_change_to_the_graph_changes_the_fingerprint() {
    // Under a hash no change moves a node, so the fingerprint must see the change itself.
    let options = Options { partitioner: Partitioner::Hash, ..Options::default() };
    let fingerprint = |change: fn(&mut Memory, &mut Options)| {
        let (mut source, mut options) = (graph(6, [(0, 1), (2, 3)]), options.clone());
        change(&mut source, &mut options);
        Plan::new(&source, 2, &options, &Silent).unwrap().fingerprint()
    };
    let mut all = vec![
        fingerprint(|_, _| {}),
        fingerprint(|source, _| source.x[17] ^= 1),
        fingerprint(|source, _| source.ids[4] += 2),
        fingerprint(|source, _| source.dst.swap(0, 1)),
        fingerprint(|source, _| source.dtype = shoal_types::Dtype::Bfloat16),
        fingerprint(|_, options| options.directed = true),
        fingerprint(|_, options| options.repeats = Repeats::Merge),
    ];
    all.sort_unstable();
    all.dedup();
    assert_eq!(all.len(), 7);
}

#[test]
fn the_size_of_a_partition_is_known_beforehand() {
    for repeats in [Repeats::Keep, Repeats::Merge] {
        let (source, options) =
            (skewed(20_000, 200_000), Options { repeats, ..Options::default() });
        let plan = Plan::new(&source, 2, &options, &Silent).unwrap();
        for manifest in manifests(&plan) {
            let ratio = plan.bytes(manifest.partition) as f64 / manifest.bytes() as f64;
            assert!((0.97..1.05).contains(&ratio), "the estimate is {ratio} times the size");
        }
    }
}

#[test]
fn handles_go_on_past_32_bits() {
    // All nodes are in the last of 4,096 partitions, so the 2^20th has the handle 2^32 - 1.
    let (nodes, partition, home) =
        ((1 << 20) + 10, PartitionId(4095), tempfile::tempdir().unwrap());
    let source = graph(nodes, (1..nodes).map(|node| (node, 0)));
    let lines = String::from_iter(source.ids.iter().map(|id| format!("{id},{partition}\n")));
    let given = home.path().join("given.csv");
    std::fs::write(&given, format!("id,partition\n{lines}")).unwrap();
    let partitioner = Partitioner::Given(given.display().to_string());
    let options = Options { partitioner, ..Options::default() };
    let plan = Plan::new(&source, 4096, &options, &Silent).unwrap();
    let mut expected = Vec::from_iter(source.src.iter().copied().map(NodeId));
    expected.sort_unstable();
    let found = parking_lot::Mutex::new(Vec::new());
    plan.build(GraphId(1), &[partition], &Silent, |built| {
        built.manifest.install(built.dir).unwrap();
        let (view, mut list) =
            (Replica::open(built.dir).unwrap().view(Epoch::IMPORT).unwrap(), vec![]);
        view.list(Handle(4095), 0, usize::MAX, &mut list).unwrap();
        assert_eq!(list.iter().filter(|it| it.0 >> 32 > 0).count(), 10);
        view.ids(&list, &mut found.lock()).unwrap();
        Ok::<_, Error>(())
    })
    .unwrap();
    assert!(found.into_inner() == expected);
}
