//! The ways in which a call to the group fails, each telling the caller what to do next.

use crate::Waiting;

/// Why a proposal, a read or a change of members failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Nothing was proposed. Ask the leader, or any other member if none is known.
    #[error("this server does not lead; ask {}", leader.as_deref().unwrap_or("another member"))]
    NotLeader {
        /// The address of the member believed to lead.
        leader: Option<String>,
    },
    /// Nothing was proposed, because this server takes no part yet. Ask another member.
    #[error("{0}")]
    Waiting(Waiting),
    /// No majority confirmed it in time. A proposal may still take effect.
    #[error("the outcome is not known ({0}); try again at the next leader")]
    InDoubt(String),
    /// The request is not allowed, and repeating it as it is will not help.
    #[error("{0}")]
    Refused(String),
}
