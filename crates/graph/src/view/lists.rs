//! Drawing from neighbor lists.
//!
//! Nodes are taken a block at a time, and each block goes through three stages. [`Spans`] finds each
//! list's *span*, the range of it that may be drawn from. The positions are then drawn, which is only
//! arithmetic. Last, [`Picks`] reads the entries at those positions. A read of the past, or of a relation with sealed entries, goes through
//! the same stages in [`Wholes`] and [`Answer`].

use super::View;
use super::ahead::WaitingEntries;
use super::answer::Answer;
use super::dated::DatedPicks;
use super::gaps::Gaps;
use super::picks::{Pick, Picker, Picks};
use super::spans::{BLOCK, Spans};
use super::wholes::Wholes;
use crate::draw::{self, LANES};
use crate::machine::{Subset, prefetch_all};
use crate::nodes::Nodes;
use crate::state::ListsState;
use crate::{Damage, EdgeData, Fanout, Handle, NodeId, ReadError, Time};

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
    /// A relation without times is bounded by the dates of its entries, and has no window.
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
        self.read(
            nodes,
            (until, window),
            Choice { take, fanout, room: limit, counts, gaps: None },
            neighbors,
            edges,
        )
    }

    fn read<'a>(
        &'a self,
        nodes: &[Handle],
        times: (&'a [Time], Option<i64>),
        choice: Choice<'a>,
        neighbors: &mut Vec<Handle>,
        mut edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let first = neighbors.len();
        self.read_stored(nodes, times, choice, neighbors, edges.as_deref_mut())?;
        self.blank_entries(first, neighbors, edges);
        Ok(())
    }

    fn read_stored<'a>(
        &'a self,
        nodes: &[Handle],
        (until, window): (&'a [Time], Option<i64>),
        mut choice: Choice<'a>,
        neighbors: &mut Vec<Handle>,
        mut edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let Some(lists) = self.lists() else {
            choice.counts.resize(choice.counts.len() + nodes.len(), 0);
            return Ok(());
        };
        let is_listing = matches!(choice.take, Take::From(_)) && lists.schema.timed.is_some();
        let expected = nodes.len().saturating_mul(choice.fanout.0 as usize);
        choice.gaps = Gaps::new(self, lists, until, window).filter(|_| !self.has_removed);
        let waiting = self.waiting(lists, until).map(|it| it.for_picks(nodes.len()));
        let (waiting, own) = (waiting.as_ref(), self.nodes());
        let is_past = || until.iter().any(|&until| until < self.when.clock);
        if !lists.shelves.is_empty() || (lists.schema.timed.is_some() && is_past()) {
            let mut wholes = Wholes::new(self, lists, waiting, until, window)?;
            if is_listing {
                wholes = wholes.for_listing();
            }
            let mut answer = Answer::new(&lists.schema, neighbors, edges, is_listing);
            return self.with_slots(nodes, |slots| {
                Gaps::blocks(choice.gaps.as_ref(), slots).try_for_each(|(first, slots)| {
                    wholes.find(first, slots)?;
                    choice.find_gaps(first, slots)?;
                    let total = choice.count(wholes.found.iter().map(|it| it.len))?;
                    Ok(answer.append(&wholes, total, |picks| {
                        choice.pick((first, own, slots), &wholes.found, picks)
                    })?)
                })
            });
        }
        let mut picks = Picks::new(lists, waiting, expected, neighbors, edges.as_deref_mut());
        let mut known_at = Vec::new();
        let mut spans = Spans::new(self, lists, waiting, until, window)?;
        let mut found = Default::default();
        let is_dated = !until.is_empty() && self.times().dates.get(lists.table()).is_some();
        self.with_slots(nodes, |slots| {
            for (first, slots) in Gaps::blocks(choice.gaps.as_ref(), slots) {
                let block = spans.find(first, slots);
                choice.find_gaps(first, slots)?;
                if is_dated {
                    let dated = |at| {
                        self.dated(
                            lists.table(),
                            slots[at],
                            &block[at],
                            until[first + at],
                            &mut found,
                        )
                    };
                    let dated = Vec::from_iter((0..slots.len()).map(dated));
                    choice.count(dated.iter().map(|list| list.len))?;
                    choice.pick((first, own, slots), &dated, &mut DatedPicks(&mut picks, block));
                    picks.read(block);
                    for (at, list) in
                        dated.iter().enumerate().filter(|_| matches!(choice.take, Take::From(_)))
                    {
                        known_at.extend(choice.listed(at, dated.len()).map(|at| list.entry(at).1));
                    }
                    continue;
                }
                choice.count(block.iter().map(|span| span.len))?;
                choice.pick((first, own, slots), block, &mut picks);
                picks.read(block);
                for (at, span) in if is_listing { block } else { &[] }.iter().enumerate() {
                    let entries = choice.listed(at, block.len());
                    known_at.extend(entries.map(|at| span.known_at(span.first + at, waiting)));
                }
            }
            Ok(())
        })?;
        edges.into_iter().for_each(|edges| edges.known_at.append(&mut known_at));
        Ok(())
    }

    /// The number of entries in each node's list.
    pub fn degrees(&self, nodes: &[Handle], degrees: &mut Vec<u64>) -> Result<(), ReadError> {
        let Some(lists) = self.lists() else {
            degrees.resize(degrees.len() + nodes.len(), 0);
            return Ok(());
        };
        let (waiting, start) = (self.waiting(lists, &[]), degrees.len());
        self.stored_degrees(lists, waiting, nodes, degrees)?;
        self.leave_out_removed(lists, nodes, &mut degrees[start..])
    }

    fn stored_degrees(
        &self,
        lists: &ListsState,
        waiting: Option<WaitingEntries>,
        nodes: &[Handle],
        degrees: &mut Vec<u64>,
    ) -> Result<(), ReadError> {
        if !lists.shelves.is_empty() {
            let mut wholes = Wholes::new(self, lists, waiting.as_ref(), &[], None)?;
            return self.with_slots(nodes, |slots| {
                for slots in slots.chunks(BLOCK) {
                    wholes.find(0, slots)?;
                    degrees.extend(wholes.found.iter().map(|it| it.len));
                }
                Ok(())
            });
        }
        let mut spans = Spans::new(self, lists, waiting.as_ref(), &[], None)?;
        self.with_slots(nodes, |slots| {
            for slots in slots.chunks(BLOCK) {
                degrees.extend(spans.find(0, slots).iter().map(|span| span.len));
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
        self.list_all(&[node], (from, limit), usize::MAX, &mut Vec::new(), neighbors, edges)?;
        Ok(degrees[0])
    }

    /// As [`View::list_with`] for several nodes, whose entries on disk are read together. It appends how many
    /// each has given to `counts`. Fails if they would be more than `room` in all.
    pub fn list_all(
        &self,
        nodes: &[Handle],
        (from, limit): (u64, u32),
        room: usize,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
        edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        self.list_as_of((nodes, &[]), (from, limit), room, counts, neighbors, edges)
    }

    /// As [`View::list_all`], for the entries that were known by each node's time. In a relation without times
    /// they come in order of date, and `known_at` has their dates unless the partition has none.
    pub fn list_as_of(
        &self,
        (nodes, until): (&[Handle], &[Time]),
        (from, limit): (u64, u32),
        room: usize,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
        edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let choice =
            Choice { take: Take::From(from), fanout: Fanout(limit), room, counts, gaps: None };
        self.read(nodes, (until, None), choice, neighbors, edges)
    }

    pub(super) fn lists(&self) -> Option<&ListsState> {
        self.relation.map(|at| &self.state.lists[at])
    }

    /// The entries that are ahead of this epoch's clock, unless a read with these bounds sees none.
    pub(super) fn waiting(&self, lists: &ListsState, until: &[Time]) -> Option<WaitingEntries<'_>> {
        let (ahead, clock) = (self.times().ahead.get(lists.table())?, self.when.clock);
        let is_past = || !until.is_empty() && until.iter().all(|&until| until <= clock);
        WaitingEntries::new(ahead, &self.when).filter(|_| !is_past())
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
}

/// Chooses the entries of one request.
struct Choice<'a> {
    take: Take<'a>,
    fanout: Fanout,
    /// How many more entries it may give.
    room: usize,
    counts: &'a mut Vec<u32>,
    /// What it must pass over, if anything.
    gaps: Option<Gaps<'a>>,
}

impl Choice<'_> {
    #[inline(always)]
    fn skipped(&self) -> u64 {
        if let Take::From(from) = self.take { from } else { 0 }
    }

    /// Call it for each block, before the others.
    #[inline(always)]
    fn find_gaps(&mut self, first: usize, slots: &[u32]) -> Result<(), Damage> {
        self.gaps.as_mut().map_or(Ok(()), |gaps| gaps.find(first, slots))
    }

    /// The numbers of the entries that a listing takes of one list, in a block of so many `lists`.
    fn listed(&self, at: usize, lists: usize) -> impl Iterator<Item = u64> {
        let entries = (self.skipped()..).take(self.counts[self.counts.len() - lists + at] as usize);
        entries.map(move |entry| {
            let mut entry = [entry];
            self.gaps.iter().for_each(|gaps| gaps.locate(at, &mut entry));
            entry[0]
        })
    }

    /// Appends how many entries it takes of each list of a block, given their lengths. Returns the sum.
    #[inline(always)]
    fn count(&mut self, lengths: impl Iterator<Item = u64>) -> Result<usize, ReadError> {
        let (start, fanout, skipped) = (self.counts.len(), self.fanout.0.into(), self.skipped());
        let count = |len: u64| len.saturating_sub(skipped).min(fanout) as u32;
        match &self.gaps {
            None => self.counts.extend(lengths.map(count)),
            Some(gaps) => {
                self.counts.extend(lengths.zip(gaps.hidden()).map(|it| count(it.0 - it.1)))
            }
        }
        let total = self.counts[start..].iter().map(|&count| count as usize).sum();
        self.room = self.room.checked_sub(total).ok_or(ReadError::TooLarge)?;
        Ok(total)
    }

    /// Picks from the block that was counted last, which begins at the request's node number `first`, and has
    /// these `slots` of the `nodes`.
    #[inline(always)]
    fn pick<L, P: Picker<L>>(&self, whose: (usize, &Nodes, &[u32]), block: &[L], picks: &mut P) {
        match self.gaps.as_ref().filter(|it| !it.is_empty()) {
            None => self.pick_among(whose, block, picks),
            Some(gaps) => {
                gaps.skip(block, picks, |shown, picks| self.pick_among(whose, shown, picks))
            }
        }
    }

    #[inline(always)]
    fn pick_among<L, P: Picker<L>>(
        &self,
        (first, nodes, slots): (usize, &Nodes, &[u32]),
        block: &[L],
        picks: &mut P,
    ) {
        let counts = &self.counts[self.counts.len() - block.len()..];
        match self.take {
            Take::Uniformly { seed, seeds } => {
                // The compiler may read these with masked loads, which trap at an empty slice's address.
                let seeds = if seeds.is_empty() { std::slice::from_ref(&seed) } else { seeds };
                let mut long = Subset::<BLOCK>::default();
                for (at, (list, &count)) in block.iter().zip(counts).enumerate() {
                    long.add_if(u64::from(count) < P::length(list), at);
                }
                let key = |at| {
                    (seeds.get(first + at).copied().unwrap_or(seed), nodes.slots.id(slots[at]))
                };
                prefetch_all(long.iter(), |at, fetch| {
                    fetch.add(Some(nodes.slots.id_word(slots[at])))
                });
                pick_uniformly((block, counts), (&long, key), picks);
            }
            Take::Last => pick_in_order(block, counts, u64::MAX, picks),
            Take::From(from) => pick_in_order(block, counts, from, picks),
        }
    }
}

/// Picks as many consecutive entries of each list as `counts` says, from a position or as near to it as they fit.
fn pick_in_order<L, P: Picker<L>>(block: &[L], counts: &[u32], from: u64, picks: &mut P) {
    let mut places = 0..0;
    for (at, (list, &count)) in block.iter().zip(counts).enumerate() {
        let first = from.min(P::length(list) - u64::from(count));
        places = places.end..places.end + count as usize;
        picks.pick(block, at, places.clone(), |pick| first + pick as u64);
    }
}

/// Picks a uniform sample of each list, of the size that `counts` says. Those that are not `long` are taken whole. For each
/// of the others, `key` gives the random seed and its node's id.
#[inline(never)]
fn pick_uniformly<L, P: Picker<L>>(
    (block, counts): (&[L], &[u32]),
    (long, key): (&Subset<BLOCK>, impl Fn(usize) -> (u64, NodeId)),
    picks: &mut P,
) {
    let fanout = counts.iter().copied().max().unwrap_or(0) as usize;
    if fanout > SMALL_FANOUT || long.iter().any(|at| P::length(&block[at]) > u32::MAX.into()) {
        let (mut drawn, mut places) = (Vec::new(), 0..0);
        for (at, (list, &count)) in block.iter().zip(counts).enumerate() {
            places = places.end..places.end + count as usize;
            if u64::from(count) == P::length(list) {
                picks.pick(block, at, places.clone(), |pick| pick as u64);
            } else {
                let (seed, id) = key(at);
                drawn.clear();
                draw::positions(seed, id, P::length(list), Fanout(count), &mut drawn);
                picks.pick(block, at, places.clone(), |pick| drawn[pick]);
            }
        }
        return;
    }
    // Each list first gets as many picks as any, in order, and the next list overwrites the excess.
    const TOGETHER: usize = 8;
    let (total, room) = (counts.iter().sum::<u32>() as usize, fanout.next_multiple_of(TOGETHER));
    let (mut all, mut starts, mut end) = (vec![Pick::default(); total + room], [0; BLOCK], 0);
    for (at, (start, &count)) in starts.iter_mut().zip(counts).enumerate() {
        let own = all[end..][..room].as_chunks_mut::<TOGETHER>().0;
        for (some, first) in own.iter_mut().zip((0..).step_by(TOGETHER)) {
            *some = std::array::from_fn(|it| Pick::new(at, (first + it) as u64));
        }
        (*start, end) = (end as u32, end + count as usize);
    }
    let drawn = &mut [[0; LANES]; SMALL_FANOUT][..fanout];
    for group in long.members().chunks(LANES) {
        let (mut seeds, mut ids, mut degrees) = ([0; LANES], [0; LANES], [0; LANES]);
        for (lane, at) in group.iter().map(|&it| usize::from(it)).enumerate() {
            let (seed, id) = key(at);
            (seeds[lane], ids[lane]) = (seed, id.0 as u64);
            degrees[lane] = P::length(&block[at]) as u32;
        }
        draw::fill_side_by_side(&seeds, &ids, &degrees, drawn);
        for (lane, at) in group.iter().map(|&it| usize::from(it)).enumerate() {
            let own = all[starts[at] as usize..][..fanout].iter_mut().zip(&*drawn);
            own.for_each(|(pick, drawn)| *pick = Pick::new(at, drawn[lane % LANES].into()));
        }
    }
    picks.take(block, &all[..total]);
}
