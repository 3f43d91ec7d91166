//! Turns an input's string ids into the integer ids that the graph uses internally.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_client::{Call, Error, Names};

use crate::patience::patiently;

/// Gives every string an integer id, retrying while the cluster is unavailable.
///
/// Giving a string an id does not create a node, so an edge to an unknown string is still refused when
/// it is written.
pub struct Registrar {
    names: Names,
    patience: Duration,
    /// Set once the patience has run out, so that a second attempt does not wait as long again.
    has_given_up: AtomicBool,
}

impl Registrar {
    pub fn new(names: Names, patience: Duration) -> Self {
        Self { names, patience, has_given_up: AtomicBool::new(false) }
    }

    pub fn ids(&self, names: &[&str]) -> Result<Vec<i64>, Error> {
        let patience = if self.has_given_up.load(Relaxed) { Duration::ZERO } else { self.patience };
        let ids = patiently(patience, || self.names.register(names, &Call::default()));
        self.has_given_up.store(
            matches!(ids, Err(Error::Unavailable { .. } | Error::WriteInDoubt { .. })),
            Relaxed,
        );
        ids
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
