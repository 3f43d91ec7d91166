//! Feature rows: a pure function of a node's id and the row's version.

use crate::random::Random;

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
