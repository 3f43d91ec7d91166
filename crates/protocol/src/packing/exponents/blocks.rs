//! Does one level of some blocks, and has the kernel that defines it.

use std::mem::MaybeUninit;

use zerocopy::{IntoBytes, transmute};

#[cfg(target_arch = "x86_64")]
use super::x86;
use super::{
    Block, Coded, Digits, ESCAPE, EXPONENT, EXPONENT_SHIFT, Level, QUARTER, WRONG_COUNT, Window,
};
use crate::frames::Malformed;
use crate::packing::Kernel;

#[inline(always)]
pub fn exponent(value: u8) -> usize {
    usize::from((value & EXPONENT) >> EXPONENT_SHIFT)
}

/// The digit of each exponent in a level. It fills its byte, so that a mask can pick the copy that is in the right place.
pub fn digits_of(level: Level) -> [u8; 16] {
    let mut digits = [ESCAPE; 16];
    (0..).zip(level).for_each(|(digit, exponent)| digits[usize::from(exponent)] = digit);
    digits.map(|digit| digit * 0x55)
}

impl Kernel {
    /// Appends the digits that some blocks have in a level, with their signs and fractions if it is the `FIRST`. Puts their
    /// escapes at the start of `escapes`, and says how many there are.
    #[inline]
    pub(super) fn split<const FIRST: bool>(
        self,
        digit_of: &[u8; 16],
        blocks: &[Block],
        escapes: &mut [u8],
        out: &mut Vec<u8>,
    ) -> usize {
        #[cfg(target_arch = "x86_64")]
        if self > Self::Portable {
            return x86::split::<FIRST>(self, digit_of, blocks, escapes, out);
        }
        split_blocks::<FIRST>(blocks, escapes, out, |block, window| {
            let (mut digits, mut escaped) = ([0; QUARTER], 0);
            for (at, &value) in block.iter().enumerate() {
                let digit = digit_of[exponent(value)] & ESCAPE;
                digits[at % QUARTER] |= digit << (at / QUARTER * 2);
                window[escaped] = value;
                escaped += usize::from(digit == ESCAPE);
            }
            (digits, escaped)
        })
    }

    /// The reverse of [`Kernel::split`], which takes what it needs from the front of `escapes`. Only in the `FIRST` level do
    /// the `values` get more than their exponents.
    pub(super) fn join<const FIRST: bool>(
        self,
        level: Level,
        coded: &[u8],
        escapes: &mut &[u8],
        values: &mut [u8],
    ) -> Result<(), Malformed> {
        let named = level.map(|it| it << EXPONENT_SHIFT & EXPONENT);
        #[cfg(target_arch = "x86_64")]
        if self > Self::Portable {
            return x86::join::<FIRST>(self, named, coded, escapes, values);
        }
        join_blocks::<FIRST>(coded, escapes, values, |digits, window| {
            let mut escaped = 0;
            let block = std::array::from_fn(|at| {
                let digit = digits[at % QUARTER] >> (at / QUARTER * 2) & ESCAPE;
                escaped += usize::from(digit == ESCAPE);
                named.get(usize::from(digit)).copied().unwrap_or_else(|| window[escaped - 1])
            });
            (block, escaped)
        })
    }
}

/// `split` gives a block's digits, and how many escapes it has put in the window.
#[inline(always)]
#[allow(unsafe_code)]
pub fn split_blocks<const FIRST: bool>(
    blocks: &[Block],
    escapes: &mut [u8],
    out: &mut Vec<u8>,
    split: impl Fn(&Block, &mut Window) -> (Digits, usize),
) -> usize {
    let each = if FIRST { size_of::<Coded>() } else { size_of::<Digits>() };
    let (bytes, mut escaped) = (each * blocks.len(), 0);
    out.reserve(bytes);
    for (block, room) in blocks.iter().zip(out.spare_capacity_mut().chunks_exact_mut(each)) {
        let window = escapes[escaped..].first_chunk_mut().expect("there is room for all");
        let (digits, count) = split(block, window);
        escaped += count;
        if FIRST {
            // Turned by half a byte, the signs and fractions of one quarter fit in the places of another's exponents.
            let [a, b, c, d]: [Words; 4] = transmute!(*block);
            let turn = |words: Words| each_word(|at| words[at].rotate_left(4));
            let coded =
                [with_exponents(a, turn(b)), with_exponents(c, turn(d)), transmute!(digits)];
            write(room, coded.as_bytes());
        } else {
            write(room, &digits);
        }
    }
    // SAFETY: There was room for every block, so each has been written.
    unsafe { out.set_len(out.len() + bytes) };
    escaped
}

#[inline(always)]
fn write(room: &mut [MaybeUninit<u8>], bytes: &[u8]) {
    room.iter_mut().zip(bytes).for_each(|(room, &byte)| *room = MaybeUninit::new(byte));
}

/// `join` gives values with a block's exponents, and how many escapes it has taken from the window.
#[inline(always)]
pub fn join_blocks<const FIRST: bool>(
    coded: &[u8],
    escapes: &mut &[u8],
    values: &mut [u8],
    join: impl Fn(&Digits, &Window) -> (Block, usize),
) -> Result<(), Malformed> {
    let (each, mut left) = (if FIRST { 3 } else { 1 }, *escapes);
    for (coded, block) in coded.as_chunks().0.chunks_exact(each).zip(values.as_chunks_mut().0) {
        let (exponents, count) = join(&coded[each - 1], left.first_chunk().ok_or(WRONG_COUNT)?);
        left = &left[count..];
        *block = match FIRST {
            true => {
                let [a, b, c, d]: [Words; 4] = transmute!(exponents);
                let (ab, cd): (Words, Words) = (transmute!(coded[0]), transmute!(coded[1]));
                let turn = |words: Words| each_word(|at| words[at].rotate_right(4));
                let (a, b) = (with_exponents(ab, a), with_exponents(turn(ab), b));
                transmute!([a, b, with_exponents(cd, c), with_exponents(turn(cd), d)])
            }
            false => exponents,
        };
    }
    *escapes = left;
    Ok(())
}

/// A quarter of a block, in little-endian words.
type Words = [u32; QUARTER / 4];

#[inline(always)]
fn each_word(word: impl Fn(usize) -> u32) -> Words {
    let mut words = Words::default();
    (0..words.len()).for_each(|at| words[at] = word(at));
    words
}

/// The `values`, with the exponents of others in place of their own.
#[inline(always)]
fn with_exponents(values: Words, others: Words) -> Words {
    const EXPONENTS: u32 = u32::from_le_bytes([EXPONENT; 4]);
    each_word(|at| values[at] & !EXPONENTS | others[at] & EXPONENTS)
}
