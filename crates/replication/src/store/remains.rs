//! Reads what is sound in a member's damaged files, and completes its log from those of other members.
//!
//! Each member cuts its log into frames in its own way, so the unit of repair is the entry. Raft's rules
//! say which entries belong together. An entry's id names one content, and one id for the entry before
//! it, in every log that has it. So a log is determined by its last entry, and is rebuilt by walking
//! back from there to a snapshot or to the first entry. If a step is missing, nothing is rebuilt.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use openraft::EntryPayload;
use xxhash_rust::xxh3::xxh3_64;

use super::contents::{Contents, Identity, Record, SavedSnapshot};
use super::format::{self, Head, LOG, SNAPSHOT};
use super::snapshot;
use crate::types::{Charter, Entry, LogId, SnapshotMeta, Vote};

/// The search for parts that no sound `snapshot` names ends after this many empty files in a row.
const UNUSED_PARTS: u32 = 16;

/// One of a member's files.
#[derive(Clone, Copy, Debug)]
pub enum File {
    Log,
    Snapshot,
    Part(u32),
}
shoal_wire::oneof! { File { 1: Log, 2: Snapshot, 3: Part(1: it) } }

impl File {
    pub fn name(self) -> String {
        match self {
            Self::Log => LOG.to_owned(),
            Self::Snapshot => SNAPSHOT.to_owned(),
            Self::Part(number) => snapshot::name(number),
        }
    }
}

/// Where a member's files are read from.
pub trait Source {
    /// A file's contents, which are empty if there is no such file.
    fn read(&self, file: File) -> impl Future<Output = io::Result<Bytes>> + Send;
}

/// All that passes its checksum in one member's files, damaged or not.
#[derive(Default)]
pub struct Remains {
    identity: Option<Identity>,
    pub(super) vote: Option<Vote>,
    /// Every entry that the log has ever held, and the id of the one before it if that is known.
    entries: BTreeMap<LogId, (Entry, Option<LogId>)>,
    /// The snapshot, once all its parts are sound.
    snapshot: Option<SavedSnapshot>,
    /// What the file `snapshot` says of it, if that is sound.
    meta: Option<SnapshotMeta>,
    /// Its parts, damaged or not, each with the checksum that it should have.
    parts: Vec<(u64, Bytes)>,
    /// The last entry of the log, as far as can be told.
    last: Option<LogId>,
    /// Whether no damage comes after that entry.
    is_last_certain: bool,
}

impl Remains {
    pub async fn read(source: &impl Source) -> io::Result<Self> {
        let mut remains = Self::default();
        for run in format::sound_runs(&source.read(File::Log).await?) {
            remains.add_run(run);
        }
        let Some(Head { meta, first, others }) = format::head(&source.read(File::Snapshot).await?)
        else {
            // Its parts may still complete another member's snapshot. A missing file reads as an unused one.
            let (mut number, mut end) = (0, UNUSED_PARTS);
            while number < end {
                let part = source.read(File::Part(number)).await?;
                number += 1;
                if !part.is_empty() {
                    end = number + UNUSED_PARTS;
                    remains.parts.push((xxh3_64(&part), part));
                }
            }
            return Ok(remains);
        };
        (remains.meta, remains.parts) = (Some(meta), vec![(xxh3_64(&first), first)]);
        for (number, checksum) in others {
            remains.parts.push((checksum, source.read(File::Part(number)).await?));
        }
        remains.share_parts(&mut []);
        Ok(remains)
    }

    /// Completes each member's snapshot from all the copies of its parts. Members often have the same parts.
    pub fn share_parts(&mut self, others: &mut [Self]) {
        let mut copies = BTreeMap::<u64, Vec<Bytes>>::new();
        for (checksum, part) in others.iter().chain([&*self]).flat_map(|it| &it.parts) {
            copies.entry(*checksum).or_default().push(part.clone());
        }
        for member in others.iter_mut().chain([self]).filter(|it| it.snapshot.is_none()) {
            let parts =
                member.parts.iter().map(|(checksum, _)| sound(&copies[checksum], *checksum));
            let whole = member.meta.clone().zip(parts.collect());
            member.snapshot = whole.map(|(meta, state)| SavedSnapshot { meta, state });
        }
    }

    /// Adds records that were written one after the other. Entries of two runs are never linked, since the
    /// damage between them may hide that Raft has taken entries back.
    fn add_run(&mut self, records: Vec<Record>) {
        let mut run = Contents::default();
        for record in records {
            if let Record::Entry(entry) = &record {
                let id = entry.log_id;
                let before = run.last_log_id().filter(|it| it.index + 1 == id.index);
                self.entries.insert(id, (entry.clone(), before));
            }
            run.apply(record);
        }
        let last_entry = run.entries.last_key_value().map(|(_, entry)| entry.log_id);
        self.is_last_certain = last_entry.is_some();
        self.last = last_entry.or(self.last.max(run.purged));
        self.vote = run.vote.or(self.vote);
        self.identity = run.identity.or(self.identity.take());
    }

    pub fn is_empty(&self) -> bool {
        self.last.is_none() && self.snapshot.is_none()
    }

    /// The addresses of all the members that are named here.
    pub fn addresses(&self) -> BTreeSet<String> {
        let logged = self.entries.values().filter_map(|(entry, _)| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        });
        let saved = self.meta.iter().map(|it| it.last_membership.membership());
        let founders = self.charter().into_iter().flat_map(|it| &it.founders);
        let all = logged.chain(saved).flat_map(|it| it.nodes()).chain(founders);
        all.map(|(_, node)| node.addr.clone()).collect()
    }

    fn charter(&self) -> Option<&Charter> {
        self.identity.as_ref()?.charter.as_ref()
    }

    fn snapshot_end(&self) -> Option<LogId> {
        self.snapshot.as_ref()?.meta.last_log_id
    }

    /// What the member at `address` held, whose remains these are, if the `others` have all that is
    /// missing. `known_end` is an entry that its log is known to have reached.
    ///
    /// If the end of the log or the member's id had to be guessed, the contents name another disk than
    /// `disk_id`. The member then counts as an old copy until it has caught up.
    pub fn complete(
        &self,
        others: &[Self],
        address: &str,
        known_end: Option<LogId>,
        disk_id: u64,
    ) -> Option<Contents> {
        let last = Some(self.last?).max(self.snapshot_end())?;
        // A restore begins a new group with the same ids, and may have changed those entries.
        let is_related = |other: &&Self| {
            self.charter().zip(other.charter()).is_none_or(|(own, theirs)| own == theirs)
        };
        let all = Vec::from_iter([self].into_iter().chain(others.iter().filter(is_related)));
        let mut contents = walk_back(&all, last)?;

        let shares_log = |it: &&&Self| {
            let mut ids = contents.entries.values().map(|entry| entry.log_id);
            ids.any(|id| it.entries.contains_key(&id))
                || (contents.purged.is_some() && it.snapshot_end() == contents.purged)
        };
        let charter = || all.iter().filter(shares_log).find_map(|it| it.charter());
        let charter = self.charter().or_else(charter)?.clone();
        if contents.snapshot.is_none() {
            contents.apply(Record::Entry(charter.first_entry()));
        }
        let membership = contents.membership();
        let seated = membership.nodes().find(|(_, node)| node.addr == address).map(|(id, _)| *id);
        let member = self.identity.as_ref().map(|it| it.member).or(seated)?;
        let is_whole = self.is_last_certain && Some(last) >= known_end;
        let trusted = self.identity.as_ref().filter(|_| is_whole);
        let disk_id = trusted.map_or(!disk_id, |it| it.disk_id);
        contents.identity = Some(Identity { member, charter: Some(charter), disk_id });
        // A later vote is lost only if the file `end` is lost too. The member learns of it as it rejoins.
        let implied = Vote { leader_id: last.leader_id, committed: false };
        contents.vote = self.vote.filter(|it| it.leader_id >= last.leader_id).or(Some(implied));
        contents.committed = contents.purged;
        Some(contents)
    }
}

/// The part with this checksum: one of the copies, or else what most of them have in each byte.
fn sound(copies: &[Bytes], checksum: u64) -> Option<Bytes> {
    let is_sound = |part: &Bytes| xxh3_64(part) == checksum;
    copies.iter().find(|it| is_sound(it)).cloned().or_else(|| {
        let length = copies.iter().map(Bytes::len).max()?;
        let commonest = |at: usize| {
            let bytes = copies.iter().filter_map(|it| it.get(at).copied());
            bytes.clone().max_by_key(|&byte| bytes.clone().filter(|&it| it == byte).count())
        };
        Some((0..length).filter_map(commonest).collect()).filter(is_sound)
    })
}

/// The log that ends at `last`, from a snapshot on or else from the second entry.
fn walk_back(all: &[&Remains], last: LogId) -> Option<Contents> {
    let (mut contents, mut id) = (Contents::default(), last);
    while id.index > 0 {
        if let Some(holder) = all.iter().find(|it| it.snapshot_end() == Some(id)) {
            (contents.snapshot, contents.purged) = (holder.snapshot.clone(), Some(id));
            break;
        }
        let copies = || all.iter().filter_map(|it| it.entries.get(&id));
        contents.apply(Record::Entry(copies().next()?.0.clone()));
        if id.index == 1 {
            break;
        }
        // If one leader made entries at both places, they follow each other in its own log.
        let sibling = LogId::new(id.leader_id, id.index - 1);
        let is_made = all
            .iter()
            .any(|it| it.entries.contains_key(&sibling) || it.snapshot_end() == Some(sibling));
        id = copies().find_map(|(_, before)| *before).or(is_made.then_some(sibling))?;
    }
    Some(contents)
}

#[cfg(test)]
mod tests {
    use openraft::BasicNode;

    use super::*;
    use crate::types::{Ballot, GroupId, MemberId};

    const DISK: u64 = 5;

    /// Remains with these runs of entries, each given as its term and index.
    fn remains(runs: &[&[(u64, u64)]]) -> Remains {
        let founders = BTreeMap::from([(MemberId(1), BasicNode::new("one"))]);
        let charter = Some(Charter { group: GroupId(1), founders });
        let mut remains = Remains::default();
        remains.add_run(vec![Record::Identity(Identity {
            member: MemberId(1),
            charter,
            disk_id: DISK,
        })]);
        for run in runs {
            let records = run.iter().map(|&(term, index)| {
                let log_id = LogId::new(Ballot { term, node_id: MemberId(1) }, index);
                Record::Entry(Entry { log_id, payload: EntryPayload::Blank })
            });
            remains.add_run(records.collect());
        }
        remains
    }

    /// The terms of the completed log, and whether the member is relied on.
    fn completed(own: &Remains, other: Remains) -> Option<(Vec<u64>, bool)> {
        let contents = own.complete(&[other], "one", None, DISK)?;
        let terms = contents.entries.values().map(|it| it.log_id.leader_id.term).collect();
        Some((terms, contents.identity?.disk_id == DISK))
    }

    #[test]
    fn entries_that_were_taken_back_are_not_used_to_fill_a_gap() {
        let own = remains(&[&[(1, 1), (1, 2)], &[(3, 4)]]);
        let deposed = remains(&[&[(1, 1), (1, 2), (1, 3)]]);
        assert_eq!(completed(&own, deposed), None);
        let follower = remains(&[&[(1, 1), (2, 2), (3, 3)]]);
        assert_eq!(completed(&own, follower), Some((vec![0, 1, 2, 3, 3], true)));
    }

    #[test]
    fn a_member_is_not_relied_on_if_damage_follows_its_last_entry() {
        let own = remains(&[&[(1, 1)], &[(1, 3)], &[]]);
        assert_eq!(completed(&own, remains(&[&[(1, 2)]])), Some((vec![0, 1, 1, 1], false)));
    }
}
