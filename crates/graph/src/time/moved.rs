//! How much of what has [waited](super::waited) for the clock is on disk, and which epochs need each file.

use crate::disk::folder::FileSetName;
use crate::nodes::timeline::Timeline;
use crate::retention::Retention;
use crate::{Epoch, Time};

/// What the manifest says of the files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Moved {
    /// Whatever [leaves](leaving) memory by this clock is in the files, or is needed by no epoch.
    pub clock: Time,
    /// Oldest first.
    pub files: Vec<(FileSetName, Cover)>,
}

/// An epoch may need a file if it is not before `first`, and its clock is before `latest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cover {
    pub first: Epoch,
    pub latest: Time,
}
shoal_wire::message! {
    Moved { 1: clock, 2: files }
    Cover { 1: first, 2: latest }
}

impl Cover {
    pub fn is_needed(self, kept: &Retention, timeline: &Timeline) -> bool {
        timeline.at(kept.first_from(self.first)).clock < self.latest
    }

    pub fn and(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), latest: self.latest.max(other.latest) }
    }
}
