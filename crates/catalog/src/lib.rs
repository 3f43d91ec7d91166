//! The catalog: everything that a cluster must agree on, and no graph data.
//!
//! [`Catalog`] is a plain state machine. It takes one [`Entry`] at a time, in the order that Raft
//! gives, and answers each [`Command`] in it with an [`Outcome`] or a [`Refusal`]. It reads no clock
//! and draws no random number, so every member computes the same thing and a test can drive any race.
//!
//! A [`Catalog`] holds one graph. A cluster runs [`Catalogs`], which has one for each of its graphs,
//! and one more, the *root*, for the roster and the graphs' names.
//!
//! The part that every server needs is [`State`], which is cheap to clone and is sent to mirrors as an
//! [`Update`]. The rest, such as the keys of recent writes, stays with the members. [`repair`] decides
//! which replicas should move next; it only suggests commands, and the state machine checks them like
//! any other.

pub mod backups;
mod births;
mod bookmarks;
mod clock;
mod command;
mod erasures;
mod feed;
mod first_placement;
pub mod histories;
mod ids;
mod keys;
mod layout;
mod leases;
mod log;
mod machine;
mod placement;
mod races;
pub mod readers;
mod refusal;
mod removal_order;
pub mod repair;
mod replaced;
mod retention;
mod saves;
mod sets;
mod sources;
mod spread;
mod state;
mod states;
pub mod tellers;
mod withdrawals;

pub use bookmarks::BookmarkMove;
pub use clock::WriteTimes;
pub use command::{Ack, Command, Commit, Entry, GroupChange, ImportedPartition, Outcome, Verdict};
pub use erasures::{ErasedIds, ErasingStep, Erasure, ErasureOrder, Erasures, OwedStrings};
pub use feed::{Cursor, Update};
pub use ids::{ClusterId, Digest, Incarnation, Receipt, Time, WriteId};
pub use layout::{Graph, Layout, Server};
pub use leases::{Lease, Notice, Owner, Revival};
pub use log::{EpochRecord, Log, WriteRecord};
pub use machine::Catalog;
pub use machine::graphs::{Catalogs, Conditions, Order};
pub use placement::{Move, Placement, Reader};
pub use races::{Homes, Listing, Unsettled};
pub use refusal::Refusal;
pub use saves::{Save, SaveRecord, Saves};
pub use sets::{PartitionSet, Receipts};
pub use shoal_protocol::status::Standing;
pub use sources::Sources;
pub use state::State;
pub use states::{Cursors, Fingerprints, PerCatalog, States, Updates};
