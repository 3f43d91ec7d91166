//! Builds a graph whose vertices are the clusters, and partitions it with METIS.
//!
//! This graph has a bounded size whatever the input. The largest clusters each become a vertex, and the
//! rest are grouped by hash into a few more vertices, called *heaps*. The edges are a uniform sample of
//! the input's. A graph without community structure loses the most detail to these two limits, but it
//! has no good partitioning anyway.

use metis::Idx;
use parking_lot::Mutex;
use rayon::prelude::*;
use shoal_types::mix;

use super::balance::{self, Load};
use super::cluster::Clusters;
use super::{Assignment, Label, Weights, order};
use crate::adjacency::Adjacency;
use crate::{Progress, Result};

const MAX_CLUSTERS: usize = 1 << 17;
const HEAPS_PER_PARTITION: u32 = 16;
const MAX_SAMPLED_EDGES: u64 = 1 << 22;
/// What each load adds up to over all vertices, once it is scaled for METIS. METIS takes whole numbers,
/// and needs their sum to be less than 2^31.
const TOTAL_WEIGHT: f64 = (1 << 28) as f64;
/// The most that METIS may give a partition of nodes, list entries and expected reads, as multiples of
/// the mean.
const SLACK: [f32; 3] = [1.02, 1.04, 1.04];

/// With three loads to balance, some of METIS's results are far worse than others, so it runs several
/// times and keeps the best. The number of runs is this limit divided by the coarse graph's edge
/// endpoints, from one to [`MAX_TRIES`].
const TRIED_ENDS: usize = 1 << 21;
const MAX_TRIES: usize = 4;

/// METIS uses the C library's global random generator, so only one call may run at a time.
static METIS: Mutex<()> = Mutex::new(());

/// The most memory that this step takes for a graph of this many edges, including what METIS allocates.
/// It was measured on graphs without communities, which need the most.
pub(crate) fn bytes(edges: u64) -> u64 {
    edges.saturating_mul(2).min(MAX_SAMPLED_EDGES) * 96
}

pub(super) fn cut(
    graph: &Adjacency,
    clusters: Clusters,
    weights: &Weights<'_>,
    partitions: u32,
    progress: &dyn Progress,
) -> Result<Assignment> {
    let (mut vertex_of, vertices) = number(clusters, partitions);
    let mut loads = vec![Load::default(); vertices];
    for (rank, &vertex) in (0..).zip(&vertex_of) {
        balance::add(&mut loads[vertex as usize], &weights.of(rank), 1.0);
    }
    let coarse = Coarse::new(sample_edges(graph, &vertex_of, progress)?, vertices);
    let labels = coarse.cut(&loads, partitions);
    let labels = vertex_of.par_iter().map(|&vertex| labels[vertex as usize]).collect();
    let positions = coarse.into_order();
    vertex_of.par_iter_mut().for_each(|vertex| *vertex = positions[*vertex as usize]);
    Ok(Assignment { labels, closeness: vertex_of })
}

/// Numbers the vertices of the coarse graph. Returns each node's vertex, and the number of vertices.
fn number(Clusters { mut of, mut sizes }: Clusters, partitions: u32) -> (Vec<u32>, usize) {
    let mut found: Vec<u32> = sizes.iter().copied().filter(|&size| size > 0).collect();
    // Clusters of size `small` or less are grouped by hash into `heaps` vertices.
    let (small, heaps) = match found.len().checked_sub(MAX_CLUSTERS + 1) {
        Some(place) => (*found.select_nth_unstable(place).1, HEAPS_PER_PARTITION * partitions),
        None => (0, 0),
    };
    let mut vertices = heaps;
    for (cluster, size) in sizes.iter_mut().enumerate() {
        if *size > small {
            *size = vertices;
            vertices += 1;
        } else {
            *size = (mix(cluster as u64) % u64::from(heaps.max(1))) as u32;
        }
    }
    of.par_iter_mut().for_each(|cluster| *cluster = sizes[*cluster as usize]);
    (of, vertices as usize)
}

/// Samples edges, and returns the vertices at the two ends of each. Every sampled edge is returned in
/// both directions.
fn sample_edges(
    graph: &Adjacency,
    vertex_of: &[u32],
    progress: &dyn Progress,
) -> Result<Vec<(u32, u32)>> {
    let stride = (graph.work() - graph.nodes() as u64).div_ceil(MAX_SAMPLED_EDGES).max(1);
    let pairs = Mutex::new(Vec::new());
    graph.blocks().par_iter().try_for_each_init(Vec::new, |buffer, block| {
        let mut found = Vec::new();
        for node in graph.read(block, buffer)? {
            let first = (mix(node.rank as u64) % stride) as usize;
            let from = vertex_of[node.rank];
            for &other in node.neighbors.iter().skip(first).step_by(stride as usize) {
                let to = vertex_of[other];
                found.extend([(from, to), (to, from)]);
            }
        }
        pairs.lock().extend(found);
        progress.advance(block.work());
        Ok(())
    })?;
    Ok(pairs.into_inner())
}

/// A weighted graph, as METIS takes it.
struct Coarse {
    starts: Vec<Idx>,
    neighbors: Vec<Idx>,
    edges: Vec<Idx>,
    /// The number of edge endpoints at each vertex, including those of edges that stay inside it.
    volumes: Vec<u64>,
}

impl Coarse {
    fn new(mut pairs: Vec<(u32, u32)>, vertices: usize) -> Self {
        pairs.par_sort_unstable();
        let volumes = vec![0; vertices];
        let mut coarse =
            Self { starts: vec![0; vertices + 1], neighbors: vec![], edges: vec![], volumes };
        for same in pairs.chunk_by(PartialEq::eq) {
            coarse.volumes[same[0].0 as usize] += same.len() as u64;
            if same[0].0 == same[0].1 {
                continue;
            }
            coarse.starts[same[0].0 as usize + 1] += 1;
            coarse.neighbors.push(same[0].1 as Idx);
            coarse.edges.push(same.len() as Idx);
        }
        (0..vertices).for_each(|vertex| coarse.starts[vertex + 1] += coarse.starts[vertex]);
        coarse
    }

    fn into_order(self) -> Vec<u32> {
        order::positions(self.starts.windows(2).zip(&self.volumes).map(|(ends, &volume)| {
            let neighbor =
                |at: Idx| (self.neighbors[at as usize] as u32, self.edges[at as usize] as u32);
            (volume, (ends[0]..ends[1]).map(neighbor).collect())
        }))
    }

    fn cut(&self, loads: &[Load], partitions: u32) -> Vec<Label> {
        self.by_metis(loads, partitions).unwrap_or_else(|| {
            (0..loads.len() as u32).map(|vertex| (vertex % partitions) as Label).collect()
        })
    }

    /// Partitions the graph with METIS. Returns `None` if the problem is trivial or METIS fails,
    /// since refinement can start from any assignment.
    fn by_metis(&self, loads: &[Load], partitions: u32) -> Option<Vec<Label>> {
        if partitions == 1 || self.neighbors.is_empty() || loads.len() <= partitions as usize {
            return None;
        }
        let unit = TOTAL_WEIGHT / f64::from(partitions);
        let weights: Vec<Idx> =
            loads.as_flattened().iter().map(|load| (load * unit) as Idx).collect();
        let mut parts = vec![0; loads.len()];
        let tries = (TRIED_ENDS / self.neighbors.len()).clamp(1, MAX_TRIES);
        let _alone = METIS.lock();
        metis::Graph::new(SLACK.len() as Idx, partitions as Idx, &self.starts, &self.neighbors)
            .ok()?
            .set_vwgt(&weights)
            .set_adjwgt(&self.edges)
            .set_ubvec(&SLACK)
            .set_option(metis::option::Seed(1))
            .set_option(metis::option::NCuts(tries as Idx))
            .part_kway(&mut parts)
            .ok()?;
        Some(parts.into_iter().map(|part| part as Label).collect())
    }
}
