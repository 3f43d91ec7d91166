//! What the catalog tells a backup, and what a restore tells the catalog.
//!
//! A backup reads the log of epochs in [`Page`]s. While one does, the members keep a [`Note`] beside each epoch's
//! record, with what mirrors never learn, such as the bookmarks that it moved. The log also waits for the backup,
//! but only for as long as for a slow replica, and not if a server is short of room or an erasure has waited
//! for [`PATIENCE`]. So a backup that falls behind never holds up a
//! write. It finds a gap, and starts again from the replicas' files.
//!
//! A restore is an import that is also given the sum of the notes, in the steps of [`Resume`].

mod changes;
mod followers;
mod note;
mod resumption;
mod stores;
mod tracked;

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
pub use self::stores::Stores;
pub(crate) use self::tracked::Tracked;
pub use crate::keys::{Key, LIFETIME as KEY_LIFETIME};
use crate::{EpochRecord, Time};

/// How long an erasure waits for a backup, and how long the catalog remembers a silent one that does not follow. Below
/// the level that has [`Stores`], the log waits no longer for any backup.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// A backup's request for a [`Page`].
#[derive(Clone, Debug, Default, PartialEq)]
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
    /// The name under which the status shows the backup's store.
    pub store: String,
    /// Whether the process is meant to run for ever, so that another will take its place if it falls silent.
    pub follows: bool,
    /// The store has been looked at, and can restore no more than this.
    pub found: Option<Saved>,
    /// Whether the process has finished, and needs no more of the log.
    pub is_last: bool,
}
shoal_wire::message! {
    PageRequest {
        1: follower, 2: seen, 3: after, 4: stored, 5: saved, 420: store, 421: follows, 422: found, 423: is_last
    }
}

/// What a backup can restore. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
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
