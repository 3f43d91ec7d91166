//! Matches the files that a run finds to the [order](super::order) that earlier runs saved.
//!
//! A file is the one that was written if it has its name and begins with the same records. If it has other records,
//! it is new only if a run has found the name free. Nothing else tells a new file from a corrected one.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Result, anyhow, ensure};
use shoal_import::source::Tables;

use super::input::{File, PieceSource, Standing, Table, read_piece};
use super::order::{Group, Order, Piece, Placed};
use super::progress::{Progress, differs};
use super::target::Target;

/// What an error says of a finished file whose records are not those that were written.
pub const HAS_CHANGED: &str = "has changed";

pub struct Arranger<'a> {
    pub source: &'a Tables,
    pub schema: &'a Target,
    pub written: Progress,
    /// Whether the run was given nodes, and whether edges.
    pub is_given: [bool; 2],
}

/// The last file that has had some name.
#[derive(Clone, Copy, Default)]
struct Namesake {
    /// The numbers of its first piece's group, and of that piece in it.
    first: (usize, usize),
    records: u64,
    is_gone: bool,
}

impl Arranger<'_> {
    /// Orders the `files` for reading. The groups that hold written records come first, then those that only
    /// the graph's parent has read, and then all else as one new group, whose rows may [come last](Group::rows_come_last).
    pub fn arrange(
        &self,
        [order, parents]: [&Order; 2],
        files: &[File],
        rows_may_come_last: bool,
    ) -> Result<Vec<Placed>> {
        let (written, has_times) = (self.written.records, self.schema.sorts(self.source));
        let mut places = HashMap::<_, Vec<usize>>::new();
        for (place, file) in files.iter().enumerate() {
            places.entry(order.tag_of(file)).or_default().push(place);
        }
        let mut namesakes = HashMap::<_, Namesake>::new();
        for (group, saved) in order.groups.iter().enumerate() {
            for (at, piece) in saved.pieces.iter().enumerate() {
                let last = namesakes.entry(piece.tag).or_default();
                if piece.begins_file {
                    *last = Namesake { first: (group, at), ..Namesake::default() };
                }
                (last.records, last.is_gone) = (last.records + piece.records, piece.is_gone);
            }
        }
        // How many records of each file are in a group, if the file is in any.
        let mut taken = vec![None; files.len()];
        let (mut groups, mut records) = (Vec::new(), 0);
        for (group, saved) in order.groups.iter().enumerate() {
            let mut placed = Placed::new(Group { pieces: Vec::new(), ..*saved }, records);
            let (start, mut is_unheeded) = (records, false);
            for (at, piece) in saved.pieces.iter().enumerate() {
                // Sorting makes a group's first records depend on all of its files.
                if (if has_times { start } else { records }) >= written {
                    break;
                }
                let has_the_name = namesakes[&piece.tag].first <= (group, at);
                let found = places.get(&piece.tag).filter(|_| has_the_name).into_iter().flatten();
                let place = found.copied().min_by_key(|&place| taken[place]);
                let file = place.map(|place| (&files[place], taken[place].unwrap_or(0)));
                // The earliest releases did not mark where a group ends, but none has nodes after edges.
                if file.is_some_and(|it| it.0.table == Table::Nodes) && placed.ends_with_edges() {
                    groups.push(std::mem::replace(
                        &mut placed,
                        Placed::new(Group::default(), records),
                    ));
                }
                let Some(from) = self.find(
                    piece,
                    piece.is_within(written - start),
                    namesakes[&piece.tag],
                    file,
                )?
                else {
                    placed.lacks_a_file = true;
                    continue;
                };
                match place {
                    Some(place) if from.file.is_some() => taken[place] = Some(from.rows.end),
                    // Another file has the name, so it does not have this one's later pieces either.
                    Some(_) => drop(places.remove(&piece.tag)),
                    None => {}
                }
                records += from.records();
                // Earlier releases ignored the `known_at` of rows, and that of edges which they did not sort.
                is_unheeded |= piece.arrivals.is_none()
                    && from.contents.arrivals.is_some()
                    && (from.is_of(Table::Nodes) || !saved.is_sorted);
                let table = piece.sketch.as_ref().map(|it| usize::from(it.is_of_edges));
                let is_unlisted = !piece.is_gone && table.is_some_and(|it| !self.is_given[it]);
                placed.push(from, Piece { is_unlisted, ..piece.clone() });
            }
            // The count of written records would otherwise reach into the next group, whose first ones would be skipped.
            ensure!(
                !placed.lacks_a_file || records >= written,
                "a file that was not wholly written is missing: {}",
                differs(written)
            );
            ensure!(
                !is_unheeded || records <= written,
                "these files have been partly written without their column known_at, which earlier releases ignored. \
                 Finish them with the release that began them, or take that column out of them"
            );
            groups.push(placed);
        }
        groups.extend(self.follow(parents, files, &mut taken, records)?);
        let records = groups.last().map_or(0, Placed::end);
        let group = Group {
            is_sorted: has_times,
            first_rows_lead: has_times,
            digest_before: self.digest_before(records),
            ..Group::default()
        };
        let mut new = Placed::new(group, records);
        for (file, taken) in
            files.iter().zip(taken).filter(|(file, taken)| *taken != Some(file.records))
        {
            new.push(
                self.read(file, taken.unwrap_or(0)..file.records, Standing::New)?,
                Piece::default(),
            );
        }
        new.group.rows_come_last = rows_may_come_last && new.sources.iter().any(has_undated_rows);
        groups.push(new);
        groups.retain(|it| !it.sources.is_empty());
        Ok(groups)
    }

    fn digest_before(&self, records: u64) -> Option<u64> {
        (records == self.written.records)
            .then_some(self.written.digest)
            .or((records == 0).then_some(0))
    }

    /// The groups that the `parents` order has after so many `records`, for as long as their files are the same here.
    /// A copy so gets the records in its parent's order, however they fell into runs there.
    fn follow(
        &self,
        parents: &Order,
        files: &[File],
        taken: &mut [Option<u64>],
        mut records: u64,
    ) -> Result<Vec<Placed>> {
        let places = HashMap::<_, _>::from_iter(files.iter().map(|it| parents.tag_of(it)).zip(0..));
        let (mut groups, mut position) = (Vec::new(), 0);
        for saved in &parents.groups {
            let digest_before = self.digest_before(records);
            let group = Group { pieces: Vec::new(), digest_before, latest: None, ..*saved };
            let (mut placed, mut ends) = (Placed::new(group, records), Vec::new());
            for piece in &saved.pieces {
                let start = position;
                position += piece.records;
                if position <= records && start < records {
                    continue;
                }
                let Some(&place) = places.get(&piece.tag).filter(|_| start >= records) else {
                    return Ok(groups);
                };
                let (file, first) = (&files[place], taken[place].unwrap_or(0));
                let from =
                    self.read(file, first..file.records.min(first + piece.records), Standing::New)?;
                if !piece.has(&from.contents) {
                    return Ok(groups);
                }
                ends.push((place, from.rows.end));
                placed.push(from, Piece::default());
            }
            if position > records {
                ends.into_iter().for_each(|(place, end)| taken[place] = Some(end));
                groups.push(placed);
                records = position;
            }
        }
        Ok(groups)
    }

    /// Looks for a saved piece in the file that has its name, from some row on. Returns `None` if the piece is
    /// missing although it was not wholly written.
    fn find(
        &self,
        piece: &Piece,
        is_written: bool,
        old: Namesake,
        file: Option<(&File, u64)>,
    ) -> Result<Option<PieceSource>> {
        let gone = || Ok(is_written.then(|| PieceSource::gone(piece.records)));
        let Some((file, first)) = file else { return gone() };
        let found =
            self.read(file, first..file.records.min(first + piece.records), Standing::Same)?;
        if piece.has(&found.contents) {
            // A file that was gone may have come back, as when its folder was away. Its first piece decides that.
            let is_another = old.is_gone
                && first == 0
                && match found.contents.is_of_edges() {
                    true => {
                        (old.records == piece.records || file.records < old.records)
                            && piece.is_sent_again(file, &found.contents)
                    }
                    false => piece.records > 0 && file.records != old.records,
                };
            return if is_another { gone() } else { Ok(Some(found)) };
        }
        if !is_written {
            return self.read(file, first..file.records, Standing::Changed).map(Some);
        }
        if piece.is_gone {
            return gone();
        }
        let problem = format!(
            "{} {HAS_CHANGED}: {}. If it is a new file in a folder, give it a name that no file has had",
            file.name,
            differs(self.written.records)
        );
        Err(match found.fault {
            Some(fault) => fault.context(problem),
            None => anyhow!(problem),
        })
    }

    fn read(&self, file: &File, rows: Range<u64>, standing: Standing) -> Result<PieceSource> {
        let mut from = PieceSource::unread(file, rows, standing);
        from.survey(self.source, self.schema).map(|()| from)
    }

    /// If a record cannot be read, cuts the input short just before it, and returns the error. What is cut off
    /// forms a group of its own once it has been corrected.
    pub fn stop_at_fault(&self, groups: &mut Vec<Placed>) -> Result<Option<anyhow::Error>> {
        let is_faulty = |it: &Placed| it.sources.iter().position(|it| it.fault.is_some());
        let Some((at, mut faulty)) =
            groups.iter().enumerate().find_map(|(at, it)| Some((at, is_faulty(it)?)))
        else {
            return Ok(None);
        };
        groups.truncate(at + 1);
        let placed = &mut groups[at];
        let mut kept =
            Vec::from_iter(placed.sources[..=faulty].iter().map(|it| it.contents.records));
        if self.schema.sorts(self.source) {
            match self.cut_in_time(placed) {
                Some(cut) => (faulty, kept) = cut,
                None => return placed.sources[faulty].fault.take().map_or(Ok(None), Err),
            }
        }
        let fault = placed.sources[faulty].fault.take();
        let pieces = std::mem::take(&mut placed.group.pieces);
        for ((mut from, piece), kept) in
            std::mem::take(&mut placed.sources).into_iter().zip(pieces).zip(kept)
        {
            if from.file.is_some() {
                from.rows.end = from.rows.start + kept;
                from.ends_at_fault = true;
                if kept < from.contents.records {
                    from.standing = from.standing.max(Standing::Changed);
                    from.survey(self.source, self.schema)?;
                }
            }
            placed.push(from, piece);
        }
        Ok(fault)
    }

    /// Which piece of a group has the earliest fault, and how many records of each piece come before that.
    /// That is known only of files which are each in order of time.
    fn cut_in_time(&self, placed: &Placed) -> Option<(usize, Vec<u64>)> {
        let has_times =
            placed.ends_with_edges() || placed.sources.iter().any(|it| it.contents.has_times);
        let comes_last =
            |from: &PieceSource| placed.group.rows_come_last && has_times && has_undated_rows(from);
        // Records are ordered by their time, and then by the number of their piece.
        let (mut faults, mut is_in_order) = (Vec::new(), placed.group.is_sorted);
        let has_arrivals = placed.sources.iter().any(|it| it.contents.arrivals.is_some());
        for (number, from) in placed.sources.iter().enumerate() {
            let mut last = None;
            // The place of an edge without a time depends on the others, some of which cannot be read.
            let needs_times = has_arrivals && from.is_of(Table::Edges);
            let read = read_piece(self.source, from, self.schema, |record| {
                is_in_order &= !needs_times || record.known_at().is_some();
                is_in_order &= std::mem::replace(&mut last, record.known_at()) <= record.known_at();
            });
            // An edge may need any of the rows that come last, to create its node.
            is_in_order &= (read.is_ok() && !from.contents.has_times) || !comes_last(from);
            faults.extend(from.fault.is_some().then_some((last, number)));
        }
        let end = faults.into_iter().min().filter(|_| is_in_order)?;
        let kept = placed.sources.iter().enumerate().map(|(number, from)| {
            let (mut kept, mut read) = (0, 0);
            let outcome = read_piece(self.source, from, self.schema, |it| {
                kept += u64::from((it.known_at(), number) <= end && !comes_last(from));
                read += 1;
            });
            (outcome.is_ok() || read == from.contents.records).then_some(kept)
        });
        Some((end.1, kept.collect::<Option<_>>()?))
    }
}

fn has_undated_rows(from: &PieceSource) -> bool {
    from.is_of(Table::Nodes) && (from.contents.lacks_times || from.contents.records == 0)
}
