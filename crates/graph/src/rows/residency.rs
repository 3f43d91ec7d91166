//! Which rows are in memory.
//!
//! With room to spare, that is every node's newest row, the versions that reads by time and pins use, and
//! whatever else has been read. A replaced version leaves once readers have moved past it.
//!
//! When the frames are nearly all in use, reads count how often they touch each node. Sampling draws the
//! same hubs again and again, and the rest almost at random, so frequency predicts better than recency. The
//! coldest rows are evicted, and a row that comes from disk stays only if it is hotter than those.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::file::{Cell, Key, RowFile};
use super::index::Index;
use super::store::{ColdBlock, Ledger, MAX_CAPACITY, RowStore};
use super::version::{Stamp, Version};
use crate::machine::{HUGE_PAGE_BYTES, Vacant};
use crate::mix;
use crate::retention::Retention;
use crate::{Damage, Epoch};

/// How many rows are changed under the lock at a time.
pub(super) const GROUP: usize = 512;
/// Eviction keeps one frame in this many free.
const SLACK: u32 = 32;
/// How many nodes are looked at to tell hot from cold.
const SAMPLES: u64 = 2048;
/// All counts are halved when the coldest rows in memory reach this, so that old reads are forgotten.
const FORGET_HEAT: u8 = 16;

/// The memory that a replica's feature rows use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowMemory {
    /// What the rows in memory take.
    pub used_bytes: u64,
    /// What they would take with no limit, so that no read of a recent epoch needs the disk.
    pub wanted_bytes: u64,
    /// What the index of the rows takes. No limit applies to it.
    pub index_bytes: u64,
    /// The size of the rows that are not in a checkpoint yet, and so cannot be evicted.
    pub unsaved_bytes: u64,
}

impl RowStore {
    pub fn memory(&self) -> RowMemory {
        let (ledger, row_bytes) = (self.ledger.lock(), self.row_bytes as u64);
        let recent = u64::from(ledger.nodes) + ledger.replaced.len() as u64;
        let wanted = if self.step.is_some() { ledger.versions } else { recent };
        let frames = u64::from(self.frames.last());
        RowMemory {
            used_bytes: frames * row_bytes,
            wanted_bytes: wanted.max(self.frames.used().into()) * row_bytes,
            index_bytes: u64::from(ledger.nodes) * Index::NODE_BYTES
                + ledger.heap.records() * self.index.record_bytes()
                + frames * 8,
            unsaved_bytes: ledger.unsaved.len() as u64 * self.shape.version_bytes(),
        }
    }

    /// Sets how much memory the rows may take. [`RowStore::evict`] gives back what is over.
    pub fn limit(&self, bytes: u64) {
        let frames = bytes / self.row_bytes.max(1) as u64;
        self.capacity.store(frames.min(MAX_CAPACITY.into()) as u32, Relaxed);
    }

    /// Puts rows that were read from disk in memory, as far as there is room.
    fn load(&self, rows: &[(u32, Stamp, Cell)]) {
        let vacant = self.frames.take(rows.len(), self.capacity.load(Relaxed));
        let fill = |(vacant, row): (Vacant, &(_, _, Cell))| vacant.fill(row.2.row);
        let frames: Vec<_> = vacant.into_iter().zip(rows).map(fill).collect();
        for (frames, rows) in frames.chunks(GROUP).zip(rows.chunks(GROUP)) {
            let mut ledger = self.ledger.lock();
            for (&frame, &(slot, stamp, cell)) in frames.iter().zip(rows) {
                match self.index.history(slot).find(stamp) {
                    Some((at, version)) if version.frame.is_none() => {
                        self.note_frame(frame, (slot, stamp), cell.id, cell.digest);
                        self.index.update(slot, at, Version { frame: Some(frame), ..version });
                    }
                    _ => ledger.garbage.frames.push(frame),
                }
            }
        }
    }

    /// Lists every block of these files to be loaded, the last file first.
    pub(super) fn list_cold_blocks(&self, files: &[Arc<RowFile>]) {
        let mut cold = self.cold.lock();
        for is_for_old_versions in [false, true].into_iter().take(1 + self.step.iter().len()) {
            for file in files.iter().rev() {
                let block =
                    |locations| ColdBlock { file: file.clone(), locations, is_for_old_versions };
                cold.extend(file.blocks().map(block));
            }
        }
    }

    /// Lists a new file in place of those that it replaces, if they had not been loaded yet. A file
    /// that stayed listed would stay open, and so keep its space on disk.
    pub(super) fn move_cold_blocks(&self, old: &[Arc<RowFile>], new: Option<&Arc<RowFile>>) {
        let mut cold = self.cold.lock();
        let listed = cold.len();
        cold.retain(|block| !old.iter().any(|file| Arc::ptr_eq(file, &block.file)));
        if cold.len() < listed {
            drop(cold);
            self.list_cold_blocks(new.cloned().as_slice());
        }
    }

    /// Whether there are rows that have not been loaded since opening, and room for them.
    pub fn is_cold(&self) -> bool {
        !self.cold.lock().is_empty() && !self.is_nearly_full(1)
    }

    /// Loads blocks until [`RowStore::is_cold`] is false, or it has read `bytes`. Several threads may do
    /// this at once.
    pub fn warm(self: &Arc<Self>, mut bytes: u64) -> Result<(), Damage> {
        let mut buffer = Vec::new();
        while bytes > 0 && !self.is_nearly_full(1) {
            let Some(block) = self.cold.lock().pop_front() else { break };
            let keys = block.file.keys(block.locations.clone())?;
            let lease = self.own_lease();
            let is_wanted = |key: &Key| {
                let history = self.index.history(key.slot);
                history.find(key.stamp).is_some_and(|(at, version)| {
                    version.frame.is_none()
                        && (block.is_for_old_versions || at + 1 == history.len())
                })
            };
            let wanted: Vec<_> = keys.iter().map(is_wanted).collect();
            drop(lease);
            if !wanted.contains(&true) {
                continue;
            }
            let cells = block.file.cells(block.locations, &mut buffer)?;
            let rows = keys.iter().zip(cells).zip(wanted).filter(|(_, is_wanted)| *is_wanted);
            self.load(&Vec::from_iter(rows.map(|((key, cell), _)| (key.slot, key.stamp, cell))));
            bytes = bytes.saturating_sub(buffer.len() as u64);
        }
        Ok(())
    }

    /// Frees the memory of versions that were replaced by `in_use`, the oldest epoch that most reads are
    /// of. Then it evicts cold rows until the store is within its limit.
    pub fn evict(self: &Arc<Self>, in_use: Epoch, wanted: &Retention) {
        while self.evict_replaced(in_use, wanted) {}
        self.recycle(&mut self.ledger.lock());
        let is_crowded = self.is_nearly_full(2);
        if is_crowded {
            self.heat.reserve(u64::from(self.ledger.lock().nodes).div_ceil(8) + 1);
        }
        self.is_crowded.store(is_crowded, Relaxed);
        // Frames above the capacity must all go before their pages can be given back.
        let capacity = self.capacity.load(Relaxed);
        let over = self.frames.last().saturating_sub(capacity) as usize;
        if over > (capacity / SLACK) as usize || over * self.row_bytes > 8 * HUGE_PAGE_BYTES {
            self.evict_where(u32::MAX, |_, frame| frame > capacity);
        }
        let mut heat_to_stay = 0;
        if is_crowded {
            // If the frames ran out, the rows that came first took them, and not the hottest.
            let (last, ran_out) = (self.heat_to_stay.load(Relaxed), self.is_nearly_full(0));
            let change = last / 4 + 1;
            let adjusted =
                if ran_out { last.saturating_add(change) } else { last.saturating_sub(change) };
            let cutoff = self.cold_heat();
            let excess = self.resident().saturating_sub(capacity - capacity / SLACK);
            self.evict_where(excess, |slot, _| self.heat_of(slot) <= cutoff);
            // Without this margin, rows that are read equally often would keep replacing each other.
            heat_to_stay = adjusted.max(cutoff.saturating_add(cutoff / 2 + 1));
        }
        self.heat_to_stay.store(heat_to_stay, Relaxed);
    }

    /// Handles one group of replaced versions, and says whether there may be more.
    pub(super) fn evict_replaced(&self, in_use: Epoch, wanted: &Retention) -> bool {
        let ledger = &mut *self.ledger.lock();
        let until = in_use.min(ledger.saved);
        let due = ledger.replaced.iter().take(GROUP).take_while(|it| it.2 <= until);
        self.index.prefetch_histories(due.map(|it| it.0));
        for _ in 0..GROUP {
            let Some(&(slot, stamp, by)) = ledger.replaced.front().filter(|it| it.2 <= until)
            else {
                return false;
            };
            ledger.replaced.pop_front();
            let history = self.index.history(slot);
            let Some((at, version)) = history.find(stamp) else { continue };
            let is_pinned = wanted.first_from(stamp.epoch()) < by.min(wanted.horizon());
            let is_shown =
                self.step.is_some_and(|step| step.shows(&version, &history.get(at + 1), i64::MIN));
            if !is_pinned && !is_shown {
                self.unload(ledger, slot, at, version);
            }
        }
        true
    }

    /// Evicts about `count` saved rows for which `test` holds of the slot and the frame's number. It goes
    /// round the slots at most once, from where it last stopped.
    fn evict_where(self: &Arc<Self>, mut count: u32, test: impl Fn(u32, u32) -> bool) {
        let (nodes, mut hand) = {
            let ledger = self.ledger.lock();
            (ledger.nodes, ledger.hand)
        };
        let is_victim = |slot, version: &Version| {
            version.location.is_some() && version.frame.is_some_and(|it| test(slot, it.number()))
        };
        let (mut left, mut victims) = (nodes, Vec::new());
        while left > 0 && count > 0 {
            let lease = self.own_lease();
            while left > 0 && count > 0 && victims.len() < GROUP {
                (hand, left) = ((hand + 1) % nodes, left - 1);
                for version in self.index.history(hand).versions().filter(|it| is_victim(hand, it))
                {
                    victims.push((hand, version.stamp));
                    count = count.saturating_sub(1);
                }
            }
            drop(lease);
            let ledger = &mut *self.ledger.lock();
            for (slot, stamp) in victims.drain(..) {
                if let Some((at, version)) = self.index.history(slot).find(stamp) {
                    self.unload(ledger, slot, at, version);
                }
            }
            ledger.hand = hand;
            self.recycle(ledger);
        }
    }

    /// Takes a saved version out of memory.
    fn unload(&self, ledger: &mut Ledger, slot: u32, at: u32, version: Version) {
        if let (Some(frame), Some(_)) = (version.frame, version.location) {
            self.index.update(slot, at, Version { frame: None, ..version });
            ledger.garbage.frames.push(frame);
        }
    }

    /// How many frames the index refers to. The other frames in use wait for leases to end.
    fn resident(&self) -> u32 {
        let ledger = self.ledger.lock();
        let garbage = ledger.retired.iter().map(|(_, garbage)| garbage).chain([&ledger.garbage]);
        self.frames.used() - garbage.map(|garbage| garbage.frames.len() as u32).sum::<u32>()
    }

    /// Whether no more than `slacks` times the usual share of frames is free.
    fn is_nearly_full(&self, slacks: u32) -> bool {
        let capacity = self.capacity.load(Relaxed);
        self.frames.used() + slacks * (capacity / SLACK) >= capacity
    }

    /// The heat below which the coldest rows in memory lie, by a sample. It also ages the counts.
    fn cold_heat(&self) -> u8 {
        let (nodes, seed) = {
            let ledger = self.ledger.lock();
            (u64::from(ledger.nodes), mix(ledger.hand.into()))
        };
        let slots = (0..SAMPLES.min(nodes)).map(|at| (mix(seed ^ at) % nodes) as u32);
        let resident = slots.filter(|&slot| self.index.newest_at(slot, Stamp::MAX_EPOCH).is_some());
        let mut heats: Vec<_> = resident.map(|slot| self.heat_of(slot)).collect();
        heats.sort_unstable();
        let cutoff = heats.get(heats.len() * 2 / SLACK as usize).copied().unwrap_or(0);
        if cutoff < FORGET_HEAT {
            return cutoff;
        }
        for word in (0..nodes.div_ceil(8)).filter_map(|word| self.heat.group::<1>(word)) {
            word[0].store(word[0].load(Relaxed) >> 1 & 0x7f7f_7f7f_7f7f_7f7f, Relaxed);
        }
        cutoff / 2
    }

    fn heat_of(&self, slot: u32) -> u8 {
        (self.heat.get((slot / 8).into()) >> (slot % 8 * 8)) as u8
    }

    /// Keeps those of the rows that a read has fetched from disk which are hot enough, the hottest first.
    pub(super) fn offer(&self, mut rows: Vec<(u32, Stamp, Cell)>) {
        if let least @ 1.. = self.heat_to_stay.load(Relaxed) {
            rows.retain(|row| self.heat_of(row.0) >= least);
            rows.sort_by_cached_key(|row| Reverse(self.heat_of(row.0)));
        }
        self.load(&rows);
    }

    /// Counts a read of these nodes, if memory is short. Counts that race with each other may be lost.
    pub(super) fn count_reads(&self, slots: &[u32]) {
        if !self.is_crowded.load(Relaxed) {
            return;
        }
        for &slot in slots {
            let Some([word]) = self.heat.group((slot / 8).into()) else { continue };
            let (counts, shift) = (word.load(Relaxed), slot % 8 * 8);
            if (counts >> shift) as u8 != u8::MAX {
                word.store(counts + (1 << shift), Relaxed);
            }
        }
    }

    /// Checks every row in memory against its checksum. `pace` is told each amount checked, and may sleep.
    pub fn scrub(self: &Arc<Self>, pace: &mut dyn FnMut(u64)) -> Result<(), Damage> {
        let nodes = self.ledger.lock().nodes;
        let group = (HUGE_PAGE_BYTES / self.shape.cell_bytes).max(1) as u32;
        for first in (0..nodes).step_by(group as usize) {
            let (lease, mut bytes) = (self.own_lease(), 0);
            let end = nodes.min(first.saturating_add(group));
            for first in (first..end).step_by(GROUP) {
                let slots = first..end.min(first.saturating_add(GROUP as u32));
                self.index.prefetch_histories(slots.clone());
                let of_slot = |slot| self.index.history(slot).versions().map(move |it| (slot, it));
                let in_memory = slots.flat_map(of_slot).filter(|(_, it)| it.frame.is_some());
                lease.check_all(&Vec::from_iter(in_memory), |_, cell| {
                    bytes += cell.row.len() as u64;
                    Ok::<_, Damage>(())
                })?;
            }
            drop(lease);
            pace(bytes);
        }
        Ok(())
    }
}
