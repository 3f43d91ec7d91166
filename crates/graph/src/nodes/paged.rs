//! An array of words, whose *runs* can be moved to the [disk](crate::disk::scratch) while nobody uses them.
//!
//! The memory of a run that is *out* reads as zeros. So a reader that finds any other word has its answer, at no
//! further cost. One that finds a zero looks at the run's state, and brings the run back if it is out.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::disk::scratch::{Region, Scratch};
use crate::machine::Words;

/// A run that has come back stays for this many ticks. That is doubled, up to the second number, each time that it
/// comes back within the third.
const STAY: (u64, u64, u64) = (8, 2048, 60);
const RUN_BYTES: u64 = 8 * Words::RUN_WORDS;

/// One thread at a time writes or moves runs out, and any number read.
#[derive(Default)]
pub(super) struct PagedWords {
    words: Words,
    /// How often each run has moved. It is odd while the run is out.
    moves: Words,
    has_moved: AtomicBool,
    /// The runs that have ever been out. Its lock is held while one moves.
    runs: Mutex<HashMap<u64, Run>>,
    out_bytes: AtomicU64,
    tick: AtomicU64,
}

struct Run {
    /// Its words as they were when it last went out.
    region: Arc<Region>,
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
        if self.has_moved.load(Relaxed) && self.is_out(index) {
            self.bring_back(Words::run_of(index));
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
                self.bring_back(run);
            } else if self.moves.get(run) == moves {
                return word;
            }
        }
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
            words.for_each(|(index, &word)| self.words.set(index, u64::from_le_bytes(word)));
            self.moves.set(run, moves + 1);
            self.out_bytes.fetch_sub(RUN_BYTES, Relaxed);
            let (own, tick) = (runs.get_mut(&run).expect("it was out"), self.tick.load(Relaxed));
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
    ) -> io::Result<u64> {
        let words = |range: Range<u64>| range.map(|index| self.words.get(index).to_le_bytes());
        let copy = Vec::from_iter(words(Words::words_of(run)));
        let known = self.runs.lock().get(&run).map(|it| it.region.clone());
        if known.is_none() && copy.iter().all(|word| *word == [0; 8]) {
            return Ok(0);
        }
        let region = match known.filter(|it| it.has(copy.as_flattened())) {
            Some(region) => region,
            None => Arc::new(scratch.write(copy.as_flattened())?),
        };
        exclude(&mut || {
            let mut runs = self.runs.lock();
            if words(Words::words_of(run)).eq(copy.iter().copied()) {
                let stay = runs.get(&run).map_or(STAY.0 / 2, |it| it.stay);
                runs.insert(
                    run,
                    Run { region: region.clone(), moved_at: self.tick.load(Relaxed), stay },
                );
                self.has_moved.store(true, Release);
                self.moves.set(run, self.moves.get(run) + 1);
                self.out_bytes.fetch_add(RUN_BYTES, Relaxed);
                self.words.release(run);
            }
        });
        Ok(RUN_BYTES)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn readers_never_see_a_run_leave_or_come_back() {
        let dir = tempfile::tempdir().unwrap();
        let (scratch, table) = (Scratch::new(dir.path()).unwrap(), PagedWords::default());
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
                    table.move_out(run, &scratch, |leave| leave()).unwrap();
                }
                assert_eq!(table.replace(index, word(index, turn)), word(index, 0));
                assert_eq!(table.get(index), word(index, turn));
            }
            is_done.store(true, Relaxed);
        });
        assert!(indices.clone().all(|index| table.get(index) as u32 == word(index, 0) as u32));
        assert!(table.out_bytes() == 0 && !table.may_leave(1));
        (0..STAY.1).for_each(|_| table.count_tick());
        assert!(table.may_leave(1) && table.move_out(1, &scratch, |leave| leave()).is_ok());
        assert_eq!((table.out_bytes(), table.resident().get(indices.start + 2)), (RUN_BYTES, 0));
    }
}
