//! Chooses the [excerpts](super::excerpt) for the slices of time that have been announced.
//!
//! Memory goes first to each cursor's present slices with their window, then to the next slices. The segment in which those
//! end is read again whenever they move on, unless the excerpt already reaches further. So more slices of it come
//! next, one at a time for all shelves, and last the rest of the segments. It goes shelf by shelf, so a
//! slice that needs a tenth more than there is reads only some of its lists from the disk. A shelf gets nothing unless
//! the cursor really reads it here.

use std::ops::Range;

use super::excerpt::parts;
use super::residency::is_worth_loading;
use super::shelf::{Excerpt, Shelf};
use crate::Time;
use crate::outlooks::{Announced, merged, overlap};

/// An excerpt reaches up to this many slices beyond the next. With the first, it is made half as often.
const SLICES_BEYOND: i64 = 3;

/// What one shelf should have in memory.
#[derive(Clone, Default)]
pub(crate) struct Choice {
    /// The times that reads need.
    pub needed: Vec<Range<Time>>,
    /// Those of its excerpts, which take in the needed ones.
    pub excerpts: Vec<Range<Time>>,
    bytes: u64,
}

/// The sealed times that a cursor's draws need now, and next. Without a window there is no end to those.
pub(crate) fn times_of(shelf: &Shelf, announced: &Announced) -> [Range<Time>; 2] {
    let sealed =
        shelf.segments.first().map_or(Time::MAX, |it| it.format.first)..shelf.layout.through;
    [&announced.cursor.now, &announced.cursor.next].map(|times| match announced.window {
        Some(window @ 0..) if !times.is_empty() => {
            let times = times.start.saturating_sub(window)..times.end;
            // A read may begin before the first segment or end after the last, and needs nothing sealed there.
            if overlap(&times, &sealed).is_empty() { 0..0 } else { times }
        }
        _ => 0..0,
    })
}

/// Divides `limit` bytes among some shelves, each of which comes with its relation's cursors. It also returns what has
/// been spent after each of the four rounds.
///
/// A slice of which nothing is in memory must fit within the `lower` limit. So a limit that wavers does not have the
/// same lists loaded and dropped in turn.
pub(crate) fn choose(
    shelves: &[(&Shelf, &[Announced])],
    [lower, limit]: [u64; 2],
) -> (Vec<Choice>, [u64; 4]) {
    let (mut choices, mut taken) = (vec![Choice::default(); shelves.len()], 0);
    let mut admit = |choice: &mut Choice, shelf: &Shelf, times: Range<Time>, limit: u64| {
        let excerpts = merged(choice.excerpts.iter().cloned().chain([times]));
        let bytes: u64 = excerpts.iter().map(|it| Excerpt::bytes_of(shelf, it)[0]).sum();
        let all = taken - choice.bytes + bytes;
        if all <= limit {
            (taken, choice.bytes, choice.excerpts) = (all, bytes, excerpts);
        }
        all <= limit
    };
    let total = |choices: &[Choice]| choices.iter().map(|it| it.bytes).sum();
    let mut wanted = Vec::new();
    for (at, (shelf, cursors)) in shelves.iter().enumerate() {
        for (rank, cursor) in cursors.iter().enumerate() {
            let mut times = times_of(shelf, cursor);
            // Without its next slice, it would read everything from the disk for a while after each move.
            if let [both] = &merged(times.clone())[..]
                && cursor.is_quick
            {
                times[0] = both.clone();
            }
            if is_worth_loading(shelf, cursor.share, Excerpt::bytes_of(shelf, &times[0])[0]) {
                let Range { start, end } = cursor.cursor.next;
                wanted.push((cursor.is_stale, rank, end.saturating_sub(start), at, times));
            }
        }
    }
    wanted.sort_by_key(|it| (it.0, it.1, it.3));
    let mut spent = [0; 4];
    for round in 0..2 {
        wanted.retain(|(.., at, times)| {
            let shelf = shelves[*at].0;
            let is_held = shelf.excerpts.iter().any(|it| !overlap(&it.times, &times[0]).is_empty());
            admit(
                &mut choices[*at],
                shelf,
                times[round].clone(),
                if is_held { limit } else { lower },
            )
        });
        spent[round] = total(&choices);
    }
    choices.iter_mut().for_each(|choice| choice.needed = choice.excerpts.clone());
    // This leaves a margin, so that a passing fall in the limit takes nothing.
    let limit = limit - limit / 8;
    for slices in 1..=SLICES_BEYOND {
        for &(.., length, at, [_, ref next]) in &wanted {
            let shelf = shelves[at].0;
            if let Some((last, _)) = parts(shelf, next).last() {
                let end = next.end.saturating_add(length.saturating_mul(slices));
                let end = end.min(shelf.segments[last].times().end);
                admit(&mut choices[at], shelf, next.start..end.max(next.end), limit);
            }
        }
    }
    spent[2] = total(&choices);
    for (choice, (shelf, _)) in choices.iter_mut().zip(shelves) {
        for times in choice.needed.clone() {
            let whole = parts(shelf, &times).map(|(at, _)| shelf.segments[at].times());
            whole.for_each(|it| _ = admit(choice, shelf, it, limit));
        }
    }
    spent[3] = total(&choices);
    (choices, spent)
}
