//! Moves rows into memory and out of it.
//!
//! With room to spare, memory holds every node's newest row, the versions that reads as of a time and
//! pinned epochs use, and whatever else has been read. A replaced version leaves once readers have
//! moved past it.
//!
//! When the frames are nearly all in use, each node's reads are [counted](super::heat). The least read,
//! or *cold*, rows are evicted, and a row that comes from disk stays only if it is read more often than
//! those. If there is room again later, an evicted row still comes back only when it is next read.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::arena::{LEAST_GIVEN_BACK, SLACK};
use super::file::{Cell, Key};
use super::history::records_for;
use super::homes::{BLOCK_SLOTS, Homes};
use super::lease::Lease;
use super::ledger::{GROUP, Ledger};
use super::price::{CHECKSUM_BYTES, FIRST_PAGES_BYTES, LEAST_FILE_BYTES, STORE_BYTES};
use super::sealed::{FrameTable, Needs};
use super::store::RowStore;
use super::version::{Stamp, Version};
use crate::machine::{HUGE_PAGE_BYTES, Vacant};
use crate::outlooks::Announced;
use crate::price::{Cost, Owed};
use crate::retention::Retention;
use crate::{Claimant, Damage, Epoch, Tier, Wishes, divide_memory, mix};

/// This many nodes are sampled to estimate the count of reads below which a row is cold, and to tell
/// whether evicted rows have come back.
const SAMPLES: u64 = 2048;

/// Upkeep lists this many versions at a time, since one node may have millions.
const LISTED_VERSIONS: usize = 1 << 14;

const CHANGED_INDEX: &str = "an index has changed in this machine's memory";

/// The memory that a replica's feature rows use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowMemory {
    /// The rows that are in memory take this much.
    pub used_bytes: u64,
    /// The sealed versions take this much of it.
    pub past_bytes: u64,
    /// The rows would take this much with no limit, so that no read of a recent epoch needs the disk.
    pub wanted_bytes: u64,
    /// The sealed versions would take this much more, if all of them were in memory.
    pub wanted_past_bytes: u64,
    /// How much those two deserve memory.
    pub wishes: Wishes,
    /// The index of the rows takes this much. No limit applies to it.
    pub index_bytes: u64,
    /// The size of the rows that are not in a checkpoint yet, and so cannot be evicted.
    pub unsaved_bytes: u64,
    /// Each row in memory has a checksum in the index. Evicting all rows frees at least this much of those.
    pub checksum_bytes: u64,
    /// It also frees about this much of the rest of the index, a few ticks later.
    pub woken_bytes: u64,
    row_bytes: u64,
}

/// The total of several groups, whose rows count as having the mean width of those that are wanted.
impl std::iter::Sum for RowMemory {
    fn sum<I: Iterator<Item = Self>>(groups: I) -> Self {
        let (mut all, mut rows) = (Self::default(), 0);
        for group in groups {
            all.used_bytes += group.used_bytes;
            all.past_bytes += group.past_bytes;
            all.wanted_bytes += group.wanted_bytes;
            all.wanted_past_bytes += group.wanted_past_bytes;
            all.wishes += group.wishes;
            all.index_bytes += group.index_bytes;
            all.unsaved_bytes += group.unsaved_bytes;
            all.checksum_bytes += group.checksum_bytes;
            all.woken_bytes += group.woken_bytes;
            all.row_bytes = all.row_bytes.max(group.row_bytes);
            rows += group.wanted_bytes.checked_div(group.row_bytes).unwrap_or(0);
        }
        Self { row_bytes: all.wanted_bytes.checked_div(rows).unwrap_or(all.row_bytes), ..all }
    }
}

impl RowMemory {
    /// What so many bytes of rows take together with their checksums.
    pub fn with_checksums(self, bytes: u64) -> u64 {
        bytes + bytes.checked_div(self.row_bytes).unwrap_or(0) * CHECKSUM_BYTES
    }

    /// How many bytes of rows fit in so much memory, together with their checksums.
    pub fn fitting(self, memory: u64) -> u64 {
        match self.row_bytes {
            0 => memory,
            row_bytes => memory / (row_bytes + CHECKSUM_BYTES) * row_bytes,
        }
    }
}

impl RowStore {
    pub fn memory(&self) -> RowMemory {
        let (ledger, row_bytes) = (self.ledger.lock(), self.arena.frames.row_bytes as u64);
        let [newest, past] = self.wishes(&ledger);
        let frames = [&self.arena, &self.past.arena].map(|it| u64::from(it.frames.last()));
        let (all_frames, sealed) = (frames.iter().sum::<u64>(), self.sealed());
        let (index, table_bytes) = (
            self.index.node_bytes(ledger.nodes) + ledger.heap.records() * self.index.record_bytes(),
            sealed.table_bytes(),
        );
        let given_back = frames.map(|frames| frames.saturating_sub(LEAST_GIVEN_BACK.into()));
        let woken = self.index.woken_bytes() + ledger.heap.gain() * self.index.record_bytes();
        let mut wishes = newest;
        wishes += past;
        RowMemory {
            used_bytes: all_frames * row_bytes,
            past_bytes: frames[1] * row_bytes,
            wanted_bytes: newest.total() * row_bytes,
            wanted_past_bytes: past.total() * row_bytes,
            wishes: wishes.map(|frames| frames * row_bytes),
            index_bytes: index + sealed.index_bytes() + all_frames * CHECKSUM_BYTES + table_bytes,
            unsaved_bytes: ledger.unsaved.len() as u64 * self.shape.version_bytes(),
            checksum_bytes: given_back.iter().sum::<u64>() * CHECKSUM_BYTES + table_bytes,
            woken_bytes: if row_bytes > 0 { woken } else { 0 },
            row_bytes,
        }
    }

    /// How many frames the newest rows could use, and how many more the old ones.
    fn wishes(&self, ledger: &Ledger) -> [Wishes; 2] {
        let nodes = u64::from(self.index.nodes(ledger.nodes));
        let (recent, used) =
            (nodes + ledger.replaced.len() as u64, u64::from(self.arena.frames.used()));
        let unsealed = used.max(if self.step.is_some() { ledger.versions } else { recent });
        // History will take all that is left, so the newest rows ask for room to grow.
        let with_room = |rows: u64| rows * 9 / 8;
        let wanted = if self.is_past_short() { with_room(used.max(recent)) } else { unsealed };
        let [hot, read] = self.heat.nodes_read().map_or([wanted; 2], |counts| {
            // Rows that have not been saved cannot leave, and a node that is read may have old versions here too.
            let besides = 2 * ledger.unsaved.len() as u64;
            let versions = |count: u64| count + (unsealed - nodes.min(unsealed)).min(count);
            counts.map(|count| with_room(versions(count)) + besides)
        });
        let newest = [(Tier::Hot, hot), (Tier::Warm, read.saturating_sub(hot))];

        let (Needs { now, ahead, others }, [past_row, row]) =
            (self.past.needs(), self.frame_costs());
        let past = [(Tier::Slices, now), (Tier::Next, ahead), (Tier::Busy, others)];
        let past = Wishes::default().with(self.sealed().versions(), &past, Tier::Rest);
        let past = past.map(|rows| (rows * past_row).div_ceil(row));
        [
            Wishes::default().with(wanted, &newest, Tier::Cold),
            past.with(unsealed.saturating_sub(wanted), &[], Tier::Rest),
        ]
    }

    /// The further memory that the index takes while its longest history is pruned, or when it is loaded
    /// again with the dropped versions that are still in the files.
    pub fn owed(&self) -> Owed {
        let ledger = self.ledger.lock();
        let records = records_for(ledger.longest) + 2 * ledger.dropped_versions();
        let sleeping = self.index.homes().map_or(0, |homes| homes.sleeping(ledger.nodes));
        Owed {
            memory: records * self.index.record_bytes()
                + sleeping.min(ledger.dropped_versions()) * Homes::HOME_BYTES
                + self.index.owed_bytes(ledger.nodes),
            disk: if ledger.unsaved.is_empty() { 0 } else { LEAST_FILE_BYTES },
        }
    }

    /// The memory that it takes however few rows it has.
    pub fn least_bytes(&self) -> u64 {
        STORE_BYTES + if self.versions() > 0 { FIRST_PAGES_BYTES } else { 0 }
    }

    /// What a write of so many `rows` costs it as it is now, besides what they cost any store.
    pub fn own_cost(&self, rows: u64) -> Cost {
        let (waking, ledger) = (self.waking_bytes(rows), self.ledger.lock());
        let memory = waking + if ledger.versions > 0 { 0 } else { FIRST_PAGES_BYTES };
        Cost::new(memory, 0, if ledger.unsaved.is_empty() { LEAST_FILE_BYTES } else { 0 })
    }

    /// The same for a group that has no store yet.
    pub const FIRST_COST: Cost = Cost::new(STORE_BYTES + FIRST_PAGES_BYTES, 0, LEAST_FILE_BYTES);

    /// Sets how much memory the rows may take. [`RowStore::evict`] gives back what is over.
    pub fn limit(&self, bytes: u64) {
        self.limit_bytes.store(bytes, Relaxed);
        self.share_with_past();
    }

    /// The memory that a sealed row takes, and that any other does.
    fn frame_costs(&self) -> [u64; 2] {
        let row = self.arena.frames.row_bytes as u64 + CHECKSUM_BYTES;
        [row + FrameTable::ROW_BYTES, row]
    }

    /// Gives the sealed rows the memory that they deserve before the newest, and whatever those leave.
    fn share_with_past(&self) {
        let (ledger, row_bytes) = (self.ledger.lock(), self.arena.frames.row_bytes.max(1) as u64);
        let (nodes, wishes) = (self.index.nodes(ledger.nodes), self.wishes(&ledger));
        drop(ledger);
        let limit = self.limit_bytes.load(Relaxed) / row_bytes;
        let claimants = wishes.map(|wishes| Claimant { wishes, ..Claimant::default() });
        let deserved =
            divide_memory(limit, &claimants)[1].min(wishes[1].total() - wishes[1][Tier::Rest]);
        self.arena.limit((limit - deserved) * row_bytes);
        let taken = self.arena.frames.last().max(nodes);
        let (left, [past_row, row]) =
            (self.arena.capacity().saturating_sub(taken), self.frame_costs());
        self.limit_past((deserved + u64::from(left)) * row / past_row);
    }

    /// Call it twice a second, with the cursors that are reading it, and whether any history competes for memory.
    pub fn count_tick(&self, announced: &[Announced], is_contested: bool) {
        let slots = self.ledger.lock().nodes;
        self.heat.tick(self.index.places(slots), is_contested);
        self.follow(announced);
    }

    /// Puts rows that were read from disk in memory, as far as there is room. Those of reads [may wake](RowStore::may_wake)
    /// only so many nodes.
    fn load(&self, rows: &[(u32, Stamp, Cell)], is_for_read: bool) {
        let vacant = self.arena.frames.take(rows.len(), self.arena.capacity());
        let fill = |(vacant, row): (Vacant, &(_, _, Cell))| vacant.fill(row.2.row);
        let frames: Vec<_> = vacant.into_iter().zip(rows).map(fill).collect();
        for (frames, rows) in frames.chunks(GROUP).zip(rows.chunks(GROUP)) {
            let mut ledger = self.ledger.lock();
            for (&frame, &(slot, stamp, cell)) in frames.iter().zip(rows) {
                let is_resting = self.index.is_resting(slot);
                let found = self.index.history(slot).find(stamp).filter(|(_, version)| {
                    version.frame.is_none()
                        && (!is_for_read || self.may_wake(slot, is_resting.into()))
                });
                let Some((at, version)) = found else {
                    ledger.garbage.add_frame(frame);
                    continue;
                };
                self.note_frame(frame, (slot, stamp), cell.id, cell.digest);
                let version = Version { frame: Some(frame), ..version };
                match is_resting {
                    true => self.index.wake(&mut ledger.heap, slot, version),
                    false => self.index.update(slot, at, version),
                }
            }
        }
    }

    /// Whether memory has been short, and the rows that had to leave it have not all come back.
    pub fn has_evicted_rows(&self) -> bool {
        self.has_evicted_rows.load(Relaxed)
    }

    /// Whether there are rows that have not been loaded since opening, and room for them.
    pub fn is_cold(&self) -> bool {
        self.are_others_cold() || self.is_past_cold()
    }

    /// The same, for the rows that are not sealed.
    pub fn are_others_cold(&self) -> bool {
        !self.cold.is_empty() && !self.arena.is_nearly_full(1)
    }

    /// Loads rows from disk, a block at a time, until [`RowStore::is_cold`] is false or it has read
    /// `bytes`. Returns how many of those are left. Several threads may do this at once.
    pub fn warm(self: &Arc<Self>, mut bytes: u64) -> Result<u64, Damage> {
        let mut buffer = Vec::new();
        while bytes > 0 && !self.arena.is_nearly_full(1) {
            let Some(block) = self.cold.take_next() else { break };
            let keys = block.file.keys(block.locations.clone())?;
            let lease = Lease::for_upkeep(self);
            let step = self.step().filter(|_| self.is_past_short());
            let is_wanted = |key: &Key| {
                let history = self.index.history(key.slot);
                history.find(key.stamp).is_some_and(|(at, version)| {
                    // While history does not fit, none of it makes way for what only an old epoch shows.
                    let is_useful = || {
                        step.as_ref()
                            .is_none_or(|it| it.shows(&version, &history.get(at + 1), i64::MIN))
                    };
                    version.frame.is_none()
                        && (at + 1 == history.len() || (block.is_for_old_versions && is_useful()))
                })
            };
            let wanted: Vec<_> = keys.iter().map(is_wanted).collect();
            drop(lease);
            if !wanted.contains(&true) {
                continue;
            }
            let cells = block.file.cells(block.locations, &mut buffer)?;
            let rows = keys.iter().zip(cells).zip(wanted).filter(|(_, is_wanted)| *is_wanted);
            let rows = Vec::from_iter(rows.map(|((key, cell), _)| (key.slot, key.stamp, cell)));
            let index_bytes = || self.index.node_bytes(0);
            let before = index_bytes();
            self.load(&rows, false);
            let woken = index_bytes().saturating_sub(before)
                + rows.len() as u64 * self.index.record_bytes();
            bytes = bytes.saturating_sub(woken.max(buffer.len() as u64));
        }
        self.share_with_past();
        while bytes > 0
            && let Some(read) = self.warm_past(&mut buffer)?
        {
            bytes = bytes.saturating_sub(read);
        }
        Ok(bytes)
    }

    /// Frees the memory of versions that had been replaced by the epoch `in_use`, which is the oldest
    /// epoch that most reads are of. Then it evicts cold rows until the store is within its limit.
    pub fn evict(self: &Arc<Self>, in_use: Epoch, wanted: &Retention) {
        while self.evict_replaced(in_use, wanted) {}
        self.recycle(&mut self.ledger.lock());
        self.share_with_past();
        self.evict_past();
        let slots = self.ledger.lock().nodes;
        let is_crowded = self.index.nodes(slots) > 0 && self.arena.is_nearly_full(2);
        match is_crowded {
            true => self.heat.start_counting(self.index.places(slots)),
            false => self.heat.stop_counting(),
        }
        // Memory can be returned to the kernel only from the end, so every row in a frame above the
        // capacity must go.
        let (capacity, is_over) = (self.arena.capacity(), self.arena.is_over());
        // Free frames do not show that the shortage is over. The capacity follows the free memory, and a
        // rise of a few percent frees that many, even if most rows are on disk.
        if is_crowded || is_over {
            self.has_evicted_rows.store(true, Relaxed);
        } else if self.has_evicted_rows() && self.seems_to_hold_newest_rows() {
            self.has_evicted_rows.store(false, Relaxed);
        }
        if is_over {
            self.evict_where(u32::MAX, |_, frame| frame > capacity);
        }
        if is_crowded {
            let (ran_out, cutoff) = (self.arena.is_nearly_full(0), self.cold_heat());
            // Rows that nobody reads make way faster for those that are waiting.
            let is_stale = ran_out && cutoff == 0 && self.heat.is_contested();
            let free = capacity / SLACK * if is_stale { 4 } else { 1 };
            let excess = self.resident().saturating_sub(capacity - free);
            self.evict_where(excess, |slot, _| self.heat.of(self.index.place(slot)) <= cutoff);
            self.heat.adjust_admission(cutoff, ran_out);
        }
        self.let_sleep(self.has_evicted_rows() || self.is_past_short());
    }

    /// Evicts one group of the versions that had been replaced by the epoch `in_use`, apart from those
    /// that a pin may use, or a read as of a time while all history fits. Returns whether there may be more.
    pub(super) fn evict_replaced(&self, in_use: Epoch, wanted: &Retention) -> bool {
        let ledger = &mut *self.ledger.lock();
        let (until, step) =
            (in_use.min(ledger.saved), self.step().filter(|_| !self.is_past_short()));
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
            let is_shown = step
                .as_ref()
                .is_some_and(|step| step.shows(&version, &history.get(at + 1), i64::MIN));
            if !is_pinned && !is_shown {
                ledger.unload(&self.index, slot, at, version);
            }
        }
        true
    }

    /// Evicts about `count` rows that are on disk too, and whose slot and frame number pass `test`. It
    /// goes round the slots at most once, from where it last stopped.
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
            let lease = Lease::for_upkeep(self);
            while left > 0 && count > 0 && victims.len() < GROUP {
                (hand, left) = ((hand + 1) % nodes, left - 1);
                if !self.index.is_awake(hand) {
                    let rest = (hand | (BLOCK_SLOTS - 1)).min(nodes - 1) - hand;
                    (hand, left) = (hand + rest, left.saturating_sub(rest));
                    continue;
                }
                let versions = self.index.history_unless_resting(hand).versions();
                for version in versions.filter(|it| is_victim(hand, it)) {
                    victims.push((hand, version.stamp));
                    count = count.saturating_sub(1);
                    if victims.len() == LISTED_VERSIONS {
                        self.unload_all(&mut self.ledger.lock(), &mut victims);
                    }
                }
            }
            drop(lease);
            let ledger = &mut *self.ledger.lock();
            self.unload_all(ledger, &mut victims);
            ledger.hand = hand;
            self.recycle(ledger);
        }
    }

    /// Evicts those of the `victims` that have not been dropped meanwhile, and empties the list.
    fn unload_all(&self, ledger: &mut Ledger, victims: &mut Vec<(u32, Stamp)>) {
        for (slot, stamp) in victims.drain(..) {
            if let Some((at, version)) = self.index.history(slot).find(stamp) {
                ledger.unload(&self.index, slot, at, version);
            }
        }
    }

    /// How many frames hold a row that a new reader can find. The other frames in use are waiting for
    /// earlier readers to finish.
    fn resident(&self) -> u32 {
        let ledger = self.ledger.lock();
        self.arena.frames.used() - ledger.garbage.frames()
    }

    /// The number of slots, and a random sample of them.
    fn sample_slots(&self) -> (u32, impl Iterator<Item = u32>) {
        let ledger = self.ledger.lock();
        let (nodes, seed) = (u64::from(ledger.nodes), mix(ledger.hand.into()));
        (ledger.nodes, (0..SAMPLES.min(nodes)).map(move |at| (mix(seed ^ at) % nodes) as u32))
    }

    /// Whether every node in a sample has its newest row in memory.
    fn seems_to_hold_newest_rows(self: &Arc<Self>) -> bool {
        let (_, slots) = self.sample_slots();
        let _lease = Lease::for_upkeep(self);
        slots.filter_map(|slot| self.index.history(slot).newest()).all(|it| it.frame.is_some())
    }

    /// Estimates from a sample how often the least read rows in memory have been read. It also halves
    /// all counts when that is due.
    fn cold_heat(&self) -> u8 {
        let (nodes, slots) = self.sample_slots();
        let resident = slots.filter(|&slot| self.index.has_newest_in_memory(slot));
        let mut heats: Vec<_> = resident.map(|slot| self.heat.of(self.index.place(slot))).collect();
        heats.sort_unstable();
        let cutoff = heats.get(heats.len() * 2 / SLACK as usize).copied().unwrap_or(0);
        self.heat.age(self.index.places(nodes), cutoff)
    }

    /// Takes the rows that a read has fetched from disk, and keeps in memory those that are read often
    /// enough.
    pub(super) fn offer(&self, mut rows: Vec<(u32, Stamp, Cell)>) {
        self.heat.admit(&mut rows, |row| self.index.place(row.0));
        self.load(&rows, true);
    }

    /// Moves some rows to lower frames, if [that is due](super::packing), so that the memory above them
    /// can go back to the kernel. It is called about twice a second.
    pub fn pack(self: &Arc<Self>) {
        let (mut packing, nodes) = (self.packing.lock(), || self.ledger.lock().nodes);
        let step = packing.next_step(&self.arena.frames, self.heat.is_crowded(), nodes);
        let Some((limit, Range { start, end })) = step else { return };
        for group in (start..end).step_by(GROUP) {
            self.move_below(limit, group..end.min(group.saturating_add(GROUP as u32)));
        }
    }

    /// Moves these nodes' rows to frames with numbers up to `limit`, as far as any are free.
    fn move_below(self: &Arc<Self>, limit: u32, slots: Range<u32>) {
        let lease = Lease::for_upkeep(self);
        let slots = self.index.awake(slots);
        self.index.prefetch_histories(slots.clone());
        let is_high = |it: &Version| it.frame.is_some_and(|frame| frame.number() > limit);
        let high = |slot| {
            let versions = self.index.history_unless_resting(slot).versions();
            versions.filter(is_high).map(move |version| (slot, version.stamp))
        };
        for moving in batches(slots.flat_map(high), GROUP) {
            let ledger = &mut *self.ledger.lock();
            for (slot, stamp) in moving {
                // The version may have been dropped or evicted before the lock was taken.
                let Some((at, version)) = self.index.history(slot).find(stamp) else { continue };
                let Some(old) = version.frame else { continue };
                let Some(vacant) = self.arena.frames.take(1, limit).pop() else { return };
                let new = vacant.fill(lease.row(old));
                self.arena.copy_checksum(old, new);
                self.index.update(slot, at, Version { frame: Some(new), ..version });
                ledger.garbage.add_frame(old);
            }
        }
    }

    /// Checks every row in memory against its checksum. `pace` is told each amount checked, and may sleep.
    pub fn scrub(self: &Arc<Self>, pace: &mut dyn FnMut(u64)) -> Result<(), Damage> {
        let nodes = self.ledger.lock().nodes;
        let group = (HUGE_PAGE_BYTES / self.shape.cell_bytes).max(1) as u32;
        for first in (0..nodes).step_by(group as usize) {
            let (lease, mut bytes) = (Lease::for_upkeep(self), 0);
            let end = nodes.min(first.saturating_add(group));
            for first in (first..end).step_by(GROUP) {
                let slots = self.index.awake(first..end.min(first.saturating_add(GROUP as u32)));
                let history = |slot| self.index.history_unless_resting(slot);
                self.index.prefetch_histories(slots.clone());
                let of_slot = |slot| history(slot).versions().map(move |it| (slot, it));
                let in_memory =
                    slots.clone().flat_map(of_slot).filter(|(_, it)| it.frame.is_some());
                let mut check = || {
                    if !slots.clone().all(|slot| history(slot).is_intact()) {
                        return Err(self.files.damage(CHANGED_INDEX));
                    }
                    batches(in_memory.clone(), LISTED_VERSIONS).try_for_each(|versions| {
                        lease.check_all(&versions, |_, cell| {
                            bytes += cell.row.len() as u64;
                            Ok::<_, Damage>(())
                        })
                    })
                };
                // A row's checksum covers its node's id, and a lease does not keep a slot from passing
                // to another node. So a failure counts only if it recurs while the index cannot change.
                if check().is_err() {
                    let _ledger = self.ledger.lock();
                    check()?;
                }
            }
            drop(lease);
            pace(bytes);
        }
        if !self.index.resting.is_intact(pace) {
            return Err(self.files.damage(CHANGED_INDEX));
        }
        self.scrub_past(pace)
    }
}

/// Divides `items` into lists of up to `size`.
fn batches<T>(mut items: impl Iterator<Item = T>, size: usize) -> impl Iterator<Item = Vec<T>> {
    let next = move || Some(Vec::from_iter(items.by_ref().take(size))).filter(|it| !it.is_empty());
    std::iter::from_fn(next)
}
