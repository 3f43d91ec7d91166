//! Reads the picks from lists that have sealed entries.
//!
//! The answer's columns first get room for all of a block's picks. Those are then sorted by kind, and each kind is read in
//! loops of its own and put in its places: the entries of segments in memory, those on disk, and those that are not sealed.

use zerocopy::IntoBytes;

use super::picks::{Pick, Picker, Picks};
use super::wholes::{Whole, Wholes};
use crate::edge_data::copy_each;
use crate::lists::sealed::cache::Wanted;
use crate::lists::sealed::format::Packed;
use crate::machine::{Subset, prefetch_all};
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
    /// How many picks the block has.
    total: usize,
    /// Picks from segments in memory that have yet to be read, each with its place.
    waiting: Vec<(usize, Packed<'a>)>,
    /// The picks from segments on disk, each with its index in its page and its place.
    on_disk: Vec<Wanted<'a, (u32, usize)>>,
    /// The places of the picks that are not sealed.
    unsealed: Vec<usize>,
}

/// The last `count` values of a column.
fn last<T>(column: &mut [T], count: usize) -> &mut [T] {
    let start = column.len() - count;
    &mut column[start..]
}

impl Columns<'_> {
    fn begin_block(&mut self, total: usize) {
        self.total = total;
        self.neighbors.resize(self.neighbors.len() + total, Handle(0));
        if let Some(edges) = &mut self.edges {
            edges.times.resize(edges.times.len() + total, 0);
            if self.wants_known_at {
                edges.known_at.resize(edges.known_at.len() + total, 0);
            }
            edges.add_blank_values(total, self.schema);
        }
    }

    #[inline(never)]
    fn fill(&mut self) {
        let Self { schema, waiting, total, .. } = self;
        prefetch_all(&*waiting, |(_, Packed { bytes, format }), fetch| {
            fetch.add_ends(&bytes[..format.stride()]);
        });
        let neighbors = last(self.neighbors, *total);
        waiting.iter().for_each(|(place, it)| neighbors[*place] = it.neighbor());
        if let Some(edges) = &mut self.edges {
            let times = last(&mut edges.times, *total);
            waiting.iter().for_each(|(place, it)| times[*place] = it.own_time());
            if self.wants_known_at {
                let known_at = last(&mut edges.known_at, *total);
                waiting.iter().for_each(|(place, it)| known_at[*place] = it.known_at());
            }
            let starts = [
                edges.ids.len() - *total * usize::from(schema.edge_ids()),
                edges.attrs.len() - *total * schema.attr_bytes(),
            ];
            edges.put_values(starts, waiting.iter().map(|(place, it)| (*place, it.data())), schema);
        }
        waiting.clear();
    }

    /// Puts some entries in their places.
    fn put(&mut self, places: &[usize], neighbors: &[Handle], edges: &EdgeData) {
        let total = self.total;
        let scatter = |to: &mut [u8], from: &[u8]| {
            if let Some(width @ 1..) = from.len().checked_div(places.len()) {
                let from = places.iter().copied().zip(from.chunks_exact(width));
                copy_each(last(to, total * width), width, from);
            }
        };
        let own = last(self.neighbors, total);
        places.iter().zip(neighbors).for_each(|(&place, &neighbor)| own[place] = neighbor);
        if let Some(own) = &mut self.edges {
            scatter(own.times.as_mut_bytes(), edges.times.as_bytes());
            if self.wants_known_at {
                scatter(own.known_at.as_mut_bytes(), edges.known().as_bytes());
            }
            scatter(own.ids.as_mut_bytes(), edges.ids.as_bytes());
            scatter(&mut own.attrs, &edges.attrs);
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
        self.put(&places, &neighbors, &edges);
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
        let (total, waiting, on_disk, unsealed) = Default::default();
        let columns =
            Columns { schema, neighbors, edges, wants_known_at, total, waiting, on_disk, unsealed };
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
        columns.begin_block(total);
        let expected = spans.iter().map(|it| it.len).sum::<u64>().min(total as u64);
        let wanted = Some(&mut *edges).filter(|_| columns.edges.is_some());
        let unsealed =
            Picks::new(wholes.lists, wholes.waiting, expected as usize, neighbors, wanted);
        let is_counted = wholes.lists.shelves.cache.is_counting();
        let mut picks = WholePicks {
            wholes,
            columns,
            unsealed,
            known_at: Vec::new(),
            next: 0,
            is_counted,
            outcome: Ok(()),
        };
        pick(&mut picks);
        assert_eq!(picks.next, total);
        picks.unsealed.read(spans);
        picks.read_sealed(1);
        let WholePicks { known_at, outcome, .. } = picks;
        edges.known_at = known_at;
        let mut places = std::mem::take(&mut columns.unsealed);
        columns.put(&places, neighbors, edges);
        places.clear();
        neighbors.clear();
        edges.clear();
        columns.unsealed = places;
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
    /// The place of the next pick.
    next: usize,
    /// Whether picks add to the heat of their segments.
    is_counted: bool,
    outcome: Result<(), Damage>,
}

impl Picker<Whole> for WholePicks<'_, '_> {
    #[inline(always)]
    fn length(list: &Whole) -> u64 {
        list.len
    }

    fn take(&mut self, block: &[Whole], picks: &[Pick]) {
        let reaches = &self.wholes.runs.found;
        for picks in picks.chunks(READ_TOGETHER) {
            let [sealed, unsealed] =
                Subset::partition(picks, |it| it.entry() < reaches[it.list()].len);
            self.take_sealed(block.len(), picks, &sealed);
            self.take_unsealed(block, picks, &unsealed);
            self.next += picks.len();
        }
    }
}

impl WholePicks<'_, '_> {
    /// Takes `some` of the next picks, from a block of so many `lists`.
    #[inline(always)]
    fn take_sealed(&mut self, lists: usize, picks: &[Pick], some: &Subset<READ_TOGETHER>) {
        let (runs, Columns { waiting, on_disk, .. }) = (&self.wholes.runs, &mut *self.columns);
        for at in some.iter() {
            let (list, place) = (picks[at].list(), self.next + at);
            let (segment, position) = runs.locate(list, picks[at].entry());
            if self.is_counted && list.is_multiple_of(COUNTED) {
                segment.stored.count_reads(runs.reader, COUNTED.min(lists - list));
            }
            if let Some((bytes, _)) = segment.in_memory(position) {
                waiting.push((place, Packed { bytes, format: &segment.format }));
            } else {
                let (page, index) = segment.format.place(position);
                on_disk.push(Wanted { segment, page, purpose: (index, place) });
            }
        }
        if waiting.len() >= READ_TOGETHER || on_disk.len() >= MOST_ON_DISK {
            self.read_sealed(MOST_ON_DISK);
        }
    }

    #[inline(always)]
    fn take_unsealed(&mut self, block: &[Whole], picks: &[Pick], some: &Subset<READ_TOGETHER>) {
        let (Wholes { runs, spans, waiting, .. }, next) = (self.wholes, self.next);
        let own = &mut [Pick::default(); READ_TOGETHER][..some.members().len()];
        for (own, pick) in own.iter_mut().zip(some.iter().map(|at| picks[at])) {
            *own = Pick::new(block[pick.list()].span, pick.entry() - runs.found[pick.list()].len);
        }
        self.columns.unsealed.extend(some.members().iter().map(|&at| next + usize::from(at)));
        self.unsealed.take(spans.found(), own);
        if self.columns.wants_known_at {
            self.known_at.extend(own.iter().map(|pick| {
                let span = &spans.found()[pick.list()];
                span.known_at(span.first + pick.entry(), *waiting)
            }));
        }
    }

    /// Reads the sealed picks so far. Those on disk wait if they are fewer than `least`.
    #[inline(never)]
    fn read_sealed(&mut self, least: usize) {
        self.columns.fill();
        if self.columns.on_disk.len() >= least && self.outcome.is_ok() {
            self.outcome = self.columns.read_disk(self.wholes);
        }
    }
}
