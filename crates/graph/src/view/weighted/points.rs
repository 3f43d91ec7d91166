//! The random numbers of the draw, and the draw from a list whose weights are all at hand.

use wide::i64x4;

use crate::draw::GOLDEN;
use crate::lists::weights::Units;
use crate::{NodeId, mix};

/// The most entries that are drawn from without a search, and how many of those are compared at once.
pub(super) const FEW: usize = 128;
const LANES: usize = 4;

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

    /// Appends up to `count` positions of a list with these weights, which it overwrites.
    #[inline]
    pub fn draw_among(&mut self, weights: &mut [Units], count: u64, out: &mut Vec<u64>) {
        let (sum, bits) =
            weights.iter().fold((0, 0), |(sum, bits): (Units, Units), it| (sum + it, bits | it));
        let shift = bits.trailing_zeros().min(Units::BITS - 1);
        match i64::try_from(sum >> shift) {
            Ok(sum) if weights.len() <= FEW => {
                self.draw_among_few((weights, shift), sum, count, out)
            }
            _ => self.draw_by_tree(weights, sum, count, out),
        }
    }

    /// Every weight is a multiple of `1 << shift`. Leaving those bits out of them and of the points changes no pick, and
    /// the running sums then fit in the lanes of vector registers.
    #[inline(never)]
    fn draw_among_few(
        &mut self,
        (weights, shift): (&[Units], u32),
        mut left: i64,
        count: u64,
        out: &mut Vec<u64>,
    ) {
        let (mut all, mut sum) = ([0; FEW], 0);
        for (end, weight) in all.iter_mut().zip(weights) {
            sum += (weight >> shift) as i64;
            *end = sum;
        }
        let ends = &mut all[..weights.len().next_multiple_of(LANES)];
        ends[weights.len()..].fill(left);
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
            let weight = (weights[position] >> shift) as i64;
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
