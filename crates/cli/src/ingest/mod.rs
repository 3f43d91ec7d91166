//! `shoal ingest`: streams files or standard input into a live graph, each record exactly once.
//!
//! The command keeps no state of its own. Each write also updates a bookmark, which is a named value in
//! the catalog. This one holds the number of records written so far and their digest. So recovery is
//! the same after any failure or restart: read the bookmark, and skip the records that it covers. A
//! write commits only if the bookmark still holds the value that the write expects. No record can
//! therefore be written twice, whether by a write that timed out or by another copy of this command.
//!
//! | job | modules |
//! | --- | --- |
//! | make records of the input | `target`, `record`, `removals`, `names`; `line` and `lines` for JSON, `input` and `files` for files |
//! | know the files of earlier runs again | `order`, `saved`, `arrange`, `contents`, `tally` |
//! | refuse old edges in new files | `repeats`, `returns`, `lookup` |
//! | put files in order of time | `dating`, `sorted`, `oldest`, `scratch` |
//! | write the records | `feed`, `progress`, `batch`, `writer`, and `passing` in a copy of a graph |

mod args;
mod arrange;
mod batch;
mod contents;
mod dating;
mod feed;
mod files;
mod input;
mod line;
mod lines;
mod lookup;
mod names;
mod oldest;
mod order;
mod passing;
mod progress;
mod record;
mod removals;
mod repeats;
mod returns;
mod saved;
mod scratch;
mod sorted;
mod tally;
mod target;
mod writer;

use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use anyhow::{Result, bail, ensure};
use shoal_client::{Client, Dtype, Options, Write};
use shoal_import::source::{Casts, Columns, Origin};

pub use self::args::Args;
use self::feed::Feed;
use self::files::Files;
use self::names::{Forgotten, Registrar};
use self::passing::Passing;
use self::progress::{Backlog, Progress, Start};
use self::record::Digests;
use self::saved::Saved;
use self::target::Target;
use self::writer::Writer;
use crate::bookmarks::{AWAITED, Export};
use crate::export::import_command;
use crate::patience::patiently;

/// About how many bytes of the input are read ahead. It is turned into a number of records by assuming
/// that each is a row.
const AHEAD_BYTES: usize = 16 << 20;

pub fn run(args: Args) -> Result<()> {
    let (name, patience) = (args.name.clone(), args.patience.into());
    let options = Options { graph: args.graph.name(), cache_bytes: Some(0), ..Options::default() };
    let client = patiently(patience, || Client::connect(&args.cluster.addresses, options.clone()))?;
    let feed = Feed { client, name, patience };
    if args.count {
        println!("{}", feed.progress()?.records);
    } else if args.forget {
        let (progress, listed) = (feed.progress()?, feed.list_pages()?);
        feed.send(&Write::default(), progress, Progress::default())?;
        feed.sweep(&listed, &Saved::default())?;
    } else {
        let mut earlier = None;
        while !ingest(&feed, &args, &mut earlier)? {
            eprintln!(
                "note: a string id was erased after it had been read, so the files are read again"
            );
        }
    }
    Ok(())
}

/// Returns false if the files must be read again. It notes how many records `earlier` runs of the command wrote.
fn ingest(feed: &Feed, args: &Args, earlier: &mut Option<u64>) -> Result<bool> {
    let (mut before, mut saved) = feed.load()?;
    let export = export_of(feed, args.tables())?;
    let target = Target::new(feed.client.schema(), &args.types, &args.columns())?;
    let target = if args.remove { target.removing(&args.columns())? } else { target };
    ensure!(
        args.nodes.is_none() || target.node_type.is_some(),
        "say the type of --nodes with --node-type"
    );
    ensure!(
        args.edges.is_none() || target.edge_type.is_some(),
        "say the type of --edges with --edge-type"
    );
    export.iter().try_for_each(|it| it.check_direction(target.directed()))?;
    let registrar = Registrar::connect((&feed.client, &feed.name), &target, args)?.map(Arc::new);
    let mut columns = target.complete(args.columns())?;
    columns.casts.rounds_twice = before.records > 0 && !before.rounds_once;
    let is_narrow =
        target.groups().iter().any(|it| matches!(it.dtype, Dtype::Float16 | Dtype::Bfloat16));
    let rounds_once = is_narrow && !columns.casts.rounds_twice;
    let is_of_earlier_release = before.records > 0 && before.whole_from != Some(0);
    let files = (args.tables() != [None; 2]).then(|| {
        let mut open = |is_lenient| {
            let columns = Columns { casts: Casts { is_lenient, ..columns.casts }, ..columns.clone() };
            Files::open(feed, args.tables(), (&columns, &target), registrar.as_ref(), (&mut before, &mut saved))
        };
        open(false).or_else(|error| {
            let may_have_values = is_of_earlier_release && format!("{error:#}").contains(arrange::HAS_CHANGED);
            let files = may_have_values.then(|| open(true).ok()).flatten().ok_or(error)?;
            eprintln!(
                "warning: an earlier release has rounded integers or kept NaN in the finished files. Until those are \
                 deleted, the new ones are read in the same way"
            );
            anyhow::Ok(files)
        })
    });
    let files = files.transpose()?;
    let order = files.as_ref().map(Files::order);
    let start = files.as_ref().map_or(Start::after(args.after), Files::start);

    let (records, arrivals) = sync_channel(AHEAD_BYTES.div_ceil(target.row_bytes() + 64));
    let mut backlog = Backlog::new(arrivals, start, registrar.clone(), Digests::of(&target));
    let (schema, names) = (target.clone(), registrar.clone());
    let passed = before.records.saturating_sub(args.after);
    let reader = std::thread::spawn(move || {
        // Sending fails only when the command has already failed, or is about to begin again.
        let each = |record| drop(records.send(record));
        match files {
            None => {
                lines::read(std::io::stdin(), &schema, &columns, names.as_deref(), passed, each)
            }
            Some(files) => files.read(each),
        }
    });
    backlog.passing = patiently(feed.patience, || Passing::watch(&feed.client, &feed.name))?;
    let writer = Writer {
        feed,
        target: &target,
        registrar: registrar.as_deref(),
        order: order.as_deref(),
        create_missing: args.create_missing,
        rounds_once,
    };
    let earlier = *earlier.get_or_insert(before.records);
    let written = writer.write_all(&mut backlog, before, saved);
    if order.is_some() && written.as_ref().is_err_and(|it| it.is::<Forgotten>()) {
        drop(backlog);
        // Whatever stopped the reader will do so again.
        let _ = reader.join();
        return Ok(false);
    }
    // If reading the input failed, report that error rather than its consequences.
    if written.is_ok() || reader.is_finished() {
        reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    }
    let all = written?.records;
    if let Some(passing) = &backlog.passing {
        patiently(feed.patience, || passing.look())?;
    }
    println!("{all} records of {:?} are in the graph, {} of them new.", feed.name, all - earlier);
    Ok(true)
}

/// The export that the tables are of, if any. They are read as ordinary files, since only an import makes a graph of one.
fn export_of(feed: &Feed, [nodes, edges]: [Option<&str>; 2]) -> Result<Option<Export>> {
    for (table, name) in [(edges, "edges"), (nodes, "nodes")] {
        let origin = table.map(|it| Origin::of_table(it, name)).transpose()?.flatten();
        if let Some(origin) = origin.filter(|it| !it.tables.is_empty()) {
            bail!(
                "this export has a table for each type or group. Ingest one of them, or make a graph of it with:\n{}",
                import_command(origin.folder().as_ref(), None, origin.bookmarks.is_some())?
            );
        }
    }
    ensure!(
        feed.client.schema().imported_nodes() > 0 || feed.bookmark(AWAITED)?.is_empty(),
        "an earlier release made this graph for an export to be ingested into, and it lacks that export's \
         bookmarks: drop it, and import the export without --empty"
    );
    let export = edges.map(|it| Export::of(nodes, it, None)).transpose()?.flatten();
    if export.is_some() {
        eprintln!(
            "note: only the records of this export are written. To get its bookmarks, feeds and clock too, use \
             `shoal import`"
        );
    }
    Ok(export)
}
