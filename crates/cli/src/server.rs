//! `shoal server`: adding, draining, replacing and removing servers while the cluster serves.
//!
//! The cluster itself moves the replicas, and goes on doing so if this command is interrupted.

use std::time::{Duration, Instant};

use anyhow::Context;
use shoal_client::admin::{Admin, ClusterStatus, ServerState, ServerStatus, Standing};
use shoal_protocol::{Dialer, Error, ServerId};

const POLL: Duration = Duration::from_millis(500);
/// How long the catalog may take to notice that a server has stopped.
const NOTICE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    /// Any of the cluster's servers, as host:port, separated by commas.
    #[arg(long, global = true, value_name = "ADDRS", env = "SHOAL_CLUSTER")]
    cluster: Option<String>,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let a drained or removed server serve again. A new server needs only `shoal serve`.
    Add {
        /// Its host:port.
        address: String,
    },
    /// Move a server's replicas and catalog membership to other servers, and wait until it holds
    /// nothing.
    Drain {
        /// Its id or address.
        server: String,
    },
    /// Rebuild a dead server's replicas elsewhere now. If the server comes back, it is used again.
    Replace {
        /// Its id or address.
        server: String,
    },
    /// Drain a server, dead or alive, and then remove it from the cluster. If it is running, it
    /// stops.
    Remove {
        /// Its id or address.
        server: String,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.context("name the cluster with --cluster ADDRS")?;
    let admin = Admin::new(&cluster, &Dialer::from_environment()?)?;
    match args.action {
        Action::Add { address } => {
            println!(
                "{address} is server {}; it takes its share once it runs",
                admin.add(&address)?
            );
        }
        Action::Drain { server } => {
            let id = drain(&admin, &server)?;
            println!("server {id} holds nothing, and can be stopped or removed");
        }
        Action::Replace { server } => {
            let id = replace(&admin, &server)?;
            println!(
                "server {id} is declared lost; `shoal status` shows its replicas being rebuilt"
            );
        }
        Action::Remove { server } => {
            let id = drain(&admin, &server)?;
            insist(|| admin.remove(id))?;
            println!("server {id} is removed");
        }
    }
    Ok(())
}

fn drain(admin: &Admin, server: &str) -> anyhow::Result<ServerId> {
    let id = find(&admin.status()?, server)?.id;
    admin.drain(id)?;
    let mut told = String::new();
    loop {
        let status = admin.status()?;
        let server = find(&status, server)?;
        let seat = if status.catalog.members.contains(&id) { " and a seat" } else { "" };
        if status.catalog.majority {
            anyhow::ensure!(
                server.standing == Standing::Draining,
                "server {id} has been added again"
            );
            if server.replicas == 0 && seat.is_empty() {
                return Ok(id);
            }
        }
        let news = format!("server {id} has {} replicas{seat} left to move", server.replicas);
        if news != told {
            eprintln!("{news}");
            told = news;
        }
        std::thread::sleep(POLL);
    }
}

fn replace(admin: &Admin, server: &str) -> anyhow::Result<ServerId> {
    let status = admin.status()?;
    let ServerStatus { id, state, .. } = *find(&status, server)?;
    anyhow::ensure!(
        state != ServerState::Up,
        "server {id} still answers; stop it first, or drain it"
    );
    insist(|| admin.replace(id))?;
    Ok(id)
}

/// Retries a change for a while, since the cluster may refuse it only because it has not yet
/// noticed that a server is down.
fn insist(change: impl Fn() -> Result<(), Error>) -> Result<(), Error> {
    let (deadline, mut doubt) = (Instant::now() + NOTICE, None);
    while Instant::now() < deadline {
        match change() {
            Err(Error::InvalidArgument(_) | Error::Unavailable { .. }) => {}
            Err(error @ Error::ChangeInDoubt(_)) => doubt = Some(error),
            settled => return settled,
        }
        std::thread::sleep(POLL);
    }
    change().map_err(|error| doubt.unwrap_or(error))
}

fn find<'a>(status: &'a ClusterStatus, name: &str) -> anyhow::Result<&'a ServerStatus> {
    let server = status
        .servers
        .iter()
        .find(|server| server.address == name || server.id.to_string() == name);
    server.with_context(|| format!("there is no server {name}; `shoal status` lists them"))
}
