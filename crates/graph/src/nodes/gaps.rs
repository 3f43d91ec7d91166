//! Gaps in a node's records, in a graph that has feeds and drops idle nodes.
//!
//! A node is dropped when the window has passed its last record. But a feed that is ahead may name it again before the
//! clock has got that far, although its own records had. Whether the node goes then depends on the slower feeds, which
//! may yet name it in between. So the write is taken, and the node gets a [`Gap`]. If the window passes the gap's start,
//! the node begins again at the gap's end, just as if it had been dropped and created anew.

use shoal_types::is_alive;

use crate::{TableId, Time};

/// A stretch of time in which a node goes idle, unless a slower feed names it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gap {
    /// The time of the node's last record before it, or `None` if it has had none.
    pub active: Option<Time>,
    /// From this time of the clock on, a write with later records keeps the node.
    pub resumed: Time,
    /// The time of the first of those records.
    pub created: Time,
    /// The rows with which that record would create the node. Its other groups get zeros.
    pub first_rows: Vec<FirstRow>,
    /// The groups whose past was imported meanwhile, and which keep it.
    pub kept: Vec<TableId>,
}
shoal_wire::message! { Gap { 1: active, 2: resumed, 3: created, 4: first_rows, 5: kept } }

/// A row that is its node's first, if the node begins again.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FirstRow {
    /// Its group.
    pub table: TableId,
    /// Its `row_time`, if it was given one.
    pub given: Option<Time>,
    /// Its time if the node does not begin again there. Without one, it is then left out.
    pub if_older: Option<Time>,
    /// Its features.
    pub bytes: Vec<u8>,
}
shoal_wire::message! { FirstRow { 1: table, 2: given, 3: if_older, 4: bytes } }

impl Gap {
    /// Whether the node has gone idle in it, for a window that begins at `horizon`.
    pub fn has_ended_life(&self, horizon: Time) -> bool {
        self.active.is_some_and(|active| !is_alive(active, horizon))
    }

    /// The first row in a group, unless that is zeros.
    pub fn first_row(&self, table: TableId) -> Option<&FirstRow> {
        self.first_rows.iter().find(|it| it.table == table)
    }
}
