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
        let (members, mut kept) = (&mut self.members, 0);
        for at in 0..self.len.min(N) {
            let number = members[at];
            members[kept % N] = number;
            kept += usize::from(keep(number.into()));
        }
        self.len = kept;
    }

    /// The indices of the items that pass a test.
    #[inline(always)]
    pub fn select<T>(items: &[T], test: impl Fn(&T) -> bool) -> Self {
        Self::below(items.len(), |at| test(&items[at]))
    }

    /// The numbers below `end` that pass a test.
    #[inline(always)]
    pub fn below(end: usize, mut test: impl FnMut(usize) -> bool) -> Self {
        assert!(end <= N);
        let (mut members, mut len) = ([0; N], 0);
        for at in 0..end {
            members[len % N] = at as u16;
            len += usize::from(test(at));
        }
        Self { members, len }
    }

    /// The indices of the items that pass a test, and those of the others.
    #[inline(always)]
    pub fn partition<T>(items: &[T], test: impl Fn(&T) -> bool) -> [Self; 2] {
        assert!(items.len() <= N);
        Self::divide(items.iter().enumerate().map(|(at, item)| (at as u16, test(item))))
    }

    /// Those of its numbers that pass a test, and the others.
    #[inline(always)]
    pub fn split(&self, test: impl Fn(usize) -> bool) -> [Self; 2] {
        Self::divide(self.members().iter().map(|&number| (number, test(number.into()))))
    }

    /// Sorts the numbers below `end` into `K` classes. Those of a further class are left out.
    #[inline(always)]
    pub fn sort<const K: usize>(end: usize, mut class: impl FnMut(usize) -> usize) -> [Self; K] {
        assert!(end <= N);
        let (mut classes, mut all) = ([0; N], std::array::from_fn(|_| Self::default()));
        (0..end).zip(&mut classes).for_each(|(at, own)| *own = class(at) as u8);
        let mut lens = [0; K];
        for (at, &own) in classes[..end].iter().enumerate() {
            for (class, (subset, len)) in (0..).zip(all.iter_mut().zip(&mut lens)) {
                let Self { members, .. } = subset;
                members[*len % N] = at as u16;
                *len += usize::from(own == class);
            }
        }
        all.iter_mut().zip(lens).for_each(|(subset, len)| subset.len = len);
        all
    }

    #[inline(always)]
    fn divide(numbers: impl ExactSizeIterator<Item = (u16, bool)>) -> [Self; 2] {
        let (mut both, mut count, all) = (<[Self; 2]>::default(), 0, numbers.len());
        for (at, (number, passes)) in numbers.enumerate() {
            (both[0].members[count % N], both[1].members[(at - count) % N]) = (number, number);
            count += usize::from(passes);
        }
        (both[0].len, both[1].len) = (count, all - count);
        both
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_of_making_one_agrees_with_a_filter() {
        for (end, divisor) in [(0, 1), (7, 2), (16, 1), (16, 3), (16, 99)] {
            let class = |at: usize| (at + 1) % divisor;
            let wanted = |own| Vec::from_iter((0..end).filter(|&at| class(at) == own));
            let numbers = |subset: &Subset<16>| Vec::from_iter(subset.iter());
            assert_eq!(numbers(&Subset::below(end, |at| class(at) == 0)), wanted(0));
            assert_eq!(Subset::sort(end, class).each_ref().map(numbers), [wanted(0), wanted(1)]);
            let [zeros, mut rest] = Subset::below(end, |_| true).split(|at| class(at) == 0);
            rest.retain(|at| class(at) == 1);
            assert_eq!([&zeros, &rest].map(numbers), [wanted(0), wanted(1)]);
        }
    }
}
