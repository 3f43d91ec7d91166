//! Notices an input that lists every edge in both directions, as PyG's `edge_index` does.

use serde::{Deserialize, Serialize};
use shoal_types::mix;

use crate::source::EdgeRun;
use crate::{Error, Result};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Mirroring {
    /// The sum of each edge's hash, less that of its reverse. Two edges with different times are two
    /// events, and do not cancel out.
    balance: u64,
    /// Whether any edge joins two different nodes.
    has_pairs: bool,
}

impl Mirroring {
    pub fn add(&mut self, run: &EdgeRun<'_>) {
        for (at, (&src, &dst)) in run.src.iter().zip(run.dst).enumerate() {
            let time = mix(run.data.times.get(at).map_or(1, |&time| time as u64));
            let hash = |from: i64, to: i64| mix(mix(!time ^ from as u64).wrapping_add(to as u64));
            self.balance = self.balance.wrapping_add(hash(src, dst)).wrapping_sub(hash(dst, src));
        }
        self.has_pairs |= run.src != run.dst;
    }

    /// Fails if the graph would get each edge of these slices twice.
    pub fn check(slices: impl Iterator<Item = Self> + Clone) -> Result<()> {
        let balance = slices.clone().map(|it| it.balance).fold(0, u64::wrapping_add);
        if balance == 0 && slices.into_iter().any(|it| it.has_pairs) {
            return Err(Error::input(
                "the edges",
                "each is listed in both directions, so an undirected graph would have it twice",
                "Take them as given with --directed, or keep both copies with --undirected",
            ));
        }
        Ok(())
    }
}
