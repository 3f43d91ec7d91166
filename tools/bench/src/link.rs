//! The messages between the conductor and the processes that it coordinates (the *roles*). Each is a
//! line of JSON.
//!
//! A role joins, is given the plan and its rank, gets ready, and then runs each phase that is announced
//! until the conductor closes the connection. A role therefore cannot tell the end of a run from a
//! conductor that died, and saves its log either way.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_balance::Report;

use crate::logs::Machine;
use crate::plan::Phase;
use crate::{Moment, Plan};

/// Changes whenever a message or the workload does.
pub(crate) const VERSION: u32 = 6;

const MAX_LINE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Role {
    Trainer,
    Writer,
    Watcher,
    Scorer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Join {
    pub(crate) version: u32,
    pub(crate) role: Role,
    pub(crate) machine: Machine,
    /// The partition from which a trainer would like to take its seeds.
    pub(crate) home: Option<u32>,
}

/// The answer to [`Join`], once everyone has joined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) plan: Plan,
    pub(crate) now: Moment,
    /// The role's number among those of the same kind.
    pub(crate) rank: u32,
    /// For each trainer, the partition that its seeds come from, if they come from one.
    pub(crate) homes: Vec<Option<u32>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Instruction {
    Begin(Phase),
    /// Every trainer has had this many batches in the current phase, so the barrier opens. In a
    /// balanced phase, it comes with this trainer's seeds for the next step to begin.
    Met(u64, Option<Hand>),
}

/// A trainer's share of the seeds for the step that may now begin, in a phase where slow trainers get
/// fewer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hand {
    /// How many seeds of its own batch it fetches.
    pub(crate) kept: u32,
    /// The seeds that it fetches for slower trainers.
    pub(crate) taken: Vec<i64>,
}

/// In a balanced phase, what a trainer says of a step when it arrives at the barrier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fetched {
    pub(crate) report: Report,
    pub(crate) local_partitions: Vec<u32>,
    /// The seeds of its batch `IN_FLIGHT` steps later that it could leave to other trainers.
    pub(crate) spare: Vec<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Progress {
    Ready,
    /// A trainer has its batch for this step, and waits at the barrier.
    Arrived(u64, Option<Fetched>),
    /// This role has finished the phase, and completed this many batches while the phase was measured.
    Finished(u64),
}

pub(crate) fn send(mut stream: &TcpStream, message: &impl Serialize) -> Result<()> {
    Ok(stream.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
}

/// The next message, or `None` if the other side has hung up.
pub(crate) fn receive<T: DeserializeOwned>(reader: &mut BufReader<TcpStream>) -> Result<Option<T>> {
    let mut line = String::new();
    if reader.take(MAX_LINE_BYTES).read_line(&mut line)? == 0 {
        return Ok(None);
    }
    serde_json::from_str(&line)
        .context("a message could not be decoded: run the same `shoal` everywhere")
}
