//! Checks the times, attributes and ids of edges, and encodes the entries that have them.

use shoal_graph::EdgeData;
use shoal_types::{Time, Timed, format_time, mix};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::nodes::Nodes;
use crate::numbers::{Rank, Width};
use crate::source::{EdgeColumns, EdgeRun, Input};
use crate::{Error, Result};

/// A summary of all edges' times, attributes and ids. An import reads the edges once to check them and
/// again to build the partitions, and compares the two summaries to notice if the input has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Summary {
    /// A digest that does not depend on the order of the edges or on how they are split into runs.
    digest: u64,
    pub earliest_time: Time,
    /// When the last edge became known.
    pub latest_time: Time,
}

impl Summary {
    pub const EMPTY: Self = Self { digest: 0, earliest_time: Time::MAX, latest_time: Time::MIN };

    /// Checks the data of a run of edges, and adds it to the summary. `ends` holds the ranks of the
    /// edges' two ends, and `salt` tells their relation from the others.
    pub fn add(
        &mut self,
        run: &EdgeRun<'_>,
        ends: &[Vec<Rank>; 2],
        (columns, salt): (EdgeColumns, u64),
        nodes: &Nodes,
        input: &Input<'_>,
    ) -> Result<()> {
        if !(columns.time || columns.ids || columns.attr_dim > 0 || input.is_typed()) {
            return Ok(());
        }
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
            // An export, which has `known_at`, may hold an edge that a slow feed wrote before its node's first row.
            let mut ranks = ends.iter().map(|ranks| ranks[at]).filter(|_| !columns.known_at);
            if let Some(rank) = ranks.find(|&rank| known[at] < nodes.first_time(rank)) {
                let node = input.format_node(nodes.type_of(rank), nodes.ids[rank]);
                let [time, first] =
                    [time, nodes.first_time(rank)].map(|it| format_time(it, columns.time_unit));
                let problem =
                    format!("the edge's time is {time}, and {node} has no row before {first}");
                let remedy = "Give the node a row that is as early as its first edge";
                return Err(Error::input(run.place.after(at), problem, remedy));
            }
            self.earliest_time = self.earliest_time.min(time);
        }
        self.latest_time = known.iter().copied().fold(self.latest_time, Time::max);
        for at in 0..edges {
            let late = known.get(at).filter(|&known| Some(known) != times.get(at));
            let numbers = [run.src.get(at), run.dst.get(at), times.get(at), ids.get(at), late];
            let seed = numbers.into_iter().flatten().fold(salt, |seed, &it| mix(!seed ^ it as u64));
            let digest = xxh3_64_with_seed(&attrs[at * attr_bytes..][..attr_bytes], seed);
            self.digest = self.digest.wrapping_add(digest);
        }
        Ok(())
    }

    /// Combines the summaries of two sets of edges.
    pub fn and(self, other: Self) -> Self {
        Self {
            digest: self.digest.wrapping_add(other.digest),
            earliest_time: self.earliest_time.min(other.earliest_time),
            latest_time: self.latest_time.max(other.latest_time),
        }
    }
}

/// The format of a neighbor list's entry in a temporary file: its `known_at`, its time, its neighbor's rank,
/// its id and its attributes. Fields that the input does not have are left out.
#[derive(Clone, Copy)]
pub(crate) struct EntryFormat {
    known_bytes: usize,
    time_bytes: usize,
    neighbor: Width,
    id_bytes: usize,
    attr_bytes: usize,
}

/// An entry, with its fields in the order that decides its place in a list.
pub(crate) type Entry<'a> = (Option<[Time; 2]>, Rank, Option<i64>, &'a [u8]);

impl EntryFormat {
    pub fn of(columns: EdgeColumns, nodes: usize) -> Self {
        Self {
            neighbor: Width::of(nodes),
            known_bytes: if columns.known_at { size_of::<Time>() } else { 0 },
            time_bytes: if columns.time { size_of::<Time>() } else { 0 },
            id_bytes: if columns.ids { size_of::<i64>() } else { 0 },
            attr_bytes: columns.attr_dim as usize * size_of::<f32>(),
        }
    }

    /// Whether entries have a `known_at` and no time.
    pub fn has_dates(self) -> bool {
        self.known_bytes > self.time_bytes
    }

    pub fn bytes(self) -> usize {
        self.known_bytes + self.time_bytes + self.neighbor.bytes() + self.id_bytes + self.attr_bytes
    }

    /// Appends the entry for one of the edges of `data`.
    #[inline]
    pub fn put(self, out: &mut Vec<u8>, data: &EdgeData, edge: usize, neighbor: Rank) {
        if self.known_bytes > 0 {
            out.extend_from_slice(data.known()[edge].as_bytes());
        }
        out.extend_from_slice(data.times.get(edge).map_or(&[], IntoBytes::as_bytes));
        self.neighbor.put(neighbor, out);
        out.extend_from_slice(data.ids.get(edge).map_or(&[], IntoBytes::as_bytes));
        out.extend_from_slice(&data.attrs[edge * self.attr_bytes..][..self.attr_bytes]);
    }

    /// Appends the data of an entry to `data`, and returns its neighbor.
    pub fn decode(self, entry: &[u8], data: &mut EdgeData) -> Rank {
        let (times, neighbor, id, attrs) = self.take(entry);
        match times {
            Some([known_at, _]) if self.has_dates() => data.known_at.push(known_at),
            Some([known_at, time]) => data.push_time(time, known_at),
            None => {}
        }
        data.ids.extend(id);
        data.attrs.extend_from_slice(attrs);
        neighbor
    }

    pub fn take(self, entry: &[u8]) -> Entry<'_> {
        let (times, rest) = entry.split_at(self.known_bytes + self.time_bytes);
        let times = times.first_chunk().zip(times.last_chunk());
        let times = times.map(|(known_at, time)| [*known_at, *time].map(Time::from_le_bytes));
        let (neighbor, rest) = (self.neighbor.take(rest), &rest[self.neighbor.bytes()..]);
        let (id, attrs) = rest.split_at(self.id_bytes);
        (times, neighbor, i64::read_from_bytes(id).ok(), attrs)
    }
}
