//! The weights of entries, and their running sums.
//!
//! A weight counts in whole [units](shoal_types::Weight::LIMIT). So sums are exact, and do not depend on how a list is
//! divided among segments, a stripe and a tail. `journal/weights.md` has the reasons.

use xxhash_rust::xxh3::xxh3_64;

use crate::Schema;
use crate::machine::prefetch;

/// A weight, or the sum of up to 2³¹ of them.
pub(crate) type Units = u128;
/// A sum as it is stored.
pub(crate) type Sum = [u8; size_of::<Units>()];

/// In memory there is a sum for every so many entries. That adds one byte to each.
pub(crate) const BLOCK_ENTRIES: u64 = 16;

/// A weight in units, rounded up.
#[inline(always)]
pub(crate) fn units(weight: f32) -> Units {
    let (exponent, fraction) = (weight.to_bits() >> 23 & 0xff, weight.to_bits() & 0x7f_ffff);
    let mantissa = fraction | u32::from(exponent > 0) << 23;
    match exponent.checked_sub(102) {
        Some(shift) => Units::from(mantissa).wrapping_shl(shift),
        None => mantissa.div_ceil(1 << (102 - exponent).min(24)).into(),
    }
}

/// Where the weight is among the bytes of an entry's id and attributes, if the relation has one.
pub(crate) fn offset(schema: &Schema) -> Option<usize> {
    let index = schema.relation().weight.as_ref()?.index as usize;
    Some(usize::from(schema.edge_ids()) * size_of::<i64>() + index * size_of::<f32>())
}

/// The weights of the entries of a stripe, a segment or a page.
#[derive(Clone, Copy)]
pub(crate) struct Column<'a> {
    /// They begin with the first weight.
    pub bytes: &'a [u8],
    pub stride: u32,
    /// The unused bytes at the end of a page. Multiplying a position by `reciprocal` gives its page, times 2⁶⁴.
    pub gap: u32,
    pub reciprocal: u64,
}

impl Column<'_> {
    #[inline(always)]
    pub fn get(&self, position: u64) -> f32 {
        f32::from_le_bytes(
            *self.bytes[self.offset(position)..].first_chunk().expect("it has the entry"),
        )
    }

    #[inline(always)]
    pub fn prefetch(&self, position: u64) {
        prefetch(self.bytes.as_ptr().wrapping_add(self.offset(position)));
    }

    #[inline(always)]
    fn offset(&self, position: u64) -> usize {
        let page = ((u128::from(self.reciprocal) * u128::from(position)) >> 64) as usize;
        position as usize * self.stride as usize + page * self.gap as usize
    }
}

/// The sum of a column's weights before each block.
pub(crate) struct Sums {
    pub all: Vec<Sum>,
    checksum: u64,
}

impl Sums {
    pub fn of(column: Column, entries: u64) -> Self {
        let mut sum: Units = 0;
        let all = Vec::from_iter((0..entries).step_by(BLOCK_ENTRIES as usize).map(|first| {
            let (before, block) = (sum, first..entries.min(first + BLOCK_ENTRIES));
            sum += block.map(|at| units(column.get(at))).sum::<Units>();
            before.to_le_bytes()
        }));
        Self { checksum: xxh3_64(all.as_flattened()), all }
    }

    pub fn is_intact(&self) -> bool {
        self.checksum == xxh3_64(self.all.as_flattened())
    }
}

#[cfg(test)]
mod tests {
    use shoal_types::Weight;

    use super::*;

    #[test]
    fn a_weight_is_rounded_up_to_whole_units() {
        for weight in
            (0..Weight::LIMIT.to_bits()).step_by(9973).map(f32::from_bits).chain([-0.0, 1.0])
        {
            assert_eq!(
                units(weight),
                (f64::from(weight) * f64::from(Weight::LIMIT)).ceil() as u128
            );
        }
    }
}
