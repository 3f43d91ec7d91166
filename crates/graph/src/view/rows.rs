//! Reading feature rows, now or as of a time, and telling which have changed.

use std::ops::{Range, RangeInclusive};

use super::View;
use crate::rows::{Gathered, gathering_bytes};
use crate::{Epoch, Handle, NodeId, ReadError, Time};

/// The rows of some nodes, to be read in order, as few at a time as suits the reader.
pub struct Rows<'a> {
    view: &'a View,
    nodes: &'a [Handle],
    as_of: Option<&'a [Time]>,
    /// The rows of the nodes that were looked up last, which end at index `found`.
    gathered: Gathered<'a>,
    /// How many of the nodes have been looked up.
    found: usize,
}

impl Rows<'_> {
    /// The most memory that reading this many rows takes at a time, if they all come from disk.
    pub fn most_bytes(rows: usize, row_bytes: usize) -> usize {
        gathering_bytes(rows, row_bytes)
    }

    /// How many reads it has asked of the disk so far.
    pub fn disk_reads(&self) -> u64 {
        self.gathered.disk_reads
    }

    /// Calls `each` with the id and the row of the next `count` nodes, or of all that are left. A row
    /// in memory is not copied. Any other is read from disk, which blocks.
    ///
    /// Nodes are looked up ahead, so an unknown node may cause an error before the rows ahead of it
    /// have all been passed on.
    #[inline(always)]
    pub fn for_each(
        &mut self,
        count: usize,
        mut each: impl FnMut(NodeId, &[u8]),
    ) -> Result<(), ReadError> {
        if self.view.state.archive.nodes == 0 {
            return self.for_each_in_slots(count, each);
        }
        let (first, left) = (self.found, &self.nodes[self.found..]);
        let nodes = &left[..count.min(left.len())];
        self.found += nodes.len();
        self.view.rows_with_archive(nodes, &mut each).map_err(|error| error.after(first))
    }

    /// As [`Rows::for_each`], for nodes that are not in the archive.
    #[inline(always)]
    pub(super) fn for_each_in_slots(
        &mut self,
        count: usize,
        mut each: impl FnMut(NodeId, &[u8]),
    ) -> Result<(), ReadError> {
        let mut left = count.min(self.nodes.len() - self.found + self.gathered.left());
        while left > 0 {
            if self.gathered.left() == 0 {
                self.find_more()?;
            }
            let count = left.min(self.gathered.left());
            let first = self.found - self.gathered.len();
            let lent = self.gathered.for_each(&self.view.lease, count, &mut each);
            lent.map_err(|error| error.after(first))?;
            left -= count;
        }
        Ok(())
    }

    /// Appends the next `count` nodes, or all that are left: each one's id, as 8 little-endian bytes,
    /// and its row.
    pub fn append(&mut self, count: usize, out: &mut Vec<u8>) -> Result<(), ReadError> {
        self.for_each(count, |id, row| {
            out.extend_from_slice(&id.0.to_le_bytes());
            out.extend_from_slice(row);
        })
    }

    fn find_more(&mut self) -> Result<(), ReadError> {
        let (view, first) = (self.view, self.found);
        let end = self.nodes.len().min(first + view.lease.rows_at_a_time());
        let as_of = self.as_of.map(|times| &times[first..end]);
        let find = |slots: &[u32]| self.gathered.begin(&view.lease, slots, as_of);
        view.with_slots(&self.nodes[first..end], find).map_err(|error| error.after(first))?;
        self.found = end;
        Ok(())
    }
}

impl View {
    /// The newest rows of these nodes at this epoch. None is read yet.
    pub fn rows<'a>(&'a self, nodes: &'a [Handle]) -> Rows<'a> {
        Rows { view: self, nodes, as_of: None, gathered: Gathered::default(), found: 0 }
    }

    /// The row of each node as of its time: its last version at or before that time, rounded down to a
    /// multiple of the graph's `--row-step`, or else its first. The caller must refuse times below the
    /// horizon.
    ///
    /// A node that was created after its time gives its first row too. [`View::row_ranges`] shows which
    /// nodes those are.
    ///
    /// # Panics
    /// If there are not as many times as nodes.
    pub fn rows_as_of<'a>(&'a self, nodes: &'a [Handle], times: &'a [Time]) -> Rows<'a> {
        assert_eq!(nodes.len(), times.len());
        Rows { as_of: Some(times), ..self.rows(nodes) }
    }

    /// For each node, the range of times for which [`View::rows_as_of`] gives the same version as for
    /// its time, from the step of the horizon on. The range ends at `Time::MAX` if there is no later version.
    ///
    /// The start of a range is the same on every replica, so a client can use it to identify the
    /// version, for any time before the clock. The start is later than the node's time only if the node
    /// had not been created by then.
    pub fn row_ranges(
        &self,
        nodes: &[Handle],
        times: &[Time],
        ranges: &mut Vec<RangeInclusive<Time>>,
    ) -> Result<(), ReadError> {
        assert_eq!(nodes.len(), times.len());
        let created = |slot| self.state.nodes.slots.created.get(slot);
        self.with_slots(nodes, |slots| {
            self.lease.ranges((slots, times), self.when.horizon, created, ranges)
        })
    }

    /// Calls `each` with the time and the row of every version of a node that a read as of `horizon` or
    /// later can return, oldest first. `horizon` must not be before the start of this epoch's window.
    pub fn row_versions(
        &self,
        node: Handle,
        horizon: Time,
        each: impl FnMut(Time, &[u8]),
    ) -> Result<(), ReadError> {
        self.some_row_versions(node, horizon, 0..usize::MAX, each)
    }

    /// As [`View::row_versions`], but only for those whose index among these versions is in `wanted`.
    /// The rows of the others are not read.
    pub fn some_row_versions(
        &self,
        node: Handle,
        horizon: Time,
        wanted: Range<usize>,
        each: impl FnMut(Time, &[u8]),
    ) -> Result<(), ReadError> {
        self.with_slots(&[node], |slots| {
            Ok(self.lease.versions(slots[0], horizon, wanted, each)?)
        })
    }

    /// Appends all of [`View::rows`] at once.
    pub fn append_rows(&self, nodes: &[Handle], out: &mut Vec<u8>) -> Result<(), ReadError> {
        self.rows(nodes).append(nodes.len(), out)
    }

    /// Appends every row update after `since` and up to this epoch, oldest first, as a node and an
    /// epoch.
    ///
    /// Returns false and appends nothing if there are more than `limit`, or if they are no longer
    /// known. Of the updates since it was opened, a replica knows the last quarter of a million, or
    /// fewer if its partition is small.
    pub fn changed_since(
        &self,
        since: Epoch,
        limit: usize,
        changed: &mut Vec<(Handle, Epoch)>,
    ) -> bool {
        if since >= self.when.epoch {
            return true;
        }
        let pieces = self.state.recent.pieces().map(|piece| {
            let after = |epoch| piece.partition_point(|&(_, written)| written <= epoch);
            &piece[after(since)..after(self.when.epoch)]
        });
        let known = since >= self.state.recent_since
            && pieces.clone().map(<[_]>::len).sum::<usize>() <= limit;
        if known {
            pieces.for_each(|piece| changed.extend_from_slice(piece));
        }
        known
    }
}
