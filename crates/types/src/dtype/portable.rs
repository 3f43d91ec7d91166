//! Converts rows one value at a time, on any processor. Every stored type widens to float32 exactly.

use half::{bf16, f16};

use super::{BFLOAT16_MAX, Dtype, FLOAT8_LIMIT, FLOAT16_MAX};

pub fn convert(stored: Dtype, row: &[u8], target: Dtype, out: &mut [u8], reached: impl Fn(&u8)) {
    row.iter().step_by(64).for_each(reached);
    let narrow = || row.as_chunks().0.iter().copied();
    match stored {
        Dtype::Float32 => {
            put(row.as_chunks().0.iter().copied().map(f32::from_le_bytes), target, out)
        }
        Dtype::Float16 => put(narrow().map(|it| f16::from_le_bytes(it).to_f32()), target, out),
        Dtype::Bfloat16 => {
            put(narrow().map(|[low, high]| f32::from_le_bytes([0, 0, low, high])), target, out)
        }
        Dtype::Float8 => put(row.iter().map(|&bits| float8_value(bits)), target, out),
        Dtype::Int32 | Dtype::Int64 => unreachable!("{stored} is never converted"),
    }
}

fn put(values: impl Iterator<Item = f32>, target: Dtype, out: &mut [u8]) {
    match target {
        Dtype::Float32 => fill(out, values.map(f32::to_le_bytes)),
        Dtype::Float16 => {
            fill(out, values.map(|it| f16::from_f32(within(it, FLOAT16_MAX)).to_le_bytes()))
        }
        Dtype::Bfloat16 => {
            fill(out, values.map(|it| bf16::from_f32(within(it, BFLOAT16_MAX)).to_le_bytes()))
        }
        Dtype::Float8 => fill(out, values.map(|it| [float8_bits(it)])),
        Dtype::Int32 | Dtype::Int64 => unreachable!("nothing is converted to {target}"),
    }
}

/// Clamps a finite value to `±most`.
fn within(value: f32, most: f32) -> f32 {
    if value.is_finite() { value.clamp(-most, most) } else { value }
}

fn fill<const BYTES: usize>(out: &mut [u8], values: impl Iterator<Item = [u8; BYTES]>) {
    out.as_chunks_mut().0.iter_mut().zip(values).for_each(|(out, value)| *out = value);
}

/// The value of an 8-bit float. In a float16, the same exponent and fraction mean 256 times less.
pub fn float8_value(bits: u8) -> f32 {
    let size = match bits & 0x7f {
        size @ ..=FLOAT8_LIMIT => f16::from_bits(u16::from(size) << 7).to_f32() * 256.0,
        _ => f32::from_bits(0x7ff0_0000),
    };
    f32::from_bits(u32::from(bits >> 7) << 31 | size.to_bits())
}

/// Converts to an 8-bit float, and lets the processor's own addition do the rounding.
///
/// Take the power of two that is 2^20 times the value's own. Float32s near it are as far apart as 8-bit
/// floats near the value are. So adding that power rounds the value to an 8-bit float, and the sum's
/// lowest bits say how many such steps it is: 8 to 16, or fewer for a subnormal result.
pub fn float8_bits(value: f32) -> u8 {
    const LEAST_EXPONENT: u32 = 127 - 6;
    let size = value.abs().min(448.0);
    let exponent = (size.to_bits() >> 23).max(LEAST_EXPONENT);
    let spaces = (size + f32::from_bits((exponent + 20) << 23)).to_bits() & 0xff;
    let magnitude = (8 * (exponent - LEAST_EXPONENT) + spaces) as u8;
    u8::from(value.is_sign_negative()) << 7
        | if value.is_nan() { FLOAT8_LIMIT + 1 } else { magnitude }
}
