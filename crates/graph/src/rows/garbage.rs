//! Decides when the memory and files that readers may still be using can be freed.
//!
//! Readers find rows through the [index](super::index), without a lock. Time is divided into
//! *generations*, and a reader takes a reference to the current one before it looks in the index.
//! Whoever takes a frame, a page of versions or a file out of the index adds it to the garbage,
//! and later starts a new generation. A reader of the new generation cannot find that garbage. So it is
//! freed once no reader of its own or an earlier generation is left.
//!
//! A generation also says which epochs its readers may ask for. So the oldest one that is still
//! referred to tells compaction which versions it must keep.
//!
//! The `unsafe` call here and the one in [`lease`](super::lease) rest on that rule, and on one more:
//! within `rows`, a frame leaves the index only by being put in the garbage, once.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::sync::Arc;

use arc_swap::ArcSwap;

use super::file::RowFile;
use super::files::Files;
use super::heap::{Heap, Page};
use crate::Epoch;
use crate::machine::{Frame, Frames};
use crate::retention::Retention;

/// The current generation, which any thread may enter. Only [`Garbage`] starts a new one.
pub(super) struct Generation(ArcSwap<Retention>);

impl Generation {
    pub fn new(kept: Retention) -> Self {
        Self(ArcSwap::from_pointee(kept))
    }

    /// The epochs that may be read. While the caller holds this, nothing that it finds in the index is freed.
    pub fn enter(&self) -> Arc<Retention> {
        self.0.load_full()
    }
}

/// What was taken out of the index during one generation.
#[derive(Default)]
struct Removed {
    frames: Vec<Frame>,
    pages: Vec<Page>,
    files: Vec<Arc<RowFile>>,
}

/// Everything that has been taken out of the index and not yet freed.
pub(super) struct Garbage {
    current: Removed,
    /// These are the earlier generations, oldest first, each with what waits for its readers to finish.
    retired: VecDeque<(Arc<Retention>, Removed)>,
    readable: Retention,
    /// The room of all the pages that have ever been added, and of those that have been freed. They are
    /// freed in the order in which they were added.
    added_records: u64,
    freed_records: u64,
}

impl Garbage {
    pub fn new(readable: Retention) -> Self {
        let (current, retired) = Default::default();
        Self { current, retired, readable, added_records: 0, freed_records: 0 }
    }

    pub fn add_frame(&mut self, frame: Frame) {
        self.current.frames.push(frame);
    }

    pub fn add_page(&mut self, page: Page) {
        self.added_records += u64::from(page.room);
        self.current.pages.push(page);
    }

    pub fn add_files(&mut self, files: Vec<Arc<RowFile>>) {
        self.current.files.extend(files);
    }

    /// How many frames are waiting to be freed.
    pub fn frames(&self) -> u32 {
        let all = self.retired.iter().map(|(_, removed)| removed).chain([&self.current]);
        all.map(|removed| removed.frames.len() as u32).sum()
    }

    /// How many of the index's records have ever been added.
    pub fn added_records(&self) -> u64 {
        self.added_records
    }

    /// Whether the first so many of those have been freed.
    pub fn has_freed(&self, records: u64) -> bool {
        self.freed_records >= records
    }

    /// The epochs that any reader may be reading. Versions that none of them needs can be dropped.
    pub fn readable(&self) -> &Retention {
        &self.readable
    }

    /// Lets new readers ask only for the epochs that are `wanted`, and for those from `saved` on, which
    /// is the last checkpoint's.
    pub fn expire(&mut self, generation: &Generation, wanted: &Retention, saved: Epoch) {
        let kept = generation.0.load().narrowed(wanted, saved);
        if kept != **generation.0.load() {
            self.start_generation(generation, kept);
        }
    }

    /// Frees what no reader can reach any more. The arguments must all belong to the same row store as
    /// this garbage.
    pub fn free(
        &mut self,
        generation: &Generation,
        frames: &Frames,
        heap: &mut Heap,
        files: &Files,
    ) {
        let current = &self.current;
        if !(current.frames.is_empty() && current.pages.is_empty() && current.files.is_empty()) {
            self.start_generation(generation, Retention::clone(&generation.0.load()));
        }
        while self.retired.front_mut().is_some_and(|(it, _)| Arc::get_mut(it).is_some()) {
            let (_, removed) = self.retired.pop_front().expect("it has a front");
            // SAFETY: these frames left the index before their generation ended, and the readers of that
            // generation and of all earlier ones have finished.
            unsafe { frames.free(&removed.frames) };
            self.freed_records +=
                removed.pages.iter().map(|page| u64::from(page.room)).sum::<u64>();
            removed.pages.into_iter().for_each(|page| heap.free(page));
            files.withdraw(&removed.files);
        }
        self.readable = match self.retired.front() {
            Some((oldest, _)) => Retention::clone(oldest),
            None => Retention::clone(&generation.0.load()),
        };
    }

    fn start_generation(&mut self, generation: &Generation, kept: Retention) {
        let ended = generation.0.swap(Arc::new(kept));
        self.retired.push_back((ended, std::mem::take(&mut self.current)));
    }
}
