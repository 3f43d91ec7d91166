//! The human-readable summary of a report.

use std::fmt::{self, Display, Formatter};

use super::Report;
use super::phase::{ByRole, PhaseReport};
use super::trainers::Trainers;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { label, graph, nodes, edges, dim, seed, servers, trainers, .. } = self;
        let types = if self.typed { " with types" } else { "" };
        writeln!(
            f,
            "{label}: {graph}{types}, {nodes} nodes, {edges} edges, {dim} floats, seed {seed}"
        )?;
        let python = if self.python { " in Python" } else { "" };
        write!(f, "{servers} servers, {trainers} trainers{python}, ")?;
        serde::Serialize::serialize(&self.seeds, &mut *f)?;
        writeln!(f, " seeds")?;
        self.phases.iter().try_for_each(|phase| write!(f, "\n{phase}"))?;

        let Self { batches, batches_checked, batches_wrong, read_errors, write_errors, .. } = self;
        writeln!(f, "\n{batches_checked} of {batches} batches checked, {batches_wrong} wrong")?;
        writeln!(f, "{read_errors} reads failed, {write_errors} writes were sent again")?;
        self.read_error_messages.0.iter().try_for_each(|message| writeln!(f, "  {message}"))?;
        self.flaws.iter().try_for_each(|flaw| writeln!(f, "NO NUMBER: {flaw}"))?;
        self.nodes_per_s
            .iter()
            .try_for_each(|rate| writeln!(f, "{:.2} million nodes/s", rate / 1e6))?;
        match (self.batches_per_s, self.wait_ms) {
            (Some(rate), Some(wait)) => {
                writeln!(f, "{rate:.1} checked batches/s; at half load, {wait}")
            }
            (Some(rate), None) => writeln!(f, "{rate:.1} checked batches/s"),
            (None, _) => Ok(()),
        }
    }
}

impl Display for PhaseReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {:.0} s: {:.1} batches/s", self.phase, self.seconds, self.delivered_per_s)?;
        if let Some(due) = self.due_per_s {
            write!(f, " of {due:.1} due")?;
        }
        if let Some(steps) = self.steps_per_s {
            write!(f, ", {steps:.2} steps/s")?;
        }
        writeln!(f)?;

        let mut line = |name: &str, text: Option<String>| match text {
            Some(text) => writeln!(f, "  {name:<14}{text}"),
            None => Ok(()),
        };
        line("wait", self.wait_ms.map(|wait| wait.to_string()))?;
        if let Some(Trainers { slowest_rank, slowest, mean, .. }) = &self.trainers {
            line("mean trainer", Some(mean.to_string()))?;
            line("slowest", Some(format!("{slowest} (trainer {slowest_rank})")))?;
        }
        line("lag", self.lag_ms.map(|lag| lag.to_string()))?;
        if let Some(batch) = &self.per_batch {
            let (cpu_ms, megabytes, hits) =
                (batch.cpu_s * 1e3, batch.bytes / 1e6, batch.cache_hits * 1e2);
            let costs =
                format!("{cpu_ms:.1} ms of CPU, {megabytes:.1} MB in {:.0} calls", batch.calls);
            line("a batch", Some(format!("{:.0} nodes, {hits:.0}% cached, {costs}", batch.nodes)))?;
        }
        line(
            "busiest",
            self.busiest_server_over_mean
                .map(|times| format!("server sent {times:.2} times the mean")),
        )?;
        line("cores busy", Some(self.cores_busy.to_string()))?;
        line("memory, GB", Some(self.memory_gb.to_string()))?;
        if let Some(writes) = &self.writes {
            line(
                "writes",
                Some(format!(
                    "{:.1}/s, {:.0} edges/s",
                    writes.acknowledged_per_s, writes.edges_per_s
                )),
            )?;
            line("acknowledged", writes.acknowledgement_ms.map(|time| time.to_string()))?;
            line("then readable", writes.readable_ms.map(|time| time.to_string()))?;
        }
        let Self { failed, skipped, .. } = self;
        line("failed", (*failed > 0).then(|| failed.to_string()))?;
        line(
            "skipped",
            (*skipped > 0).then(|| format!("{skipped}, whose deadlines passed in the trainer")),
        )
    }
}

impl Display for ByRole {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if let Some(servers) = self.servers {
            write!(f, "servers {servers:.1}, ")?;
        }
        write!(f, "trainers {:.1}, writers {:.1}", self.trainers, self.writers)
    }
}
