//! Answers the requests of other servers.
//!
//! Questions about this member's state are always answered. Raft's own calls are passed to Raft only if
//! they are addressed to this member's id. After a restart they also wait until the member has asked
//! the others what an old disk may have made it forget (see `rejoin`).

use std::sync::Arc;

use openraft::raft::{AppendError, VoteRequest};
use tokio::sync::oneshot;

use crate::member::{Member, PartialSnapshot, Raft};
use crate::network::Peers;
use crate::token::Token;
use crate::types::{Snapshot, Types};
use crate::wire::{Admission, Call, Envelope, Reply, Request, Response, SnapshotPiece};
use crate::{abstaining, founding, handover, lifecycle, salvage};

const MAX_SNAPSHOT_BYTES: usize = 16 << 30;

pub async fn answer(member: &Arc<Member>, request: Request) -> Result<Response, String> {
    if !member.memory.lock().loaded {
        return Err("it has not read its disk yet".into());
    }
    match request {
        Request::Hello => Ok(introduce(member)),
        Request::Recover { group, heard } => {
            if member.store.contents().charter().is_some_and(|charter| charter.group == group) {
                member.memory.lock().tokens.retain(|asker, _| heard.contains(asker));
            }
            Ok(introduce(member))
        }
        Request::Admit(admission) => join(member, admission).await,
        Request::Raft { envelope, call } => serve(member, envelope, call).await,
        Request::Lend { file, offset } => salvage::lend(member, file, offset).await,
    }
}

fn introduce(member: &Member) -> Response {
    match member.state() {
        Some(state) => Response::Member(Box::new(state)),
        None => founding::introduce(member),
    }
}

async fn join(member: &Member, admission: Admission) -> Result<Response, String> {
    lifecycle::may_join(member, &admission)?;
    let (sender, receiver) = oneshot::channel();
    member.admissions.try_send((admission, sender)).map_err(|_| "it is being admitted already")?;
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
        return Ok(Response::NotMember);
    }
    let raft = member.raft().map_err(|why| why.to_string())?;
    if *raft.node_id() != envelope.to {
        return Ok(Response::NotMember);
    }
    if let Call::Append(request) = &call {
        abstaining::note_commit(member, request);
        let is_short = !request.entries.is_empty() && abstaining::check_entries(member)?;
        if is_short && envelope.offers_snapshot {
            return Ok(Response::WantsSnapshot);
        }
    }
    let reply = match call {
        Call::PreVote(request) => {
            check_required_log(member, &request)?;
            let response = raft.pre_vote(request).await;
            if member.store.is_electing() {
                return Err("it has just voted".into());
            }
            response.map(Reply::Vote)
        }
        Call::Vote(request) => {
            check_required_log(member, &request)?;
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
        Call::Ping => Ok(Reply::Present),
    };
    let reply = reply.map_err(|error| error.to_string())?;
    // Every reply carries a *token*, a random number that this member changes to warn the caller that a
    // restarted member may have forgotten its own replies (see `token`). Read it only after the reply
    // has been made. Then, if a restarted member has it changed later, the state that this member tells
    // that one already reflects this reply.
    let fresh = Token(member.random());
    let token = *member.memory.lock().tokens.entry(envelope.from).or_insert(fresh);
    Ok(Response::Raft { token, reply })
}

/// A restarted member may have lost entries. Until it has caught up, it votes as if it held the longest
/// log that the others told it of, which is its *required log*.
fn check_required_log(member: &Member, request: &VoteRequest<Types>) -> Result<(), String> {
    let memory = member.memory.lock();
    if !memory.caught_up && request.last_log_id < memory.required_log {
        return Err("it has heard of a better log than the candidate's".into());
    }
    Ok(())
}

async fn take_piece(member: &Member, raft: &Raft, piece: SnapshotPiece) -> Result<Reply, String> {
    let of = (piece.vote, piece.meta.last_log_id);
    if piece.part == 0 {
        let has_room = abstaining::check_snapshot(member, piece.offset.min(MAX_SNAPSHOT_BYTES));
        has_room.inspect_err(|_| member.memory.lock().partial_snapshot = None)?;
    }
    let parts = {
        let mut memory = member.memory.lock();
        let same = memory.partial_snapshot.take().filter(|partial| partial.of == of);
        let mut parts = same.map(|partial| partial.parts).unwrap_or_default();
        // A piece may come again after later ones. Those must be kept, since nothing in the next part
        // would show that this one has lost its end.
        let held = parts.get(piece.part).and_then(|part| part.get(piece.offset..));
        if !piece.is_last && held.is_some_and(|held| held.starts_with(&piece.bytes)) {
            memory.partial_snapshot = Some(PartialSnapshot { of, parts });
            return Ok(Reply::PieceTaken);
        }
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
