//! A graph with a window that turns over again and again, while servers are killed and wiped: do memory,
//! disk and the wait for a batch stay level, and does an epoch that was pinned at the start replay at the end?
//!
//! `soak SHOAL DATA OUT DURATION TURNOVER DIVISOR [ARGUMENTS OF shoal bench]`
//!
//! The graph is M, or M divided by DIVISOR. Its window holds as many edges as the import has, and that many
//! are written in each TURNOVER. The load, and the checking of every batch, are `shoal bench`'s. OUT gets its
//! report, `usage.csv`, `turnovers.csv` and `replay.txt`.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use shoal_client::{At, Call, Client, Options, Sample};
use shoal_local::{Cluster, Plan};
use shoal_workload::{Graph, Shape, Spec, Timeline};

const SERVERS: usize = 8;
const SAMPLES_A_TURNOVER: u32 = 20;
/// A server is killed after this many turnovers, and every second time its disk is wiped too.
const TURNOVERS_A_FAULT: u32 = 4;
const REPLAYED_BATCHES: u64 = 3;

fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [shoal, data, out, duration, turnover, divisor, more @ ..] = &args[..] else {
        bail!("usage: soak SHOAL DATA OUT DURATION TURNOVER DIVISOR [ARGUMENTS OF shoal bench]")
    };
    let (turnover, divisor) = (humantime::parse_duration(turnover)?, divisor.parse::<u64>()?);
    let (nodes, edges) = (5_000_000 / divisor, 100_000_000 / divisor);
    let graph = Graph::new(Spec { shape: Shape::Payments, nodes, edges, dim: 64, seed: 0 })?;
    let (out, logs) = (Path::new(out), format!("{data}/logs"));
    fs::create_dir_all(out)?;
    let mut plan = Plan::new(shoal, data, SERVERS);
    plan.settings = vec![format!("--retention={}ms", turnover.as_millis() / 5)];
    let mut cluster = Cluster::start(plan)?;
    let address = cluster.address().to_owned();
    let command = |words: String| {
        let mut command = Command::new(shoal);
        command.args(words.split(' '));
        command
    };
    let (size, times) = (format!("--nodes {nodes} --edges {edges}"), Timeline::TIMES_ALONE);
    let import = format!(
        "import --cluster {address} --generate payments {size} --with-times=edges --row-step={} --window={} --drop-idle",
        times.day,
        times.span()
    );
    ensure!(command(import).status()?.success(), "the import failed");
    connect(&address)?.snapshot(At::Newest, &Call::default())?.pin("soak", &Call::default())?;
    let before = pinned_bytes(&address, &graph)?;

    let rate = (edges as f64 / turnover.as_secs_f64()) as u64;
    let mut bench = command(format!(
        "bench --cluster {address} --size M {size} --window {edges} --drop-idle --edges-per-second {rate} --duration {duration} --warm-up 1s --timeout 30s --label bench --check-later"
    ));
    let mut bench = bench.args(["--logs", &logs]).args(more).spawn()?;
    let (mut csv, began, mut usage) =
        (File::create(out.join("usage.csv"))?, Instant::now(), Vec::new());
    writeln!(csv, "seconds,memory_bytes,disk_bytes,fault")?;
    while bench.try_wait()?.is_none() {
        let sample = usage.len() as u32 + 1;
        std::thread::sleep(
            (turnover * sample / SAMPLES_A_TURNOVER).saturating_sub(began.elapsed()),
        );
        let disk: u64 = cluster.servers().iter().map(|server| disk(&server.data)).sum();
        let (memory, between) =
            (memory(&cluster, "VmRSS:"), SAMPLES_A_TURNOVER * TURNOVERS_A_FAULT);
        let fault =
            if sample.is_multiple_of(between) { harm(&mut cluster, sample / between)? } else { "" };
        writeln!(csv, "{},{memory},{disk},{fault}", began.elapsed().as_secs())?;
        usage.push([memory, disk]);
    }

    let same_at_the_end = pinned_bytes(&address, &graph)? == before;
    cluster.restart_all()?;
    let same_after_restart = pinned_bytes(&address, &graph)? == before;
    let summary = format!(
        "{REPLAYED_BATCHES} batches ({} bytes) at the epoch pinned at the start\n\
         the same bytes at the end: {same_at_the_end}\n\
         the same bytes after killing and restarting every server: {same_after_restart}\n",
        before.len()
    );
    fs::write(out.join("replay.txt"), &summary)?;
    drop(cluster);
    let checked =
        command("bench report".into()).args(["--logs", &logs, "--out"]).arg(out).status()?;
    summarize(out, &usage, turnover)?;
    ensure!(same_at_the_end && same_after_restart, "{summary}");
    ensure!(
        bench.wait()?.success() && checked.success(),
        "the benchmark failed: its logs are in {logs}"
    );
    Ok(fs::remove_dir_all(data)?)
}

/// Inflicts the fault with this number, and says what it was.
fn harm(cluster: &mut Cluster, number: u32) -> Result<&'static str> {
    let (victim, wipes) = (number as usize % SERVERS, number.is_multiple_of(2));
    cluster.kill(victim);
    if wipes {
        cluster.wipe(victim)?;
    }
    cluster.restart(victim)?;
    Ok(if wipes { "wipe" } else { "kill" })
}

/// Writes the means of memory and disk in each turnover, with its batches a second and their p99.
fn summarize(out: &Path, usage: &[[u64; 2]], turnover: Duration) -> Result<()> {
    let usage = usage.chunks_exact(SAMPLES_A_TURNOVER as usize);
    let mut waits = vec![Vec::new(); usage.len()];
    for line in fs::read_to_string(out.join("bench.csv"))?
        .lines()
        .filter(|it| it.contains(",ok,") && !it.starts_with("write"))
    {
        let seconds = |at| line.split(',').nth(at)?.parse::<f64>().ok();
        let (due, done) = seconds(2).zip(seconds(3)).context("a batch has no times")?;
        if let Some(waits) = waits.get_mut((due / turnover.as_secs_f64()) as usize) {
            waits.push(done - due);
        }
    }
    let mut csv = File::create(out.join("turnovers.csv"))?;
    writeln!(csv, "turnover,memory_bytes,disk_bytes,batches_per_s,p99_ms")?;
    for ((number, usage), mut waits) in (1..).zip(usage).zip(waits) {
        let mean = |at: usize| usage.iter().map(|it| it[at]).sum::<u64>() / usage.len() as u64;
        waits.sort_by(f64::total_cmp);
        let p99 = waits.get(waits.len() * 99 / 100).map_or(f64::NAN, |wait| wait * 1e3);
        let rate = waits.len() as f64 / turnover.as_secs_f64();
        writeln!(csv, "{number},{},{},{rate:.1},{p99:.0}", mean(0), mean(1))?;
    }
    Ok(())
}

fn connect(address: &str) -> Result<Client> {
    Ok(Client::connect(
        address,
        Options { timeout: Duration::from_secs(60), ..Options::default() },
    )?)
}

/// Every byte of some batches at the pinned epoch, through a client that has nothing cached.
fn pinned_bytes(address: &str, graph: &Graph) -> Result<Vec<u8>> {
    let snapshot = connect(address)?.snapshot(At::Pin("soak"), &Call::default())?;
    let mut seeds: Vec<_> = graph.edge_ids(1024..2048).map(|(payer, _)| payer).collect();
    seeds.sort_unstable();
    seeds.dedup();
    let mut bytes = Vec::new();
    for seed in 0..REPLAYED_BATCHES {
        let sample = Sample {
            seeds: &seeds,
            fanouts: &[15, 10, 5],
            seed,
            features: true,
            ..Sample::default()
        };
        let batch = snapshot.sample(&sample, &Call::default())?;
        bytes.extend(batch.n_id.iter().chain(&*batch.edge_index).flat_map(|n| n.to_le_bytes()));
        bytes.extend_from_slice(batch.x.as_deref().unwrap_or_default());
    }
    Ok(bytes)
}

/// One of the kernel's counts of memory, summed over the servers.
fn memory(cluster: &Cluster, name: &str) -> u64 {
    let of = |id| {
        let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(id)?)).ok()?;
        status.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    (0..SERVERS).filter_map(of).sum::<u64>() * 1024
}

fn disk(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| disk(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}
