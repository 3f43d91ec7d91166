//! Keeps a replica's sealed neighbor lists within the memory that they are given, and loads those that
//! [deserve it](crate::lists::sealed::residency).
//!
//! Jobs that announce their slices of time get [excerpts](super::excerpts), within the same limit.
//!
//! Which segments are in memory is part of the replica's state, so readers pay nothing for that changing.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::Replica;
use crate::disk::loaded::Loaded;
use crate::lists::sealed::cache::PageCache;
use crate::lists::sealed::residency::{self, Claim};
use crate::lists::sealed::segment::{Reader, Segment, Stored};
use crate::lists::sealed::shelf::Shelf;
use crate::outlooks::Outlooks;
use crate::state::{ListsState, State};
use crate::{Damage, StoreError, Tier, Time, Wishes};

/// While segments are being read from the disk, their pages may take this much beyond the limit. A pick can then
/// use the page that its search has read.
const LEAST_CACHE_BYTES: u64 = 6 << 20;
/// The demand fades to this share each half second.
const FADING: f64 = 31.0 / 32.0;

/// The memory of a replica's sealed neighbor lists.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ListMemory {
    /// What they take, with what has been recalled from the disk for earlier epochs.
    pub used_bytes: u64,
    /// What they would take if all were in memory.
    pub all_bytes: u64,
    /// With this much, those that readers of the newest graph keep busy are in memory.
    pub newest_bytes: u64,
    /// With this much more, so are those of the times that are being read with no announcement, and the next. It is
    /// zero if those times are scattered.
    pub focus_bytes: u64,
    /// How much they deserve memory, by those two and by the slices that have been announced.
    pub wishes: Wishes,
    /// About how many sealed entries have been read lately, unless all fit.
    pub demand: f64,
}

#[derive(Default)]
pub(super) struct SealedMemory {
    pub cache: Arc<PageCache>,
    pub outlooks: Outlooks,
    pub plan: Mutex<Plan>,
}

#[derive(Default)]
pub(super) struct Plan {
    limit: Option<u64>,
    /// How far beyond that it may go while an excerpt and the one that it replaces are both in memory.
    pub overdraft: u64,
    /// How much more memory is really free for excerpts and segments, if that is known.
    free_bytes: Option<u64>,
    /// Its `used_bytes` are only those of the whole segments.
    memory: ListMemory,
    /// The segments that are to be loaded, from the last on.
    cold: Vec<Arc<Stored>>,
    /// Those that are being loaded.
    loading: Vec<Arc<Stored>>,
    /// Those that have been evicted, with their sizes.
    evicted: Vec<(Weak<Loaded>, u64)>,
    /// What the announced slices could use, what the next could, a few after those, and what whole segments would add.
    pub announced: [u64; 4],
    /// What the excerpts take, and what is set aside for them.
    pub excerpt_bytes: u64,
    pub excerpt_room: u64,
    /// The excerpts that are to be made, from the last on, and the memory that those being made will take.
    pub jobs: Vec<Job>,
    making_bytes: u64,
}

/// An excerpt that is to be made.
pub(super) struct Job {
    pub relation: usize,
    pub shelf: u32,
    pub times: Range<Time>,
    /// About how much new memory it takes.
    pub bytes: u64,
    /// All the times of its shelf that reads need.
    pub needed: Vec<Range<Time>>,
    /// Whether a present slice is being read from the disk for lack of it.
    pub is_urgent: bool,
}

impl Plan {
    /// The evicted memory that slow readers still hold. It counts as used, or the budget would shrink by it and evict more.
    fn leaving_bytes(&self) -> u64 {
        self.evicted.iter().filter(|it| it.0.strong_count() > 0).map(|it| it.1).sum()
    }

    fn has_room_for(&self, bytes: u64, cached: u64) -> bool {
        self.limit.is_none_or(|limit| self.taken_bytes(cached) + bytes <= limit)
            && bytes <= self.really_free_bytes()
    }

    fn loading_bytes(&self) -> u64 {
        self.loading.iter().map(|it| it.memory_bytes()).sum::<u64>() + self.making_bytes
    }

    /// What may be loaded before the memory is measured again. Others may still hold a part of its limit.
    fn really_free_bytes(&self) -> u64 {
        self.free_bytes.unwrap_or(u64::MAX).saturating_sub(self.loading_bytes())
    }

    fn spend(&mut self, bytes: u64) {
        self.free_bytes = self.free_bytes.map(|it| it.saturating_sub(bytes));
    }

    /// Whether an excerpt may be copied to a smaller one, which takes so many `bytes` beside it for a moment.
    pub fn has_room_to_trim(&self, bytes: u64) -> bool {
        bytes <= self.really_free_bytes().saturating_add(2 * self.overdraft)
    }

    fn taken_bytes(&self, cached: u64) -> u64 {
        self.memory.used_bytes
            + self.excerpt_bytes
            + self.leaving_bytes()
            + self.loading_bytes()
            + cached.saturating_sub(LEAST_CACHE_BYTES)
    }

    /// The memory that excerpts may take, which is all that readers of the newest graph leave.
    pub fn room_for_excerpts(&self) -> u64 {
        self.limit.unwrap_or(u64::MAX).saturating_sub(self.memory.newest_bytes)
    }

    fn room_for_job(&self, cached: u64) -> u64 {
        let most = self.limit.unwrap_or(u64::MAX).saturating_add(self.overdraft);
        most.saturating_sub(self.taken_bytes(cached)).min(self.really_free_bytes())
    }

    fn next_job(&self, cached: u64) -> Option<usize> {
        let room = self.room_for_job(cached);
        self.jobs.iter().rposition(|it| it.bytes <= room)
    }
}

/// Holds the room for an excerpt that is being made.
pub(super) struct Making<'a>(&'a Mutex<Plan>, u64);

impl Drop for Making<'_> {
    fn drop(&mut self) {
        let plan = &mut *self.0.lock();
        plan.making_bytes -= self.1;
        plan.spend(self.1);
    }
}

/// Each different piece of memory, by its address.
fn distinct<'a>(
    all: impl Iterator<Item = &'a Arc<Loaded>>,
) -> HashMap<*const Loaded, &'a Arc<Loaded>> {
    all.map(|it| (Arc::as_ptr(it), it)).collect()
}

/// Holds the room for a segment that is not in the replica's state yet.
pub(super) struct Loading<'a>(&'a Mutex<Plan>, Arc<Stored>);

impl Drop for Loading<'_> {
    fn drop(&mut self) {
        let plan = &mut *self.0.lock();
        plan.loading.retain(|it| it.id != self.1.id);
        plan.spend(self.1.memory_bytes());
    }
}

fn shelves(state: &State) -> impl Iterator<Item = &Shelf> {
    state.lists.iter().flat_map(|it| it.shelves.iter()).map(|it| &**it)
}

impl Replica {
    /// The memory that the sealed lists use, and what they would like to.
    pub fn list_memory(&self) -> ListMemory {
        let cached = self.sealed.cache.bytes() + self.recalls.cache.lock().bytes();
        let plan = self.sealed.plan.lock();
        ListMemory {
            used_bytes: plan.memory.used_bytes + plan.excerpt_bytes + plan.leaving_bytes() + cached,
            ..plan.memory
        }
    }

    /// Sets how much memory the sealed lists may take. Until this is called there is no limit. A lower limit takes
    /// effect through [`Replica::evict`].
    pub fn limit_list_memory(&self, bytes: u64) {
        let mut plan = self.sealed.plan.lock();
        plan.limit = Some(bytes);
        if (bytes < plan.memory.all_bytes) != self.has_lists_on_disk() {
            drop(plan);
            self.plan_segments();
        }
    }

    /// Says how much memory is `free` for sealed lists until the next call, since others may still hold a part of
    /// its limit. The lists may go beyond that limit by the `overdraft`, while a slice takes the place of the last.
    pub fn allow_slices(&self, free: u64, overdraft: u64) {
        let plan = &mut *self.sealed.plan.lock();
        (plan.free_bytes, plan.overdraft) = (Some(free), overdraft);
    }

    /// Whether loaders are reading lists from the disk that [`Replica::warm`] would load.
    pub fn lacks_slices(&self) -> bool {
        let plan = self.sealed.plan.lock();
        plan.next_job(self.sealed.cache.bytes()).is_some_and(|at| plan.jobs[at].is_urgent)
    }

    /// Whether its sealed lists do not all fit in the memory that they may take.
    pub fn has_lists_on_disk(&self) -> bool {
        self.sealed.cache.is_short.load(Relaxed)
    }

    /// Works out which segments should be in memory. Returns the ids of those, and their size with the excerpts'.
    pub(super) fn plan_segments(&self) -> (HashSet<u64>, u64) {
        let mut plan = self.sealed.plan.lock();
        let (state, limit) = (self.state.load(), plan.limit.unwrap_or(u64::MAX));
        let mut claims = Vec::from_iter(shelves(&state).flat_map(residency::claims));
        let bytes = |claims: &[Claim], is_counted: fn(&Claim) -> bool| -> u64 {
            claims.iter().filter(|it| is_counted(it)).map(Claim::bytes).sum()
        };
        let all_bytes = bytes(&claims, |_| true);
        let newest = bytes(&claims, |it| it.busy_for == Some(Reader::Newest));
        let focus = bytes(&claims, |it| it.busy_for == Some(Reader::Past));
        let newest_bytes = residency::room_for(newest).min(all_bytes);
        let focus_bytes = if 2 * focus <= all_bytes { residency::room_for(focus) } else { 0 };
        let (focus_bytes, [now, next, beyond, whole]) =
            (focus_bytes.min(all_bytes - newest_bytes), plan.announced);
        let tiers = [
            (Tier::Hot, newest_bytes),
            (Tier::Slices, focus_bytes + now),
            (Tier::Next, next),
            (Tier::Warm, beyond),
            (Tier::Busy, whole),
        ];
        plan.memory = ListMemory {
            used_bytes: bytes(&claims, |it| it.segment.memory().is_some()),
            all_bytes,
            newest_bytes,
            focus_bytes,
            wishes: Wishes::default().with(all_bytes, &tiers, Tier::Rest),
            demand: plan.memory.demand,
        };
        let mut in_excerpts = distinct(shelves(&state).flat_map(Shelf::in_excerpts));
        for whole in claims.iter().flat_map(|it| it.segment.memory()) {
            in_excerpts.remove(&Arc::as_ptr(whole));
        }
        plan.excerpt_bytes = in_excerpts.values().map(|it| it.memory_bytes()).sum();
        self.sealed.cache.is_short.store(limit < all_bytes, Relaxed);
        let for_excerpts =
            if limit < all_bytes { plan.excerpt_room.max(plan.excerpt_bytes) } else { 0 };
        residency::choose(&mut claims, limit.saturating_sub(for_excerpts));
        let cold = claims
            .iter()
            .rev()
            .filter(|it| it.segment.memory().is_none())
            .map(|it| &it.segment.stored);
        plan.cold =
            cold.filter(|it| plan.loading.iter().all(|other| other.id != it.id)).cloned().collect();
        (
            claims.iter().map(|it| it.segment.stored.id).collect(),
            bytes(&claims, |_| true) + for_excerpts,
        )
    }

    /// Frees what is over the limit, or less read than something that it keeps out. There have been so many new `reads`.
    pub(super) fn evict_segments(&self, reads: u64) {
        let (chosen, bytes) = self.plan_segments();
        let is_evicted = |it: &Segment| it.memory().is_some() && !chosen.contains(&it.stored.id);
        self.set_memory(|it| is_evicted(it).then_some(None));
        let mut plan = self.sealed.plan.lock();
        plan.evicted.retain(|it| it.0.strong_count() > 0);
        plan.memory.demand = FADING * plan.memory.demand + reads as f64;
        let least = if plan.memory.demand >= 1.0 { LEAST_CACHE_BYTES } else { 0 };
        let room = plan.limit.unwrap_or(u64::MAX).saturating_sub(bytes).max(least);
        let on_disk = plan.memory.all_bytes - plan.memory.used_bytes;
        drop(plan);
        self.sealed.cache.trim(room.min(2 * on_disk));
        self.free_unused_memory();
    }

    pub(super) fn are_lists_cold(&self) -> bool {
        let plan = self.sealed.plan.lock();
        let cached = self.sealed.cache.bytes();
        plan.next_job(cached).is_some()
            || plan.cold.last().is_some_and(|it| plan.has_room_for(it.memory_bytes(), cached))
    }

    /// Loads segments until none is cold, or it has read about `bytes`.
    pub(super) fn warm_segments(&self, mut bytes: u64) -> Result<(), Damage> {
        while bytes > 0
            && let Some(loading) = self.begin_loading(|plan| plan.cold.last().cloned())
        {
            let Some(memory) = self.unless_damaged(loading.1.load())? else { break };
            self.set_memory(|it| (it.stored.id == loading.1.id).then(|| Some(memory.clone())));
            bytes = bytes.saturating_sub(loading.1.entry.bytes);
        }
        Ok(())
    }

    /// Takes the next excerpt that is to be made, and seems to have room.
    pub(super) fn take_job(&self) -> Option<Job> {
        let mut plan = self.sealed.plan.lock();
        plan.next_job(self.sealed.cache.bytes()).map(|at| plan.jobs.remove(at))
    }

    /// Takes the room for an excerpt of so many new `bytes`, if there is any.
    pub(super) fn begin_excerpt(&self, bytes: u64) -> Option<Making<'_>> {
        let mut plan = self.sealed.plan.lock();
        (bytes <= plan.room_for_job(self.sealed.cache.bytes())).then(|| {
            plan.making_bytes += bytes;
            Making(&self.sealed.plan, bytes)
        })
    }

    /// Loads the segment that a step has just given a shelf, if its entries' readers would otherwise be new to the disk.
    pub(super) fn load_if_wanted(
        &self,
        relation: usize,
        new: &mut Shelf,
    ) -> Result<Option<Loading<'_>>, StoreError> {
        let is_new = new.layout.segments.last().is_some_and(|it| it.files == new.layout.files);
        let Some(segment) = new.segments.last_mut().filter(|_| is_new) else { return Ok(None) };
        let old = self.state.load().lists[relation].shelves.get(new.layout.number).cloned();
        let before = old.as_ref().and_then(|it| it.segments.last());
        before.inspect(|it| residency::inherit(it, segment));
        let is_wanted = !self.has_lists_on_disk() || before.is_some_and(|it| it.memory().is_some());
        let loading = self.begin_loading(|_| is_wanted.then(|| segment.stored.clone()));
        segment.set_memory(loading.as_ref().map(|it| it.1.load()).transpose()?);
        Ok(loading)
    }

    /// Gives a relation new shelves. The memory of the old ones is not left for a reader to free.
    pub(super) fn replace_shelves(
        &self,
        lists: &mut ListsState,
        new: impl IntoIterator<Item = Shelf>,
    ) {
        let leave = |new: &Shelf| {
            lists.shelves.get(new.layout.number).into_iter().for_each(|old| self.leave(old.clone()))
        };
        lists.shelves = lists.shelves.with(new.into_iter().inspect(leave));
    }

    /// Ignores an error that a later attempt may not meet, and damage to a file that has been replaced meanwhile.
    pub(super) fn unless_damaged<T>(
        &self,
        read: Result<T, StoreError>,
    ) -> Result<Option<T>, Damage> {
        let is_current = |it: &Damage| {
            self.manifest.load().files.iter().any(|file| it.path.ends_with(&file.name))
        };
        match read {
            Err(StoreError::Damaged(damage)) if is_current(&damage) => Err(damage),
            read => Ok(read.ok()),
        }
    }

    fn begin_loading(
        &self,
        choose: impl FnOnce(&Plan) -> Option<Arc<Stored>>,
    ) -> Option<Loading<'_>> {
        let mut plan = self.sealed.plan.lock();
        let chosen = choose(&plan)
            .filter(|it| plan.has_room_for(it.memory_bytes(), self.sealed.cache.bytes()))?;
        plan.cold.retain(|it| it.id != chosen.id);
        plan.loading.push(chosen.clone());
        Some(Loading(&self.sealed.plan, chosen))
    }

    /// Publishes a state in which the segments have the memory that `change` gives them, if it gives any.
    fn set_memory(&self, change: impl Fn(&Segment) -> Option<Option<Arc<Loaded>>>) {
        self.change_shelves(|_, shelf| {
            shelf.segments.iter().any(|it| change(it).is_some()).then(|| {
                let mut shelf = shelf.clone();
                shelf
                    .segments
                    .iter_mut()
                    .for_each(|it| change(it).into_iter().for_each(|new| it.set_memory(new)));
                shelf
            })
        });
    }

    /// Publishes a state with the shelves that `change` gives in place of a relation's present ones, if it gives any.
    /// They may differ only in what they have in memory.
    pub(super) fn change_shelves(&self, change: impl Fn(usize, &Shelf) -> Option<Shelf>) {
        let changed = |relation, lists: &ListsState| {
            Vec::from_iter(lists.shelves.iter().filter_map(|it| change(relation, it)))
        };
        if self.state.load().lists.iter().enumerate().all(|(at, it)| changed(at, it).is_empty()) {
            return;
        }
        let mut evicted = Vec::new();
        self.publish(&mut self.applier.lock(), |state| {
            for (relation, lists) in state.lists.iter_mut().enumerate() {
                let new = changed(relation, lists);
                for new in &new {
                    let old = lists.shelves.get(new.layout.number).into_iter();
                    let mut gone = distinct(old.flat_map(|it| it.in_memory()));
                    new.in_memory().for_each(|it| _ = gone.remove(&Arc::as_ptr(it)));
                    evicted.extend(gone.values().map(|it| (Arc::downgrade(it), it.memory_bytes())));
                }
                self.replace_shelves(lists, new);
            }
        });
        self.sealed.plan.lock().evicted.extend(evicted);
        self.plan_segments();
    }
}
