//! The catalog as format 10 had it, which also replays the logs of formats 8 and 9.

mod births;
mod bookmarks;
mod clock;
mod command;
mod first_placement;
mod ids;
pub mod keys;
mod layout;
mod log;
mod machine;
mod placement;
mod races;
mod refusal;
mod renewals;
mod retention;
mod spread;
mod state;
mod withdrawals;

pub use births::Births;
pub use bookmarks::BookmarkMove;
pub use clock::WriteTimes;
pub use command::{Ack, Command, Commit, Entry, ImportedPartition, Outcome, Verdict};
pub use ids::{ClusterId, Digest, Incarnation, Receipt, Time, WriteId};
pub use layout::{Graph, Layout, Server, Standing, Versions};
pub use log::{EpochRecord, Log, PartitionSet, WriteRecord};
pub use machine::Catalog;
pub use machine::graphs::Catalogs;
#[cfg(test)]
pub use machine::graphs::Order;
pub use placement::{Move, Placement};
pub use races::{Homes, Listing, Unsettled};
pub use refusal::Refusal;
pub use state::State;

/// Decodes a map. `imbl` itself would first reserve memory for whatever length the bytes claim.
fn decode_map<'de, D, K, V>(bytes: D) -> Result<imbl::OrdMap<K, V>, D::Error>
where
    D: serde::Deserializer<'de>,
    K: serde::Deserialize<'de> + Ord + Clone,
    V: serde::Deserialize<'de> + Clone,
{
    let map: std::collections::BTreeMap<K, V> = serde::Deserialize::deserialize(bytes)?;
    Ok(map.into_iter().collect())
}
