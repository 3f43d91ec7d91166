//! Shortens rows of 8-bit floats for the network without loss, by a short code for their exponents.
//!
//! Half of such a float is its exponent, and features of one scale have few different ones. A bell curve takes 6.6 bits a value in
//! this code, where its entropy is 6.5. The server picks the code for each chunk, so neither end remembers anything.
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

#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::cell::RefCell;
use std::mem::MaybeUninit;

use shoal_types::{Dtype, NodeId};
use zerocopy::{IntoBytes, transmute};

use super::{Kernel, MAX_ROW_BYTES};
use crate::frames::{Malformed, take_array};

const BLOCK: usize = 256;
const QUARTER: usize = BLOCK / 4;
const LEVELS: usize = 5;
const ESCAPE: u8 = 3;
/// The bits of a value that are its exponent.
const EXPONENT: u8 = 0x78;
const EXPONENT_SHIFT: u32 = EXPONENT.trailing_zeros();
/// This few values get no further level.
const FEW: usize = 96;
/// Fewer values than this would save less than the code's own size.
const LEAST_VALUES: usize = 8 * BLOCK;
/// The code is picked by this many values, and is used if they would take at most so many bits.
const SAMPLES: usize = 256;
const WORTHWHILE_BITS: usize = 7 * SAMPLES + SAMPLES / 8;
/// A client decodes this many blocks at a time, which stay in the first cache of its core.
const BLOCKS_AT_A_TIME: usize = 16;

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

/// Appends the body for these nodes, whose `rows` are end to end. It is a plain one unless the code makes it shorter.
pub fn put_rows(out: &mut Vec<u8>, ids: &[NodeId], rows: &[u8]) {
    put_with(Kernel::best(), out, ids, rows);
}

/// Passes the `count` rows of a body that is not a plain one to `take`, a few at a time: their ids, and their rows end to end.
pub fn take_rows(
    body: &[u8],
    (count, row_bytes): (usize, usize),
    take: impl FnMut(&[[u8; 8]], &[u8]),
) -> Result<(), Malformed> {
    take_with(Kernel::best(), body, (count, row_bytes), take)
}

/// Working memory of one thread. A chunk's size limits it.
#[derive(Default)]
struct Scratch {
    /// The values that reach a level, and those that escape from it.
    values: Vec<u8>,
    escapes: Vec<u8>,
    rows: Vec<u8>,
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

fn put_with(kernel: Kernel, out: &mut Vec<u8>, ids: &[NodeId], rows: &[u8]) {
    let start = out.len();
    let coded = pick_levels(rows).and_then(|levels| {
        let room = out.len()..out.len() + size_of_val(ids);
        out.resize(room.end, 0);
        out[room]
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(ids)
            .for_each(|(room, id)| *room = id.0.to_le_bytes());
        SCRATCH.with_borrow_mut(|scratch| put_values(kernel, (&levels, rows), scratch, out))
    });
    if coded.is_none() {
        out.truncate(start);
        for (id, row) in ids.iter().zip(rows.chunks((rows.len() / ids.len().max(1)).max(1))) {
            out.extend_from_slice(&id.0.to_le_bytes());
            out.extend_from_slice(row);
        }
    }
}

/// The levels that suit these values, unless they would save too little.
fn pick_levels(values: &[u8]) -> Option<[Level; LEVELS]> {
    if values.len() < LEAST_VALUES {
        return None;
    }
    // The steps are of the golden ratio, so that they meet all columns alike.
    let mut counts = [0_u16; 16];
    for step in (0..SAMPLES as u32).map(|at| at.wrapping_mul(0x9e37_79b9)) {
        let at = (u64::from(step) * values.len() as u64) >> u32::BITS;
        counts[exponent(values[at as usize])] += 1;
    }
    let keys: [u16; 16] = std::array::from_fn(|at| counts[at] << 4 | (15 - at as u16));
    let (mut ranked, mut bits) = ([[0; 3]; LEVELS + 1], 0);
    for (exponent, key) in (0..).zip(keys) {
        let rank = usize::from(keys.iter().map(|&it| u16::from(it > key)).sum::<u16>());
        ranked.as_flattened_mut()[rank] = exponent;
        bits += usize::from(key >> 4) * (6 + rank / 3 * 2);
    }
    ranked.first_chunk().copied().filter(|_| bits <= WORTHWHILE_BITS)
}

/// Gives up before it has appended as many bytes as there are values.
fn put_values(
    kernel: Kernel,
    (levels, all): (&[Level; LEVELS], &[u8]),
    Scratch { values, escapes, .. }: &mut Scratch,
    out: &mut Vec<u8>,
) -> Option<()> {
    let (limit, (blocks, beyond)) = (out.len() + all.len(), all.as_chunks());
    let (mut values, mut escapes) = (room(values, all.len()), room(escapes, all.len()));
    out.extend_from_slice(levels.as_flattened());
    let mut count = kernel.split::<true>(levels[0], blocks, escapes, out);
    out.extend_from_slice(beyond);
    let mut further = levels[1..].iter();
    loop {
        std::mem::swap(&mut values, &mut escapes);
        let level = further.next().filter(|_| count > FEW);
        let bytes = level.map_or(count, |_| count.div_ceil(BLOCK) * QUARTER);
        (out.len() + size_of::<u32>() + bytes < limit).then_some(())?;
        out.extend((count as u32).to_le_bytes());
        let Some(&level) = level else {
            out.extend_from_slice(&values[..count]);
            return Some(());
        };
        values[count..][..BLOCK].fill(level[0] << EXPONENT_SHIFT);
        let blocks = &values.as_chunks().0[..count.div_ceil(BLOCK)];
        count = kernel.split::<false>(level, blocks, escapes, out);
    }
}

const WRONG_COUNT: Malformed = Malformed("escapes that do not match their digits");

fn take_with(
    kernel: Kernel,
    mut body: &[u8],
    (count, row_bytes): (usize, usize),
    mut take: impl FnMut(&[[u8; 8]], &[u8]),
) -> Result<(), Malformed> {
    if !(1..=MAX_ROW_BYTES).contains(&row_bytes) {
        return Err(Malformed("rows of another width"));
    }
    let mut ids = take_array(&mut body, count)?;
    let (levels, all) = (take_array::<3>(&mut body, LEVELS)?, count * row_bytes);
    let blocks = take_array::<{ size_of::<Coded>() }>(&mut body, all / BLOCK)?;
    let beyond = take_array::<1>(&mut body, all % BLOCK)?.as_flattened();
    SCRATCH.with_borrow_mut(|Scratch { values, escapes, rows }| {
        let (values, spare) = (room(values, all), room(escapes, all));
        let escaped = take_level(kernel, (&levels[1..], all), body, values, spare)?;
        let mut escapes = &values[..escaped + size_of::<Window>()];
        let rows = room(rows, BLOCKS_AT_A_TIME * BLOCK + row_bytes);
        // `filled` bytes at the start of `rows` have yet to be passed on.
        let (mut filled, mut stretches) = (0, blocks.chunks(BLOCKS_AT_A_TIME));
        while !ids.is_empty() {
            if let Some(blocks) = stretches.next() {
                let coded = blocks.as_flattened();
                kernel.join::<true>(levels[0], coded, &mut escapes, &mut rows[filled..])?;
                filled += blocks.len() * BLOCK;
            } else {
                rows[filled..][..beyond.len()].copy_from_slice(beyond);
                filled += beyond.len();
            }
            let (whole, done) = (filled / row_bytes, filled - filled % row_bytes);
            take(ids.split_off(..whole).expect("each row has an id"), &rows[..done]);
            rows.copy_within(done..filled, 0);
            filled -= done;
        }
        all_taken(escapes)
    })
}

/// Puts the `values` that reach the first of these `levels`, and says how many there are, which may be at `most` so many.
fn take_level(
    kernel: Kernel,
    (levels, most): (&[Level], usize),
    mut body: &[u8],
    values: &mut [u8],
    spare: &mut [u8],
) -> Result<usize, Malformed> {
    let count = u32::from_le_bytes(take_array(&mut body, 1)?[0]) as usize;
    match levels.split_first().filter(|_| count > FEW) {
        _ if count > most => return Err(WRONG_COUNT),
        Some((&level, further)) => {
            let digits = take_array::<QUARTER>(&mut body, count.div_ceil(BLOCK))?.as_flattened();
            let escaped = take_level(kernel, (further, count), body, spare, values)?;
            let mut escapes = &spare[..escaped + size_of::<Window>()];
            kernel.join::<false>(level, digits, &mut escapes, values)?;
            all_taken(escapes)?;
        }
        None if body.len() == count => values[..count].copy_from_slice(body),
        None => return Err(WRONG_COUNT),
    }
    Ok(count)
}

fn all_taken(escapes: &[u8]) -> Result<(), Malformed> {
    (escapes.len() == size_of::<Window>()).then_some(()).ok_or(WRONG_COUNT)
}

#[inline(always)]
fn exponent(value: u8) -> usize {
    usize::from((value & EXPONENT) >> EXPONENT_SHIFT)
}

/// The digit of each exponent in a level.
fn digits_of(level: Level) -> [u8; 16] {
    let mut digits = [ESCAPE; 16];
    (0..).zip(level).for_each(|(digit, exponent)| digits[usize::from(exponent)] = digit);
    digits
}

impl Kernel {
    /// Appends the digits that some blocks have in a level, with their signs and fractions if it is the `FIRST`. Puts their
    /// escapes at the start of `escapes`, and says how many there are.
    fn split<const FIRST: bool>(
        self,
        level: Level,
        blocks: &[Block],
        escapes: &mut [u8],
        out: &mut Vec<u8>,
    ) -> usize {
        #[cfg(target_arch = "x86_64")]
        if self > Self::Portable {
            return x86::split::<FIRST>(self, level, blocks, escapes, out);
        }
        let digit_of = digits_of(level);
        split_blocks::<FIRST>(blocks, escapes, out, |block, window| {
            let (mut digits, mut escaped) = ([0; QUARTER], 0);
            for (at, &value) in block.iter().enumerate() {
                let digit = digit_of[exponent(value)];
                digits[at % QUARTER] |= digit << (at / QUARTER * 2);
                window[escaped] = value;
                escaped += usize::from(digit == ESCAPE);
            }
            (digits, escaped)
        })
    }

    /// The reverse of [`Kernel::split`], which takes what it needs from the front of `escapes`. Only in the `FIRST` level do
    /// the `values` get more than their exponents.
    fn join<const FIRST: bool>(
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
fn split_blocks<const FIRST: bool>(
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
fn join_blocks<const FIRST: bool>(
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
