//! Saves a replica as it is ordered to, so that all replicas of a partition write the same files.
//!
//! Every replica is given each [`Order`] just after the same epoch. It notes what it holds at that moment, and
//! carries the order out later, at its own pace, while further epochs are applied. That takes one or two
//! *steps*, each of which replaces the manifest: a checkpoint, and perhaps one piece of [`Work`].
//!
//! The bytes that a step writes depend only on the last manifest, on the epochs since, and on the order. They
//! must not depend on timing, on memory, on readers, or on whether the replica has been opened again. Which work
//! is [due](super::schedule) may depend on anything, since one replica decides that for all.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::MutexGuard;

use super::pending::Pending;
use super::saver::{Pacer, Saver};
use super::work::Work;
use super::{Applier, Replica};
use crate::nodes::frozen::Frozen;
use crate::retention::Retention;
use crate::{Epoch, StoreError};

/// The applier lets this many attempts fail for slow readers, before it gives up work that peers do. Its replica
/// would then have to be replaced by a copy.
const MOST_WAITS_FOR_READERS: u32 = 20;

/// What all replicas of a partition are to save, as of one epoch.
#[derive(Clone, Debug, Default)]
pub struct Order {
    /// Its place among the partition's orders, from one.
    pub number: u64,
    /// The files must answer for the epochs from this one on.
    pub horizon: Epoch,
    /// They must answer for these too.
    pub pins: Vec<Epoch>,
    /// What follows the checkpoint.
    pub work: Option<Work>,
    /// Whether the files are from now on to have the times of rows and of activity that earlier epochs had. It needs format 14.
    pub saves_former: bool,
}

/// The step that [`Replica::take_step`] would take.
#[derive(Clone, Copy, Debug)]
pub struct NextStep {
    /// Whether it is an order's work, and not its checkpoint.
    pub is_work: bool,
    /// About how much it writes.
    pub bytes: u64,
    /// Whether a later order waits for it.
    pub is_awaited: bool,
}

impl Replica {
    /// The number of the last order that it has been given, or that its files have had.
    pub fn last_order(&self) -> u64 {
        let pending = self.orders.lock().iter().rev().find_map(|order| order.number);
        pending.unwrap_or_else(|| self.manifest.load().save.last_done())
    }

    /// Takes an order for the last epoch applied. Only the thread that applies may call this.
    ///
    /// The slots that one order frees are used again from the epoch of the next. So if such an order is still
    /// pending, this blocks to carry it out.
    pub fn order(&self, order: Order) {
        let mut waits = 0..MOST_WAITS_FOR_READERS;
        while self.orders.lock().iter().any(Pending::frees_slots) {
            let mut saver = self.await_saver();
            let taken = self.step(&mut saver, &mut Pacer::new(&mut |_| ()));
            if taken.is_err_and(|it| !matches!(it, StoreError::InUse) || waits.next().is_none()) {
                // Applying goes on even if the disk is full. The next step meets the error again.
                let mut orders = self.orders.lock();
                orders.iter_mut().filter(|it| it.frees_slots()).for_each(|it| it.work = None);
            }
        }
        self.enqueue(Some(order.number), order);
    }

    pub(super) fn enqueue(&self, number: Option<u64>, order: Order) {
        let Order { horizon, pins, work, saves_former, .. } = order;
        let mut applier = self.applier.lock();
        applier.release_freed();
        let state = self.state.load();
        // An epoch that could not be applied may have left its new tables.
        let [types, relations] = state.schema.counts_at(state.applied);
        let (nodes, lists) = (&state.nodes[..types], &state.lists[..relations]);
        let order = Pending {
            number,
            epoch: state.applied,
            wanted: Retention::new(horizon, pins.iter().copied()),
            pins,
            saves_former,
            work,
            is_saved: false,
            logged: state.logged,
            entries: lists.iter().map(|it| it.entries).collect(),
            nodes: nodes.to_vec(),
            times: state.times[..types].to_vec(),
            frozen: Arc::new(nodes.iter().map(|_| Frozen::default()).collect()),
            filled: lists.iter().map(|it| it.filled.to_vec()).collect(),
            unsaved_bytes: std::mem::take(&mut applier.unordered_bytes),
            unsaved_rows_digest: std::mem::take(&mut applier.unordered_rows_digest),
        };
        if order.frees_slots() {
            applier.frozen = Arc::downgrade(&order.frozen);
        }
        self.orders.lock().push_back(order);
    }

    /// What it has to do next, if any order is pending.
    pub fn next_step(&self) -> Option<NextStep> {
        let orders = self.orders.lock();
        let (next, is_awaited) = (orders.front()?, orders.len() > 1);
        let (is_work, work) = (next.is_saved, next.work.clone());
        drop(orders);
        let bytes = match is_work {
            true => work.map_or(0, |work| self.bytes_of(&work)),
            false => self.unsaved_bytes(),
        };
        Some(NextStep { is_work, bytes, is_awaited })
    }

    /// Takes the next step of the oldest order, and returns whether there was one. Reading and applying go on
    /// meanwhile. `pace` is told each amount of work done, in bytes, and may sleep.
    ///
    /// If it fails, as on a full disk, the replica goes on as before and it can be tried again.
    pub fn take_step(&self, pace: &mut dyn FnMut(u64)) -> Result<bool, StoreError> {
        self.step(&mut self.await_saver(), &mut Pacer::new(pace))
    }

    /// Whether another thread waits for the step that is being taken, as the applier does when it has no room to go on.
    pub fn is_step_awaited(&self) -> bool {
        self.awaiting_saver.load(Relaxed) > 0
    }

    fn await_saver(&self) -> MutexGuard<'_, Saver> {
        self.awaiting_saver.fetch_add(1, Relaxed);
        let saver = self.saver.lock();
        self.awaiting_saver.fetch_sub(1, Relaxed);
        saver
    }

    /// Gives up the work that is next, so that later checkpoints need not wait for it. The replica's files then
    /// differ from those of any peer that has done it.
    pub fn forgo_work(&self) {
        let _no_step = self.saver.lock();
        if let Some(order) = self.orders.lock().front_mut().filter(|order| order.is_saved) {
            order.work = None;
        }
    }

    pub(super) fn step(&self, saver: &mut Saver, pacer: &mut Pacer) -> Result<bool, StoreError> {
        let Some(order) = self.orders.lock().front().cloned() else { return Ok(false) };
        let before = Arc::downgrade(&self.manifest.load());
        let taken = self.begin_step(saver, &order).and_then(|()| match &order.work {
            _ if !order.is_saved => self.save(saver, &order, pacer),
            Some(Work::Stripes { table, slot }) => {
                self.merge_stripes(saver, &order, &[(*table, *slot)].into(), pacer)
            }
            Some(Work::Relations { slots }) => self.merge_stripes(saver, &order, slots, pacer),
            Some(Work::Shelf { table, shelf }) => {
                self.seal_shelf(saver, &order, (*table, *shelf), pacer)
            }
            Some(Work::Nodes | Work::NodeRanges) => self.save_nodes(saver, &order, pacer),
            Some(
                work @ (Work::Rows { .. }
                | Work::Seal { .. }
                | Work::SealSpan { .. }
                | Work::Groups { .. }),
            ) => self.compact_rows(saver, &order, &work.row_jobs(), pacer),
            Some(Work::Waited) => self.begin_moving_waited(saver, &order, pacer),
            Some(Work::Purge { through }) => self.purge(saver, &order, *through, pacer),
            Some(Work::Strings) => self.merge_archive(saver, &order, pacer),
            None => self.commit(saver, self.manifest_after(&order)),
        });
        if taken.is_ok() {
            let mut orders = self.orders.lock();
            orders[0].is_saved = true;
            let is_done = order.is_saved || order.work.is_none();
            if is_done {
                orders.pop_front();
            }
            if !is_done || before.as_ptr() == Arc::as_ptr(&self.manifest.load()) {
                return Ok(true);
            }
        }
        drop(order);
        taken.and(self.sweep(saver)).map(|()| true)
    }
}

impl Applier {
    /// Lets new nodes have the slots that were last freed. The lowest is always used first, as it is after
    /// the replica has been opened again.
    pub(super) fn release_freed(&mut self) {
        for free in self.free.iter_mut().filter(|free| !free.freed.is_empty()) {
            free.vacant.extend(std::mem::take(&mut free.freed).into_iter().rev());
            free.vacant.sort_by(|a, b| b.cmp(a));
        }
    }
}
