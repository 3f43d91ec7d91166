//! Decides which step of compaction is due.
//!
//! The stripes and the table of nodes are rewritten one after another, and one *round* rewrites them
//! all. Each rewrite is a *step*. The steps are spread evenly over the writes, at such a rate that a
//! large partition grows by a fourteenth during a round. So about fifteen entries are rewritten for
//! each new one, the tails hold a twenty-eighth of the entries on average, and opening a replica
//! replays no more than one round's writes from its log. A small partition may grow by more during a
//! round, because its tails cost little.
//!
//! A stripe is also rewritten when much of it has left the window, or was needed only by a pin that has
//! been removed.

use std::ops::Range;

use super::Replica;
use crate::disk::layout::Progress;
use crate::lists::stripe::entry_bytes;
use crate::lists::tails::{MOST_ENTRIES, MOST_EPOCHS};
use crate::retention::Retention;
use crate::state::State;
use crate::{Epoch, Time};

/// During one round, a large partition grows by its size divided by this.
const LARGE_SHARE: u64 = 14;
/// A small partition grows by its size divided by this, but by no more than `SMALL_TAIL_BYTES` on disk.
const SMALL_SHARE: u64 = 4;
const SMALL_TAIL_BYTES: u64 = 64 << 20;

/// A round lasts for at least this many written entries, since a shorter one would not be worth its
/// fsyncs.
const LEAST_ROUND: u64 = 1 << 19;

/// A server that is short of memory does not wait for a round. It takes a step once the partition has
/// grown by its size divided by this, and by at least `LEAST_EARLY_BYTES` on disk.
const EARLY_SHARE: u64 = 32;
const LEAST_EARLY_BYTES: u64 = 1 << 20;

/// If compaction falls this many rounds behind, applying waits until it has taken a step.
const MOST_ROUNDS: u64 = 3;

/// Entries that have left the window are not removed at once. Their stripe is due once the window of
/// the oldest retained epoch has moved past them by its length divided by this.
const BUSY_SLACK: i64 = 3;
/// The same divisor for a graph whose clock has not moved for the whole retention time.
const QUIET_SLACK: i64 = 8;

/// A checkpoint is wanted once this much is in memory only.
const UNSAVED_BYTES: u64 = 16 << 20;

/// One piece of compaction. It is safe on any replica of the partition, even one that has other files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Work {
    /// Merging the tails of a stripe.
    Stripes {
        /// One of its slots.
        slot: u32,
    },
    /// Saving the nodes, and dropping the idle ones.
    Nodes,
    /// Copying the rows that are still needed out of some files.
    Rows {
        /// Their names.
        files: Vec<String>,
    },
    /// Sealing the old versions of rows, and deleting the sealed steps that have left the window.
    Seal {
        /// The end of the last step to seal.
        through: Time,
    },
    /// Merging the oldest stripe of archived string ids.
    Strings,
}
shoal_wire::oneof! { Work { 1: Stripes { 1: slot }, 2: Nodes, 3: Rows { 1: files }, 4: Strings, 9: Seal { 1: through } } }

impl Replica {
    /// Whether a checkpoint would free a useful amount of memory or disk. Rows are pruned only once a
    /// checkpoint has recorded that their epochs have expired.
    pub fn wants_checkpoint(&self) -> bool {
        let manifest = self.manifest.load();
        let kept = manifest.lists.kept.narrowed(&self.wanted.load(), manifest.epoch);
        self.unsaved_bytes() >= UNSAVED_BYTES
            || (kept != manifest.lists.kept
                && self.rows.awaits_expiry(&kept, &|it| self.horizon_at(it)))
    }

    /// The work on the lists or the nodes that is due. If memory is short, so is any that would free much of it.
    pub fn due_merge(&self, is_memory_short: bool) -> Option<Work> {
        self.schedule(|it| it.due().or_else(|| it.early().filter(|_| is_memory_short)))
    }

    /// The work on the rows or the archived strings that is due.
    pub fn due_rewrite(&self) -> Option<Work> {
        self.rows_to_rewrite(false).or_else(|| self.due_strings()).or_else(|| self.due_sealing())
    }

    /// Whether merging is so late that the tails take too much memory, and applying should wait for it.
    pub fn is_merge_overdue(&self) -> bool {
        self.schedule(|it| it.since(it.oldest().progress) > MOST_ROUNDS * it.round())
    }

    /// About how much some work writes.
    pub(super) fn bytes_of(&self, work: &Work) -> u64 {
        let (state, manifest) = (self.state.load(), self.manifest.load());
        match work {
            Work::Stripes { slot } => {
                let bytes = |at: usize| {
                    state.lists.stripes[at].stripe.bytes
                        + state.filled[at].entries * entry_bytes(&self.schema, 4)
                };
                Schedule::new(&state, &self.wanted.load()).run_from(*slot).map(bytes).sum()
            }
            Work::Nodes => state.nodes.saved_bytes(),
            Work::Rows { files } => {
                manifest.files.iter().filter(|it| files.contains(&it.name)).map(|it| it.bytes).sum()
            }
            Work::Seal { through } => self.rows.sealing_bytes(*through),
            Work::Strings => manifest.lists.stripe_bytes.min(manifest.bytes()),
        }
    }

    pub(super) fn schedule<T>(&self, ask: impl FnOnce(&Schedule) -> T) -> T {
        let state = self.state.load_full();
        ask(&Schedule::new(&state, &self.wanted.load()))
    }
}

pub(super) struct Schedule<'a> {
    state: &'a State,
    wanted: &'a Retention,
}

/// One participant in a round of compaction: a stripe, or the table of nodes.
#[derive(Clone, Copy)]
struct Turn {
    /// Which stripe, or none for the nodes.
    stripe: Option<usize>,
    progress: Progress,
    /// What rewriting it costs, in units of one entry.
    size: u64,
}

impl<'a> Schedule<'a> {
    pub fn new(state: &'a State, wanted: &'a Retention) -> Self {
        Self { state, wanted }
    }

    pub fn due(&self) -> Option<Work> {
        self.full(self.state.applied, 4).or_else(|| self.in_turn()).or_else(|| self.expired())
    }

    /// A step that would free a useful amount of memory, although it may not be due.
    pub fn early(&self) -> Option<Work> {
        let (oldest, size) = (self.oldest(), self.turns().map(|turn| turn.size).sum::<u64>());
        let least = LEAST_EARLY_BYTES / entry_bytes(&self.state.schema, 4);
        (self.since(oldest.progress) >= least.max(size / EARLY_SHARE))
            .then(|| self.step(oldest.stripe))
    }

    /// A step without which the entries of `epoch` cannot be applied.
    pub fn required(&self, epoch: Epoch) -> Option<Work> {
        self.full(epoch, 1)
    }

    /// The first slot after the stripes that are merged together with this slot, if there is one.
    pub fn slot_after(&self, slot: u32) -> Option<u32> {
        self.state.lists.stripes.get(self.run_from(slot).end).map(|next| next.stripe.layout.first)
    }

    /// Finds a stripe whose tails have used at least `1 / share` of the entries or epochs that they
    /// have room for.
    fn full(&self, epoch: Epoch, share: u64) -> Option<Work> {
        let mut stripes = self.state.lists.stripes.iter().zip(&*self.state.filled);
        let full = stripes.position(|(live, filled)| {
            live.tails.stamp(epoch) >= MOST_EPOCHS / share || filled.entries > MOST_ENTRIES / share
        });
        full.map(|stripe| self.step(Some(stripe)))
    }

    fn in_turn(&self) -> Option<Work> {
        let (oldest, round) = (self.oldest(), self.round());
        let since_last = self.turns().map(|turn| self.since(turn.progress)).min()?;
        let share = oldest.size as f64 / self.turns().map(|turn| turn.size).sum::<u64>() as f64;
        // The stripe or table that was rewritten longest ago goes next. It is due once its own share of
        // a round has been written since the last step, or a whole round since it was last rewritten.
        let is_due = since_last as f64 >= (round as f64 * share).max(LEAST_ROUND as f64)
            || self.since(oldest.progress) >= round;
        is_due.then(|| self.step(oldest.stripe))
    }

    fn expired(&self) -> Option<Work> {
        let State { schema, layout, nodes, applied, filled, .. } = self.state;
        let window = schema.timed?.window?;
        let horizon = |epoch: Epoch| schema.horizon(nodes.timeline.clock_by(epoch));
        let horizon_of_oldest = horizon(self.wanted.horizon().min(*applied));
        let slack = if horizon_of_oldest == horizon(*applied) { QUIET_SLACK } else { BUSY_SLACK };
        let is_old = |time: Time| time.saturating_add(window / slack) < horizon_of_oldest;
        let stripe =
            layout.stripes.iter().zip(&**filled).position(|((stripe, progress), filled)| {
                is_old(stripe.oldest)
                    || (filled.entries > 0 && is_old(progress.clock))
                    || stripe.held.iter().any(|&(pin, _)| !self.wanted.holds(pin))
            });
        let has_idle = nodes.drops_idle && is_old(layout.dropped_before);
        (stripe.is_some() || has_idle).then(|| self.step(stripe))
    }

    /// How much is written during a round, in units of one entry.
    fn round(&self) -> u64 {
        let size: u64 = self.turns().map(|turn| turn.size).sum();
        let small = SMALL_TAIL_BYTES / entry_bytes(&self.state.schema, 4);
        (size / LARGE_SHARE).max((size / SMALL_SHARE).min(small)).max(LEAST_ROUND)
    }

    fn since(&self, progress: Progress) -> u64 {
        self.state.totals.logged - progress.logged
    }

    fn oldest(&self) -> Turn {
        self.turns().min_by_key(|turn| turn.progress.logged).expect("the nodes always take turns")
    }

    fn turns(&self) -> impl Iterator<Item = Turn> {
        let State { schema, lists, layout, nodes, .. } = self.state;
        let size = |bytes: u64| 1 + bytes / entry_bytes(schema, 4);
        let stripes = lists.stripes.iter().zip(&layout.stripes).enumerate();
        let stripes = stripes.map(move |(index, (live, &(_, progress)))| Turn {
            stripe: Some(index),
            progress,
            size: size(live.stripe.bytes),
        });
        stripes.chain([Turn {
            stripe: None,
            progress: layout.nodes,
            size: size(nodes.saved_bytes()),
        }])
    }

    fn step(&self, stripe: Option<usize>) -> Work {
        stripe.map_or(Work::Nodes, |at| Work::Stripes {
            slot: self.state.lists.stripes[at].stripe.layout.first,
        })
    }

    /// The stripe of a slot, with those after it that are small enough to be joined to it.
    pub fn run_from(&self, slot: u32) -> Range<usize> {
        let (first, mut bytes) = (self.state.lists.index_of(slot), 0);
        let small = self.state.lists.stripes[first..].iter().take_while(|live| {
            bytes += live.stripe.bytes;
            bytes < self.state.layout.stripe_bytes
        });
        first..first + small.count().max(1)
    }
}
