//! The directory of imported nodes: an immutable hash table from id to handle, one cache line a look-up.
//!
//! A full bucket overflows into the next.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::disk::folder::{FileEntry, FileWriter};
use crate::disk::loaded::Loaded;
use crate::machine::LINE_BYTES;
use crate::{Handle, NodeId, StoreError, mix};

const BUCKET_IDS: usize = 5;

/// Buckets are this full on average.
const MEAN_IDS: usize = 4;

/// Marks an empty place in a bucket. No id is negative.
const VACANT: i64 = -1;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Bucket {
    ids: [i64; BUCKET_IDS],
    indices: [u32; BUCKET_IDS],
    unused: u32,
}

pub(crate) struct ImportedDirectory(pub Loaded);

/// The bucket where the search for `id` starts. It uses the lower half of the hash, since the upper
/// half has chosen the partition.
#[inline]
fn home(id: NodeId, buckets: usize) -> usize {
    ((u128::from(mix(id.0 as u64).rotate_left(32)) * buckets as u128) >> 64) as usize
}

impl ImportedDirectory {
    /// What the table takes for each id.
    pub const ID_BYTES: u64 = (LINE_BYTES / MEAN_IDS) as u64;

    /// Where the search for an id begins. This does not read it.
    #[inline]
    pub fn first_bucket(&self, id: NodeId) -> Option<&[u8; LINE_BYTES]> {
        let buckets = self.0.numbers();
        buckets.get(home(id, buckets.len()))
    }

    pub fn get(&self, id: NodeId) -> Option<Handle> {
        let buckets = self.0.numbers::<LINE_BYTES>();
        let (before, from_home) = buckets.split_at(home(id, buckets.len()));
        for &bucket in from_home.iter().chain(before) {
            let Bucket { ids, indices, .. } = zerocopy::transmute!(bucket);
            if let Some(at) = ids.iter().position(|&held| held == id.0 || held == VACANT) {
                return (ids[at] != VACANT).then(|| Handle::imported(indices[at]));
            }
        }
        None
    }

    /// Writes a table of distinct ids, none negative, each with its node's handle in 32 bits.
    pub fn write(
        pairs: &[(NodeId, u32)],
        mut file: FileWriter,
        files: &mut Vec<FileEntry>,
    ) -> Result<(), StoreError> {
        let count = pairs.len().div_ceil(MEAN_IDS);
        let empty = Bucket { ids: [VACANT; BUCKET_IDS], indices: [0; BUCKET_IDS], unused: 0 };
        let (mut buckets, mut filled) = (vec![empty; count], vec![0_u8; count]);
        for &(id, index) in pairs {
            let mut bucket = home(id, count);
            while usize::from(filled[bucket]) == BUCKET_IDS {
                bucket = (bucket + 1) % count;
            }
            buckets[bucket].ids[usize::from(filled[bucket])] = id.0;
            buckets[bucket].indices[usize::from(filled[bucket])] = index;
            filled[bucket] += 1;
        }
        file.write(buckets.as_bytes())?;
        file.finish(files)
    }
}
