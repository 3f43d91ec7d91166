//! Puts the [archive](crate::archive) of a table of string ids together from the sound files of several replicas.
//!
//! The stripes come from one replica, if any has them all. The other entries may be in any replica's files, and
//! are written to one new run. Where that cannot be proved complete, the lost stripes themselves are
//! [rebuilt](crate::archive::rebuild).

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;

use super::spans::Spans;
use super::{Remains, Role, role};
use crate::archive::rebuild::rebuild_one;
use crate::archive::saving::{known_keys, write_run};
use crate::disk::folder::{FileSet, Folder, Kind};
use crate::{Damage, Epoch, FileEntry, Manifest, StoreError};

/// Each lost stripe is tried in each gap, so more than this many are not rebuilt.
const MOST_REBUILT: usize = 16;

impl Remains {
    /// Rebuilds what it can of the lost stripes of its archive, into its own folder. They are first written in
    /// the folder `scratch`, which must not exist.
    pub(super) fn mend_archive(
        &mut self,
        peers: &[Remains],
        scratch: &Path,
    ) -> Result<(), StoreError> {
        let (schema, partition) = (self.manifest.schema, self.manifest.partition);
        let folder = |dir: &Path| Folder::new(dir, &schema, partition);
        loop {
            let lost = Vec::from_iter(self.lost().filter(|file| file.is(Kind::Strings)));
            if !(1..=MOST_REBUILT).contains(&lost.len()) {
                return Ok(());
            }
            let left = self.sound.iter().filter(|file| file.is(Kind::Strings));
            let left = Vec::from_iter(left.map(|file| (folder(&self.dir), file)));
            let mut sources = Vec::new();
            for from in peers.iter().chain([&*self]) {
                let files = from.sound.iter().filter(|file| role(file) == Role::Archive);
                sources.extend(files.map(|file| (folder(&from.dir), file)));
            }
            fs::create_dir(scratch).map_err(StoreError::at(scratch))?;
            let rebuilt = rebuild_one(&lost, &left, &sources, &folder(scratch))?.cloned();
            if let Some(FileEntry { name, .. }) = &rebuilt {
                let path = self.dir.join(name);
                fs::rename(scratch.join(name), &path).map_err(StoreError::at(&path))?;
            }
            fs::remove_dir_all(scratch).map_err(StoreError::at(scratch))?;
            let Some(rebuilt) = rebuilt else { return Ok(()) };
            self.sound.push(rebuilt);
        }
    }
}

/// Gives `manifest` an archive in the folder of `set`. The first of the `replicas` is the one being salvaged.
pub(super) fn gather(
    replicas: &[&Remains],
    set: &FileSet,
    manifest: &mut Manifest,
) -> Result<(), StoreError> {
    let (own, dir) = (replicas[0], &set.folder.dir);
    let is_archive = |file: &&FileEntry| role(file) == Role::Archive;
    if !own.lost().any(|file| is_archive(&file)) {
        for file in own.manifest.files.iter().filter(is_archive) {
            manifest.files.push(own.lend(file, dir)?);
        }
        return Ok(());
    }

    let (mut spans, mut sound) = (Spans::default(), Vec::new());
    for from in replicas {
        spans.add_files(from, Kind::NewStrings, merged(from));
        sound.extend(from.sound.iter().filter(is_archive).map(|file| (&*from.dir, file)));
    }
    let mut known = Vec::new();
    for from in replicas.iter().filter(|it| spans.cover(merged(it), own.manifest.epoch)) {
        let left = stripes(from).filter(|file| from.sound.contains(file));
        let left = Vec::from_iter(left.map(|file| (&*from.dir, file)));
        let lost = stripes(from).count() - left.len();
        known.extend(known_keys((&left, lost), merged(from), &sound, manifest)?);
    }
    known.sort_unstable_by_key(|keys| *keys.start());
    let extend = |next: u64, keys: &RangeInclusive<u64>| match keys.contains(&next) {
        true => keys.end().checked_add(1),
        false => Some(next),
    };
    if known.iter().try_fold(0, extend).is_some() {
        return Err(Damage::new(dir, "no replica has some of its archived string ids").into());
    }
    let has_stripes = |it: &Remains| stripes(it).all(|file| it.sound.contains(file));
    let is_past = |it: &Remains| stripes(it).all(|file| file.set().epoch <= set.epoch);
    let lenders = replicas.iter().filter(|it| has_stripes(it) && is_past(it));
    let mut after = Epoch::IMPORT;
    if let Some(lender) = lenders.max_by_key(|it| merged(it)) {
        after = merged(lender);
        for file in stripes(lender) {
            manifest.files.push(lender.lend(file, dir)?);
        }
    }
    write_run(sound.into_iter().filter(|(_, file)| file.set().epoch > after), after, set, manifest)
}

fn stripes(of: &Remains) -> impl Iterator<Item = &FileEntry> {
    of.manifest.files_of(Kind::Strings)
}

/// The epoch up to which a replica's stripes hold every entry.
fn merged(of: &Remains) -> Epoch {
    stripes(of).map(|file| file.set().epoch).min().unwrap_or(Epoch::IMPORT)
}
