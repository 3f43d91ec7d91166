//! The part of a [proof](super::proof) that says whether a copy had a feed's records later than its original did.
//!
//! A late record becomes known at the clock, so the same records can give a copy another past. There are three ways to that:
//!
//! | in the copy | noted in |
//! | --- | --- |
//! | a feed was idle, and the clock went on without it | [`overtaken`] |
//! | a writer was late before it was declared as a feed | [`LATE_WRITERS`], and from then on [`Declared`] |
//! | either happened in a graph between the two | [`LATE_COPIES`] |

use shoal_protocol::bookmarks::{
    LATE_COPIES, LATE_WRITERS, LATEST_WRITER, OVERTAKEN_PREFIX, PARENT, Parent, digest_of_name,
    overtaken,
};
use shoal_protocol::limits::MAX_NAME_BYTES;
use shoal_protocol::version::Level;
use shoal_types::{GraphId, Time};

use super::Catalog;
use crate::Commit;
use crate::clock::Declared;

/// The bytes of each graph in [`LATE_COPIES`].
const COPY_BYTES: usize = 16;

/// How a feed may have been late in an heir, and not in its original.
pub(super) enum Lateness {
    Idle,
    Undeclared,
    InEarlierCopy,
}

/// The two numbers of a bookmark, or of one item in it.
fn pair(value: &[u8]) -> Option<[Time; 2]> {
    let (&[first, second], []) = value.as_chunks() else { return None };
    Some([first, second].map(Time::from_le_bytes))
}

fn bytes(pair: [Time; 2]) -> Vec<u8> {
    pair.map(Time::to_le_bytes).concat()
}

impl Catalog {
    /// Notes whether a write is late. Call it before the write has moved the clock or [`LATEST_WRITER`].
    pub(super) fn note_lateness(&mut self, commit: &Commit) {
        let is_copy = !self.bookmarks.get(PARENT).is_empty();
        let (Some(writer), Some(times), Some(clock)) = (commit.feed(), commit.times, &self.clock)
        else {
            return;
        };
        if !is_copy || times.earliest >= clock.now() {
            return;
        }
        // As far as the parent's clock had come without the writer, its records are late in both graphs alike.
        let (now, exported) = (clock.now(), self.first_clock());
        if let Some(passed) = clock.has_overtaken(writer, times.earliest) {
            let name = overtaken(writer);
            let [earliest, excused] =
                pair(self.bookmarks.get(&name)).unwrap_or([Time::MAX, Time::MIN]);
            let excused = excused.max(passed).max(exported);
            let earliest = if excused < now { earliest.min(times.earliest) } else { earliest };
            self.bookmarks.set(&name, bytes([earliest, excused]));
        } else if !clock.is_feed(writer)
            && exported < now
            && self.bookmarks.get(LATEST_WRITER) != digest_of_name(writer).to_le_bytes()
        {
            let earliest = pair(self.bookmarks.get(LATE_WRITERS)).map_or(Time::MAX, |it| it[0]);
            self.bookmarks.set(LATE_WRITERS, bytes([earliest.min(times.earliest), now]));
        }
    }

    fn first_clock(&self) -> Time {
        self.state.schema().and_then(|it| it.timed).map_or(Time::MIN, |it| it.first_clock)
    }

    /// What a feed that is declared now remembers.
    pub(super) fn declaration(&self) -> Option<Declared> {
        let clock = self.clock_time().filter(|_| self.state.layout.has(Level::WHOLE_RECORDS))?;
        Some(Declared {
            clock,
            late_writers: pair(self.bookmarks.get(LATE_WRITERS)).map(Into::into),
        })
    }

    /// The value of [`LATE_COPIES`] for a copy of this graph, whose id is `own`.
    pub(super) fn late_copies_with(&self, own: GraphId) -> Vec<u8> {
        let notes = self.bookmarks.entries().filter(|it| it.0.starts_with(OVERTAKEN_PREFIX));
        let undeclared =
            self.clock.iter().flat_map(|it| it.feeds()).filter_map(|it| {
                it.2?.late_writers.filter(|&(_, clock)| clock > self.first_clock())
            });
        let times = notes.filter_map(|it| Some(pair(it.1)?[0])).chain(undeclared.map(|it| it.0));
        let mut all = self.bookmarks.get(LATE_COPIES).to_vec();
        let earliest = times.min().filter(|&it| it < Time::MAX);
        all.extend(earliest.into_iter().flat_map(|it| bytes([own.0.cast_signed(), it])));
        all.split_off(all.len().saturating_sub(MAX_NAME_BYTES / COPY_BYTES * COPY_BYTES))
    }

    /// Makes a restored graph's notes those of its `original`, as an export would.
    pub(super) fn inherit_lateness(&mut self, original: GraphId) {
        let copies = self.late_copies_with(original);
        if !copies.is_empty() && self.state.layout.has(Level::WHOLE_RECORDS) {
            let names = self.bookmarks.entries().map(|it| it.0.clone());
            for name in Vec::from_iter(names.filter(|it| it.starts_with(OVERTAKEN_PREFIX))) {
                self.bookmarks.remove(&name);
            }
            self.bookmarks.set(LATE_COPIES, copies);
        }
    }

    fn late_copies(&self) -> impl Iterator<Item = (GraphId, Time)> {
        let all = self.bookmarks.get(LATE_COPIES).chunks(COPY_BYTES).filter_map(pair);
        all.map(|[graph, time]| (GraphId(graph.cast_unsigned()), time))
    }

    /// A feed that may have been late in a younger `heir`, with a time which it has reached here.
    pub(super) fn feed_late_in(&self, heir: &Self) -> Option<(String, Lateness)> {
        let (clock, heirs) = (self.clock.as_ref()?, heir.clock.as_ref()?);
        let is_shared = |graph| graph == self.id() || self.late_copies().any(|it| it.0 == graph);
        let in_copies = heir.late_copies().filter(|it| !is_shared(it.0)).map(|it| it.1).min();
        // An heir inherits this graph's own note. One further down may have added to it before its export.
        let is_child =
            Parent::decode(heir.bookmarks.get(PARENT)).is_some_and(|it| it.0 == self.id());
        let own = pair(self.bookmarks.get(LATE_WRITERS)).map_or(Time::MIN, |it| it[1]);
        let inherited = if is_child { heir.first_clock() } else { own.min(heir.first_clock()) };
        clock.feeds().filter(|_| self.begun < heir.begun).find_map(|(name, reached, declared)| {
            let as_idle = pair(heir.bookmarks.get(&overtaken(name))).map(|it| it[0]);
            // Until it was declared here, nothing kept it from being late here too.
            let excused = declared.map_or(Time::MIN, |it| it.clock).max(inherited);
            let undeclared = heirs.declaration_of(name).and_then(|it| it.late_writers);
            let undeclared = undeclared.filter(|it| it.1 > excused).map(|it| it.0);
            let ways = [
                (as_idle, Lateness::Idle),
                (undeclared, Lateness::Undeclared),
                (in_copies, Lateness::InEarlierCopy),
            ];
            let found = ways.into_iter().find(|it| it.0.is_some() && it.0 <= reached);
            found.map(|it| (name.to_owned(), it.1))
        })
    }
}
