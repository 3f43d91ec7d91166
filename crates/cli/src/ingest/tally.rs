//! A sample of the values in a file, each with how often it occurs there.
//!
//! That a value occurs in two files proves little, since the same accounts pay each other again and again. But a value
//! that comes at random has the same count in both with a chance of at most 1 in e, whatever its rate. So a file
//! that has nearly all of these counts has the old file's records.

use std::collections::HashMap;

/// So many edges without times or ids may well come again, in the same order, by chance.
pub const FEW_EDGES: u64 = 4;
/// A tally has this many values at most: those with the least keys.
const VALUES: usize = 16;
/// So many equal counts show that edges have returned, even if many files are compared.
const TELLING_VALUES: usize = 8;

/// Each value's key, in ascending order, and its count.
#[derive(Clone, Default, PartialEq)]
pub struct Tally {
    counts: Vec<(u32, u64)>,
}
shoal_wire::message! { Tally { 1: counts } }

/// How often the values of some tallies occur among other records.
#[derive(Clone)]
pub struct Recount(HashMap<u32, u64>);

impl Tally {
    pub fn add(&mut self, hash: u64) {
        match self.counts.binary_search_by_key(&(hash as u32), |it| it.0) {
            Ok(at) => self.counts[at].1 += 1,
            Err(at) => self.counts.insert(at, (hash as u32, 1)),
        }
        self.counts.truncate(VALUES);
    }

    /// A copy, unless it has too few values to show anything.
    pub fn if_useful(&self) -> Option<Self> {
        (self.counts.len() as u64 > FEW_EDGES).then(|| self.clone())
    }
}

impl Recount {
    pub fn of<'a>(tallies: impl IntoIterator<Item = &'a Tally>) -> Self {
        Self(tallies.into_iter().flat_map(|it| &it.counts).map(|it| (it.0, 0)).collect())
    }

    pub fn add(&mut self, hash: u64) {
        self.0.get_mut(&(hash as u32)).into_iter().for_each(|count| *count += 1);
    }

    pub fn has_all(&self, tally: &Tally) -> bool {
        self.equal_counts(tally) >= tally.counts.len().max(TELLING_VALUES)
    }

    pub fn has_most(&self, tally: &Tally) -> bool {
        let equal = self.equal_counts(tally);
        equal as u64 > FEW_EDGES && 5 * equal >= 4 * tally.counts.len()
    }

    fn equal_counts(&self, tally: &Tally) -> usize {
        tally.counts.iter().filter(|(key, count)| self.0.get(key) == Some(count)).count()
    }
}
