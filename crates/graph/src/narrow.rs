//! A small table of numbers, each column of which takes only the bytes that its differences need.
//!
//! A number is stored as its distance from the column's first, which may be negative. One that does not fit makes its
//! column wider. So rows can be set in any order, and the table is laid out again only a few times.

use crate::mix;

/// The rows of one table.
pub(crate) const ROWS: usize = 256;
/// So many bytes follow the last row, so that any number can be read as a word.
const PADDING: usize = 8;

pub(crate) struct Narrow<const N: usize> {
    firsts: [u64; N],
    widths: [u8; N],
    /// A bit for each row that is set.
    held: [u64; ROWS / 64],
    bytes: Box<[u8]>,
    /// The sum of the rows' digests. A change takes out the digest of the row that it finds, so it cannot hide damage.
    checksum: u64,
}

impl<const N: usize> Default for Narrow<N> {
    fn default() -> Self {
        let bytes = [0; PADDING].into();
        Self { firsts: [0; N], widths: [0; N], held: [0; _], bytes, checksum: 0 }
    }
}

/// The bytes that a distance needs, with its sign.
#[inline(always)]
fn width_of(distance: u64) -> u8 {
    let magnitude = distance ^ (distance as i64 >> 63) as u64;
    if distance == 0 { 0 } else { (65 - magnitude.leading_zeros()).div_ceil(8) as u8 }
}

#[inline(always)]
fn digest<const N: usize>(row: usize, numbers: [u64; N]) -> u64 {
    let sum = numbers.into_iter().fold(row as u64 + 1, |sum, number| {
        (sum ^ number).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
    });
    mix(sum)
}

/// The size of a table that is given some rows, without the table.
#[derive(Clone, Copy)]
pub(crate) struct Estimate<const N: usize>([u64; N], [u8; N]);

impl<const N: usize> Estimate<N> {
    pub fn of(first: [u64; N]) -> Self {
        Self(first, [0; N])
    }

    pub fn add(&mut self, numbers: [u64; N]) {
        let width = |at: usize| width_of(numbers[at].wrapping_sub(self.0[at]));
        self.1 = std::array::from_fn(|at| self.1[at].max(width(at)));
    }

    pub fn bytes(self) -> u64 {
        (size_of::<Narrow<N>>() + ROWS * stride(self.1) + PADDING) as u64
    }
}

#[inline(always)]
fn stride<const N: usize>(widths: [u8; N]) -> usize {
    widths.into_iter().map(usize::from).sum()
}

impl<const N: usize> Narrow<N> {
    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        (size_of::<Self>() + self.bytes.len()) as u64
    }

    pub fn is_empty(&self) -> bool {
        self.held == [0; ROWS / 64]
    }

    #[inline]
    pub fn get(&self, row: usize) -> Option<[u64; N]> {
        let mut place = row * stride(self.widths);
        (self.held[row / 64] >> (row % 64) & 1 == 1).then(|| {
            std::array::from_fn(|at| {
                let word = self.bytes.get(place..).and_then(<[u8]>::first_chunk);
                let (word, width) = (word.map_or(0, |&it| u64::from_le_bytes(it)), self.widths[at]);
                place += usize::from(width);
                let unused = 64_u32.saturating_sub(8 * u32::from(width));
                let distance = (word.unbounded_shl(unused) as i64).unbounded_shr(unused);
                self.firsts[at].wrapping_add(distance as u64)
            })
        })
    }

    pub fn set(&mut self, row: usize, numbers: [u64; N]) {
        self.clear(row);
        if self.is_empty() {
            self.firsts = numbers;
        }
        let mut needed = Estimate(self.firsts, self.widths);
        needed.add(numbers);
        if needed.1 != self.widths {
            let bytes = vec![0; ROWS * stride(needed.1) + PADDING].into();
            let old = std::mem::replace(self, Self { widths: needed.1, bytes, ..*self });
            (0..ROWS).for_each(|row| old.get(row).into_iter().for_each(|it| self.write(row, it)));
        }
        self.write(row, numbers);
        self.held[row / 64] |= 1 << (row % 64);
        self.checksum = self.checksum.wrapping_add(digest(row, numbers));
    }

    #[inline]
    pub fn clear(&mut self, row: usize) {
        if let Some(numbers) = self.get(row) {
            self.checksum = self.checksum.wrapping_sub(digest(row, numbers));
            self.held[row / 64] ^= 1 << (row % 64);
        }
    }

    /// Whether it holds what was written to it.
    pub fn is_intact(&self) -> bool {
        let digests = (0..ROWS).filter_map(|row| Some(digest(row, self.get(row)?)));
        digests.fold(0, u64::wrapping_add) == self.checksum
    }

    #[inline]
    fn write(&mut self, row: usize, numbers: [u64; N]) {
        let mut place = row * stride(self.widths);
        for ((number, first), width) in numbers.into_iter().zip(self.firsts).zip(self.widths) {
            if let Some(word) = self.bytes.get_mut(place..).and_then(<[u8]>::first_chunk_mut) {
                let others = u64::MAX.unbounded_shl(8 * u32::from(width));
                let new = u64::from_le_bytes(*word) & others | number.wrapping_sub(first) & !others;
                *word = new.to_le_bytes();
            }
            place += usize::from(width);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_keep_their_numbers_while_columns_widen_and_damage_shows() {
        for seed in 0..20_u64 {
            let (mut table, mut model) = (Narrow::<3>::default(), [None; ROWS]);
            for step in 0..1500 {
                let dice = |salt: u64| mix(mix(seed << 32 | step) ^ salt);
                let near = |salt| (dice(salt) as i64 >> 63_u64.saturating_sub(step / 20)) as u64;
                let (row, numbers) =
                    (dice(0) as usize % ROWS, [7, near(1), near(2).wrapping_add(1 << 63)]);
                model[row] = Some(numbers).filter(|_| dice(3) % 4 > 0);
                match model[row] {
                    Some(numbers) => table.set(row, numbers),
                    None => table.clear(row),
                }
                assert!(step % 16 > 0 || (0..ROWS).all(|row| table.get(row) == model[row]));
            }
            assert!(table.is_intact() && table.widths == [0, 8, 8]);
            let row = model.iter().position(Option::is_some).unwrap();
            table.bytes[16 * row + seed as usize % 16] ^= 1;
            table.set(row, [7; 3]);
            assert!(!table.is_intact());
        }
    }
}
