//! Turns one number of the input into the bytes that a graph stores, whichever kind of input it came from.
//!
//! A value is changed only if the user has asked for that.

use std::fmt;

use half::{bf16, f16};

use crate::{Dtype, float8_bits, float8_value};

/// A float64 of this magnitude or more may be a rounded integer.
const INEXACT_INTEGERS: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;
/// Anything larger would round to more than 448, the largest 8-bit float.
const FLOAT8_OVERFLOW: f64 = 464.0;

/// The changes to values that the user has asked for.
#[derive(Clone, Copy, Default)]
pub struct Casts {
    /// Whether a value may be rounded to the nearest that its type holds. An integer never is, since it may be a code.
    pub round: bool,
    /// The value that takes the place of a null, and of NaN.
    pub fill_nulls: Option<f64>,
    /// Whether to round to 16 bits as earlier releases did, which can miss the nearest value by one
    /// place. An ingest that one of them began must read its input as the same bytes again.
    pub rounds_twice: bool,
    /// Whether to round integers and keep every NaN, as earlier releases did. It has the same purpose.
    pub is_lenient: bool,
}

/// An importer and its workers compare this text, and may be of different releases. No import is lenient.
impl fmt::Debug for Casts {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round, fill_nulls, rounds_twice, is_lenient: _ } = self;
        let mut out = out.debug_struct("Casts");
        out.field("round", round)
            .field("fill_nulls", fill_nulls)
            .field("rounds_twice", rounds_twice)
            .finish()
    }
}

/// One value of a feature or an attribute, as the input gives it.
#[derive(Clone, Copy, Debug)]
pub enum Given<'a> {
    /// No value.
    Null,
    /// An integer, or a boolean.
    Integer(i128),
    /// A float of any width.
    Float(f64),
    /// Text, or the digits of a decimal.
    Text(&'a str),
}

impl Given<'_> {
    /// Up to this magnitude float32 holds every integer, and one whose input has no type for integers may be an amount.
    pub const MOST_AMOUNT: f64 = (1u32 << f32::MANTISSA_DIGITS) as f64;
}

impl fmt::Display for Given<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => out.write_str("null"),
            Self::Integer(value) => write!(out, "{value}"),
            Self::Float(value) if value.abs() >= 1e21 => write!(out, "{value:e}"),
            Self::Float(value) => write!(out, "{value}"),
            Self::Text(text) => out.write_str(text),
        }
    }
}

/// Why a value cannot be stored.
#[derive(Debug)]
pub struct Unfit {
    /// The value, and what is wrong with it.
    pub problem: String,
    /// What to do about it.
    pub remedy: &'static str,
}

impl Casts {
    /// Whether a NaN among floats is replaced.
    pub fn fills_nan(self) -> bool {
        !self.is_lenient && self.fill_nulls.is_some_and(|it| !it.is_nan())
    }

    /// Appends a value as `dtype`, unless that would change it in a way that the user has not asked for.
    pub fn push(self, given: Given<'_>, dtype: Dtype, bytes: &mut Vec<u8>) -> Result<(), Unfit> {
        let refuse = |problem, remedy| Err(Unfit { problem, remedy });
        // The nearest float64, whether that is the very value, and the value itself if it is an integer.
        let (value, is_exact, integer) = match given {
            Given::Integer(it) => match i32::try_from(it) {
                Ok(small) => (small.into(), true, Some(it)),
                Err(_) => (it as f64, it as f64 as i128 == it, Some(it)),
            },
            Given::Float(it) if it.is_nan() && self.fills_nan() => {
                return self.push(Given::Null, dtype, bytes);
            }
            Given::Float(it) => {
                (it, true, (dtype.is_integer() && it.fract() == 0.0).then_some(it as i128))
            }
            Given::Text(text) => match text.trim().parse::<f64>() {
                // That is how NumPy, Polars and Spark write a missing value.
                Ok(it) if it.is_nan() && !self.is_lenient => {
                    let pushed = self.push(Given::Null, dtype, bytes);
                    return pushed.map_err(|it| Unfit { problem: text.trim().into(), ..it });
                }
                Ok(it) => (it, is_printed_as(it, text), integer_in(text.trim())),
                Err(_) => {
                    let remedy =
                        "Encode it as plain numbers, such as -1234.5, or leave the column out";
                    return refuse(format!("{text:?}"), remedy);
                }
            },
            Given::Null => {
                let remedy = match (self.fill_nulls, dtype.is_integer()) {
                    (Some(fill), is_integer) if !is_integer || fill.fract() == 0.0 => {
                        return self.push(Given::Float(fill), dtype, bytes);
                    }
                    (_, true) => "Give an integer for nulls with --fill-nulls",
                    (_, false) => "Give a value for nulls with --fill-nulls",
                };
                return refuse(given.to_string(), remedy);
            }
        };
        let inexact = || format!("{given}, which {dtype} cannot hold exactly");
        if dtype.is_integer() {
            let may_stand_in = value.abs() < INEXACT_INTEGERS
                && (self.round || (is_exact && value.fract() == 0.0));
            let integer = integer.or_else(|| may_stand_in.then(|| value.round_ties_even() as i128));
            let fits = |it: &i64| dtype == Dtype::Int64 || i32::try_from(*it).is_ok();
            let Some(integer) = integer.and_then(|it| it.try_into().ok()).filter(fits) else {
                return refuse(
                    inexact(),
                    "Write it as an integer that fits, or choose another dtype",
                );
            };
            bytes.extend_from_slice(&integer.to_le_bytes()[..dtype.bytes()]);
            return Ok(());
        }
        let stored = self.push_rounded(value, dtype, bytes);
        let has_digits =
            matches!(given, Given::Text(it) if it.contains(|it: char| it.is_ascii_digit()));
        if stored.is_infinite() && (value.is_finite() || has_digits || dtype == Dtype::Float8) {
            let given = if value.is_finite() { format!("{value:e}") } else { given.to_string() };
            return refuse(format!("{given}, which is too large for {dtype}"), "Scale or clip it");
        }
        // Many programs print the amount 301.0 as 301, so text counts only if it is too long for a float32.
        let is_amount = matches!(given, Given::Text(it) if it.contains('.') || value.abs() <= Given::MOST_AMOUNT);
        let is_integer = integer.is_some() && !is_amount && !self.is_lenient;
        match value.is_nan() || (is_exact && stored == value) || (self.round && !is_integer) {
            true => Ok(()),
            false if is_integer => refuse(
                inexact(),
                "Keep codes in a group of int64. If it is an amount, write it as a float and add --round",
            ),
            false => refuse(inexact(), "Allow rounding with --round"),
        }
    }

    /// Appends the value of `dtype` that is nearest to `value`, and returns it. For a value that is too
    /// large for a type of float, it returns an infinity, even if the type has none.
    fn push_rounded(self, value: f64, dtype: Dtype, bytes: &mut Vec<u8>) -> f64 {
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

/// The integer that text such as `12` or `12.00` stands for.
pub fn integer_in(text: &str) -> Option<i128> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    fraction.bytes().all(|digit| digit == b'0').then(|| whole.parse().ok())?
}

/// Whether `text`, which was parsed as `value`, is what printing `value` gives at some precision. If it
/// is not, then parsing has dropped digits, as it does from 9007199254740993 and from 1e-400.
fn is_printed_as(value: f64, text: &str) -> bool {
    /// The digits without the zeros at either end, with which a decimal type or Java pads a number.
    fn digits(text: &str) -> impl Iterator<Item = u8> {
        let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
        mantissa.trim_matches(|it| !matches!(it, '1'..='9')).bytes().filter(u8::is_ascii_digit)
    }
    let count = digits(text).count();
    if value == 0.0 || count <= f64::DIGITS as usize {
        return value != 0.0 || count == 0;
    }
    let prints = [format!("{value:e}"), format!("{value:.*e}", count.min(u16::MAX.into()) - 1)];
    prints.iter().any(|print| digits(print).eq(digits(text)))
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
