//! Going on after a majority of the group's disks has been lost.
//!
//! Raft cannot elect a leader then, so one survivor declares itself the only member, by appending a
//! membership entry in a term of its own. The others are added again afterwards as new members.
//!
//! In a group of two this is safe, and is done automatically: the survivor took part in every
//! decision. In a larger group it can lose committed entries, so it happens only through
//! [`SavedLog::refound`].

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use openraft::{BasicNode, EntryPayload};

use crate::member::Member;
use crate::store::{Identity, Record, SavedSnapshot, Store};
use crate::types::{Ballot, Charter, Command, Entry, GroupId, LogId, MemberId, Types, Vote};
use crate::{Disk, LogIndex};

/// A copy of all that a member held at one moment, committed or not.
pub struct SavedLog {
    member: MemberId,
    charter: Charter,
    last: LogId,
    seats: Vec<String>,
    voters: Vec<String>,
    snapshot: Option<SavedSnapshot>,
    records: Vec<Record>,
}

impl SavedLog {
    /// It is `None` if the log has no more than the first entry, with which the group was created.
    pub(crate) fn of(member: &Member) -> Option<Self> {
        let contents = member.store.contents();
        Some(Self {
            member: contents.member()?,
            charter: contents.charter()?.clone(),
            last: contents.last_log_id().filter(|last| last.index > 0)?,
            seats: contents.membership().nodes().map(|(_, node)| node.addr.clone()).collect(),
            voters: Vec::from_iter(
                contents
                    .membership()
                    .voter_ids()
                    .filter_map(|id| Some(contents.membership().get_node(&id)?.addr.clone())),
            ),
            snapshot: contents.snapshot.clone(),
            records: contents.records(),
        })
    }

    /// The term and index of the last entry. Of two logs, the one with the greater pair is the more
    /// complete.
    pub fn end(&self) -> (u64, u64) {
        (self.last.leader_id.term, self.last.index)
    }

    /// The addresses of the group's members, as this log has them.
    pub fn seats(&self) -> &[String] {
        &self.seats
    }

    /// Those of the [seats](Self::seats) that have a vote.
    pub fn voters(&self) -> &[String] {
        &self.voters
    }

    /// The state machine's snapshot, if the log begins with one.
    pub fn snapshot(&self) -> Option<&[Bytes]> {
        self.snapshot.as_ref().map(|snapshot| &*snapshot.state)
    }

    /// The commands that follow the snapshot, in order. The caller may change them in this copy.
    pub fn commands(&mut self) -> impl Iterator<Item = (LogIndex, &mut Bytes)> {
        self.records.iter_mut().filter_map(|record| match record {
            Record::Entry(Entry { log_id, payload: EntryPayload::Normal(command) }) => {
                Some((LogIndex(log_id.index), &mut command.0))
            }
            _ => None,
        })
    }

    /// Writes to an empty `disk` the files of a new group, whose only member is the one at `address`.
    ///
    /// The new group commits all of this log, and then `commands`. Members of the old group are never
    /// part of it.
    pub async fn refound(
        self,
        disk: impl Disk,
        address: &str,
        commands: Vec<Bytes>,
    ) -> io::Result<()> {
        let (store, member) = (Store::new(disk), self.member);
        let charter = Some(Charter { group: GroupId(rand::random()), ..self.charter });
        store.contents().snapshot = self.snapshot;
        store.note(self.records);
        store.note([Record::Identity(Identity { member, charter, disk_id: store.disk_id() })]);
        stand_alone(&store, member, address);
        for command in commands {
            append(&store, None, EntryPayload::Normal(Command(command)));
        }
        let written = store.rewrite().await;
        store.close().await;
        written
    }
}

/// Appends an entry that makes `member` the only voter. Raft must not be running.
pub fn stand_alone(store: &Store, member: MemberId, address: &str) {
    let voted = store.contents().vote.map(|vote| vote.leader_id.term);
    let logged = store.contents().last_log_id().map(|last| last.leader_id.term);
    let ballot = Ballot { term: voted.max(logged).unwrap_or(0) + 1, node_id: member };
    store.note([Record::Vote(Vote { leader_id: ballot, committed: false })]);
    let alone = BTreeMap::from([(member, BasicNode::new(address))]);
    append(store, Some(ballot), EntryPayload::Membership(alone.into()));
}

/// Appends an entry under `ballot`, which is a term and its leader. Without one, it uses that of the
/// last entry.
fn append(
    store: &Store,
    ballot: Option<Ballot>,
    payload: openraft::type_config::alias::EntryPayloadOf<Types>,
) {
    let last = store.contents().last_log_id();
    let last = last.expect("a member's log begins with its charter");
    let log_id = LogId::new(ballot.unwrap_or(last.leader_id), last.index + 1);
    store.note([Record::Entry(Entry { log_id, payload })]);
}
