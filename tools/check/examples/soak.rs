//! Graph M under the full write load for a long time: does memory follow the edges and nothing else,
//! and does an epoch pinned at the start replay at the end?
//!
//! `soak SHOAL DATA OUT DURATION` leaves `memory.csv`, `bench.json` and `replay.txt` in OUT. The load,
//! and the checking of every batch, are `shoal bench`'s.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use shoal_client::admin::Admin;
use shoal_client::{At, Call, Client, Options, Sample};
use shoal_local::{Cluster, Plan};
use shoal_protocol::Dialer;
use shoal_workload::{Graph, Shape, Spec};

const M: Spec =
    Spec { shape: Shape::Payments, nodes: 5_000_000, edges: 100_000_000, dim: 64, seed: 0 };
const SERVERS: usize = 8;
const SAMPLE_EVERY: Duration = Duration::from_secs(10);
/// The pin is made when the writes have reached this epoch, so that it holds some of them.
const PIN_FROM_EPOCH: u64 = 100;
const REPLAYED_BATCHES: u64 = 3;

fn main() -> anyhow::Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [shoal, data, out, duration] = &args[..] else {
        bail!("usage: soak SHOAL DATA OUT DURATION")
    };
    let out = Path::new(out);
    fs::create_dir_all(out)?;
    let mut cluster = Cluster::start(Plan::new(shoal, data, SERVERS))?;
    let address = cluster.address().to_owned();
    let import = format!("import --generate payments --nodes {} --edges {}", M.nodes, M.edges);
    let status =
        Command::new(shoal).args(import.split(' ')).args(["--cluster", &address]).status()?;
    ensure!(status.success(), "the import failed");

    let mut bench = Command::new(shoal)
        .args("bench --size M --trainers 1 --phases waits --throughput 2 --timeout 30s".split(' '))
        .args(["--cluster", &address, "--duration", duration, "--logs", &format!("{data}/logs")])
        .arg("--out")
        .arg(out.join("bench.json"))
        .spawn()?;
    let (admin, began) = (Admin::new(&address, &Dialer::from_environment()?)?, Instant::now());
    let mut csv = File::create(out.join("memory.csv"))?;
    writeln!(csv, "seconds,epoch,edges,anonymous_bytes,mapped_bytes,disk_bytes")?;
    let mut before = None;
    while bench.try_wait()?.is_none() {
        if let Ok(status) = admin.status() {
            let (anonymous, resident) = (memory(&cluster, "RssAnon:"), memory(&cluster, "VmRSS:"));
            let (seconds, mapped) = (began.elapsed().as_secs(), resident.saturating_sub(anonymous));
            let disk: u64 = cluster.servers().iter().map(|server| disk(&server.data)).sum();
            writeln!(
                csv,
                "{seconds},{},{},{anonymous},{mapped},{disk}",
                status.epoch, status.edges
            )?;
            if before.is_none() && status.epoch.0 >= PIN_FROM_EPOCH {
                connect(&address)?
                    .snapshot(At::Newest, &Call::default())?
                    .pin("soak", &Call::default())?;
                before = Some(pinned_bytes(&address)?);
            }
        }
        std::thread::sleep(SAMPLE_EVERY);
    }

    let before = before.context("the writes never got going")?;
    let same_at_the_end = pinned_bytes(&address)? == before;
    let killed = Instant::now();
    cluster.restart_all()?;
    let restart = killed.elapsed();
    let same_after_restart = pinned_bytes(&address)? == before;
    let summary = format!(
        "{REPLAYED_BATCHES} batches ({} bytes) at the epoch pinned at the start\n\
         the same bytes at the end: {same_at_the_end}\n\
         the same bytes after killing and restarting every server ({restart:.1?}): {same_after_restart}\n",
        before.len()
    );
    fs::write(out.join("replay.txt"), &summary)?;
    drop(cluster);
    fs::remove_dir_all(data)?;
    ensure!(same_at_the_end && same_after_restart, "{summary}");
    ensure!(bench.wait()?.success(), "the benchmark failed");
    Ok(())
}

fn connect(address: &str) -> anyhow::Result<Client> {
    Ok(Client::connect(
        address,
        Options { timeout: Duration::from_secs(60), ..Options::default() },
    )?)
}

/// Every byte of some batches at the pinned epoch, through a client that has nothing cached.
fn pinned_bytes(address: &str) -> anyhow::Result<Vec<u8>> {
    let snapshot = connect(address)?.snapshot(At::Pin("soak"), &Call::default())?;
    let seeds: Vec<_> = Graph::new(M)?.node_ids(0..1024).collect();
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
