//! The partitioner finds structure where there is some, and stays balanced where there is none.
#![allow(clippy::unwrap_used)]

mod common;

use std::collections::BTreeMap;

use common::{generated, graph};
use shoal_partition::source::{Memory, Source};
use shoal_partition::{Balanced, Options, Plan, Report, Silent};
use shoal_types::{GraphId, PartitionId};
use shoal_workload::Shape;

fn report(source: &dyn Source, partitions: u32) -> Report {
    Plan::new(source, partitions, &Options::default(), &Silent).unwrap().report().clone()
}

#[track_caller]
fn assert_within([least, most]: [f64; 2], tolerance: f64) {
    assert!(1.0 - least <= tolerance && most - 1.0 <= tolerance, "from {least} to {most}");
}

#[track_caller]
fn assert_balanced(report: &Report) {
    assert_within(report.spread(|load| load.nodes as f64), 0.05);
    assert_within(report.spread(|load| load.entries as f64), 0.10);
    assert_within(report.spread(|load| load.expected_reads), 0.10);
}

#[test]
fn payments_are_cut_as_their_regions_are() {
    // 30% of the edges go anywhere, so that any 8 parts made of whole regions cut about 26.3%.
    let report = report(&generated(Shape::Payments, 50_000, 1_000_000), 8);
    assert!(report.cut() < 1.05 * 0.263, "{}", report.cut());
    assert_balanced(&report);
}

#[test]
fn a_community_holds_few_regions() {
    let source = generated(Shape::Payments, 140_000, 2_000_000);
    let options = Options::default();
    let plan = Plan::new(&source, 2, &options, &Silent).unwrap();
    let communities = plan.schema(GraphId(1)).communities as usize;
    assert_eq!(communities, 16);
    // The share of each region that is in the community where most of it is. Chance gives 1/16.
    let mut counts = BTreeMap::<usize, Vec<usize>>::new();
    for (row, id) in plan.members(PartitionId(0)).enumerate() {
        let region = source.0.region(source.0.node(id.0).unwrap()).unwrap();
        counts.entry(region).or_insert(vec![0; communities])[row % communities] += 1;
    }
    let together: usize = counts.values().filter_map(|counts| counts.iter().max()).sum();
    assert!(together > 70_000 * 3 / 4, "{together}");
}

#[test]
fn balancing_nodes_alone_keeps_a_dense_core_together() {
    let source = generated(Shape::Rmat, 30_000, 300_000);
    let options = Options { balanced: Balanced::Nodes, ..Options::default() };
    let plan = Plan::new(&source, 8, &options, &Silent).unwrap();
    assert!(plan.report().cut() < 0.7 * report(&source, 8).cut());
    assert_within(plan.report().spread(|load| load.nodes as f64), 0.06);
}

#[test]
fn a_directed_graph_is_cut_as_well() {
    let options = Options { directed: true, ..Options::default() };
    let source = generated(Shape::Payments, 50_000, 1_000_000);
    let plan = Plan::new(&source, 8, &options, &Silent).unwrap();
    assert!(plan.report().cut() < 1.05 * 0.263, "{}", plan.report().cut());
    assert_balanced(plan.report());
}

#[test]
fn a_grid_is_cut_along_short_lines() {
    let across = (0..40_000).filter(|node| node % 200 != 199).map(|node| (node, node + 1));
    let down = (0..39_800).map(|node| (node, node + 200));
    let report = report(&graph(40_000, across.chain(down)), 4);
    // The best is 400.
    assert!(report.cut_edges < 800, "{}", report.cut_edges);
    assert_balanced(&report);
}

#[test]
fn a_grid_of_more_clusters_than_metis_is_given_is_cut_along_short_lines_too() {
    let (side, nodes) = (1100, 1100 * 1100);
    let across = (0..nodes).filter(|node| node % side != side - 1).map(|node| (node, node + 1));
    let down = (0..nodes - side).map(|node| (node, node + side));
    let report = report(&graph(nodes, across.chain(down)), 16);
    assert!(report.cut() < 0.03, "{}", report.cut());
    assert_balanced(&report);
}

#[test]
fn a_list_that_is_longer_than_a_partitions_share_leaves_no_partition_empty() {
    let report = report(&generated(Shape::Hub, 300_000, 6_000_000), 64);
    let [least, most] = report.spread(|load| load.entries as f64);
    assert!(least > 0.9 && most < 2.15, "from {least} to {most}");
    assert_within(report.spread(|load| load.nodes as f64), 0.05);
    assert_within(report.spread(|load| load.expected_reads), 0.10);
}

#[test]
fn graphs_without_regions_stay_balanced() {
    for shape in [Shape::Flat, Shape::Rmat] {
        let report = report(&generated(shape, 30_000, 300_000), 8);
        assert!(report.cut() < 7.0 / 8.0);
        assert_balanced(&report);
    }
}

#[test]
fn a_star_has_its_nodes_balanced_though_its_entries_cannot_be() {
    for partitions in [2, 8, 64] {
        let report = report(&graph(50_000, (1..50_000).map(|leaf| (leaf, 0))), partitions);
        assert_within(report.spread(|load| load.nodes as f64), 0.05);
    }
}

#[test]
fn tiny_components_are_dealt_out_whole() {
    let pairs = graph(60_000, (0..30_000).map(|pair| (2 * pair, 2 * pair + 1)));
    let paths =
        graph(60_000, (0..60_000).filter(|node| node % 5 != 4).map(|node| (node, node + 1)));
    // More clusters than are handed to METIS, and neighbors whose ids are adjacent.
    let (ids, x) = ((0..400_000).collect(), vec![0; 400_000 * 6]);
    let (src, dst) = (0..200_000).map(|pair| (2 * pair, 2 * pair + 1)).unzip();
    let many = Memory { ids, x, src, dst, ..pairs.clone() };
    for source in [pairs, paths, many] {
        let report = report(&source, 8);
        assert!(report.cut() < 0.01, "{}", report.cut());
        assert_balanced(&report);
    }
}

#[test]
fn nodes_without_edges_are_balanced() {
    assert_balanced(&report(&graph(10_000, []), 7));
    assert_balanced(&report(&graph(300_000, []), 64));
    assert_eq!(report(&graph(10, []), 5).spread(|load| load.nodes as f64), [1.0, 1.0]);
}
