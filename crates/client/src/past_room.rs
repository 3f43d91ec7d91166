//! Divides the room for past rows among the groups of features.
//!
//! The best division depends on the requests. A trainer that keeps to one partition and one day needs nearly all the room for a
//! mirror of its largest group. Shuffled seeds hardly ever meet a row of that group again, but do meet those of a few popular
//! nodes of another type. So each group has its *usual* share, unless one is *favoured* with most of the room.

use std::collections::BTreeMap;

use shoal_cache::Favour;
use shoal_types::{TableId, mix};

/// While a group is favoured, the usual shares are divided by this, and that group gets the rest too.
const SHRINKING: usize = 8;

/// About how many bytes of a request a group's cache would save, given its size.
pub type Savings<'a> = dyn Fn(TableId, usize) -> u64 + 'a;

#[derive(Default)]
pub struct PastRoom {
    usual: BTreeMap<TableId, usize>,
    /// What sets it apart from that of other graphs, if it is shared with the host's other trainers.
    name: Option<u64>,
    /// Their choice, once it has been needed. It is `Some(None)` where the system gives no shared memory.
    favour: Option<Option<Favour>>,
    /// That choice as this process last saw it, and the room that it adds to the group's share.
    favoured: Option<(TableId, usize)>,
}

impl PastRoom {
    /// Starts afresh if these are not the `usual` shares that it has.
    pub fn set(&mut self, usual: BTreeMap<TableId, usize>, name: Option<u64>) {
        if usual != self.usual {
            let name =
                name.map(|name| usual.values().fold(name, |name, &it| mix(name) ^ it as u64));
            *self = Self { usual, name, ..Self::default() };
        }
    }

    /// The size of a group's cache.
    pub fn bytes(&self, group: TableId) -> usize {
        let usual = self.usual.get(&group).copied().unwrap_or(0);
        match self.favoured {
            Some((favoured, more)) if favoured == group => usual / SHRINKING + more,
            Some(_) => usual / SHRINKING,
            None => usual,
        }
    }

    /// Follows the host's choice, after letting a request's `savings` bear on it. Returns whether the sizes have changed.
    pub fn follow(&mut self, savings: Option<&Savings>) -> bool {
        let all: usize = self.usual.values().sum();
        if self.usual.len() <= 1 || all == 0 {
            return false;
        }
        let Some(favour) = self.favour.get_or_insert_with(|| Favour::open(self.name).ok()) else {
            return false;
        };
        let more = all - all.div_ceil(SHRINKING);
        if let Some(savings) = savings {
            let groups = self.usual.iter().map(|(&group, &bytes)| (group, bytes));
            let usual = groups.clone().map(|(group, bytes)| savings(group, bytes)).sum();
            let shrunk = groups.map(|(group, bytes)| (group, bytes / SHRINKING));
            let of_all: u64 = shrunk.clone().map(|(group, bytes)| savings(group, bytes)).sum();
            let each = shrunk.map(|(group, bytes)| {
                (Some(group), of_all - savings(group, bytes) + savings(group, bytes + more))
            });
            favour.weigh(&Vec::from_iter([(None, usual)].into_iter().chain(each)), all as u64);
        }
        let favoured = favour.group().map(|group| (group, more));
        std::mem::replace(&mut self.favoured, favoured) != favoured
    }
}
