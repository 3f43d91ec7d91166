//! `shoal backup`, and `shoal restore --from`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use shoal_backup::{BackupOptions, Event, RestoreOptions, Restored, Store};
use shoal_client::{Call, Client, Options};
use shoal_protocol::Dialer;
use shoal_types::Epoch;

use crate::cluster::{Cluster, GraphName, without_strangers};
use crate::import::{bars::Bars, settle};
use crate::patience::patiently;

const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
pub struct Args {
    /// Any of the cluster's servers, as host:port, separated by commas.
    #[arg(long, value_name = "ADDRS", env = "SHOAL_CLUSTER", required_unless_present = "verify")]
    cluster: Option<String>,
    #[command(flatten)]
    graph: GraphName,
    /// A folder, or a URL such as s3://bucket/path. It holds the backups of one graph.
    #[arg(long, value_name = "URL")]
    to: String,
    // This cuts what a lost cluster loses to a few seconds. It is off because the command then never ends. Turn it
    // on for a graph that takes writes. See journal/backups.md.
    /// Go on copying each write, a few seconds after it was acknowledged.
    #[arg(long)]
    follow: bool,
    // This finds damage before a restore does, and gains no speed. It is off because it reads the whole backup. Run
    // it now and then. See journal/backups.md.
    /// Copy nothing. Read the whole backup, name any missing or damaged object, and list the epochs that it covers.
    #[arg(long, conflicts_with_all = ["follow", "keep"])]
    verify: bool,
    /// Delete what only a restore to longer ago than this would need [default: delete nothing].
    #[arg(long, value_name = "TIME")]
    keep: Option<humantime::Duration>,
    /// With --follow, copy the changed files at least this often. A restore applies the writes since [default: 7d,
    /// or --keep if that is shorter, but at least 1d].
    #[arg(long, value_name = "TIME", requires = "follow")]
    base_every: Option<humantime::Duration>,
    /// How many partitions to copy at once, here or on each server.
    #[arg(long, value_name = "N", default_value = "4")]
    jobs: NonZeroUsize,
    /// How long to wait for a cluster or a store that does not answer. With --follow it then warns, and tries again.
    #[arg(long, value_name = "TIME", default_value = "60s")]
    patience: humantime::Duration,
}

#[derive(clap::Args)]
#[command(next_help_heading = "From a backup")]
pub struct RestoreArgs {
    /// Make a new graph of the backup in this folder, or at this URL.
    #[arg(long, value_name = "URL", conflicts_with_all = ["keep"])]
    pub from: Option<String>,
    #[command(flatten)]
    pub graph: GraphName,
    /// An epoch that the backup covers [default: its last].
    #[arg(long, value_name = "N", requires = "from")]
    epoch: Option<u64>,
    /// How many partitions to work on at once, here or on each server that has room for them.
    #[arg(long, value_name = "N", default_value = "8", requires = "from")]
    jobs: NonZeroUsize,
    /// A folder with room for those [default: TMPDIR].
    #[arg(long, value_name = "DIR", requires = "from")]
    scratch: Option<PathBuf>,
    /// How long to wait for a cluster or a store that does not answer.
    #[arg(long, value_name = "TIME", default_value = "60s", requires = "from")]
    patience: humantime::Duration,
}

pub fn run(args: Args) -> Result<()> {
    let store = Store::open(&args.to, *args.patience)?;
    if args.verify {
        return verify(&store)
            .with_context(|| format!("the backup at {} cannot be trusted", args.to));
    }
    // A backup expires base by base.
    let keep: Option<Duration> = args.keep.map(Into::into);
    let usual = keep.unwrap_or(Duration::MAX).clamp(DAY, 7 * DAY);
    let options = BackupOptions {
        graph: args.graph.name(),
        follow: args.follow,
        keep,
        base_every: args.base_every.map_or(usual, Into::into),
        jobs: args.jobs.get(),
        patience: *args.patience,
        dialer: Dialer::from_environment()?,
    };
    let addresses = without_strangers(&args.cluster.unwrap_or_default(), &options.dialer);
    shoal_backup::back_up(&addresses, &store, &options, &|event| match event {
        Event::Saved(epoch) => {
            println!("Backed up epoch {epoch}, after copying {}.", copied(&store))
        }
        Event::Deleted(count) => println!("Deleted {count} expired objects."),
        Event::Warning(error) => eprintln!("warning: {error:#}"),
        Event::Retrying(error) => eprintln!("warning: {error:#}. Trying again"),
    })
}

/// How much has gone to or from a store, and through whom.
fn copied(store: &Store) -> String {
    match [store.moved_bytes(), store.moved_elsewhere()].map(ByteSize) {
        [here, ByteSize(0)] => here.to_string(),
        [here, there] => format!("{here} here and {there} on the servers"),
    }
}

fn verify(store: &Store) -> Result<()> {
    let verified = shoal_backup::verify(store)?;
    println!("Read {}.", ByteSize(store.moved_bytes()));
    verified
        .epochs
        .iter()
        .for_each(|it| println!("Epochs {} to {} can be restored.", it.start(), it.end()));
    verified.problems.iter().for_each(|problem| eprintln!("{problem}"));
    ensure!(
        verified.problems.is_empty(),
        "delete the damaged objects, and run `shoal backup` without --follow"
    );
    Ok(())
}

pub fn restore(cluster: &Cluster, from: &str, args: &RestoreArgs) -> Result<()> {
    let options = RestoreOptions {
        graph: args.graph.name(),
        epoch: args.epoch.map(Epoch),
        jobs: args.jobs.get(),
        scratch: args.scratch.clone().unwrap_or_else(std::env::temp_dir),
        patience: *args.patience,
        dialer: Dialer::from_environment()?,
    };
    let cluster = &Cluster { addresses: without_strangers(&cluster.addresses, &options.dialer) };
    let (store, bars) = (Store::open(from, *args.patience)?, Bars::new());
    let restored = shoal_backup::restore(&cluster.addresses, &store, &options, &bars);
    bars.finish();
    let Restored { epoch, has_erasures } = restored?;
    settle::wait(&cluster.addresses, &options.graph)?;
    if has_erasures {
        eprintln!(
            "The graph can be read and written. Waiting until no file of it holds an erased node."
        );
        finish_erasures(cluster, &options.graph, options.patience).context(
            "the graph is restored, but the servers have yet to take erased nodes out of its files: see `shoal status`",
        )?;
    }
    println!("Read {}.", copied(&store));
    println!("Restored at epoch {epoch}: graph {:?}. Send later writes again.", options.graph);
    Ok(())
}

/// A backup's files may be from before the purge of an erasure, so this waits until the servers have purged them too.
fn finish_erasures(cluster: &Cluster, graph: &str, patience: Duration) -> Result<()> {
    let options = Options { graph: graph.into(), cache_bytes: Some(0), ..Options::default() };
    let client = patiently(patience, || Client::connect(&cluster.addresses, options.clone()))?;
    let call = Call { timeout: Some(DAY), ..Call::default() };
    client.erase(&client.schema().node_types[0].name, &[], &call)?;
    Ok(())
}
