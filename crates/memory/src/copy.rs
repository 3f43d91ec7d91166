//! Copying bytes that another thread or process may be writing at the same moment.
//!
//! To Rust, a plain copy that races with a write is undefined behavior, even if the result is thrown
//! away. These copies are written in assembly, which the compiler must treat as it would a relaxed
//! atomic access to each byte. A race then only tears the row, and whoever reads it must be able to tell.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

pub const LINE_BYTES: usize = 64;
const STEP_BYTES: usize = 16;

/// Whether [`stream`] may be used.
pub const CAN_STREAM: bool = cfg!(all(target_arch = "x86_64", target_feature = "avx"));

/// # Safety
/// This many bytes must be readable at `source` and writable at `target`. Other threads may touch them
/// meanwhile only through this module.
#[inline(always)]
pub unsafe fn copy(source: *const u8, target: *mut u8, bytes: usize) {
    // SAFETY: the caller's promise. Every step lies within the bytes, and the last may overlap the
    // one before it.
    unsafe {
        if bytes < STEP_BYTES {
            return copy_each(source, target, bytes);
        }
        let last = bytes - STEP_BYTES;
        for at in (0..last).step_by(STEP_BYTES) {
            copy_step(source.add(at), target.add(at));
        }
        copy_step(source.add(last), target.add(last));
    }
}

/// Writes past the processor's caches, which saves reading each line before it is overwritten. Others
/// are sure to see the bytes only after a [`fence`].
///
/// # Safety
/// As for [`copy`]. Also `target` must start a cache line, and `bytes` must be a whole number of them.
#[inline(always)]
pub unsafe fn stream(source: *const u8, target: *mut u8, bytes: usize) {
    #[cfg(all(target_arch = "x86_64", target_feature = "avx"))]
    for at in (0..bytes / LINE_BYTES).map(|line| line * LINE_BYTES) {
        // SAFETY: the caller's promise, for this one line.
        unsafe {
            std::arch::asm!(
                "vmovdqu {low}, [{source}]",
                "vmovdqu {high}, [{source} + 32]",
                "vmovntdq [{target}], {low}",
                "vmovntdq [{target} + 32], {high}",
                source = in(reg) source.add(at),
                target = in(reg) target.add(at),
                low = out(ymm_reg) _,
                high = out(ymm_reg) _,
                options(nostack, preserves_flags),
            );
        }
    }
    #[cfg(not(all(target_arch = "x86_64", target_feature = "avx")))]
    // SAFETY: the caller's promise.
    unsafe {
        copy(source, target, bytes);
    }
}

/// Starts to fetch the cache line at `address`, which need not be valid.
#[inline(always)]
pub fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint. It never faults, and every x86-64 has the instruction.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: as above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    let _ = address;
}

/// As [`prefetch`], but only into the second level of cache, which can wait for more lines at once.
#[inline(always)]
pub fn prefetch_far<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as above.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    prefetch(address);
}

/// Reads a byte and discards it, which waits for its line.
///
/// # Safety
/// The byte must be readable. Other threads may write to it meanwhile, in any way.
#[inline(always)]
pub unsafe fn touch(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the caller's promise. The value is not used.
    unsafe {
        std::arch::asm!(
            "movzx {byte:e}, byte ptr [{address}]",
            address = in(reg) _address,
            byte = lateout(reg) _,
            options(nostack, readonly, preserves_flags),
        );
    }
}

/// Makes all of this thread's streamed writes visible before whatever it does next.
#[inline(always)]
pub fn fence() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE.
    unsafe {
        std::arch::x86_64::_mm_sfence();
    }
}

/// # Safety
/// As for [`copy`], with [`STEP_BYTES`] bytes.
#[inline(always)]
unsafe fn copy_step(source: *const u8, target: *mut u8) {
    #[cfg(all(target_arch = "x86_64", target_feature = "avx"))]
    // SAFETY: the caller's promise.
    unsafe {
        std::arch::asm!(
            "vmovdqu {step}, [{source}]",
            "vmovdqu [{target}], {step}",
            source = in(reg) source,
            target = in(reg) target,
            step = out(xmm_reg) _,
            options(nostack, preserves_flags),
        );
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: the caller's promise.
    unsafe {
        std::arch::asm!(
            "ldr {step:q}, [{source}]",
            "str {step:q}, [{target}]",
            source = in(reg) source,
            target = in(reg) target,
            step = out(vreg) _,
            options(nostack, preserves_flags),
        );
    }
    #[cfg(not(any(all(target_arch = "x86_64", target_feature = "avx"), target_arch = "aarch64")))]
    // SAFETY: the caller's promise.
    unsafe {
        copy_each(source, target, STEP_BYTES);
    }
}

/// # Safety
/// As for [`copy`].
#[inline(always)]
unsafe fn copy_each(source: *const u8, target: *mut u8, bytes: usize) {
    for at in 0..bytes {
        // SAFETY: the caller's promise. A relaxed load of one byte is allowed in read-only memory.
        unsafe {
            let byte = AtomicU8::from_ptr(source.add(at).cast_mut()).load(Relaxed);
            AtomicU8::from_ptr(target.add(at)).store(byte, Relaxed);
        }
    }
}
