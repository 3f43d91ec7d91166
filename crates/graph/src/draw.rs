//! Which entries of a list a sample takes: the draw named `floyd-mix-1`.
//!
//! It is a pure function of the random seed, the node's id, its degree and the fanout, and it never
//! changes. `docs/draw.md` states it for other implementations, with test vectors.

use std::collections::HashSet;

use foldhash::fast::RandomState;

use shoal_types::{Fanout, NodeId, mix};
use wide::u32x16;

/// The name by which users ask for this draw.
pub const NAME: &str = "floyd-mix-1";

pub(crate) const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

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
fn fill(seed: u64, id: NodeId, degree: u64, out: &mut [u64]) {
    let first_last = degree - out.len() as u64;
    if first_last == 0 {
        return out.iter_mut().zip(0..).for_each(|(place, position)| *place = position);
    }
    let mut state = mix(mix(seed.wrapping_add(GOLDEN)) ^ id.0 as u64);
    let mut up_to = |last: u64| {
        state = state.wrapping_add(GOLDEN);
        ((u128::from(mix(state)) * u128::from(last + 1)) >> 64) as u64
    };
    // This is Floyd's algorithm. Each step draws from a range that is one longer than the last. If the
    // position has been drawn before, the range's new last position is taken instead.
    let (scans, mut taken) =
        (out.len() <= SCAN_LIMIT, HashSet::with_hasher(RandomState::default()));
    for (at, last) in (0..out.len()).zip(first_last..) {
        let pick = up_to(last);
        let repeats = if scans { out[..at].contains(&pick) } else { taken.contains(&pick) };
        out[at] = if repeats { last } else { pick };
        taken.extend((!scans).then_some(out[at]));
    }
}

/// How many lists [`fill_side_by_side`] draws from at once.
pub(crate) const LANES: usize = 16;

/// Makes the same draws as [`fill`] from [`LANES`] lists at once, which the compiler does in vector
/// registers.
///
/// Each list has a random seed, an id and a degree. `out[i][list]` becomes its `i`th position, if it
/// has that many. The time grows with the square of the fanout, which is the length of `out`.
#[inline(never)]
pub(crate) fn fill_side_by_side(
    seeds: &[u64; LANES],
    ids: &[u64; LANES],
    degrees: &[u32; LANES],
    out: &mut [[u32; LANES]],
) {
    let fanout = out.len() as u32;
    let (mut states, mut lasts) = ([0; LANES], [0; LANES]);
    for lane in 0..LANES {
        states[lane] = mix(mix(seeds[lane].wrapping_add(GOLDEN)) ^ ids[lane]);
        lasts[lane] = degrees[lane].saturating_sub(fanout);
    }
    // A list that is no longer than the fanout is taken in order, as if every pick were a repeat.
    let is_whole = u32x16::new(lasts).simd_eq(u32x16::splat(0));
    for at in 0..out.len() {
        let mut picks = [0; LANES];
        for lane in 0..LANES {
            states[lane] = states[lane].wrapping_add(GOLDEN);
            // This is the upper half of a product of 128 bits, made from two of 64.
            let (random, range) = (mix(states[lane]), u64::from(lasts[lane] + 1));
            let low = (random & u64::from(u32::MAX)) * range;
            picks[lane] = (((random >> 32) * range + (low >> 32)) >> 32) as u32;
        }
        let (picks, mut repeats) = (u32x16::new(picks), is_whole);
        for taken in &out[..at] {
            repeats |= picks.simd_eq(u32x16::new(*taken));
        }
        out[at] = repeats.select(u32x16::new(lasts), picks).to_array();
        lasts = lasts.map(|last| last + 1);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn side_by_side_the_draws_are_the_same(
            seeds: [u64; LANES],
            ids: [u64; LANES],
            degrees in prop::array::uniform16(prop_oneof![0..70u32, any::<u32>(), Just(u32::MAX)]),
            fanout in 0..40usize,
        ) {
            let mut together = vec![[0; LANES]; fanout];
            fill_side_by_side(&seeds, &ids, &degrees, &mut together);
            for lane in 0..LANES {
                let (id, mut alone) = (NodeId(ids[lane] as i64), Vec::new());
                positions(seeds[lane], id, degrees[lane].into(), Fanout(fanout as u32), &mut alone);
                let drawn = together.iter().take(alone.len()).map(|it| u64::from(it[lane]));
                prop_assert_eq!(Vec::from_iter(drawn), alone);
            }
        }
    }
}
