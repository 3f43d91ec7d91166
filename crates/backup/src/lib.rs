//! Backups of a running graph, in a folder or an object store.
//!
//! A backup is made of *bases* and a *log*. A base lists a checkpoint of each partition, whose immutable files are
//! stored once however many bases have them. The log has every committed write since. A restore applies the log to
//! a base's checkpoints, and imports the result as a new graph.
//!
//! Everything passes through the process that calls this crate. The servers know nothing of the store, so they need
//! no credentials for it, and never wait for it.
//!
//! | module | what it does |
//! | --- | --- |
//! | `store` | reads and writes objects, each with a checksum |
//! | `objects` | what the objects hold, and what they are called |
//! | `chain` | finds the epochs that a store can restore |
//! | `cluster` | the calls to the servers |
//! | `session`, `base`, `follow` | make a backup: its bases, and its log |
//! | `upkeep` | verifies a backup, and deletes what has expired |
//! | `restore`, `replay`, `rewind`, `erasures` | make a graph of one |

mod base;
mod chain;
mod cluster;
mod erasures;
mod follow;
mod objects;
mod replay;
mod restore;
mod rewind;
mod session;
mod store;
mod upkeep;

pub use erasures::LaterErasures;
pub use restore::{RestoreOptions, Restored, restore};
pub use session::{BackupOptions, Event, back_up};
pub use store::Store;
pub use upkeep::{Verified, verify};
