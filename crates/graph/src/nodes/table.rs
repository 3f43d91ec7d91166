//! Leads from the row number of a written node to its slot, in a graph that drops idle nodes.
//!
//! Row numbers are given out in order, and each run of them has a hash table of its own, a *shard*. Its hash is a
//! permutation, so a shard of full size has a place for each row and no collisions. Once most of its nodes have been
//! dropped it is made smaller. So no step takes longer than one shard does. An entry may stay when its node is
//! dropped, so the caller checks the slot's life.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use super::checked::digest;
use crate::machine::{SharedWords, prefetch};

/// A shard is for `1 << ROW_BITS` rows. At full size it fills a huge page.
const ROW_BITS: u32 = 18;
const ROWS: usize = 1 << ROW_BITS;
/// The smallest shard fills a page.
const LEAST_PLACES: usize = 512;
/// An odd number near [`ROWS`] over the golden ratio, whose multiples spread evenly.
const STRIDE: u64 = 162_013;

/// A clone is cheap. Its rows are counted from the first that was not imported.
#[derive(Clone, Default)]
pub(super) struct SlotTable {
    shards: Arc<Vec<Option<Arc<Shard>>>>,
    bytes: u64,
}

/// One thread at a time writes, and any number read.
pub(super) struct Shard {
    /// Each is zero if it is unused. Otherwise its upper half is the row's hash, and its lower half is the slot plus one.
    words: SharedWords,
    /// A hash is shifted by this to give its first place.
    shift: u32,
    used: AtomicUsize,
    dropped: AtomicUsize,
    checksum: AtomicU64,
}

#[inline(always)]
fn hash(row: u64) -> u64 {
    row.wrapping_mul(STRIDE) % ROWS as u64
}

/// The size of a shard for so many rows.
fn places_for(rows: usize) -> usize {
    (rows + rows / 3 + 1).next_power_of_two().clamp(LEAST_PLACES, ROWS)
}

impl Shard {
    fn new(places: usize) -> Self {
        // The message must include the system's error, by which a server recognizes that it is out of memory.
        let words =
            SharedWords::new(places).unwrap_or_else(|error| panic!("a table cannot grow: {error}"));
        let (used, dropped, checksum) = Default::default();
        Self { words, shift: ROW_BITS - places.ilog2(), used, dropped, checksum }
    }

    /// The place that has a hash or would get it, with its word.
    #[inline(always)]
    fn find(&self, hash: u64) -> Option<(usize, u64)> {
        let (first, count) = ((hash >> self.shift) as usize, self.words.len());
        let places = (first..first + count).map(|place| place & (count - 1));
        let mut words = places.map(|place| (place, self.words[place].load(Acquire)));
        words.find(|&(_, word)| word == 0 || word >> 32 == hash)
    }

    fn insert(&self, word: u64) {
        // Only damage to the memory leaves no place, and the checksum shows that.
        let Some((place, old)) = self.find(word >> 32) else { return };
        self.words[place].store(word, Release);
        let change = digest(place as u64, word).wrapping_sub(digest(place as u64, old));
        self.checksum.store(self.checksum.load(Relaxed).wrapping_add(change), Relaxed);
        self.used.store(self.used.load(Relaxed) + usize::from(old == 0), Relaxed);
    }

    /// What the words lack to have their checksum.
    fn damage(&self) -> u64 {
        let digests =
            (0..).zip(&*self.words).map(|(place, word)| digest(place, word.load(Relaxed)));
        digests.fold(self.checksum.load(Relaxed), u64::wrapping_sub)
    }

    /// Whether it holds what was written to it. While it is being written to, it may seem not to.
    pub fn is_intact(&self) -> bool {
        self.damage() == 0
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&*self.words) as u64
    }

    fn is_too_large(&self) -> bool {
        let (used, dropped) = (self.used.load(Relaxed), self.dropped.load(Relaxed));
        dropped > 0 && (used <= dropped || places_for(used - dropped) < self.words.len())
    }
}

impl SlotTable {
    /// What a node takes in a shard of full size, and at most in a smaller one.
    pub const NODE_BYTES: [u64; 2] = [8, 22];

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The memory for the shard that will replace the last, as far as that has been filled.
    pub fn owed_bytes(&self) -> u64 {
        let last = self.shards.last().and_then(Option::as_ref).filter(|it| it.words.len() < ROWS);
        last.map_or(0, |last| last.used.load(Relaxed) as u64 * Self::NODE_BYTES[1])
    }

    pub fn shards(&self) -> impl Iterator<Item = &Shard> {
        self.shards.iter().flatten().map(|shard| &**shard)
    }

    #[inline(always)]
    fn shard(&self, row: u64) -> Option<&Shard> {
        self.shards.get((row >> ROW_BITS) as usize)?.as_deref()
    }

    #[inline(always)]
    pub fn prefetch(&self, row: u64) {
        if let Some(shard) = self.shard(row) {
            prefetch(shard.words.as_ptr().wrapping_add((hash(row) >> shard.shift) as usize));
        }
    }

    /// The slot that a row was given.
    #[inline(always)]
    pub fn get(&self, row: u64) -> Option<u32> {
        (self.shard(row)?.find(hash(row))?.1 as u32).checked_sub(1)
    }

    pub fn has_room_for(&self, row: u64) -> bool {
        self.shard(row).is_some_and(|it| places_for(it.used.load(Relaxed) + 1) <= it.words.len())
    }

    /// Makes a row's shard larger. Here and below, `row_in` gives the row that a slot has now.
    pub fn make_room_for(&mut self, row: u64, row_in: impl Fn(u32) -> Option<u64>) {
        self.rebuild((row >> ROW_BITS) as usize, true, row_in);
    }

    /// Adds a row, for which it must have room.
    pub fn insert(&self, row: u64, slot: u32) {
        self.shard(row).expect("it has been made").insert(hash(row) << 32 | u64::from(slot + 1));
    }

    /// Notes that the node of a row has been dropped.
    pub fn note_dropped(&self, row: u64) {
        self.shard(row).map(|shard| shard.dropped.fetch_add(1, Relaxed));
    }

    /// A shard that [`SlotTable::shrink`] would make smaller.
    pub fn too_large(&self) -> Option<usize> {
        self.shards.iter().position(|shard| shard.as_deref().is_some_and(Shard::is_too_large))
    }

    /// Rids a shard of the nodes that have been dropped.
    pub fn shrink(&mut self, at: usize, row_in: impl Fn(u32) -> Option<u64>) {
        self.rebuild(at, false, row_in);
    }

    /// Makes a shard afresh. If it `grows`, it gets room for half as many rows again.
    fn rebuild(&mut self, at: usize, grows: bool, row_in: impl Fn(u32) -> Option<u64>) {
        let shards = Arc::make_mut(&mut self.shards);
        shards.resize(shards.len().max(at + 1), None);
        let old = shards[at].take();
        let is_current = |&word: &u64| {
            let row = (word as u32).checked_sub(1).and_then(&row_in);
            row.is_some_and(|row| (row >> ROW_BITS, hash(row)) == (at as u64, word >> 32))
        };
        let words = old.iter().flat_map(|it| it.words.iter()).map(|word| word.load(Relaxed));
        let (words, damage) =
            (Vec::from_iter(words.filter(is_current)), old.as_ref().map(|it| it.damage()));
        self.bytes -= old.map_or(0, |old| old.bytes());
        if words.is_empty() && !grows && damage == Some(0) {
            return;
        }
        let new = Shard::new(places_for(words.len() + usize::from(grows) * (words.len() / 2 + 1)));
        new.checksum.store(damage.unwrap_or(0), Relaxed);
        words.into_iter().for_each(|word| new.insert(word));
        self.bytes += new.bytes();
        shards[at] = Some(new.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_keep_their_slots_while_shards_grow_and_shrink() {
        let (mut table, count) = (SlotTable::default(), 2 * ROWS as u64 + 1000);
        for row in 0..count {
            if !table.has_room_for(row) {
                table.make_room_for(row, |slot| Some(slot.into()));
            }
            table.insert(row, row as u32);
        }
        assert!(table.bytes() <= 9 * count && table.too_large().is_none());
        let (before, stays) =
            (table.clone(), |row: &u64| *row >= ROWS as u64 && row.is_multiple_of(16));
        (0..count).filter(|row| !stays(row)).for_each(|row| table.note_dropped(row));
        while let Some(at) = table.too_large() {
            table.shrink(at, |slot| Some(slot.into()).filter(stays));
        }
        assert!(table.bytes() <= count / 2 + 4096 && table.shards().all(Shard::is_intact));
        for row in 0..count + 10 {
            let slot = (row < count).then_some(row as u32);
            assert_eq!((before.get(row), table.get(row)), (slot, slot.filter(|_| stays(&row))));
        }
        table.shards().for_each(|shard| _ = shard.words[3].fetch_xor(1 << 40, Relaxed));
        table.shrink(1, |_| None);
        assert!(table.shards().count() == 2 && !table.shards().any(Shard::is_intact));
    }
}
