//! `shoal check`: load, faults, and the promises checked.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};

use crate::{Campaign, Fault, Record, Report, Run, Variant};

/// Inject faults under load, and check each promise against what clients saw.
#[derive(clap::Args)]
pub struct Args {
    /// Chooses the graph, the load and the faults.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    // This also checks times and windows, and has no measured gain. It is off so that a seed keeps
    // playing the same plain graph. Turn it on after a change to either. See journal/checker.md.
    /// Give the graph times and edge data, and read as of past times. With an odd seed, the graph also
    /// has a window.
    #[arg(long)]
    time: bool,
    // This also checks types and groups, and has no measured gain. It is off so that a seed keeps playing
    // the same plain graph. Turn it on after a change to either. See journal/typed-check.md.
    /// Give the graph types of node and edge, and groups of features, one of which is added and dropped.
    #[arg(long)]
    typed: bool,
    // This also checks removals, and has no measured gain. It is off so that a seed keeps playing the same writes.
    // Turn it on after a change to the lists or to the rules of time. See journal/removing.md.
    /// As --typed, and let the writes remove edges too.
    #[arg(long)]
    removals: bool,
    // This also checks draws by weight, and has no measured gain. It is off so that a seed keeps playing the same
    // reads. Turn it on after a change to the lists. See journal/weights.md.
    /// As --typed, and let half of the batches draw by weight.
    #[arg(long)]
    weights: bool,
    // This also checks erasing, and has no measured gain. It is off so that a seed keeps playing the same load and faults.
    // Turn it on after a change to the files of a replica. See journal/erasing.md.
    /// Also erase nodes all the time, in a second graph, and in the end search every file for their rows. The faults
    /// that need a restore are left out.
    #[arg(long, conflicts_with = "cluster")]
    erasures: bool,
    // This also checks what is sealed and read from disk, and has no measured gain. It is off so that a seed keeps
    // playing the same graph. Turn it on after a change to storage. See journal/rule-changes.md.
    /// As --time, but change the window and the row step under load. Without --typed, the history is also larger
    /// than the servers' memory.
    #[arg(long)]
    long_history: bool,
    /// Extra time added to every time limit, for a machine too small or too busy to meet them.
    #[arg(long, default_value = "0s")]
    slack: humantime::Duration,
    /// Also write the report to this file, as JSON.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten)]
    local: Local,
    #[command(flatten)]
    running: Running,
}

#[derive(clap::Args)]
#[command(next_help_heading = "On clusters that it starts here")]
#[group(conflicts_with = "Running")]
struct Local {
    /// How many seeds to try, from --seed up, each on a cluster of its own.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// How many of those clusters run at once.
    #[arg(long, default_value = "1")]
    jobs: std::num::NonZeroUsize,
    /// How many faults each cluster suffers.
    #[arg(long, default_value_t = 10)]
    faults: usize,
    /// The kinds of fault to choose from [default: all but those of feeds].
    #[arg(long, value_delimiter = ',', value_parser = fault_names())]
    only: Vec<Fault>,
    /// How many servers. Given several numbers, seeds take them in turn.
    #[arg(long, value_delimiter = ',', default_value = "5", value_parser = clap::value_parser!(u8).range(3..))]
    servers: Vec<u8>,
    // This also checks readers, and has no measured gain. It is off so that a seed keeps playing the same
    // layout. Turn it on after a change to replicas or to the scheduler. See journal/readers.md.
    /// Make fewer partitions than servers, so that the servers also hold replicas that only serve reads.
    #[arg(long)]
    readers: bool,
    // This also checks the placement in zones, and has no measured gain. It is off so that a seed keeps playing the
    // same layout and faults. Turn it on after a change to placement or to routing. See journal/checker.md.
    /// Put the servers in three zones, and add the loss of a zone to the faults.
    #[arg(long)]
    zones: bool,
    // This also checks that a restored graph is an ordinary one, and has no measured gain. It is off so that a seed keeps
    // playing the same graph. Turn it on after a change to backups or to a replica's files. See journal/backups.md.
    /// Before the first fault, drop the graph and restore it from a backup.
    #[arg(long, conflicts_with = "erasures")]
    restored: bool,
    // This also checks a following backup, and has no measured gain. It is off so that a seed keeps playing the same load.
    // Turn it on after a change to backups or to what the servers keep for them. See journal/backups.md.
    /// Have a backup follow the graph, below this folder or URL, and restore the graph from it after the last fault. Every
    /// epoch that its status shows must be in it. The backups are left there.
    #[arg(long, value_name = "URL", conflicts_with = "erasures")]
    backup_to: Option<String>,
    // This also checks compaction with many tables, and has no measured gain. It is off because it makes each
    // seed about half a minute longer. Turn it on after a change to storage. See journal/many-tables.md.
    /// First write a dozen groups of features to another cluster, while its servers are restarted in turn. Its
    /// replicas must keep few files, and the same ones.
    #[arg(long)]
    many_groups: bool,
    /// The folder for the clusters' data, which is kept if a promise is broken [default: a
    /// temporary folder].
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "On a running cluster, whose faults come from outside")]
struct Running {
    /// The servers of a running cluster to check. It must hold no graph, since a small one is
    /// imported.
    #[arg(long, value_name = "ADDRS")]
    cluster: Option<String>,
    /// How long the load runs. The faults must be over by then.
    #[arg(long, default_value = "1m", requires = "cluster")]
    duration: humantime::Duration,
    // This makes the check stricter, and has no measured gain. It is off because the check cannot
    // see what is done to your cluster. Turn it on if you inflict one fault at a time. See
    // journal/checker.md.
    /// Declare that only one server is faulty at a time. No read may then fail, and writes may stall
    /// only briefly.
    #[arg(long, requires = "cluster")]
    single_faults: bool,
    /// With --cluster, where to save the record. Without it, a saved record to check.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
}

impl Args {
    fn variant(&self) -> Variant {
        let feeds = self.local.only.iter().any(|it| it.needs_feeds());
        Variant {
            timed: self.time || self.long_history || feeds,
            feeds,
            typed: self.typed || self.removals || self.weights,
            removals: self.removals,
            weights: self.weights,
            erasures: self.erasures,
            long: self.long_history,
            many_groups: self.local.many_groups,
        }
    }
}

fn fault_names() -> impl TypedValueParser<Value = Fault> {
    PossibleValuesParser::new(Fault::ALL.iter().map(<&str>::from))
        .try_map(|name| name.parse::<Fault>())
}

/// Runs the command. `shoal` is the program whose servers are tested.
pub fn run(args: Args, shoal: PathBuf) -> anyhow::Result<()> {
    let slack = args.slack.into();
    let runs = match (&args.running.cluster, &args.running.record) {
        (Some(address), keep) => vec![observe(address, keep.as_deref(), &args, slack)?],
        (None, Some(path)) => vec![Run::of(&Record::load(path)?, slack)?],
        (None, None) => campaign(&args, shoal, slack)?,
    };
    let report = Report::new(runs, slack);
    println!("{report}");
    if let Some(path) = &args.json {
        let json = serde_json::to_string_pretty(&report)? + "\n";
        fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
    }
    ensure!(report.is_clean(), "not every promise was kept");
    Ok(())
}

fn observe(
    address: &str,
    keep: Option<&Path>,
    args: &Args,
    slack: Duration,
) -> anyhow::Result<Run> {
    let Running { duration, single_faults, .. } = args.running;
    let record =
        crate::observe(address, args.seed, duration.into(), single_faults, args.variant(), slack)?;
    keep.map(|path| record.save(path)).transpose()?;
    Run::of(&record, slack)
}

fn campaign(args: &Args, program: PathBuf, slack: Duration) -> anyhow::Result<Vec<Run>> {
    let local = &args.local;
    // A failed run keeps its folder, and its process's number may be used again.
    let temporary =
        || std::env::temp_dir().join(format!("shoal-check-{:08x}", rand::random::<u32>()));
    ensure!(
        !args.erasures || !local.only.iter().any(|it| it.needs_restore()),
        "--erasures cannot check a restore"
    );
    let zones = local.zones || local.only.contains(&Fault::ZoneDown);
    let all = Fault::ALL
        .iter()
        .copied()
        .filter(|&it| (zones || it != Fault::ZoneDown) && !it.needs_feeds())
        .filter(|it| !args.erasures || !it.needs_restore());
    let campaign = Campaign {
        program,
        dir: local.dir.clone().unwrap_or_else(temporary),
        seeds: args.seed..args.seed.saturating_add(local.seeds),
        jobs: local.jobs.get(),
        servers: local.servers.iter().copied().map(usize::from).collect(),
        kinds: if local.only.is_empty() { all.collect() } else { local.only.clone() },
        faults: local.faults,
        variant: args.variant(),
        readers: local.readers,
        zones,
        restored: local.restored,
        backup_to: local.backup_to.clone(),
        slack,
    };
    campaign.run(|run| eprintln!("{}", run.headline()))
}
