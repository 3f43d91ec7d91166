//! `shoal export`: one epoch of a serving cluster, as the Parquet files that `shoal import` reads.
//!
//! The tables get their names only once every file is whole and synced, so an export that was cut
//! short cannot be mistaken for a backup.

mod sort;
mod table;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use shoal_client::admin::Admin;
use shoal_client::{At, Call, Client, Epoch, Error, NodePage, Options, Snapshot, Source, Time};
use shoal_protocol::Dialer;
use shoal_protocol::status::halt_pin;

use self::table::{Writer, sync};
use crate::cluster::{Cluster, GraphName};
use crate::tables;

/// Where the tables are until they are complete.
const UNFINISHED: &str = "unfinished";
const TABLES: [&str; 2] = ["nodes", "edges"];
const DESCRIPTION: &str = "export.json";
const INTERRUPTED: i32 = 130;

/// The value of each bookmark at the exported epoch, in hexadecimal, by its name. A bookmark is a value
/// in the catalog that records how far a writer has read its input.
type Bookmarks = BTreeMap<String, String>;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    graph: GraphName,
    /// The folder to write to. It gets the folders `nodes` and `edges`, and a description in
    /// `export.json`.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The epoch to export [default: the newest, with its bookmarks].
    #[arg(long, value_name = "N")]
    epoch: Option<u64>,
    /// How many files to write at once. Writing one loads the cluster about as much as one trainer
    /// does.
    #[arg(long, value_name = "N", default_value = "4")]
    jobs: std::num::NonZeroUsize,
    /// How long to wait for a partition that does not answer.
    #[arg(long, value_name = "TIME", default_value = "60s")]
    patience: humantime::Duration,
}

pub fn run(args: Args) -> Result<()> {
    for table in TABLES.map(|table| args.out.join(table)) {
        ensure!(!table.exists(), "{} exists: remove it, or choose another --out", table.display());
    }
    let options = Options {
        graph: args.graph.name(),
        timeout: *args.patience,
        cache_bytes: Some(0),
        ..Options::default()
    };
    let client = Client::connect(&args.cluster.addresses, options)?;
    let (snapshot, bookmarks) = match args.epoch {
        Some(epoch) => (client.snapshot(At::Epoch(Epoch(epoch)), &Call::default())?, None),
        None => newest_whole(&client, &args)?,
    };
    fs::create_dir_all(&args.out).with_context(|| format!("cannot make {}", args.out.display()))?;
    let out = fs::canonicalize(&args.out)?;

    let pin = Pin::take(&snapshot, &out);
    let on_signal = pin.clone();
    ctrlc::set_handler(move || {
        on_signal.release_if_new();
        std::process::exit(INTERRUPTED);
    })?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.jobs.get()).build()?;
    let written = pool.install(|| write(&snapshot, bookmarks.as_ref(), &out));
    let [nodes, edges] = written.inspect_err(|_| pin.release_if_new())?;
    pin.release();

    let (schema, [nodes_at, edges_at]) = (client.schema(), TABLES.map(|it| args.out.join(it)));
    println!(
        "Wrote {nodes} {} and {edges} edges of epoch {}. Import them with:",
        if schema.timed.is_some() { "versions of nodes" } else { "nodes" },
        snapshot.epoch()
    );
    let bookmarks = bookmarks.filter(|all| !all.is_empty());
    let bookmarks =
        bookmarks.map(|_| format!(" --bookmarks {}", args.out.join(DESCRIPTION).display()));
    println!(
        "shoal import --cluster ADDRS --nodes {} --edges {}{}{}",
        nodes_at.display(),
        edges_at.display(),
        tables::import_flags(&schema),
        bookmarks.unwrap_or_default(),
    );
    Ok(())
}

/// Takes a snapshot of the newest epoch. If a partition's replicas have halted before that epoch, it
/// takes the last epoch that they applied instead. Bookmarks are returned only in the first case,
/// because the catalog keeps only their newest values.
fn newest_whole(client: &Client, args: &Args) -> Result<(Snapshot, Option<Bookmarks>)> {
    let caught_up = client.catch_up(&briefly());
    if let Err(error) = &caught_up {
        eprintln!("warning: the export may lack the last writes: {error}");
    }
    let admin = Admin::new(&args.cluster.addresses, &Dialer::from_environment()?)?;
    let status = admin.status_of(args.graph.given.as_deref());
    let Some(epoch) = status.ok().and_then(|status| status.halted_at()) else {
        let (at, bookmarks) = match caught_up.and_then(|()| client.bookmarks(&briefly())) {
            Ok((epoch, all)) => {
                let all = all.into_iter().map(|(name, value)| (name, hex::encode(value)));
                (At::Epoch(epoch), Some(all.collect()))
            }
            Err(error) => {
                eprintln!("note: the export will not record the graph's bookmarks: {error}");
                (At::Newest, None)
            }
        };
        return Ok((client.snapshot(at, &Call::default())?, bookmarks));
    };
    eprintln!(
        "warning: a partition has halted, so the export lacks every write after epoch {epoch}"
    );
    Ok((client.snapshot(At::Pin(&halt_pin(epoch)), &Call::default())?, None))
}

/// A short deadline for calls to the catalog. An export can go on if they fail.
fn briefly() -> Call<'static> {
    Call { timeout: Some(Duration::from_secs(10)), ..Call::default() }
}

/// A pin that keeps the exported epoch from expiring. It is named after the output folder, so if an
/// export is killed, the next export to that folder takes over the pin that was left behind.
#[derive(Clone)]
struct Pin {
    client: Client,
    name: String,
    is_held: bool,
    /// False if an earlier export may have pinned the same epoch. That pin may be all that keeps the
    /// epoch readable for another attempt, so it is released only when an export succeeds.
    is_new: bool,
}

impl Pin {
    fn take(snapshot: &Snapshot, out: &Path) -> Self {
        let path = out.to_string_lossy();
        let tail = path.char_indices().map(|(at, _)| &path[at..]).find(|tail| tail.len() <= 200);
        let name = format!("export to {}", tail.unwrap_or_default());
        let client = snapshot.client().clone();
        let pin = || snapshot.pin(&name, &briefly());
        let (is_new, pinned) = match client.snapshot(At::Pin(&name), &briefly()) {
            Ok(earlier) if earlier.epoch() == snapshot.epoch() => (false, Ok(())),
            Ok(_) => (true, client.unpin(&name, &briefly()).and_then(|()| pin())),
            Err(Error::InvalidArgument(_)) => (true, pin()),
            Err(_) => (false, pin()),
        };
        // If pinning failed, go on without a pin. A backup matters most when the cluster is failing,
        // and should need only the right to read.
        if let Err(error) = &pinned {
            eprintln!(
                "warning: the export must end within the retention time, as it has no pin: {error}"
            );
        }
        Self { client, name, is_held: pinned.is_ok(), is_new }
    }

    fn release_if_new(&self) {
        if self.is_new {
            self.release();
        }
    }

    fn release(&self) {
        if let (Err(error), true) = (self.client.unpin(&self.name, &briefly()), self.is_held) {
            eprintln!("warning: the pin {:?} remains, and should be removed: {error}", self.name);
        }
    }
}

/// Writes the tables and their description, and returns how many rows each has.
fn write(snapshot: &Snapshot, bookmarks: Option<&Bookmarks>, out: &Path) -> Result<[u64; 2]> {
    let (schema, unfinished) = (snapshot.client().schema(), out.join(UNFINISHED));
    let folders = TABLES.map(|table| unfinished.join(table));
    for folder in &folders {
        let _ = fs::remove_dir_all(folder);
        tables::create_folder(folder)?;
    }
    let style = ProgressStyle::with_template("{bar:40} {percent}%, {eta} left")?;
    let bar = ProgressBar::new(2 * Writer::steps(&schema)).with_style(style);
    let names =
        schema.names.map(|_| snapshot.client().connect_to_names(&Call::default())).transpose()?;
    let (writer, earliest) = (Writer { schema, names, bar: &bar }, earliest_row_time(snapshot)?);
    let not_too_early = |mut page: NodePage| {
        page.time.iter_mut().for_each(|time| *time = earliest.max(*time));
        page
    };
    let (nodes, edges) = rayon::join(
        || writer.write(&folders[0], |it| snapshot.nodes(it).map(|page| page.map(not_too_early))),
        || writer.write(&folders[1], |it| snapshot.edges(it)),
    );
    let (nodes, edges) = (nodes?, edges?);
    bar.finish_and_clear();

    let about = serde_json::json!({
        "version": 1, "epoch": snapshot.epoch(), "nodes": nodes, "edges": edges,
        "dim": schema.dim, "dtype": schema.dtype, "directed": schema.directed, "repeats": schema.repeats,
        "time": schema.timed, "edge_dim": schema.attr_dim, "edge_ids": schema.edge_ids,
        "bookmarks": bookmarks, "graph": schema.graph.to_string(),
    });
    let description = out.join(DESCRIPTION);
    fs::write(&description, format!("{about:#}\n"))?;
    sync(&description)?;
    for (folder, table) in folders.iter().zip(TABLES) {
        sync(folder)?;
        fs::rename(folder, out.join(table))?;
    }
    fs::remove_dir(unfinished)?;
    sync(out)?;
    out.parent().map_or(Ok(()), sync)?;
    Ok([nodes, edges])
}

/// The earliest time that an exported row may have. Older rows are exported with this time.
///
/// It matters only in a graph that drops idle nodes, where it is the horizon. A node with an old row
/// may have been kept alive by edges that have since left the window, and so are not exported. If that
/// row were ingested with its true time, the node would be dropped as idle before its next edge
/// arrived. Changing the time affects no read, since reads from before the horizon are refused.
fn earliest_row_time(snapshot: &Snapshot) -> Result<Time> {
    let schema = snapshot.client().schema();
    if !schema.drops_idle() {
        return Ok(Time::MIN);
    }
    Ok(schema.horizon(Source::Snapshot(snapshot.clone()).clock(&Call::default())?))
}
