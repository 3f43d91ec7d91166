//! Promise 4 with types: each relation draws uniformly, and independently of every other, in whatever order they were
//! declared. The seeds are fixed, as in [`uniform`](crate::uniform).

use std::sync::LazyLock;

use shoal_bridge::Tables;
use shoal_client::{Client, Options, Source, TypedBatch};
use shoal_local::{Cluster, Plan};
use shoal_oracle::typed::{Key, Relation, Request, Rules, Write, WriteEdges, WriteNodes};
use shoal_oracle::{positions, salt};
use shoal_types::Dtype;
use tempfile::TempDir;

use crate::common::*;
use crate::uniform::assert_even;

const DEGREE: usize = 6;
const FANOUT: usize = 2;
const DRAWS: u64 = 1000;
/// In each list below, the node with this id has the neighbors `0..DEGREE`, half of which were written.
const HUB: i64 = 100;
const LISTS: [Key; 5] = [
    ["account", "pays", "merchant"],
    ["merchant", "rev_pays", "account"],
    ["account", "likes", "merchant"],
    ["account", "sends", "account"],
    ["account", "rev_sends", "account"],
];
/// Only the first of the relations has times.
const RELATIONS: [Key; 3] = [LISTS[0], LISTS[2], LISTS[3]];
const TYPES: [&str; 2] = ["account", "merchant"];

/// Edges in both directions between the hubs and some neighbors, which are created at `time`.
fn star(neighbors: std::ops::Range<i64>, time: i64, relations: &[Key<'static>]) -> Write {
    let ids = Vec::from_iter(neighbors.clone().chain([HUB]));
    let row_time = vec![time; ids.len()];
    let nodes = TYPES.map(|node_type| WriteNodes {
        node_type,
        ids: ids.clone(),
        row_time: row_time.clone(),
        features: vec![],
    });
    let edges = relations.iter().map(|&key| {
        let (src, dst): (Vec<_>, _) =
            neighbors.clone().flat_map(|it| [(it, HUB), (HUB, it)]).unzip();
        let time = vec![time; if key == RELATIONS[0] { src.len() } else { 0 }];
        WriteEdges { key, src, dst, time, ..WriteEdges::default() }
    });
    Write { nodes: nodes.into(), edges: edges.collect(), ..Write::default() }
}

fn start(types: [&'static str; 2], relations: [Key<'static>; 3]) -> (Cluster, Source, TempDir) {
    let dir = TempDir::new().unwrap();
    let cluster = Cluster::start(Plan::new(SHOAL, dir.path(), 1)).unwrap();
    let declared =
        relations.map(|key| Relation { key, timed: key == RELATIONS[0], ..Relation::default() });
    let rules =
        Rules { types: types.into(), relations: declared.into(), groups: vec![], row_step: 1 };
    let half = DEGREE as i64 / 2;
    let tables = Tables::new(&rules, &[star(0..half, 0, &relations)], |_| Dtype::Float32);
    let options = shoal_import::Options { partitions: Some(2), ..Default::default() };
    shoal_import::import(cluster.address(), tables.input(), &options).unwrap();
    let client =
        Client::connect(cluster.address(), Options { timeout: PATIENCE, ..Options::default() })
            .unwrap();
    let source = Source::Live(client);
    write(&source, &star(half..2 * half, 1, &relations));
    (cluster, source, dir)
}

fn write(source: &Source, write: &Write) {
    shoal_bridge::with_write(write, None, |write| source.client().write(write, &CALL)).unwrap();
}

/// A batch of both hubs, along every list.
fn sample(source: &Source, hops: usize, request: Request) -> TypedBatch {
    let fanouts = LISTS.map(|key| (key, vec![FANOUT as i32; hops])).into();
    let request = Request { seeds: TYPES.map(|it| (it, HUB)).into(), fanouts, ..request };
    shoal_bridge::sample(source, &request, Vec::new(), &CALL).unwrap()
}

/// For each seed, the neighbors that were drawn from each list.
fn draws(source: &Source, input_time: &[i64]) -> Vec<[Vec<i64>; 5]> {
    let schema = source.client().schema();
    let draw = |seed| {
        let batch = sample(source, 1, Request { seed, input_time, ..Request::default() });
        LISTS.map(|key| {
            let relation = schema.relation_named(key.into()).unwrap();
            let edges = batch.edges.iter().find(|it| it.table == relation.table).unwrap();
            let n_id = &batch.nodes[schema.type_index(relation.source).unwrap()].n_id;
            assert_eq!(edges.num_sampled_edges, [FANOUT]);
            edges.edge_index[..FANOUT].iter().map(|&at| n_id[at as usize]).collect()
        })
    };
    (0..DRAWS).map(draw).collect()
}

/// The draws of the newest epoch, and those as of a time. By the latter, most entries of the lists without times
/// lead to nodes that did not exist then.
static DRAWN: LazyLock<[Vec<[Vec<i64>; 5]>; 2]> = LazyLock::new(|| {
    let (_cluster, source, _dir) = start(TYPES, RELATIONS);
    let newest = draws(&source, &[]);
    write(&source, &star(200..230, 9, &RELATIONS));
    [newest, draws(&source, &[5, 5])]
});

#[test]
fn in_every_relation_every_pair_of_neighbors_is_as_likely() {
    for (drawn, (list, key)) in
        DRAWN.iter().flat_map(|it| LISTS.iter().enumerate().map(move |list| (it, list)))
    {
        let pairs =
            drawn.iter().map(|it| (it[list][0].min(it[list][1]), it[list][0].max(it[list][1])));
        assert_even(&format!("{key:?}"), DEGREE * (DEGREE - 1) / 2, pairs);
    }
}

#[test]
fn relations_draw_independently_and_so_does_one_id_in_two_types() {
    let one_of =
        |drawn: &[i64], turn: u64| drawn[shoal_workload::random::derive(1, turn) as usize % FANOUT];
    for drawn in DRAWN.iter() {
        for (a, b) in (0..LISTS.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let both = drawn
                .iter()
                .zip(0..)
                .map(|(it, turn)| (one_of(&it[a], 2 * turn), one_of(&it[b], 2 * turn + 1)));
            assert_even(&format!("{:?} and {:?}", LISTS[a], LISTS[b]), DEGREE * DEGREE, both);
        }
    }
}

#[test]
fn no_batch_depends_on_the_order_of_declaration() {
    let (mut types, mut relations) = (TYPES, RELATIONS);
    let one = start(types, relations);
    types.reverse();
    relations.reverse();
    let other = start(types, relations);
    assert_ne!(
        one.1.client().schema().node_types[0].name,
        other.1.client().schema().node_types[0].name
    );
    for seed in 0..40 {
        let input_time = if seed % 4 == 0 { &[1, 0][..] } else { &[] };
        let request = Request {
            seed,
            input_time,
            disjoint: seed % 4 == 1,
            induced: seed % 4 == 2,
            ..Request::default()
        };
        let digests = |source: &Source| {
            shoal_bridge::digests(&sample(source, 3, request.clone()), source.client().schema())
        };
        assert_eq!(digests(&one.1), digests(&other.1), "{request:?}");
    }
}

#[test]
fn the_oracle_gives_the_documented_vectors() {
    let mut drawn = Vec::new();
    for (key, expected) in [(LISTS[0], [54, 74, 46, 63, 10]), (LISTS[1], [1, 26, 97, 92, 0])] {
        positions(7 ^ salt(&key), 42, 100, 5, &mut drawn);
        assert_eq!(drawn, expected);
    }
    assert_eq!(salt(&["account"]), 8546866177493887604);
}
