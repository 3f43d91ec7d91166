//! `shoal import-features`: gives a live graph a new group of features, with its past.
//!
//! The table is checked and sorted by time before the cluster hears of it. The group is hidden while it is
//! filled, and then appears in one epoch. A run that fails shows nothing, and the next one begins again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use shoal_client::{Call, Client, Error, FeatureImport, Names, Options, Time};
use shoal_import::partition::check_rows;
use shoal_import::source::{Casts, Columns, Features, Source, Tables};
use shoal_types::{Dtype, format_time};

use crate::cluster::{Cluster, GraphName};
use crate::sort::{BUFFER_BYTES, Sorted, Sorter};

/// A record is the time from which it holds, an id, its own time and a row.
const HEAD_BYTES: usize = 3 * size_of::<i64>();
const SEND_AGAIN: Duration = Duration::from_millis(200);
const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    graph: GraphName,
    /// The name of the new group.
    #[arg(long)]
    name: String,
    /// Its rows, in Parquet or CSV: a file, a folder, or a URL. A node without a row has zeros.
    #[arg(long, value_name = "PATH")]
    table: String,
    /// In a graph with types, the type that gets the group.
    #[arg(long, value_name = "TYPE", default_value = "", hide_default_value = true)]
    node_type: String,
    /// The column of the nodes' ids.
    #[arg(long, value_name = "COLUMN", default_value = "id")]
    id: String,
    /// The column of the time from which each row holds [default: each node has one row, for all time].
    #[arg(long, value_name = "COLUMN")]
    time: Option<String>,
    /// Take each row to hold for all time, although the table has timestamps. It may repeat the group's name.
    #[arg(long, value_name = "NAME", conflicts_with = "time")]
    timeless: Option<Option<String>>,
    /// The columns of the features [default: all the others].
    #[arg(long, value_name = "COLUMNS", default_value = "*", hide_default_value = true)]
    features: Vec<String>,
    /// The type to store them in: float32, float16, bfloat16, float8_e4m3fn, int32 or int64 [default: as for an import].
    #[arg(long, value_name = "TYPE")]
    dtype: Option<Dtype>,
    // This and the next option are off for the same reasons as the import's. See journal/inputs.md.
    /// Round values that the type cannot hold exactly.
    #[arg(long)]
    round: bool,
    /// Replace null features with this number [default: refuse nulls].
    #[arg(long, value_name = "NUMBER", allow_hyphen_values = true)]
    fill_nulls: Option<f64>,
    /// How long to wait for a cluster that does not answer.
    #[arg(long, value_name = "TIME", default_value = "60s")]
    patience: humantime::Duration,
    // JSON is for scripts, and no gain was measured. It is off because people read text more
    // easily. Turn it on when a program reads the output. It has no journal entry.
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

/// Says what kind of failure a client's was, so that a program knows whether to try again.
pub fn failure(error: &anyhow::Error) -> serde_json::Value {
    let kind = match error.downcast_ref() {
        Some(Error::Unavailable { .. } | Error::WriteInDoubt { .. } | Error::ChangeInDoubt(_)) => {
            "unavailable"
        }
        Some(Error::Unauthorized(_)) => "unauthorized",
        _ => "invalid",
    };
    serde_json::json!({"error": kind})
}

pub fn run(args: Args) -> Result<()> {
    let imported = import(&args).inspect_err(|error| {
        if args.json {
            println!("{}", failure(error));
        }
    });
    match imported? {
        (rows, epoch) if args.json => {
            println!("{}", serde_json::json!({"rows": rows, "epoch": epoch}))
        }
        (rows, epoch) => {
            println!("Epoch {epoch} has the features {:?}, with {rows} rows.", args.name)
        }
    }
    Ok(())
}

/// Returns the number of rows, and the first epoch that has them.
fn import(args: &Args) -> Result<(u64, u64)> {
    let options =
        Options { graph: args.graph.name(), timeout: *args.patience, ..Options::default() };
    let (client, call) = (Client::connect(&args.cluster.addresses, options)?, Call::default());
    let nodes = client.schema().type_named(&args.node_type).map_err(|why| anyhow!(why))?;
    let names =
        nodes.names.map(|_| client.table(nodes.table)?.connect_to_names(&call)).transpose()?;
    let names = names.map(Arc::new);
    let mut source = open(args, &client, names.clone())?;
    source.check_kinds_of_time()?;
    source.leave_out_overtaken_rows()?;
    crate::columns::report_overtaken(&source, "the table");
    check_rows(&source)?;
    let (sorted, [latest, last_arrival]) = sort(&source)?;
    check_unit(&client, latest)?;
    check_arrivals(&client, last_arrival)?;

    let explain = |error: anyhow::Error| match (error.downcast_ref(), &names) {
        (Some(Error::UnknownNode { .. }), Some(names)) => {
            anyhow!(names.put_names_in(&error.to_string(), &call))
        }
        _ => error,
    };
    // Each row that is sent keeps its node from going idle, so whatever can be refused is refused before.
    if client.schema().drops_idle() {
        check_latest(&client, latest)?;
        check_nodes(client.table(nodes.table)?, &sorted, source.row_bytes()).map_err(explain)?;
    }
    wait_for_creations(client.table(nodes.table)?, &sorted, source.row_bytes(), *args.patience)
        .map_err(explain)?;

    let Features { columns, dtype, .. } = source.groups().remove(0);
    let time = source.time_of_rows();
    let job = client.import_features_in_order(
        &args.node_type,
        &args.name,
        (columns, dtype),
        time,
        &call,
    )?;
    if let Err(error) = send(&sorted, source.row_bytes(), &job, *args.patience) {
        // If this fails too, the group stays hidden until the next run replaces it.
        let _ = job.abandon(&call);
        return Err(explain(error));
    }
    Ok((source.shape().nodes, job.finish(&call)?.0))
}

fn open(args: &Args, client: &Client, names: Option<Arc<Names>>) -> Result<Tables> {
    let timed = client.schema().timed;
    ensure!(
        args.time.is_none() || timed.is_some(),
        "this graph was imported without --time, so it cannot keep times"
    );
    if let Some(name) = args.timeless.iter().flatten().find(|it| **it != args.name) {
        anyhow::bail!("--timeless names {name:?}, but the group is called {:?}", args.name);
    }
    let columns = Columns {
        graph_has_times: timed.is_some(),
        needs_time: timed.is_some() && args.time.is_none() && args.timeless.is_none(),
        id: args.id.clone(),
        time: args.time.clone(),
        time_unit: timed.and_then(|it| it.unit),
        features: crate::columns::names(&args.features),
        dtype: args.dtype,
        casts: Casts { round: args.round, fill_nulls: args.fill_nulls, ..Casts::default() },
        ..Columns::default()
    };
    let mut source = Tables::open_any(Some(&args.table), None, columns)?;
    if let Some(time) = args.time.as_ref().filter(|_| source.time_of_rows().is_none()) {
        anyhow::bail!("the table has no column {time}: check the name given to --time");
    }
    if let Some(names) = names {
        let look_up = move |strings: &[&str], _| {
            let ids = names.ids(strings, &Call::default()).map_err(|error| error.to_string())?;
            let unknown = |string| format!("the graph has no node {string:?}: create it first");
            ids.into_iter()
                .zip(strings)
                .map(|(id, string)| id.ok_or_else(|| unknown(string)))
                .collect()
        };
        source.look_up_with([true, false, false], Box::new(look_up));
    }
    Ok(source)
}

/// Refuses times that all fall in 1970 if the graph is much later. They are integers in a coarser unit than the
/// graph's, and every read of the past would see the newest rows.
fn check_unit(client: &Client, latest: Time) -> Result<()> {
    let Some(unit) = client.schema().timed.and_then(|it| it.unit) else { return Ok(()) };
    let year = unit.count(YEAR).unwrap_or_default();
    if (0..year).contains(&latest) {
        let clock = shoal_client::Source::Live(client.clone()).clock(&Call::default())?;
        ensure!(
            clock < 10 * year,
            "the latest time is {latest}, which in this graph's unit ({unit} since 1970) is {}: write the times as timestamps",
            format_time(latest, Some(unit))
        );
    }
    Ok(())
}

/// Refuses a row that became known after its own time and after the clock. It would be stored at once, and so keep
/// out the newer rows that are written until then.
fn check_arrivals(client: &Client, last: Time) -> Result<()> {
    let Some(rules) = client.schema().timed.filter(|_| last > Time::MIN) else { return Ok(()) };
    client.catch_up(&Call::default())?;
    let clock = shoal_client::Source::Live(client.clone()).clock(&Call::default())?;
    ensure!(
        last <= clock,
        "a row has the known_at {}, which is after the graph's clock: leave such rows out, and ingest them afterwards",
        format_time(last, rules.unit)
    );
    Ok(())
}

/// Fails if the servers would refuse the `latest` time, which they are sent last.
fn check_latest(client: &Client, latest: Time) -> Result<()> {
    let (Some(rules), call) = (client.schema().timed, Call::default()) else { return Ok(()) };
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    rules
        .check_future(latest, now)
        .map_err(|it| anyhow!("{it}: check its unit and its time zone"))?;
    let status = client.writers(&call)?.clock.filter(|_| rules.last_time < Some(latest));
    let Some(status) = status else { return Ok(()) };
    let [clock, written] = [status.time, status.latest].map(|it| it.unwrap_or(Time::MIN));
    rules.check_jump(latest, clock, written).map_err(|it| anyhow!(it))
}

/// Fails if a row is of an unknown node.
fn check_nodes(of_type: Client, sorted: &Sorted, row_bytes: usize) -> Result<()> {
    of_type.catch_up(&Call::default())?;
    let graph = shoal_client::Source::Live(of_type);
    for page in sorted.share(0)? {
        let mut ids =
            Vec::from_iter(page?.chunks_exact(HEAD_BYTES + row_bytes).map(|it| number(it, 1)));
        ids.sort_unstable();
        ids.dedup();
        graph.community(&ids, &Call::default())?;
    }
    Ok(())
}

/// Waits until it is known which nodes begin with their oldest row. A slower feed may yet create a node before a row
/// that is ahead of the clock, and that row then holds only from the next `--row-step`.
fn wait_for_creations(
    of_type: Client,
    sorted: &Sorted,
    row_bytes: usize,
    patience: Duration,
) -> Result<()> {
    let (began, call, schema) = (Instant::now(), Call::default(), of_type.schema());
    let times = || -> Result<[Time; 2]> {
        let status = of_type.writers(&call)?.clock;
        Ok(status.map_or([None; 2], |it| [it.time, it.latest]).map(|it| it.unwrap_or(Time::MIN)))
    };
    let ([clock, latest], steps) = (times()?, schema.row_steps());
    if latest <= clock {
        return Ok(());
    }
    let (mut oldest, of_node) = (BTreeMap::new(), |it: &[u8]| (number(it, 1), number(it, 0)));
    for page in sorted.share(0)? {
        for (id, time) in page?.chunks_exact(HEAD_BYTES + row_bytes).map(of_node) {
            if clock < time && time <= latest {
                oldest.entry(id).or_insert(time);
            }
        }
    }
    oldest.retain(|_, time| steps.floor(*time) < *time);
    if oldest.is_empty() {
        return Ok(());
    }
    for page in sorted.share(0)? {
        let rows = page?;
        let stored = rows.chunks_exact(HEAD_BYTES + row_bytes).map(of_node);
        stored.filter(|it| it.1 <= clock).for_each(|(id, _)| _ = oldest.remove(&id));
    }
    let ids = Vec::from_iter(oldest.keys().copied());
    let created = shoal_client::Source::Live(of_type.clone()).created(&ids, &call)?;
    let open = oldest.into_values().zip(created).filter(|&(time, at)| time <= at && at <= latest);
    let Some((until, _)) = open.max() else { return Ok(()) };
    while times()?[0] < until {
        ensure!(
            began.elapsed() < patience,
            "a slower feed may yet create a node before its first row, which is from {}: run this again once the clock has reached that time",
            format_time(until, schema.timed.and_then(|it| it.unit))
        );
        std::thread::sleep(SEND_AGAIN);
    }
    Ok(())
}

/// One of the numbers that a sorted record begins with.
fn number(record: &[u8], at: usize) -> i64 {
    i64::from_le_bytes(record.as_chunks().0[at])
}

/// Also returns the latest time, and the latest at which a row became known after its own.
fn sort(source: &Tables) -> Result<(Sorted, [Time; 2])> {
    let (folder, row_bytes) = (std::env::temp_dir(), source.row_bytes());
    let failed = || {
        format!("cannot sort the rows in {}: set TMPDIR to a folder with room", folder.display())
    };
    let sorter = Sorter::new(&folder, HEAD_BYTES + row_bytes, BUFFER_BYTES)
        .with_context(failed)?
        .for_one_share();
    let (mut records, mut added, mut latest) = (Vec::new(), Ok(()), Time::MIN);
    let mut last_arrival = Time::MIN;
    for chunk in 0..source.shape().node_chunks {
        source.read_nodes(chunk, &mut |run| {
            for (at, id) in run.ids.iter().enumerate() {
                latest = latest.max(run.time_of(at));
                let (known, own) = (run.time_of(at), run.row_time_of(at));
                let head = [known, *id, if own == Time::MIN { known } else { own.min(known) }];
                if head[2] < known {
                    last_arrival = last_arrival.max(known);
                }
                records.extend(head.iter().flat_map(|it| it.to_le_bytes()));
                records.extend_from_slice(&run.x[at * row_bytes..][..row_bytes]);
            }
            if records.len() >= BUFFER_BYTES {
                added = std::mem::replace(&mut added, Ok(()))
                    .and_then(|()| sorter.add_run(0, &records));
                records.clear();
            }
            Ok(())
        })?;
    }
    added.and_then(|()| sorter.add_run(0, &records)).with_context(failed)?;
    Ok((sorter.finish(1), [latest, last_arrival]))
}

fn send(sorted: &Sorted, row_bytes: usize, job: &FeatureImport, patience: Duration) -> Result<()> {
    for page in sorted.share(0)? {
        let page = page?;
        let records = Vec::from_iter(page.chunks_exact(HEAD_BYTES + row_bytes));
        // The rows without a time come first, and need a write of their own.
        for alike in
            records.chunk_by(|a, b| (number(a, 0) == Time::MIN) == (number(b, 0) == Time::MIN))
        {
            let dated = alike.iter().filter(|it| number(it, 0) != Time::MIN);
            let [known, own] =
                [0, 2].map(|at| Vec::from_iter(dated.clone().map(|it| number(it, at))));
            let times = [&own[..], if known == own { &[] } else { &known }];
            let ids = Vec::from_iter(alike.iter().map(|it| number(it, 1)));
            let rows = Vec::from_iter(alike.iter().map(|it| &it[HEAD_BYTES..])).concat();
            // Servers that are full make room as they seal what has been sent. A refused write has left nothing.
            let began = Instant::now();
            while let Err(error) = job.write_known_at(&ids, &rows, times, &Call::default()) {
                let is_short = matches!(error, Error::Unavailable { lack: Some(_), .. });
                ensure!(is_short && began.elapsed() < patience, error);
                std::thread::sleep(SEND_AGAIN);
            }
        }
    }
    Ok(())
}
