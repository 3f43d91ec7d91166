//! Numbers of nodes, in as few bytes as the graph's size allows. A graph may have more than 32 bits can count.

/// A node's position among all nodes, by type and then by id.
pub(crate) type Rank = usize;

/// How many bytes each number of some range takes.
#[derive(Clone, Copy)]
pub(crate) struct Width(usize);

impl Width {
    /// For the numbers up to and including `most`.
    pub fn of(most: usize) -> Self {
        Self(most.max(1).ilog2() as usize / 8 + 1)
    }

    pub fn bytes(self) -> usize {
        self.0
    }

    #[inline]
    pub fn put(self, number: usize, out: &mut Vec<u8>) {
        out.extend(number.to_le_bytes().into_iter().take(self.0));
    }

    /// The number that `bytes` begins with.
    #[inline]
    pub fn take(self, bytes: &[u8]) -> usize {
        match bytes.first_chunk() {
            Some(word) => usize::from_le_bytes(*word) & usize::MAX >> (64 - 8 * self.0),
            None => bytes[..self.0].iter().rfold(0, |word, &byte| word << 8 | usize::from(byte)),
        }
    }

    /// All the numbers in `bytes`.
    #[inline]
    pub fn all(self, bytes: &[u8]) -> impl ExactSizeIterator<Item = usize> {
        (0..bytes.len() / self.0).map(move |at| self.take(&bytes[at * self.0..]))
    }
}

/// An array of such numbers.
pub(crate) struct Numbers {
    pub width: Width,
    pub bytes: Vec<u8>,
}

impl Numbers {
    pub fn zeros(count: usize, width: Width) -> Self {
        Self { width, bytes: vec![0; count * width.0] }
    }

    pub fn len(&self) -> usize {
        self.bytes.len() / self.width.0
    }

    #[inline]
    pub fn get(&self, at: usize) -> usize {
        self.width.take(&self.bytes[at * self.width.0..])
    }

    #[inline]
    pub fn set(&mut self, at: usize, number: usize) {
        let bytes = &mut self.bytes[at * self.width.0..][..self.width.0];
        bytes.iter_mut().zip(number.to_le_bytes()).for_each(|(byte, new)| *byte = new);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = usize> {
        self.width.all(&self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_around_each_power_of_two_come_back() {
        for numbers in [8, 24, 32, 40].map(|bits| (1 << bits) - 5..=1 << bits) {
            let width = Width::of(*numbers.end());
            let (mut array, mut bytes) = (Numbers::zeros(6, width), Vec::new());
            for (at, number) in numbers.clone().enumerate() {
                array.set(at, number);
                width.put(number, &mut bytes);
            }
            assert!(array.iter().eq(numbers) && array.bytes == bytes);
        }
    }
}
