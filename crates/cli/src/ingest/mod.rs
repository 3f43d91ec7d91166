//! `shoal ingest`: streams files or standard input into a live graph, each record exactly once.
//!
//! The command keeps no state of its own. Each write also updates a bookmark, which is a named value in
//! the catalog. This one holds the number of records written so far and their digest. So recovery is
//! the same after any failure or restart: read the bookmark, and skip the records that it covers. A
//! write commits only if the bookmark still holds the value that the write expects. No record can
//! therefore be written twice, whether by a write that timed out or by another copy of this command.

mod activity;
mod arrange;
mod batch;
mod brought;
mod contents;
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
mod repeats;
mod replay;
mod returns;
mod saved;
mod scratch;
mod sorted;
mod tally;
mod target;
mod typed;

use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use shoal_client::{Ack, Bookmark, Call, Client, Dtype, Error, Options, Source, Time, Write};
use shoal_import::source::{Columns, Origin, Source as _, Tables, folder_value};
use shoal_types::Group;

use self::batch::{Batch, Rules};
use self::files::Files;
use self::input::{Record, is_unreadable};
use self::lookup::Lookup;
use self::names::Registrar;
use self::passing::Passing;
use self::progress::{Backlog, Progress, Start};
use self::replay::{Replay, Window};
use self::saved::Saved;
use self::target::Target;
use self::typed::TypedExport;
use crate::bookmarks::{Bookmarks, Export};
use crate::clock::parse_time;
use crate::cluster::{Cluster, GraphName};
use crate::patience::{is_passing, patiently};
use crate::{columns, tables};

/// About how many bytes of the input are read ahead. It is turned into a number of records by assuming
/// that each is a row.
const AHEAD_BYTES: usize = 16 << 20;
/// How often the files are listed again if they, or the progress, change while they are being checked.
const MORE_LISTINGS: usize = 3;

#[derive(clap::Args)]
#[command(
    after_help = r#"With neither --nodes nor --edges, it reads lines of JSON from standard input:
  {"id": 17, "x": [0.5, 1.0]}     creates a node, or replaces its row
  {"src": 17, "dst": 42}          adds an edge
If the graph has them, an edge also needs "time", "edge_attr" and "e_id", and a row may have "time".
Those are the default names of the fields, and of the columns. A row may have "near", and an edge "src_near" and
"dst_near", which name an existing node to store a new one beside."#
)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    graph: GraphName,
    /// A name for this input. Running the command again with the same name resumes where it
    /// stopped.
    #[arg(long)]
    name: String,
    /// The nodes, in Parquet or CSV: a file, a folder, or a URL such as s3://bucket/nodes.
    #[arg(long, value_name = "PATH")]
    nodes: Option<String>,
    /// The edges, in the same way. They are written after the nodes or, if they have times, sorted with them.
    #[arg(long, value_name = "PATH")]
    edges: Option<String>,
    /// The number of records, already ingested, that are missing from the start of standard input.
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with_all = ["nodes", "edges"])]
    after: u64,
    // This tells a feed where to go on, and no gain was measured. It is off because it writes
    // nothing. Turn it on to find the number for --after. See journal/export-and-ingest.md.
    /// Only print how many records have been ingested under the name.
    #[arg(long, conflicts_with_all = ["nodes", "edges", "after"])]
    count: bool,
    // This frees the name's bookmarks, and no gain was measured. It is off because they are what
    // keeps records from being written twice. Turn it on once the feed has ended for good. See
    // journal/export-and-ingest.md.
    /// Only forget how far the input with this name has been ingested. Giving the same input again
    /// afterwards would write it twice.
    #[arg(long, conflicts_with_all = ["nodes", "edges", "after", "count"])]
    forget: bool,
    /// How long to go on trying while the cluster takes no writes.
    #[arg(long, value_name = "TIME", default_value = "5m")]
    patience: humantime::Duration,
    // This saves listing each new node before its first edge. The gain was not measured. It is off
    // because a mistyped id would become a node of zeros. Turn it on for a feed whose edges come
    // before their nodes' features. See journal/births.md.
    /// Create each end of an edge that does not exist, with a row of zeros.
    #[arg(long)]
    create_missing: bool,
    #[command(flatten)]
    types: target::Args,
    #[command(flatten)]
    columns: columns::Args,
    // With these three hints, 27% of a grown graph's edges crossed partitions, and 51% without.
    // They are off because only the feed knows where a node belongs. Give them if it has a column
    // with a related node. See journal/births.md.
    /// The nodes' column that names an existing node to store each new node beside. It may have nulls.
    #[arg(long, value_name = "COLUMN", requires = "nodes", help_heading = "Columns")]
    near: Option<String>,
    /// The edges' column that does the same for the node that each edge starts at.
    #[arg(long, value_name = "COLUMN", requires = "edges", help_heading = "Columns")]
    src_near: Option<String>,
    /// The edges' column that does the same for the node that each edge ends at.
    #[arg(long, value_name = "COLUMN", requires = "edges", help_heading = "Columns")]
    dst_near: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let Args {
        cluster,
        graph,
        name,
        nodes,
        edges,
        after,
        count,
        forget,
        patience,
        create_missing,
        types,
        columns,
        near,
        src_near,
        dst_near,
    } = args;
    let columns = Columns { near, ends_near: [src_near, dst_near], ..columns.columns() };
    let patience = patience.into();
    let options = Options { graph: graph.name(), cache_bytes: Some(0), ..Options::default() };
    let client = patiently(patience, || Client::connect(&cluster.addresses, options.clone()))?;
    let mut ingest = Ingest {
        client,
        name,
        patience,
        registrar: None,
        is_export: false,
        replay: None,
        rounds_once: false,
    };
    if count {
        println!("{}", ingest.progress()?.records);
        return Ok(());
    }
    let (mut before, mut saved) = ingest.load()?;
    if forget {
        let listed = ingest.list_pages()?;
        ingest.send(&Write::default(), before, Progress::default())?;
        return ingest.sweep(&listed, &Saved::default());
    }
    let export = edges.as_deref().map(|it| Export::of(nodes.as_deref(), it, None));
    let mut export = export.transpose()?.flatten();
    if let Some(export) = export.take_if(|it| it.is_whole && !it.origin.tables.is_empty()) {
        return ingest.load_typed(export, create_missing, (before, saved));
    }
    let named_time = columns.time.clone();
    let target = Target::new(ingest.client.schema(), &types, &columns)?;
    ensure!(
        nodes.is_none() || target.node_type.is_some(),
        "say the type of --nodes with --node-type"
    );
    ensure!(
        edges.is_none() || target.edge_type.is_some(),
        "say the type of --edges with --edge-type"
    );
    let registrar =
        Registrar::connect((&ingest.client, &ingest.name), target.strings, patience)?.map(Arc::new);
    ingest.registrar = registrar.clone();
    let mut columns = target.complete(columns)?;
    columns.casts.rounds_twice = before.records > 0 && !before.rounds_once;
    let is_narrow = |it: &Group| matches!(it.dtype, Dtype::Float16 | Dtype::Bfloat16);
    ingest.rounds_once = !columns.casts.rounds_twice && target.groups().iter().any(is_narrow);
    let mut files = match (nodes.as_deref(), edges.as_deref()) {
        (None, None) => None,
        (nodes, edges) => {
            Some(ingest.open([nodes, edges], &columns, &target, (&mut before, &mut saved))?)
        }
    };

    if let (Some(files), Some(nodes)) = (&files, &nodes) {
        ingest.check_undated(&files.source, nodes, named_time.as_deref(), edges.is_some())?;
    }

    export.iter().try_for_each(|it| it.check_direction(target.directed()))?;
    let has_nodes = nodes.as_deref().map(|it| Origin::of_table(it, "nodes"));
    let has_nodes = has_nodes.transpose()?.flatten().is_some();
    let is_early = !has_nodes && Bookmarks::are_awaited(&ingest.client, patience)?;
    ensure!(
        !is_early || export.is_some(),
        "this graph was made to be loaded with an export and its bookmarks: ingest that export first, \
         from its own folders `nodes` and `edges`, or import the graph again without --bookmarks"
    );
    // The bookmarks are set with the export's edges, so its nodes must not be left for later.
    let create_missing = create_missing && !is_early;
    ingest.is_export = files.as_ref().is_some_and(|files| files.source.is_timed_export());
    // The graph of an export may have had a later clock than any of its records.
    let is_whole = nodes.is_some() && edges.is_some() && target.timed.is_some();
    let last_clock = files.as_ref().filter(|_| is_whole).and_then(|files| files.source.clock());
    if let Some((export, clock)) = export.as_ref().zip(last_clock) {
        ingest.replay = ingest.replay_of(export, clock)?;
    }
    if let Some(files) = files.as_mut().filter(|it| target.sorts(&it.source)) {
        files.sort(ingest.clock()?, ingest.replay.as_ref())?;
    }
    let order = files.as_ref().map(Files::order);
    let start = files.as_ref().map_or(Start::after(after), Files::start);
    let window = export.as_ref().and_then(|it| it.origin.time?.window);
    let (windows, schema) =
        (Vec::from_iter(window.map(|it| (target.relation().table, it))), target.clone());
    let plan = Plan { target, start, order, create_missing, export, last_clock, windows };
    ingest.carry_out(plan, (before, saved), move |each| match files {
        None => lines::read(std::io::stdin(), &schema, &columns, registrar.as_deref(), each),
        Some(files) => files.read(each),
    })
}

/// What a run is to do with its records.
struct Plan {
    /// The tables of the records that do not name their own.
    target: Target,
    start: Start,
    /// The order of the files, if it is to be saved.
    order: Option<Vec<u8>>,
    create_missing: bool,
    /// The export that the records are of, with its clock and its windows.
    export: Option<Export>,
    last_clock: Option<Time>,
    windows: Vec<Window>,
}

struct Ingest {
    client: Client,
    name: String,
    patience: Duration,
    /// Set if the graph has string ids.
    registrar: Option<Arc<Registrar>>,
    /// Whether the input is an export of a graph with times.
    is_export: bool,
    replay: Option<Replay>,
    /// See [`Progress::rounds_once`].
    rounds_once: bool,
}

impl Ingest {
    /// Writes all the tables of an export with types or groups.
    fn load_typed(
        mut self,
        export: Export,
        create_missing: bool,
        before: (Progress, Saved),
    ) -> Result<()> {
        let schema = self.client.schema().clone();
        self.registrar =
            Registrar::connect((&self.client, &self.name), [true; 3], self.patience)?.map(Arc::new);
        let tables = TypedExport::open(&export, &schema, self.registrar.as_ref())?;
        let last_clock = tables.clock();
        self.is_export = schema.timed.is_some();
        self.replay = last_clock.map(|clock| self.replay_of(&export, clock)).transpose()?.flatten();
        let clock = last_clock.map_or(Ok(Time::MIN), |_| self.clock())?;
        let harmless = self.replay.as_ref().map_or(clock, |it| it.latest.max(clock));
        let last_activity = export.feeds()?.and_then(|it| it.latest).max(last_clock);
        // A run that has written anything has passed the check of the clock.
        let records =
            tables.sort(last_activity, if before.0.records > 0 { Time::MAX } else { harmless })?;
        let target = Target::of_groups(&schema, &schema.node_types[0], Vec::new());
        let (start, export, windows) = (Start::after(0), Some(export), tables.windows);
        let plan = Plan { target, start, order: None, create_missing, export, last_clock, windows };
        self.carry_out(plan, before, move |each| records.read(each))
    }

    /// Writes the records that `read` passes on, and then gives the graph the rest of their export.
    fn carry_out(
        &self,
        Plan { target, start, order, create_missing, export, last_clock, windows }: Plan,
        (before, saved): (Progress, Saved),
        read: impl FnOnce(&mut dyn FnMut(Record)) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let rules = Rules {
            timed: target.graph_times,
            create_missing,
            clock: None,
            has_feeds: false,
            most_records: usize::MAX,
        };
        let row_bytes = match target.row_bytes() {
            0 if target.edge_type.is_none() => {
                self.client.schema().groups().map(|it| it.1.row_bytes()).max().unwrap_or(0)
            }
            bytes => bytes,
        };
        let (records, arrivals) = sync_channel(AHEAD_BYTES.div_ceil(row_bytes + 64));
        // Sending fails only when the command has already failed and is about to exit.
        let reader = std::thread::spawn(move || read(&mut |record| drop(records.send(record))));
        let mut backlog = Backlog::new(arrivals, start, self.registrar.clone(), target.salt());
        backlog.passing = patiently(self.patience, || Passing::watch(&self.client, &self.name))?;
        let written =
            self.write_all(&mut backlog, &target, (before, saved), order.as_deref(), rules);
        // If reading the input failed, report that error rather than its consequences.
        if written.is_ok() || reader.is_finished() {
            reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        let all = written?.records;
        if let Some(passing) = &backlog.passing {
            patiently(self.patience, || passing.look())?;
        }
        let last = backlog.latest.unwrap_or(Time::MIN);
        if let Some(clock) = last_clock.filter(|&clock| clock > last) {
            self.move_clock(last, clock)?;
        }
        if let Some(export) = export {
            self.restore_horizons(&export, &windows)?;
            export.finish_ingest(&self.client, |name| self.is_own(name), self.patience)?;
        }
        println!(
            "{all} records of {:?} are in the graph, {} of them new.",
            self.name,
            all - before.records
        );
        Ok(())
    }

    /// Opens and checks the files. Meanwhile a finished one may be deleted, or another copy of the command may
    /// write the new ones. It then begins again, with the `progress` and the order that are `saved` by then.
    fn open(
        &self,
        tables: [Option<&str>; 2],
        columns: &Columns,
        target: &Target,
        (progress, saved): (&mut Progress, &mut Saved),
    ) -> Result<Files> {
        let has_a_past = target.timed.is_some() && self.clock()? > Time::MIN;
        let (lookup, mut listings) =
            (Lookup { client: &self.client, patience: self.patience }, 0..MORE_LISTINGS);
        loop {
            let orders = [&saved.order()?, &self.parents_order(progress.records)?];
            let (written, registrar) = ((*progress, orders), self.registrar.clone());
            let error = match Files::open(
                tables,
                columns.clone(),
                target.clone(),
                written,
                registrar,
                &lookup,
                has_a_past,
            ) {
                Ok(files) => return Ok(files),
                Err(error) => error,
            };
            let may_pass = is_unreadable(&error) || self.progress()? != *progress;
            if !may_pass || listings.next().is_none() {
                return Err(error);
            }
            (*progress, *saved) = self.load()?;
        }
    }

    /// Refuses rows without times, if they were meant to have some. `nodes` is where they are, and `named` is the
    /// user's `--time`.
    fn check_undated(
        &self,
        source: &Tables,
        nodes: &str,
        named: Option<&str>,
        has_edges: bool,
    ) -> Result<()> {
        let are_undated = source.shape().nodes > 0 && !source.rows_have_times();
        let Some(timed) = self.client.schema().timed.filter(|_| are_undated) else { return Ok(()) };
        let time = named.unwrap_or(tables::TIME);
        if let Some(value) = folder_value(nodes, time) {
            // Rows that get a later time than their own leak nothing.
            let clock = self.clock()?;
            ensure!(
                named.is_none() && parse_time(value, timed.unit, true).is_ok_and(|it| it <= clock),
                "{nodes}: {time} is only in the name of its folder, which is not read. Write it as a column of \
                 the files."
            );
        }
        // Rows need no times, so only a table of edges would otherwise show that the name is wrong.
        ensure!(
            named.is_none() || has_edges,
            "the nodes have no column {time}: check the name given to --time, or leave that out to give every \
             row the graph's latest time"
        );
        Ok(())
    }

    /// Writes all the records. One write is in flight at a time, and holds the records that arrived
    /// during the previous one.
    fn write_all(
        &self,
        backlog: &mut Backlog,
        target: &Target,
        (mut progress, mut saved): (Progress, Saved),
        order: Option<&[u8]>,
        mut rules: Rules,
    ) -> Result<Progress> {
        let style = ProgressStyle::with_template("{human_pos} records")?;
        let (bar, mut failing_since) = (ProgressBar::no_length().with_style(style), None);
        // `saved` is the order that the progress names, and `stored` is this run's own.
        let (mut late, mut stored, mut is_overtaken) = (0, None::<Saved>, false);
        let mut superseded = 0;
        loop {
            match backlog.pass_over(progress) {
                Err(_) if is_overtaken => bail!(
                    "another copy of this command has gone on with {:?}, and with other files than this \
                     one found: run the command again",
                    self.name
                ),
                outcome => outcome.with_context(|| format!("cannot go on with {:?}", self.name))?,
            }
            bar.set_position(progress.records);
            let unwritten = || format!("cannot write record {}", progress.records + 1);
            // With no record to write, the order is still saved, so that later runs know which files are gone.
            let is_outdated = || {
                progress.records > 0 && !is_overtaken && order.is_some_and(|it| it != saved.bytes())
            };
            let next = backlog.next_batch(rules).with_context(unwritten)?;
            let Some((mut batch, mut after)) =
                next.or_else(|| is_outdated().then(|| (Batch::new(rules), backlog.unmoved())))
            else {
                bar.finish_and_clear();
                if late > 0 {
                    eprintln!(
                        "warning: {late} records were earlier than the graph's clock or than a record \
                         before them, so reads as of their own time do not see them"
                    );
                }
                if superseded > 0 {
                    eprintln!(
                        "warning: {superseded} rows were left out, because their nodes have later ones"
                    );
                }
                return Ok(progress);
            };
            batch.mark_first_rows(|rows| self.creations(target, rows)).with_context(unwritten)?;
            if let (Some(order), None) = (order, &stored) {
                stored = Some(self.store(order, &saved)?);
            }
            after.rounds_once = self.rounds_once;
            after.last_page = stored.as_ref().map_or(after.last_page, Saved::last_page);
            let switched = stored.as_ref().filter(|_| after.last_page != progress.last_page);
            let listed = switched.map(|_| self.list_pages()).transpose()?;
            let error = match batch.send(target, |write| self.send(write, progress, after)) {
                Ok(ack) => {
                    late += ack.clock.map_or(0, |clock| batch.count_late(clock));
                    superseded +=
                        if self.replay.is_none() { ack.superseded.unwrap_or(0) } else { 0 };
                    backlog.acknowledged = batch.records();
                    (rules.clock, rules.has_feeds) = (ack.clock.max(batch.latest()), ack.has_feeds);
                    rules.most_records =
                        rules.most_records.saturating_add(rules.most_records.div_ceil(4));
                    if let Some((new, listed)) = switched.zip(listed) {
                        saved = new.clone();
                        self.sweep(&listed, new)?;
                    }
                    (progress, failing_since) = (after, None);
                    continue;
                }
                Err(error) => error,
            };
            let found = self.progress()?;
            let is_refused = matches!(
                error,
                Error::InvalidArgument(_) | Error::TooLarge(_) | Error::UnknownNode { .. }
            );
            if found != progress {
                let (found, present) = self.load()?;
                is_overtaken |= found.last_page != after.last_page;
                for other in [Some(saved), stored.take()].iter().flatten() {
                    self.discard(other, &present)?;
                }
                (progress, saved, failing_since, rules.clock) = (found, present, None, None);
            } else if is_refused && batch.records() > 1 {
                // Try again with half as many records. The ingest stops only when a record is refused
                // on its own, and by then all the records before that one have been written.
                rules.most_records = batch.records() / 2;
            } else if is_refused && self.cross_gap(backlog.latest, batch.latest())? {
                rules.clock = batch.latest();
            } else if !is_passing(
                &error,
                *failing_since.get_or_insert_with(Instant::now),
                self.patience,
            ) {
                if let Some(unused) = stored.filter(|_| is_refused) {
                    self.discard(&unused, &saved)?;
                }
                let is_early_edge = self.is_export && matches!(error, Error::UnknownNode { .. });
                let mut error = match &self.registrar {
                    Some(registrar) => registrar.explain(error),
                    None => error.into(),
                };
                if is_early_edge {
                    error = error.context(
                        "the export has an edge before its node's first row. Load it with `shoal import`, or \
                         go on with --create-missing, which creates the node at that edge",
                    );
                }
                return Err(error).with_context(unwritten);
            }
        }
    }

    /// Whether this is the name of one of the ingest's bookmarks.
    fn is_own(&self, name: &str) -> bool {
        name == self.name || name.starts_with(&self.prefix())
    }

    fn send(&self, write: &Write, from: Progress, to: Progress) -> Result<Ack, Error> {
        let bookmark = Bookmark { name: &self.name, from: &from.encode(), to: &to.encode() };
        self.client.write_and_move(write, &bookmark, &Call::default())
    }

    fn progress(&self) -> Result<Progress> {
        self.progress_of(None)
    }

    fn bookmark(&self, name: &str) -> Result<Vec<u8>, Error> {
        self.bookmark_of(None, name)
    }

    fn clock(&self) -> Result<Time, Error> {
        let call = Call::default();
        patiently(self.patience, || self.client.catch_up(&call))?;
        patiently(self.patience, || Source::Live(self.client.clone()).clock(&call))
    }
}
