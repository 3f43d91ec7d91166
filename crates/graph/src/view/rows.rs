//! Reading feature rows, now or as of a time, and telling which have changed.
//!
//! In a group that was added to a live graph, a node has no row until one is written, and reads as zeros.

use std::ops::{Range, RangeInclusive};

use super::View;
use super::spans::BLOCK;
use super::waiting::WaitingRows;
use crate::machine::{LaterRow, Subset};
use crate::rows::{Gathered, Lease, Unstored, gathering_bytes};
use crate::time::waitlist::{Item, Wait};
use crate::{Epoch, Handle, NodeId, ReadError, Time};

/// Without a group, this many nodes are looked up at a time.
const EMPTY_ROWS: usize = 4096;

/// The values of the other nodes.
fn without<T: Copy>(all: &[T], unstored: &[Unstored]) -> Vec<T> {
    let (mut rest, mut next) = (Vec::with_capacity(all.len() - unstored.len()), 0);
    for &(at, ..) in unstored {
        rest.extend_from_slice(&all[next..at]);
        next = at + 1;
    }
    rest.extend_from_slice(&all[next..]);
    rest
}

/// An error about one of the other nodes, with that node's place among all.
fn among(error: ReadError, unstored: &[Unstored]) -> ReadError {
    let ReadError::Unknown(at) = error else { return error };
    ReadError::Unknown(unstored.iter().fold(at, |at, it| at + usize::from(it.0 <= at)))
}

/// The rows of some nodes, to be read in order, as few at a time as suits the reader.
pub struct Rows<'a> {
    view: &'a View,
    nodes: &'a [Handle],
    as_of: Option<&'a [Time]>,
    /// The rows of the nodes that were looked up last, which end at index `found`.
    gathered: Gathered<'a>,
    /// How many of the nodes have been looked up.
    found: usize,
    /// Whether a node has zeros before its creation.
    zeros_before_creation: bool,
    waiting: Option<WaitingRows<'a>>,
}

impl<'a> Rows<'a> {
    /// The most memory that reading this many rows takes at a time, if they all come from disk.
    pub fn most_bytes(rows: usize, row_bytes: usize) -> usize {
        gathering_bytes(rows, row_bytes)
    }

    /// Chooses whether a node that was created after its time gives zeros, in place of its first row. A batch can
    /// hold such a node, since a slow feed may give it an edge that is earlier than that row.
    pub fn zeros_before_creation(self, zeros_before_creation: bool) -> Self {
        Self { zeros_before_creation, ..self }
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
        self.for_each_prefetching(count, |id, row, later| {
            later.fetch_all(row);
            each(id, row);
        })
    }

    /// As [`Rows::for_each`], for a reader that prefetches a later row while it works on each.
    #[inline(always)]
    pub fn for_each_prefetching(
        &mut self,
        count: usize,
        mut each: impl FnMut(NodeId, &[u8], LaterRow),
    ) -> Result<(), ReadError> {
        let view = self.view;
        if view.state.archive.nodes == 0 || view.is_sparse() || self.waiting.is_some() {
            return self.for_each_in_slots(count, each);
        }
        let wanted = self.found..self.nodes.len().min(self.found.saturating_add(count));
        self.found = wanted.end;
        let outcome = view.rows_with_archive(&self.nodes[wanted.clone()], &mut each);
        outcome.map_err(|error| error.after(wanted.start))
    }

    /// As [`Rows::for_each`], for nodes that have slots.
    #[inline(always)]
    pub(super) fn for_each_in_slots(
        &mut self,
        count: usize,
        mut each: impl FnMut(NodeId, &[u8], LaterRow),
    ) -> Result<(), ReadError> {
        let mut left = count.min(self.nodes.len() - self.found + self.gathered.left());
        while left > 0 {
            if self.gathered.left() == 0 {
                self.find_more()?;
            }
            let count = left.min(self.gathered.left());
            self.gathered.for_each(count, &mut each)?;
            left -= count;
        }
        Ok(())
    }

    /// Appends the next `count` nodes, or all that are left: each one's id, as 8 little-endian bytes,
    /// and its row.
    pub fn append(&mut self, count: usize, out: &mut Vec<u8>) -> Result<(), ReadError> {
        self.for_each_prefetching(
            count,
            #[inline(always)]
            |id, row, later| {
                out.extend_from_slice(&id.0.to_le_bytes());
                later.append(row, out);
            },
        )
    }

    #[inline(never)]
    fn find_more(&mut self) -> Result<(), ReadError> {
        let (view, nodes, first) = (self.view, self.nodes, self.found);
        let most = view.group.as_ref().map_or(EMPTY_ROWS, |it| it.1.rows_at_a_time());
        let end = self.nodes.len().min(first + most);
        let as_of = self.as_of.map(|times| &times[first..end]);
        self.gathered.clear();
        let find = |slots: &[u32]| {
            let unstored = self.find_unstored(slots, as_of);
            if unstored.is_empty() {
                return self.gathered.find(view.lease(), slots, as_of);
            }
            if unstored.len() < slots.len() {
                let times = as_of.map(|it| without(it, &unstored));
                let stored = without(slots, &unstored);
                let found = self.gathered.find(view.lease(), &stored, times.as_deref());
                found.map_err(|error| among(error, &unstored))?;
            }
            self.gathered.insert(&unstored);
            Ok(())
        };
        view.with_slots(&nodes[first..end], find).map_err(|error| error.after(first))?;
        self.found = end;
        Ok(())
    }

    /// The rows of these slots that wait for the clock or are zeros, in order.
    fn find_unstored(&self, slots: &[u32], as_of: Option<&[Time]>) -> Vec<Unstored<'a>> {
        let (view, mut all) = (self.view, Vec::new());
        // A node that is found twice keeps what it was given first.
        let mut add = |at, row| all.push((at, NodeId(0), row));
        if let Some(times) = as_of.filter(|_| self.zeros_before_creation) {
            view.unborn(slots, times).for_each(|at| add(at, view.zeros()));
        }
        if let Some(waiting) = &self.waiting {
            waiting.find_all(slots, as_of, |at, item| add(at, item.row(view.zeros())));
        }
        if view.is_sparse() {
            (0..slots.len())
                .filter(|&at| !view.has_row(slots[at]))
                .for_each(|at| add(at, view.zeros()));
        }
        all.sort_by_key(|it| it.0);
        all.dedup_by_key(|it| it.0);
        all.iter_mut().for_each(|it| it.1 = view.nodes().slots.id(slots[it.0]));
        all
    }
}

impl View {
    /// Only a node that [has a row](View::has_row) may be read through it.
    #[inline(always)]
    fn lease(&self) -> &Lease {
        &self.group.as_ref().expect("without a group, no node has a row").1
    }

    fn is_sparse(&self) -> bool {
        self.group.as_ref().is_none_or(|&(at, _)| self.state.rows[at].is_sparse())
    }

    fn has_row(&self, slot: u32) -> bool {
        self.group.as_ref().is_some_and(|(_, lease)| lease.has_row(slot))
    }

    fn zeros(&self) -> &[u8] {
        self.group.as_ref().map_or(&[], |&(at, _)| &self.state.rows[at].zeros)
    }

    /// The indices of the slots whose nodes were created after their times.
    fn unborn(&self, slots: &[u32], times: &[Time]) -> impl Iterator<Item = usize> {
        let (may_be_unborn, mut all) = (self.may_be_unborn(), Vec::new());
        let blocks = slots.chunks(BLOCK).zip(times.chunks(BLOCK));
        for (first, (slots, times)) in (0..).step_by(BLOCK).zip(blocks) {
            let some =
                Subset::<BLOCK>::below(slots.len(), |at| may_be_unborn(slots[at], times[at]));
            let created = self.creations(some.iter().map(|at| slots[at]));
            all.extend(
                some.iter().filter(|&at| created(slots[at]) > times[at]).map(|at| first + at),
            );
        }
        all.into_iter()
    }

    fn stored_rows<'a>(&'a self, nodes: &'a [Handle], as_of: Option<&'a [Time]>) -> Rows<'a> {
        let (gathered, found, zeros_before_creation, waiting) = Default::default();
        Rows { view: self, nodes, as_of, gathered, found, zeros_before_creation, waiting }
    }

    /// The newest rows of these nodes at this epoch. None is read yet.
    pub fn rows<'a>(&'a self, nodes: &'a [Handle]) -> Rows<'a> {
        Rows { waiting: self.waiting_rows(None), ..self.stored_rows(nodes, None) }
    }

    /// The row of each node as of its time: its last version at or before that time, rounded down to a
    /// multiple of the graph's `--row-step`, or else its first. The caller must refuse times below the
    /// horizon.
    ///
    /// A node that was created after its time gives its first row too, or [zeros](Rows::zeros_before_creation).
    /// [`View::row_ranges`] shows which nodes those are.
    ///
    /// # Panics
    /// If there are not as many times as nodes.
    pub fn rows_as_of<'a>(&'a self, nodes: &'a [Handle], times: &'a [Time]) -> Rows<'a> {
        assert_eq!(nodes.len(), times.len());
        Rows { waiting: self.waiting_rows(Some(times)), ..self.stored_rows(nodes, Some(times)) }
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
        self.with_slots(nodes, |slots| {
            let (horizon, created) = (self.when.horizon, self.creations([]));
            let waiting = self.waiting_rows(None);
            if !self.is_sparse() && waiting.is_none() {
                return self.lease().ranges((slots, times), horizon, &created, ranges);
            }
            let places = Vec::from_iter((0..slots.len()).filter(|&at| self.has_row(slots[at])));
            let (stored, mut found) =
                (Vec::from_iter(places.iter().map(|&at| slots[at])), Vec::new());
            if !stored.is_empty() {
                let times = Vec::from_iter(places.iter().map(|&at| times[at]));
                self.lease().ranges((&stored, &times), horizon, &created, &mut found)?;
            }
            let first = ranges.len();
            ranges.resize(first + slots.len(), Time::MIN..=Time::MAX);
            places.into_iter().zip(found).for_each(|(at, range)| ranges[first + at] = range);
            waiting.inspect(|it| it.correct_ranges(slots, times, &mut ranges[first..]));
            self.unborn(slots, times)
                .for_each(|at| ranges[first + at] = created(slots[at])..=Time::MAX);
            Ok(())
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
        mut each: impl FnMut(Time, &[u8]),
    ) -> Result<(), ReadError> {
        self.with_slots(&[node], |slots| {
            let waiting = self.waiting_rows(None).map_or(Vec::new(), |it| it.versions(slots[0]));
            let bounds = (horizon, waiting.first().map(|row| row.time));
            let waiting = Vec::from_iter(waiting.into_iter().map(|row| (row, None)));
            self.versions(slots[0], bounds, &waiting, wanted, &mut |time, row, _| each(time, row))
        })
    }

    /// As [`View::some_row_versions`], for an export. It has every row that waits for the clock, and says which do.
    pub fn exported_versions(
        &self,
        node: Handle,
        wanted: Range<usize>,
        mut each: impl FnMut(Time, &[u8], Option<Wait>),
    ) -> Result<(), ReadError> {
        self.with_slots(&[node], |slots| {
            let waiting = self.waiting_rows(None).map_or(Vec::new(), |it| it.exported(slots[0]));
            // No row can get in before one that has the time of a stored version, so the copy may store it too.
            let newest = self.newest_time(slots[0]).map(|it| it.0);
            let tie = newest.filter(|&time| waiting.first().is_some_and(|it| it.0.time == time));
            let waiting = waiting
                .into_iter()
                .map(|(row, wait)| (row, (Some(row.time) != tie).then_some(wait)));
            let unborn = self.times().unborn(slots[0], &self.when).filter(|_| newest.is_none());
            let each = &mut |time, row: &[u8], wait: Option<Wait>| match (wait, unborn) {
                (None, Some((_, created))) => {
                    each(created, row, Some(Wait { given: None, if_older: None }))
                }
                _ => each(time, row, wait),
            };
            self.versions(slots[0], (self.horizon(), tie), &Vec::from_iter(waiting), wanted, each)
        })
    }

    /// Passes on a slot's stored versions, within the `bounds` of [`Lease::versions`], and then its `waiting` rows.
    fn versions(
        &self,
        slot: u32,
        bounds: (Time, Option<Time>),
        waiting: &[(&Item, Option<Wait>)],
        wanted: Range<usize>,
        each: &mut impl FnMut(Time, &[u8], Option<Wait>),
    ) -> Result<(), ReadError> {
        let stored = if self.has_row(slot) {
            self.lease()
                .versions(slot, bounds, wanted.clone(), |time, row| each(time, row, None))?
        } else if waiting.first().is_some_and(|it| it.0.role.is_first()) {
            0
        } else {
            // The store will have these zeros from the beginning of time, once it has a row.
            let created = self.created_at(slot);
            if wanted.contains(&0) {
                each(if waiting.is_empty() { created } else { Time::MIN }, self.zeros(), None);
            }
            1
        };
        let waiting = (stored..).zip(waiting).filter(|it| wanted.contains(&it.0));
        waiting.for_each(|(_, &(row, wait))| each(row.time, row.row(self.zeros()), wait));
        Ok(())
    }

    /// See [`Lease::newest_time`].
    fn newest_time(&self, slot: u32) -> Option<(Time, bool)> {
        self.has_row(slot).then(|| self.lease().newest_time(slot)).flatten()
    }

    /// Appends three times for each node, which decide what later writes do to it. The first is the latest `row_time`
    /// of its rows that an [export](View::exported_versions) does not mark as waiting, or `Time::MIN`. The second is when it was last active,
    /// or `Time::MAX` if it is never idle. The third is that of its creation if a
    /// slower feed may yet bring that forward, or `Time::MIN`.
    ///
    /// Unless it `is_exact`, a `row_time` that has been forgotten is replaced by the latest that it can have been.
    pub fn last_writes(
        &self,
        nodes: &[Handle],
        is_exact: bool,
        times: &mut Vec<[Time; 3]>,
    ) -> Result<(), ReadError> {
        let (own, epoch) = (self.nodes(), self.when.epoch);
        let table = self.group.as_ref().map_or(own.of_type, |it| self.state.rows[it.0].table());
        let (row_times, waiting) = (&self.times().row_times[table], self.waiting_rows(None));
        self.with_slots(nodes, |slots| {
            let former = row_times.former.at(epoch, slots);
            for (&slot, last_active) in slots.iter().zip(own.last_active(epoch, slots)) {
                let (newest, is_replaced) = self.newest_time(slot).unwrap_or((Time::MIN, false));
                if is_exact && is_replaced && epoch < own.former_since {
                    return Err(ReadError::Forgotten);
                }
                let bar = former.get(&slot).copied().or_else(|| row_times.bar(slot));
                let tied = waiting.iter().flat_map(|it| it.of_slot(slot, newest));
                let bar = bar.map_or(newest, |bar| bar.min(newest));
                times.push([
                    tied.filter_map(|row| row.given).fold(bar, Time::max),
                    last_active,
                    self.times().unborn(slot, &self.when).map_or(Time::MIN, |it| it.1),
                ]);
            }
            Ok(())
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
        let Some((at, _)) = self.group.as_ref().filter(|_| since < self.when.epoch) else {
            return true;
        };
        let group = &self.state.rows[*at];
        let pieces = group.recent.pieces().map(|piece| {
            let after = |epoch| piece.partition_point(|&(_, written)| written <= epoch);
            &piece[after(since)..after(self.when.epoch)]
        });
        let known =
            since >= group.recent_since && pieces.clone().map(<[_]>::len).sum::<usize>() <= limit;
        if known {
            pieces.for_each(|piece| changed.extend_from_slice(piece));
        }
        known
    }
}
