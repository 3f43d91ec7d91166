//! Graphs to import, and ways to look at what was built.
#![allow(dead_code, clippy::unwrap_used, reason = "each test file uses a part")]

use std::collections::BTreeMap;
use std::path::Path;

use parking_lot::Mutex;
use shoal_generated::Generated;
use shoal_graph::Manifest;
use shoal_partition::source::Memory;
use shoal_partition::{Built, Error, Plan, Progress, Silent, Step};
use shoal_types::mix;
use shoal_types::{Dtype, GraphId, PartitionId};
use shoal_workload::{Graph, Shape, Spec};

/// Node `n` has the id `id(n)`, and a row of three float16 that tells it from any other.
pub fn graph(nodes: u64, edges: impl IntoIterator<Item = (u64, u64)>) -> Memory {
    let ids: Vec<i64> = (0..nodes).map(id).collect();
    let x = (0..nodes).flat_map(|node| mix(node).to_le_bytes().into_iter().take(6)).collect();
    let (src, dst) = edges.into_iter().map(|(src, dst)| (id(src), id(dst))).unzip();
    Memory { ids, x, dim: 3, dtype: Dtype::Float16, src, dst }
}

/// Small for every other node, and anywhere in 63 bits for the rest.
pub fn id(node: u64) -> i64 {
    if node.is_multiple_of(2) { node as i64 } else { (mix(node) >> 1) as i64 }
}

/// Skewed, so that there are repeats, self-loops and nodes without edges.
pub fn skewed(nodes: u64, edges: u64) -> Memory {
    let end = |draw: u64| (mix(draw) % nodes).pow(2) / nodes;
    graph(nodes, (0..edges).map(|edge| (end(2 * edge), end(2 * edge + 1))))
}

pub fn generated(shape: Shape, nodes: u64, edges: u64) -> Generated {
    Generated(
        Graph::new(Spec { shape, nodes, edges, dim: 2, seed: 7, rows: Default::default() })
            .unwrap(),
    )
}

/// Builds every partition, and shows each to `look`.
pub fn build(
    plan: &Plan<'_>,
    progress: &dyn Progress,
    look: impl Fn(Built<'_>) + Sync,
) -> Result<Vec<Manifest>, Error> {
    let all: Vec<_> = (0..plan.report().partitions.len() as u32).map(PartitionId).collect();
    let manifests = Mutex::new(BTreeMap::new());
    plan.build(GraphId(1), &all, progress, |built| {
        look(built);
        assert!(
            manifests.lock().insert(built.manifest.partition, built.manifest.clone()).is_none()
        );
        Ok::<_, Error>(())
    })?;
    Ok(manifests.into_inner().into_values().collect())
}

pub fn manifests(plan: &Plan<'_>) -> Vec<Manifest> {
    build(plan, &Silent, |_| {}).unwrap()
}

pub fn is_empty(dir: &Path) -> bool {
    dir.read_dir().unwrap().next().is_none()
}

/// The steps that were begun.
#[derive(Default)]
pub struct Steps(pub Mutex<Vec<Step>>);

impl Progress for Steps {
    fn begin(&self, step: Step, _: u64) {
        self.0.lock().push(step);
    }
    fn advance(&self, _: u64) {}
    fn note(&self, _: &str) {}
}
