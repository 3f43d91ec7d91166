//! The frames of those rows of one sealed step that are in memory, by their [keys](super::step).
//!
//! It is a hash table with linear probing, so its memory follows the rows in memory and not those on disk. An
//! entry is one word, with the key, the frame and the row's *heat*, which reads raise and eviction lowers.
//!
//! One thread at a time adds and removes entries, and any number read without a lock. A reader may miss an entry
//! that is being moved, and then gets the row from disk. It never finds a wrong one.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use crate::machine::{Frame, Prefetcher, SharedWords};
use crate::rows::history::frame_of;

/// One degree of heat, and the most that an entry has.
const HEAT: u64 = 1 << Frame::BITS;
const HOTTEST: u64 = 3 * HEAT;
/// The entries of a cache line.
const LINE: usize = 8;
/// A table takes at least one page.
const LEAST_ENTRIES: usize = 512;
/// A prime. Eviction takes the lines in steps of this many, since in their own order the entries would be
/// densest just ahead of it, and searches there would be long.
const STRIDE: u64 = (1 << 31) - 1;

#[derive(Default)]
pub(in crate::rows) struct FrameTable {
    entries: Option<SharedWords>,
    count: AtomicU32,
}

/// The first few entries that the search for a key reads. Nine searches in ten end there.
#[derive(Clone, Copy)]
pub(in crate::rows) struct Near<'a>(&'a [AtomicU64; 4]);

impl<'a> Near<'a> {
    /// Entries that hold nothing.
    pub fn none() -> Self {
        static NONE: [AtomicU64; 4] = [const { AtomicU64::new(0) }; 4];
        Self(&NONE)
    }

    #[inline(always)]
    pub fn prefetch(self, fetch: &mut Prefetcher<'_, 'a>) {
        fetch.add_ends(self.0);
    }

    /// The frame of a key's row, if it is here and the read need not make it hotter. This does not branch on where it is.
    #[inline(always)]
    pub fn get(self, key: u32, is_counted: bool) -> Option<Frame> {
        let entries = self.0.iter().rev().map(|entry| entry.load(Acquire));
        let found = entries.fold(0, |found, it| select_unpredictable(key_of(it) == key, it, found));
        let heat = if is_counted { HOTTEST } else { 0 };
        frame_of(select_unpredictable(found & heat == heat, found, 0))
    }
}

impl FrameTable {
    /// About what a row takes here, in a table that is between a third and two thirds full.
    pub const ROW_BYTES: u64 = 20;

    /// A copy with room for this many rows, which must include its own.
    pub fn resized(&self, rows: u32) -> Self {
        let len = (rows as usize * 3).div_ceil(2).next_multiple_of(LEAST_ENTRIES);
        // The message must include the system's error, by which a server recognizes that it is out of memory.
        let map = || SharedWords::new(len).unwrap_or_else(|it| panic!("a table cannot grow: {it}"));
        let copy = Self { entries: (rows > 0).then(map), count: 0.into() };
        let entries = self.entries().iter().map(|entry| entry.load(Relaxed));
        entries.filter(|&entry| entry != 0).for_each(|entry| copy.add(entry));
        copy
    }

    pub fn count(&self) -> u32 {
        self.count.load(Relaxed)
    }

    /// How many rows it may hold.
    pub fn room(&self) -> u32 {
        (self.entries().len() * 2 / 3) as u32
    }

    /// Whether a smaller table would do.
    pub fn is_sparse(&self) -> bool {
        let len = self.entries().len();
        len > LEAST_ENTRIES * usize::from(self.count() > 0) && self.count() < self.room() / 3
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(self.entries()) as u64
    }

    /// Where the search for a key begins. This does not read it.
    #[inline(always)]
    pub fn near(&self, key: u32) -> Near<'_> {
        self.entries()
            .get(self.place(key)..)
            .and_then(<[_]>::first_chunk)
            .map_or(Near::none(), Near)
    }

    /// The frame of a key's row. With `is_counted`, the row becomes hotter.
    #[inline(always)]
    pub fn get(&self, key: u32, is_counted: bool) -> Option<Frame> {
        let (at, entry) = self.find(key)?;
        if is_counted && entry & HOTTEST != HOTTEST {
            let _ = self.entries()[at].compare_exchange(entry, entry + HEAT, Relaxed, Relaxed);
        }
        frame_of(entry)
    }

    /// The heat of a key's row, if it has that.
    pub fn heat(&self, key: u32) -> Option<u8> {
        self.find(key).map(|(_, entry)| ((entry & HOTTEST) / HEAT) as u8)
    }

    /// Adds a row that it lacks, and has [room](FrameTable::room) for.
    pub fn insert(&self, key: u32, frame: Frame, heat: u8) {
        self.add(
            u64::from(key) << 32
                | (u64::from(heat) * HEAT).min(HOTTEST)
                | u64::from(frame.number()),
        );
    }

    /// Gives a row that it has another frame.
    pub fn replace(&self, key: u32, frame: Frame) {
        let (at, entry) = self.find(key).expect("it has the row");
        self.entries()[at].store(entry & !(HEAT - 1) | u64::from(frame.number()), Release);
    }

    pub fn remove(&self, key: u32) -> Option<Frame> {
        let (at, entry) = self.find(key)?;
        self.remove_at(at);
        frame_of(entry)
    }

    /// How many turns it takes to visit all the rows.
    pub fn turns(&self) -> usize {
        self.entries().len() / LINE
    }

    /// The keys and frames of the rows of some turns.
    pub fn rows(&self, turns: Range<usize>) -> impl Iterator<Item = (u32, Frame)> {
        let entries = self.places(turns).map(|at| self.entries()[at].load(Acquire));
        entries.filter_map(|entry| Some((key_of(entry), frame_of(entry)?)))
    }

    /// Lowers the heat of a key's row. Returns true if it had none left.
    pub fn cool(&self, key: u32) -> bool {
        let hot = self.find(key).filter(|(_, entry)| entry & HOTTEST != 0);
        hot.map(|(at, entry)| self.entries()[at].store(entry - HEAT, Release)).is_none()
    }

    fn places(&self, turns: Range<usize>) -> impl Iterator<Item = usize> + use<> {
        let all = self.turns();
        let line = move |turn: usize| (turn as u64 * STRIDE % all as u64) as usize * LINE;
        (turns.start..turns.end.min(all)).map(line).flat_map(|first| first..first + LINE)
    }

    #[inline(always)]
    fn entries(&self) -> &[AtomicU64] {
        self.entries.as_deref().unwrap_or_default()
    }

    #[inline(always)]
    fn place(&self, key: u32) -> usize {
        let hash = u64::from(key).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        ((hash * self.entries().len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.entries().len() { 0 } else { at + 1 }
    }

    #[inline(always)]
    fn find(&self, key: u32) -> Option<(usize, u64)> {
        let mut at = self.place(key);
        loop {
            match self.entries().get(at)?.load(Acquire) {
                0 => return None,
                entry if key_of(entry) == key => return Some((at, entry)),
                _ => at = self.after(at),
            }
        }
    }

    fn add(&self, entry: u64) {
        assert!(self.count() < self.room());
        let mut at = self.place(key_of(entry));
        while self.entries()[at].load(Relaxed) != 0 {
            at = self.after(at);
        }
        self.entries()[at].store(entry, Release);
        self.count.store(self.count() + 1, Relaxed);
    }

    /// Later entries move back into the hole, if their searches would otherwise end there.
    fn remove_at(&self, mut hole: usize) {
        let (entries, mut at) = (self.entries(), self.after(hole));
        while let entry @ 1.. = entries[at].load(Relaxed) {
            let distance = |from: usize| (at + entries.len() - from) % entries.len();
            if distance(self.place(key_of(entry))) >= distance(hole) {
                entries[hole].store(entry, Release);
                hole = at;
            }
            at = self.after(at);
        }
        entries[hole].store(0, Release);
        self.count.store(self.count() - 1, Relaxed);
    }
}

#[inline(always)]
fn key_of(entry: u64) -> u32 {
    (entry >> 32) as u32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::mix;

    #[test]
    fn it_holds_what_a_map_would() {
        let (mut table, mut map) = (FrameTable::default(), BTreeMap::new());
        for at in 1..40_000 {
            let (key, frame) = ((mix(at) % 2000) as u32, frame_of(at).unwrap());
            assert_eq!(table.get(key, at % 2 == 0), map.get(&key).copied());
            if let Some(frame) = map.remove(&key) {
                assert_eq!(table.remove(key), Some(frame));
                continue;
            }
            if table.count() == table.room() {
                table = table.resized(table.count() + 1);
            }
            table.insert(key, frame, (at % 4) as u8);
            map.insert(key, frame);
        }
        assert_eq!(BTreeMap::from_iter(table.rows(0..usize::MAX)), map);
    }
}
