//! Numbers in as few bytes as the largest of them needs.

use serde::{Deserialize, Serialize};

const LINE_BYTES: usize = 64;

/// The bytes of each number.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Width(usize);

impl Width {
    /// The width for the numbers below `end`.
    pub const fn below(end: u64) -> Self {
        Self::up_to(end.saturating_sub(1))
    }

    /// The width for the numbers up to and including `most`.
    pub const fn up_to(most: u64) -> Self {
        Self((most | 1).ilog2() as usize / 8 + 1)
    }

    /// There must be from one to eight.
    pub fn of_bytes(bytes: usize) -> Self {
        Self(bytes)
    }

    pub fn bytes(self) -> usize {
        self.0
    }

    /// Appends a number. This needs eight bytes of capacity, whatever the width.
    #[inline]
    pub fn push(self, out: &mut Vec<u8>, number: u64) {
        let end = out.len() + self.0;
        out.extend_from_slice(&number.to_le_bytes());
        out.truncate(end);
    }

    /// The number that begins at byte `at`.
    #[inline]
    pub fn read(self, bytes: &[u8], at: usize) -> u64 {
        match bytes[at..].first_chunk() {
            Some(word) => u64::from_le_bytes(*word) & u64::MAX >> (64 - 8 * self.0),
            None => bytes[at..][..self.0].iter().rfold(0, |word, &it| word << 8 | u64::from(it)),
        }
    }

    #[inline]
    pub fn numbers(self, bytes: &[u8]) -> impl ExactSizeIterator<Item = u64> {
        (0..bytes.len() / self.0).map(move |at| self.read(bytes, at * self.0))
    }

    #[inline]
    pub fn pack(self, numbers: impl ExactSizeIterator<Item = u64>) -> Vec<u8> {
        let end = numbers.len() * self.0;
        let mut bytes = vec![0; end + size_of::<u64>()];
        for (at, number) in numbers.enumerate() {
            bytes[at * self.0..][..size_of::<u64>()].copy_from_slice(&number.to_le_bytes());
        }
        bytes.truncate(end);
        bytes
    }
}

/// A number as bytes that sort as it does.
#[inline]
pub(crate) fn sortable(number: i64) -> [u8; 8] {
    (number ^ i64::MIN).to_be_bytes()
}

/// Takes a [`sortable`] number from the front of a record.
#[inline]
pub(crate) fn take_sortable(record: &mut &[u8]) -> i64 {
    let (number, rest) = record.split_first_chunk().expect("the record has the field");
    *record = rest;
    i64::from_be_bytes(*number) ^ i64::MIN
}

/// A queue of numbers from each of many senders. The receiver knows which sender each of its numbers comes
/// from, and takes them in the order in which they were sent. So no number needs a key.
pub(crate) struct Inbox {
    width: Width,
    /// Each sender's numbers, and how many of their bytes have been taken.
    queues: Vec<(Vec<u8>, usize)>,
}

impl Inbox {
    pub fn new(width: Width, senders: usize) -> Self {
        Self { width, queues: vec![(Vec::new(), 0); senders] }
    }

    pub fn add(&mut self, sender: u32, bytes: &[u8]) {
        self.queues[sender as usize].0.extend_from_slice(bytes);
    }

    /// The next number from a sender, unless all have been taken.
    #[inline]
    pub fn take(&mut self, sender: usize) -> Option<u64> {
        let (bytes, taken) = &mut self.queues[sender];
        let at = std::mem::replace(taken, *taken + self.width.0);
        // There are too many queues for the processor to see that each is read in order.
        shoal_memory::prefetch(bytes.as_ptr().wrapping_add(at + LINE_BYTES));
        (at < bytes.len()).then(|| self.width.read(bytes, at))
    }
}
