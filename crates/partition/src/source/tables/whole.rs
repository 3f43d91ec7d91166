//! What only all the tables of a graph can settle together: the unit of its times, which types have
//! string ids, and which nodes there are of a type that has no table.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use arrow_schema::DataType;
use foldhash::HashSet;
use shoal_types::{Time, TimeUnit};

use super::columns::KNOWN_AT;
use super::naming::{self, IdColumn, Naming};
use super::{Tables, ids, placeholders, times};
use crate::source::{Names, Source};
use crate::{Error, Result, threads};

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
        self.settle_ids()?;
        for (nodes, title) in &self.node_types {
            let times = self.times_of_first_edges(*nodes).map_err(|error| error.within(title))?;
            self.tables[*nodes].nodes.implied_times = times;
        }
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

    /// Gives the string ids of all types their integers, and each type without a table its nodes.
    fn settle_ids(&mut self) -> Result<()> {
        let mut strings = Vec::new();
        for (at, title) in &self.node_types {
            let (own, columns) = (&self.tables[*at], self.id_columns(*at));
            let blame = |error: Error| error.within(title);
            let found = naming::strings_of(&columns, own.columns.string_ids, !self.is_empty);
            if let Some(found) = found.map_err(blame)? {
                if !own.nodes.table.is_given() {
                    placeholders::check(&found, &columns, own.columns.string_ids).map_err(blame)?;
                }
                strings.push((*at, found));
            } else if !own.nodes.table.is_given() && !self.is_empty {
                let implied = naming::distinct(&columns, |column, title, place| {
                    Ok(ids::integers(column, title, place)?.into_owned())
                });
                self.tables[*at].nodes.implied = implied.map_err(blame)?;
            }
        }
        if !strings.is_empty() {
            self.name(strings)?;
        }
        self.tables.iter_mut().for_each(|it| it.nodes.implied.sort_unstable());
        for &(edges, ends) in &self.relations {
            self.tables[edges].edges.namings = ends.map(|at| self.tables[at].nodes.naming.clone());
        }
        Ok(())
    }

    /// Makes one table of the `strings` of all types. A string has the same integer in each.
    fn name(&mut self, mut strings: Vec<(usize, Vec<Box<str>>)>) -> Result<()> {
        let width = strings.iter().filter_map(|it| self.tables[it.0].columns.name_bytes).max();
        let all = match &mut strings[..] {
            [(_, only)] => std::mem::take(only),
            several => {
                let all = HashSet::from_iter(several.iter().flat_map(|(_, own)| own));
                all.into_iter().cloned().collect()
            }
        };
        let colliding = &self.tables[0].description.colliding_ids;
        let prefix = self.tables.iter().find_map(|it| it.description.nameless_prefix.clone());
        // A colliding string keeps its id even if no edge names it, but does not become a node.
        let is_unnamed = |string: &&String| !all.iter().any(|name| **name == **string);
        let unnamed = Vec::from_iter(colliding.iter().filter(is_unnamed));
        let names = Arc::new(Names::new(all, colliding, width, prefix)?);
        let unnamed = Vec::from_iter(unnamed.iter().filter_map(|name| names.id_of(name)));
        for (at, own) in &strings {
            let nodes = &mut self.tables[*at].nodes;
            nodes.naming = Naming::Imported(Arc::clone(&names));
            nodes.implied = match strings.len() {
                _ if nodes.table.is_given() => Vec::new(),
                1 => names.ids().filter(|id| !unnamed.contains(id)).collect(),
                _ => own.iter().filter_map(|name| names.id_of(name)).collect(),
            };
        }
        Ok(())
    }

    /// When each node of a type without a table was created. One that has an edge without a time has always
    /// been there. The result is empty if none of their edges has a time.
    fn times_of_first_edges(&self, nodes: usize) -> Result<Vec<Time>> {
        let implied = &self.tables[nodes].nodes.implied;
        if implied.is_empty() || self.ends_at(nodes).all(|(it, _)| it.columns.time.is_none()) {
            return Ok(Vec::new());
        }
        let firsts = Vec::from_iter(implied.iter().map(|_| AtomicI64::new(Time::MAX)));
        for &(edges, ends) in self.relations.iter().filter(|(_, ends)| ends.contains(&nodes)) {
            let edges = &self.tables[edges];
            let read_chunk = |(): &mut (), chunk| {
                edges.read_edges(chunk, &mut |run| {
                    let own = [run.src, run.dst].into_iter().zip(ends).filter(|it| it.1 == nodes);
                    for (edge, id) in own.flat_map(|(ids, _)| ids.iter().enumerate()) {
                        let time = run.data.known().get(edge).copied().unwrap_or(Time::MIN);
                        let at = implied.binary_search(id).map_err(|_| Error::changed())?;
                        if time < firsts[at].load(Relaxed) {
                            firsts[at].fetch_min(time, Relaxed);
                        }
                    }
                    Ok(())
                })
            };
            let chunks = edges.edges.table.chunks();
            threads::run(rayon::current_num_threads(), chunks, || (), read_chunk)?;
        }
        Ok(firsts.into_iter().map(AtomicI64::into_inner).collect())
    }
}
