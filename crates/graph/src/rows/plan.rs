//! Fetches scattered rows from a slow disk with fewer reads.
//!
//! Rewritten rows lie on disk in the order in which they were written. Among the few hundred that a reader
//! needs next, hardly two are close enough for one read to fetch both. Among the few thousand that it has
//! asked for, most are. So a [`Plan`] divides all of those into *runs* of rows that lie close together. The
//! runs are read in the order in which the reader first needs them, and their other rows are kept for later.
//! The reader thus gets rows steadily, and its client does not take the server for dead.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::disk::scattered::{MAX_RUN_BYTES, SLOW_GAP_BYTES};

/// A process has at most this many plans. The rows of each take up to 4 MiB, which comes out of the
/// server's reserve of memory. A reader that gets no plan reads its rows in order.
const MAX_PLANS: usize = 4;
static PLANS: AtomicUsize = AtomicUsize::new(0);

/// One step reads at most this many runs.
const RUNS_PER_STEP: usize = 32;

pub(super) struct Plan {
    /// The run of each row.
    runs: Vec<usize>,
    /// For each run, whether an earlier step has read it.
    is_read: Vec<bool>,
}

impl Plan {
    /// A plan for the rows at these locations, if it saves a quarter of their reads and there is room for it.
    pub fn new(locations: impl Iterator<Item = u64>, cell_bytes: usize) -> Option<Self> {
        let mut sorted = Vec::from_iter(locations.zip(0..));
        sorted.sort_unstable();
        let (mut runs, mut count, mut current) = (vec![0; sorted.len()], 0, None);
        for (location, row) in sorted {
            let start = location.wrapping_mul(cell_bytes as u64);
            let end = start + cell_bytes as u64;
            let joined = current.filter(|&(first, last)| {
                start <= last + SLOW_GAP_BYTES && end <= first + MAX_RUN_BYTES
            });
            count += usize::from(joined.is_none());
            (runs[row], current) = (count - 1, Some((joined.map_or(start, |it| it.0), end)));
        }
        let enter = |plans| (plans < MAX_PLANS).then_some(plans + 1);
        (4 * count <= 3 * runs.len() && PLANS.fetch_update(Relaxed, Relaxed, enter).is_ok())
            .then(|| Self { runs, is_read: vec![false; count] })
    }

    /// The next step for a reader that has reached the row `next`. Returns for each row whether to read it
    /// now, and the row that the reader can then go on to.
    pub fn step(&mut self, next: usize) -> (Vec<bool>, usize) {
        let (mut is_due, mut due, mut end) = (vec![false; self.is_read.len()], 0, next);
        for &run in &self.runs[next..] {
            if !self.is_read[run] {
                if due == RUNS_PER_STEP {
                    break;
                }
                (self.is_read[run], is_due[run], due) = (true, true, due + 1);
            }
            end += 1;
        }
        (self.runs.iter().map(|&run| is_due[run]).collect(), end)
    }
}

impl Drop for Plan {
    fn drop(&mut self) {
        PLANS.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_row_is_read_once_and_in_time_and_close_rows_share_a_read() {
        let scattered = |span: u64| (0..4000).map(move |at| crate::mix(at) % span);
        assert!(Plan::new(scattered(10_000_000), 1040).is_none());
        let mut plan = Plan::new(scattered(60_000), 1040).unwrap();
        let (mut reads, mut next, mut steps) = (vec![0; 4000], 0, 0);
        while next < reads.len() {
            let is_due;
            (is_due, next) = plan.step(next);
            reads.iter_mut().zip(is_due).for_each(|(reads, is_due)| *reads += u8::from(is_due));
            assert!(reads[..next].iter().all(|&reads| reads == 1));
            steps += 1;
        }
        assert!(steps * RUNS_PER_STEP < 800);
    }
}
