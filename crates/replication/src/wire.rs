//! The messages between members: the message in protobuf, and a checksum.

use std::collections::BTreeSet;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use shoal_wire::Wire;
use xxhash_rust::xxh3::xxh3_64;

use crate::MAX_MESSAGE_BYTES;
use crate::store::File;
use crate::token::Token;
use crate::types::{
    Charter, GroupId, LogId, MemberId, SnapshotMeta, StoredMembership, Types, Vote,
};

#[derive(Debug)]
pub enum Request {
    /// Asks whoever is at an address what it knows.
    Hello,
    /// As `Hello`, but the receiver first changes the [tokens](crate::token) in its replies to all
    /// callers except these members. That warns those callers that a member has restarted, and may have
    /// forgotten its replies.
    Recover { group: GroupId, heard: BTreeSet<MemberId> },
    /// Asks a server without a seat to take a new member id. The leader then gives that id a seat.
    Admit(Admission),
    /// Raft's own traffic.
    Raft { envelope: Envelope, call: Call },
    /// Asks for a piece of a file as it is on the disk.
    Lend { file: File, offset: usize },
}
shoal_wire::oneof! {
    Request {
        1: Hello, 2: Recover { 1: group, 2: heard }, 3: Admit(1: it),
        4: Raft { 1: envelope, 2: call }, 5: Lend { 1: file, 2: offset },
    }
}

#[derive(Debug)]
pub struct Admission {
    pub charter: Charter,
    /// The group's members. This list is committed, so a member id that is not in it never will be
    /// again.
    pub membership: StoredMembership,
}
shoal_wire::message! { Admission { 1: charter, 2: membership } }

#[derive(Debug)]
pub struct Envelope {
    pub group: GroupId,
    pub from: MemberId,
    pub from_address: String,
    pub to: MemberId,
    /// Whether the leader would [send a new snapshot](crate::room::offer) in place of the entries that the member lacks.
    pub offers_snapshot: bool,
}
shoal_wire::message! { Envelope { 1: group, 2: from, 3: from_address, 4: to, 5: offers_snapshot } }

#[derive(Debug)]
pub enum Call {
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Append(AppendEntriesRequest<Types>),
    Snapshot(SnapshotPiece),
    HandOver(TransferLeaderRequest<Types>),
    /// Asks only for the token that every reply carries.
    Ping,
}
shoal_wire::oneof! {
    Call {
        1: PreVote(1: it), 2: Vote(1: it), 3: Append(1: it), 4: Snapshot(1: it), 5: HandOver(1: it),
        6: Ping,
    }
}

#[derive(Debug)]
pub struct SnapshotPiece {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    /// Which of the snapshot's parts this is a piece of, and where in that part it begins.
    pub part: usize,
    pub offset: usize,
    pub bytes: Bytes,
    pub is_last: bool,
}
shoal_wire::message! {
    SnapshotPiece { 1: vote, 2: meta, 3: part, 4: offset, 5: bytes, 6: is_last }
}

#[derive(Debug)]
pub enum Response {
    /// A server that is to be one of the group's first members (its *founders*). It knows of no group,
    /// and has stored this member id.
    Founder { member: MemberId, founders: BTreeSet<String> },
    /// A member of some group.
    Member(Box<MemberState>),
    /// Not the member asked for, or no member at all.
    NotMember,
    /// The new member id of a server that was admitted.
    Admitted(MemberId),
    /// Raft's answer.
    Raft { token: Token, reply: Reply },
    /// The request was refused, for this reason.
    Declined(String),
    /// A piece of a file, and the checksum of the whole file.
    Piece { bytes: Bytes, checksum: u64 },
    /// The [transport](crate::Transport::call) has found the server to be in another history of the group.
    Astray,
    /// The member takes the snapshot that was offered, and not the entries.
    WantsSnapshot,
}
shoal_wire::oneof! {
    Response {
        1: Founder { 1: member, 2: founders }, 2: Member(1: it), 3: NotMember, 4: Admitted(1: it),
        5: Raft { 1: token, 2: reply }, 6: Declined(1: it), 7: Piece { 1: bytes, 2: checksum },
        8: Astray, 9: WantsSnapshot,
    }
}

/// A member's vote, log and membership, as it tells them to a starting member.
#[derive(Clone, Debug)]
pub struct MemberState {
    pub member: MemberId,
    /// A random number that changes at every restart.
    pub process_id: u64,
    /// It runs on a copy of its disk, and has not caught up.
    pub is_copy: bool,
    pub charter: Charter,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    /// The last membership in its log, committed or not.
    pub membership: StoredMembership,
    /// It is [short of memory](crate::abstaining).
    pub lacks_memory: bool,
}
shoal_wire::message! {
    MemberState {
        1: member, 2: process_id, 3: is_copy, 4: charter, 5: vote, 6: last_log_id, 7: membership,
        8: lacks_memory
    }
}

#[derive(Debug)]
pub enum Reply {
    Vote(VoteResponse<Types>),
    Appended(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
    PieceTaken,
    SnapshotInstalled(Vote),
    HandedOver(TransferLeaderResponse<Types>),
    Present,
}
shoal_wire::oneof! {
    Reply {
        1: Vote(1: it), 2: Appended(1: it), 3: Conflict(1: it), 4: HigherVote(1: it), 5: PieceTaken,
        6: SnapshotInstalled(1: it), 7: HandedOver(1: it), 8: Present,
    }
}

pub fn encode(message: &impl Wire) -> Bytes {
    let mut bytes = shoal_wire::encode(message);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

pub fn decode<T: Wire>(bytes: &[u8]) -> Result<T, String> {
    if bytes.len() > MAX_MESSAGE_BYTES {
        return Err(format!("a message of {} bytes is over the limit", bytes.len()));
    }
    match bytes.split_last_chunk() {
        Some((body, checksum)) if xxh3_64(body) == u64::from_le_bytes(*checksum) => {
            shoal_wire::decode(body).map_err(|error| error.to_string())
        }
        _ => Err("a message fails its checksum".into()),
    }
}
