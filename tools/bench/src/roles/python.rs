//! A trainer's batches, taken from a `shoal.Loader` in a Python process.
//!
//! Python (`shoal/_bench.py`) connects, fetches ahead, holds the arrays and takes their digest, as a
//! training script would. This side only gives it each pass's seeds and times, and says when the next batch is
//! due, in a line of JSON each way. So the wait that is recorded is the one that a training loop would
//! see. It is almost zero if the loader already had the batch.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Value, json};
use shoal_oracle::Digest;
use shoal_oracle::typed::Digests;
use shoal_workload::{Graph, Seeds, Typed};

use crate::logs::Held;
use crate::plan::IN_FLIGHT;
use crate::{Plan, Timed};

pub(super) struct Python {
    process: Child,
    requests: ChildStdin,
    replies: BufReader<ChildStdout>,
    /// The number of the next batch, which stays the same after an error.
    next: u64,
    /// The number of the first batch whose seeds Python has not been given.
    given: u64,
    /// The graph's clock when it was given those, before which their times were drawn.
    clock: i64,
    timed: Option<Timed>,
    typed: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Reply {
    Held {
        waited: Duration,
        held: Held,
        /// In a graph with types, the names and the digest of each part of the batch.
        parts: Vec<(Vec<String>, u64)>,
    },
    Failed(String),
}

impl Python {
    /// Returns once Python has connected to the cluster.
    pub(super) fn start(python: &Path, plan: &Plan) -> Result<Self> {
        let mut command = Command::new(python);
        command.args(["-m", "shoal._bench"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        // Otherwise NumPy would start a thread for each core, which nothing here uses.
        command.env("OPENBLAS_NUM_THREADS", "1");
        let mut process =
            shoal_local::spawn_owned(command).context("give --python one that can import shoal")?;
        let pipes = process.stdin.take().zip(process.stdout.take());
        let (requests, replies) = pipes.context("Python has no pipes")?;
        let (replies, &Plan { timed, typed, .. }) = (BufReader::new(replies), plan);
        let mut this =
            Self { process, requests, replies, next: 0, given: 0, clock: 0, timed, typed };
        let prefetch = (!plan.default_prefetch).then_some(IN_FLIGHT);
        this.ask(&json!({
            "connect": {
                "addresses": plan.cluster,
                "timeout": plan.timeout.as_secs_f64(),
                "cache_bytes": plan.cache_bytes() * u64::from(plan.cache_pool),
                "share_cache": plan.cache_pool > 1,
                "same_host": plan.same_host,
            },
            "loader": { "fanouts": plan.fanouts(), "prefetch": prefetch, "dtype": plan.dtype },
        }))?;
        Ok(this)
    }

    pub(super) fn pid(&self) -> u32 {
        self.process.id()
    }

    /// Takes the next batch from the loader. Returns its number and, unless it failed, how long Python
    /// waited for it and its summary. `clock` is where the graph's clock should be.
    pub(super) fn take(
        &mut self,
        graph: &Graph,
        seeds: &Seeds,
        clock: i64,
    ) -> (u64, Result<(Duration, Held)>) {
        let number = self.next;
        let request =
            if number == self.given { self.next_pass(graph, seeds, clock) } else { Value::Null };
        let answer = self.ask(&request).and_then(|line| match serde_json::from_str(&line)? {
            Reply::Held { waited, held, parts } => {
                let digest = if self.typed { sum_of(&parts) } else { held.digest };
                Ok((waited, Held { clock: self.clock, digest, ..held }))
            }
            Reply::Failed(message) => Err(anyhow::Error::msg(message)),
        });
        self.next += u64::from(answer.is_ok());
        (number, answer)
    }

    /// What Python needs to make the loader of the next pass.
    fn next_pass(&mut self, graph: &Graph, seeds: &Seeds, clock: i64) -> Value {
        let numbers = self.given..self.given + seeds.batches_per_pass();
        (self.given, self.clock) = (numbers.end, clock);
        let batches = Vec::from_iter(numbers.clone().map(|number| seeds.ids(graph, number)));
        let times = numbers.clone().zip(&batches).filter_map(|(number, ids)| {
            self.timed?.input_times(seeds.seed(number), ids.len(), clock)
        });
        let (times, windows): (Vec<_>, Vec<_>) = times.unzip();
        json!({
            "batches": batches,
            "node_type": self.typed.then_some(Typed::TYPES[0]),
            "loader": {
                "seed": seeds.seed(numbers.start),
                "input_time": (!times.is_empty()).then(|| times.concat()),
                "time_window": windows.first(),
            },
        })
    }

    fn ask(&mut self, request: &Value) -> Result<String> {
        let mut line = String::new();
        let sent = self.requests.write_all(format!("{request}\n").as_bytes());
        let read = sent.and_then(|()| self.replies.read_line(&mut line));
        read.ok().filter(|&bytes| bytes > 0).context("Python has ended: see its output above")?;
        Ok(line)
    }
}

/// The digest of a batch with types, from those of its parts.
fn sum_of(parts: &[(Vec<String>, u64)]) -> u64 {
    let mut digests = Digests::default();
    for (names, part) in parts {
        digests.add(&Vec::from_iter(names.iter().map(String::as_str)), Digest(*part));
    }
    digests.whole
}

impl Drop for Python {
    fn drop(&mut self) {
        // These fail only for a process that has already gone.
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
