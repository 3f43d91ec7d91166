//! Checks the nodes and numbers them.
//!
//! A node's *rank* is its position among all nodes, by type and then by id. Ranks fit in 32 bits and index
//! every table of an import. They keep the ids' order, so a neighbor list that is sorted by rank is also sorted by
//! id, as an imported list must be.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use rayon::prelude::*;
use shoal_types::{Time, mix};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::budget::Budget;
use crate::scratch::Scratch;
use crate::source::{Input, NodeRun, Source};
use crate::{Error, Progress, Result, Silent, Step, workers};

/// Every node's id, and a digest of every row.
pub(crate) struct Nodes {
    /// Each node's id, by rank, and therefore in ascending order within each type.
    pub ids: Vec<i64>,
    /// For each type, the rank after its last node.
    ends: Vec<u32>,
    /// For each type, whether its rows have times.
    timed: Vec<u8>,
    /// For each type, the sum of [`digest`] over the input.
    pub digests: Vec<u64>,
    /// By rank, the time of each node's first row and how many rows it has. They end with the last type
    /// whose rows have times.
    first_times: Vec<Time>,
    versions: Vec<u32>,
    /// The latest time of any row.
    pub latest_time: Time,
}

impl Nodes {
    pub fn read(input: &Input<'_>, budget: Budget, progress: &dyn Progress) -> Result<Self> {
        progress.begin(Step::ReadNodes, input.size()[0]);
        let mut nodes = Self::empty();
        for of_type in &input.node_types {
            nodes
                .add_type(of_type.nodes, budget.threads, progress)
                .map_err(|error| of_type.blame(error))?;
        }
        Ok(nodes)
    }

    /// The nodes that have rows in one source, as a type of their own.
    pub fn of_source(source: &dyn Source, threads: usize) -> Result<Self> {
        let mut nodes = Self::empty();
        nodes.add_type(source, threads, &Silent).map(|()| nodes)
    }

    fn empty() -> Self {
        let (ids, ends, timed, digests, first_times, versions) = Default::default();
        Self { ids, ends, timed, digests, first_times, versions, latest_time: Time::MIN }
    }

    fn add_type(
        &mut self,
        source: &dyn Source,
        threads: usize,
        progress: &dyn Progress,
    ) -> Result<()> {
        let (shape, row_bytes, first) = (source.shape(), source.row_bytes(), self.ids.len());
        self.ids.reserve_exact(shape.nodes as usize);
        let read = Mutex::new((&mut self.ids, Vec::new()));
        let read_chunk = |sum: &mut u64, chunk| {
            source.read_nodes(chunk, &mut |run| {
                if let Some(at) = run.ids.iter().position(|&id| id < 0) {
                    let problem = format!("the id {} is negative", run.ids[at]);
                    return Err(Error::input(run.place.after(at), problem, "Use ids from 0 up"));
                }
                *sum = sum.wrapping_add(digest(&run, row_bytes));
                let (ids, timed_ids) = &mut *read.lock();
                match run.time {
                    [] => ids.extend_from_slice(run.ids),
                    _ => timed_ids.extend((0..run.ids.len()).map(|at| RowKey::of(&run, at))),
                }
                progress.advance(run.ids.len() as u64);
                Ok(())
            })
        };
        let sums = workers::run(threads, shape.node_chunks, || 0, read_chunk)?;
        let (ids, mut timed_ids) = read.into_inner();
        ids[first..].par_sort_unstable();
        timed_ids.par_sort_unstable();
        if let Some(pair) = ids[first..].par_windows(2).find_first(|pair| pair[0] == pair[1]) {
            return Err(listed_twice(source, RowKey::new(pair[0], Time::MIN, 1)));
        }
        if let Some(pair) = timed_ids.par_windows(2).find_first(|pair| pair[0] == pair[1]) {
            return Err(listed_twice(source, pair[0]));
        }
        if !timed_ids.is_empty() {
            self.first_times.resize(first, Time::MIN);
            self.versions.resize(first, 1);
        }
        for rows in timed_ids.chunk_by(|a, b| a.id() == b.id()) {
            ids.push(rows[0].id());
            self.first_times.push(rows[0].time());
            self.versions.push(rows.len() as u32);
        }
        ids.shrink_to_fit();
        self.ends.push(ids.len() as u32);
        self.timed.push((!timed_ids.is_empty()).into());
        self.latest_time = timed_ids.iter().map(|row| row.time()).fold(self.latest_time, Time::max);
        self.digests.push(sums.into_iter().fold(0, u64::wrapping_add));
        Ok(())
    }

    /// The ranks of each type's nodes.
    pub fn types(&self) -> impl Iterator<Item = Range<u32>> {
        (0..self.ends.len()).map(|at| self.of_type(at))
    }

    /// The ranks of one type's nodes.
    pub fn of_type(&self, at: usize) -> Range<u32> {
        at.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[at]
    }

    /// Which type a node has.
    pub fn type_of(&self, rank: u32) -> usize {
        self.ends.partition_point(|&end| end <= rank)
    }

    /// For each type, a table from its ids to their ranks.
    pub fn ranks(&self) -> Vec<Ranks<'_>> {
        let ids = |ranks: &Range<u32>| &self.ids[ranks.start as usize..ranks.end as usize];
        self.types().map(|ranks| Ranks { first: ranks.start, ..Ranks::new(ids(&ranks)) }).collect()
    }

    /// Whether a type's rows have times, so that a node may have several.
    pub fn have_times(&self, node_type: usize) -> bool {
        self.timed[node_type] != 0
    }

    /// How many rows a node has.
    pub fn versions(&self, rank: u32) -> usize {
        self.versions.get(rank as usize).map_or(1, |&versions| versions as usize)
    }

    /// The time of a node's first row.
    pub fn first_time(&self, rank: u32) -> Time {
        self.first_times.get(rank as usize).copied().unwrap_or(Time::MIN)
    }

    /// The earliest time of a node's first row, or `Time::MAX` if none has one.
    pub fn earliest_time(&self) -> Time {
        self.first_times
            .iter()
            .copied()
            .filter(|&time| time != Time::MIN)
            .fold(Time::MAX, Time::min)
    }

    pub fn save(&self, scratch: &Scratch) -> Result<()> {
        scratch.save("ids", &self.ids)?;
        scratch.save("first-times", &self.first_times)?;
        scratch.save("versions", &self.versions)?;
        scratch.save("latest-row", &[self.latest_time])?;
        scratch.save("type-ends", &self.ends)?;
        scratch.save("timed-types", &self.timed)?;
        scratch.save("digest", &self.digests)
    }

    pub fn load(scratch: &Scratch) -> Option<Self> {
        Some(Self {
            digests: scratch.load("digest")?,
            ends: scratch.load("type-ends")?,
            timed: scratch.load("timed-types")?,
            ids: scratch.load("ids")?,
            first_times: scratch.load("first-times")?,
            versions: scratch.load("versions")?,
            latest_time: *scratch.load("latest-row")?.first()?,
        })
    }
}

/// Reads all of a source's nodes, and fails if a row is wrong or is there twice. It takes 16 bytes for each.
pub fn check_rows(source: &dyn Source) -> Result<()> {
    Nodes::of_source(source, rayon::current_num_threads()).map(drop)
}

/// The key that identifies a row of the input and sorts it: its node's id, its time and its
/// [tie-break](NodeRun::tie_break). The three are packed into one number because an import holds a key
/// for every row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RowKey(u128);

impl RowKey {
    /// The id must not be negative.
    fn new(id: i64, time: Time, tie_break: u8) -> Self {
        let since_min = time.abs_diff(Time::MIN);
        Self((id as u128) << 65 | u128::from(since_min) << 1 | u128::from(tie_break))
    }

    fn of(run: &NodeRun<'_>, at: usize) -> Self {
        Self::new(run.ids[at], run.time_of(at), run.tie_break(at))
    }

    fn id(self) -> i64 {
        (self.0 >> 65) as i64
    }

    fn time(self) -> Time {
        Time::MIN.wrapping_add_unsigned((self.0 >> 1) as u64)
    }
}

/// A digest of some nodes' ids, times and rows. The sum of these digests over the input does not depend
/// on the nodes' order or on how they are split into runs.
pub(crate) fn digest(run: &NodeRun<'_>, row_bytes: usize) -> u64 {
    let row = |at: usize| &run.x[at * row_bytes..][..row_bytes];
    let name = |at: usize| run.ids[at] as u64 ^ mix(run.time_of(at) as u64);
    let name = |at: usize| name(at) ^ u64::from(run.tie_break(at) == 0) << 63;
    let digests = (0..run.ids.len()).map(|at| xxh3_64_with_seed(row(at), name(at)));
    digests.fold(0, u64::wrapping_add)
}

/// The error for a duplicate id. It reads the input again to find the rows, which the table of ids
/// does not record.
fn listed_twice(source: &dyn Source, key: RowKey) -> Error {
    let mut first = None;
    let mut look = |run: NodeRun<'_>| {
        for at in (0..run.ids.len()).filter(|&at| RowKey::of(&run, at) == key) {
            let place = run.place.after(at);
            if let Some(first) = first.replace(place.to_string()) {
                let node = source.format_id(key.id());
                let problem = format!("node {node} is listed twice, first at {first}");
                let remedy = match run.time {
                    [] => "Keep one row for each node",
                    _ => "Keep one row for each node and time",
                };
                return Err(Error::input(place, problem, remedy));
            }
        }
        Ok(())
    };
    let found = (0..source.shape().node_chunks).try_for_each(|at| source.read_nodes(at, &mut look));
    found.err().unwrap_or_else(Error::changed)
}

/// A hash table from one type's ids to their ranks, with open addressing. Its slots hold only
/// positions in `ids`.
pub(crate) struct Ranks<'a> {
    ids: &'a [i64],
    slots: Vec<AtomicU32>,
    /// The rank of the first id.
    first: u32,
}

impl<'a> Ranks<'a> {
    const EMPTY: u32 = u32::MAX;

    pub fn new(ids: &'a [i64]) -> Self {
        let slots = (0..2 * ids.len() + 1).into_par_iter().map(|_| AtomicU32::new(Self::EMPTY));
        let table = Self { ids, slots: slots.collect(), first: 0 };
        ids.par_iter().enumerate().for_each(|(rank, &id)| {
            let mut slot = table.home(id);
            let order = Ordering::Relaxed;
            while table.slots[slot]
                .compare_exchange(Self::EMPTY, rank as u32, order, order)
                .is_err()
            {
                slot = table.after(slot);
            }
        });
        table
    }

    /// Replaces the contents of `ranks` with the ranks of `ids`. If an id is not a node's, the error is
    /// the index in `ids` of the first such id.
    pub fn find(&self, ids: &[i64], ranks: &mut Vec<u32>) -> Result<(), usize> {
        // The look-up is split into three loops: read each id's first slot, find the ids that are not
        // in it, and probe for those. Within a loop the reads are independent, so the processor
        // overlaps their cache misses.
        const GROUP: usize = 256;
        ranks.clear();
        ranks.extend(ids.iter().map(|&id| self.at(self.home(id))));
        let mut displaced = [0; GROUP];
        for start in (0..ids.len()).step_by(GROUP) {
            let mut count = 0;
            for at in start..ids.len().min(start + GROUP) {
                displaced[count] = at;
                count += usize::from(self.ids.get(ranks[at] as usize) != Some(&ids[at]));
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
    fn probe(&self, id: i64) -> Option<u32> {
        let mut slot = self.home(id);
        while *self.ids.get(self.at(slot) as usize)? != id {
            slot = self.after(slot);
        }
        Some(self.at(slot))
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
