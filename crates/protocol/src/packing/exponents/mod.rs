//! Shortens rows of 8-bit floats for the network without loss, by a short code for their exponents.
//!
//! Half of such a float is its exponent, and features of one scale have few different ones. A bell curve takes 6.6 bits a value in
//! this code, where its entropy is 6.5. The server picks the code by the first rows of each chunk, so neither end remembers anything.
//!
//! The code has *levels*, each of which names three exponents. A value has a *digit* of two bits in the first level, which is one
//! of those three or an *escape*. The values that escape have a digit in the next level, and so on. Whatever is left is sent whole.
//! Unlike a stream of Huffman codes, each level is done 32 or 64 values at a time.
//!
//! A body of such rows is shorter than one of [plain rows](crate::reads::Work::Rows), which is how a client tells them apart. It has:
//!
//! 1. The nodes' ids, and then the exponents of all levels.
//! 2. For each *block* of 256 values, their signs and fractions, and their first digits. Values beyond the last block are sent whole.
//! 3. For each further level, the number of values that reach it as a u32, and their digits. These fill up their last block with zeros.
//! 4. The number of values that are left, and those values. This comes as soon as they are few.

mod blocks;
mod put;
mod take;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::cell::RefCell;

use shoal_types::{Dtype, NodeId};

pub use self::put::{Coder, put_rows};
pub use self::take::take_rows;
use super::{Kernel, MAX_ROW_BYTES};
use crate::frames::Malformed;

const BLOCK: usize = 256;
const QUARTER: usize = BLOCK / 4;
const LEVELS: usize = 5;
const ESCAPE: u8 = 3;
/// The bits of a value that are its exponent.
const EXPONENT: u8 = 0x78;
const EXPONENT_SHIFT: u32 = EXPONENT.trailing_zeros();
/// This few values get no further level.
const FEW: usize = 96;
const WRONG_COUNT: Malformed = Malformed("escapes that do not match their digits");

type Block = [u8; BLOCK];
/// Each byte has a digit from each quarter of a block, with the first quarter's in its lowest bits.
type Digits = [u8; QUARTER];
/// The signs and fractions of a block, and its first digits.
type Coded = [[u8; QUARTER]; 3];
/// Where a block's escapes are, with room for a kernel to reach past them.
type Window = [u8; BLOCK + QUARTER];
/// The exponents that a level names, as numbers from 0 to 15.
type Level = [u8; 3];

/// Whether such rows are worth coding for a network, on this processor.
pub fn pays(dtype: Dtype, row_bytes: usize) -> bool {
    dtype == Dtype::Float8
        && (1..=MAX_ROW_BYTES).contains(&row_bytes)
        && Kernel::best() > Kernel::Portable
}

/// Whether they are even where there is no network, and bytes cost only their copies and the cipher. With AVX2 the code costs a little more.
pub fn pays_on_loopback() -> bool {
    Kernel::best() == Kernel::Avx512
}

/// Working memory of one thread. A chunk's size limits it.
#[derive(Default)]
struct Scratch {
    /// The values that reach a level, and those that escape from it.
    values: Vec<u8>,
    escapes: Vec<u8>,
    /// The few rows that are being worked on.
    rows: Vec<u8>,
    ids: Vec<NodeId>,
}

thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());

/// Room for this many values and a window after them, which starts a cache line. It has whatever was left there.
fn room(buffer: &mut Vec<u8>, values: usize) -> &mut [u8] {
    let bytes = values + size_of::<Window>();
    if buffer.len() < bytes + QUARTER {
        *buffer = vec![0; bytes.next_power_of_two() + QUARTER];
    }
    let start = buffer.as_ptr().addr().wrapping_neg() % QUARTER;
    &mut buffer[start..start + bytes]
}
