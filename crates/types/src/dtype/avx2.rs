//! Converts rows 32 values at a time, with no branch that depends on a value.
//!
//! A block is widened to four registers of float32, and then narrowed. AVX2 packs the two halves of
//! a register separately, so each narrowing ends by putting the values back in order.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{BFLOAT16_MAX, Dtype, FLOAT16_MAX};

const BLOCK: usize = 32;

/// The bits of a block of float32s.
type Wide = [__m256i; 4];

#[inline]
#[allow(unsafe_code)]
pub fn convert(stored: Dtype, row: &[u8], target: Dtype, out: &mut [u8], reached: impl Fn(&u8)) {
    // SAFETY: This module is compiled only for processors that have AVX2 and F16C.
    unsafe { convert_from(stored, row, target, out, reached) }
}

#[target_feature(enable = "avx2,f16c")]
fn convert_from(stored: Dtype, row: &[u8], target: Dtype, out: &mut [u8], reached: impl Fn(&u8)) {
    let eighths = |block: [u8; 2 * BLOCK]| -> [__m128i; 4] { transmute!(block) };
    match stored {
        Dtype::Float32 => {
            convert_to(row, target, out, reached, |block: [u8; 4 * BLOCK]| transmute!(block))
        }
        Dtype::Float16 => convert_to(row, target, out, reached, |block| {
            each(eighths(block), |it| _mm256_castps_si256(_mm256_cvtph_ps(it)))
        }),
        Dtype::Bfloat16 => convert_to(row, target, out, reached, |block| {
            each(eighths(block), |it| _mm256_slli_epi32::<16>(_mm256_cvtepu16_epi32(it)))
        }),
        Dtype::Float8 => convert_to(row, target, out, reached, |block| from_float8(block)),
        Dtype::Int32 | Dtype::Int64 => unreachable!("{stored} is never converted"),
    }
}

#[inline]
#[target_feature(enable = "avx2,f16c")]
fn convert_to<const IN: usize>(
    row: &[u8],
    target: Dtype,
    out: &mut [u8],
    reached: impl Fn(&u8),
    widen: impl Fn([u8; IN]) -> Wide,
) {
    match target {
        Dtype::Float32 => {
            by_blocks(row, out, reached, |it| -> [u8; 4 * BLOCK] { transmute!(widen(it)) })
        }
        Dtype::Float16 => {
            by_blocks(row, out, reached, |it| float16(within(widen(it), FLOAT16_MAX)))
        }
        Dtype::Bfloat16 => {
            by_blocks(row, out, reached, |it| bfloat16(within(widen(it), BFLOAT16_MAX)))
        }
        Dtype::Float8 => by_blocks(row, out, reached, |it| float8(widen(it))),
        Dtype::Int32 | Dtype::Int64 => unreachable!("nothing is converted to {target}"),
    }
}

/// Converts a row of any width. Its last block may overlap the one before, and a short row is padded.
#[inline(always)]
fn by_blocks<const IN: usize, const OUT: usize>(
    row: &[u8],
    out: &mut [u8],
    reached: impl Fn(&u8),
    convert: impl Fn([u8; IN]) -> [u8; OUT],
) {
    let (blocks, rest) = row.as_chunks::<IN>();
    for (block, out) in blocks.iter().zip(out.as_chunks_mut().0) {
        (0..IN.div_ceil(64)).for_each(|line| reached(&block[64 * line]));
        *out = convert(*block);
    }
    if rest.is_empty() {
        return;
    }
    rest.iter().step_by(64).for_each(reached);
    if let (Some(block), Some(out)) = (row.last_chunk(), out.last_chunk_mut()) {
        *out = convert(*block);
    } else {
        let mut padded = [0; IN];
        padded[..row.len()].copy_from_slice(row);
        out.copy_from_slice(&convert(padded)[..out.len()]);
    }
}

/// Does what `array::map` does. The compiler does not always inline that function.
#[inline(always)]
fn each<T, U>([a, b, c, d]: [T; 4], convert: impl Fn(T) -> U) -> [U; 4] {
    [convert(a), convert(b), convert(c), convert(d)]
}

/// Clamps the finite values to `±most`. Floats of one sign are in the order of their bits.
#[inline]
#[target_feature(enable = "avx2")]
fn within(values: Wide, most: f32) -> Wide {
    let all = |value: f32| _mm256_set1_epi32(value.to_bits() as i32);
    each(values, |bits| {
        let size = _mm256_andnot_si256(all(-0.0), bits);
        let excess = _mm256_sub_epi32(size, _mm256_min_epi32(size, all(most)));
        let is_finite = _mm256_cmpgt_epi32(all(f32::INFINITY), size);
        _mm256_sub_epi32(bits, _mm256_and_si256(excess, is_finite))
    })
}

#[inline]
#[target_feature(enable = "avx2,f16c")]
fn float16(values: Wide) -> [u8; 2 * BLOCK] {
    transmute!(each(values, |it| _mm256_cvtps_ph::<_MM_FROUND_TO_NEAREST_INT>(
        _mm256_castsi256_ps(it)
    )))
}

#[inline]
#[target_feature(enable = "avx2")]
fn bfloat16(values: Wide) -> [u8; 2 * BLOCK] {
    let all = |bits| _mm256_set1_epi32(bits);
    let [a, b, c, d] = each(values, |bits| {
        let odd = _mm256_and_si256(_mm256_srli_epi32::<16>(bits), all(1));
        let rounded = _mm256_add_epi32(_mm256_add_epi32(bits, all(0x7fff)), odd);
        let (value, quiet) = (_mm256_castsi256_ps(bits), _mm256_or_si256(bits, all(1 << 22)));
        let is_nan = _mm256_castps_si256(_mm256_cmp_ps::<_CMP_UNORD_Q>(value, value));
        _mm256_srli_epi32::<16>(_mm256_blendv_epi8(rounded, quiet, is_nan))
    });
    let pack = |a, b| _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packus_epi32(a, b));
    transmute!([pack(a, b), pack(c, d)])
}

/// Widens 8-bit floats by way of float16, as `portable::float8_value` does.
#[inline]
#[target_feature(enable = "avx2,f16c")]
fn from_float8(block: [u8; BLOCK]) -> Wide {
    let (all, eighths): (_, [i64; 4]) =
        (|bits: u16| _mm_set1_epi16(bits as i16), transmute!(block));
    each(eighths, |bytes| {
        let bits = _mm_slli_epi16::<7>(_mm_cvtepi8_epi16(_mm_cvtsi64_si128(bytes)));
        let is_nan = _mm_cmpeq_epi16(_mm_and_si128(bits, all(0x3f80)), all(0x3f80));
        let half =
            _mm_or_si128(_mm_and_si128(bits, all(0xbf80)), _mm_and_si128(is_nan, all(0x4000)));
        _mm256_castps_si256(_mm256_mul_ps(_mm256_cvtph_ps(half), _mm256_set1_ps(256.0)))
    })
}

/// Converts to 8-bit floats. It rounds each value by adding a power of two so large that the addition
/// drops the unwanted bits. `portable::float8_bits` explains this in full.
#[inline]
#[target_feature(enable = "avx2")]
fn float8(values: Wide) -> [u8; BLOCK] {
    const LEAST_EXPONENT: i32 = 127 - 6;
    // Adding this to the value's exponent bits gives the power of two. Its lowest bits hold a negative
    // constant, which removes float32's exponent bias from the result.
    const RAISE: i32 = (20 << 23) | ((-8 * (LEAST_EXPONENT + 20)) & 0xffff);
    let (all, float) = (|bits| _mm256_set1_epi32(bits), |bits| _mm256_castsi256_ps(bits));
    let [a, b, c, d] = each(values, |bits| {
        // The first `min` clamps to 448 but lets a NaN through. The second turns a NaN into 480, whose
        // 8-bit form is the bit pattern of a NaN.
        let size =
            _mm256_min_ps(_mm256_set1_ps(448.0), float(_mm256_and_si256(bits, all(i32::MAX))));
        let size = _mm256_min_epi32(_mm256_castps_si256(size), all(480_f32.to_bits() as i32));
        let power = _mm256_and_si256(size, all(0xff << 23));
        let power =
            _mm256_add_epi32(_mm256_max_epi32(power, all(LEAST_EXPONENT << 23)), all(RAISE));
        let sum = _mm256_castps_si256(_mm256_add_ps(float(size), float(power)));
        // The upper 16 bits hold 128 times the exponent, and the lower ones the rounded fraction.
        // Adding them with these weights gives 16 times the 8-bit result.
        _mm256_madd_epi16(sum, all(1 << 16 | 16))
    });
    let pack = |a, b| _mm256_srli_epi16::<4>(_mm256_packs_epi32(a, b));
    let magnitudes = _mm256_packs_epi16(pack(a, b), pack(c, d));
    // Packing saturates, so it keeps each value's sign.
    let [a, b, c, d] = values;
    let signs = _mm256_packs_epi16(_mm256_packs_epi32(a, b), _mm256_packs_epi32(c, d));
    let bytes = _mm256_or_si256(magnitudes, _mm256_and_si256(signs, _mm256_set1_epi8(i8::MIN)));
    transmute!(_mm256_permutevar8x32_epi32(bytes, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7)))
}
