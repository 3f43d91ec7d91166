//! Checks the edges, and sorts their ends into each shard's lists.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_types::dating::TIMELESS;
use shoal_types::{Repeats, mix};

use super::ends::{End, EndWriter, Ends};
use super::flaws::{Stray, Strays, end_mark, marked_names, no_such_end};
use super::lists::{Degree, Lists};
use super::mirroring::Mirroring;
use super::nodes::{Life, Nodes};
use super::places::Places;
use crate::edge_data::Summary;
use crate::ids::settle::each_name;
use crate::job::Job;
use crate::sorter::KeySorter;
use crate::task::{Set, Task};
use crate::{Error, Result};

const MAX_CROWDED: usize = 16;

/// What a task says of a slice of edges.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct EdgesRead {
    pub summary: Summary,
    mirroring: Mirroring,
    /// The few shards that were sent far more ends than the others, as a hub's is, and how many more.
    pub crowded: Vec<(u32, u64)>,
}

impl EdgesRead {
    /// Fails if a relation lists each edge twice by mistake.
    pub fn check(job: &Job<'_>, relation: usize, slices: &[Self]) -> Result<()> {
        let checked = Mirroring::check(slices.iter().map(|it| it.mirroring));
        checked.map_err(|error| job.outline.input.relations[relation].blame(error))
    }
}

/// Reads a slice of a relation's edges, and sends each end that belongs to one of `shards` there.
pub(crate) fn read(task: &Task<'_>, relation: usize, shards: &Range<u32>) -> Result<EdgesRead> {
    let (job, mut read) = (task.job, EdgesRead::default());
    let (input, route) = (&job.outline.input, job.outline.routes[relation]);
    let columns = input.relations[relation].edges.shape().edge_data;
    let (set, names) =
        (Set::Ends(relation, shards.start), route.ends.map(|it| marked_names(job, it)));
    let mut file =
        EndWriter::new(task, (set, shards.len()), columns.time, names.iter().any(Option::is_some));
    job.read_edges(relation, task.number, |run| {
        if !job.has_plain_lists() {
            read.summary.add(&run, columns, route.forward as u64)?;
        }
        run.check_weights(&job.outline.schema.relations[route.forward])?;
        job.outline.schema.timed.iter().try_for_each(|rules| run.check_removals(rules))?;
        if route.refuses_mirroring {
            read.mirroring.add(&run);
        }
        for (at, (&src, &dst)) in run.src.iter().zip(run.dst).enumerate() {
            if src | dst < 0 {
                return Err(no_such_end(job, relation, &run, (at, usize::from(src >= 0))));
            }
            let time = if columns.time { run.data.known()[at] } else { 0 };
            for (end, id, other) in [(0, src, dst), (1, dst, src)] {
                let shard = job.shards.of(id);
                if shards.contains(&(shard as u32)) {
                    let mark = end_mark(names[end], run.strings[end].get(at).copied());
                    file.push(shard, End { id, other, is_dst: end == 1, time, mark });
                }
            }
        }
        Ok(())
    })?;
    let sent = file.finish()?;
    let mean = sent.iter().sum::<u64>() / shards.len() as u64;
    let crowded = (0..).zip(sent).filter(|it| it.1 > mean + mean / 2);
    read.crowded = crowded.map(|(shard, ends)| (shard, ends - mean)).collect();
    read.crowded.sort_by_key(|it| std::cmp::Reverse(it.1));
    read.crowded.truncate(MAX_CROWDED);
    Ok(read)
}

/// What a shard says of its lists.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Sorted {
    /// The sums of [`Degree::all`] and [`Degree::entries`].
    pub neighbors: u64,
    pub entries: u64,
    /// A self-loop has two ends, but makes only one neighbor.
    pub self_loops: u64,
    /// The most neighbors of any node, and the type and id of one that has so many.
    pub longest: (u64, usize, i64),
    /// A digest of every neighbor of every node.
    pub digest: u64,
    stray: Option<Stray>,
}

impl Sorted {
    /// Fails if any shard has found a flaw.
    pub fn check(job: &Job<'_>, shards: &[Self]) -> Result<()> {
        let strays = Strays::first(shards.iter().filter_map(|it| it.stray));
        strays.map_or(Ok(()), |strays| Err(strays.among_edges(job)))?;
        let crowded = shards.iter().map(|it| it.longest).find(|it| it.0 > u32::MAX.into());
        crowded.map_or(Ok(()), |(_, node_type, id)| {
            let (node, most) = (job.outline.input.format_node(node_type, id, None), u32::MAX);
            Err(Error::input(node, format!("it has more than {most} edges"), "Drop some of them"))
        })
    }
}

/// A neighbor of one of the shard's nodes.
///
/// Neighbors sort by these fields, in this order. That one sort puts each list in order of id. It also puts the
/// neighbors that are in any one shard in the order in which that shard's lists have the same edges.
struct Neighbor {
    node_type: usize,
    id: i64,
    /// Whether the edge is left out of the neighbor's own list.
    is_unmentioned: bool,
    /// Twice the node's place, plus one if the edge is left out of its list.
    slot: usize,
}

impl Neighbor {
    #[inline]
    fn key(self) -> u128 {
        let low = u64::from(self.is_unmentioned) << 33 | self.slot as u64;
        (self.node_type as u128) << 98 | (self.id as u128) << 34 | u128::from(low)
    }

    #[inline]
    fn of(key: u128) -> Self {
        Self {
            node_type: (key >> 98) as usize,
            id: (key >> 34) as i64,
            is_unmentioned: key >> 33 & 1 == 1,
            slot: key as usize & ((1 << 33) - 1),
        }
    }
}

/// Sorts the ends that a shard was sent into its lists. `first_shard` names the set that they are in.
pub(crate) fn sort(task: &Task<'_>, first_shard: u32) -> Result<Sorted> {
    let (job, nodes) = (task.job, Nodes::load(task)?);
    let expected = 2 * job.outline.input.size()[1] / job.shards.count() as u64;
    let places = Vec::from_iter((0..job.types()).map(|at| nodes.places(at)));
    let mut shard = Shard {
        task,
        nodes: &nodes,
        marks: marks(task, &nodes, &places)?,
        lives: Nodes::load_lives(task)?,
        sorter: KeySorter::new(task, expected),
        counts: vec![0; 2 * nodes.ids.len()],
        sorted: Sorted::default(),
    };
    for relation in 0..job.outline.routes.len() {
        shard.gather(relation, Set::Ends(relation, first_shard), &places)?;
    }
    drop(places);
    shard.write()
}

/// The [`end_mark`] of each node. There are none if no end has one.
fn marks(task: &Task<'_>, nodes: &Nodes, known: &[Places<'_>]) -> Result<Vec<u32>> {
    let names = |at| marked_names(task.job, at).map(|it| (it, &known[at]));
    let (types, mut marks) = (Vec::from_iter((0..known.len()).filter_map(names)), Vec::new());
    if !types.is_empty() {
        marks.resize(nodes.ids.len(), 0);
        each_name(task, |id, name| {
            for &(names, places) in &types {
                if let Some(mark) = marks.get_mut(places.of(id) as usize) {
                    *mark = end_mark(Some(names), Some(name));
                }
            }
        })?;
    }
    Ok(marks)
}

struct Shard<'a> {
    task: &'a Task<'a>,
    nodes: &'a Nodes,
    marks: Vec<u32>,
    lives: Vec<Life>,
    sorter: KeySorter<'a>,
    /// How many neighbors each [slot](Neighbor::slot) has, with repeats.
    counts: Vec<usize>,
    sorted: Sorted,
}

impl Shard<'_> {
    fn gather(&mut self, relation: usize, set: Set, known: &[Places<'_>]) -> Result<()> {
        let Self { task, nodes, marks, lives, sorter, counts, sorted } = self;
        let (job, route) = (task.job, task.job.outline.routes[relation]);
        let columns = job.outline.input.relations[relation].edges.shape().edge_data;
        let slices = job.edge_slices(relation).all();
        let mut file =
            (!job.has_plain_lists()).then(|| task.create(Set::EndPlaces(relation), slices.len()));
        let (mut ends, mut places, mut of_dst, mut slots) =
            (Ends::default(), vec![], vec![], vec![]);
        let is_one_type = route.ends[0] == route.ends[1];
        task.gather(set, slices, task.number as usize, |slice, frame| {
            ends.read(frame);
            known[route.ends[0]].find(&ends.ids, &mut places);
            if !is_one_type {
                known[route.ends[1]].find(&ends.ids, &mut of_dst);
            }
            for (at, place) in places.iter_mut().enumerate() {
                let End { id, other, is_dst, time, mark } = ends.get(at);
                if !is_one_type && is_dst {
                    *place = of_dst[at];
                }
                let node_type = route.ends[usize::from(is_dst)];
                let stray = |created| Stray { at: (relation, slice), node_type, id, mark, created };
                if *place == Places::NONE
                    || (mark != 0 && ![0, mark].contains(&marks[*place as usize]))
                {
                    stray(None).note(&mut sorted.stray);
                    continue;
                }
                if let Some(life) = lives.get_mut(*place as usize) {
                    let time = if columns.time { time } else { TIMELESS };
                    life.active = life.active.max(time);
                    // An export, which has `known_at`, may hold an edge that a slow feed wrote before its
                    // node's first row.
                    if time < life.created && !columns.known_at {
                        stray(Some(life.created)).note(&mut sorted.stray);
                    }
                }
                let is_loop = is_one_type && id == other;
                if is_loop && !is_dst {
                    continue;
                }
                let is_one_way = route.backward.is_none() && !is_loop;
                let slot = 2 * *place as usize + usize::from(is_one_way & !is_dst);
                let (node_type, is_unmentioned) =
                    (route.ends[usize::from(!is_dst)], is_one_way & is_dst);
                slots.push(slot);
                sorter.push(Neighbor { node_type, id: other, is_unmentioned, slot }.key())?;
            }
            slots.drain(..).for_each(|slot| counts[slot] += 1);
            if let Some(file) = &mut file {
                file.put(slice as usize, &nodes.width().pack(places.iter().map(|&it| it.into())));
            }
            Ok(())
        })?;
        file.map_or(Ok(()), |file| file.finish())
    }

    fn write(self) -> Result<Sorted> {
        let Self { task, nodes, lives, sorter, counts, mut sorted, .. } = self;
        let Job { outline, shards: all, .. } = task.job;
        // With types, a node's neighbors here are of all relations, so equal ones are not repeats.
        let merges = !outline.schema.is_typed() && outline.schema.repeats() == Repeats::Merge;
        let (mut total, width, own) = (0, nodes.width(), task.number as usize);
        let start = |count: &usize| {
            total += count;
            total - count
        };
        let mut ends = Vec::from_iter(counts.iter().map(start));
        let mut degrees = vec![Degree::default(); nodes.ids.len()];
        let room = || Vec::with_capacity(total / all.count() / 8 * 9 * width.bytes());
        let mut listed = Vec::from_iter(all.all().map(|_| room()));
        let (mut shards, mut unmentioned, mut last) =
            (vec![0; total], vec![0; degrees.len()], None);
        let (mut distinct, mut targets) = (Vec::<u128>::new(), [(0, 0); KeySorter::BATCH]);
        sorter.drain(|keys| {
            if merges {
                distinct.clear();
                distinct.extend(keys.iter().filter(|&&key| last.replace(key) != Some(key)));
            }
            let keys = if merges { &distinct[..] } else { keys };
            // Each of these two loops misses the cache once for each key. They are short, so that the misses overlap.
            for (&key, target) in keys.iter().zip(&mut targets) {
                let Neighbor { id, slot, .. } = Neighbor::of(key);
                *target = (ends[slot], all.of(id));
                ends[slot] += 1;
            }
            targets[..keys.len()].iter().for_each(|&(at, shard)| shards[at] = shard as u16);
            for (&key, &(_, shard)) in keys.iter().zip(&targets) {
                let Neighbor { node_type, id, is_unmentioned, slot } = Neighbor::of(key);
                let place = slot / 2;
                width.push(&mut listed[shard], place as u64);
                if is_unmentioned {
                    unmentioned[place] += 1;
                }
                if shard == own && nodes.ids[place] == id && nodes.types[node_type].contains(&place)
                {
                    sorted.self_loops += 1;
                }
                sorted.digest =
                    sorted.digest.wrapping_add(mix(mix(!key as u64) ^ (key >> 64) as u64));
            }
        })?;

        // Merged repeats have left gaps.
        let (mut start, mut kept) = (0, 0);
        for (place, degree) in degrees.iter_mut().enumerate() {
            let [entries, others] = [2 * place, 2 * place + 1].map(|slot| {
                let length = ends[slot] - start;
                if kept < start {
                    shards.copy_within(start..ends[slot], kept);
                }
                (start, kept) = (start + counts[slot], kept + length);
                length as u64
            });
            let all = entries + others;
            *degree = Degree { all, entries, mentions: all - unmentioned[place] };
            sorted.entries += entries;
            if all > sorted.longest.0 {
                sorted.longest =
                    (all, nodes.types.partition_point(|it| it.end <= place), nodes.ids[place]);
            }
        }
        Lists::save(task, (&degrees, &shards[..kept]), &listed, &lives)?;
        Ok(Sorted { neighbors: kept as u64, ..sorted })
    }
}
