//! The steps of a [scan](crate::Snapshot::nodes): a partition's nodes, and their whole lists.

use shoal_protocol::Error;
use shoal_protocol::reads::{self, Work};
use shoal_scheduler::Wanted;
use shoal_types::{Epoch, Fanout, Handle, PartitionId};

use super::fetch::Fetcher;
use super::reader::Reader;
use super::session::{Session, Stop};
use super::task::{Chunk, Task};
use crate::buffer::Buffer;

/// Some entries of each of a run of lists.
#[derive(Default)]
pub struct Entries {
    pub counts: Vec<u32>,
    pub neighbors: Vec<Handle>,
}

impl Reader<'_> {
    /// Up to `limit` of a partition's nodes, after the first `from`.
    pub fn scan(
        self,
        epoch: Epoch,
        partition: PartitionId,
        from: u64,
        limit: u32,
    ) -> Result<Vec<Handle>, Error> {
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            let (work, any) = (Work::Scan { from, limit }, [Handle::imported(0)]);
            let found = entries(&mut steps.session, partition, &any, work, limit)?;
            Ok(found.neighbors)
        })
    }

    /// Up to `limit` entries, after the first `from`, of the lists of some of a partition's nodes.
    pub fn lists(
        self,
        epoch: Epoch,
        partition: PartitionId,
        nodes: &[Handle],
        from: u64,
        limit: u32,
    ) -> Result<Entries, Error> {
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            entries(&mut steps.session, partition, nodes, Work::Lists { from, limit }, limit)
        })
    }

    /// The ids of any nodes, and their rows if `features`.
    pub fn describe(
        self,
        epoch: Epoch,
        nodes: &[Handle],
        features: bool,
    ) -> Result<(Buffer<i64>, Buffer<u8>), Error> {
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            Fetcher::default().fetch(&mut steps.session, nodes, features)
        })
    }
}

fn entries(
    session: &mut Session,
    partition: PartitionId,
    nodes: &[Handle],
    work: Work,
    limit: u32,
) -> Result<Entries, Stop> {
    let mut pieces = vec![Vec::new(); session.cluster.schema.partitions as usize];
    pieces[partition.index()] = nodes.to_vec();
    let mut all = Entries::default();
    let task = Task { confirm: true, ..Task::new(work, &pieces) };
    session.round(task, &mut |Chunk { nodes, body, .. }| {
        let Entries { mut counts, mut neighbors } = Entries::default();
        reads::take_drawn(body, Fanout(limit), nodes.len(), &mut counts, &mut neighbors)?;
        all.counts.append(&mut counts);
        all.neighbors.append(&mut neighbors);
        Ok(())
    })?;
    Ok(all)
}
