//! Nodes and edges in Parquet files, here or on an object store.
//!
//! `files` finds and fetches them, `table` reads a set of them as one table whose chunks are the
//! row groups, and `columns` takes ids and rows out of the many forms in which writers leave them.
//! `edge_data` does the same for times and edge attributes.

mod columns;
mod edge_data;
mod files;
mod table;

use shoal_graph::EdgeData;
use shoal_types::mix;
use shoal_types::{Dtype, Time, TimeUnit};

use super::{EdgeColumns, EdgeRun, NodeRun, Shape, Source};
use crate::{Error, Result};

pub(crate) use table::Table;

/// About how much is decoded at a time.
const RUN_BYTES: usize = 1 << 20;

/// The columns to read besides ids and rows.
#[derive(Clone, Debug, Default)]
pub struct Columns {
    /// The edges' times. If the nodes have this column too, it says from when each row holds.
    pub time: Option<String>,
    /// The unit to give timestamps in. By default, that of the first file of edges.
    pub time_unit: Option<TimeUnit>,
    /// The edges' attributes: columns of numbers or of lists of numbers, which are put side by side.
    pub edge_attr: Vec<String>,
    /// The edges' ids.
    pub edge_id: Option<String>,
}

/// A table of nodes, with the columns `id` and `x`, and one of edges, with `src` and `dst`.
pub struct Parquet {
    nodes: Table,
    edges: Table,
    dim: u32,
    dtype: Dtype,
    columns: Columns,
    /// Each column of attributes, and how many it gives an edge.
    attr_widths: Vec<(String, usize)>,
}

impl Parquet {
    /// Each is a file or a folder, as a path or as a URL such as `s3://bucket/nodes`.
    pub fn open(nodes: &str, edges: &str) -> Result<Self> {
        Self::open_any(Some(nodes), Some(edges), Columns::default())
    }

    /// As [`Parquet::open`], with more columns. A table that is left out is empty, and with no nodes
    /// `dim` is zero.
    pub fn open_any(
        nodes: Option<&str>,
        edges: Option<&str>,
        mut columns: Columns,
    ) -> Result<Self> {
        let open =
            |at: Option<&str>, names| at.map_or(Ok(Table::empty()), |at| Table::open(at, names));
        let (name, mut nodes, mut edges) =
            (nodes, open(nodes, ["id", "x"])?, open(edges, ["src", "dst"])?);
        let mut extra = columns.time.iter().chain(&columns.edge_id).chain(&columns.edge_attr);
        extra.try_for_each(|name| edges.require(name))?;
        if let Some(time) = &columns.time {
            let types = [&edges, &nodes].map(|table| table.type_of(time));
            let units: Vec<_> = types.into_iter().flatten().map(edge_data::unit_for).collect();
            if units.iter().any(|unit| unit.is_some() != units[0].is_some()) {
                let problem =
                    "one of the nodes and the edges has timestamps, and the other integers";
                return Err(Error::input(
                    format!("the column {time}"),
                    problem,
                    "Write both in the same way",
                ));
            }
            columns.time_unit = columns.time_unit.or(units.first().copied().flatten());
            if types[1].is_some() {
                nodes.require(time)?;
            }
        }
        let first_edge = edges.first_row()?.map_or_else(Vec::new, |(_, first)| first);
        let attr_width = |(back, name): (usize, &String)| {
            (name.clone(), first_edge.iter().nth_back(back).map_or(1, edge_data::attr_width))
        };
        let attr_widths =
            (0..columns.edge_attr.len()).rev().zip(&columns.edge_attr).map(attr_width).collect();
        // A plain list's type does not give its length, so the first row sets it for all.
        let (dim, dtype) = match (nodes.first_row()?, name) {
            (Some((place, first)), _) => columns::shape_of_first_row(&first[1], place)?,
            (None, Some(name)) => {
                return Err(Error::input(name, "there are no nodes", "Give at least one"));
            }
            (None, None) => (0, Dtype::Float32),
        };
        Ok(Self { nodes, edges, dim, dtype, columns, attr_widths })
    }

    /// The columns of the edges that are not being read.
    pub fn unread_edge_columns(&self) -> Vec<&str> {
        self.edges.unread().collect()
    }

    /// For each chunk of nodes, the name of its file and the number of rows in the chunk.
    pub fn node_chunks(&self) -> impl Iterator<Item = (&str, u64)> {
        (0..self.nodes.chunks()).map(|chunk| self.nodes.describe(chunk))
    }

    /// For each chunk of edges, the name of its file and the number of rows in the chunk.
    pub fn edge_chunks(&self) -> impl Iterator<Item = (&str, u64)> {
        (0..self.edges.chunks()).map(|chunk| self.edges.describe(chunk))
    }
}

impl Source for Parquet {
    fn shape(&self) -> Shape {
        Shape {
            nodes: self.nodes.rows(),
            edges: self.edges.rows(),
            node_chunks: self.nodes.chunks(),
            edge_chunks: self.edges.chunks(),
            dim: self.dim,
            dtype: self.dtype,
            edge_data: EdgeColumns {
                time: self.columns.time.is_some(),
                time_unit: self.columns.time_unit,
                attr_dim: self.attr_widths.iter().map(|&(_, width)| width as u32).sum(),
                ids: self.columns.edge_id.is_some(),
            },
        }
    }

    fn identity(&self) -> Option<u64> {
        Some(mix(self.nodes.identity()) ^ self.edges.identity())
    }

    fn read_nodes(
        &self,
        chunk: usize,
        each: &mut dyn FnMut(NodeRun<'_>) -> Result<()>,
    ) -> Result<()> {
        let run_rows = RUN_BYTES.div_ceil(self.shape().row_bytes() + 8);
        self.nodes.read(chunk, run_rows, |place, read| {
            let ids = columns::integers(&read[0], "id", place)?;
            let x = columns::rows(&read[1], self.dim, self.dtype, place)?;
            let time = match (read.get(2), &self.columns.time) {
                (Some(time), Some(name)) => {
                    edge_data::times(time, name, self.columns.time_unit, place)?
                }
                _ => Vec::new(),
            };
            each(NodeRun { place, ids: &ids, x: &x, time: &time })
        })
    }

    fn read_edges(
        &self,
        chunk: usize,
        each: &mut dyn FnMut(EdgeRun<'_>) -> Result<()>,
    ) -> Result<()> {
        self.edges.read(chunk, RUN_BYTES / 64, |place, read| {
            let src = columns::integers(&read[0], "src", place)?;
            let dst = columns::integers(&read[1], "dst", place)?;
            let (mut data, mut rest) = (EdgeData::default(), read[2..].iter());
            for (name, time) in self.columns.time.iter().zip(&mut rest) {
                data.times = edge_data::times(time, name, self.columns.time_unit, place)?;
                if let Some(at) = data.times.iter().position(|&time| time == Time::MIN) {
                    let remedy = "Give every edge a time, or drop the edge";
                    return Err(Error::input(place.after(at), format!("{name} is null"), remedy));
                }
            }
            for (name, ids) in self.columns.edge_id.iter().zip(&mut rest) {
                data.ids = columns::integers(ids, name, place)?.into_owned();
            }
            data.attrs = edge_data::attributes(rest.as_slice(), &self.attr_widths, place)?;
            each(EdgeRun { place, src: &src, dst: &dst, data: &data })
        })
    }
}
