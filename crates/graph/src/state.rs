//! A replica's lists and nodes as a reader finds them.
//!
//! A state never changes. Each epoch and each step of compaction publishes another, which shares nearly
//! all of the last, and a reader keeps the one that it began with.

use std::sync::Arc;

use crate::archive::Archive;
use crate::disk::layout::{ListsLayout, Totals};
use crate::lists::Lists;
use crate::lists::count::EntryCount;
use crate::lists::tails::Filled;
use crate::nodes::Nodes;
use crate::nodes::life::Readable;
use crate::pile::Pile;
use crate::{Epoch, Handle, Schema};

#[derive(Clone)]
pub(crate) struct State {
    pub schema: Schema,
    pub applied: Epoch,
    /// How much the partition has been given, up to the epoch `applied`.
    pub totals: Totals,
    /// The entries that the epoch `applied` holds, without those that have left the window.
    pub held: EntryCount,
    /// The neighbor lists. Their tails are shared with later states, and may already hold later epochs.
    pub lists: Arc<Lists>,
    pub nodes: Nodes,
    /// The nodes that have no slots. Only a table of string ids has any.
    pub archive: Archive,
    /// The epochs that views of this state may be for.
    pub readable: Arc<Readable>,
    /// The description of the stripes in `lists`, as the last step of compaction wrote it.
    pub layout: Arc<ListsLayout>,
    /// How far each stripe's tails are filled.
    pub filled: Arc<[Filled]>,
    /// The memory that the tails' entries take.
    pub tail_bytes: u64,
    /// The memory that counting the entries in the window takes.
    pub expiry_bytes: u64,
    /// How many slots hold no node.
    pub vacant: u32,
    /// The memory taken by the records of what has changed since the last checkpoint.
    pub unsaved_bytes: u64,
    /// The node and the epoch of each row that was written after `recent_since`, oldest first.
    pub recent: Pile<(Handle, Epoch)>,
    pub recent_since: Epoch,
}
