//! Adds and drops groups of features. Each change is an epoch, which the schema records.

use shoal_types::{ColumnSet, Dtype, Epoch};

use super::{Catalog, invalid};
use crate::{Outcome, Refusal, Verdict};

impl Catalog {
    /// Adds a group of this `shape` in `epoch`, or without one drops it.
    pub(super) fn change_features(
        &mut self,
        (node_type, name): (&str, &str),
        shape: Option<(ColumnSet, Dtype)>,
        epoch: Epoch,
    ) -> Verdict {
        self.require_graph()?;
        if self.is_swapped_out {
            return Err(Refusal::SwappedOut);
        }
        let mut schema = self.state.schema().ok_or(Refusal::NoGraph)?.clone();
        let nodes = schema.type_named(node_type).map_err(Refusal::Invalid)?;
        let (old, nodes) = (nodes.group_named(name).map(|it| it.table), nodes.table);
        let (table, is_new) = match shape {
            Some((columns, _)) if columns.dim() == 0 => {
                return invalid("a group needs at least one feature");
            }
            Some((columns, dtype)) => (schema.add_group(nodes, name, columns, dtype), true),
            None => (old.map_err(Refusal::Invalid)?, false),
        };
        for group in schema.type_mut(nodes).groups.iter_mut().filter(|it| it.table == table) {
            *(if is_new { &mut group.added } else { &mut group.dropped }) = Some(epoch);
        }
        schema.check().map_err(Refusal::Invalid)?;
        self.edit().graph.iter_mut().for_each(|graph| graph.schema = schema.clone());
        Ok(Outcome::Epoch(epoch))
    }
}
