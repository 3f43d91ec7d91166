//! Applies an erasure, and then takes what it has erased out of the files.
//!
//! | module | does |
//! | --- | --- |
//! | `spots` | finds where the partition has the nodes' entries, to which [`removing`](super::removing) gives holes |
//! | `purge` | says which step of a purge is due, and takes those that write files again |
//! | `files` | writes one file again |

mod files;
mod purge;
pub(super) mod spots;

use crate::erased::blanks::Blanks;
use crate::nodes::Nodes;
use crate::removed::holes::NEVER;
use crate::retention::Retention;
use crate::time::tables::TimeTables;
use crate::{Epoch, Record, Relation, Schema};

/// The erased ends of a relation, given each type's tables. It leaves the `kept` epochs what they need.
pub(super) fn blanks<'a>(
    times: &'a [TimeTables],
    (relation, schema): (&Relation, &Schema),
    kept: &Retention,
) -> Blanks<'a> {
    let of = |table| &*times[schema.type_index(table).expect("the schema has been checked")].erased;
    let known_after = if relation.is_untimed { kept.first_from(Epoch(0)) } else { NEVER };
    let has_self_loops = relation.source == relation.target;
    Blanks {
        owners: of(relation.target),
        neighbors: of(relation.source),
        known_after,
        has_self_loops,
    }
}

/// Adds an epoch's erasure to the tables of each type, and blanks what waits there for the clock. So nothing that a
/// later epoch stores is of an erased node. The tables must have the rest of that epoch.
pub(super) fn apply(record: &Record, nodes: &[Nodes], times: &mut [TimeTables], schema: &Schema) {
    let Some(new) = &record.erased else { return };
    let Some(of_type) = schema.type_index(new.table) else { return };
    let (own, tables) = (&nodes[of_type], &mut times[of_type]);
    tables.erased = tables.erased.with(record.epoch, new, |it| own.owns(it)).into();
    for (_, waiting) in tables.waiting.iter_mut().filter(|it| schema.group_of(it.0).is_some()) {
        let is_erased =
            |slot, epoch| own.handle_since(slot, epoch).is_none_or(|it| tables.erased.has(it));
        waiting.rewrite(|epoch, rows| rows.blanked(|slot| is_erased(slot, epoch)));
    }

    let (before, all) = (times.to_vec(), Retention::new(Epoch(0), []));
    for relation in schema.relations.iter().filter(|it| [it.source, it.target].contains(&new.table))
    {
        let at = schema.type_index(relation.table).expect("the schema has been checked");
        let blanks = blanks(&before, (relation, schema), &all);
        for (_, ahead) in times[at].ahead.iter_mut().filter(|it| it.0 == relation.table) {
            ahead.rewrite(|epoch, entries| {
                blanks.apply(entries, None, |slot| nodes[at].handle_since(slot, epoch))
            });
        }
        for (_, dates) in times[at].waiting.iter_mut().filter(|it| it.0 == relation.table) {
            dates.rewrite(|epoch, items| {
                blanks.apply_to_dates(items, |slot| nodes[at].handle_since(slot, epoch))
            });
        }
        let is_new = |table, id| table == new.table && new.ids.binary_search(&id).is_ok();
        for (_, removed) in times[at].removed.iter_mut().filter(|it| it.0 == relation.table) {
            removed.forget_pending(|it| {
                is_new(relation.target, it.0) || is_new(relation.source, it.1)
            });
        }
    }
}
