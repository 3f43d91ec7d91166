//! This server's end of the Raft group, and what it answers for mirrors and proposers.
//!
//! Ten times a second each member asks the leader for the newest epoch, and a majority confirms the
//! answer. The member remembers when it *asked*. However long the answer took, and whoever has been
//! deposed since, no write acknowledged before that moment is missing from that epoch.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_catalog::{Command, Cursor, State, Verdict};
use shoal_graph::Epoch;
use shoal_replication::{Folder, Group};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::Peers;
use super::committer::Committer;
use super::machine::Machine;
use super::wire::{Feed, Led, Newest, Request, Seats};

const CONFIRM_EVERY: Duration = Duration::from_millis(100);
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a mirror's request waits for news.
pub(super) const HOLD: Duration = Duration::from_millis(100);

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Member {
    group: Group,
    state: watch::Receiver<Arc<State>>,
    committer: Committer,
    /// The newest confirmed epoch that this member holds, and when it asked.
    confirmed: Arc<Mutex<Option<(Epoch, Instant)>>>,
}

impl Member {
    /// The member, and the loops that do its work.
    pub fn start(
        config: shoal_replication::Config,
        disk: Folder,
        retention: Duration,
        peers: &Peers,
    ) -> (Self, impl Future<Output = ()> + use<>) {
        let (machine, state) = Machine::new();
        let group = Group::start(config, disk, peers.apart(), machine);
        let (committer, committing) = Committer::new(group.clone(), retention);
        let member = Self { group, state, committer, confirmed: Arc::default() };
        let confirming = member.clone().keep_confirming(peers.clone());
        (member, async {
            tokio::join!(committing, confirming);
        })
    }

    pub fn group(&self) -> &Group {
        &self.group
    }

    /// What this member has applied.
    pub fn state(&self) -> Arc<State> {
        self.state.borrow().clone()
    }

    /// Only the leader can.
    pub async fn propose(&self, command: Command) -> Led<Verdict> {
        self.committer.propose(command).await
    }

    /// Only the leader can.
    pub async fn confirm(&self) -> Led<Newest> {
        self.group.read_index().await?;
        let state = self.state();
        Ok(Newest { revision: state.revision, epoch: state.newest() })
    }

    /// What a mirror lacks, unless this server takes no part in the group.
    pub async fn feed(&self, cursor: Cursor) -> Option<Feed> {
        let arrived = Instant::now();
        if !self.group.status().standing.is_serving() {
            return None;
        }
        let mut news = self.state.clone();
        let has_news =
            |state: &Arc<State>| state.revision > cursor.revision || state.newest() > cursor.newest;
        timeout(HOLD, news.wait_for(has_news)).await.ok();

        let status = self.group.status();
        let members = status.seats.into_iter().map(|seat| seat.address).collect();
        let seats = Seats { term: status.term, leader: status.leader, members };
        let confirmed = *self.confirmed.lock();
        let now = Instant::now();
        let confirmed = confirmed.map(|(epoch, asked)| (epoch, now - asked));
        Some(Feed {
            seats,
            update: self.state().update_for(cursor),
            confirmed,
            held: now - arrived,
        })
    }

    async fn keep_confirming(mut self, peers: Peers) {
        let mut status = self.group.watch();
        loop {
            let asked = Instant::now();
            if let Some(leader) = self.group.status().leader {
                let ask = async {
                    let newest =
                        peers.ask::<Led<Newest>>(&leader, &Request::Confirm).await.ok()?.ok()?;
                    // A member that falls behind must look stale, so that mirrors leave it.
                    self.state.wait_for(|state| state.revision >= newest.revision).await.ok()?;
                    *self.confirmed.lock() = Some((newest.epoch, asked));
                    Some(())
                };
                let replaced = status.wait_for(|status| status.leader.as_ref() != Some(&leader));
                tokio::select! {
                    _ = timeout(CONFIRM_TIMEOUT, ask) => {}
                    _ = replaced => {}
                }
            }
            sleep_until(asked + CONFIRM_EVERY).await;
        }
    }
}
