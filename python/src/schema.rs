//! A graph's schema, as `shoal/_schema.py` reads it.

use pyo3::prelude::*;
use pyo3::types::PyDict;
use shoal_types::{ColumnSet, Group, Repeats, Schema};

pub fn fields<'py>(py: Python<'py>, schema: &Schema) -> PyResult<Bound<'py, PyDict>> {
    let node_types = schema.node_types.iter().map(|it| {
        let groups = Vec::from_iter(
            it.groups.iter().filter(|it| it.shown != Some(Group::NOT_YET)).map(group),
        );
        (it.table.0, &it.name, it.names.is_some(), it.imported_nodes, it.first_epoch().0, groups)
    });
    let relations = schema.relations.iter().map(|it| {
        let timed = schema.only(it.table).and_then(|own| own.timed);
        (
            it.table.0,
            schema.triple(it),
            it.attributes.dim(),
            Vec::from_iter(it.attributes.names()),
            timed.is_some(),
            timed.and_then(|timed| timed.window),
            it.directed,
            it.repeats == Repeats::Merge,
            it.reverse_of.is_some(),
            widths(&it.attributes),
            it.weight.as_ref().map(|it| (&it.name, it.index)),
            it.added.map(|it| it.epoch.0),
        )
    });
    let (fields, timed) = (PyDict::new(py), schema.timed);
    fields.set_item("node_types", Vec::from_iter(node_types))?;
    fields.set_item("relations", Vec::from_iter(relations))?;
    fields.set_item("version", schema.changed().0)?;
    fields.set_item("partitions", schema.partitions)?;
    fields.set_item("communities", schema.communities)?;
    fields.set_item("drops_idle", schema.drops_idle())?;
    fields.set_item("has_time", timed.is_some())?;
    fields.set_item("time_unit", timed.and_then(|timed| Some(timed.unit?.to_string())))?;
    fields.set_item("has_zone", timed.is_some_and(|it| it.has_zone))?;
    Ok(fields)
}

type GroupFields<'a> =
    (u32, &'a str, u32, String, Vec<&'a str>, Option<u64>, Option<u64>, Vec<u32>);

fn widths(columns: &ColumnSet) -> Vec<u32> {
    columns.named().iter().map(|it| it.width).collect()
}

fn group(
    Group { table, name, columns, dtype, added, dropped, shown, .. }: &Group,
) -> GroupFields<'_> {
    let [added, dropped] = [shown.or(*added), *dropped].map(|epoch| epoch.map(|it| it.0));
    (
        table.0,
        name,
        columns.dim(),
        dtype.to_string(),
        columns.names().collect(),
        added,
        dropped,
        widths(columns),
    )
}
