//! The time at which each node was created, in a graph with times.
//!
//! It is [`Time::MIN`] for a node that has always been there, as one is that was imported without a time. A table
//! of only such nodes takes no memory and no file.

use std::sync::atomic::AtomicU64;

use super::checked::CheckedWords;
use crate::Time;
use crate::disk::folder::{FileEntry, FileWriter};
use crate::error::StoreError;

const RUN_SLOTS: u32 = 4096;

#[derive(Default)]
pub(crate) struct Created(
    pub(super) CheckedWords,
    /// The same word for the latest time that each run of [`RUN_SLOTS`] has had.
    pub(super) CheckedWords,
);

impl Created {
    pub fn get(&self, slot: u32) -> Time {
        self.0.get(slot.into()) as Time ^ Time::MIN
    }

    /// Where a slot's time is. This does not read it.
    pub fn word(&self, slot: u32) -> Option<&AtomicU64> {
        self.0.words.resident().word(slot.into())
    }

    /// Whether a node may have been created after a time. This seldom misses the cache.
    #[inline(always)]
    pub fn may_be_after(&self, slot: u32, time: Time) -> bool {
        self.1.get((slot / RUN_SLOTS).into()) as Time ^ Time::MIN > time
    }

    pub(super) fn set(&self, slot: u32, time: Time) {
        if time != self.get(slot) {
            if !self.may_be_after(slot, time) {
                self.1.set((slot / RUN_SLOTS).into(), (time ^ Time::MIN) as u64);
            }
            self.0.set(slot.into(), (time ^ Time::MIN) as u64);
        }
    }
}

/// Writes the times of consecutive slots, up to the last that is not [`Time::MIN`].
pub(crate) struct CreatedWriter {
    file: FileWriter,
    unwritten: u32,
}

impl CreatedWriter {
    pub fn new(file: FileWriter) -> Self {
        Self { file, unwritten: 0 }
    }

    pub fn push(&mut self, time: Time) -> Result<(), StoreError> {
        if time == Time::MIN {
            self.unwritten += 1;
            return Ok(());
        }
        let mut times = (0..std::mem::take(&mut self.unwritten)).map(|_| Time::MIN).chain([time]);
        times.try_for_each(|time| self.file.write(&time.to_le_bytes()))
    }

    pub fn finish(self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        self.file.finish(files)
    }
}
