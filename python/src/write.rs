//! A write's nodes and edges, as `shoal/_writes.py` passes them.

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyList;
use shoal_client::{Removals, Strings, Write, WriteEdges, WriteNodes};
use shoal_types::Group;

use crate::call;
use crate::fields::from_dictionary;

/// The bytes of an int64 array.
struct Ints(Vec<i64>);

impl<'py> FromPyObject<'_, 'py> for Ints {
    type Error = PyErr;

    fn extract(bytes: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        Ok(Self(call::ids(bytes.extract()?)))
    }
}

/// A list of nodes: the bytes of an int64 array, or strings.
struct Ids(Vec<i64>, Vec<String>);

impl<'py> FromPyObject<'_, 'py> for Ids {
    type Error = PyErr;

    fn extract(given: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        Ok(match given.is_instance_of::<PyList>() {
            true => Self(Vec::new(), given.extract()?),
            false => Self(call::ids(given.extract()?), Vec::new()),
        })
    }
}

from_dictionary! {
    pub struct Nodes {
        node_type: String,
        ids: Ids,
        features: Vec<(String, PyBackedBytes)>,
        row_time: Ints,
        row_known_at: Ints,
        near: Ints,
        near_type: String,
    }
}

from_dictionary! {
    pub struct Edges {
        edge_type: (String, String, String),
        src: Ids,
        dst: Ids,
        src_near: Ints,
        dst_near: Ints,
        src_near_type: String,
        dst_near_type: String,
        time: Ints,
        edge_attr: PyBackedBytes,
        e_id: Ints,
        known_at: Ints,
    }
}

from_dictionary! {
    /// The arguments of a write that are not columns of its edges or rows.
    pub struct Options {
        key: Option<String>,
        create_missing: bool,
        /// The bookmark's name, what it must hold, and what it is to hold.
        pub bookmark: Option<(String, Vec<u8>, Vec<u8>)>,
        edges_before: Option<Vec<u32>>,
        encoded_for: Vec<u32>,
        /// For some relations, the columns of [`Removals`].
        remove: Vec<([String; 3], [Ids; 2], [Ints; 3])>,
    }
}

/// The earliest time of any edge or row. An edge of a relation without times goes by its `known_at`.
pub fn earliest(nodes: &[Nodes], edges: &[Edges]) -> Option<i64> {
    let of_rows = nodes.iter().flat_map(|it| &it.row_time.0);
    let of_edges =
        edges.iter().map(|it| if it.time.0.is_empty() { &it.known_at } else { &it.time });
    of_rows.chain(of_edges.flat_map(|it| &it.0)).copied().min()
}

/// Calls `send` with the write that these make.
pub fn with<T>(
    nodes: &[Nodes],
    edges: &[Edges],
    options: &Options,
    send: impl FnOnce((&Write, Strings)) -> T,
) -> T {
    let mut write = Write {
        create_missing: options.create_missing,
        edges_before: options.edges_before.as_deref(),
        encoded_for: &options.encoded_for,
        key: options.key.as_deref(),
        ..Write::default()
    };
    let (mut named_nodes, mut named_edges) = (Vec::new(), Vec::new());
    let mut strings = Strings::default();
    for it in nodes {
        let (ids, near) = (&it.ids.0[..], &it.near.0[..]);
        let (row_time, row_known_at) = (&it.row_time.0[..], &it.row_known_at.0[..]);
        let features =
            Vec::from_iter(it.features.iter().map(|(name, rows)| (&name[..], &rows[..])));
        match (&it.node_type[..], &features[..]) {
            ("", []) => {}
            ("", &[(Group::DEFAULT, x)]) => {
                write = Write { ids, x, near, row_time, row_known_at, ..write };
                strings.ids = it.ids.1.clone();
            }
            (node_type, _) => {
                strings.nodes.push(it.ids.1.clone());
                named_nodes.push(WriteNodes {
                    node_type,
                    ids,
                    features,
                    row_time,
                    row_known_at,
                    near,
                    near_type: &it.near_type,
                });
            }
        }
    }
    for it in edges {
        let (src, dst, ends) = (&it.src.0[..], &it.dst.0[..], [it.src.1.clone(), it.dst.1.clone()]);
        let [time, e_id, known_at, src_near, dst_near] =
            [&it.time, &it.e_id, &it.known_at, &it.src_near, &it.dst_near].map(|it| &it.0[..]);
        let (edge_attr, (source, name, target)) = (&it.edge_attr[..], &it.edge_type);
        if name.is_empty() {
            write =
                Write { src, dst, time, edge_attr, e_id, known_at, src_near, dst_near, ..write };
            strings.ends = ends;
        } else {
            strings.edges.push(ends);
            let edge_type = (&source[..], &name[..], &target[..]);
            let (near, near_types) =
                ([src_near, dst_near], [&*it.src_near_type, &it.dst_near_type]);
            named_edges.push(WriteEdges {
                edge_type,
                src,
                dst,
                time,
                edge_attr,
                e_id,
                known_at,
                near,
                near_types,
            });
        }
    }
    let remove =
        Vec::from_iter(options.remove.iter().map(|([source, name, target], ends, columns)| {
            let [src, dst] = ends.each_ref().map(|it| &it.0[..]);
            strings.remove.push(ends.each_ref().map(|it| it.1.clone()));
            let [e_id, time, known_at] = columns.each_ref().map(|it| &it.0[..]);
            Removals { edge_type: (source, name, target), src, dst, e_id, time, known_at }
        }));
    send((&Write { nodes: &named_nodes, edges: &named_edges, remove: &remove, ..write }, strings))
}
