//! Verdicts, summed up for people and for files.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use serde::Serialize;
use strum::VariantArray;

use crate::{Figures, Promise, Record, Verdict, Violation, judge};

/// One broken promise usually shows in many calls. This many are kept, for each promise in each run.
const EXAMPLES: usize = 3;

/// The verdict on one run: its figures, and the promises that it broke.
#[derive(Clone, Debug, Serialize)]
pub struct Run {
    seed: u64,
    pub(crate) servers: Option<usize>,
    timed: bool,
    typed: bool,
    faults: Vec<String>,
    figures: Figures,
    broken: BTreeMap<Promise, usize>,
    pub(crate) violations: Vec<Violation>,
    /// Where its record and its servers' logs are.
    #[serde(skip)]
    pub(crate) kept: Option<PathBuf>,
}

/// The verdicts on all runs, with their totals.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    slack_s: f64,
    faults: usize,
    broken: BTreeMap<Promise, usize>,
    figures: Figures,
    faults_by_kind: BTreeMap<String, usize>,
    runs: Vec<Run>,
}

impl Run {
    /// Judges a record.
    pub fn of(record: &Record, slack: Duration) -> anyhow::Result<Self> {
        let Verdict { mut violations, figures } = judge(record, slack)?;
        let mut broken = BTreeMap::new();
        violations.retain(|violation| {
            let count = broken.entry(violation.promise).or_insert(0);
            *count += 1;
            *count <= EXAMPLES
        });
        let (seed, faults) = (record.import.graph.seed, record.faults.clone());
        let (timed, typed) = (record.import.time.is_some(), record.import.typed);
        Ok(Self {
            seed,
            servers: None,
            timed,
            typed,
            faults,
            figures,
            broken,
            violations,
            kept: None,
        })
    }

    /// Adds the verdict on a later record of the same run. A run has a new record after each restore.
    pub(crate) fn add(&mut self, later: Self) {
        self.faults.extend(later.faults);
        self.figures.add(&later.figures);
        self.violations.extend(later.violations);
        for (promise, count) in later.broken {
            *self.broken.entry(promise).or_default() += count;
        }
    }

    /// A summary of the run in one line.
    pub fn headline(&self) -> String {
        format!(
            "seed {}: {} faults, {} reads, {} writes, {} violations",
            self.seed,
            self.faults.len(),
            self.figures.reads_checked,
            self.figures.writes_acknowledged,
            self.broken.values().sum::<usize>()
        )
    }
}

impl Report {
    /// Sums up runs. `slack` is the extra time that was allowed on every time limit when they were judged.
    pub fn new(runs: Vec<Run>, slack: Duration) -> Self {
        let mut report = Self { slack_s: slack.as_secs_f64(), ..Self::default() };
        for run in &runs {
            report.faults += run.faults.len();
            report.figures.add(&run.figures);
            for fault in &run.faults {
                *report.faults_by_kind.entry(fault.clone()).or_default() += 1;
            }
            for (&promise, count) in &run.broken {
                *report.broken.entry(promise).or_default() += count;
            }
        }
        Self { runs, ..report }
    }

    /// Whether every promise was kept.
    pub fn is_clean(&self) -> bool {
        self.broken.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for run in self.runs.iter().filter(|run| !run.violations.is_empty()) {
            writeln!(f, "{}", run.headline())?;
            for Violation { promise, at_s, during, what } in &run.violations {
                writeln!(f, "  [{promise}] at {at_s:.3} s, {during}\n      {what}")?;
            }
            if let Some(dir) = &run.kept {
                writeln!(f, "  Its record and its servers' logs are in {}", dir.display())?;
            }
            writeln!(f)?;
        }
        let has_times = self.runs.iter().any(|run| run.timed);
        for promise in Promise::VARIANTS {
            match self.broken.get(promise) {
                None if *promise == Promise::NothingFromTheFuture && !has_times => {
                    writeln!(f, "untried  {promise} (add --time)")?;
                }
                None => writeln!(f, "kept     {promise}")?,
                Some(count) => writeln!(f, "BROKEN   {promise} ({count} times)")?,
            }
        }
        let figures = &self.figures;
        writeln!(f, "\n{} faults were inflicted, over {} seeds.", self.faults, self.runs.len())?;
        writeln!(
            f,
            "{} reads were checked, with {} rows from caches and {} reads of disks; {} were unavailable.",
            figures.reads_checked,
            figures.rows_from_cache,
            figures.disk_reads,
            figures.reads_unavailable
        )?;
        writeln!(
            f,
            "{} writes were acknowledged; {} were sent again.",
            figures.writes_acknowledged, figures.writes_sent_again
        )?;
        writeln!(
            f,
            "{} calls had to fail for want of a majority, and did.",
            figures.calls_rightly_refused
        )?;
        if figures.old_calls_refused > 0 {
            writeln!(
                f,
                "{} calls came from a lost history, and were refused.",
                figures.old_calls_refused
            )?;
        }
        if figures.calls_excused > 0 {
            writeln!(
                f,
                "{} calls timed out, and only the slack excused them.",
                figures.calls_excused
            )?;
        }
        writeln!(f, "This machine held the checker up for at most {:.2} s.", figures.own_delay_s)?;
        write!(
            f,
            "With at most one server faulty: longest read {:.2} s, longest write stall {:.2} s, \
             greatest lag {:.2} s.",
            figures.longest_read_s, figures.longest_write_stall_s, figures.greatest_lag_s
        )
    }
}
