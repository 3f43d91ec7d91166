//! Sorts records on disk by the partition and row number of the node that they belong to. The size of
//! each node's records is known in advance, so they can be spread over files (*buckets*) that each fit
//! in memory.

use std::ops::Range;
use std::path::PathBuf;

use shoal_types::{Handle, Owners, PartitionId};
use zerocopy::{FromBytes, IntoBytes};

use crate::Result;
use crate::numbers::{Numbers, Rank};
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
    buffer_bytes: usize,
    /// For each partition, the ranks of its nodes in order of row number.
    members: &'a [Numbers],
    records_of: Box<dyn Fn(Rank) -> Records + Sync + 'a>,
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
        members: &'a [Numbers],
        wanted: &[PartitionId],
        buffer_bytes: usize,
        records_of: impl Fn(Rank) -> Records + Sync + 'a,
    ) -> Result<Self> {
        let (mut rows, mut of) = (Vec::new(), vec![None; members.len()]);
        for partition in wanted {
            let records = members[partition.index()].iter().map(&records_of);
            let sizes = records.map(|it| (it.count * it.bytes_each) as u64 + RECORD_EXTRA_BYTES);
            let first = rows.len();
            rows.extend(stretches(sizes, buffer_bytes as u64));
            of[partition.index()] = Some(first..rows.len());
        }
        let (spill, owners) = (Spill::create(dir, rows.len())?, Owners::new(members.len() as u32));
        Ok(Self {
            spill,
            owners,
            buffer_bytes,
            members,
            records_of: Box::new(records_of),
            rows,
            of,
        })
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
        handle: Handle,
        bytes: usize,
    ) -> Result<Option<&'w mut Vec<u8>>> {
        let (partition, row) = self.owners.place(handle);
        let row = row as u32;
        let Some(buckets) = self.of[partition.index()].clone() else { return Ok(None) };
        let before = self.rows[buckets.clone()].partition_point(|rows| rows.end <= row as usize);
        let record = writer.room(buckets.start + before, size_of_val(&row) + bytes)?;
        record.extend_from_slice(row.as_bytes());
        Ok(Some(record))
    }

    /// Calls `each` for every node of a partition in row order, with the node's rank and all its
    /// records in no particular order. If they do not fit in a buffer they come in several calls, and the last
    /// argument says whether this is the node's last. The buckets are deleted as they are read.
    pub fn drain(
        &self,
        partition: PartitionId,
        sorted: &mut Vec<u8>,
        mut each: impl FnMut(Rank, &[u8], bool) -> Result<()>,
    ) -> Result<()> {
        let members = &self.members[partition.index()];
        for bucket in self.of[partition.index()].clone().unwrap_or_default() {
            let rows = self.rows[bucket].clone();
            let ranks = || rows.clone().map(|row| members.get(row));
            let (mut total, mut ends) = (0, Vec::with_capacity(rows.len()));
            // For each node, `ends` says where in the buffer its next record goes. That is the start of
            // the node's space at first, and the end of it once all records have been copied.
            for records in ranks().map(&self.records_of) {
                ends.push((total, records.bytes_each));
                total += records.count * records.bytes_each;
            }
            if total > self.buffer_bytes {
                let (rank, mut frames) = (members.get(rows.start), self.spill.frames(bucket));
                while let Some(records) = frames.next()? {
                    let records = records.chunks_exact(size_of::<u32>() + ends[0].1);
                    each(
                        rank,
                        &Vec::from_iter(records.map(|it| &it[size_of::<u32>()..])).concat(),
                        false,
                    )?;
                }
                self.spill.remove(bucket);
                each(rank, &[], true)?;
                continue;
            }
            sorted.reserve_exact(total.saturating_sub(sorted.len()));
            sorted.resize(total, 0);
            self.spill.read(bucket, |mut records| {
                while let Ok((row, rest)) = u32::read_from_prefix(records) {
                    let (end, bytes) = &mut ends[row as usize - rows.start];
                    sorted[*end..][..*bytes].copy_from_slice(&rest[..*bytes]);
                    (*end, records) = (*end + *bytes, &rest[*bytes..]);
                }
            })?;
            self.spill.remove(bucket);
            let mut start = 0;
            for (rank, (end, _)) in ranks().zip(ends) {
                each(rank, &sorted[std::mem::replace(&mut start, end)..end], true)?;
            }
        }
        Ok(())
    }
}
