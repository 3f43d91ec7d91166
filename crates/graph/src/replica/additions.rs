//! Gives a replica the types and the relations that are added to its graph.
//!
//! Unlike a group, such a table appears only just before the first epoch that has it is applied. So what an epoch
//! changes cannot depend on how early the replica has heard of it. It begins without files, and is opened from
//! a manifest that says so, by the code that opens it after a restart.

use std::sync::Arc;

use super::load::own_schema;
use super::{Applier, FreeSlots, Replica};
use crate::disk::folder::FileSetName;
use crate::disk::layout::{ListsLayout, NodesLayout};
use crate::lists::appender::Appender;
use crate::lists::merge::width_for;
use crate::lists::sealed::shelf::Shelves;
use crate::lists::stripe::{Stripe, StripeLayout};
use crate::nodes::loading::Loading;
use crate::retention::Retention;
use crate::state::{ListsState, State};
use crate::time::tables::TimeTables;
use crate::{Epoch, Manifest, Schema, StoreError, Time};

impl Manifest {
    /// Takes a later schema. The types and the relations that it adds are empty.
    pub(super) fn take_schema(&mut self, schema: Schema) {
        let old = std::mem::replace(&mut self.schema, schema);
        let Self { schema, layout, .. } = self;
        for nodes in schema.node_types.iter().skip(old.node_types.len()) {
            layout.nodes[nodes.table] = NodesLayout::default();
            crate::nodes::ranges::add_empty(layout, nodes.table);
        }
        for relation in schema.relations.iter().skip(old.relations.len()) {
            let stripe = StripeLayout {
                files: FileSetName { epoch: Epoch::IMPORT, serial: 0, table: Some(relation.table) },
                first: 0,
                nodes: 0,
                width: width_for(0),
                kept: Retention::new(Epoch::IMPORT, []),
                horizon: Time::MIN,
                oldest: Time::MAX,
                held: Vec::new(),
            };
            // That is before the addition, and the log reaches back to it.
            let stripes = vec![(stripe, layout.nodes_saved)];
            layout.lists[relation.table] = ListsLayout { stripes, ..ListsLayout::default() };
        }
    }
}

impl Replica {
    /// Opens the tables that an epoch is the first to have.
    pub(super) fn grow(&self, applier: &mut Applier, epoch: Epoch) -> Result<(), StoreError> {
        let Some(learned) = &applier.learned else { return Ok(()) };
        if learned.counts_at(epoch) != self.state.load().schema.counts_at(epoch) {
            let schema = learned.clone().without_later_types(epoch);
            self.take_tables(applier, &schema)?;
        }
        applier.learned.take_if(|it| it.grown() <= epoch);
        Ok(())
    }

    /// Opens the types and the relations of a manifest that a `state` lacks, and appends them to it. The caller gives the
    /// returned appenders to the applier.
    pub(super) fn open_additions(
        &self,
        manifest: &Manifest,
        state: &mut State,
    ) -> Result<Vec<Appender>, StoreError> {
        let (dir, schema, mut appenders) = (&self.folder.dir, &manifest.schema, Vec::new());
        for own in schema.node_types.iter().skip(state.nodes.len()) {
            state.nodes.push(Loading::new(dir, manifest, own)?.finish(dir, manifest)?);
            state.times.push(TimeTables::load(dir, manifest, own, 0)?);
        }
        for relation in schema.relations.iter().skip(state.lists.len()) {
            let (own, of_type) = own_schema(schema, relation.table);
            let (stripe, _) = &manifest.layout.lists[relation.table].stripes[0];
            let appender =
                Appender::new(&own, vec![Stripe::load(dir, &own, stripe, &[], &|_| ())?], None);
            state.lists.push(ListsState {
                schema: own,
                of_type,
                lists: appender.lists.clone(),
                shelves: Shelves::new(Vec::<Arc<_>>::new(), self.sealed.cache.clone()),
                backlog: Arc::default(),
                entries: Default::default(),
                held: Default::default(),
                filled: appender.filled(),
                tail_bytes: 0,
                expiry_bytes: 0,
            });
            appenders.push(appender);
        }
        Ok(appenders)
    }
}

impl Applier {
    pub(super) fn add_tables(&mut self, types: usize, appenders: Vec<Appender>) {
        self.free.resize_with(types, || FreeSlots { freed: Vec::new(), vacant: Vec::new() });
        self.lists.extend(appenders.into_iter().map(|it| (it, None)));
    }
}
