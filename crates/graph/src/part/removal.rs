//! What a part says of the edges that its write removes.

use crate::{Handle, NodeId, Time};

/// Takes out of one list the entries that have one neighbor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Removal {
    /// The node that has the list, and the neighbor, if both exist and the first is in this partition.
    pub handles: Option<(Handle, Handle)>,
    /// Their ids, by which it finds the entries that are written after it.
    pub ends: (NodeId, NodeId),
    /// The id that an entry must have, if any.
    pub e_id: Option<i64>,
    /// The same for its own time.
    pub time: Option<Time>,
    /// The `known_at` that the writer gave it.
    pub given: Option<Time>,
    /// When it became known, which is [`Time::MIN`] in a graph without times. The commit raises that to the graph's clock.
    pub known_at: Time,
    /// Whether that is no earlier than the latest time that the graph has been given.
    pub follows_latest: bool,
}
shoal_wire::message! {
    Removal { 1: handles, 2: ends, 3: e_id, 4: time, 5: given, 6: known_at, 7: follows_latest }
}

impl Removal {
    /// The most bytes that one takes in a part, and in memory.
    pub const BYTES: usize = size_of::<Self>();
}
