//! Which node is in each slot.
//!
//! Ordinarily a node's slot is its row number, and only its id and the time of its creation are kept. A graph that drops idle
//! nodes uses their slots again, so that its memory follows the nodes that exist and not all that ever
//! did. Row numbers are never used again, so there a [table](super::table) leads from a row number to its slot. Each
//! slot then also holds its node's [`Life`], which tells at which epochs the node exists. Readers take
//! no lock.

use std::ops::Range;
use std::sync::atomic::AtomicU64;

use shoal_types::is_alive;

use super::checked::CheckedWords;
use super::created::Created;
use super::life::Life;
use crate::{Epoch, Handle, NodeId, Time};

/// What reads need of a slot's life takes this many words: its node's handle, and the time of its latest row or edge.
pub(super) const LIFE_WORDS: u64 = 2;

/// The life of a slot that holds no node.
pub(super) const VACANT: Life =
    Life { id: NodeId(-1), handle: Handle(u64::MAX), born: Epoch(u64::MAX), active: Time::MIN };

#[derive(Default)]
pub(crate) struct Slots {
    ids: CheckedWords,
    pub created: Created,
    /// Only in a graph that drops idle nodes.
    lives: CheckedWords,
    /// There too, the epoch of each node's creation, combined by XOR with the import's. So an imported node takes no memory.
    pub(super) births: CheckedWords,
}

impl Slots {
    #[inline(always)]
    pub fn prefetch_id(&self, slot: u32) {
        self.ids.prefetch(slot.into());
    }

    #[inline(always)]
    pub fn id(&self, slot: u32) -> NodeId {
        NodeId(self.ids.get(slot.into()) as i64)
    }

    /// Where a slot's id is. This does not read it.
    #[inline(always)]
    pub fn id_word(&self, slot: u32) -> &AtomicU64 {
        static NO_ID: AtomicU64 = AtomicU64::new(0);
        self.ids.words.resident().word(slot.into()).unwrap_or(&NO_ID)
    }

    pub(super) fn set_id(&self, slot: u32, id: NodeId) {
        self.ids.set(slot.into(), id.0 as u64);
    }

    #[inline(always)]
    pub fn prefetch_life(&self, slot: u32) {
        self.lives.prefetch(u64::from(slot) * LIFE_WORDS);
    }

    /// Whether a slot has this node, and it has been active since the `horizon`. The words are read in the opposite
    /// order to [`Slots::set_life`], so whoever sees a new node's `active` time sees its `handle` too.
    #[inline(always)]
    pub(super) fn holds(&self, slot: u32, node: Handle, horizon: Time) -> bool {
        is_alive(self.active(slot), horizon) && self.handle(slot) == node
    }

    #[inline(always)]
    pub(super) fn active(&self, slot: u32) -> Time {
        self.lives.get(u64::from(slot) * LIFE_WORDS + 1) as Time
    }

    #[inline(always)]
    pub(super) fn handle(&self, slot: u32) -> Handle {
        Handle(self.lives.get(u64::from(slot) * LIFE_WORDS))
    }

    /// The life in a slot, without its id. Whoever sees a new node's `handle` sees its `born` too.
    #[inline(always)]
    pub(super) fn life(&self, slot: u32) -> Life {
        let (active, handle) = (self.active(slot), self.handle(slot));
        let born = if handle == VACANT.handle { VACANT.born } else { self.born(slot) };
        Life { handle, born, active, ..VACANT }
    }

    #[inline(always)]
    fn born(&self, slot: u32) -> Epoch {
        Epoch(self.births.get(slot.into()) ^ Epoch::IMPORT.0)
    }

    pub(super) fn set_life(&self, slot: u32, life: Life) {
        if life.handle != VACANT.handle && life.born != self.born(slot) {
            self.births.set(slot.into(), life.born.0 ^ Epoch::IMPORT.0);
        }
        self.set_handle(slot, life.handle);
        self.lives.set(u64::from(slot) * LIFE_WORDS + 1, life.active as u64);
    }

    pub(super) fn set_handle(&self, slot: u32, handle: Handle) {
        self.lives.set(u64::from(slot) * LIFE_WORDS, handle.0);
    }

    #[inline]
    pub(super) fn note_active(&self, slot: u32, time: Time) {
        if time > self.active(slot) {
            self.lives.set(u64::from(slot) * LIFE_WORDS + 1, time as u64);
        }
    }

    /// The tables that have something for each slot, each with its number of words for one.
    pub(super) fn columns(&self) -> [(&CheckedWords, u64); 4] {
        [(&self.ids, 1), (&self.created.0, 1), (&self.lives, LIFE_WORDS), (&self.births, 1)]
    }

    /// Each block of its tables that has something of these slots.
    pub(super) fn blocks(&self, slots: &Range<u32>) -> impl Iterator<Item = (&CheckedWords, u64)> {
        let words = |each: u64| u64::from(slots.start) * each..u64::from(slots.end) * each;
        let tables = self.columns().map(|(table, each)| (table, words(each)));
        let tables = tables.into_iter().chain([(&self.created.1, 0..u64::MAX)]);
        tables.flat_map(|(table, words)| table.blocks(words).map(move |it| (table, it)))
    }
}
