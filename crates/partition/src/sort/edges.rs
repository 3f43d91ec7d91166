//! Checks the edges, and sorts their ends into each shard's lists.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_types::dating::TIMELESS;
use shoal_types::{Repeats, Time, mix};
use zerocopy::IntoBytes;

use super::flaws::{Stray, Strays, no_such_end};
use super::lists::{Degree, Lists};
use super::mirroring::Mirroring;
use super::nodes::{Life, Nodes};
use super::places::Places;
use crate::edge_data::Summary;
use crate::job::Job;
use crate::sorter::KeySorter;
use crate::task::{Set, Task, records};
use crate::{Error, Result};

/// An end is sent as its id, the other end's id and, if edges have times, when it became known. This bit is set in the second
/// of those if the end is the edge's `dst`.
const IS_DST: i64 = i64::MIN;

/// What a task says of a slice of edges.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct EdgesRead {
    pub summary: Summary,
    mirroring: Mirroring,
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
    let mut file = task.create(Set::Ends(relation, shards.start), job.shards.count());
    job.read_edges(relation, task.number, |run| {
        if !job.has_plain_lists() {
            read.summary.add(&run, columns, route.forward as u64)?;
        }
        if route.refuses_mirroring {
            read.mirroring.add(&run);
        }
        for (at, (&src, &dst)) in run.src.iter().zip(run.dst).enumerate() {
            if src | dst < 0 {
                return Err(no_such_end(input, route.ends, &run, (at, usize::from(src >= 0))));
            }
            for end in [[src, dst], [dst, src | IS_DST]] {
                let shard = job.shards.of(end[0]);
                if shards.contains(&(shard as u32)) {
                    let out = file.room(shard, size_of_val(&end) + size_of::<Time>());
                    out.extend_from_slice(end.as_bytes());
                    if columns.time {
                        out.extend_from_slice(run.data.known()[at].as_bytes());
                    }
                }
            }
        }
        Ok(())
    })?;
    file.finish().map(|()| read)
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
            let (node, most) = (job.outline.input.format_node(node_type, id), u32::MAX);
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
    let mut shard = Shard {
        task,
        nodes: &nodes,
        lives: Nodes::load_lives(task)?,
        sorter: KeySorter::new(task, expected),
        counts: vec![0; 2 * nodes.ids.len()],
        sorted: Sorted::default(),
    };
    let places = Vec::from_iter((0..job.types()).map(|at| nodes.places(at)));
    for relation in 0..job.outline.routes.len() {
        shard.gather(relation, Set::Ends(relation, first_shard), &places)?;
    }
    drop(places);
    shard.write()
}

struct Shard<'a> {
    task: &'a Task<'a>,
    nodes: &'a Nodes,
    lives: Vec<Life>,
    sorter: KeySorter<'a>,
    /// How many neighbors each [slot](Neighbor::slot) has, with repeats.
    counts: Vec<usize>,
    sorted: Sorted,
}

impl Shard<'_> {
    fn gather(&mut self, relation: usize, set: Set, known: &[Places<'_>]) -> Result<()> {
        let Self { task, nodes, lives, sorter, counts, sorted } = self;
        let (job, route) = (task.job, task.job.outline.routes[relation]);
        let columns = job.outline.input.relations[relation].edges.shape().edge_data;
        let (slices, end_words) = (job.edge_slices(relation).all(), 2 + usize::from(columns.time));
        let mut file =
            (!job.has_plain_lists()).then(|| task.create(Set::EndPlaces(relation), slices.len()));
        let (mut words, mut ids, mut places, mut of_dst) = (vec![], vec![], vec![], vec![]);
        let is_one_type = route.ends[0] == route.ends[1];
        task.gather(set, slices, task.number as usize, |slice, frame| {
            words.clear();
            words.extend(records::<i64>(frame));
            ids.clear();
            ids.extend(words.iter().step_by(end_words));
            known[route.ends[0]].find(&ids, &mut places);
            if !is_one_type {
                known[route.ends[1]].find(&ids, &mut of_dst);
            }
            for (at, (end, place)) in words.chunks_exact(end_words).zip(&mut places).enumerate() {
                let (id, other, is_dst) = (end[0], end[1] & !IS_DST, end[1] & IS_DST != 0);
                if !is_one_type && is_dst {
                    *place = of_dst[at];
                }
                let node_type = route.ends[usize::from(is_dst)];
                let stray = |created| Stray { at: (relation, slice), node_type, id, created };
                if *place == Places::NONE {
                    stray(None).note(&mut sorted.stray);
                    continue;
                }
                if let Some(life) = lives.get_mut(*place as usize) {
                    let time = end.get(2).copied().unwrap_or(TIMELESS);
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
                counts[slot] += 1;
                sorter.push(Neighbor { node_type, id: other, is_unmentioned, slot }.key())?;
            }
            if let Some(file) = &mut file {
                file.put(slice as usize, &nodes.width().pack(places.iter().map(|&it| it.into())));
            }
            Ok(())
        })?;
        file.map_or(Ok(()), |file| file.finish())
    }

    fn write(self) -> Result<Sorted> {
        let Self { task, nodes, lives, sorter, counts, mut sorted } = self;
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
        sorter.drain(|key| {
            if merges && last.replace(key) == Some(key) {
                return;
            }
            let Neighbor { node_type, id, is_unmentioned, slot } = Neighbor::of(key);
            let (shard, place) = (all.of(id), slot / 2);
            shards[ends[slot]] = shard as u16;
            ends[slot] += 1;
            width.push(&mut listed[shard], place as u64);
            if is_unmentioned {
                unmentioned[place] += 1;
            }
            if shard == own && nodes.ids[place] == id && nodes.types[node_type].contains(&place) {
                sorted.self_loops += 1;
            }
            sorted.digest = sorted.digest.wrapping_add(mix(mix(!key as u64) ^ (key >> 64) as u64));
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
