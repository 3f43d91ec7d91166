//! Encodes handles compactly, for the bodies of [reads](crate::reads).
//!
//! Each handle becomes a 32-bit number. That is the handle plus one or, if all the nodes are in one
//! partition, the row number plus one. A *wide* handle, which does not fit in 32 bits, becomes zero.
//!
//! Every 128 numbers are packed in as many bits as the largest needs, after a byte that says how many.
//! Any numbers that are left over take four bytes each. The wide handles follow at the end, in full.
//!
//! That would be twelve bytes for nearly every handle of a graph with billions of nodes. So a block of 128 nodes that
//! has wide handles avoids it. In a piece it has their row numbers, which always fit. Otherwise, if the reader has said
//! that it takes this, it is a *wide block*: the lower 32 bits of each handle, and then the upper ones, packed.

use bitpacking::{BitPacker, BitPacker4x};
use shoal_memory::fetch_ahead;
use shoal_types::{Handle, Owners, PartitionId};

use crate::frames::{Malformed, take_array};
use crate::limits::MAX_BATCH_EDGES;

const BLOCK: usize = BitPacker4x::BLOCK_LEN;
/// The smallest width of a packed number. It stops a short body from expanding into a great many
/// handles.
const LEAST_BITS: u8 = 8;
/// It is added to a block's first byte if the block is wide. The rest of that byte counts the upper bits.
const WIDE_BLOCK: u8 = 0x80;

/// Appends any handles.
pub fn put(out: &mut Vec<u8>, handles: &[Handle]) {
    put_numbers(out, handles, |index| index, |_, _| false);
}

/// As [`put`], for a reader that [takes wide blocks](crate::reads::PerNode::wide_blocks).
pub fn put_with_wide_blocks(out: &mut Vec<u8>, handles: &[Handle]) {
    let put_wide = |out: &mut Vec<u8>, block: &[Handle; BLOCK]| {
        let upper = block.map(|it| (it.0 >> u32::BITS) as u32);
        let bits = BitPacker4x::new().num_bits(&upper);
        out.push(WIDE_BLOCK + bits);
        pack(out, &block.map(|it| it.0 as u32), u32::BITS as u8);
        pack(out, &upper, bits);
        true
    };
    put_numbers(out, handles, |index| index, put_wide);
}

/// Takes `count` handles from the front of `body`, and appends them to `out`.
pub fn take(body: &mut &[u8], count: usize, out: &mut Vec<Handle>) -> Result<(), Malformed> {
    take_numbers(body, count, out, 1, 0)
}

/// Appends the handles of nodes that are all in one partition.
pub fn put_piece(out: &mut Vec<u8>, owners: Owners, handles: &[Handle]) {
    let put_wide = |out: &mut Vec<u8>, block: &[Handle; BLOCK]| {
        let rows = block.map(|it| owners.place(it).1);
        let fits = rows.iter().all(|&it| it <= Handle::MAX_INDEX.into());
        fits.then(|| put_block(out, &rows.map(|it| it as u32 + 1))).is_some()
    };
    put_numbers(out, handles, |index| owners.split(index).1, put_wide);
}

/// As [`take`], for what [`put_piece`] wrote in a graph of this many `partitions`.
pub fn take_piece(
    body: &mut &[u8],
    (partition, partitions): (PartitionId, u32),
    count: usize,
    out: &mut Vec<Handle>,
) -> Result<(), Malformed> {
    take_numbers(body, count, out, partitions, partition.0)
}

#[inline]
fn pack(out: &mut Vec<u8>, numbers: &[u32; BLOCK], bits: u8) {
    let mut packed = [0; size_of::<u32>() * BLOCK];
    let bytes = BitPacker4x::new().compress(numbers, &mut packed, bits);
    out.extend_from_slice(&packed[..bytes]);
}

#[inline]
fn put_block(out: &mut Vec<u8>, numbers: &[u32; BLOCK]) {
    let bits = BitPacker4x::new().num_bits(numbers).max(LEAST_BITS);
    out.push(bits);
    pack(out, numbers, bits);
}

/// `put_wide` is offered each block of nodes that has wide handles, and says whether it has appended it.
fn put_numbers(
    out: &mut Vec<u8>,
    handles: &[Handle],
    shorten: impl Fn(u32) -> u32,
    put_wide: impl Fn(&mut Vec<u8>, &[Handle; BLOCK]) -> bool,
) {
    let number = |handle: &Handle| handle.index().map_or(0, |index| shorten(index) + 1);
    let ((blocks, rest), mut wide) = (handles.as_chunks::<BLOCK>(), Vec::new());
    let mut note_wide = |handles: &[Handle]| {
        wide.extend(handles.iter().filter(|handle| handle.index().is_none()).map(|it| it.0));
    };
    for block in blocks {
        let numbers: [u32; BLOCK] = std::array::from_fn(|at| {
            fetch_ahead(block, at);
            number(&block[at])
        });
        if !numbers.contains(&0) {
            put_block(out, &numbers);
        } else if block.iter().any(|&it| it > Handle::MAX) || !put_wide(out, block) {
            put_block(out, &numbers);
            note_wide(block);
        }
    }
    out.extend(rest.iter().flat_map(|handle| number(handle).to_le_bytes()));
    note_wide(rest);
    out.extend(wide.into_iter().flat_map(u64::to_le_bytes));
}

/// Unpacks numbers into handles. The number 1 stands for the index `first`, and each further number
/// adds `step`.
fn take_numbers(
    body: &mut &[u8],
    count: usize,
    out: &mut Vec<Handle>,
    step: u32,
    first: u32,
) -> Result<(), Malformed> {
    if count > MAX_BATCH_EDGES {
        return Err(Malformed("too many nodes"));
    }
    // Zero, which marks a wide handle, wraps around to an invalid index.
    let handle = |number: u32| {
        Handle(u64::from(number.wrapping_sub(1)) * u64::from(step) + u64::from(first))
    };
    let (start, packer, mut numbers) = (out.len(), BitPacker4x::new(), [0; BLOCK]);
    // Most graphs have no wide handles, so only the stretches that hold one are gone over again.
    let mut with_wide = Vec::new();
    for _ in 0..count / BLOCK {
        let [bits] = take_array(body, 1)?[0];
        if !(LEAST_BITS..=u32::BITS as u8).contains(&bits) {
            take_wide_block(body, bits, out)?;
            continue;
        }
        let packed = take_array::<{ BLOCK / 8 }>(body, bits.into())?;
        packer.decompress(packed.as_flattened(), &mut numbers, bits);
        if numbers.contains(&0) {
            with_wide.push(out.len()..out.len() + BLOCK);
        }
        (0..BLOCK).step_by(8).for_each(|at| fetch_ahead(out, out.len() + at));
        out.extend(numbers.iter().map(|&number| handle(number)));
    }
    with_wide.push(out.len()..start + count);
    let rest = take_array(body, count % BLOCK)?;
    out.extend(rest.iter().map(|number| handle(u32::from_le_bytes(*number))));
    for stretch in with_wide {
        for handle in out[stretch].iter_mut().filter(|handle| handle.index().is_none()) {
            *handle = Handle(u64::from_le_bytes(take_array(body, 1)?[0]));
        }
    }
    Ok(())
}

/// Takes the rest of a block that began with this byte.
fn take_wide_block(body: &mut &[u8], head: u8, out: &mut Vec<Handle>) -> Result<(), Malformed> {
    let bits = head.checked_sub(WIDE_BLOCK).filter(|&it| u32::from(it) + u32::BITS <= Handle::BITS);
    let bits = bits.ok_or(Malformed("a block of an impossible width"))?;
    let mut halves = [[0; BLOCK]; 2];
    for (half, bits) in halves.iter_mut().zip([u32::BITS as u8, bits]) {
        let packed = take_array::<{ BLOCK / 8 }>(body, bits.into())?;
        BitPacker4x::new().decompress(packed.as_flattened(), half, bits);
    }
    let whole =
        |(&lower, upper): (&u32, u32)| Handle(u64::from(upper) << u32::BITS | u64::from(lower));
    out.extend(halves[0].iter().zip(halves[1]).map(whole));
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Generates lists of up to a little over three blocks of handles, of any width, with a few wide
    /// ones.
    fn handles() -> impl Strategy<Value = Vec<Handle>> {
        (0..32u32).prop_flat_map(|shift| {
            let index = prop_oneof![0..=Handle::MAX_INDEX, Just(0), Just(Handle::MAX_INDEX)];
            let imported = index.prop_map(move |index| Handle::imported(index >> shift));
            let wide = (1 << 32..=u64::MAX).prop_map(Handle);
            prop::collection::vec(prop_oneof![20 => imported, 1 => wide], 0..400)
        })
    }

    proptest! {
        #[test]
        fn handles_come_back_and_no_shorter_body_passes(handles in handles(), cut in 1..600usize) {
            let (mut bytes, mut back) = (Vec::new(), Vec::new());
            put(&mut bytes, &handles);
            let mut body = &bytes[..];
            take(&mut body, handles.len(), &mut back)?;
            prop_assert_eq!((&back, body.len()), (&handles, 0));
            if let Some(kept) = bytes.len().checked_sub(cut) {
                prop_assert!(take(&mut &bytes[..kept], handles.len(), &mut back).is_err());
            }
        }

        #[test]
        fn a_piece_comes_back(mut handles in handles(), partitions in 1..5u32) {
            let (owners, mut bytes, mut back) = (Owners::new(partitions), Vec::new(), Vec::new());
            let partition = handles.first().map_or(PartitionId(0), |&node| owners.of(node));
            handles.retain(|&node| owners.of(node) == partition);
            put_piece(&mut bytes, owners, &handles);
            take_piece(&mut &bytes[..], (partition, partitions), handles.len(), &mut back)?;
            prop_assert_eq!(back, handles);
        }
    }

    proptest! {
        #[test]
        fn handles_of_up_to_40_bits_come_back(
            numbers in prop::collection::vec(0..=Handle::MAX.0, 0..600),
            (shift, partitions, placeholder) in (0..10u32, 1..300u32, 0..2000usize),
        ) {
            let (owners, step) = (Owners::new(partitions), u64::from(partitions));
            let mut handles = Vec::from_iter(numbers.iter().map(|it| Handle((it >> shift) / step * step)));
            handles.iter_mut().skip(placeholder).take(1).for_each(|it| *it = Handle(u64::MAX));
            let (mut bytes, mut back) = (Vec::new(), Vec::new());
            put_with_wide_blocks(&mut bytes, &handles);
            put_piece(&mut bytes, owners, &handles);
            let mut body = &bytes[..];
            take(&mut body, handles.len(), &mut back)?;
            take_piece(&mut body, (PartitionId(0), partitions), handles.len(), &mut back)?;
            prop_assert_eq!((back, body.len()), (handles.repeat(2), 0));
        }
    }

    #[test]
    fn a_handle_of_18_billion_takes_35_bits_and_its_row_27() {
        let handles: Vec<_> = (0..1280).map(|at| Handle(256 * (70_000_000 - at))).collect();
        let (mut any, mut piece, mut earlier) = Default::default();
        put_with_wide_blocks(&mut any, &handles);
        put_piece(&mut piece, Owners::new(256), &handles);
        put(&mut earlier, &handles);
        assert_eq!(
            [any.len(), piece.len(), earlier.len()],
            [35, 27, 72].map(|it| 1280 * it / 8 + 10)
        );
    }

    #[test]
    fn a_row_of_a_partition_of_a_million_takes_twenty_bits() {
        let handles: Vec<_> = (0..1280).map(|at| Handle::imported(64 * (999_999 - at))).collect();
        let mut bytes = Vec::new();
        put_piece(&mut bytes, Owners::new(64), &handles);
        assert_eq!(bytes.len(), 1280 * 20 / 8 + 10);
    }
}
