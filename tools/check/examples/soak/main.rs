//! A long run on a graph with a window, during which servers are killed and their disks wiped. It
//! checks that memory, disk and the wait for a batch stay level, and that an epoch that was pinned at
//! the start gives the same batches at the end.
//!
//! The graph is the benchmark's size M, of 100 million edges, and its window holds that many. A
//! *turnover* is the time in which that many edges are written, so that all earlier ones expire. `shoal
//! bench` makes the load and checks every batch. With `--history` it is H, on three servers, and a
//! random sample of the batches is checked.
//!
//! `soak run` starts all eight servers on this machine. With `--servers` and `--here` it starts one,
//! with an eighth of the trainers and writers, and the same command must be run on the other seven
//! machines. Those eight commands exchange no messages. They keep in step by counting time from the
//! first write, which each can see.

mod server;
mod summary;
mod timetable;

use std::fs::{self, File};
use std::io::Write;
use std::net::ToSocketAddrs;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use shoal_client::admin::Admin;
use shoal_client::{At, Call, Client, Epoch, Options, Sample};
use shoal_local::{Port, http_get, spawn_owned};
use shoal_workload::{Graph, Shape, Spec, Timeline};

use crate::server::Server;
use crate::timetable::Timetable;

const REPLAYED_BATCHES: u64 = 3;
/// On H a server has this much memory, of which the second part shrinks with the graph. Their sum is an eighth of
/// its data once the window has turned over.
const HISTORY_MEMORY: (u64, u64) = (400 << 20, 1600 << 20);
/// How long a machine waits for the others to start and to import.
const PATIENCE: Duration = Duration::from_secs(900);
/// How long the servers have to be ready again, after all have been killed.
const RESTART_PATIENCE: Duration = Duration::from_secs(120);
/// The time between the final steps, such as killing every server, that follow the load. It is long
/// enough for all machines to finish one step before any begins the next.
const LAST_STEPS: Duration = Duration::from_secs(20);

#[derive(Parser)]
enum Soak {
    /// Make the run, or one machine's part of it.
    Run(Run),
    /// Write turnovers.csv and judge it. OUT must have every machine's usage file, and the files from
    /// `shoal bench report`.
    Summarize {
        out: PathBuf,
        #[command(flatten)]
        timetable: Timetable,
    },
}

#[derive(clap::Args)]
struct Run {
    /// The `shoal` program.
    shoal: PathBuf,
    /// The folder for the servers' data and for the logs.
    data: PathBuf,
    /// The folder for the results.
    out: PathBuf,
    #[command(flatten)]
    timetable: Timetable,
    /// Divide the graph's nodes and edges by this.
    #[arg(long, default_value_t = 1)]
    divisor: u64,
    /// The trainers beside each server.
    #[arg(long, default_value_t = 2)]
    trainers: usize,
    /// Ask for batches at this rate, and not as fast as they come. Such a run says nothing of speed, so its
    /// verdict calls it flawed.
    #[arg(long)]
    batches_per_second: Option<f64>,
    /// Check this many batches, which are drawn at random after the run. Recomputing all of H's takes hours.
    #[arg(long, default_value_if("history", "true", "300"))]
    check_sample: Option<u64>,
    /// The eight servers' addresses, on separate machines.
    #[arg(long, value_delimiter = ',', requires_all = ["here", "conductor"])]
    servers: Vec<String>,
    /// Which of those servers is on this machine, counted from 0.
    #[arg(long, requires = "servers")]
    here: Option<usize>,
    /// Where `shoal bench conductor` listens: a further address on the first server's machine.
    #[arg(long)]
    conductor: Option<String>,
    /// More arguments for `shoal bench conductor`.
    #[arg(last = true)]
    more: Vec<String>,
}

fn main() -> Result<()> {
    match Soak::parse() {
        Soak::Run(run) => run.perform(),
        Soak::Summarize { out, timetable } => summary::summarize(&out, &timetable),
    }
}

impl Run {
    fn perform(mut self) -> Result<()> {
        let count = self.timetable.servers();
        let ports = Port::reserve(count + 1)?;
        if self.here.is_none() {
            self.servers = ports.iter().map(Port::address).collect();
            self.conductor = self.servers.pop();
        }
        ensure!(self.servers.len() == count, "give {count} addresses");
        fs::create_dir_all(&self.out)?;
        fs::create_dir_all(&self.data)?;
        let own = (0..count).filter(|&id| self.here.is_none_or(|here| here == id));
        let retention = *self.timetable.turnover / 5;
        let memory =
            self.timetable.history.then_some(HISTORY_MEMORY.0 + HISTORY_MEMORY.1 / self.divisor);
        let start =
            |id| Server::start(&self.shoal, &self.data, &self.servers, id, retention, memory);
        let mut servers = own.map(start).collect::<Result<Vec<_>>>()?;

        let (address, graph) = (self.servers.join(","), Graph::new(self.spec())?);
        if self.leads() {
            self.import(&address)?;
        }
        let before = patiently(PATIENCE, || pinned_bytes(&address, &graph))?;
        let mut roles = self.start_load(&address, servers.len())?;
        let began = first_write(&address)?;
        self.watch(&address, &mut servers, began)?;
        let mut ran = true;
        for role in &mut roles {
            ran &= role.wait()?.success();
        }

        let step = |number| {
            sleep((*self.timetable.duration + LAST_STEPS * number).saturating_sub(began.elapsed()))
        };
        let same_at_the_end = pinned_bytes(&address, &graph)? == before;
        step(1);
        servers.iter_mut().for_each(Server::kill);
        sleep(LAST_STEPS / 4);
        servers.iter_mut().try_for_each(Server::restart)?;
        patiently(RESTART_PATIENCE, || self.servers.iter().try_for_each(|it| is_ready(it)))?;
        let same_after_restart = pinned_bytes(&address, &graph)? == before;
        let replay = format!(
            "{REPLAYED_BATCHES} batches ({} bytes) at the epoch pinned at the start\n\
             the same bytes at the end: {same_at_the_end}\n\
             the same bytes after killing and restarting every server: {same_after_restart}\n",
            before.len()
        );
        fs::write(self.out.join("replay.txt"), &replay)?;
        // The other machines may still be reading from this one's server.
        sleep(LAST_STEPS);
        drop(servers);
        ensure!(same_at_the_end && same_after_restart, "{replay}");
        ensure!(ran, "the benchmark failed: its logs are in {}", self.data.display());
        if self.here.is_some() {
            return Ok(());
        }
        let mut report = self.bench("report");
        report.args(self.check_sample.map(|batches| format!("--check-sample={batches}")));
        let checked = report.arg("--out").arg(&self.out).status()?;
        summary::summarize(&self.out, &self.timetable)?;
        ensure!(checked.success(), "the run is flawed: its logs are in {}", self.data.display());
        Ok(fs::remove_dir_all(&self.data)?)
    }

    /// Whether this machine imports the graph and conducts the load.
    fn leads(&self) -> bool {
        self.here.is_none_or(|here| here == 0)
    }

    fn spec(&self) -> Spec {
        let (nodes, edges, dim) = match self.timetable.history {
            true => (100_000, 180 * 580_000, 256),
            false => (5_000_000, 100_000_000, 64),
        };
        let (nodes, edges) = (nodes / self.divisor, edges / self.divisor);
        Spec { shape: Shape::Payments, nodes, edges, dim, seed: 0, rows: Default::default() }
    }

    fn import(&self, address: &str) -> Result<()> {
        let admin = Admin::new(address, &Default::default())?;
        patiently(PATIENCE, || {
            admin.status()?.healthy.then_some(()).context("the cluster is not healthy")
        })?;
        let Spec { nodes, edges, dim, .. } = self.spec();
        let (which, times) = match self.timetable.history {
            true => ("history", Timeline::HISTORY),
            false => ("edges", Timeline::TIMES_ALONE),
        };
        let import = format!(
            "import --cluster {address} --generate payments --nodes {nodes} --edges {edges} --dim {dim} --with-times={which} --row-step={} --window={} --drop-idle",
            times.day,
            times.span()
        );
        let status = Command::new(&self.shoal).args(import.split(' ')).status()?;
        ensure!(status.success(), "the import failed");
        connect(address)?.snapshot(At::Newest, &Call::default())?.pin("soak", &Call::default())?;
        Ok(())
    }

    /// Starts the trainers and the writer that belong beside each of this machine's `servers`.
    fn start_load(&self, address: &str, servers: usize) -> Result<Vec<Child>> {
        let (Spec { nodes, edges, .. }, mut roles) = (self.spec(), Vec::new());
        let conductor = self.conductor.as_deref().unwrap_or_default();
        if self.leads() {
            // The benchmark's `waits` phase asks for batches at half of `--throughput`, so the rate is
            // doubled here.
            let paced = |rate: f64| format!("--phases waits --throughput {}", 2.0 * rate);
            let phases = self.batches_per_second.map_or("--phases throughput".to_owned(), paced);
            let size =
                if self.timetable.history { "H --time-window 7 --sockets-only" } else { "M" };
            let writers = self.timetable.servers();
            let mut command = self.bench(&format!(
                "conductor --listen {conductor} --cluster {address} --size {size} --nodes {nodes} --edges {edges} --window {edges} --drop-idle \
                 --edges-per-second {} --trainers {} --writers {writers} --duration {}s {phases} --warm-up 1s --timeout 30s --label bench",
                (edges as f64 / self.timetable.turnover.as_secs_f64()) as u64,
                self.trainers * writers,
                self.timetable.duration.as_secs(),
            ));
            command.args(&self.more);
            roles.push(spawn_owned(command)?);
        }
        for (role, count) in [("trainer", servers * self.trainers), ("writer", servers)] {
            for _ in 0..count {
                roles.push(spawn_owned(self.bench(&format!("{role} --join {conductor}")))?);
            }
        }
        Ok(roles)
    }

    fn bench(&self, words: &str) -> Command {
        let mut command = Command::new(&self.shoal);
        command.arg("bench").args(words.split(' ')).arg("--logs").arg(self.data.join("logs"));
        command
    }

    /// Records the memory, disk and CPU that this machine's servers use, and kills or wipes each when
    /// the timetable says so.
    fn watch(&self, address: &str, servers: &mut [Server], began: Instant) -> Result<()> {
        let name = self.here.map_or("usage.csv".to_owned(), |here| format!("usage-{here}.csv"));
        let mut csv = File::create(self.out.join(name))?;
        writeln!(csv, "seconds,server,{},status_bytes,healthy,fault", server::USAGE_COLUMNS)?;
        let admin = Admin::new(address, &Default::default())?;
        for (sample, due) in self.timetable.samples() {
            sleep(due.saturating_sub(began.elapsed()));
            let status = admin.status().ok();
            let healthy = status.as_ref().is_some_and(|status| status.healthy);
            for server in &mut *servers {
                let (id, usage) = (server.id, server.usage()?);
                let reported = status.iter().flat_map(|status| &status.servers);
                let reported = reported.filter(|it| it.address == self.servers[id]);
                let reported: u64 = reported.map(|it| it.memory_bytes).sum();
                let fault = self.timetable.fault(sample, id);
                fault.map(|fault| server.harm(fault)).transpose()?;
                let fault = fault.map_or("", |fault| fault.name());
                writeln!(csv, "{},{id},{usage},{reported},{healthy},{fault}", due.as_secs_f64())?;
            }
        }
        Ok(())
    }
}

/// Waits for the first write to be committed, and gives that moment.
fn first_write(address: &str) -> Result<Instant> {
    let client = connect(address)?;
    patiently(PATIENCE, || {
        let newest = client.snapshot(At::Newest, &Call::default())?.epoch();
        ensure!(newest > Epoch::IMPORT, "nothing has been written");
        Ok(Instant::now())
    })
}

fn is_ready(server: &str) -> Result<()> {
    let address = server.to_socket_addrs()?.next().context("the name has no address")?;
    ensure!(http_get(&address.to_string(), "/ready")?.0 == 200, "{server} is not ready");
    Ok(())
}

/// Tries something until it works, or until `patience` has passed.
fn patiently<T>(patience: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < patience => sleep(Duration::from_millis(200)),
            outcome => return outcome,
        }
    }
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
