//! Turns an input's string ids into the integer ids that the graph uses internally.

use std::time::Duration;

use shoal_client::{Call, Error, Names};

use crate::patience::patiently;

/// Gives every string an integer id, retrying while the cluster is unavailable.
///
/// Giving a string an id does not create a node, so an edge to an unknown string is still refused when
/// it is written.
pub struct Registrar {
    pub names: Names,
    pub patience: Duration,
}

impl Registrar {
    pub fn ids(&self, names: &[&str]) -> Result<Vec<i64>, Error> {
        patiently(self.patience, || self.names.register(names, &Call::default()))
    }

    /// The same error, with strings in place of the ids that it names.
    pub fn explain(&self, error: Error) -> anyhow::Error {
        match error {
            Error::UnknownNode { .. } | Error::InvalidArgument(_) => {
                anyhow::Error::msg(self.names.put_names_in(&error.to_string(), &Call::default()))
            }
            _ => error.into(),
        }
    }
}
