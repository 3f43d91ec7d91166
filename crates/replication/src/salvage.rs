//! Has a member whose files are damaged complete them from those of the other members.
//!
//! A leader would send it everything, but there is none if most members' files are damaged. So it reads
//! the others' files as they are, damaged or not, and takes from them the entries and the snapshot that
//! it lacks (`store::remains`). It then rejoins as the member that it was. Until then it counts as a
//! server that has lost its disk, and a leader may admit it as a new member.

use std::collections::BTreeSet;
use std::future::pending;
use std::io;

use bytes::Bytes;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::MAX_COMMAND_BYTES;
use crate::member::Member;
use crate::store::{File, Remains, Source};
use crate::timing::{DECISION, SLOW_RETRY};
use crate::wire::{Request, Response};

const PIECE_BYTES: usize = MAX_COMMAND_BYTES;

/// Returns once the member's damaged files are made good in memory. If they are not damaged, or the
/// others lack what is needed, it never returns.
pub async fn salvage(member: &Member) {
    if !member.store.was_damaged() {
        return pending().await;
    }
    let ((mut own, known_end), mut others, mut heard) = loop {
        // If there is a leader, it admits this server meanwhile.
        sleep(SLOW_RETRY).await;
        if let Ok(found) = member.store.remains().await {
            break (found, Vec::new(), BTreeSet::from([member.config.address.clone()]));
        }
    };
    let is_completed = |own: &Remains, others: &[Remains]| {
        let (address, disk_id) = (&member.config.address, member.store.disk_id());
        let Some(contents) = own.complete(others, address, known_end, disk_id) else {
            return false;
        };
        tracing::warn!("the group's damaged files are completed from what is sound in its members");
        member.store.replace_damaged(contents);
        true
    };
    // The damage may have spared every entry.
    if is_completed(&own, &[]) {
        return;
    }
    loop {
        let mut addresses = own.addresses();
        addresses.extend(others.iter().flat_map(Remains::addresses));
        addresses.extend(member.config.peers.iter().cloned());
        for address in &addresses - &heard {
            let other = Remains::read(&Peer { member, address: &address }).await;
            let Some(other) = other.ok().filter(|it| !it.is_empty()) else { continue };
            others.push(other);
            heard.insert(address);
            own.share_parts(&mut others);
            if is_completed(&own, &others) {
                return;
            }
        }
        sleep(SLOW_RETRY).await;
    }
}

/// Answers a request for a piece of a file.
pub async fn lend(member: &Member, file: File, offset: usize) -> Result<Response, String> {
    let whole = member.store.read(file).await.map_err(|error| error.to_string())?;
    let start = offset.min(whole.len());
    let bytes = whole.slice(start..whole.len().min(start + PIECE_BYTES));
    Ok(Response::Piece { bytes, checksum: xxh3_64(&whole) })
}

struct Peer<'a> {
    member: &'a Member,
    address: &'a str,
}

impl Source for Peer<'_> {
    async fn read(&self, file: File) -> io::Result<Bytes> {
        let mut whole = Vec::new();
        loop {
            let request = Request::Lend { file, offset: whole.len() };
            let answer = self.member.call(self.address, &request, |_| DECISION).await;
            let Response::Piece { bytes, checksum } = answer.map_err(io::Error::other)? else {
                return Err(io::Error::other("it gave another answer"));
            };
            whole.extend_from_slice(&bytes);
            if bytes.len() < PIECE_BYTES {
                let is_same = xxh3_64(&whole) == checksum;
                return is_same.then(|| whole.into()).ok_or(io::Error::other("the file changed"));
            }
        }
    }
}
