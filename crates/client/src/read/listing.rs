//! The steps of a [scan](crate::Snapshot::nodes): a partition's nodes, and their whole lists.

use shoal_protocol::Error;
use shoal_protocol::frames::{Malformed, take_array};
use shoal_protocol::reads::{MOST_REMOVALS, Work};
use shoal_protocol::version::Level;
use shoal_scheduler::Wanted;
use shoal_types::{Epoch, Handle, PartitionId, TableId, Time};

use super::entries::{Entries, entries};
use super::fetch::Fetcher;
use super::reader::Reader;
use super::task::Chunk;
use crate::buffer::Buffer;

/// Some versions of the row of each of several nodes. `counts` says how many of each.
#[derive(Default)]
pub struct Versions {
    pub counts: Vec<u32>,
    /// Each version's times and then its row.
    pub records: Vec<u8>,
    /// The size of those times. See [`Work::Versions`].
    pub time_bytes: usize,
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
        let nodes = self.focus.nodes()?;
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            steps.session.look_at(nodes)?;
            let (work, any) = (Work::Scan { from, limit }, [Handle::imported(0)]);
            let found = entries(&mut steps.session, partition, (&any, None), work, limit)?;
            Ok(found.neighbors)
        })
    }

    /// The answer to [`Work::Erased`].
    pub fn erased_places(
        self,
        epoch: Epoch,
        partition: PartitionId,
        from: u64,
    ) -> Result<Vec<[i64; 4]>, Error> {
        let nodes = self.focus.nodes()?;
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            steps.session.look_at(nodes)?;
            let (work, any, mut answer) =
                (Work::Erased { from }, [Handle::imported(0)], Vec::new());
            steps.session.ask_one(partition, &any, work, &mut |Chunk { body, .. }| {
                answer = Vec::from_iter(body.as_chunks().0.iter().copied().map(i64::from_le_bytes));
                Ok(())
            })?;
            Ok(answer.as_chunks().0.to_vec())
        })
    }

    /// Up to `limit` entries, after the first `from`, of the lists of some of a partition's nodes.
    pub fn lists(
        self,
        epoch: Epoch,
        partition: PartitionId,
        nodes: &[Handle],
        (from, limit): (u64, u32),
        with_removed: bool,
    ) -> Result<Entries, Error> {
        let relation = self.focus.relation()?;
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            steps.session.look_at(relation)?;
            let as_of = steps.session.schema.relation().is_untimed.then_some(Time::MAX);
            let knows_removals = steps.session.has_level(Level::REMOVALS);
            entries(
                &mut steps.session,
                partition,
                (nodes, as_of),
                Work::Lists { from, limit, with_removed, knows_removals },
                limit,
            )
        })
    }

    /// The answer to [`Work::Removals`], after the first `from`.
    pub fn removals(
        self,
        epoch: Epoch,
        partition: PartitionId,
        from: u64,
    ) -> Result<(bool, Vec<[i64; 6]>), Error> {
        let relation = self.focus.relation()?;
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            steps.session.look_at(relation)?;
            let (work, mut answer) =
                (Work::Removals { from, limit: MOST_REMOVALS as u32 }, Default::default());
            steps.session.ask_one(
                partition,
                &[Handle::imported(0)],
                work,
                &mut |Chunk { body, .. }| {
                    let (&has_past, rest) = body.split_first().ok_or(Malformed("no answer"))?;
                    let numbers =
                        Vec::from_iter(rest.as_chunks().0.iter().copied().map(i64::from_le_bytes));
                    answer = (has_past != 0, numbers.as_chunks().0.to_vec());
                    Ok(())
                },
            )?;
            Ok(answer)
        })
    }

    /// Up to `limit` versions, after the first `from`, of the rows of some of a partition's nodes.
    pub fn versions(
        self,
        epoch: Epoch,
        partition: PartitionId,
        nodes: &[Handle],
        from: u64,
        limit: u32,
        with_waits: bool,
    ) -> Result<Versions, Error> {
        let table = self.scanned_rows()?;
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            steps.session.look_at(table)?;
            let time_bytes = size_of::<Time>() * if with_waits { 3 } else { 1 };
            let record_bytes = time_bytes + steps.session.schema.row_bytes();
            let mut all = Versions { time_bytes, ..Versions::default() };
            steps.session.ask_one(
                partition,
                nodes,
                Work::Versions { from, limit, with_waits },
                &mut |Chunk { nodes, mut body, .. }| {
                    let Versions { mut counts, mut records, .. } = Versions::default();
                    for _ in nodes {
                        let count = u32::from_le_bytes(take_array(&mut body, 1)?[0]);
                        let taken = body.split_off(..count as usize * record_bytes);
                        records.extend_from_slice(taken.ok_or(Malformed("versions too short"))?);
                        counts.push(count);
                    }
                    all.counts.append(&mut counts);
                    all.records.append(&mut records);
                    Ok(())
                },
            )?;
            Ok(all)
        })
    }

    /// The answer to [`Work::LastWrites`] for some of a partition's nodes.
    pub fn last_writes(
        self,
        epoch: Epoch,
        partition: PartitionId,
        nodes: &[Handle],
        is_exact: bool,
    ) -> Result<Vec<[Time; 3]>, Error> {
        let table = self.scanned_rows()?;
        let is_there = self.focus.schema.group_of(table).is_none_or(|it| it.is_in(epoch));
        let table = if is_there { table } else { self.focus.nodes()? };
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            steps.session.look_at(table)?;
            let (mut all, work) = (Vec::new(), Work::LastWrites { is_exact });
            steps.session.ask_one(
                partition,
                nodes,
                work,
                &mut |Chunk { nodes, mut body, .. }| {
                    let (pairs, _) = take_array::<8>(&mut body, 3 * nodes.len())?.as_chunks();
                    all.extend(pairs.iter().map(|pair| pair.map(Time::from_le_bytes)));
                    Ok(())
                },
            )?;
            Ok(all)
        })
    }

    /// The ids of any nodes, and their rows if `features`.
    pub fn describe(
        self,
        epoch: Epoch,
        nodes: &[Handle],
        features: bool,
    ) -> Result<(Buffer<i64>, Buffer<u8>), Error> {
        let table = if features { self.scanned_rows() } else { self.focus.nodes() }?;
        self.read(&[], Wanted::Exactly(epoch), |steps| {
            steps.session.look_at(table)?;
            Fetcher::default().fetch(&mut steps.session, nodes, features)
        })
    }

    /// The table whose rows a scan gives. For a type without features it is the type, whose rows are empty.
    fn scanned_rows(&self) -> Result<TableId, Error> {
        let nodes = self.focus.nodes()?;
        Ok(self.focus.schema.groups().next().map_or(nodes, |(_, group)| group.table))
    }
}
