//! Gives the exported nodes their string ids.
//!
//! A gRPC writer can create a node from an integer that no string has, as when a renewal has shed the string of an
//! idle node. Such a node is exported as a text that ends with its integer, and an import gives it that integer again.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shoal_client::{Call, Error, Names, Snapshot};

pub struct Strings {
    pub names: Names,
    /// What that text begins with. It names the exported epoch, so no string of that epoch does.
    prefix: String,
    is_prefix_used: AtomicBool,
}

impl Strings {
    pub fn new(names: Names, snapshot: &Snapshot) -> Self {
        let prefix =
            format!("(no string in {} at {}) ", snapshot.client().schema().graph, snapshot.epoch());
        Self { names, prefix, is_prefix_used: false.into() }
    }

    /// The string of each node.
    pub fn of(&self, ids: &[i64]) -> Result<Vec<String>, Error> {
        let found = self.names.names_if_any(ids, &Call::default())?;
        let stand_in = |id| {
            self.is_prefix_used.store(true, Relaxed);
            format!("{}{id}", self.prefix)
        };
        Ok(found
            .into_iter()
            .zip(ids)
            .map(|(name, id)| name.unwrap_or_else(|| stand_in(id)))
            .collect())
    }

    /// What the nodes without a string begin with, if any has been met.
    pub fn nameless_prefix(&self) -> Option<&str> {
        self.is_prefix_used.load(Relaxed).then_some(&self.prefix)
    }
}
