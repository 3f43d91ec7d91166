//! Picking out some items of a block, for a later pass over those alone.

/// Some of the numbers below `N`, in the order in which they were added.
///
/// It is built without branches, for conditions that are as good as random. A mispredicted branch would
/// throw away the cache misses that had been started behind it.
#[derive(Clone)]
pub struct Subset<const N: usize> {
    members: [u16; N],
    len: usize,
}

impl<const N: usize> Default for Subset<N> {
    #[inline(always)]
    fn default() -> Self {
        Self { members: [0; N], len: 0 }
    }
}

impl<const N: usize> Subset<N> {
    /// Adds a number if it is `wanted`. Each may be offered once.
    #[inline(always)]
    pub fn add_if(&mut self, wanted: bool, number: usize) {
        self.members[self.len] = number as u16;
        self.len += usize::from(wanted);
    }

    /// Keeps only the numbers for which `keep` returns true.
    #[inline(always)]
    pub fn retain(&mut self, mut keep: impl FnMut(usize) -> bool) {
        let (members, mut kept) = (&mut self.members[..self.len], 0);
        for at in 0..members.len() {
            let number = members[at];
            members[kept] = number;
            kept += usize::from(keep(number.into()));
        }
        self.len = kept;
    }

    /// The indices of the items that pass a test, and those of the others.
    #[inline(always)]
    pub fn partition<T>(items: &[T], test: impl Fn(&T) -> bool) -> [Self; 2] {
        let ([mut passed, mut failed], mut count) = ([[0; N]; 2], 0);
        for (at, item) in items.iter().enumerate() {
            (passed[count], failed[at - count]) = (at as u16, at as u16);
            count += usize::from(test(item));
        }
        [Self { members: passed, len: count }, Self { members: failed, len: items.len() - count }]
    }

    /// Whether it has no number.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Its numbers, as they are kept.
    #[inline(always)]
    pub fn members(&self) -> &[u16] {
        &self.members[..self.len]
    }

    /// Its numbers.
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = usize> + Clone {
        self.members[..self.len].iter().map(|&number| number.into())
    }
}
