//! Cuts many runs of entries down to their times at once.
//!
//! Most runs are short. All the cache lines of such a run are fetched, which serves both its ends and then its picks, and
//! it is bisected in a fixed number of steps. Only the ends of a long run need a [search](super::search).

use std::hint::select_unpredictable;

use super::array::{EntryArray, NO_ENTRIES};
use super::search::{Search, take_steps};
use crate::Time;
use crate::machine::{LINE_BYTES, Subset, prefetch_all};

/// The most runs that are trimmed at once.
const MOST_RUNS: usize = 256;
/// A run is *tiny* if so many steps bisect it, and so many lines hold it wherever it begins. The same for a *short* one.
const TINY: (u32, usize) = (3, 3);
const SHORT: (u32, usize) = (5, 9);
/// At most this many lines are fetched together, so that they stay in the first cache.
const FETCHED_LINES: usize = 512;

/// Consecutive entries of one list in one array.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub array: &'a EntryArray,
    /// Their positions.
    pub start: u64,
    pub end: u64,
    /// The earliest time that is wanted, and the time before which those end.
    pub times: [Time; 2],
}

impl Run<'_> {
    pub const NONE: Self = Self { array: &NO_ENTRIES, start: 0, end: 0, times: [0; 2] };

    #[inline(always)]
    pub fn len(&self) -> u64 {
        self.end - self.start
    }

    /// Whether it may have entries that are too early, or with `is_end` too late.
    #[inline(always)]
    pub fn may_exceed(&self, is_end: bool) -> bool {
        let (earliest, latest) = self.array.times;
        if is_end { self.times[1] <= latest } else { self.times[0] > earliest }
    }

    /// Moves its start to a position, or with `is_end` its end. The start must be moved first.
    #[inline(always)]
    pub fn cut(&mut self, is_end: bool, position: u64) {
        self.start = select_unpredictable(is_end, self.start, position);
        self.end = select_unpredictable(is_end, position.max(self.start), self.end);
    }
}

/// Leaves in each run that is in memory only the entries with its times. `searches` is room for the work.
pub(crate) fn trim<'a>(runs: &mut [Run<'a>], searches: &mut Vec<Search<'a>>) {
    runs.chunks_mut(MOST_RUNS).for_each(|runs| trim_some(runs, searches));
}

#[inline(never)]
fn trim_some<'a>(runs: &mut [Run<'a>], searches: &mut Vec<Search<'a>>) {
    let mut offsets = [0; MOST_RUNS];
    let [tiny, short, long] = Subset::<MOST_RUNS>::sort(runs.len(), |at| {
        let (run @ Run { array, .. }, len) = (&runs[at], runs[at].len());
        let (bytes, (offset, in_page)) =
            (len as usize * array.packing.stride, array.place(run.start));
        offsets[at] = offset;
        let exceeds = |(steps, lines): (u32, usize)| {
            usize::from((len > in_page.min(1 << steps)) | (bytes > (lines - 1) * LINE_BYTES))
        };
        let is_doubtful = (bytes > 0) & (run.may_exceed(false) | run.may_exceed(true));
        select_unpredictable(is_doubtful, exceeds(TINY) + exceeds(SHORT), usize::MAX)
    });
    bisect::<{ TINY.0 }, { TINY.1 }>(runs, &offsets, &tiny);
    bisect::<{ SHORT.0 }, { SHORT.1 }>(runs, &offsets, &short);

    searches.clear();
    let ends = [false, true].map(|is_end| {
        let mut own = long.clone();
        own.retain(|at| runs[at].may_exceed(is_end));
        searches.extend(own.iter().map(|at| {
            let Run { array, start, end, times } = runs[at];
            Search::new(array, start..end, times[usize::from(is_end)])
        }));
        (own, is_end)
    });
    take_steps(searches);
    let mut found = searches.iter().map(Search::found);
    for (own, is_end) in &ends {
        own.iter().zip(&mut found).for_each(|(at, found)| runs[at].cut(*is_end, found));
    }
}

/// Trims `some` runs, which begin at these `offsets`. Each lies in one page and in so many `LINES`.
#[inline(never)]
fn bisect<const STEPS: u32, const LINES: usize>(
    runs: &mut [Run],
    offsets: &[usize; MOST_RUNS],
    some: &Subset<MOST_RUNS>,
) {
    for group in some.members().chunks(FETCHED_LINES / LINES) {
        let group = group.iter().map(|&at| usize::from(at) % MOST_RUNS);
        prefetch_all(group.clone(), |at, fetch| {
            fetch.add_lines::<LINES>(runs[at].array.bytes_of(offsets[at], runs[at].len()));
        });
        for at in group {
            let run = &mut runs[at];
            let kept = run.array.between::<STEPS>((offsets[at], run.len()), run.times);
            (run.start, run.end) = (run.start + kept.start, run.start + kept.end.max(kept.start));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::disk::loaded::Loaded;
    use crate::lists::array::Packing;

    /// An array of entries that are `stride` bytes wide and end with their times, in pages of so many.
    fn array_of(times: &[Time], stride: usize, page_entries: u64) -> EntryArray {
        let span = (*times.iter().min().unwrap(), *times.iter().max().unwrap());
        let packing = Packing {
            stride,
            page_entries,
            gap: 11,
            reciprocal: u64::MAX / page_entries + 1,
            time_word: 1,
            origin: span.0,
            ..Packing::plain(1)
        };
        let offset = |at: usize| at * stride + at / page_entries as usize * packing.gap;
        let memory = Loaded::filled(offset(times.len()), |bytes| {
            bytes.fill(0xff);
            for (at, time) in times.iter().enumerate() {
                bytes[offset(at) + 1..][..8].copy_from_slice(&time.abs_diff(span.0).to_le_bytes());
            }
        });
        let memory = Arc::new(memory.unwrap());
        EntryArray::new(&memory, &memory, packing, span)
    }

    proptest! {
        #[test]
        fn it_leaves_what_a_filter_would(
            lists in vec((prop_oneof![vec(any::<Time>(), 0..10), vec(any::<Time>(), 0..90)], any::<[Time; 2]>()), 1..20),
            shift in prop_oneof![0..64u32, 58..64u32],
            stride in prop_oneof![9..18usize, 9..80usize],
            page_entries in prop_oneof![8..40u64, Just(1 << 20)],
        ) {
            let (mut all, mut expected, mut bounds) = (vec![0], Vec::new(), Vec::new());
            for (own, times) in lists {
                let (mut own, times) = (Vec::from_iter(own.iter().map(|it| it >> shift)), times.map(|it| it >> u32::saturating_sub(shift, 1)));
                own.sort_unstable();
                let (start, end) = (all.len() as u64, (all.len() + own.len()) as u64);
                let kept = (start..).zip(&own).filter(|it| (times[0]..times[1]).contains(it.1));
                expected.push(Vec::from_iter(kept.map(|it| it.0)));
                bounds.push((start, end, times));
                all.extend(own);
            }
            let array = &array_of(&all, stride, page_entries);
            let mut runs = Vec::from_iter(bounds.iter().map(|&(start, end, times)| Run { array, start, end, times }));
            trim(&mut runs, &mut Vec::new());
            prop_assert!(runs.iter().all(|it| it.start <= it.end));
            prop_assert_eq!(Vec::from_iter(runs.iter().map(|it| Vec::from_iter(it.start..it.end))), expected);
        }
    }
}
