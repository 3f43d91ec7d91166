//! Checks the nodes and numbers them.
//!
//! A node's *rank* is its position among all nodes, by type and then by id. Ranks index
//! every table of an import. They keep the ids' order, so a neighbor list that is sorted by rank is also sorted by
//! id, as an imported list must be.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

use rayon::prelude::*;
use shoal_types::{Time, mix};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::budget::Budget;
use crate::numbers::Rank;
use crate::scratch::Scratch;
use crate::source::{Input, NodeRun};
use crate::tally::{RowSummary, Tally};
use crate::{Error, Progress, Result, Step};

/// Every node's id, and a digest of every row.
pub(crate) struct Nodes {
    /// Each node's id, by rank, and therefore in ascending order within each type.
    pub ids: Vec<i64>,
    /// For each type, the rank after its last node.
    ends: Vec<Rank>,
    /// For each type, a summary of its rows.
    pub rows: Vec<RowSummary>,
    /// By rank, the time of each node's first row and how many rows it has. They end with the last type
    /// whose rows have times. Each is in memory only while it is needed.
    first_times: Vec<Time>,
    versions: Vec<u32>,
}

impl Nodes {
    /// Reads and saves them. `fits` is told how many each type has, before any takes memory.
    pub fn read(
        input: &Input<'_>,
        (budget, fits): (Budget, impl Fn(&[usize]) -> Result<Budget>),
        scratch: &Scratch,
        progress: &dyn Progress,
    ) -> Result<Self> {
        progress.begin(Step::ReadNodes, input.size()[0]);
        let tallies = input.node_types.iter().enumerate().map(|(at, of_type)| {
            let tally = Tally::of(of_type.nodes, budget, (scratch, &at.to_string()), progress);
            tally.map_err(|error| of_type.blame(error))
        });
        let tallies = tallies.collect::<Result<Vec<_>>>()?;
        let counts = Vec::from_iter(tallies.iter().map(|it| it.nodes));
        fits(&counts)?;
        let (ends, rows, first_times, versions) = Default::default();
        let ids = Vec::with_capacity(counts.iter().sum());
        let mut nodes = Self { ids, ends, rows, first_times, versions };
        tallies.into_iter().try_for_each(|tally| nodes.add_type(&tally))?;
        scratch.save("first-times", &nodes.first_times)?;
        scratch.save("versions", &std::mem::take(&mut nodes.versions))?;
        scratch.save("ids", &nodes.ids)?;
        scratch.save("type-ends", &nodes.ends)?;
        scratch.save("rows", &nodes.rows).map(|()| nodes)
    }

    fn add_type(&mut self, tally: &Tally) -> Result<()> {
        let first = self.ids.len();
        tally.read(|some| {
            self.ids.extend(some.iter().map(|it| it.id));
            Ok(())
        })?;
        self.ids[first..].par_sort_unstable();
        self.ends.push(self.ids.len());
        self.rows.push(tally.summary);
        if !tally.summary.has_times() {
            return Ok(());
        }
        self.first_times.reserve_exact(self.ids.len() - self.first_times.len());
        self.first_times.resize(self.ids.len(), Time::MIN);
        self.versions.reserve_exact(self.ids.len() - self.versions.len());
        self.versions.resize(self.ids.len(), 1);
        let (known, mut ranks): (Ranks<'_>, _) =
            (Ranks { first, ..Ranks::new(&self.ids[first..]) }, Vec::new());
        tally.read(|some| {
            let ids = Vec::from_iter(some.iter().map(|it| it.id));
            known.find(&ids, &mut ranks).map_err(|_| Error::changed())?;
            for (&rank, node) in ranks.iter().zip(some) {
                (self.first_times[rank], self.versions[rank]) =
                    (node.first_time, node.versions as u32);
            }
            Ok(())
        })
    }

    /// The ranks of each type's nodes.
    pub fn types(&self) -> impl Iterator<Item = Range<Rank>> {
        (0..self.ends.len()).map(|at| self.of_type(at))
    }

    /// The ranks of one type's nodes.
    pub fn of_type(&self, at: usize) -> Range<Rank> {
        at.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[at]
    }

    /// Which type a node has.
    pub fn type_of(&self, rank: Rank) -> usize {
        self.ends.partition_point(|&end| end <= rank)
    }

    /// For each type, a table from its ids to their ranks.
    pub fn ranks(&self) -> Vec<Ranks<'_>> {
        let ids = |ranks: &Range<Rank>| &self.ids[ranks.clone()];
        self.types().map(|ranks| Ranks { first: ranks.start, ..Ranks::new(ids(&ranks)) }).collect()
    }

    /// How many rows a node has, once [those are loaded](Self::load_versions).
    pub fn versions(&self, rank: Rank) -> usize {
        self.versions.get(rank).map_or(1, |&versions| versions as usize)
    }

    /// The time of a node's first row, until [those are forgotten](Self::forget_first_times).
    pub fn first_time(&self, rank: Rank) -> Time {
        self.first_times.get(rank).copied().unwrap_or(Time::MIN)
    }

    /// Frees the times of the nodes' first rows. Returns the earliest, or `Time::MAX` if none has one.
    pub fn forget_first_times(&mut self) -> Time {
        let times = std::mem::take(&mut self.first_times).into_iter();
        times.filter(|&time| time != Time::MIN).fold(Time::MAX, Time::min)
    }

    pub fn load_versions(&mut self, scratch: &Scratch) -> Result<()> {
        let damaged = || Error::damaged(&scratch.lasting("versions"));
        scratch.load("versions").map(|it| self.versions = it).ok_or_else(damaged)
    }

    /// What an earlier run has saved.
    pub fn load(scratch: &Scratch) -> Option<Self> {
        scratch.load::<u32>("versions")?;
        Some(Self {
            rows: scratch.load("rows")?,
            ends: scratch.load("type-ends")?,
            ids: scratch.load("ids")?,
            first_times: scratch.load("first-times")?,
            versions: Vec::new(),
        })
    }
}

/// A digest of some nodes' ids, times and rows. The sum of these digests over the input does not depend
/// on the nodes' order or on how they are split into runs.
pub(crate) fn digest(run: &NodeRun<'_>, row_bytes: usize) -> u64 {
    let row = |at: usize| &run.x[at * row_bytes..][..row_bytes];
    let name = |at: usize| run.ids[at] as u64 ^ mix(run.time_of(at) as u64);
    let name = |at: usize| name(at) ^ u64::from(run.tie_break(at) == 0) << 63;
    let beyond = |at: usize, time: Time| time.wrapping_sub(run.time_of(at)) as u64;
    let last_writes =
        |at| mix(beyond(at, run.row_time_of(at))) ^ beyond(at, run.last_active_of(at));
    let name = |at: usize| name(at) ^ mix(last_writes(at));
    let wait = |at: usize| run.wait_of(at).map_or(0, |time| mix(mix(!beyond(at, time))));
    let name = |at: usize| name(at).wrapping_add(wait(at));
    let digests = (0..run.ids.len()).map(|at| xxh3_64_with_seed(row(at), name(at)));
    digests.fold(0, u64::wrapping_add)
}

/// A hash table from one type's ids to their ranks, with open addressing. Its slots hold only
/// positions in `ids`, and of those only the remainder after dividing by `WRAP`.
pub(crate) struct Ranks<'a, const WRAP: usize = { u32::MAX as usize }> {
    ids: &'a [i64],
    slots: Vec<AtomicU32>,
    /// The rank of the first id.
    first: Rank,
}

impl<'a, const WRAP: usize> Ranks<'a, WRAP> {
    const EMPTY: u32 = u32::MAX;

    pub fn new(ids: &'a [i64]) -> Self {
        let slots = (0..2 * ids.len() + 1).into_par_iter().map(|_| AtomicU32::new(Self::EMPTY));
        let table = Self { ids, slots: slots.collect(), first: 0 };
        ids.par_iter().enumerate().for_each(|(rank, &id)| {
            let mut slot = table.home(id);
            let order = Ordering::Relaxed;
            while table.slots[slot]
                .compare_exchange(Self::EMPTY, (rank % WRAP) as u32, order, order)
                .is_err()
            {
                slot = table.after(slot);
            }
        });
        table
    }

    /// Replaces the contents of `ranks` with the ranks of `ids`. If an id is not a node's, the error is
    /// the index in `ids` of the first such id.
    pub fn find(&self, ids: &[i64], ranks: &mut Vec<Rank>) -> Result<(), usize> {
        // The look-up is split into three loops: read each id's first slot, find the ids that are not
        // in it, and probe for those. Within a loop the reads are independent, so the processor
        // overlaps their cache misses.
        const GROUP: usize = 256;
        ranks.clear();
        ranks.extend(ids.iter().map(|&id| self.at(self.home(id)) as Rank));
        let mut displaced = [0; GROUP];
        for start in (0..ids.len()).step_by(GROUP) {
            let mut count = 0;
            for at in start..ids.len().min(start + GROUP) {
                displaced[count] = at;
                count += usize::from(self.ids.get(ranks[at]) != Some(&ids[at]));
            }
            for &at in &displaced[..count] {
                ranks[at] = self.probe(ids[at]).ok_or(at)?;
            }
        }
        ranks.iter_mut().for_each(|rank| *rank += self.first);
        Ok(())
    }

    /// Searches for an id until it is found or an empty slot is reached. The loop always ends, because
    /// more than half of the slots are empty.
    fn probe(&self, id: i64) -> Option<Rank> {
        let slots = std::iter::successors(Some(self.home(id)), |&slot| Some(self.after(slot)));
        let held = slots.map(|slot| self.at(slot)).take_while(|&it| it != Self::EMPTY);
        let mut positions = held.flat_map(|it| (it as usize..self.ids.len()).step_by(WRAP));
        positions.find(|&at| self.ids[at] == id)
    }

    fn home(&self, id: i64) -> usize {
        ((u128::from(mix(id as u64)) * self.slots.len() as u128) >> 64) as usize
    }

    fn after(&self, slot: usize) -> usize {
        if slot + 1 == self.slots.len() { 0 } else { slot + 1 }
    }

    fn at(&self, slot: usize) -> u32 {
        self.slots[slot].load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_go_on_past_what_a_slot_can_hold() {
        let (ids, first) = (Vec::from_iter((0..1000).map(|it| 3 * it)), (1 << 32) - 500);
        let (table, mut ranks) = (Ranks::<255> { first, ..Ranks::new(&ids) }, Vec::new());
        assert_eq!(table.find(&ids, &mut ranks), Ok(()));
        assert!(ranks.iter().copied().eq(first..first + 1000));
        assert_eq!(table.find(&[3, 4], &mut ranks), Err(1));
    }
}
