//! Notices an input that lists every edge in both directions, as PyG's `edge_index` does.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use shoal_types::mix;

use crate::source::EdgeRun;
use crate::{Error, Result};

#[derive(Default)]
pub(super) struct Mirroring {
    /// The sum of each edge's hash, less that of its reverse. Two edges with different times are two
    /// events, and do not cancel out.
    balance: AtomicU64,
    /// Whether any edge joins two different nodes.
    has_pairs: AtomicBool,
}

impl Mirroring {
    pub fn add(&self, run: &EdgeRun<'_>) {
        let mut balance = 0u64;
        for (at, (&src, &dst)) in run.src.iter().zip(run.dst).enumerate() {
            let time = mix(run.data.times.get(at).map_or(1, |&time| time as u64));
            let hash = |from: i64, to: i64| mix(mix(!time ^ from as u64).wrapping_add(to as u64));
            balance = balance.wrapping_add(hash(src, dst)).wrapping_sub(hash(dst, src));
        }
        self.balance.fetch_add(balance, Relaxed);
        self.has_pairs.fetch_or(run.src != run.dst, Relaxed);
    }

    /// Fails if the graph would get each edge twice.
    pub fn check(self) -> Result<()> {
        if self.has_pairs.into_inner() && self.balance.into_inner() == 0 {
            return Err(Error::input(
                "the edges",
                "each is listed in both directions, so an undirected graph would have it twice",
                "Take them as given with --directed, or keep both copies with --undirected",
            ));
        }
        Ok(())
    }
}
