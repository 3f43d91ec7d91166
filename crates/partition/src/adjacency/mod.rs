//! Stores every node's neighbors on disk, in order of *rank*, which is the node's position by
//! type and id. All relations are stored together.
//!
//! The neighbors of consecutive nodes make a *block*, which is read whole and checked against its
//! checksum. Only the degrees and a short table of blocks are in memory. The blocks' boundaries depend
//! on the graph alone, so a result that is computed block by block does not depend on the threads or
//! the memory limit.
//!
//! A node's neighbors begin with its neighbor list, in ascending order. In a directed graph, they go on
//! with the nodes whose lists contain this node. Servers never sample that second group, but the
//! partitioner must see an edge from both ends.

mod mirroring;
mod sort;

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rayon::prelude::*;
use shoal_types::Schema;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::edge_data::Summary;
use crate::numbers::{Rank, Width};
use crate::scratch::Scratch;
use crate::{Error, Result};

pub(crate) use sort::{build, find_ends};

/// The neighbors of consecutive nodes.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Block {
    first: Rank,
    end: Rank,
    file: u64,
    offset_bytes: u64,
    neighbors: u64,
    checksum: u64,
}

impl Block {
    pub fn ranks(&self) -> Range<Rank> {
        self.first..self.end
    }

    /// An estimate of the time that one pass over the graph spends on this block: its neighbors plus
    /// its nodes.
    pub fn work(&self) -> u64 {
        self.neighbors + self.ranks().len() as u64
    }
}

/// One node of a block.
pub(crate) struct Node<'a> {
    pub rank: Rank,
    /// The other end of each of its edges.
    pub neighbors: &'a [Rank],
    /// The neighbors that the node samples from. In a directed graph these are only some of them.
    pub list: &'a [Rank],
}

/// The whole graph's neighbors.
pub(crate) struct Adjacency {
    dir: PathBuf,
    blocks: Vec<Block>,
    /// How many neighbors each node has.
    degrees: Vec<u32>,
    /// The length of each node's neighbor list. Empty if every length equals the node's degree.
    lengths: Vec<u32>,
    /// If only some relations are directed, how many of each node's entries are of those.
    one_way: Vec<u32>,
    /// In a graph with types, the length of each list of each relation, before repeats are merged.
    listed: Vec<Vec<u32>>,
    /// A summary of the edges' times and other data, which are themselves stored elsewhere.
    pub edge_data: Summary,
}

impl Adjacency {
    const DIR: &str = "neighbors";

    pub fn nodes(&self) -> usize {
        self.degrees.len()
    }

    pub fn blocks(&self) -> &[Block] {
        &self.blocks
    }

    /// The sum of [`Block::work`] over all blocks.
    pub fn work(&self) -> u64 {
        self.blocks.iter().map(Block::work).sum()
    }

    #[inline]
    pub fn degree(&self, rank: Rank) -> u32 {
        self.degrees[rank]
    }

    /// The length of a node's list.
    #[inline]
    pub fn entries(&self, rank: Rank) -> u32 {
        *self.lengths.get(rank).unwrap_or(&self.degrees[rank])
    }

    /// The length of a node's list in one of the schema's relations. `first` is the first rank of its type.
    #[inline]
    pub fn entries_in(&self, relation: usize, first: Rank, rank: Rank) -> u32 {
        let lengths = self.listed.get(relation);
        lengths.map_or_else(|| self.entries(rank), |lengths| lengths[rank - first])
    }

    /// How many times a node appears in other nodes' neighbor lists.
    #[inline]
    pub fn mentions(&self, rank: Rank) -> u32 {
        // An edge that has a reverse is in the node's list, and is a mention of the node too.
        let one_way = self.one_way.get(rank).or(self.lengths.get(rank));
        self.degree(rank) - one_way.unwrap_or(&0)
    }

    /// Reads a block into `buffer`, verifies its checksum, and returns its nodes.
    pub fn read<'a>(
        &'a self,
        block: &Block,
        buffer: &'a mut Vec<Rank>,
    ) -> Result<impl Iterator<Item = Node<'a>> + use<'a>> {
        let path = self.dir.join(block.file.to_string());
        let width = Width::of(self.nodes());
        let mut bytes = vec![0; block.neighbors as usize * width.bytes()];
        File::open(&path)
            .and_then(|file| file.read_exact_at(&mut bytes, block.offset_bytes))
            .map_err(Error::scratch(&path))?;
        if xxh3_64(&bytes) != block.checksum {
            return Err(Error::damaged(&path));
        }
        buffer.clear();
        buffer.extend(width.all(&bytes));
        let mut rest = buffer.as_slice();
        Ok(block.ranks().map(move |rank| {
            let neighbors;
            (neighbors, rest) = rest.split_at(self.degree(rank) as usize);
            Node { rank, neighbors, list: &neighbors[..self.entries(rank) as usize] }
        }))
    }

    /// If `is_done`, frees what only the partitioner needs. After that it tells only the lengths of lists.
    pub fn keep_only_lists_if(&mut self, is_done: bool) {
        if is_done && !self.lengths.is_empty() {
            (self.degrees, self.one_way) = (std::mem::take(&mut self.lengths), Vec::new());
        }
    }

    /// Adds every neighbor of every node to a digest.
    pub fn digest(&self, digest: &mut Xxh3) {
        for table in [self.blocks.as_bytes(), self.degrees.as_bytes(), self.lengths.as_bytes()] {
            digest.update(table);
        }
        digest.update(self.edge_data.as_bytes());
    }

    pub fn save(&self, scratch: &Scratch) -> Result<()> {
        scratch.save("degrees", &self.degrees)?;
        scratch.save("lengths", &self.lengths)?;
        scratch.save("one-way", &self.one_way)?;
        for (at, lengths) in self.listed.iter().enumerate() {
            scratch.save(&format!("listed-{at}"), lengths)?;
        }
        scratch.save("edge-data", &[self.edge_data])?;
        scratch.save("blocks", &self.blocks)
    }

    /// Loads the adjacency that an earlier run saved, if it is complete and undamaged.
    pub fn load(scratch: &Scratch, schema: &Schema) -> Option<Self> {
        let listed = 0..if schema.is_typed() { schema.relations.len() } else { 0 };
        let saved = Self {
            dir: scratch.lasting(Self::DIR),
            blocks: scratch.load("blocks")?,
            degrees: scratch.load("degrees")?,
            lengths: scratch.load("lengths")?,
            one_way: scratch.load("one-way")?,
            listed: listed
                .map(|at| scratch.load(&format!("listed-{at}")))
                .collect::<Option<_>>()?,
            edge_data: *scratch.load("edge-data")?.first()?,
        };
        let check = |buffer: &mut Vec<Rank>, block| saved.read(block, buffer).map(drop);
        saved.blocks.par_iter().try_for_each_init(Vec::new, check).ok()?;
        Some(saved)
    }
}
