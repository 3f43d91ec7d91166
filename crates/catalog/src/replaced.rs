//! The placements that have lately been replaced, by which a write that was stored before a move is judged.
//!
//! A server's receipt covers the partitions that it held by the gateway's layout. So it counts for a partition
//! only if the server has held that ever since. The write must be durable by such receipts under every placement
//! from the gateway's on, and not just under the present one. A commit that has been refused is then refused for
//! ever, even if the move that stood in its way is cancelled.

use std::collections::BTreeMap;

use shoal_protocol::ServerId;
use shoal_types::PartitionId;

use crate::{Placement, Time};

/// Each placement and when it ended, by its partition and the version of the layout that replaced it.
#[derive(Clone, Default)]
pub(crate) struct Replaced(BTreeMap<(PartitionId, u64), (Time, Placement)>);
shoal_wire::newtype! { Replaced(BTreeMap<(PartitionId, u64), (Time, Placement)>) }

impl Replaced {
    pub fn note(&mut self, partition: PartitionId, version: u64, now: Time, old: Placement) {
        self.0.insert((partition, version), (now, old));
    }

    /// Forgets those that only a write from before the `fence` can have been stored by.
    pub fn expire(&mut self, fence: Time) {
        self.0.retain(|_, (ended, _)| *ended >= fence);
    }

    /// Whether a part may be committed which was sent out by this `version` of the layout, and for which these
    /// servers have given receipts. `present` is its partition's placement.
    pub fn is_durable(
        &self,
        (partition, present): (PartitionId, &Placement),
        version: u64,
        stored: impl Fn(ServerId) -> bool,
    ) -> bool {
        let (mut first, mut later) = (present, Vec::new());
        while first.placed > version {
            let earlier = self.0.get(&(partition, first.placed));
            let Some((_, earlier)) = earlier.filter(|it| it.1.placed < first.placed) else {
                return false;
            };
            later.insert(0, std::mem::replace(&mut first, earlier));
        }
        let has_part = |server, since: &[&Placement]| {
            stored(server)
                && first.is_held_by(server)
                && since.iter().all(|it| it.is_held_by(server))
        };
        first.is_durable(&stored)
            && (0..later.len()).all(|at| later[at].is_durable(|it| has_part(it, &later[..at])))
    }
}
