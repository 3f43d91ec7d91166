//! Summarizes a run in one line for each *turnover*, the time in which all of the window's edges are
//! replaced, and judges those lines.
//!
//! From the second turnover on, each figure must stay within a tenth of its mean. Memory and disk are
//! judged on every turnover. Speed is judged on those without a fault, where a fault lasts from the
//! kill until the cluster is healthy again. A run also fails if it ended early, asked for batches at a
//! fixed rate, or lacks a planned sample or fault, or if `shoal bench report` found a flaw.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::timetable::{SAMPLES_A_TURNOVER, Timetable};

/// How many turnovers at the start are not judged, because written edges are still replacing the
/// imported ones.
const SETTLING: usize = 1;
const LIMIT: f64 = 0.1;

/// The columns of `shoal bench report`'s timeline whose means are given for each turnover.
const COUNTS: [&str; 6] = ["nodes", "edges", "bytes", "calls", "hedges", "rows_from_cache"];

/// One line of a CSV file, by the names of its columns.
struct Line<'a>(BTreeMap<&'a str, &'a str>);

#[derive(Clone, Default)]
struct Turnover<'a> {
    /// For each column of usage.csv, the sum over the servers, averaged over the turnover.
    usage: BTreeMap<&'a str, f64>,
    /// The seconds that each batch took.
    waits: Vec<f64>,
    /// The sums of [`COUNTS`] over those batches.
    counts: [f64; COUNTS.len()],
    failed: u64,
    fault: &'a str,
}

/// Writes turnovers.csv and verdict.txt. Fails if the run is incomplete, had a wrong or failed batch,
/// or was not within its limits.
pub fn summarize(out: &Path, timetable: &Timetable) -> Result<()> {
    let (count, seconds) = (timetable.turnovers(), timetable.turnover.as_secs_f64());
    ensure!(count > SETTLING, "a run needs more than {SETTLING} turnovers");
    let (usage, timeline) = (usage_files(out)?, fs::read_to_string(out.join("bench.csv"))?);
    let mut samples = BTreeMap::<u32, Vec<Line>>::new();
    for line in usage.iter().flat_map(|file| lines(file)) {
        samples.entry(timetable.sample_at(line.number("seconds")?)).or_default().push(line);
    }
    let mut turnovers = vec![Turnover::default(); count];
    add_usage(&mut turnovers, &samples)?;
    add_batches(&mut turnovers, &timeline, seconds)?;

    let rate = |it: &Turnover| it.waits.len() as f64 / seconds;
    let p99 = |it: &Turnover| it.waits.get(it.waits.len() * 99 / 100).map_or(f64::NAN, |s| s * 1e3);
    let figures = Vec::from_iter(turnovers[0].usage.keys().copied().chain(COUNTS));
    let mut csv = format!("turnover,fault,batches_per_s,p99_ms,failed,{}\n", figures.join(","));
    for (number, it) in (1..).zip(&turnovers) {
        write!(csv, "{number},{},{:.1},{:.0},{}", it.fault, rate(it), p99(it), it.failed)?;
        let counts = it.counts.map(|sum| sum / it.waits.len() as f64);
        for value in it.usage.values().chain(&counts) {
            write!(csv, ",{value:.*}", if *value < 1000.0 { 2 } else { 0 })?;
        }
        csv.push('\n');
    }
    fs::write(out.join("turnovers.csv"), csv)?;

    let all = || turnovers[SETTLING..].iter();
    let calm = || all().filter(|it| it.fault.is_empty());
    let gigabytes = |it: &Turnover, name| it.usage.get(name).map_or(f64::NAN, |bytes| bytes / 1e9);
    let shown = |it| gigabytes(it, "status_bytes") / gigabytes(it, "memory_bytes");
    let node_ns = |it: &Turnover| {
        1e9 * it.usage.get("busy_cores").unwrap_or(&f64::NAN) * seconds / it.counts[0]
    };
    let (mut verdict, mut passed) = (String::new(), true);
    for (name, values, aim) in [
        ("memory, GB", Vec::from_iter(all().map(|it| gigabytes(it, "memory_bytes"))), None),
        ("disk, GB", all().map(|it| gigabytes(it, "disk_bytes")).collect(), None),
        ("batches/s without a fault", calm().map(rate).collect(), None),
        (
            "servers' CPU for a sampled node without a fault, ns",
            calm().map(node_ns).collect(),
            None,
        ),
        ("p99 without a fault, ms", calm().map(p99).collect(), None),
        ("status over the kernel", all().map(shown).collect(), Some(1.0)),
    ] {
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        let [least, most] =
            [f64::min, f64::max].map(|pick| values.iter().copied().fold(f64::NAN, pick));
        let [below, above] = [least, most].map(|value| value / aim.unwrap_or(mean) - 1.0);
        let is_level = mean.is_finite() && -below <= LIMIT && above <= LIMIT;
        passed &= is_level;
        let word = if is_level { "met" } else { "MISSED" };
        let spread = format!("{:+.1}% to {:+.1}%", below * 100.0, above * 100.0);
        writeln!(verdict, "{name}: mean {mean:.2}, {least:.2} to {most:.2}, {spread}: {word}")?;
    }
    let failed: u64 = turnovers.iter().map(|it| it.failed).sum();
    writeln!(verdict, "reads that failed: {failed}")?;
    let mut flaws = flaws_of_report(out, timetable)?;
    flaws.extend(first_gap(&samples, timetable));
    flaws.iter().try_for_each(|flaw| writeln!(verdict, "FLAWED: {flaw}"))?;
    fs::write(out.join("verdict.txt"), &verdict)?;
    print!("{verdict}");
    ensure!(flaws.is_empty(), "the run is flawed");
    ensure!(passed && failed == 0, "the run was not within its limits");
    Ok(())
}

/// What `shoal bench report` found wrong, such as a wrong batch or a backlog of writes, and whether the
/// load was paced or ended early.
fn flaws_of_report(out: &Path, timetable: &Timetable) -> Result<Vec<String>> {
    let report: serde_json::Value = serde_json::from_slice(&fs::read(out.join("bench.json"))?)?;
    let mut flaws: Vec<String> = serde_json::from_value(report["flaws"].clone())?;
    let phase = &report["phases"][0];
    if phase["phase"] != "throughput" {
        flaws.push(
            "the batches were paced, so their rate is level whatever the servers can do".into(),
        );
    }
    let seconds = phase["seconds"].as_f64().unwrap_or_default();
    if seconds < timetable.duration.as_secs() as f64 {
        flaws.push(format!("the load lasted {seconds} s, and not {}", timetable.duration));
    }
    Ok(flaws)
}

/// Describes the first moment at which a server was not measured, or not harmed, as the timetable says.
fn first_gap(samples: &BTreeMap<u32, Vec<Line>>, timetable: &Timetable) -> Option<String> {
    timetable.samples().find_map(|(sample, due)| {
        let found = samples.get(&sample).map_or(&[][..], Vec::as_slice);
        let seen = found.iter().map(|line| (line.text("server").parse().ok(), line.text("fault")));
        let planned = (0..timetable.servers()).map(|server| {
            (Some(server), timetable.fault(sample, server).map_or("", |fault| fault.name()))
        });
        let is_whole =
            found.len() == timetable.servers() && BTreeSet::from_iter(seen) == planned.collect();
        (!is_whole).then(|| format!("a server's sample or fault is missing at {due:?}"))
    })
}

fn usage_files(out: &Path) -> Result<Vec<String>> {
    let mut files = Vec::new();
    for file in fs::read_dir(out)? {
        let file = file?;
        if file.file_name().to_string_lossy().starts_with("usage") {
            files.push(fs::read_to_string(file.path())?);
        }
    }
    Ok(files)
}

fn lines(csv: &str) -> impl Iterator<Item = Line<'_>> {
    let header = csv.lines().next().unwrap_or_default();
    let lines = csv.lines().filter(move |&line| line != header);
    lines.map(|line| Line(header.split(',').zip(line.split(',')).collect()))
}

impl<'a> Line<'a> {
    fn text(&self, column: &str) -> &'a str {
        self.0.get(column).copied().unwrap_or_default()
    }

    fn number(&self, column: &str) -> Result<f64> {
        self.text(column).parse().with_context(|| format!("no {column} in {:?}", self.0))
    }
}

fn add_usage<'a>(
    turnovers: &mut [Turnover<'a>],
    samples: &BTreeMap<u32, Vec<Line<'a>>>,
) -> Result<()> {
    let mut fault = "";
    for (sample, together) in samples {
        // A sample belongs to the interval that ends with it. It is taken just before any fault that is
        // due at the same moment, so that fault counts only from the next sample on.
        let index = (sample.saturating_sub(1) / SAMPLES_A_TURNOVER) as usize;
        let Some(turnover) = turnovers.get_mut(index) else { break };
        for line in together {
            for &name in line.0.keys().filter(|it| it.ends_with("_bytes") || it.ends_with("_cores"))
            {
                let share = line.number(name)? / f64::from(SAMPLES_A_TURNOVER);
                *turnover.usage.entry(name).or_default() += share;
            }
        }
        if !fault.is_empty() {
            turnover.fault = fault;
        }
        if let Some(new) = together.iter().map(|it| it.text("fault")).find(|it| !it.is_empty()) {
            fault = new;
        } else if together.iter().all(|it| it.text("healthy") == "true") {
            fault = "";
        }
    }
    Ok(())
}

/// Counts each batch in the turnover in which it ended. `timeline` is from `shoal bench report`.
fn add_batches(turnovers: &mut [Turnover], timeline: &str, seconds: f64) -> Result<()> {
    let began = lines(timeline)
        .try_fold(f64::INFINITY, |first, line| line.number("due_s").map(|due| first.min(due)))?;
    for line in lines(timeline).filter(|line| line.text("what") != "write") {
        let (done, is_ok) = (line.number("done_s")?, line.text("outcome") == "ok");
        let index = ((done - began) / seconds) as usize;
        match turnovers.get_mut(index) {
            Some(turnover) if is_ok => {
                turnover.waits.push(done - line.number("due_s")?);
                for (sum, name) in turnover.counts.iter_mut().zip(COUNTS) {
                    *sum += line.number(name)?;
                }
            }
            _ => turnovers[index.min(turnovers.len() - 1)].failed += u64::from(!is_ok),
        }
    }
    turnovers.iter_mut().for_each(|it| it.waits.sort_by(f64::total_cmp));
    Ok(())
}
