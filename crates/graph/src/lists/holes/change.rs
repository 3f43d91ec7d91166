//! The holes that one epoch makes in the lists of one relation.
//!
//! This is part of the replica's log, so it must mean the same before and after any merge. A new hole's rank therefore
//! counts only the entries that the epoch before showed, from the start of that epoch's window.

use super::{Hole, Holes, words_per_hole};
use crate::packed::columns;
use crate::{Epoch, Time};

const OWNER_ERASED: u64 = 1 << 32;

#[derive(Default, Hash)]
pub(crate) struct NewHoles {
    /// For each list its slot, its lead, its number of new holes, and those.
    words: Vec<u64>,
    /// The start of the window.
    since: Time,
}
columns! { NewHoles { 1: words; 2: since } }

/// What an epoch does to the holes of one list.
pub(crate) struct Change {
    pub slot: u32,
    /// Whether the node that has the list is erased.
    pub is_erased: bool,
    /// How many entries of the window come before its first old hole.
    pub lead: u64,
    /// In the list's order. Here a rank counts the entries of the other new holes too.
    pub holes: Vec<Hole>,
}

impl NewHoles {
    pub fn since(since: Time) -> Self {
        Self { words: Vec::new(), since }
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.words[..]) as u64
    }

    pub fn push(&mut self, Change { slot, is_erased, lead, holes }: &Change, is_timed: bool) {
        let slot = u64::from(*slot) | if *is_erased { OWNER_ERASED } else { 0 };
        self.words.extend([slot, *lead, holes.len() as u64]);
        holes.iter().for_each(|it| self.words.extend(&it.words()[..words_per_hole(is_timed)]));
    }

    pub fn iter(&self, is_timed: bool) -> impl Iterator<Item = Change> {
        let (mut words, width) = (&self.words[..], words_per_hole(is_timed));
        std::iter::from_fn(move || {
            let &[slot, lead, count] = words.split_off(..3)? else { return None };
            let holes = words.split_off(..(count as usize).checked_mul(width)?)?.chunks(width);
            let holes = holes.map(|it| Hole::from_words(|at| it.get(at).copied())).collect();
            Some(Change { slot: slot as u32, is_erased: slot & OWNER_ERASED != 0, lead, holes })
        })
    }

    /// A list's holes after one of these changes.
    pub fn applied(&self, change: &Change, old: Option<&Holes>, epoch: Epoch) -> Vec<Hole> {
        let start = old.filter(|_| self.since > Time::MIN).map_or(0, |old| {
            let first = old.ranks().get(old.count_before(self.since));
            first.map_or(old.ranks()[old.len() - 1], |rank| rank.saturating_sub(change.lead))
        });
        let old = old.into_iter().flat_map(Holes::iter).map(|hole| Hole {
            erased: if change.is_erased { hole.erased.min(epoch) } else { hole.erased },
            ..hole
        });
        let (mut old, mut all, mut new) = (old.peekable(), Vec::new(), change.holes.iter());
        for passed in 0..=change.holes.len() as u64 {
            let next = new.next().map(|it| Hole { rank: it.rank.saturating_add(start), ..*it });
            let is_before = |it: &Hole| next.is_none_or(|next| it.rank <= next.rank);
            let holes = std::iter::from_fn(|| old.next_if(is_before)).chain(next);
            all.extend(holes.map(|it| Hole { rank: it.rank.saturating_sub(passed), ..it }));
        }
        all
    }
}
