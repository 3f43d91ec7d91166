//! What the manifest says of a partition's lists and nodes.
//!
//! The *log* here is the replica's own, and not the catalog's. It has a record of what each epoch
//! changed in the lists and nodes. Each stripe, and the files that hold the nodes, include the log up
//! to some epoch, and the later records are replayed when the replica is opened.

use super::folder::FileSetName;
use crate::lists::begins_bucket;
use crate::lists::count::EntryCount;
use crate::lists::sealed::layout::ShelfLayout;
use crate::lists::stripe::StripeLayout;
use crate::nodes::ranges::{self, NodeRange};
use crate::retention::Retention;
use crate::sections::{Sections, sections};
use crate::time::moved::Moved;
use crate::{Epoch, Schema, Time};

/// How much of the log a stripe, or the files of nodes, already include.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Progress {
    pub epoch: Epoch,
    /// [`Layout::logged`] at that epoch.
    pub logged: u64,
    /// The graph's clock at that epoch. No entry that is written later has an earlier time.
    pub clock: Time,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    /// The cost of replaying every record that the log has ever had, counted in neighbor entries. It
    /// only grows, so it serves as a position in the log. In a graph with times, replicas may differ in it.
    pub logged: u64,
    /// The epochs that the files can answer for.
    pub kept: Retention,
    /// The size that stripes are meant to have.
    pub stripe_bytes: u64,
    /// For each type.
    pub nodes: Sections<NodesLayout>,
    /// For each relation.
    pub lists: Sections<ListsLayout>,
    /// How much of the log the files of nodes include, but for those of older ranges. All types are saved together.
    pub nodes_saved: Progress,
    /// From format 15 on, the nodes of a large partition are saved by [range](ranges).
    pub node_ranges: Vec<NodeRange>,
    /// Idle nodes have been dropped up to this time. A node that was last active before it is kept only
    /// if a pinned epoch needs it.
    pub dropped_before: Time,
    /// From format 14 on, the files have the [former times](crate::former) of this epoch and the later ones.
    pub saves_former_since: Option<Epoch>,
    /// From format 14 on, what has [waited](crate::time::waited) for the clock is moved to files of its own.
    pub waited: Option<Moved>,
    /// How far erased nodes have been taken out of the files, once that has been asked for.
    pub purge: Option<Purge>,
}

/// The last purge that was begun.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Purge {
    /// The files have nothing that was erased up to this epoch.
    pub done: Epoch,
    /// What that is to become.
    pub target: Epoch,
    /// The epoch at which that purge began. A file of the log that is named for a later one has nothing from before.
    pub begun: Epoch,
    /// The files before these have been checked. So have those with the serial numbers that it has `made` itself.
    pub next: FileSetName,
    pub made: Vec<u64>,
    /// No file that is written from these on has anything that was erased up to `done`.
    pub ended: FileSetName,
}
shoal_wire::message! { Purge { 1: done, 2: target, 3: next, 4: made, 5: ended, 9: begun } }

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct NodesLayout {
    /// How many nodes the import gave the partition.
    pub imported: u32,
    /// How many slots have ever been used.
    pub slots: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ListsLayout {
    /// The entries that were imported or written, including those that have left the window.
    pub entries: EntryCount,
    /// The entries that compaction has sealed, or has found to have left the window.
    pub expired: EntryCount,
    /// The stripes in order of slot, each with how much of the log it includes.
    pub stripes: Vec<(StripeLayout, Progress)>,
    /// The shelves that have ever been sealed, in order.
    pub shelves: Vec<ShelfLayout>,
}
sections!(NodesLayout, ListsLayout);

impl Layout {
    /// The point of the log that every stripe and the files of nodes have reached. Older records are no
    /// longer needed.
    pub fn oldest(&self) -> Progress {
        let stripes = self.stripes().map(|(_, progress)| *progress);
        stripes
            .chain([self.nodes_saved])
            .chain(self.node_ranges.iter().map(|range| range.progress))
            .min_by_key(|it| (it.epoch, it.logged))
            .unwrap_or(self.nodes_saved)
    }

    /// The first epoch whose [former times](crate::former) a replica knows when it has opened these files.
    pub fn former_since(&self) -> Epoch {
        self.saves_former_since.unwrap_or(self.nodes_saved.epoch)
    }

    /// The stripes of all relations.
    pub fn stripes(&self) -> impl Iterator<Item = &(StripeLayout, Progress)> {
        self.lists.values().flat_map(|lists| &lists.stripes)
    }

    /// Whether the numbers agree well enough that nothing computed from them overflows.
    pub fn is_sound(&self, epoch: Epoch, schema: &Schema) -> bool {
        let fits =
            |it: &NodesLayout| (it.imported..=Schema::MAX_PARTITION_NODES).contains(&it.slots);
        self.nodes.values().all(fits)
            && schema.relations.iter().all(|it| {
                let shelves = &self.lists[it.table].shelves;
                shelves.iter().all(|shelf| shelf.is_sound(self.nodes[it.target].slots))
                    && (shelves.is_empty() || (schema.timed.is_some() && !it.is_untimed))
                    && self.has_sound_stripes(
                        &self.lists[it.table].stripes,
                        self.nodes[it.target].slots,
                        epoch,
                    )
            })
            && self.logged < 1 << 60
            && self.stripe_bytes > 0
            && self.kept.is_sound()
            && self.kept.horizon() <= epoch
            && self.has_passed(&self.nodes_saved, epoch)
            && ranges::are_sound(self, schema)
    }

    fn has_passed(&self, progress: &Progress, epoch: Epoch) -> bool {
        progress.epoch <= epoch && progress.logged <= self.logged
    }

    fn has_sound_stripes(
        &self,
        stripes: &[(StripeLayout, Progress)],
        slots: u32,
        epoch: Epoch,
    ) -> bool {
        let mut end = 0;
        let follows = |(index, (stripe, progress)): (usize, &(StripeLayout, Progress))| {
            let FileSetName { epoch: made, .. } = stripe.files;
            let first =
                std::mem::replace(&mut end, u64::from(stripe.first) + u64::from(stripe.nodes));
            first == stripe.first.into()
                && (index == 0) == (first == 0)
                && begins_bucket(stripe.first)
                && (stripe.nodes > 0 || stripes.len() == 1)
                && (1..=8).contains(&stripe.width)
                && stripe.kept.is_sound()
                && stripe.kept.horizon() <= self.kept.horizon()
                && made <= progress.epoch
                && self.has_passed(progress, epoch)
        };
        !stripes.is_empty() && stripes.iter().enumerate().all(follows) && end <= slots.into()
    }
}
