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
    /// Groups of chosen places in that order. A batch takes all its seeds from one group. Each group
    /// is ascending, with each place given as its distance from the one before.
    Gaps(Vec<Vec<u32>>),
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
    pub fn of(places: Vec<u32>) -> Self {
        Self::of_groups([places])
    }

    /// The pool of these distinct places, in which each batch is from one of the groups.
    pub fn of_groups(groups: impl IntoIterator<Item = Vec<u32>>) -> Self {
        let to_gaps = |mut places: Vec<u32>| {
            places.sort_unstable();
            for at in (1..places.len()).rev() {
                places[at] -= places[at - 1];
            }
            places
        };
        Self::Gaps(groups.into_iter().map(to_gaps).collect())
    }
}

/// One trainer's batches.
#[derive(Clone, Debug)]
pub struct Seeds {
    order: Shuffle,
    groups: Vec<Places>,
    /// How many batches of a pass come from each group and those before it.
    batches_through: Vec<u64>,
    batch_size: u64,
    key: u64,
}

#[derive(Clone, Debug)]
enum Places {
    Range(Range<u64>),
    Listed(Vec<u32>),
}

impl Places {
    fn from_gaps(gaps: &[u32]) -> Option<Self> {
        let mut places = gaps.to_vec();
        for at in 1..places.len() {
            places[at] = places[at].checked_add(places[at - 1])?;
        }
        Some(Self::Listed(places))
    }

    fn len(&self) -> u64 {
        match self {
            Self::Range(range) => range.end.saturating_sub(range.start),
            Self::Listed(places) => places.len() as u64,
        }
    }

    fn at(&self, index: u64) -> u64 {
        match self {
            Self::Range(range) => range.start + index,
            Self::Listed(places) => places[index as usize].into(),
        }
    }
}

impl Seeds {
    /// Batches of `batch_size` seeds, or of the pool's largest group if that is smaller. `key` is
    /// the trainer's own. `None` if the pool is empty or reaches beyond the graph's accounts.
    pub fn new(graph: &Graph, pool: &Pool, batch_size: u32, key: u64) -> Option<Self> {
        let groups: Vec<Places> = match pool {
            Pool::Range(range) => vec![Places::Range(range.clone())],
            Pool::Gaps(groups) => {
                groups.iter().map(|gaps| Places::from_gaps(gaps)).collect::<Option<_>>()?
            }
        };
        for group in &groups {
            group.len().checked_sub(1).filter(|&last| group.at(last) < graph.accounts())?;
        }
        let batch_size = u64::from(batch_size).clamp(1, groups.iter().map(Places::len).max()?);
        let mut batches = 0;
        let count = |group: &Places| {
            batches += group.len() / batch_size;
            batches
        };
        let batches_through = groups.iter().map(count).collect();
        Some(Self { order: Pool::order(graph), groups, batches_through, batch_size, key })
    }

    /// A pass leaves out what does not fill a batch.
    pub fn batches_per_pass(&self) -> u64 {
        self.batches_through.last().copied().unwrap_or_default()
    }

    /// The seeds of the batch with this number.
    pub fn ids(&self, graph: &Graph, batch: u64) -> Vec<i64> {
        let per_pass = self.batches_per_pass();
        let pass_key = derive(self.key, batch / per_pass);
        // The groups' batches are mixed, so that consecutive batches are from unrelated groups.
        let turn = match self.groups.len() {
            1 => batch % per_pass,
            _ => Shuffle::new(per_pass, !pass_key).at(batch % per_pass),
        };
        let number = self.batches_through.partition_point(|&through| through <= turn);
        let earlier = number.checked_sub(1).map_or(0, |before| self.batches_through[before]);
        let (group, first) = (&self.groups[number], (turn - earlier) * self.batch_size);
        let pass = Shuffle::new(group.len(), pass_key);
        (first..first + self.batch_size)
            .map(|turn| graph.id(Node(self.order.at(group.at(pass.at(turn))))))
            .collect()
    }

    /// The random seed of that batch's draws.
    pub fn seed(&self, batch: u64) -> u64 {
        derive(!self.key, batch)
    }
}
