//! Has the string ids given their integers, and the implied nodes listed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use shoal_types::names::{NameTable, candidate};

use super::needs::Needs;
use crate::budget::Need;
use crate::ids::mentions::{Mentioned, RECENT_BYTES, Roll};
use crate::ids::placeholders::Suspects;
use crate::ids::settle::{Settled, digest};
use crate::runner::Runner;
use crate::task::Set;
use crate::worker::Stage;
use crate::{Result, Step};

/// If the disk cannot hold all mentions, the ids are read up to this many times, each time for some shards.
const MAX_PASSES: u64 = 8;

/// What the input's ids have turned out to be.
#[derive(Clone, Copy, Default)]
pub(crate) struct Census {
    /// The table of names, and how many it has.
    pub names: Option<(NameTable, u64)>,
    /// How many implied nodes there are.
    pub implied: u64,
}

impl Census {
    /// Fails if a string cannot be an id.
    pub fn take(runner: &mut Runner<'_>) -> Result<Self> {
        let (job, rolls, names) =
            (runner.job, Roll::all(runner.job), runner.job.outline.input.names());
        if names.is_none() && !job.row_tables.iter().any(|it| it.is_implied) {
            return Ok(Self::default());
        }
        let bytes: u64 = rolls.iter().map(|it| it.bytes(job)).sum();
        let passes =
            runner.once(|it| Ok(bytes.div_ceil(it.room_bytes()?.max(1)).min(MAX_PASSES)))?;
        let slices: usize = rolls.iter().map(|it| it.slices(job).all().len()).sum();
        runner
            .begin(Step::ReadIds, job.shards.ranges(passes).count() * slices + job.shards.count());
        let (mut settled, mut width) = (Vec::<Settled>::new(), 0);
        for shards in job.shards.ranges(passes) {
            let all = send_ids(runner, &rolls, &shards)?;
            width = names.map_or(Ok(0), |it| it.width(all.longest))?;
            // The shards of all passes are alike.
            let distinct = all.distinct.count() * job.shards.count() as u64 / shards.len() as u64;
            let need = Needs::new(job, 0).settling(
                job,
                distinct,
                all.name_bytes.div_ceil(all.sent.max(1)),
            )?;
            let stage = Stage::SettleIds { first_shard: shards.start };
            settled.extend(runner.stage(stage, shards.clone(), need)?);
            runner.spent.extend((0..rolls.len()).map(|roll| Set::Ids(roll, shards.start)));
        }
        let implied = settled.iter().map(|it| it.implied).sum();
        let Some(names) = names else { return Ok(Self { names: None, implied }) };

        let displaced =
            displace(runner, settled.iter().flat_map(|it| it.displaced.clone()).collect())?;
        let own = displaced.iter().map(|(&id, name)| (1, digest(id, name)));
        let all = settled.iter().map(|it| (it.names, it.digest)).chain(own);
        let (count, digest) =
            all.fold((0, 0u64), |sum, it| (sum.0 + it.0, sum.1.wrapping_add(it.1)));
        names.set_displaced(displaced.into_iter().map(|(id, name)| (name, id)));
        Ok(Self {
            names: Some((NameTable { digest, width, lacks_erased: names.lacks_erased }, count)),
            implied,
        })
    }
}

/// Has the ids of some shards sent there, and sums up what the slices say.
fn send_ids(runner: &mut Runner<'_>, rolls: &[Roll], shards: &Range<u32>) -> Result<Mentioned> {
    let (job, mut all) = (runner.job, Mentioned::default());
    let need = Need { table_bytes: RECENT_BYTES, ..Needs::reading(0) };
    for (number, &roll) in rolls.iter().enumerate() {
        let stage = Stage::ReadIds { roll: number, shards: shards.clone() };
        let slices: Vec<Mentioned> = runner.stage(stage, roll.slices(job).all(), need)?;
        if let Roll::Edges(relation) = roll {
            Suspects::check(job, relation, &Vec::from_iter(slices.iter().map(|it| it.suspects)))?;
        }
        for slice in slices {
            all.longest = all.longest.max(slice.longest);
            all.name_bytes += slice.name_bytes;
            all.sent += slice.sent;
            all.distinct.merge(slice.distinct);
        }
    }
    Ok(all)
}

/// Gives each of these names the first of its candidates that is free.
fn displace(runner: &mut Runner<'_>, mut names: BTreeSet<String>) -> Result<BTreeMap<i64, String>> {
    let (mut given, mut attempt) = (BTreeMap::new(), 0);
    while !names.is_empty() {
        attempt += 1;
        let held = holders(runner, names.iter().map(|name| candidate(name, attempt)))?;
        names.retain(|name| {
            let id = candidate(name, attempt);
            held.contains_key(&id) || given.entry(id).or_insert_with(|| name.clone()) != name
        });
    }
    Ok(given)
}

/// The names that have these integers as their claims.
fn holders(
    runner: &mut Runner<'_>,
    ids: impl Iterator<Item = i64>,
) -> Result<BTreeMap<i64, String>> {
    let stage = Stage::FindNames(BTreeSet::from_iter(ids).into_iter().collect());
    Ok(runner.shards::<Vec<(i64, String)>>(stage, Need::default())?.into_iter().flatten().collect())
}

/// The names of some nodes, by their integers.
pub(crate) fn names_of(
    runner: &mut Runner<'_>,
    ids: impl Iterator<Item = i64>,
) -> Result<BTreeMap<i64, String>> {
    let Some(names) = runner.job.outline.input.names() else { return Ok(BTreeMap::new()) };
    let mut found = holders(runner, ids)?;
    found.extend(names.displaced().into_iter().flatten().map(|(name, &id)| (id, name.clone())));
    Ok(found)
}
