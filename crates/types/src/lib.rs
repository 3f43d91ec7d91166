//! The small types that clients, servers and storage all share.
//!
//! This crate does no I/O and depends on no other part of Shoal. Because these types live here, the
//! client does not have to depend on the storage engine.

mod additions;
mod casts;
mod column_names;
pub mod dating;
mod dtype;
mod ids;
mod lives;
pub mod names;
mod outlook;
mod owners;
mod rule_changes;
mod schema;
mod schema_rules;
mod schema_tables;
pub mod sizing;
mod tables;
mod time;
mod weights;

pub use additions::{Added, Addition, NewNodeType, NewRelation};
pub use casts::{Casts, Given, Unfit, integer_in};
pub use column_names::{ColumnMatch, is_same_name};
pub use dtype::{Dtype, float8_bits, float8_value};
pub use ids::{Epoch, GraphId, Handle, NodeId, PartitionId, Position, Time};
pub use lives::{Settlement, is_alive};
pub use outlook::{Outlook, TimeCursor};
pub use owners::Owners;
pub use rule_changes::{FormerRules, PastRules, RowSteps, RuleChange};
pub use schema::Schema;
pub use tables::{Column, ColumnSet, Group, Node, NodeType, Relation, Repeats, TableId};
pub use time::{TimeUnit, Timed, format_span, format_time, seems_coarser};
pub use weights::Weight;

/// The most neighbors that one hop samples for each node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Fanout(pub u32);
shoal_wire::newtype! { Fanout(u32) }

impl Fanout {
    /// All neighbors, which users write as `-1`.
    pub const ALL: Self = Self(u32::MAX);
}

/// SplitMix64's finaliser: a one-to-one hash in which every input bit affects every output bit.
#[inline]
pub fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// The random seed for sampling the subgraph of one seed node, which is read as of `time` if that is
/// given.
pub fn subgraph_seed(seed: u64, node: NodeId, time: Option<Time>) -> u64 {
    const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
    let of_node = mix(mix(seed.wrapping_add(GOLDEN)) ^ node.0 as u64);
    mix(of_node.wrapping_add(GOLDEN) ^ time.unwrap_or(Time::MAX) as u64)
}
