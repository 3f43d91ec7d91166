//! What the manifest says of a partition's lists and nodes.
//!
//! The *log* here is the replica's own, and not the catalog's. It has a record of what each epoch
//! changed in the lists and nodes. Each stripe, and the files that hold the nodes, include the log up
//! to some epoch, and the later records are replayed when the replica is opened.

use super::folder::FileSetName;
use crate::lists::begins_bucket;
use crate::lists::count::EntryCount;
use crate::lists::stripe::StripeLayout;
use crate::retention::Retention;
use crate::{Epoch, Schema, Time};

/// How much a partition has been given, up to some epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    /// How many slots have ever been used.
    pub slots: u32,
    /// The entries that were imported or written, including those that have left the window.
    pub entries: EntryCount,
    /// The cost of replaying every record that the log has ever had, counted in neighbor entries. It
    /// only grows, so it serves as a position in the log. In a graph with times, replicas may differ in it.
    pub logged: u64,
}

/// How much of the log a stripe, or the files of nodes, already include.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Progress {
    pub epoch: Epoch,
    /// [`Totals::logged`] at that epoch.
    pub logged: u64,
    /// The graph's clock at that epoch. No entry that is written later has an earlier time.
    pub clock: Time,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ListsLayout {
    /// How many nodes the import gave the partition.
    pub imported: u32,
    /// The totals at the manifest's epoch.
    pub totals: Totals,
    /// The entries that compaction has found to have left the window.
    pub expired: EntryCount,
    /// The epochs that the files can answer for.
    pub kept: Retention,
    /// The size that stripes are meant to have.
    pub stripe_bytes: u64,
    /// The stripes in order of slot, each with how much of the log it includes.
    pub stripes: Vec<(StripeLayout, Progress)>,
    /// How much of the log the files of nodes include.
    pub nodes: Progress,
    /// Idle nodes have been dropped up to this time. A node that was last active before it is kept only
    /// if a pinned epoch needs it.
    pub dropped_before: Time,
}

impl ListsLayout {
    /// The point of the log that every stripe and the files of nodes have reached. Older records are no
    /// longer needed.
    pub fn oldest(&self) -> Progress {
        let stripes = self.stripes.iter().map(|(_, progress)| *progress);
        stripes.chain([self.nodes]).min_by_key(|it| (it.epoch, it.logged)).unwrap_or(self.nodes)
    }

    /// Whether the numbers agree well enough that nothing computed from them overflows.
    pub fn is_sound(&self, epoch: Epoch) -> bool {
        let is_past =
            |progress: &Progress| progress.epoch <= epoch && progress.logged <= self.totals.logged;
        let mut end = 0;
        let follows = |(index, (stripe, progress)): (usize, &(StripeLayout, Progress))| {
            let FileSetName { epoch: made, .. } = stripe.files;
            let first =
                std::mem::replace(&mut end, u64::from(stripe.first) + u64::from(stripe.nodes));
            first == stripe.first.into()
                && (index == 0) == (first == 0)
                && begins_bucket(stripe.first)
                && (stripe.nodes > 0 || self.stripes.len() == 1)
                && (1..=8).contains(&stripe.width)
                && stripe.kept.is_sound()
                && stripe.kept.horizon() <= self.kept.horizon()
                && made <= progress.epoch
                && is_past(progress)
        };
        !self.stripes.is_empty()
            && self.stripes.iter().enumerate().all(follows)
            && end <= self.totals.slots.into()
            && (self.imported..=Schema::MAX_PARTITION_NODES).contains(&self.totals.slots)
            && self.totals.logged < 1 << 60
            && self.stripe_bytes > 0
            && self.kept.is_sound()
            && self.kept.horizon() <= epoch
            && is_past(&self.nodes)
    }
}
