//! The generators have the distributions that they claim, and never change.

use std::collections::{HashMap, HashSet};

use shoal_workload::random::Shuffle;
use shoal_workload::{Graph, Node, Pool, Seeds, Shape, Spec, Stream, WriteMix};

fn graph(shape: Shape, nodes: u64, edges: u64) -> Graph {
    Graph::new(Spec { shape, nodes, edges, dim: 5, seed: 1, rows: Default::default() })
        .expect("a valid spec")
}

#[test]
fn a_shuffle_is_a_bijection_with_an_inverse() {
    for len in [1, 2, 3, 100, 1024, 1025] {
        let shuffle = Shuffle::new(len, len);
        assert_eq!(
            (0..len).map(|place| shuffle.at(place)).collect::<HashSet<_>>(),
            (0..len).collect()
        );
        assert!((0..len).all(|place| shuffle.place_of(shuffle.at(place)) == place));
    }
}

#[test]
fn every_edge_joins_listed_nodes_at_any_size() {
    for shape in [Shape::Payments, Shape::Hub, Shape::Flat, Shape::Rmat] {
        for nodes in [100, 777, 5000] {
            let graph = graph(shape, nodes, 20_000);
            let ids: HashSet<i64> = graph.node_ids(0..nodes).collect();
            assert_eq!(ids.len() as u64, nodes);
            assert!(ids.iter().all(|&id| graph.id(graph.node(id).unwrap()) == id));
            assert!(
                graph
                    .edge_ids(0..20_000)
                    .all(|(src, dst)| ids.contains(&src) && ids.contains(&dst))
            );
        }
    }
}

#[test]
fn payments_has_its_mix_its_hub_and_uneven_payers() {
    let (graph, edges) = (graph(Shape::Payments, 200_000, 2_000_000), 2_000_000);
    let mut kinds = HashMap::<_, f64>::new();
    let mut degrees = vec![0.0; 200_000];
    let mut paid = vec![0.0f64; graph.accounts() as usize];
    for (src, dst) in (0..edges).map(|place| graph.edge(place)) {
        let kind = (dst.0 >= graph.accounts(), graph.region(src) == graph.region(dst));
        *kinds.entry(kind).or_insert(0.0) += 1.0 / edges as f64;
        degrees[dst.0 as usize] += 1.0;
        paid[src.0 as usize] += 1.0;
    }
    for (kind, share) in
        [((true, true), 0.55), ((true, false), 0.25), ((false, true), 0.15), ((false, false), 0.05)]
    {
        assert!((kinds[&kind] - share).abs() < 0.003, "{kinds:?}");
    }
    assert!((10_000.0..13_000.0).contains(&degrees[graph.hub(u64::MAX).0 as usize]));
    assert!((1_500.0..4_000.0).contains(&degrees[graph.hub(2_000).0 as usize]));
    // Counts that are Poisson around a log-normal mean have E[n(n - 1)] / E[n]² = e.
    let mean = edges as f64 / paid.len() as f64;
    let spread =
        paid.iter().map(|n| n * (n - 1.0)).sum::<f64>() / paid.len() as f64 / (mean * mean);
    assert!((spread - std::f64::consts::E).abs() < 0.1, "{spread}");
}

#[test]
fn neither_ids_nor_file_order_tell_the_region() {
    let graph = graph(Shape::Payments, 200_000, 0);
    let mut ids: Vec<i64> = graph.node_ids(0..200_000).collect();
    let alike = |ids: &[i64]| {
        let region = |id| graph.region(graph.node(id).unwrap());
        ids.windows(2).filter(|pair| region(pair[0]) == region(pair[1])).count()
    };
    // By chance, 0.36% of the pairs are in one region.
    assert!(alike(&ids) < 900);
    ids.sort_unstable();
    assert!(alike(&ids) < 900);
    assert_eq!(graph.region(Node(199_999)), Some(511));
}

#[test]
fn a_write_uses_only_nodes_that_its_stream_has_made() {
    let graph = graph(Shape::Payments, 50_000, 0);
    let mut made = HashSet::new();
    for name in [1, 2] {
        let stream = Stream { name, mix: WriteMix::with_edges(2000) };
        let mut own = HashSet::new();
        for number in 0..20 {
            let write = stream.write(&graph, number);
            assert_eq!(
                (write.src.len(), write.ids.iter().collect::<HashSet<_>>().len()),
                (2000, 210)
            );
            assert!(
                write.ids[..10]
                    .iter()
                    .all(|&id| graph.node(id).is_none() && made.insert(id) && own.insert(id))
            );
            let mut used = write.src.iter().chain(&write.dst).chain(&write.ids);
            assert!(used.all(|id| graph.node(*id).is_some() || own.contains(id)));
            assert_ne!(write.rows(&graph), graph.rows(&write.ids));
        }
    }
}

#[test]
fn trainers_share_a_pass_without_repeats() {
    let graph = graph(Shape::Payments, 10_000, 0);
    let mut seen = HashSet::new();
    for rank in 0..2 {
        let share = Pool::share(&graph, rank, 2);
        let listed = Pool::of(share.clone().rev().map(|place| place as u32).collect());
        let [seeds, same] =
            [Pool::Range(share), listed].map(|pool| Seeds::new(&graph, &pool, 100, 9).unwrap());
        for batch in 0..49 {
            assert_eq!(seeds.ids(&graph, batch), same.ids(&graph, batch));
            assert!(
                seeds.ids(&graph, batch).into_iter().all(|id| seen.insert(graph.node(id).unwrap()))
            );
        }
        assert_ne!(seeds.ids(&graph, 49), seeds.ids(&graph, 0));
    }
    assert_eq!(seen, (0..9800).map(Node).collect());
}

#[test]
fn each_batch_is_from_one_group_and_a_pass_has_no_repeats() {
    let spec = Spec {
        shape: Shape::Payments,
        nodes: 2000,
        edges: 10,
        dim: 1,
        seed: 3,
        rows: Default::default(),
    };
    let graph = Graph::new(spec).expect("a valid graph");
    let groups = [0..250, 250..290, 290..700].map(Iterator::collect);
    let seeds = Seeds::new(&graph, &Pool::of_groups(groups), 100, 9).expect("a valid pool");
    let place = |id| Pool::order(&graph).place_of(graph.node(id).expect("a node").0);
    let mut seen = std::collections::BTreeSet::new();
    assert_eq!(seeds.batches_per_pass(), 6);
    for batch in 0..6 {
        let places: Vec<u64> = seeds.ids(&graph, batch).into_iter().map(place).collect();
        assert!(places.iter().all(|&at| at < 250) || places.iter().all(|&at| at >= 290));
        seen.extend(places);
    }
    assert_eq!(seen.len(), 600);
}

#[test]
fn half_the_values_of_tabular_rows_are_usual_and_none_of_normal_ones() {
    use shoal_workload::{RowKind, Version};
    for (kind, percent) in [(RowKind::Tabular, 48..52), (RowKind::Normal, 0..1)] {
        let mut rows = vec![[[0; 4]; 64]; 500];
        (0..)
            .zip(&mut rows)
            .for_each(|(id, row)| kind.fill(id, Version(1), row.as_flattened_mut()));
        let usual = |column: usize| {
            rows.sort_unstable_by_key(|row| row[column]);
            rows.chunk_by(|a, b| a[column] == b[column]).map(<[_]>::len).max().unwrap()
        };
        assert!(percent.contains(&((0..64).map(usual).sum::<usize>() / (5 * 64))));
    }
}
