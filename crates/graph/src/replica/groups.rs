//! Gives each group of features its store, from before the epoch that adds it until no kept epoch has it.

use std::sync::Arc;

use super::load::own_schema;
use super::{Applier, Replica};
use crate::disk::by_group::ByGroup;
use crate::disk::folder::Folder;
use crate::lists::expiry::Expiry;
use crate::machine::Zeros;
use crate::parallel;
use crate::pile::Pile;
use crate::retention::Retention;
use crate::rows::RowStore;
use crate::state::{RowsState, State};
use crate::{Epoch, Group, Manifest, Schema, StoreError, TableId};

impl Replica {
    /// Takes note of changes to the tables and to the rules for times. Call it before applying such an epoch. It
    /// may be long before, since the schema says which epochs have each change.
    pub fn learn(&self, schema: &Schema) -> Result<(), StoreError> {
        let is_known = |own: &Schema| schema.changed() <= own.changed();
        if is_known(&self.state.load().schema) {
            return Ok(());
        }
        let mut applier = self.applier.lock();
        if applier.learned.as_ref().is_some_and(is_known) {
            return Ok(());
        }
        let reached = self.applied().max(self.state.load().schema.grown());
        self.take_tables(&mut applier, &schema.clone().without_later_types(reached))?;
        applier.learned = (schema.grown() > reached).then(|| schema.clone());
        Ok(())
    }

    /// Takes a later schema, and opens the tables that it adds.
    pub(super) fn take_tables(
        &self,
        applier: &mut Applier,
        schema: &Schema,
    ) -> Result<(), StoreError> {
        let mut new = State::clone(&self.state.load());
        let mut manifest = Manifest::clone(&self.manifest.load());
        manifest.take_schema(schema.clone());
        let appenders = self.open_additions(&manifest, &mut new)?;
        let manifest = ByGroup::new(manifest);
        let is_new = |table: &TableId| new.schema.group_of(*table).is_none();
        let groups = schema.groups().map(|(_, group)| group.table).filter(is_new);
        let groups = groups.map(|table| open(&self.folder, &manifest, schema, table));
        let groups: Vec<_> = groups.collect::<Result<_, _>>()?;
        applier.add_tables(new.nodes.len(), appenders);
        for (lists, (appender, expiry)) in new.lists.iter_mut().zip(&mut applier.lists) {
            let (own, of_type) = own_schema(schema, lists.table());
            if expiry.is_none() {
                let nodes = (&new.nodes[of_type], &new.times[of_type]);
                *expiry = Expiry::new(&appender.lists, &lists.shelves, nodes, &own, new.applied);
            }
            lists.schema = own;
        }
        new.rows.iter().for_each(|rows| rows.store.learn(schema));
        new.schema = schema.clone();
        new.rows.extend(groups);
        put_in_order(&mut new.rows);
        new.rows.iter_mut().for_each(|it| it.schema = own_schema(schema, it.table()).0);
        self.publish(applier, |state| *state = new);
        Ok(())
    }

    /// Each dropped group that is kept only for pins, as one of those and the size of its files.
    pub(super) fn groups_for_pins(&self) -> Vec<(Epoch, u64)> {
        let (manifest, mut held) = (self.manifest.load(), Vec::new());
        let kept = &manifest.layout.kept;
        for (_, group) in manifest.schema.groups() {
            if group.dropped.is_some_and(|end| end <= kept.horizon()) && is_needed(group, kept) {
                let files = manifest.files.iter().filter(|it| it.group() == Some(group.table));
                let bytes: u64 = files.map(|it| it.bytes).sum();
                held.extend(
                    kept.pins().iter().filter(|&&it| group.is_in(it)).map(|&it| (it, bytes)),
                );
            }
        }
        held
    }
}

impl Manifest {
    /// The groups whose [bars](crate::time::row_times) nothing needs any more. Those from before format 13 keep theirs,
    /// as they do in earlier releases.
    pub(crate) fn groups_without_bars(&self) -> impl Iterator<Item = TableId> {
        let groups = self.schema.groups().map(|it| it.1).filter(|it| it.columns_digest.is_some());
        groups.filter(|it| !is_needed(it, &self.layout.kept)).map(|it| it.table)
    }
}

/// Whether any of the `kept` epochs has a group, or a later one will.
pub(super) fn is_needed(group: &Group, kept: &Retention) -> bool {
    // From format 13 on, a pin does not keep a group that was hidden in its epoch.
    let shown = group.columns_digest.and(group.shown).map(|it| it.min(kept.horizon()));
    let first = group.added.max(shown).unwrap_or(Epoch::IMPORT);
    group.dropped.is_none_or(|end| kept.first_from(first) < end)
}

pub(super) fn open_all(folder: &Folder, manifest: &Manifest) -> Result<Vec<RowsState>, StoreError> {
    let Manifest { schema, layout, .. } = manifest;
    let needed = schema.groups().filter(|(_, group)| is_needed(group, &layout.kept));
    let (tables, bytes) =
        (Vec::from_iter(needed.map(|it| it.1.table)), u64::from(manifest.slots()) * 16);
    let manifest = ByGroup::new(manifest.clone());
    let groups = parallel::map(&tables, bytes, |&table| open(folder, &manifest, schema, table));
    let mut groups: Vec<_> = groups.into_iter().collect::<Result<_, _>>()?;
    put_in_order(&mut groups);
    Ok(groups)
}

/// A checkpoint numbers its files in the order of the groups, so that order must not depend on when a replica was
/// opened or learned of them. Those that are as old as their types come first, and then the others as they were added.
fn put_in_order(groups: &mut [RowsState]) {
    groups.sort_by_key(|it| it.schema.group().added.map(|epoch| (epoch, it.table())));
}

fn open(
    folder: &Folder,
    manifest: &ByGroup,
    schema: &Schema,
    table: TableId,
) -> Result<RowsState, StoreError> {
    let (schema, of_type) = own_schema(schema, table);
    let own = manifest.of(&schema);
    Ok(RowsState {
        store: Arc::new(RowStore::open(folder, &own, own.slots())?),
        zeros: Zeros::new(schema.row_bytes()).map_err(StoreError::at(&folder.dir))?,
        recent: Pile::default(),
        recent_since: own.epoch,
        schema,
        of_type,
    })
}
