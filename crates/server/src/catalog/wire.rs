//! What servers ask each other about the catalog, and the answers.

use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_catalog::{Command, Cursor, Update};
use shoal_graph::Epoch;

use crate::folder::Charter;

/// Changes whenever anything here does, or anything that it carries.
pub(crate) const VERSION: u32 = 1;

/// No request or answer is longer.
pub(crate) const MAX_BYTES: usize = 32 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Any server answers with a [`Greeting`], also one of another cluster.
    Hello,
    /// Any server answers with a [`Feed`], as soon as it has news or else after a moment.
    Feed(Cursor),
    /// The leader answers with `Led<Verdict>`.
    Propose(Command),
    /// The leader answers with `Led<Newest>`.
    Confirm,
    /// Any server answers with a [`Report`](crate::admin::Report), after waiting a moment for its
    /// replicas to reach the epoch.
    Report(Epoch),
}

/// Who a server is.
#[derive(Serialize, Deserialize)]
pub(crate) struct Greeting {
    /// Its cluster, if it knows.
    pub charter: Option<Charter>,
    /// Whether the catalog has given it an incarnation.
    pub started: bool,
}

/// The members, by address, as someone last knew them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seats {
    /// Of two accounts, the one with the higher term is the later.
    pub term: u64,
    pub leader: Option<String>,
    pub members: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Feed {
    pub seats: Seats,
    /// None from a server that is no member, or has less than the mirror.
    pub update: Option<Update>,
    /// An epoch that a majority confirmed as the newest, and how long before this answer it was asked.
    pub confirmed: Option<(Epoch, Duration)>,
    /// How long the request had been at the server before this answer.
    pub held: Duration,
}

/// The catalog at some moment after a request arrived, as a majority confirmed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Newest {
    pub revision: u64,
    pub epoch: Epoch,
}

/// An answer that only the leader can give.
pub(crate) type Led<T> = Result<T, Undecided>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Undecided {
    /// Nothing was proposed, for this reason.
    Declined(String),
    /// It was proposed, and may yet take effect.
    InDoubt(String),
}

impl From<shoal_replication::Error> for Undecided {
    fn from(error: shoal_replication::Error) -> Self {
        match error {
            shoal_replication::Error::InDoubt(cause) => Self::InDoubt(cause),
            other => Self::Declined(other.to_string()),
        }
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("these types can always be written to memory").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> std::io::Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|cause| std::io::Error::new(std::io::ErrorKind::InvalidData, cause))
}
