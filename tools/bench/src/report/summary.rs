//! The human-readable summary of a report.

use std::fmt::{self, Display, Formatter};

use super::phase::{ByRole, Cpu, PhaseReport, ScoringReport};
use super::trainers::Trainers;
use super::{FeedsReport, Report};
use crate::Feeds;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { label, graph, nodes, edges, dim, seed, servers, trainers, .. } = self;
        let with = match (self.typed, self.timed.is_some()) {
            (true, true) => " with types and times",
            (true, false) => " with types",
            (false, true) => " with times",
            (false, false) => "",
        };
        let dtype = self.stored_dtype;
        writeln!(
            f,
            "{label}: {graph}{with}, {nodes} nodes, {edges} edges, {dim} features in {dtype}, seed {seed}"
        )?;
        let python = if self.python { " in Python" } else { "" };
        write!(f, "{servers} servers, {trainers} trainers{python}, ")?;
        serde::Serialize::serialize(&self.seeds, &mut *f)?;
        writeln!(f, " seeds{}", if self.tls { ", TLS" } else { "" })?;
        if let Some(FeedsReport { lag_s, stop_s }) = self.feeds {
            writeln!(
                f,
                "{} feeds, of which one is {lag_s} s behind, and stops for {stop_s} s",
                Feeds::COUNT
            )?;
        }
        self.phases.iter().try_for_each(|phase| write!(f, "\n{phase}"))?;

        let Self { batches, batches_checked, batches_wrong, read_errors, write_errors, .. } = self;
        let sample = if self.check_is_sample { "a random " } else { "" };
        writeln!(
            f,
            "\n{sample}{batches_checked} of {batches} batches checked, {batches_wrong} wrong"
        )?;
        writeln!(f, "{read_errors} reads failed, {write_errors} writes were sent again")?;
        self.read_error_messages.0.iter().try_for_each(|message| writeln!(f, "  {message}"))?;
        self.flaws.iter().try_for_each(|flaw| writeln!(f, "NO NUMBER: {flaw}"))?;
        self.nodes_per_s
            .iter()
            .try_for_each(|rate| writeln!(f, "{:.2} million nodes/s", rate / 1e6))?;
        self.headline().iter().try_for_each(|line| writeln!(f, "{line}"))
    }
}

impl Report {
    /// The line by which two runs are compared, if the run has a number.
    fn headline(&self) -> Option<String> {
        let Self { batches, batches_checked, read_errors, .. } = self;
        let figures = [
            Some(format!("{:.2} checked batches/s", self.batches_per_s?)),
            self.cpu_ms_a_batch.map(|ms| format!("{ms:.1} ms of CPU a batch")),
            self.mb_a_batch.map(|megabytes| format!("{megabytes:.1} MB a batch")),
            self.full_load_wait_ms.map(|wait| format!("p99 {:.0} ms", wait.p99)),
            self.full_load_write_ms
                .map(|it| format!("writes p50 {:.0} ms, p99 {:.0} ms", it.p50, it.p99)),
            self.wait_ms.map(|wait| format!("at half load, {wait}")),
            self.check_is_sample.then(|| format!("{batches_checked} of {batches} checked")),
            (*read_errors > 0).then(|| format!("{read_errors} reads failed")),
        ];
        Some(Vec::from_iter(figures.into_iter().flatten()).join("; "))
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
            let (megabytes, hits) = (batch.bytes / 1e6, batch.cache_hits * 1e2);
            let costs = format!("{megabytes:.1} MB in {:.0} calls", batch.calls);
            line("a batch", Some(format!("{:.0} nodes, {hits:.0}% cached, {costs}", batch.nodes)))?;
            line("its CPU, ms", Some(batch.cpu_ms.to_string()))?;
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
        if let Some(ScoringReport { scored_per_s, failed, wait_ms }) = &self.scoring {
            line("payments", Some(format!("{scored_per_s:.0}/s scored, {failed} failed")))?;
            line("scored in", wait_ms.map(|time| time.to_string()))?;
        }
        let Self { failed, skipped, .. } = self;
        line("failed", (*failed > 0).then(|| failed.to_string()))?;
        line(
            "skipped",
            (*skipped > 0).then(|| format!("{skipped}, whose deadlines passed in the trainer")),
        )
    }
}

impl Display for Cpu {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { trainers, servers, digest, writers } = self;
        if let Some(servers) = servers {
            write!(f, "servers {servers:.1}, ")?;
        }
        write!(
            f,
            "trainers {trainers:.1}; apart from those, the digest {digest:.1} and writers {writers:.1}"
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
