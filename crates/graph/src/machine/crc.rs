//! CRC32C for lines and rows, cheap enough to run on every read.
//!
//! On x86-64 with SSE 4.2 the instruction is inlined into the kernels. Elsewhere the `crc32c` crate
//! computes the same values, with the processor's help where it has any. Both leave out the customary
//! inversions: callers give a seed that is never zero, and that names the file and the place in it.

use zerocopy::IntoBytes;

/// The CRC of a line's first 60 bytes, which belongs in its last four. Each of its eight words is asked
/// for only when it is needed, as there are not the registers to hold them.
#[inline(always)]
pub(crate) fn line(seed: u32, word: impl Fn(usize) -> u64) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if let Some(cpu) = Sse42::detect() {
        let crc = (0..7).fold(seed.into(), |crc, at| cpu.step(crc, word(at)));
        return cpu.half_step(crc, word(7) as u32);
    }
    portable_line(seed, std::array::from_fn(word))
}

/// The checksum that belongs in the last four bytes of a cell, whose length is a multiple of 8.
///
/// It is the CRC of the CRCs of four equal stretches, and of the bytes left over. One CRC would wait
/// three cycles for each word; four run side by side.
#[inline(always)]
pub(crate) fn cell(seed: u32, bytes: &[u8]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if let Some(cpu) = Sse42::detect() {
        let ([a, b, c, d], rest, last) = pieces(bytes);
        let step = |crc, word: &[u8; 8]| cpu.step(crc, u64::from_le_bytes(*word));
        let mut lanes = [u64::from(seed); 4];
        for (((a, b), c), d) in a.iter().zip(b).zip(c).zip(d) {
            lanes = [step(lanes[0], a), step(lanes[1], b), step(lanes[2], c), step(lanes[3], d)];
        }
        let joined =
            cpu.step(cpu.step(seed.into(), lanes[0] | lanes[1] << 32), lanes[2] | lanes[3] << 32);
        return cpu.half_step(rest.iter().fold(joined, step), last);
    }
    portable_cell(seed, bytes)
}

/// Four stretches, the words left over, and the half of the last word that is not the checksum.
#[inline(always)]
#[allow(clippy::type_complexity)]
fn pieces(cell: &[u8]) -> ([&[[u8; 8]]; 4], &[[u8; 8]], u32) {
    let (last, words) = cell.as_chunks().0.split_last().expect("a cell is never empty");
    let length = words.len() / 4;
    let stretch = |lane: usize| &words[lane * length..][..length];
    (
        [stretch(0), stretch(1), stretch(2), stretch(3)],
        &words[4 * length..],
        u64::from_le_bytes(*last) as u32,
    )
}

fn portable(crc: u32, bytes: &[u8]) -> u32 {
    !crc32c::crc32c_append(!crc, bytes)
}

#[inline(always)]
fn portable_line(seed: u32, words: [u64; 8]) -> u32 {
    portable(seed, &words.as_bytes()[..60])
}

fn portable_cell(seed: u32, bytes: &[u8]) -> u32 {
    let (stretches, rest, last) = pieces(bytes);
    let lanes = stretches.map(|stretch| portable(seed, stretch.as_bytes()));
    [lanes.as_bytes(), rest.as_bytes(), last.as_bytes()].into_iter().fold(seed, portable)
}

/// Proof that the processor has the CRC32 instruction. It is used through assembly, because the
/// intrinsics cannot be inlined into code built for every x86-64.
#[cfg(target_arch = "x86_64")]
#[derive(Clone, Copy)]
struct Sse42(());

#[cfg(target_arch = "x86_64")]
impl Sse42 {
    #[inline(always)]
    fn detect() -> Option<Self> {
        std::arch::is_x86_feature_detected!("sse4.2").then_some(Self(()))
    }

    #[inline(always)]
    fn step(self, mut crc: u64, word: u64) -> u64 {
        // SAFETY: `self` shows that the instruction exists, and it touches only its two registers.
        unsafe {
            std::arch::asm!(
                "crc32 {}, {}", inout(reg) crc, in(reg) word,
                options(pure, nomem, nostack, preserves_flags)
            );
        }
        crc
    }

    #[inline(always)]
    fn half_step(self, mut crc: u64, half: u32) -> u32 {
        // SAFETY: as in `step`.
        unsafe {
            std::arch::asm!(
                "crc32 {:e}, {:e}", inout(reg) crc, in(reg) half,
                options(pure, nomem, nostack, preserves_flags)
            );
        }
        crc as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Files travel between machines, so the two implementations must agree.
    #[test]
    fn every_processor_computes_the_same() {
        let words: Vec<u64> = (1..100).map(crate::mix).collect();
        for bytes in (1..words.len()).map(|length| words[..length].as_bytes()) {
            assert_eq!(cell(77, bytes), portable_cell(77, bytes));
        }
        let first = words.first_chunk().unwrap();
        assert_eq!(line(77, |at| words[at]), portable_line(77, *first));
        assert_eq!(!portable(!0, b"123456789"), 0xe306_9283);
    }
}
