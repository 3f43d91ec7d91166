//! Checks the times, attributes and ids of edges, and encodes the entries that have them.

use serde::{Deserialize, Serialize};
use shoal_graph::EdgeData;
use shoal_types::{Handle, Time, Timed, mix};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::packed::{Width, sortable, take_sortable};
use crate::source::{EdgeColumns, EdgeRun};
use crate::{Error, Result};

/// A summary of the times, attributes and ids of a slice of edges. An import reads the slice once to check it and
/// again to build the partitions, and compares the two summaries to notice if the input has changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub edges: u64,
    /// A digest whose sum over the slices does not depend on the order of the edges.
    pub digest: u64,
    /// A digest that does depend on it.
    order: u64,
    pub earliest_time: Option<Time>,
    /// When the last edge became known.
    pub latest_time: Option<Time>,
}

impl Summary {
    /// Checks the data of a run of edges, and adds it to the summary. `salt` tells their relation from the
    /// others.
    pub fn add(&mut self, run: &EdgeRun<'_>, columns: EdgeColumns, salt: u64) -> Result<()> {
        let EdgeData { times, attrs, ids, .. } = run.data;
        let known = run.data.known();

        let (edges, attr_bytes) = (run.src.len(), columns.attr_dim as usize * size_of::<f32>());
        let wanted = [columns.time.into(), attr_bytes, columns.ids.into()].map(|each| each * edges);
        let has_known = columns.time || columns.known_at;
        if [times.len(), attrs.len(), ids.len()] != wanted
            || known.len() != usize::from(has_known) * edges
        {
            let problem = "the times, attributes or ids are not as many as the edges";
            return Err(Error::input(run.place, problem, "Give one for each edge"));
        }
        for (at, &time) in times.iter().enumerate() {
            if !Timed::is_valid(time) {
                return Err(Error::input(run.place.after(at), "the time is missing", "Give one"));
            }
            self.earliest_time = Some(self.earliest_time.map_or(time, |it| it.min(time)));
        }
        self.latest_time = self.latest_time.max(known.iter().copied().max());
        for at in 0..edges {
            let late = known.get(at).filter(|&known| Some(known) != times.get(at));
            let removed_at = run.removed_at.get(at).filter(|&&it| it < Time::MAX);
            let numbers =
                [run.src.get(at), run.dst.get(at), times.get(at), ids.get(at), late, removed_at];
            let seed = numbers.into_iter().flatten().fold(salt, |seed, &it| mix(!seed ^ it as u64));
            let digest = xxh3_64_with_seed(&attrs[at * attr_bytes..][..attr_bytes], seed);
            self.digest = self.digest.wrapping_add(digest);
            self.order = self.order.wrapping_add(self.digest);
        }
        self.edges += edges as u64;
        Ok(())
    }
}

/// The format of a neighbor list's entry in a temporary file: its `known_at`, its time, its neighbor's id, its own
/// id, its attributes, the time of its removal and its neighbor's handle. Fields that the input does not have are left
/// out. Entries that are sorted by their bytes are in the order of their list.
#[derive(Clone, Copy)]
pub(crate) struct EntryFormat {
    known_bytes: usize,
    time_bytes: usize,
    id_bytes: usize,
    attr_bytes: usize,
    removed_bytes: usize,
    handles: Width,
}

impl EntryFormat {
    pub fn of(columns: EdgeColumns, handles: Width) -> Self {
        Self {
            known_bytes: if columns.known_at { size_of::<Time>() } else { 0 },
            time_bytes: if columns.time { size_of::<Time>() } else { 0 },
            id_bytes: if columns.ids { size_of::<i64>() } else { 0 },
            attr_bytes: columns.attr_dim as usize * size_of::<f32>(),
            removed_bytes: if columns.removed_at { size_of::<Time>() } else { 0 },
            handles,
        }
    }

    /// Whether entries have a `known_at` and no time.
    pub fn has_dates(self) -> bool {
        self.known_bytes > self.time_bytes
    }

    /// An entry's neighbor.
    #[inline]
    pub fn neighbor(self, entry: &[u8]) -> Handle {
        Handle(self.handles.read(entry, entry.len() - self.handles.bytes()))
    }

    /// When an entry was removed or [`Time::MAX`], if the input says.
    #[inline]
    pub fn removed_at(self, entry: &[u8]) -> Option<Time> {
        let start = entry.len() - self.handles.bytes() - self.removed_bytes;
        (self.removed_bytes > 0).then(|| take_sortable(&mut &entry[start..]))
    }

    pub fn bytes(self) -> usize {
        let of_neighbor = size_of::<i64>() + self.handles.bytes();
        self.known_bytes
            + self.time_bytes
            + of_neighbor
            + self.id_bytes
            + self.attr_bytes
            + self.removed_bytes
    }

    /// Appends the entry for one of the edges of a `run`. `neighbor` is an id and a handle.
    #[inline]
    pub fn put(self, out: &mut Vec<u8>, run: &EdgeRun<'_>, edge: usize, neighbor: (i64, Handle)) {
        let data = run.data;
        if self.known_bytes > 0 {
            out.extend(sortable(data.known()[edge]));
        }
        if self.time_bytes > 0 {
            out.extend(sortable(data.times[edge]));
        }
        out.extend(sortable(neighbor.0));
        if self.id_bytes > 0 {
            out.extend(sortable(data.ids[edge]));
        }
        out.extend_from_slice(&data.attrs[edge * self.attr_bytes..][..self.attr_bytes]);
        if self.removed_bytes > 0 {
            out.extend(sortable(run.removed_at[edge]));
        }
        self.handles.push(out, neighbor.1.0);
    }

    /// Decodes an entry: appends its data, and returns its neighbor.
    #[inline]
    pub fn take(self, mut entry: &[u8], data: &mut EdgeData) -> Handle {
        let mut field = |bytes: usize| (bytes > 0).then(|| take_sortable(&mut entry));
        let (known_at, time) = (field(self.known_bytes), field(self.time_bytes));
        match time {
            Some(time) => data.push_time(time, known_at.unwrap_or(time)),
            None => data.known_at.extend(known_at),
        }
        let _neighbor_id = field(size_of::<i64>());
        data.ids.extend(field(self.id_bytes));
        let (attrs, rest) = entry.split_at(self.attr_bytes);
        data.attrs.extend_from_slice(attrs);
        Handle(self.handles.read(rest, self.removed_bytes))
    }
}
