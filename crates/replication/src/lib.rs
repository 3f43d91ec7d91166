//! One Raft group over any state machine, whose members may come back with old or empty disks.
//!
//! Raft itself is [openraft]'s. It assumes that a member never forgets a vote or an entry, and
//! most of this crate is what makes that true enough on disks that are restored, wiped or damaged:
//!
//! - `store` keeps the log and the snapshot, checksummed, and notices what it can.
//! - `founding` makes the group, once. A server with an empty disk is a stranger to it afterwards,
//!   and `seats` lets the leader take it in again under a new identity.
//! - `rejoin` makes every starting member ask the others what it may have forgotten. [`witness`]
//!   decides when it has heard enough, and [`seal`] keeps its earlier answers from being counted.
//! - `lifecycle` takes a server through these steps, and `peers` and `answer` are the two ends of
//!   the messages in `wire`.
//! - `restore` goes on after a majority of the disks has been lost.
//! - `handover` passes the lead on before a planned stop.
//!
//! The user supplies a [`StateMachine`], a [`Transport`] and a [`Disk`], and holds a [`Group`].
//! Time is tokio's and chance comes from [`Config::seed`], so a simulation can run all of it.

mod answer;
mod disk;
mod error;
mod founding;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod group;
mod handover;
mod lifecycle;
mod member;
mod peers;
mod ports;
mod rejoin;
mod report;
mod restore;
pub mod seal;
mod seats;
mod status;
mod store;
mod timing;
mod types;
mod wire;
pub mod witness;

pub use disk::{Disk, Folder};
pub use error::Error;
pub use group::{Applied, Config, Group};
pub use ports::{LogIndex, MAX_COMMAND_BYTES, MAX_MESSAGE_BYTES, StateMachine, Transport};
pub use restore::refound;
pub use status::{Seat, Standing, Status, Waiting};
