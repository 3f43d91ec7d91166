//! The command line of `shoal bench`. Without a subcommand it runs the whole benchmark on this machine.
//! The subcommands are the separate processes (*roles*) of a run on many machines.

mod workload;

use std::fs::File;
use std::io::BufWriter;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use shoal_workload::Graph;
use workload::Workload;

use crate::check::check;
use crate::conductor::conduct;
use crate::local_run::LocalRun;
use crate::logs::Run;
use crate::plan::Plan;
use crate::report::{Report, timeline};
use crate::share::Share;
use crate::{Access, roles, tcp};

/// The exit status of a program that was interrupted, by the shell's convention.
const INTERRUPTED: i32 = 130;

/// Measure the reference workload, and check every batch.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    role: Option<Role>,
    /// Use this cluster, which holds the graph already, instead of starting one.
    #[arg(long, value_name = "ADDRS", requires = "logs", conflicts_with_all = ["servers", "zones", "partitions", "partitioner", "no_readers", "tls"])]
    cluster: Option<String>,
    /// Keep the logs here. Checking a run needs the logs of all earlier runs against the same
    /// cluster.
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
    // This lets runs follow each other closely, and the time saved was not measured. It is off
    // because an unchecked run proves nothing. Turn it on for a series that one report will check.
    // See journal/oracle.md.
    /// Do not check the batches now. `shoal bench report` can check many runs at once, later.
    #[arg(long, requires = "logs", conflicts_with_all = ["json", "out", "check_sample"])]
    check_later: bool,
    #[command(flatten)]
    checking: Checking,
    // This shows what trainers on an untrusted network would get: see benchmarks/one-machine. It is off
    // because servers without keys use no TLS. Turn it on to measure the transport. See journal/tls.md.
    /// Start the servers with new keys, and read over TLS. It implies --sockets-only [default: on U8 and U32].
    #[arg(long)]
    tls: bool,
    /// Servers to start [default: by --size].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=256))]
    servers: Option<u32>,
    /// Spread the servers over this many zones.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=256))]
    zones: Option<u32>,
    /// Partitions to make [default: as `shoal import` chooses].
    #[arg(long)]
    partitions: Option<u32>,
    // This measures a cluster that holds three copies and no more. It is off because servers take readers
    // by default. Turn it on to see what they gain. See journal/readers.md.
    /// Passed on to `shoal serve`.
    #[arg(long)]
    no_readers: bool,
    /// Passed on to `shoal import`.
    #[arg(long)]
    partitioner: Option<String>,
    /// Where the servers' data goes, in a folder that is removed afterwards.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    // JSON is for scripts, and no gain was measured. It is off because people read text more
    // easily. Turn it on when a program reads the output. It has no journal entry.
    /// Print the report as JSON, and the summary on standard error.
    #[arg(long)]
    json: bool,
    /// Also write the report to this file, as JSON.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    workload: Workload,
}

#[derive(clap::Args)]
struct Checking {
    // The check then takes a time that does not grow with the run. It is off because a rare wrong batch
    // could go unseen. Set it for runs that are too large to check whole. See journal/bench-of-u.md.
    /// Check only this many batches of a run, which are drawn at random after it has ended.
    #[arg(long, value_name = "BATCHES", value_parser = clap::value_parser!(u64).range(1..))]
    check_sample: Option<u64>,
}

#[derive(clap::Args)]
struct Joining {
    /// The conductor's address.
    #[arg(long, value_name = "ADDR")]
    join: String,
    /// Where to leave this process's log.
    #[arg(long, value_name = "DIR")]
    logs: PathBuf,
}

#[derive(clap::Subcommand)]
enum Role {
    /// Lead a run whose trainers, writers and watchers are started by hand, on any machines.
    Conductor {
        /// The address on which to wait for them.
        #[arg(long, value_name = "ADDR")]
        listen: String,
        /// The cluster, which holds the graph already.
        #[arg(long, value_name = "ADDRS")]
        cluster: String,
        /// Where to leave this process's log.
        #[arg(long, value_name = "DIR")]
        logs: PathBuf,
        /// How many watchers will join.
        #[arg(long, default_value_t = 0)]
        watchers: u32,
        #[command(flatten)]
        workload: Box<Workload>,
    },
    /// Join a run, and ask for batches.
    Trainer {
        #[command(flatten)]
        joining: Joining,
        /// The partition to take seeds from with `--seeds home`, such as one that this machine serves.
        #[arg(long, value_name = "PARTITION")]
        home: Option<u32>,
    },
    /// Join a run, and write.
    Writer(Joining),
    /// Join a run, and score payments in the phases that have scoring.
    Payments(Joining),
    /// Join a run, and record the CPU time and memory of servers on this machine.
    Watcher {
        #[command(flatten)]
        joining: Joining,
        /// The servers' process ids.
        #[arg(required = true)]
        pids: Vec<u32>,
    },
    /// Recompute a share of the logged batches, and save the verdict among the logs.
    Check {
        /// A folder with the logs of every run so far.
        #[arg(long, value_name = "DIR")]
        logs: PathBuf,
        /// Which share, as in 2/8.
        #[arg(long)]
        share: Share,
    },
    /// Check what has not been checked, and report on every logged run.
    Report {
        /// A folder with the logs of every run so far.
        #[arg(long, value_name = "DIR")]
        logs: PathBuf,
        /// Write each run's figures to DIR/LABEL.json, and each batch's times to DIR/LABEL.csv.
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
        // This saves the time of the check, which was not measured for this purpose. It is off
        // because wrong batches would go unseen. Turn it on only for a first look. See
        // journal/oracle.md.
        /// Skip the check, for a first look. An unchecked run reports no headline throughput.
        #[arg(long, conflicts_with = "check_sample")]
        unchecked: bool,
        #[command(flatten)]
        checking: Checking,
    },
    /// Score payments through gRPC at a fixed rate, for benchmarks/scoring/run.py.
    Scorer(crate::scorer::Args),
    /// Recompute scored payments with the oracle, for benchmarks/scoring/run.py.
    Scores(crate::scores::Args),
    /// Send bytes to `tcp-pull`, until stopped.
    TcpSource {
        /// The address to listen on.
        #[arg(long, value_name = "ADDR")]
        listen: String,
    },
    /// Measure the throughput of plain TCP to this machine, with requests the size of a batch's.
    TcpPull {
        /// The addresses of `tcp-source`.
        #[arg(long, value_name = "ADDRS", value_delimiter = ',', required = true)]
        from: Vec<String>,
        /// The size of one batch.
        #[arg(long, default_value_t = 90_000_000)]
        batch_bytes: u32,
        /// How long to measure.
        #[arg(long, default_value = "15s")]
        duration: humantime::Duration,
    },
}

/// Runs the command. `shoal` is the program that starts servers and imports the graph.
pub fn run(mut args: Args, shoal: PathBuf) -> Result<()> {
    let listen = |address: &str| {
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
    };
    match args.role.take() {
        None => run_here(&args, shoal),
        Some(Role::Conductor { listen: address, cluster, logs, watchers, workload }) => {
            let plan = Plan { cluster, watchers, ..workload.plan()? };
            conduct(&plan, &Access::default(), &listen(&address)?, &logs)?;
            println!("The run is over. Gather every role's log, and run `shoal bench report`.");
            Ok(())
        }
        Some(Role::Trainer { joining, home }) => roles::train(&joining.join, home, &joining.logs),
        Some(Role::Writer(joining)) => roles::write(&joining.join, &joining.logs),
        Some(Role::Payments(joining)) => roles::score(&joining.join, &joining.logs),
        Some(Role::Watcher { joining, pids }) => roles::watch(&joining.join, &pids, &joining.logs),
        Some(Role::Check { logs, share }) => check(&mut Run::read_all(&logs)?, share, None, &logs),
        Some(Role::Report { logs, out, unchecked, checking }) => {
            let runs = if unchecked { Run::read_all(&logs)? } else { checked(&logs, &checking)? };
            report(&runs, out.as_deref())
        }
        Some(Role::Scorer(args)) => crate::scorer::run(args),
        Some(Role::Scores(args)) => crate::scores::run(args),
        Some(Role::TcpSource { listen: address }) => tcp::source(&listen(&address)?),
        Some(Role::TcpPull { from, batch_bytes, duration }) => {
            let bytes_per_s = tcp::pull(&from, batch_bytes, duration.into())?;
            println!("{}", serde_json::json!({ "bytes_per_s": bytes_per_s }));
            Ok(())
        }
    }
}

fn run_here(args: &Args, shoal: PathBuf) -> Result<()> {
    let mut plan = args.workload.plan()?;
    let mut local_run = LocalRun::new(shoal, &args.dir)?;
    if args.tls || (args.workload.size.is_u() && args.cluster.is_none()) {
        local_run.make_keys()?;
        plan.same_host = false;
    }
    let local_run = Arc::new(local_run);
    let doomed = Arc::downgrade(&local_run);
    ctrlc::set_handler(move || {
        // Hold the lock on standard error until exit. Otherwise other threads would report the child
        // processes that are stopped here as failures.
        let _silence = std::io::stderr().lock();
        doomed.upgrade().inspect(|local_run| local_run.clear());
        std::process::exit(INTERRUPTED);
    })?;

    let servers = args.servers.unwrap_or(args.workload.size.processes().0);
    let mut import: Vec<_> =
        args.partitioner.iter().map(|name| format!("--partitioner={name}")).collect();
    import.extend(args.partitions.map(|count| format!("--partitions={count}")));
    let settings = Vec::from_iter(args.no_readers.then(|| "--no-readers".to_owned()));
    import.extend(plan.stores_dtype.then(|| format!("--dtype={}", plan.dtype)));
    import.extend(plan.typed.then(|| "--with-types".to_owned()));
    if let Some(timed) = plan.timed {
        import.extend(timed.import_flags(&Graph::new(plan.spec)?));
    }
    plan.cluster = match &args.cluster {
        Some(cluster) => cluster.clone(),
        None => local_run.start_cluster(
            servers,
            args.zones.unwrap_or(0),
            settings,
            &plan.spec,
            &import,
        )?,
    };
    let logs = args.logs.clone().unwrap_or_else(|| local_run.dir().join("logs"));
    local_run.perform(&plan, &logs)?;
    local_run.stop_cluster();
    if args.check_later {
        return Ok(());
    }

    let runs = checked(&logs, &args.checking)?;
    let report = Report::new(
        runs.iter().find(|run| run.plan().run == plan.run).context("the run left no log")?,
    );
    if let Some(path) = &args.out {
        save(&report, path)?;
    }
    if args.json {
        eprint!("\n{report}");
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        print!("\n{report}");
    }
    ensure!(report.flaws.is_empty(), "the run has no number: {}", report.flaws.join("; "));
    Ok(())
}

fn report(runs: &[Run], out: Option<&Path>) -> Result<()> {
    let mut flawed = Vec::new();
    for run in runs {
        let (label, report) = (run.plan().label.as_str(), Report::new(run));
        print!("\n{report}");
        if let Some(dir) = out {
            // A run that repeats a label must not replace the earlier one's files.
            let repeated = runs.iter().filter(|other| other.plan().label == label).count() > 1;
            let name = if repeated {
                format!("{label}-{:016x}", run.plan().run)
            } else {
                label.to_owned()
            };
            save(&report, &dir.join(format!("{name}.json")))?;
            timeline(run, BufWriter::new(File::create(dir.join(format!("{name}.csv")))?))?;
        }
        if !report.flaws.is_empty() {
            flawed.push(label);
        }
    }
    ensure!(flawed.is_empty(), "these runs have no number: {}", flawed.join(", "));
    Ok(())
}

fn checked(logs: &Path, checking: &Checking) -> Result<Vec<Run>> {
    let mut runs = Run::read_all(logs)?;
    ensure!(!runs.is_empty(), "{} holds no log of a run", logs.display());
    check(&mut runs, Share::ALL, checking.check_sample, logs)?;
    Ok(runs)
}

fn save(report: &Report, path: &Path) -> Result<()> {
    let json = serde_json::to_string_pretty(report)? + "\n";
    let folder = path.parent().map_or(Ok(()), std::fs::create_dir_all);
    folder
        .and_then(|()| std::fs::write(path, json))
        .with_context(|| format!("cannot write {}", path.display()))
}
