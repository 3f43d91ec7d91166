//! `shoal graphs`, `shoal drop` and `shoal swap`: the named graphs of a cluster.

use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::HumanCount;
use shoal_client::admin::{Admin, ClusterStatus, GraphStatus};
use shoal_protocol::bookmarks::NOT_YET_PASSED;
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::{Dialer, Error};
use shoal_types::Epoch;

use crate::cluster::Cluster;
use crate::text::table;

const HEADINGS: [&str; 7] = ["graph", "state", "history", "epoch", "nodes", "edges", "dim"];
/// The number of leading columns that hold text. The rest hold numbers.
const WORDS: usize = 3;
/// How long a running ingest is given to note that it has passed the other graph's records.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct ListArgs {
    #[command(flatten)]
    cluster: Cluster,
    // JSON is for scripts, and no gain was measured. It is off because people read text more
    // easily. Turn it on when a program reads the output. It has no journal entry.
    /// Print a JSON list, with an object for each graph.
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct DropArgs {
    #[command(flatten)]
    cluster: Cluster,
    /// The graph to delete, with all its epochs and pins.
    name: String,
    // This allows dropping a graph that has the only copy of some writes, and gains nothing that
    // could be measured. It is off because those writes are then lost. Turn it on once they have
    // been sent to the other graph, or are not wanted. See
    // journal/swaps.md.
    /// Drop it even if it has pins, or writes that no other graph is proved to have.
    #[arg(long)]
    force: bool,
}

#[derive(clap::Args)]
pub struct SwapArgs {
    #[command(flatten)]
    cluster: Cluster,
    /// The name that clients use. The graph that has it now takes no more writes.
    first: String,
    /// The graph that is to take its place.
    second: String,
    // This allows a swap that the cluster cannot prove complete, and gains nothing that could be
    // measured. It is off because the new graph may lack acknowledged writes. Turn it on if you
    // have checked that it does not. See journal/swaps.md.
    /// Swap them even if the first has pins, or writes that the second is not proved to have.
    #[arg(long)]
    force: bool,
}

/// The graphs that a user is shown. Those whose names begin with a dot are hidden, since each only
/// holds the string ids of another graph.
pub fn listed(status: &ClusterStatus) -> impl Iterator<Item = &GraphStatus> {
    status.graphs.iter().filter(|graph| !graph.name.starts_with(COMPANION_PREFIX))
}

/// The graphs whose import or restore has got only as far as their string ids, which come first.
fn barely_begun(status: &ClusterStatus) -> impl Iterator<Item = GraphStatus> {
    let owners = status.graphs.iter().filter_map(|it| it.name.strip_prefix(COMPANION_PREFIX));
    owners.filter(|&owner| listed(status).all(|it| it.name != owner)).map(|owner| GraphStatus {
        name: owner.into(),
        history: None,
        epoch: Epoch(0),
        nodes: 0,
        edges: 0,
        dim: 0,
        healthy: false,
    })
}

pub fn list(args: ListArgs) -> Result<()> {
    let status = admin(&args.cluster)?.status()?;
    let graphs = Vec::from_iter(listed(&status).cloned().chain(barely_begun(&status)));
    if !status.catalog.majority && !graphs.is_empty() {
        eprintln!(
            "warning: the catalog has no majority, so a recent swap or drop may not show yet"
        );
    }
    if args.json {
        println!("{}", serde_json::to_string(&graphs)?);
    } else if graphs.is_empty() {
        anyhow::ensure!(status.catalog.majority, "the catalog does not answer: see `shoal status`");
        println!("The cluster has no graph yet: `shoal import` loads one.");
    } else {
        let rows = [HEADINGS.map(String::from)].into_iter().chain(graphs.iter().map(cells));
        print!("{}", table(&Vec::from_iter(rows.map(Vec::from)), WORDS));
    }
    Ok(())
}

fn cells(graph: &GraphStatus) -> [String; HEADINGS.len()] {
    let state = match (&graph.history, graph.healthy) {
        (None, _) => "importing",
        (_, true) => "healthy",
        (_, false) => "NOT HEALTHY",
    };
    [
        graph.name.clone(),
        state.to_owned(),
        graph.history.clone().unwrap_or_default(),
        graph.epoch.to_string(),
        HumanCount(graph.nodes).to_string(),
        HumanCount(graph.edges).to_string(),
        graph.dim.to_string(),
    ]
}

pub fn drop(DropArgs { cluster, name, force }: DropArgs) -> Result<()> {
    let admin = admin(&cluster)?;
    once_proved(|| admin.drop_graph(&name, force))?;
    println!("Dropped {name}. The servers are deleting its files.");
    Ok(())
}

pub fn swap(SwapArgs { cluster, first, second, force }: SwapArgs) -> Result<()> {
    let admin = admin(&cluster)?;
    once_proved(|| admin.swap_graphs(&first, &second, force))?;
    println!(
        "Swapped {first} and {second}. Clients that are connected stay with the graph they have, so writers must connect again."
    );
    Ok(())
}

/// Repeats an order for a while, if it is refused only for what a running ingest is about to prove.
fn once_proved(order: impl Fn() -> Result<(), Error>) -> Result<(), Error> {
    let began = Instant::now();
    loop {
        match order() {
            Err(Error::InvalidArgument(why))
                if why.contains(NOT_YET_PASSED) && began.elapsed() < PATIENCE =>
            {
                std::thread::sleep(PATIENCE / 50);
            }
            outcome => return outcome,
        }
    }
}

pub fn admin(cluster: &Cluster) -> Result<Admin> {
    Ok(Admin::new(&cluster.addresses, &Dialer::from_environment()?)?)
}
