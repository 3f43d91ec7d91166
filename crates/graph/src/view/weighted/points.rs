//! The random numbers of the draw, and the draw from a list whose weights are all at hand.

use wide::i64x4;

use crate::draw::GOLDEN;
use crate::lists::weights::{TOO_LARGE, Units, WHOLE};
use crate::{NodeId, mix};

/// The most entries that are drawn from without a search, and how many of those are compared at once.
pub(super) const FEW: usize = 128;
const LANES: usize = 4;

/// The weights of a short list, each divided by a power of two of which all are multiples. That changes no pick, since
/// rounding a point down twice is the same as doing so once.
pub(super) struct Few {
    len: usize,
    /// The bits of the weights as they are stored.
    floats: [u32; FEW],
    weights: [i64; FEW],
    ends: [i64; FEW + LANES],
}

impl Default for Few {
    fn default() -> Self {
        Self { len: 0, floats: [0; _], weights: [0; _], ends: [0; _] }
    }
}

impl Few {
    /// The most by which the exponents may differ, if the sum of [`FEW`] floats is to fit.
    const EXPONENTS: u32 = i64::BITS - 1 - f32::MANTISSA_DIGITS - FEW.ilog2();

    /// Takes the floats that `read` stores and counts, unless it has none, or they need rounding or more than 63 bits.
    #[inline(always)]
    pub fn take_floats(&mut self, read: impl FnOnce(&mut [u32; FEW]) -> Option<usize>) -> bool {
        let Some(len) = read(&mut self.floats) else { return false };
        let floats = self.floats[..len].iter().map(|it| it & (u32::MAX >> 1));
        // A zero wraps around, and so is not the least.
        let (below, most) = (floats.clone())
            .fold((u32::MAX, 0), |(below, most), it| (below.min(it.wrapping_sub(1)), most.max(it)));
        let (least, most) = (below.wrapping_add(1) >> 23, most >> 23);
        if least < WHOLE || most >= TOO_LARGE || most - least > Self::EXPONENTS {
            return false;
        }
        for (weight, bits) in self.weights.iter_mut().zip(floats) {
            let mantissa = bits & 0x7f_ffff | u32::from(bits > 0) << 23;
            *weight = i64::from(mantissa).wrapping_shl((bits >> 23).wrapping_sub(least));
        }
        self.len = len;
        true
    }
}

pub(super) struct Points(u64);

impl Points {
    #[inline(always)]
    pub fn new(seed: u64, id: NodeId) -> Self {
        Self(mix(mix(seed.wrapping_add(GOLDEN)) ^ id.0 as u64))
    }

    /// The next point within this much weight.
    #[inline(always)]
    pub fn below(&mut self, weight: Units) -> Units {
        self.0 = self.0.wrapping_add(GOLDEN);
        let random = Units::from(mix(self.0));
        random * (weight >> 64) + ((random * Units::from(weight as u64)) >> 64)
    }

    /// Appends up to `count` positions of a list with these weights, which it overwrites. `few` is working memory.
    #[inline]
    pub fn draw_among(
        &mut self,
        (weights, few): (&mut [Units], &mut Few),
        count: u64,
        out: &mut Vec<u64>,
    ) {
        let (sum, bits) =
            weights.iter().fold((0, 0), |(sum, bits): (Units, Units), it| (sum + it, bits | it));
        let shift = bits.trailing_zeros().min(Units::BITS - 1);
        if weights.len() > FEW || i64::try_from(sum >> shift).is_err() {
            return self.draw_by_tree(weights, sum, count, out);
        }
        few.len = weights.len();
        few.weights.iter_mut().zip(weights).for_each(|(own, it)| *own = (*it >> shift) as i64);
        self.draw_among_few(few, count, out);
    }

    /// The same for a short list. Its running sums fit in the lanes of vector registers.
    #[inline(never)]
    pub fn draw_among_few(&mut self, few: &mut Few, count: u64, out: &mut Vec<u64>) {
        let (weights, mut left) = (&few.weights[..few.len], 0);
        for (end, weight) in few.ends.iter_mut().zip(weights) {
            left += weight;
            *end = left;
        }
        few.ends[few.len..][..LANES].fill(left);
        let ends = &mut few.ends[..few.len.next_multiple_of(LANES)];
        let groups = ends.as_chunks_mut::<LANES>().0;
        for _ in 0..count {
            if left == 0 {
                return;
            }
            let point = i64x4::splat(self.below(Units::from(left as u64)) as i64);
            // A comparison gives -1 where it holds.
            let later =
                groups.iter().fold(i64x4::splat(0), |sum, &it| sum + i64x4::new(it).simd_gt(point));
            let position = (groups.len() * LANES)
                .wrapping_add_signed(later.to_array().iter().sum::<i64>() as isize);
            let weight = weights[position];
            for group in &mut *groups {
                let ends = i64x4::new(*group);
                *group = (ends - (ends.simd_gt(point) & i64x4::splat(weight))).to_array();
            }
            left -= weight;
            out.push(position as u64);
        }
    }

    /// It makes the weights a Fenwick tree.
    fn draw_by_tree(
        &mut self,
        weights: &mut [Units],
        mut left: Units,
        count: u64,
        out: &mut Vec<u64>,
    ) {
        let len = weights.len();
        for at in (0..len).filter(|at| at | (at + 1) < len) {
            weights[at | (at + 1)] += weights[at];
        }
        for _ in 0..count {
            if left == 0 {
                return;
            }
            let (mut point, mut position, mut weight) = (self.below(left), 0, left);
            for step in (0..=len.ilog2()).rev().map(|bit| 1 << bit) {
                match weights.get(position + step - 1) {
                    Some(&sum) if sum <= point => {
                        (point, position, weight) = (point - sum, position + step, weight - sum)
                    }
                    Some(&sum) => weight = sum,
                    None => {}
                }
            }
            let sums = std::iter::successors(Some(position), |at| Some(at | (at + 1)));
            sums.take_while(|&at| at < len).for_each(|at| weights[at] -= weight);
            left -= weight;
            out.push(position as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::lists::weights::units;

    proptest! {
        #[test]
        fn floats_give_the_picks_that_their_units_give(
            all in prop::collection::vec((0..5, 0..1_u32 << 23, any::<u32>()), 0..=FEW),
            (least, range) in (95..140_u32, 1..36_u32),
            (seed, count) in (any::<u64>(), 0..20_u64),
        ) {
            let bits = |&(kind, fraction, it): &(i32, u32, u32)| match kind {
                0 => it & 1 << 31,
                1 => (least + range - 1) << 23 | 0x7f_ffff,
                _ => (least + it % range) << 23 | fraction,
            };
            let (floats, few) = (Vec::from_iter(all.iter().map(bits)), &mut Few::default());
            let is_taken = few.take_floats(|room| {
                room[..floats.len()].copy_from_slice(&floats);
                Some(floats.len())
            });
            let has_weight = floats.iter().any(|it| it << 1 > 0);
            prop_assert!(is_taken || least < WHOLE || range > 33 || !has_weight);
            if is_taken {
                let mut weights = Vec::from_iter(floats.iter().map(|&it| units(f32::from_bits(it))));
                let (sum, mut drawn, mut expected) = (weights.iter().sum(), Vec::new(), Vec::new());
                Points(seed).draw_among_few(few, count, &mut drawn);
                Points(seed).draw_by_tree(&mut weights, sum, count, &mut expected);
                prop_assert_eq!(drawn, expected);
            }
        }
    }
}
