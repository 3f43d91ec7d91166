//! Gives each of a shard's integers to one of the names that claim it, and lists the shard's implied nodes.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use shoal_types::Time;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::mentions::{Id, Mention, Roll};
use crate::Result;
use crate::source::{Names, NodeRun, Place};
use crate::task::{Set, Task, append, decode_each};

/// What a shard says of its ids.
#[derive(Serialize, Deserialize)]
pub(crate) struct Settled {
    /// How many names have the integer that they claim, and the sum of their [`digest`]s.
    pub names: u64,
    pub digest: u64,
    /// The names whose integer goes to another.
    pub displaced: Vec<String>,
    /// How many implied nodes it has.
    pub implied: u64,
}

pub(crate) fn digest(id: i64, name: &str) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), id as u64)
}

/// The distinct ids of one type, each with the time of its first edge.
#[derive(Default)]
struct Firsts {
    integers: HashMap<i64, Time>,
    names: HashMap<Box<str>, Time>,
}

impl Firsts {
    fn add(&mut self, id: Id<'_>, time: Time) {
        let first = match id {
            Id::Integer(id) => self.integers.entry(id as i64).or_insert(time),
            Id::Name(name) => match self.names.get_mut(name) {
                Some(first) => first,
                None => self.names.entry(name.into()).or_insert(time),
            },
        };
        *first = time.min(*first);
    }
}

/// Settles the ids that a shard was sent. `first_shard` names the sets that they are in.
pub(crate) fn settle(task: &Task<'_>, first_shard: u32) -> Result<Settled> {
    let (job, shard) = (task.job, task.number as usize);
    let mut types = Vec::from_iter((0..job.types()).map(|_| Firsts::default()));
    for (number, roll) in Roll::all(job).into_iter().enumerate() {
        task.gather(Set::Ids(number, first_shard), roll.slices(job).all(), shard, |_, frame| {
            decode_each(frame, |Mention { node_type, id, time }| {
                types[node_type].add(id, time.unwrap_or(Time::MIN));
            })
        })?;
    }
    let mut settled = Settled { names: 0, digest: 0, displaced: Vec::new(), implied: 0 };
    let names = job.outline.input.names();
    names.iter().try_for_each(|names| save_names(task, names, &types, &mut settled))?;

    let mut file = task.create(Set::Implied, job.types());
    for (node_type, mut own) in types.into_iter().enumerate().filter(|it| job.is_implied(it.0)) {
        let mut displaced = Vec::new();
        for (name, time) in std::mem::take(&mut own.names) {
            match names.filter(|_| !settled.displaced.iter().any(|it| **it == *name)) {
                Some(names) => own.add(Id::Integer(names.claim(&name) as u64), time),
                None => displaced.push((name, time)),
            }
        }
        // The order of a hash table differs from run to run.
        let mut integers = Vec::from_iter(own.integers);
        integers.sort_unstable();
        displaced.sort_unstable();
        let integers = integers.into_iter().map(|(id, time)| (Id::Integer(id as u64), time));
        for node in integers.chain(displaced.iter().map(|(name, time)| (Id::Name(name), *time))) {
            let bytes = if let Id::Name(name) = node.0 { name.len() } else { 0 };
            append(file.room(node_type, bytes + 32), &node);
            settled.implied += 1;
        }
    }
    file.finish().map(|()| settled)
}

/// Of the names that claim one integer, a reserved one gets it, or else the smallest.
fn save_names(
    task: &Task<'_>,
    names: &Names,
    types: &[Firsts],
    settled: &mut Settled,
) -> Result<()> {
    let reserved =
        names.reserved().iter().filter(|it| task.job.shards.of(*it.1) == task.number as usize);
    let all = types.iter().flat_map(|it| it.names.keys().map(|name| &**name));
    let all = all.chain(reserved.map(|it| it.0.as_str()));
    let mut claims = Vec::from_iter(
        all.map(|name| (names.claim(name), !names.reserved().contains_key(name), name)),
    );
    claims.sort_unstable();
    claims.dedup();
    let mut file = task.create(Set::Names, 1);
    for rivals in claims.chunk_by(|a, b| a.0 == b.0) {
        let (id, _, name) = rivals[0];
        append(file.room(0, name.len() + 32), &(id, name));
        settled.names += 1;
        settled.digest = settled.digest.wrapping_add(digest(id, name));
        settled.displaced.extend(rivals[1..].iter().map(|it| it.2.to_owned()));
    }
    file.finish()
}

/// Hands over each name that has its claim among a shard's integers.
fn each_holder(task: &Task<'_>, mut each: impl FnMut(i64, &str)) -> Result<()> {
    task.gather(Set::Names, task.number..task.number + 1, 0, |_, frame| {
        decode_each(frame, |(id, name)| each(id, name))
    })
}

/// Hands over each of a shard's integers that a name has, with that name.
pub(crate) fn each_name(task: &Task<'_>, mut each: impl FnMut(i64, &str)) -> Result<()> {
    each_holder(task, &mut each)?;
    let displaced = task.job.outline.input.names().and_then(Names::displaced).into_iter().flatten();
    let mut own =
        Vec::from_iter(displaced.filter(|it| task.job.shards.of(*it.1) == task.number as usize));
    own.sort_unstable();
    own.into_iter().for_each(|(name, &id)| each(id, name));
    Ok(())
}

/// Those of some `ids`, which are sorted, that a shard has given to the name that claims them, with that name.
pub(crate) fn find_holders(task: &Task<'_>, ids: &[i64]) -> Result<Vec<(i64, String)>> {
    let mut found = Vec::new();
    if ids.iter().any(|&id| task.job.shards.of(id) == task.number as usize) {
        each_holder(task, |id, name| {
            found.extend(ids.binary_search(&id).map(|_| (id, name.to_owned())))
        })?;
    }
    Ok(found)
}

/// Hands over the implied nodes of one type that the task's shard has listed. If any of the type's edges have times,
/// a node is created with its first edge, and one that has an edge without a time has always been there.
pub(crate) fn read_implied(
    task: &Task<'_>,
    node_type: usize,
    mut each: impl FnMut(NodeRun<'_>) -> Result<()>,
) -> Result<()> {
    let (job, mut ids, mut times) = (task.job, Vec::new(), Vec::new());
    let mut own = job.outline.relations().filter(|it| it.1.ends.contains(&node_type));
    let has_times = own.any(|it| it.0.edges.shape().edge_data.time);
    task.gather(Set::Implied, task.number..task.number + 1, node_type, |_, frame| {
        ids.clear();
        times.clear();
        decode_each(frame, |(id, time): (Id<'_>, Time)| {
            ids.extend(match id {
                Id::Integer(id) => Some(id as i64),
                Id::Name(name) => job.names_of(node_type).map(|it| it.id_of(name)),
            });
            times.extend(has_times.then_some(time));
        })?;
        each(NodeRun {
            time: &times,
            ..NodeRun::new(Place::new("the ends of the edges", 0), &ids, &[])
        })
    })
}
