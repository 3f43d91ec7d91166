//! Rows as a client gets them when it asks for 16-bit or 8-bit floats.
//!
//! This works from the definition of a float, with arithmetic, where the service works on bits.

use shoal_types::Dtype;

/// Float32 values as `dtype`: each is rounded to the nearest value, and a tie to the even one.
pub fn rounded(x: Vec<u8>, dtype: Dtype) -> Vec<u8> {
    let values = x.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes));
    match dtype {
        Dtype::Float32 | Dtype::Int32 | Dtype::Int64 => x,
        Dtype::Float16 => values.flat_map(|value| nearest(value, 10).to_le_bytes()).collect(),
        Dtype::Bfloat16 => values.flat_map(|value| nearest(value, 7).to_le_bytes()).collect(),
        Dtype::Float8 => values.map(nearest_in_8_bits).collect(),
    }
}

/// The bits of the nearest `float8_e4m3fn` to the value, once it is clamped to ±448.
fn nearest_in_8_bits(value: f32) -> u8 {
    let sign = u8::from(value.is_sign_negative()) << 7;
    sign | if value.is_nan() { 0x7f } else { number(value.abs().min(448.0), 3, -6) as u8 }
}

/// The bits of the nearest 16-bit float that has this many bits after its binary point. It is finite if the value is.
fn nearest(value: f32, fraction_bits: i32) -> u16 {
    let sign = u16::from(value.is_sign_negative()) << 15;
    let (one, infinity) = (1 << fraction_bits, 0x7fff >> fraction_bits << fraction_bits);
    if value.is_nan() {
        let payload = (value.to_bits() >> (23 - fraction_bits)) as u16 % one;
        return sign | infinity | (one / 2) | payload;
    }
    let least = 2 - (1 << (14 - fraction_bits));
    let most = infinity - u16::from(value.is_finite());
    sign | number(value.abs(), fraction_bits, least).min(most.into()) as u16
}

/// Numbers the non-negative floats of a format in order of size, and returns the number of the one
/// nearest to `size`. `least` is the format's smallest exponent.
fn number(size: f32, fraction_bits: i32, least: i32) -> f64 {
    let (size, one) = (f64::from(size), 1 << fraction_bits);
    // Subnormal values have the same spacing as those with the smallest exponent.
    let exponent = ((size.to_bits() >> 52) as i32 - 1023).clamp(least, 128);
    let spacing = f64::from_bits(((exponent - fraction_bits + 1023) as u64) << 52);
    let steps = (size / spacing).round_ties_even();
    // Floats are numbered in order of size, and there are `one` of them for each exponent.
    f64::from(exponent - least) * f64::from(one) + steps
}

#[cfg(test)]
mod tests {
    use super::*;

    fn converted(from: Dtype, x: &[u8], to: Dtype) -> Vec<u8> {
        let mut out = Vec::new();
        x.chunks(from.bytes() * 77).for_each(|row| from.convert_onto(row, to, &mut out));
        out
    }

    #[test]
    fn known_values() {
        let half = |value| nearest(value, 10);
        let values = [1.0, -2.0, 65504.0, 65520.0, 2f32.powi(-24), 2f32.powi(-25), 2049.0, 2051.0];
        assert_eq!(values.map(half), [0x3c00, 0xc000, 0x7bff, 0x7bff, 1, 0, 0x6800, 0x6802]);
        let values = [1.0, 257.0, 259.0, f32::MAX, f32::NEG_INFINITY, f32::NAN];
        assert_eq!(values.map(|x| nearest(x, 7)), [0x3f80, 0x4380, 0x4382, 0x7f7f, 0xff80, 0x7fc0]);
        let values =
            [1.0, 17.0, 19.0, 448.0, f32::NEG_INFINITY, 2f32.powi(-9), 2f32.powi(-10), f32::NAN];
        assert_eq!(values.map(nearest_in_8_bits), [0x38, 0x58, 0x5a, 0x7e, 0xfe, 1, 0, 0x7f]);
    }

    /// Tries every value of a float32's upper 16 bits, with lower bits on and next to each point at
    /// which the rounding changes.
    #[test]
    fn the_service_rounds_every_kind_of_value_alike() {
        let lower = (0..16u32).flat_map(|at| [0, 1, 0xfff].map(|beside| at << 12 | beside));
        let bits = lower.flat_map(|lower| (0..=0xffff).map(move |upper| upper << 16 | lower));
        let x: Vec<u8> = bits.flat_map(u32::to_le_bytes).collect();
        for dtype in Dtype::FLOATS {
            assert!(converted(Dtype::Float32, &x, dtype) == rounded(x.clone(), dtype), "{dtype}");
        }
    }

    #[test]
    fn a_stored_16_bit_value_widens_exactly_and_is_then_rounded() {
        let x: Vec<u8> = (0..0x7c00).chain(0x8000..0xfc00).flat_map(u16::to_le_bytes).collect();
        for (stored, other) in
            [(Dtype::Float16, Dtype::Bfloat16), (Dtype::Bfloat16, Dtype::Float16)]
        {
            let wide = converted(stored, &x, Dtype::Float32);
            assert!(rounded(wide.clone(), stored) == x);
            assert!(rounded(wide.clone(), Dtype::Float8) == converted(stored, &x, Dtype::Float8));
            assert!(rounded(wide, other) == converted(stored, &x, other));
        }
    }
}
