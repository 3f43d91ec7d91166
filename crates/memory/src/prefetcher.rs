//! Brings many scattered cache lines into the cache at once.
//!
//! A random access to a large array misses the TLB. Even a prefetch then stays in the processor's
//! reorder buffer until the page has been found. That buffer holds a few hundred instructions, so the
//! more instructions lie between two accesses, the fewer misses overlap. With a hundred instructions
//! between them a line takes about 50 ns, and in a loop that does nothing else it takes 7. So
//! [`prefetch_all`] collects addresses from code of any length, and then fetches them in such a loop.

use std::marker::PhantomData;

use crate::copy::{prefetch, touch};

/// This many lines are fetched together.
const BURST: usize = 256;
/// The processor drops prefetches when too many are waiting. So the loop also reads each line, this
/// many lines after prefetching it, and that keeps it from running further ahead.
const IN_FLIGHT: usize = 32;

/// Collects the values, alive for `'a`, whose cache lines [`prefetch_all`] is to fetch.
pub struct Prefetcher<'p, 'a> {
    addresses: &'p mut [*const u8; BURST],
    count: usize,
    values: PhantomData<fn(&'a u8)>,
}

impl<'a> Prefetcher<'_, 'a> {
    /// Asks for the cache line in which a value begins, if there is a value.
    #[inline(always)]
    pub fn add<T>(&mut self, value: Option<&'a T>) {
        const { assert!(size_of::<T>() > 0) };
        let address = value.map_or(std::ptr::null(), std::ptr::from_ref);
        self.addresses[self.count % BURST] = address.cast();
        self.count += usize::from(value.is_some());
        if self.count == BURST {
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
        // SAFETY: each address is that of a value which is borrowed for longer than this lives.
        unsafe { fetch(&self.addresses[..std::mem::take(&mut self.count)]) }
    }
}

/// Calls `ask` with each item, and returns once the lines that it asked for are in the cache, or for
/// the last few, on their way.
///
/// Give it a few hundred items at a time, so that their lines are still there when they are used.
#[inline(always)]
pub fn prefetch_all<'a, T>(
    items: impl IntoIterator<Item = T>,
    mut ask: impl FnMut(T, &mut Prefetcher<'_, 'a>),
) {
    let addresses = &mut [std::ptr::null(); BURST];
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
    let (first, later) = addresses.split_at(addresses.len().min(IN_FLIGHT));
    first.iter().for_each(|&address| prefetch(address));
    for (&address, &later) in addresses.iter().zip(later) {
        prefetch(later);
        // SAFETY: the caller's promise.
        unsafe { touch(address) };
    }
}
