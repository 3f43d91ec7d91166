//! Notices the writes that a renewal would lose.
//!
//! A renewal exports a graph, imports the export as a *copy*, and swaps the two. A write that comes
//! after the export reaches the copy only if it moves a bookmark, since its writer then goes on in the
//! copy from the exported position. Nothing sends a *plain* write again, which is one without a bookmark.
//!
//! So the catalog keeps the last epoch in which each graph took a plain write, and the epoch from which
//! each copy was made. A swap is refused if the first is later than the second. Writers stay with their
//! graph after a swap, so the same is checked again when either graph is dropped or they are swapped back.
//!
//! An import cannot always say what it has copied, since it may be given an export as data frames. Any
//! earlier export may be the one. So a new graph is *presumed* to be a copy of each graph's oldest
//! export, unless the import names its origin. Only the operator can know better, and then forces the swap.
//!
//! An export need not be of the graph that its copy will replace. It may be a backup from before an earlier
//! renewal, or the export of another copy. So a copy inherits the *ancestors* of its original, which are the
//! graphs that that one was copied from, and they are remembered after they have been dropped. Of two
//! related graphs, one lacks a write of the other if it has less of the graph that took that write.

use std::collections::{BTreeMap, BTreeSet};

use shoal_types::{Epoch, GraphId};

/// The graphs that one is known or presumed to be a copy of, each with the epoch up to which it is.
type Ancestors = BTreeMap<GraphId, Epoch>;

/// What the catalog knows of plain writes and of copies.
#[derive(Clone)]
pub(crate) struct Renewals {
    /// The last epoch of each graph that may hold a plain write.
    last_plain: BTreeMap<GraphId, Epoch>,
    /// For an original and its copy, the epoch of the original up to which the copy has its plain
    /// writes, or the operator has chosen to do without them. Once the two have been swapped, each counts
    /// as a copy of the other.
    copied: BTreeMap<(GraphId, GraphId), Epoch>,
    pub presumptions: Presumptions,
}
shoal_wire::message! { Renewals { 1: last_plain, 2: copied, 3: presumptions } }

/// What the catalog presumes of the graphs whose origin it has not been told.
#[derive(Clone, Default)]
pub(crate) struct Presumptions {
    /// The epoch of each graph's oldest export.
    exported: BTreeMap<GraphId, Epoch>,
    /// As [`Renewals::copied`].
    copied: BTreeMap<(GraphId, GraphId), Epoch>,
}
shoal_wire::message! { Presumptions { 1: exported, 2: copied } }

impl Presumptions {
    pub fn note_export(&mut self, graph: GraphId, epoch: Epoch) {
        let oldest = self.exported.entry(graph).or_insert(epoch);
        *oldest = epoch.min(*oldest);
    }

    /// Notes that `copy` has been loaded with an export of this epoch, which may be of `original`.
    pub fn note_copy(&mut self, original: GraphId, copy: GraphId, epoch: Epoch) {
        self.copied.insert((original, copy), epoch);
    }

    /// Presumes nothing more of where a graph came from.
    fn end(&mut self, graph: GraphId) {
        self.copied.retain(|&(_, copy), _| copy != graph);
    }
}

impl Renewals {
    /// Begins to keep track of graphs that are at these epochs, any of which may hold a plain write.
    pub fn after(newest: impl Iterator<Item = (GraphId, Epoch)>) -> Self {
        Self {
            last_plain: newest.collect(),
            copied: BTreeMap::new(),
            presumptions: Presumptions::default(),
        }
    }

    pub fn note_plain_write(&mut self, graph: GraphId, epoch: Epoch) {
        let last = self.last_plain.entry(graph).or_default();
        *last = epoch.max(*last);
    }

    /// Notes an export. A graph that is still `empty` may be about to be loaded with it.
    pub fn note_export(
        &mut self,
        graph: GraphId,
        epoch: Epoch,
        empty: impl Iterator<Item = GraphId>,
    ) {
        self.presumptions.note_export(graph, epoch);
        for copy in empty.filter(|&copy| copy != graph) {
            if self.copied.keys().all(|&(_, known)| known != copy) {
                self.presumptions.copied.entry((graph, copy)).or_insert(epoch);
            }
        }
    }

    /// Notes that the import of `copy` has begun. It may be of any export, even of a graph that has been
    /// dropped. So it is presumed to have no more of a graph than the export of any relative has.
    pub fn note_import(&mut self, copy: GraphId) {
        let Presumptions { exported, copied: presumed } = &mut self.presumptions;
        let own =
            exported.iter().map(|(&graph, &epoch)| (graph, Ancestors::from([(graph, epoch)])));
        let mut exports = BTreeMap::from_iter(own);
        for (&(original, of), &epoch) in presumed.iter().chain(&self.copied) {
            exports.entry(of).and_modify(|has| _ = has.insert(original, epoch));
        }
        for (&graph, ours) in &exports {
            let relatives = exports.values().filter(|it| ours.keys().any(|id| it.contains_key(id)));
            let least = relatives.map(|it| it.get(&graph).copied().unwrap_or(Epoch::IMPORT)).min();
            presumed.extend(least.map(|epoch| ((graph, copy), epoch)));
        }
    }

    /// Notes that `copy` has been loaded with an export of this epoch of `original`, which the cluster need
    /// not hold.
    pub fn note_copy(&mut self, original: GraphId, copy: GraphId, epoch: Epoch) {
        self.raise(original, copy, epoch);
        self.presumptions.end(copy);
        for (ancestor, epoch) in self.ancestors(original).into_iter().filter(|it| it.0 != copy) {
            self.presumptions.note_copy(ancestor, copy, epoch);
        }
    }

    /// Notes a swap of two graphs, each with its newest epoch. If it `is_forced`, the operator has chosen to
    /// do without whatever either of them lacks.
    pub fn note_swap(&mut self, one: (GraphId, Epoch), other: (GraphId, Epoch), is_forced: bool) {
        if self.are_related(one.0, other.0) {
            for ((from, newest), (to, _)) in [(one, other), (other, one)] {
                let had = self.ancestors(to).get(&from).copied().unwrap_or(Epoch::IMPORT);
                self.raise(from, to, if is_forced { newest } else { had });
                let inherited =
                    self.ancestors(from).into_iter().filter(|it| is_forced && it.0 != to);
                for (ancestor, epoch) in inherited {
                    self.raise(ancestor, to, epoch);
                }
            }
        }
    }

    /// Notes a restore, after which each graph goes on from its `newest` epoch and may use later numbers again.
    /// A copy that has yet to be swapped may itself have lost what was ingested into it, so nothing is left to
    /// show that it has any plain write.
    pub fn note_restore(&mut self, newest: &BTreeMap<GraphId, Epoch>) {
        let swapped = self.copied.keys().filter(|&&(one, other)| self.were_swapped(one, other));
        let swapped = BTreeSet::from_iter(swapped.map(|it| it.0));
        for ((original, copy), epoch) in self.copied.iter_mut().chain(&mut self.presumptions.copied)
        {
            if let Some(&newest) = newest.get(original) {
                *epoch = if swapped.contains(copy) { newest.min(*epoch) } else { Epoch(0) };
            }
        }
        for (graph, epoch) in &mut self.presumptions.exported {
            *epoch = newest.get(graph).map_or(*epoch, |&newest| newest.min(*epoch));
        }
    }

    fn raise(&mut self, original: GraphId, copy: GraphId, epoch: Epoch) {
        let copied = self.copied.entry((original, copy)).or_default();
        *copied = epoch.max(*copied);
    }

    /// If `graph` has plain writes that its relative `other` lacks, the last epoch of `graph` that `other` has.
    pub fn missing(&self, graph: GraphId, other: GraphId) -> Option<Epoch> {
        let (mut ours, theirs) = (self.ancestors(graph), self.ancestors(other));
        // A copy that has never been swapped is about to be put to use, and takes its own writes along.
        let is_new_copy = ours.contains_key(&other)
            && !theirs.contains_key(&graph)
            && !ours.keys().any(|&ancestor| self.were_swapped(graph, ancestor));
        let had = |id| theirs.get(&id).copied().unwrap_or(Epoch::IMPORT);
        ours.remove(&other);
        ours.insert(graph, Epoch(u64::MAX));
        let lacks = |(id, up_to)| had(id) < up_to && self.last_plain.get(&id) > Some(&had(id));
        let is_checked = !is_new_copy && self.are_related(graph, other);
        (is_checked && ours.into_iter().any(lacks)).then(|| had(graph))
    }

    /// Whether one graph is an ancestor of the other, or both have one in common. Two graphs of which neither
    /// has named its origin are not related by what is presumed of both.
    fn are_related(&self, one: GraphId, other: GraphId) -> bool {
        let (ours, theirs) = (self.ancestors(one), self.ancestors(other));
        let is_known = self.copied.keys().any(|&(_, copy)| copy == one || copy == other);
        ours.contains_key(&other)
            || theirs.contains_key(&one)
            || (is_known && ours.keys().any(|id| theirs.contains_key(id)))
    }

    fn ancestors(&self, copy: GraphId) -> Ancestors {
        let all = self.presumptions.copied.iter().chain(&self.copied);
        let own = all.filter(|((_, of), _)| *of == copy);
        own.map(|(&(original, _), &epoch)| (original, epoch)).collect()
    }

    /// Whether `other` has taken the place of `graph`, by one swap or by a series of them.
    pub fn is_successor(&self, graph: GraphId, other: GraphId) -> bool {
        let was_swapped =
            |id| self.ancestors(id).into_keys().any(|with| self.were_swapped(id, with));
        let is_descendant = self.ancestors(other).contains_key(&graph);
        (is_descendant && was_swapped(graph) && was_swapped(other))
            || (graph != other && self.swapped_with(graph).contains(&other))
    }

    /// A graph, and all those that a series of swaps leads to from it.
    fn swapped_with(&self, graph: GraphId) -> BTreeSet<GraphId> {
        let (mut found, mut unvisited) = (BTreeSet::from([graph]), vec![graph]);
        while let Some(one) = unvisited.pop() {
            let copies = self.copied.range((one, GraphId(0))..=(one, GraphId(u64::MAX)));
            let swapped = copies.map(|(pair, _)| pair.1).filter(|&it| self.were_swapped(one, it));
            unvisited.extend(swapped.filter(|&it| found.insert(it)));
        }
        found
    }

    /// Whether one graph is a copy of the other, and they have been swapped.
    fn were_swapped(&self, one: GraphId, other: GraphId) -> bool {
        self.copied.contains_key(&(one, other)) && self.copied.contains_key(&(other, one))
    }

    /// Forgets the graphs that have been dropped, or whose imports were given up, except as ancestors. One that
    /// was exported keeps its own ancestors, since its export may yet be imported. Swaps are never forgotten.
    pub fn retain(&mut self, exists: impl Fn(&GraphId) -> bool) {
        let pairs = BTreeSet::from_iter(self.copied.keys().copied());
        let Presumptions { exported, copied: presumed } = &mut self.presumptions;
        let matters = |graph: &GraphId| exists(graph) || exported.contains_key(graph);
        presumed.retain(|(_, copy), _| matters(copy));
        self.copied.retain(|(original, copy), _| {
            matters(copy) || exists(original) || pairs.contains(&(*copy, *original))
        });
        let ancestors =
            BTreeSet::from_iter(self.copied.keys().chain(presumed.keys()).map(|it| it.0));
        self.last_plain.retain(|graph, _| matters(graph) || ancestors.contains(graph));
    }
}
