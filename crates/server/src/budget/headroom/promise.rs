//! Promises of memory and disk, which a request gets before each step that makes it larger.
//!
//! A promise covers what its step *will* allocate, and is dropped when the step ends. What the step
//! leaves behind then shows in the next measurement, and until that the promise counts as *spent*. So
//! the free memory is what was last measured, less what is promised and what has been spent since.
//!
//! [`Budget::promise`](crate::budget::Budget::promise) is the way to get one. It measures afresh and
//! evicts rows before it gives up.

use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::Resource::{self, Disk, Memory};
use tokio::time::Instant;

use super::{Estimate, Gauge, Headroom, Need, Shortage};
use crate::budget::audit::Cover;

/// Small requests may have this much memory together, however little is free. It comes out of the
/// reserve. So a full server still passes writes on to others, and applies those that it has stored.
const ALLOWANCE_BYTES: u64 = 16 << 20;
/// The allocator may keep what a step frees, so that the step takes more than it holds at any moment.
/// Unless this many times the promised memory is free, it is told to give freed memory back at once.
const SLACK: u64 = 4;
/// The limit may have been lowered since the last measurement. So a step of the first size waits for a new one, if
/// the second size has been promised since.
const LARGE_STEP_BYTES: u64 = 4 << 20;
const MOST_UNMEASURED_BYTES: u64 = 32 << 20;
/// Rows leave room for a step that they were in the way of for this long, so that it fits when it is
/// tried again.
const WANTED_FOR: Duration = Duration::from_secs(3);

/// What room is asked for, which decides what it must leave free.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A step of a request, which begins at once and frees its memory again. It may use half of the
    /// reserve.
    Request,
    /// Applying and saving a part that is being stored, if its write is committed. It leaves the whole
    /// reserve.
    Stored,
    /// Applying a committed part now. It may use half of the reserve, and what is promised to stored
    /// parts, since those may be waiting behind it.
    Committed,
    /// Storing what has waited for the clock, now. Its memory is [owed](shoal_graph::Owed), and so has been kept
    /// from all writes. But rows may have it.
    Due,
}

/// Room that nothing else is given until this is dropped.
#[must_use]
pub(crate) struct Promise {
    headroom: Arc<Headroom>,
    need: Need,
    account: Account,
    _cover: Cover,
}

#[derive(Clone, Copy)]
enum Account {
    Steps,
    Allowance,
    Stored,
}

/// What has been promised.
pub(super) struct Ledger {
    /// The memory of the steps that are under way, and how much of that came from the allowance.
    steps: u64,
    allowed: u64,
    stored: Need,
    /// The memory that committed parts have had from the allowance since half of the reserve was last free.
    overdrawn: u64,
    /// The memory of all the steps that have ever ended, and of those that the last measurement saw.
    ended: u64,
    measured: u64,
    measured_at: Option<Instant>,
    /// The memory that could be had at the last measurement without evicting a row.
    at_hand: u64,
    /// The largest step that rows were in the way of lately, and when.
    wanted: Option<(u64, Instant)>,
}

impl Default for Ledger {
    fn default() -> Self {
        let stored = Need::default();
        Self {
            steps: 0,
            allowed: 0,
            stored,
            overdrawn: 0,
            ended: 0,
            measured: 0,
            measured_at: None,
            at_hand: u64::MAX,
            wanted: None,
        }
    }
}

impl Ledger {
    pub fn promised(&self) -> Need {
        Need { memory: self.steps + self.stored.memory, ..self.stored }
    }

    /// The memory that may have been taken since the last measurement, or is about to be.
    fn unmeasured(&self) -> u64 {
        self.steps + (self.ended - self.measured)
    }

    /// Counts a committed part that does not fit, if it may be applied all the same. Unlike a request, it
    /// keeps its memory. So all such parts share one allowance, besides what stored parts were promised.
    fn overdraw(&mut self, bytes: u64) -> bool {
        let may = bytes == 0 || self.overdrawn + bytes <= ALLOWANCE_BYTES + self.stored.memory;
        self.overdrawn += if may { bytes } else { 0 };
        may
    }

    fn want(&mut self, bytes: u64) {
        if bytes >= self.wanted() {
            self.wanted = Some((bytes, Instant::now()));
        }
    }

    fn wanted(&self) -> u64 {
        self.wanted.filter(|(_, when)| when.elapsed() < WANTED_FOR).map_or(0, |(bytes, _)| bytes)
    }
}

impl Headroom {
    /// Takes a new measurement of memory, which gives its gauge and how much can be had without
    /// evicting a row.
    pub(crate) fn measure_memory(&self, measure: impl FnOnce() -> Option<(Gauge, u64)>) {
        let ended = self.0.lock().ledger.ended;
        let Some((gauge, at_hand)) = measure() else { return };
        let Estimate { memory, ledger, .. } = &mut *self.0.lock();
        (*memory, ledger.at_hand, ledger.measured) = (gauge, at_hand, ended);
        ledger.measured_at = Some(Instant::now());
        if gauge.free >= gauge.reserve / 2 {
            ledger.overdrawn = 0;
        }
    }

    /// The memory that feature rows must leave free for requests and writes.
    pub(crate) fn promised_memory(&self) -> u64 {
        let ledger = &self.0.lock().ledger;
        ledger.promised().memory + ledger.wanted()
    }

    /// The memory that the steps under way and the replicas that are being opened may yet allocate.
    pub(crate) fn memory_about_to_be_taken(&self) -> u64 {
        let estimate = self.0.lock();
        estimate.ledger.steps + estimate.claimed().opening_memory
    }

    /// Whether no further step can begin until rows have been evicted.
    pub(crate) fn is_out_of_memory_at_hand(&self) -> bool {
        let ledger = &self.0.lock().ledger;
        ledger.at_hand <= ledger.unmeasured()
    }

    /// Has rows leave room for a step of this size for a while.
    pub(crate) fn note_wanted(&self, bytes: u64) {
        self.0.lock().ledger.want(bytes);
    }

    /// Whether the allocator must not keep freed memory, if a step of this size is to begin.
    pub(crate) fn is_tight(&self, bytes: u64) -> bool {
        self.0.lock().is_tight(bytes)
    }

    /// Whether a step is waiting for rows to leave memory.
    pub(crate) fn wants_rows_gone(&self) -> bool {
        self.0.lock().ledger.wanted() > 0
    }

    /// The memory that is free for writes, as last measured.
    pub(crate) fn free_memory(&self) -> u64 {
        self.0.lock().memory.free
    }

    /// No write that needs more memory than this will ever fit.
    pub(crate) fn most_memory(&self) -> u64 {
        self.0.lock().memory.most
    }

    /// Whether so many `bytes` would fit with some to spare, once this much has been `freed`.
    pub(crate) fn would_fit(&self, bytes: u64, purpose: Purpose, freed: u64) -> bool {
        let (memory, kept) = self.0.lock().memory.seen_by(purpose);
        memory.free.saturating_add(freed) >= bytes + kept + memory.reserve / 4
    }

    /// Fails unless so many `bytes` would fit if no other request were under way, and this much had been `freed`.
    pub(crate) fn check_at_rest(
        &self,
        bytes: u64,
        purpose: Purpose,
        freed: u64,
    ) -> Result<(), Shortage> {
        let memory = self.0.lock().memory;
        let free = memory.at_rest.saturating_add(freed);
        let (memory, kept) = Gauge { free, ..memory }.seen_by(purpose);
        memory.check(Memory, bytes, kept)
    }

    /// How long ago memory was last measured.
    pub(crate) fn age_of_measurement(&self) -> Duration {
        self.0.lock().ledger.measured_at.map_or(Duration::MAX, |when| when.elapsed())
    }

    /// Gives the answer if it is beyond doubt without a fresh measurement of memory.
    pub(crate) fn promise_at_once(
        self: &Arc<Self>,
        need: Need,
        purpose: Purpose,
    ) -> Option<Result<Promise, Shortage>> {
        let estimate = &mut *self.0.lock();
        if let Err(shortage) = estimate.check_disk(need.disk) {
            return Some(Err(shortage));
        }
        let is_stale = need.memory >= LARGE_STEP_BYTES
            && need.memory + estimate.ledger.unmeasured() > MOST_UNMEASURED_BYTES;
        let account = match estimate.allowance(need.memory) {
            Some(allowance) if purpose == Purpose::Request => allowance,
            _ if is_stale || estimate.is_tight(need.memory) => return None,
            _ => estimate.check_memory(need.memory, purpose).ok()?,
        };
        Some(Ok(self.record(estimate, need, account)))
    }

    /// Gives the answer just after a measurement of memory.
    pub(crate) fn promise(
        self: &Arc<Self>,
        need: Need,
        purpose: Purpose,
    ) -> Result<Promise, Shortage> {
        let estimate = &mut *self.0.lock();
        estimate.check_disk(need.disk)?;
        let may_overdraw = matches!(purpose, Purpose::Request | Purpose::Committed);
        let allowance = estimate.allowance(need.memory).filter(|_| may_overdraw);
        let account = estimate.check_memory(need.memory, purpose).or_else(|shortage| {
            let is_allowed =
                |_: &_| purpose != Purpose::Committed || estimate.ledger.overdraw(need.memory);
            allowance.filter(is_allowed).ok_or(shortage)
        });
        if matches!(account, Err(Shortage::Rows)) {
            estimate.ledger.want(need.memory);
        }
        Ok(self.record(estimate, need, account?))
    }

    fn record(self: &Arc<Self>, estimate: &mut Estimate, need: Need, account: Account) -> Promise {
        let ledger = &mut estimate.ledger;
        match account {
            Account::Steps => ledger.steps += need.memory,
            Account::Allowance => {
                ledger.steps += need.memory;
                ledger.allowed += need.memory;
            }
            Account::Stored => {
                ledger.stored.memory += need.memory;
                ledger.stored.disk += need.disk;
            }
        }
        // Nothing is allocated under the promise of a stored part. The follower asks again.
        let _cover = Cover::new(if matches!(account, Account::Stored) { 0 } else { need.memory });
        Promise { headroom: self.clone(), need, account, _cover }
    }
}

impl Promise {
    /// The bytes of memory that it keeps.
    pub fn memory(&self) -> u64 {
        self.need.memory
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        let (Estimate { ledger, disk, .. }, need) = (&mut *self.headroom.0.lock(), self.need);
        match self.account {
            Account::Stored => {
                // The part's memory is spent by the step that applies it.
                ledger.stored.memory -= need.memory;
                ledger.stored.disk -= need.disk;
                disk.free = disk.free.saturating_sub(need.disk);
                return;
            }
            Account::Allowance => ledger.allowed -= need.memory,
            Account::Steps => {}
        }
        ledger.steps -= need.memory;
        ledger.ended += need.memory;
    }
}

impl Estimate {
    fn allowance(&self, bytes: u64) -> Option<Account> {
        (self.ledger.allowed + bytes <= ALLOWANCE_BYTES).then_some(Account::Allowance)
    }

    fn is_tight(&self, bytes: u64) -> bool {
        let room = self.memory.free.saturating_sub(self.memory.reserve).min(self.ledger.at_hand);
        SLACK * (bytes + self.ledger.unmeasured()) > room
    }

    fn check_disk(&self, bytes: u64) -> Result<(), Shortage> {
        if bytes == 0 {
            return Ok(());
        }
        let free =
            self.disk.free.saturating_sub(self.ledger.stored.disk + self.claimed().vital_disk);
        Gauge { free, ..self.disk }.check(Disk, bytes, self.disk.reserve)
    }

    fn check_memory(&self, bytes: u64, purpose: Purpose) -> Result<Account, Shortage> {
        let (ledger, unmeasured) = (&self.ledger, self.ledger.unmeasured());
        let (memory, kept) = self.memory.seen_by(purpose);
        let taken = match purpose {
            Purpose::Request => ledger.stored.memory + self.claimed().opening_memory,
            Purpose::Stored => ledger.stored.memory,
            Purpose::Committed | Purpose::Due => 0,
        };
        // What the steps under way have allocated so far is missing from the measurement, and will be
        // free again.
        let free = memory.free.saturating_add(ledger.steps - ledger.allowed);
        Gauge { free, ..memory }.check(Memory, bytes, kept)?;
        if memory.free < bytes + kept + taken + unmeasured {
            return Err(Shortage::Busy);
        }
        match purpose {
            Purpose::Stored => Ok(Account::Stored),
            _ if ledger.at_hand < bytes + unmeasured => Err(Shortage::Rows),
            _ => Ok(Account::Steps),
        }
    }
}

impl Gauge {
    /// The memory that there is for a purpose, and how much of it must stay free.
    fn seen_by(self, purpose: Purpose) -> (Self, u64) {
        match purpose {
            Purpose::Stored => (self, self.reserve),
            Purpose::Request | Purpose::Committed => (self.unkept(), self.reserve / 2),
            Purpose::Due => (Self { free: self.spare.max(self.free), for_merging: 0, ..self }, 0),
        }
    }

    fn check(self, resource: Resource, bytes: u64, kept: u64) -> Result<(), Shortage> {
        self.require(resource, bytes + kept).map_err(|full| match bytes > self.most {
            true => Shortage::Never { resource, needed: bytes, most: self.most },
            false => full,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::headroom::Margin;

    const MIB: u64 = 1 << 20;

    fn measure(headroom: &Headroom, free_mib: u64, at_hand_mib: u64) {
        let gauge = Gauge::new(1000 * MIB, 100 * MIB, free_mib * MIB, 100 * MIB);
        headroom.measure_memory(|| Some((gauge, at_hand_mib * MIB)));
    }

    fn ask(headroom: &Arc<Headroom>, mib: u64, purpose: Purpose) -> Result<Promise, Shortage> {
        headroom.promise(Need { disk: 0, memory: mib * MIB }, purpose)
    }

    #[test]
    fn a_step_holds_its_room_until_a_measurement_that_began_after_its_end() {
        let headroom = Arc::default();
        measure(&headroom, 500, 500);
        let first = ask(&headroom, 300, Purpose::Request).unwrap();
        assert_eq!(ask(&headroom, 300, Purpose::Request).err(), Some(Shortage::Busy));
        let gauge = headroom.0.lock().memory;
        headroom.measure_memory(|| Some((gauge, 500 * MIB)).inspect(|_| drop(first)));
        assert_eq!(ask(&headroom, 300, Purpose::Request).err(), Some(Shortage::Busy));
        measure(&headroom, 500, 500);
        assert!(ask(&headroom, 300, Purpose::Request).is_ok());
    }

    #[test]
    fn a_stored_part_keeps_its_room_from_all_but_committed_ones() {
        let headroom = Arc::default();
        measure(&headroom, 500, 500);
        let _stored = ask(&headroom, 300, Purpose::Stored).unwrap();
        measure(&headroom, 500, 500);
        assert_eq!(ask(&headroom, 200, Purpose::Stored).err(), Some(Shortage::Busy));
        assert_eq!(ask(&headroom, 200, Purpose::Request).err(), Some(Shortage::Busy));
        assert!(ask(&headroom, 300, Purpose::Committed).is_ok());
    }

    #[test]
    fn what_is_owed_is_granted_to_a_full_server_but_only_once_rows_have_left() {
        let headroom = Arc::<Headroom>::default();
        let gauge = Gauge { spare: 400 * MIB, ..Gauge::new(1000 * MIB, 0, 0, 100 * MIB) };
        headroom.measure_memory(|| Some((gauge, 100 * MIB)));
        assert_eq!(ask(&headroom, 300, Purpose::Due).err(), Some(Shortage::Rows));
        assert_eq!(headroom.promised_memory(), 300 * MIB);
        headroom.measure_memory(|| Some((gauge, 350 * MIB)));
        assert!(ask(&headroom, 300, Purpose::Committed).is_err());
        assert!(ask(&headroom, 300, Purpose::Due).is_ok());
    }

    #[test]
    fn the_room_for_a_merge_is_kept_only_from_what_can_be_refused() {
        let headroom = Arc::<Headroom>::default();
        let gauge = Gauge { for_merging: 300 * MIB, ..Gauge::new(1000 * MIB, 0, 0, 100 * MIB) };
        headroom.measure_memory(|| Some((gauge, u64::MAX)));
        assert!(matches!(ask(&headroom, 1, Purpose::Stored), Err(Shortage::Full(..))));
        let replica = Need { disk: 0, memory: 100 * MIB };
        assert!(headroom.claim(replica, Margin::Wide).is_err());
        assert!(headroom.claim(replica, Margin::Narrow).is_ok());
        assert!(ask(&headroom, 100, Purpose::Request).is_ok());
        assert!(ask(&headroom, 100, Purpose::Committed).is_ok());
    }

    #[test]
    fn stored_parts_leave_the_disk_that_a_repair_has_yet_to_fill() {
        let headroom = Arc::<Headroom>::default();
        headroom.measure_disk(Gauge::new(1000 * MIB, 0, 500 * MIB, 100 * MIB));
        let disk = |mib| Need { disk: mib * MIB, memory: 0 };
        let refuses = |mib| headroom.0.lock().check_disk(mib * MIB).is_err();
        let repair = headroom.claim(disk(300), Margin::Narrow).unwrap();
        assert!(refuses(101) && !refuses(100));
        headroom.receive(&repair, 200 * MIB, Margin::Narrow).unwrap();
        assert!(refuses(101) && !refuses(100));
        drop(repair);
        assert!(refuses(201) && !refuses(200));
    }

    #[test]
    fn a_refusal_says_what_has_the_room() {
        let headroom = Arc::default();
        measure(&headroom, 500, 100);
        assert_eq!(ask(&headroom, 200, Purpose::Request).err(), Some(Shortage::Rows));
        assert_eq!(headroom.promised_memory(), 200 * MIB);
        assert!(matches!(ask(&headroom, 700, Purpose::Stored), Err(Shortage::Full(..))));
        assert!(matches!(ask(&headroom, 900, Purpose::Stored), Err(Shortage::Never { .. })));
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_write_counts_as_a_shortage_for_a_while() {
        let headroom = Arc::default();
        measure(&headroom, 500, 500);
        headroom.note_refusal(&ask(&headroom, 900, Purpose::Stored).err().unwrap());
        assert_eq!(headroom.shortage(), None, "that write was only too large");
        headroom.note_refusal(&ask(&headroom, 700, Purpose::Stored).err().unwrap());
        assert!(headroom.shortage().is_some_and(|it| it.cause == crate::vitals::Cause::Memory));
        tokio::time::advance(super::super::AFTER_REFUSAL).await;
        assert_eq!(headroom.shortage(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn writes_that_are_put_off_count_as_a_shortage_only_if_that_lasts() {
        for (pause_ms, counts) in [(2000, false), (500, true)] {
            let headroom = Headroom::default();
            for _ in 0..8 {
                headroom.note_refusal(&Shortage::Busy);
                tokio::time::advance(Duration::from_millis(pause_ms)).await;
            }
            assert_eq!(headroom.shortage().is_some(), counts);
        }
    }

    #[test]
    fn a_full_server_does_not_apply_small_parts_for_ever() {
        let headroom = Arc::default();
        let apply = |free_mib| {
            measure(&headroom, free_mib, free_mib);
            ask(&headroom, 1, Purpose::Committed).is_ok()
        };
        assert_eq!((0..100).filter(|_| apply(40)).count() as u64, ALLOWANCE_BYTES / MIB);
        assert!(ask(&headroom, 0, Purpose::Committed).is_ok());
        assert!(apply(60) && apply(40));
    }

    #[test]
    fn a_full_server_stores_nothing_and_serves_a_few_small_requests() {
        let headroom = Arc::default();
        measure(&headroom, 0, 0);
        assert!(matches!(ask(&headroom, 1, Purpose::Stored), Err(Shortage::Full(..))));
        let granted = Vec::from_iter((0..20).flat_map(|_| ask(&headroom, 1, Purpose::Request)));
        assert_eq!(granted.len() as u64, ALLOWANCE_BYTES / MIB);
    }
}
