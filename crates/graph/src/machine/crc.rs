//! CRC32C for lines and rows, cheap enough to run on every read.
//!
//! On x86-64 with SSE 4.2 the instruction is inlined into the kernels. Elsewhere the `crc32c` crate
//! computes the same values, with the processor's help where it has any. Both leave out the customary
//! inversions: callers give a seed that is never zero, and that names the file and the place in it.

use zerocopy::IntoBytes;

/// Continues a CRC over `bytes`.
fn portable(crc: u32, bytes: &[u8]) -> u32 {
    !crc32c::crc32c_append(!crc, bytes)
}

/// The CRC of a whole line, which is zero if it ends in the CRC of the rest.
#[inline(always)]
pub(crate) fn line(seed: u32, words: &[u64; 8]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if let Some(cpu) = Sse42::detect() {
        return words.iter().fold(seed.into(), |crc, &word| cpu.step(crc, word)) as u32;
    }
    portable(seed, words.as_bytes())
}

/// Puts the CRC of a line's first 60 bytes in its last four, which are zero.
#[inline]
pub(crate) fn seal(seed: u32, words: &mut [u64; 8]) {
    // Zeros in front change nothing in a CRC that is zero, and a CRC so far is the same as that value
    // mixed into the bytes that follow. So the 60 bytes can be taken as a whole line that starts late.
    let mut late = [0; 8];
    late.as_mut_bytes()[4..].copy_from_slice(&words.as_bytes()[..60]);
    late[0] ^= u64::from(seed) << 32;
    words[7] |= u64::from(line(0, &late)) << 32;
}

/// The checksum of a row: the CRC of the CRCs of four equal stretches,
/// and of the words left over. One CRC would wait three cycles for each word; four run side by side.
#[inline(always)]
pub(crate) fn row(seed: u32, words: &[u64]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if let Some(cpu) = Sse42::detect() {
        let ([a, b, c, d], rest) = quarters(words);
        let mut lanes = [u64::from(seed); 4];
        for (((&a, &b), &c), &d) in a.iter().zip(b).zip(c).zip(d) {
            lanes = [
                cpu.step(lanes[0], a),
                cpu.step(lanes[1], b),
                cpu.step(lanes[2], c),
                cpu.step(lanes[3], d),
            ];
        }
        let joined = [lanes[0] | lanes[1] << 32, lanes[2] | lanes[3] << 32];
        return joined.iter().chain(rest).fold(seed.into(), |crc, &word| cpu.step(crc, word))
            as u32;
    }
    portable_row(seed, words)
}

fn portable_row(seed: u32, words: &[u64]) -> u32 {
    let (quarters, rest) = quarters(words);
    let lanes = quarters.map(|quarter| portable(seed, quarter.as_bytes()));
    portable(portable(seed, lanes.as_bytes()), rest.as_bytes())
}

#[inline(always)]
fn quarters(words: &[u64]) -> ([&[u64]; 4], &[u64]) {
    let length = words.len() / 4;
    (std::array::from_fn(|lane| &words[lane * length..][..length]), &words[4 * length..])
}

/// Proof that the processor has the CRC32 instruction.
#[cfg(target_arch = "x86_64")]
#[derive(Clone, Copy)]
struct Sse42(());

#[cfg(target_arch = "x86_64")]
impl Sse42 {
    #[inline(always)]
    fn detect() -> Option<Self> {
        std::arch::is_x86_feature_detected!("sse4.2").then_some(Self(()))
    }

    /// Assembly, because the intrinsic cannot be inlined into code built for every x86-64.
    #[inline(always)]
    fn step(self, mut crc: u64, word: u64) -> u64 {
        // SAFETY: `self` shows that the instruction exists, and it touches only its two registers.
        unsafe {
            std::arch::asm!("crc32 {}, {}", inout(reg) crc, in(reg) word, options(pure, nomem, nostack, preserves_flags));
        }
        crc
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Files travel between machines, so the two implementations must agree.
    #[test]
    fn every_processor_computes_the_same() {
        let words: Vec<u64> = (1..100).map(crate::draw::mix).collect();
        for length in 0..words.len() {
            assert_eq!(row(77, &words[..length]), portable_row(77, &words[..length]));
        }
        assert_eq!(line(77, words.first_chunk().unwrap()), portable(77, words[..8].as_bytes()));
        assert_eq!(!portable(!0, b"123456789"), 0xe306_9283);
    }
}
