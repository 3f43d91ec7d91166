//! A 64-bit digest of a batch, which depends on every byte and on its position.
//!
//! Trainers compute it while they are being timed, so it must cost little more than reading the
//! batch. It is the sum of the rows' hashes, each mixed with its position. So the oracle can keep
//! one hash for each row, and never has to build a feature matrix. The other arrays are cut into
//! blocks and treated as rows.
//!
//! The hash keys are fixed. The digest detects accidents, not deliberate forgery.

mod row_hash;

use shoal_types::mix;
use zerocopy::IntoBytes;

use crate::row_hash::hash_rows;
pub use crate::row_hash::{RowHash, row_hashes};

/// Arrays other than `x` are hashed in blocks of this many bytes.
const BLOCK_BYTES: usize = 1024;

/// The digest of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Digest(pub u64);

/// A batch as its receiver holds it.
#[derive(Clone, Copy, Debug)]
pub struct Parts<'a> {
    /// The nodes' ids.
    pub n_id: &'a [i64],
    /// PyG's `edge_index`, row by row: first the positions of the sampled neighbors, then those of the
    /// nodes that they were sampled for.
    pub edge_index: &'a [i64],
    /// One row for each of `n_id`, or nothing if features were not asked for.
    pub x: &'a [u8],
    /// The number of seeds, and of the nodes first reached at each hop.
    pub num_sampled_nodes: &'a [usize],
    /// The number of edges drawn at each hop.
    pub num_sampled_edges: &'a [usize],
}

/// The digest of a batch.
pub fn digest(parts: &Parts) -> Digest {
    let mut rows = Sum::default();
    let row_bytes = parts.x.len() / parts.n_id.len().max(1);
    hash_rows(parts.x, row_bytes.max(1), |hash| rows.add(hash));
    combine(parts, rows)
}

/// The digest that a batch would have if its `x` held rows with these hashes.
pub fn digest_with(parts: &Parts, hashes: &[RowHash]) -> Digest {
    let mut rows = Sum::default();
    hashes.iter().for_each(|&hash| rows.add(hash));
    combine(parts, rows)
}

fn combine(parts: &Parts, rows: Sum) -> Digest {
    let arrays = [
        parts.n_id.as_bytes(),
        parts.edge_index.as_bytes(),
        parts.num_sampled_nodes.as_bytes(),
        parts.num_sampled_edges.as_bytes(),
    ];
    Digest(derive(rows.total, rows.count)).with(arrays)
}

impl Digest {
    /// The digest of the same batch with times and edge data. Each array is empty if it has none.
    #[must_use]
    pub fn with_edge_data(self, batch: &[i64], time: &[i64], attr: &[u8], e_id: &[i64]) -> Self {
        self.with([batch.as_bytes(), time.as_bytes(), attr, e_id.as_bytes()])
    }

    fn with(self, arrays: [&[u8]; 4]) -> Self {
        Self(arrays.into_iter().fold(self.0, |digest, array| {
            let mut blocks = Sum::default();
            hash_rows(array, BLOCK_BYTES, |hash| blocks.add(hash));
            derive(digest, blocks.total)
        }))
    }
}

/// Hashes two numbers into one, which depends on their order.
#[inline]
fn derive(key: u64, number: u64) -> u64 {
    mix(mix(!key) ^ number)
}

#[derive(Default)]
struct Sum {
    total: u64,
    count: u64,
}

impl Sum {
    #[inline]
    fn add(&mut self, hash: RowHash) {
        self.total = self.total.wrapping_add(derive(self.count, hash.0));
        self.count += 1;
    }
}
