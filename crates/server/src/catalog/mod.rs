//! A server's part in the catalog.
//!
//! Every server runs a [`Member`], but it is idle except on the five servers that are in the Raft
//! group. The leader gathers commands into entries (`committer`), and monitors the other servers
//! (`steward`). The members check that their states are the same (`agreement`), and every server refuses
//! messages from another history (`past`, `fence`).
//!
//! The gateway and the replicas never use the server's own member directly. They read the catalog
//! through a [`Mirror`], which any member keeps up to date, in a large cluster by way of other
//! mirrors (`tree`), and change it through a [`Proposer`], which
//! finds the leader. So a server works the same whether or not it is in the group, and goes on working
//! when its own member cannot.

mod agreement;
mod committer;
mod feed;
mod fence;
mod hold;
mod loss;
mod machine;
mod member;
mod mirror;
mod moment;
mod past;
mod peers;
mod probes;
mod proposer;
mod sending;
pub(crate) mod steward;
mod tree;
pub(crate) mod wire;

pub(crate) use feed::Feeder;
pub(crate) use hold::Hold;
pub(crate) use member::Member;
pub(crate) use mirror::Mirror;
pub(crate) use past::Past;
pub(crate) use peers::{Contact, Peers};
pub use proposer::ProposeError;
pub(crate) use proposer::Proposer;
