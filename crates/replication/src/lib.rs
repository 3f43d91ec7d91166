//! One Raft group over any state machine, whose members may come back with old or empty disks.
//!
//! Raft itself comes from [openraft]. Raft assumes that a member never forgets a vote or a log entry.
//! Most of this crate is there to keep it safe when a disk has been restored, wiped or damaged.
//!
//! A *seat* is a place in the group, and is named by an address. A *member* is the disk that fills a
//! seat, and is named by a random number. The *charter* is the group's id and its first members.
//!
//! | module | what it does |
//! | --- | --- |
//! | `group` | the handle that the user holds |
//! | `lifecycle` | takes a server through the steps below, and runs Raft |
//! | `founding` | creates the group, once |
//! | `rejoin`, [`quorum`], [`token`] | make a starting member ask the others what it may have forgotten |
//! | `voters` | recognizes a log from before the present voters were seated |
//! | `seats`, `handover` | add and remove members, and pass on the lead before a planned stop |
//! | `rival` | repeats an election at once if its winner is deposed in vain |
//! | `trimming` | shortens a log whose entries are few but large |
//! | `abstaining`, `room` | let a member that is short of memory fall behind |
//! | `salvage` | completes a member's damaged files from those of the others |
//! | `restore` | goes on after a majority of the disks has been lost |
//! | `network`, `handler`, `wire` | send Raft's messages, answer them, and encode them |
//! | `member`, `report` | the state that those modules share, and the status that the user sees |
//! | `store` | the log and the snapshot on disk |
//! | `disk`, `copies` | a folder as a disk, and how a copy of one is recognized |
//! | [`durable`] | replaces a file atomically, for the store and for the rest of a server |
//!
//! The user supplies a [`StateMachine`], a [`Transport`] and a [`Disk`], and holds a [`Group`]. Time comes
//! from tokio and random numbers from [`Config::seed`], so a simulation can run all of it.

mod abstaining;
mod config;
mod copies;
mod disk;
pub mod durable;
mod error;
mod founding;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod group;
mod handler;
mod handover;
mod lifecycle;
mod member;
mod network;
mod ports;
pub mod quorum;
mod rejoin;
mod report;
mod restore;
mod rival;
mod room;
mod salvage;
mod seats;
mod status;
mod store;
mod timing;
pub mod token;
mod trimming;
mod types;
mod voters;
mod wire;

pub use config::Config;
pub use copies::birthmark;
pub use disk::{Disk, Folder};
pub use error::Error;
pub use group::{Applied, Group};
pub use ports::{ASTRAY, LogIndex, MAX_COMMAND_BYTES, MAX_MESSAGE_BYTES, StateMachine, Transport};
pub use quorum::needed_for_a_start;
pub use restore::SavedLog;
pub use room::Shortfall;
pub use status::{Role, Seat, Status, Waiting};
pub use store::mend;

/// The frames that a member's files are made of, for a program that reads or writes those of a stopped one.
pub mod frames {
    pub use crate::store::format::{file, frame, is_torn, log, split_frame};
    pub use crate::store::mend_frames;
}
