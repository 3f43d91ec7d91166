//! The hash table from a batch's nodes to their labels.
//!
//! Whether a sampled neighbor is new is unpredictable, so the table is made to be used without a
//! branch: a bucket is one cache line, all of whose keys are compared at once.

use prefetch_index::prefetch_index;
use shoal_protocol::limits::MAX_BATCH_NODES;
use shoal_types::Handle;
use wide::u32x8;

const WAYS: usize = 8;
/// If every neighbor were new, buckets would hold this many on average.
pub const MAX_LOAD: usize = 6;

/// A bucket of the hash table, whose slots (*ways*) are filled from the front. The key is a handle plus
/// one, which has 40 bits. The first array has each key's lower 32 bits. The second has its upper 8,
/// above the node's label. Zero in both means empty.
pub type Bucket = [[u32; WAYS]; 2];
const LABEL_BITS: u32 = 2 * u32::BITS - Handle::BITS;
const LABEL_MASK: u32 = (1 << LABEL_BITS) - 1;
const _: () = assert!(MAX_BATCH_NODES <= 1 << LABEL_BITS);

#[inline(always)]
fn home(table: &[Bucket], node: Handle) -> usize {
    let hash = node.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    ((hash * table.len() as u64) >> 32) as usize
}

#[inline(always)]
pub fn prefetch(table: &[Bucket], node: Option<&Handle>) {
    if let Some(&node) = node {
        prefetch_index(table, home(table, node));
    }
}

/// The node's label, and whether it has only now been given `new_label`. Its handle must be below [`Handle::MAX`].
#[inline(always)]
pub fn find_or_put(table: &mut [Bucket], node: Handle, new_label: u32) -> (u32, bool) {
    let (key, mut at) = (node.0 + 1, home(table, node));
    let (low, high) = (key as u32, ((key >> u32::BITS) as u32) << LABEL_BITS);
    loop {
        let [lows, labels] = &mut table[at];
        let (held_low, held_high) =
            (u32x8::new(*lows), u32x8::new(*labels) & u32x8::splat(!LABEL_MASK));
        let is_empty = (held_low | held_high).simd_eq(u32x8::splat(0)).to_bitmask();
        let differences = (held_low ^ u32x8::splat(low)) | (held_high ^ u32x8::splat(high));
        let is_held = differences.simd_eq(u32x8::splat(0)).to_bitmask();
        if is_empty | is_held != 0 {
            let way = (is_empty | is_held).trailing_zeros() as usize % WAYS;
            // This is done with arithmetic, because the compiler would turn an `if` into a branch.
            let is_new = (is_empty >> way) & 1;
            let word = labels[way] | ((high | new_label) * is_new);
            (lows[way], labels[way]) = (low, word);
            return (word & LABEL_MASK, is_new == 1);
        }
        at = if at + 1 == table.len() { 0 } else { at + 1 };
    }
}
