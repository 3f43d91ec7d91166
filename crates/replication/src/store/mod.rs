//! A member's durable state: its identity, vote, log and snapshot.
//!
//! All of it is kept in memory, where a change is visible at once. One task writes the changes to disk
//! in order, in batches, and then wakes whoever waits for them. The files are read only at startup and
//! by the periodic check for damage.
//!
//! After a failed write the files cannot be trusted, because a second fsync may report success for
//! pages that the first one dropped. So every later write fails too, until [`Store::rewrite`] has
//! written the files again from memory. The same repairs a file that is damaged while the member runs.

mod applier;
mod contents;
mod damage;
mod end;
pub mod format;
mod log;
mod remains;
mod shared;
mod snapshot;
#[cfg(test)]
mod suite;
mod writer;

pub use self::applier::{Applier, Machine};
pub use self::contents::{Identity, Record, SavedSnapshot, bytes};
pub use self::damage::{mend, mend_frames};
pub use self::remains::{File, Remains, Source};
pub use self::shared::Store;
