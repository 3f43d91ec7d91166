//! What a user may choose about an import.

use std::path::PathBuf;

use shoal_types::Repeats;

use crate::TimeOptions;

/// How nodes are given their partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Partitioner {
    /// Keeps neighbors together, and balances nodes, entries and expected reads.
    #[default]
    Locality,
    /// By a hash of the id.
    Hash,
    /// Takes each node's partition from the columns `id` and `partition` of this file or folder.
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
    /// Whether an edge appears only in the neighbor list of `dst`, rather than in those of both ends.
    pub directed: bool,
    /// Whether the input of an undirected graph may list every edge in both directions, and so give it
    /// each edge twice. That is otherwise taken for a mistake.
    pub may_be_mirrored: bool,
    /// What becomes of repeated edges.
    pub repeats: Repeats,
    /// The attribute by which edges can be drawn, in the form that [`Weight::among`](shoal_types::Weight::among) takes.
    pub weight: Option<String>,
    /// How times are treated, if the edges have any.
    pub time: TimeOptions,
    /// Whether the input may have no nodes, which is otherwise taken for a mistake.
    pub may_be_empty: bool,
    /// The files may have nothing that needs a later format version than this.
    pub format: u32,
    /// The size of the stripes of neighbor lists, which that of sealed segments follows. Tests make it small.
    pub stripe_bytes: u64,
    /// How nodes are given their partitions.
    pub partitioner: Partitioner,
    /// What the partitioner keeps even.
    pub balanced: Balanced,
    /// About how many edges a batch has, from which the partitioner estimates each node's reads.
    pub batch_edges: u64,
    /// The most memory to use.
    pub memory_bytes: u64,
    /// The most disk that partitions may take while they wait to be built and sent. With less, fewer
    /// are built at a time, and the input is read more often. The default is two thirds of the free
    /// space.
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
            may_be_mirrored: false,
            repeats: Repeats::Keep,
            weight: None,
            time: TimeOptions::default(),
            may_be_empty: false,
            format: u32::MAX,
            stripe_bytes: shoal_graph::SegmentWriter::STRIPE_BYTES,
            partitioner: Partitioner::default(),
            balanced: Balanced::All,
            batch_edges: Self::USUAL_BATCH_EDGES,
            memory_bytes: 4 << 30,
            disk_bytes: None,
            scratch: std::env::temp_dir(),
        }
    }
}
