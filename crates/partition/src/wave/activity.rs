//! When each node was last active, for a graph that drops idle nodes.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use shoal_types::Time;

use crate::Plan;

/// The latest time seen so far for each node, by type and handle. A type's table is empty unless idle nodes
/// are dropped.
pub(super) struct Activity(Vec<Vec<AtomicI64>>);

impl Activity {
    pub fn new(plan: &Plan<'_>) -> Self {
        let of_types = plan.nodes.types().map(|ranks| {
            let ranks = ranks.take_while(|_| plan.outline.schema.drops_idle());
            let last = ranks.map(|rank| plan.layout.handles[rank as usize]).max();
            (0..last.map_or(0, |last| last as usize + 1)).map(|_| Time::MIN.into()).collect()
        });
        Self(of_types.collect())
    }

    #[inline]
    pub fn note(&self, node_type: usize, handle: u32, time: Time) {
        let latest = self.0[node_type].get(handle as usize);
        if let Some(latest) = latest.filter(|it| it.load(Relaxed) < time) {
            latest.fetch_max(time, Relaxed);
        }
    }

    pub fn finish(self) -> Vec<Arc<Vec<Time>>> {
        let settled = |times: Vec<_>| times.into_iter().map(AtomicI64::into_inner).collect();
        self.0.into_iter().map(settled).map(Arc::new).collect()
    }
}
