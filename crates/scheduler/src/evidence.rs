//! What the servers have told one read: which epoch to read, who holds it, and how fresh it is.
//!
//! A *witness* of a partition is a replica that has said that it holds the epoch. A read is returned
//! only when a majority of the replicas of every partition that it touched are witnesses. Only answers
//! to this read's own calls count, or to a roll call that began after one of them, so the majority was reachable while the read ran. Only voters count
//! too: a *reader* may supply any of a read's bytes, and offer its epoch, but is never a witness.
//!
//! Every reply ends with a *report* of the epochs that the server holds. It also gives the server's
//! *start epoch*: the newest epoch when it started or last opened a replica. A server that comes back
//! may bring committed writes that the other replicas still lack, and counting it towards a majority
//! for an older epoch would hide them. So it is a *steady* witness only for epochs from its start epoch
//! on. If a server restarts during a read, what it said before still counts, just as it would if the
//! read had not called it again.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use shoal_protocol::reads::Report;
use shoal_protocol::{ClusterMap, ServerId, majority};
use shoal_types::{Epoch, PartitionId};

use crate::lag::Lag;

/// A server whose lag is this much greater than another's is left out of the choice of an epoch.
const FAR_BEHIND: Duration = Duration::from_millis(500);

pub struct Evidence {
    /// For each partition, whether the read has touched it.
    touched: Vec<bool>,
    /// The newest epoch that each replica has said that it holds.
    held: HashMap<(PartitionId, ServerId), Epoch>,
    /// For each replica whose server has restarted during this read, the epochs for which it was a
    /// steady witness before the restart.
    earlier: HashMap<(PartitionId, ServerId), RangeInclusive<Epoch>>,
    /// From each server's report, the newest epoch that it can serve and how stale that epoch may be.
    /// The read chooses its epoch from these.
    offers: Vec<Offer>,
    /// The greatest start epoch that each server has reported.
    start_epochs: HashMap<ServerId, Epoch>,
    /// The servers that have ended a call.
    heard: HashSet<ServerId>,
    /// The lag of the epoch being read.
    pub lag: Lag,
}

struct Offer {
    server: ServerId,
    epoch: Epoch,
    lag: Lag,
}

/// Which witnesses may make up a majority.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Witnesses {
    Any,
    /// Only steady ones, which have not restarted or opened a replica since the epoch.
    Steady,
}

impl Evidence {
    pub fn new(partitions: usize) -> Self {
        Self {
            touched: vec![false; partitions],
            held: HashMap::default(),
            earlier: HashMap::default(),
            offers: Vec::new(),
            start_epochs: HashMap::default(),
            heard: HashSet::default(),
            lag: Lag::default(),
        }
    }

    pub fn touch(&mut self, partition: PartitionId) {
        self.touched[partition.index()] = true;
    }

    pub fn untouch(&mut self, partition: PartitionId) {
        self.touched[partition.index()] = false;
    }

    pub fn is_touched(&self, partition: PartitionId) -> bool {
        self.touched[partition.index()]
    }

    pub fn touched(&self) -> impl Iterator<Item = PartitionId> {
        (0..).map(PartitionId).zip(&self.touched).filter_map(|(at, &is)| is.then_some(at))
    }

    pub fn partitions(&self) -> usize {
        self.touched.len()
    }

    /// Records the report with which a server ended its reply. `asked` is when the call was sent.
    pub fn note(&mut self, asked: Instant, report: &Report, now: Instant) {
        self.heard.insert(report.server);
        self.note_relayed(asked, report, now);
    }

    /// As [`Evidence::note`], for what a teller was told after `asked`.
    pub fn note_relayed(&mut self, asked: Instant, report: &Report, now: Instant) {
        let start_epoch = self.start_epochs.entry(report.server).or_insert(report.start_epoch);
        if report.start_epoch > *start_epoch {
            for (&replica, &held) in self.held.iter().filter(|it| it.0.1 == report.server) {
                self.earlier.entry(replica).or_insert(*start_epoch..=held);
            }
        }
        *start_epoch = report.start_epoch.max(*start_epoch);
        self.held.extend(report.held.iter().map(|&(at, epoch)| ((at, report.server), epoch)));
        if let Some(epoch) = report.newest {
            let lag = Lag::reported(asked, report.newest_lag);
            self.offers.push(Offer { server: report.server, epoch, lag });
        }
        let lag = Lag::reported(asked, report.lag);
        if lag.at(now) < self.lag.at(now) {
            self.lag = lag;
        }
    }

    /// Whether a call to this server has ended during this read.
    pub fn has_heard(&self, server: ServerId) -> bool {
        self.heard.contains(&server)
    }

    /// The newest epoch that `server` has said its replica of `partition` holds.
    pub fn held(&self, partition: PartitionId, server: ServerId) -> Option<Epoch> {
        self.held.get(&(partition, server)).copied()
    }

    pub fn is_witness(&self, partition: PartitionId, server: ServerId, epoch: Epoch) -> bool {
        self.held(partition, server) >= Some(epoch)
    }

    /// How many more of a partition's replicas must say that they hold `epoch`.
    pub fn witnesses_missing(
        &self,
        map: &ClusterMap,
        partition: PartitionId,
        epoch: Epoch,
        which: Witnesses,
    ) -> usize {
        let counts = |&&server: &&ServerId| {
            self.is_witness(partition, server, epoch)
                && (which == Witnesses::Any || self.was_steady(partition, server, epoch))
        };
        let replicas = map.replicas(partition);
        majority(replicas.len()).saturating_sub(replicas.iter().filter(counts).count())
    }

    fn was_steady(&self, partition: PartitionId, server: ServerId, epoch: Epoch) -> bool {
        self.start_epochs[&server] <= epoch
            || self.earlier.get(&(partition, server)).is_some_and(|it| it.contains(&epoch))
    }

    /// Returns a later epoch that must be read instead of `epoch`, if there is one. That happens when a
    /// server has restarted since `epoch`, and some partition that the read touched lacks a majority of
    /// steady witnesses. The later epoch is the greatest start epoch that was reported.
    pub fn start_epoch_above(&self, map: &ClusterMap, epoch: Epoch) -> Option<Epoch> {
        let start_epoch =
            self.start_epochs.values().copied().max().filter(|&start_epoch| start_epoch > epoch)?;
        let is_short = |at| self.witnesses_missing(map, at, epoch, Witnesses::Steady) > 0;
        self.touched().any(is_short).then_some(start_epoch)
    }

    /// Whether every server that has answered reports a large lag, so that servers that were not asked
    /// may be far ahead of them.
    pub fn all_stale(&self, now: Instant) -> bool {
        self.least_lag(now) > 2 * FAR_BEHIND
    }

    /// The newest epoch that any server has offered.
    pub fn newest(&self) -> Option<Epoch> {
        self.offers.iter().map(|offer| offer.epoch).max()
    }

    /// The newest epoch that every server that answered holds, so that the read need not wait for any
    /// to catch up. Servers that are far behind the rest are left out, and passed to `behind`.
    pub fn widely_held(&self, now: Instant, mut behind: impl FnMut(ServerId)) -> Option<Epoch> {
        let limit = self.least_lag(now).saturating_add(FAR_BEHIND);
        let newest = self.newest();
        let keeping_up = self.offers.iter().filter(|offer| {
            let keeps_up = offer.lag.at(now) <= limit || Some(offer.epoch) == newest;
            if !keeps_up {
                behind(offer.server);
            }
            keeps_up
        });
        keeping_up.map(|offer| offer.epoch).min()
    }

    /// Resets the read's lag when it switches to `epoch`. A later epoch is at least as fresh as an
    /// earlier one, so this takes the least lag reported for any epoch up to `epoch`.
    pub fn choose(&mut self, epoch: Epoch, now: Instant) {
        let earlier = self.offers.iter().filter(|offer| offer.epoch <= epoch);
        self.lag = earlier.map(|offer| offer.lag).min_by_key(|lag| lag.at(now)).unwrap_or_default();
    }

    fn least_lag(&self, now: Instant) -> Duration {
        self.offers.iter().map(|offer| offer.lag.at(now)).min().unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_has_restarted_moves_the_epoch_only_if_the_majority_needs_it() {
        let map =
            ClusterMap { placement: vec![[0, 1, 2].map(ServerId).into()], ..Default::default() };
        let report = |server, held, start_epoch| Report {
            server: ServerId(server),
            held: vec![(PartitionId(0), Epoch(held))],
            start_epoch: Epoch(start_epoch),
            ..Report::default()
        };
        let (mut evidence, now) = (Evidence::new(1), Instant::now());
        evidence.touch(PartitionId(0));
        evidence.note(now, &report(0, 5, 1), now);
        evidence.note(now, &report(1, 9, 9), now);
        assert_eq!(evidence.start_epoch_above(&map, Epoch(5)), Some(Epoch(9)));
        evidence.note(now, &report(2, 4, 1), now);
        assert_eq!(evidence.start_epoch_above(&map, Epoch(5)), Some(Epoch(9)));
        evidence.note(now, &report(2, 5, 1), now);
        assert_eq!(evidence.start_epoch_above(&map, Epoch(5)), None);
        // Server 2 said that it held epoch 5 before it restarted, and that still counts. It had not
        // said so of epoch 6.
        evidence.note(now, &report(0, 6, 1), now);
        evidence.note(now, &report(2, 9, 9), now);
        assert_eq!(evidence.start_epoch_above(&map, Epoch(5)), None);
        assert_eq!(evidence.start_epoch_above(&map, Epoch(6)), Some(Epoch(9)));
    }
}
