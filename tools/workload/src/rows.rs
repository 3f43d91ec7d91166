//! Feature rows: a pure function of a node's id and the row's version.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::random::Random;

/// What a graph's rows look like, which decides how far they can be packed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RowKind {
    /// Random bits. As float32 they do not compress, but most round to zero in float16 or in 8 bits.
    #[default]
    Bits,
    /// A bell curve with a deviation of 1, like embeddings. They cannot be packed in any type.
    Normal,
    /// Like a standardized table of counts and sums: each column has a usual value, which is not zero, and
    /// holds it in some share of the rows. The shares are spread evenly from none to all. Their mean is
    /// halfway between those of two measured tables, which had a third and two thirds (journal/packing.md).
    Tabular,
}

impl RowKind {
    const ALL: [Self; 3] = [Self::Bits, Self::Normal, Self::Tabular];

    /// Fills `row` with little-endian float32.
    #[inline]
    pub fn fill(self, id: i64, version: Version, row: &mut [u8]) {
        if self == Self::Bits {
            return fill_row(id, version, row);
        }
        let mut random = Random::new(version.0, id as u64);
        for (column, value) in (1_u64..).zip(row.as_chunks_mut().0) {
            // Multiples of the golden ratio are spread evenly, however few of them there are.
            let share = column.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let is_usual = self == Self::Tabular && random.bits() < share;
            let bits = std::hint::select_unpredictable(is_usual, share, random.bits());
            *value = bell_curve(bits).to_le_bytes();
        }
    }
}

/// The sum of three numbers that are uniform from -1 to 1.
fn bell_curve(bits: u64) -> f32 {
    let sum: i32 = [0, 21, 42].map(|shift| (bits >> shift) as i32 & 0x1f_ffff).iter().sum();
    (sum - (3 << 20)) as f32 / (1 << 20) as f32
}

impl fmt::Display for RowKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Bits => "bits",
            Self::Normal => "normal",
            Self::Tabular => "tabular",
        })
    }
}

impl FromStr for RowKind {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let kind = Self::ALL.into_iter().find(|kind| kind.to_string() == name);
        kind.ok_or_else(|| {
            format!("no kind of rows is called `{name}`: choose bits, normal or tabular")
        })
    }
}

/// Which of a node's rows. Each write has a version of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Version(pub u64);

impl Version {
    /// The row that a node is imported with.
    pub const IMPORTED: Self = Self(0);
}

/// Clears the top bit of two float32 exponents, which leaves them finite and below 2 in size.
const FINITE: u64 = 0xbfff_ffff_bfff_ffff;

/// Fills `row` with little-endian float32. 31 bits in 32 are random, so rows do not compress.
#[inline]
pub fn fill_row(id: i64, version: Version, row: &mut [u8]) {
    let mut random = Random::new(version.0, id as u64);
    let (pairs, rest) = row.as_chunks_mut::<8>();
    for pair in pairs {
        *pair = (random.bits() & FINITE).to_le_bytes();
    }
    rest.copy_from_slice(&(random.bits() & FINITE).to_le_bytes()[..rest.len()]);
}
