//! Random numbers with random access: an independent stream for any key, and shuffles that need no
//! table.

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
const ODD: [u64; 3] = [0xff51_afd7_ed55_8ccd, 0xc4ce_b9fe_1a85_ec53, 0xd6e8_feb8_6659_fd93];
const INVERSE: [u64; 3] = [inverse(ODD[0]), inverse(ODD[1]), inverse(ODD[2])];

/// The inverse modulo 2^64, by Newton's method, which doubles the right bits at each step.
const fn inverse(odd: u64) -> u64 {
    let (mut x, mut step) = (odd, 0);
    while step < 5 {
        x = x.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(x)));
        step += 1;
    }
    x
}

/// MurmurHash3's finaliser. It differs from the draw's on purpose, so that the two cannot correlate.
#[inline]
fn avalanche(mut x: u64) -> u64 {
    x = (x ^ (x >> 33)).wrapping_mul(ODD[0]);
    x = (x ^ (x >> 33)).wrapping_mul(ODD[1]);
    x ^ (x >> 33)
}

/// Derives a key from `key` and `number`. Different numbers give unrelated keys.
#[inline]
pub fn derive(key: u64, number: u64) -> u64 {
    avalanche(avalanche(key.wrapping_add(GOLDEN)) ^ number)
}

/// A stream of random numbers.
#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    /// The stream with this `number` among those derived from `key`.
    #[inline]
    pub fn new(key: u64, number: u64) -> Self {
        Self(derive(key, number))
    }

    /// 64 random bits.
    #[inline]
    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN);
        avalanche(self.0)
    }

    /// Uniform in `0..bound`.
    #[inline]
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    /// Uniform in `[0, 1)`.
    #[inline]
    pub fn unit(&mut self) -> f64 {
        (self.bits() >> 11) as i64 as f64 / (1u64 << 53) as f64
    }
}

/// A shuffle of `0..len` that gives any one element, or its place, in constant time.
///
/// It scrambles the next power of two, again and again until the result is in range.
#[derive(Clone, Debug)]
pub struct Shuffle {
    len: u64,
    mask: u64,
    /// At least half of the bits, so that `x ^ x >> shift` is its own inverse.
    shift: u32,
    keys: [u64; 3],
}

impl Shuffle {
    /// The shuffle that `key` chooses. `len` is at most 2^63.
    pub fn new(len: u64, key: u64) -> Self {
        let bits = len.max(2).next_power_of_two().trailing_zeros();
        let keys = [0, 1, 2].map(|round| derive(key, round));
        Self { len, mask: (1 << bits) - 1, shift: bits.div_ceil(2), keys }
    }

    /// The element at `place`, which is below `len`.
    #[inline]
    pub fn at(&self, place: u64) -> u64 {
        self.walk(place, |mut x| {
            for (key, odd) in self.keys.into_iter().zip(ODD) {
                x = x.wrapping_add(key).wrapping_mul(odd) & self.mask;
                x ^= x >> self.shift;
            }
            x
        })
    }

    /// The inverse of [`Shuffle::at`].
    #[inline]
    pub fn place_of(&self, element: u64) -> u64 {
        self.walk(element, |mut x| {
            for (key, inverse) in self.keys.into_iter().zip(INVERSE).rev() {
                x ^= x >> self.shift;
                x = x.wrapping_mul(inverse).wrapping_sub(key) & self.mask;
            }
            x
        })
    }

    /// Ends because `step` is a bijection, whose cycle returns to `start` at the latest.
    #[inline]
    fn walk(&self, start: u64, step: impl Fn(u64) -> u64) -> u64 {
        assert!(start < self.len, "{start} is outside a shuffle of {}", self.len);
        let mut x = step(start);
        while x >= self.len {
            x = step(x);
        }
        x
    }
}
