//! The messages between members: a version byte, the message in postcard, and a checksum.

use std::collections::BTreeSet;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::MAX_MESSAGE_BYTES;
use crate::store::File;
use crate::token::Token;
use crate::types::{
    Charter, GroupId, LogId, MemberId, SnapshotMeta, StoredMembership, Types, Vote,
};

const VERSION: u8 = 1;

#[derive(Debug, Serialize, Deserialize)]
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
    /// Asks for a piece of a file as it is on the disk. Earlier releases decline.
    Lend { file: File, offset: usize },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Admission {
    pub charter: Charter,
    /// The group's members. This list is committed, so a member id that is not in it never will be
    /// again.
    pub membership: StoredMembership,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub group: GroupId,
    pub from: MemberId,
    pub from_address: String,
    pub to: MemberId,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Append(AppendEntriesRequest<Types>),
    Snapshot(SnapshotPiece),
    HandOver(TransferLeaderRequest<Types>),
    /// Asks only for the token that every reply carries.
    Ping,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SnapshotPiece {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    /// Which of the snapshot's parts this is a piece of, and where in that part it begins.
    pub part: usize,
    pub offset: usize,
    pub bytes: Bytes,
    pub is_last: bool,
}

#[derive(Debug, Serialize, Deserialize)]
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
}

/// A member's vote, log and membership, as it tells them to a starting member.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
    /// It is [short of memory](crate::abstaining). This ends the message, so an earlier release does not
    /// read it, and it is false in a message from one.
    #[serde(deserialize_with = "false_if_absent")]
    pub lacks_memory: bool,
}

fn false_if_absent<'a, D: Deserializer<'a>>(from: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(from).unwrap_or(false))
}

#[derive(Debug, Serialize, Deserialize)]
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

pub fn encode(message: &impl Serialize) -> Bytes {
    let mut bytes = postcard::to_extend(message, vec![VERSION]).expect("messages are plain data");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    if bytes.len() > MAX_MESSAGE_BYTES {
        return Err(format!("a message of {} bytes is over the limit", bytes.len()));
    }
    match bytes.split_last_chunk() {
        Some((body, checksum)) if xxh3_64(body) == u64::from_le_bytes(*checksum) => match body {
            [VERSION, message @ ..] => postcard::from_bytes(message).map_err(|e| e.to_string()),
            _ => Err(format!("a message is not of version {VERSION}: run one release everywhere")),
        },
        _ => Err("a message fails its checksum".into()),
    }
}
