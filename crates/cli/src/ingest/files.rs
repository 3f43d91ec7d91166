//! The files of an ingest: which of them earlier runs have written, and the records of the others.

use std::sync::Arc;

use anyhow::{Result, ensure};
use shoal_client::Time;
use shoal_import::source::{Columns, Source as _, Tables};
use shoal_types::{Group, is_same_name, names};

use super::arrange::Arranger;
use super::feed::Feed;
use super::input::{self, Standing, is_unreadable, read_piece};
use super::lookup::Lookup;
use super::names::Registrar;
use super::order::{Order, Placed};
use super::progress::{Check, Progress, Start};
use super::record::Record;
use super::removals::Unread;
use super::saved::Saved;
use super::sorted::SortedGroup;
use super::target::Target;
use super::{dating, repeats, returns};
use crate::columns;

/// How often the files are listed again if they, or the progress, change while they are being checked.
const MORE_LISTINGS: usize = 3;

pub struct Files {
    source: Tables,
    locations: Vec<String>,
    schema: Target,
    groups: Vec<Placed>,
    /// How many of the groups are not read, since they are wholly written.
    skipped: usize,
    /// How the written records among the others are to be checked.
    check: Check,
    /// In a graph with times, the records of each of the other groups.
    sorted: Vec<SortedGroup>,
    /// Why the groups stop short of the input's end, if they do.
    fault: Option<anyhow::Error>,
}

impl Files {
    /// Opens, checks and sorts the files. Meanwhile a finished one may be deleted, or another copy of the command may
    /// write the new ones. It then begins again, with the `progress` and the order that are `saved` by then.
    pub fn open(
        feed: &Feed,
        tables: [Option<&str>; 2],
        (columns, schema): (&Columns, &Target),
        registrar: Option<&Arc<Registrar>>,
        (progress, saved): (&mut Progress, &mut Saved),
    ) -> Result<Self> {
        let mut listings = 0..MORE_LISTINGS;
        let mut files = loop {
            let orders = [&saved.order()?, &feed.parents_order(progress.records)?];
            let error =
                match Self::list(feed, tables, (columns, schema), registrar, (*progress, orders)) {
                    Ok(files) => break files,
                    Err(error) => error,
                };
            let may_pass = is_unreadable(&error) || feed.progress()? != *progress;
            if !may_pass || listings.next().is_none() {
                return Err(error);
            }
            (*progress, *saved) = feed.load()?;
        };
        if schema.sorts(&files.source) {
            let (clock, registrar) = (feed.clock()?, registrar.map(Arc::as_ref));
            for group in &mut files.groups[files.skipped..] {
                files.sorted.push(SortedGroup::new(
                    &files.source,
                    schema,
                    group,
                    clock,
                    registrar,
                )?);
            }
        }
        Ok(files)
    }

    /// Opens the tables, and checks that what is `written` of them, in the `saved` order, has not changed.
    /// A copy of a graph reads the rest in its `parents` order, as far as that goes.
    fn list(
        feed: &Feed,
        [nodes, edges]: [Option<&str>; 2],
        (columns, schema): (&Columns, &Target),
        registrar: Option<&Arc<Registrar>>,
        (written, [saved, parents]): (Progress, [&Order; 2]),
    ) -> Result<Self> {
        let has_a_past = schema.timed.is_some() && feed.clock()? > Time::MIN;
        let locations = Vec::from_iter(nodes.into_iter().chain(edges).map(str::to_owned));
        let mut source = Tables::open_feed(nodes, edges, columns.clone(), saved)?;
        let has = |name: &str| source.unread_edge_columns().iter().any(|it| is_same_name(it, name));
        let made =
            schema.removals.as_ref().filter(|it| !it.is_time_named).and_then(|it| it.time(has));
        if let Some(time) = made {
            let columns = Columns { time: Some(time.clone()), ..columns.clone() };
            source = Tables::open_feed(nodes, edges, columns, saved)?;
        }
        ensure!(
            source.has_files() || written.records > 0,
            "{}: there are no files here. Name a Parquet or CSV file, or a folder of them.",
            locations.join(" and ")
        );
        columns::report_left_out(&source, None);
        schema.check_unread(source.unread_node_columns())?;
        check_widths(&source, schema)?;
        if let Some(removals) = schema.removals.as_ref().filter(|_| source.shape().edges > 0) {
            removals.check_folders(|name| {
                source.edges_have_folder_of(edges.unwrap_or_default(), name)
            })?;
            let unread = source.unread_edge_columns().into_iter().map(|name| {
                Ok(Unread { name, may_name_an_edge: source.edges_have_ids_or_times_in(name)? })
            });
            let (time, unread) =
                (made.or(columns.time.as_ref()), unread.collect::<Result<Vec<_>>>()?);
            removals.check(time.map(String::as_str), source.shape().edge_data.known_at, &unread)?;
        }
        if let Some(nodes) = nodes {
            dating::check_undated_rows(feed, &source, columns, nodes, edges.is_some())?;
        }

        // A file's digest must not depend on which of its strings the graph knows.
        if registrar.is_some() {
            let hash = |name: &&str| names::candidate(name, 0);
            source.look_up_with(
                schema.strings,
                Box::new(move |names, _| Ok(names.iter().map(hash).collect())),
            );
        }
        let files = input::list(&source, nodes.unwrap_or_default(), edges.unwrap_or_default());
        let rows_may_come_last = has_a_past && !source.is_timed_export();
        let arranger = Arranger {
            source: &source,
            schema,
            written,
            is_given: [nodes.is_some(), edges.is_some()],
        };
        let mut groups = arranger.arrange([saved, parents], &files, rows_may_come_last)?;
        let fault = arranger.stop_at_fault(&mut groups)?;
        repeats::check(&source, schema, &groups)?;
        if !schema.removes() {
            let lookup = Lookup { client: &feed.client, patience: feed.patience };
            lookup.check(&source, schema, &groups, written.records)?;
        }
        returns::check(&source, schema, &groups)?;
        dating::check_groups(feed, &source, &groups, written.records)?;
        if let Some(registrar) = registrar.cloned() {
            source.look_up_with(
                schema.strings,
                Box::new(move |names, are_numbers| {
                    let ids = if are_numbers {
                        registrar.ids_of_numbers(names)
                    } else {
                        registrar.ids(names)
                    };
                    ids.map_err(|error| error.to_string())
                }),
            );
        }
        let (skipped, check) = first_to_read(&groups, written.records);
        let (schema, sorted) = (schema.clone(), Vec::new());
        Ok(Self { source, locations, schema, groups, skipped, check, sorted, fault })
    }

    /// The order of the files, as it is saved.
    pub fn order(&self) -> Vec<u8> {
        Order::encode(&self.groups, &self.locations)
    }

    /// What [`Files::read`] leaves out.
    pub fn start(&self) -> Start {
        let (skipped, read) = self.groups.split_at(self.skipped);
        let gone = || read.iter().flat_map(|it| &it.group.pieces).filter(|it| it.is_gone);
        Start {
            records: skipped.last().map_or(0, Placed::end)
                + gone().map(|it| it.records).sum::<u64>(),
            check: self.check,
            sum: gone().fold(0, |sum, it| it.sum.wrapping_add(sum)),
            group_ends: read.iter().map(Placed::end).collect(),
        }
    }

    /// Passes on the records, group after group.
    pub fn read(self, mut each: impl FnMut(Record)) -> Result<()> {
        if self.schema.sorts(&self.source) {
            self.sorted.iter().try_for_each(|group| group.read(&self.schema, &mut each))?;
        } else {
            let mut pieces = self.groups[self.skipped..].iter().flat_map(|it| &it.sources);
            pieces
                .try_for_each(|piece| read_piece(&self.source, piece, &self.schema, &mut each))?;
        }
        self.fault.map_or(Ok(()), Err)
    }
}

fn check_widths(source: &Tables, schema: &Target) -> Result<()> {
    let shape = source.shape();
    for read in source.groups().iter().filter(|_| shape.nodes > 0) {
        let own = schema.groups().iter().find(|it| it.name == read.name);
        let (given, wanted) = (read.columns.dim(), own.map_or(0, |it| it.columns.dim()));
        let (of, flag) = match read.name.as_str() {
            Group::DEFAULT => (String::new(), "--features"),
            name => (format!(" of {name}"), "--group"),
        };
        ensure!(
            given == wanted,
            "the rows{of} have {given} features, and the graph's {wanted}: name the graph's columns with {flag}",
        );
    }
    ensure!(
        shape.edges == 0 || shape.edge_data.attr_dim == schema.attr_dim(),
        "the edges have {} attributes, and the graph's {}: name the graph's columns with --edge-attr",
        shape.edge_data.attr_dim,
        schema.attr_dim(),
    );
    Ok(())
}

/// How many groups need not be read, and how to check that the others begin with what is `written`.
fn first_to_read(groups: &[Placed], written: u64) -> (usize, Check) {
    let is_same =
        |it: &Placed| !it.lacks_a_file && it.sources.iter().all(|it| it.standing == Standing::Same);
    let done = groups.iter().take_while(|it| is_same(it) && it.end() <= written).count();
    if groups.get(done).is_none_or(|it| it.start >= written) {
        return (done, Check::Nothing);
    }
    let digest_before = |it: &Placed| it.group.digest_before.or((it.start == 0).then_some(0));
    let known = (0..=done).rev().find_map(|at| Some((at, digest_before(&groups[at])?)));
    let is_whole = |placed: &Placed| placed.files().count() == placed.sources.len();
    match known.filter(|&(first, _)| groups[first..].iter().all(is_whole)) {
        Some((first, digest)) => (first, Check::Digest(digest)),
        // The digest of the written records cannot be worked out without all of them.
        None if is_same(&groups[done]) => (done, Check::Nothing),
        None => (done, Check::Sum),
    }
}
