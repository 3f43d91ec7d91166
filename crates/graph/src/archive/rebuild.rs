//! Writes lost stripes of the archive again, byte for byte, from the entries in other files.
//!
//! A manifest does not say which keys a stripe had. But a stripe is a run of consecutive keys, with every entry
//! up to the epoch in its name, and the manifest has its length. So its first key decides all its bytes. That
//! key is one of the first few after another stripe, and the checksum in the manifest tells which.

use std::cell::Cell;
use std::ops::RangeInclusive;

use super::file::{Entry, SortedFile, SortedWriter};
use super::saving::{Entries, entries, merge};
use crate::disk::folder::{FileSet, FileSetName, Folder, Kind};
use crate::{Epoch, FileEntry, StoreError};

/// At most this many keys of a gap are tried as a stripe's first.
const MOST_STARTS: usize = 32;

/// Writes one of the `lost` stripes into `scratch` and returns it, unless none can be written. `stripes` are the
/// replica's sound ones, and `sources` are all the sound files of any replica's archive.
pub(crate) fn rebuild_one<'a>(
    lost: &[&'a FileEntry],
    stripes: &[(Folder, &FileEntry)],
    sources: &[(Folder, &FileEntry)],
    scratch: &Folder,
) -> Result<Option<&'a FileEntry>, StoreError> {
    let open = |files: &[(Folder, &FileEntry)]| -> Result<Vec<_>, _> {
        files.iter().map(|(folder, entry)| SortedFile::open(folder, entry)).collect()
    };
    let (mut stripes, sources) = (open(stripes)?, open(sources)?);
    stripes.sort_unstable_by_key(|it| *it.keys().start());
    let after = stripes.iter().map(|it| (it.keys().end().checked_add(1), it.epoch()));
    let before = stripes.iter().map(|it| it.keys().start().checked_sub(1));
    let gaps =
        [(Some(0), Epoch(u64::MAX))].into_iter().chain(after).zip(before.chain([Some(u64::MAX)]));
    for ((first, merged), last) in gaps {
        let Some((first, last)) = first.zip(last).filter(|(first, last)| first <= last) else {
            continue;
        };
        // The keys that are too new for the stripe before the gap may still be in its range. No older one is.
        let mut starts = Vec::new();
        each_entry(&sources, first..=last, |entry| {
            starts.push((entry.key, entry.born));
            Ok(entry.born > merged && starts.len() < MOST_STARTS)
        })?;
        for (start, born) in starts {
            for &file in lost.iter().filter(|file| born <= file.set().epoch) {
                if write(file, start..=last, &sources, scratch)? {
                    return Ok(Some(file));
                }
            }
        }
    }
    Ok(None)
}

/// Writes `file` as if it began with the first of these keys, and says whether that was right.
fn write(
    file: &FileEntry,
    keys: RangeInclusive<u64>,
    sources: &[SortedFile],
    scratch: &Folder,
) -> Result<bool, StoreError> {
    let FileSetName { epoch, serial } = file.set();
    let set = FileSet { folder: scratch.clone(), epoch, serial, durable: false };
    let (mut writer, mut written) = (SortedWriter::new(set.create(Kind::Strings)), Vec::new());
    each_entry(sources, keys, |entry| {
        if entry.born <= epoch {
            writer.push(entry)?;
        }
        Ok(writer.bytes() < file.bytes)
    })?;
    writer.finish(&mut written)?;
    Ok(written.contains(file))
}

/// Calls `each` with the entries that any of `files` has in a range of keys, in order, until it returns false.
fn each_entry(
    files: &[SortedFile],
    keys: RangeInclusive<u64>,
    mut each: impl FnMut(&Entry<Vec<u8>>) -> Result<bool, StoreError>,
) -> Result<(), StoreError> {
    let (goes_on, mut inputs) = (Cell::new(true), Vec::<Entries>::new());
    for file in files {
        inputs.push(Box::new(entries(file, keys.clone())?.take_while(|_| goes_on.get())));
    }
    merge(inputs, &mut |_| (), |entry| {
        goes_on.set(goes_on.get() && each(entry)?);
        Ok(())
    })
}
