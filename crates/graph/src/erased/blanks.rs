//! What is stored in place of the entries of erased edges.
//!
//! Such an entry is *blank*. It keeps its place, the time at which it became known, and whether it is a self-loop, on
//! which counts and searches depend. Its id and attributes are zeros, and its neighbor says nothing about the edge.

use super::Erased;
use crate::removed::holes::NEVER;
use crate::time::ahead::NewEntries;
use crate::time::dates::Entry;
use crate::time::waitlist;
use crate::{EdgeData, Epoch, Handle, Time};

/// The erased ends of one relation's edges.
#[derive(Clone, Copy)]
pub(crate) struct Blanks<'a> {
    /// Among the nodes that have the lists, and among their neighbors.
    pub owners: &'a Erased,
    pub neighbors: &'a Erased,
    /// A neighbor that was erased after this epoch keeps its handle, unless it is ageless. A read of an earlier epoch as of a time
    /// asks when it was created, if the relation has no times. In any other relation this is the greatest epoch.
    pub known_after: Epoch,
    /// Whether both ends have one type. Otherwise equal handles are different nodes.
    pub has_self_loops: bool,
}

impl Blanks<'_> {
    /// The last epoch that erased an end of either kind, or zero.
    pub fn last(&self) -> Epoch {
        self.owners.last.max(self.neighbors.last)
    }

    /// Whether every replica blanks by the rules of format level 3, and so saves the same files by them.
    pub fn is_lean(&self) -> bool {
        self.owners.saved.is_lean || self.neighbors.saved.is_lean
    }

    /// The waiting dates of a relation without times, without the neighbors of erased entries, if that changes any.
    pub fn apply_to_dates(
        &self,
        dates: &waitlist::Changes,
        handle_of: impl Fn(u32) -> Option<Handle>,
    ) -> Option<waitlist::Changes> {
        let is_erased = |slot, neighbor| {
            self.is_lean()
                && (handle_of(slot).is_none_or(|it| self.owners.has(it))
                    || self.neighbors.has(neighbor))
        };
        Entry::blanked(dates, is_erased)
    }

    /// The neighbor that an entry in the list of `own` gets, if the entry is to be blank. It takes no more bytes. In a
    /// list that can still be read it is an erased node too, and that is how a read knows the entry.
    #[inline(always)]
    pub fn neighbor(&self, own: Handle, neighbor: Handle) -> Option<Handle> {
        let is_own = |node| node == own && (self.has_self_loops || !self.is_lean());
        let other = if self.owners.has(own) {
            Handle(is_own(Handle(0)).into())
        } else if self.known_after < NEVER && self.neighbors.is_ageless(neighbor) {
            let mut ageless = self.neighbors.saved.ageless.iter().copied();
            ageless.find(|&it| !is_own(it)).unwrap_or(neighbor)
        } else if self.neighbors.epoch_of(neighbor)? > self.known_after {
            neighbor
        } else {
            let mut erased = self.neighbors.saved.nodes.iter().map(|it| it.0);
            erased.find(|&it| !is_own(it)).unwrap_or(neighbor)
        };
        Some(if is_own(neighbor) { own } else { other })
    }

    /// Some entries with the erased ones blank, if that changes any. `handle_of` gives the node that had a slot, unless
    /// it is gone, and then its entries are blank too. So are all those up to the time `unread`.
    pub fn apply(
        &self,
        entries: &NewEntries,
        unread: Option<Time>,
        handle_of: impl Fn(u32) -> Option<Handle>,
    ) -> Option<NewEntries> {
        let mut blanked = None;
        for (at, (&slot, &neighbor)) in entries.lists.iter().zip(&entries.neighbors).enumerate() {
            let is_read = unread.is_none_or(|it| entries.edges.known()[at] > it);
            let own = handle_of(slot).filter(|_| is_read);
            if let Some(other) = own.map_or(Some(Handle(0)), |it| self.neighbor(it, neighbor)) {
                let NewEntries { neighbors, edges, .. } =
                    blanked.get_or_insert_with(|| entries.clone());
                neighbors[at] = other;
                edges.blank(at, neighbors.len());
            }
        }
        blanked.filter(|it| (&it.neighbors, &it.edges) != (&entries.neighbors, &entries.edges))
    }
}

impl EdgeData {
    /// Makes the values of one of so many entries those of a blank one.
    pub(crate) fn blank(&mut self, at: usize, entries: usize) {
        let width = self.attrs.len() / entries;
        self.attrs[at * width..][..width].fill(0);
        self.ids.get_mut(at).into_iter().for_each(|id| *id = 0);
        if let Some((time, &known)) = self.times.get_mut(at).zip(self.known_at.get(at)) {
            *time = known;
        }
    }
}
