//! Sends the ids that a slice of the input has to their shards.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_types::{Time, mix};

use super::placeholders::Suspects;
use crate::Result;
use crate::job::{Job, Slices};
use crate::sample::Distinct;
use crate::sort::flaws::negative_id;
use crate::source::{Names, Place};
use crate::task::{Output, Set, Task, append};

/// How many of the latest mentions a task remembers, so that it sends a busy node only once.
const RECENT: usize = 1 << 17;
/// The memory for those.
pub(crate) const RECENT_BYTES: u64 = (RECENT * size_of::<(Key, Time)>()) as u64;

/// A table whose ids must be seen before any node can be numbered.
#[derive(Clone, Copy)]
pub(crate) enum Roll {
    /// A table of rows with string ids.
    Rows(usize),
    /// A relation that has an implied end.
    Edges(usize),
}

impl Roll {
    pub fn all(job: &Job<'_>) -> Vec<Self> {
        let (tables, routes) = (&job.row_tables, &job.outline.routes);
        let rows = (0..tables.len()).filter(|&at| !tables[at].is_implied);
        let rows = rows.filter(|&at| job.names_of(tables[at].node_type).is_some());
        let edges =
            (0..routes.len()).filter(|&at| routes[at].ends.iter().any(|&it| job.is_implied(it)));
        rows.map(Self::Rows).chain(edges.map(Self::Edges)).collect()
    }

    pub fn slices(self, job: &Job<'_>) -> Slices {
        match self {
            Self::Rows(table) => job.row_slices(table),
            Self::Edges(relation) => job.edge_slices(relation),
        }
    }

    /// About the size of its mentions, if none is a repeat.
    pub fn bytes(self, job: &Job<'_>) -> u64 {
        let each = |of_type| if job.names_of(of_type).is_some() { 40 } else { 12 };
        match self {
            Self::Rows(at) => {
                job.row_tables[at].source.shape().nodes * each(job.row_tables[at].node_type)
            }
            Self::Edges(at) => {
                let shape = job.outline.input.relations[at].edges.shape();
                let ends = job.outline.routes[at].ends.into_iter().filter(|&it| job.is_implied(it));
                shape.edges
                    * ends.map(|it| each(it) + 8 * u64::from(shape.edge_data.time)).sum::<u64>()
            }
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Id<'a> {
    Integer(u64),
    Name(&'a str),
}

/// One id in the input.
#[derive(Serialize, Deserialize)]
pub(super) struct Mention<'a> {
    pub node_type: usize,
    #[serde(borrow)]
    pub id: Id<'a>,
    /// When its edge became known, if it is on one that has such a time.
    pub time: Option<Time>,
}

/// What a task says of a slice's ids.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Mentioned {
    /// The bytes of the longest name, and of all names that were sent.
    pub longest: usize,
    pub name_bytes: u64,
    pub sent: u64,
    pub distinct: Distinct<(), 256>,
    pub suspects: Suspects,
}

/// A mention's type, claim and [mark](Names::mark).
type Key = (usize, i64, u64);

struct Sender<'a> {
    job: &'a Job<'a>,
    shards: &'a Range<u32>,
    file: Output,
    recent: Vec<(Key, Time)>,
    mentioned: Mentioned,
}

/// Reads a slice of the [roll](Roll::all) of this `number`, and sends each id that belongs to one of `shards` there.
pub(crate) fn send(task: &Task<'_>, number: usize, shards: &Range<u32>) -> Result<Mentioned> {
    let (job, file) =
        (task.job, task.create(Set::Ids(number, shards.start), task.job.shards.count()));
    let recent = vec![((0, -1, 0), Time::MIN); RECENT];
    let mut sender = Sender { job, shards, file, recent, mentioned: Mentioned::default() };
    match Roll::all(job)[number] {
        Roll::Rows(table) => job.read_rows(table, task.number, |run| {
            sender.send(job.row_tables[table].node_type, run.place, (run.ids, run.strings), &[])
        })?,
        Roll::Edges(relation) => job.read_edges(relation, task.number, |run| {
            let ends = job.outline.routes[relation].ends.into_iter().enumerate();
            for (end, node_type) in ends.filter(|it| job.is_implied(it.1)) {
                let ids = ([run.src, run.dst][end], run.strings[end]);
                sender.mentioned.suspects.count(end, ids.1);
                sender.send(node_type, run.place, ids, run.data.known())?;
            }
            Ok(())
        })?,
    }
    sender.file.finish().map(|()| sender.mentioned)
}

impl Sender<'_> {
    fn send(
        &mut self,
        node_type: usize,
        place: Place<'_>,
        (ids, strings): (&[i64], &[&str]),
        times: &[Time],
    ) -> Result<()> {
        let Self { job, shards, file, recent, mentioned } = self;
        let names: Option<&Names> = job.names_of(node_type);
        for (at, &id) in ids.iter().enumerate() {
            if id < 0 {
                return Err(negative_id(place.after(at), id));
            }
            let name = names
                .map(|it| (it, strings[at]))
                .filter(|(it, name)| it.nameless_id(name).is_none());
            let (claim, mark) = name.map_or((id, 0), |(it, name)| (it.claim(name), it.mark(name)));
            let (time, hash) = (times.get(at).copied(), mix(claim as u64 ^ mix(!node_type as u64)));
            let (seen, now) = (
                &mut recent[hash as usize % RECENT],
                ((node_type, claim, mark), time.unwrap_or(Time::MIN)),
            );
            if seen.0 == now.0 && seen.1 <= now.1 {
                continue;
            }
            *seen = now;
            let (bytes, shard) = (name.map_or(0, |it| it.1.len()), job.shards.of(claim));
            mentioned.longest = mentioned.longest.max(bytes);
            if shards.contains(&(shard as u32)) {
                let id = name.map_or(Id::Integer(id as u64), |it| Id::Name(it.1));
                append(file.room(shard, bytes + 32), &Mention { node_type, id, time });
                mentioned.distinct.add(hash, || ());
                mentioned.name_bytes += bytes as u64;
                mentioned.sent += 1;
            }
        }
        Ok(())
    }
}
