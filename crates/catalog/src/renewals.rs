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
//! earlier export may be the one. So a new graph is *presumed* to be a copy of each other graph's oldest
//! export, unless the import names its origin. Only the operator can know better, and then forces the swap.
//!
//! An export need not be of the graph that its copy will replace. It may be a backup from before an earlier
//! renewal, or the export of another copy. So a copy inherits the *ancestors* of its original, which are the
//! graphs that that one was copied from, and they are remembered after they have been dropped.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shoal_types::{Epoch, GraphId};

/// The graphs that one is known or presumed to be a copy of, each with the epoch up to which it is.
type Ancestors = BTreeMap<GraphId, Epoch>;

/// What the catalog knows of plain writes and of copies.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Renewals {
    /// The last epoch of each graph that may hold a plain write.
    last_plain: BTreeMap<GraphId, Epoch>,
    /// For an original and its copy, the epoch of the original up to which the copy has its plain
    /// writes, or the operator has chosen to do without them. Once the two have been swapped, each counts
    /// as a copy of the other.
    copied: BTreeMap<(GraphId, GraphId), Epoch>,
    /// A snapshot has these last, so that one without them can still be read.
    #[serde(skip)]
    pub presumptions: Presumptions,
}

/// What the catalog presumes of the graphs whose origin it has not been told.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Presumptions {
    /// The epoch of each graph's oldest export.
    exported: BTreeMap<GraphId, Epoch>,
    /// As [`Renewals::copied`].
    copied: BTreeMap<(GraphId, GraphId), Epoch>,
}

impl Presumptions {
    pub fn note_export(&mut self, graph: GraphId, epoch: Epoch) {
        let oldest = self.exported.entry(graph).or_insert(epoch);
        *oldest = epoch.min(*oldest);
    }

    /// Notes that the import of `copy` has begun.
    pub fn note_import(&mut self, copy: GraphId, exists: impl Fn(&GraphId) -> bool) {
        let originals = self.exported.iter().filter(|(original, _)| exists(original));
        self.copied.extend(originals.map(|(&original, &epoch)| ((original, copy), epoch)));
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

    /// Notes that `copy` has been loaded with an export of this epoch of `original`, which the cluster need
    /// not hold. `others` are the graphs that it holds.
    pub fn note_copy(
        &mut self,
        original: GraphId,
        copy: GraphId,
        epoch: Epoch,
        others: impl Iterator<Item = GraphId>,
    ) {
        let copied = self.copied.entry((original, copy)).or_default();
        *copied = epoch.max(*copied);
        self.presumptions.end(copy);
        for (ancestor, epoch) in self.ancestors(original).into_iter().filter(|it| it.0 != copy) {
            self.presumptions.note_copy(ancestor, copy, epoch);
        }
        let ours = self.ancestors(copy);
        for other in others.filter(|&other| other != original && other != copy) {
            let theirs = self.ancestors(other);
            self.relate((other, &theirs), (copy, &ours));
            if !ours.contains_key(&other) {
                self.relate((copy, &ours), (other, &theirs));
            }
        }
    }

    /// If two graphs have an ancestor in common, presumes which plain writes of the first the second has.
    /// Each is given with its ancestors.
    fn relate(
        &mut self,
        (first, of_first): (GraphId, &Ancestors),
        (second, of_second): (GraphId, &Ancestors),
    ) {
        let shared =
            of_first.iter().filter_map(|(id, &more)| Some((id, more, *of_second.get(id)?)));
        let shared = Vec::from_iter(shared);
        if shared
            .iter()
            .any(|&(id, more, less)| less < more && self.last_plain.get(id) > Some(&less))
        {
            // The first was imported with plain writes that the second lacks.
            self.note_plain_write(first, Epoch::IMPORT);
            self.presumptions.note_copy(first, second, Epoch(0));
        } else if !shared.is_empty() && !of_second.contains_key(&first) {
            self.presumptions.note_copy(first, second, Epoch::IMPORT);
        }
    }

    fn ancestors(&self, copy: GraphId) -> Ancestors {
        let all = self.presumptions.copied.iter().chain(&self.copied);
        all.filter(|((_, of), _)| *of == copy)
            .map(|(&(original, _), &epoch)| (original, epoch))
            .collect()
    }

    /// Notes a swap of two graphs, each with its newest epoch.
    pub fn note_swap(
        &mut self,
        (one, one_at): (GraphId, Epoch),
        (other, other_at): (GraphId, Epoch),
    ) {
        if self.copied(one, other).or(self.copied(other, one)).is_some() {
            self.copied.extend([((one, other), one_at), ((other, one), other_at)]);
        }
    }

    /// If `original` has plain writes that its `copy` lacks, the epoch after which they were committed.
    pub fn missing(&self, original: GraphId, copy: GraphId) -> Option<Epoch> {
        let copied = self.copied(original, copy)?;
        (*self.last_plain.get(&original)? > copied).then_some(copied)
    }

    /// The epoch up to which `copy` is known or presumed to be a copy of `original`.
    fn copied(&self, original: GraphId, copy: GraphId) -> Option<Epoch> {
        let pair = (original, copy);
        self.copied.get(&pair).or(self.presumptions.copied.get(&pair)).copied()
    }

    /// Whether one graph is a copy of the other, and they have been swapped.
    pub fn were_swapped(&self, one: GraphId, other: GraphId) -> bool {
        self.copied.contains_key(&(one, other)) && self.copied.contains_key(&(other, one))
    }

    /// Forgets the graphs that have been dropped, or whose imports were given up, except as ancestors. One that
    /// was exported keeps its own ancestors until it is the ancestor of a graph, since its export may yet be
    /// imported.
    pub fn retain(&mut self, exists: impl Fn(&GraphId) -> bool) {
        let Presumptions { exported, copied: presumed } = &mut self.presumptions;
        let pairs = || self.copied.keys().chain(presumed.keys());
        let succeeded = BTreeSet::from_iter(pairs().filter(|it| exists(&it.1)).map(|it| it.0));
        exported.retain(|graph, _| exists(graph) || !succeeded.contains(graph));
        let mut ancestors = BTreeSet::new();
        for by_pair in [&mut self.copied, presumed] {
            by_pair.retain(|(_, copy), _| exists(copy) || exported.contains_key(copy));
            ancestors.extend(by_pair.keys().map(|&(original, _)| original));
        }
        self.last_plain.retain(|graph, _| exists(graph) || ancestors.contains(graph));
    }
}
