//! Raft's calls to other members, with the checks that decide whether an answer may be counted.
//!
//! A member that restarts on an old disk may have forgotten a vote or an acknowledgement that it gave.
//! So every reply carries a [*token*](crate::token), a random number that changes after a restart.
//! Replies with a new token count only once no forgotten reply can still help to make a majority.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{BasicNode, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};

use crate::member::Member;
use crate::room;
use crate::timing::{HEARTBEAT_CALL, write_call};
use crate::token::{FirstSeen, Token};
use crate::types::{Ballot, GroupId, MemberId, Snapshot, Types, Vote};
use crate::wire::{Call, Envelope, Reply, Request, Response, SnapshotPiece};

const SNAPSHOT_PIECE_BYTES: usize = 1 << 20;

/// A lost piece is sent this many times before the whole snapshot starts again.
const PIECE_ATTEMPTS: usize = 3;

/// Creates the connections from one member to the others.
#[derive(Clone)]
pub struct Peers {
    pub member: Arc<Member>,
    pub group: GroupId,
    pub own_id: MemberId,
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, id: MemberId, node: &BasicNode) -> Peer {
        Peer { from: self.clone(), id, address: node.addr.clone() }
    }
}

pub struct Peer {
    from: Peers,
    id: MemberId,
    address: String,
}

type Failure = Unreachable<Types>;

fn failure(why: impl Into<String>) -> Failure {
    Unreachable::new(&io::Error::other(why.into()))
}

impl Peer {
    /// Returns the reply, and this member's vote and log length when it first saw the reply's token.
    async fn call(&self, call: Call) -> Result<(Reply, FirstSeen<Option<Ballot>>), Failure> {
        let Peers { member, group, own_id } = &self.from;
        let is_heartbeat = matches!(&call, Call::Append(append) if append.entries.is_empty());
        let limit = |bytes| if is_heartbeat { HEARTBEAT_CALL } else { write_call(bytes) };
        let from_address = member.config.address.clone();
        let offer = if let Call::Append(append) = &call {
            room::offer(&member.store, append)
        } else {
            None
        };
        let envelope = Envelope {
            group: *group,
            from: *own_id,
            from_address,
            to: self.id,
            offers_snapshot: offer.is_some(),
        };
        let request = Request::Raft { envelope, call };
        match member.call(&self.address, &request, limit).await.map_err(failure)? {
            Response::Raft { token, reply } => Ok((reply, self.note_token(token))),
            Response::WantsSnapshot => {
                member
                    .store
                    .hurry()
                    .send_modify(|entries| *entries = offer.unwrap_or(0).max(*entries));
                Err(failure(format!(
                    "{} is short of memory, and waits for a snapshot",
                    self.address
                )))
            }
            _ => {
                member.memory.lock().replaced.insert(self.id);
                Err(failure(format!("{} has lost its disk", self.address)))
            }
        }
    }

    /// Learns the member's token, if it answers.
    pub async fn ping(&self) {
        drop(self.call(Call::Ping).await);
    }

    fn note_token(&self, token: Token) -> FirstSeen<Option<Ballot>> {
        let member = &self.from.member;
        let now = {
            let contents = member.store.contents();
            let ballot = contents.vote.map(|vote| vote.leader_id);
            FirstSeen { ballot, entries: contents.last_log_id().next_index() }
        };
        let mut memory = member.memory.lock();
        let seen = memory.first_seen.entry(self.id).or_insert((token, now));
        if seen.0 != token {
            *seen = (token, now);
        }
        seen.1
    }

    fn may_acknowledge(&self, first_seen: &FirstSeen<Option<Ballot>>, vote: &Vote) -> bool {
        let committed = self.from.member.store.contents().committed.next_index();
        first_seen.admits_acknowledgement(&Some(vote.leader_id), committed)
    }

    fn not_counted(&self) -> Failure {
        failure(format!("the answer of {} is not counted yet: a member restarted", self.address))
    }

    async fn send_snapshot(&self, vote: Vote, snapshot: Snapshot) -> Result<Vote, Failure> {
        if snapshot.meta.last_log_id.next_index() < *self.from.member.store.hurry().borrow() {
            return Err(failure("a newer snapshot is being taken"));
        }
        let mut pieces = Vec::new();
        for (part, bytes) in snapshot.snapshot.iter().enumerate() {
            for offset in (0..bytes.len().max(1)).step_by(SNAPSHOT_PIECE_BYTES) {
                let end = bytes.len().min(offset + SNAPSHOT_PIECE_BYTES);
                pieces.push((part, offset, bytes.slice(offset..end)));
            }
        }
        let count = pieces.len();
        for (number, (part, offset, bytes)) in (1..).zip(pieces) {
            let is_last = number == count;
            let piece = || {
                let (meta, bytes) = (snapshot.meta.clone(), bytes.clone());
                Call::Snapshot(SnapshotPiece { vote, meta, part, offset, bytes, is_last })
            };
            let mut answer = self.call(piece()).await;
            for _ in 1..PIECE_ATTEMPTS {
                if answer.is_err() {
                    answer = self.call(piece()).await;
                }
            }
            match answer? {
                (Reply::PieceTaken, _) if !is_last => {}
                // A snapshot holds only committed entries, so this reply decides nothing, and its token
                // does not matter.
                (Reply::SnapshotInstalled(vote), _) => return Ok(vote),
                _ => break,
            }
        }
        Err(self.not_counted())
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Vec<Bytes>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let vote = request.vote;
        match self.call(Call::Append(request)).await? {
            (Reply::Appended(matched), first_seen) if self.may_acknowledge(&first_seen, &vote) => {
                Ok(Ok(matched))
            }
            (Reply::Conflict(log_id), _) => Ok(Err(AppendError::Conflict { log_id, hint: None })),
            (Reply::HigherVote(vote), _) => Ok(Err(AppendError::HigherVote(vote))),
            _ => Err(self.not_counted().into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let ballot = Some(request.vote.leader_id);
        match self.call(Call::Vote(request)).await? {
            (Reply::Vote(response), first_seen)
                if !response.vote_granted || first_seen.admits_vote(&ballot) =>
            {
                Ok(response)
            }
            _ => Err(self.not_counted().into()),
        }
    }

    /// Asks whether a member would vote. The reply also gives the candidate that member's token, which
    /// it must have seen before the election begins for that member's vote to count.
    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(Call::PreVote(request)).await? {
            (Reply::Vote(response), _) => Ok(response),
            _ => Err(self.not_counted().into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(Call::HandOver(request)).await? {
            (Reply::HandedOver(response), _) => Ok(response),
            _ => Err(self.not_counted().into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            vote = self.send_snapshot(vote, snapshot) => Ok(SnapshotResponse::new(vote?)),
        }
    }
}
