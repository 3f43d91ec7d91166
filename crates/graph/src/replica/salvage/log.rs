//! The union of the sound files of several replicas' logs.
//!
//! Replicas that keep their nodes in the same slots log the same record for an epoch. The union is whole for
//! the epochs that its files [span](super::spans).

use std::collections::BTreeMap;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::Remains;
use super::spans::Spans;
use crate::disk::folder::{FileEntry, Kind};
use crate::disk::log::{LogFile, Record};
use crate::{Epoch, StoreError};

pub(super) struct Log<'a> {
    records: BTreeMap<Epoch, Found<'a>>,
    pub spans: Spans,
}

#[derive(Clone, Copy)]
struct Found<'a> {
    weight: u64,
    digest: u64,
    /// The replica and the file that have it.
    from: &'a Remains,
    file: &'a FileEntry,
}

impl<'a> Log<'a> {
    /// Finds the records up to the epoch `last`.
    pub fn survey(replicas: &[&'a Remains], last: Epoch) -> Result<Self, StoreError> {
        let (mut records, mut spans) = (BTreeMap::new(), Spans::default());
        for &from in replicas {
            spans.add_files(from, Kind::Log, from.manifest.lists.oldest().epoch);
            for file in from.sound.iter().filter(|file| file.is(Kind::Log)) {
                let mut first = file.set().epoch;
                LogFile::read(&from.dir, file)?.replay(&Mutex::default(), |record| {
                    first = first.min(record.epoch);
                    let (weight, digest) = (record.weight(), xxh3_64(&record.encode()));
                    let found = Found { weight, digest, from, file };
                    record.epoch > last
                        || records.entry(record.epoch).or_insert(found).digest == digest
                })?;
                // The first file may also have records that the replica itself no longer needs.
                spans.add(Epoch(first.0.saturating_sub(1)), file.set().epoch);
            }
        }
        Ok(Self { records, spans })
    }

    /// Adds the records that it lacks from `other`, up to the epoch `last`. They may name other slots.
    pub fn fill_from(&mut self, other: &Self, last: Epoch) {
        for (&epoch, &found) in other.records.range(..=last) {
            self.records.entry(epoch).or_insert(found);
        }
        self.spans.add_all(&other.spans, last);
    }

    pub fn weight_after(&self, epoch: Epoch) -> u64 {
        self.records.range(epoch.next()..).map(|(_, found)| found.weight).sum()
    }

    /// Calls `each` with the records after `epoch` in order, and with the replica that each is from.
    pub fn replay_after(
        &self,
        epoch: Epoch,
        mut each: impl FnMut(&'a Remains, &Record) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let records = Vec::from_iter(self.records.range(epoch.next()..));
        for run in records.chunk_by(|(_, one), (_, next)| std::ptr::eq(one.file, next.file)) {
            let (epochs, mut result) = (*run[0].0..=*run[run.len() - 1].0, Ok(()));
            let Found { from, file, .. } = *run[0].1;
            LogFile::read(&from.dir, file)?.replay(&Mutex::default(), |record| {
                if result.is_ok() && epochs.contains(&record.epoch) {
                    result = each(from, record);
                }
                true
            })?;
            result?;
        }
        Ok(())
    }
}
