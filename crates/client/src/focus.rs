//! Which table a client's reads are about, when they name none.
//!
//! In a graph without types, that is its nodes, its relation and its group `x`. [`Client::table`](crate::Client::table)
//! gives a client that looks at any one table.

use std::sync::Arc;

use shoal_protocol::limits::{MAX_BATCH_EDGES, MAX_BATCH_ROW_BYTES};
use shoal_protocol::{Error, edge_data};
use shoal_types::{Dtype, Group, Schema, TableId};

use crate::announcing::Announcer;

#[derive(Clone)]
pub struct Focus {
    /// The whole schema, or with a `table` the schema as that sees it.
    pub schema: Schema,
    pub table: Option<TableId>,
    /// The type that rows of floats are read in, if it is not their own.
    pub dtype: Option<Dtype>,
    /// Which slices of time its reads are about, if it is a loader's.
    pub announcer: Option<Arc<Announcer>>,
    /// About the most memory that a read may take. Whatever collects edges or rows asks [`Focus::most_edges`] or
    /// [`Focus::check_row_bytes`].
    pub memory_bytes: usize,
}

impl Focus {
    /// The same, looking at a table of the `whole` schema.
    pub fn on(&self, table: TableId, whole: &Schema) -> Result<Self, Error> {
        let announcer = self.announcer.clone();
        Ok(Self { schema: only(whole, table)?, table: Some(table), announcer, ..*self })
    }

    /// The most edges that a batch may have, if they are of the relation that `schema` sees.
    pub fn most_edges(&self, schema: &Schema) -> usize {
        let width: usize = edge_data::widths(schema).iter().sum();
        // A neighbor takes about 64 bytes in a batch, and its edge's values are copied a few times.
        MAX_BATCH_EDGES
            .min(MAX_BATCH_ROW_BYTES / width.max(1))
            .min(self.memory_bytes / (64 + 4 * width))
    }

    /// Fails if a batch may not have so many bytes of rows.
    pub fn check_row_bytes(&self, bytes: usize) -> Result<(), Error> {
        let fits = bytes <= MAX_BATCH_ROW_BYTES.min(self.memory_bytes / 4);
        fits.then_some(()).ok_or_else(Error::too_large)
    }

    /// The type in which rows that are stored as this one are read.
    pub fn read_as(&self, stored: Dtype) -> Dtype {
        self.dtype.map_or(stored, |wanted| stored.read_as(wanted))
    }

    pub fn nodes(&self) -> Result<TableId, Error> {
        match self.table {
            Some(_) => Ok(self.schema.node_type().table),
            None => self.schema.type_named("").map(|it| it.table).map_err(Error::InvalidArgument),
        }
    }

    /// The group, which for a type is the one that the `whole` schema now calls `x`.
    pub fn group(&self, whole: &Schema) -> Result<TableId, Error> {
        if let Some(group) = self.table.and_then(|table| whole.group_of(table)) {
            return Ok(group.table);
        }
        let nodes = whole.type_of(self.nodes()?).expect("types are never dropped");
        nodes.group_named(Group::DEFAULT).map(|it| it.table).map_err(Error::InvalidArgument)
    }

    pub fn relation(&self) -> Result<TableId, Error> {
        match self.table.and_then(|table| self.schema.relation_of(table)) {
            Some(relation) => Ok(relation.table),
            None if self.schema.is_typed() => {
                Err(Error::InvalidArgument("this graph has types of edge: name one".into()))
            }
            None => Ok(self.schema.relation().table),
        }
    }
}

/// The schema as one of its tables sees it.
pub fn only(schema: &Schema, table: TableId) -> Result<Schema, Error> {
    schema
        .only(table)
        .ok_or_else(|| Error::InvalidArgument(format!("the graph has no table {table}")))
}
