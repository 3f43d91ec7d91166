//! Sorts records on disk by the partition and row number of the node that they belong to. The size of
//! each node's records is known in advance, so they can be spread over files (*buckets*) that each fit
//! in memory.

use std::ops::Range;
use std::path::PathBuf;

use shoal_types::{Owners, PartitionId};
use zerocopy::{FromBytes, IntoBytes};

use crate::Result;
use crate::spill::{Spill, SpillWriter, stretches};

/// The extra bytes for each record: its row number, and its slot in the table that sorts a bucket.
const RECORD_EXTRA_BYTES: u64 = 12;

/// How many records one node has, and the size of each.
#[derive(Clone, Copy)]
pub(crate) struct Records {
    pub count: usize,
    pub bytes_each: usize,
}

/// The records of the nodes of some partitions. A bucket holds those of a range of row numbers in one
/// partition.
pub(crate) struct Buckets<'a> {
    spill: Spill,
    owners: Owners,
    /// For each partition, the ranks of its nodes in order of row number.
    members: &'a [Vec<u32>],
    records_of: Box<dyn Fn(u32) -> Records + Sync + 'a>,
    /// The range of row numbers in each bucket.
    rows: Vec<Range<usize>>,
    /// The range of buckets of each partition, or `None` if the partition is not among those being
    /// built.
    of: Vec<Option<Range<usize>>>,
}

impl<'a> Buckets<'a> {
    /// Creates buckets in `dir` for the `wanted` partitions. Each fits in `buffer_bytes`, unless a
    /// single node's records do not.
    pub fn new(
        dir: PathBuf,
        members: &'a [Vec<u32>],
        wanted: &[PartitionId],
        buffer_bytes: usize,
        records_of: impl Fn(u32) -> Records + Sync + 'a,
    ) -> Result<Self> {
        let (mut rows, mut of) = (Vec::new(), vec![None; members.len()]);
        for partition in wanted {
            let records = members[partition.index()].iter().map(|&rank| records_of(rank));
            let sizes = records.map(|it| (it.count * it.bytes_each) as u64 + RECORD_EXTRA_BYTES);
            let first = rows.len();
            rows.extend(stretches(sizes, buffer_bytes as u64));
            of[partition.index()] = Some(first..rows.len());
        }
        let (spill, owners) = (Spill::create(dir, rows.len())?, Owners::new(members.len() as u32));
        Ok(Self { spill, owners, members, records_of: Box::new(records_of), rows, of })
    }

    pub fn has(&self, partition: PartitionId) -> bool {
        self.of[partition.index()].is_some()
    }

    /// Makes a writer for one thread.
    pub fn writer(&self, buffer_bytes: usize) -> SpillWriter<'_> {
        self.spill.writer(buffer_bytes)
    }

    /// Begins a record of `bytes` bytes for the node with this handle, and returns the buffer to which
    /// the caller must append it. Returns `None` if the node's partition is not being built.
    #[inline]
    pub fn begin_record<'w>(
        &self,
        writer: &'w mut SpillWriter<'_>,
        handle: u32,
        bytes: usize,
    ) -> Result<Option<&'w mut Vec<u8>>> {
        let (partition, row) = self.owners.split(handle);
        let Some(buckets) = self.of[partition.index()].clone() else { return Ok(None) };
        let before = self.rows[buckets.clone()].partition_point(|rows| rows.end <= row as usize);
        let record = writer.room(buckets.start + before, size_of_val(&row) + bytes)?;
        record.extend_from_slice(row.as_bytes());
        Ok(Some(record))
    }

    /// Calls `each` for every node of a partition in row order, with the node's rank and all its
    /// records in no particular order. The buckets are deleted as they are read. `buffer` is a vector
    /// of `u32` so that the neighbor lists in it are aligned.
    pub fn drain(
        &self,
        partition: PartitionId,
        buffer: &mut Vec<u32>,
        mut each: impl FnMut(u32, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let members = &self.members[partition.index()];
        for bucket in self.of[partition.index()].clone().unwrap_or_default() {
            let rows = self.rows[bucket].clone();
            let (mut total, mut ends) = (0, Vec::with_capacity(rows.len()));
            // For each node, `ends` says where in the buffer its next record goes. That is the start of
            // the node's space at first, and the end of it once all records have been copied.
            for records in members[rows.clone()].iter().map(|&rank| (self.records_of)(rank)) {
                ends.push((total, records.bytes_each));
                total += records.count * records.bytes_each;
            }
            buffer.reserve_exact(total.div_ceil(4).saturating_sub(buffer.len()));
            buffer.resize(total.div_ceil(4), 0);
            let sorted = buffer.as_mut_bytes();
            self.spill.read(bucket, |mut records| {
                while let Ok((row, rest)) = u32::read_from_prefix(records) {
                    let (end, bytes) = &mut ends[row as usize - rows.start];
                    sorted[*end..][..*bytes].copy_from_slice(&rest[..*bytes]);
                    (*end, records) = (*end + *bytes, &rest[*bytes..]);
                }
            })?;
            self.spill.remove(bucket);
            let mut start = 0;
            for (&rank, (end, _)) in members[rows].iter().zip(ends) {
                each(rank, &sorted[std::mem::replace(&mut start, end)..end])?;
            }
        }
        Ok(())
    }
}
