//! Which nodes the load reads and writes.

use parking_lot::RwLock;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use shoal_types::PartitionId;

use crate::record::Import;

/// The first this many imported nodes are *hot*. They get half of all reads and writes, so that caches
/// hold their rows while they are rewritten.
const HOT: usize = 64;
/// Some calls pick among this many of the most recently created nodes, which a replica may not know of
/// yet.
const RECENT: usize = 16;

pub struct Nodes<'a> {
    pub import: &'a Import,
    imported: Vec<i64>,
    /// The nodes that acknowledged writes have created, oldest first.
    written: RwLock<Vec<i64>>,
}

impl<'a> Nodes<'a> {
    pub fn new(import: &'a Import) -> anyhow::Result<Self> {
        Ok(Self { import, imported: import.contents()?.ids, written: RwLock::default() })
    }

    /// Records the node that an acknowledged write created, if it created one. `ids` are the nodes that
    /// the write gave rows, and a new node is always the last of them.
    pub fn add(&self, ids: &[i64]) {
        let mut written = self.written.write();
        let is_new = |id: &&i64| !self.import.owners.contains_key(id) && !written.contains(id);
        let new = ids.last().filter(is_new);
        written.extend(new);
    }

    pub fn all(&self) -> Vec<i64> {
        [self.imported.as_slice(), &self.written.read()].concat()
    }

    /// The imported nodes that are not hot.
    pub fn cold(&self) -> &[i64] {
        &self.imported[HOT..]
    }

    /// A node that exists.
    pub fn any(&self, random: &mut impl Rng) -> i64 {
        let written = self.written.read();
        let among = match random.random_range(0..20) {
            0..10 => &self.imported[..HOT],
            10 => &written[written.len().saturating_sub(RECENT)..],
            11 => &written[..],
            _ => &self.imported[..],
        };
        among.choose(random).copied().unwrap_or(self.imported[0])
    }

    /// Up to `count` distinct nodes, and at least one.
    pub fn several(&self, count: usize, random: &mut impl Rng) -> Vec<i64> {
        let mut ids = Vec::new();
        for _ in 0..random.random_range(1..=count) {
            let id = self.any(random);
            if !ids.contains(&id) {
                ids.push(id);
            }
        }
        ids
    }

    /// A hot node that can be read or written without any of the `lost` partitions. Returns `None` if
    /// there is no such node, or if `lost` is empty.
    pub fn spared(&self, lost: &[PartitionId], random: &mut impl Rng) -> Option<i64> {
        let spared = |id: &i64| !lost.is_empty() && self.import.spares(*id, lost);
        self.imported[..HOT].iter().copied().filter(spared).choose(random)
    }
}
