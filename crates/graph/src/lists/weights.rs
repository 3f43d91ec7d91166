//! The weights of entries, and their running sums.
//!
//! A weight counts in whole [units](shoal_types::Weight::LIMIT). So sums are exact, and do not depend on how a list is
//! divided among segments, a stripe and a tail. `journal/weights.md` has the reasons.

use crate::Schema;
use crate::machine::prefetch;

/// A weight, or the sum of up to 2³¹ of them.
pub(crate) type Units = u128;
/// A sum as it is stored.
pub(crate) type Sum = [u8; size_of::<Units>()];

/// In memory there is a sum for every so many entries.
pub(crate) const BLOCK_ENTRIES: u64 = 8;

/// From this exponent on, a float32 is a whole number of units.
pub(crate) const WHOLE: u32 = 102;
/// No weight has this exponent, or a greater one.
pub(crate) const TOO_LARGE: u32 = 127 + 48;
/// For each exponent, the units in the last bit of a float32.
static STEPS: [Units; 256] = {
    let (mut steps, mut exponent) = ([0; 256], WHOLE);
    while exponent < TOO_LARGE {
        steps[exponent as usize] = 1 << (exponent - WHOLE);
        exponent += 1;
    }
    steps
};

/// A weight in units, rounded up.
#[inline(always)]
pub(crate) fn units(weight: f32) -> Units {
    let bits = weight.abs().to_bits();
    let (exponent, fraction) = (bits >> 23, bits & 0x7f_ffff);
    if bits.wrapping_sub(1) < (WHOLE << 23) - 1 {
        let mantissa = fraction | u32::from(exponent > 0) << 23;
        return mantissa.div_ceil(1 << (WHOLE - exponent).min(24)).into();
    }
    Units::from(fraction | 1 << 23).wrapping_mul(STEPS[exponent as usize % STEPS.len()])
}

/// Where the weight is among the bytes of an entry's id and attributes, if the relation has one.
pub(crate) fn offset(schema: &Schema) -> Option<usize> {
    let index = schema.relation().weight.as_ref()?.index as usize;
    Some(usize::from(schema.edge_ids()) * size_of::<i64>() + index * size_of::<f32>())
}

/// The memory that the sums of so many entries take.
pub(crate) fn sums_bytes(entries: u64) -> u64 {
    entries.div_ceil(BLOCK_ENTRIES) * size_of::<Sum>() as u64
}

/// What that is for each entry of a relation.
pub(crate) fn entry_bytes(schema: &Schema) -> u64 {
    offset(schema).map_or(0, |_| size_of::<Sum>() as u64 / BLOCK_ENTRIES)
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

impl<'a> Column<'a> {
    /// Weights that are evenly spaced.
    #[inline(always)]
    pub fn plain(bytes: &'a [u8], stride: usize) -> Self {
        Self { bytes, stride: stride as u32, gap: 0, reciprocal: 0 }
    }

    #[inline(always)]
    pub fn get(&self, position: u64) -> Units {
        units(f32::from_bits(self.bits(position)))
    }

    /// A weight as it is stored.
    #[inline(always)]
    pub fn bits(&self, position: u64) -> u32 {
        let at = self.offset(position);
        u32::from_le_bytes(self.bytes[at..at + 4].try_into().expect("it is a float"))
    }

    #[inline(always)]
    pub fn prefetch(&self, position: u64) {
        prefetch(self.bytes.as_ptr().wrapping_add(self.offset(position)));
    }

    /// Fills `sums` with the sum before each block of so many entries.
    pub fn add_up(&self, entries: u64, sums: &mut [Sum]) {
        let mut sum: Units = 0;
        for (first, before) in (0..).step_by(BLOCK_ENTRIES as usize).zip(sums) {
            *before = sum.to_le_bytes();
            sum +=
                (first..entries.min(first + BLOCK_ENTRIES)).map(|at| self.get(at)).sum::<Units>();
        }
    }

    #[inline(always)]
    fn offset(&self, position: u64) -> usize {
        let page = ((u128::from(self.reciprocal) * u128::from(position)) >> 64) as usize;
        position as usize * self.stride as usize + page * self.gap as usize
    }
}

#[cfg(test)]
mod tests {
    use shoal_types::Weight;

    use super::*;

    #[test]
    fn a_weight_is_rounded_up_to_whole_units() {
        let edges = [1, (WHOLE << 23) - 1, WHOLE << 23, Weight::LIMIT.to_bits() - 1, 1 << 31];
        for weight in (0..Weight::LIMIT.to_bits()).step_by(9973).chain(edges).map(f32::from_bits) {
            let exactly = f64::from(weight) * f64::from(Weight::LIMIT);
            assert_eq!(units(weight), exactly.ceil() as u128);
        }
    }
}
