//! A trainer's batches, taken from a `shoal.Loader` in a Python process.
//!
//! Python (`shoal/_bench.py`) connects, fetches ahead, holds the arrays and takes their digest, as a
//! training script would. This side only gives it each pass's seeds and says when the next batch is
//! due, in a line of JSON each way. So the wait that is recorded is the one that a training loop would
//! see. It is almost zero if the loader already had the batch.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Value, json};
use shoal_workload::{Graph, Seeds};

use crate::Plan;
use crate::logs::Held;
use crate::plan::IN_FLIGHT;

pub(super) struct Python {
    process: Child,
    requests: ChildStdin,
    replies: BufReader<ChildStdout>,
    /// The number of the next batch, which stays the same after an error.
    next: u64,
    /// The number of the first batch whose seeds Python has not been given.
    given: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Reply {
    Held { waited: Duration, held: Held },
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
        let mut this =
            Self { process, requests, replies: BufReader::new(replies), next: 0, given: 0 };
        this.ask(&json!({
            "connect": {
                "addresses": plan.cluster,
                "timeout": plan.timeout.as_secs_f64(),
                "cache_bytes": plan.cache_bytes() * u64::from(plan.cache_pool),
                "share_cache": plan.cache_pool > 1,
                "same_host": plan.same_host,
            },
            "loader": { "fanouts": plan.fanouts(), "prefetch": IN_FLIGHT, "dtype": plan.dtype },
        }))?;
        Ok(this)
    }

    pub(super) fn pid(&self) -> u32 {
        self.process.id()
    }

    /// Takes the next batch from the loader. Returns its number and, unless it failed, how long Python
    /// waited for it and its summary.
    pub(super) fn take(&mut self, graph: &Graph, seeds: &Seeds) -> (u64, Result<(Duration, Held)>) {
        let number = self.next;
        let mut request = Value::Null;
        if number == self.given {
            self.given += seeds.batches_per_pass();
            let batches: Vec<_> = (number..self.given).map(|at| seeds.ids(graph, at)).collect();
            request = json!({ "batches": batches, "seed": seeds.seed(number) });
        }
        let answer = self.ask(&request).and_then(|line| match serde_json::from_str(&line)? {
            Reply::Held { waited, held } => Ok((waited, held)),
            Reply::Failed(message) => Err(anyhow::Error::msg(message)),
        });
        self.next += u64::from(answer.is_ok());
        (number, answer)
    }

    fn ask(&mut self, request: &Value) -> Result<String> {
        let mut line = String::new();
        let sent = self.requests.write_all(format!("{request}\n").as_bytes());
        let read = sent.and_then(|()| self.replies.read_line(&mut line));
        read.ok().filter(|&bytes| bytes > 0).context("Python has ended: see its output above")?;
        Ok(line)
    }
}

impl Drop for Python {
    fn drop(&mut self) {
        // These fail only for a process that has already gone.
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
