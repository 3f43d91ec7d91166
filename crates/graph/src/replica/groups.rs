//! Gives each group of features its store, from before the epoch that adds it until no kept epoch has it.

use std::sync::Arc;

use super::Replica;
use super::load::own_schema;
use crate::disk::folder::Folder;
use crate::lists::expiry::Expiry;
use crate::pile::Pile;
use crate::retention::Retention;
use crate::rows::RowStore;
use crate::state::RowsState;
use crate::{Epoch, Group, Manifest, Schema, StoreError, TableId};

impl Replica {
    /// Takes note of changes to the groups and to the rules for times. Call it before applying such an epoch. It
    /// may be long before, since the schema says which epochs have each change.
    pub fn learn(&self, schema: &Schema) -> Result<(), StoreError> {
        if schema.changed() <= self.state.load().schema.changed() {
            return Ok(());
        }
        let mut applier = self.applier.lock();
        let (old, manifest) = (self.state.load_full(), self.manifest.load());
        let is_new = |table: &TableId| old.schema.group_of(*table).is_none();
        let new = schema.groups().map(|(_, group)| group.table).filter(is_new);
        let new = new.map(|table| open(&self.folder, &manifest, schema, table));
        let new: Vec<_> = new.collect::<Result<_, _>>()?;
        for (lists, (appender, expiry)) in old.lists.iter().zip(&mut applier.lists) {
            if expiry.is_none() {
                let (own, of_type) = own_schema(schema, lists.table());
                *expiry = Expiry::new(
                    &appender.lists,
                    &lists.shelves,
                    &old.nodes[of_type],
                    &own,
                    old.applied,
                );
            }
        }
        old.rows.iter().for_each(|rows| rows.store.learn(schema));
        self.publish(&mut applier, |state| {
            state.lists.iter_mut().for_each(|it| it.schema = own_schema(schema, it.table()).0);
            state.schema = schema.clone();
            state.rows.extend(new);
            state.rows.iter_mut().for_each(|it| it.schema = own_schema(schema, it.table()).0);
        });
        Ok(())
    }
}

/// Whether any of the `kept` epochs has a group, or a later one will.
pub(super) fn is_needed(group: &Group, kept: &Retention) -> bool {
    group.dropped.is_none_or(|end| kept.first_from(group.added.unwrap_or(Epoch::IMPORT)) < end)
}

pub(super) fn open_all(folder: &Folder, manifest: &Manifest) -> Result<Vec<RowsState>, StoreError> {
    let Manifest { schema, layout, .. } = manifest;
    let needed = schema.groups().filter(|(_, group)| is_needed(group, &layout.kept));
    needed.map(|(_, group)| open(folder, manifest, schema, group.table)).collect()
}

fn open(
    folder: &Folder,
    manifest: &Manifest,
    schema: &Schema,
    table: TableId,
) -> Result<RowsState, StoreError> {
    let (schema, of_type) = own_schema(schema, table);
    let own = manifest.of_group(&schema);
    Ok(RowsState {
        store: Arc::new(RowStore::open(folder, &own, own.slots())?),
        zeros: vec![0; schema.row_bytes()].into(),
        recent: Pile::default(),
        recent_since: manifest.epoch,
        schema,
        of_type,
    })
}
