//! Which edges of a relation have been removed, from `docs/removing.md`.

use rustc_hash::FxHashMap;

use super::Key;

/// Edges of one relation that a write removes. A column that it does not have is empty.
#[derive(Clone, Debug, Default)]
pub struct WriteRemovals {
    /// The relation.
    pub key: Key<'static>,
    /// Where each edge starts.
    pub src: Vec<i64>,
    /// Where each edge ends.
    pub dst: Vec<i64>,
    /// When each removal became known.
    pub known_at: Vec<i64>,
}

/// The removals between each two ids, in order of commit.
#[derive(Clone, Default)]
pub(super) struct Removals(FxHashMap<[i64; 2], Vec<Removal>>);

#[derive(Clone, Copy)]
pub(super) struct Removal {
    pub epoch: u64,
    /// It is the least time in a graph without times.
    pub known_at: i64,
    /// How many edges the relation had before its write, and after it.
    pub edges: [u32; 2],
}

impl Removals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, ends: [i64; 2], removal: Removal) {
        self.0.entry(ends).or_default().push(removal);
    }

    /// The latest time of any that an epoch has.
    pub fn latest(&self, epoch: u64) -> Option<i64> {
        self.0.values().flatten().filter(|it| it.epoch <= epoch).map(|it| it.known_at).max()
    }

    /// Whether a read of an epoch as of a time lacks the edge with this number, which became known at `known_at`. The
    /// edges of a removal's own write are left to the caller.
    pub fn hide(
        &self,
        (edge, ends, known_at): (u32, [i64; 2], i64),
        epoch: u64,
        time: i64,
    ) -> bool {
        let all = self.0.get(&ends).into_iter().flatten();
        all.filter(|it| it.epoch <= epoch && it.known_at <= time).any(|it| match it.edges {
            [before, _] if edge < before => known_at <= it.known_at,
            [_, after] => edge >= after && known_at < it.known_at,
        })
    }
}
