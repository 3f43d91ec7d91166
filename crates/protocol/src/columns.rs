//! Encodes the columns that follow a piece's nodes in a [request](crate::reads).
//!
//! In the *plain* coding a column is its numbers, in little-endian order. The *compact* one uses the order in which a
//! batch numbers its nodes. The nodes of one subgraph follow each other, so their random seeds and times come in runs, and
//! the positions in the batch ascend in small steps.

use bitpacking::{BitPacker, BitPacker4x};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::frames::{Malformed, take_array};

const BLOCK: usize = BitPacker4x::BLOCK_LEN;
/// A run is its length as a u32, and then its value.
const RUN_BYTES: usize = size_of::<u32>() + size_of::<u64>();

/// A number of eight bytes.
pub trait Value: FromBytes + IntoBytes + Immutable + Copy + PartialEq {}
impl Value for u64 {}
impl Value for i64 {}

/// Appends a column of seeds or times. A compact one begins with the number of its runs, as a u32. If that is zero, the
/// plain column follows.
pub fn put_values<T: Value>(out: &mut Vec<u8>, is_compact: bool, values: &[T]) {
    if is_compact {
        let changes = values.iter().zip(values.iter().skip(1)).filter(|(a, b)| a != b).count();
        let pays = (changes + 1) * RUN_BYTES < size_of_val(values);
        out.extend(((changes as u32 + 1) * u32::from(pays)).to_le_bytes());
        if pays {
            return values.chunk_by(T::eq).for_each(|run| {
                out.extend((run.len() as u32).to_le_bytes());
                out.extend_from_slice(run[0].as_bytes());
            });
        }
    }
    out.extend_from_slice(values.as_bytes());
}

/// Takes such a column of `count` values from the front of `body`, and appends them to `out`.
pub fn take_values<T: Value>(
    body: &mut &[u8],
    is_compact: bool,
    count: usize,
    out: &mut Vec<T>,
) -> Result<(), Malformed> {
    const WRONG_LENGTH: Malformed = Malformed("runs that are not as long as their piece");
    let value = |bytes: &[u8]| T::read_from_bytes(bytes).expect("a value has eight bytes");
    let runs = if is_compact { u32::from_le_bytes(take_array(body, 1)?[0]) } else { 0 };
    if runs == 0 {
        out.extend(take_array::<8>(body, count)?.iter().map(|bytes| value(bytes)));
        return Ok(());
    }
    let mut left = count;
    for &[a, b, c, d, ref bytes @ ..] in take_array::<RUN_BYTES>(body, runs as usize)? {
        let length = u32::from_le_bytes([a, b, c, d]) as usize;
        left = left.checked_sub(length).ok_or(WRONG_LENGTH)?;
        out.resize(out.len() + length, value(bytes));
    }
    if left == 0 { Ok(()) } else { Err(WRONG_LENGTH) }
}

/// Appends a column of positions. In a compact one, the steps between every 128 are packed in as many bits as the largest
/// needs, after a byte that says how many. Any that are left over are plain.
pub fn put_places(out: &mut Vec<u8>, is_compact: bool, places: &[u32]) {
    let (blocks, rest) = if is_compact { places.as_chunks::<BLOCK>() } else { (&[][..], places) };
    let (packer, mut packed, mut last) = (BitPacker4x::new(), [0; size_of::<u32>() * BLOCK], 0);
    for block in blocks {
        let bits = packer.num_bits_sorted(last, block);
        let bytes = packer.compress_sorted(last, block, &mut packed, bits);
        out.push(bits);
        out.extend_from_slice(&packed[..bytes]);
        last = block[BLOCK - 1];
    }
    out.extend_from_slice(rest.as_bytes());
}

/// Takes such a column of `count` positions from the front of `body`, and appends them to `out`.
pub fn take_places(
    body: &mut &[u8],
    is_compact: bool,
    count: usize,
    out: &mut Vec<u32>,
) -> Result<(), Malformed> {
    let blocks = if is_compact { count / BLOCK } else { 0 };
    let (packer, mut block) = (BitPacker4x::new(), [0; BLOCK]);
    for _ in 0..blocks {
        let [bits @ ..=32] = take_array(body, 1)?[0] else {
            return Err(Malformed("a block of an impossible width"));
        };
        let packed = take_array::<{ BLOCK / 8 }>(body, bits.into())?;
        packer.decompress_sorted(block[BLOCK - 1], packed.as_flattened(), &mut block, bits);
        out.extend_from_slice(&block);
    }
    out.extend(take_array(body, count - blocks * BLOCK)?.iter().map(|it| u32::from_le_bytes(*it)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn columns_come_back_and_no_shorter_body_passes(
            runs in vec((any::<i64>(), prop_oneof![Just(1), 1..90_usize]), 0..9),
            steps in vec(any::<u32>(), 0..400),
            shift in 0..33_u32,
            is_compact: bool,
        ) {
            let times = Vec::from_iter(runs.iter().flat_map(|&(it, count)| vec![it; count]));
            let mut place = 0_u32;
            let places = Vec::from_iter(steps.iter().map(|step| {
                place = place.wrapping_add(step.unbounded_shr(shift));
                place
            }));
            let mut bytes = Vec::new();
            put_places(&mut bytes, is_compact, &places);
            put_values(&mut bytes, is_compact, &times);
            prop_assert!(bytes.len() <= size_of_val(&*places) + size_of_val(&*times) + 7);
            let take = |mut body: &[u8], count| {
                let mut back = (Vec::new(), Vec::<i64>::new());
                take_places(&mut body, is_compact, places.len(), &mut back.0)?;
                take_values(&mut body, is_compact, count, &mut back.1).map(|()| (back, body.len()))
            };
            prop_assert_eq!(take(&bytes, times.len())?, ((places.clone(), times.clone()), 0));
            prop_assert!(take(&bytes, times.len() + 1).is_err());
            prop_assert!(bytes.pop().is_none() || take(&bytes, times.len()).is_err());
        }
    }
}
