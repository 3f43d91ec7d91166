//! The pieces of compaction that an [order](super::orders) can call for.

use std::collections::BTreeMap;

use crate::Epoch;
use crate::disk::folder::table_of;
use crate::{TableId, Time};

/// One piece of compaction. It is safe on any replica of the partition, even one that has other files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Work {
    /// Merging the tails of a stripe.
    Stripes {
        /// Its relation.
        table: TableId,
        /// One of its slots.
        slot: u32,
    },
    /// Sealing the oldest unsealed entries of a shelf of lists, and deleting its segments that have left the window.
    Shelf {
        /// Its relation.
        table: TableId,
        /// Its number.
        shelf: u32,
    },
    /// Saving the nodes, and dropping the idle ones.
    Nodes,
    /// Copying the rows that are still needed out of some files.
    Rows {
        /// Their names. All are of one group.
        files: Vec<String>,
    },
    /// Sealing the old versions of rows, and deleting the sealed steps that have left the window.
    Seal {
        /// Their group.
        table: TableId,
        /// The end of the last step to seal.
        through: Time,
    },
    /// The same, with all the steps in one span. It needs format 12.
    SealSpan {
        /// Their group.
        table: TableId,
        /// The end of the span.
        through: Time,
    },
    /// Merging the oldest stripe of archived string ids.
    Strings,
    /// Rewriting or sealing the rows of several groups. It needs format 13.
    Groups {
        /// Each group, with what is done to it.
        jobs: Vec<(TableId, RowJob)>,
    },
    /// Merging the tails of a stripe in each of several relations. It needs format 13.
    Relations {
        /// A slot of each relation's stripe.
        slots: BTreeMap<TableId, u32>,
    },
    /// Moving what has waited for the clock to the disk, as every checkpoint does from then on. It needs format 14.
    Waited,
    /// As [`Work::Nodes`], for those that were saved longest ago. It needs format 15.
    NodeRanges,
    /// Beginning a purge, or checking the next files for it.
    Purge {
        /// The last epoch whose erasures it is for.
        through: Epoch,
    },
}
shoal_wire::oneof! {
    Work {
        1: Stripes { 1: slot, 2: table }, 2: Nodes, 3: Rows { 1: files }, 4: Strings,
        9: Seal { 1: through, 2: table }, 12: Shelf { 1: shelf, 2: table }, 19: SealSpan { 1: through, 2: table },
        20: Groups { 1: jobs }, 21: Relations { 1: slots }, 80: Waited, 1280: Purge { 1: through }, 1310: NodeRanges,
    }
}

/// What some [`Work`] does to one group of features.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowJob {
    /// As in [`Work::Rows`].
    Rewrite {
        /// The names of the files.
        files: Vec<String>,
    },
    /// As in [`Work::Seal`] or [`Work::SealSpan`].
    Seal {
        /// The end of the last step to seal.
        through: Time,
        /// Whether the steps make one span.
        is_span: bool,
    },
}
shoal_wire::oneof! { RowJob { 1: Rewrite { 1: files }, 2: Seal { 1: through, 2: is_span } } }

impl Work {
    /// The work that does these jobs. A single one has a form that every format knows.
    pub(super) fn of_rows(jobs: Vec<(TableId, RowJob)>) -> Option<Self> {
        Some(match jobs[..] {
            [] => return None,
            [(_, RowJob::Rewrite { ref files })] => Self::Rows { files: files.clone() },
            [(table, RowJob::Seal { through, is_span: false })] => Self::Seal { table, through },
            [(table, RowJob::Seal { through, is_span: true })] => Self::SealSpan { table, through },
            _ => Self::Groups { jobs },
        })
    }

    /// The inverse of [`Work::of_rows`].
    pub(super) fn row_jobs(&self) -> BTreeMap<TableId, RowJob> {
        let seal = |table, through, is_span| [(table, RowJob::Seal { through, is_span })].into();
        match self {
            Self::Rows { files } => {
                let table = files.first().and_then(|name| table_of(name));
                table.map(|it| (it, RowJob::Rewrite { files: files.clone() })).into_iter().collect()
            }
            Self::Seal { table, through } => seal(*table, *through, false),
            Self::SealSpan { table, through } => seal(*table, *through, true),
            Self::Groups { jobs } => jobs.iter().cloned().collect(),
            Self::Stripes { .. }
            | Self::Relations { .. }
            | Self::Shelf { .. }
            | Self::Nodes
            | Self::NodeRanges
            | Self::Waited
            | Self::Purge { .. }
            | Self::Strings => BTreeMap::new(),
        }
    }
}
