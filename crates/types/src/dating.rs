//! Decides from when a row or an edge holds. The write, the replicas, the import and the ingest all ask here.
//!
//! In these timelines the clock is at 20 before the write, `e` is an edge, and `A` and `B` are rows of one node.
//!
//! ```text
//! time                           10   20   30   40   50
//!
//! A has the row_time 30                    A------------>   A time that was given holds,
//! A has the row_time 10          .    A----------------->   but nothing changes before the clock.
//!
//! A has no time, and the edges             e         e      It may reflect any of them,
//!   its node exists                                  A-->   so it holds from the last.
//!   its node is new                        A---------A-->   A new node also begins with it.
//! A has no time, and no edges         A----------------->   It gets the latest time so far.
//! e, then A, then e in a sequence          e         e      Only the records before it count.
//!                                          A------------>
//!
//! Feed a gives a new node B                     B------->   Both are ahead of the clock. Whichever comes
//! Feed b gives it an edge                  e                first, the node exists from its earliest record,
//!   together                               0----B------->   and has zeros until its row.
//! ```
//!
//! A graph with feeds takes no record without a time, so the speed of a feed never dates one. A write's gateway works
//! out what the write itself says ([`date_records`]), the catalog adds what it knew at the commit ([`Dating`]), and
//! every replica then calls [`Dating::holds_from`].

use std::iter::repeat;

use serde::{Deserialize, Serialize};

use crate::{Time, Timed, Unfit};

/// What the catalog knew when it committed a write, from which every replica dates that write's records alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dating {
    /// The graph's clock just before the write.
    pub clock: Time,
    /// The latest time that the graph had been given.
    pub latest: Time,
    /// Whether feeds were declared.
    pub has_feeds: bool,
    /// Where the clock would have been if no other feed had been slower than the writer. From format 14 on.
    pub reached: Option<Time>,
}

impl Dating {
    /// From when a record holds. `time` and `follows_latest` are what its write [says](date_records).
    pub fn holds_from(&self, time: Time, follows_latest: bool) -> Time {
        let time = if follows_latest || time == Time::MIN { time.max(self.latest) } else { time };
        known_at(time, self.clock)
    }
}

/// When a record of this `time` became known, if it `arrived` at another. [`Time::MIN`] stands for none in both.
#[inline]
pub fn known_at(time: Time, arrived: Time) -> Time {
    time.max(arrived)
}

/// The same for the `known_at` that a file or a line `gives`. If it `is_bare_number` beside a timestamp, nothing shows its
/// unit, and an earlier one is probably in a coarser unit. Raising that would let reads see the record too soon.
pub fn read_known_at(time: Time, given: Time, is_bare_number: bool) -> Result<Time, Unfit> {
    if is_bare_number && Time::MIN < given && given < time {
        let problem = "known_at is a number, and is before the record's timestamp".into();
        return Err(Unfit { problem, remedy: "Write both in the same way" });
    }
    Ok(known_at(time, given))
}

/// Stands for the time of an edge whose relation has none. Such an edge is before no row, and keeps its ends from
/// ever being idle.
pub const TIMELESS: Time = Time::MAX;

/// A removal that is ahead of the clock, as an export keeps it. It takes the earlier edges that are written until the clock reaches it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RemovalAhead {
    /// When it became known.
    pub known_at: Time,
    /// The integer id of one end, which may be no node yet.
    pub src: i64,
    /// The same for the other.
    pub dst: i64,
    /// The id that an edge must have, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub e_id: Option<i64>,
    /// The same for its time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time: Option<Time>,
}

/// What dates the records that have no time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Undated {
    /// They may reflect any of the edges beside them, and get the time of the last.
    ByEdges(Time),
    /// They get the latest time that the graph has been given, and at least this one.
    ByLatest(Time),
}

impl Undated {
    /// For the records that are written together with edges and rows of these times.
    pub fn beside(edges: &[Time], rows: &[Time]) -> Self {
        let last = |times: &[Time]| times.iter().copied().filter(|&it| Timed::is_valid(it)).max();
        last(edges).map_or_else(|| Self::ByLatest(last(rows).unwrap_or(Time::MIN)), Self::ByEdges)
    }
}

/// Gives a time to each of a write's edges and rows that has no [valid](Timed::is_valid) one. In a sequence, for which
/// `edges_before` is set, only the records before it count. Returns whether those records follow the graph's latest time.
pub fn date_records(edges: &mut [Time], rows: &mut [Time], edges_before: Option<&[u32]>) -> bool {
    let undated =
        edges_before.map_or_else(|| Undated::beside(edges, rows), |_| Undated::ByLatest(Time::MIN));
    let (Undated::ByEdges(mut date) | Undated::ByLatest(mut date)) = undated;
    for time in in_order(edges, rows, edges_before.unwrap_or_default()) {
        if !Timed::is_valid(*time) {
            *time = date;
        } else if edges_before.is_some() {
            date = date.max(*time);
        }
    }
    matches!(undated, Undated::ByLatest(_))
}

/// A write's edges and rows in the order that `edges_before` gives them. Rows that it lacks come before any further edge.
pub fn in_order<T>(
    edges: impl IntoIterator<Item = T>,
    rows: impl IntoIterator<Item = T>,
    edges_before: &[u32],
) -> impl Iterator<Item = T> {
    let mut edges = (0..).zip(edges).peekable();
    let mut rows = edges_before.iter().copied().chain(repeat(0)).zip(rows).peekable();
    std::iter::from_fn(move || {
        let next_edge = edges.peek().map_or(u32::MAX, |it| it.0);
        rows.next_if(|row| row.0 <= next_edge).or_else(|| edges.next()).map(|it| it.1)
    })
}
