//! Finds those of an epoch's own entries that are taken, by its removals or by pending ones.

use foldhash::{HashMap, HashSet};

use super::{ByHandles, Lasting, Ordered, Removing, Taken, Written, means};
use crate::part::Removal;
use crate::{Handle, NodeId, ReadError, Repeats, Time};

/// The entries that the epoch adds.
#[derive(Default)]
pub(super) struct Fresh {
    /// The slot of each, and when it became known, in order of commit. Repeats that are merged are left out.
    pub entries: Vec<(u32, Time)>,
    /// See [`Merging::revived`](super::Merging::revived).
    pub revived: Vec<usize>,
}

impl Removing<'_> {
    pub(super) fn merges(&self) -> bool {
        self.lists.schema.repeats() == Repeats::Merge
    }

    /// The slot and the neighbor of each of the epoch's entries.
    fn ends(&self) -> impl Iterator<Item = (u32, Handle)> {
        self.written
            .iter()
            .flat_map(|it| it.slots.iter().copied().zip(it.part.entries.iter().map(|it| it.1)))
    }

    /// In a relation that merges repeats, the epoch's entries that may repeat a removed one.
    pub(super) fn doubtful_repeats(&self, removals: &ByHandles) -> Lasting {
        let (mut lasting, mut hidden) = (Lasting::default(), HashMap::default());
        for (slot, neighbor) in self.ends().filter(|_| self.merges()) {
            let was_removed = self.removed.by_commit.get(slot).is_some_and(|holes| {
                let all = || HashSet::from_iter(holes.iter().map(|it| it.neighbor));
                hidden.entry(slot).or_insert_with(all).contains(&neighbor)
            });
            if was_removed || removals.contains_key(&(slot, neighbor)) {
                lasting.insert((slot, neighbor), Some(0));
            }
        }
        lasting
    }

    /// Adds to what has been `taken`.
    pub(super) fn take_fresh(
        &self,
        by_handles: &ByHandles,
        lasting: &mut Lasting,
        taken: &mut Vec<Taken>,
    ) -> Result<Fresh, ReadError> {
        let mut by_ids = HashMap::<(NodeId, NodeId), Vec<Ordered>>::default();
        self.removals().for_each(|it| by_ids.entry(it.1.ends).or_default().push(it));
        let is_held = if self.merges() { self.appender.holds(self.ends()) } else { Vec::new() };
        let has_pending = self.removed.is_unsettled(self.epoch, self.view.clock());
        let (mut fresh, mut seen, mut places) = (Fresh::default(), HashSet::default(), Vec::new());
        let parts = self.written.iter().enumerate();
        let all = parts.flat_map(|(part, it)| (0..it.slots.len()).map(move |at| (part, it, at)));
        for (index, (part, written, at)) in all.enumerate() {
            let (slot, (node, neighbor)) = (written.slots[at], written.part.entries[at]);
            let lasts = lasting.get_mut(&(slot, neighbor));
            let is_repeat = match &lasts {
                Some(lasts) => lasts.is_none_or(|until| until > part),
                None => self.merges() && (is_held[index] || !seen.insert((slot, neighbor))),
            };
            if is_repeat {
                continue;
            }
            let (known_at, edges) = (written.known_at(at), &written.part.edges);
            // An edge that an idle feed has made late is still taken by the removals that came before it.
            let due = written.part.overdue.get(at).copied().unwrap_or(known_at);
            let own = (edges.ids.get(at).copied(), edges.times.get(at).copied());
            let ends = written.part.neighbor_ids.get(at).map(|&id| ((self.id_of)(slot), id));
            let removals =
                ends.map_or_else(|| by_handles.get(&(slot, neighbor)), |it| by_ids.get(&it));
            let taking = removals.into_iter().flatten().filter(|&&(by, removal)| {
                means((removal.e_id, removal.time), own)
                    && match by.cmp(&part) {
                        std::cmp::Ordering::Less => {
                            known_at < removal.known_at || Some(due) < removal.given
                        }
                        std::cmp::Ordering::Equal => written.is_before(at, removal),
                        std::cmp::Ordering::Greater => known_at <= removal.known_at,
                    }
            });
            let pending = ends
                .filter(|_| has_pending)
                .into_iter()
                .flat_map(|it| self.removed.pending_for(it));
            let pending = pending.filter(|it| due < it.known_at && means((it.e_id, it.time), own));
            let taking =
                taking.map(|(by, it)| (*by, it.known_at)).chain(pending.map(|it| (0, it.known_at)));
            let first = taking.reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)));
            if let Some(lasts) = lasts {
                *lasts = first.map(|it| it.0);
                fresh.revived.push(index);
            }
            if let Some((_, removed_at)) = first {
                let (place, is_self_loop) = ((known_at, 0), node == neighbor);
                let removed_at = removed_at.max(known_at);
                taken.push(Taken {
                    slot,
                    neighbor,
                    is_self_loop,
                    place,
                    position: 0,
                    removed_at,
                    is_erased: false,
                });
                places.push(fresh.entries.len());
            }
            fresh.entries.push((slot, known_at));
        }
        let first = taken.len() - places.len();
        self.place_fresh(&fresh.entries, &places, &mut taken[first..])?;
        Ok(fresh)
    }

    /// Gives their places and positions to the `taken` ones among the epoch's `entries`, which have the indices `at`.
    fn place_fresh(
        &self,
        entries: &[(u32, Time)],
        at: &[usize],
        taken: &mut [Taken],
    ) -> Result<(), ReadError> {
        let tied = Vec::from_iter(taken.iter().map(|it| (it.slot, it.place.0..it.place.0 + 1)));
        let tied = self.view.count_known(self.lists, &tied)?;
        let (mut ties, mut lengths) = (HashMap::default(), HashMap::default());
        for (it, tied) in taken.iter().zip(tied) {
            ties.insert((it.slot, it.place.0), tied);
            lengths.insert(it.slot, self.appender.lists.place(it.slot).newest().len);
        }
        let mut taken = at.iter().zip(taken).peekable();
        for (index, entry) in entries.iter().enumerate().take(at.last().map_or(0, |it| it + 1)) {
            let Some(length) = lengths.get_mut(&entry.0) else { continue };
            if let Some((_, it)) = taken.next_if(|it| *it.0 == index) {
                (it.place.1, it.position) = (ties[entry], *length);
            }
            *length += 1;
            ties.entry(*entry).and_modify(|ties| *ties += 1);
        }
        Ok(())
    }
}

impl Written<'_> {
    /// When an entry became known, or [`Time::MIN`] in a graph without times.
    fn known_at(&self, at: usize) -> Time {
        let known = self.part.dates.get(at).or_else(|| self.part.edges.known().get(at));
        known.copied().unwrap_or(Time::MIN)
    }

    /// Whether an entry is earlier than the `known_at` that a removal of the same write was given.
    fn is_before(&self, at: usize, removal: &Removal) -> bool {
        let time = self.part.unraised.get(at).copied().unwrap_or_else(|| self.known_at(at));
        removal.given.is_some_and(|given| time < given)
    }
}
