//! Records what the servers told one read, and judges whether its result was right. This shares no code
//! with the scheduler.

use std::ops::Range;
use std::time::Duration;

use shoal_protocol::reads::Report;
use shoal_protocol::{ClusterMap, ServerId};
use shoal_scheduler::Wanted;
use shoal_types::{Epoch, PartitionId};

use crate::clock::Time;
use crate::servers::replaced_at;

/// The record of one read.
pub struct Record {
    wanted: Wanted,
    touched: Vec<bool>,
    /// Every statement that the read received in which a server said that it holds a partition at some
    /// epoch.
    claims: Vec<Claim>,
    /// For each piece of the current round, the nodes whose answer has been taken, and all its nodes.
    pieces: Vec<(usize, usize)>,
    /// The least and the greatest epoch that the current fetch has asked for. A *fetch* is one attempt
    /// at all the hops and rows, and must use one epoch throughout.
    fetched_at: Option<(Epoch, Epoch)>,
    /// How often the read has begun to fetch.
    pub fetches: u32,
    flaw: Option<String>,
}

struct Claim {
    partition: PartitionId,
    server: ServerId,
    held: Epoch,
    start_epoch: Epoch,
}

impl Record {
    pub fn new(wanted: Wanted, partitions: usize) -> Self {
        let (claims, pieces, fetched_at, fetches, flaw) = Default::default();
        Self { wanted, touched: vec![false; partitions], claims, pieces, fetched_at, fetches, flaw }
    }

    pub fn begin_fetch(&mut self) {
        self.fetched_at = None;
        self.fetches += 1;
    }

    pub fn begin_round(&mut self, sizes: &[usize]) {
        self.pieces = sizes.iter().map(|&size| (0, size)).collect();
        self.touched.iter_mut().zip(sizes).for_each(|(touched, &size)| *touched |= size > 0);
    }

    /// Records that a call of the current fetch asks for this epoch.
    pub fn fetching_at(&mut self, epoch: Epoch) {
        let (least, greatest) = self.fetched_at.unwrap_or((epoch, epoch));
        self.fetched_at = Some((least.min(epoch), greatest.max(epoch)));
    }

    pub fn took(&mut self, partition: PartitionId, nodes: Range<usize>) {
        let taken = &mut self.pieces[partition.index()].0;
        if std::mem::replace(taken, nodes.end) != nodes.start {
            self.flaw = Some(format!("nodes {nodes:?} of partition {partition} came out of turn"));
        }
    }

    /// Checks that a round which the scheduler calls successful has an answer for every node.
    pub fn end_round(&mut self) {
        if let Some(partition) = self.pieces.iter().position(|piece| piece.0 != piece.1) {
            self.flaw = Some(format!("a round ended with part of partition {partition} missing"));
        }
    }

    pub fn heard(&mut self, report: &Report) {
        let relayed = report.witnesses.iter().map(|it| (it.server, &it.held, it.start_epoch));
        for (server, held, start_epoch) in
            relayed.chain([(report.server, &report.held, report.start_epoch)])
        {
            let claim = |&(partition, held)| Claim { partition, server, held, start_epoch };
            self.claims.extend(held.iter().map(claim));
        }
    }

    /// What is wrong with answering at `epoch`, if anything. `lag` is `None` if the answer is that a
    /// node is unknown.
    pub fn flaw(
        &mut self,
        epoch: Epoch,
        lag: Option<Duration>,
        map: &ClusterMap,
        now: Time,
    ) -> Option<String> {
        if self.flaw.is_some() {
            return self.flaw.take();
        }
        let newest = match self.wanted {
            Wanted::Newest(seen) if epoch < seen => {
                return Some(format!(
                    "epoch {epoch} is older than {seen}, which the client had seen"
                ));
            }
            Wanted::Exactly(asked) if epoch != asked => {
                return Some(format!("a snapshot of epoch {asked} answered at {epoch}"));
            }
            // At a fixed epoch, every replica knows the same nodes. So one replica's answer that a node
            // is unknown needs no majority.
            Wanted::Exactly(_) if lag.is_none() => return None,
            wanted => matches!(wanted, Wanted::Newest(_)),
        };
        if let Some(asked) = self.fetched_at.filter(|&asked| asked != (epoch, epoch)) {
            return Some(format!("an answer for epoch {epoch} has parts of epochs {asked:?}"));
        }
        let true_lag = Duration::from_nanos(now.saturating_sub(replaced_at(epoch)));
        if let Some(lag) = lag.filter(|&lag| newest && lag < true_lag) {
            return Some(format!("epoch {epoch} lags by {true_lag:?}, and the read said {lag:?}"));
        }
        // Count the replicas that confirmed the epoch. For a read of the newest epoch, a server that
        // restarted after that epoch does not count, since it knows of a newer one.
        self.claims.retain(|claim| {
            claim.held >= epoch
                && (!newest || claim.start_epoch <= epoch)
                && map.replicas(claim.partition).contains(&claim.server)
        });
        self.claims.sort_unstable_by_key(|claim| (claim.partition, claim.server));
        self.claims.dedup_by_key(|claim| (claim.partition, claim.server));
        let mut witnesses = vec![0; self.touched.len()];
        self.claims.iter().for_each(|claim| witnesses[claim.partition.index()] += 1);
        let short = (0..witnesses.len()).find(|&at| self.touched[at] && witnesses[at] < 2)?;
        Some(format!("partition {short} had {} witnesses of epoch {epoch}", witnesses[short]))
    }
}
