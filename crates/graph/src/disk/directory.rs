//! From a node's id to a number: an immutable hash table, one cache line a look-up.
//!
//! The import's directory maps the ids of this shard to their indices. Each fold makes another, from
//! the ids of written nodes to their slots. A full bucket overflows into the next.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::folder::{FileEntry, FileWriter, MappedFile};
use super::table::{Table, TableWriter};
use crate::mix;
use crate::{Damage, NodeId, StoreError};

const BUCKET_IDS: usize = 5;

/// Buckets are this full on average.
pub(super) const MEAN_IDS: usize = 4;

/// No id is negative.
const VACANT: i64 = -1;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct Bucket {
    ids: [i64; BUCKET_IDS],
    values: [u32; BUCKET_IDS],
}

pub(crate) struct Directory {
    buckets: Table<Bucket>,
}

/// The bucket where the search for `id` starts. The shard was chosen by the hash's upper half.
#[inline]
fn home(id: NodeId, buckets: u64) -> u64 {
    ((u128::from(mix(id.0 as u64).rotate_left(32)) * u128::from(buckets)) >> 64) as u64
}

impl Directory {
    pub fn new(file: MappedFile) -> Self {
        Self { buckets: Table::new(file) }
    }

    #[inline]
    pub fn prefetch(&self, id: NodeId) {
        self.buckets.prefetch(home(id, self.buckets.capacity()));
    }

    pub fn get(&self, id: NodeId) -> Result<Option<u32>, Damage> {
        let count = self.buckets.capacity();
        let first = home(id, count);
        for index in (first..count).chain(0..first) {
            let Bucket { ids, values } = self.buckets.get(index)?;
            if let Some(at) = ids.iter().position(|&held| held == id.0 || held == VACANT) {
                return Ok((ids[at] != VACANT).then_some(values[at]));
            }
        }
        Ok(None)
    }

    /// Writes a table of distinct ids, none negative.
    pub fn write(
        pairs: &[(NodeId, u32)],
        file: FileWriter,
        files: &mut Vec<FileEntry>,
    ) -> Result<(), StoreError> {
        let count = pairs.len().div_ceil(MEAN_IDS);
        let mut buckets =
            vec![Bucket { ids: [VACANT; BUCKET_IDS], values: [0; BUCKET_IDS] }; count];
        let mut filled = vec![0_u8; count];
        for &(id, value) in pairs {
            let mut index = home(id, count as u64) as usize;
            while usize::from(filled[index]) == BUCKET_IDS {
                index = (index + 1) % count;
            }
            buckets[index].ids[usize::from(filled[index])] = id.0;
            buckets[index].values[usize::from(filled[index])] = value;
            filled[index] += 1;
        }
        let mut table = TableWriter::new(file);
        buckets.into_iter().try_for_each(|bucket| table.push(bucket))?;
        table.finish(files)
    }
}
