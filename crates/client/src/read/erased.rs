//! Leaves erased nodes out of a batch of an earlier epoch.
//!
//! Their edges keep their places there, and a server gives each one that it draws as a [blank](Handle::blank).

use std::collections::BTreeMap;

use shoal_protocol::Error;
use shoal_scheduler::Wanted;
use shoal_types::{Handle, Schema, TableId};

use super::draws::Drawn;
use super::reader::Reader;
use super::steps::Collected;
use crate::batch::Subgraphs;
use crate::typed::{TypedBatch, TypedSample};

/// For each type, how many blanks a batch has drawn, and how many of its nodes have been erased in all.
#[derive(Default)]
pub struct Blanks(BTreeMap<TableId, (u64, u64)>);

impl Blanks {
    /// How many nodes the batch lacks. Nothing tells two blanks apart, so a node may be counted once for each of its
    /// edges, unless it is the only one that was ever erased.
    pub fn nodes(&self) -> u64 {
        self.0.values().map(|&(drawn, erased)| drawn.min(erased)).sum()
    }

    /// Takes the blanks out of what a hop has just drawn along the relation that sees this `schema`.
    pub fn take_from(&mut self, Collected { draws, values, .. }: &mut Collected, schema: &Schema) {
        for (partition, Drawn { counts, neighbors }) in draws.0.iter_mut().enumerate() {
            let Some(erased) = neighbors.iter().find_map(|it| it.blank_among()) else { continue };
            let is_kept = |it: &Handle| it.blank_among().is_none();
            let mut all = neighbors.iter();
            for count in counts {
                *count = all.by_ref().take(*count as usize).filter(|it| is_kept(it)).count() as u32;
            }
            for (column, width) in values.columns(schema, partition) {
                let drawn = column.split_off(column.len() - neighbors.len() * width);
                column.extend(
                    drawn
                        .chunks(width)
                        .zip(&*neighbors)
                        .filter(|it| is_kept(it.1))
                        .flat_map(|it| it.0),
                );
            }
            let (before, own) =
                (neighbors.len(), self.0.entry(schema.relation().source).or_default());
            neighbors.retain(is_kept);
            *own = (own.0 + (before - neighbors.len()) as u64, own.1.max(erased));
        }
    }
}

impl Reader<'_> {
    /// As [`Reader::sample`], but [`TypedSample::allow_erased`] leaves out seeds too.
    pub fn replay(self, sample: &TypedSample, wanted: Wanted) -> Result<TypedBatch, Error> {
        let mut outcome = self.again().sample(sample, wanted);
        while sample.allow_erased
            && matches!(&outcome, Err(Error::Erased { ids, .. }) if !ids.is_empty())
        {
            let given = self.again().locate(&sample.seeds, wanted)?;
            let is_kept = |at: usize| given[at].blank_among().is_none_or(|count| count == 0);
            let (kept, mut at) = (Vec::from_iter((0..given.len()).filter(|&at| is_kept(at))), 0..);
            let mut of_list = |ids: &[i64]| {
                Vec::from_iter(ids.iter().copied().filter(|_| at.next().is_some_and(is_kept)))
            };
            let seeds =
                Vec::from_iter(sample.seeds.iter().map(|&(table, ids)| (table, of_list(ids))));
            let (times, mut rest) = (&mut Vec::new(), sample.clone());
            rest.seeds = seeds.iter().map(|(table, ids)| (*table, &ids[..])).collect();
            if let Subgraphs::AsOf(all, rules) = sample.subgraphs {
                times.extend(kept.iter().map(|&at| all[at]));
                rest.subgraphs = Subgraphs::AsOf(times, rules);
            }
            outcome = self.again().sample(&rest, wanted).map(|mut batch| {
                let subgraphs = batch.nodes.iter_mut().flat_map(|it| &mut it.batch);
                subgraphs
                    .flat_map(|it| it.iter_mut())
                    .for_each(|it| *it = kept[*it as usize] as i64);
                let tables =
                    sample.seeds.iter().flat_map(|&(table, ids)| ids.iter().map(move |_| table));
                let mut blanks = Blanks::default();
                for (table, erased) in
                    tables.zip(&given).filter_map(|(table, it)| Some((table, it.blank_among()?)))
                {
                    *blanks.0.entry(table).or_default() = (u64::MAX, erased);
                }
                let seeds = (given.len() - kept.len()) as u64;
                batch.erased = (batch.erased + seeds).min(blanks.nodes().max(batch.erased));
                batch
            });
        }
        outcome
    }
}
