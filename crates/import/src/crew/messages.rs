//! What the importer and its workers say to each other. Each message is its length, and then itself in postcard.

use std::ffi::OsString;

use serde::{Deserialize, Serialize};
use shoal_partition::Order;

use crate::Error;

pub(super) const LENGTH_BYTES: usize = size_of::<u32>();

/// The importer's first message.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Hire {
    /// The [arguments](crate::Options::invocation) of the import, and the importer's working folder.
    pub words: Vec<OsString>,
    pub folder: OsString,
    pub graph: String,
    pub partitions: u32,
    pub format: u32,
    /// The worker's own job must have this [identity](shoal_partition::Job::identity).
    pub identity: u64,
    /// The least memory that the tasks need.
    pub needed_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Run(Box<Run>),
    /// Delete all files.
    Clear,
    /// Do so, and end. There is no answer: when the connection closes, the server is free for another import.
    Leave,
}

/// A worker's tasks of one stage.
#[derive(Serialize, Deserialize)]
pub(super) struct Run {
    pub order: Order,
    pub tasks: Vec<u32>,
    /// The name of the workers' folders.
    pub job: u64,
    /// The server of each worker, and which of them this one is.
    pub crew: Vec<String>,
    pub own: usize,
    /// The graph's id, and the servers of each partition, once the import has been begun.
    pub targets: (u64, Vec<Vec<String>>),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Answer {
    /// The answer to [`Hire`], which may say why not.
    Hired(Result<Offer, String>),
    /// A task's number and result.
    Done(u32, Vec<u8>),
    /// The end of a request.
    Ended(Result<(), Failure>),
    Note(String),
    Heartbeat,
}

/// What a worker has to give.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Offer {
    pub cores: usize,
    pub disk_bytes: u64,
}

/// Why a task failed.
#[derive(Serialize, Deserialize)]
pub(super) enum Failure {
    /// The fault is this worker's, so the import can start over without it.
    Unfit(String),
    /// The others are the errors of the same names.
    Lost(String),
    Unavailable(String),
    Refused(String),
    Full(String),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        use shoal_partition::Error::{Input, Lost};
        match error {
            Error::Build(Lost(why)) => Self::Lost(why),
            Error::Build(error @ Input { .. }) => Self::Refused(error.to_string()),
            Error::Unavailable(why) => Self::Unavailable(why),
            Error::Refused(why) => Self::Refused(why),
            Error::Full(why) => Self::Full(why),
            Error::Build(_) | Error::Failed(_) | Error::Unauthorized(_) => {
                Self::Unfit(error.to_string())
            }
        }
    }
}

pub(super) fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut bytes =
        postcard::to_extend(message, vec![0; LENGTH_BYTES]).expect("plain data can be encoded");
    let length = (bytes.len() - LENGTH_BYTES) as u32;
    bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    bytes
}
