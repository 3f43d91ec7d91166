//! Repeats an election at once if its winner is deposed by a rival that cannot win.
//!
//! Two members may run in the same term, and openraft ranks them by *ballot*, which is the term and the
//! candidate's id. If the one with the lower ballot wins, it steps down as soon as it hears of the
//! higher. Its followers have just heard from a leader, and for a while after that they refuse every
//! other candidate. So the group would have no leader for most of a second. Those followers do not
//! refuse the deposed leader itself.
//!
//! So that member runs again, without waiting for a timeout. It first asks the others, because it would
//! disturb a rival that has won or still can. Safety does not depend on any of this.

use std::collections::BTreeMap;

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::member::{Member, Raft};
use crate::timing::{CANVASS, RETRY};
use crate::types::{Ballot, MemberId, Vote};
use crate::wire::{Request, Response};

/// Runs for as long as Raft does.
pub async fn watch(member: &Member, raft: &Raft) {
    let mut metrics = raft.metrics();
    loop {
        if let Some(won) = lost_office(member) {
            if rival_must_lose(member, won).await
                && lost_office(member) == Some(won)
                && raft.runtime_config().is_elect_enabled()
            {
                tracing::info!("a rival that cannot win has deposed this member, so it runs again");
                raft.trigger().elect(false).await.ok();
            }
            sleep(RETRY).await;
        } else if metrics.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}

/// The ballot with which this member led, if it has since met another candidate of the same term.
fn lost_office(member: &Member) -> Option<Ballot> {
    let contents = member.store.contents();
    let (won, vote) = (contents.last_log_id()?.leader_id, contents.vote?);
    let has_rival = !vote.committed && vote.leader_id.term == won.term && vote.leader_id > won;
    (has_rival && contents.member() == Some(won.node_id)).then_some(won)
}

/// Whether a majority answers, nobody has gone on to another leader or term, and those who do not follow
/// this member are too few to elect the rival.
async fn rival_must_lose(member: &Member, won: Ballot) -> bool {
    let membership = member.store.contents().membership();
    let addresses = membership.nodes().map(|(_, node)| node.addr.clone());
    let answers = member.ask_all_within(addresses, &Request::Hello, CANVASS).await;
    let votes: BTreeMap<MemberId, Vote> =
        BTreeMap::from_iter(answers.into_values().filter_map(|answer| match answer {
            Response::Member(state) => Some((state.member, state.vote?)),
            _ => None,
        }));
    let voters = Vec::from_iter(membership.voter_ids());
    let heard = Vec::from_iter(voters.iter().filter_map(|id| votes.get(id)));
    let is_past =
        |vote: &&Vote| vote.leader_id.term > won.term || (vote.committed && vote.leader_id > won);
    let free = heard.iter().filter(|vote| !(vote.committed && vote.leader_id == won)).count();
    let majority = voters.len() / 2 + 1;
    heard.len() + 1 >= majority && !heard.iter().any(is_past) && free < majority
}
