//! The formats of the two files, `log` and `snapshot`, and how damage to them is recognized.
//!
//! Both are sequences of frames: a length, a checksum of the length, a checksum of the payload, and the
//! payload. The first frame names the format and its version. In `snapshot` one more follows. In `log`
//! each further frame holds records. An append adds one frame, so a power loss can tear only the last.
//!
//! - A *torn* last frame is cut short, or has zeros where its bytes never reached the disk. Its write
//!   was never acknowledged, so it is ignored, unless the file `end` shows that it once was whole.
//! - Any other bad last frame was damaged after it was written, and may have been acknowledged. The
//!   frames before it are used, but the disk counts as an old copy.
//! - A bad frame with a good one after it makes the whole disk count as lost, until other members have
//!   supplied what is missing (see `remains`).

use std::io;

use bytes::Bytes;
use openraft::LogIdOptionExt;
use shoal_wire::Wire;
use xxhash_rust::xxh3::xxh3_64;

use super::contents::{Contents, Record, SavedSnapshot};
use crate::types::{SnapshotMeta, Vote};

pub const LOG: &str = "log";
pub const SNAPSHOT: &str = "snapshot";

const FORMAT: &[u8] = b"shoal raft 2";
pub const HEADER_BYTES: usize = 24;
/// The smallest piece of a file that a disk writes or loses as a whole.
const SECTOR_BYTES: usize = 512;
/// A log that is written whole is cut into frames of about this size, since a flipped bit can be found
/// only in a small frame.
const FRAME_BYTES: usize = 16 << 10;

/// What the file `snapshot` holds.
pub struct Head {
    pub meta: SnapshotMeta,
    pub first: Bytes,
    /// The state machine's snapshot is a list of buffers, its *parts*. The first is in `first`, and
    /// each other is in a file of its own. This has the number and the checksum of each of those files.
    pub others: Vec<(u32, u64)>,
}
shoal_wire::message! { Head { 1: meta, 2: first, 3: others } }

/// What the two files hold.
pub struct Parsed {
    /// These have only the first part of the snapshot.
    pub contents: Contents,
    /// The file numbers and checksums of the snapshot's other parts.
    pub other_parts: Vec<(u32, u64)>,
    /// Whether the end of the log is damaged, so that the contents may lack an acknowledged write.
    pub has_damaged_end: bool,
}

/// Why the files cannot be used.
#[derive(Debug)]
pub enum Unreadable {
    Damaged(&'static str),
    /// Intact, but of another release. It must not be mistaken for damage and overwritten.
    OtherFormat(io::Error),
}

/// A frame to append to a file.
pub fn frame(payload: &impl Wire) -> Bytes {
    push_frame(Vec::new(), payload).into()
}

/// A whole file with one payload.
pub fn file(payload: &impl Wire) -> Bytes {
    push_frame(first_frame(), payload).into()
}

/// A whole log.
pub fn log<R: Wire + Clone>(records: &[R]) -> Bytes {
    let (mut bytes, mut start, mut size) = (first_frame(), 0, 0);
    for (at, record) in records.iter().enumerate() {
        if size >= FRAME_BYTES {
            bytes = push_frame(bytes, &records[start..at].to_vec());
            (start, size) = (at, 0);
        }
        size += shoal_wire::encode(record).len();
    }
    push_frame(bytes, &records[start..].to_vec()).into()
}

fn first_frame() -> Vec<u8> {
    let mut bytes = [&[0; HEADER_BYTES], FORMAT].concat();
    seal_frame(&mut bytes);
    bytes
}

fn push_frame(mut bytes: Vec<u8>, payload: &impl Wire) -> Vec<u8> {
    let start = bytes.len();
    bytes.resize(start + HEADER_BYTES, 0);
    payload.put(&mut bytes);
    seal_frame(&mut bytes[start..]);
    bytes
}

fn seal_frame(frame: &mut [u8]) {
    let (header, payload) = frame.split_at_mut(HEADER_BYTES);
    let length = (payload.len() as u64).to_le_bytes();
    let answers = [length, xxh3_64(&length).to_le_bytes(), xxh3_64(payload).to_le_bytes()];
    header.copy_from_slice(answers.as_flattened());
}

/// The length and the checksum of the payload of the frame at the start of `bytes`, if the length is
/// intact.
pub fn read_header(bytes: &[u8]) -> Option<(usize, u64)> {
    let (length, rest) = bytes.split_first_chunk::<8>()?;
    let (length_checksum, rest) = rest.split_first_chunk::<8>()?;
    let checksum = u64::from_le_bytes(*rest.first_chunk()?);
    let is_intact = xxh3_64(length) == u64::from_le_bytes(*length_checksum);
    is_intact.then_some((u64::from_le_bytes(*length).try_into().ok()?, checksum))
}

/// The payload of the frame at the start of `bytes`, and what follows it.
pub fn split_frame(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, checksum) = read_header(bytes)?;
    let (payload, rest) = bytes[HEADER_BYTES..].split_at_checked(length)?;
    (xxh3_64(payload) == checksum).then_some((payload, rest))
}

/// Whether `tail`, which follows the last good frame at `offset` in its file, is what a loss of power
/// can leave of one write.
pub fn is_torn(tail: &[u8], offset: usize) -> bool {
    let Some(written) = tail.len().checked_sub(HEADER_BYTES) else { return true };
    // A few zeros at the very end may well be the frame's own.
    let is_blank = |sector: &[u8]| sector.len() >= 8 && sector.iter().all(|&byte| byte == 0);
    let (first, others) = tail.split_at(tail.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
    let has_hole = is_blank(first) || others.chunks(SECTOR_BYTES).any(is_blank);
    match read_header(tail) {
        Some((length, _)) => written < length || (written == length && has_hole),
        None => has_hole || (tail[0] == 0 && tail[..8] != (written as u64).to_le_bytes()),
    }
}

/// The payloads after the first frame, of which there is at least one since a file is created whole,
/// and the bytes after the last of them.
fn payloads(file: &[u8]) -> Result<(Vec<&[u8]>, &[u8]), Unreadable> {
    let (format, mut rest) = split_frame(file).ok_or(Unreadable::Damaged("a bad file header"))?;
    if format != FORMAT {
        let found = String::from_utf8_lossy(format);
        let message = format!("its files are in the format {found:?} of another release");
        return Err(Unreadable::OtherFormat(io::Error::other(message)));
    }
    let mut payloads = Vec::new();
    while let Some((payload, after)) = split_frame(rest) {
        payloads.push(payload);
        rest = after;
    }
    if payloads.is_empty() || (1..rest.len()).any(|at| split_frame(&rest[at..]).is_some()) {
        return Err(Unreadable::Damaged("a frame that fails its checksum"));
    }
    Ok((payloads, rest))
}

/// The records in the sound frames of a log, in runs that end wherever the log is damaged. The last run is
/// empty if the log ends in damage.
pub fn sound_runs(log: &[u8]) -> Vec<Vec<Record>> {
    let (mut runs, mut run, mut rest) = (Vec::new(), Vec::new(), log);
    loop {
        while let Some((payload, after)) = split_frame(rest) {
            match shoal_wire::decode::<Vec<Record>>(payload) {
                Ok(records) if payload != FORMAT => run.extend(records),
                _ => runs.push(std::mem::take(&mut run)),
            }
            rest = after;
        }
        runs.push(std::mem::take(&mut run));
        match (1..rest.len()).find(|&at| split_frame(&rest[at..]).is_some()) {
            Some(at) => rest = &rest[at..],
            None if is_torn(rest, log.len() - rest.len()) => return runs,
            None => break,
        }
    }
    runs.push(Vec::new());
    runs
}

/// What the file `snapshot` holds, if it is sound and there is a snapshot.
pub fn head(snapshot: &[u8]) -> Option<Head> {
    shoal_wire::decode(payloads(snapshot).ok()?.0[0]).ok()?
}

/// Reads both files. Either may be missing.
pub fn parse(log: Option<&[u8]>, snapshot: Option<&[u8]>) -> Result<Parsed, Unreadable> {
    let garbled = |_| Unreadable::Damaged("a frame that does not decode");
    let (mut contents, mut has_damaged_end) = (Contents::default(), false);
    if let Some(log) = log {
        let (payloads, tail) = payloads(log)?;
        for payload in payloads {
            let records: Vec<Record> = shoal_wire::decode(payload).map_err(garbled)?;
            records.into_iter().for_each(|record| contents.apply(record));
        }
        has_damaged_end = !is_torn(tail, log.len() - tail.len());
    }
    let mut other_parts = Vec::new();
    if let Some(snapshot) = snapshot
        && let Some(Head { meta, first, others }) =
            shoal_wire::decode(payloads(snapshot)?.0[0]).map_err(garbled)?
    {
        (contents.snapshot, other_parts) =
            (Some(SavedSnapshot { meta, state: vec![first] }), others);
    }
    join_log_to_snapshot(&mut contents)?;
    Ok(Parsed { contents, other_parts, has_damaged_end })
}

/// Checks that the log continues from the snapshot, and drops the entries that the snapshot holds or
/// replaces. The snapshot is written first, so the log may end before it. But a log that starts after
/// it is damaged.
fn join_log_to_snapshot(contents: &mut Contents) -> Result<(), Unreadable> {
    let starts = [contents.purged, contents.snapshot_end()];
    if starts.iter().flatten().any(|start| start.index > u64::MAX / 2) {
        return Err(Unreadable::Damaged("an index that no log can reach"));
    }
    if contents.purged > contents.snapshot_end() {
        return Err(Unreadable::Damaged("a snapshot older than the start of the log"));
    }
    if let Some(snapshot_end) = contents.snapshot_end() {
        if contents.identity.is_none() {
            return Err(Unreadable::Damaged("a snapshot without a log"));
        }
        if contents
            .entries
            .get(&snapshot_end.index)
            .is_some_and(|entry| entry.log_id != snapshot_end)
        {
            contents.apply(Record::Truncate(0));
        }
        contents.apply(Record::Purge(snapshot_end));
    }
    if !contents.entries.keys().zip(contents.purged.next_index()..).all(|(key, at)| *key == at) {
        return Err(Unreadable::Damaged("a gap in the log"));
    }
    // Raft expects the stored vote to be at least as new as the last entry. That may not hold if the
    // snapshot is ahead of the log file.
    if let Some(last) = contents.last_log_id()
        && contents.vote.is_some_and(|vote| vote.leader_id < last.leader_id)
    {
        contents.vote = Some(Vote { leader_id: last.leader_id, committed: false });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::contents::Identity;
    use super::*;
    use crate::types::{Ballot, LogId, MemberId};

    #[test]
    fn a_snapshot_that_ends_at_the_greatest_index_is_damaged() {
        let identity = Identity { member: MemberId(1), charter: None, disk_id: 0 };
        let log = log(&[Record::Identity(identity)]);
        let last_log_id = Some(LogId::new(Ballot { term: 0, node_id: MemberId(0) }, u64::MAX));
        let meta = SnapshotMeta { last_log_id, ..SnapshotMeta::default() };
        let head = Some(Head { meta, first: Bytes::new(), others: Vec::new() });
        assert!(matches!(parse(Some(&log), Some(&file(&head))), Err(Unreadable::Damaged(_))));
    }
}
