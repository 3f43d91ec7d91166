//! Deciding what to forget. An epoch expires by its age, and its log record is removed once the replicas
//! have it in their checkpoints.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_protocol::ServerId;
use shoal_protocol::version::Level;
use shoal_types::{Epoch, PartitionId};

use crate::{EpochRecord, Placement, State, Time, backups};

/// The ages of epochs are tracked this coarsely, so one can expire up to this much late.
const GRAIN: Duration = Duration::from_millis(500);

/// How long the log keeps an epoch that a majority of the replicas has saved, for a replica that has
/// not, unless a server [runs out of room](crate::Command::CutLog) for it. After that, the slow replica
/// must copy a peer's files instead.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20 * 60);

/// At most this many log records are removed at a time, so that applying an entry stays quick.
const MAX_CUT: usize = 1_000;

/// While every partition has a majority, a record is saved within this time. The log is thinned only
/// behind one that is older.
const STUCK: Duration = Duration::from_secs(90);

/// Thinning reads all the records that are stuck, so time alone causes it only this often.
const THIN_EVERY: Duration = Duration::from_secs(10);

/// When epochs were replaced.
#[derive(Clone, Default)]
pub(crate) struct Ages {
    /// Pairs of a time and an epoch that had been committed by that time, oldest first.
    marks: VecDeque<(Time, Epoch)>,
}
shoal_wire::message! { Ages { 1: marks } }

impl Ages {
    /// Expires the epochs that were replaced by a newer one more than `retention` ago. Call it before
    /// applying an entry's commits. An entry may be applied long after the time that it carries, so
    /// dating its epoch by that time would expire the previous epoch too early.
    pub(crate) fn advance(&mut self, state: &mut State, retention: Duration) {
        let (now, newest) = (state.now, state.newest());
        if self
            .marks
            .back()
            .map_or(newest > state.horizon, |&(at, last)| newest > last && now.since(at) >= GRAIN)
        {
            self.marks.push_back((now, newest));
        }
        while let Some(&(_, epoch)) =
            self.marks.front().filter(|(at, _)| now.since(*at) >= retention)
        {
            state.horizon = state.horizon.max(epoch);
            self.marks.pop_front();
        }
    }
}

/// The epoch of each replica's checkpoint, as its server has reported it. Only reports made since that
/// server last started are kept.
#[derive(Clone, Default)]
pub(crate) struct Checkpoints(BTreeMap<(PartitionId, ServerId), Epoch>);
shoal_wire::newtype! { Checkpoints(BTreeMap<(PartitionId, ServerId), Epoch>) }

impl Checkpoints {
    pub(crate) fn report(&mut self, partition: PartitionId, server: ServerId, epoch: Epoch) {
        let known = self.0.entry((partition, server)).or_default();
        *known = epoch.max(*known);
    }

    pub(crate) fn forget(&mut self, partition: PartitionId, server: ServerId) {
        self.0.remove(&(partition, server));
    }

    /// Removes the oldest log records, if no replica needs them or only a minority that is far behind does.
    /// The log does not wait for a minority that lacks an epoch up to `unwanted`. Nor does it wait for a backup
    /// that lacks one, which it otherwise does for a while after the epoch that backups have `stored`.
    pub(crate) fn cut(&self, state: &mut State, unwanted: Epoch, stored: Option<Epoch>) {
        let partitions = state.layout.placements().len() as u32;
        for _ in 0..MAX_CUT {
            let Some(record) = state.log.records.front() else { return };
            let overdue = is_overdue(record, state, unwanted);
            let needless = record.partitions(partitions).iter().all(|partition| {
                let holds = |server| {
                    self.0.get(&(partition, server)).is_some_and(|&epoch| epoch >= record.epoch)
                };
                let placement = &state.layout.placements()[partition.index()];
                placement.keepers().all(holds) || (overdue && placement.is_durable(holds))
            });
            let awaits_backup = stored.is_some_and(|it| record.epoch > it.max(unwanted))
                && may_await_backup(record, state);
            if !needless || awaits_backup {
                return;
            }
            state.log.cut(partitions);
        }
    }

    /// If the oldest record is stuck because a partition has no majority, removes the later writes that
    /// [`Checkpoints::cut`] would remove if it could get past that record.
    pub(crate) fn thin(&self, state: &mut State, unwanted: Epoch) {
        let Some(oldest) = state.log.records.front() else { return };
        if state.now.since(oldest.at) < STUCK {
            return;
        }
        let placements = state.layout.placements();
        let before = state.log.last_cuts(placements.len());
        let saved = (0..).map(PartitionId).zip(placements).zip(&before);
        let saved = Vec::from_iter(saved.map(|((id, it), &cut)| self.saved(id, it).max(cut)));
        let is_saved = |partition: PartitionId, epoch| saved[partition.index()] >= epoch;
        if oldest.partitions(placements.len() as u32).iter().all(|it| is_saved(it, oldest.epoch)) {
            return;
        }
        let mut after = before.clone();
        let overdue = state.log.records.iter().take_while(|record| {
            record.epoch < state.newest() && is_overdue(record, state, unwanted)
        });
        for EpochRecord { epoch, writes, .. } in overdue.map(|record| &**record) {
            let writes = writes.iter().map(|write| &write.partitions);
            let needless = writes.filter(|write| write.iter().all(|it| is_saved(it, *epoch)));
            for partition in needless.flat_map(|write| write.iter()) {
                after[partition.index()] = after[partition.index()].max(*epoch);
            }
        }
        if after != before {
            let cuts = (0..).map(PartitionId).zip(after).filter(|&(_, epoch)| epoch > Epoch(0));
            cuts.for_each(|(partition, epoch)| state.log.note_cut(partition, epoch));
            state.thin_log();
        }
    }

    /// Thins the log of the writes that have waited too long, if that is due since the time `before`.
    pub(crate) fn thin_if_due(&self, state: &mut State, before: Time) {
        let period = |time: Time| time.since(Time(0)).as_secs() / THIN_EVERY.as_secs();
        if period(state.now) > period(before) {
            self.thin(state, Epoch(0));
        }
    }

    /// The last epoch that a majority of a partition's replicas has saved.
    fn saved(&self, partition: PartitionId, placement: &Placement) -> Epoch {
        let of = |server| self.0.get(&(partition, server)).copied().unwrap_or_default();
        let is_durable = |&epoch: &Epoch| placement.is_durable(|server| of(server) >= epoch);
        placement.holders().map(of).filter(is_durable).max().unwrap_or_default()
    }
}

/// Whether a record no longer waits for a minority that has not saved it.
fn is_overdue(record: &EpochRecord, state: &State, unwanted: Epoch) -> bool {
    record.epoch <= unwanted || state.now.since(record.at) > PATIENCE
}

/// Whether a record and its parts are kept for a backup that lacks them, if there is room.
fn may_await_backup(record: &EpochRecord, State { now, layout, .. }: &State) -> bool {
    let (age, purging) = (now.since(record.at), layout.purging());
    if !layout.has(Level::BACKUP_STORES) {
        return age <= backups::PATIENCE;
    }
    age <= PATIENCE && (record.epoch > purging.epoch || now.since(purging.at) <= backups::PATIENCE)
}

impl State {
    /// The first epoch whose parts the servers keep for a backup, if they have room only for those up to this `age`.
    pub fn first_for_backups(&self, age: Duration) -> Option<Epoch> {
        let mut lacked = self.log.after(self.stores.needed_after?);
        let first = lacked.find(|it| self.now.since(it.at) <= age && may_await_backup(it, self));
        first.map(|it| it.epoch)
    }
}
