//! What the catalog tells a backup, and what a restore tells the catalog.
//!
//! A backup reads the log of epochs in [`Page`]s. While one does, the members keep a [`Note`] beside each epoch's
//! record, with what mirrors never learn, such as the bookmarks that it moved. The log also waits for the backup,
//! but only for [`PATIENCE`], and not if a server is short of memory. So a backup that falls behind never holds up a
//! write. It finds a gap, and starts again from the replicas' files.
//!
//! A restore is an import that is also given the sum of the notes, in the steps of [`Resume`].

mod changes;
mod followers;
mod note;
mod resumption;

use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::history::Mark;
use shoal_types::Epoch;

pub(crate) use self::changes::Changes;
pub(crate) use self::followers::Followers;
pub(crate) use self::note::Counters;
pub use self::note::Note;
pub use self::resumption::Resume;
pub(crate) use self::resumption::Resumption;
pub use crate::keys::{Key, LIFETIME as KEY_LIFETIME};
use crate::{EpochRecord, Time};

/// How long the log keeps an epoch for a backup, and how long it remembers a backup that has fallen silent.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// A backup's request for a [`Page`].
#[derive(Clone, Debug, PartialEq)]
pub struct PageRequest {
    /// A random number for the process that asks.
    pub follower: u64,
    /// Epochs that the backup holds. The request is refused unless the graph has had the same.
    pub seen: Vec<Mark>,
    /// Without this, the page has no records, and one whole note of the newest epoch.
    pub after: Option<Epoch>,
    /// The backup no longer needs the log up to here. Without this, it needs all since it first asked.
    pub stored: Option<Epoch>,
    /// What can be restored by now.
    pub saved: Option<Saved>,
}
shoal_wire::message! { PageRequest { 1: follower, 2: seen, 3: after, 4: stored, 5: saved } }

/// A graph's newest backup.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Saved {
    /// The last epoch that it can restore.
    pub epoch: Epoch,
    /// It has every write that was acknowledged before this catalog time.
    pub at: Time,
    /// Whether it is meant to keep up with the writes.
    pub follows: bool,
}
shoal_wire::message! { Saved { 1: epoch, 2: at, 3: follows } }

/// Some consecutive epochs. Backups store these, so a tag must keep its meaning for ever.
#[derive(Clone, Debug, PartialEq)]
pub struct Page {
    /// The catalog's revision when it was read.
    pub revision: u64,
    /// Its last epoch.
    pub through: Mark,
    /// No later epoch was committed before this catalog time.
    pub at: Time,
    /// Whether its last epoch was the newest.
    pub is_newest: bool,
    /// Whether another graph had taken this one's name.
    pub is_swapped_out: bool,
    /// The records of its epochs, oldest first.
    pub records: Vec<Arc<EpochRecord>>,
    /// Their notes. Before those comes that of the epoch before, which may have grown since the last page.
    pub notes: Vec<Note>,
    /// The keys of their writes.
    pub keys: Vec<Key>,
}
shoal_wire::message! {
    Page { 1: revision, 2: through, 3: at, 4: is_newest, 5: is_swapped_out, 6: records, 7: notes, 8: keys }
}
