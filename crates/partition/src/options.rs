//! What a user may choose about an import.

use std::path::PathBuf;

use shoal_graph::Repeats;

use crate::{Error, Result};

/// How nodes are given their partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Partitioner {
    /// Keeps neighbors together, and balances nodes, entries and expected reads.
    #[default]
    Locality,
    /// By a hash of the id, as a node that is written later.
    Hash,
    /// As this Parquet file or folder says, in the columns `id` and `partition`.
    Given(String),
}

/// The choices that shape a graph, and the limits within which it is built.
#[derive(Clone, Debug)]
pub struct Options {
    /// Whether an edge is listed at `dst` alone.
    pub directed: bool,
    /// What becomes of repeated edges.
    pub repeats: Repeats,
    /// How nodes are given their partitions.
    pub partitioner: Partitioner,
    /// The most memory to use.
    pub memory_bytes: u64,
    /// The most disk that partitions may take while they wait to be built and sent. Less means more
    /// passes over the input. By default, two thirds of what is free.
    pub disk_bytes: Option<u64>,
    /// Where the import makes a folder for its own files.
    pub scratch: PathBuf,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            directed: false,
            repeats: Repeats::Keep,
            partitioner: Partitioner::default(),
            memory_bytes: 4 << 30,
            disk_bytes: None,
            scratch: std::env::temp_dir(),
        }
    }
}

/// How the memory limit is shared out.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    /// How many threads may hold buffers at once.
    pub threads: usize,
    /// What each of them may fill with the records that it sorts or spills.
    pub buffer_bytes: usize,
}

impl Budget {
    /// The most that the tables of any step take.
    const NODE_BYTES: u64 = 28;
    /// The program, and what does not grow with the graph.
    const FIXED_BYTES: u64 = 96 << 20;
    /// A thread's least: its buffer, and as much again for decoding and sending.
    const THREAD_BYTES: u64 = 32 << 20;
    /// Larger buffers are no faster.
    const MAX_BUFFER_BYTES: u64 = 64 << 20;

    pub fn new(options: &Options, nodes: u64) -> Result<Self> {
        let tables = nodes.saturating_mul(Self::NODE_BYTES).saturating_add(Self::FIXED_BYTES);
        let spare = options.memory_bytes.saturating_sub(tables);
        let threads = (spare / Self::THREAD_BYTES).min(rayon::current_num_threads() as u64);
        if threads == 0 {
            let needed_bytes = tables.saturating_add(Self::THREAD_BYTES);
            return Err(Error::Memory { nodes, needed_bytes });
        }
        // The lists are sorted in at most 256 buckets, so a huge graph needs buffers to match.
        let useful = Self::MAX_BUFFER_BYTES.max(nodes);
        let buffer_bytes = (spare / threads / 2).min(useful) as usize;
        Ok(Self { threads: threads as usize, buffer_bytes })
    }
}
