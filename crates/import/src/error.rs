//! Why an import stopped. In every case the cluster shows no part of the graph.

use tonic::{Code, Status};

/// Why an import stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The fault is with the input, or with this machine.
    #[error(transparent)]
    Build(shoal_partition::Error),
    /// The cluster did not answer in time. The import can be taken up where it stopped.
    #[error(
        "{0}. Check the servers with `shoal status`, then run the same command again to go on."
    )]
    Unavailable(String),
    /// The cluster will not take this import.
    #[error("{0}")]
    Refused(String),
    /// The [partitions](crate::Partitions) could not be built, for a reason that trying again would not change.
    #[error("{0}")]
    Failed(String),
    /// A server lacks the disk or the memory for its share of the graph.
    #[error("{0}")]
    Full(String),
    /// The token is missing or wrong, or does not allow an import.
    #[error("{0}")]
    Unauthorized(String),
}

impl From<shoal_partition::Error> for Error {
    fn from(error: shoal_partition::Error) -> Self {
        use shoal_partition::Error::Crew;
        let Crew(error) = error else { return Self::Build(error) };
        error.downcast().map_or_else(|other| Self::Build(Crew(other)), |own| *own)
    }
}

impl Error {
    /// Whether the failure may be temporary, so that running the same command again is worthwhile.
    pub(crate) fn may_pass(&self) -> bool {
        matches!(
            self,
            Self::Unavailable(_)
                | Self::Full(_)
                | Self::Build(shoal_partition::Error::Unreadable { .. })
        )
    }

    /// What a failed call to `address` means: only [`Error::Unavailable`] is worth trying again.
    pub(crate) fn of_call(address: &str, status: &Status) -> Self {
        let full = shoal_protocol::Error::from_status(status).and_then(|error| error.full());
        match status.code() {
            _ if full.is_some() => Self::Full(format!("{address}: {}", status.message())),
            Code::InvalidArgument => Self::Refused(status.message().to_owned()),
            Code::Unauthenticated | Code::PermissionDenied => {
                Self::Unauthorized(status.message().to_owned())
            }
            _ => Self::Unavailable(format!("{address}: {}", status.message())),
        }
    }
}
