//! Converts a member's Raft log and snapshot.
//!
//! Members' logs and snapshots end at different entries, and yet all must reach the same state. Today's
//! catalog might decide an old command differently, so it is given none. The old state machine applies them.
//! Entries that are known to be committed go into the snapshot. Each later one keeps its id, and now states
//! its result. So the state after an entry is the same, whether a member got there before its conversion or
//! after, and Raft settles the uncommitted entries as it would have.

mod store;
#[cfg(test)]
mod tests;
mod translate;

use std::io;
use std::path::Path;

use bytes::Bytes;
use shoal_replication::MAX_COMMAND_BYTES;

pub use self::translate::FORMAT;
use crate::changes::Changes;
use crate::files::invalid;
use crate::old::catalog::Catalogs;
pub use crate::old::raft::is_old;
use crate::old::raft::{Member, Payload};

pub fn convert(dir: &Path, changes: &mut Changes) -> io::Result<()> {
    if !is_old(dir)? {
        return Ok(());
    }
    let mut member = Member::read(dir)?;
    replay(&mut member).map_err(|problem| invalid(dir, problem))?;
    store::write(member, dir, changes)
}

/// Gives the member a snapshot and entries of the new format.
fn replay(member: &mut Member) -> Result<(), String> {
    let mut old = match &*member.snapshot {
        [] => Catalogs::default(),
        parts => Catalogs::from_snapshot(parts).ok_or("its snapshot cannot be decoded")?,
    };
    let apply =
        |old: &mut Catalogs, index: u64, entry: &Bytes| match postcard::take_from_bytes(entry) {
            Ok((entry, [])) => Ok(old.apply(entry)),
            _ => Err(format!("entry {index} of its log cannot be decoded")),
        };

    let tail = member.entries.split_off(&member.committed.map_or(0, |(_, index)| index + 1));
    for (index, (id, payload)) in std::mem::replace(&mut member.entries, tail) {
        match payload {
            Payload::Blank => {}
            Payload::Normal(entry) => drop(apply(&mut old, index, &entry)?),
            Payload::Membership(membership) => member.meta.1 = (Some(id), membership),
        }
        member.meta.0 = Some(id);
    }
    member.snapshot = translate::snapshot(&mut old);

    // Today's catalog follows along, so that a fault here is found while the old files are still in place.
    let faulty = || "the converted catalog differs from the old one: please report this".to_owned();
    let mut new = shoal_catalog::Catalogs::from_snapshot(&member.snapshot).ok_or_else(faulty)?;
    for (&index, (_, payload)) in &mut member.entries {
        let Payload::Normal(entry) = payload else { continue };
        let before = old.clone();
        apply(&mut old, index, entry)?;
        *entry = translate::entry(&before, &old);
        if entry.len() > MAX_COMMAND_BYTES {
            return Err(format!(
                "entry {index} of its log changes too much to be converted before it is committed: run the \
                 old release for a few seconds more"
            ));
        }
        new.apply(shoal_wire::decode(entry).map_err(|_| faulty())?);
    }
    let whole = shoal_catalog::Catalogs::from_snapshot(&translate::snapshot(&mut old));
    whole.filter(|whole| whole.states() == new.states()).map(drop).ok_or_else(faulty)
}
