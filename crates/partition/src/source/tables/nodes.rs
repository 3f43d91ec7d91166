//! A table of nodes: their ids, the times of their rows, and their groups of features.

use arrow_array::cast::AsArray;
use arrow_schema::DataType;
use shoal_types::{ColumnSet, Group, Time, is_same_name};

use super::columns::{
    Columns, FIRST_ROW, GroupColumns, KNOWN_AT, LAST_ACTIVE, ROW_TIME, TIME_IF_OLDER, WAITS,
};
use super::dates::known_times;
use super::matching::{self, Role};
use super::naming::Naming;
use super::numbers::{Numbers, side_by_side};
use super::overtaken::Overtaken;
use super::table::{RUN_BYTES, Table, folder_value};
use super::times::{is_dated_by, optional_times, times};
use crate::Result;
use crate::source::{NodeRun, NodeSink};

pub(super) struct NodeTable {
    /// Its columns are read in this order: the id, the time and [`KNOWN_AT`] if rows have them, its `marks` and its
    /// `last_writes`, the hints, and the features of each group.
    pub table: Table,
    /// The column of the rows' times.
    pub time: Option<String>,
    pub has_known_at: bool,
    /// The rows that are left out.
    pub overtaken: Overtaken,
    /// Those of [`FIRST_ROW`] and [`WAITS`] that it has.
    marks: [Option<&'static str>; 2],
    /// Those of [`ROW_TIME`], [`LAST_ACTIVE`] and [`TIME_IF_OLDER`] that it has.
    last_writes: [Option<&'static str>; 3],
    /// The name and the columns of each group. The first is `x`, which may have no columns.
    pub groups: Vec<(String, Numbers)>,
    pub naming: Naming,
}

impl NodeTable {
    /// Finds the `columns` in a table that was opened at `location`.
    pub fn new(mut table: Table, location: Option<&str>, columns: &Columns) -> Result<Self> {
        const ALL_OR_NONE: &str = "Give all of the nodes' files that column, or none";
        table.require(&columns.id, "Name the column of ids with --id")?;
        // An ingest knows the graph's clock, and so judges for itself the one folder that it is given.
        let is_in_folders = |name: &&String| {
            let is_in_own = |at| columns.of_graph.is_none() && folder_value(at, name).is_some();
            location.is_some_and(|at| table.has_folder_of(at, name) || is_in_own(at))
        };
        let time = columns.times_of_rows().find(|it| table.has(it));
        let time = time.or_else(|| columns.times_of_rows().find(is_in_folders)).cloned();
        let has_known_at =
            is_dated_by(&table, KNOWN_AT) && columns.heeds_known_at_of_rows(time.as_deref());
        for name in time.as_deref().into_iter().chain(has_known_at.then_some(KNOWN_AT)) {
            table.require(name, ALL_OR_NONE)?;
            table.expect(name, DataType::Int64);
        }
        let has_times = time.is_some();
        if columns.needs_time && !has_times && !has_known_at && !table.is_exported {
            table.refuse_unused_timestamps()?;
        }
        let is_mark =
            |name: &&str| has_times && table.types_of(name).any(|kind| *kind == DataType::Boolean);
        let marks = [FIRST_ROW, WAITS].map(|name| Some(name).filter(is_mark));
        let last_writes = [ROW_TIME, LAST_ACTIVE, TIME_IF_OLDER]
            .map(|name| Some(name).filter(|it| has_times && table.has(it)));
        marks
            .iter()
            .chain(&last_writes)
            .flatten()
            .try_for_each(|name| table.require(name, ALL_OR_NONE))?;
        if let Some(near) = &columns.near {
            table.require(near, "Check the name given to --near")?;
        }
        let available = Vec::from_iter(table.unread().map(str::to_owned));
        let available = Vec::from_iter(available.iter().map(String::as_str));
        let choose = |role: Role<'_>, given: &[String], graph: &ColumnSet| {
            let is_of_another_group = !columns.may_be_whole(role.whole)
                && role.is_whole(given)
                && !graph.names().any(|it| is_same_name(it, role.whole));
            let own = available
                .iter()
                .filter(|it| !(is_of_another_group && is_same_name(it, role.whole)));
            role.choose(given, &Vec::from_iter(own.copied()), graph)
        };
        let mut features = columns.features.clone();
        if let Some([graph, _]) = columns.of_graph.as_ref().filter(|_| table.chunks() > 0) {
            features = choose(Role::FEATURES, &features, graph)?;
        }
        // An ingest that names other groups leaves `x` alone.
        let is_in_a_group =
            columns.groups.iter().any(|it| it.columns == [Group::DEFAULT] || it.of_graph.is_some());
        if features.is_empty() && table.has(Group::DEFAULT) && !is_in_a_group {
            features.push(Group::DEFAULT.into());
        }
        let x =
            GroupColumns { dtype: columns.dtype, ..GroupColumns::new(Group::DEFAULT, features) };
        let mut groups = Vec::new();
        for GroupColumns { name, columns: names, is_explicit, dtype, of_graph } in
            [&x].into_iter().chain(&columns.groups)
        {
            let (role, graph) =
                (Role::group(name, *is_explicit), of_graph.as_ref().filter(|_| table.chunks() > 0));
            let names = &graph.map_or_else(|| Ok(names.clone()), |it| choose(role, names, it))?;
            let remedy = "Check the names given to --features";
            let numbers =
                Numbers::of(&mut table, names, &available, *dtype, columns.casts, remedy)?;
            let read = matching::names(name, numbers.column_set(), &[]);
            graph.map_or(Ok(()), |graph| role.check(&read, graph))?;
            groups.push((name.clone(), numbers));
        }
        let (overtaken, naming) = Default::default();
        Ok(Self { table, time, has_known_at, overtaken, marks, last_writes, groups, naming })
    }

    /// Whether a node may have several rows, each for its own time.
    pub fn has_times(&self) -> bool {
        self.time.is_some() || self.has_known_at
    }

    pub fn marks_first_rows(&self) -> bool {
        self.marks.contains(&Some(FIRST_ROW))
    }

    pub fn rows(&self) -> u64 {
        self.table.rows() - self.overtaken.count()
    }

    pub fn chunks(&self) -> usize {
        self.table.chunks()
    }

    pub fn read(&self, chunk: usize, columns: &Columns, each: NodeSink<'_>) -> Result<()> {
        let row_bytes: usize = self.groups.iter().map(|(_, it)| it.row_bytes()).sum();
        self.table.read(chunk, RUN_BYTES.div_ceil(row_bytes + 8), |place, read| {
            let ids = self.naming.ids(&read[0], &columns.id, place)?;
            let strings = self.naming.strings(&read[0], &columns.id, place)?;
            let times = if self.table.is_exported { optional_times } else { times };
            let mut rest = read[1..].iter();
            let mut time = Vec::new();
            for (name, column) in self.time.iter().zip(&mut rest) {
                time = times(column, name, columns.time_unit, columns.casts.round, place)?;
            }
            // A row holds from when it became known, and is compared with others by its own time.
            let mut own_time = Vec::new();
            for column in rest.by_ref().take(self.has_known_at.into()) {
                let times = self.time.as_ref().map(|_| (&time[..], read[1].data_type()));
                let known = known_times(column, times, columns, place)?;
                own_time = std::mem::replace(&mut time, known);
                own_time.resize(ids.len(), Time::MIN);
            }
            let [is_first, waits] = self.marks.map(|name| {
                let marks = name.and_then(|_| rest.next()?.as_boolean_opt()).into_iter().flatten();
                Vec::from_iter(marks.map(|mark| mark == Some(true)))
            });
            let [row_time, last_active, if_older] = self.last_writes.map(|name| {
                match name.and_then(|name| Some((name, rest.next()?))) {
                    Some((name, it)) => {
                        optional_times(it, name, columns.time_unit, columns.casts.round, place)
                    }
                    None => Ok(Vec::new()),
                }
            });
            let (row_time, last_active) = (&row_time?, &last_active?);
            let row_time = if row_time.is_empty() { &own_time } else { row_time };
            let if_older = if_older?.into_iter().chain(std::iter::repeat(Time::MIN));
            let mut waits = Vec::from_iter(
                waits.into_iter().zip(if_older).map(|(waits, time)| waits.then_some(time)),
            );
            // A row that is ahead of the clock only by its `known_at` must give way to a newer one, as a written one does.
            if waits.is_empty() {
                waits.extend(
                    own_time.iter().zip(&time).map(|(own, &known)| (*own < known).then_some(known)),
                );
            }
            let near = &self.naming.hints(columns.near.as_ref(), &mut rest, place)?;
            let groups = self.groups.iter().map(|(_, numbers)| numbers.read(&mut rest, place));
            let x = side_by_side(groups.collect::<Result<_>>()?, ids.len());
            let run = NodeRun {
                place,
                ids: &ids,
                strings: &Vec::from_iter(strings.iter().flatten().flatten()),
                x: &x,
                time: &time,
                is_first: &is_first,
                near,
                row_time,
                last_active,
                waits: &waits,
            };
            self.overtaken.kept(chunk, run).try_for_each(&mut *each)
        })
    }
}
