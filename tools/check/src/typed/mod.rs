//! What a run on a graph with types adds to a record.
//!
//! The load and the record name a node by one number, which holds both its type and its id. So the same writers,
//! readers and checks serve both kinds of graph. All that is particular to types, such as the relation of an edge
//! or the groups that a read asks for, is computed from the write's version or the read's random seed.

mod contents;
mod graph;
mod questions;

pub use crate::typed_ids::{TYPES, id_of, newcomer, node, type_of};
pub use contents::{imported, names_added_group, stored_at, written};
pub use graph::{ADDED, ADDED_DIM, WEIGHT_PLACE, added_to, dtype_of, rules};
pub use questions::{lone_group, request};
