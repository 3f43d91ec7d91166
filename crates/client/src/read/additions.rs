//! Keeps a read to the types and the relations of its epoch, in a graph to which some have been added.
//!
//! A read is planned with the newest schema that the client has heard of, before its epoch is known. The tables that it
//! does not name stay empty, so no server is asked about them.

use shoal_protocol::Error;
use shoal_scheduler::Wanted;
use shoal_types::{Epoch, Schema, TableId};

use crate::typed::{TypedBatch, TypedSample};

/// The epochs from which these tables can be read. It fails if the one that is wanted lacks any.
pub fn having(
    tables: impl Iterator<Item = TableId>,
    wanted: Wanted,
    schema: &Schema,
) -> Result<Wanted, Error> {
    let (Wanted::Newest(epoch) | Wanted::Exactly(epoch)) = wanted;
    if schema.grown() <= epoch.max(Epoch::IMPORT) {
        return Ok(wanted);
    }
    let last = tables.map(|it| (schema.first_epoch_of(it), it)).max().filter(|it| it.0 > epoch);
    match (last, wanted) {
        (None, _) => Ok(wanted),
        (Some((first, _)), Wanted::Newest(_)) => Ok(Wanted::Newest(first)),
        (Some((first, table)), Wanted::Exactly(_)) => {
            let what = match schema.relation_of(table) {
                Some(relation) => format!("edge type {:?}", schema.triple(relation)),
                None => format!("node type {:?}", schema.type_of(table).map_or("", |it| &it.name)),
            };
            Err(Error::InvalidArgument(format!(
                "epoch {epoch} has no {what}, which was added in epoch {first}"
            )))
        }
    }
}

impl TypedSample<'_> {
    /// The tables that it names.
    pub(super) fn tables(&self) -> impl Iterator<Item = TableId> {
        let (seeds, fanouts) =
            (self.seeds.iter().map(|it| it.0), self.fanouts.iter().map(|it| it.0));
        seeds.chain(fanouts).chain(self.groups.iter().copied())
    }
}

impl TypedBatch {
    /// Takes out the empty tables that were added after its epoch. Returns whether it has all the others, which it lacks
    /// if its own replies have brought the first word of them.
    pub(super) fn fit_to_epoch(&mut self, schema: &Schema) -> bool {
        if schema.grown() == Epoch::IMPORT {
            return true;
        }
        let [types, relations] = schema.counts_at(self.epoch);
        self.nodes.truncate(types);
        self.edges.truncate(relations);
        [self.nodes.len(), self.edges.len()] == [types, relations]
    }
}
