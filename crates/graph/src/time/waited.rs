//! What has waited for the clock, on disk.
//!
//! An [entry](crate::time::ahead) or a [row](crate::time::waitlist) that the clock has reached is in its table, and only the
//! epochs at which it waited still need it as it was. That is a retention time's worth of writes, which need not fit
//! in memory. So from format 14 on, each checkpoint moves it to a file. A view of such an epoch *recalls* from those
//! files what waited then, which the catalog's limits on what is ahead keep small.
//!
//! A file is a series of [`Record`]s. Each has a *piece* of what one epoch set aside for one table, and its clock is
//! the latest time in that piece. A file is deleted once no readable epoch needs it.

use std::path::Path;

use super::moved::{Cover, Moved};
use super::tables::TimeTables;
use crate::disk::folder::{FileEntry, Kind};
use crate::record::Record;
use crate::{Damage, Epoch, Manifest, Time};

/// The files as readers find them. None is deleted while a reader holds it.
pub(crate) struct Files {
    /// See [`Moved::clock`].
    pub clock: Time,
    pub all: Vec<(FileEntry, Cover)>,
}

impl Files {
    pub fn of(dir: &Path, manifest: &Manifest) -> Result<Self, Damage> {
        let Some(Moved { clock, files }) = &manifest.layout.waited else {
            return Ok(Self { clock: Time::MIN, all: Vec::new() });
        };
        let entries = || manifest.files_of(Kind::Waited);
        if !entries().map(FileEntry::set).eq(files.iter().map(|it| it.0)) {
            return Err(Damage::new(dir, "its files of what has waited do not agree"));
        }
        Ok(Self {
            clock: *clock,
            all: entries().cloned().zip(files.iter().map(|it| it.1)).collect(),
        })
    }

    /// The files that an epoch with this clock may need.
    pub fn needed_at(&self, epoch: Epoch, clock: Time) -> impl Iterator<Item = &FileEntry> {
        let all = if clock < self.clock { &self.all[..] } else { &[] };
        all.iter().filter(move |(_, it)| it.first <= epoch && clock < it.latest).map(|it| &it.0)
    }
}

/// What leaves the memory of one type's tables as the clock moves over `span`. A record is `None` if that memory is damaged.
pub(crate) fn records(
    tables: &TimeTables,
    span: [Time; 2],
) -> impl Iterator<Item = Option<Record>> {
    let entries = tables.ahead.iter().flat_map(move |(table, ahead)| {
        ahead.leaving(span).map(move |piece| {
            let (epoch, latest, entries) = piece?;
            let mut record = Record::new(epoch, latest);
            record.lists[table].ahead = entries.into();
            Some(record)
        })
    });
    entries.chain(tables.waiting.iter().flat_map(move |(table, waiting)| {
        waiting.leaving(span).map(move |piece| {
            let (epoch, latest, changes) = piece?;
            let mut record = Record::new(epoch, latest);
            record.waiting[table] = changes.into();
            Some(record)
        })
    }))
}
