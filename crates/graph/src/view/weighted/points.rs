//! The random numbers of the draw, and the draw from a list whose weights are all at hand.

use crate::draw::GOLDEN;
use crate::lists::weights::Units;
use crate::{NodeId, mix};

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

    /// Appends up to `count` positions of a list with these weights. It makes them a Fenwick tree.
    pub fn draw_among(&mut self, mut weights: Vec<Units>, count: u64, out: &mut Vec<u64>) {
        let (mut left, len): (Units, _) = (weights.iter().sum(), weights.len());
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
