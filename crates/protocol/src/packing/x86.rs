//! Packs and unpacks a block of lanes at a time.
//!
//! AVX-512 has an instruction for each, on 64 bytes. With AVX2, a block is eight lanes, and its mask picks a shuffle from a table.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{Kernel, Packer, Packing, Unpacking};

/// For each mask of eight lanes: which lanes differ, in order.
static DIFFERING: [[u8; 8]; 256] = shuffles(false);
/// For each mask: where each lane is among those that differ, or 0x80 for a usual lane.
static SOURCES: [[u8; 8]; 256] = shuffles(true);

const fn shuffles(is_inverse: bool) -> [[u8; 8]; 256] {
    let (mut table, mut at) = ([[0x80; 8]; 256], 0_usize);
    while at < 8 * 256 {
        let (mask, lane) = (at / 8, at % 8);
        let rank = (mask & ((1 << lane) - 1)).count_ones() as usize;
        if mask >> lane & 1 == 1 {
            let (to, from) = if is_inverse { (lane, rank) } else { (rank, lane) };
            table[mask][to] = from as u8;
        }
        at += 1;
    }
    table
}

pub fn best_kernel() -> Kernel {
    if !(is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt")) {
        Kernel::Portable
    } else if is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512bw")
    {
        Kernel::Avx512
    } else {
        Kernel::Avx2
    }
}

/// Packs whole blocks, and returns what is left.
#[inline]
#[allow(unsafe_code)]
pub fn pack<'a, const LANE: usize>(
    packer: &Packer,
    left: Packing<'a>,
    out: &mut Vec<u8>,
) -> Packing<'a> {
    // SAFETY: The processor has the instructions of a packer's kernel.
    unsafe {
        match packer.kernel {
            Kernel::Avx512 => pack_avx512::<LANE>(left, out),
            Kernel::Avx2 => pack_avx2::<LANE>(left, out),
            Kernel::Portable => left,
        }
    }
}

/// Unpacks whole blocks, and returns what is left.
#[inline]
#[allow(unsafe_code)]
pub fn unpack<'a, 'r, const LANE: usize>(
    packer: &Packer,
    left: Unpacking<'a, 'r>,
) -> Unpacking<'a, 'r> {
    // SAFETY: As above.
    unsafe {
        match packer.kernel {
            Kernel::Avx512 => unpack_avx512::<LANE>(left),
            Kernel::Avx2 => unpack_avx2::<LANE>(left),
            Kernel::Portable => left,
        }
    }
}

#[target_feature(enable = "avx512vbmi2,avx512bw,popcnt")]
fn pack_avx512<'a, const LANE: usize>(left: Packing<'a>, out: &mut Vec<u8>) -> Packing<'a> {
    let left = pack_blocks::<LANE, 64>(left, out, |block, usual| {
        let (block, usual): (__m512i, __m512i) = (transmute!(block), transmute!(usual));
        let differs = match LANE {
            1 => _mm512_cmpneq_epi8_mask(block, usual),
            2 => _mm512_cmpneq_epi16_mask(block, usual).into(),
            _ => _mm512_cmpneq_epi32_mask(block, usual).into(),
        };
        let lanes = match LANE {
            1 => _mm512_mask_compress_epi8(block, differs, block),
            2 => _mm512_mask_compress_epi16(block, differs as u32, block),
            _ => _mm512_mask_compress_epi32(block, differs as u16, block),
        };
        (differs, transmute!(lanes))
    });
    pack_avx2::<LANE>(left, out)
}

#[target_feature(enable = "avx512vbmi2,avx512bw,popcnt")]
fn unpack_avx512<'a, 'r, const LANE: usize>(left: Unpacking<'a, 'r>) -> Unpacking<'a, 'r> {
    unpack_avx2::<LANE>(unpack_blocks::<LANE, 64>(left, |usual, differs, lanes| {
        let (usual, lanes): (__m512i, __m512i) = (transmute!(usual), transmute!(lanes));
        transmute!(match LANE {
            1 => _mm512_mask_expand_epi8(usual, differs, lanes),
            2 => _mm512_mask_expand_epi16(usual, differs as u32, lanes),
            _ => _mm512_mask_expand_epi32(usual, differs as u16, lanes),
        })
    }))
}

#[inline]
#[target_feature(enable = "avx2,popcnt")]
fn pack_avx2<'a, const LANE: usize>(left: Packing<'a>, out: &mut Vec<u8>) -> Packing<'a> {
    let differing = |same: i32| (u64::from(!same as u8), low(DIFFERING[usize::from(!same as u8)]));
    match LANE {
        1 => pack_blocks::<1, 8>(left, out, |block, usual| {
            let (differs, order) =
                differing(_mm_movemask_epi8(_mm_cmpeq_epi8(low(block), low(usual))));
            (differs, _mm_cvtsi128_si64(_mm_shuffle_epi8(low(block), order)).to_le_bytes())
        }),
        2 => pack_blocks::<2, 16>(left, out, |block, usual| {
            let same = _mm_cmpeq_epi16(transmute!(block), transmute!(usual));
            let (differs, order) = differing(_mm_movemask_epi8(_mm_packs_epi16(same, same)));
            (differs, transmute!(_mm_shuffle_epi8(transmute!(block), of_pairs(order))))
        }),
        _ => pack_blocks::<4, 32>(left, out, |block, usual| {
            let same = _mm256_cmpeq_epi32(transmute!(block), transmute!(usual));
            let (differs, order) = differing(_mm256_movemask_ps(_mm256_castsi256_ps(same)));
            let order = _mm256_cvtepi8_epi32(order);
            (differs, transmute!(_mm256_permutevar8x32_epi32(transmute!(block), order)))
        }),
    }
}

#[inline]
#[target_feature(enable = "avx2,popcnt")]
fn unpack_avx2<'a, 'r, const LANE: usize>(left: Unpacking<'a, 'r>) -> Unpacking<'a, 'r> {
    let sources = |differs: u64| low(SOURCES[usize::from(differs as u8)]);
    match LANE {
        1 => unpack_blocks::<1, 8>(left, |usual, differs, lanes| {
            let spread = _mm_shuffle_epi8(low(lanes), sources(differs));
            _mm_cvtsi128_si64(_mm_blendv_epi8(spread, low(usual), sources(differs))).to_le_bytes()
        }),
        2 => unpack_blocks::<2, 16>(left, |usual, differs, lanes| {
            let order = of_pairs(sources(differs));
            let spread = _mm_shuffle_epi8(transmute!(lanes), order);
            transmute!(_mm_blendv_epi8(spread, transmute!(usual), order))
        }),
        _ => unpack_blocks::<4, 32>(left, |usual, differs, lanes| {
            let order = _mm256_cvtepi8_epi32(sources(differs));
            let spread = _mm256_permutevar8x32_epi32(transmute!(lanes), order);
            transmute!(_mm256_blendv_epi8(spread, transmute!(usual), order))
        }),
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn low(bytes: [u8; 8]) -> __m128i {
    _mm_cvtsi64_si128(i64::from_le_bytes(bytes))
}

/// Turns a shuffle of eight bytes into one of eight pairs of bytes. An index whose top bit is set keeps it.
#[inline]
#[target_feature(enable = "avx2")]
fn of_pairs(order: __m128i) -> __m128i {
    let first = _mm_adds_epu8(order, order);
    _mm_unpacklo_epi8(first, _mm_or_si128(first, _mm_set1_epi8(1)))
}

/// `compress` is given a block and the usual one. It returns their mask, and a block that begins with the lanes that differ.
#[inline(always)]
#[allow(unsafe_code)]
fn pack_blocks<'a, const LANE: usize, const BLOCK: usize>(
    left: Packing<'a>,
    out: &mut Vec<u8>,
    compress: impl Fn([u8; BLOCK], [u8; BLOCK]) -> (u64, [u8; BLOCK]),
) -> Packing<'a> {
    let ((blocks, row), (usual_blocks, usual)) =
        (left.row.as_chunks::<BLOCK>(), left.usual.as_chunks());
    let (mask_bytes, mut mask_at, mut end) = (BLOCK / LANE / 8, left.mask_at, out.len());
    assert!(mask_at + blocks.len() * mask_bytes <= end);
    out.reserve(blocks.len() * BLOCK);
    let start = out.as_mut_ptr();
    for (block, usual) in blocks.iter().zip(usual_blocks) {
        left.later.fetch(&block[0]);
        let (differs, lanes) = compress(*block, *usual);
        // SAFETY: The mask lies within the vector, as was asserted. A block is reserved for each turn, and no turn
        // moves the end by more.
        unsafe {
            start.add(mask_at).copy_from_nonoverlapping(differs.to_le_bytes().as_ptr(), mask_bytes);
            start.add(end).cast::<[u8; BLOCK]>().write(lanes);
        }
        mask_at += mask_bytes;
        end += BLOCK.min(LANE * differs.count_ones() as usize);
    }
    // SAFETY: Every byte up to there has been written.
    unsafe { out.set_len(end) };
    Packing { row, usual, mask_at, ..left }
}

/// `expand` is given the usual block, a mask, and a block that begins with the lanes that differ. So this stops a block
/// before the end of the message.
#[inline(always)]
fn unpack_blocks<'a, 'r, const LANE: usize, const BLOCK: usize>(
    Unpacking { row, usual, mask, mut lanes }: Unpacking<'a, 'r>,
    expand: impl Fn([u8; BLOCK], u64, [u8; BLOCK]) -> [u8; BLOCK],
) -> Unpacking<'a, 'r> {
    let (mask_bytes, mut done) = (BLOCK / LANE / 8, 0);
    let blocks = row.as_chunks_mut().0.iter_mut().zip(usual.as_chunks().0);
    for ((block, usual), mask) in blocks.zip(mask.chunks_exact(mask_bytes)) {
        let (Some(sent), mut bits) = (lanes.first_chunk(), [0; 8]) else { break };
        bits[..mask_bytes].copy_from_slice(mask);
        let differs = u64::from_le_bytes(bits);
        *block = expand(*usual, differs, *sent);
        (lanes, done) = (&lanes[LANE * differs.count_ones() as usize..], done + 1);
    }
    let (row, usual) = (&mut row[done * BLOCK..], &usual[done * BLOCK..]);
    Unpacking { row, usual, mask: &mask[done * mask_bytes..], lanes }
}
