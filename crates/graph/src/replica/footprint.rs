//! The memory that a replica takes, and when a fold is worth its cost.
//!
//! What was written since the base takes more room than it will once it is folded in. A fold costs as
//! much as the base is large, so it waits until that is a share of the base: each byte written then pays
//! for a constant number of bytes rewritten.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::Replica;
use crate::delta::lists::Tails;
use crate::retention::TICK_LIMIT;
use crate::state::State;

/// No fold is worth its fsyncs for less than this.
const LEAST_FOLD_BYTES: u64 = 8 << 20;

/// A fold is due when the delta is this many hundredths of the files that it would replace.
const FOLD_PERCENT: Range<u64> = 35..55;

/// Opening replays the delta, and this much of it takes a few seconds. Only a base over
/// `LARGEST_AMPLIFICATION` times as large may have more, so that the cost of folds stays proportional.
const REPLAY_BYTES: u64 = 512 << 20;
const LARGEST_AMPLIFICATION: u64 = 16;

/// The memory that reads of recent epochs use, apart from rows.
pub(super) fn list_bytes(state: &State) -> u64 {
    state.base.hot_bytes + u64::from(state.tally.nodes) * Tails::NODE_BYTES + state.delta_bytes
}

impl Replica {
    pub(super) fn is_fold_due(&self, state: &State) -> bool {
        let base = &*state.base;
        let most = REPLAY_BYTES.max(base.bytes / LARGEST_AMPLIFICATION);
        let is_large =
            state.delta_bytes >= self.share(base.bytes, FOLD_PERCENT).clamp(LEAST_FOLD_BYTES, most);
        is_large || state.applied.0 - base.layout.epoch.0 > u64::from(TICK_LIMIT / 4)
    }

    /// Each folder takes its own value in a range, so that replicas written to alike do not all fold at once.
    fn share(&self, bytes: u64, percent: Range<u64>) -> u64 {
        let own = xxh3_64(self.folder.dir.as_os_str().as_encoded_bytes()) % 100;
        bytes / 10_000 * (percent.start * 100 + (percent.end - percent.start) * own)
    }
}
