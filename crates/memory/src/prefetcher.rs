//! Brings many scattered cache lines into the cache at once.
//!
//! A random access to a large array misses the TLB. Even a prefetch then stays in the processor's
//! reorder buffer until the page has been found. That buffer holds a few hundred instructions, so the
//! more instructions lie between two accesses, the fewer misses overlap. With a hundred instructions
//! between them a line takes about 50 ns, and in a loop that does nothing else it takes 7. So
//! [`prefetch_all`] collects addresses from code of any length, and then fetches them in such a loop.

use std::marker::PhantomData;
use std::mem::MaybeUninit;

use crate::copy::{LINE_BYTES, prefetch, touch};

/// This many lines are fetched together.
const BURST: usize = 256;
/// The most lines that can be asked for at once.
const MOST_LINES: usize = 16;
/// The processor drops prefetches when too many are waiting. So the loop also reads each line, this
/// many lines after prefetching it. That keeps it from running further ahead, and fetches what was dropped all the same.
const IN_FLIGHT: usize = 32;

/// Collects the values, alive for `'a`, whose cache lines [`prefetch_all`] is to fetch.
pub struct Prefetcher<'p, 'a> {
    /// The first `count` are set. That is less than [`BURST`].
    addresses: &'p mut [MaybeUninit<*const u8>; BURST + MOST_LINES],
    count: usize,
    values: PhantomData<fn(&'a u8)>,
}

impl<'a> Prefetcher<'_, 'a> {
    /// Asks for the cache line in which a value begins, if there is a value.
    #[inline(always)]
    pub fn add<T>(&mut self, value: Option<&'a T>) {
        const { assert!(size_of::<T>() > 0) };
        let address = value.map_or(std::ptr::null(), std::ptr::from_ref);
        self.addresses[self.count % BURST].write(address.cast());
        self.advance(value.is_some().into());
    }

    /// Asks for the lines that hold some bytes, or for the first `MOST` of them. It does not branch on how many they are.
    #[inline(always)]
    pub fn add_lines<const MOST: usize>(&mut self, bytes: &'a [u8]) {
        const { assert!(MOST <= MOST_LINES) };
        let (start, before) = (bytes.as_ptr(), bytes.as_ptr().addr() % LINE_BYTES);
        let own = &mut self.addresses[self.count % BURST..][..MOST];
        for (line, address) in own.iter_mut().enumerate() {
            address.write(start.wrapping_sub(before).wrapping_add(line * LINE_BYTES));
        }
        own[0].write(start);
        let lines = (before + bytes.len()).div_ceil(LINE_BYTES).min(MOST);
        self.advance(lines * usize::from(!bytes.is_empty()));
    }

    #[inline(always)]
    fn advance(&mut self, count: usize) {
        self.count += count;
        if self.count >= BURST {
            self.fetch();
        }
    }

    /// Asks for the lines in which the first and the last of some values begin.
    #[inline(always)]
    pub fn add_ends<T>(&mut self, values: &'a [T]) {
        self.add(values.first());
        self.add(values.last());
    }

    #[inline(always)]
    fn fetch(&mut self) {
        let addresses = &self.addresses[..std::mem::take(&mut self.count)];
        // SAFETY: each has been set, to a byte of a value which is borrowed for longer than this lives.
        unsafe { fetch(std::slice::from_raw_parts(addresses.as_ptr().cast(), addresses.len())) }
    }
}

/// Calls `ask` with each item, and returns once the lines that it asked for are in the cache.
///
/// Give it a few hundred items at a time, so that their lines are still there when they are used.
#[inline(always)]
pub fn prefetch_all<'a, T>(
    items: impl IntoIterator<Item = T>,
    mut ask: impl FnMut(T, &mut Prefetcher<'_, 'a>),
) {
    let addresses = &mut [MaybeUninit::uninit(); _];
    let mut prefetcher = Prefetcher { addresses, count: 0, values: PhantomData };
    for item in items {
        ask(item, &mut prefetcher);
    }
    prefetcher.fetch();
}

/// # Safety
/// A byte must be readable at each address.
#[inline(never)]
unsafe fn fetch(addresses: &[*const u8]) {
    // SAFETY: the caller's promise.
    unsafe { fetch_by(addresses, |&address| [address]) }
}

/// As [`prefetch_all`], for items from which `values` takes only an instruction or two.
#[inline(always)]
pub fn fetch_each<'a, T, V: 'a, const N: usize>(items: &[T], values: impl Fn(&T) -> [&'a V; N]) {
    const { assert!(size_of::<V>() > 0) };
    // SAFETY: each address is that of a value which is borrowed.
    unsafe { fetch_by(items, |item| values(item).map(|it| std::ptr::from_ref(it).cast())) }
}

/// # Safety
/// A byte must be readable at each of an item's `addresses`.
#[inline(always)]
unsafe fn fetch_by<T, const N: usize>(items: &[T], addresses: impl Fn(&T) -> [*const u8; N]) {
    // SAFETY: the caller's promise.
    let wait = |item| addresses(item).into_iter().for_each(|it| unsafe { touch(it) });
    let (first, later) = items.split_at(items.len().min(IN_FLIGHT));
    first.iter().for_each(|item| prefetch(addresses(item)[0]));
    for (item, later) in items.iter().zip(later) {
        prefetch(addresses(later)[0]);
        wait(item);
    }
    items[later.len()..].iter().for_each(wait);
}
