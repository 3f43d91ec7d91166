//! Drawing from neighbor lists.
//!
//! Nodes are taken a block at a time, and each block goes through three stages. [`Spans`] finds each
//! list's *span*, the range of it that may be drawn from. The positions are then drawn, which is only
//! arithmetic. Last, [`Picks`] reads the entries at those positions. A relation with sealed entries goes through
//! the same stages in [`Wholes`] and [`Answer`]. If any list has holes, [`Gaps`] stands between the stages.

use std::ops::Range;
use std::sync::Arc;

use super::View;
use super::answer::Answer;
use super::gaps::{Gaps, Skipping};
use super::picks::{Picker, Picks};
use super::spans::{BLOCK, Spans};
use super::wholes::Wholes;
use crate::ahead::Waiting;
use crate::draw::{self, LANES};
use crate::state::ListsState;
use crate::{EdgeData, Fanout, Handle, ReadError, Time};

/// Up to this fanout, several lists are drawn from at once, in vector registers.
const SMALL_FANOUT: usize = 64;

/// How to draw from the lists of some nodes.
#[derive(Clone, Copy, Debug)]
pub struct Draw<'a> {
    /// The batch's random seed. It is not used if there are `subgraphs`.
    pub seed: u64,
    /// How many entries of each list to take, at most.
    pub fanout: Fanout,
    /// The draw fails if it would give more entries than this in all.
    pub limit: usize,
    /// Set if each of the batch's seed nodes has a subgraph of its own.
    pub subgraphs: Option<Subgraphs<'a>>,
}

/// For a [`Draw`] in which each seed node has its own subgraph, the settings that each node takes from
/// its subgraph.
#[derive(Clone, Copy, Debug)]
pub struct Subgraphs<'a> {
    /// For each node, the [random seed of its subgraph](crate::subgraph_seed).
    pub seeds: &'a [u64],
    /// For each node, the latest time that an entry may have. Empty if there is no bound.
    pub until: &'a [Time],
    /// How much earlier than that time an entry may be.
    pub window: Option<i64>,
    /// Whether to take the last entries of the range, and not a uniform sample.
    pub last: bool,
}

impl View {
    /// Draws from each node's list. It appends the number of entries drawn for each node to `counts`,
    /// and the entries to `neighbors`. Fails if they would be more than `limit` in all.
    pub fn draw(
        &self,
        nodes: &[Handle],
        seed: u64,
        fanout: Fanout,
        limit: usize,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
    ) -> Result<(), ReadError> {
        let draw = Draw { seed, fanout, limit, subgraphs: None };
        self.draw_with(nodes, draw, counts, neighbors, None)
    }

    /// As [`View::draw`], for any kind of draw. The entries' times, attributes and ids go to `edges`.
    /// In a graph without times, bounds on time are ignored.
    ///
    /// # Panics
    /// If the subgraphs' columns are not as long as `nodes`.
    pub fn draw_with(
        &self,
        nodes: &[Handle],
        Draw { seed, fanout, limit, subgraphs }: Draw,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
        edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let none = Subgraphs { seeds: &[], until: &[], window: None, last: false };
        let Subgraphs { seeds, until, window, last } = subgraphs.unwrap_or(none);
        assert!(subgraphs.is_none() || seeds.len() == nodes.len());
        assert!(until.is_empty() || until.len() == nodes.len());
        let take = if last { Take::Last } else { Take::Uniformly { seed, seeds } };
        let gaps = self.lists().and_then(|lists| Gaps::new(self, lists, until, window));
        let choice = Choice { take, fanout, room: limit, counts, gaps, removed_at: None };
        self.read_nodes(nodes, (until, window), choice, neighbors, edges)
    }

    fn read_nodes(
        &self,
        nodes: &[Handle],
        bounds: (&[Time], Option<i64>),
        choice: Choice,
        neighbors: &mut Vec<Handle>,
        mut edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let new = (neighbors.len(), choice.removed_at.is_some());
        self.with_slots(nodes, |slots| {
            self.read(slots, bounds, choice, neighbors, edges.as_deref_mut())
        })?;
        self.blank_entries(new, neighbors, edges);
        Ok(())
    }

    /// Appends a range of the [stored](super::stored) entries of each of some slots.
    pub(super) fn read_stored(
        &self,
        ranges: &[(u32, Range<u64>)],
        neighbors: &mut Vec<Handle>,
        edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let (take, counts, slots) =
            (Take::Ranges(ranges), &mut Vec::new(), Vec::from_iter(ranges.iter().map(|it| it.0)));
        let choice = Choice {
            take,
            fanout: Fanout::ALL,
            room: usize::MAX,
            counts,
            gaps: None,
            removed_at: None,
        };
        self.read(&slots, (&[], None), choice, neighbors, edges)
    }

    fn read(
        &self,
        slots: &[u32],
        (until, window): (&[Time], Option<i64>),
        mut choice: Choice,
        neighbors: &mut Vec<Handle>,
        mut edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let Some(lists) = self.lists() else {
            choice.counts.resize(choice.counts.len() + slots.len(), 0);
            return Ok(());
        };
        let is_listing = matches!(choice.take, Take::From(_) | Take::Ranges(_))
            && lists.schema.timed.is_some()
            && edges.is_some();
        let expected = slots.len().saturating_mul(choice.fanout.0 as usize);
        let waiting = self.waiting(lists, until);
        let waiting = waiting.as_deref();
        if !lists.shelves.is_empty() {
            let mut wholes = Wholes::new(self, lists, waiting, until, window)?;
            if is_listing {
                wholes = wholes.for_listing();
            }
            let mut answer = Answer::new(&lists.schema, neighbors, edges, is_listing);
            for (first, slots) in (0..).step_by(BLOCK).zip(slots.chunks(BLOCK)) {
                wholes.find(first, slots)?;
                let total = choice.count((first, slots), wholes.found.iter().map(|it| it.len))?;
                answer.append(&wholes, total, |picks| choice.pick(first, &wholes.found, picks))?;
            }
            return Ok(());
        }
        let mut picks = Picks::new(lists, waiting, expected, neighbors, edges.as_deref_mut());
        let mut known_at = Vec::new();
        let mut spans = Spans::new(self, lists, waiting, until, window)?;
        for (first, slots) in (0..).step_by(BLOCK).zip(slots.chunks(BLOCK)) {
            let block = spans.find(first, slots);
            choice.count((first, slots), block.iter().map(|span| span.len))?;
            choice.pick(first, block, &mut picks);
            picks.read(block);
            for (at, span) in (first..).zip(if is_listing { block } else { &[] }) {
                let entries = choice.range(at, span.len);
                known_at.extend(entries.map(|at| span.known_at(span.first + at, waiting)));
            }
        }
        edges.into_iter().for_each(|edges| edges.known_at.append(&mut known_at));
        Ok(())
    }

    /// The number of entries in each node's list.
    pub fn degrees(&self, nodes: &[Handle], degrees: &mut Vec<u64>) -> Result<(), ReadError> {
        let Some(lists) = self.lists() else {
            degrees.resize(degrees.len() + nodes.len(), 0);
            return Ok(());
        };
        let (waiting, mut gaps) = (self.waiting(lists, &[]), Gaps::new(self, lists, &[], None));
        let mut append = |slots: &[u32], lengths: &mut dyn Iterator<Item = u64>| {
            let start = degrees.len();
            degrees.extend(lengths);
            let Some(gaps) = &mut gaps else { return Ok(()) };
            gaps.find(0, slots)
                .map(|()| gaps.found.iter().for_each(|it| degrees[start + it.list] -= it.within))
        };
        if !lists.shelves.is_empty() {
            let mut wholes = Wholes::new(self, lists, waiting.as_deref(), &[], None)?;
            return self.with_slots(nodes, |slots| {
                for slots in slots.chunks(BLOCK) {
                    wholes.find(0, slots)?;
                    append(slots, &mut wholes.found.iter().map(|it| it.len))?;
                }
                Ok(())
            });
        }
        let mut spans = Spans::new(self, lists, waiting.as_deref(), &[], None)?;
        self.with_slots(nodes, |slots| {
            for slots in slots.chunks(BLOCK) {
                append(slots, &mut spans.find(0, slots).iter().map(|span| span.len))?;
            }
            Ok(())
        })
    }

    /// Up to `limit` entries of one list, from position `from`. Returns the degree.
    pub fn list(
        &self,
        node: Handle,
        from: u64,
        limit: usize,
        neighbors: &mut Vec<Handle>,
    ) -> Result<u64, ReadError> {
        self.list_with(node, from, limit, neighbors, None)
    }

    /// As [`View::list`]. The entries' times, attributes and ids go to `edges`. Unlike a draw, this also
    /// gives the `known_at` of each, late or not.
    pub fn list_with(
        &self,
        node: Handle,
        from: u64,
        limit: usize,
        neighbors: &mut Vec<Handle>,
        edges: Option<&mut EdgeData>,
    ) -> Result<u64, ReadError> {
        let (mut degrees, limit) = (Vec::new(), limit.try_into().unwrap_or(u32::MAX));
        self.degrees(&[node], &mut degrees)?;
        let (take, counts) = (Take::From(from), &mut Vec::new());
        let gaps = self.lists().and_then(|lists| Gaps::new(self, lists, &[], None));
        let choice = Choice {
            take,
            fanout: Fanout(limit),
            room: usize::MAX,
            counts,
            gaps,
            removed_at: None,
        };
        self.read_nodes(&[node], (&[], None), choice, neighbors, edges)?;
        Ok(degrees[0])
    }

    /// As [`View::list_with`] for several nodes, whose entries on disk are read together. It appends how many
    /// each has given to `counts`. Fails if they would be more than `room` in all.
    ///
    /// With times, hidden entries are listed too, since reads of the past may see them. If any list of the relation has
    /// a hole, `edges` then says when each entry was removed. That is [`Time::MIN`] if it was erased.
    pub fn list_all(
        &self,
        nodes: &[Handle],
        (from, limit): (u64, u32),
        room: usize,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
        mut edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let (gaps, mut times) =
            (self.lists().and_then(|it| Gaps::new(self, it, &[], None)), Vec::new());
        let removed_at = self.lists().and_then(|it| it.schema.timed).map(|_| &mut times);
        let choice = Choice {
            take: Take::From(from),
            fanout: Fanout(limit),
            room,
            counts,
            gaps,
            removed_at,
        };
        self.read_nodes(nodes, (&[], None), choice, neighbors, edges.as_deref_mut())?;
        edges.into_iter().for_each(|edges| edges.removed_at.append(&mut times));
        Ok(())
    }

    pub(super) fn lists(&self) -> Option<&ListsState> {
        self.relation.map(|at| &self.state.lists[at])
    }

    /// The entries that are ahead of this epoch's clock, unless a read with these bounds sees none.
    pub(super) fn waiting(&self, lists: &ListsState, until: &[Time]) -> Option<Arc<Waiting>> {
        let (ahead, clock) = (self.nodes().ahead.get(lists.table())?, self.when.clock);
        let is_past = || !until.is_empty() && until.iter().all(|&until| until <= clock);
        if ahead.bytes() == 0 || is_past() { None } else { ahead.at(self.when.epoch, clock) }
    }
}

/// Which entries of a list to take.
#[derive(Clone, Copy)]
enum Take<'a> {
    /// With each node's own seed, if there are any.
    Uniformly {
        seed: u64,
        seeds: &'a [u64],
    },
    Last,
    /// In order, from this position.
    From(u64),
    /// In order, with a range for each slot.
    Ranges(&'a [(u32, Range<u64>)]),
}

/// Chooses the entries of one request.
struct Choice<'a> {
    take: Take<'a>,
    fanout: Fanout,
    /// How many more entries it may give.
    room: usize,
    counts: &'a mut Vec<u32>,
    gaps: Option<Gaps<'a>>,
    /// If this is set, hidden entries are taken too, and it gets the time from which each entry is hidden.
    removed_at: Option<&'a mut Vec<Time>>,
}

impl Choice<'_> {
    /// What it takes of the list of the request's `at`th node, if it takes entries in order.
    #[inline(always)]
    fn range(&self, at: usize, len: u64) -> Range<u64> {
        let from = match self.take {
            Take::Ranges(ranges) => return ranges[at].1.clone(),
            Take::From(from) => from.min(len),
            _ => 0,
        };
        from..len.min(from + u64::from(self.fanout.0))
    }

    /// Appends how many entries it takes of each list of a block, given their lengths. Returns the sum. The block has
    /// these `slots`, and begins at the request's node number `first`.
    #[inline(always)]
    fn count(
        &mut self,
        (first, slots): (usize, &[u32]),
        lengths: impl Iterator<Item = u64>,
    ) -> Result<usize, ReadError> {
        self.gaps.iter_mut().try_for_each(|gaps| gaps.find(first, slots))?;
        let (start, mut counts) = (self.counts.len(), std::mem::take(self.counts));
        let count = |(at, len)| self.range(at, len).count() as u32;
        match self.gaps.as_ref().filter(|_| self.removed_at.is_none()) {
            None => counts.extend((first..).zip(lengths).map(count)),
            Some(gaps) => counts.extend(
                (first..)
                    .zip(lengths.zip(gaps.hidden()).map(|(len, hidden)| len - hidden))
                    .map(count),
            ),
        }
        *self.counts = counts;
        let total = self.counts[start..].iter().map(|&count| count as usize).sum();
        self.room = self.room.checked_sub(total).ok_or(ReadError::TooLarge)?;
        Ok(total)
    }

    /// Picks from the block that was counted last.
    #[inline(always)]
    fn pick<L, P: Picker<L>>(&mut self, first: usize, block: &[L], picks: &mut P) {
        match (&self.gaps, &mut self.removed_at, self.take) {
            (Some(gaps), Some(removed_at), Take::From(from)) => {
                gaps.list(from, &self.counts[self.counts.len() - block.len()..], removed_at);
            }
            (Some(gaps), ..) if !gaps.found.is_empty() => {
                let shown = block.iter().map(P::describe).zip(gaps.hidden());
                let shown = Vec::from_iter(shown.map(|((id, len), hidden)| (id, len - hidden)));
                let skipping =
                    &mut Skipping { block, picks, gaps: &gaps.found, entries: Vec::new() };
                return self.pick_among(first, &shown, skipping);
            }
            _ => {}
        }
        self.pick_among(first, block, picks);
    }

    #[inline(always)]
    fn pick_among<L, P: Picker<L>>(&self, first: usize, block: &[L], picks: &mut P) {
        let counts = &self.counts[self.counts.len() - block.len()..];
        match self.take {
            Take::Uniformly { ref seed, seeds } => {
                // The compiler reads these with masked loads, which trap at an empty slice's address.
                let seeds = if seeds.is_empty() { std::slice::from_ref(seed) } else { seeds };
                let seed_of = |at| seeds.get(first + at).copied().unwrap_or(*seed);
                pick_uniformly(block, counts, seed_of, picks);
            }
            Take::Last => pick_in_order(block, counts, |_| u64::MAX, picks),
            Take::From(_) | Take::Ranges(_) => {
                pick_in_order(
                    block,
                    counts,
                    |at| self.range(first + at, P::describe(&block[at]).1).start,
                    picks,
                );
            }
        }
    }
}

/// Picks as many consecutive entries of each list as `counts` says, from a position or as near to it as they fit.
fn pick_in_order<L, P: Picker<L>>(
    block: &[L],
    counts: &[u32],
    from: impl Fn(usize) -> u64,
    picks: &mut P,
) {
    let mut places = 0..0;
    for (at, (list, &count)) in block.iter().zip(counts).enumerate() {
        let first = from(at).min(P::describe(list).1 - u64::from(count));
        places = places.end..places.end + count as usize;
        picks.pick(block, at, places.clone(), |pick| first + pick as u64);
    }
}

/// Picks a uniform sample of each list, of the size that `counts` says.
#[inline(never)]
fn pick_uniformly<L, P: Picker<L>>(
    block: &[L],
    counts: &[u32],
    seed_of: impl Fn(usize) -> u64,
    picks: &mut P,
) {
    let (mut side_by_side, mut alone, mut places) = ([[0; LANES]; SMALL_FANOUT], Vec::new(), 0..0);
    for (first, group) in (0..).step_by(LANES).zip(block.chunks(LANES)) {
        let counts = &counts[first..][..group.len()];
        let (mut seeds, mut ids, mut degrees) = ([0; LANES], [0; LANES], [0; LANES]);
        let (mut fanout, mut longest) = (0, 0);
        let lists = group.iter().map(P::describe).zip(counts).enumerate();
        for (lane, ((id, len), &count)) in lists.clone() {
            (seeds[lane], ids[lane]) = (seed_of(first + lane), id.0 as u64);
            (fanout, longest) = (fanout.max(count as usize), longest.max(len));
            degrees[lane] = len as u32;
        }
        if fanout <= SMALL_FANOUT && longest <= u32::MAX.into() {
            draw::fill_side_by_side(&seeds, &ids, &degrees, &mut side_by_side[..fanout]);
            for (lane, &count) in counts.iter().enumerate() {
                let entry = |pick: usize| side_by_side[pick % SMALL_FANOUT][lane % LANES].into();
                places = places.end..places.end + count as usize;
                picks.pick(block, first + lane, places.clone(), entry);
            }
            continue;
        }
        for (lane, ((id, len), &count)) in lists {
            places = places.end..places.end + count as usize;
            if u64::from(count) == len {
                picks.pick(block, first + lane, places.clone(), |pick| pick as u64);
            } else {
                alone.clear();
                draw::positions(seeds[lane], id, len, Fanout(count), &mut alone);
                picks.pick(block, first + lane, places.clone(), |pick| alone[pick]);
            }
        }
    }
}
