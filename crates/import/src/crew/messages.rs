//! What the importer and its workers say to each other. Each message is its length, and then itself in postcard.

use std::ffi::OsString;

use serde::{Deserialize, Serialize};
use shoal_partition::Order;
use shoal_partition::source::Readings;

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
    /// What the importer has found as it opened the input.
    pub readings: Readings,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Call off all tasks, and get ready for those of another stage.
    Begin(Box<Stage>),
    /// Run these tasks of it, all at once.
    Start(Vec<u32>),
    CallOff(u32),
    /// The answer to [`News::Built`], unless the task is called off.
    Deliver(u32),
    /// Delete all files, and end. There is no answer: when the connection closes, the server is free for another import.
    Leave,
}

/// What a worker must know of a stage.
#[derive(Serialize, Deserialize)]
pub(super) struct Stage {
    /// Counts the stages. A slow worker may still be reporting on an earlier one.
    pub serial: u64,
    pub order: Order,
    /// The most tasks for which the worker should set memory aside.
    pub most_tasks: usize,
    /// Whether the worker replaces one that has done some of the stage's tasks, whose files it must keep.
    pub is_resumed: bool,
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
    /// About the stage with this [serial number](Stage::serial).
    News(u64, News),
    Note(String),
    Heartbeat,
}

#[derive(Serialize, Deserialize)]
pub(super) enum News {
    /// The worker can run this many tasks at once, or says why it cannot run any.
    Ready(Result<usize, String>),
    /// This task waits for leave to deliver its partition. Two uploads of one would hinder each other.
    Built(u32),
    /// A task's number and outcome.
    Ended(u32, Result<Vec<u8>, Failure>),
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
    /// The fault is this worker's, so another can do the task.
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
