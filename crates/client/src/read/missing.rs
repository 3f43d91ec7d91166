//! Gives zeros and no neighbors to the seeds that are unknown, or do not exist yet at their times.
//!
//! The batch is sampled without them, at the epoch that lacks them, and they are then put in their places. No draw
//! depends on the other seeds, so the rest of the batch is what it would be if they had not been given.

use std::iter::repeat_n;
use std::sync::Arc;

use shoal_protocol::Error;
use shoal_types::{Handle, Schema, Time};

use super::plan::Plan;
use super::session::Stop;
use super::steps::{Scratch, Steps};
use crate::buffer::{Buffer, Element, Pool, Writers};
use crate::{Subgraphs, TypedBatch, TypedSample};

impl Steps<'_> {
    /// As [`Steps::sample`], and heeds [`TypedSample::zeros_for_missing`]. Erased seeds get this far only if they are spared.
    pub fn sample_all(
        &mut self,
        sample: &TypedSample,
        plan: &Plan,
        reads: &[(usize, u64)],
    ) -> Result<TypedBatch, Stop> {
        let Scratch { given, lists, blanks, .. } = &mut *self.scratch;
        *blanks = Default::default();
        lists.iter().for_each(|(table, places)| blanks.count(*table, &given[places.clone()]));
        if !sample.zeros_for_missing && blanks.nodes() == 0 {
            return self.sample(sample, plan, reads);
        }
        let is_missing = |it: &Handle| {
            it.is_blank() || (sample.zeros_for_missing && it.unlocated_id().is_some())
        };
        let mut missing = Vec::from_iter(given.iter().map(is_missing));
        let outcome = self.sample_without(&missing, sample, plan, reads);
        let (
            Err(Stop::Failed(Error::UnknownNode { too_new: Some(_), .. })),
            Subgraphs::AsOf(times, _),
            true,
        ) = (&outcome, sample.subgraphs, sample.zeros_for_missing)
        else {
            return outcome;
        };
        let (_, created) = self.without(&missing, |steps| steps.given_creation(false))?;
        let known = missing.iter_mut().zip(times).filter(|it| !*it.0);
        known.zip(created).for_each(|((missing, &time), created)| *missing = created > time);
        self.sample_without(&missing, sample, plan, reads)
    }

    fn sample_without(
        &mut self,
        missing: &[bool],
        whole: &TypedSample,
        plan: &Plan,
        reads: &[(usize, u64)],
    ) -> Result<TypedBatch, Stop> {
        if !missing.contains(&true) {
            return self.sample(whole, plan, reads);
        }
        let own = cut(missing, whole.seeds.iter().map(|it| it.1.len()));
        let ids = Vec::from_iter(whole.seeds.iter().zip(own).map(|(it, own)| present(it.1, own)));
        let times: Vec<Time>;
        let mut rest = whole.clone();
        rest.seeds.iter_mut().zip(&ids).for_each(|(list, ids)| list.1 = ids);
        if let Subgraphs::AsOf(all, rules) = whole.subgraphs {
            times = present(all, missing);
            rest.subgraphs = Subgraphs::AsOf(&times, rules);
        }
        let own = cut(missing, reads.iter().map(|it| it.0));
        let fewer =
            Vec::from_iter(reads.iter().zip(own).map(|(it, own)| (count_present(own), it.1)));
        let mut batch = self.without(missing, |steps| steps.sample(&rest, plan, &fewer))?;
        if !whole.zeros_for_missing {
            // The seeds were erased, and stay out. The others' subgraphs keep their numbers.
            let numbers = present(&Vec::from_iter(0..missing.len() as i64), missing);
            let subgraphs =
                batch.nodes.iter_mut().flat_map(|it| &mut it.batch).flat_map(|it| &mut it[..]);
            subgraphs.for_each(|it| *it = numbers[*it as usize]);
            return Ok(batch);
        }
        batch.missing = missing.to_vec();
        let (schema, pool) = (&self.session.tables, &self.scratch.fetcher.buffers);
        let read_as = |stored| self.session.focus.read_as(stored);
        let row_bytes = |table| {
            schema
                .group_of(table)
                .map_or(0, |it| it.columns.dim() as usize * read_as(it.dtype).bytes())
        };
        let lists = whole.seeds.iter().zip(cut(missing, whole.seeds.iter().map(|it| it.1.len())));
        let mut bytes = 0;
        for (&(table, _), missing) in lists {
            let groups =
                batch.nodes.iter().filter(|it| it.table == table).flat_map(|it| &it.features);
            let width: usize = groups.map(|it| row_bytes(it.0)).sum();
            bytes += (missing.len() - count_present(missing)) * width;
        }
        let fetched = batch.nodes.iter().flat_map(|it| &it.features).map(|it| it.1.len());
        self.session.focus.check_row_bytes(bytes + fetched.sum::<usize>())?;
        put_back(&mut batch, (whole, reads), (schema, pool), row_bytes)?;
        Ok(batch)
    }

    /// Does some `work` as if the caller had not given the `missing` seeds.
    fn without<T>(&mut self, missing: &[bool], work: impl FnOnce(&mut Self) -> T) -> T {
        let Scratch { given, lists, .. } = &mut *self.scratch;
        let all = (std::mem::replace(given, present(given, missing)), lists.clone());
        let mut end = 0;
        for (_, places) in lists {
            *places = end..end + count_present(&missing[places.clone()]);
            end = places.end;
        }
        let outcome = work(self);
        (self.scratch.given, self.scratch.lists) = all;
        outcome
    }
}

fn present<T: Copy>(all: &[T], missing: &[bool]) -> Vec<T> {
    all.iter().zip(missing).filter(|it| !it.1).map(|it| *it.0).collect()
}

fn count_present(missing: &[bool]) -> usize {
    missing.iter().filter(|it| !**it).count()
}

/// Cuts a list into pieces of these lengths.
pub fn cut<T>(mut all: &[T], lengths: impl Iterator<Item = usize>) -> impl Iterator<Item = &[T]> {
    lengths.map(move |length| all.split_off(..length).unwrap_or_default())
}

/// Gives a batch the seeds of the `whole` request that it is missing.
fn put_back(
    batch: &mut TypedBatch,
    (whole, reads): (&TypedSample, &[(usize, u64)]),
    (schema, pool): (&Schema, &Arc<Pool>),
    row_bytes: impl Fn(shoal_types::TableId) -> usize,
) -> Result<(), Error> {
    let TypedBatch { nodes, edges, missing, .. } = batch;
    // The subgraph of each seed, and what each of the batch's own is called now.
    let (subgraphs, renamed): (Vec<i64>, Vec<i64>) = match whole.subgraphs {
        Subgraphs::Shared => {
            let of_seeds = (0..).zip(reads).flat_map(|(at, it)| repeat_n(at, it.0));
            (of_seeds.collect(), (0..reads.len() as i64).collect())
        }
        _ => {
            let all = Vec::from_iter(0..missing.len() as i64);
            (all.clone(), present(&all, missing))
        }
    };
    let seeds = whole.seeds.iter().flat_map(|&(table, ids)| ids.iter().map(move |&id| (table, id)));
    let seeds = Vec::from_iter(seeds.zip(&*missing).zip(subgraphs));
    // For each type, the places of the seeds that it had, and how many more it has now.
    let mut moves = Vec::new();
    for nodes in nodes {
        let own = Vec::from_iter(seeds.iter().filter(|it| it.0.0.0 == nodes.table));
        let gaps = Vec::from_iter(own.iter().map(|it| *it.0.1));
        let places = present(&Vec::from_iter(0..gaps.len() as i64), &gaps);
        nodes
            .batch
            .iter_mut()
            .flat_map(|it| &mut it[..])
            .for_each(|it| *it = renamed[*it as usize]);
        if places.len() < gaps.len() {
            nodes.n_id = widen(&nodes.n_id, (&gaps, 1), |at| own[at].0.0.1, pool)?;
            for (group, rows) in &mut nodes.features {
                *rows = widen(rows, (&gaps, row_bytes(*group)), |_| 0, pool)?;
            }
            if let Some(column) = &mut nodes.batch {
                *column = widen(column, (&gaps, 1), |at| own[at].1, pool)?;
            }
            nodes.num_sampled_nodes[0] = gaps.len();
        }
        moves.push(((gaps.len() - places.len()) as i64, places));
    }
    for (edges, relation) in edges.iter_mut().zip(schema.relations.iter()) {
        let count = edges.edge_index.len() / 2;
        let rows = <[_; 2]>::from(edges.edge_index.split_at_mut(count));
        for (row, nodes) in rows.into_iter().zip([relation.source, relation.target]) {
            let (more, places) = &moves[schema.type_index(nodes).unwrap_or(0)];
            row.iter_mut()
                .for_each(|at| *at = places.get(*at as usize).map_or(*at + more, |&it| it));
        }
    }
    Ok(())
}

/// A column with `width` values for each node, with a `filling` for each seed that has a gap.
fn widen<T: Element>(
    mut column: &[T],
    (gaps, width): (&[bool], usize),
    filling: impl Fn(usize) -> T,
    pool: &Arc<Pool>,
) -> Result<Buffer<T>, Error> {
    let more = (gaps.len() - count_present(gaps)) * width;
    let mut wider: Buffer<T> = pool.take(column.len() + more, Writers::Client)?;
    let (seeds, others) = wider.split_at_mut(gaps.len() * width);
    for (at, &is_gap) in gaps.iter().enumerate() {
        let room = &mut seeds[at * width..][..width];
        match is_gap {
            true => room.fill(filling(at)),
            false => room.copy_from_slice(column.split_off(..width).unwrap_or_default()),
        }
    }
    others.copy_from_slice(column);
    Ok(wider)
}
