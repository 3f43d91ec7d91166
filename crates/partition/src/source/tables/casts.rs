//! The changes to values that a user may ask for, and rounding.

use half::{bf16, f16};
use shoal_types::{Dtype, float8_bits, float8_value};

/// Anything larger would round to more than 448, the largest 8-bit float.
const FLOAT8_OVERFLOW: f64 = 464.0;

/// The changes to values that the user has asked for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Casts {
    /// Whether a value may be rounded to the nearest that its type holds.
    pub round: bool,
    /// The value that takes the place of a null.
    pub fill_nulls: Option<f64>,
    /// Whether to round to 16 bits as earlier releases did, which can miss the nearest value by one
    /// place. An ingest that one of them began must read its input as the same bytes again.
    pub rounds_twice: bool,
}

impl Casts {
    /// Appends the value of `dtype` that is nearest to `value`, and returns it. For a value that is too
    /// large for a type of float, it returns an infinity, even if the type has none.
    pub fn push_rounded(self, value: f64, dtype: Dtype, bytes: &mut Vec<u8>) -> f64 {
        let odd = || (!self.rounds_twice).then(|| round_to_odd(value));
        match dtype {
            Dtype::Float32 => {
                bytes.extend((value as f32).to_le_bytes());
                f64::from(value as f32)
            }
            Dtype::Float16 => {
                let rounded = odd().map_or_else(|| f16::from_f64(value), f16::from_f32);
                bytes.extend(rounded.to_le_bytes());
                rounded.to_f64()
            }
            Dtype::Bfloat16 => {
                let rounded = odd().map_or_else(|| bf16::from_f64(value), bf16::from_f32);
                bytes.extend(rounded.to_le_bytes());
                rounded.to_f64()
            }
            Dtype::Int32 => {
                bytes.extend((value.round_ties_even() as i32).to_le_bytes());
                f64::from(value.round_ties_even() as i32)
            }
            Dtype::Int64 => {
                bytes.extend((value.round_ties_even() as i64).to_le_bytes());
                value.round_ties_even() as i64 as f64
            }
            Dtype::Float8 => {
                let rounded = float8_bits(round_to_odd(value));
                bytes.push(rounded);
                let is_too_large = value.abs() > FLOAT8_OVERFLOW;
                if is_too_large { f64::INFINITY } else { float8_value(rounded).into() }
            }
        }
    }
}

/// `value` itself if float32 holds it, and otherwise whichever of its two neighbors has an odd last bit.
/// That one is never halfway between two 16-bit values, so it rounds to the same one as `value` does.
/// The nearest float32 may be, and `from_f64` drops as many bits as that does, or more.
fn round_to_odd(value: f64) -> f32 {
    let nearest = value as f32;
    if f64::from(nearest) == value || !nearest.is_finite() {
        return nearest;
    }
    let towards_zero = nearest.to_bits() - u32::from(f64::from(nearest).abs() > value.abs());
    f32::from_bits(towards_zero | 1)
}
