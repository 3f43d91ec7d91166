//! Deciding what to forget. An epoch expires by its age, and its log record is removed once the replicas
//! have it in their checkpoints.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_protocol::ServerId;
use shoal_types::{Epoch, PartitionId};

use crate::{State, Time};

/// The ages of epochs are tracked this coarsely, so one can expire up to this much late.
const GRAIN: Duration = Duration::from_millis(500);

/// How long the log keeps an epoch that a majority of the replicas has saved, for a replica that has
/// not, unless a server [runs out of room](crate::Command::CutLog) for it. After that, the slow replica
/// must copy a peer's files instead.
const PATIENCE: Duration = Duration::from_secs(20 * 60);

/// At most this many log records are removed at a time, so that applying an entry stays quick.
const MAX_CUT: usize = 1_000;

/// When epochs were replaced.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ages {
    /// Pairs of a time and an epoch that had been committed by that time, oldest first.
    marks: VecDeque<(Time, Epoch)>,
}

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
            state.horizon = epoch;
            self.marks.pop_front();
        }
    }
}

/// The epoch of each replica's checkpoint, as its server has reported it. Only reports made since that
/// server last started are kept.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Checkpoints(BTreeMap<(PartitionId, ServerId), Epoch>);

impl Checkpoints {
    pub(crate) fn report(&mut self, partition: PartitionId, server: ServerId, epoch: Epoch) {
        let known = self.0.entry((partition, server)).or_default();
        *known = epoch.max(*known);
    }

    pub(crate) fn forget(&mut self, partition: PartitionId, server: ServerId) {
        self.0.remove(&(partition, server));
    }

    /// Removes the oldest log records, if no replica needs them or only a minority that is far behind does.
    /// The log does not wait for a minority that lacks an epoch up to `unwanted`.
    pub(crate) fn cut(&self, state: &mut State, unwanted: Epoch) {
        let partitions = state.layout.placements().len() as u32;
        for _ in 0..MAX_CUT {
            let Some(record) = state.log.records.front() else { return };
            let overdue = record.epoch <= unwanted || state.now.since(record.at) > PATIENCE;
            let needless = record.partitions(partitions).all(|partition| {
                let holds = |server| {
                    self.0.get(&(partition, server)).is_some_and(|&epoch| epoch >= record.epoch)
                };
                let placement = &state.layout.placements()[partition.index()];
                placement.holders().all(holds) || (overdue && placement.is_durable(holds))
            });
            if !needless {
                return;
            }
            state.log.cut(partitions);
        }
    }
}
