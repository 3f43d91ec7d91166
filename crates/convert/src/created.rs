//! Finds the time at which each node of an old replica was created, which only its first row says, and
//! which nodes have written rows. Those were stored without their `row_time`, so they must supersede no later row.
//!
//! A file of rows is a series of blocks. Each has some rows, and then a *key* for each: its epoch and its place
//! in that epoch, its time, its slot and a checksum. The place is zero for a node's first row.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use shoal_graph::{FileEntry, Span};
use shoal_types::{Epoch, Schema, Time, mix};
use shoal_wire::{Wire, put_nested};

use crate::files::{at, if_present};

const KEY_BYTES: u64 = 24;
const PLACE_BITS: u32 = 24;

/// What the keys of a replica's rows say of its slots.
pub struct Times {
    /// When each was created.
    created: Vec<Time>,
    /// The slots that have had a row written, as the words of a bitmap that are not zero.
    written: BTreeMap<u32, u64>,
}

/// The times of a replica's `slots`, unless a key is damaged beyond its file's parity.
///
/// If a node's first row has expired, its slot gets the time of an earlier node's, or none. Like the true time,
/// that is before the window of every epoch that can be read.
pub fn times<'a>(
    dir: &Path,
    row_files: impl Iterator<Item = &'a FileEntry>,
    (slots, row_bytes): (u32, u64),
) -> io::Result<Option<Times>> {
    let mut written = BTreeMap::new();
    let (mut firsts, cell_bytes) = (vec![(0, Time::MIN); slots as usize], row_bytes + 16);
    let block_rows = ((2 << 20) / cell_bytes).clamp(1, 4096);
    for entry in row_files {
        let (path, rows) = (dir.join(&entry.name), entry.bytes / (cell_bytes + KEY_BYTES));
        let file = if_present(&path, File::open(&path))?;
        for first in (0..rows).step_by(block_rows as usize) {
            let count = block_rows.min(rows - first);
            let offset = first * (cell_bytes + KEY_BYTES) + count * cell_bytes;
            let mut bytes = vec![0; (count * KEY_BYTES) as usize];
            let read = file.as_ref().map_or(Ok(()), |file| file.read_exact_at(&mut bytes, offset));
            let mended = || keys(&mend(dir, entry, offset, bytes.len())?, entry.salt, first);
            let Some(keys) = keys(&bytes, entry.salt, first).or_else(mended) else {
                return match read {
                    Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
                        Err(at(&path)(error))
                    }
                    _ => Ok(None),
                };
            };
            for &(slot, ..) in keys.iter().filter(|key| Epoch(key.1 >> PLACE_BITS) > Epoch::IMPORT)
            {
                *written.entry(slot / u64::BITS).or_default() |= 1 << (slot % u64::BITS);
            }
            for (slot, stamp, time) in
                keys.into_iter().filter(|key| key.1.trailing_zeros() >= PLACE_BITS)
            {
                let Some(latest) = firsts.get_mut(slot as usize) else { return Ok(None) };
                *latest = (stamp, time).max(*latest);
            }
        }
    }
    Ok(Some(Times { created: firsts.into_iter().map(|(_, time)| time).collect(), written }))
}

/// The kind and the contents of each file that these times need, if so many nodes were `imported`.
pub fn files(times: &Times, schema: &Schema, imported: u64) -> Vec<(&'static str, Vec<u8>)> {
    let (Times { created: times, written }, mut unbarred) = (times, Vec::new());
    for words in Vec::from_iter(written.clone()).chunks(1 << 14) {
        put_nested(1, &mut unbarred, |out| words.to_vec().put_field(3, out));
    }
    let imported = if schema.drops_idle() { 0 } else { times.len().min(imported as usize) };
    let (imported, others) = times.split_at(imported);
    let files = [
        ("imported-created", encode(imported)),
        ("created", encode(others)),
        ("row-times", unbarred),
    ];
    files.into_iter().filter(|(_, bytes)| !bytes.is_empty()).collect()
}

/// The contents of a file of such times, which leaves out those at its end that are [`Time::MIN`].
fn encode(times: &[Time]) -> Vec<u8> {
    let count = times.iter().rposition(|&time| time != Time::MIN).map_or(0, |last| last + 1);
    times[..count].iter().flat_map(|time| time.to_le_bytes()).collect()
}

/// The slot, the stamp and the time in each key, if all are intact. `first` is the first one's index in its file.
fn keys(bytes: &[u8], salt: u32, first: u64) -> Option<Vec<(u32, u64, Time)>> {
    let key = |(index, words): (u64, &[[u8; 8]; 3])| {
        let [stamp, time, last] = words.map(u64::from_le_bytes);
        let digest = mix(mix(stamp) ^ time).wrapping_add(mix(last & u64::from(u32::MAX)));
        let checksum = mix(digest ^ (u64::from(salt | 1) << 32 | index));
        (checksum as u32 == (last >> 32) as u32).then_some((last as u32, stamp, time as Time))
    };
    (first..).zip(bytes.as_chunks().0.as_chunks().0).map(key).collect()
}

/// Some bytes of a file, as its parity says that they should be.
fn mend(dir: &Path, file: &FileEntry, offset: u64, length: usize) -> Option<Vec<u8>> {
    let (skipped, mut mended) = (offset % Span::BYTES, Vec::new());
    for start in (offset - skipped..offset + length as u64).step_by(Span::BYTES as usize) {
        let mut span = Span::at(file, start);
        span.add_folder(dir);
        mended.extend(span.finish().ok()?);
    }
    Some(mended.get(skipped as usize..)?.get(..length)?.to_vec())
}
