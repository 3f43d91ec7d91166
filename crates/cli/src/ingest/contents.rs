//! What an ingest remembers of a file's records, so that it knows them again under any name.

use anyhow::Result;
use shoal_import::source::Tables;
use shoal_types::mix;

use super::input::{Record, is_unreadable, read_piece};
use super::order::{FEW_RECORDS, PieceSource};
use super::target::Target;

/// So many edges without times or ids may well come again, in the same order, by chance.
pub const FEW_EDGES: u64 = 4;

/// A few of a piece's records, by which it is recognised among others and in any order.
#[derive(Clone, Default)]
pub struct Sketch {
    /// The [hashes](Record::hash) of its [samples](Contents::samples), each once.
    pub samples: Vec<u64>,
    /// The least [subject] of its records.
    pub subject: u64,
    pub is_of_edges: bool,
    /// Whether its edges have ids, and not all the same one.
    pub has_ids: bool,
    /// See [`File::birth`](super::order::File::birth).
    pub birth: Option<u32>,
}

shoal_wire::message! { Sketch { 1: samples, 2: subject, 3: is_of_edges, 4: has_ids, 5: birth } }

/// A 42-bit hash of what a record is about. It stays the same if the record's time or values are corrected.
pub fn subject(record: &Record) -> u64 {
    let ids = match *record {
        Record::Edge { src, dst, e_id, .. } => [src, dst, e_id.unwrap_or(0)],
        Record::Row { id, .. } => [id, 0, 0],
    };
    ids.into_iter().fold(1, |hash, id| mix(mix(hash) ^ id as u64)) >> 22
}

/// A summary of some consecutive records.
#[derive(Default)]
pub struct Contents {
    pub records: u64,
    pub digest: u64,
    /// The sum of their hashes, which does not depend on their order.
    pub sum: u64,
    /// How many of them differ from the one before.
    pub changes: u64,
    /// Whether any of them has a time.
    pub has_times: bool,
    /// The first record and the two with the least hashes, each with its hash.
    picked: Vec<(u64, Record)>,
    last: Option<(u64, Record)>,
    subject: Option<u64>,
    ids_differ: bool,
}

impl Contents {
    /// Reads a piece up to any record that is at fault, and returns that fault too. A file that cannot be
    /// fetched is an error, since nothing is then known of its contents.
    pub fn of(
        source: &Tables,
        piece: &PieceSource,
        schema: &Target,
    ) -> Result<(Self, Option<anyhow::Error>)> {
        let (mut contents, salt) = (Self::default(), schema.salt());
        match read_piece(source, piece, schema, |record| contents.add(record.hash(), record, salt))
        {
            Err(error) if is_unreadable(&error) => Err(error),
            read => Ok((contents, read.err())),
        }
    }

    pub fn add(&mut self, hash: u64, record: Record, salt: u64) {
        self.records += 1;
        self.has_times |= record.time().is_some();
        self.digest = record.chain(self.digest ^ salt);
        self.sum = self.sum.wrapping_add(hash);
        self.changes += u64::from(!self.ends_with(hash));
        self.subject = Some(subject(&record).min(self.subject.unwrap_or(u64::MAX)));
        self.ids_differ |= self.picked.first().is_some_and(|it| it.1.e_id() != record.e_id());
        if self.picked.get(2).is_none_or(|it| hash < it.0)
            && self.picked.iter().all(|it| it.0 != hash)
        {
            self.picked.truncate(2);
            self.picked.push((hash, record.clone()));
            self.picked[1..].sort_by_key(|it| it.0);
        }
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

    pub fn sketch(&self, birth: Option<u32>) -> Option<Sketch> {
        Some(Sketch {
            subject: self.subject?,
            samples: self.samples().map(|it| it.0).collect(),
            is_of_edges: self.is_of_edges(),
            has_ids: self.has_ids(),
            birth,
        })
    }
}
