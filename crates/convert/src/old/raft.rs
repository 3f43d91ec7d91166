//! Reads a member's files: `log`, `snapshot`, the snapshot's further parts, and `end`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_replication::frames::{is_torn, mend_frames, split_frame};
use xxhash_rust::xxh3::xxh3_64;

use crate::files;

/// The first frame of `log` and of `snapshot`.
pub const FORMAT: &[u8] = b"shoal raft 1";

/// A term and its candidate.
pub type Ballot = (u64, u64);
/// The ballot of an entry's leader, and the entry's index.
pub type LogId = (Ballot, u64);
/// Members' addresses by their ids.
pub type Members = BTreeMap<u64, Address>;
/// The sets of voters, and all members.
pub type Membership = (Vec<BTreeSet<u64>>, Members);
/// The last entry in a snapshot, and the last membership with the entry that made it.
pub type Meta = (Option<LogId>, (Option<LogId>, Membership));
/// The last entry that the log is known to have held, and the ballot of the member's vote.
pub type Reach = (Option<LogId>, Option<Ballot>);
/// A snapshot's first part, and the number and checksum of the file of each other.
pub type Head = (Meta, Bytes, Vec<(u32, u64)>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Address {
    pub addr: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    pub member: u64,
    /// The group's id, and its founders.
    pub charter: Option<(u64, Members)>,
    pub disk_id: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Payload {
    Blank,
    Normal(Bytes),
    Membership(Membership),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Record {
    Identity(Identity),
    Vote((Ballot, bool)),
    Committed(Option<LogId>),
    Entry((LogId, Payload)),
    Truncate(u64),
    Purge(LogId),
}

/// What a member's files hold.
#[derive(Default)]
pub struct Member {
    pub identity: Option<Identity>,
    pub vote: Option<(Ballot, bool)>,
    pub committed: Option<LogId>,
    purged: Option<LogId>,
    /// The entries after the snapshot, by their index.
    pub entries: BTreeMap<u64, (LogId, Payload)>,
    pub meta: Meta,
    /// It has no parts if there is none.
    pub snapshot: Vec<Bytes>,
    pub reach: Reach,
}

/// Whether the log or the snapshot in `dir` says that it is old.
pub fn is_old(dir: &Path) -> io::Result<bool> {
    for name in ["log", "snapshot"] {
        let mut file = files::read(&dir.join(name))?.unwrap_or_default();
        file.truncate(64);
        mend_frames(&mut file);
        if split_frame(&file).is_some_and(|(format, _)| format == FORMAT) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Member {
    pub fn read(dir: &Path) -> io::Result<Self> {
        let mut member = Self::default();
        member.read_log(&dir.join("log"))?;
        member.read_snapshot(dir)?;
        let end = files::read(&dir.join("end"))?.unwrap_or_default();
        if let Some((payload, _)) = split_frame(&end) {
            // The file once named only the entry. One that is garbled says nothing.
            member.reach = postcard::from_bytes(&[payload, &[0]].concat()).unwrap_or_default();
        }

        let last = member.meta.0;
        if member.purged > last || (last.is_some() && member.identity.is_none()) {
            return Err(damaged(dir));
        }
        if let Some(last) = last {
            if member.entries.get(&last.1).is_some_and(|(id, _)| *id != last) {
                member.entries.clear();
            }
            member.apply(Record::Purge(last));
        }
        let first = last.map_or(0, |(_, index)| index.saturating_add(1));
        let is_whole = member.entries.keys().zip(first..).all(|(&index, at)| index == at);
        if is_whole { Ok(member) } else { Err(damaged(dir)) }
    }

    fn read_log(&mut self, path: &Path) -> io::Result<()> {
        let Some(mut file) = files::read(path)? else { return Ok(()) };
        let (payloads, has_damaged_end) = payloads(&mut file).ok_or_else(|| damaged(path))?;
        for payload in payloads {
            let records: Vec<Record> = postcard::from_bytes(payload).map_err(|_| damaged(path))?;
            records.into_iter().for_each(|record| self.apply(record));
        }
        // The log may lack an acknowledged entry. With no disk's id, the member counts as an old copy.
        self.identity.iter_mut().filter(|_| has_damaged_end).for_each(|it| it.disk_id = 0);
        Ok(())
    }

    fn read_snapshot(&mut self, dir: &Path) -> io::Result<()> {
        let path = dir.join("snapshot");
        let Some(mut file) = files::read(&path)? else { return Ok(()) };
        let head = payloads(&mut file).and_then(|(all, _)| postcard::from_bytes(all[0]).ok());
        let head: Option<Head> = head.ok_or_else(|| damaged(&path))?;
        let Some((meta, first, others)) = head else { return Ok(()) };
        (self.meta, self.snapshot) = (meta, vec![first]);
        for (number, checksum) in others {
            let path = dir.join(format!("part-{number}"));
            let part = files::read(&path)?.filter(|part| xxh3_64(part) == checksum);
            self.snapshot.push(part.ok_or_else(|| damaged(&path))?.into());
        }
        Ok(())
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Identity(identity) => self.identity = Some(identity),
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Committed(committed) => self.committed = committed,
            Record::Entry(entry) => drop(self.entries.insert(entry.0.1, entry)),
            Record::Truncate(from) => drop(self.entries.split_off(&from)),
            Record::Purge(last) => {
                self.entries = self.entries.split_off(&last.1.saturating_add(1));
                self.purged = self.purged.max(Some(last));
            }
        }
    }
}

/// The payloads after a file's first frame, and whether damage follows them, unless it is damaged elsewhere.
fn payloads(file: &mut [u8]) -> Option<(Vec<&[u8]>, bool)> {
    mend_frames(file);
    let (_, mut rest) = split_frame(file).filter(|&(format, _)| format == FORMAT)?;
    let mut payloads = Vec::new();
    while let Some((payload, after)) = split_frame(rest) {
        payloads.push(payload);
        rest = after;
    }
    let goes_on = (1..rest.len()).any(|at| split_frame(&rest[at..]).is_some());
    let has_damaged_end = !is_torn(rest, file.len() - rest.len());
    (!payloads.is_empty() && !goes_on).then_some((payloads, has_damaged_end))
}

/// A member's files are damaged. The other members' may be too, and only the old release can piece them together.
#[derive(Debug)]
pub struct Damaged(PathBuf);

impl fmt::Display for Damaged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}: it is damaged, so the data folder was not converted. If no other server can convert its own, start the old release, which repairs it",
            self.0.display()
        )
    }
}

impl std::error::Error for Damaged {}

fn damaged(path: &Path) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, Damaged(path.to_owned()))
}

/// Whether a conversion failed because the files of the catalog's member are damaged.
pub fn is_damaged_catalog(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|it| it.is::<Damaged>())
}
