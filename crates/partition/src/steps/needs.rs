//! The memory that the tasks of each kind of stage need.

use crate::assign::coarse;
use crate::budget::{FIXED_BYTES, Need};
use crate::job::Job;

use crate::{Error, Partitioner, Result};

/// A task that sends records to many buckets gains nothing from a larger buffer.
const SCATTER_BUFFER_BYTES: u64 = 32 << 20;

/// The sizes from which the needs follow.
#[derive(Clone, Copy)]
pub(crate) struct Needs {
    shards: u64,
    /// The rows of all tables of nodes and features.
    pub rows: u64,
    /// Until the nodes are counted, this is the most that there can be.
    pub nodes: u64,
    /// The sum of all nodes' degrees, and the greatest.
    pub neighbors: u64,
    pub longest: u64,
    /// What a node's times add to its tables.
    life_bytes: u64,
    /// What an entry of the longest list takes while that is being written. Only plain lists are not sorted on disk.
    entry_bytes: u64,
}

impl Job<'_> {
    /// The least memory that a worker needs, as far as that is known before the nodes have been counted.
    pub fn least_memory_bytes(&self) -> u64 {
        Needs::new(self, 0).of_tasks(self, self.least_nodes())
    }

    /// With times, a few nodes may have all the rows.
    pub(crate) fn least_nodes(&self) -> u64 {
        if self.is_timed() { 0 } else { self.outline.input.size()[0] }
    }
}

impl Needs {
    /// The graph has so many `implied` nodes, besides those of its tables.
    pub fn new(job: &Job<'_>, implied: u64) -> Self {
        let [nodes, edges] = job.outline.input.size();
        Self {
            shards: job.shards.count() as u64,
            rows: job.row_tables.iter().map(|it| it.source.shape().nodes).sum::<u64>() + implied,
            nodes: nodes + implied,
            neighbors: 2 * edges,
            longest: 0,
            entry_bytes: if job.has_plain_lists() { 8 } else { 0 },
            life_bytes: if job.is_timed() { 64 } else { 0 },
        }
    }

    /// Fails unless every stage fits in the memory limit, if the graph has this many nodes.
    pub fn check(self, job: &Job<'_>, nodes: u64) -> Result<()> {
        let cutting = match job.options.partitioner {
            Partitioner::Locality => coarse::bytes(self.neighbors / 2),
            Partitioner::Hash | Partitioner::Given(_) => 0,
        };
        let needed_bytes = self.of_tasks(job, nodes).max(FIXED_BYTES + cutting);
        match job.options.memory_bytes < needed_bytes {
            true => Err(Error::Memory { nodes: self.nodes, needed_bytes }),
            false => Ok(()),
        }
    }

    /// The least memory in which every task can run, if the graph has this many nodes.
    fn of_tasks(self, job: &Job<'_>, nodes: u64) -> u64 {
        let own = Self { nodes, ..self };
        let stages =
            [own.sorting(), own.passing(), own.building(nodes / job.partitions() as u64, 0)];
        FIXED_BYTES + stages.map(Need::least_bytes).into_iter().fold(0, u64::max)
    }

    /// For reading a slice of the input, given the handles of this many nodes.
    pub fn reading(handles: u64) -> Need {
        Need { table_bytes: 6 * handles, buffer_bytes: SCATTER_BUFFER_BYTES, hub_bytes: 0 }
    }

    /// For settling this many distinct ids, whose names have `name_bytes` on average. Fails if that does not fit.
    pub fn settling(self, job: &Job<'_>, ids: u64, name_bytes: u64) -> Result<Need> {
        let each = if name_bytes > 0 { 160 + name_bytes } else { 80 };
        let need = Need { table_bytes: ids * each / self.shards, ..Need::default() };
        let needed_bytes = FIXED_BYTES + need.least_bytes();
        (needed_bytes <= job.options.memory_bytes)
            .then_some(need)
            .ok_or(Error::Memory { nodes: ids, needed_bytes })
    }

    pub fn counting(self) -> Need {
        let table_bytes = self.nodes * (32 + self.life_bytes) / self.shards;
        Need { table_bytes, buffer_bytes: 24 * self.rows / self.shards, hub_bytes: 0 }
    }

    pub fn sorting(self) -> Need {
        let table_bytes = (self.nodes * (84 + self.life_bytes) + 6 * self.neighbors) / self.shards;
        Need { table_bytes, buffer_bytes: 24 * self.neighbors / self.shards, hub_bytes: 0 }
    }

    /// For going through a shard's lists.
    pub fn passing(self) -> Need {
        let table_bytes = (self.nodes * (64 + self.life_bytes) + 12 * self.neighbors) / self.shards;
        Need { table_bytes, buffer_bytes: 0, hub_bytes: 12 * self.longest }
    }

    /// For numbering or building a partition of this many nodes.
    pub fn building(self, nodes: u64, bucket_bytes: u64) -> Need {
        let table_bytes = nodes * (40 + self.life_bytes);
        Need {
            table_bytes,
            buffer_bytes: 3 * bucket_bytes,
            hub_bytes: self.entry_bytes * self.longest,
        }
    }
}
