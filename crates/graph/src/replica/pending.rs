//! What a replica must remember of an epoch to save it later.

use std::collections::VecDeque;
use std::sync::Arc;

use super::work::Work;
use crate::disk::layout::Progress;
use crate::lists::count::EntryCount;
use crate::lists::tails::Filled;
use crate::nodes::Nodes;
use crate::nodes::frozen::Frozen;
use crate::nodes::timeline::Timeline;
use crate::retention::Retention;
use crate::time::tables::TimeTables;
use crate::{Epoch, SaveMark};

/// An order that has yet to be carried out, with what the replica held at its epoch.
#[derive(Clone)]
pub(super) struct Pending {
    /// A save that the replica makes [alone](super::alone) has none.
    pub number: Option<u64>,
    pub epoch: Epoch,
    pub wanted: Retention,
    /// The pins, with any that `wanted` retains anyway.
    pub pins: Vec<Epoch>,
    /// See [`Order::saves_former`](super::orders::Order::saves_former).
    pub saves_former: bool,
    pub work: Option<Work>,
    /// Whether its checkpoint has been made.
    pub is_saved: bool,
    pub logged: u64,
    /// For each type.
    pub nodes: Vec<Nodes>,
    pub times: Vec<TimeTables>,
    pub frozen: Arc<Vec<Frozen>>,
    /// For each relation, the entries that it had been given.
    pub entries: Vec<EntryCount>,
    /// And how far the tails of its present stripes were filled. A merge keeps this up to date.
    pub filled: Vec<Vec<Filled>>,
    /// The memory of the records since the order before, and a digest of their rows.
    pub unsaved_bytes: u64,
    pub unsaved_rows_digest: u64,
}

impl Pending {
    /// How much of the replica's log the files of this order include.
    pub fn progress(&self) -> Progress {
        Progress { epoch: self.epoch, logged: self.logged, clock: self.timeline().last().clock }
    }

    /// A timeline for its clocks.
    pub fn timeline(&self) -> &Timeline {
        &self.nodes[0].timeline
    }

    /// Whether the first type's node with this row number has been erased.
    pub fn has_erased_row(&self, row: u64) -> bool {
        self.times[0].erased.has(self.nodes[0].handle_of_row(row))
    }

    pub fn frees_slots(&self) -> bool {
        self.nodes[0].drops_idle && matches!(self.work, Some(Work::Nodes | Work::NodeRanges))
    }

    /// The mark of the manifest that follows one with the mark `last`.
    pub fn mark(&self, last: SaveMark, is_done: bool) -> SaveMark {
        self.number.map_or(last, |number| SaveMark { number, has_work_left: !is_done })
    }
}

/// The orders that have yet to be carried out, oldest first.
pub(super) type Orders = VecDeque<Pending>;
