//! `shoal serve`: one server, in the foreground.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Resource, getrlimit, setrlimit};
use shoal_server::{LOST_SCRATCH, StartError};
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct Args {
    /// The host:port to listen on.
    #[arg(long, value_name = "ADDR")]
    listen: String,
    /// The host:port at which others reach this server, if it cannot be inferred from --listen or
    /// the cluster's list.
    #[arg(long, value_name = "ADDR")]
    advertise: Option<String>,
    /// The folder for all of this server's state. It is created if need be.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    // Zones let every partition survive the loss of a rack: the audits lost whole zones with no
    // effect. They are off because a server cannot tell where it is. Name them if there are three
    // or more places that fail apart. See journal/placement.md.
    /// This machine's rack or availability zone. The replicas of a partition, and the catalog's
    /// members, are kept in different zones.
    #[arg(long, value_name = "NAME", env = "SHOAL_ZONE")]
    zone: Option<String>,
    /// The servers that the cluster first started with, separated by commas: the same list on every
    /// machine. A server that is not on the list joins their cluster.
    #[arg(long, value_name = "ADDRS", required_unless_present = "cluster_file")]
    cluster: Option<String>,
    /// A file with the same list, one address a line. `#` starts a comment.
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    cluster_file: Option<PathBuf>,
    /// A name for the cluster, the same on every machine. It keeps a server with an empty folder from
    /// joining a different cluster that once had a server at this address.
    #[arg(long, value_name = "NAME")]
    cluster_name: Option<String>,
    /// How long an epoch stays readable after a newer one replaced it.
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    retention: Duration,
    /// How long a server may be unreachable before its replicas are rebuilt on other servers. A partition
    /// that has lost its majority waits a hundredth of this.
    #[arg(long, env = "SHOAL_REPLACE_AFTER", default_value = "5m", value_parser = humantime::parse_duration)]
    replace_after: Duration,
    // This keeps the cluster at three copies of the graph, which saves their disk and the work of applying
    // writes to them. It is off because readers are what makes added servers add batches. Turn it on if
    // the servers' spare memory is needed for something else. See journal/readers.md.
    /// Hold only a share of three copies of each graph, and no further replicas that serve reads. Give it
    /// to every server.
    #[arg(long, env = "SHOAL_NO_READERS", value_parser = clap::builder::FalseyValueParser::new())]
    no_readers: bool,
    // This lets large imports of files run on the servers' machines: see benchmarks/import. It is off because whoever
    // may import could then read those files with this server's rights. Name the places that hold only inputs. See
    // journal/staged-import.md.
    /// The folders, or URLs such as s3://bucket/graphs, below which this server may read the input of an import,
    /// separated by commas.
    #[arg(long, value_name = "PLACES", env = "SHOAL_IMPORT_FROM", value_delimiter = ',')]
    import_from: Vec<String>,
    // This takes a backup's bytes off the machine that runs the command, so that its speed grows with the servers. It
    // is off because the server then needs the store's credentials, and an operator could write there with its rights.
    // Turn it on for a graph that one machine would take too long to carry. See journal/backups.md.
    /// The shared folders, or URLs such as s3://bucket/backups, below which this server carries its share of backups
    /// and restores, separated by commas.
    #[arg(long, value_name = "PLACES", env = "SHOAL_BACKUP_TO", value_delimiter = ',')]
    backup_to: Vec<String>,
    // Keys keep strangers from reading or changing the graph. TLS costs a job about a quarter of
    // its batches (benchmarks/one-machine). They are off because they must first be
    // made and handed out. Use them on any server that listens beyond loopback. See
    // journal/security.md.
    /// The `server` folder that `shoal keys` made. Callers then need TLS and a token.
    #[arg(long, value_name = "DIR", env = "SHOAL_KEYS")]
    keys: Option<PathBuf>,
    // This saves making keys, and the cost of TLS that is given above. It is off because it opens
    // the graph to the whole network. Turn it on only where everything that can connect is trusted.
    // See journal/security.md.
    /// Listen beyond loopback without keys: whoever can connect can read and change the graph.
    #[arg(long, env = "SHOAL_INSECURE")]
    insecure: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args {
        listen,
        advertise,
        data,
        zone,
        cluster,
        cluster_file,
        cluster_name,
        retention,
        replace_after,
        no_readers,
        import_from,
        backup_to,
        keys,
        insecure,
    } = args;
    let list = match cluster_file {
        Some(file) => std::fs::read_to_string(&file)
            .with_context(|| format!("cannot read {}", file.display()))?,
        None => cluster.unwrap_or_default(),
    };
    let config = shoal_server::Config {
        listen,
        advertise,
        data,
        zone: zone.filter(|name| !name.is_empty()),
        cluster: addresses(&list),
        cluster_name: cluster_name.unwrap_or_default(),
        retention,
        replace_after,
        takes_readers: !no_readers,
        import_from,
        backup_to,
        keys,
        insecure,
    };

    // Raise the limit on open files, since every trainer has connections to every server.
    let mut files = getrlimit(Resource::Nofile);
    files.current = files.maximum;
    setrlimit(Resource::Nofile, files).ok();

    abort_when_out_of_memory();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(workers())
        .on_thread_start(shoal_server::be_prompt)
        .on_thread_unpark(shoal_server::be_brief)
        .enable_all()
        .build()?;
    let ending = runtime.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let stop = async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        anyhow::Ok(shoal_server::serve(config, stop).await?)
    });
    // It is safe to abandon disk writes in progress, since they have not been acknowledged.
    runtime.shutdown_timeout(Duration::from_secs(1));
    match ending.as_ref().map_err(anyhow::Error::downcast_ref) {
        Err(Some(restart @ StartError::Restart(_))) => {
            tracing::warn!("{restart}");
            Err(start_again()).context("cannot start the server again")
        }
        _ => ending,
    }
}

/// Makes a panic for lack of memory end the process at once. Printing its backtrace needs memory too,
/// and the standard library deadlocks if that fails, which would leave a server that only seems to run.
/// So does one for tables of nodes that were moved to the disk, and have not come back.
fn abort_when_out_of_memory() {
    let usual = std::panic::take_hook();
    let out_of_memory = std::io::Error::from(rustix::io::Errno::NOMEM).to_string();
    std::panic::set_hook(Box::new(move |panic| {
        let message = panic.payload().downcast_ref::<String>();
        if let Some(message) = message.filter(|it| it.starts_with(LOST_SCRATCH)) {
            eprintln!("the server stops, and needs only to be started again: {message}");
            std::process::abort()
        }
        match message.filter(|it| it.contains(&out_of_memory)) {
            Some(message) => {
                eprintln!("the server is out of memory, and stops: {message}");
                std::process::abort()
            }
            None => usual(panic),
        }
    }));
}

/// Replaces this process with a new run of the same command, under the same process id.
fn start_again() -> std::io::Error {
    let mut words = std::env::args_os();
    Command::new(words.next().unwrap_or_default()).args(words).exec()
}

/// The number of async worker threads. Reads and disks have their own threads, so a few are enough,
/// and more would only add wake-ups.
fn workers() -> usize {
    let cores = std::thread::available_parallelism().map_or(2, usize::from);
    (cores / 8).clamp(2, 8).min(cores)
}

fn addresses(list: &str) -> Vec<String> {
    let lines = list.lines().map(|line| line.split_once('#').map_or(line, |(kept, _)| kept));
    let words = lines.flat_map(|line| line.split(',')).flat_map(str::split_whitespace);
    words.map(str::to_owned).collect()
}
