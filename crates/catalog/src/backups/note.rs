//! All that a restored graph takes from the catalog of its original.
//!
//! Notes are made by comparing the catalog with the sum of the earlier ones, and never from commands. Of the large tables,
//! only the keys that have been [touched](super::Tracked) are compared. So a new command cannot be missed.
//! Every struct on the way is taken apart without `..`, so neither can a new field.

use shoal_protocol::bookmarks::{PARENT, writes_of};
use shoal_protocol::status::EXPORT_PIN_PREFIX;
use shoal_protocol::version::Level;
use shoal_types::{Epoch, Position, Schema};

use super::Changes;
use crate::clock::ClockNote;
use crate::keys::Known;

/// What changed in the entry that made an epoch, and after it until the next epoch. A *whole* note has the changes
/// since an empty catalog. Backups store these, so a tag must keep its meaning for ever.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Note {
    /// Of two notes, the one with the larger number is the later.
    pub serial: u64,
    /// The epoch.
    pub epoch: Epoch,
    pub(crate) is_whole: bool,
    pub(crate) counters: Counters,
    /// Set if it has changed.
    pub(crate) schema: Option<Schema>,
    /// Set if the graph has times.
    pub(crate) clock: Option<ClockNote>,
    /// The last erasure and the strings that are still to be erased, if those have changed.
    pub(crate) erased: Option<(Epoch, crate::OwedStrings)>,
    /// The erasures that are between two steps, if those have changed.
    pub(crate) unfinished: Option<Vec<crate::ErasureOrder>>,
    pub(crate) pins: Changes<String, Epoch>,
    pub(crate) bookmarks: Changes<String, Vec<u8>>,
    /// The [`Register`](crate::births::Register)'s counts, by their places.
    pub(crate) rows: Changes<u32, u64>,
    pub(crate) prolonged_keys: Changes<[u8; 16], Known>,
}
shoal_wire::message! {
    Note {
        1: serial, 2: epoch, 3: is_whole, 4: counters, 5: schema, 6: clock, 7: pins, 8: bookmarks, 9: rows,
        10: prolonged_keys, 1280: erased, 1282: unfinished
    }
}

/// What is so small that every note has it. Each is the catalog's field of that name.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Counters {
    pub format: u8,
    pub position: Position,
    pub horizon: Epoch,
    pub nodes: u64,
    pub edges: u64,
    pub dated_from: Epoch,
    pub level: Level,
    pub has_removals: bool,
}
shoal_wire::message! {
    Counters { 1: format, 2: position, 3: horizon, 4: nodes, 5: edges, 6: dated_from, 1270: has_removals, 1390: level }
}

impl Note {
    /// Adds a note of the same epoch or the next, unless this has all that it says.
    pub fn add(&mut self, later: Self) {
        if later.serial <= self.serial {
            return;
        } else if later.is_whole {
            *self = later;
            return;
        }
        let Self {
            serial,
            epoch,
            is_whole: _,
            counters,
            schema,
            clock,
            erased,
            unfinished,
            pins,
            bookmarks,
            rows,
            prolonged_keys,
        } = later;
        (self.serial, self.epoch, self.counters) = (serial, epoch, counters);
        self.schema = schema.or(self.schema.take());
        self.erased = erased.or(self.erased.take());
        self.unfinished = unfinished.or(self.unfinished.take());
        if let Some(clock) = clock {
            self.clock.get_or_insert_default().add(clock, self.is_whole);
        }
        self.pins.add(pins, self.is_whole);
        self.bookmarks.add(bookmarks, self.is_whole);
        self.rows.add(rows, self.is_whole);
        self.prolonged_keys.add(prolonged_keys, self.is_whole);
    }

    /// Whether it changes nothing in the whole note `before`.
    pub(crate) fn is_nothing_after(&self, before: &Self) -> bool {
        let (&Self { epoch, counters, .. }, serial) = (before, self.serial);
        let clock = before.clock.as_ref().map(ClockNote::unchanged);
        *self == Self { serial, epoch, counters, clock, ..Self::default() }
    }
}

/// These are for whole notes.
impl Note {
    /// The graph's schema.
    pub fn schema(&self) -> Option<&Schema> {
        self.schema.as_ref()
    }

    /// The format version that the cluster used.
    pub fn format(&self) -> u8 {
        self.counters.format
    }

    /// The level that the cluster used.
    pub fn level(&self) -> Level {
        self.counters.level
    }

    /// The last epoch that erased nodes, or zero.
    pub fn erased(&self) -> Epoch {
        self.erased.as_ref().map(|it| it.0).unwrap_or_default()
    }

    /// The oldest retained epoch.
    pub fn horizon(&self) -> Epoch {
        self.counters.horizon
    }

    /// The place of the last write.
    pub fn position(&self) -> Position {
        self.counters.position
    }

    /// The pinned epochs.
    pub fn pinned(&self) -> Vec<Epoch> {
        self.pins.clone().into_entries().map(|(_, epoch)| epoch).collect()
    }

    /// Makes it that of a new graph, whose files have the epochs from `horizon` on, and those for which `is_kept`
    /// holds. They lack a pin's epoch only if the original dropped that pin before it saved them.
    pub fn fit_to_files(&mut self, horizon: Epoch, is_kept: impl Fn(Epoch) -> bool) {
        self.counters.horizon = self.counters.horizon.max(horizon);
        self.pins.retain(|name, &epoch| !name.starts_with(EXPORT_PIN_PREFIX) && is_kept(epoch));
        // The new graph has another id, under which it would seem to have had no change since its parent's export.
        if self.schema.iter().any(|it| self.bookmarks.get(&writes_of(it.graph)).is_some()) {
            self.bookmarks.retain(|name, _| name != PARENT);
        }
    }
}
