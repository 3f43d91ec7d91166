//! `shoal up`: a cluster of real processes on this machine.

use std::path::PathBuf;

use clap::value_parser;
use shoal_local::{Started, Up};

/// The most servers that one machine is asked to run.
const MAX_SERVERS: i64 = 256;

#[derive(clap::Args)]
pub struct Args {
    /// The folder where the servers keep their data and logs. If it already holds a cluster, that
    /// cluster is started again.
    #[arg(long)]
    dir: PathBuf,
    /// How many servers to run [default: 5].
    #[arg(long, value_parser = value_parser!(u16).range(1..=MAX_SERVERS))]
    servers: Option<u16>,
    // Zones show what the loss of a rack does, which is not a gain that was measured. They are off
    // because one machine fails as a whole. Set this only to try that out. See
    // journal/placement.md.
    /// Spread the servers over this many zones, to try out the loss of a rack.
    #[arg(long, value_parser = value_parser!(u16).range(1..=MAX_SERVERS))]
    zones: Option<u16>,
    /// The first server's port; the others take those after it [default: 7400].
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// How long an epoch stays readable after a newer one replaced it [default: 10m].
    #[arg(long)]
    retention: Option<humantime::Duration>,
    // Keys keep strangers from reading or changing the graph. TLS costs a job about a quarter of
    // its batches (benchmarks/one-machine). They are off because they must first be
    // made and handed out. Use them if other users of this machine must not see the graph. See
    // journal/security.md.
    /// The `server` folder that `shoal keys` made. Clients then need TLS and a token.
    #[arg(long, value_name = "DIR", env = "SHOAL_KEYS")]
    keys: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let asked = Up {
        servers: args.servers.map(usize::from),
        zones: args.zones.map(usize::from),
        port: args.port,
        retention: args.retention.map(|time| time.to_string()),
        keys: args.keys.map(std::path::absolute).transpose()?.map(|dir| dir.display().to_string()),
    };
    let Started { layout, removed } =
        shoal_local::up(&std::env::current_exe()?, &args.dir, &asked)?;
    for id in &removed {
        println!("Server {id} was removed from the cluster, and does not run.");
    }
    match layout.servers.len() - removed.len() {
        1 => println!("1 server is ready. Nothing is replicated: losing its disk loses the graph."),
        2 => println!("2 servers are ready. Both must run: it takes 3 to survive the loss of one."),
        servers => println!("{servers} servers are ready."),
    }
    println!("Address: {}", layout.address);
    println!("Stop with: shoal down --dir {}", args.dir.display());
    Ok(())
}
