//! The memory that a replica takes, and when a fold is worth its cost.
//!
//! What was written since the base takes more room than it will once it is folded in. A fold costs as
//! much as the base is large, so it waits until that is a share of the base: each byte written then pays
//! for a constant number of bytes rewritten. The share is smaller when memory nears its *goal*, which is
//! 1.25 times the rows and 8 bytes an entry.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::Replica;
use crate::delta::lists::Tails;
use crate::delta::rows::RowIndex;
use crate::retention::TICK_LIMIT;
use crate::settled::Stale;
use crate::state::State;

/// No fold is worth its fsyncs for less than this.
const LEAST_FOLD_BYTES: u64 = 8 << 20;

/// A fold is due when the delta is this many hundredths of the files that it would replace.
const FOLD_PERCENT: Range<u64> = 35..55;

/// Written rows add nothing to the time of opening, so in that they count for this many times less.
const ROW_DISCOUNT: u64 = 4;

/// Opening replays the delta, and this much of it takes a few seconds. Only a base over
/// `LARGEST_AMPLIFICATION` times as large may have more, so that the cost of folds stays proportional.
const REPLAY_BYTES: u64 = 512 << 20;
const LARGEST_AMPLIFICATION: u64 = 16;

/// A fold is due as well at this many hundredths of the goal, which leaves it time to finish...
const GOAL_PERCENT: Range<u64> = 90..98;
/// ...provided that what was written is this many hundredths of the rest. Some graphs never meet the goal.
const CROWDED_PERCENT: Range<u64> = 20..28;

/// The memory that reads of recent epochs use.
pub(super) struct Footprint {
    /// What there was after the last fold.
    base: u64,
    /// The delta, and the rows since unless they are being settled.
    written: u64,
    goal: u64,
}

impl Footprint {
    pub fn of(state: &State) -> Self {
        let (base, nodes) = (&*state.base, u64::from(state.tally.nodes));
        let of_nodes = nodes * (Tails::NODE_BYTES + RowIndex::NODE_BYTES + Stale::NODE_BYTES);
        let cell_bytes = base.cells.bytes as u64;
        let (rows, written_row_bytes) = if state.settled.is_copy(base) {
            (nodes - u64::from(base.layout.imported) + state.settled.waiting, 0)
        } else {
            (state.delta.current_in_base.into(), written_row_bytes(state))
        };
        Self {
            base: base.hot_bytes + rows * cell_bytes + of_nodes,
            written: state.delta_bytes + written_row_bytes,
            goal: nodes * base.schema.row_bytes() as u64 * 5 / 4 + state.tally.entries * 8,
        }
    }

    pub fn bytes(&self) -> u64 {
        self.base + self.written
    }
}

impl Replica {
    pub(super) fn is_fold_due(&self, state: &State) -> bool {
        let (base, memory) = (&*state.base, Footprint::of(state));
        let most = REPLAY_BYTES.max(base.bytes / LARGEST_AMPLIFICATION);
        let is_large = state.delta_bytes + written_row_bytes(state) / ROW_DISCOUNT
            >= self.share(base.bytes, FOLD_PERCENT).clamp(LEAST_FOLD_BYTES, most);
        let is_crowded = memory.bytes() >= self.share(memory.goal, GOAL_PERCENT)
            && memory.written
                >= self.share(memory.base, CROWDED_PERCENT).max(ROW_DISCOUNT * LEAST_FOLD_BYTES);
        is_large || is_crowded || state.applied.0 - base.layout.epoch.0 > u64::from(TICK_LIMIT / 4)
    }

    /// Each folder takes its own value in a range, so that replicas written to alike do not all fold at once.
    fn share(&self, bytes: u64, percent: Range<u64>) -> u64 {
        let own = xxh3_64(self.folder.dir.as_os_str().as_encoded_bytes()) % 100;
        bytes / 10_000 * (percent.start * 100 + (percent.end - percent.start) * own)
    }
}

fn written_row_bytes(state: &State) -> u64 {
    let base = &*state.base;
    u64::from(state.tally.versions - base.layout.tally.versions) * base.cells.bytes as u64
}
