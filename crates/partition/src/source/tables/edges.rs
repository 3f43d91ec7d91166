//! A table of edges: their ends, times, ids and attributes.

use arrow_schema::DataType;
use shoal_graph::EdgeData;
use shoal_types::{Dtype, Time};

use super::columns::{Columns, KNOWN_AT, REMOVED_AT};
use super::dates::known_times;
use super::ids;
use super::matching::Role;
use super::naming::Naming;
use super::numbers::Numbers;
use super::table::{RUN_BYTES, Table};
use super::times::{is_dated_by, optional_times, times};
use crate::source::{EdgeRun, EdgeSink};
use crate::{Error, Result};

pub(super) struct EdgeTable {
    /// Its columns are read in this order: both ends, the time, [`KNOWN_AT`] and [`REMOVED_AT`] if they are there, the id, the
    /// hints, and the attributes.
    pub table: Table,
    /// The column of the edges' times.
    pub time: Option<String>,
    pub has_known_at: bool,
    pub has_removed_at: bool,
    /// Whether rows have [`KNOWN_AT`], so that an edge may be before its node's first. It is then given its time as
    /// its own, since only edges that have one may be.
    pub may_precede_rows: bool,
    pub attributes: Numbers,
    /// For the ids of `src`, and for those of `dst`.
    pub namings: [Naming; 2],
}

impl EdgeTable {
    /// Finds the `columns` in a table.
    pub fn new(mut table: Table, columns: &Columns) -> Result<Self> {
        for end in [&columns.src, &columns.dst] {
            table.require(end, "Name the columns of the edges' ends with --src and --dst")?;
        }

        let names = || columns.times_of_edges();
        let time = names().find(|it| table.has(it)).or(names().next()).cloned();
        if let Some(time) = &time {
            table.require(time, "Check the name given to --time")?;
            table.expect(time, DataType::Int64);
        }
        let has_known_at =
            is_dated_by(&table, KNOWN_AT) && columns.heeds_known_at_of_edges(time.as_deref());
        if has_known_at {
            table.require(KNOWN_AT, "Give all of the edges' files that column, or none")?;
            table.expect(KNOWN_AT, DataType::Int64);
        }
        let has_removed_at = is_dated_by(&table, REMOVED_AT);
        if has_removed_at && time.is_none() && !columns.graph_has_times {
            let problem = "only a graph with times has edges that were removed";
            return Err(Error::input(
                format!("the column {REMOVED_AT}"),
                problem,
                "Name the edges' times with --time",
            ));
        } else if has_removed_at {
            table.require(REMOVED_AT, "Give all of the edges' files that column, or none")?;
            table.expect(REMOVED_AT, DataType::Int64);
        }
        if let Some(edge_id) = &columns.edge_id {
            table.require(edge_id, "Check the name given to --edge-id")?;
        }
        for near in columns.ends_near.iter().flatten() {
            table.require(near, "Check the names given to --src-near and --dst-near")?;
        }
        if columns.needs_time && time.is_none() && !has_known_at && !table.is_exported {
            table.refuse_unused_timestamps()?;
        }
        let available = Vec::from_iter(table.unread().map(str::to_owned));
        let available = Vec::from_iter(available.iter().map(String::as_str));
        let mut names = columns.edge_attr.clone();
        if let Some([_, graph]) = columns.of_graph.as_ref().filter(|_| table.chunks() > 0) {
            names = Role::ATTRIBUTES.choose(&names, &available, graph)?;
        }
        let (dtype, remedy) = (Some(Dtype::Float32), "Check the names given to --edge-attr");
        let attributes = Numbers::of(&mut table, &names, &available, dtype, columns.casts, remedy)?;
        Ok(Self {
            table,
            time,
            has_known_at,
            has_removed_at,
            may_precede_rows: false,
            attributes,
            namings: Default::default(),
        })
    }

    pub fn read(&self, chunk: usize, columns: &Columns, each: EdgeSink<'_>) -> Result<()> {
        let [of_src, of_dst] = &self.namings;
        self.table.read(chunk, RUN_BYTES / 64, |place, read| {
            let times =
                |column, name| times(column, name, columns.time_unit, columns.casts.round, place);
            let src = of_src.ids(&read[0], &columns.src, place)?;
            let dst = of_dst.ids(&read[1], &columns.dst, place)?;
            let (mut data, mut rest) = (EdgeData::default(), read[2..].iter());
            for (name, time) in self.time.iter().zip(&mut rest) {
                data.times = times(time, name)?;
                if let Some(at) = data.times.iter().position(|&time| time == Time::MIN) {
                    let remedy = "Give every edge a time, or drop the edge";
                    return Err(Error::input(place.after(at), format!("{name} is null"), remedy));
                }
            }
            if self.has_known_at
                && let Some(column) = rest.next()
            {
                let times = self.time.as_ref().map(|_| (&data.times[..], read[2].data_type()));
                data.known_at = known_times(column, times, columns, place)?;
            } else if self.may_precede_rows {
                data.known_at.clone_from(&data.times);
            }
            let mut removed_at = Vec::new();
            for column in rest.by_ref().take(self.has_removed_at.into()) {
                removed_at = optional_times(
                    column,
                    REMOVED_AT,
                    columns.time_unit,
                    columns.casts.round,
                    place,
                )?;
                removed_at.iter_mut().filter(|it| **it == Time::MIN).for_each(|it| *it = Time::MAX);
            }
            for (name, edge_ids) in columns.edge_id.iter().zip(&mut rest) {
                data.ids = ids::integers(edge_ids, name, place)?.into_owned();
            }
            let [src_near, dst_near] = &columns.ends_near;
            let src_near = &of_src.hints(src_near.as_ref(), &mut rest, place)?;
            let dst_near = &of_dst.hints(dst_near.as_ref(), &mut rest, place)?;
            data.attrs = self.attributes.read(&mut rest, place)?.into();
            let strings = [
                of_src.strings(&read[0], &columns.src, place)?,
                of_dst.strings(&read[1], &columns.dst, place)?,
            ];
            let strings =
                strings.each_ref().map(|it| Vec::from_iter(it.iter().flatten().flatten()));
            let strings = strings.each_ref().map(Vec::as_slice);
            each(EdgeRun {
                place,
                src: &src,
                dst: &dst,
                strings,
                data: &data,
                near: [src_near, dst_near],
                removed_at: &removed_at,
            })
        })
    }
}
