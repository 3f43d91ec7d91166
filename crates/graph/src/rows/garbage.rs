//! Decides when the memory and files that readers may still be using can be freed.
//!
//! Readers find rows through the [index](super::index), without a lock. Time is divided into
//! *generations*, and a reader takes a reference to the current one before it looks in the index.
//! Whoever takes a frame, a page of versions or a file out of the index adds it to the garbage,
//! and later starts a new generation. A reader of the new generation cannot find that garbage. So it is
//! freed once no reader of its own or an earlier generation is left.
//!
//! A generation also says which epochs its readers may ask for, and which sealed steps they know. So the
//! oldest one that is still referred to tells compaction which versions it must keep.
//!
//! The `unsafe` call here and the one in [`lease`](super::lease) rest on that rule, and on one more:
//! within `rows`, a frame leaves the index or a sealed step's table only by being put in the garbage, once.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::sync::Arc;

use arc_swap::ArcSwap;

use super::file::RowFile;
use super::files::Files;
use super::heap::{Heap, Page};
use super::sealed::Sealed;
use super::version::Needs;
use crate::Epoch;
use crate::machine::{Frame, Frames};
use crate::retention::Retention;

/// What the readers of one generation may read.
#[derive(Clone)]
pub(super) struct Terms {
    pub epochs: Retention,
    pub sealed: Arc<Sealed>,
}

impl Terms {
    fn needs(&self) -> Needs {
        Needs { epochs: self.epochs.clone(), sealed: self.sealed.through }
    }
}

/// The current generation, which any thread may enter. Only [`Garbage`] starts a new one.
pub(super) struct Generation(ArcSwap<Terms>);

impl Generation {
    pub fn new(epochs: Retention, sealed: Sealed) -> Self {
        Self(ArcSwap::from_pointee(Terms { epochs, sealed: Arc::new(sealed) }))
    }

    /// What may be read. While the caller holds this, nothing that it finds in the index is freed.
    pub fn enter(&self) -> Arc<Terms> {
        self.0.load_full()
    }
}

/// What was taken out of the index during one generation.
#[derive(Default)]
struct Removed {
    frames: Vec<Frame>,
    /// The frames of sealed rows, which have an arena of their own.
    past_frames: Vec<Frame>,
    pages: Vec<Page>,
    files: Vec<Arc<RowFile>>,
}

/// Everything that has been taken out of the index and not yet freed.
pub(super) struct Garbage {
    current: Removed,
    /// These are the earlier generations, oldest first, each with what waits for its readers to finish.
    retired: VecDeque<(Arc<Terms>, Removed)>,
    needs: Needs,
    /// The room of all the pages that have ever been added, and of those that have been freed. They are
    /// freed in the order in which they were added.
    added_records: u64,
    freed_records: u64,
    /// How many generations have ended.
    ended: u64,
}

impl Garbage {
    pub fn new(epochs: Retention) -> Self {
        let (current, retired) = Default::default();
        let needs = Needs { epochs, sealed: i64::MIN };
        Self { current, retired, needs, added_records: 0, freed_records: 0, ended: 0 }
    }

    pub fn add_frame(&mut self, frame: Frame) {
        self.current.frames.push(frame);
    }

    pub fn add_past_frames(&mut self, frames: Vec<Frame>) {
        self.current.past_frames.extend(frames);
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

    /// Starts a new generation, and returns how many have then ended.
    pub fn end_generation(&mut self, generation: &Generation) -> u64 {
        self.start_generation(generation, Terms::clone(&generation.0.load()));
        self.ended
    }

    /// Whether all the readers of the first so many have finished.
    pub fn has_passed(&self, generations: u64) -> bool {
        self.ended - self.retired.len() as u64 >= generations
    }

    /// The epochs that any reader may be reading. Versions that none of them needs can be dropped.
    pub fn readable(&self) -> &Retention {
        &self.needs.epochs
    }

    pub fn needs(&self) -> &Needs {
        &self.needs
    }

    /// Gives new readers these sealed steps.
    pub fn publish(&mut self, generation: &Generation, sealed: Sealed) {
        let epochs = generation.0.load().epochs.clone();
        self.start_generation(generation, Terms { epochs, sealed: Arc::new(sealed) });
    }

    /// Lets new readers ask only for the epochs that are `wanted`, and for those from `saved` on, which
    /// is the last checkpoint's.
    pub fn expire(&mut self, generation: &Generation, wanted: &Retention, saved: Epoch) {
        let Terms { epochs: last, sealed } = Terms::clone(&generation.0.load());
        let epochs = last.narrowed(wanted, saved);
        if epochs != last {
            self.start_generation(generation, Terms { epochs, sealed });
        }
    }

    /// Frees what no reader can reach any more. The arguments must all belong to the same row store as
    /// this garbage.
    pub fn free(
        &mut self,
        generation: &Generation,
        [frames, past_frames]: [&Frames; 2],
        heap: &mut Heap,
        files: &Files,
    ) {
        let Removed { frames: new, past_frames: old, pages, files: gone } = &self.current;
        if !(new.is_empty() && old.is_empty() && pages.is_empty() && gone.is_empty()) {
            self.end_generation(generation);
        }
        while self.retired.front_mut().is_some_and(|(it, _)| Arc::get_mut(it).is_some()) {
            let (_, removed) = self.retired.pop_front().expect("it has a front");
            // SAFETY: these frames left the index before their generation ended, and the readers of that
            // generation and of all earlier ones have finished.
            unsafe {
                frames.free(&removed.frames);
                past_frames.free(&removed.past_frames);
            }
            self.freed_records +=
                removed.pages.iter().map(|page| u64::from(page.room)).sum::<u64>();
            removed.pages.into_iter().for_each(|page| heap.free(page));
            files.withdraw(&removed.files);
        }
        self.needs = match self.retired.front() {
            Some((oldest, _)) => oldest.needs(),
            None => generation.0.load().needs(),
        };
    }

    fn start_generation(&mut self, generation: &Generation, terms: Terms) {
        let ended = generation.0.swap(Arc::new(terms));
        self.retired.push_back((ended, std::mem::take(&mut self.current)));
        self.ended += 1;
    }
}
