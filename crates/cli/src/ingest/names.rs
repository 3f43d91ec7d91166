//! The ids of an input's strings, in a graph that has string ids.

use std::time::{Duration, Instant};

use shoal_client::{Call, Error, Names};

use super::is_passing;

/// Gives every string an id, and waits out an unavailable cluster.
///
/// An id alone creates no node, so an edge to an unknown string is still refused when it is written.
pub struct Registrar {
    pub names: Names,
    pub patience: Duration,
}

impl Registrar {
    pub fn ids(&self, names: &[&str]) -> Result<Vec<i64>, Error> {
        let began = Instant::now();
        loop {
            match self.names.register(names, &Call::default()) {
                Err(error) if is_passing(&error, began, self.patience) => {}
                ids => return ids,
            }
        }
    }

    /// Adds the strings to an error that names nodes by their ids.
    pub fn explain(&self, error: Error) -> anyhow::Error {
        let Error::UnknownNode { ids } = &error else { return error.into() };
        match self.names.names(&ids[..ids.len().min(5)], &Call::default()) {
            Ok(names) => anyhow::Error::new(error).context(format!("unknown string ids {names:?}")),
            Err(_) => error.into(),
        }
    }
}
