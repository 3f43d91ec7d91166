//! The seeds of a trainer's batches: passes over a pool of accounts, each in a new order.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::random::{Shuffle, derive};
use crate::{Graph, Node};

/// The accounts from which a trainer takes its seeds.
///
/// A pool may depend on what the cluster says, such as which accounts a partition owns. It then
/// travels in the trainer's log, at about a byte an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pool {
    /// These places in [`Pool::order`].
    Range(Range<u64>),
    /// Chosen places in that order, ascending, each as its distance from the one before.
    Gaps(Vec<u32>),
}

impl Pool {
    /// An order of all accounts that says nothing about their regions.
    pub fn order(graph: &Graph) -> Shuffle {
        Shuffle::new(graph.accounts(), !graph.spec().seed)
    }

    /// The places that fall to one of `among` trainers who share all accounts.
    pub fn share(graph: &Graph, rank: u32, among: u32) -> Range<u64> {
        let bound = |rank: u32| graph.accounts() * u64::from(rank) / u64::from(among);
        bound(rank)..bound(rank + 1)
    }

    /// The pool of these distinct places.
    pub fn of(mut places: Vec<u32>) -> Self {
        places.sort_unstable();
        for at in (1..places.len()).rev() {
            places[at] -= places[at - 1];
        }
        Self::Gaps(places)
    }
}

/// One trainer's batches.
#[derive(Clone, Debug)]
pub struct Seeds {
    order: Shuffle,
    places: Places,
    len: u64,
    batch_size: u64,
    key: u64,
}

#[derive(Clone, Debug)]
enum Places {
    From(u64),
    Listed(Vec<u32>),
}

impl Seeds {
    /// Batches of `batch_size` seeds, or of the whole pool if it is smaller. `key` is the trainer's
    /// own. `None` if the pool is empty or reaches beyond the graph's accounts.
    pub fn new(graph: &Graph, pool: &Pool, batch_size: u32, key: u64) -> Option<Self> {
        let (places, len, last) = match pool {
            Pool::Range(range) => (
                Places::From(range.start),
                range.end.checked_sub(range.start)?,
                range.clone().last()?,
            ),
            Pool::Gaps(gaps) => {
                let mut places = gaps.clone();
                for at in 1..places.len() {
                    places[at] = places[at].checked_add(places[at - 1])?;
                }
                let last = u64::from(*places.last()?);
                (Places::Listed(places), gaps.len() as u64, last)
            }
        };
        let batch_size = u64::from(batch_size).clamp(1, len);
        (last < graph.accounts()).then(|| Self {
            order: Pool::order(graph),
            places,
            len,
            batch_size,
            key,
        })
    }

    /// A pass leaves out what does not fill a batch.
    pub fn batches_per_pass(&self) -> u64 {
        self.len / self.batch_size
    }

    /// The seeds of the batch with this number.
    pub fn ids(&self, graph: &Graph, batch: u64) -> Vec<i64> {
        let per_pass = self.batches_per_pass();
        let pass = Shuffle::new(self.len, derive(self.key, batch / per_pass));
        let first = batch % per_pass * self.batch_size;
        (first..first + self.batch_size)
            .map(|turn| match &self.places {
                Places::From(start) => start + pass.at(turn),
                Places::Listed(places) => u64::from(places[pass.at(turn) as usize]),
            })
            .map(|place| graph.id(Node(self.order.at(place))))
            .collect()
    }

    /// The random seed of that batch's draws.
    pub fn seed(&self, batch: u64) -> u64 {
        derive(!self.key, batch)
    }
}
