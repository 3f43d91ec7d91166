//! The reads that wait for a lost partition to return. Each such wait is a *vigil*.
//!
//! Those reads leave the [line](super::line) and the shuttles to others. One of them, the partition's *scout*, goes on
//! asking its replicas. The rest sleep, and start again when it has had its answer. So an outage costs the servers the
//! same however many reads it holds up, and afterwards those can share their calls.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use shoal_protocol::Error;
use shoal_scheduler::Lost;
use shoal_types::PartitionId;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::options::Deadline;
use crate::process::lock;

/// A partition is taken to be lost for this long after a read has last found it so.
const SUSPECTED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Vigils {
    lost: Mutex<BTreeMap<PartitionId, Suspect>>,
    changed: Condvar,
}

struct Suspect {
    has_scout: bool,
    /// When a read last found it to be lost.
    seen: Instant,
}

/// One read's part in all this.
pub struct Vigil<'a> {
    vigils: &'a Vigils,
    /// If there are `places`, it needs one to wait.
    places: Option<&'a Semaphore>,
    place: RefCell<Option<SemaphorePermit<'a>>>,
    /// Whether starting again costs it little.
    may_sleep: bool,
    scouts: Cell<Option<PartitionId>>,
    sleeps_for: Cell<Option<PartitionId>>,
}

impl Vigils {
    /// The partitions that reads have lately found to be lost.
    pub fn suspects(&self) -> Vec<PartitionId> {
        let mut lost = lock(&self.lost);
        lost.retain(|_, it| it.has_scout || it.seen.elapsed() < SUSPECTED_FOR);
        lost.keys().copied().collect()
    }

    pub fn suspect(&self, partition: PartitionId) {
        let (mut lost, seen) = (lock(&self.lost), Instant::now());
        lost.entry(partition).or_insert(Suspect { has_scout: false, seen }).seen = seen;
    }

    /// Makes a `read`, and again whenever a partition for which it has [slept](Vigil::goes_on) may have returned.
    pub fn keep<T>(
        &self,
        (places, may_sleep): (Option<&Semaphore>, bool),
        deadline: &Deadline,
        mut read: impl FnMut(&Vigil) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (place, scouts, sleeps_for) = Default::default();
        let vigil = Vigil { vigils: self, places, place, may_sleep, scouts, sleeps_for };
        let mut earlier = None;
        loop {
            let is_short = deadline.left() < deadline.timeout / 2;
            let outcome = read(&vigil);
            match (vigil.sleeps_for.take(), outcome) {
                (Some(lost), Err(error)) if vigil.sleep(lost, deadline)? => earlier = Some(error),
                // A try that had little time left cannot say what is wrong.
                (_, Err(error @ Error::Unavailable { .. }))
                    if (is_short || vigil.is_scout()) && deadline.passed() =>
                {
                    return Err(earlier.unwrap_or(error));
                }
                (_, outcome) => {
                    vigil.stop_scouting(outcome.is_ok());
                    return outcome;
                }
            }
        }
    }
}

impl Vigil<'_> {
    pub fn is_scout(&self) -> bool {
        self.scouts.get().is_some()
    }

    /// Whether the read, which needs this lost partition, is to go on asking. If not, it must end with an error.
    pub fn goes_on(&self, Lost { partition, is_gone }: Lost) -> bool {
        let mut place = self.place.borrow_mut();
        if let Some(places) = self.places.filter(|_| place.is_none()) {
            let Ok(free) = places.try_acquire() else { return false };
            *place = Some(free);
        }
        if !(self.may_sleep && is_gone) || self.scouts.get() == Some(partition) {
            return true;
        }
        self.stop_scouting(true);
        let is_scout = self.volunteer(partition, &mut lock(&self.vigils.lost));
        self.sleeps_for.set((!is_scout).then_some(partition));
        is_scout
    }

    /// Says whether the read can go on, which it can if it has become the scout, or the partition is not lost any more.
    fn volunteer(&self, partition: PartitionId, lost: &mut BTreeMap<PartitionId, Suspect>) -> bool {
        let Some(lost) = lost.get_mut(&partition) else { return true };
        let is_first = !std::mem::replace(&mut lost.has_scout, true);
        self.scouts.set(is_first.then_some(partition));
        // The scout may be waiting for something else by now.
        is_first || lost.seen.elapsed() >= SUSPECTED_FOR
    }

    /// Returns whether the read is to start again. Otherwise its time is up.
    fn sleep(&self, partition: PartitionId, deadline: &Deadline) -> Result<bool, Error> {
        while !deadline.passed() {
            let mut lost = lock(&self.vigils.lost);
            if self.volunteer(partition, &mut lost) {
                return Ok(true);
            }
            let woken = self.vigils.changed.wait_timeout(lost, Deadline::TICK.min(deadline.left()));
            drop(woken.unwrap_or_else(PoisonError::into_inner));
            deadline.check_interrupted()?;
        }
        Ok(false)
    }

    fn stop_scouting(&self, has_returned: bool) {
        let Some(partition) = self.scouts.take() else { return };
        let mut lost = lock(&self.vigils.lost);
        match has_returned {
            true => lost.remove(&partition),
            false => lost.insert(partition, Suspect { has_scout: false, seen: Instant::now() }),
        };
        self.vigils.changed.notify_all();
    }
}

impl Drop for Vigil<'_> {
    fn drop(&mut self) {
        self.stop_scouting(false);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;
    use crate::{Call, Options};

    #[test]
    fn one_read_asks_for_a_lost_partition_and_the_others_start_again_when_it_has_its_answer() {
        let (vigils, lost, tries) = (Vigils::default(), PartitionId(3), AtomicUsize::new(0));
        let (places, options) =
            (Semaphore::new(8), Options { timeout: Duration::MAX, ..Options::default() });
        let gone = Lost { partition: lost, is_gone: true };
        let read = |work: &dyn Fn(&Vigil) -> bool| {
            vigils.keep(
                (Some(&places), true),
                &Deadline::new(&Call::default(), &options),
                |vigil| work(vigil).then_some(()).ok_or_else(|| Error::unavailable("lost")),
            )
        };
        let sleeper = |vigil: &Vigil| {
            let goes_on = vigils.suspects().is_empty() || vigil.goes_on(gone);
            tries.fetch_add(1, SeqCst);
            goes_on
        };
        let seen = Instant::now() + Duration::from_secs(3600);
        lock(&vigils.lost).insert(lost, Suspect { has_scout: false, seen });
        std::thread::scope(|scope| {
            let scout = |vigil: &Vigil| {
                assert!(vigil.goes_on(gone));
                (0..7).for_each(|_| drop(scope.spawn(|| read(&sleeper).unwrap())));
                while tries.load(SeqCst) < 7 {
                    std::thread::yield_now();
                }
                read(&|vigil| vigil.goes_on(gone)).is_err()
            };
            read(&scout).unwrap();
        });
        assert_eq!((tries.into_inner(), places.available_permits()), (14, 8));
    }

    #[test]
    fn a_read_that_wakes_too_late_for_another_try_blames_the_lost_partition() {
        let (vigils, lost, mut tries) = (Vigils::default(), PartitionId(3), 0);
        let options = Options { timeout: Duration::from_millis(400), ..Options::default() };
        let call = Call::default();
        let deadline = Deadline::new(&call, &options);
        let outcome: Result<(), _> = vigils.keep((None, true), &deadline, |vigil| {
            tries += 1;
            if tries > 1 {
                assert!(!vigil.is_scout());
                std::thread::sleep(deadline.left());
                return Err(Error::unavailable("out of time"));
            }
            lock(&vigils.lost).insert(lost, Suspect { has_scout: true, seen: Instant::now() });
            assert!(!vigil.goes_on(Lost { partition: lost, is_gone: true }));
            // Late in this read's time, the scout turns to another partition.
            std::thread::sleep(options.timeout * 3 / 5);
            lock(&vigils.lost).remove(&lost);
            Err(Error::unavailable("lost"))
        });
        assert_eq!(outcome, Err(Error::unavailable("lost")));
    }
}
