//! The backups that are reading a graph's log, and the notes that are kept for them.

use std::collections::{BTreeMap, VecDeque};

use shoal_types::Epoch;

use super::{Note, PATIENCE};
use crate::{Time, retention};

const MOST_FOLLOWERS: usize = 64;
const SERIALS_PER_ENTRY: u64 = 256;
/// What a backup that has ended has stored. It is remembered for a while, since an earlier request may still arrive.
const ENDED: Epoch = Epoch(u64::MAX);

#[derive(Clone, Default)]
pub(crate) struct Followers {
    /// For each, the epoch that it has stored, and when it last asked.
    heard: BTreeMap<u64, (Epoch, Time)>,
    /// The store of each that is meant to run for ever. The log waits for those while they are silent.
    stores: BTreeMap<u64, String>,
    /// The notes of the newest epochs, without a gap. There are none while no backup is running.
    notes: VecDeque<Note>,
    /// The sum of all notes, or just the last serial number while there are none.
    sum: Note,
}
shoal_wire::message! { Followers { 1: heard, 2: notes, 3: sum, 420: stores } }

impl Followers {
    pub fn hear(&mut self, follower: u64, stored: Option<Epoch>, newest: Epoch, now: Time) {
        let known = self.heard.get(&follower).map(|&(stored, _)| stored);
        let stored = stored.or(known).map_or(newest, |it| it.min(newest));
        if known.map_or(self.heard.len() < MOST_FOLLOWERS, |it| it != ENDED) {
            self.heard.insert(follower, (stored, now));
        }
    }

    /// Notes that a backup follows, and has taken over this store from any that did before.
    pub fn give_store(&mut self, follower: u64, store: &str) {
        self.stores.retain(|_, own| own != store);
        self.stores.insert(follower, store.into());
    }

    /// Notes that a backup needs no more.
    pub fn end(&mut self, follower: u64) {
        self.heard.entry(follower).and_modify(|it| it.0 = ENDED);
    }

    /// Forgets the backups that have ended, if they leave no room for another.
    pub fn make_room(&mut self) {
        if self.heard.len() >= MOST_FOLLOWERS {
            self.heard.retain(|_, it| it.0 != ENDED);
        }
    }

    /// The epoch after which some backup needs the log, if any is running.
    pub fn stored(&self) -> Option<Epoch> {
        self.heard.values().map(|&(stored, _)| stored).filter(|&it| it != ENDED).min()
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
        self.heard.retain(|follower, &mut (stored, at)| {
            let is_awaited = stored >= base && self.stores.contains_key(follower);
            now.since(at) <= if is_awaited { retention::PATIENCE } else { PATIENCE }
        });
        self.stores.retain(|follower, _| self.heard.contains_key(follower));
        let first = self.stored().map_or(Epoch(u64::MAX), |stored| stored.max(base));
        self.notes.drain(..self.notes.partition_point(|it| it.epoch < first));
        if self.notes.is_empty() && self.sum.is_whole {
            self.sum = Note { serial: self.sum.serial, ..Note::default() };
        }
    }
}
