//! Answers other servers. Questions are answered in every state; Raft's calls reach Raft only if
//! they are meant for this very member, and it has found out what it may have forgotten.

use std::sync::Arc;

use openraft::raft::{AppendError, VoteRequest};
use tokio::sync::oneshot;

use crate::member::Member;
use crate::peers::Peers;
use crate::seal::Seal;
use crate::types::{LogId, Raft, Snapshot, Types, Vote};
use crate::wire::{Call, Enlistment, Envelope, Reply, Request, Response, SnapshotPiece};
use crate::{founding, handover, lifecycle};

const MAX_SNAPSHOT_BYTES: usize = 16 << 30;

/// The pieces of a snapshot received so far.
pub struct PartialSnapshot {
    of: (Vote, Option<LogId>),
    parts: Vec<Vec<u8>>,
}

pub async fn answer(member: &Arc<Member>, request: Request) -> Result<Response, String> {
    if !member.memory.lock().loaded {
        return Err("it has not read its disk yet".into());
    }
    match request {
        Request::Hello => Ok(introduce(member)),
        Request::Testify { group, heard } => {
            if member.store.contents().charter().is_some_and(|charter| charter.group == group) {
                member.memory.lock().seals.retain(|asker, _| heard.contains(asker));
            }
            Ok(introduce(member))
        }
        Request::Enlist(enlistment) => enlist(member, enlistment).await,
        Request::Raft { envelope, call } => serve(member, envelope, call).await,
    }
}

fn introduce(member: &Member) -> Response {
    match member.testimony() {
        Some(testimony) => Response::Member(Box::new(testimony)),
        None => founding::introduce(member),
    }
}

async fn enlist(member: &Member, enlistment: Enlistment) -> Result<Response, String> {
    lifecycle::may_enlist(member, &enlistment)?;
    let (sender, receiver) = oneshot::channel();
    member.summons.try_send((enlistment, sender)).map_err(|_| "it is enlisting already")?;
    receiver.await.map_err(|_| "it has been shut down".into())
}

async fn serve(member: &Arc<Member>, envelope: Envelope, call: Call) -> Result<Response, String> {
    member.memory.lock().caller = Some(envelope.from_address);
    let is_addressee = {
        let contents = member.store.contents();
        contents.member() == Some(envelope.to)
            && contents.charter().is_none_or(|charter| charter.group == envelope.group)
    };
    if !is_addressee {
        return Ok(Response::Stranger);
    }
    let raft = member.raft().map_err(|why| why.to_string())?;
    if *raft.node_id() != envelope.to {
        return Ok(Response::Stranger);
    }
    let reply = match call {
        Call::PreVote(request) => {
            check_floor(member, &request)?;
            let response = raft.pre_vote(request).await;
            if member.store.is_electing() {
                return Err("it has just voted".into());
            }
            response.map(Reply::Vote)
        }
        Call::Vote(request) => {
            check_floor(member, &request)?;
            raft.vote(request).await.map(Reply::Vote)
        }
        Call::Append(request) => raft.append_entries(request).await.map(|result| match result {
            Ok(matched) => Reply::Appended(matched),
            Err(AppendError::Conflict { log_id, .. }) => Reply::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => Reply::HigherVote(vote),
        }),
        Call::Snapshot(piece) => Ok(take_piece(member, &raft, piece).await?),
        Call::HandOver(request) => {
            let peers =
                Peers { member: member.clone(), group: envelope.group, own_id: envelope.to };
            Ok(handover::take(peers, &raft, request).await?)
        }
        Call::Knock => Ok(Reply::Present),
    };
    let reply = reply.map_err(|error| error.to_string())?;
    // Read last: a reply under an unbroken seal is then one that any later testimony includes.
    let fresh = Seal(member.random());
    let seal = *member.memory.lock().seals.entry(envelope.from).or_insert(fresh);
    Ok(Response::Raft { seal, reply })
}

/// Until it has caught up, a member votes as if it held the best log that it heard of.
fn check_floor(member: &Member, request: &VoteRequest<Types>) -> Result<(), String> {
    let memory = member.memory.lock();
    if !memory.caught_up && request.last_log_id < memory.floor {
        return Err("it has heard of a better log than the candidate's".into());
    }
    Ok(())
}

async fn take_piece(member: &Member, raft: &Raft, piece: SnapshotPiece) -> Result<Reply, String> {
    let of = (piece.vote, piece.meta.last_log_id);
    let parts = {
        let mut memory = member.memory.lock();
        let same = memory.partial_snapshot.take().filter(|partial| partial.of == of);
        let mut parts = same.map(|partial| partial.parts).unwrap_or_default();
        if piece.part == parts.len() {
            parts.push(Vec::new());
        }
        parts.truncate(piece.part.saturating_add(1));
        let fits = parts.iter().map(Vec::len).sum::<usize>() <= MAX_SNAPSHOT_BYTES;
        match parts.get_mut(piece.part) {
            Some(part) if fits && piece.offset <= part.len() => {
                part.truncate(piece.offset);
                part.extend_from_slice(&piece.bytes);
            }
            _ => return Err("a piece of the snapshot is missing".into()),
        }
        if !piece.is_last {
            memory.partial_snapshot = Some(PartialSnapshot { of, parts });
            return Ok(Reply::PieceTaken);
        }
        parts
    };
    let snapshot =
        Snapshot { meta: piece.meta, snapshot: parts.into_iter().map(Into::into).collect() };
    let installed = raft.install_full_snapshot(piece.vote, snapshot).await;
    Ok(Reply::SnapshotInstalled(installed.map_err(|error| error.to_string())?.vote))
}
