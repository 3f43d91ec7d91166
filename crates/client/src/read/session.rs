//! What the rounds of one request share.

use std::io;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shoal_protocol::reads::{Report, Work};
use shoal_protocol::{ClusterMap, Error, ServerId};
use shoal_types::{Epoch, Handle, NodeId, PartitionId};

use super::evidence::Evidence;
use super::link::{Link, Straggler};
use super::round::{Round, Sink, Task};
use crate::Stats;
use crate::client::Cluster;
use crate::options::Deadline;
use crate::process::Process;

/// Links on which no call is under way.
pub type Links = HashMap<ServerId, Link>;

/// Why a request cannot go on as it was.
pub enum Stop {
    Failed(Error),
    /// The epoch chosen is not held widely enough, and this older one may be.
    SettleFor(Epoch),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub struct Session<'a> {
    pub cluster: &'a Cluster,
    pub process: &'a Process,
    pub deadline: Deadline<'a>,
    pub links: &'a mut Links,
    pub evidence: &'a mut Evidence,
    /// The epoch being read.
    pub epoch: Epoch,
    /// The oldest that the request may settle for.
    pub floor: Epoch,
    pub stats: Stats,
    /// Calls given up on while they were writing to the request's array.
    pub stragglers: Vec<Straggler>,
    /// How long its rounds have had nothing to do but wait for servers.
    pub waited: Duration,
    pub last_interruption_check: Instant,
}

impl Session<'_> {
    pub fn round(&mut self, task: Task, sink: &mut Sink) -> Result<(), Stop> {
        self.touch(task.pieces);
        Round::new(self, task, &mut |chunk| sink(chunk)).run()
    }

    /// Notes that the request touches the partitions that have a piece.
    pub fn touch(&mut self, pieces: &[Vec<Handle>]) {
        for (partition, _) in (0..).zip(pieces).filter(|(_, piece)| !piece.is_empty()) {
            self.evidence.touch(PartitionId(partition));
        }
    }

    /// The partitions that no server on this host has, in ascending order. Only their rows are cached.
    pub fn remote_partitions(&self) -> Vec<PartitionId> {
        let (map, doors) = (self.cluster.map.load(), &self.process.doors);
        let remote = |&partition: &_| !map.replicas(partition).iter().any(|&s| doors.is_local(s));
        (0..self.cluster.schema.partitions).map(PartitionId).filter(remote).collect()
    }

    /// Asking may mean taking Python's lock, so it is done only now and then.
    pub fn check_interrupted(&mut self) -> Result<(), Error> {
        if self.last_interruption_check.elapsed() < Deadline::TICK {
            return Ok(());
        }
        self.last_interruption_check = Instant::now();
        self.deadline.check_interrupted()
    }

    /// A link to a server, and whether it has been used before.
    pub fn link(&mut self, map: &ClusterMap, server: ServerId) -> io::Result<(Link, bool)> {
        let doors = &self.process.doors;
        let kept = self.links.remove(&server);
        if let Some(link) = kept.filter(|link| link.is_local() || !doors.is_local(server)) {
            return Ok((link, true));
        }
        match (doors.open(server, &self.cluster.dialer), map.servers.get(&server)) {
            (Some(link), _) => Ok((link, false)),
            (None, Some(address)) => Ok((Link::open(address, &self.cluster.dialer)?, false)),
            (None, None) => Err(io::Error::other("it has left the cluster")),
        }
    }

    /// Takes the report that ended a call, and keeps its link for the next.
    pub fn ended(&mut self, link: Link, sent: Instant, report: &Report) {
        self.evidence.note(sent, report);
        self.links.insert(report.server, link);
        if self.cluster.options.same_host {
            self.process.doors.learn(report.server, report.door, &self.cluster.dialer);
        }
    }

    /// About what one node's answer costs its server, in bytes sent or their worth in cache misses.
    pub fn answer_bytes(&self, work: Work) -> usize {
        match work {
            Work::Locate { .. } | Work::Ids => size_of::<Handle>(),
            Work::Draw { fanout, .. } => size_of::<Handle>() * fanout.0.min(64) as usize,
            Work::Scan { limit, .. } | Work::Lists { limit, .. } => {
                size_of::<Handle>() * limit as usize
            }
            Work::Rows | Work::RowsInPlace => size_of::<NodeId>() + self.cluster.schema.row_bytes(),
        }
    }
}
