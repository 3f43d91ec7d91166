//! Which entries of a list a sample takes: the draw named `floyd-mix-1`.
//!
//! It is a pure function of the seed, the node's id, its degree and the fanout, and it never changes.
//! `docs/draw.md` states it for other implementations, with test vectors.

use std::collections::HashSet;
use std::hint::select_unpredictable;

use foldhash::fast::RandomState;

use shoal_types::{Fanout, NodeId, mix};

/// The name by which users ask for this draw.
pub const NAME: &str = "floyd-mix-1";

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Up to this many positions, looking through them all is quicker than keeping a set.
const SCAN_LIMIT: usize = 64;

/// Appends the `min(fanout, degree)` distinct positions drawn from a list, in the order drawn.
#[inline]
pub fn positions(seed: u64, id: NodeId, degree: u64, fanout: Fanout, out: &mut Vec<u64>) {
    let start = out.len();
    out.resize(start + degree.min(fanout.0.into()) as usize, 0);
    fill(seed, id, degree, &mut out[start..]);
}

/// Draws as many positions as `out` holds, which is no more than the degree.
#[inline(always)]
pub(crate) fn fill(seed: u64, id: NodeId, degree: u64, out: &mut [u64]) {
    let first_last = degree - out.len() as u64;
    if first_last == 0 {
        return out.iter_mut().zip(0..).for_each(|(place, position)| *place = position);
    }
    let mut state = mix(mix(seed.wrapping_add(GOLDEN)) ^ id.0 as u64);
    let mut up_to = |last: u64| {
        state = state.wrapping_add(GOLDEN);
        ((u128::from(mix(state)) * u128::from(last + 1)) >> 64) as u64
    };
    // Floyd's algorithm: a position drawn twice is replaced by the one that has just come in range.
    if out.len() <= SCAN_LIMIT {
        // Two 64-bit sets record the low six bits of the positions taken, and the next six. For a
        // short list they are exact, which avoids an unpredictable branch on whether a position
        // repeats. For a longer one they rule out nearly every repeat.
        let bits = |position: u64| (1_u64 << (position % 64), 1_u64 << (position / 64 % 64));
        let (mut low, mut high) = (0, 0);
        for at in 0..out.len() {
            let last = first_last + at as u64;
            let pick = up_to(last);
            let mut repeats = (low & bits(pick).0 != 0) & (high & bits(pick).1 != 0);
            if u64::from(repeats) * degree > 64 {
                repeats = is_among(pick, &out[..at]);
            }
            out[at] = select_unpredictable(repeats, last, pick);
            (low, high) = (low | bits(out[at]).0, high | bits(out[at]).1);
        }
    } else {
        let mut taken = HashSet::with_capacity_and_hasher(out.len(), RandomState::default());
        for (place, last) in out.iter_mut().zip(first_last..) {
            *place = Some(up_to(last)).filter(|pick| !taken.contains(pick)).unwrap_or(last);
            taken.insert(*place);
        }
    }
}

#[cold]
fn is_among(position: u64, taken: &[u64]) -> bool {
    taken.contains(&position)
}
