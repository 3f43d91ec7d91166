//! Creates the group, exactly once.
//!
//! The *founders* are the servers that are configured as its first members. Each founder with an empty
//! disk stores a random member id, and asks the other founders for theirs. The one with the lowest
//! address then writes the *charter*, which is the group's id and those first members.
//!
//! It does so only when *every* founder has answered that it knows of no group. A majority would not be
//! enough: a founder with a wiped disk and one that never started could form a majority, and found a
//! second group. A founder that learns of a charter stores it, and so never founds a group again. If
//! its id is not in the charter, it has lost its disk, and waits for the leader to add it as a new
//! member.
//!
//! All the founders may have lost their disks while other servers live on. So a founder never founds a
//! group over damaged files, or once its user has told it that the group exists ([`forgo`]).

use std::collections::{BTreeMap, BTreeSet};

use openraft::BasicNode;
use tokio::time::sleep;

use crate::Waiting;
use crate::member::Member;
use crate::report::{make_durable, wait_because};
use crate::store::{Identity, Record};
use crate::timing::{LISTENING, RETRY};
use crate::types::{Charter, GroupId, MemberId};
use crate::wire::{Request, Response};

/// What a server that is in no group says of itself.
pub fn introduce(member: &Member) -> Response {
    let id = member.store.contents().member();
    match id {
        Some(id) => Response::Founder { member: id, founders: founders(member) },
        None => Response::NotMember,
    }
}

fn founders(member: &Member) -> BTreeSet<String> {
    member.config.founders.iter().cloned().collect()
}

/// Stops this server from founding a group, or from helping another founder to. It then gets into a
/// group only when a leader admits it. Returns false, and does nothing, if it is in a group already.
pub fn forgo(member: &Member) -> bool {
    // Until the disk has been read, there is no telling.
    let loaded = member.memory.lock().loaded;
    loaded
        && member.forgoes_founding.send_if_modified(|forgoes| {
            let mut contents = member.store.contents();
            let is_outside = contents.charter().is_none();
            if is_outside {
                // It has not voted or taken an entry under its id as a founder, so it may give that id
                // up. If the id is in the charter, the leader replaces it like that of a lost disk.
                (contents.identity, *forgoes) = (None, true);
            }
            is_outside
        })
}

/// Returns once this founder has a charter. For any other server it never returns.
pub async fn found(member: &Member) {
    if !member.config.founders.contains(&member.config.address) {
        // It may have been a founder at its last start, and have stored an id then.
        forgo(member);
    } else {
        let mut forgoes = member.forgoes_founding.subscribe();
        tokio::select! {
            biased;
            _ = forgoes.wait_for(|&forgoes| forgoes) => {}
            () = get_charter(member) => return,
        }
    }
    wait_to_be_seated(member, Waiting::NoSeat).await;
}

async fn get_charter(member: &Member) {
    // Damaged files may be all that is left of a group.
    if member.store.was_damaged() {
        return wait_to_be_seated(member, Waiting::Reseating).await;
    }
    let stored = member.store.contents().member();
    let id = stored.unwrap_or_else(|| MemberId(member.random()));
    let disk_id = member.store.disk_id();
    let disk_id = member.store.contents().identity.as_ref().map_or(disk_id, |i| i.disk_id);
    note_unless_forgone(
        member,
        [Record::Identity(Identity { member: id, charter: None, disk_id })],
    )
    .await;
    make_durable(member).await;

    // A lone founder has nobody to ask whether its group exists already. So it waits a little: if the
    // group does exist, another member will call it.
    if founders(member).len() == 1 {
        sleep(LISTENING).await;
    }
    let charter = loop {
        let caller = member.memory.lock().caller.clone();
        let answers = member.ask_all(founders(member).into_iter().chain(caller), &Request::Hello);
        match decide(member, id, &answers.await) {
            Ok(charter) => break charter,
            Err(why) => wait_because(member, why),
        }
        sleep(RETRY).await;
    };
    let first = Record::Entry(charter.first_entry());
    let identity = Identity { member: id, charter: Some(charter), disk_id };
    note_unless_forgone(member, [Record::Identity(identity), first]).await;
    member.memory.lock().is_new_founder = true;
}

/// Stores a step of the founding. If [`forgo`] has just been called on another thread, it stores
/// nothing and never returns.
async fn note_unless_forgone(member: &Member, records: impl IntoIterator<Item = Record>) {
    let is_noted = {
        // The flag cannot change while it is borrowed.
        let forgoes = member.forgoes_founding.borrow();
        (!*forgoes).then(|| member.store.note(records)).is_some()
    };
    if !is_noted {
        std::future::pending().await
    }
}

async fn wait_to_be_seated(member: &Member, why: Waiting) {
    wait_because(member, why);
    std::future::pending().await
}

fn decide(
    member: &Member,
    id: MemberId,
    answers: &BTreeMap<String, Response>,
) -> Result<Charter, Waiting> {
    let own_address = &member.config.address;
    let founders = founders(member);
    let mut ready = BTreeMap::from([(own_address, id)]);
    for (address, answer) in answers {
        match answer {
            Response::Member(other) => return Ok(other.charter.clone()),
            Response::Founder { member, founders: theirs } if *theirs == founders => {
                ready.insert(address, *member);
            }
            _ => {}
        }
    }
    if member.memory.lock().caller.is_some() {
        return Err(Waiting::Reseating);
    }
    let silent: Vec<_> = founders.iter().filter(|a| !ready.contains_key(a)).cloned().collect();
    if !silent.is_empty() {
        return Err(Waiting::Founders { silent });
    }
    match founders.first() {
        Some(first) if first != own_address => {
            Err(Waiting::Founders { silent: vec![first.clone()] })
        }
        _ => Ok(Charter {
            group: GroupId(member.random()),
            founders: ready
                .into_iter()
                .map(|(address, id)| (id, BasicNode::new(address)))
                .collect(),
        }),
    }
}
