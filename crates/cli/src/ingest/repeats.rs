//! Refuses new files that hold edges which are written already, because old files were renamed, joined, split
//! or copied.
//!
//! Two payments may look alike, so what counts as proof depends on how much tells edges apart:
//!
//! - With ids, one of an old piece's samples is enough.
//! - With times, it takes all of its samples, and one of them must be earlier than what the feed has written.
//! - With neither, it takes all the edges of deleted pieces, side by side, and more than a few of them.
//!
//! [`Lookup`](super::lookup) covers the pieces of which too little is remembered.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, anyhow};
use shoal_client::Time;
use shoal_import::source::Tables;

use super::contents::{Contents, Sketch};
use super::input::{File, PieceSource, Standing, read_piece};
use super::order::{Piece, Placed};
use super::record::{Digests, Record};
use super::tally::FEW_EDGES;
use super::target::Target;

/// The error for a file that repeats written records.
pub fn repeated(file: &File) -> anyhow::Error {
    anyhow!(
        "nothing was written: {} has records of a file that was ingested before, and would write them a second \
         time. Finished files may be deleted, but not renamed, joined or copied. Take those records out of it. \
         If they are new and only look the same, ingest that file by itself under another --name",
        file.name
    )
}

/// How far the groups go that earlier runs have begun.
#[derive(Clone, Copy, Default)]
pub struct Latest {
    pub time: Option<Time>,
    pub known_at: Option<Time>,
    /// Whether a record of that very `known_at` counts as behind. Two payments may be alike, but no two removals are.
    counts_ties: bool,
}

impl Latest {
    /// Whether either of a record's times is behind.
    pub fn is_past(self, record: &Record) -> bool {
        record.time() < self.time
            || record.known_at() < self.known_at
            || (self.counts_ties
                && record.known_at().is_some()
                && record.known_at() == self.known_at)
    }
}

/// Edges without times of their own are never behind, since nothing tells an old one from a new one. A removal
/// goes by its `known_at` alone, since the edge that it names may be of any age.
pub fn latest(schema: &Target, groups: &[Placed]) -> Latest {
    let groups = if schema.timed.is_some() || schema.removes() { groups } else { &[] };
    let time = groups.iter().filter_map(|it| it.group.latest_own.or(it.group.latest)).max();
    Latest {
        time: time.filter(|_| !schema.removes()),
        known_at: groups.iter().filter_map(|it| it.group.latest).max(),
        counts_ties: schema.removes(),
    }
}

pub fn check(source: &Tables, schema: &Target, groups: &[Placed]) -> Result<()> {
    let old = Old::new(schema, groups);
    let (mut all_new, mut changes) = (0u64, 0);
    for (group, placed) in groups.iter().enumerate() {
        for from in placed.sources.iter().filter(|it| it.standing != Standing::Same) {
            let (Some(file), contents) = (&from.file, &from.contents) else { continue };
            if contents.is_of_edges() {
                (all_new, changes) =
                    (all_new.wrapping_add(contents.sum), changes + contents.changes);
            }
            if old.are_deleted_edges(contents.sum, contents.changes)
                || (changes > FEW_EDGES && old.are_deleted_edges(all_new, changes))
                || old.is_repeated_in(source, schema, from, group)?
            {
                return Err(repeated(file));
            }
        }
    }
    Ok(())
}

/// The pieces that earlier runs have found.
#[derive(Default)]
struct Old<'a> {
    /// Each sketch of edges, with the number of its group if its file is still there.
    sketches: Vec<(&'a Sketch, Option<usize>)>,
    /// Which of those have each sample.
    by_sample: HashMap<u64, Vec<usize>>,
    /// The deleted pieces, by their number of records and their digest.
    by_digest: HashMap<(u64, Option<u64>), Vec<&'a Piece>>,
    /// The length and the sum of each short run of deleted pieces, by the hash of its first edge.
    runs: HashMap<u64, HashSet<(u64, u64)>>,
    /// The sum of the edges of the first so many deleted pieces, with that number.
    sums: HashMap<u64, usize>,
    latest: Latest,
}

impl<'a> Old<'a> {
    fn new(schema: &Target, groups: &'a [Placed]) -> Self {
        let (mut old, mut deleted) =
            (Self { latest: latest(schema, groups), ..Self::default() }, Vec::new());
        for (group, placed) in groups.iter().enumerate() {
            for (piece, _) in placed.pieces().filter(|it| it.1.standing != Standing::New) {
                if piece.is_gone {
                    old.by_digest.entry((piece.records, piece.digest)).or_default().push(piece);
                }
                let Some(sketch) = piece.sketch.as_ref().filter(|it| it.is_of_edges) else {
                    continue;
                };
                if sketch.has_ids || old.latest.known_at.is_some() {
                    for &sample in &sketch.samples {
                        old.by_sample.entry(sample).or_default().push(old.sketches.len());
                    }
                    old.sketches.push((sketch, (!piece.is_gone).then_some(group)));
                }
                deleted.extend(
                    sketch.samples.first().filter(|_| piece.is_gone).map(|&first| (first, piece)),
                );
            }
        }
        let mut total = 0u64;
        old.sums.insert(total, 0);
        for (at, (first, piece)) in deleted.iter().enumerate() {
            total = total.wrapping_add(piece.sum);
            old.sums.insert(total, at + 1);
            let mut runs = deleted[at..].iter().scan((0, 0u64), |run, (_, piece)| {
                *run = (run.0 + piece.records, run.1.wrapping_add(piece.sum));
                Some(*run)
            });
            old.runs.entry(*first).or_default().extend(runs.find(|run| run.0 > FEW_EDGES));
        }
        old
    }

    /// Whether edges with this sum, and so many [changes](Contents::changes), are those of consecutive deleted pieces.
    fn are_deleted_edges(&self, sum: u64, changes: u64) -> bool {
        let least_pieces = if changes > FEW_EDGES { 1 } else { 2 };
        changes > 1
            && self.sums.iter().any(|(before, first)| {
                self.sums
                    .get(&before.wrapping_add(sum))
                    .is_some_and(|&end| end >= first + least_pieces)
            })
    }

    /// Whether a piece of the given group has an old one among its records.
    fn is_repeated_in(
        &self,
        source: &Tables,
        schema: &Target,
        from: &PieceSource,
        group: usize,
    ) -> Result<bool> {
        let has_old = !self.by_digest.is_empty()
            || (from.contents.is_of_edges() && !self.sketches.is_empty());
        let Some(file) = from.file.as_ref().filter(|_| has_old) else { return Ok(false) };
        let (mut read, digests, mut is_repeated) =
            (Contents::default(), Digests::of(schema), false);
        // For each sketch, the samples that have been met, and whether any of them was late.
        let mut met = HashMap::<usize, (HashSet<u64>, bool)>::new();
        // For each place where a run of deleted pieces would end, the sum there and the changes before that run.
        let mut awaited = HashMap::<u64, Vec<(u64, u64)>>::new();
        read_piece(source, from, schema, |record: Record| {
            let hash = record.hash();
            for &at in self.by_sample.get(&hash).into_iter().flatten() {
                let ((sketch, home), (samples, is_late)) =
                    (self.sketches[at], met.entry(at).or_default());
                samples.insert(hash);
                *is_late |= self.latest.is_past(&record);
                let is_proved =
                    sketch.has_ids || (*is_late && samples.len() == sketch.samples.len());
                // Files that were found together are not compared, and nor is a file with itself.
                is_repeated |= is_proved && home != Some(group);
            }
            for (records, sum) in
                self.runs.get(&hash).filter(|_| !read.ends_with(hash)).into_iter().flatten()
            {
                let end = awaited.entry(read.records + records).or_default();
                end.push((read.sum.wrapping_add(*sum), read.changes));
            }
            read.add(hash, record, digests);
            for (sum, changes) in awaited.remove(&read.records).into_iter().flatten() {
                is_repeated |= sum == read.sum && read.changes - changes > FEW_EDGES;
            }
            let mut equal =
                self.by_digest.get(&(read.records, Some(read.digest))).into_iter().flatten();
            is_repeated |= equal.any(|it| !it.is_sent_again(file, &read));
        })?;
        Ok(is_repeated)
    }
}
