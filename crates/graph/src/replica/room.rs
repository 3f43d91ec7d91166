//! The memory that a merge takes, and how it asks for that.
//!
//! A merge loads its new stripes while readers still use the old ones. Most stripes are small, but a
//! list is never split, so the stripe of a node with very many neighbors may be of any size.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use super::Replica;
use crate::disk::folder::Kind;
use crate::lists::stripe::{LOADING_NODE_BYTES, Stripe, StripeLayout, loading_bytes};
use crate::state::ListsState;
use crate::{Epoch, Manifest, StoreError, Time};

/// Grants a merge its room, or says why not.
pub(super) type Grant = Box<dyn Fn(&Arc<MergeRoom>) -> Result<(), String> + Send + Sync>;

/// The memory for the new stripes of one merge. It is dropped when the old stripes are freed, or when
/// the merge fails.
#[derive(Debug)]
pub struct MergeRoom {
    bytes: u64,
    taken: AtomicU64,
}

impl MergeRoom {
    /// The bytes that the merge has allocated.
    pub fn taken(&self) -> u64 {
        self.taken.load(SeqCst).min(self.bytes)
    }

    /// The bytes that it has yet to allocate.
    pub fn pending(&self) -> u64 {
        self.bytes - self.taken()
    }

    pub(super) fn take(&self, bytes: usize) {
        self.taken.fetch_add(bytes as u64, SeqCst);
    }

    pub(super) fn take_all(&self) {
        self.taken.store(self.bytes, SeqCst);
    }
}

impl Replica {
    /// From now on every merge asks `grant` for its memory, which may block. If that gives a reason
    /// to refuse, the merge fails with [`StoreError::NoMemory`].
    pub fn ask_before_merging(
        &mut self,
        grant: impl Fn(&Arc<MergeRoom>) -> Result<(), String> + Send + Sync + 'static,
    ) {
        self.grant = Box::new(grant);
    }

    pub(super) fn room(&self, bytes: u64) -> Result<Arc<MergeRoom>, StoreError> {
        let room = Arc::new(MergeRoom { bytes, taken: 0.into() });
        (self.grant)(&room).map(|()| room).map_err(StoreError::NoMemory)
    }

    /// The memory that merging its largest stripe takes, besides what is [owed](Replica::owed) for the
    /// tails. It leaves out the imported stripes that have had no write, which only a window can change.
    pub fn largest_merge_bytes(&self) -> u64 {
        let state = self.state.load();
        let clock = state.timeline().last().clock;
        state.lists.iter().map(|it| it.largest_merge_bytes(clock)).max().unwrap_or(0)
    }

    /// The same for the disk.
    pub fn largest_merge_disk_bytes(&self) -> u64 {
        let state = self.state.load();
        state.lists.iter().flat_map(ListsState::changing).map(|it| it.bytes).max().unwrap_or(0)
    }
}

impl ListsState {
    fn largest_merge_bytes(&self, clock: Time) -> u64 {
        let bytes = |Stripe { layout, entries, late, past, .. }: &Stripe| {
            let stride = entries.stride_until(clock, layout.width.into());
            entries.count() * loading_bytes(&self.schema, layout.width, stride)
                + late.bytes()
                + u64::from(layout.nodes) * LOADING_NODE_BYTES
                + past.bytes()
        };
        self.changing().map(bytes).max().unwrap_or(0)
    }

    /// The stripes that may come to be merged.
    fn changing(&self) -> impl Iterator<Item = &Stripe> {
        let has_window = self.schema.timed.is_some_and(|it| it.window.is_some());
        let stripes = self.lists.stripes.iter().zip(&*self.filled);
        let changing = stripes.filter(move |(live, filled)| {
            has_window || filled.entries > 0 || live.stripe.epoch() > Epoch::IMPORT
        });
        changing.map(|(live, _)| &*live.stripe)
    }
}

impl Manifest {
    /// An estimate of the memory that merging its largest stripe takes.
    pub fn largest_merge_bytes(&self) -> u64 {
        // The times are interleaved with the neighbors, in a copy about as large as their own file.
        let kinds = Kind::OF_STRIPE.into_iter().chain([Kind::EdgeTimes]);
        let sizes = HashMap::<_, _>::from_iter(self.files.iter().map(|it| (&it.name, it.bytes)));
        let bytes = |layout: &StripeLayout| {
            let files = kinds.clone().filter_map(|kind| sizes.get(&layout.files.of(kind)));
            files.sum::<u64>() + u64::from(layout.nodes) * 2 * 8
        };
        self.layout.stripes().map(|(layout, _)| bytes(layout)).max().unwrap_or(0)
    }

    /// What the copy of one stripe's times takes while it is loaded, beyond the size of an ordinary stripe.
    pub(super) fn interleaving_bytes(&self) -> u64 {
        let times = self.files_of(Kind::EdgeTimes).map(|file| file.bytes).max().unwrap_or(0);
        times.saturating_sub(self.layout.stripe_bytes)
    }
}
