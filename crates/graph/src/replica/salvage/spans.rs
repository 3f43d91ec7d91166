//! Proves that sound files hold every change of some epochs.
//!
//! A checkpoint adds a file to the log and a run to the archive, and names them after its epoch. Such a file
//! has all the changes since the one before it. So a manifest tells which epochs each of them answers for.

use super::Remains;
use crate::Epoch;
use crate::disk::folder::Kind;

/// Runs of epochs whose changes are all at hand. Each is given as the epoch before its first, and its last.
#[derive(Default)]
pub(super) struct Spans(Vec<(Epoch, Epoch)>);

impl Spans {
    pub fn add(&mut self, after: Epoch, last: Epoch) {
        self.0.insert(self.0.partition_point(|span| span.0 < after), (after, last));
    }

    /// Adds a replica's sound files of a kind. Its first file must have every change after the epoch `after`.
    pub fn add_files(&mut self, of: &Remains, kind: Kind, mut after: Epoch) {
        for file in of.manifest.files_of(kind) {
            if of.sound.contains(file) {
                self.add(after, file.set().epoch);
            }
            after = after.max(file.set().epoch);
        }
        // A checkpoint writes no file if nothing has changed.
        self.add(after, of.manifest.epoch);
    }

    /// Adds the epochs of `other` up to `last`.
    pub fn add_all(&mut self, other: &Self, last: Epoch) {
        other.0.iter().for_each(|span| self.add(span.0, span.1.min(last)));
    }

    /// The last epoch up to which they have every one after `after`.
    pub fn reach(&self, after: Epoch) -> Epoch {
        let extend = |end: Epoch, span: &(_, _)| if span.0 <= end { end.max(span.1) } else { end };
        self.0.iter().fold(after, extend)
    }

    /// Whether they have every epoch after `after` and up to `last`.
    pub fn cover(&self, after: Epoch, last: Epoch) -> bool {
        self.reach(after) >= last
    }
}
