//! The import and the writes since, in order.
//!
//! Nodes are numbered as they appear, and so are written edges and written rows. All three only ever
//! grow, so an epoch is just three counts.

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use shoal_types::Dtype;
use shoal_workload::{Graph, Node};

use crate::{RowHash, rounded, row_hashes};

/// Generated rows that one thread hashes at a time.
const ROWS_AT_ONCE: usize = 256;

/// How edges become entries of lists. The default is the service's: undirected, repeats kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rules {
    /// An edge is listed at `dst` alone.
    pub directed: bool,
    /// A second edge between the same nodes changes nothing.
    pub merge: bool,
}

/// What one write, or an import, holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Write<'a> {
    /// One end of each edge.
    pub src: &'a [i64],
    /// The other end.
    pub dst: &'a [i64],
    /// The nodes that get a row.
    pub ids: &'a [i64],
    /// Their rows, one after another.
    pub x: &'a [u8],
}

/// An id that the graph does not hold at the epoch in question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no import or acknowledged write had made node {0}")]
pub struct UnknownNode(pub i64);

/// How many nodes, edges and rows there were at an epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Extent {
    pub(crate) epoch: u64,
    pub(crate) nodes: u32,
    pub(crate) written_edges: u32,
    pub(crate) written_rows: u32,
}

/// Everything that has happened to a graph.
pub struct History {
    pub(crate) rules: Rules,
    /// The generator of the imported graph, if it was generated. Its nodes and edges are then
    /// recomputed rather than stored.
    pub(crate) generator: Option<Graph>,
    /// The number of the first node that `ids` and `first_rows` have. Earlier ones are left to the generator.
    pub(crate) first_stored: usize,
    pub(crate) ids: Vec<i64>,
    pub(crate) first_rows: Vec<RowHash>,
    /// The nodes that the generator does not have.
    numbers: FxHashMap<i64, u32>,
    pub(crate) imported_edges: Vec<(u32, u32)>,
    pub(crate) written_edges: Vec<(u32, u32)>,
    /// Rows after a node's first.
    pub(crate) written_rows: Vec<(u32, RowHash)>,
    /// The edges so far, if repeats are merged.
    joined: FxHashSet<(u32, u32)>,
    /// Ascending, and never empty once the import is in.
    extents: Vec<Extent>,
}

impl History {
    /// The epoch in which an import appears.
    const IMPORT: u64 = 1;

    fn empty(rules: Rules) -> Self {
        Self {
            rules,
            generator: None,
            first_stored: 0,
            ids: Vec::new(),
            first_rows: Vec::new(),
            numbers: FxHashMap::default(),
            imported_edges: Vec::new(),
            written_edges: Vec::new(),
            written_rows: Vec::new(),
            joined: FxHashSet::default(),
            extents: Vec::new(),
        }
    }

    /// A generated graph, imported under the default rules.
    pub fn generated(graph: &Graph) -> Self {
        Self::generated_as(graph, Dtype::Float32)
    }

    /// The same, as it is read with this `dtype`. The rows of its writes must be [`rounded`] alike.
    pub fn generated_as(graph: &Graph, dtype: Dtype) -> Self {
        let ids: Vec<i64> =
            (0..graph.spec().nodes).into_par_iter().map(|node| graph.id(Node(node))).collect();
        let row_bytes = graph.spec().dim as usize * dtype.bytes();
        let hash = |ids| row_hashes(&rounded(graph.rows(ids), dtype), row_bytes);
        let first_rows = ids.par_chunks(ROWS_AT_ONCE).flat_map_iter(hash).collect();
        let mut history = Self {
            generator: Some(graph.clone()),
            ids,
            first_rows,
            ..Self::empty(Rules::default())
        };
        history.close(Self::IMPORT);
        history
    }

    /// A generated graph, of which nothing is stored.
    pub(crate) fn of_writes_to(graph: &Graph) -> Self {
        let (generator, first_stored) = (Some(graph.clone()), graph.spec().nodes as usize);
        let mut history = Self { generator, first_stored, ..Self::empty(Rules::default()) };
        history.close(Self::IMPORT);
        history
    }

    /// Any graph, given whole.
    pub fn imported(graph: &Write, rules: Rules) -> Result<Self, UnknownNode> {
        let mut history = Self::empty(rules);
        history.imported_edges = history.take_in(graph)?;
        history.close(Self::IMPORT);
        Ok(history)
    }

    /// Adds the write with the next position. One that has an edge to nowhere changes nothing.
    ///
    /// # Panics
    /// If `epoch` is older than the last write's.
    pub fn apply(&mut self, epoch: u64, write: &Write) -> Result<(), UnknownNode> {
        assert!(epoch >= self.at(u64::MAX).epoch, "writes must be applied in order");
        let edges = self.take_in(write)?;
        self.written_edges.extend(edges);
        self.close(epoch);
        Ok(())
    }

    /// Stores a write's nodes and rows, and returns those of its edges that count.
    fn take_in(&mut self, write: &Write) -> Result<Vec<(u32, u32)>, UnknownNode> {
        let given: FxHashSet<i64> = write.ids.iter().copied().collect();
        let unknown = |id: &&i64| self.number(**id).is_none() && !given.contains(id);
        if let Some(&id) = write.src.iter().chain(write.dst).find(unknown) {
            return Err(UnknownNode(id));
        }
        let row_bytes = write.x.len().checked_div(write.ids.len()).unwrap_or(1);
        for (&id, row) in write.ids.iter().zip(row_hashes(write.x, row_bytes)) {
            if let Some(node) = self.number(id) {
                self.written_rows.push((node, row));
            } else {
                self.numbers.insert(id, (self.first_stored + self.ids.len()) as u32);
                self.ids.push(id);
                self.first_rows.push(row);
            }
        }
        let ends = write.src.iter().zip(write.dst);
        let mut edges: Vec<_> =
            ends.filter_map(|(&src, &dst)| self.number(src).zip(self.number(dst))).collect();
        if self.rules.merge {
            edges.retain(|&(src, dst)| {
                self.joined.insert(if self.rules.directed {
                    (src, dst)
                } else {
                    (src.min(dst), src.max(dst))
                })
            });
        }
        Ok(edges)
    }

    fn close(&mut self, epoch: u64) {
        let count =
            |len: usize| u32::try_from(len).expect("the oracle holds under 2^32 of each thing");
        self.extents.push(Extent {
            epoch,
            nodes: count(self.first_stored + self.ids.len()),
            written_edges: count(self.written_edges.len()),
            written_rows: count(self.written_rows.len()),
        });
    }

    #[inline]
    pub(crate) fn number(&self, id: i64) -> Option<u32> {
        let generated = self.generator.as_ref().and_then(|graph| graph.node(id));
        generated.map(|node| node.0 as u32).or_else(|| self.numbers.get(&id).copied())
    }

    /// The numbers of nodes that must exist.
    pub(crate) fn find(&self, extent: Extent, ids: &[i64]) -> Result<Vec<u32>, UnknownNode> {
        let find = |&id| self.number(id).filter(|&node| node < extent.nodes).ok_or(UnknownNode(id));
        ids.iter().map(find).collect()
    }

    /// The counts after every write up to `epoch` had been applied.
    pub(crate) fn at(&self, epoch: u64) -> Extent {
        match self.extents.partition_point(|extent| extent.epoch <= epoch) {
            0 => Extent { epoch, nodes: 0, written_edges: 0, written_rows: 0 },
            after => self.extents[after - 1],
        }
    }
}
