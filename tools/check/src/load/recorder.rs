//! Collects the record, to which both the load and the faults add. It also carries the few signals
//! between the two, such as which partitions to avoid and when to pause writes.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use shoal_types::{Epoch, PartitionId};

use crate::record::{
    self, Attempt, Call, Change, Import, Incident, Life, Phase, Read, Record, Restore, RuleCall,
    Rules, Service, Write,
};
use crate::timed::Pace;

pub struct Recorder {
    began: Instant,
    /// The extra time that is allowed on every limit.
    pub slack: Duration,
    faults: Mutex<Vec<String>>,
    phases: Mutex<Vec<Phase>>,
    incidents: Mutex<Vec<Incident>>,
    reads: Mutex<Vec<Read>>,
    writes: Mutex<Vec<Write>>,
    changes: Mutex<Vec<Change>>,
    lives: Mutex<Vec<Life>>,
    rule_calls: Mutex<Vec<RuleCall>>,
    rules: Mutex<Vec<Rules>>,
    own_delay: Mutex<Duration>,
    overwritten: Mutex<Vec<Call>>,
    histories: Mutex<BTreeSet<String>>,
    restore: Mutex<Option<Restore>>,
    clients: AtomicUsize,
    acknowledged: AtomicUsize,
    added_readers: AtomicUsize,
    avoided: Mutex<Vec<PartitionId>>,
    pace: Mutex<Pace>,
    /// Each writer holds this for reading during a write, so a fault can pause all writes by locking
    /// it.
    writing: RwLock<()>,
}

impl Recorder {
    pub fn new(slack: Duration) -> Self {
        Self {
            began: Instant::now(),
            slack,
            faults: Mutex::default(),
            phases: Mutex::default(),
            incidents: Mutex::default(),
            reads: Mutex::default(),
            writes: Mutex::default(),
            changes: Mutex::default(),
            lives: Mutex::default(),
            rule_calls: Mutex::default(),
            rules: Mutex::default(),
            own_delay: Mutex::default(),
            overwritten: Mutex::default(),
            histories: Mutex::default(),
            restore: Mutex::default(),
            clients: AtomicUsize::default(),
            acknowledged: AtomicUsize::default(),
            added_readers: AtomicUsize::default(),
            avoided: Mutex::default(),
            pace: Mutex::default(),
            writing: RwLock::default(),
        }
    }

    /// The distinct ids to which any write has tried to give a row.
    pub fn written_ids(&self) -> Vec<i64> {
        let writes = self.writes.lock();
        let ids = writes.iter().flat_map(|write| write.contents.ids.iter().copied());
        Vec::from_iter(BTreeSet::from_iter(ids))
    }

    /// Takes what has been recorded so far.
    pub fn finish(&self, import: Import, retention: Duration) -> Record {
        Record {
            version: record::VERSION,
            import,
            retention,
            faults: take(&mut self.faults.lock()),
            phases: take(&mut self.phases.lock()),
            incidents: take(&mut self.incidents.lock()),
            own_delay: take(&mut self.own_delay.lock()),
            reads: take(&mut self.reads.lock()),
            overwritten: take(&mut self.overwritten.lock()),
            writes: take(&mut self.writes.lock()),
            changes: take(&mut self.changes.lock()),
            lives: take(&mut self.lives.lock()),
            rule_calls: take(&mut self.rule_calls.lock()),
            rules: take(&mut self.rules.lock()),
            histories: take(&mut self.histories.lock()),
            restore: take(&mut self.restore.lock()),
        }
    }

    /// Begins the record that follows `before`, in a cluster that is restored to `epoch`. It starts
    /// with the writes that the restore keeps. `is_known` says whether the cluster can tell that it was
    /// restored, in which case its history must get another name.
    pub fn go_back(&self, before: &Record, epoch: Epoch, is_known: bool) {
        let kept =
            before.writes.iter().filter(|it| it.ack().is_some_and(|(_, ack)| ack.epoch <= epoch));
        let acknowledged_only = |write: &Write| {
            let first = write.attempts.iter().find(|attempt| attempt.outcome.is_ok());
            // Only the acknowledged attempt is kept. An earlier attempt may have been the one that
            // committed the write, so the kept one is recorded as having begun when the first did.
            let stretch = |it: &Attempt| {
                let began = write.attempts[0].call.began;
                Attempt {
                    call: Call { began, timeout: it.call.ended - began, ..it.call },
                    ..it.clone()
                }
            };
            Write { attempts: Vec::from_iter(first.map(stretch)), ..write.clone() }
        };
        *self.writes.lock() = kept.map(acknowledged_only).collect();
        let is_lost = |change: &&Change| change.outcome.as_ref().is_ok_and(|&made| made > epoch);
        *self.changes.lock() = before.changes.iter().filter(|it| !is_lost(it)).cloned().collect();
        let old_history = before.histories.first().filter(|_| is_known).cloned();
        *self.restore.lock() = Some(Restore { old_history, old_calls: Vec::new() });
    }

    pub(super) fn history(&self, history: String) {
        self.histories.lock().insert(history);
    }

    pub(super) fn old_call(&self, call: Call, answered: bool) {
        self.restore.lock().get_or_insert_default().old_calls.push((call, answered));
    }

    pub fn next_fault(&self, kind: String) {
        self.faults.lock().push(kind);
    }

    /// Begins a new phase: from now on, clients are owed `service`.
    pub fn phase(&self, detail: &str, service: Service) {
        let faults = self.faults.lock();
        let name = match faults.last() {
            Some(kind) => format!("fault {}, {kind}: {detail}", faults.len()),
            None => detail.into(),
        };
        let has_slow_feed = self.pace() != Pace::Level;
        self.phases.lock().push(Phase {
            began: self.began.elapsed(),
            name,
            service,
            has_slow_feed,
        });
    }

    pub fn incident(&self, what: String) {
        self.incidents.lock().push(Incident { at: self.began.elapsed(), what });
    }

    /// Asks some of the load's threads to keep off these partitions, so that they go on testing the
    /// others.
    pub fn avoid(&self, partitions: Vec<PartitionId>) {
        *self.avoided.lock() = partitions;
    }

    /// Asks for this many readers besides the usual ones.
    pub fn add_readers(&self, count: usize) {
        self.added_readers.store(count, Relaxed);
    }

    pub(super) fn added_readers(&self) -> usize {
        self.added_readers.load(Relaxed)
    }

    /// Tells the [slow writer](crate::timed::SLOW_WRITER) how to keep up with the others.
    pub fn set_pace(&self, pace: Pace) {
        *self.pace.lock() = pace;
    }

    pub fn pace(&self) -> Pace {
        *self.pace.lock()
    }

    /// Waits for the writes under way, and lets none begin until the guard is dropped.
    pub fn hold_writes(&self) -> RwLockWriteGuard<'_, ()> {
        self.writing.write()
    }

    /// How many writes have been acknowledged so far.
    pub fn acknowledged(&self) -> usize {
        self.acknowledged.load(Relaxed)
    }

    pub(super) fn service(&self) -> Option<Service> {
        self.phases.lock().last().map(|phase| phase.service.clone())
    }

    pub(super) fn avoided(&self) -> Vec<PartitionId> {
        self.avoided.lock().clone()
    }

    pub(super) fn leave_to_write(&self) -> RwLockReadGuard<'_, ()> {
        self.writing.read()
    }

    pub(super) fn next_client(&self) -> usize {
        self.clients.fetch_add(1, Relaxed)
    }

    /// Makes a call, and times it.
    pub(super) fn time<T>(
        &self,
        client: usize,
        timeout: Duration,
        call: impl FnOnce() -> T,
    ) -> (Call, T) {
        let began = self.began.elapsed();
        let result = call();
        (Call { client, began, ended: self.began.elapsed(), timeout }, result)
    }

    /// Sleeps, and notes by how much it overslept.
    pub(super) fn sleep(&self, pause: Duration) {
        let due = Instant::now() + pause;
        std::thread::sleep(pause);
        let (late, mut worst) = (due.elapsed(), self.own_delay.lock());
        *worst = late.max(*worst);
    }

    pub(super) fn read(&self, read: Read) {
        self.reads.lock().push(read);
    }

    pub(super) fn change(&self, change: Change) {
        self.changes.lock().push(change);
    }

    pub(super) fn lives(&self, lives: Vec<Life>) {
        *self.lives.lock() = lives;
    }

    pub(super) fn rule_call(&self, call: RuleCall) {
        self.rule_calls.lock().push(call);
    }

    pub(super) fn rules(&self, rules: Vec<Rules>) {
        *self.rules.lock() = rules;
    }

    pub(super) fn overwritten(&self, call: Call) {
        self.overwritten.lock().push(call);
    }

    pub(super) fn count_acknowledgement(&self) {
        self.acknowledged.fetch_add(1, Relaxed);
    }

    pub(super) fn writes(&self, writes: Vec<Write>) {
        self.writes.lock().extend(writes);
    }
}
