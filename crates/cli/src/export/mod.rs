//! `shoal export`: one epoch of a serving cluster, as the Parquet files that `shoal import` reads.

mod collisions;
mod folder;
mod scan;
mod strings;
mod table;
mod typed;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;
use shoal_client::admin::Admin;
use shoal_client::{
    At, Call, Client, EdgePage, Epoch, Error, LastWrites, NodePage, Options, Schema, Snapshot,
    Source, Time, Writers,
};
use shoal_import::source::{
    DESCRIPTION, bar_earlier_releases, checksum, checksums_of_files, seal_description,
};
use shoal_protocol::Dialer;
use shoal_protocol::bookmarks::WRITES_PREFIX;
use shoal_protocol::status::{ClockStatus, EXPORT_PIN_PREFIX, halt_pin};

use self::collisions::Collisions;
pub use self::folder::SCHEMA;
use self::folder::{EDGES, Folder, NODES};
use self::scan::Scan;
use self::strings::Strings;
use self::table::Writer;
use self::typed::Content;
use crate::cluster::{Cluster, GraphName};
use crate::patience::patiently;
use crate::tables;

const INTERRUPTED: i32 = 130;

/// What is known of the exported epoch's bookmarks. A bookmark is a value in the catalog that records
/// how far a writer has read its input. The catalog keeps only the newest value of each.
enum Bookmarks {
    /// The value of each, in hexadecimal, by its name. The feeds come with them, if the graph has times.
    Exact(BTreeMap<String, String>, Option<ClockStatus>),
    /// There are none to carry over: an older epoch is exported, of a graph that has no bookmarks by now.
    NoneAtAll,
    Unknown,
}

impl Bookmarks {
    fn of_older_epoch(client: &Client) -> Self {
        match client.bookmarks(&briefly(client)) {
            Ok((_, all)) if all.keys().all(|it| is_proof(it)) => Self::NoneAtAll,
            _ => Self::Unknown,
        }
    }
}

/// Whether a bookmark is no writer's, and only proves which other writes the export has.
fn is_proof(name: &str) -> bool {
    name.starts_with(WRITES_PREFIX)
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    graph: GraphName,
    /// The folder to write to. It gets the folders `nodes` and `edges`, and a description in
    /// `export.json`. A graph with types or groups also gets `graph.toml`, for `shoal import --schema`.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The epoch to export [default: the newest, with its bookmarks].
    #[arg(long, value_name = "N")]
    epoch: Option<u64>,
    /// How many files to write at once. Writing one loads the cluster about as much as one trainer
    /// does.
    #[arg(long, value_name = "N", default_value = "4")]
    jobs: std::num::NonZeroUsize,
    /// How long to wait for the catalog, or for a partition, that does not answer.
    #[arg(long, value_name = "TIME", default_value = "60s")]
    patience: humantime::Duration,
}

pub fn run(args: Args) -> Result<()> {
    let out = Folder::take(&args.out)?;
    let options = Options {
        graph: args.graph.name(),
        timeout: *args.patience,
        cache_bytes: Some(0),
        ..Options::default()
    };
    let client = Client::connect(&args.cluster.addresses, options)?;
    let (snapshot, bookmarks) = choose_epoch(&client, &args)?;
    let last_writes = client.schema().timed.map(|_| {
        LastWrites::new(
            briefly(&client).timeout.filter(|_| !matches!(bookmarks, Bookmarks::Exact(..))),
        )
    });

    // A group may have been added since the client connected. Without the catalog, none can have been.
    let schema = client.newest_schema(&briefly(&client)).unwrap_or_else(|_| client.known_schema());
    let schema = schema.at(snapshot.epoch());
    let pin = Pin::take(&snapshot, &out.path);
    let on_signal = pin.clone();
    ctrlc::set_handler(move || {
        on_signal.release_if_new();
        std::process::exit(INTERRUPTED);
    })?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.jobs.get()).build()?;
    let erased = client.last_erasure();
    let is_whole = || {
        // No erasure can end in a cluster that does not answer, and an export matters most then.
        let last =
            client.newest_erasure(&briefly(&client)).unwrap_or_else(|_| client.last_erasure());
        anyhow::ensure!(
            last == erased,
            "nodes were erased during the export, whose files may hold some: delete them, and export again"
        );
        Ok(())
    };
    let written = pool
        .install(|| write(&snapshot, &schema, &bookmarks, last_writes.as_ref(), (&out, &is_whole)));
    let written = written.or_else(|error| is_whole().and(Err(error)));
    let [nodes, edges] = written.inspect_err(|_| pin.release_if_new())?;
    pin.release();

    if !schema.directed() {
        println!("The graph is undirected, so an edge's src and dst may be the other way round.");
    }
    println!(
        "Wrote {nodes} {} and {edges} edges of epoch {}. Import them with:",
        if schema.timed.is_some() { "versions of nodes" } else { "nodes" },
        snapshot.epoch()
    );
    // If the description or its bookmarks are missing, the import stops at this option.
    let is_needed = !matches!(bookmarks, Bookmarks::NoneAtAll);
    let flags = typed::is_simple(&schema, snapshot.epoch()).then(|| tables::import_flags(&schema));
    let command = import_command(&args.out, flags.as_deref(), is_needed)?;
    println!("{command}{}", if nodes == 0 { " --empty" } else { "" });
    Ok(())
}

/// The command that imports the export in `folder`. One without `graph.toml` has its options as `flags`.
pub fn import_command(folder: &Path, flags: Option<&str>, has_bookmarks: bool) -> Result<String> {
    let quoted = |name| shlex::try_quote(&folder.join(name).to_string_lossy()).map(String::from);
    let tables = match flags {
        Some(flags) => format!("--nodes {} --edges {}{flags}", quoted(NODES)?, quoted(EDGES)?),
        None => format!("--schema {}", quoted(SCHEMA)?),
    };
    let bookmarks = has_bookmarks.then_some(format!(" --bookmarks {}", quoted(DESCRIPTION)?));
    Ok(format!("shoal import --cluster ADDRS {tables}{}", bookmarks.unwrap_or_default()))
}

/// Takes a snapshot of the epoch that was asked for, or else of the newest. If a partition's replicas
/// have halted before the newest, it takes the last epoch that they applied.
fn choose_epoch(client: &Client, args: &Args) -> Result<(Snapshot, Bookmarks)> {
    let snapshot = |at| client.snapshot(at, &Call::default());
    // An export matters most when the catalog is lost. So once its patience is at an end, it goes on with
    // whatever graph is left.
    let do_without_catalog = |error: &Error| {
        if matches!(error, Error::Unavailable { .. }) && client.accept_unconfirmed_name() {
            eprintln!("warning: if the graph was swapped lately, this may export the old one");
        }
    };
    if let Some(epoch) = args.epoch {
        client.confirm_name(&Call::default()).unwrap_or_else(|error| do_without_catalog(&error));
        let snapshot = snapshot(At::Epoch(Epoch(epoch)))?;
        return Ok((snapshot, Bookmarks::of_older_epoch(client)));
    }
    let caught_up = patiently(*args.patience, || client.catch_up(&briefly(client)));
    if let Err(error) = &caught_up {
        eprintln!("warning: the export may lack the last writes: {error}");
        do_without_catalog(error);
    }
    let admin = Admin::new(&args.cluster.addresses, &Dialer::from_environment()?)?;
    let status = admin.status_of(args.graph.given.as_deref()).ok();
    if let Some(epoch) = status.as_ref().and_then(|status| status.halted_at()) {
        eprintln!(
            "warning: a partition has halted, so the export lacks every write after epoch {epoch}"
        );
        let snapshot = client.snapshot(At::Pin(&halt_pin(epoch)), &Call::default())?;
        return Ok((snapshot, Bookmarks::of_older_epoch(client)));
    }
    match caught_up.and_then(|()| patiently(*args.patience, || client.writers(&briefly(client)))) {
        Ok(Writers { epoch, bookmarks: all, clock }) => {
            let all = all.into_iter().map(|(name, value)| (name, hex::encode(value)));
            Ok((snapshot(At::Epoch(epoch))?, Bookmarks::Exact(all.collect(), clock)))
        }
        Err(error) => {
            eprintln!("warning: the export will not record the graph's bookmarks: {error}");
            // Servers that have stopped for another history answer only for a given epoch.
            let last = |error| status.map_or(Err(error), |it| snapshot(At::Epoch(it.epoch)));
            Ok((snapshot(At::Newest).or_else(last)?, Bookmarks::Unknown))
        }
    }
}

/// A short deadline for calls to the catalog. An export can go on if they fail.
fn briefly(client: &Client) -> Call<'static> {
    Call { timeout: Some(client.options().timeout.min(Duration::from_secs(10))), ..Call::default() }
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
        let name = format!("{EXPORT_PIN_PREFIX}{}", tail.unwrap_or_default());
        let client = snapshot.client().clone();
        let pin = || snapshot.pin(&name, &briefly(&client));
        let (is_new, pinned) = match client.snapshot(At::Pin(&name), &briefly(&client)) {
            Ok(earlier) if earlier.epoch() == snapshot.epoch() => (false, Ok(())),
            Ok(_) => (true, client.unpin(&name, &briefly(&client)).and_then(|()| pin())),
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
        let unpinned = self.client.unpin(&self.name, &briefly(&self.client));
        if let (Err(error), true) = (unpinned, self.is_held) {
            eprintln!("warning: the pin {:?} remains, and should be removed: {error}", self.name);
        }
    }
}

/// Writes the tables and their description, and returns how many rows each has.
fn write(
    snapshot: &Snapshot,
    schema: &Schema,
    bookmarks: &Bookmarks,
    last_writes: Option<&LastWrites>,
    (out, is_whole_yet): (&Folder, &(dyn Fn() -> Result<()> + Sync)),
) -> Result<[u64; 2]> {
    let (folder, is_simple) = (out.begin()?, typed::is_simple(schema, snapshot.epoch()));
    let mut parts = typed::parts(schema, snapshot.epoch());
    if is_simple {
        parts.iter_mut().zip([NODES, EDGES]).for_each(|(part, name)| part.path = name.into());
    }
    let style = ProgressStyle::with_template("{bar:40} {percent}%, {eta} left")?;
    let steps = parts.iter().filter_map(|it| schema.only(it.table())).map(|it| Writer::steps(&it));
    let (bar, collisions) =
        (ProgressBar::new(steps.sum()).with_style(style), Collisions::default());
    let named = schema.node_types.iter().find(|it| it.names.is_some());
    let names =
        named.map(|it| snapshot.client().table(it.table)?.connect_to_names(&Call::default()));
    let names = names.transpose()?.map(|it| Strings::new(it, snapshot));
    let clock = || Source::Snapshot(snapshot.clone()).clock(&Call::default());
    let clock = schema.timed.map(|_| clock()).transpose()?;
    let scans = Scan::all(snapshot, (schema, clock), &parts, last_writes)?;
    let [last_row, last_waiting] = [Time::MIN; 2].map(AtomicI64::new);
    let note_rows = |page: &Result<NodePage, Error>| {
        let times = page.iter().flat_map(|page| &page.time);
        last_row.fetch_max(times.copied().fold(Time::MIN, Time::max), Relaxed);
        let rows = page.iter().flat_map(|page| page.time.iter().zip(&page.waits));
        let waiting = rows.filter_map(|(&time, wait)| wait.map(|_| time));
        last_waiting.fetch_max(waiting.fold(Time::MIN, Time::max), Relaxed);
    };
    let [last_edge, last_removal] = [Time::MIN; 2].map(AtomicI64::new);
    let note_times = |page: &Result<EdgePage, Error>| {
        let times = page.iter().flat_map(|page| page.time.iter().chain(&page.known_at));
        let removed = page.iter().flat_map(|page| page.removed_at.iter().flatten()).copied();
        last_removal
            .fetch_max(removed.filter(|&it| it < Time::MAX).fold(Time::MIN, Time::max), Relaxed);
        last_edge.fetch_max(times.copied().fold(Time::MIN, Time::max), Relaxed);
    };
    let write_part = |scan @ Scan { own, part, .. }: &Scan<'_>| {
        let folder = folder.join(&part.path);
        let columns = match part.content {
            Content::Nodes(nodes, _) => vec![("id", nodes.table)],
            Content::Edges(relation) => vec![("src", relation.source), ("dst", relation.target)],
        };
        let has_names = |it: &(&str, _)| schema.type_of(it.1).is_some_and(|it| it.names.is_some());
        let named = columns.into_iter().filter(has_names).map(|it| it.0).collect();
        let rules = schema.timed;
        let (schema, names) = (own.client().schema().clone(), names.as_ref());
        let writer = Writer {
            schema,
            rules,
            has_removed: scan.removals.is_some(),
            names,
            named,
            collisions: &collisions,
            bar: &bar,
        };
        match part.content {
            Content::Nodes(_, Some(_)) => {
                writer.write(&folder, |it| scan.nodes(it).inspect(note_rows))
            }
            Content::Nodes(_, None) => {
                let schema = writer.schema.clone().with_node_type(|it| it.groups.clear());
                Writer { schema, ..writer }.write(&folder, |it| scan.nodes(it).inspect(note_rows))
            }
            Content::Edges(_) => writer.write(&folder, |it| scan.edges(it).inspect(note_times)),
        }
    };
    // Each table sorts in a buffer of its own, so no more than two are written at once.
    let pairs =
        scans.chunks(2).map(|pair| pair.par_iter().map(write_part).collect::<Result<Vec<_>>>());
    let rows = pairs.collect::<Result<Vec<_>>>()?.concat();
    bar.finish_and_clear();
    let count = |within| {
        parts.iter().zip(&rows).filter(|it| it.0.path.starts_with(within)).map(|it| it.1).sum()
    };
    let [nodes, edges]: [u64; 2] = [NODES, EDGES].map(count);

    if schema.timed.is_some_and(|rules| rules.drop_idle) {
        names.iter().for_each(|it| collisions.note_dropped(&it.names));
    }
    let has_nameless = names.as_ref().is_some_and(|it| it.nameless_prefix().is_some());
    let colliding = names.as_ref().map(|it| collisions.in_order(it)).transpose()?;
    let (all, feeds) = match bookmarks {
        Bookmarks::Exact(all, feeds) => (Some(all), feeds.as_ref()),
        _ => (None, None),
    };
    let is_whole = last_writes.is_none_or(LastWrites::are_exact);
    if all.is_none() && !is_whole {
        eprintln!(
            "warning: the export lacks the row_time of some rows, so its copy may leave out late rows"
        );
    } else if !is_whole {
        eprintln!(
            "warning: the export lacks the row_time of some rows, so its copy may leave out late rows, and \
             cannot be swapped in. Wait until no server restarts, and export again"
        );
    }
    let is_exact = !scans.iter().any(Scan::has_met_doubtful_zeros);
    if is_whole && !is_exact {
        eprintln!(
            "warning: some nodes were imported ahead of the clock with zeros for a group, and a copy might store rows \
             that this graph leaves out. So it cannot be swapped in. Export again once the clock has passed them"
        );
    }
    let parted = all.map(|all| all.iter().partition::<BTreeMap<_, _>, _>(|it| is_proof(it.0)));
    let (writes, bookmarks) = parted.unzip();
    let mut about = serde_json::json!({
        "version": 1, "epoch": snapshot.epoch(), "nodes": nodes, "edges": edges,
        "dim": schema.dim(), "dtype": schema.dtype(), "directed": schema.directed(), "repeats": schema.repeats(),
        "time": schema.timed, "clock": clock, "edge_dim": schema.attr_dim(), "edge_ids": schema.edge_ids(),
        "feature_columns": schema.group().columns.named(), "edge_attr_columns": schema.relation().attributes.named(),
        "keeps_src_and_dst": schema.directed(), "name_bytes": schema.names().map(|it| it.width),
        "past_rules": clock.map(|it| schema.past_rules(it)), "feeds": feeds,
        "contents": (is_whole && is_exact).then(|| Scan::contents(&scans, (schema, clock))),
        "bookmarks": bookmarks, "writes": writes, "colliding_ids": colliding.unwrap_or_default(),
        "graph": schema.graph.to_string(), "history": snapshot.client().history().to_string(),
    });
    if let Some(prefix) = names.as_ref().and_then(Strings::nameless_prefix) {
        if has_nameless {
            eprintln!(
                "warning: some nodes have no string id. Each is exported as {prefix:?} and its integer"
            );
        }
        // An earlier release would take such a holder of a hash for a string, and give the next another id.
        if about["colliding_ids"].to_string().contains(prefix) {
            bar_earlier_releases(&mut about);
        }
        about["nameless_prefix"] = prefix.into();
    }
    let had_erasures = snapshot.client().last_erasure() > Epoch(0);
    if schema.names().is_some_and(|it| it.lacks_erased || had_erasures) {
        about["had_erased_strings"] = true.into();
    }
    if schema.relations.iter().any(|it| it.weight.is_some()) {
        about["weight"] = serde_json::json!(schema.relation().weight);
        bar_earlier_releases(&mut about);
    }
    let removals = scans.iter().filter_map(|it| Some((&it.part.path, it.removals.as_ref()?)));
    let removals = BTreeMap::from_iter(removals);
    if !removals.is_empty() {
        about["removals_ahead"] = serde_json::json!(removals);
        bar_earlier_releases(&mut about);
    }
    let ahead = removals.values().filter_map(|it| Some(it.last()?.known_at));
    let last_removal = ahead.fold(last_removal.into_inner(), Time::max);
    let last_edge = last_edge.into_inner();
    if clock.is_some_and(|clock| clock < last_edge) {
        about["last_edge_ahead"] = last_edge.into();
    }
    // An imported row may be far ahead, so `--max-jump` counts only from rows that were written.
    let last_row = Some(last_row.into_inner());
    let written = schema.timed.and_then(|it| {
        let latest =
            feeds.map_or(last_row.filter(|_| last_row > it.last_time), |clock| clock.latest);
        last_row
            .min(latest.max(it.last_edge_ahead))
            .max(Some(last_waiting.into_inner().max(last_removal)))
    });
    if written > clock {
        about["last_row_ahead"] = written.into();
    }
    let time_columns = parts.iter().filter_map(|it| Some((&it.path, it.time_column()?)));
    let time_columns = BTreeMap::from_iter(time_columns);
    if !time_columns.is_empty() {
        about["time_columns"] = serde_json::json!(time_columns);
    }
    if !is_simple {
        let tables =
            parts.iter().zip(rows).map(|(part, rows)| (part.path.clone(), part.describe(rows)));
        about["tables"] = tables.collect();
        // `graph.toml` says this of each relation.
        about["directed"] = serde_json::Value::Null;
    }
    let schema_file = (!is_simple).then(|| typed::schema_file(schema, &parts));
    let mut files =
        BTreeMap::from_iter(schema_file.iter().map(|it| (SCHEMA.into(), checksum(it.as_bytes()))));
    for table in parts.iter().map(|part| &part.path) {
        let found = checksums_of_files(&folder.join(table).to_string_lossy())?;
        files.extend(
            found.into_iter().map(|(path, checksum)| (format!("{table}/{path}"), checksum)),
        );
    }
    about["files"] = files.into_iter().collect();
    seal_description(&mut about);
    is_whole_yet()?;
    out.finish(&format!("{about:#}\n"), schema_file.as_deref())?;
    Ok([nodes, edges])
}
