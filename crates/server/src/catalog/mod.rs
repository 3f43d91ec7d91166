//! The catalog, as a server takes part in it.
//!
//! Every server runs a [`Member`], though it idles on all but the five that have a seat. The leader's
//! gathers commands into entries (`committer`), and watches over the other servers (`steward`).
//!
//! The rest of a server never touches its member. It reads the catalog through its [`Mirror`], which
//! any member feeds, and changes it through its [`Proposer`], which finds the leader. So a server
//! works the same with a seat or without, and goes on working when its own member cannot.

mod committer;
mod feed;
mod machine;
mod member;
mod mirror;
mod peers;
mod proposer;
pub(crate) mod steward;
pub(crate) mod wire;

pub(crate) use feed::Feeder;
pub(crate) use member::Member;
pub(crate) use mirror::Mirror;
pub(crate) use peers::Peers;
pub use proposer::ProposeError;
pub(crate) use proposer::Proposer;
