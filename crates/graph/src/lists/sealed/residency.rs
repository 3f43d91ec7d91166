//! Chooses the segments that are kept in memory whole, when not all fit.
//!
//! Loading a segment costs a tenth of what reading its pages one by one does, and its readers then need no look-up. So
//! a segment is *busy*, and worth loading, once a good share of its pages is being asked for. Those that are busy
//! for the newest graph come first, and then those with most reads for their size. The segment after one that is busy
//! for the past counts as busy too, so a reader that goes slice by slice finds it loaded.
//!
//! Reads of the slices that have been announced make no segment busy, since they get [excerpts](super::slices).

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::segment::{Reader, Segment};
use super::shelf::Shelf;
use crate::outlooks::overlap;
use crate::{PAGE_BYTES, Time};

/// For each kind of [`Reader`] and for announced reads, the share of its heat that a segment keeps each half second.
const FADING: [f64; 3] = [0.97, 0.75, 0.97];
const ANNOUNCED: usize = 2;
/// A segment is busy if it has this much heat for each page.
const BUSY: f64 = 1.0 / 16.0;
/// A segment counts as having this share of the heat of the one before.
const AHEAD: f64 = 1.0 / 8.0;
/// A segment takes the place of one in memory only if it has this many times the heat.
const INERTIA: f64 = 4.0;
/// This share of the memory is left for single pages, and as much again is not loaded into, since the limit wavers.
const SPARE_SHARE: u64 = 12;

/// A segment, and its claim on memory.
pub(crate) struct Claim<'a> {
    pub segment: &'a Segment,
    /// The reader for whom it is busy, if any.
    pub busy_for: Option<Reader>,
    /// Its heat for each page.
    heat: f64,
}

impl Claim<'_> {
    pub fn bytes(&self) -> u64 {
        self.segment.stored.memory_bytes()
    }
}

/// Adds the latest reads to the heat of a shelf's segments, and returns their number. Some times have been `announced`.
pub(crate) fn fade(shelf: &Shelf, announced: &[Range<Time>]) -> u64 {
    let of_segment = |segment @ Segment { stored, .. }: &Segment| {
        let ([newest, past], mut heat) =
            (stored.reads.each_ref().map(|it| it.swap(0, Relaxed)), stored.heat.lock());
        let is_announced = announced.iter().any(|it| !overlap(it, &segment.times()).is_empty());
        let reads = if is_announced { [newest, 0, past] } else { [newest, past, 0] };
        *heat = std::array::from_fn(|at| FADING[at] * heat[at] + reads[at] as f64);
        newest + past
    };
    shelf.segments.iter().map(of_segment).sum()
}

/// Whether a cursor that makes this `share` of a shelf's announced reads keeps so many `bytes` of it busy.
pub(crate) fn is_worth_loading(shelf: &Shelf, share: f64, bytes: u64) -> bool {
    let heat: f64 = shelf.segments.iter().map(|it| it.stored.heat.lock()[ANNOUNCED]).sum();
    share * heat >= BUSY * (bytes / PAGE_BYTES as u64).max(1) as f64
}

/// Gives a new segment the heat of the one that was last before it.
pub(crate) fn inherit(old: &Segment, new: &Segment) {
    let growth = new.stored.entry.bytes as f64 / old.stored.entry.bytes as f64;
    *new.stored.heat.lock() = old.stored.heat.lock().map(|heat| heat * growth);
}

pub(crate) fn claims(shelf: &Shelf) -> impl Iterator<Item = Claim<'_>> {
    shelf.segments.iter().scan(0.0, |last, segment| {
        let pages = (segment.stored.entry.bytes / PAGE_BYTES as u64) as f64;
        let [newest, past, _] = segment.stored.heat.lock().map(|heat| heat / pages);
        let before: f64 = std::mem::replace(last, past);
        let busy = [(newest, Reader::Newest), (past.max(before), Reader::Past)];
        let busy_for = busy.into_iter().find(|it| it.0 >= BUSY).map(|it| it.1);
        Some(Claim { segment, busy_for, heat: newest + past.max(AHEAD * before) })
    })
}

/// The memory with which segments of so many `bytes` are loaded.
pub(crate) fn room_for(bytes: u64) -> u64 {
    bytes.div_ceil(SPARE_SHARE - 2) * SPARE_SHARE
}

/// Keeps the claims that `limit` bytes can meet, the strongest first.
pub(crate) fn choose(claims: &mut Vec<Claim>, limit: u64) {
    let all_fit = claims.iter().map(Claim::bytes).sum::<u64>() <= limit;
    claims.sort_by_cached_key(|Claim { segment, busy_for, heat }| {
        let heat = heat * if segment.memory().is_some() { INERTIA } else { 1.0 };
        std::cmp::Reverse((*busy_for == Some(Reader::Newest), heat.to_bits(), segment.format.last))
    });
    let (spare, mut taken) = (limit / SPARE_SHARE, 0);
    claims.retain(|claim| {
        let room = match claim.segment.memory() {
            _ if all_fit => limit,
            Some(_) => limit - spare,
            None if claim.busy_for.is_some() => limit - 2 * spare,
            None => 0,
        };
        let fits = taken + claim.bytes() <= room;
        taken += if fits { claim.bytes() } else { 0 };
        fits
    });
}
