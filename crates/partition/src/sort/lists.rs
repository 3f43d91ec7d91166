//! One shard's neighbor lists, and how it learns something about every neighbor.
//!
//! A list holds only each neighbor's shard. Every edge is in the lists of both its ends, so that other shard
//! knows which of its nodes this one lists, and in which order. To pass on a value for each node, such as its
//! partition, a shard sends each other shard the values in just that order. The receiver then goes through its
//! lists, and takes each value from the front of its sender's queue. So no worker needs a table of all nodes, and no
//! node needs a number that is unique in the graph.
//!
//! A node's neighbors begin with its neighbor list, by type and id. In a directed graph, they go on with the nodes
//! whose lists contain this node. Servers never sample that second group, but the partitioner must see an edge
//! from both ends. All relations are stored together.

use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::nodes::Life;
use crate::Result;
use crate::packed::Width;
use crate::task::{Set, Task, decode, encode};

/// How many neighbors a node has.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Degree {
    /// In both directions.
    pub all: u64,
    /// The length of its own list.
    pub entries: u64,
    /// How many times it is in other lists.
    pub mentions: u64,
}

/// A shard's lists.
pub(crate) struct Lists {
    /// By place.
    pub degrees: Vec<Degree>,
    /// The shard of each neighbor, node after node.
    pub shards: Vec<u16>,
    /// For each shard in turn, the places of the nodes that it lists, in its order.
    listed: Vec<u8>,
    /// Where in `listed` each shard's places begin, and where the last end.
    bounds: Vec<usize>,
}

impl Lists {
    const BUCKETS: usize = 5;

    /// Saves a shard's lists. `listed` has the packed places for each shard.
    pub(super) fn save(
        task: &Task<'_>,
        (degrees, shards): (&[Degree], &[u16]),
        listed: &[Vec<u8>],
        lives: &[Life],
    ) -> Result<()> {
        let (mut file, mut bounds) = (task.create(Set::Lists, Self::BUCKETS), vec![0]);
        file.put(0, &encode(&degrees));
        file.put(1, shards.as_bytes());
        for (shard, places) in listed.iter().enumerate() {
            file.put(2, places);
            bounds.push(bounds[shard] + places.len());
        }
        file.put(3, &encode(&bounds));
        file.put(4, &encode(&lives));
        file.finish()
    }

    /// If the lists are on another worker, they move to this one, where the next pass will find them.
    pub fn load(task: &Task<'_>) -> Result<Self> {
        task.adopt(Set::Lists, Self::BUCKETS)?;
        Ok(Self {
            degrees: Self::load_degrees(task)?,
            shards: task.load_numbers(Set::Lists, 1)?,
            listed: task.load(Set::Lists, 2)?,
            bounds: decode(&task.load(Set::Lists, 3)?)?,
        })
    }

    pub fn load_degrees(task: &Task<'_>) -> Result<Vec<Degree>> {
        decode(&task.load(Set::Lists, 0)?)
    }

    /// Each node's life, by its rows and its edges. There are none in a graph without times.
    pub fn load_lives(task: &Task<'_>) -> Result<Vec<Life>> {
        decode(&task.load(Set::Lists, 4)?)
    }

    /// Each node's degree, and the shards of its neighbors.
    pub fn nodes(&self) -> impl Iterator<Item = (Degree, &[u16])> {
        let mut rest = self.shards.as_slice();
        self.degrees.iter().map(move |&degree| {
            let own;
            (own, rest) = rest.split_at(degree.all as usize);
            (degree, own)
        })
    }

    /// The places of the nodes that a shard lists, in the order in which it lists them.
    pub fn listed_by(&self, shard: usize) -> impl ExactSizeIterator<Item = usize> {
        let places = &self.listed[self.bounds[shard]..self.bounds[shard + 1]];
        Width::below(self.degrees.len() as u64).numbers(places).map(|place| place as usize)
    }

    /// Sends each node's value to its neighbors. [`Lists::sent`] reads the values back.
    pub fn send<T: Copy + Into<u64>>(
        &self,
        task: &Task<'_>,
        set: Set,
        width: Width,
        values: &[T],
    ) -> Result<()> {
        let shards = task.job.shards.count();
        let mut file = task.create(set, shards + 1);
        for shard in 0..shards {
            file.put(shard, &width.pack(self.listed_by(shard).map(|place| values[place].into())));
        }
        file.put(shards, &width.pack(values.iter().map(|&value| value.into())));
        file.finish()
    }

    /// The values that this shard has sent, packed, by place.
    pub fn sent(task: &Task<'_>, set: Set) -> Result<Vec<u8>> {
        task.load(set, task.job.shards.count())
    }
}
