//! Writes a member's files in format 11. A tuple has the tags 1, 2 and so on.

use std::io;
use std::path::Path;

use shoal_replication::frames::{file, frame, log};
use xxhash_rust::xxh3::xxh3_64;

use crate::changes::Changes;
use crate::files;
use crate::old::raft::{Address, Head, Identity, Member, Payload, Record};

shoal_wire::message! {
    Address { 1: addr }
    Identity { 1: member, 2: charter, 3: disk_id }
}
shoal_wire::oneof! {
    Payload { 1: Blank, 2: Normal(1: it), 3: Membership(1: it) }
    Record {
        1: Identity(1: it), 2: Vote(1: it), 3: Committed(1: it), 4: Entry(1: it), 5: Truncate(1: it),
        6: Purge(1: it),
    }
}

pub fn write(member: Member, dir: &Path, changes: &mut Changes) -> io::Result<()> {
    let Member { identity, vote, committed, entries, meta, snapshot, reach, .. } = member;
    let records = (identity.map(Record::Identity).into_iter())
        .chain(vote.map(Record::Vote))
        .chain(meta.0.map(Record::Purge))
        .chain(entries.into_values().map(Record::Entry))
        .chain([Record::Committed(committed)]);
    changes.replace(&dir.join("log"), &log(&Vec::from_iter(records)))?;
    changes.replace(&dir.join("end"), &frame(&(reach, ())))?;
    // No old release wrote these. They are left from a later history, over which a backup has been copied.
    ["seen", "end-synced"].iter().for_each(|name| changes.remove(&dir.join(name)));

    let old_parts = files::list(dir)?.into_iter().filter(|it| files::name(it).starts_with("part-"));
    old_parts.for_each(|path| changes.remove(&path));
    let mut others = Vec::new();
    for (number, part) in (0..).zip(&snapshot[1..]) {
        changes.replace(&dir.join(format!("part-{number}")), part)?;
        others.push((number, xxh3_64(part)));
    }
    let head: Option<Head> = meta.0.map(|_| (meta, snapshot[0].clone(), others));
    changes.replace(&dir.join("snapshot"), &file(&head))
}
