//! Does one level of a block.
//!
//! AVX-512 has instructions that gather and spread the escapes. AVX2 gathers them 16 lanes at a time by a shuffle from a
//! table, and spreads them by counting how many come before each.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{BLOCK, Block, ESCAPE, EXPONENT_SHIFT, Level, Window};
use super::{digits_of, join_blocks, split_blocks};
use crate::frames::Malformed;
use crate::packing::Kernel;

/// For each half of 16 lanes, and each mask of its escapes: eight zeros, and then the lanes that escape, padded with zeros. Read
/// from an earlier byte, the second half's lanes follow those of the first.
static ORDERS: [[u8; 16 * 256 + 8]; 2] = {
    let (mut table, mut at) = ([[0; 16 * 256 + 8]; 2], 0_usize);
    while at < 16 * 256 {
        let (mask, half, lane) = (at / 16, at / 8 % 2, at % 8);
        if mask >> lane & 1 == 1 {
            let rank = (mask & ((1 << lane) - 1)).count_ones() as usize;
            table[half][16 * mask + 8 + rank] = (at % 16) as u8;
        }
        at += 1;
    }
    table
};

/// As [`Kernel::split`], for any but the portable one.
#[allow(unsafe_code)]
pub fn split<const FIRST: bool>(
    kernel: Kernel,
    level: Level,
    blocks: &[Block],
    escapes: &mut [u8],
    out: &mut Vec<u8>,
) -> usize {
    // Each digit fills its byte, so that a mask can pick the copy that is in the right place.
    let digits = digits_of(level).map(|digit| digit * 0x55);
    // SAFETY: The processor has the instructions of its kernel.
    unsafe {
        match kernel {
            Kernel::Avx512 => split_avx512::<FIRST>(digits, blocks, escapes, out),
            Kernel::Avx2 => split_avx2::<FIRST>(digits, blocks, escapes, out),
            Kernel::Portable => unreachable!("it is not one of these"),
        }
    }
}

/// As [`Kernel::join`], for any but the portable one. `named` has a value with each of the level's exponents.
#[allow(unsafe_code)]
pub fn join<const FIRST: bool>(
    kernel: Kernel,
    [a, b, c]: [u8; 3],
    coded: &[u8],
    escapes: &mut &[u8],
    values: &mut [u8],
) -> Result<(), Malformed> {
    // Only that of an escape has its top bit set.
    let named = [a, b, c, u8::MAX];
    // SAFETY: As above.
    unsafe {
        match kernel {
            Kernel::Avx512 => join_avx512::<FIRST>(named, coded, escapes, values),
            Kernel::Avx2 => join_avx2::<FIRST>(named, coded, escapes, values),
            Kernel::Portable => unreachable!("it is not one of these"),
        }
    }
}

#[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512bw,popcnt")]
fn split_avx512<const FIRST: bool>(
    digit_of: [u8; 16],
    blocks: &[Block],
    escapes: &mut [u8],
    out: &mut Vec<u8>,
) -> usize {
    // A permutation heeds six bits, so with the table repeated the upper two need not be cleared.
    let digit_of: __m512i = transmute!([digit_of; 4]);
    split_blocks::<FIRST>(blocks, escapes, out, |block, window| {
        let (mut all, mut escaped) = (_mm512_setzero_si512(), 0);
        for (quarter, values) in block.as_chunks::<64>().0.iter().enumerate() {
            let values: __m512i = transmute!(*values);
            let exponents = _mm512_srli_epi16::<EXPONENT_SHIFT>(values);
            let digits = _mm512_permutexvar_epi8(exponents, digit_of);
            let place = _mm512_set1_epi8((ESCAPE << (2 * quarter)) as i8);
            all = _mm512_or_si512(all, _mm512_and_si512(digits, place));
            let escapes = _mm512_cmpeq_epi8_mask(digits, _mm512_set1_epi8(-1));
            let gathered = _mm512_mask_compress_epi8(values, escapes, values);
            // A store that crosses cache lines is slow, and the second half is seldom needed.
            *room::<32>(window, escaped) = transmute!(_mm512_castsi512_si256(gathered));
            if escapes.count_ones() > 32 {
                *room::<64>(window, escaped) = transmute!(gathered);
            }
            escaped += escapes.count_ones() as usize;
        }
        (transmute!(all), escaped)
    })
}

#[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512bw,popcnt")]
fn join_avx512<const FIRST: bool>(
    named: [u8; 4],
    coded: &[u8],
    escapes: &mut &[u8],
    values: &mut [u8],
) -> Result<(), Malformed> {
    let named: __m512i = transmute!([named; 16]);
    join_blocks::<FIRST>(coded, escapes, values, |digits, window| {
        let (mut digits, mut escaped): (__m512i, _) = (transmute!(*digits), 0);
        let mut block = [digits; 4];
        for quarter in &mut block {
            let values = _mm512_permutexvar_epi8(digits, named);
            let escapes = _mm512_movepi8_mask(values);
            *quarter =
                _mm512_mask_expand_epi8(values, escapes, transmute!(*at::<64>(window, escaped)));
            escaped += escapes.count_ones() as usize;
            digits = _mm512_srli_epi16::<2>(digits);
        }
        (transmute!(block), escaped)
    })
}

#[target_feature(enable = "avx2,popcnt")]
fn split_avx2<const FIRST: bool>(
    digit_of: [u8; 16],
    blocks: &[Block],
    escapes: &mut [u8],
    out: &mut Vec<u8>,
) -> usize {
    let digit_of: __m256i = transmute!([digit_of; 2]);
    split_blocks::<FIRST>(blocks, escapes, out, |block, window| {
        let (mut all, mut escaped) = ([_mm256_setzero_si256(); 2], 0);
        for (quarter, halves) in block.as_chunks::<64>().0.iter().enumerate() {
            let place = _mm256_set1_epi8((ESCAPE << (2 * quarter)) as i8);
            for (all, values) in all.iter_mut().zip(halves.as_chunks::<32>().0) {
                let exponents = _mm256_srli_epi16::<{ EXPONENT_SHIFT as i32 }>(transmute!(*values));
                let exponents = _mm256_and_si256(exponents, _mm256_set1_epi8(15));
                let digits = _mm256_shuffle_epi8(digit_of, exponents);
                *all = _mm256_or_si256(*all, _mm256_and_si256(digits, place));
                let escapes = _mm256_movemask_epi8(_mm256_cmpeq_epi8(digits, _mm256_set1_epi8(-1)));
                let masks = [escapes as u32 & 0xffff, escapes as u32 >> 16];
                for (mask, values) in masks.into_iter().zip(values.as_chunks::<16>().0) {
                    let (first, second) = (mask as usize & 0xff, mask as usize >> 8);
                    let order = |half: usize, at: usize| -> __m128i {
                        transmute!(*ORDERS[half][at..].first_chunk::<16>().expect("it is padded"))
                    };
                    let second = order(1, 16 * second + 8 - first.count_ones() as usize);
                    let order = _mm_or_si128(order(0, 16 * first + 8), second);
                    *room::<16>(window, escaped) =
                        transmute!(_mm_shuffle_epi8(transmute!(*values), order));
                    escaped += mask.count_ones() as usize;
                }
            }
        }
        (transmute!(all), escaped)
    })
}

#[target_feature(enable = "avx2,popcnt")]
fn join_avx2<const FIRST: bool>(
    named: [u8; 4],
    coded: &[u8],
    escapes: &mut &[u8],
    values: &mut [u8],
) -> Result<(), Malformed> {
    let named: __m256i = transmute!([named; 8]);
    let eighth: __m256i = transmute!([[u8::MAX; 8], [7; 8], [u8::MAX; 8], [7; 8]]);
    join_blocks::<FIRST>(coded, escapes, values, |digits, window| {
        let (mut digits, mut escaped): ([__m256i; 2], _) = (transmute!(*digits), 0);
        let mut block = [digits; 4];
        for quarter in &mut block {
            for (half, digits) in quarter.iter_mut().zip(&mut digits) {
                let values =
                    _mm256_shuffle_epi8(named, _mm256_and_si256(*digits, _mm256_set1_epi8(15)));
                *digits = _mm256_srli_epi16::<2>(*digits);
                // Each escape counts as -1, and each byte of 16 adds up those as far as itself.
                let escapes = _mm256_cmpeq_epi8(values, _mm256_set1_epi8(-1));
                let mut sums = _mm256_add_epi8(escapes, _mm256_slli_epi64::<8>(escapes));
                sums = _mm256_add_epi8(sums, _mm256_slli_epi64::<16>(sums));
                sums = _mm256_add_epi8(sums, _mm256_slli_epi64::<32>(sums));
                sums = _mm256_add_epi8(sums, _mm256_shuffle_epi8(sums, eighth));
                let mask = _mm256_movemask_epi8(escapes);
                let second = escaped + (mask as u16).count_ones() as usize;
                let (first, second) = (*at::<16>(window, escaped), *at::<16>(window, second));
                let sent = _mm256_set_m128i(transmute!(second), transmute!(first));
                let spread = _mm256_shuffle_epi8(sent, _mm256_xor_si256(sums, escapes));
                *half = _mm256_blendv_epi8(values, spread, escapes);
                escaped += mask.count_ones() as usize;
            }
        }
        (transmute!(block), escaped)
    })
}

/// A block has fewer escapes than values before its last, so the remainder only spares a check of the bounds.
#[inline(always)]
fn at<const N: usize>(window: &Window, escaped: usize) -> &[u8; N] {
    window[escaped % BLOCK..].first_chunk().expect("a window has room")
}

#[inline(always)]
fn room<const N: usize>(window: &mut Window, escaped: usize) -> &mut [u8; N] {
    window[escaped % BLOCK..].first_chunk_mut().expect("a window has room")
}
