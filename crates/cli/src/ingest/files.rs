//! The files of an ingest: which of them earlier runs have written, and the records of the others.

use std::sync::Arc;

use anyhow::{Result, ensure};
use shoal_client::Time;
use shoal_import::source::{Columns, Source as _, Tables};
use shoal_types::{Group, names};

use super::activity::Reminders;
use super::arrange::Arranger;
use super::input::{Record, read_piece};
use super::lookup::Lookup;
use super::names::Registrar;
use super::order::{self, Order, Placed, Standing};
use super::progress::{Check, Progress, Start};
use super::repeats;
use super::replay::{Replay, check_export_clock};
use super::returns;
use super::sorted::SortedGroup;
use super::target::Target;
use crate::columns;

pub struct Files {
    pub source: Tables,
    locations: Vec<String>,
    schema: Target,
    registrar: Option<Arc<Registrar>>,
    groups: Vec<Placed>,
    /// How many of the groups are not read, since they are wholly written.
    skipped: usize,
    /// How the written records among the others are to be checked.
    check: Check,
    /// In a graph with times, the records of each of the other groups.
    sorted: Vec<SortedGroup>,
    reminders: Option<Reminders>,
    /// Why the groups stop short of the input's end, if they do.
    fault: Option<anyhow::Error>,
}

impl Files {
    /// Opens the tables, and checks that what is `written` of them, in the `saved` order, has not changed.
    /// A copy of a graph reads the rest in its `parents` order, as far as that goes.
    /// `has_a_past` says whether the graph has been given any time.
    pub fn open(
        [nodes, edges]: [Option<&str>; 2],
        columns: Columns,
        schema: Target,
        (written, [saved, parents]): (Progress, [&Order; 2]),
        registrar: Option<Arc<Registrar>>,
        lookup: &Lookup,
        has_a_past: bool,
    ) -> Result<Self> {
        let locations = Vec::from_iter(nodes.into_iter().chain(edges).map(str::to_owned));
        let mut source = Tables::open_feed(nodes, edges, columns, saved)?;
        ensure!(
            source.has_files() || written.records > 0,
            "{}: there are no files here. Name a Parquet or CSV file, or a folder of them.",
            locations.join(" and ")
        );
        columns::report_left_out(&source, None);
        schema.check_unread(source.unread_node_columns())?;
        check_widths(&source, &schema)?;

        // A file's digest must not depend on which of its strings the graph knows.
        if registrar.is_some() {
            let hash = |name: &&str| names::candidate(name, 0);
            source.look_up_with(
                schema.strings,
                Box::new(move |names| Ok(names.iter().map(hash).collect())),
            );
        }
        let files = order::list(&source, nodes.unwrap_or_default(), edges.unwrap_or_default());
        let rows_may_come_last = has_a_past && !source.is_timed_export();
        let arranger = Arranger {
            source: &source,
            schema: &schema,
            written,
            is_given: [nodes.is_some(), edges.is_some()],
        };
        let mut groups = arranger.arrange([saved, parents], &files, rows_may_come_last)?;
        let fault = arranger.stop_at_fault(&mut groups)?;
        repeats::check(&source, &schema, &groups)?;
        lookup.check(&source, &schema, &groups, written.records)?;
        returns::check(&source, &schema, &groups)?;
        if let Some(registrar) = registrar.clone() {
            source.look_up_with(
                schema.strings,
                Box::new(move |names| registrar.ids(names).map_err(|error| error.to_string())),
            );
        }
        let (skipped, check) = first_to_read(&groups, written.records);
        Ok(Self {
            source,
            locations,
            schema,
            registrar,
            groups,
            skipped,
            check,
            sorted: Vec::new(),
            reminders: None,
            fault,
        })
    }

    /// In a graph with times, sorts the groups that are to be read. `clock` is the graph's.
    pub fn sort(&mut self, clock: Time, replay: Option<&Replay>) -> Result<()> {
        if let (Some(replay), [export]) = (replay, &self.groups[..])
            && self.schema.drops_idle()
            && self.fault.is_none()
            && export.files().count() == export.sources.len()
        {
            let (registrar, due) = (self.registrar.as_deref(), [clock, replay.latest]);
            self.reminders =
                Some(Reminders::of(&self.source, &self.schema, export, registrar, due)?);
            // Some may follow the last record, so even a finished export is read again.
            (self.skipped, self.check) = (0, Check::Digest(0));
        }
        let mut before = self.groups[..self.skipped].iter().filter_map(|it| it.group.latest).max();
        for group in &mut self.groups[self.skipped..] {
            self.sorted.push(SortedGroup::new(
                &self.source,
                &self.schema,
                group,
                (clock, before),
                self.registrar.as_deref(),
            )?);
            before = before.max(group.group.latest);
        }
        let latest = self.groups[self.skipped..].iter().filter_map(|it| it.group.latest).max();
        check_export_clock(
            &self.source,
            &self.schema,
            latest,
            replay.map_or(clock, |it| it.latest.max(clock)),
        )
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
            latest: skipped.iter().filter_map(|it| it.group.latest).max(),
        }
    }

    /// Passes on the records, group after group.
    pub fn read(self, mut each: impl FnMut(Record)) -> Result<()> {
        if self.schema.sorts(&self.source) {
            let read = |each: &mut dyn FnMut(Record)| {
                self.sorted.iter().try_for_each(|group| group.read(&self.schema, &mut *each))
            };
            match &self.reminders {
                Some(reminders) => reminders.merge(read, each)?,
                None => read(&mut each)?,
            }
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
