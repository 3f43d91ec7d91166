//! Decides when to *pack* the rows, which means moving them to frames with lower numbers, so that the
//! memory of a past peak goes back to the kernel.
//!
//! Only the memory above the last frame in use can be given back. After a restart, a backlog or a
//! removed pin, a few long-lived rows would hold the memory at its peak for good. So when the rows have
//! needed clearly less for a while, those above that need are copied into the free frames below it.

use std::ops::Range;

use crate::machine::{Frames, HUGE_PAGE_BYTES};

/// The number of frames that are needed is taken as the most that were in use during the present period
/// and the one before. A period is this many calls of [`Packing::next_step`].
const CALLS_A_PERIOD: u32 = 60;
/// Packing is due when it would give back more than the needed frames divided by this, and at least
/// `LEAST_GAIN_BYTES`.
const GAIN_SHARE: u32 = 32;
const LEAST_GAIN_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// One call looks at this many nodes at most.
const SLOTS_A_CALL: u32 = 1 << 17;

/// How many frames have been needed lately, and how far packing has come.
#[derive(Default)]
pub(super) struct Packing {
    calls: u32,
    /// The most frames that were in use, in the last period and in this one.
    peaks: [u32; 2],
    /// Packing goes on at this slot, if it has begun.
    next_slot: Option<u32>,
}

impl Packing {
    /// If a step of packing is due, returns the highest frame that rows should be in, and the slots whose
    /// rows to move now. `nodes` gives the number of slots.
    pub fn next_step(
        &mut self,
        frames: &Frames,
        is_crowded: bool,
        nodes: impl FnOnce() -> u32,
    ) -> Option<(u32, Range<u32>)> {
        let need = self.need(frames.used());
        let gain = frames.last().saturating_sub(need);
        let is_worth =
            gain > need / GAIN_SHARE && gain as usize * frames.row_bytes >= LEAST_GAIN_BYTES;
        // A store that is short of memory keeps some frames free on purpose, and will soon fill them,
        // so it is not packed.
        let first = self.next_slot.or((is_worth && !is_crowded).then_some(0))?;
        let nodes = nodes();
        let end = nodes.min(first.saturating_add(SLOTS_A_CALL));
        self.next_slot = (end < nodes).then_some(end);
        Some((need, first..end))
    }

    /// Notes how many frames are in use, and returns how many have been needed lately.
    fn need(&mut self, used: u32) -> u32 {
        self.calls = (self.calls + 1) % CALLS_A_PERIOD;
        let [before, now] = self.peaks;
        self.peaks = if self.calls == 0 { [now, used] } else { [before, now.max(used)] };
        self.peaks[0].max(self.peaks[1])
    }
}
