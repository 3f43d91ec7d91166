//! Takes what has been erased out of the files.
//!
//! An erasure hides its nodes at once. A *purge* then goes through the files, in steps like any other work. It is for
//! the erasures up to one epoch, its *target*, which stays the same until it ends. So it ends however often later
//! ones come, and the next purge is for all of those together.
//!
//! It first has the stripes merged and the nodes saved, after which the log no longer has the erased edges. It then checks
//! the other files, oldest first, and writes again those that need it. Other work may copy from a file that it has not
//! reached, but only into a newer one. No file is changed where it lies.

use std::path::Path;

use crate::disk::folder::{FileSetName, Kind};
use crate::disk::layout::Purge;
use crate::replica::pending::Pending;
use crate::replica::saver::{Pacer, Saver};
use crate::{Checkpoint, Epoch, FileEntry, Manifest, Replica, StoreError, Work};

/// How a purge deals with a kind of file.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cure {
    /// It has only integer ids, places, counts and times, which an erasure leaves.
    Needless,
    /// A merge of its stripe writes it again, or deletes it along with the last.
    Merge,
    /// The same for a save of the nodes.
    SaveNodes,
    /// The same for a merge of the archive.
    MergeStrings,
    /// It is written again whenever its segment is.
    WithSegment,
    /// The purge itself checks it.
    Rows,
    Segment,
    Waited,
}

impl Cure {
    /// A new kind of file must be named here.
    pub fn of(kind: Kind) -> Self {
        match kind {
            Kind::Rows | Kind::Versions | Kind::Sealed => Self::Rows,
            Kind::Segment => Self::Segment,
            Kind::Sums => Self::WithSegment,
            Kind::Waited => Self::Waited,
            Kind::Strings | Kind::NewStrings => Self::MergeStrings,
            Kind::Ahead | Kind::Waiting | Kind::Holes => Self::SaveNodes,
            Kind::Log
            | Kind::Neighbors
            | Kind::Members
            | Kind::EdgeData
            | Kind::LateMarks
            | Kind::LateTimes => Self::Merge,
            Kind::Starts
            | Kind::EdgeTimes
            | Kind::PastStarts
            | Kind::PastDegrees
            | Kind::Runs
            | Kind::Tally
            | Kind::SealedSlots
            | Kind::SealedSteps
            | Kind::SealedFirsts
            | Kind::SealedEnds
            | Kind::Ids
            | Kind::Directory
            | Kind::Slots
            | Kind::Names
            | Kind::Freed
            | Kind::ImportedCreated
            | Kind::Created
            | Kind::CreatedSooner
            | Kind::Timeline
            | Kind::RowTimes
            | Kind::Dates
            | Kind::Former
            | Kind::Erased => Self::Needless,
        }
    }

    fn of_file(file: &FileEntry) -> Self {
        Kind::of(&file.name).map_or(Self::Needless, Self::of)
    }
}

impl Manifest {
    /// Its files hold nothing that was erased by this epoch.
    pub fn purged(&self) -> Epoch {
        self.layout.purge.as_ref().map(|it| it.done).unwrap_or_default()
    }

    /// The files that the next step of the purge checks, and whether they are the last. They make about one full file of rows.
    fn next_to_purge(&self) -> (Vec<&FileEntry>, bool) {
        let Some(Purge { next, made, .. }) = &self.layout.purge else { return (Vec::new(), true) };
        let is_left = |it: &&FileEntry| {
            matches!(Cure::of_file(it), Cure::Rows | Cure::Segment | Cure::Waited)
                && !it.set().is_before(*next)
                && made.binary_search(&it.set().serial).is_err()
        };
        let mut left = Vec::from_iter(self.files.iter().filter(is_left));
        left.sort_by_cached_key(|it| (it.set().epoch, it.set().serial));
        let (mut room, mut taken) = (crate::rows::file_bytes(self.bytes()), 0);
        for set in left.chunk_by(|a, b| !a.set().is_before(b.set())) {
            if room > 0 {
                (room, taken) =
                    (room.saturating_sub(set.iter().map(|it| it.bytes).sum()), taken + set.len());
            }
        }
        let are_last = left.split_off(taken).is_empty();
        (left, are_last)
    }

    /// The most that the next step of the purge writes.
    pub(in crate::replica) fn next_purge_bytes(&self) -> u64 {
        self.next_to_purge().0.iter().map(|it| it.bytes).sum()
    }

    /// Whether a purge is waiting for files of the log to be deleted. A later file must then not absorb them.
    pub(in crate::replica) fn is_purging_log(&self) -> bool {
        self.layout
            .purge
            .as_ref()
            .is_some_and(|it| it.done < it.target && self.layout.oldest().epoch < it.begun)
    }

    /// The other work that the running purge needs first.
    fn before_purging(&self, target: Epoch) -> Option<Work> {
        let begun = self.layout.purge.as_ref().map_or(target, |it| it.begun.max(target));
        let stripe = self.layout.lists.iter().find_map(|(table, lists)| {
            let (stripe, _) = lists.stripes.iter().find(|it| it.1.epoch < begun)?;
            Some(Work::Stripes { table, slot: stripe.first })
        });
        let has_older =
            |cure| self.files.iter().any(|it| Cure::of_file(it) == cure && it.set().epoch < target);
        stripe
            .or((self.layout.oldest().epoch < begun || has_older(Cure::SaveNodes))
                .then_some(Work::Nodes))
            .or(has_older(Cure::MergeStrings).then_some(Work::Strings))
    }
}

impl Checkpoint {
    /// As [`Manifest::purged`], for all of its folder. That may still have replaced files, for their readers or for a peer.
    pub fn purged_folder(&self) -> std::io::Result<Epoch> {
        let Some(Purge { done, ended, .. }) = &self.manifest().layout.purge else {
            return Ok(Epoch(0));
        };
        let named = foldhash::HashSet::from_iter(self.manifest().files.iter().map(|it| &*it.name));
        for file in std::fs::read_dir(self.dir())? {
            let name = file?.file_name();
            let name = crate::disk::companions::main_name(&name).unwrap_or_default();
            if FileSetName::of_file(name).is_some_and(|it| it.is_before(*ended))
                && !named.contains(name)
            {
                return Ok(Epoch(0));
            }
        }
        // No crash may bring back what has been deleted.
        sync(self.dir()).map(|()| *done)
    }
}

fn sync(dir: &Path) -> std::io::Result<()> {
    std::fs::File::open(dir)?.sync_all()
}

impl Replica {
    /// See [`Manifest::purged`].
    pub fn purged(&self) -> Epoch {
        self.manifest.load().purged()
    }

    /// The next step towards having [purged](Self::purged) an epoch.
    pub fn due_purge(&self, through: Epoch) -> Option<Work> {
        let manifest = self.manifest.load();
        match manifest.layout.purge.as_ref().filter(|it| it.done < it.target) {
            Some(&Purge { target, .. }) => Some(
                manifest
                    .before_purging(target)
                    .map_or(Work::Purge { through: target }, |it| self.by_range(it)),
            ),
            None => (manifest.purged() < through && through <= self.applied())
                .then_some(Work::Purge { through }),
        }
    }

    /// Begins a purge, or checks some more files for it.
    pub(in crate::replica) fn purge(
        &self,
        saver: &mut Saver,
        order: &Pending,
        through: Epoch,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let mut manifest = self.manifest_after(order);
        let mut purge = manifest.layout.purge.clone().unwrap_or_default();
        if purge.done == purge.target && (purge.done.next()..=order.epoch).contains(&through) {
            purge = Purge {
                target: through,
                begun: order.epoch,
                next: FileSetName::default(),
                ..purge
            };
            manifest.layout.purge = Some(purge.clone());
        }
        if purge.done == purge.target || manifest.before_purging(purge.target).is_some() {
            return self.commit(saver, manifest);
        }

        let (files, are_last) = manifest.next_to_purge();
        let (files, first) =
            (Vec::from_iter(files.into_iter().cloned()), saver.next_files().serial);
        let (mut manifest, blanked) =
            self.blank_files(saver, order, (&files, purge.done), manifest, pacer)?;
        let ended = saver.next_files().name();
        files.last().inspect(|it| {
            purge.next = FileSetName { serial: it.set().serial + 1, table: None, ..it.set() }
        });
        purge.made.extend(first + 1..ended.serial);
        if are_last {
            purge = Purge { done: purge.target, made: Vec::new(), ended, ..purge };
        }
        manifest.layout.purge = Some(purge);
        let layout = self.commit_layout(saver, manifest)?;
        self.adopt_blanked(blanked, layout);
        Ok(())
    }
}
