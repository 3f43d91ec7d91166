//! Divides an import's memory limit among its steps and threads.

use crate::{Error, Result};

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
    /// What each takes besides, once ranks and handles may not fit in 32 bits.
    const WIDE_NODE_BYTES: u64 = 2;
    /// The memory for the program itself, and for whatever does not grow with the graph.
    const FIXED_BYTES: u64 = 96 << 20;
    /// The least memory that a thread needs: its buffer, and as much again for decoding and
    /// sending.
    const THREAD_BYTES: u64 = 32 << 20;
    /// The usual limit on a thread's buffer. Larger buffers are no faster.
    const MAX_BUFFER_BYTES: u64 = 64 << 20;
    /// The bytes for each id while a directory is built: its id and handle, and its slot in the
    /// hash table or its last activity.
    const DIRECTORY_ID_BYTES: u64 = 33;

    /// Divides `memory_bytes` for a graph of this many nodes and partitions. `assigning_bytes` is what
    /// giving the nodes their partitions needs, besides the tables. `lists` is how many lengths of
    /// lists are kept, which only a graph with types does.
    pub fn new(
        memory_bytes: u64,
        [nodes, lists]: [u64; 2],
        partitions: u32,
        assigning_bytes: u64,
    ) -> Result<Self> {
        let wide_bytes = if nodes >= 1 << 31 { Self::WIDE_NODE_BYTES } else { 0 };
        let tables = nodes * (Self::NODE_BYTES + wide_bytes)
            + lists * size_of::<u32>() as u64
            + Self::FIXED_BYTES;
        let builder = Self::THREAD_BYTES + nodes / u64::from(partitions) * Self::DIRECTORY_ID_BYTES;
        let needed_bytes = tables + builder.max(assigning_bytes);
        if memory_bytes < needed_bytes {
            return Err(Error::Memory { nodes, needed_bytes });
        }
        let spare = memory_bytes - tables;
        let threads = (spare / Self::THREAD_BYTES).min(rayon::current_num_threads() as u64);
        // The edges are sorted in at most 256 buckets, so a huge graph has large buckets. Its buffers
        // may grow to a byte for each node, because a bucket that does not fit in one is read several
        // times.
        let useful = Self::MAX_BUFFER_BYTES.max(nodes);
        Ok(Self {
            threads: threads as usize,
            builders: threads.min(spare / builder) as usize,
            buffer_bytes: (spare / threads / 2).min(useful) as usize,
        })
    }
}
