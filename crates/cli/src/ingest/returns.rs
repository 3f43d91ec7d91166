//! Refuses deleted files that come back in another form: corrected under their names, or mixed with new edges.
//!
//! Neither need have a record that [`repeats`](super::repeats) knows, so this goes by [tallies](super::tally).

use std::collections::HashMap;

use anyhow::{Result, ensure};
use shoal_import::source::Tables;

use super::contents::Sketch;
use super::input::{File, PieceSource, Standing, read_piece};
use super::order::{Piece, Placed};
use super::repeats::{latest, repeated};
use super::tally::Recount;
use super::target::Target;

pub fn check(source: &Tables, schema: &Target, groups: &[Placed]) -> Result<()> {
    check_mixtures(source, schema, groups)?;
    check_corrections(source, schema, groups)
}

fn new_edges(groups: &[Placed]) -> impl Iterator<Item = (&Piece, &PieceSource, &File)> {
    let all = groups.iter().flat_map(Placed::pieces);
    let new = all.filter(|(_, it)| it.standing == Standing::New && it.contents.is_of_edges());
    new.filter_map(|(piece, from)| Some((piece, from, from.file.as_ref()?)))
}

/// Looks for all the edges of a deleted piece in the new files. Those with ids or times are left to the graph to find.
fn check_mixtures(source: &Tables, schema: &Target, groups: &[Placed]) -> Result<()> {
    let deleted = groups.iter().flat_map(|it| &it.group.pieces).filter(|it| it.is_gone);
    let bare = deleted.flat_map(|it| &it.sketch).filter(|it| !it.has_ids && schema.timed.is_none());
    let tallies = Vec::from_iter(bare.flat_map(|it| &it.marks));
    let none = Recount::of(tallies.iter().copied());
    let mut so_far = none.clone();
    for (_, from, file) in new_edges(groups).filter(|_| !tallies.is_empty()) {
        let mut own = none.clone();
        read_piece(source, from, schema, |edge| {
            [&mut own, &mut so_far].into_iter().for_each(|it| it.add(edge.mark()));
        })?;
        if tallies.iter().any(|it| own.has_all(it) || so_far.has_all(it)) {
            return Err(repeated(file));
        }
    }
    Ok(())
}

/// Compares each new file with the last one that had its name. A correction leaves most rows as they are, or else
/// some columns.
fn check_corrections(source: &Tables, schema: &Target, groups: &[Placed]) -> Result<()> {
    let mut namesakes = HashMap::<_, Vec<&Sketch>>::new();
    for piece in groups.iter().flat_map(|it| &it.group.pieces).filter(|it| it.is_gone) {
        let sketches = namesakes.entry(piece.tag).or_default();
        sketches.retain(|_| !piece.begins_file);
        sketches.extend(&piece.sketch);
    }
    for (piece, from, file) in new_edges(groups).filter(|it| it.0.begins_file) {
        let Some(old) = namesakes.get(&piece.tag) else { continue };
        let (latest, mut late) = (latest(schema, groups), 0);
        let old_marks = || old.iter().flat_map(|it| &it.marks);
        let old_ends = || old.iter().flat_map(|it| &it.ends);
        let old_ids = || old.iter().flat_map(|it| &it.ids);
        let (mut marks, mut ends) = (Recount::of(old_marks()), Recount::of(old_ends()));
        let mut ids = Recount::of(old_ids());
        read_piece(source, from, schema, |edge| {
            marks.add(edge.mark());
            ends.add(edge.ends());
            edge.id_and_ends().into_iter().for_each(|it| ids.add(it));
            late += u64::from(latest.is_past(&edge));
        })?;
        // The same accounts may pay each other again, under new ids or later, if with a few stragglers.
        let may_be_old = match from.contents.has_times {
            true => 4 * late >= from.contents.records,
            false => !from.contents.has_ids(),
        };
        ensure!(
            !old_marks().any(|it| marks.has_most(it))
                && !old_ids().any(|it| ids.has_most(it))
                && !old_ends().any(|it| may_be_old && ends.has_most(it)),
            "nothing was written: {} looks like a correction of the file that had its name. That one's edges are \
             in the graph and cannot be changed, so these would be added to them. Take them out of it. If it is a \
             new file, give it a name that no file has had",
            file.name
        );
    }
    Ok(())
}
