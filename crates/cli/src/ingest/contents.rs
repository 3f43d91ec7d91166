//! What an ingest remembers of a file's records, so that it knows them again under any name.

use shoal_client::Time;
use shoal_types::mix;

use super::record::{Digests, Record};
use super::tally::{FEW_EDGES, Tally};

/// A file with no more records than this is small.
pub const FEW_RECORDS: u64 = 1000;

/// A few of a piece's records, by which it is recognised among others and in any order.
#[derive(Clone, Default)]
pub struct Sketch {
    /// The [hashes](Record::hash) of its [samples](Contents::samples), each once.
    pub samples: Vec<u64>,
    pub is_of_edges: bool,
    /// Whether its edges have ids, and not all the same one.
    pub has_ids: bool,
    /// A tally of its edges' [marks](Record::mark), if it has more than a few.
    pub marks: Option<Tally>,
    /// The same for their [ends](Record::ends), unless those are their marks.
    pub ends: Option<Tally>,
    /// The same for their [ids with their ends](Record::id_and_ends), if their marks have times too.
    pub ids: Option<Tally>,
}

shoal_wire::message! { Sketch { 1: samples, 3: is_of_edges, 4: has_ids, 5: marks, 6: ends, 70: ids } }

/// A summary of some consecutive records.
#[derive(Default)]
pub struct Contents {
    pub records: u64,
    pub digest: u64,
    /// The same as earlier releases made it. It differs only for removals whose times they did not read.
    pub partial_digest: u64,
    /// A digest of when they became known, if the input says so of any. `digest` has never covered that.
    pub arrivals: Option<u64>,
    /// The sum of their hashes, which does not depend on their order.
    pub sum: u64,
    /// How many of them differ from the one before.
    pub changes: u64,
    /// Whether any of them has a time.
    pub has_times: bool,
    /// Whether any has none, and does not say when it became known either.
    pub lacks_times: bool,
    /// The least of their times.
    pub earliest: Option<Time>,
    /// The first record and the two with the least hashes, each with its hash.
    picked: Vec<(u64, Record)>,
    last: Option<(u64, Record)>,
    ids_differ: bool,
    marks: Tally,
    ends: Tally,
    ids: Tally,
}

impl Contents {
    pub fn add(&mut self, hash: u64, record: Record, digests: Digests) {
        self.records += 1;
        self.has_times |= record.time().is_some();
        self.lacks_times |= record.known_at().is_none();
        self.earliest = self.earliest.into_iter().chain(record.time()).min();
        self.digest = digests.of_file(&record, self.digest);
        self.partial_digest = digests.partial(&record, self.partial_digest);
        if let Some(time) = record.arrival() {
            let before = self.arrivals.unwrap_or(0) ^ self.records;
            self.arrivals = Some(mix(mix(before) ^ time as u64));
        }
        self.sum = self.sum.wrapping_add(hash);
        self.changes += u64::from(!self.ends_with(hash));
        self.ids_differ |= self.picked.first().is_some_and(|it| it.1.e_id() != record.e_id());
        if self.picked.get(2).is_none_or(|it| hash < it.0)
            && self.picked.iter().all(|it| it.0 != hash)
        {
            self.picked.truncate(2);
            self.picked.push((hash, record.clone()));
            self.picked[1..].sort_by_key(|it| it.0);
        }
        self.marks.add(record.mark());
        self.ends.add(record.ends());
        record.id_and_ends().into_iter().for_each(|it| self.ids.add(it));
        self.last = Some((hash, record));
    }

    pub fn ends_with(&self, hash: u64) -> bool {
        self.last.as_ref().is_some_and(|it| it.0 == hash)
    }

    /// The first record, two that their hashes choose, and the last, each with its hash.
    pub fn samples(&self) -> impl Iterator<Item = &(u64, Record)> {
        let last = self.last.iter().filter(|last| self.picked.iter().all(|it| it.0 != last.0));
        self.picked.iter().chain(last)
    }

    pub fn is_of_edges(&self) -> bool {
        matches!(self.last, Some((_, Record::Edge { .. })))
    }

    /// See [`Sketch::has_ids`].
    pub fn has_ids(&self) -> bool {
        self.ids_differ || (self.records == 1 && self.picked[0].1.e_id().is_some())
    }

    /// Whether a healthy feed may send these very records again. It may send any rows again, and a few bare edges.
    pub fn may_recur(&self) -> bool {
        let are_few = self.changes <= FEW_EDGES && self.records <= FEW_RECORDS;
        !self.is_of_edges() || (are_few && !self.has_times && !self.has_ids())
    }

    pub fn sketch(&self) -> Option<Sketch> {
        (self.records > 0).then(|| Sketch {
            samples: self.samples().map(|it| it.0).collect(),
            is_of_edges: self.is_of_edges(),
            has_ids: self.has_ids(),
            marks: self.marks.if_useful().filter(|_| self.is_of_edges()),
            ends: self.ends.if_useful().filter(|it| self.is_of_edges() && *it != self.marks),
            ids: self.ids.if_useful().filter(|_| self.has_times && self.has_ids()),
        })
    }
}
