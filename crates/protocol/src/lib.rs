//! What Shoal's clients and servers say to each other.
//!
//! A server has one port and speaks two things on it. Writes, control and traffic between servers
//! are gRPC ([`proto`]). Batches, which are nearly all of the bytes, travel as plain [`frames`].

pub mod access;
pub mod bookmarks;
pub mod columns;
mod dial;
pub mod edge_data;
mod error;
pub mod frames;
pub mod handles;
pub mod hedging;
pub mod history;
pub mod limits;
mod local_socket;
mod map;
mod named_types;
mod names;
pub mod packing;
pub mod priority;
pub mod reads;
mod resends;
pub mod status;
pub mod suspension;
pub mod tls;
pub mod turns;
pub mod urgency;
pub mod version;

pub use dial::{Channel, Dialer, PROMPT_HEADER, UNDELIVERED, put_first};
pub use error::{Error, Full, Lack, Resource, TooNew};
pub use map::{ClusterMap, ServerId, majority};
pub use names::Names;
pub use priority::Priority;
pub use resends::Resends;

/// The gRPC header in which a caller may name the graph that it means, as a decimal number.
pub const GRAPH_HEADER: &str = "shoal-graph";
/// The gRPC header in which a caller may instead give the graph's name. Without either, it is `default`.
pub const GRAPH_NAME_HEADER: &str = "shoal-graph-name";
/// The gRPC header in which a caller may give the newest epoch that it has seen, as a
/// [`history::Mark`]. A server in another history then refuses the call.
pub const MARK_HEADER: &str = "shoal-mark";
/// The gRPC header in which a caller may give the server less time than `grpc-timeout` does, in the same
/// format. gRPC cancels a call at its timeout, so this is how a caller leaves time for an error to come back.
pub const PATIENCE_HEADER: &str = "shoal-patience";
/// The gRPC header in which a writer may say how many edges and rows its write has, as in `1500,20`. A
/// server that lacks the memory for those can then refuse the write without reading it.
pub const COUNTS_HEADER: &str = "shoal-counts";

/// The messages and services that are generated from `proto/`.
#[allow(missing_docs, clippy::all, clippy::unwrap_used)]
pub mod proto {
    tonic::include_proto!("shoal.v1");
}

/// The refusal of a change whose `known_version` is from before the last change to the same thing.
pub const OUTDATED_CHANGE: &str =
    "nothing was changed, because another change came after `known_version`";
