//! The digests of a batch with types. They do not depend on the order in which its parts are added.

use shoal_digest::digest_with;
use shoal_types::mix;

use super::Key;
use crate::{Digest, Parts, RowHash, digest, salt};

/// A batch's nodes of one type.
#[derive(Clone, Copy, Debug)]
pub struct Nodes<'a> {
    /// The seeds of this type, then the other nodes in order of first appearance.
    pub n_id: &'a [i64],
    /// Each node's subgraph, or nothing if they share one.
    pub batch: &'a [i64],
    /// The number of seeds, and of the nodes first reached at each hop.
    pub num_sampled_nodes: &'a [usize],
}

/// A batch's edges of one relation. A column that it does not have is empty.
#[derive(Clone, Copy, Debug)]
pub struct Edges<'a> {
    /// PyG's `edge_index`, row by row.
    pub edge_index: &'a [i64],
    /// The number of edges drawn at each hop.
    pub num_sampled_edges: &'a [usize],
    /// Each edge's time.
    pub time: &'a [i64],
    /// Each edge's attributes.
    pub attr: &'a [u8],
    /// Each edge's id.
    pub e_id: &'a [i64],
}

/// Two sums over the parts of a batch, in which each part is mixed with its names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digests {
    /// Of all but the rows.
    pub structure: u64,
    /// Of all of it.
    pub whole: u64,
}

const EMPTY: Parts =
    Parts { n_id: &[], edge_index: &[], x: &[], num_sampled_nodes: &[], num_sampled_edges: &[] };

impl Digests {
    /// Adds the nodes of a type.
    pub fn add_nodes(&mut self, node_type: &str, Nodes { n_id, batch, num_sampled_nodes }: Nodes) {
        let part = digest(&Parts { n_id, num_sampled_nodes, ..EMPTY });
        self.add_structure(&[node_type], part.with_edge_data(batch, &[], &[], &[]));
    }

    /// Adds the edges of a relation.
    pub fn add_edges(&mut self, key: Key, edges: Edges) {
        let Edges { edge_index, num_sampled_edges, time, attr, e_id } = edges;
        let part = digest(&Parts { edge_index, num_sampled_edges, ..EMPTY });
        self.add_structure(&key, part.with_edge_data(&[], time, attr, e_id));
    }

    /// Adds the rows that these nodes have in a group, which is named by its type and its own name.
    pub fn add_rows(&mut self, group: [&str; 2], n_id: &[i64], x: &[u8]) {
        self.add(&group, digest(&Parts { n_id, x, ..EMPTY }));
    }

    /// The same, from the hashes of the rows.
    pub fn add_hashes(&mut self, group: [&str; 2], n_id: &[i64], rows: &[RowHash]) {
        self.add(&group, digest_with(&Parts { n_id, ..EMPTY }, rows));
    }

    fn add_structure(&mut self, names: &[&str], part: Digest) {
        self.structure = self.structure.wrapping_add(self.add(names, part));
    }

    /// Adds to `whole` a part that has been digested already, and returns its term of the sum.
    pub fn add(&mut self, names: &[&str], part: Digest) -> u64 {
        let term = mix(salt(names) ^ part.0);
        self.whole = self.whole.wrapping_add(term);
        term
    }
}
