//! What a user may choose about an import.

use std::path::PathBuf;

use shoal_types::Repeats;

use crate::source::Shape;
use crate::{Error, Result, TimeOptions};

/// How nodes are given their partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Partitioner {
    /// Keeps neighbors together, and balances nodes, entries and expected reads.
    #[default]
    Locality,
    /// By a hash of the id.
    Hash,
    /// As this Parquet file or folder says, in the columns `id` and `partition`.
    Given(String),
}

/// What the partitioner keeps even between partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Balanced {
    /// Nodes, entries and expected reads, so that every server has the same memory and work.
    #[default]
    All,
    /// Nodes alone. Fewer edges are cut, but a dense core may end up in one partition.
    Nodes,
}

/// The choices that shape a graph, and the limits within which it is built.
#[derive(Clone, Debug)]
pub struct Options {
    /// Whether an edge is listed at `dst` alone.
    pub directed: bool,
    /// What becomes of repeated edges.
    pub repeats: Repeats,
    /// How times are treated, if the edges have any.
    pub time: TimeOptions,
    /// Whether the input may have no nodes, which is otherwise taken for a mistake.
    pub may_be_empty: bool,
    /// How nodes are given their partitions.
    pub partitioner: Partitioner,
    /// What the partitioner keeps even.
    pub balanced: Balanced,
    /// About how many edges a batch has, from which the partitioner estimates each node's reads.
    pub batch_edges: u64,
    /// The most memory to use.
    pub memory_bytes: u64,
    /// The most disk that partitions may take while they wait to be built and sent. Less means more
    /// passes over the input. By default, two thirds of what is free.
    pub disk_bytes: Option<u64>,
    /// Where the import makes a folder for its own files.
    pub scratch: PathBuf,
}

impl Options {
    /// About the edges in a batch of 1,024 seeds with fanouts of 15, 10 and 5.
    pub const USUAL_BATCH_EDGES: u64 = 600_000;
}

impl Default for Options {
    fn default() -> Self {
        Self {
            directed: false,
            repeats: Repeats::Keep,
            time: TimeOptions::default(),
            may_be_empty: false,
            partitioner: Partitioner::default(),
            balanced: Balanced::All,
            batch_edges: Self::USUAL_BATCH_EDGES,
            memory_bytes: 4 << 30,
            disk_bytes: None,
            scratch: std::env::temp_dir(),
        }
    }
}

/// How the memory limit is divided. The tables with an entry for each node are held throughout.
/// Depending on the step, the rest goes to threads' buffers, to the graph of clusters, or to the
/// directories of the partitions being built.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    /// How many threads may hold buffers at once.
    pub threads: usize,
    /// How many partitions may be built at once.
    pub builders: usize,
    /// What each thread may fill with the records that it sorts or spills.
    pub buffer_bytes: usize,
}

impl Budget {
    /// The most bytes for each node that the tables of any step take.
    const NODE_BYTES: u64 = 32;
    /// The program, and what does not grow with the graph.
    const FIXED_BYTES: u64 = 96 << 20;
    /// The least memory that a thread needs: its buffer, and as much again for decoding and
    /// sending.
    const THREAD_BYTES: u64 = 32 << 20;
    /// Larger buffers are no faster.
    const MAX_BUFFER_BYTES: u64 = 64 << 20;
    /// The bytes for each id while a directory is built: its id and handle, and its slot in the
    /// hash table.
    const DIRECTORY_ID_BYTES: u64 = 33;

    pub fn new(options: &Options, shape: Shape, partitions: u32) -> Result<Self> {
        let nodes = shape.nodes;
        let tables = nodes * Self::NODE_BYTES + Self::FIXED_BYTES;
        let builder = Self::THREAD_BYTES + nodes / u64::from(partitions) * Self::DIRECTORY_ID_BYTES;
        let coarse = match options.partitioner {
            Partitioner::Locality => crate::assign::coarse_bytes(shape.edges),
            Partitioner::Hash | Partitioner::Given(_) => 0,
        };
        let needed_bytes = tables + builder.max(coarse);
        if options.memory_bytes < needed_bytes {
            return Err(Error::Memory { nodes, needed_bytes });
        }
        let spare = options.memory_bytes - tables;
        let threads = (spare / Self::THREAD_BYTES).min(rayon::current_num_threads() as u64);
        // The edges are sorted in at most 256 buckets, so a huge graph needs buffers to match.
        let useful = Self::MAX_BUFFER_BYTES.max(nodes);
        Ok(Self {
            threads: threads as usize,
            builders: threads.min(spare / builder) as usize,
            buffer_bytes: (spare / threads / 2).min(useful) as usize,
        })
    }
}
