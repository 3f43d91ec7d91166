//! A server's part in the catalog.
//!
//! Every server runs a [`Member`], but it is idle except on the five servers that are in the Raft
//! group. The leader gathers commands into entries (`committer`), and monitors the other servers
//! (`steward`). The members check that their states are the same (`agreement`), and refuse Raft
//! messages from another history (`fence`) or from old disks of a minority (`seniority`). A
//! server without a seat keeps away from such disks too (`recollection`).
//!
//! The gateway and the replicas never use the server's own member directly. They read the catalog
//! through a [`Mirror`], which any member keeps up to date, and change it through a [`Proposer`], which
//! finds the leader. So a server works the same whether or not it is in the group, and goes on working
//! when its own member cannot.

mod agreement;
mod committer;
mod feed;
mod fence;
mod hold;
mod machine;
mod member;
mod mirror;
mod moment;
mod peers;
mod proposer;
mod recollection;
mod seniority;
pub(crate) mod steward;
pub(crate) mod wire;

pub(crate) use feed::Feeder;
pub(crate) use fence::Past;
pub(crate) use hold::Hold;
pub(crate) use member::Member;
pub(crate) use mirror::Mirror;
pub(crate) use peers::Peers;
pub use proposer::ProposeError;
pub(crate) use proposer::Proposer;
pub(crate) use recollection::Recollection;
