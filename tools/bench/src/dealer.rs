//! Divides each step's seeds among the trainers in a balanced phase, in which slow trainers get fewer.
//! It runs in the conductor.
//!
//! `shoal_balance` decides how many seeds each trainer gets and from whom. As in the PyTorch loaders, it goes by the
//! last step that all have completed when a batch is asked for. But a trainer here knows only its own seeds, so they are
//! exchanged through the conductor. When a trainer arrives at the barrier, it sends those that it could be relieved of
//! in the step that the meeting lets begin (its *spare* seeds).

use std::collections::BTreeMap;

use shoal_balance::{Balancer, Place, bounds, pieces};

use crate::link::{Fetched, Hand};
use crate::logs::Deal;
use crate::plan::{BATCH_SIZE, IN_FLIGHT};

/// The seeds of its own batch that a trainer keeps in any case.
pub(crate) fn always_kept() -> usize {
    *bounds(BATCH_SIZE).start() as usize
}

pub(crate) struct Dealer {
    balancer: Balancer,
    places: Vec<Place>,
    /// What each trainer has reported about the steps that not all have completed.
    fetched: BTreeMap<u64, Vec<Option<Fetched>>>,
}

impl Dealer {
    pub(crate) fn new(homes: &[Option<u32>]) -> Self {
        Self {
            balancer: Balancer::new(homes.len(), BATCH_SIZE, IN_FLIGHT as u32),
            places: homes.iter().map(|&home| Place { home, local: Vec::new() }).collect(),
            fetched: BTreeMap::new(),
        }
    }

    /// Notes that a trainer has its batch for `step`.
    pub(crate) fn arrive(&mut self, rank: u32, step: u64, fetched: Fetched) {
        let ranks = self.places.len();
        self.places[rank as usize].local.clone_from(&fetched.local_partitions);
        self.fetched.entry(step).or_insert_with(|| vec![None; ranks])[rank as usize] =
            Some(fetched);
    }

    /// Call this when all trainers have completed `step`, so that step `step + IN_FLIGHT` may begin.
    /// Returns how that later step's seeds are divided, for the log, and what to tell each trainer.
    pub(crate) fn meet(&mut self, step: u64) -> (Deal, Vec<Hand>) {
        let ranks = self.places.len();
        let fetched = self.fetched.remove(&step).unwrap_or_else(|| vec![None; ranks]);
        let reports = fetched.iter().map(|fetched| Some(fetched.as_ref()?.report));
        self.balancer.observe(&Vec::from_iter(reports));
        let sizes = self.balancer.sizes();
        let mut deal = pieces(&sizes, BATCH_SIZE, &self.places);
        let hands = deal.iter_mut().enumerate().map(|(rank, pieces)| {
            // The spare seeds of a trainer that has been lost are left out.
            pieces.retain(|it| it.of as usize == rank || fetched[it.of as usize].is_some());
            let mut taken = Vec::new();
            for piece in pieces.iter().skip(1) {
                let spare = fetched[piece.of as usize].iter().flat_map(|it| &it.spare);
                taken.extend(
                    spare.skip(piece.seeds.start as usize - always_kept()).take(piece.seeds.len()),
                );
            }
            Hand { kept: sizes[rank].min(BATCH_SIZE), taken }
        });
        let hands = hands.collect();
        (deal, hands)
    }
}

#[cfg(test)]
mod tests {
    use shoal_balance::Report;

    use super::*;

    #[test]
    fn trainers_are_handed_the_seeds_that_the_log_says() {
        let batch = |rank: u32, step: u64| {
            let first = (step as i64 * 3 + i64::from(rank)) * i64::from(BATCH_SIZE);
            Vec::from_iter(first..first + i64::from(BATCH_SIZE))
        };
        let mut dealer = Dealer::new(&[None; 3]);
        let even = Hand { kept: BATCH_SIZE, taken: Vec::new() };
        let mut hands = vec![vec![even; 3]; IN_FLIGHT as usize];
        for step in 0..20 {
            for (rank, hand) in (0..).zip(&hands[step as usize]) {
                let seeds = hand.kept + hand.taken.len() as u32;
                let fetch_s = f64::from(seeds * if rank == 1 { 3 } else { 1 });
                let report = Report { seeds, fetch_s, train_s_per_seed: 0.0 };
                let spare = batch(rank, step + IN_FLIGHT).split_off(always_kept());
                dealer.arrive(rank, step, Fetched { report, local_partitions: Vec::new(), spare });
            }
            let (deal, next) = dealer.meet(step);
            for ((rank, pieces), hand) in (0..).zip(deal).zip(&next) {
                let logged = pieces.into_iter().flat_map(|piece| {
                    let of = batch(piece.of, step + IN_FLIGHT);
                    piece.seeds.map(move |at| of[at as usize])
                });
                let own = &batch(rank, step + IN_FLIGHT)[..hand.kept as usize];
                assert_eq!(Vec::from_iter(logged), [own, &hand.taken].concat());
            }
            hands.push(next);
        }
        assert!(hands[20][1].kept < BATCH_SIZE / 2);
    }
}
