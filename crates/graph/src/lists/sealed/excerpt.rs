//! A copy in memory of a shelf's entries in one range of times, for the jobs that have announced those.
//!
//! A segment spans about a week of a busy shelf and months of a quiet one, and a window begins and ends within
//! segments. An *excerpt* has only the days that are needed. It is itself a [`Shelf`], whose segments are *trimmed* to
//! those days and whose index has their positions. So a read whose times it covers takes it in place of the whole
//! shelf, and goes on as usual. It finds the same entries in the same order.
//!
//! ```text
//! the shelf, on disk   |-- segment 4 --|-- segment 5 --|-- segment 6 --|
//! an excerpt                      [ 4 ][------ 5 ------][ 6 ]
//! a day later                       [4][------ 5 ------][-- 6 --]    4 is copied, 5 shared, and 6 read again
//! ```

use std::ops::Range;
use std::sync::Arc;

use super::format::Format;
use super::segment::{Scan, Segment};
use super::shelf::{Excerpt, Shelf, Start};
use crate::disk::loaded::Loaded;
use crate::outlooks::{covers, overlap};
use crate::{StoreError, Time};

impl Excerpt {
    /// Takes what it can from the memory of the shelf and of its excerpts, and reads the rest.
    pub fn of(shelf: &Shelf, times: Range<Time>) -> Result<Self, StoreError> {
        let (mut segments, mut columns) = (Vec::new(), Vec::new());
        for (at, wanted) in parts(shelf, &times) {
            let (from, at) = source(shelf, at, &wanted);
            let (segment, starts) = part(from, at, &wanted, shelf.layout.nodes)?;
            segments.push(segment);
            columns.push(starts);
        }
        let rows = shelf.layout.nodes as usize + 1;
        let index = Loaded::filled(rows * columns.len() * size_of::<Start>(), |bytes| {
            let starts = (0..rows).flat_map(|row| columns.iter().map(move |it| it[row]));
            bytes
                .as_chunks_mut()
                .0
                .iter_mut()
                .zip(starts)
                .for_each(|(to, it)| *to = it.to_le_bytes());
        });
        let index = index.map_err(StoreError::at("an excerpt of neighbor lists".as_ref()))?;
        Ok(Self { times, shelf: Arc::new(shelf.with_segments(segments, index)) })
    }

    /// Exactly how much new memory an excerpt of these times takes. It may read a few pages.
    pub fn count_new_bytes(shelf: &Shelf, times: &Range<Time>) -> Result<u64, StoreError> {
        parts(shelf, times)
            .try_for_each(|(at, wanted)| shelf.segments[at].count_within(&wanted))?;
        Ok(Self::bytes_of(shelf, times)[1])
    }

    /// About how much memory an excerpt of these times takes, and how much of that it cannot share with what is there.
    pub fn bytes_of(shelf: &Shelf, times: &Range<Time>) -> [u64; 2] {
        let column = (u64::from(shelf.layout.nodes) + 1) * size_of::<Start>() as u64;
        parts(shelf, times).fold([0; 2], |[all, new], (at, wanted)| {
            let (from, at) = source(shelf, at, &wanted);
            let segment = &from.segments[at];
            let is_shared = segment.memory().is_some() && segment.times() == wanted;
            let bytes = segment.bytes_within(&wanted);
            [all + bytes + column, new + column + if is_shared { 0 } else { bytes }]
        })
    }
}

/// The segments of a shelf that have some of these times, each with those.
pub(super) fn parts(
    shelf: &Shelf,
    times: &Range<Time>,
) -> impl Iterator<Item = (usize, Range<Time>)> {
    let parts = shelf.segments.iter().map(|it| overlap(&it.times(), times));
    parts.enumerate().filter(|it| !it.1.is_empty())
}

/// The best place from which to take these times of a shelf's segment: an excerpt that has them, or else the shelf.
fn source<'a>(shelf: &'a Shelf, at: usize, wanted: &Range<Time>) -> (&'a Shelf, usize) {
    let id = shelf.segments[at].stored.id;
    let has = |it: &Segment| it.stored.id == id && covers(&it.times(), wanted);
    let mut excerpts = shelf.excerpts.iter().map(|it| &*it.shelf);
    excerpts.find_map(|it| Some((it, it.segments.iter().position(has)?))).unwrap_or((shelf, at))
}

/// A segment in memory with only the `wanted` times, and where the run of each of so many `nodes` begins in it.
fn part(
    from: &Shelf,
    at: usize,
    wanted: &Range<Time>,
    nodes: u32,
) -> Result<(Segment, Vec<u32>), StoreError> {
    let (segment, ends) = (&from.segments[at], (1..=nodes).map(|node| from.start(node, at)));
    if segment.times() == *wanted {
        let memory = segment.memory().cloned().map_or_else(|| segment.stored.load(), Ok)?;
        return Ok((segment.trimmed(wanted, memory), [0].into_iter().chain(ends).collect()));
    }
    let (format, mut starts, mut scan) = (&segment.format, vec![0], Scan::checked(segment)?);
    let copy = |bytes: &mut [u8]| {
        let (mut position, mut count) = (0, 0);
        for end in ends {
            while position < end {
                let (page, in_page) = scan.entries_from(position)?;
                let (all, times) = (in_page.min(end - position), format.times(page));
                let before = |time| count_while(all, |it| times.get(it.into()) < time);
                let kept = before(wanted.start)..before(wanted.end);
                count = append(
                    format,
                    bytes,
                    count,
                    &page[kept.start as usize * format.stride()..],
                    kept.len() as u32,
                );
                position += all;
            }
            starts.push(count);
        }
        Ok(format.bytes(count.into()) as usize)
    };
    let sizes = [segment.bytes_within(wanted), segment.bytes_within(&segment.times())];
    let memory = Loaded::filled_up_to(sizes.map(|it| it as usize), &segment.stored.path(), copy)?;
    let memory = segment.stored.with_sums(memory, starts[starts.len() - 1].into())?;
    Ok((segment.trimmed(wanted, memory), starts))
}

/// How many of the numbers below `end` pass a test that only the first do.
fn count_while(end: u32, test: impl Fn(u32) -> bool) -> u32 {
    let (mut low, mut high) = (0, end);
    while low < high {
        let middle = u32::midpoint(low, high);
        (low, high) = if test(middle) { (middle + 1, high) } else { (low, middle) };
    }
    low
}

/// Copies so many `entries` into pages that have `count` so far, and returns the new count.
fn append(
    format: &Format,
    pages: &mut [u8],
    mut count: u32,
    mut entries: &[u8],
    mut left: u32,
) -> u32 {
    while left > 0 {
        let (page, index) = format.place(count);
        let some = left.min(format.page_entries - index);
        let (to, bytes) = (format.offset(page, index), some as usize * format.stride());
        pages[to..to + bytes].copy_from_slice(&entries[..bytes]);
        (count, entries, left) = (count + some, &entries[bytes..], left - some);
    }
    count
}
