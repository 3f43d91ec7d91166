//! Gathers nodes into clusters by label propagation.
//!
//! Every node starts alone. In each pass, it joins the cluster to which it has the most edges *beyond
//! those that chance would give* (the gain in modularity). If edges alone were counted, the clusters of
//! the most popular nodes would attract all other nodes. No cluster may outgrow a fraction of a
//! partition, so that whole clusters can be spread evenly over the partitions.
//!
//! A community may be larger than that. The nodes that its first cluster has no room for would stay in tiny clusters, which
//! the coarse graph of a large input cannot show. So they gather in the full cluster's *annex*, and then in that one's.
//!
//! These rules matter only for large clusters, so the clusters' sizes are estimated from a sample of the nodes.
//! In a graph of over 16 million nodes, several start with the same label. Hardly any two such clusters both survive.

use serde::{Deserialize, Serialize};
use shoal_types::mix;

use super::Weights;
use super::sweep::{CLUSTER_LABELS, CLUSTERS, Sweep};
use crate::Result;
use crate::sort::lists::Lists;
use crate::task::{Set, Task};

/// A cluster may grow to the size of a partition divided by this. The second is for a graph that
/// [has annexes](Round::has_annexes), and so no tiny clusters with which METIS could fill the gaps between larger ones.
const CLUSTERS_PER_PARTITION: [u64; 2] = [3, 6];
/// A node goes to an annex only from a cluster that has less than this fraction of that size, and only if the node has.
const SMALL: f32 = 0.1;
const MAX_ANNEXES: usize = 64;
/// With fewer nodes, refinement makes up for the tiny clusters that are lost, and the cut is as good or better without annexes.
const ANNEXES_FROM: u64 = 1 << 23;
/// The resolution parameter of modularity. A value above one gives smaller clusters, which mix fewer
/// communities. Small clusters do no harm, because METIS puts related ones together afterwards.
const RESOLUTION: f32 = 4.0;
/// For a node with more neighbors than this, only an evenly spaced sample of them is counted.
const MAX_NEIGHBORS: usize = 1024;
/// How many nodes are sampled to estimate the sizes, each with a chance in proportion to its own size.
const SAMPLES: u64 = 1 << 17;
/// See [`Round::is_gathered`].
const GATHERED: f64 = 0.95;
/// A cluster that was sampled fewer times counts as empty.
const MIN_SAMPLES: u64 = 8;
/// The sizes are kept in a table of this many *cells*, by a hash of the label.
const CELLS: usize = 1 << u16::BITS;

fn cell(label: u32) -> u16 {
    (label.wrapping_mul(0x9e37_79b1) >> 16) as u16
}

/// The size that one sample stands for.
fn sample_size(weights: &Weights) -> u64 {
    weights.total_size().div_ceil(SAMPLES)
}

/// Gives each of a shard's nodes a cluster of its own. Returns the sum of their expected reads.
pub(crate) fn seed(task: &Task<'_>, weights: &Weights) -> Result<f64> {
    let (lists, shards) = (Lists::load(task)?, task.job.shards.count() as u64);
    let label = |place| ((place * shards + u64::from(task.number)) % CLUSTER_LABELS) as u32;
    let labels = Vec::from_iter((0..lists.degrees.len() as u64).map(label));
    lists.send(task, Set::Labels(0), CLUSTERS, &labels)?;
    Ok(lists.degrees.iter().map(|&degree| weights.reads(degree)).sum())
}

/// What the shards of one round are told.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Round {
    pub(super) pass: u32,
    weights: Weights,
    /// The cells that hold a large cluster, and how often each was sampled.
    large: Vec<(u16, u64)>,
}

/// What a shard says after a pass.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Gathered {
    pub moves: u64,
    /// The cells of the sampled nodes.
    sample: Vec<u16>,
}

impl Round {
    /// `latest` has what each shard said last.
    pub fn new(pass: u32, weights: Weights, latest: &[Gathered]) -> Self {
        let mut counts = vec![0; CELLS];
        latest.iter().flat_map(|it| &it.sample).for_each(|&cell| counts[usize::from(cell)] += 1);
        let least = MIN_SAMPLES.min(sample_size(&weights));
        Self {
            pass,
            weights,
            large: (0..=u16::MAX).zip(counts).filter(|it| it.1 >= least).collect(),
        }
    }

    /// Whether the graph is so large that tiny clusters would be lost. See journal/import-cut-at-full-size.md.
    fn has_annexes(&self) -> bool {
        self.weights.nodes > ANNEXES_FROM
    }

    /// Whether nearly all of such a graph is in clusters that are large enough to show in the samples.
    pub fn is_gathered(&self) -> bool {
        let samples: u64 = self.large.iter().map(|it| it.1).sum();
        self.has_annexes()
            && (samples * sample_size(&self.weights)) as f64
                >= GATHERED * self.weights.total_size() as f64
    }

    /// Offers each of a shard's nodes one move.
    pub fn run(&self, task: &Task<'_>) -> Result<Gathered> {
        let (lists, weights) = (Lists::load(task)?, &self.weights);
        let mut sweep = Sweep::begin(task, &lists, self.pass, CLUSTERS)?;
        let (total, unit) = (weights.total_size(), sample_size(weights));
        let per_partition = CLUSTERS_PER_PARTITION[usize::from(self.has_annexes())];
        let max_size = (total / (task.job.partitions() as u64 * per_partition)) as f32;
        let mut clusters = Clusters {
            sizes: vec![0.0; CELLS],
            max_size,
            small_size: if self.has_annexes() { SMALL * max_size } else { 0.0 },
            chance: RESOLUTION / total as f32,
            tally: Tally::default(),
        };
        self.large
            .iter()
            .for_each(|&(cell, count)| clusters.sizes[usize::from(cell)] = (count * unit) as f32);
        let mut moves = 0;
        for (place, (degree, shards)) in lists.nodes().enumerate() {
            sweep.look(place, shards, MAX_NEIGHBORS);
            let (home, size) = (sweep.labels[place], weights.size(degree));
            let lot = mix((place as u64) << 16 | u64::from(task.number));
            let best = clusters.choose(&sweep.seen, (home, sweep.count(home)), size as f32, lot);
            if best != home && !sweep.must_wait(shards, home, best) {
                clusters.shift(size as f32, sweep.round.len(), home, best);
                sweep.labels[place] = best;
                moves += 1;
            }
        }
        self.announce(task, &lists, &sweep.labels, moves)
    }

    /// Sends the labels that a shard's nodes have after this pass, and samples them.
    pub(super) fn announce(
        &self,
        task: &Task<'_>,
        lists: &Lists,
        labels: &[u32],
        moves: u64,
    ) -> Result<Gathered> {
        let unit = sample_size(&self.weights);
        let (mut sample, mut owed) = (Vec::new(), unit / 2);
        for (&degree, &label) in lists.degrees.iter().zip(labels) {
            owed += self.weights.size(degree);
            while owed >= unit {
                sample.push(cell(label));
                owed -= unit;
            }
        }
        lists
            .send(task, Set::Labels(self.pass), CLUSTERS, labels)
            .map(|()| Gathered { moves, sample })
    }

    /// A function that tells whether a cluster is too small to have shown in the samples.
    pub(super) fn smallness(&self) -> impl Fn(u32) -> bool + use<> {
        let mut is_small = vec![true; CELLS];
        self.large.iter().for_each(|&(cell, _)| is_small[usize::from(cell)] = false);
        move |label| is_small[usize::from(cell(label))]
    }
}

/// The clusters as one shard sees them.
struct Clusters {
    /// By cell.
    sizes: Vec<f32>,
    max_size: f32,
    /// See [`SMALL`].
    small_size: f32,
    /// The probability that a random edge ends in a cluster, per unit of the cluster's size.
    chance: f32,
    tally: Tally,
}

impl Clusters {
    /// The best cluster for a node of this `size`. Of its neighbors' labels that were `seen`, so many are that of its
    /// `home`. `lot` breaks ties.
    #[inline]
    fn choose(&mut self, seen: &[u32], (home, at_home): (u32, u32), size: f32, lot: u64) -> u32 {
        let size_of = |label| self.sizes[usize::from(cell(label))];
        let chance = seen.len() as f32 * self.chance;
        let staying = at_home as f32 - chance * (size_of(home) - size).max(0.0);
        if staying >= (seen.len() as u32 - at_home) as f32 {
            return home;
        }
        let mut best = (staying, u64::MAX, home);
        let (mut best_full, has_room) = (best, |label| size_of(label) + size <= self.max_size);
        self.tally.count(seen, |label, edges| {
            if edges as f32 >= best.0 && label != home && label != Sweep::ITSELF {
                let worth = edges as f32 - chance * size_of(label);
                let lot = (lot ^ u64::from(label)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let best = if has_room(label) { &mut best } else { &mut best_full };
                if (worth, lot) > (best.0, best.1) {
                    *best = (worth, lot, label);
                }
            }
        });
        if best_full.0 <= best.0 || size_of(best.2).max(size) >= self.small_size {
            return best.2;
        }
        let annex = |label: &u32| Some((mix(u64::from(*label) + 1) % CLUSTER_LABELS) as u32);
        let mut annexes = std::iter::successors(Some(best_full.2), annex).take(MAX_ANNEXES);
        annexes.find(|&it| it == home || has_room(it)).unwrap_or(best.2)
    }

    /// Notes a move. Every shard is a random sample of the graph, so each of the `shards` of this round is likely
    /// to be making one like it. That does not hold for a node so large that it has few equals.
    fn shift(&mut self, size: f32, shards: usize, from: u32, to: u32) {
        let all = (size * shards as f32).min(size.max(self.max_size / 16.0));
        let left = &mut self.sizes[usize::from(cell(from))];
        *left = (*left - all).max(0.0);
        self.sizes[usize::from(cell(to))] += all;
    }
}

/// A hash table in which the labels of one node's neighbors are counted.
struct Tally {
    /// A label and its count, which is zero in an empty slot.
    slots: Box<[(u32, u32); Self::SLOTS]>,
    used: Box<[u16; MAX_NEIGHBORS + 1]>,
}

impl Default for Tally {
    fn default() -> Self {
        Self { slots: Box::new([(0, 0); Self::SLOTS]), used: Box::new([0; MAX_NEIGHBORS + 1]) }
    }
}

impl Tally {
    const SLOTS: usize = 4 * MAX_NEIGHBORS;

    /// Hands over each distinct label with its count.
    #[inline]
    fn count(&mut self, labels: &[u32], mut each: impl FnMut(u32, u32)) {
        let mut distinct = 0;
        for &label in labels {
            let mut at = usize::from(cell(label)) % Self::SLOTS;
            while (self.slots[at].1 != 0) & (self.slots[at].0 != label) {
                at = (at + 1) % Self::SLOTS;
            }
            self.used[distinct] = at as u16;
            distinct += usize::from(self.slots[at].1 == 0);
            self.slots[at] = (label, self.slots[at].1 + 1);
        }
        for &at in &self.used[..distinct] {
            let (label, count) = std::mem::take(&mut self.slots[usize::from(at)]);
            each(label, count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_a_full_cluster_has_no_room_for_gather_in_its_annexes() {
        const FULL: u32 = 1;
        let (sizes, tally) = (vec![0.0; CELLS], Tally::default());
        let mut all = Clusters { sizes, max_size: 1000.0, small_size: 100.0, chance: 0.0, tally };
        all.sizes[usize::from(cell(FULL))] = 1000.0;
        let chosen = Vec::from_iter((100..300).map(|home| {
            let label = all.choose(&[FULL, FULL, home], (home, 1), 10.0, home.into());
            all.shift(10.0, 1, home, label);
            label
        }));
        let annexes = Vec::from_iter(chosen.chunk_by(PartialEq::eq).map(<[u32]>::len));
        assert_eq!((annexes, chosen.contains(&FULL)), (vec![100, 100], false));

        // One that has most of its edges at home stays, and so does one whose cluster is large enough.
        assert_eq!(all.choose(&[FULL, 7, 7, 8], (7, 2), 10.0, 0), 7);
        all.sizes[usize::from(cell(7))] = 500.0;
        assert_eq!(all.choose(&[FULL, FULL, 7], (7, 1), 10.0, 0), 7);
    }
}
