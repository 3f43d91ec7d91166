//! The type of a feature, and converting rows from one type to another.
//!
//! `portable` defines each conversion, one value at a time. `avx2` gives the same bytes 32 values at
//! a time, in builds for processors that have it.

#[cfg(all(target_arch = "x86_64", target_feature = "avx2", target_feature = "f16c"))]
mod avx2;
#[cfg_attr(all(target_feature = "avx2", target_feature = "f16c"), allow(dead_code))]
mod portable;

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

#[cfg(all(target_arch = "x86_64", target_feature = "avx2", target_feature = "f16c"))]
use self::avx2 as kernel;
#[cfg(not(all(target_arch = "x86_64", target_feature = "avx2", target_feature = "f16c")))]
use self::portable as kernel;
pub use self::portable::{float8_bits, float8_value};

/// The bits of 448, the largest 8-bit float. The only larger magnitude is NaN's.
const FLOAT8_LIMIT: u8 = 0x7e;
/// The largest finite values of the 16-bit types.
const FLOAT16_MAX: f32 = 65504.0;
const BFLOAT16_MAX: f32 = f32::from_bits(0x7f7f_0000);

/// The type of one feature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Dtype {
    /// IEEE single precision.
    Float32,
    /// IEEE half precision.
    Float16,
    /// The upper half of a float32.
    Bfloat16,
    /// PyTorch's `float8_e4m3fn`: four bits of exponent, three of fraction, and no infinity.
    #[serde(rename = "float8_e4m3fn")]
    Float8,
    /// A signed integer of 32 bits. Integers are read as they are stored, and never converted.
    Int32,
    /// A signed integer of 64 bits.
    Int64,
}
shoal_wire::oneof! { Dtype { 1: Float32, 2: Float16, 3: Bfloat16, 4: Float8, 5: Int32, 6: Int64 } }

impl Dtype {
    /// Every type, in the order of their numbers.
    pub const ALL: [Self; 6] =
        [Self::Float32, Self::Float16, Self::Bfloat16, Self::Float8, Self::Int32, Self::Int64];
    /// The types between which rows can be converted.
    pub const FLOATS: [Self; 4] = [Self::Float32, Self::Float16, Self::Bfloat16, Self::Float8];

    /// Whether it is a type of integers.
    pub fn is_integer(self) -> bool {
        matches!(self, Self::Int32 | Self::Int64)
    }

    /// The type in which a reader who wants `wanted` gets rows that are stored as this one.
    pub fn read_as(self, wanted: Self) -> Self {
        if self.is_integer() || wanted.is_integer() { self } else { wanted }
    }

    /// The width of one feature.
    pub fn bytes(self) -> usize {
        match self {
            Self::Int64 => 8,
            Self::Float32 | Self::Int32 => 4,
            Self::Float16 | Self::Bfloat16 => 2,
            Self::Float8 => 1,
        }
    }

    /// Fills `out` with the values of `row`, which are of this stored type, as `target`.
    ///
    /// Each is rounded to the nearest value, and a tie to the even one. A finite value that is too
    /// large becomes the largest of its sign, as does infinity in 8 bits, which have none. A NaN stays
    /// one, with its sign and as much of its payload as fits.
    ///
    /// # Panics
    ///
    /// If `out` does not hold as many values as `row`, or if integers would have to be converted.
    #[inline]
    pub fn convert(self, row: &[u8], target: Self, out: &mut [u8]) {
        self.convert_with(row, target, out, |_| ());
    }

    /// As [`convert`](Self::convert). As it reaches each cache line of `row`, it shows `reached` a byte of that line.
    #[inline]
    pub fn convert_with(self, row: &[u8], target: Self, out: &mut [u8], reached: impl Fn(&u8)) {
        assert_eq!(row.len() * target.bytes(), out.len() * self.bytes());
        if self == target {
            out.copy_from_slice(row)
        } else {
            kernel::convert(self, row, target, out, reached)
        }
    }

    /// As [`convert`](Self::convert), but appends the values to `out`.
    #[inline]
    pub fn convert_onto(self, row: &[u8], target: Self, out: &mut Vec<u8>) {
        if self == target {
            return out.extend_from_slice(row);
        }
        let start = out.len();
        out.resize(start + (row.len() >> self.bytes().ilog2()) * target.bytes(), 0);
        self.convert(row, target, &mut out[start..]);
    }

    /// As [`convert`](Self::convert), but returns the values.
    pub fn converted(self, values: Vec<u8>, target: Self) -> Vec<u8> {
        if self == target {
            return values;
        }
        let mut out = Vec::new();
        self.convert_onto(&values, target, &mut out);
        out
    }

    /// Whether any of these values is what [`convert`](Self::convert) makes of one that is too large.
    pub fn reaches_limit(self, values: &[u8]) -> bool {
        const FLOAT16_LIMIT: u16 = 0x7bff;
        // The inner loops have no early exit, so that the compiler vectorizes them.
        values.chunks(4096).any(|page| match self {
            Self::Float8 => page.iter().fold(false, |has, it| has | (it & 0x7f == FLOAT8_LIMIT)),
            Self::Float16 => {
                page.as_chunks().0.iter().fold(false, |has, &it| {
                    has | (u16::from_le_bytes(it) & 0x7fff == FLOAT16_LIMIT)
                })
            }
            _ => false,
        })
    }
}

impl fmt::Display for Dtype {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Float32 => "float32",
            Self::Float16 => "float16",
            Self::Bfloat16 => "bfloat16",
            Self::Float8 => "float8_e4m3fn",
            Self::Int32 => "int32",
            Self::Int64 => "int64",
        })
    }
}

impl FromStr for Dtype {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let found = Self::ALL.into_iter().find(|dtype| dtype.to_string() == name);
        found.ok_or_else(|| {
            format!("{name:?} is not a dtype: use float32, float16, bfloat16 or float8_e4m3fn, or for a group int32 or int64")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    fn pairs() -> impl Iterator<Item = (Dtype, Dtype)> {
        let stored = Dtype::FLOATS.into_iter();
        stored.flat_map(|from| Dtype::FLOATS.map(|to| (from, to))).filter(|(from, to)| from != to)
    }

    fn assert_kernels_agree(from: Dtype, row: &[u8], to: Dtype) {
        let bytes = row.len() / from.bytes() * to.bytes();
        let (mut got, mut expected) = (vec![0xaa; bytes], vec![0x55; bytes]);
        from.convert(row, to, &mut got);
        portable::convert(from, row, to, &mut expected, |_| ());
        assert!(got == expected, "{bytes} bytes of {to} from {from}");
    }

    #[test]
    fn the_kernels_agree_at_every_width_and_on_every_16_bit_value() {
        let random: Vec<u8> = (0..100).flat_map(|at| mix(at).to_le_bytes()).collect();
        let every: Vec<u8> = (0..=u16::MAX).flat_map(u16::to_le_bytes).collect();
        for (from, to) in pairs() {
            (0..130)
                .for_each(|dim| assert_kernels_agree(from, &random[1..][..dim * from.bytes()], to));
            assert_kernels_agree(from, &every, to);
        }
    }

    #[test]
    #[ignore = "needs a release build"]
    fn the_kernels_agree_on_every_float32() {
        for upper in 0..=0xffff_u32 {
            let row: Vec<u8> =
                (0..=0xffff).flat_map(|low| (upper << 16 | low).to_le_bytes()).collect();
            Dtype::FLOATS[1..]
                .iter()
                .for_each(|&to| assert_kernels_agree(Dtype::Float32, &row, to));
        }
    }
}
