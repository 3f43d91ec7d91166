//! `shoal restore`: starts a new history from what is left of the catalog. With `--from`, it restores a [backup].

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use shoal_client::admin::{
    Admin, ClusterStatus, GraphStatus, RestorePlan, ServerState, ServerStatus,
};
use shoal_protocol::Dialer;
use shoal_protocol::limits::COMPANION_PREFIX;

use crate::backup;
use crate::cluster::Cluster;

/// How long the command waits for the restored cluster to become healthy.
const PATIENCE: Duration = Duration::from_secs(60);
/// The servers notice the restore and start again within about this time.
const POLL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    // This brings back a cluster whose catalog has lost its majority for good, which is not a gain
    // that was measured. It is off because a restore can give up the latest writes. Turn it on
    // after reading what would be lost. See journal/history.md.
    /// Carry the restore out. Without this, the command only says what it would do.
    #[arg(long)]
    yes: bool,
    /// If the cluster has two histories, the host:port of a server in the one that is to go on.
    #[arg(long, value_name = "ADDRESS")]
    keep: Option<String>,
    #[command(flatten)]
    backup: backup::RestoreArgs,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(from) = &args.backup.from {
        return backup::restore(&args.cluster, from, &args.backup);
    }
    anyhow::ensure!(args.backup.graph.given.is_none(), "--graph needs --from");
    let dialer = Dialer::new(None, None)?;
    let addresses = Vec::from_iter(args.keep.iter().chain([&args.cluster.addresses]).cloned());
    let admin = Admin::new(&addresses.join(","), &dialer)?;
    // Servers that run on copies may be restarting in a new history just now.
    let plan = admin.plan_restore(args.keep.clone()).or_else(|_| {
        std::thread::sleep(POLL);
        admin.plan_restore(args.keep.clone())
    })?;
    if let Some(keep) = &args.keep {
        println!("The history of {keep} is kept, and the writes of any other are given up.");
    }
    if !args.yes {
        describe(&plan, "It would go on from");
        bail!("nothing was changed: run the command again with --yes to restore");
    }
    let done = Admin::restore(&plan, args.keep, &dialer).map_err(|error| {
        let epochs = plan.graphs.iter().map(|it| format!("{:?} at {}", it.name, it.epoch));
        let epochs = Vec::from_iter(epochs).join(", ");
        anyhow!("{error}. The plan was to go on from the log on {}, with {epochs}", plan.server)
    })?;
    describe(&done, "Restored at");
    println!("What each server held before is kept in its data folder, under `lost-*`.");
    println!("Delete those folders once you are content with the restore.");
    await_servers(&admin, &done)
}

fn describe(plan: &RestorePlan, before_epoch: &str) {
    if plan.majority {
        println!("The catalog has a majority, so it goes on as it is now, from {}.", plan.server);
    } else {
        println!("The catalog starts again from the longest log that is left, on {}.", plan.server);
        println!("Acknowledged writes that this log lacks are lost.");
    }
    if !plan.silent.is_empty() {
        println!("These servers do not answer, and may have more: {}.", plan.silent.join(", "));
        println!(
            "If they are half of the members, and return with later writes, the cluster stops for you to choose."
        );
    }
    if !plan.damaged.is_empty() {
        println!(
            "These servers' logs are damaged, and may have had more: {}.",
            plan.damaged.join(", ")
        );
    }
    println!("Every graph gets a new history. Every client must connect again.");
    for graph in &plan.graphs {
        let (name, epoch) = (&graph.name, graph.epoch);
        // Users never write to the hidden graph that holds another's string ids.
        if !name.starts_with(COMPANION_PREFIX) {
            println!("{before_epoch} epoch {epoch}: graph {name:?}. Send later writes again.");
        }
        if graph.logged_epoch > epoch {
            let (first, last) = (epoch + 1, graph.logged_epoch);
            println!(
                "  The log of {name:?} goes up to {last}, but no server that answers has all the \
                 writes from {first} on."
            );
        }
        if !graph.unusable.is_empty() {
            let partitions = &graph.unusable;
            println!(
                "  No server that answers has a usable replica of these partitions of {name:?}: \
                 {partitions:?}."
            );
        }
    }
    if !plan.unknown_graphs.is_empty() {
        let ids = plan.unknown_graphs.join(", ");
        println!("This log does not know the graphs with these ids, whose files are kept: {ids}.");
    }
}

/// Waits until the restored cluster is as healthy as the servers that answer can make it.
fn await_servers(admin: &Admin, done: &RestorePlan) -> Result<()> {
    // Servers that have not yet followed the restore may give the status of the old history.
    let is_restored = |status: &ClusterStatus| {
        let is_new = |graph: &GraphStatus| {
            graph.history.as_ref().is_none_or(|id| done.graphs.iter().any(|it| it.history == *id))
        };
        status.catalog.majority && (done.graphs.is_empty() || status.graphs.iter().any(is_new))
    };
    let has_started = |server: &ServerStatus| {
        server.state == ServerState::Up || !done.answering.contains(&server.address)
    };
    let is_whole = done.silent.is_empty() && done.graphs.iter().all(|it| it.unusable.is_empty());
    let began = Instant::now();
    loop {
        std::thread::sleep(POLL);
        let late = began.elapsed() > PATIENCE;
        match admin.status().ok().filter(is_restored) {
            Some(status) if status.healthy => return Ok(()),
            Some(status) if late || (!is_whole && status.servers.iter().all(has_started)) => {
                println!("The cluster is not healthy yet: `shoal status` says why.");
                return Ok(());
            }
            None if late => bail!(
                "the restore is made, but the catalog has not started again yet: see the log of {}",
                done.server
            ),
            _ => {}
        }
    }
}
