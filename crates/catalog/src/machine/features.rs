//! Adds and drops groups of features. Each change is an epoch, which the schema records.

use shoal_protocol::version::Level;
use shoal_types::{Dtype, Epoch, Group, Schema, TableId, Time};

use super::{Catalog, invalid};
use crate::{Commit, GroupChange, Outcome, Refusal, Verdict};

/// Every server and client gets the schema. Once it is larger than this, the groups that can no longer be read
/// forget the names of their columns.
const ROOMY_BYTES: usize = 64 << 10;

impl Catalog {
    /// Refuses a schema that is unsound, or that the format version in use cannot store.
    pub(super) fn check_schema(&self, schema: &Schema) -> Result<(), Refusal> {
        schema.check().map_err(Refusal::Invalid)?;
        if !self.state.layout.uses(13) {
            let remedy = "Dropped groups count until `shoal upgrade` has run";
            schema
                .check_counts(|_| true)
                .map_err(|why| Refusal::Invalid(format!("{why}. {remedy}")))?;
        }
        if schema.groups().any(|(_, it)| it.dtype == Dtype::Float8) && !self.state.layout.uses(12) {
            let problem = "storing rows in 8 bits needs format version 12: run `shoal upgrade`";
            return Err(Refusal::Invalid(problem.into()));
        }
        if schema.relations.iter().any(|it| it.weight.is_some())
            && !self.state.layout.has(Level::WEIGHTS)
        {
            return Err(Refusal::Invalid(Level::WEIGHTS.refuse("a graph with weights")));
        }
        let has_additions =
            schema.grown() > Epoch::IMPORT || schema.relations.iter().any(|it| it.added.is_some());
        if has_additions && !self.state.layout.has(Level::ADDED_TYPES) {
            return Err(Refusal::Invalid(Level::ADDED_TYPES.refuse("a graph with added types")));
        }
        Ok(())
    }

    /// Refuses to let the schema grow so large that its export could not be imported.
    pub(super) fn check_growth(&self, schema: &Schema) -> Result<(), Refusal> {
        match self.state.layout.uses(13) {
            true => schema.check_size(Schema::MAX_BYTES).map_err(Refusal::Invalid),
            false => Ok(()),
        }
    }

    /// Makes room for the group that has just been `added`, and lets that one make room in its turn.
    fn forget_names(&self, schema: &mut Schema, added: TableId) {
        let (is_large, pins) = (schema.check_size(ROOMY_BYTES).is_err(), self.state.pinned());
        for group in schema.groups_mut() {
            let has_expired = group.dropped.is_some_and(|epoch| epoch <= self.state.horizon);
            if group.table == added {
                group.columns_digest = Some(group.digest_of_columns());
            } else if is_large && has_expired && !pins.iter().any(|&pin| group.is_stored_in(pin)) {
                group.forget_names();
            }
        }
    }

    /// If a write backfills a group that is filled in order, that group and the time that it will have reached.
    /// Replicas may have sealed the time before, so a write that goes back is refused.
    pub(super) fn check_backfill(
        &self,
        commit: &Commit,
        schema: &Schema,
    ) -> Result<Option<(TableId, Time)>, Refusal> {
        let mut groups = commit.groups.iter().filter_map(|it| schema.group_of(it.0));
        let group = groups.find(|it| it.is_hidden() && it.is_filled_in_order);
        let Some((group, clock)) = group.zip(self.clock.as_ref()) else { return Ok(None) };
        let (earliest, latest) = commit.backfilled.unwrap_or((Time::MIN, Time::MAX));
        if clock.filled_until.get(&group.table).is_some_and(|&reached| earliest < reached) {
            return Err(Refusal::Time(format!(
                "the past of {:?} is written in order of time, and has later rows already",
                group.name
            )));
        }
        Ok(Some((group.table, latest)))
    }

    /// Changes a group in `epoch`.
    pub(super) fn change_features(
        &mut self,
        (node_type, name): (&str, &str),
        change: &GroupChange,
        epoch: Epoch,
    ) -> Verdict {
        self.require_graph()?;
        if self.is_swapped_out {
            return Err(Refusal::SwappedOut);
        }
        let mut schema = self.state.schema().ok_or(Refusal::NoGraph)?.clone();
        let nodes = schema.type_named(node_type).map_err(Refusal::Invalid)?;
        let shown = nodes.group_named(name).map(|it| it.table);
        let hidden =
            nodes.groups.iter().find(|it| it.is_hidden() && it.name == name).map(|it| it.table);
        let (who, nodes) = (nodes.description(), nodes.table);
        let table = match change {
            GroupChange::Drop => {
                shown.or_else(|why| hidden.ok_or(why)).map_err(Refusal::Invalid)?
            }
            _ if shown.is_ok() => {
                return invalid(format!("{who} has features named {name:?} already"));
            }
            GroupChange::Show(table) | GroupChange::Abandon(table) if hidden == Some(*table) => {
                *table
            }
            GroupChange::Show(_) | GroupChange::Abandon(_) => {
                return invalid(format!(
                    "the import of {name:?} was dropped, or replaced by another"
                ));
            }
            GroupChange::Add(columns, dtype)
            | GroupChange::Hide(columns, dtype)
            | GroupChange::HideInOrder(columns, dtype, _) => {
                if columns.dim() == 0 {
                    return invalid("a group needs at least one feature");
                }
                let table = schema.add_group(nodes, name, columns.clone(), *dtype);
                if self.state.layout.uses(13) {
                    self.forget_names(&mut schema, table);
                }
                table
            }
        };
        let hides = matches!(change, GroupChange::Hide(..) | GroupChange::HideInOrder(..));
        let adds = hides || matches!(change, GroupChange::Add(..));
        for group in &mut schema.type_mut(nodes).groups {
            match change {
                _ if adds && Some(group.table) == hidden => group.dropped = Some(epoch),
                _ if group.table != table => {}
                GroupChange::Add(..) => group.added = Some(epoch),
                GroupChange::Hide(..) | GroupChange::HideInOrder(..) => {
                    (group.added, group.shown) = (Some(epoch), Some(Group::NOT_YET));
                    if let GroupChange::HideInOrder(.., time_column) = change {
                        (group.is_filled_in_order, group.time_column) = (true, time_column.clone());
                    }
                }
                GroupChange::Show(_) => group.shown = Some(epoch),
                GroupChange::Drop | GroupChange::Abandon(_) => group.dropped = Some(epoch),
            }
        }
        self.check_schema(&schema)?;
        if adds {
            self.check_growth(&schema)?;
        }
        if let Some(clock) = &mut self.clock {
            clock.filled_until.retain(|&it, _| schema.group_of(it).is_some_and(Group::is_hidden));
            if hides && self.state.layout.uses(12) {
                clock.backfills_from.get_or_insert(epoch);
            }
        }
        // A restore brings along the groups that were added to its original.
        let layout = &self.state.layout;
        let restored = layout.restored_epoch.filter(|_| layout.has(Level::CAREFUL_NAMES));
        if schema.group_of(table).is_some_and(|it| it.added <= restored && it.dropped.is_some()) {
            self.lose_origin();
        }
        self.edit().graph.iter_mut().for_each(|graph| graph.schema = schema.clone());
        Ok(Outcome::Group(table, epoch))
    }
}
