//! Finds the entries that an epoch removes or erases, and makes their [holes](crate::lists::holes).
//!
//! A removal names two ends, so its entries are found by going through the list. That is done once for all of an epoch's
//! removals from one list. An erasure goes through every list, since a directed edge is listed at only one end.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};

use crate::ahead::{Ahead, NewEntries};
use crate::lists::count::EntryCount;
use crate::lists::holes::change::{Change, NewHoles};
use crate::lists::holes::{Hole, NEVER};
use crate::record::ListChanges;
use crate::sieve::Sieve;
use crate::state::ListsState;
use crate::{Damage, EdgeData, Epoch, Handle, ReadError, Time, View};

/// Lists are gone through this many at a time.
const LISTS_TOGETHER: usize = 1024;

/// A slot, a neighbor, and perhaps an id.
type Removal = (u32, Handle, Option<i64>);

/// What one epoch takes out of one relation.
#[derive(Default)]
pub(super) struct Hiding {
    /// The removals, in order. Each has the number of entries that the epoch had added before
    /// it, and its clock.
    removals: HashMap<Removal, Vec<(usize, Time)>>,
    ends: HashSet<(u32, Handle)>,
    /// The slots and the neighbors that are erased, each in order. An erasure is the last write of its epoch.
    pub erased_slots: Vec<u32>,
    pub erased_neighbors: Vec<Handle>,
}

/// The relation that a [`Hiding`] is for.
pub(super) struct Target<'a> {
    /// The view of the relation at the epoch before.
    pub view: &'a View,
    pub lists: &'a ListsState,
    pub ahead: &'a Ahead,
    /// How many slots its type had then.
    pub slots: u32,
    pub handle_of: &'a dyn Fn(u32) -> Handle,
    pub epoch: Epoch,
    /// The clock after the epoch.
    pub clock: Time,
}

impl Hiding {
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty() && self.erased_slots.is_empty() && self.erased_neighbors.is_empty()
    }

    /// Adds a removal at a `clock`, which comes after the first so many entries that the epoch has `added`.
    pub fn remove(&mut self, edge: Removal, added: usize, clock: Time) {
        self.removals.entry(edge).or_default().push((added, clock));
        self.ends.insert((edge.0, edge.1));
    }

    /// Adds its holes to an epoch's `changes`, whose entries are still in commit order. Without times, nobody can read
    /// an entry that its own epoch hides. Those are left out instead, and this returns their count.
    pub fn apply(&self, to: &Target, changes: &mut ListChanges) -> Result<EntryCount, ReadError> {
        let is_timed = to.lists.schema.timed.is_some();
        let (mut appended, left_out) = match is_timed {
            true => (self.among_appended(to, changes)?, EntryCount::default()),
            false => (BTreeMap::new(), self.leave_out(to, &mut changes.appended)),
        };
        let mut slots = Vec::from_iter(self.ends.iter().map(|it| it.0));
        slots.extend(self.erased_slots.iter().chain(appended.keys()));
        let all = if self.erased_neighbors.is_empty() { 0 } else { to.slots };
        slots.retain(|&slot| slot >= all);
        slots.sort_unstable();
        slots.dedup();
        let mut slots = (0..all).chain(slots).peekable();

        let neighbors = self.ends.iter().map(|it| it.1).chain(self.erased_neighbors.clone());
        let sieve = Sieve::new(self.ends.len() + self.erased_neighbors.len(), neighbors);
        let mut new = NewHoles::since(to.view.horizon_of(to.lists));
        while slots.peek().is_some() {
            let slots = Vec::from_iter(slots.by_ref().take(LISTS_TOGETHER));
            self.among_stored(to, &slots, &sieve, |mut change, shown| {
                let later = appended.remove(&change.slot).into_iter().flatten();
                change.holes.extend(later.map(|it| Hole { rank: shown + it.rank, ..it }));
                if change.is_erased || !change.holes.is_empty() {
                    new.push(&change, is_timed);
                }
            })?;
        }
        changes.holes = (!new.is_empty()).then_some(new);
        Ok(left_out)
    }

    /// The hole that the epoch gives to an entry, if any, without its rank. `added` is the entry's place among those that
    /// the epoch adds, unless it is older.
    fn hole(
        &self,
        to: &Target,
        (slot, neighbor): (u32, Handle),
        (edges, at): (&EdgeData, usize),
        added: Option<usize>,
    ) -> Option<Hole> {
        let ids = [None].into_iter().chain(edges.ids.get(at).map(|&id| Some(id)));
        let first_after = |id| {
            let all = self.removals.get(&(slot, neighbor, id))?;
            all.get(all.partition_point(|it| Some(it.0) <= added)).map(|it| it.1)
        };
        let removed_at = ids.filter_map(first_after).min();
        let is_erased = self.is_erased(slot, neighbor);
        (is_erased || removed_at.is_some()).then(|| {
            let hole = to.removed((slot, neighbor), (edges, at), removed_at.unwrap_or(Time::MAX));
            match is_erased {
                true => Hole { removed: NEVER, erased: to.epoch, neighbor: Handle(0), ..hole },
                false => hole,
            }
        })
    }

    fn is_erased(&self, slot: u32, neighbor: Handle) -> bool {
        self.erases(slot) || self.erased_neighbors.binary_search(&neighbor).is_ok()
    }

    fn erases(&self, slot: u32) -> bool {
        self.erased_slots.binary_search(&slot).is_ok()
    }

    fn leave_out(&self, to: &Target, new: &mut NewEntries) -> EntryCount {
        let (mut kept, mut left_out) = (Vec::new(), EntryCount::default());
        for (at, (&slot, &neighbor)) in new.lists.iter().zip(&new.neighbors).enumerate() {
            match self.hole(to, (slot, neighbor), (&new.edges, at), Some(at)) {
                Some(hole) => left_out += hole.count(),
                None => kept.push((None, &*new, at)),
            }
        }
        *new = NewEntries::gather(&kept, &to.lists.schema);
        left_out
    }

    /// For each list, the holes among the entries that the epoch appends to it, with ranks that count from the first of
    /// those. An entry that must go on waiting for the clock is marked in `changes`, and gets its hole when it is appended.
    fn among_appended(
        &self,
        to: &Target,
        changes: &mut ListChanges,
    ) -> Result<BTreeMap<u32, Vec<Hole>>, Damage> {
        let (ListChanges { appended, hidden_ahead, .. }, before) = (changes, to.view.clock());
        let (sorted, due) = to.ahead.in_order(appended, before..=to.clock);
        let was_hidden = |run: Option<_>, at| run.is_some_and(|run| to.ahead.hides(run, at, NEVER));
        let hole = |(run, from, at): (Option<Epoch>, &NewEntries, usize)| {
            let (ends, edge) = ((from.lists[at], from.neighbors[at]), (&from.edges, at));
            let new = self.hole(to, ends, edge, run.is_none().then_some(at));
            let is_erased = new.is_some_and(|it| it.erased != NEVER);
            (was_hidden(run, at) && !is_erased).then(|| to.removed(ends, edge, before)).or(new)
        };

        let (mut holes, mut counts) = (BTreeMap::<_, Vec<_>>::new(), HashMap::default());
        for &entry @ (_, from, at) in &sorted[..due] {
            let known_at = from.edges.known()[at];
            let (count, first_tied) = counts.entry(from.lists[at]).or_insert((0, (known_at, 0)));
            if first_tied.0 < known_at {
                *first_tied = (known_at, *count);
            }
            if let Some(hole) = hole(entry) {
                holes.entry(from.lists[at]).or_default().push(Hole {
                    rank: *count,
                    ties: *count - first_tied.1,
                    ..hole
                });
            }
            *count += 1;
        }
        let at_clock =
            Vec::from_iter(holes.keys().map(|&slot| (slot, before..before.saturating_add(1))));
        for (holes, stored) in holes.values_mut().zip(to.view.count_stored(to.lists, &at_clock)?) {
            holes.iter_mut().filter(|it| it.known_at == before).for_each(|it| it.ties += stored);
        }
        if !self.is_empty() {
            let old = to.ahead.later(to.clock).filter(|&(run, _, at)| !was_hidden(run, at));
            let waiting = old.map(|it| (it.2, it)).chain(sorted[due..].iter().copied().enumerate());
            let hidden = waiting.filter(|&(_, entry)| hole(entry).is_some());
            hidden_ahead.extend(hidden.map(|(at, (run, ..))| (run.unwrap_or(to.epoch), at as u32)));
        }
        Ok(holes)
    }

    /// Goes through the lists of some slots. For each it calls `each` with the change, and with the
    /// number of entries that the list showed before.
    fn among_stored(
        &self,
        to @ Target { view, lists, .. }: &Target,
        slots: &[u32],
        sieve: &Sieve,
        mut each: impl FnMut(Change, u64),
    ) -> Result<(), ReadError> {
        let (mut found, since) = (Vec::new(), view.horizon_of(lists));
        let sieve_of = |slot| (!self.erases(slot)).then_some(sieve);
        let is_wanted = |slot, it| self.ends.contains(&(slot, it)) || self.is_erased(slot, it);
        let lengths = view.sift(lists, slots, (sieve_of, is_wanted), &mut found)?;
        found.sort_unstable();
        let is_described = lists.schema.timed.is_some() || lists.schema.edge_ids();
        let edges = view.describe_stored(if is_described { &found } else { &[] })?;
        let earlier = found.iter().zip(edges.known()).map(|(it, &known)| (it.0, since..known));
        let earlier = view.count_stored(lists, &Vec::from_iter(earlier))?;

        let anchor = |slot| {
            let holes = lists.lists.holes(slot)?;
            Some((holes, Some(holes.count_before(since)).filter(|&at| at < holes.len())?))
        };
        let leads = slots.iter().filter(|_| since > Time::MIN).filter_map(|&slot| {
            anchor(slot).map(|(holes, first)| (slot, since..holes.get(first).known_at))
        });
        let mut leads = view.count_stored(lists, &Vec::from_iter(leads))?.into_iter();

        let mut found = found.into_iter().enumerate().peekable();
        for (&slot, len) in slots.iter().zip(lengths) {
            let old = anchor(slot);
            let lead = old.map_or(0, |(holes, first)| {
                leads.next().map_or(holes.position(first), |lead| lead + holes.get(first).ties)
            });
            // Without a window nothing needs it, and without times it depends on which holes a merge has dropped.
            let logged = if since > Time::MIN { lead } else { 0 };
            let mut change =
                Change { slot, is_erased: self.erases(slot), lead: logged, holes: Vec::new() };

            while let Some((at, (_, position, neighbor))) = found.next_if(|it| it.1.0 == slot) {
                let [passed, through] = [position, position + 1].map(|position| {
                    old.map_or(0, |(holes, first)| {
                        holes.count_below(holes.position(first) - lead + position) - first
                    })
                });
                if through == passed
                    && let Some(hole) = self.hole(to, (slot, neighbor), (&edges, at), None)
                {
                    let ties = earlier.get(at).map_or(0, |earlier| position - earlier);
                    change.holes.push(Hole { rank: position - passed as u64, ties, ..hole });
                }
            }
            let hidden = old.map_or(0, |(holes, first)| holes.len() - first);
            each(change, len - hidden as u64);
        }
        Ok(())
    }
}

impl Target<'_> {
    fn removed(
        &self,
        (slot, neighbor): (u32, Handle),
        (edges, at): (&EdgeData, usize),
        clock: Time,
    ) -> Hole {
        let known_at = edges.known().get(at);
        Hole {
            rank: 0,
            removed: self.epoch,
            erased: NEVER,
            neighbor,
            is_self_loop: (self.handle_of)(slot) == neighbor,
            removed_at: known_at.map_or(Time::MIN, |_| clock),
            known_at: known_at.copied().unwrap_or(Time::MIN),
            ties: 0,
        }
    }
}
