//! An array of words, whose *runs* can be moved to the [disk](crate::disk::scratch) while nobody uses them.
//!
//! The memory of a run that is *out* reads as zeros. So a reader that finds any other word has its answer, at no
//! further cost. One that finds a zero looks at the run's state, and brings the run back if it is out.
//!
//! A few thousand scattered nodes would bring back every run, whose memory others have by then. So a run comes back only
//! [as far as there is room](Region::may_come_back). Otherwise it is read on the disk, and a write to it is noted beside it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::disk::scratch::{CHECKED_BYTES, Region, Scratch};
use crate::machine::Words;

/// A run that has come back stays for this many ticks. That is doubled, up to the second number, each time that it
/// comes back within the third.
const STAY: (u64, u64, u64) = (8, 2048, 60);
const RUN_BYTES: u64 = 8 * Words::RUN_WORDS;
/// A run with this many changes comes back in any case. Their writes have been charged more than it takes.
const MOST_CHANGES: usize = 1024;

/// One thread at a time writes or moves runs out, and any number read.
#[derive(Default)]
pub(super) struct PagedWords {
    words: Words,
    /// How often each run has moved. It is odd while the run is out.
    moves: Words,
    has_moved: AtomicBool,
    /// The runs that have ever been out. Its lock is held while one moves.
    runs: Mutex<HashMap<u64, Run>>,
    /// What was last read without coming back. It serves a scan.
    last_read: Mutex<Option<Piece>>,
    out_bytes: AtomicU64,
    tick: AtomicU64,
}

/// A region, an offset in it, and the bytes from there.
type Piece = (Arc<Region>, usize, Vec<u8>);

struct Run {
    /// Its words as they were when it last went out.
    region: Arc<Region>,
    /// The words that have been written since, while it is out, by their indices.
    changes: HashMap<u64, u64>,
    /// The tick at which it last moved, and for how many it then stays in memory.
    moved_at: u64,
    stay: u64,
}

impl PagedWords {
    #[inline(always)]
    pub fn get(&self, index: u64) -> u64 {
        match self.words.get(index) {
            0 if self.has_moved.load(Acquire) => self.look_again(index),
            word => word,
        }
    }

    /// The word at an index if that is in memory, and otherwise zero. It is for prefetching and checking.
    #[inline(always)]
    pub fn resident(&self) -> &Words {
        &self.words
    }

    /// Sets a word, and returns the one that it replaces.
    #[inline(always)]
    pub fn replace(&self, index: u64, word: u64) -> u64 {
        if self.has_moved.load(Relaxed)
            && self.is_out(index)
            && let Some(old) = self.replace_outside(index, word)
        {
            return old;
        }
        let old = self.words.get(index);
        self.words.set(index, word);
        old
    }

    pub fn is_out(&self, index: u64) -> bool {
        self.moves.get(Words::run_of(index)) % 2 == 1
    }

    /// The memory that the runs which are out would take.
    pub fn out_bytes(&self) -> u64 {
        self.out_bytes.load(Relaxed)
    }

    /// Call it twice a second.
    pub fn count_tick(&self) {
        self.tick.fetch_add(1, Relaxed);
    }

    #[inline(never)]
    fn look_again(&self, index: u64) -> u64 {
        let run = Words::run_of(index);
        loop {
            let (moves, word) = (self.moves.get(run), self.words.get(index));
            if moves % 2 == 1 {
                if let Some(word) = self.get_outside(index) {
                    return word;
                }
            } else if self.moves.get(run) == moves {
                return word;
            }
        }
    }

    /// A word of a run that was out a moment ago. It is `None` if the run has come back, or does so now.
    #[cold]
    fn get_outside(&self, index: u64) -> Option<u64> {
        let run = Words::run_of(index);
        let (region, changed) = {
            let runs = self.runs.lock();
            let own = self.is_out(index).then(|| &runs[&run])?;
            (own.region.clone(), own.changes.get(&index).copied())
        };
        if region.may_come_back() {
            self.bring_back(run);
            return None;
        }
        changed
            .or_else(|| Some(self.read(region, 8 * (index - Words::words_of(run).start) as usize)))
    }

    /// The word at an offset in a region.
    fn read(&self, region: Arc<Region>, offset: usize) -> u64 {
        let (start, at) = (offset - offset % CHECKED_BYTES, offset % CHECKED_BYTES);
        let word = |bytes: &[u8]| u64::from_le_bytes(bytes.as_chunks().0[at / 8]);
        if let Some((last, offset, bytes)) = &*self.last_read.lock()
            && Arc::ptr_eq(last, &region)
            && *offset == start
        {
            return word(bytes);
        }
        let bytes = region.read(start..start + CHECKED_BYTES);
        let found = word(&bytes);
        *self.last_read.lock() = Some((region, start, bytes));
        found
    }

    /// As [`PagedWords::replace`], if the word's run stays out. Otherwise it sets nothing.
    #[cold]
    fn replace_outside(&self, index: u64, word: u64) -> Option<u64> {
        let (run, old) = (Words::run_of(index), self.get_outside(index)?);
        let mut runs = self.runs.lock();
        let changes = &mut runs.get_mut(&run).filter(|_| self.is_out(index))?.changes;
        changes.insert(index, word);
        if changes.len() >= MOST_CHANGES {
            drop(runs);
            self.bring_back(run);
        }
        Some(old)
    }

    #[cold]
    fn bring_back(&self, run: u64) {
        let (moves, region) = {
            let runs = self.runs.lock();
            (self.moves.get(run), runs[&run].region.clone())
        };
        if moves % 2 == 0 {
            return;
        }
        let (bytes, mut runs) = (region.read(0..region.len()), self.runs.lock());
        if self.moves.get(run) == moves {
            let words = Words::words_of(run).zip(bytes.as_chunks().0);
            let (own, tick) = (runs.get_mut(&run).expect("it was out"), self.tick.load(Relaxed));
            let changes = std::mem::take(&mut own.changes);
            // A reader trusts any word but zero at once, so none may be set to its old value first.
            for (index, &stored) in words {
                let changed = changes.get(&index).copied();
                self.words.set(index, changed.unwrap_or(u64::from_le_bytes(stored)));
            }
            self.moves.set(run, moves + 1);
            self.out_bytes.fetch_sub(RUN_BYTES, Relaxed);
            let is_soon = tick - own.moved_at < STAY.2;
            (own.moved_at, own.stay) =
                (tick, if is_soon { STAY.1.min(2 * own.stay) } else { STAY.0 });
        }
    }

    /// Whether a run is in memory, and has stayed long enough.
    pub fn may_leave(&self, run: u64) -> bool {
        let has_stayed = |it: &Run| it.moved_at + it.stay <= self.tick.load(Relaxed);
        self.moves.get(run).is_multiple_of(2) && self.runs.lock().get(&run).is_none_or(has_stayed)
    }

    /// Moves a run out that [may leave](PagedWords::may_leave), unless it is all zeros or is changed meanwhile. `exclude`
    /// must call its argument while no thread can write, if the run is fit to leave. Returns how much it has read or written.
    pub fn move_out(
        &self,
        run: u64,
        scratch: &Arc<Scratch>,
        exclude: impl FnOnce(&mut dyn FnMut()),
    ) -> u64 {
        let words = |range: Range<u64>| range.map(|index| self.words.get(index).to_le_bytes());
        let copy = Vec::from_iter(words(Words::words_of(run)));
        let known = self.runs.lock().get(&run).map(|it| it.region.clone());
        if known.is_none() && copy.iter().all(|word| *word == [0; 8]) {
            return 0;
        }
        let region = match known.filter(|it| it.has(copy.as_flattened())) {
            Some(region) => region,
            None => Arc::new(scratch.write(copy.as_flattened())),
        };
        exclude(&mut || {
            let mut runs = self.runs.lock();
            if words(Words::words_of(run)).eq(copy.iter().copied()) {
                let stay = runs.get(&run).map_or(STAY.0 / 2, |it| it.stay);
                let (region, moved_at) = (region.clone(), self.tick.load(Relaxed));
                runs.insert(run, Run { region, changes: HashMap::default(), moved_at, stay });
                self.has_moved.store(true, Release);
                self.moves.set(run, self.moves.get(run) + 1);
                self.out_bytes.fetch_add(RUN_BYTES, Relaxed);
                self.words.release(run);
            }
        });
        RUN_BYTES
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn runs_stay_out_while_there_is_no_room_and_come_back_with_what_was_written() {
        let (dir, allowance) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(0)));
        let scratch = Scratch::new(dir.path(), allowance.clone()).unwrap();
        let (table, indices) =
            (PagedWords::default(), Words::words_of(1).start..Words::words_of(4).start);
        indices.clone().for_each(|index| _ = table.replace(index, index));
        (1..4).for_each(|run| _ = table.move_out(run, &scratch, |leave| leave()));
        scratch.flush().unwrap();
        let word = |index: u64| if index.is_multiple_of(100) { index % 200 } else { index };
        for index in indices.clone().filter(|it| it.is_multiple_of(100)) {
            assert_eq!([table.replace(index, 1), table.replace(index, word(index))], [index, 1]);
        }
        for (runs, out) in [(0, 3), (2, 1), (9, 0)] {
            allowance.store(runs * RUN_BYTES, Relaxed);
            assert!(indices.clone().all(|index| table.get(index) == word(index)));
            assert_eq!(table.out_bytes(), out * RUN_BYTES);
        }
    }

    #[test]
    fn readers_never_see_a_run_leave_or_come_back() {
        let (dir, allowance) = (tempfile::tempdir().unwrap(), Arc::new(u64::MAX.into()));
        let (scratch, table) =
            (Scratch::new(dir.path(), allowance).unwrap(), PagedWords::default());
        let (runs, is_done) = (1..4, AtomicBool::new(false));
        let indices = Words::words_of(runs.start).start..Words::words_of(runs.end).start;
        // Each word tells its index, or is always zero.
        let word =
            |index: u64, turn: u64| if index.is_multiple_of(5) { 0 } else { turn << 32 | index };
        indices.clone().for_each(|index| _ = table.replace(index, word(index, 0)));
        std::thread::scope(|scope| {
            for step in [997, 4099] {
                let (table, is_done, indices) = (&table, &is_done, indices.clone());
                scope.spawn(move || {
                    for index in
                        indices.cycle().step_by(step).take_while(|_| !is_done.load(Relaxed))
                    {
                        assert_eq!(table.get(index) as u32, word(index, 0) as u32);
                    }
                });
            }
            for turn in 1..=100 {
                let index = indices.start + 5 * turn * 41 + 2;
                for run in runs.clone().filter(|&run| table.moves.get(run).is_multiple_of(2)) {
                    table.move_out(run, &scratch, |leave| leave());
                }
                assert_eq!(table.replace(index, word(index, turn)), word(index, 0));
                assert_eq!(table.get(index), word(index, turn));
            }
            is_done.store(true, Relaxed);
        });
        assert!(indices.clone().all(|index| table.get(index) as u32 == word(index, 0) as u32));
        assert!(table.out_bytes() == 0 && !table.may_leave(1));
        (0..STAY.1).for_each(|_| table.count_tick());
        assert!(table.may_leave(1) && table.move_out(1, &scratch, |leave| leave()) > 0);
        assert_eq!((table.out_bytes(), table.resident().get(indices.start + 2)), (RUN_BYTES, 0));
    }
}
