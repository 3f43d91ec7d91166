//! Makes a whole checkpoint out of one that has lost files of which no peer has a copy.
//!
//! Replicas hold the same writes, but divide them into files in different ways. So what a lost file held is
//! looked for in the other replicas' files: the [lists and nodes](lists) and the [archive] first, and then the
//! [rows]. The result holds exactly the writes that the damaged checkpoint held. Without a proof that it is
//! complete, there is no result.

mod archive;
mod guess;
mod lists;
mod log;
mod rows;
mod slots;
mod spans;
mod stripes;

use std::fs;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

pub use self::rows::Unlisted;
use self::rows::Witnesses;
use self::slots::Stranger;
use super::load::load;
use crate::disk::folder::{FileSet, Folder, Kind, next_serial};
use crate::nodes::life::Readable;
use crate::retention::Retention;
use crate::rows::RowSalvage;
use crate::{Damage, Epoch, FileEntry, Manifest, StoreError};

/// How a salvage makes up for a file that is lost.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// It cannot. Every replica has this same file, so it is mended like any other.
    Imported,
    /// Row by row.
    Versions,
    /// See [`lists`].
    Lists,
    /// See [`archive`].
    Archive,
}

fn role(file: &FileEntry) -> Role {
    use Kind::*;
    match Kind::of(&file.name) {
        None | Some(Rows | Ids | Directory) => Role::Imported,
        Some(Versions) => Role::Versions,
        Some(Slots | Names | Timeline | Ahead | RowTimes | Log) => Role::Lists,
        Some(
            Starts | Neighbors | EdgeTimes | EdgeData | LateMarks | LateTimes | Members
            | PastStarts | PastDegrees,
        ) => Role::Lists,
        Some(Strings | NewStrings) => Role::Archive,
    }
}

/// What is left of one replica's checkpoint.
#[derive(Clone)]
pub struct Remains {
    /// The checkpoint's manifest.
    pub manifest: Manifest,
    /// The folder that has the sound files.
    pub dir: PathBuf,
    /// The files that have been verified there.
    pub sound: Vec<FileEntry>,
}

impl Remains {
    /// The files that are not sound.
    pub fn lost(&self) -> impl Iterator<Item = &FileEntry> {
        self.manifest.files.iter().filter(|file| !self.sound.contains(file))
    }

    /// Whether a salvage of this checkpoint has a use for a peer's files other than those of rows.
    pub fn wants_lists_of(&self, peer: &Manifest) -> bool {
        self.has_lost_lists() && (self.manifest.schema.drops_idle() || self.may_share_slots(peer))
    }

    fn has_lost_lists(&self) -> bool {
        self.lost().any(|file| !file.has_rows())
    }

    /// Whether a peer may keep its nodes in the same places.
    ///
    /// Where idle nodes are dropped, a new node's slot depends on when its replica last compacted. And each
    /// replica of a table of string ids begins its archive in its own time. Such replicas must have the same
    /// totals. They have then archived the same nodes, and either both have reused a slot or neither has,
    /// which [`Salvage::begin`] finds out.
    fn may_share_slots(&self, peer: &Manifest) -> bool {
        let own = &self.manifest;
        let has_archive = own.files.iter().chain(&peer.files).any(|it| role(it) == Role::Archive);
        !(own.schema.drops_idle() || has_archive) || own.lists.totals == peer.lists.totals
    }

    /// About how much a salvage of this checkpoint writes. That is what the lost files held, the log and the
    /// archive's runs.
    pub fn salvage_disk_bytes(&self) -> u64 {
        let is_written = |file: &&FileEntry| {
            file.is(Kind::Log) || file.is(Kind::NewStrings) || !self.sound.contains(file)
        };
        let written = self.manifest.files.iter().filter(is_written);
        written.map(|file| file.bytes + file.parity_bytes()).sum()
    }

    /// The most memory that a salvage of this checkpoint takes.
    pub fn salvage_memory_bytes(&self) -> u64 {
        let rows = self.lost().filter(|file| file.has_versions());
        let rows = rows.map(|file| RowSalvage::memory_bytes(&self.manifest, file));
        // Translating slots may load the nodes and lists of two peers beside its own.
        let replicas =
            if self.manifest.schema.drops_idle() && self.has_lost_lists() { 3 } else { 1 };
        replicas * self.manifest.list_and_node_bytes() + rows.sum::<u64>()
    }

    /// Links a sound file into another folder.
    fn lend(&self, file: &FileEntry, to: &Path) -> Result<FileEntry, StoreError> {
        let path = to.join(&file.name);
        fs::hard_link(self.dir.join(&file.name), &path).map_err(StoreError::at(&path))?;
        file.link_companions(&self.dir, to);
        Ok(file.clone())
    }
}

/// What a salvage must give.
#[derive(Clone)]
pub struct Goal {
    /// The epoch of the result. If it is later than the damaged checkpoint's, the epochs between must have
    /// changed nothing in the partition.
    pub epoch: Epoch,
    /// The oldest epoch that is still retained, as in [`Replica::retain`](super::Replica::retain).
    pub horizon: Epoch,
    /// The epochs that are pinned.
    pub pins: Vec<Epoch>,
}

/// A salvage that has its lists and nodes, and is looking for rows. All its methods block.
pub struct Salvage {
    manifest: Manifest,
    rows: RowSalvage,
    dir: PathBuf,
}

impl Salvage {
    /// Begins to make a checkpoint in the new folder `dir`, and changes no other. `peers` must be of the
    /// same partition and history. What is left of lost files of rows, and their tables of contents, are
    /// looked for in the folders `tables`.
    pub fn begin(
        dir: &Path,
        (own, tables): (&Remains, &[PathBuf]),
        peers: &[Remains],
        goal: &Goal,
    ) -> Result<Self, StoreError> {
        if let Some(file) = own.lost().find(|file| role(file) == Role::Imported) {
            return Err(Damage::new(
                dir,
                format!("no other file has the contents of {}", file.name),
            )
            .into());
        }
        let (unlisted, epoch) = (Unlisted::of(own, tables), goal.epoch.max(own.manifest.epoch));
        let rows = (tables, &Witnesses::find((own, &unlisted), peers, epoch)?);
        let peers = peers.iter().filter(|peer| own.wants_lists_of(&peer.manifest));
        let alike = peers.clone().filter(|peer| own.may_share_slots(&peer.manifest));
        let all = Vec::from_iter([own].into_iter().chain(alike));
        let begun = Self::assemble(dir, (&all, &[]), rows, goal);
        if begun.is_ok() || !own.manifest.schema.drops_idle() || !own.has_lost_lists() {
            return begun;
        }
        fs::remove_dir_all(dir).map_err(StoreError::at(dir))?;
        let strangers = peers.filter_map(|peer| Stranger::load(peer, epoch).transpose());
        Self::assemble(dir, (&[own], &strangers.collect::<Result<Vec<_>, _>>()?), rows, goal)
    }

    /// Begins to salvage the first of `all`. The others are taken to keep their nodes in the same slots.
    fn assemble(
        dir: &Path,
        (all, strangers): (&[&Remains], &[Stranger]),
        (tables, witnesses): (&[PathBuf], &Witnesses),
        goal: &Goal,
    ) -> Result<Self, StoreError> {
        fs::create_dir(dir).map_err(StoreError::at(dir))?;
        let own = all[0];
        let (schema, epoch) = (own.manifest.schema, goal.epoch.max(own.manifest.epoch));
        let folder = Folder::new(dir, &schema, own.manifest.partition);
        let mut serial = all.iter().map(|it| it.manifest.serial).fold(0, u64::max);
        let (home, origin) = (folder.clone(), xxh3_64(&own.manifest.encode()));
        let mut next_set = move || {
            serial = next_serial(serial, epoch, origin);
            FileSet { folder: home.clone(), epoch, serial, durable: true }
        };

        let set = next_set();
        let mut manifest =
            Manifest { epoch, files: Vec::new(), serial: set.serial, ..own.manifest.clone() };
        for file in
            own.sound.iter().filter(|it| [Role::Imported, Role::Versions].contains(&role(it)))
        {
            manifest.files.push(own.lend(file, dir)?);
        }
        lists::gather((all, strangers), (&set, &mut next_set), &mut manifest)?;
        archive::gather(all, &set, &mut manifest)?;
        let wanted = Retention::new(goal.horizon, goal.pins.iter().copied());
        let kept =
            manifest.lists.kept.narrowed(&manifest.rows_kept, epoch).narrowed(&wanted, epoch);
        let kept = witnesses.narrow(kept, epoch);
        (manifest.lists.kept, manifest.rows_kept) = (kept.clone(), kept.clone());
        if !manifest.is_sound() {
            return Err(Damage::new(dir, "the replicas' files do not fit together").into());
        }
        let (nodes, appender) = load(dir, &manifest)?;
        if all.len() > 1 && !nodes.has_slots_in_order() {
            return Err(Damage::new(dir, "the peers may keep its nodes in other slots").into());
        }
        lists::recount(dir, &appender.lists, &nodes, &mut manifest)?;
        drop(appender);

        let readable = Readable::new(kept, &nodes.timeline, &schema);
        let mut rows = RowSalvage::begin(
            (&folder, &manifest),
            witnesses.list((own, tables), &nodes)?,
            |slot, epoch| nodes.readable_id(slot, epoch, &readable),
            &|epoch| schema.horizon(nodes.timeline.clock_by(epoch)),
            next_set,
        )?;
        witnesses.lend(&mut rows)?;
        Ok(Self { manifest, rows, dir: dir.to_owned() })
    }

    /// Whether every row has been found.
    pub fn is_complete(&self) -> bool {
        self.rows.missing() == 0
    }

    /// Whether [`Salvage::search`] may be given only files of the same history, because some rows are sought
    /// without their digests.
    pub fn trusts_keys(&self) -> bool {
        self.rows.trusts_keys()
    }

    /// Looks for the missing rows in a piece of any replica's [file of versions](FileEntry::has_versions),
    /// which may be damaged. A file's pieces must come in order, from its start.
    pub fn search(
        &mut self,
        file: &FileEntry,
        offset: u64,
        piece: &[u8],
    ) -> Result<(), StoreError> {
        self.rows.search(file, offset, piece)
    }

    /// Completes the files. They become a replica by [`Manifest::install`].
    pub fn finish(self) -> Result<Manifest, StoreError> {
        let Self { mut manifest, rows, dir } = self;
        let problem = format!("{} of its rows are in no file that can be read", rows.missing());
        for file in rows.finish().ok_or_else(|| Damage::new(&dir, problem))?? {
            manifest.serial = next_serial(manifest.serial, manifest.epoch, file.checksum);
            manifest.files.push(file);
        }
        Ok(manifest)
    }
}
