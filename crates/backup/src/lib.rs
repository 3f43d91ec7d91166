//! Backups of a running graph, in a folder or an object store.
//!
//! A backup is made of *bases* and a *log*. A base lists a checkpoint of each partition, whose immutable files are
//! stored once however many bases have them. The log has every committed write since. A restore applies the log to
//! a base's checkpoints, and imports the result as a new graph.
//!
//! The servers never wait for the store. All that is large is copied, and restored, for each partition by itself.
//!
//! | module | what it does |
//! | --- | --- |
//! | `store` | reads and writes objects, each with a checksum |
//! | `objects` | what the objects hold, and what they are called |
//! | `chain` | finds the epochs that a store can restore |
//! | `cluster` | the calls to the servers |
//! | `persist` | repeats calls to those and to the store |
//! | `session`, `base`, `follow` | make a backup: its bases, and its log |
//! | `earlier`, `claim`, `audit` | find out what the store holds, whose it is, and whether it is still whole |
//! | `checkpoints`, `parts` | copy a partition's files, and its parts of the writes |
//! | `crew` | has the servers' workers do that, and rebuild partitions |
//! | `verify`, `expiry` | read a whole backup, and delete what has expired |
//! | `restore`, `plan`, `replay` | make a graph of one: what to read, and how to rebuild each partition |

mod audit;
mod base;
mod chain;
mod checkpoints;
mod claim;
mod cluster;
mod crew;
mod earlier;
mod expiry;
mod follow;
mod objects;
mod parts;
mod persist;
mod plan;
mod replay;
mod restore;
mod session;
mod store;
mod verify;

pub use crew::{Room, work};
pub use restore::{RestoreOptions, Restored, restore};
pub use session::{BackupOptions, Event, back_up};
pub use store::Store;
pub use verify::{Verified, verify};
