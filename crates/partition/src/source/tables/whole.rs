//! What only all the tables of a graph can settle together: the unit of its times, and which types have
//! string ids.

use std::sync::Arc;

use arrow_schema::DataType;
use shoal_types::TimeUnit;

use super::columns::KNOWN_AT;
use super::naming::{self, IdColumn, Naming};
use super::{Tables, ids, times};
use crate::source::Names;
use crate::{Error, Result};

/// The tables of a graph, and what each stands for. Without types, one [`Tables`] has both parts.
pub(super) struct Whole<'a> {
    pub tables: &'a mut [Tables],
    /// Where in `tables` the nodes of each type are, and what an error calls them.
    pub node_types: Vec<(usize, String)>,
    /// Where the edges of each relation are, and where the nodes at their two ends are.
    pub relations: Vec<(usize, [usize; 2])>,
    /// Whether the graph gets the tables' columns, and none of their rows.
    pub is_empty: bool,
}

/// Fails if some times are timestamps and others integers, since nothing says what those integers count.
pub(super) fn check_kinds_of_time(tables: &[Tables]) -> Result<()> {
    let mut all = Vec::new();
    for Tables { nodes, edges, .. } in tables {
        let [rows_known, edges_known] =
            [nodes.has_known_at, edges.has_known_at].map(|it| it.then_some(KNOWN_AT));
        let of_edges = [edges.time.as_deref(), edges_known].map(|it| (&edges.table, it));
        let of_rows = [nodes.time.as_deref(), rows_known].map(|it| (&nodes.table, it));
        for (table, name) in [of_edges[0], of_rows[0], of_edges[1], of_rows[1]] {
            let Some(name) = name else { continue };
            all.extend(
                table.value_types_of(name).into_iter().map(|(file, kind)| (name, file, kind)),
            );
        }
    }
    let timestamps = all.iter().find(|(.., kind)| times::unit_for(kind).is_some());
    let integers = all.iter().find(|(.., kind)| ids::holds_integers(kind));
    timestamps.zip(integers).map_or(Ok(()), |((_, one, _), (name, other, _))| {
        let problem = format!("{one} has timestamps, and {other} integers");
        Err(Error::input(format!("the column {name}"), problem, "Write both in the same way"))
    })
}

impl Whole<'_> {
    pub fn settle(mut self) -> Result<()> {
        let unit = self.time_unit()?;
        let has_zone = unit.is_some() && self.has_zone()?;
        self.tables
            .iter_mut()
            .for_each(|it| (it.columns.time_unit, it.has_zone) = (unit, has_zone));
        let rows_have_known_at = self.tables.iter().any(|it| it.nodes.has_known_at);
        for Tables { edges, .. } in &mut *self.tables {
            edges.may_precede_rows = rows_have_known_at && edges.time.is_some();
        }
        self.settle_ids()?;
        let has_no_rows =
            self.tables.iter().all(|it| it.nodes.table.rows() + it.edges.table.rows() == 0);
        for tables in self.tables.iter_mut().filter(|_| self.is_empty) {
            tables.nodes.table.clear();
            tables.edges.table.clear();
            // The clock belongs with the export's records, if it has any.
            let about = &mut tables.description;
            for time in [&mut about.clock, &mut about.last_row_ahead] {
                time.take_if(|_| !has_no_rows);
            }
            about.removals_ahead.retain(|_, _| has_no_rows);
        }
        Ok(())
    }

    /// Whether any column of times has a zone, or an export says that its graph's had.
    fn has_zone(&self) -> Result<bool> {
        if let Some(exported) = self.tables.iter().find_map(|it| it.description.has_zone()) {
            return Ok(exported);
        }
        for Tables { nodes, edges, .. } in &*self.tables {
            for (table, time) in [(&edges.table, &edges.time), (&nodes.table, &nodes.time)] {
                if time.as_ref().map(|it| table.zone_of(it)).transpose()? == Some(Some(true)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The finest unit that the times have in any file of edges, or `None` if they are plain integers.
    fn time_unit(&self) -> Result<Option<TimeUnit>> {
        if let Some(chosen) = self.tables.iter().find_map(|it| it.columns.time_unit) {
            return Ok(Some(chosen));
        }
        check_kinds_of_time(self.tables)?;
        let (mut edges, mut nodes) = (Vec::new(), Vec::new());
        for tables in &*self.tables {
            let Some(name) = &tables.columns.time else { continue };
            edges.extend(tables.edges.table.value_types_of(name));
            nodes.extend(tables.nodes.table.value_types_of(name));
        }
        let timed =
            self.tables.iter().filter_map(|it| Some((&it.edges.table, it.columns.time.as_ref()?)));
        let (in_seconds, others): (Vec<_>, Vec<_>) =
            timed.partition(|(it, name)| it.was_in_seconds(name));
        let mut others = others.iter().flat_map(|(table, name)| table.value_types_of(name));
        if !in_seconds.is_empty() && others.all(|(_, kind)| *kind == DataType::Date32) {
            return Ok(self.tables[0].description.unit_for(Some(TimeUnit::Seconds)));
        }
        let deciding = if edges.is_empty() { &nodes } else { &edges };
        let units = deciding.iter().filter_map(|(.., kind)| times::unit_for(kind));
        Ok(self.tables[0].description.unit_for(units.min_by_key(|unit| unit.nanos())))
    }

    /// The relations that have an end among these nodes, and which end that is.
    fn ends_at(&self, nodes: usize) -> impl Iterator<Item = (&Tables, usize)> {
        self.relations.iter().flat_map(move |&(edges, ends)| {
            (0..2).filter(move |&end| ends[end] == nodes).map(move |end| (&self.tables[edges], end))
        })
    }

    /// The columns that say which nodes of a type there are.
    fn id_columns(&self, nodes: usize) -> Vec<IdColumn<'_>> {
        let own = &self.tables[nodes];
        if own.nodes.table.is_given() {
            return vec![IdColumn { table: &own.nodes.table, at: 0, title: &own.columns.id }];
        }
        let columns = self.ends_at(nodes).map(|(Tables { edges, columns, .. }, at)| IdColumn {
            table: &edges.table,
            at,
            title: [&columns.src, &columns.dst][at],
        });
        columns.collect()
    }

    /// Finds the types that have string ids. A string has the same integer in each.
    fn settle_ids(&mut self) -> Result<()> {
        let mut with_strings = Vec::new();
        for (at, title) in &self.node_types {
            let holds =
                naming::hold_strings(&self.id_columns(*at), self.tables[*at].columns.string_ids);
            with_strings.extend(holds.map_err(|error| error.within(title))?.then_some(*at));
        }
        let width = with_strings.iter().filter_map(|&at| self.tables[at].columns.name_bytes).max();
        let prefix = self.tables.iter().find_map(|it| it.description.nameless_prefix.clone());
        // A colliding string keeps its id even if no table has it, but does not become a node.
        let colliding = self.tables.first().map_or(&[][..], |it| &it.description.colliding_ids);
        let lacks_erased = self.tables.iter().any(|it| it.description.had_erased_strings);
        let naming = Naming::Imported(Arc::new(Names::new(colliding, width, prefix, lacks_erased)));
        with_strings.into_iter().for_each(|at| self.tables[at].nodes.naming = naming.clone());
        for &(edges, ends) in &self.relations {
            self.tables[edges].edges.namings = ends.map(|at| self.tables[at].nodes.naming.clone());
        }
        Ok(())
    }
}
