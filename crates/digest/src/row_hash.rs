//! The hash of one row, at the speed at which memory delivers it.
//!
//! It is NH, the hash inside UMAC: the sum of the products of keyed 32-bit halves. Two different rows
//! get the same value under one key in 2^32. The compiler vectorises this poorly, so the products are
//! written out for AVX2 as well; a test holds the two forms to the same answers.

use crate::derive;

const LINE_BYTES: usize = 64;

type Line = [u8; LINE_BYTES];

/// The hash of one row's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RowHash(pub u64);

/// The hash of each row in `x`. `row_bytes` is not zero.
pub fn row_hashes(x: &[u8], row_bytes: usize) -> Vec<RowHash> {
    let mut hashes = Vec::with_capacity(x.len() / row_bytes);
    hash_rows(x, row_bytes, |hash| hashes.push(hash));
    hashes
}

/// A fixed stream of random numbers for each `key`.
fn random_numbers(key: u64) -> impl FnMut() -> u64 {
    let mut count = 0;
    move || {
        count += 1;
        derive(key, count)
    }
}

/// Hashes each row, of which the last may be short.
pub(crate) fn hash_rows(bytes: &[u8], row_bytes: usize, each: impl FnMut(RowHash)) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[allow(unsafe_code)]
        // SAFETY: the function is safe on a processor that has AVX2, and this one has.
        return unsafe { avx2::hash_rows(bytes, row_bytes, each) };
    }
    hash_rows_with(bytes, row_bytes, products, each);
}

#[inline(always)]
fn hash_rows_with(
    bytes: &[u8],
    row_bytes: usize,
    products: impl Fn(&[Line], &[Line]) -> u64,
    mut each: impl FnMut(RowHash),
) {
    let mut random = random_numbers(0);
    let mut key = || zerocopy::transmute!([(); 8].map(|()| random().to_le()));
    let keys: Vec<Line> =
        (0..row_bytes.min(bytes.len()).div_ceil(LINE_BYTES)).map(|_| key()).collect();
    for row in bytes.chunks(row_bytes) {
        let (lines, rest) = row.as_chunks();
        let mut hash = products(lines, &keys).wrapping_add(row.len() as u64);
        if !rest.is_empty() {
            let mut padded = [0; LINE_BYTES];
            padded[..rest.len()].copy_from_slice(rest);
            hash = hash.wrapping_add(products(&[padded], &keys[lines.len()..]));
        }
        each(RowHash(hash));
    }
}

fn products(lines: &[Line], keys: &[Line]) -> u64 {
    let words = lines.as_flattened().as_chunks().0.iter().zip(keys.as_flattened().as_chunks().0);
    let keyed = words.map(|(&word, &key)| u64::from_le_bytes(word) ^ u64::from_le_bytes(key));
    keyed.fold(0, |sum, keyed| sum.wrapping_add((keyed & 0xffff_ffff) * (keyed >> 32)))
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    use super::{Line, RowHash, hash_rows_with};

    /// The processor's own prefetching stops at the end of each page.
    const AHEAD_BYTES: usize = 4096;

    #[target_feature(enable = "avx2")]
    pub(super) fn hash_rows(bytes: &[u8], row_bytes: usize, each: impl FnMut(RowHash)) {
        hash_rows_with(bytes, row_bytes, |lines, keys| products(lines, keys), each);
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn products(lines: &[Line], keys: &[Line]) -> u64 {
        let mut sums = _mm256_setzero_si256();
        for (line, key) in lines.iter().zip(keys) {
            _mm_prefetch(line.as_ptr().wrapping_add(AHEAD_BYTES).cast(), _MM_HINT_T0);
            let (line, key): ([__m256i; 2], [__m256i; 2]) = (transmute!(*line), transmute!(*key));
            for half in 0..2 {
                let keyed = _mm256_xor_si256(line[half], key[half]);
                sums =
                    _mm256_add_epi64(sums, _mm256_mul_epu32(keyed, _mm256_srli_epi64(keyed, 32)));
            }
        }
        let sums: [u64; 4] = transmute!(sums);
        sums.into_iter().fold(0, u64::wrapping_add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn this_processor_agrees_with_the_portable_form() {
        let mut random = random_numbers(1);
        let bytes: Vec<u8> = (0..3000).map(|_| random() as u8).collect();
        for row_bytes in 1..300 {
            let mut portable = Vec::new();
            hash_rows_with(&bytes, row_bytes, products, |hash| portable.push(hash));
            assert_eq!(row_hashes(&bytes, row_bytes), portable);
        }
    }
}
