//! Turning a run's samples and batches into one line for each turnover, and judging those lines.
//!
//! From the third turnover on, each figure must stay within a tenth of its mean. Memory and disk are judged
//! on every turnover. Speed is judged on those without a fault: a fault lasts from the kill until the
//! cluster is healthy again.

use std::fmt::Write;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::SAMPLES_A_TURNOVER;

pub const USAGE_COLUMNS: &str =
    "seconds,server,memory_bytes,private_bytes,disk_bytes,parts_bytes,status_bytes,healthy,fault";
/// The turnovers in which the imported graph gives way to the written one.
const SETTLING: usize = 2;
const LIMIT: f64 = 0.1;

/// Sizes are means over the turnover, of sums over the servers.
#[derive(Clone, Default)]
struct Turnover {
    memory: f64,
    disk: f64,
    parts: f64,
    status: f64,
    /// The seconds that each batch took.
    waits: Vec<f64>,
    failed: u64,
    fault: String,
}

/// One line of usage.csv.
struct Sample {
    seconds: f64,
    /// The columns from `memory_bytes` to `status_bytes`.
    sizes: [f64; 5],
    healthy: bool,
    fault: String,
}

/// Writes turnovers.csv and verdict.txt. Fails if a figure was not within its limit, or a read failed.
pub fn summarize(out: &Path, turnover: Duration) -> Result<()> {
    let (samples, seconds) = (samples(out)?, turnover.as_secs_f64());
    let count = samples.last().map_or(0, |last| (last.seconds / seconds) as usize);
    ensure!(count > SETTLING, "a run needs more than {SETTLING} turnovers");
    let mut turnovers = vec![Turnover::default(); count];
    add_usage(&mut turnovers, &samples, seconds);
    add_batches(&mut turnovers, &fs::read_to_string(out.join("bench.csv"))?, seconds)?;

    let rate = |it: &Turnover| it.waits.len() as f64 / seconds;
    let p99 = |it: &Turnover| it.waits.get(it.waits.len() * 99 / 100).map_or(f64::NAN, |s| s * 1e3);
    let mut csv = "turnover,memory_bytes,status_bytes,disk_bytes,parts_bytes,batches_per_s,p99_ms,failed,fault\n".to_owned();
    for (number, it) in (1..).zip(&turnovers) {
        let Turnover { memory, status, disk, parts, failed, fault, .. } = it;
        let sizes = format!("{memory:.0},{status:.0},{disk:.0},{parts:.0}");
        writeln!(csv, "{number},{sizes},{:.1},{:.0},{failed},{fault}", rate(it), p99(it))?;
    }
    fs::write(out.join("turnovers.csv"), csv)?;

    let all = || turnovers[SETTLING..].iter();
    let calm = || all().filter(|it| it.fault.is_empty());
    let (mut verdict, mut passed) = (String::new(), true);
    for (name, values, aim) in [
        ("memory, GB", Vec::from_iter(all().map(|it| it.memory / 1e9)), None),
        ("disk, GB", all().map(|it| it.disk / 1e9).collect(), None),
        ("batches/s without a fault", calm().map(rate).collect(), None),
        ("p99 without a fault, ms", calm().map(p99).collect(), None),
        ("status over the kernel", all().map(|it| it.status / it.memory).collect(), Some(1.0)),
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
    fs::write(out.join("verdict.txt"), &verdict)?;
    print!("{verdict}");
    ensure!(passed && failed == 0, "the run was not within its limits");
    Ok(())
}

/// The samples of all machines, in order of time.
fn samples(out: &Path) -> Result<Vec<Sample>> {
    let mut samples = Vec::new();
    for file in fs::read_dir(out)? {
        let file = file?;
        if file.file_name().to_string_lossy().starts_with("usage") {
            for line in fs::read_to_string(file.path())?.lines().filter(|it| *it != USAGE_COLUMNS) {
                samples.push(sample(line).with_context(|| format!("not a sample: {line}"))?);
            }
        }
    }
    samples.sort_by(|one, other| one.seconds.total_cmp(&other.seconds));
    Ok(samples)
}

fn sample(line: &str) -> Option<Sample> {
    let [seconds, _, sizes @ .., healthy, fault] = &Vec::from_iter(line.split(','))[..] else {
        return None;
    };
    let sizes: Vec<f64> = sizes.iter().map(|size| size.parse().ok()).collect::<Option<_>>()?;
    Some(Sample {
        seconds: seconds.parse().ok()?,
        sizes: sizes.try_into().ok()?,
        healthy: healthy.parse().ok()?,
        fault: (*fault).to_owned(),
    })
}

fn add_usage(turnovers: &mut [Turnover], samples: &[Sample], seconds: f64) {
    let mut fault = "";
    for together in samples.chunk_by(|one, other| one.seconds == other.seconds) {
        // A sample ends its interval, and is taken just before that moment's fault.
        let index = (together[0].seconds / seconds).ceil() as usize - 1;
        let Some(turnover) = turnovers.get_mut(index) else { break };
        for Sample { sizes, .. } in together {
            let [memory, _, disk, parts, status] =
                sizes.map(|it| it / f64::from(SAMPLES_A_TURNOVER));
            turnover.memory += memory;
            turnover.disk += disk;
            turnover.parts += parts;
            turnover.status += status;
        }
        if !fault.is_empty() {
            fault.clone_into(&mut turnover.fault);
        }
        if let Some(harmed) = together.iter().find(|it| !it.fault.is_empty()) {
            fault = &harmed.fault;
        } else if together.iter().all(|it| it.healthy) {
            fault = "";
        }
    }
}

/// Counts each batch in the turnover in which it ended. `timeline` is from `shoal bench report`.
fn add_batches(turnovers: &mut [Turnover], timeline: &str, seconds: f64) -> Result<()> {
    let mut lines = Vec::new();
    for line in timeline.lines().skip(1) {
        let [what, _, due, done, outcome, ..] = Vec::from_iter(line.split(','))[..] else {
            continue;
        };
        lines.push((what == "write", due.parse::<f64>()?, done.parse::<f64>()?, outcome == "ok"));
    }
    let began = lines.iter().map(|&(_, due, ..)| due).fold(f64::INFINITY, f64::min);
    for (_, due, done, is_ok) in lines.into_iter().filter(|&(is_write, ..)| !is_write) {
        let index = ((done - began) / seconds) as usize;
        match turnovers.get_mut(index) {
            Some(turnover) if is_ok => turnover.waits.push(done - due),
            _ => turnovers[index.min(turnovers.len() - 1)].failed += u64::from(!is_ok),
        }
    }
    turnovers.iter_mut().for_each(|it| it.waits.sort_by(f64::total_cmp));
    Ok(())
}
