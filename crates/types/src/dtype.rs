//! The type of a feature, and converting rows from one type to another.

use std::fmt;
use std::str::FromStr;

use half::f16;
use half::slice::HalfFloatSliceExt;
use serde::{Deserialize, Serialize};

/// Values are converted this many at a time, which is a whole number of vector registers.
const BLOCK: usize = 32;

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
}

impl Dtype {
    /// Every type, in the order of their numbers.
    pub const ALL: [Self; 3] = [Self::Float32, Self::Float16, Self::Bfloat16];

    /// The width of one feature.
    pub fn bytes(self) -> usize {
        match self {
            Self::Float32 => 4,
            Self::Float16 | Self::Bfloat16 => 2,
        }
    }

    /// Appends the values of `row`, which are of this type, to `out` as `target`.
    ///
    /// Each is rounded to the nearest value, and a tie to the even one. A value that is too large
    /// becomes infinite. A NaN becomes a quiet one, with its sign and the top of its payload.
    #[inline]
    pub fn convert(self, row: &[u8], target: Self, out: &mut Vec<u8>) {
        if self == target {
            return out.extend_from_slice(row);
        }
        let mut blocks = row.chunks_exact(BLOCK * self.bytes());
        for block in &mut blocks {
            target.narrow(&self.widen(block), out);
        }
        let rest = blocks.remainder();
        if !rest.is_empty() {
            let (mut padded, end) =
                ([0; 4 * BLOCK], out.len() + rest.len() / self.bytes() * target.bytes());
            padded[..rest.len()].copy_from_slice(rest);
            target.narrow(&self.widen(&padded), out);
            out.truncate(end);
        }
    }

    /// The first [`BLOCK`] values of `bytes`. Every type widens exactly.
    #[inline(always)]
    fn widen(self, bytes: &[u8]) -> [f32; BLOCK] {
        if self == Self::Float32 {
            let values = &bytes.as_chunks().0[..BLOCK];
            return std::array::from_fn(|at| f32::from_le_bytes(values[at]));
        }
        let values = &bytes.as_chunks().0[..BLOCK];
        let bits: [u16; BLOCK] = std::array::from_fn(|at| u16::from_le_bytes(values[at]));
        if self == Self::Bfloat16 {
            return bits.map(|bits| f32::from_bits(u32::from(bits) << 16));
        }
        let mut wide = [0.0; BLOCK];
        bits.map(f16::from_bits).convert_to_f32_slice(&mut wide);
        wide
    }

    #[inline(always)]
    fn narrow(self, values: &[f32; BLOCK], out: &mut Vec<u8>) {
        match self {
            Self::Float32 => out.extend_from_slice(values.map(f32::to_le_bytes).as_flattened()),
            Self::Bfloat16 => {
                let mut narrow = [[0; 2]; BLOCK];
                for (narrow, &value) in narrow.iter_mut().zip(values) {
                    *narrow = bfloat16_bits(value).to_le_bytes();
                }
                out.extend_from_slice(narrow.as_flattened());
            }
            Self::Float16 => {
                let mut narrow = [f16::ZERO; BLOCK];
                narrow.convert_from_f32_slice(values);
                out.extend_from_slice(narrow.map(f16::to_le_bytes).as_flattened());
            }
        }
    }
}

/// Unlike the `half` crate's, this has no branch, so the compiler vectorizes it.
#[inline(always)]
fn bfloat16_bits(value: f32) -> u16 {
    const QUIET: u32 = 1 << 22;
    let bits = value.to_bits();
    let rounded = bits.wrapping_add(0x7fff + ((bits >> 16) & 1));
    (if value.is_nan() { bits | QUIET } else { rounded } >> 16) as u16
}

impl fmt::Display for Dtype {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Float32 => "float32",
            Self::Float16 => "float16",
            Self::Bfloat16 => "bfloat16",
        })
    }
}

impl FromStr for Dtype {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let found = Self::ALL.into_iter().find(|dtype| dtype.to_string() == name);
        found.ok_or_else(|| format!("{name:?} is not a dtype: use float32, float16 or bfloat16"))
    }
}
