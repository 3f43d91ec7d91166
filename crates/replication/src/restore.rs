//! Going on after a majority of the group's disks has been lost.
//!
//! Raft cannot elect a leader then, so one survivor declares itself the only member, by appending a
//! membership entry in a term of its own. The others are added again afterwards as new members.
//!
//! In a group of two this is safe, and is done automatically: the survivor took part in every
//! decision. In a larger group it can lose committed entries, so it happens only through [`refound`].

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use openraft::{BasicNode, EntryPayload};

use crate::Disk;
use crate::store::{Identity, Record, Store};
use crate::types::{Ballot, Charter, Command, Entry, GroupId, LogId, MemberId, Types, Vote};

/// Makes the stopped member that owns `disk` the only member of a new group.
///
/// The new group commits all of that member's log, and then `command`. Members of the old group are
/// never part of it. It is safe to repeat after a crash, if `command` is.
pub async fn refound(disk: impl Disk, address: &str, command: Bytes) -> io::Result<()> {
    let store = Store::new(disk);
    let written = async {
        store.load().await?;
        let identity = store.contents().identity.clone();
        let Some(Identity { member, charter: Some(charter), .. }) = identity else {
            return Err(io::Error::other("it holds no log to start from"));
        };
        let charter = Some(Charter { group: GroupId(rand::random()), ..charter });
        store.note([Record::Identity(Identity { member, charter, disk_id: store.disk_id() })]);
        stand_alone(&store, member, address);
        append(&store, None, EntryPayload::Normal(Command(command)));
        store.rewrite().await
    };
    let written = written.await;
    store.close().await;
    written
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
