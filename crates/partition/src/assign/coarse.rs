//! Builds a graph whose vertices are the clusters, and partitions it with METIS.
//!
//! This graph has a bounded size whatever the input. The largest clusters each become a vertex, and the
//! rest are grouped by hash into a few more vertices, called *heaps*. The edges are a uniform sample of
//! the input's. A graph without community structure loses the most detail to these two limits, but it
//! has no good partitioning anyway.

use foldhash::HashMap;
use metis::Idx;
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shoal_types::mix;

use super::balance::{self, Load};
use super::muted::Muted;
use super::sweep::{CLUSTERS, Sweep, partition_width};
use super::{Weights, order};
use crate::Result;
use crate::sort::lists::Lists;
use crate::task::{Set, Task};

const MAX_CLUSTERS: usize = 1 << 17;
const HEAPS_PER_PARTITION: u32 = 16;
/// The fraction of the edges that heaps may cut, if merging clusters could avoid it.
const MAX_HEAPED: f64 = 0.02;
const MAX_SAMPLED_EDGES: u64 = 1 << 22;
/// A shard samples its edges to at least this many others.
const MIN_SAMPLED_SHARDS: usize = 16;
/// The shards together report at most about this many pieces of clusters.
const MAX_PIECES: u64 = 1 << 20;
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

/// A sample of one shard's clusters and edges.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sample {
    /// The label, size and load of the shard's piece of each cluster. A small piece may stand for several others.
    pieces: Vec<(u32, u64, [f32; 3])>,
    /// The clusters at the two ends of the sampled edges, and how many edges have those.
    edges: Vec<(u32, u32, u32)>,
}

/// Pieces below this size are sampled.
fn least_piece(weights: &Weights) -> u64 {
    if weights.nodes <= MAX_PIECES { 1 } else { weights.total_size() / MAX_PIECES }
}

/// Samples a shard's part of the clustering that `passes` passes have left.
pub(crate) fn sample(task: &Task<'_>, passes: u32, weights: &Weights) -> Result<Sample> {
    let (lists, count) = (Lists::load(task)?, task.job.shards.count());
    // The edges between any two shards are a uniform sample, so the labels of a few shards are enough.
    let stride = weights.neighbors.div_ceil(MAX_SAMPLED_EDGES).max(1) as usize;
    let asked = (count / stride).max(MIN_SAMPLED_SHARDS).min(count);
    let first = ((task.number as usize / asked + 1) * asked % count).min(count - asked);
    let stride = (stride * asked).div_ceil(count);
    let asked = first as u32..(first + asked) as u32;
    let mut sweep = Sweep::among(&task.alone(), &lists, (passes, asked.clone()), CLUSTERS)?;
    let (mut pieces, mut pairs) = (HashMap::<u32, (u64, Load)>::default(), Vec::new());
    let mut skip = task.number as usize % stride;
    for (place, (degree, shards)) in lists.nodes().enumerate() {
        let home = sweep.labels[place];
        let (size, load) = pieces.entry(home).or_default();
        *size += weights.size(degree);
        balance::add(load, &weights.of(degree), 1.0);
        for &shard in shards.iter().filter(|&&it| asked.contains(&it.into())) {
            let other = sweep.next(place, shard).unwrap_or(home);
            if skip == 0 {
                pairs.push((home, other));
            }
            skip = skip.checked_sub(1).unwrap_or(stride - 1);
        }
    }
    let (least, mut pieces) = (least_piece(weights), Vec::from_iter(pieces));
    pieces.sort_unstable_by_key(|it| mix(u64::from(it.0) << 32 | u64::from(task.number)));
    let mut owed = least / 2;
    let pieces = pieces.into_iter().filter_map(|(label, (size, load))| {
        owed += size.min(least);
        owed = owed.checked_sub(least)?;
        let times = size.max(least) as f64 / size as f64;
        Some((label, size.max(least), load.map(|it| (it * times) as f32)))
    });
    pairs.sort_unstable();
    let edges = pairs.chunk_by(PartialEq::eq).map(|same| (same[0].0, same[0].1, same.len() as u32));
    Ok(Sample { pieces: pieces.collect(), edges: edges.collect() })
}

/// Which vertex of the coarse graph each cluster is.
#[derive(Clone, Serialize, Deserialize)]
struct Vertices {
    /// The first vertices are this many heaps.
    heaps: u32,
    /// The labels of the clusters that are the other vertices.
    clusters: Vec<u32>,
}

impl Vertices {
    fn new(samples: &[Sample], weights: &Weights, partitions: u32) -> Self {
        let mut sizes = HashMap::<u32, u64>::default();
        for &(label, size, _) in samples.iter().flat_map(|it| &it.pieces) {
            *sizes.entry(label).or_default() += size;
        }
        // Clusters of size `small` or less are heaped. One that was sampled only once may have any size.
        let mut found = Vec::from_iter(sizes.values().copied());
        let beyond = found.len().checked_sub(MAX_CLUSTERS + 1);
        let small = beyond.map_or(0, |place| *found.select_nth_unstable(place).1);
        let small = small.max(2 * (least_piece(weights) - 1));
        let mut clusters = Vec::from_iter(sizes.iter().filter(|it| *it.1 > small).map(|it| *it.0));
        clusters.sort_unstable();
        Self { heaps: if small > 0 { HEAPS_PER_PARTITION * partitions } else { 0 }, clusters }
    }

    fn len(&self) -> usize {
        self.heaps as usize + self.clusters.len()
    }

    /// A function from a cluster's label to its vertex.
    fn finder(&self) -> impl Fn(u32) -> u32 + use<> {
        let heaps = u64::from(self.heaps.max(1));
        let own = HashMap::from_iter(self.clusters.iter().copied().zip(self.heaps..));
        move |label| own.get(&label).copied().unwrap_or_else(|| (mix(label.into()) % heaps) as u32)
    }
}

/// Where each cluster goes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Cut {
    vertices: Vertices,
    /// Each vertex's partition, and its position in an order that keeps neighbors close.
    partitions: Vec<u32>,
    positions: Vec<u32>,
}

/// What to do with a clustering.
#[derive(Serialize, Deserialize)]
pub(crate) enum Verdict {
    Cut(Cut),
    /// Merge clusters first. This fraction of the edges joins two of them.
    Merge(f64),
}

/// Cuts the coarse graph, unless its heaps would cut many edges and at most `mergeable` of all edges join two clusters.
pub(crate) fn cut(
    samples: Vec<Sample>,
    weights: &Weights,
    partitions: u32,
    mergeable: f64,
) -> Verdict {
    let vertices = Vertices::new(&samples, weights, partitions);
    let (vertex_of, mut loads) = (vertices.finder(), vec![Load::default(); vertices.len()]);
    let edges_with = |has: &(dyn Fn(u32, u32) -> bool + Sync)| {
        let edges = samples.par_iter().flat_map_iter(|it| &it.edges);
        edges.filter(|it| has(it.0, it.1)).map(|it| u64::from(it.2)).sum::<u64>() as f64
    };
    let (all, between) = (edges_with(&|_, _| true), edges_with(&|from, to| from != to));
    let is_heaped = |from, to| from != to && vertex_of(from).min(vertex_of(to)) < vertices.heaps;
    if partitions > 1 && between <= mergeable * all && edges_with(&is_heaped) > MAX_HEAPED * all {
        return Verdict::Merge(between / all);
    }
    for &(label, _, load) in samples.iter().flat_map(|it| &it.pieces) {
        balance::add(&mut loads[vertex_of(label) as usize], &load.map(f64::from), 1.0);
    }
    // The allocator keeps what is freed here, and METIS has another. So nothing is copied that need not be.
    let mut edges = Vec::with_capacity(samples.iter().map(|it| it.edges.len()).sum());
    edges.extend(samples.into_iter().flat_map(|it| it.edges));
    edges.par_iter_mut().for_each(|(from, to, _)| {
        let ends = [vertex_of(*from), vertex_of(*to)];
        (*from, *to) = (ends[0].min(ends[1]), ends[0].max(ends[1]));
    });
    let coarse = Coarse::new(edges, vertices.len());
    let (partitions, positions) = (coarse.cut(&loads, partitions), coarse.order());
    Verdict::Cut(Cut { vertices, partitions, positions })
}

/// Gives a shard's nodes the partitions of their clusters. Returns what that adds to each partition's load.
pub(crate) fn place(
    task: &Task<'_>,
    passes: u32,
    weights: &Weights,
    cut: &Cut,
) -> Result<Vec<Load>> {
    let (lists, clusters) = (Lists::load(task)?, Lists::sent(task, Set::Labels(passes))?);
    let vertex_of = cut.vertices.finder();
    let vertices =
        Vec::from_iter(CLUSTERS.numbers(&clusters).map(|it| vertex_of(it as u32) as usize));
    let closeness = CLUSTERS.pack(vertices.iter().map(|&it| cut.positions[it].into()));
    task.save(Set::Closeness, &[&closeness])?;
    let labels = Vec::from_iter(vertices.iter().map(|&it| cut.partitions[it]));
    let mut loads = vec![Load::default(); task.job.partitions()];
    for (&label, &degree) in labels.iter().zip(&lists.degrees) {
        balance::add(&mut loads[label as usize], &weights.of(degree), 1.0);
    }
    lists.send(task, Set::Labels(passes + 1), partition_width(task.job), &labels).map(|()| loads)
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
    /// Each of the `edges` has its lesser vertex first, and a count.
    fn new(mut edges: Vec<(u32, u32, u32)>, vertices: usize) -> Self {
        edges.par_sort_unstable_by_key(|edge| u64::from(edge.0) << 32 | u64::from(edge.1));
        edges.dedup_by(|next, kept| {
            let is_same = (next.0, next.1) == (kept.0, kept.1);
            kept.2 += if is_same { next.2 } else { 0 };
            is_same
        });
        let both_ways =
            |&(a, b, count): &(u32, u32, u32)| [(a as usize, b, count), (b as usize, a, count)];
        let mut volumes = vec![0; vertices];
        edges.iter().flat_map(both_ways).for_each(|it| volumes[it.0] += u64::from(it.2));
        let total: u64 = volumes.iter().sum();
        // Two vertices that have fewer edges than chance would give them do not belong together. Most
        // pairs are like that, and METIS, which runs on one core, is three times as fast without them.
        edges.retain(|&(a, b, count)| {
            a != b && u64::from(count) > volumes[a as usize] * volumes[b as usize] / total
        });
        let mut starts = vec![0; vertices + 1];
        edges.iter().flat_map(both_ways).for_each(|it| starts[it.0 + 1] += 1);
        (0..vertices).for_each(|vertex| starts[vertex + 1] += starts[vertex]);
        let (mut ends, [mut neighbors, mut counts]) =
            (starts.clone(), [(); 2].map(|()| vec![0; 2 * edges.len()]));
        for (from, to, count) in edges.iter().flat_map(both_ways) {
            (neighbors[ends[from] as usize], counts[ends[from] as usize]) =
                (to as Idx, count as Idx);
            ends[from] += 1;
        }
        Self { starts, neighbors, edges: counts, volumes }
    }

    fn order(&self) -> Vec<u32> {
        order::positions(self.starts.windows(2).zip(&self.volumes).map(|(ends, &volume)| {
            let neighbor =
                |at: Idx| (self.neighbors[at as usize] as u32, self.edges[at as usize] as u32);
            (volume, (ends[0]..ends[1]).map(neighbor).collect())
        }))
    }

    fn cut(&self, loads: &[Load], partitions: u32) -> Vec<u32> {
        self.by_metis(loads, partitions)
            .unwrap_or_else(|| (0..loads.len() as u32).map(|vertex| vertex % partitions).collect())
    }

    /// Partitions the graph with METIS. Returns `None` if the problem is trivial or METIS fails,
    /// since refinement can start from any assignment.
    fn by_metis(&self, loads: &[Load], partitions: u32) -> Option<Vec<u32>> {
        if partitions == 1 || self.neighbors.is_empty() || loads.len() <= partitions as usize {
            return None;
        }
        let unit = TOTAL_WEIGHT / f64::from(partitions);
        let weights: Vec<Idx> =
            loads.as_flattened().iter().map(|load| (load * unit) as Idx).collect();
        let mut parts = vec![0; loads.len()];
        let tries = (TRIED_ENDS / self.neighbors.len()).clamp(1, MAX_TRIES);
        let (_alone, _quiet) = (METIS.lock(), Muted::new());
        metis::Graph::new(SLACK.len() as Idx, partitions as Idx, &self.starts, &self.neighbors)
            .ok()?
            .set_vwgt(&weights)
            .set_adjwgt(&self.edges)
            .set_ubvec(&SLACK)
            .set_option(metis::option::Seed(1))
            .set_option(metis::option::NCuts(tries as Idx))
            .part_kway(&mut parts)
            .ok()?;
        Some(parts.into_iter().map(|part| part as u32).collect())
    }
}
