//! Everything that a member stores, as it is held in memory, and the records that change it.

use std::collections::BTreeMap;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};

use crate::types::{Charter, Entry, LogId, MemberId, SnapshotMeta, StoredMembership, Vote};

/// Which member and group a disk belongs to.
#[derive(Clone, Debug)]
pub struct Identity {
    pub member: MemberId,
    /// The group's id and its first members. `None` if this is to be one of those, and the group does
    /// not exist yet as far as it knows.
    pub charter: Option<Charter>,
    /// The [`Disk::disk_id`](crate::Disk::disk_id) on which this member last caught up.
    pub disk_id: u64,
}
shoal_wire::message! { Identity { 1: member, 2: charter, 3: disk_id } }

/// The state machine as of one entry.
#[derive(Clone, Debug)]
pub struct SavedSnapshot {
    pub meta: SnapshotMeta,
    pub state: Vec<Bytes>,
}

/// One change. The log file is a sequence of these.
#[derive(Clone, Debug)]
pub enum Record {
    Identity(Identity),
    Vote(Vote),
    Committed(Option<LogId>),
    Entry(Entry),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to this one, which a snapshot holds.
    Purge(LogId),
}
shoal_wire::oneof! {
    Record {
        1: Identity(1: it), 2: Vote(1: it), 3: Committed(1: it), 4: Entry(1: it),
        5: Truncate(1: it), 6: Purge(1: it),
    }
}

/// The size of an entry's command.
pub fn bytes(entry: &Entry) -> usize {
    if let EntryPayload::Normal(command) = &entry.payload { command.0.len() } else { 0 }
}

#[derive(Debug, Default)]
pub struct Contents {
    /// `None` if the disk is empty or unreadable.
    pub identity: Option<Identity>,
    pub vote: Option<Vote>,
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
    /// Only [`Contents::apply`] may change them.
    pub entries: BTreeMap<u64, Entry>,
    /// The size of their commands, which every append asks for.
    pub command_bytes: usize,
    /// Set only once it is durable.
    pub snapshot: Option<SavedSnapshot>,
}

impl Contents {
    pub fn apply(&mut self, record: Record) {
        match record {
            Record::Identity(identity) => self.identity = Some(identity),
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Committed(committed) => self.committed = committed,
            Record::Entry(entry) => {
                self.command_bytes += bytes(&entry);
                let replaced = self.entries.insert(entry.log_id.index, entry);
                self.command_bytes -= replaced.as_ref().map_or(0, bytes);
            }
            Record::Truncate(from) => {
                self.command_bytes -=
                    self.entries.split_off(&from).values().map(bytes).sum::<usize>();
            }
            Record::Purge(last) => {
                self.entries = self.entries.split_off(&last.index.saturating_add(1));
                self.command_bytes = self.entries.values().map(bytes).sum();
                self.purged = self.purged.max(Some(last));
            }
        }
    }

    /// The records from which these contents can be rebuilt, given the snapshot.
    pub fn records(&self) -> Vec<Record> {
        let entries = self.entries.range(self.snapshot_end().next_index()..);
        (self.identity.clone().map(Record::Identity).into_iter())
            .chain(self.vote.map(Record::Vote))
            .chain(self.snapshot_end().map(Record::Purge))
            .chain(entries.map(|(_, entry)| Record::Entry(entry.clone())))
            .chain([Record::Committed(self.committed)])
            .collect()
    }

    pub fn member(&self) -> Option<MemberId> {
        self.identity.as_ref().map(|identity| identity.member)
    }

    pub fn charter(&self) -> Option<&Charter> {
        self.identity.as_ref()?.charter.as_ref()
    }

    /// The last entry that the snapshot holds.
    pub fn snapshot_end(&self) -> Option<LogId> {
        self.snapshot.as_ref()?.meta.last_log_id
    }

    pub fn snapshot_bytes(&self) -> usize {
        self.snapshot.iter().flat_map(|it| &it.state).map(Bytes::len).sum()
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    /// The commands after the snapshot that are known to be committed.
    pub fn committed_commands(&self) -> Vec<Bytes> {
        let entries = self.entries.range(self.snapshot_end().next_index()..).map(|(_, it)| it);
        let committed =
            entries.take_while(|entry| entry.log_id.index < self.committed.next_index());
        Vec::from_iter(committed.filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(command) => Some(command.0.clone()),
            _ => None,
        }))
    }

    /// The last membership, committed or not.
    pub fn membership(&self) -> StoredMembership {
        let mut newest_first = self.entries.range(self.snapshot_end().next_index()..).rev();
        newest_first
            .find_map(|(_, entry)| match &entry.payload {
                EntryPayload::Membership(membership) => {
                    Some(StoredMembership::new(Some(entry.log_id), membership.clone()))
                }
                _ => None,
            })
            .or_else(|| Some(self.snapshot.as_ref()?.meta.last_membership.clone()))
            .unwrap_or_default()
    }
}
