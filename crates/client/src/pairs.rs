//! Samples around pairs of nodes, for a scorer that must see what a link loader gave its model.

use shoal_protocol::Error;
use shoal_types::{Epoch, Schema, TableId, Time};

use crate::{Call, Source, Subgraphs, TimeRules, TypedBatch, TypedSample};

impl Source {
    /// As [`Source::sample_typed`], but seeds that have times and no window get a loader's default.
    ///
    /// That follows from the rules of the epoch that is read, which is known only afterwards. So the first read after a
    /// change of the rules is made twice.
    pub fn sample_pairs(&self, mut sample: TypedSample, call: &Call) -> Result<TypedBatch, Error> {
        let Subgraphs::AsOf(times, rules @ TimeRules { window: None, .. }) = sample.subgraphs
        else {
            return self.sample_typed(&sample, call);
        };
        let (client, deadline) = (self.client(), self.client().deadline(call));
        let fanouts = sample.fanouts.clone();
        let window_at =
            |epoch| loaders_window(&client.cluster.newest_schema.load(), epoch, &fanouts);
        let newest = if let Self::Snapshot(it) = self { it.epoch() } else { Epoch(u64::MAX) };
        let mut window = window_at(newest);
        loop {
            sample.subgraphs = Subgraphs::AsOf(times, TimeRules { window, ..rules });
            let outcome = self.sample_typed(&sample, &deadline.rest());
            let due = match &outcome {
                Ok(batch) => window_at(batch.epoch),
                Err(Error::TimeExpired(_)) => window_at(newest),
                Err(_) => window,
            };
            if std::mem::replace(&mut window, due) == due {
                return outcome;
            }
        }
    }
}

/// How far a loader looks back by default in a graph with types: half of the shortest window that it samples.
fn loaders_window(schema: &Schema, epoch: Epoch, fanouts: &[(TableId, &[i32])]) -> Option<Time> {
    let schema = schema.is_typed().then(|| schema.at(epoch))?;
    let sampled = fanouts.iter().filter(|it| it.1.iter().any(|&it| it != 0));
    sampled.filter_map(|it| Some(schema.only(it.0)?.timed?.window? / 2)).min()
}
