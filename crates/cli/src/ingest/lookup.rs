//! Asks the graph whether it already has the edges of new files.
//!
//! The saved order has only samples of a deleted file, and in the end forgets it. The graph does not. So once files
//! have been deleted, a few edges of the new ones are looked up, if their ids or times tell them apart.

use std::time::Duration;

use anyhow::Result;
use shoal_client::{Call, Client, Error, Source, Subgraphs, TimeRules, TypedSample};

use super::input::Record;
use super::order::{Placed, Standing};
use super::repeats::{latest, repeated};
use super::target::Target;
use crate::patience::patiently;

/// About the most files whose samples one run looks up.
const MOST_FILES: usize = 256;
/// The most neighbors that are read in search of one edge.
const MOST_NEIGHBORS: i32 = 50_000;

pub struct Lookup<'a> {
    pub client: &'a Client,
    pub patience: Duration,
}

impl Lookup<'_> {
    pub fn check(&self, schema: &Target, groups: &[Placed]) -> Result<()> {
        let (sources, latest) = (|| groups.iter().flat_map(|it| &it.sources), latest(groups));
        // An edge that is later than all that the feed has written is new.
        let is_old = |record: &Record| record.known_at() <= latest;
        let suspects =
            sources().filter(|it| it.standing == Standing::New && it.contents.is_of_edges());
        let suspects = Vec::from_iter(suspects.filter(|it| match it.contents.has_ids() {
            true => it.contents.samples().any(|it| is_old(&it.1)),
            false => it.contents.samples().any(|it| it.1.known_at() < latest),
        }));
        if suspects.is_empty() || sources().all(|it| it.file.is_some()) {
            return Ok(());
        }
        patiently(self.patience, || self.client.catch_up(&Call::default()))?;
        for from in suspects.iter().step_by(suspects.len().div_ceil(MOST_FILES)) {
            let mut found = Vec::new();
            for (_, edge) in from.contents.samples() {
                found.push(is_old(edge) && patiently(self.patience, || self.finds(schema, edge))?);
            }
            let is_proved = if from.contents.has_ids() {
                found.contains(&true)
            } else {
                !found.contains(&false)
            };
            if let Some(file) = from.file.as_ref().filter(|_| is_proved) {
                return Err(repeated(file));
            }
        }
        Ok(())
    }

    fn finds(&self, schema: &Target, edge: &Record) -> Result<bool, Error> {
        let Record::Edge { src, dst, time, attr, e_id, .. } = edge else { return Ok(false) };
        let (relation, known_at) = (schema.relation(), edge.known_at());
        let at_its_time = TimeRules { window: Some(0), ..TimeRules::default() };
        let sample = TypedSample {
            seeds: vec![(relation.target, std::slice::from_ref(dst))],
            fanouts: vec![(relation.table, &[MOST_NEIGHBORS])],
            subgraphs: known_at
                .map_or(Subgraphs::Shared, |_| Subgraphs::AsOf(known_at.as_slice(), at_its_time)),
            ..TypedSample::default()
        };
        let batch = match Source::Live(self.client.clone()).sample_typed(&sample, &Call::default())
        {
            Err(Error::UnknownNode { .. } | Error::TimeExpired(_)) => return Ok(false),
            batch => batch?,
        };
        let sources = batch.nodes.iter().find(|it| it.table == relation.source);
        let edges = batch.edges.iter().find(|it| it.table == relation.table);
        let (sources, edges) = sources.zip(edges).expect("a batch has every table");
        let (ends, values) = (&edges.edge_index[..edges.edge_index.len() / 2], &edges.values);
        Ok(ends.iter().enumerate().any(|(at, &end)| {
            sources.n_id[end as usize] == *src
                && time.is_none_or(|time| values.time.as_ref().is_some_and(|it| it[at] == time))
                && values.e_id.as_ref().map(|it| it[at]) == *e_id
                && values
                    .edge_attr
                    .as_ref()
                    .is_none_or(|it| it[at * attr.len()..].starts_with(attr))
        }))
    }
}
