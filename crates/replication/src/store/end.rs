//! The file `end`, which names the last entry that the log is known to have held durably.
//!
//! A log whose end was zeroed or cut off looks just like one whose last write was torn by a loss of
//! power. Only a second file can tell them apart. It is written after each sync of the log, but is not
//! synced itself, so that a commit waits for the disk only once. It may therefore lag behind the log or
//! be missing, but it is never ahead.
//!
//! It also repeats the member's vote, which damage to the log could take without a trace. It is
//! written before the member tells anyone of the vote or of the entries.
//!
//! If both files lose their ends, other members still have the entries. A member that is the only voter has no
//! others, so it also waits for a synced copy, `end-synced`.

use std::io;

use bytes::Bytes;

use super::contents::Contents;
use super::format::{self, LOG};
use crate::Disk;
use crate::types::{Ballot, LogId, Vote};

const END: &str = "end";
const SYNCED: &str = "end-synced";

/// What the file says.
#[derive(Clone, Default)]
pub struct End {
    pub reach: Reach,
}
shoal_wire::message! { End { 1: reach } }

/// A log's last entry, and the ballot of its vote.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Reach {
    pub last: Option<LogId>,
    ballot: Option<Ballot>,
}
shoal_wire::message! { Reach { 1: last, 2: ballot } }

impl Reach {
    pub fn of(contents: &Contents) -> Self {
        Self { last: contents.last_log_id(), ballot: contents.vote.map(|it| it.leader_id) }
    }

    /// The vote that was found in the log, unless this names a later one.
    pub fn correct(&self, logged: Option<Vote>) -> Option<Vote> {
        let later = self.ballot.filter(|it| logged.is_none_or(|vote| vote.leader_id < *it));
        later.map(|leader_id| Vote { leader_id, committed: false }).or(logged)
    }
}

/// The furthest that either file says. One that is missing or garbled says nothing.
pub async fn read(disk: &dyn Disk) -> io::Result<End> {
    let mut reach = Reach::default();
    for name in [END, SYNCED] {
        let file = disk.read(name).await?.unwrap_or_default();
        if let Some((payload, _)) = format::split_frame(&file) {
            let Reach { last, ballot } = shoal_wire::decode::<End>(payload)?.reach;
            reach = Reach { last: reach.last.max(last), ballot: reach.ballot.max(ballot) };
        }
    }
    Ok(End { reach })
}

/// Whether the log names its own member as the only voter.
pub fn is_alone(contents: &Contents) -> bool {
    contents.member().is_some_and(|own| contents.membership().voter_ids().eq([own]))
}

/// Keeps the files in step with the log.
#[derive(Default)]
pub struct EndFile {
    /// What this process last tried to write.
    noted: Option<End>,
}

impl EndFile {
    /// Must succeed before the log is changed to this `reach`, since Raft may have taken entries back.
    pub async fn before_write(&mut self, disk: &dyn Disk, reach: Reach) -> io::Result<()> {
        let may_shrink = self.noted.as_ref().is_none_or(|it| reach.last < it.reach.last);
        if may_shrink
            && disk.read(SYNCED).await?.is_some()
            && read(disk).await?.reach.last > reach.last
        {
            disk.overwrite(SYNCED, format::frame(&End::default()), true).await?;
        }
        if let Some(noted) = self.noted.as_mut().filter(|it| reach.last < it.reach.last) {
            let blank = End { reach: Reach { last: None, ..noted.reach } };
            disk.overwrite(END, format::frame(&blank), true).await?;
            *noted = blank;
        }
        Ok(())
    }

    /// Appends a frame that gives the log this `reach`, and notes that.
    pub async fn append(
        &mut self,
        disk: &dyn Disk,
        frame: Bytes,
        reach: Reach,
        is_alone: bool,
    ) -> io::Result<()> {
        if is_alone || self.noted.as_ref().is_some_and(|noted| noted.reach == reach) {
            disk.append(LOG, frame).await?;
            return self.after_write(disk, reach, is_alone).await;
        }
        let end = End { reach };
        disk.append_and_note((LOG, frame), (END, format::frame(&end))).await?;
        self.noted = Some(end);
        Ok(())
    }

    /// Notes that the log durably has this `reach`.
    pub async fn after_write(
        &mut self,
        disk: &dyn Disk,
        reach: Reach,
        is_alone: bool,
    ) -> io::Result<()> {
        if self.noted.as_ref().is_some_and(|noted| noted.reach == reach) {
            return Ok(());
        }
        let frame = format::frame(self.noted.insert(End { reach }));
        // After a failure the file merely lags behind.
        disk.overwrite(END, frame.clone(), false).await.ok();
        if is_alone {
            disk.overwrite(SYNCED, frame, true).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Folder;
    use crate::store::{Identity, Record, Store};
    use crate::types::{Charter, Entry, GroupId, MemberId};

    #[tokio::test]
    async fn it_is_not_ahead_of_a_log_whose_entries_were_taken_back() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Folder::open(folder.path()).unwrap();
        let id = |index| LogId::new(Ballot { term: 1, node_id: MemberId(1) }, index);
        let payload = || openraft::EntryPayload::Blank;
        let store = Store::new(disk.clone());
        store.note((0..3).map(|at| Record::Entry(Entry { log_id: id(at), payload: payload() })));
        store.sync().await.unwrap();
        assert_eq!(read(&disk).await.unwrap().reach.last, Some(id(2)));
        store.note([Record::Truncate(1)]);
        store.sync().await.unwrap();
        assert_eq!(read(&disk).await.unwrap().reach.last, Some(id(0)));
    }

    /// A follower that is catching up has voted in term 5, and holds only entries of term 1.
    #[tokio::test]
    async fn a_vote_outlasts_the_loss_of_its_frame() {
        for is_last_frame in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let (disk, path) = (Folder::open(folder.path()).unwrap(), folder.path().join("log"));
            let (member, store) = (MemberId(1), Store::new(disk.clone()));
            let entry = |index| {
                let log_id = LogId::new(Ballot { term: 1, node_id: member }, index);
                Record::Entry(Entry { log_id, payload: openraft::EntryPayload::Blank })
            };
            let write = async |records: Vec<Record>| {
                store.note(records);
                store.sync().await.unwrap();
                std::fs::read(&path).unwrap().len()
            };
            let founders = [(member, openraft::BasicNode::new("one"))].into();
            let charter = Charter { group: GroupId(1), founders };
            let first = Record::Entry(charter.first_entry());
            let identity = Identity { member, charter: Some(charter), disk_id: disk.disk_id() };
            let vote =
                Vote { leader_id: Ballot { term: 5, node_id: MemberId(2) }, committed: false };
            let start = write(vec![Record::Identity(identity), first, entry(1)]).await;
            let end = write(vec![Record::Vote(vote)]).await;
            if !is_last_frame {
                write(vec![entry(2)]).await;
            }
            store.close().await;
            let mut log = std::fs::read(&path).unwrap();
            log[start..end].fill(0);
            std::fs::write(&path, log).unwrap();

            let store = Store::new(disk.clone());
            store.load().await.unwrap();
            if store.was_damaged() {
                let (remains, known_end) = store.remains().await.unwrap();
                let completed = remains.complete(&[], "one", known_end, disk.disk_id());
                store.replace_damaged(completed.unwrap());
            }
            assert_eq!(store.contents().vote, Some(vote));
        }
    }
}
