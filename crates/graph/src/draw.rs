//! Which entries of a list a sample takes: the draw named `floyd-mix-1`.
//!
//! It is a pure function of the seed, the node's id, its degree and the fanout, and it never changes.
//! `docs/draw.md` states it for other implementations, with test vectors.

use std::collections::HashSet;

/// The name by which users ask for this draw.
pub const NAME: &str = "floyd-mix-1";

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Up to this many positions, looking through them all is quicker than keeping a set.
const SCAN_LIMIT: u64 = 64;

/// How many entries of each list a hop takes, at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Fanout(pub u32);

impl Fanout {
    /// Every entry: what users write as `-1`.
    pub const ALL: Self = Self(u32::MAX);
}

/// SplitMix64's finaliser: a bijection in which every bit moves every other.
#[inline]
pub fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// Appends the `min(fanout, degree)` distinct positions drawn from a list, in the order drawn.
#[inline]
pub fn positions(seed: u64, id: crate::NodeId, degree: u64, fanout: Fanout, out: &mut Vec<u64>) {
    let count = u64::from(fanout.0);
    if degree <= count {
        return out.extend(0..degree);
    }
    let mut state = mix(mix(seed.wrapping_add(GOLDEN)) ^ id.0 as u64);
    let mut up_to = |last: u64| {
        state = state.wrapping_add(GOLDEN);
        ((u128::from(mix(state)) * u128::from(last + 1)) >> 64) as u64
    };
    // Floyd's algorithm: a position drawn twice is replaced by the one that has just come in range.
    if count <= SCAN_LIMIT {
        let start = out.len();
        for last in degree - count..degree {
            let pick = up_to(last);
            out.push(if out[start..].contains(&pick) { last } else { pick });
        }
    } else {
        let mut taken = HashSet::with_capacity(count as usize);
        for last in degree - count..degree {
            let pick = Some(up_to(last)).filter(|pick| !taken.contains(pick)).unwrap_or(last);
            taken.insert(pick);
            out.push(pick);
        }
    }
}
