//! What the catalog tells a backup, and what a restore tells the catalog.
//!
//! A backup reads the log of epochs in [`Page`]s. While one does, the members keep a [`Note`] beside each epoch's
//! record, with what mirrors never learn, such as the bookmarks that it moved. The log also waits for the backup,
//! but only for [`PATIENCE`], and not if a server is short of memory. So a backup that falls behind never holds up a
//! write. It finds a gap, and starts again from the replicas' files.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::history::Mark;
use shoal_types::{Epoch, NodeId, Position, Schema};

use crate::clock::Clock;
pub use crate::keys::{Key, LIFETIME as KEY_LIFETIME};
use crate::{EpochRecord, Time};

/// How long the log keeps an epoch for a backup, and how long it remembers a backup that has fallen silent.
pub const PATIENCE: Duration = Duration::from_secs(60);
const MOST_FOLLOWERS: usize = 64;

/// A backup's request for a [`Page`].
#[derive(Clone, Debug, PartialEq)]
pub struct PageRequest {
    /// A random number for the process that asks.
    pub follower: u64,
    /// Epochs that the backup holds. The request is refused unless the graph has had the same.
    pub seen: Vec<Mark>,
    /// Without this, the page has no epochs but the [whole](Page::whole) newest one.
    pub after: Option<Epoch>,
    /// The backup no longer needs the log up to here.
    pub stored: Epoch,
    /// What can be restored by now.
    pub saved: Option<Saved>,
}
shoal_wire::message! { PageRequest { 1: follower, 2: seen, 3: after, 4: stored, 5: saved } }

/// A graph's newest backup.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Saved {
    /// The last epoch that it can restore.
    pub epoch: Epoch,
    /// It has every write that was acknowledged before this catalog time.
    pub at: Time,
    /// Whether it is meant to keep up with the writes.
    pub follows: bool,
}
shoal_wire::message! { Saved { 1: epoch, 2: at, 3: follows } }

/// Some consecutive epochs, and the graph as it was when they were read.
#[derive(Clone, Debug, PartialEq)]
pub struct Page {
    /// The catalog's revision when it was read.
    pub revision: u64,
    /// Its last epoch.
    pub through: Mark,
    /// No later epoch was committed before this catalog time.
    pub at: Time,
    /// Whether its last epoch was the newest.
    pub is_newest: bool,
    /// Whether another graph had taken this one's name.
    pub is_swapped_out: bool,
    /// The newest schema.
    pub schema: Schema,
    /// The oldest retained epoch.
    pub horizon: Epoch,
    /// The pins.
    pub pins: BTreeMap<String, Epoch>,
    pub(crate) pin_owners: BTreeMap<String, u64>,
    /// See [`Erasures::named`](crate::Erasures::named).
    pub(crate) erased_strings: Vec<(Epoch, Arc<Vec<NodeId>>)>,
    pub(crate) clock: Option<Clock>,
    /// Its epochs, oldest first.
    pub epochs: Vec<(Arc<EpochRecord>, Note)>,
    /// The keys of their writes.
    pub keys: Vec<Key>,
    /// If it was asked for, the sum of all notes up to its last epoch.
    pub whole: Option<Note>,
}
shoal_wire::message! {
    Page {
        1: revision, 2: through, 3: at, 4: is_newest, 5: is_swapped_out, 6: schema, 7: horizon, 8: pins,
        9: clock, 10: epochs, 11: keys, 12: whole, 13: pin_owners, 14: erased_strings
    }
}

/// The catalog's counters after an epoch, and the bookmarks, feeds and row numbers that the epoch changed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Note {
    /// The place of the last write.
    pub position: Position,
    /// An empty value stands for a bookmark that was deleted.
    pub bookmarks: BTreeMap<String, Vec<u8>>,
    /// The graph's clock, and the latest time that had been written.
    pub clock: Option<(shoal_types::Time, shoal_types::Time)>,
    /// How far each feed has got, if it has written.
    pub feeds: BTreeMap<String, shoal_types::Time>,
    /// Without these, a restored graph counts its nodes and edges as an import does.
    pub counts: Option<Counts>,
}
shoal_wire::message! { Note { 1: position, 2: bookmarks, 3: clock, 4: counts, 5: feeds } }

/// How many nodes, edges and row numbers a graph has ever been given.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Counts {
    pub(crate) nodes: u64,
    pub(crate) edges: u64,
    /// By their places in the [`Register`](crate::births::Register).
    pub(crate) rows: BTreeMap<u32, u64>,
}
shoal_wire::message! { Counts { 1: nodes, 2: edges, 3: rows } }

impl Note {
    /// Adds the note of the next epoch.
    pub fn add(&mut self, next: Self) {
        (self.position, self.clock) = (next.position, next.clock);
        self.bookmarks.extend(next.bookmarks);
        self.feeds.extend(next.feeds);
        if let Some((own, next)) = self.counts.as_mut().zip(next.counts) {
            (own.nodes, own.edges) = (next.nodes, next.edges);
            own.rows.extend(next.rows);
        }
    }
}

/// How a restored graph differs from an imported one.
#[derive(Clone, Debug, PartialEq)]
pub struct Resumption {
    /// Its first epoch, which its files are at.
    pub epoch: Epoch,
    /// The oldest epoch that its files retain.
    pub horizon: Epoch,
    /// Its pins.
    pub pins: BTreeMap<String, Epoch>,
    pub(crate) pin_owners: BTreeMap<String, u64>,
    /// See [`Erasures::named`](crate::Erasures::named).
    pub(crate) erased_strings: Vec<(Epoch, Arc<Vec<NodeId>>)>,
    pub(crate) clock: Option<Clock>,
    pub(crate) position: Position,
    pub(crate) counts: Option<Counts>,
}
shoal_wire::message! {
    Resumption {
        1: epoch, 2: horizon, 3: pins, 4: clock, 5: position, 6: counts, 7: pin_owners, 8: erased_strings
    }
}

impl Page {
    /// Whether both have the same pins and feeds, which can change without an epoch.
    pub fn has_settings_of(&self, other: &Self) -> bool {
        self.pins == other.pins
            && self.clock.as_ref().map(Clock::settings) == other.clock.as_ref().map(Clock::settings)
    }

    /// How to go on from an epoch that is no later than this page's last, given the sum of the notes up to it.
    pub fn resumption(&self, epoch: Epoch, note: &Note) -> Resumption {
        let clock = self.clock.clone().zip(note.clock);
        let pins = self.pins.iter().filter(|it| *it.1 <= epoch);
        Resumption {
            epoch,
            horizon: self.horizon.min(epoch),
            pins: pins.map(|(name, &at)| (name.clone(), at)).collect(),
            clock: clock.map(|(later, times)| later.rewound(times, &note.feeds)),
            pin_owners: self.pin_owners.clone(),
            erased_strings: self
                .erased_strings
                .iter()
                .filter(|it| it.0 <= epoch)
                .cloned()
                .collect(),
            position: note.position,
            counts: note.counts.clone(),
        }
    }
}

/// The backups that are reading a graph's log.
#[derive(Clone, Default)]
pub(crate) struct Followers {
    /// For each, the epoch that it has stored, and when it last asked.
    heard: BTreeMap<u64, (Epoch, Time)>,
    /// The notes of the newest epochs.
    pub notes: VecDeque<Note>,
}
shoal_wire::message! { Followers { 1: heard, 2: notes } }

impl Followers {
    pub fn hear(&mut self, follower: u64, stored: Epoch, now: Time) {
        if self.heard.len() < MOST_FOLLOWERS || self.heard.contains_key(&follower) {
            self.heard.insert(follower, (stored, now));
        }
    }

    /// The epoch after which some backup needs the log, if any is running.
    pub fn stored(&self) -> Option<Epoch> {
        self.heard.values().map(|it| it.0).min()
    }

    /// Forgets the silent backups, and all notes but those of the epochs that the log has.
    pub fn expire(&mut self, now: Time, logged: usize) {
        self.heard.retain(|_, it| now.since(it.1) <= PATIENCE);
        let kept = if self.heard.is_empty() { 0 } else { logged };
        self.notes.drain(..self.notes.len().saturating_sub(kept));
    }
}
