//! A quick test of whether a handle may be among some others.

use crate::Handle;

/// So one handle in this many, or fewer, passes without being a member.
const BITS_PER_MEMBER: usize = 64;

#[derive(Hash)]
pub(crate) struct Sieve {
    words: Vec<u64>,
    shift: u32,
}

impl Sieve {
    /// A sieve with `room` for that many members or more.
    pub fn new(room: usize, members: impl IntoIterator<Item = Handle>) -> Self {
        let bits = (room.max(1) * BITS_PER_MEMBER).next_power_of_two();
        let mut sieve = Self { words: vec![0; bits / 64], shift: u64::BITS - bits.ilog2() };
        members.into_iter().for_each(|it| sieve.add(it));
        sieve
    }

    fn add(&mut self, member: Handle) {
        let bit = self.bit(member);
        self.words[bit / 64] |= 1 << (bit % 64);
    }

    #[inline(always)]
    pub fn passes(&self, handle: Handle) -> bool {
        let bit = self.bit(handle);
        self.words[bit / 64] >> (bit % 64) & 1 == 1
    }

    #[inline(always)]
    fn bit(&self, handle: Handle) -> usize {
        (handle.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> self.shift) as usize
    }
}
