//! Puts the [archive](crate::archive) of a table of string ids together from the sound files of several replicas.
//!
//! The stripes come from one replica. The entries that are later than those may be in any replica's files,
//! and are written to one new run.

use super::spans::Spans;
use super::{Remains, Role, role};
use crate::archive::saving::write_run;
use crate::disk::folder::{FileSet, Kind};
use crate::{Damage, Epoch, FileEntry, Manifest, StoreError};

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

    // Only all of a replica's stripes together are known to have every key.
    let has_stripes = |it: &Remains| stripes(it).all(|file| it.sound.contains(file));
    let mut spans = Spans::default();
    for from in replicas {
        if has_stripes(from) {
            spans.add(Epoch::IMPORT, merged(from));
        }
        spans.add_files(from, Kind::NewStrings, merged(from));
    }
    if !spans.cover(Epoch::IMPORT, own.manifest.epoch) {
        return Err(Damage::new(dir, "no replica has some of its archived string ids").into());
    }
    let is_past = |it: &Remains| stripes(it).all(|file| file.set().epoch <= set.epoch);
    let lenders = replicas.iter().filter(|it| has_stripes(it) && is_past(it));
    let mut after = Epoch::IMPORT;
    if let Some(lender) = lenders.max_by_key(|it| merged(it)) {
        after = merged(lender);
        for file in stripes(lender) {
            manifest.files.push(lender.lend(file, dir)?);
        }
    }
    let sources = replicas.iter().flat_map(|from| {
        let later = from.sound.iter().filter(is_archive).filter(|it| it.set().epoch > after);
        later.map(|file| (&*from.dir, file))
    });
    write_run(sources, after, set, manifest)
}

fn stripes(of: &Remains) -> impl Iterator<Item = &FileEntry> {
    of.manifest.files_of(Kind::Strings)
}

/// The epoch up to which a replica's stripes hold every entry.
fn merged(of: &Remains) -> Epoch {
    stripes(of).map(|file| file.set().epoch).min().unwrap_or(Epoch::IMPORT)
}
