//! What each store can restore, as its backups have said. A fresh backup in one store must not hide that the follower of
//! another has died.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_types::Epoch;

use super::Saved;
use crate::Time;

/// A store counts as followed for this long after its follower was last heard of, and is forgotten after as long again.
/// Only a report of some backup brings either about, so the last one is never forgotten.
const FOLLOWED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
const MOST_STORES: usize = 8;

/// A graph's backups, as the servers know them. It is empty below [`Level::BACKUP_STORES`](shoal_protocol::version::Level).
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stores {
    /// The epoch after which some backup needs the log, if any is running.
    pub needed_after: Option<Epoch>,
    /// By their names, each with when its follower was last heard of.
    all: Arc<BTreeMap<String, (Saved, Time)>>,
}
shoal_wire::message! { Stores { 1: needed_after, 2: all } }

impl Stores {
    /// Each store's name, and what it can restore.
    pub fn iter(&self) -> impl Iterator<Item = (&str, Saved)> {
        self.all.iter().map(|(name, it)| (name.as_str(), it.0))
    }

    pub(crate) fn newest(&self) -> Option<Saved> {
        self.iter().map(|it| it.1).max_by_key(|it| it.at)
    }

    /// Takes over a follower from before stores had names. The first that has a name replaces it.
    pub(crate) fn inherit(&mut self, unnamed: Option<Saved>) {
        if let Some(saved) = unnamed.filter(|it| it.follows && self.all.is_empty()) {
            Arc::make_mut(&mut self.all).insert(String::new(), (saved, saved.at));
        }
    }

    /// Notes what a store can restore by now.
    pub(crate) fn advance(&mut self, store: &str, saved: Saved, now: Time) {
        let all = Arc::make_mut(&mut self.all);
        if saved.follows {
            all.remove("");
        }
        let (own, followed) = all.entry(store.into()).or_insert((saved, Time(0)));
        if saved.at > own.at {
            (own.epoch, own.at) = (saved.epoch, saved.at);
        }
        if saved.follows {
            (own.follows, *followed) = (true, now);
        }
        all.retain(|name, (own, followed)| {
            own.follows &= now.since(*followed) <= FOLLOWED_FOR;
            name == store || now.since(own.at.max(*followed)) <= 2 * FOLLOWED_FOR
        });
        if all.len() > MOST_STORES {
            let others = all.iter().filter(|it| it.0 != store);
            let oldest = others.min_by_key(|(_, (it, _))| (it.follows, it.at));
            oldest.map(|it| it.0.clone()).and_then(|name| all.remove(&name));
        }
    }

    /// Notes that a store has been `found` to end there, whatever was said of it before.
    pub(crate) fn correct(&mut self, store: &str, found: Saved) {
        let own = Arc::make_mut(&mut self.all).get_mut(store);
        if let Some((own, _)) = own.filter(|it| it.0.epoch > found.epoch) {
            (own.epoch, own.at) = (found.epoch, found.at);
        }
    }
}
