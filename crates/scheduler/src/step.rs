//! What a round is asked to do.

/// One step of a read, described by sizes alone.
#[derive(Clone, Debug)]
pub struct Step {
    /// For each partition, the number of nodes in its piece.
    pub sizes: Vec<usize>,
    /// Servers answer for a piece in chunks of this many nodes.
    pub chunk_nodes: usize,
    /// About how many bytes the answer for one node has.
    pub node_bytes: usize,
    /// What one node costs its server, in bytes of rows that would take as long to serve.
    pub node_cost: usize,
    /// Whether the round also waits until a majority of every partition that the read has touched has
    /// said that it holds the epoch. The last step of a read must set this.
    pub confirm: bool,
}

impl Step {
    /// The cost of drawing one neighbor, for [`Step::node_cost`].
    pub const NEIGHBOR_COST: usize = 128;

    /// A step with no nodes, whose calls ask only which epochs the servers hold.
    pub(crate) fn empty(partitions: usize) -> Self {
        Self {
            sizes: vec![0; partitions],
            chunk_nodes: 1,
            node_bytes: 0,
            node_cost: 0,
            confirm: false,
        }
    }
}
