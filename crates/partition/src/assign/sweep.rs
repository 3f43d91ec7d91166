//! One shard's part of a pass over all nodes, in which each may move to another cluster or partition (its *label*).
//!
//! A pass has a few *rounds*, each for a range of the shards. A shard sees the labels that all others had when its
//! round began, and its own as they change. So the result does not depend on how many shards run at once. With
//! only one round, the two sides of a bipartite graph would take each other's labels for ever.

use std::ops::Range;

use crate::Result;
use crate::job::Job;
use crate::packed::{Inbox, Width};
use crate::sort::lists::Lists;
use crate::task::{Set, Task};

const ROUNDS: u64 = 4;
/// How many labels there are for clusters, and their width.
pub(crate) const CLUSTER_LABELS: u64 = 1 << 24;
pub(crate) const CLUSTERS: Width = Width::below(CLUSTER_LABELS);

/// The shards of each round.
pub(crate) fn rounds(job: &Job<'_>) -> impl Iterator<Item = Range<u32>> + use<> {
    job.shards.ranges(ROUNDS)
}

/// The width of a partition's number.
pub(crate) fn partition_width(job: &Job<'_>) -> Width {
    Width::below(job.partitions() as u64)
}

/// The labels of a shard's nodes and of their neighbors.
pub(crate) struct Sweep {
    /// By place.
    pub labels: Vec<u32>,
    /// The labels of the neighbors that were last [looked at](Sweep::look).
    pub seen: Vec<u32>,
    inbox: Inbox,
    shard: u16,
    /// The places of the neighbors that are in this shard, in the order of the lists.
    near: std::vec::IntoIter<usize>,
    /// The shards that move at the same time as this one, and the number of the pass.
    pub round: Range<u32>,
    pass: u32,
}

impl Sweep {
    /// Stands in [`Sweep::seen`] for the node itself.
    pub const ITSELF: u32 = u32::MAX;

    /// Begins the task's part of a pass.
    pub fn begin(task: &Task<'_>, lists: &Lists, pass: u32, width: Width) -> Result<Self> {
        let round = rounds(task.job).find(|it| it.contains(&task.number)).unwrap_or_default();
        let (last, all) = (Set::Labels(pass - 1), task.job.shards.all());
        let from = [(Set::Labels(pass), 0..round.start), (last, round.start..all.end)];
        Self::new(task, lists, (pass, round), &from, width)
    }

    /// Shows the labels that a pass has left.
    pub fn after(task: &Task<'_>, lists: &Lists, pass: u32, width: Width) -> Result<Self> {
        Self::among(task, lists, (pass, task.job.shards.all()), width)
    }

    /// As [`Sweep::after`], for the neighbors in some `shards` only.
    pub fn among(
        task: &Task<'_>,
        lists: &Lists,
        (pass, shards): (u32, Range<u32>),
        width: Width,
    ) -> Result<Self> {
        Self::new(task, lists, (pass + 1, 0..0), &[(Set::Labels(pass), shards)], width)
    }

    fn new(
        task: &Task<'_>,
        lists: &Lists,
        (pass, round): (u32, Range<u32>),
        from: &[(Set, Range<u32>)],
        width: Width,
    ) -> Result<Self> {
        let last = Set::Labels(pass - 1);
        Ok(Self {
            labels: width.numbers(&Lists::sent(task, last)?).map(|it| it as u32).collect(),
            seen: Vec::new(),
            inbox: task.receive(width, from)?,
            shard: task.number as u16,
            near: Vec::from_iter(lists.listed_by(task.number as usize)).into_iter(),
            round,
            pass,
        })
    }

    /// The label of the next neighbor in the lists, which is in `shard`, unless that is the node at `place` itself.
    #[inline]
    pub fn next(&mut self, place: usize, shard: u16) -> Option<u32> {
        if shard == self.shard {
            return self.near.next().filter(|&it| it != place).map(|it| self.labels[it]);
        }
        Some(self.inbox.take(shard.into()).expect("an edge is listed at both ends") as u32)
    }

    /// Goes through the neighbors of the next node, and notes the labels of an evenly spaced sample of at `most` so
    /// many. Returns how many neighbors each of those stands for.
    #[inline]
    pub fn look(&mut self, place: usize, shards: &[u16], most: usize) -> usize {
        let (mut seen, step) = (std::mem::take(&mut self.seen), shards.len() / most + 1);
        seen.clear();
        let labels = shards.iter().map(|&shard| self.next(place, shard).unwrap_or(Self::ITSELF));
        match step {
            1 => seen.extend(labels),
            _ => seen.extend(labels.zip((0..step).cycle()).filter(|it| it.1 == 0).map(|it| it.0)),
        }
        self.seen = seen;
        step
    }

    /// How many of the neighbors that were seen have a label.
    #[inline]
    pub fn count(&self, label: u32) -> u32 {
        self.seen.iter().map(|&it| u32::from(it == label)).fold(0, u32::wrapping_add)
    }

    /// Whether a node must wait a pass before it moves from `home` to `label`. If all the neighbors that draw it
    /// there are moving at this very time, they may be coming its way, and the two would only change places. So in
    /// each pass, such moves go in one direction only.
    pub fn must_wait(&self, shards: &[u16], home: u32, label: u32) -> bool {
        let is_moving = |&shard: &u16| shard != self.shard && self.round.contains(&shard.into());
        let mut drawing = self.seen.iter().zip(shards).filter(|it| *it.0 == label).peekable();
        (label > home) == self.pass.is_multiple_of(2)
            && self.seen.len() == shards.len()
            && drawing.peek().is_some()
            && drawing.all(|it| is_moving(it.1))
    }
}
