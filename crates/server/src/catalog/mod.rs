//! A server's part in the catalog.
//!
//! Every server runs a [`Member`], but it is idle except on the five servers that are in the Raft
//! group. The leader gathers commands into entries (`committer`), and monitors the other servers
//! (`steward`). The members check that their states are the same (`agreement`).
//!
//! The rest of a server never touches its member. It reads the catalog through its [`Mirror`],
//! which any member feeds, and changes it through its [`Proposer`], which finds the leader. So a
//! server works the same whether or not it is in the group, and goes on working when its own member
//! cannot.

mod agreement;
mod committer;
mod feed;
mod fence;
mod machine;
mod member;
mod mirror;
mod peers;
mod proposer;
pub(crate) mod steward;
pub(crate) mod wire;

pub(crate) use feed::Feeder;
pub(crate) use fence::Past;
pub(crate) use member::Member;
pub(crate) use mirror::Mirror;
pub(crate) use peers::Peers;
pub use proposer::ProposeError;
pub(crate) use proposer::Proposer;
