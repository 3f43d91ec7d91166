//! CRC32C for lines, cheap enough to run on every read.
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

fn portable(crc: u32, bytes: &[u8]) -> u32 {
    !crc32c::crc32c_append(!crc, bytes)
}

#[inline(always)]
fn portable_line(seed: u32, words: [u64; 8]) -> u32 {
    portable(seed, &words.as_bytes()[..60])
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
        let first = words.first_chunk().unwrap();
        assert_eq!(line(77, |at| words[at]), portable_line(77, *first));
        assert_eq!(!portable(!0, b"123456789"), 0xe306_9283);
    }
}
