//! Checks the rows of the nodes, and numbers the nodes of each shard by type and then by id.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_types::Time;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::flaws::{self, Stray, Strays};
use super::keys::RowKey;
use super::places::Places;
use crate::Result;
use crate::contents::digest_each_row;
use crate::ids::settle::read_implied;
use crate::job::{Job, RowTable};
use crate::packed::Width;
use crate::sorter::KeySorter;
use crate::source::NodeRun;
use crate::task::{Set, Task, decode, encode, records};

/// A summary of one slice of a table of rows. The slice is read again to build the partitions, and the two
/// summaries are compared to notice if the input has changed.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowsRead {
    pub rows: u64,
    /// The sum of [`digest_each_row`], which does not depend on the rows' order.
    pub digest: u64,
    /// A digest that does depend on it.
    order: u64,
    /// The latest time of a row, if rows have times.
    pub latest_time: Option<Time>,
}

impl RowsRead {
    pub fn add(&mut self, run: &NodeRun<'_>, row_bytes: usize) {
        for digest in digest_each_row(run, row_bytes) {
            self.digest = self.digest.wrapping_add(digest);
            self.order = self.order.wrapping_add(self.digest);
        }
        self.rows += run.ids.len() as u64;
        self.latest_time = self.latest_time.max(run.time.iter().copied().max());
    }
}

/// Reads the task's slice of a table of rows.
pub(crate) fn read_slice(
    task: &Task<'_>,
    table: usize,
    each: impl FnMut(NodeRun<'_>) -> Result<()>,
) -> Result<()> {
    match task.job.row_tables[table] {
        RowTable { is_implied: true, node_type, .. } => read_implied(task, node_type, each),
        _ => task.job.read_rows(table, task.number, each),
    }
}

/// Reads a slice of a table of rows, and sends each row's key to its shard. Without times that is the id alone. If
/// idle nodes are dropped, the time until which the row keeps its node active follows.
pub(crate) fn read(task: &Task<'_>, table: usize) -> Result<RowsRead> {
    let (job, RowTable { source, .. }) = (task.job, task.job.row_tables[table]);
    let (mut read, row_bytes) = (RowsRead::default(), source.row_bytes());
    let (is_timed, drops_idle) = (job.is_timed(), job.outline.schema.drops_idle());
    let mut keys = task.create(Set::Keys(table), job.shards.count());
    read_slice(task, table, |run| {
        flaws::check_ids(&run)?;
        for (at, &id) in run.ids.iter().enumerate() {
            let out = keys.room(job.shards.of(id), size_of::<RowKey>() + size_of::<Time>());
            match is_timed {
                true => out.extend_from_slice(RowKey::of(&run, at).0.as_bytes()),
                false => out.extend_from_slice(id.as_bytes()),
            }
            if drops_idle {
                out.extend_from_slice(run.last_active_of(at).as_bytes());
            }
        }
        read.add(&run, row_bytes);
        Ok(())
    })?;
    keys.finish().map(|()| read)
}

/// What a graph with times knows of each node.
#[derive(Clone, Copy, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Life {
    /// The time of its first row.
    pub created: Time,
    /// The time of its latest row or edge, if idle nodes are dropped.
    pub active: Time,
    /// How many rows it has from after that, in all its tables, and the size of their features.
    pub later_rows: u64,
    pub later_bytes: u64,
}

/// One shard's nodes.
#[derive(Default)]
pub(crate) struct Nodes {
    /// Each node's id, by place.
    pub ids: Vec<i64>,
    /// The places of each type's nodes.
    pub types: Vec<Range<usize>>,
}

impl Nodes {
    pub fn load(task: &Task<'_>) -> Result<Self> {
        let (ids, types) = (task.load_numbers(Set::Nodes, 0)?, task.load(Set::Nodes, 1)?);
        Ok(Self { ids, types: decode(&types)? })
    }

    /// Each node's life, as far as its rows tell. There are none in a graph without times.
    pub fn load_lives(task: &Task<'_>) -> Result<Vec<Life>> {
        decode(&task.load(Set::Nodes, 2)?)
    }

    pub fn places(&self, node_type: usize) -> Places<'_> {
        Places::new(&self.ids, self.types[node_type].clone())
    }

    /// The width of a place.
    pub fn width(&self) -> Width {
        Width::below(self.ids.len() as u64)
    }
}

/// What a shard says of its nodes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Counted {
    /// How many it has of each type.
    pub nodes: Vec<u64>,
    /// The earliest time of a node's first row.
    pub earliest_time: Option<Time>,
    pub largest_id: i64,
    /// A table that has some key twice.
    twice: Option<(usize, RowKey)>,
    stray: Option<Stray>,
}

impl Counted {
    /// Fails if any shard has found a flaw.
    pub fn check(job: &Job<'_>, shards: &[Self]) -> Result<()> {
        if let Some((table, key)) = shards.iter().filter_map(|it| it.twice).min() {
            let RowTable { source, node_type, .. } = job.row_tables[table];
            return Err(
                job.outline.input.node_types[node_type].blame(flaws::listed_twice(source, key))
            );
        }
        let strays = Strays::first(shards.iter().filter_map(|it| it.stray));
        strays.map_or(Ok(()), |strays| Err(strays.among_rows(job)))
    }
}

/// Numbers a shard's nodes, and notes for each slice of the input which node each of its rows belongs to.
pub(crate) fn count(task: &Task<'_>) -> Result<Counted> {
    let mut shard =
        Shard { task, nodes: Nodes::default(), lives: Vec::new(), counted: Counted::default() };
    for table in 0..task.job.row_tables.len() {
        let keys = &mut Keys { task, table, kept: None };
        shard.sort(keys)?;
        shard.find_places(keys)?;
    }
    let Shard { nodes, lives, counted, .. } = shard;
    task.save(Set::Nodes, &[nodes.ids.as_bytes(), &encode(&nodes.types), &encode(&lives)])?;
    Ok(Counted {
        nodes: nodes.types.iter().map(|places| places.len() as u64).collect(),
        earliest_time: lives.iter().map(|it| it.created).filter(|&it| it != Time::MIN).min(),
        largest_id: nodes.ids.iter().copied().max().unwrap_or(0),
        ..counted
    })
}

struct Shard<'a> {
    task: &'a Task<'a>,
    nodes: Nodes,
    lives: Vec<Life>,
    counted: Counted,
}

impl Shard<'_> {
    /// Sorts a table's keys to find any that is there twice. A type's first table also adds its nodes.
    fn sort(&mut self, keys: &mut Keys<'_>) -> Result<()> {
        let (Self { task, nodes, lives, counted }, table) = (self, keys.table);
        let RowTable { source, is_first, .. } = task.job.row_tables[table];
        let mut sorter =
            KeySorter::new(task, source.shape().nodes / task.job.shards.count() as u64);
        keys.each(|_, keys| keys.iter().try_for_each(|(key, _)| sorter.push(key.0)))?;
        let (start, mut last) = (nodes.ids.len(), None::<RowKey>);
        let mut add = |&key: &u128| {
            let key = RowKey(key);
            if last == Some(key) {
                counted.twice.get_or_insert((table, key));
            }
            if last.replace(key).is_none_or(|last| last.id() != key.id()) && is_first {
                nodes.ids.push(key.id());
                let life =
                    Life { created: key.time(), active: Time::MIN, later_rows: 0, later_bytes: 0 };
                lives.extend(task.job.is_timed().then_some(life));
            }
        };
        sorter.drain(|keys| keys.iter().for_each(&mut add))?;
        nodes.types.extend(is_first.then_some(start..nodes.ids.len()));
        Ok(())
    }

    fn find_places(&mut self, keys: &mut Keys<'_>) -> Result<()> {
        let (Self { task, nodes, lives, counted }, table) = (self, keys.table);
        let RowTable { source, node_type, .. } = task.job.row_tables[table];
        let (known, width) =
            (nodes.places(node_type), Width::below(nodes.types[node_type].end as u64));
        let row_bytes = source.row_bytes() as u64;
        let mut file = task.create(Set::RowPlaces(table), task.job.row_slices(table).all().len());
        let (mut ids, mut places) = (Vec::new(), Vec::new());
        keys.each(|slice, keys| {
            ids.clear();
            ids.extend(keys.iter().map(|(key, _)| key.id()));
            known.find(&ids, &mut places);
            for (&(key, active), &place) in keys.iter().zip(&places) {
                if place == Places::NONE {
                    let stray = Stray::new((table, slice), node_type, key.id());
                    stray.note(&mut counted.stray);
                } else if let Some(life) = lives.get_mut(place as usize) {
                    life.active = life.active.max(active);
                    if key.time() > life.created {
                        life.later_rows += 1;
                        life.later_bytes += row_bytes;
                    }
                }
            }
            file.put(slice as usize, &width.pack(places.iter().map(|&it| it.into())));
            Ok(())
        })?;
        file.finish()
    }
}

/// A shard's keys of one table, which it goes through twice.
struct Keys<'a> {
    task: &'a Task<'a>,
    table: usize,
    /// Each frame with its slice, if all fit in the quarter of the buffer that sorting leaves.
    kept: Option<Vec<(u32, Vec<u8>)>>,
}

impl Keys<'_> {
    /// Hands them over, some of one slice at a time, each with its time of activity.
    fn each(&mut self, mut each: impl FnMut(u32, &[(RowKey, Time)]) -> Result<()>) -> Result<()> {
        let (task, table, mut keys) = (self.task, self.table, Vec::new());
        let mut decode = |slice, frame: &[u8]| {
            keys.clear();
            match task.job.outline.schema.timed.map(|_| task.job.outline.schema.drops_idle()) {
                None => {
                    keys.extend(records(frame).map(|id| (RowKey::new(id, Time::MIN, 1), Time::MIN)))
                }
                Some(false) => keys.extend(records(frame).map(|key| (RowKey(key), Time::MIN))),
                Some(true) => keys.extend(records(frame).map(|[low, high, active]: [i64; 3]| {
                    (RowKey(zerocopy::transmute!([low, high])), active)
                })),
            }
            each(slice, &keys)
        };
        if let Some(kept) = &self.kept {
            return kept.iter().try_for_each(|(slice, frame)| decode(*slice, frame));
        }
        let (slices, mut bytes) = (task.job.row_slices(table).all(), 0);
        self.kept = task.elsewhere.map(|_| Vec::new());
        task.gather(Set::Keys(table), slices, task.number as usize, |slice, frame| {
            bytes += frame.len();
            self.kept.take_if(|_| bytes > task.buffer_bytes / 4);
            self.kept.iter_mut().for_each(|kept| kept.push((slice, frame.to_vec())));
            decode(slice, frame)
        })
    }
}
