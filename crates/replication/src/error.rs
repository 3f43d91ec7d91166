//! The ways in which a call to the group fails, each telling the caller what to do next.

use openraft::errors::{ClientWriteError, ForwardToLeader, LinearizableReadError, RaftError};
use tokio::time::timeout;

use crate::Waiting;
use crate::timing::DECISION;
use crate::types::Types;

/// Why a proposal, a read or a change of members failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Nothing was proposed. Ask the leader, or any other member if none is known.
    #[error("this server does not lead; ask {}", leader.as_deref().unwrap_or("another member"))]
    NotLeader {
        /// The address of the member believed to lead.
        leader: Option<String>,
    },
    /// Nothing was proposed, because this server takes no part in the group yet. Ask another member.
    #[error("{0}")]
    Waiting(Waiting),
    /// No majority confirmed it in time. A proposal may still take effect.
    #[error("the outcome is not known ({0}); try again at the next leader")]
    InDoubt(String),
    /// The request is not allowed, and repeating it as it is will not help.
    #[error("{0}")]
    Refused(String),
}

/// An error from openraft that may name the leader. This is a trait and not a `From`, which would
/// expose openraft's types to users of this crate.
pub trait Redirecting: std::error::Error {
    /// Set only if nothing was appended to the log.
    fn redirection(&self) -> Option<&ForwardToLeader<Types>>;
}

impl Redirecting for ClientWriteError<Types> {
    fn redirection(&self) -> Option<&ForwardToLeader<Types>> {
        if let Self::ForwardToLeader(forward) = self { Some(forward) } else { None }
    }
}

impl Redirecting for LinearizableReadError<Types> {
    fn redirection(&self) -> Option<&ForwardToLeader<Types>> {
        if let Self::ForwardToLeader(forward) = self { Some(forward) } else { None }
    }
}

/// Waits for a call to Raft, but not for ever.
pub async fn decide<T, E: Redirecting>(
    call: impl Future<Output = Result<T, RaftError<Types, E>>>,
) -> Result<T, Error> {
    let outcome = timeout(DECISION, call).await;
    let outcome = outcome.map_err(|_| Error::InDoubt(format!("no majority in {DECISION:?}")))?;
    outcome.map_err(|error| match error.api_error().and_then(Redirecting::redirection) {
        Some(forward) => {
            Error::NotLeader { leader: forward.leader_node.as_ref().map(|node| node.addr.clone()) }
        }
        None => Error::InDoubt(error.to_string()),
    })
}
