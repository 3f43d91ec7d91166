//! Reads the picks from lists that have sealed entries.
//!
//! As in [`picks`](super::picks), every pick is first read as if it were of the usual kind, which here is an entry of a
//! segment in memory. That takes one short loop for each column of the answer. The other picks have a blank stand-in, and are
//! put in their places afterwards: those from segments on disk, and those that are not sealed.

use std::ops::Range;

use super::picks::{CAPACITY, Picker, Picks};
use super::wholes::{Whole, Wholes};
use crate::lists::sealed::cache::Wanted;
use crate::lists::sealed::format::Packed;
use crate::machine::prefetch_all;
use crate::{Damage, EdgeData, Handle, Schema};

/// One list in this many adds its picks to the heat of their segments.
const COUNTED: usize = 16;
/// The picks from segments in memory are read once there are this many, while their cache lines are still near.
const READ_TOGETHER: usize = 256;
/// Those from the disk are read once there are this many, or else at the end of the block.
const MOST_ON_DISK: usize = 1 << 14;

/// Where the picks of one request go, and the space in which they wait to be read.
pub(super) struct Answer<'a> {
    columns: Columns<'a>,
    /// The picks that are not sealed, until they are put in their places.
    unsealed: (Vec<Handle>, EdgeData),
}

/// The answer's columns. A *place* counts from the first pick of the present block.
struct Columns<'a> {
    schema: &'a Schema,
    neighbors: &'a mut Vec<Handle>,
    edges: Option<&'a mut EdgeData>,
    wants_known_at: bool,
    /// How many picks of the block they have.
    filled: usize,
    /// The picks after those.
    waiting: Vec<Packed<'a>>,
    /// The picks from segments on disk, each with its index in its page and its place.
    on_disk: Vec<Wanted<'a, (u32, usize)>>,
    /// The places of the picks that are not sealed.
    unsealed: Vec<usize>,
}

impl Columns<'_> {
    #[inline(never)]
    fn fill(&mut self) {
        prefetch_all(&self.waiting, |Packed { bytes, format }, fetch| {
            fetch.add_ends(&bytes[..format.stride().max(1)]);
        });
        self.neighbors.extend(self.waiting.iter().map(Packed::neighbor));
        if let Some(edges) = &mut self.edges {
            edges.times.extend(self.waiting.iter().map(Packed::own_time));
            if self.wants_known_at {
                edges.known_at.extend(self.waiting.iter().map(Packed::known_at));
            }
            edges.extend_values(self.waiting.iter().map(Packed::data), self.schema);
        }
        self.filled += self.waiting.len();
        self.waiting.clear();
    }

    /// Puts some entries in the place of their stand-ins.
    fn replace(&mut self, places: &[usize], neighbors: &[Handle], edges: &EdgeData) {
        fn scatter<T: Copy>(to: &mut [T], filled: usize, places: &[usize], from: &[T]) {
            let width = from.len() / places.len();
            let start = to.len() - filled * width;
            for column in 0..width {
                let values = from[column..].iter().step_by(width);
                places
                    .iter()
                    .zip(values)
                    .for_each(|(place, &value)| to[start + place * width + column] = value);
            }
        }
        if places.is_empty() {
            return;
        }
        scatter(self.neighbors, self.filled, places, neighbors);
        if let Some(own) = &mut self.edges {
            scatter(&mut own.times, self.filled, places, &edges.times);
            scatter(
                &mut own.known_at,
                self.filled,
                places,
                if self.wants_known_at { edges.known() } else { &[] },
            );
            scatter(&mut own.ids, self.filled, places, &edges.ids);
            scatter::<[u8; 4]>(
                own.attrs.as_chunks_mut().0,
                self.filled,
                places,
                edges.attrs.as_chunks().0,
            );
        }
    }

    #[inline(never)]
    fn read_disk(&mut self, wholes: &Wholes) -> Result<(), Damage> {
        let (mut places, mut neighbors, mut edges) = <(Vec<_>, Vec<_>, EdgeData)>::default();
        wholes.lists.shelves.cache.read(
            &mut self.on_disk,
            wholes.runs.reader,
            |wanted, page| {
                let (format, (index, place)) = (&wanted.segment.format, wanted.purpose);
                let edge = format.edge(&page[index as usize * format.stride()..]);
                places.push(place);
                neighbors.push(edge.neighbor);
                edge.append_to(&mut edges, self.schema);
            },
        )?;
        self.replace(&places, &neighbors, &edges);
        Ok(())
    }
}

impl<'a> Answer<'a> {
    pub fn new(
        schema: &'a Schema,
        neighbors: &'a mut Vec<Handle>,
        edges: Option<&'a mut EdgeData>,
        wants_known_at: bool,
    ) -> Self {
        let (filled, waiting, on_disk, unsealed) = Default::default();
        let columns = Columns {
            schema,
            neighbors,
            edges,
            wants_known_at,
            filled,
            waiting,
            on_disk,
            unsealed,
        };
        Self { columns, unsealed: Default::default() }
    }

    /// Appends the `total` entries that `pick` picks from the lists that were found last.
    pub fn append(
        &mut self,
        wholes: &Wholes<'a>,
        total: usize,
        pick: impl FnOnce(&mut WholePicks<'_, 'a>),
    ) -> Result<(), Damage> {
        let (Self { columns, unsealed: (neighbors, edges) }, spans) = (self, wholes.spans.found());
        let expected =
            spans.iter().map(|it| it.len).sum::<u64>().min(total.min(READ_TOGETHER) as u64);
        let wanted = Some(&mut *edges).filter(|_| columns.edges.is_some());
        let unsealed =
            Picks::new(wholes.lists, wholes.waiting, expected as usize, neighbors, wanted);
        let is_counted = wholes.lists.shelves.cache.is_counting();
        let mut picks = WholePicks {
            wholes,
            columns,
            unsealed,
            known_at: Vec::new(),
            is_counted,
            outcome: Ok(()),
        };
        pick(&mut picks);
        picks.unsealed.read(spans);
        picks.read_sealed(1);
        let WholePicks { known_at, outcome, .. } = picks;
        edges.known_at = known_at;
        let mut places = std::mem::take(&mut columns.unsealed);
        columns.replace(&places, neighbors, edges);
        places.clear();
        neighbors.clear();
        edges.clear();
        (columns.filled, columns.unsealed) = (0, places);
        outcome
    }
}

/// Takes the picks of one block.
pub(super) struct WholePicks<'p, 'a> {
    wholes: &'p Wholes<'a>,
    columns: &'p mut Columns<'a>,
    unsealed: Picks<'p>,
    /// When each of those became known, if that is wanted.
    known_at: Vec<crate::Time>,
    /// Whether picks add to the heat of their segments.
    is_counted: bool,
    outcome: Result<(), Damage>,
}

impl Picker<Whole> for WholePicks<'_, '_> {
    #[inline(always)]
    fn length(list: &Whole) -> u64 {
        list.len
    }

    #[inline(always)]
    fn pick(
        &mut self,
        block: &[Whole],
        at: usize,
        places: Range<usize>,
        entry: impl Fn(usize) -> u64,
    ) {
        let (Wholes { runs, spans, waiting, .. }, first) = (self.wholes, places.start);
        let (sealed, locate, noted) =
            (runs.found[at].len, runs.locator(at), self.columns.unsealed.len());
        if self.is_counted && at.is_multiple_of(COUNTED) {
            let entries = (0..places.len()).map(&entry).filter(|&it| it < sealed);
            entries.for_each(|it| {
                locate(it).0.stored.count_reads(runs.reader, COUNTED.min(block.len() - at))
            });
        }
        let mut next = first;
        while next < places.end {
            let (some, Columns { waiting, on_disk, unsealed, .. }) =
                (next..places.end.min(next + CAPACITY), &mut *self.columns);
            next = some.end;
            for place in some {
                let entry = entry(place - first);
                if entry >= sealed {
                    unsealed.push(place);
                    waiting.push(Packed::BLANK);
                    continue;
                }
                let (segment, position) = locate(entry);
                if let Some((bytes, _)) = segment.in_memory(position) {
                    waiting.push(Packed { bytes, format: &segment.format });
                } else {
                    let (page, index) = segment.format.place(position);
                    on_disk.push(Wanted { segment, page, purpose: (index, place) });
                    waiting.push(Packed::BLANK);
                }
            }
            if waiting.len() >= READ_TOGETHER {
                self.read_sealed(MOST_ON_DISK);
            }
        }
        if let places @ [_, ..] = &self.columns.unsealed[noted..] {
            let span = &spans.found()[block[at].span];
            let position = |at: usize| span.first + entry(places[at] - first) - sealed;
            self.unsealed.add(spans.found(), block[at].span, places.len(), position);
            if self.columns.wants_known_at {
                self.known_at
                    .extend((0..places.len()).map(|at| span.known_at(position(at), *waiting)));
            }
        }
    }
}

impl WholePicks<'_, '_> {
    /// Reads the sealed picks so far. Those on disk wait if they are fewer than `least`.
    #[inline(never)]
    fn read_sealed(&mut self, least: usize) {
        self.columns.fill();
        if self.columns.on_disk.len() >= least && self.outcome.is_ok() {
            self.outcome = self.columns.read_disk(self.wholes);
        }
    }
}
