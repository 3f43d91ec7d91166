//! The files of an ingest: which of them earlier runs have written, and the records of the others.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use shoal_client::Time;
use shoal_import::source::{Columns, Source as _, Tables};
use shoal_types::Group;
use xxhash_rust::xxh3::xxh3_64;

use super::input::{Record, read_piece};
use super::names::Registrar;
use super::order::{self, Order, Piece, Placed};
use super::progress::{Progress, Start, differs};
use super::sorted::SortedGroup;
use super::target::Target;
use crate::columns;

pub struct Files {
    pub source: Tables,
    schema: Target,
    groups: Vec<Placed>,
    /// How many of the groups are not read, since they are wholly written.
    skipped: usize,
    /// In a graph with times, the records of each of the other groups.
    sorted: Vec<SortedGroup>,
    /// Why the groups stop short of the input's end, if they do.
    fault: Option<anyhow::Error>,
}

impl Files {
    /// Opens the tables, and checks that what is `written` of them, in the `saved` order, has not changed.
    pub fn open(
        [nodes, edges]: [Option<&str>; 2],
        columns: Columns,
        schema: Target,
        (written, saved): (Progress, &Order),
        registrar: Option<Arc<Registrar>>,
    ) -> Result<Self> {
        let arrange = |source: &Tables, may_be_gone| {
            let files = order::list(source, nodes.unwrap_or_default(), edges.unwrap_or_default());
            saved.arrange(
                &files,
                (written.records, written.digest),
                schema.timed.is_some(),
                may_be_gone,
            )
        };
        let mut source = Tables::open_any(nodes, edges, columns)?;
        let mut groups = arrange(&source, true);
        columns::report_left_out(&source, None);
        check_widths(&source, &schema)?;

        // A file's digest must not depend on which of its strings the graph knows.
        if registrar.is_some() {
            let hash = |name: &&str| (xxh3_64(name.as_bytes()) >> 1) as i64;
            source.look_up_with(
                schema.strings,
                Box::new(move |names| Ok(names.iter().map(hash).collect())),
            );
        }
        if take_digests(&source, &schema, &mut groups) {
            // The missing files were renamed or joined, so the input must match from its first record on.
            groups = arrange(&source, false);
            take_digests(&source, &schema, &mut groups);
            groups.iter_mut().flat_map(|it| &mut it.sources).for_each(|it| it.saved = None);
        }
        let fault = schema.timed.and_then(|_| stop_at_fault(&source, &schema, &mut groups));
        if let Some(registrar) = registrar {
            source.look_up_with(
                schema.strings,
                Box::new(move |names| registrar.ids(names).map_err(|error| error.to_string())),
            );
        }
        let skipped = count_skipped(&groups, written.records)?;
        Ok(Self { source, schema, groups, skipped, sorted: Vec::new(), fault })
    }

    /// In a graph with times, sorts the groups that are to be read. `clock` is the graph's.
    pub fn sort(&mut self, clock: Time) -> Result<()> {
        for group in &mut self.groups[self.skipped..] {
            self.sorted.push(SortedGroup::new(&self.source, &self.schema, group, clock)?);
        }
        self.check_export_clock(clock)
    }

    /// Refuses an export whose records would move the graph's `clock` past its own, if that does harm. Edges
    /// would leave the window, and the feeds that held the clock back would be late.
    fn check_export_clock(&self, clock: Time) -> Result<()> {
        let Self { source, schema, .. } = self;
        let Some(exported) = source.clock() else { return Ok(()) };
        let latest = self.groups[self.skipped..].iter().filter_map(|it| it.group.latest).max();
        let was_held = source.last_edge_ahead().or(source.last_row_ahead()).is_some();
        let has_window = schema.timed.is_some_and(|it| it.window.is_some());
        ensure!(
            latest <= Some(exported.max(clock)) || !(was_held || has_window),
            "nothing was written: this export has records that are ahead of its clock. An ingest would move \
             the clock to them, which expires edges and makes slower feeds late. Load it with the `shoal \
             import` command that the export printed, without --empty"
        );
        Ok(())
    }

    /// The order of the files, as it is saved.
    pub fn order(&self) -> Vec<u8> {
        Order::encode(&self.groups)
    }

    /// What [`Files::read`] leaves out.
    pub fn start(&self) -> Start {
        let (skipped, read) = self.groups.split_at(self.skipped);
        let gone = read.iter().flat_map(|it| &it.sources).filter(|it| it.file.is_none());
        let left_out = skipped.iter().flat_map(|it| &it.sources).chain(gone.clone());
        Start {
            records: left_out.map(|it| it.rows.end - it.rows.start).sum(),
            digest: read
                .first()
                .and_then(|it| it.group.digest_before)
                .filter(|_| gone.count() == 0),
            latest: skipped.iter().filter_map(|it| it.group.latest).max(),
        }
    }

    /// Passes on the records, group after group.
    pub fn read(self, mut each: impl FnMut(Record)) -> Result<()> {
        if self.schema.timed.is_some() {
            self.sorted.iter().try_for_each(|group| group.read(&self.schema, &mut each))?;
            return self.fault.map_or(Ok(()), Err);
        }
        let mut pieces = self.groups[self.skipped..].iter().flat_map(|it| &it.sources);
        pieces.try_for_each(|piece| read_piece(&self.source, piece, &self.schema, &mut each))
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

/// Works out the digest of each piece whose file is there. Returns whether a new file begins with the very
/// records of one that is gone.
fn take_digests(source: &Tables, schema: &Target, groups: &mut [Placed]) -> bool {
    let (mut gone, mut has_returned) = (HashMap::<(u64, Option<u64>), Vec<Piece>>::new(), false);
    for (piece, from) in
        groups.iter_mut().flat_map(|it| it.group.pieces.iter_mut().zip(&it.sources))
    {
        if from.file.is_none() {
            gone.entry((piece.records, piece.digest)).or_default().push(piece.clone());
            continue;
        }
        let (mut records, mut digest, salt) = (0, 0, schema.salt());
        let read = read_piece(source, from, schema, |record| {
            (records, digest) = (records + 1, record.chain(digest ^ salt));
            let mut equal = gone.get(&(records, Some(digest))).into_iter().flatten();
            has_returned |=
                from.saved.is_none() && equal.any(|it| schema.timed.is_some() || it.may_be(piece));
        });
        // A file that cannot be read is never skipped, so its error is reported when its turn comes.
        piece.digest = read.is_ok().then_some(digest);
        piece.records = from.rows.end - from.rows.start;
    }
    has_returned
}

/// If a group that is to be sorted has a record that cannot be read, cuts the input short just before that, and
/// returns the error. What is cut off forms a group of its own once it has been corrected.
///
/// That takes files which are each in order of time. Otherwise nothing is known to come before the fault, and
/// sorting the group fails.
fn stop_at_fault(
    source: &Tables,
    schema: &Target,
    groups: &mut Vec<Placed>,
) -> Option<anyhow::Error> {
    let is_faulty =
        |it: &Placed| it.group.is_sorted && it.group.pieces.iter().any(|it| it.digest.is_none());
    let at = groups.iter().position(is_faulty)?;
    // Records are ordered by their time, and then by the number of their piece.
    let (mut faults, mut is_in_order) = (Vec::new(), true);
    for (number, from) in groups[at].sources.iter().enumerate() {
        let mut last = None;
        let read = read_piece(source, from, schema, |record| {
            is_in_order &= std::mem::replace(&mut last, record.known_at()) <= record.known_at();
        });
        faults.extend(read.err().map(|error| ((last, number), error)));
    }
    let (end, error) = faults.into_iter().filter(|_| is_in_order).min_by_key(|fault| fault.0)?;
    for (number, from) in groups[at].sources.iter_mut().enumerate().filter(|it| it.1.file.is_some())
    {
        let mut kept = 0;
        let read = read_piece(source, from, schema, |it| {
            kept += u64::from((it.known_at(), number) <= end)
        });
        (from.rows.end, from.ends_at_fault) = (from.rows.start + kept, read.is_err());
    }
    groups.truncate(at + 1);
    take_digests(source, schema, &mut groups[at..]);
    Some(error)
}

/// How many groups need not be read. It fails if files have changed in a way that reading would not notice.
fn count_skipped(groups: &[Placed], written: u64) -> Result<usize> {
    // Whether `holds` for each piece of a group, given whether it is wholly written and whether it is unchanged.
    let all_pieces = |placed: &Placed, holds: &dyn Fn(bool, bool) -> bool| {
        let (left, mut pieces) =
            (written.saturating_sub(placed.start), placed.group.pieces.iter().zip(&placed.sources));
        !placed.lacks_a_file
            && pieces.all(|(now, source)| {
                source
                    .saved
                    .as_ref()
                    .is_some_and(|it| holds(it.is_within(left), it.digest == now.digest))
            })
    };
    let done = groups
        .iter()
        .take_while(|it| all_pieces(it, &|is_written, is_same| is_written && is_same))
        .count();
    let mut begun = groups[done..].iter().take_while(|it| it.start < written).peekable();
    if begun.peek().is_none() {
        return Ok(done);
    }
    let is_whole = |placed: &Placed| placed.files().count() == placed.sources.len();
    let has_digest = |placed: &Placed| placed.start == 0 || placed.group.digest_before.is_some();
    let checked_from = groups[..=done].iter().rposition(has_digest);
    if let Some(first) = checked_from.filter(|&first| groups[first..].iter().all(is_whole)) {
        return Ok(first);
    }
    // The digest of the written records cannot be checked without all of them, so the files' own must do.
    // Unless a group is sorted, the file that is being written may have been corrected further on.
    let is_sound = |placed: &Placed| {
        let is_in_turn = placed.group.latest.is_none();
        all_pieces(placed, &|is_written, is_same| is_same || (is_in_turn && !is_written))
    };
    ensure!(begun.all(is_sound), differs(written));
    Ok(done)
}
