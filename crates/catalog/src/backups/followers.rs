//! The backups that are reading a graph's log, and the notes that are kept for them.

use std::collections::{BTreeMap, VecDeque};

use shoal_types::Epoch;

use super::{Note, PATIENCE};
use crate::Time;

const MOST_FOLLOWERS: usize = 64;
const SERIALS_PER_ENTRY: u64 = 256;

#[derive(Clone, Default)]
pub(crate) struct Followers {
    /// For each, the epoch that it has stored, and when it last asked.
    heard: BTreeMap<u64, (Epoch, Time)>,
    /// The notes of the newest epochs, without a gap. There are none while no backup is running.
    notes: VecDeque<Note>,
    /// The sum of all notes, or just the last serial number while there are none.
    sum: Note,
}
shoal_wire::message! { Followers { 1: heard, 2: notes, 3: sum } }

impl Followers {
    pub fn hear(&mut self, follower: u64, stored: Option<Epoch>, newest: Epoch, now: Time) {
        let known = self.heard.get(&follower).map(|&(stored, _)| stored);
        let stored = stored.or(known).map_or(newest, |it| it.min(newest));
        if self.heard.len() < MOST_FOLLOWERS || self.heard.contains_key(&follower) {
            self.heard.insert(follower, (stored, now));
        }
    }

    /// The epoch after which some backup needs the log, if any is running.
    pub fn stored(&self) -> Option<Epoch> {
        self.heard.values().map(|&(stored, _)| stored).min()
    }

    pub fn sum(&self) -> &Note {
        &self.sum
    }

    /// Takes what has changed since the [sum](Self::sum), in the entry `revision`.
    pub fn note(&mut self, mut changes: Note, revision: u64) {
        if changes.is_nothing_after(&self.sum) {
            return;
        }
        // A mere count would go back for good if the members were put back from images.
        changes.serial = (self.sum.serial + 1).max(revision * SERIALS_PER_ENTRY);
        changes.is_whole = self.notes.is_empty();
        self.sum.add(changes.clone());
        match self.notes.back_mut().filter(|last| last.epoch == changes.epoch) {
            Some(last) => last.add(changes),
            None => self.notes.push_back(changes),
        }
    }

    /// The notes of an epoch and the later ones, if they are all here.
    pub fn notes_from(&self, epoch: Epoch) -> Option<impl Iterator<Item = &Note>> {
        let at = self.notes.binary_search_by_key(&epoch, |it| it.epoch).ok()?;
        Some(self.notes.range(at..))
    }

    /// Forgets the silent backups, and the notes that no other can ask for. `base` is that of the log.
    pub fn expire(&mut self, now: Time, base: Epoch) {
        self.heard.retain(|_, &mut (_, at)| now.since(at) <= PATIENCE);
        let first = self.stored().map_or(Epoch(u64::MAX), |stored| stored.max(base));
        self.notes.drain(..self.notes.partition_point(|it| it.epoch < first));
        if self.notes.is_empty() && self.sum.is_whole {
            self.sum = Note { serial: self.sum.serial, ..Note::default() };
        }
    }
}
