//! Reads the lists of a relation that has [sealed](crate::lists::sealed) entries.
//!
//! Each list then has two parts. [`Runs`] finds the sealed one, and [`Spans`] the rest, which it looks at only if the
//! read's times reach that far. A pick from a segment goes straight to its place in the answer. The others are read as
//! in any relation, and put in their places afterwards.

use std::hint::select_unpredictable;
use std::sync::atomic::Ordering::Acquire;

use super::View;
use super::picks::{CAPACITY, Picker, Picks};
use super::runs::Runs;
use super::spans::{BLOCK, Span, Spans};
use crate::ahead::Waiting;
use crate::lists::sealed::cache::Wanted;
use crate::lists::sealed::format::Edge;
use crate::lists::sealed::segment::{Reader, Segment};
use crate::machine::prefetch;
use crate::state::ListsState;
use crate::{Damage, EdgeData, Handle, NodeId, ReadError, Time};

/// A read is of the newest graph unless it is as of a time that lies this share of the sealed history back.
const NEWEST_SHARE: u64 = 128;
/// One pick in this many adds to the heat of its segment.
const COUNTED: usize = 32;
/// How many picks lie between the prefetch of an entry and its use.
const AHEAD: usize = 48;

/// The place of a pick that is not to be read.
const NOWHERE: u32 = u32::MAX;

/// What a read may see of one list.
pub(super) struct Whole {
    id: NodeId,
    pub len: u64,
    /// The index of its span, if it has one.
    span: usize,
}

/// Finds the lists of one request.
pub(super) struct Wholes<'a> {
    view: &'a View,
    lists: &'a ListsState,
    waiting: Option<&'a Waiting>,
    until: &'a [Time],
    runs: Runs<'a>,
    spans: Spans<'a>,
    /// The slots that need a span, and their bounds.
    unsealed: (Vec<u32>, Vec<Time>),
    pub found: Vec<Whole>,
}

impl<'a> Wholes<'a> {
    /// The arguments are those of [`Spans::new`].
    pub fn new(
        view: &'a View,
        lists: &'a ListsState,
        waiting: Option<&'a Waiting>,
        until: &'a [Time],
        window: Option<i64>,
    ) -> Result<Self, ReadError> {
        let (spans, clock) = (Spans::new(view, lists, waiting, until, window)?, view.when.clock);
        let lately =
            clock.saturating_sub_unsigned(clock.abs_diff(lists.shelves.earliest) / NEWEST_SHARE);
        let reader =
            if until.iter().all(|&it| it >= lately) { Reader::Newest } else { Reader::Past };
        let newest_horizon = until.is_empty().then(|| view.state.horizon_of(lists));
        let (runs, (unsealed, found)) =
            (Runs::new(&lists.shelves, &view.when, reader, newest_horizon), Default::default());
        Ok(Self { view, lists, waiting, until, runs, spans, unsealed, found })
    }

    /// The same, for a reader that goes through whole lists as an export does. It has no claim on memory.
    pub fn for_listing(mut self) -> Self {
        self.runs.reader = Reader::Past;
        self
    }

    /// Finds the lists of up to [`BLOCK`] slots, which begin at the request's node number `first`.
    pub fn find(&mut self, first: usize, slots: &[u32]) -> Result<(), Damage> {
        let Self { runs, spans, found, unsealed: (unsealed, bounds), .. } = self;
        let (until, ids) = (self.until.get(first..).unwrap_or_default(), &*self.view.nodes().slots);
        runs.find(slots, |at| {
            prefetch(ids.id_word(slots[at]));
            until.get(at).map_or((spans.horizon, Time::MAX), |&it| (spans.since(it), it))
        })?;

        let mut count = 0;
        unsealed.resize(BLOCK, 0);
        bounds.resize(BLOCK, 0);
        found.clear();
        found.extend(slots.iter().zip(&runs.found).enumerate().map(|(at, (&slot, reach))| {
            (unsealed[count], bounds[count]) = (slot, until.get(at).copied().unwrap_or(Time::MAX));
            let has_span =
                self.waiting.is_some() | (bounds[count] >= self.lists.shelves.through(slot));
            let span = select_unpredictable(has_span, count, usize::MAX);
            count += usize::from(has_span);
            Whole { id: NodeId(ids.id_word(slot).load(Acquire) as i64), len: reach.len, span }
        }));
        let spans = spans.find_with(&unsealed[..count], &bounds[..count.min(until.len())]);
        found.iter_mut().for_each(|it| it.len += spans.get(it.span).map_or(0, |span| span.len));
        Ok(())
    }
}

/// The columns of an answer, from the first pick of a block on. One that is not wanted is empty.
#[derive(Default)]
struct Places<'p> {
    neighbors: &'p mut [Handle],
    times: &'p mut [Time],
    known_at: &'p mut [Time],
    ids: &'p mut [i64],
    /// Attributes are floats, and each entry has this many.
    attrs: &'p mut [[u8; 4]],
    floats: usize,
}

impl Places<'_> {
    #[inline(always)]
    fn put(&mut self, place: usize, edge: Edge) {
        let mut data = edge.data;
        self.neighbors[place] = edge.neighbor;
        let Some(time) = self.times.get_mut(place) else { return };
        *time = edge.own_time();
        if let Some(known_at) = self.known_at.get_mut(place) {
            *known_at = edge.known_at;
        }
        if let Some((id, (bytes, attrs))) = self.ids.get_mut(place).zip(data.split_first_chunk()) {
            (*id, data) = (i64::from_le_bytes(*bytes), attrs);
        }
        self.put_attrs(place, data);
    }

    /// There are often only a few floats, for which a call to copy them would cost more than the copy.
    #[inline(always)]
    fn put_attrs(&mut self, place: usize, attrs: &[u8]) {
        match (&mut self.attrs[place * self.floats..][..self.floats], attrs.as_chunks().0) {
            ([], _) => {}
            ([to], [from]) => *to = *from,
            (to @ [_, _], from @ [_, _]) => to.copy_from_slice(from),
            (to @ [_, _, _, _], from @ [_, _, _, _]) => to.copy_from_slice(from),
            (to, from) => to.copy_from_slice(from),
        }
    }
}

/// Where the picks of one request go, and the space in which they wait to be read.
pub(super) struct Answer<'a> {
    neighbors: &'a mut Vec<Handle>,
    edges: Option<&'a mut EdgeData>,
    wants_known_at: bool,
    scratch: Scratch<'a>,
    unsealed: (Vec<Handle>, EdgeData),
}

#[derive(Default)]
struct Scratch<'a> {
    /// The segment, the position and the place of each sealed pick.
    sealed: Vec<(&'a Segment, u32, u32)>,
    /// The bytes of each, unless it is not in memory.
    bytes: Vec<&'a [u8]>,
    /// Those that are not, each with its index in its page and its place.
    on_disk: Vec<Wanted<'a, (u32, u32)>>,
    /// The place of each pick that is not sealed.
    unsealed: Vec<usize>,
}

impl<'a> Answer<'a> {
    pub fn new(
        neighbors: &'a mut Vec<Handle>,
        edges: Option<&'a mut EdgeData>,
        wants_known_at: bool,
    ) -> Self {
        Self {
            neighbors,
            edges,
            wants_known_at,
            scratch: Scratch::default(),
            unsealed: Default::default(),
        }
    }

    /// Appends the `total` entries that `pick` picks from the lists that were found last.
    pub fn append(
        &mut self,
        wholes: &Wholes<'a>,
        total: usize,
        pick: impl FnOnce(&mut WholePicks<'_, '_, 'a>),
    ) -> Result<(), ReadError> {
        fn grown<T: Copy + Default>(column: &mut Vec<T>, count: usize) -> &mut [T] {
            let start = column.len();
            column.resize(start + count, T::default());
            &mut column[start..]
        }
        u32::try_from(total).map_err(|_| ReadError::TooLarge)?;
        let (schema, (neighbors, edges)) = (&wholes.lists.schema, &mut self.unsealed);
        let mut places = Places { neighbors: grown(self.neighbors, total), ..Places::default() };
        if let Some(EdgeData { times, attrs, ids, known_at }) = &mut self.edges {
            places.times = grown(times, total);
            places.known_at = grown(known_at, total * usize::from(self.wants_known_at));
            places.ids = grown(ids, total * usize::from(schema.edge_ids()));
            places.attrs = grown(attrs, total * schema.attr_bytes()).as_chunks_mut().0;
            places.floats = schema.attr_bytes() / size_of::<f32>();
        }
        let spans = wholes.spans.found();
        let expected = spans.iter().map(|it| it.len).sum::<u64>().min(total as u64) as usize;
        let wanted = Some(&mut *edges).filter(|_| !places.times.is_empty());
        let unsealed = Picks::new(wholes.lists, wholes.waiting, expected, neighbors, wanted);
        let mut picks =
            WholePicks { wholes, unsealed, scratch: &mut self.scratch, places, outcome: Ok(()) };
        pick(&mut picks);
        picks.read_sealed();
        picks.unsealed.read(spans);
        let WholePicks { mut places, outcome, .. } = picks;
        for (at, place) in self.scratch.unsealed.drain(..).enumerate() {
            places.neighbors[place] = neighbors[at];
            if let Some(&time) = edges.times.get(at) {
                places.times[place] = time;
                edges.ids.get(at).inspect(|&&id| places.ids[place] = id);
                places
                    .put_attrs(place, &edges.attrs[4 * at * places.floats..][..4 * places.floats]);
            }
        }
        neighbors.clear();
        edges.clear();
        Ok(outcome?)
    }
}

/// Takes the picks of one block.
pub(super) struct WholePicks<'p, 'o, 'a> {
    wholes: &'p Wholes<'a>,
    unsealed: Picks<'p>,
    scratch: &'p mut Scratch<'a>,
    places: Places<'o>,
    outcome: Result<(), Damage>,
}

impl Picker<Whole> for WholePicks<'_, '_, '_> {
    #[inline(always)]
    fn describe(list: &Whole) -> (NodeId, u64) {
        (list.id, list.len)
    }

    #[inline(always)]
    fn pick(
        &mut self,
        block: &[Whole],
        at: usize,
        mut places: std::ops::Range<usize>,
        entry: impl Fn(usize) -> u64,
    ) {
        let Wholes { runs, spans, waiting, .. } = self.wholes;
        let (sealed, first, spans) = (runs.found[at].len, places.start, spans.found());
        let noted = self.scratch.unsealed.len();
        if sealed == 0 {
            self.scratch.unsealed.extend(places.clone());
        }
        while sealed > 0 && !places.is_empty() {
            let some = places.start..places.end.min(places.start + CAPACITY);
            if self.scratch.sealed.len() + some.len() > CAPACITY {
                self.read_sealed();
            }
            // As in `Picks`, an entry that is not sealed has a stand-in, which saves a branch.
            let locate = runs.locator(at);
            self.scratch.sealed.extend(some.clone().map(
                #[inline(always)]
                |place| {
                    let entry = entry(place - first);
                    let (segment, position) = locate(entry.min(sealed - 1));
                    (segment, position, select_unpredictable(entry < sealed, place as u32, NOWHERE))
                },
            ));
            if sealed < block[at].len {
                self.scratch
                    .unsealed
                    .extend(some.clone().filter(|place| entry(place - first) >= sealed));
            }
            places.start = some.end;
        }
        if let places @ [_, ..] = &self.scratch.unsealed[noted..] {
            let span: &Span = &spans[block[at].span];
            let position = |place: usize| span.first + entry(place - first) - sealed;
            self.unsealed.add(spans, block[at].span, places.len(), |at| position(places[at]));
            if !self.places.known_at.is_empty() {
                places.iter().for_each(|&it| {
                    self.places.known_at[it] = span.known_at(position(it), *waiting)
                });
            }
        }
    }
}

impl WholePicks<'_, '_, '_> {
    #[inline(never)]
    fn read_sealed(&mut self) {
        let (cache, reader) = (&self.wholes.lists.shelves.cache, self.wholes.runs.reader);
        let Scratch { sealed, bytes, on_disk, .. } = self.scratch;
        if cache.is_short.load(Acquire) {
            sealed
                .chunks(COUNTED)
                .for_each(|picks| picks[picks.len() / 2].0.stored.count_reads(reader, picks.len()));
        }
        bytes.resize(sealed.len().max(bytes.len()), &[]);
        let mut places = std::mem::take(&mut self.places);
        for ahead in 0..sealed.len() + AHEAD {
            if let Some(&(segment, position, _)) = sealed.get(ahead) {
                bytes[ahead] = segment.in_memory(position).map_or(&[], |(bytes, _)| {
                    prefetch(bytes.as_ptr());
                    prefetch(bytes.as_ptr().wrapping_add(segment.format.stride() - 1));
                    bytes
                });
            }
            let at = ahead.wrapping_sub(AHEAD);
            match sealed.get(at) {
                None | Some((.., NOWHERE)) => {}
                Some(&(segment, _, place)) if !bytes[at].is_empty() => {
                    places.put(place as usize, segment.format.edge(bytes[at]))
                }
                Some(&(segment, position, place)) => {
                    let (page, index) = segment.format.place(position);
                    on_disk.push(Wanted { segment, page, purpose: (index, place) });
                }
            }
        }
        self.places = places;
        sealed.clear();
        if self.outcome.is_ok() && !on_disk.is_empty() {
            self.outcome = cache.read(
                on_disk,
                reader,
                |&Wanted { segment, purpose: (index, place), .. }, page| {
                    let edge =
                        segment.format.edge(&page[index as usize * segment.format.stride()..]);
                    self.places.put(place as usize, edge);
                },
            );
        }
    }
}
