//! Decides which step of compaction is due.
//!
//! The stripes of all relations and the tables of nodes are rewritten one after another, and one *round* rewrites them
//! all. Each rewrite is a *step*. The steps are spread evenly over the writes, at such a rate that a
//! large partition grows by a fourteenth during a round. So about fifteen entries are rewritten for
//! each new one, the tails hold a twenty-eighth of the entries on average, and opening a replica
//! replays no more than one round's writes from its log. A small partition may grow by more during a
//! round, because its tails cost little.
//!
//! A stripe is also rewritten when much of it has left the window, has been sealed, or was needed only by a pin that has
//! been removed. So is one with erased links that only earlier epochs needed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::Replica;
use super::groups::is_needed;
use super::work::Work;
use crate::disk::folder::Kind;
use crate::disk::layout::Progress;
use crate::lists::sealed::layout::{shelf_of, slots_of};
use crate::lists::stripe::entry_bytes;
use crate::lists::tails::{MOST_ENTRIES, MOST_EPOCHS};
use crate::nodes::ranges::portions;
use crate::retention::Retention;
use crate::state::{ListsState, State};
use crate::{Epoch, Schema, TableId, Time};

/// During one round, a large partition grows by its size divided by this.
const LARGE_SHARE: u64 = 14;
/// A small partition grows by its size divided by this, but by no more than `SMALL_TAIL_BYTES` on disk.
const SMALL_SHARE: u64 = 4;
const SMALL_TAIL_BYTES: u64 = 64 << 20;
/// Within those bytes, it also grows by this many entries for each sealed list, which has at least 16 on average.
const SEALED_LIST_GROWTH: u64 = 6;

/// A round lasts for at least this many written entries, since a shorter one would not be worth its
/// fsyncs.
const LEAST_ROUND: u64 = 1 << 19;

/// A server that is short of memory does not wait for a round. It takes a step once the partition has
/// grown by its size divided by this, and by at least `LEAST_EARLY_BYTES` on disk.
const EARLY_SHARE: u64 = 32;
const LEAST_EARLY_BYTES: u64 = 1 << 20;

/// A merge spends about as long on a list, even an empty one, as on this many entries.
const LIST_COST: u64 = 2;

/// If compaction falls this many rounds behind, applying waits until it has taken a step.
const MOST_ROUNDS: u64 = 3;

/// Entries that have left the window are not removed at once. Their stripe is due once the window of
/// the oldest retained epoch has moved past them by its length divided by this.
const BUSY_SLACK: i64 = 3;
/// The same divisor for a graph whose clock has not moved for the whole retention time.
const QUIET_SLACK: i64 = 8;

/// A checkpoint is wanted once this much is in memory only.
const UNSAVED_BYTES: u64 = 16 << 20;

impl Replica {
    /// Whether a checkpoint would free a useful amount of memory or disk. Rows are pruned only once a
    /// checkpoint has recorded that their epochs have expired. That calls for none of its own while
    /// there are unsaved rows, which soon bring one.
    pub fn wants_checkpoint(&self) -> bool {
        let manifest = self.manifest.load();
        let kept = manifest.layout.kept.narrowed(&self.wanted.load(), manifest.epoch);
        self.unsaved_bytes().max(self.unmoved_bytes()) >= UNSAVED_BYTES
            || (kept != manifest.layout.kept
                && self.row_memory().unsaved_bytes == 0
                && self.stores().any(|it| it.awaits_expiry(&kept, &|it| self.horizon_at(it))))
            || self.has_needless_waited(&kept)
            || self.state.load().rows.iter().any(|it| !is_needed(it.schema.group(), &kept))
    }

    /// Whether the slots of dropped nodes wait for another order, before which new nodes cannot have them.
    pub fn has_freed_slots(&self) -> bool {
        self.manifest.load().files.iter().any(|file| file.is(Kind::Freed) && file.bytes > 0)
    }

    /// The work on the lists or the nodes that is due. If memory is short, so is any that would free much of it.
    pub fn due_merge(&self, is_memory_short: bool) -> Option<Work> {
        self.schedule(|it| {
            // Copies are freed before more are made, so that sealing a long backlog takes little disk.
            let sealing =
                || it.mostly_sealed(self.is_disk_short.load(Relaxed)).or_else(|| self.due_shelf());
            // Merging and sealing take turns to come first, so that neither starves.
            let seals_first = self.last_order() % 4 >= 2 && !self.is_merge_overdue();
            let first = seals_first.then(sealing).flatten();
            first
                .or_else(|| it.due())
                .or_else(sealing)
                .or_else(|| it.early().filter(|_| is_memory_short))
        })
        .map(|work| self.by_range(work))
    }

    /// Adds to the merge of a small stripe those of other relations that are nearly as old, up to a quarter of a full
    /// stripe. The log is cut only once every relation has been merged, which would otherwise take an order for each.
    /// The result needs format 13.
    pub fn with_other_relations(&self, work: Work) -> Work {
        let Work::Stripes { table, slot } = work else { return work };
        let slots = self.schedule(|it| it.beside(table, slot));
        if slots.len() > 1 { Work::Relations { slots } } else { work }
    }

    /// Whether merging is so late that the tails take too much memory, and applying should wait for it.
    pub fn is_merge_overdue(&self) -> bool {
        self.schedule(|it| it.since(it.oldest().progress) > MOST_ROUNDS * it.round())
    }

    /// About how much some work writes.
    pub(super) fn bytes_of(&self, work: &Work) -> u64 {
        let (state, manifest) = (self.state.load(), self.manifest.load());
        match work {
            Work::Stripes { table, slot } => self.schedule(|it| it.merged_bytes(*table, *slot)),
            Work::Relations { slots } => self.schedule(|it| {
                slots.iter().map(|(&table, &slot)| it.merged_bytes(table, slot)).sum()
            }),
            Work::Shelf { .. } => manifest.layout.stripe_bytes.min(manifest.bytes()) / 4,
            Work::Nodes => state.saved_node_bytes(),
            Work::NodeRanges => manifest.node_step_bytes(),
            Work::Rows { .. } | Work::Seal { .. } | Work::SealSpan { .. } | Work::Groups { .. } => {
                let jobs = work.row_jobs();
                state.rows.iter().filter_map(|it| Some(it.bytes_of(jobs.get(&it.table())?))).sum()
            }
            Work::Waited => state.reached_bytes(),
            Work::Purge { .. } => manifest.next_purge_bytes(),
            Work::Strings => manifest.layout.stripe_bytes.min(manifest.bytes()),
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

/// One participant in a round of compaction: a stripe, a range of nodes, or all nodes.
#[derive(Clone, Copy)]
struct Turn {
    /// The places of the relation and of its stripe, or none for the nodes.
    stripe: Option<(usize, usize)>,
    progress: Progress,
    /// What rewriting it costs, in units of one entry.
    size: u64,
}

impl<'a> Schedule<'a> {
    pub fn new(state: &'a State, wanted: &'a Retention) -> Self {
        Self { state, wanted }
    }

    pub fn due(&self) -> Option<Work> {
        self.full(self.state.applied, 4)
            .or_else(|| self.in_turn())
            .or_else(|| self.expired())
            .or_else(|| self.erased())
    }

    /// Finds a stripe with links of erased nodes that a purge had to leave for earlier epochs. It waits until the retention time has
    /// passed for all of that purge, so that one round does for all.
    fn erased(&self) -> Option<Work> {
        let State { schema, layout, times, .. } = self.state;
        let purged =
            layout.purge.as_ref().map(|it| it.done).filter(|&it| it <= self.wanted.horizon())?;
        let oldest = self.wanted.first_from(Epoch(0)).min(purged);
        self.find_stripe(|it| {
            let relation = Some(it.schema.relation()).filter(|it| it.is_untimed)?;
            let erased = &times[schema.type_index(relation.source)?].erased;
            let mut stripes = layout.lists[it.table()].stripes.iter();
            stripes.position(|(stripe, _)| erased.has_needless_handles(&stripe.kept, oldest))
        })
    }

    /// A step that would free a useful amount of memory, although it may not be due.
    pub fn early(&self) -> Option<Work> {
        let (oldest, size) = (self.oldest(), self.turns().map(|turn| turn.size).sum::<u64>());
        let least = LEAST_EARLY_BYTES / entry_bytes(&self.state.schema, 4);
        (self.since(oldest.progress) >= least.max(size / EARLY_SHARE))
            .then(|| self.step(oldest.stripe))
    }

    /// A step for a stripe with copies of sealed entries, if those may be a quarter of what merging all the stripes of
    /// its shelves costs.
    pub fn mostly_sealed(&self, is_disk_short: bool) -> Option<Work> {
        self.find_stripe(|ListsState { lists, shelves, filled, of_type, .. }| {
            let slots = self.state.nodes[*of_type].slot_count;
            let ends = lists.stripes.iter().skip(1).map(|it| it.stripe.layout.first).chain([slots]);
            lists.stripes.iter().map(|it| &it.stripe.layout).zip(ends).position(|(own, end)| {
                shelves.copies_in(own.files, own.first..end).is_some_and(|copies| {
                    let [first, last] =
                        [own.first, end - 1].map(|it| slots_of(shelf_of(it), slots));
                    let all = lists.index_of(first.start)..=lists.index_of(last.end - 1);
                    let entries =
                        all.map(|at| lists.stripes[at].stripe.entries.count() + filled[at].entries);
                    let cost = entries.sum::<u64>() + LIST_COST * u64::from(end - own.first);
                    is_disk_short || 4 * copies >= cost
                })
            })
        })
    }

    /// A step without which the entries of `epoch` cannot be applied.
    pub fn required(&self, epoch: Epoch) -> Option<Work> {
        self.full(epoch, 1)
    }

    /// The first slot after those of a relation's stripes that are merged together with this slot, if there is one.
    pub fn slot_after(&self, relation: usize, slot: u32) -> Option<u32> {
        let next = self.state.lists[relation].lists.stripes.get(self.run_from(relation, slot).end);
        next.map(|next| next.stripe.layout.first)
    }

    /// About how much it writes to merge a relation's stripe for a slot.
    fn merged_bytes(&self, table: TableId, slot: u32) -> u64 {
        let Some(relation) = self.state.lists_index(table) else { return 0 };
        let ListsState { schema, lists, filled, .. } = &self.state.lists[relation];
        let bytes = |at: usize| {
            lists.stripes[at].stripe.bytes + filled[at].entries * entry_bytes(schema, 4)
        };
        self.run_from(relation, slot).map(bytes).sum()
    }

    /// A slot for each relation that is merged in one order with this one.
    fn beside(&self, table: TableId, slot: u32) -> BTreeMap<TableId, u32> {
        let (mut slots, mut bytes) =
            (BTreeMap::from([(table, slot)]), self.merged_bytes(table, slot));
        let is_old = {
            let age = self.since(self.oldest().progress);
            move |turn: &Turn| 2 * self.since(turn.progress) > age
        };
        let mut turns = Vec::from_iter(self.turns().filter(is_old));
        turns.sort_by_key(|turn| turn.progress.logged);
        for turn in turns {
            if let Work::Stripes { table, slot } = self.step(turn.stripe)
                && !slots.contains_key(&table)
            {
                bytes += self.merged_bytes(table, slot);
                if bytes > self.state.layout.stripe_bytes / 4 {
                    break;
                }
                slots.insert(table, slot);
            }
        }
        slots
    }

    /// Finds a stripe whose tails have used at least `1 / share` of the entries or epochs that they
    /// have room for.
    fn full(&self, epoch: Epoch, share: u64) -> Option<Work> {
        self.find_stripe(|it| {
            it.lists.stripes.iter().zip(&*it.filled).position(|(live, filled)| {
                live.tails.stamp(epoch) >= MOST_EPOCHS / share
                    || filled.entries > MOST_ENTRIES / share
            })
        })
    }

    /// The step for the first stripe that `find` picks in any relation.
    fn find_stripe(&self, find: impl Fn(&ListsState) -> Option<usize>) -> Option<Work> {
        let found = self.state.lists.iter().enumerate().find_map(|(at, it)| Some((at, find(it)?)));
        found.map(|stripe| self.step(Some(stripe)))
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
        let State { schema, layout, .. } = self.state;
        let stripe = self.find_stripe(|it| {
            let is_old = self.is_old(&it.schema)?;
            let mut stripes = layout.lists[it.table()].stripes.iter().zip(&*it.filled);
            stripes.position(|((stripe, progress), filled)| {
                is_old(stripe.oldest)
                    || (filled.entries > 0 && is_old(progress.clock))
                    || stripe.held.iter().any(|&(pin, _)| !self.wanted.holds(pin))
            })
        });
        let has_idle = || self.is_old(schema).is_some_and(|is_old| is_old(layout.dropped_before));
        stripe.or_else(|| (schema.drops_idle() && has_idle()).then_some(Work::Nodes))
    }

    /// If a schema has a window, the test of whether a time is so far outside it that its data should go.
    fn is_old(&self, schema: &Schema) -> Option<impl Fn(Time) -> bool + use<>> {
        let (window, applied) = (schema.timed?.window?, self.state.applied);
        let horizon = |epoch: Epoch| schema.horizon(epoch, self.state.timeline().clock_by(epoch));
        let horizon_of_oldest = horizon(self.wanted.horizon().min(applied));
        let slack = if horizon_of_oldest == horizon(applied) { QUIET_SLACK } else { BUSY_SLACK };
        Some(move |time: Time| time.saturating_add(window / slack) < horizon_of_oldest)
    }

    /// How much is written during a round, in units of one entry.
    fn round(&self) -> u64 {
        let size: u64 = self.turns().map(|turn| turn.size).sum();
        let small = SMALL_TAIL_BYTES / entry_bytes(&self.state.schema, 4);
        // Sealed entries are not rewritten, but every round still visits their lists.
        let sealed = self.state.lists.iter().flat_map(|it| it.shelves.iter());
        let sealed: u64 = sealed.map(|it| u64::from(it.layout.nodes) * SEALED_LIST_GROWTH).sum();
        (size / LARGE_SHARE).max((size / SMALL_SHARE + sealed).min(small)).max(LEAST_ROUND)
    }

    fn since(&self, progress: Progress) -> u64 {
        self.state.logged - progress.logged
    }

    fn oldest(&self) -> Turn {
        self.turns().min_by_key(|turn| turn.progress.logged).expect("the nodes always take turns")
    }

    fn turns(&self) -> impl Iterator<Item = Turn> {
        let State { schema, lists, layout, .. } = self.state;
        let size = |bytes: u64, schema| 1 + bytes / entry_bytes(schema, 4);
        let stripes = lists.iter().enumerate().flat_map(move |(relation, it)| {
            let stripes = it.lists.stripes.iter().zip(&layout.lists[it.table()].stripes);
            stripes.enumerate().map(move |(index, (live, &(_, progress)))| Turn {
                stripe: Some((relation, index)),
                progress,
                size: size(live.stripe.bytes, &it.schema),
            })
        });
        let whole = layout
            .node_ranges
            .is_empty()
            .then(|| (layout.nodes_saved, self.state.saved_node_bytes()));
        // A range that is much larger than a stripe takes several steps.
        let ranges = portions(&layout.node_ranges, layout, schema).flat_map(|(range, own)| {
            let bytes = own.bytes(layout, schema);
            let steps = (bytes / layout.stripe_bytes).max(1);
            std::iter::repeat_n((range.progress, bytes / steps), steps as usize)
        });
        let nodes = whole.into_iter().chain(ranges);
        stripes.chain(nodes.map(move |(progress, bytes)| Turn {
            stripe: None,
            progress,
            size: size(bytes, schema),
        }))
    }

    fn step(&self, stripe: Option<(usize, usize)>) -> Work {
        stripe.map_or(Work::Nodes, |(relation, at)| {
            let it = &self.state.lists[relation];
            Work::Stripes { table: it.table(), slot: it.lists.stripes[at].stripe.layout.first }
        })
    }

    /// A relation's stripe for a slot, with those after it that are small enough to be joined to it.
    pub fn run_from(&self, relation: usize, slot: u32) -> Range<usize> {
        let lists = &self.state.lists[relation].lists;
        let (first, mut bytes) = (lists.index_of(slot), 0);
        let small = lists.stripes[first..].iter().take_while(|live| {
            bytes += live.stripe.bytes;
            bytes < self.state.layout.stripe_bytes
        });
        first..first + small.count().max(1)
    }
}
