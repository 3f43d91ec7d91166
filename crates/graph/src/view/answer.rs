//! Reads the picks from lists that [`Wholes`] has found.
//!
//! Nearly all of those lie in [runs](super::runs) that are in memory. So every pick is first read as if it did, straight into
//! the answer's columns. The others then have zeros there, and are read in loops of their own and put in their places: the
//! entries of segments on disk, and those of spans.

use zerocopy::IntoBytes;

use super::picks::{Located, Pick, Picker, Picks, last, read_late_times};
use super::wholes::{Whole, Wholes};
use crate::edge_data::copy_each;
use crate::lists::array::{Entry, EntryArray};
use crate::lists::sealed::cache::Wanted;
use crate::machine::Subset;
use crate::{Damage, EdgeData, Handle, Schema};

/// One list in this many adds its picks to the heat of their segments.
const COUNTED: usize = 16;
/// This many picks are read together, while their cache lines are still near.
const READ_TOGETHER: usize = 512;
/// Those from the disk are read once there are this many, or else at the end of the block.
const MOST_ON_DISK: usize = 1 << 14;

/// Where the picks of one request go, and the space in which they wait to be read.
pub(super) struct Answer<'a> {
    columns: Columns<'a>,
    /// The picks that are in spans, until they are put in their places.
    unsealed: (Vec<Handle>, EdgeData),
}

/// The answer's columns. A *place* counts from the first pick of the present block.
struct Columns<'a> {
    schema: &'a Schema,
    neighbors: &'a mut Vec<Handle>,
    edges: Option<&'a mut EdgeData>,
    wants_known_at: bool,
    /// How many picks of the block they have so far.
    total: usize,
    located: Located<'a>,
    /// The picks from segments on disk, each with its index in its page and its place.
    on_disk: Vec<Wanted<'a, (u32, usize)>>,
    /// The places of the picks that are in spans.
    unsealed: Vec<usize>,
}

impl<'a> Columns<'a> {
    /// Appends some picks, with zeros for those that are not in runs in memory.
    #[inline(never)]
    fn append(&mut self, wholes: &Wholes<'a>, picks: &[Pick]) {
        let (schema, located, runs) = (self.schema, &mut self.located, &wholes.runs);
        let entry = |(array, position): (&'a EntryArray, _)| array.entry(array.place(position).0);
        let all = located.room(picks.len()).iter_mut().zip(picks);
        // With a constant number of steps, the compiler unrolls them.
        match runs.halvings {
            0 => all.for_each(|(own, &it)| *own = entry(runs.piece_among(it, 0).locate(it))),
            1 | 2 => all.for_each(|(own, &it)| *own = entry(runs.piece_among(it, 2).locate(it))),
            _ => all.for_each(|(own, &it)| *own = entry(runs.piece(it).locate(it))),
        }
        if self.edges.is_some() {
            located.find_values(schema, picks.iter().map(|&it| runs.piece(it).locate(it)));
        }
        located.read(self.neighbors, self.edges.as_deref_mut(), schema);
        self.total += picks.len();
        let Some(edges) = &mut self.edges else { return };
        if self.wants_known_at {
            edges.known_at.extend(located.entries.iter().map(Entry::time));
        }
        if wholes.lists.lists.has_late {
            read_late_times(last(&mut edges.times, picks.len()), |at| runs.in_stripe(picks[at]));
        }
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
        let (total, located, on_disk, unsealed) = Default::default();
        let columns =
            Columns { schema, neighbors, edges, wants_known_at, total, located, on_disk, unsealed };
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
        columns.total = 0;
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
            is_counted,
            outcome: Ok(()),
        };
        pick(&mut picks);
        assert_eq!(picks.columns.total, total);
        picks.unsealed.read(spans);
        picks.read_disk(1);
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
        let Wholes { runs, spans, .. } = self.wholes;
        for picks in picks.chunks(READ_TOGETHER) {
            let first = self.columns.total;
            self.columns.append(self.wholes, picks);
            if self.is_counted {
                self.count_reads(block.len(), picks);
            }
            if runs.reach_disk {
                self.take_on_disk(first, picks);
            }
            if !spans.found().is_empty() {
                self.take_unsealed(block, first, picks);
            }
        }
    }
}

impl WholePicks<'_, '_> {
    /// Adds some picks from a block of so many `lists` to the heat of their segments.
    #[inline(never)]
    fn count_reads(&self, lists: usize, picks: &[Pick]) {
        let counted = Subset::<READ_TOGETHER>::select(picks, |it| it.list() % COUNTED == 0);
        for pick in counted.iter().map(|at| picks[at]) {
            if let Some(segment) = self.wholes.runs.piece(pick).segment {
                segment
                    .stored
                    .count_reads(self.wholes.runs.reader, COUNTED.min(lists - pick.list()));
            }
        }
    }

    /// Takes those that are on disk of some picks, whose places begin at `first`.
    #[inline(never)]
    fn take_on_disk(&mut self, first: usize, picks: &[Pick]) {
        for (place, &pick) in (first..).zip(picks) {
            let piece = self.wholes.runs.piece(pick);
            if let Some(segment) = piece.segment.filter(|it| it.memory().is_none()) {
                let (page, index) = segment.format.place(piece.locate(pick).1 as u32);
                self.columns.on_disk.push(Wanted { segment, page, purpose: (index, place) });
            }
        }
        self.read_disk(MOST_ON_DISK);
    }

    /// The same for those that are in spans.
    #[inline(never)]
    fn take_unsealed(&mut self, block: &[Whole], next: usize, picks: &[Pick]) {
        let Wholes { runs, spans, waiting, .. } = self.wholes;
        let some =
            Subset::<READ_TOGETHER>::select(picks, |it| it.entry() >= runs.found[it.list()].len);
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

    /// Reads the picks so far that are on disk, unless they are fewer than `least`.
    fn read_disk(&mut self, least: usize) {
        if self.columns.on_disk.len() >= least && self.outcome.is_ok() {
            self.outcome = self.columns.read_disk(self.wholes);
        }
    }
}
