//! How rows pass between a cache and a request.

use shoal_memory::Matrix;

/// A request's rows, as a cache sees them. A *place* is a row of the request, and a *slot* is one of the cache.
///
/// A [`Matrix`] copies each row at once, from or to the rows that are `cached`. A [`Borrower`](crate::Borrower) notes which
/// ones a device is to copy.
pub trait Output {
    /// Rows may be taken from the cache while the result lives.
    fn taking(&self) -> impl Sized {}

    /// Rows may be given to the cache while the result lives.
    fn giving(&self) -> impl Sized {}

    /// Starts to bring in what [`Output::take`] will read.
    fn prefetch_slot(&self, cached: &Matrix, slot: usize);

    /// Starts to bring in the row at a place.
    fn prefetch_place(&self, _place: usize) {}

    /// Fills a place from a slot that the cache says has its row. Returns false if the row must be fetched after all.
    fn take(&self, cached: &Matrix, slot: usize, place: usize) -> bool;

    /// Fills a slot from a place. Returns false if the slot must keep its row.
    fn give(&self, cached: &Matrix, slot: usize, place: usize) -> bool;

    /// Fills a place from the `first` one that has the same row.
    fn repeat(&self, place: usize, first: usize);

    /// As [`Matrix::publish`].
    fn publish(&self) {}
}

impl Output for Matrix<'_> {
    #[inline]
    fn prefetch_slot(&self, cached: &Matrix, slot: usize) {
        cached.prefetch(slot);
    }

    #[inline]
    fn prefetch_place(&self, place: usize) {
        self.prefetch(place);
    }

    #[inline]
    fn take(&self, cached: &Matrix, slot: usize, place: usize) -> bool {
        self.put_from(place, cached, slot);
        true
    }

    #[inline]
    fn give(&self, cached: &Matrix, slot: usize, place: usize) -> bool {
        cached.put_from(slot, self, place);
        cached.publish();
        true
    }

    #[inline]
    fn repeat(&self, place: usize, first: usize) {
        self.put_from(place, self, first);
    }

    #[inline]
    fn publish(&self) {
        Matrix::publish(self);
    }
}
