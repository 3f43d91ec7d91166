//! Which node is in each slot.
//!
//! Ordinarily a node's slot is its row number, and only its id and the time of its creation are kept. A graph that drops idle
//! nodes uses their slots again, so that its memory follows the nodes that exist and not all that ever
//! did. Row numbers are never used again, so there a hash table leads from a handle to its slot. Each
//! slot then also holds its node's [`Life`], which tells at which epochs the node exists. Readers take
//! no lock.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use super::checked::CheckedWords;
use super::created::Created;
use super::life::Life;
use crate::{Epoch, Handle, NodeId, Time, mix};

/// A slot takes this many words, which is half a cache line. They hold its node's handle, the epoch of
/// its creation and the time of its latest row or edge.
const LIFE_WORDS: u64 = 4;

/// The life of a slot that holds no node.
pub(super) const VACANT: Life =
    Life { id: NodeId(-1), handle: Handle(u64::MAX), born: Epoch(u64::MAX), active: Time::MIN };

#[derive(Default)]
pub(crate) struct Slots {
    pub(super) ids: CheckedWords,
    pub created: Created,
    /// Only in a graph that drops idle nodes.
    pub(super) lives: CheckedWords,
}

impl Slots {
    #[inline(always)]
    pub fn prefetch_id(&self, slot: u32) {
        self.ids.read().prefetch(slot.into());
    }

    #[inline(always)]
    pub fn id(&self, slot: u32) -> NodeId {
        NodeId(self.ids.read().get(slot.into()) as i64)
    }

    /// Where a slot's id is. This does not read it.
    #[inline(always)]
    pub fn id_word(&self, slot: u32) -> &AtomicU64 {
        static NO_ID: AtomicU64 = AtomicU64::new(0);
        self.ids.read().word(slot.into()).unwrap_or(&NO_ID)
    }

    pub(super) fn set_id(&self, slot: u32, id: NodeId) {
        self.ids.set(slot.into(), id.0 as u64);
    }

    #[inline(always)]
    pub fn prefetch_life(&self, slot: u32) {
        self.lives.read().prefetch(u64::from(slot) * LIFE_WORDS);
    }

    /// The life in a slot, without its id. The words are read in the opposite order to
    /// [`Slots::set_life`], so whoever sees a new node's `active` time sees its `handle` and `born`
    /// too.
    #[inline(always)]
    pub(super) fn life(&self, slot: u32) -> Life {
        let word = |at| self.lives.read().get(u64::from(slot) * LIFE_WORDS + at);
        let (active, born, handle) = (word(2) as Time, Epoch(word(1)), Handle(word(0)));
        Life { handle, born, active, ..VACANT }
    }

    pub(super) fn set_life(&self, slot: u32, life: Life) {
        for (at, word) in (0..).zip([life.handle.0, life.born.0, life.active as u64]) {
            self.lives.set(u64::from(slot) * LIFE_WORDS + at, word);
        }
    }

    #[inline]
    pub(super) fn note_active(&self, slot: u32, time: Time) {
        let word = u64::from(slot) * LIFE_WORDS + 2;
        if time > self.lives.read().get(word) as Time {
            self.lives.set(word, time as u64);
        }
    }
}

/// A hash table from a handle to the slot that it was given. An entry stays when its node is dropped,
/// so the caller checks the slot's life, and the table is made afresh whenever it is half full.
#[derive(Clone)]
pub(super) struct SlotTable {
    /// Each word is zero if it is unused. Otherwise its upper half is part of the handle's hash, and
    /// its lower half is the slot plus one.
    pub words: Arc<CheckedWords>,
    size: u64,
    used: u64,
}

impl SlotTable {
    /// A new table has three words for each node.
    pub const NODE_BYTES: u64 = 3 * 8;

    /// An empty table with room for at least 1.5 times `nodes`.
    pub fn for_nodes(nodes: u32) -> Self {
        let size = (Self::NODE_BYTES / 8 * u64::from(nodes)).max(16);
        Self { words: Arc::default(), size, used: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.used >= self.size / 2
    }

    pub fn bytes(&self) -> u64 {
        if self.used == 0 { 0 } else { self.size * 8 }
    }

    /// The memory for the table that will replace it, as far as it has been filled.
    pub fn owed_bytes(&self, nodes: u32) -> u64 {
        (u64::from(nodes) * Self::NODE_BYTES) / 1024 * (2048 * self.used / self.size)
    }

    #[inline(always)]
    pub fn prefetch(&self, handle: Handle) {
        self.words.read().prefetch(self.place(mix(handle.0), 0));
    }

    /// The slots that may be a handle's. Nearly always there is only one.
    #[inline(always)]
    pub fn candidates(&self, handle: Handle) -> impl Iterator<Item = u32> {
        let hash = mix(handle.0);
        let words = (0..self.size).map(move |step| self.words.read().get(self.place(hash, step)));
        let ours = words.take_while(|&word| word != 0).filter(move |word| word >> 32 == hash >> 32);
        ours.map(|word| word as u32 - 1)
    }

    pub fn insert(&mut self, handle: Handle, slot: u32) {
        let hash = mix(handle.0);
        let mut places = (0..self.size).map(|step| self.place(hash, step));
        let place =
            places.find(|&place| self.words.read().get(place) == 0).expect("it is never full");
        self.words.set(place, hash >> 32 << 32 | u64::from(slot + 1));
        self.used += 1;
    }

    #[inline(always)]
    fn place(&self, hash: u64, step: u64) -> u64 {
        // The upper half of the hash is in the word, so the place comes from the lower.
        let place =
            ((u128::from(hash.rotate_left(32)) * u128::from(self.size)) >> 64) as u64 + step;
        if place < self.size { place } else { place - self.size }
    }
}
