//! The directory of imported nodes: an immutable hash table from id to handle, one cache line a look-up.
//!
//! A full bucket overflows into the next. A bucket has five places, of which the last holds only a handle that
//! fits in 32 bits. The others hold all 40.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::disk::folder::{FileEntry, FileWriter};
use crate::disk::loaded::Loaded;
use crate::machine::LINE_BYTES;
use crate::{Handle, NodeId, StoreError, mix};

const BUCKET_IDS: usize = 5;

const WIDE_IDS: usize = 4;

/// Buckets are this full on average, if every handle fits in 32 bits.
const MEAN_IDS: usize = 4;

/// Marks an empty place in a bucket. No id is negative.
const VACANT: i64 = -1;
/// Marks a last place that is empty, although an id has overflowed from its bucket.
const PASSED: i64 = -2;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Bucket {
    ids: [i64; BUCKET_IDS],
    /// The low 32 bits of each handle, and the eight above those.
    low: [u32; BUCKET_IDS],
    high: [u8; WIDE_IDS],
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
            let Bucket { ids, low, high } = zerocopy::transmute!(bucket);
            if let Some(at) = ids.iter().position(|&held| held == id.0 || held == VACANT) {
                let high = u64::from(high.get(at).copied().unwrap_or(0));
                return (ids[at] >= 0).then(|| Handle(high << 32 | u64::from(low[at])));
            }
        }
        None
    }

    /// Writes a table of distinct ids, none negative, each with its node's handle.
    pub fn write(
        pairs: &[(NodeId, Handle)],
        mut file: FileWriter,
        files: &mut Vec<FileEntry>,
    ) -> Result<(), StoreError> {
        let is_wide = |handle: Handle| handle.0 > u32::MAX.into();
        let wide = pairs.iter().filter(|pair| is_wide(pair.1)).count();
        let count = (pairs.len() + wide.div_ceil(WIDE_IDS)).div_ceil(MEAN_IDS);
        let empty = Bucket { ids: [VACANT; _], low: [0; _], high: [0; _] };
        let (mut buckets, mut filled) = (vec![empty; count], vec![0_u8; count]);
        for &(id, handle) in pairs {
            let mut at = home(id, count);
            while usize::from(filled[at]) >= if is_wide(handle) { WIDE_IDS } else { BUCKET_IDS } {
                if usize::from(filled[at]) == WIDE_IDS {
                    buckets[at].ids[WIDE_IDS] = PASSED;
                }
                at = (at + 1) % count;
            }
            let (Bucket { ids, low, high }, place) = (&mut buckets[at], usize::from(filled[at]));
            (ids[place], low[place]) = (id.0, handle.0 as u32);
            high.get_mut(place).into_iter().for_each(|high| *high = (handle.0 >> 32) as u8);
            filled[at] += 1;
        }
        file.write(buckets.as_bytes())?;
        file.finish(files)
    }
}
